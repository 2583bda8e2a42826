//! Writes, from the folder that has all of a member's secrets, one with only those of a role.

use std::cmp::Reverse;
use std::collections::{BTreeMap, HashSet};
use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use tessa_clock::Wall;
use tessa_config::{NetDir, read_text};
use tessa_disk::FileId;

use super::{CA, CA_KEY, Folder, FolderError, MEMBER, VOTING, at, label, read_certificate};
use super::{CERTS, HOST_KEY, REGISTER, read_key, read_trc, to_pem};
use crate::{Acts, Change, SecretKind};
use crate::{Authority, BACKDATE, Certificate, Credentials, Kind, PublicKey, TrustStore, Validity};

/// How long a CA works without its root: as long as a TRC lasts by default, so that one ceremony
/// renews both.
const CA_LIFETIME: Duration = Duration::from_secs(365 * 86_400);

/// Where all secrets are but a host's.
const KEY_PLACES: [&str; 4] = ["keys", MEMBER, VOTING, CA];

/// What runs from a folder.
#[derive(Clone, Copy, Debug, Default)]
pub struct Roles {
    /// A router, which needs the forwarding keys and the internal key.
    pub router: bool,
    /// A replica, which needs one forwarding key, the internal key and the signing key in use.
    pub replica: bool,
    /// That replica also gets the signing key that is next.
    pub next_key: bool,
    /// That replica also issues, and needs the CA's key but no root's.
    pub ca: bool,
}

impl Folder {
    /// Writes into `out` what `roles` need, and removes every other secret from it. `trust` says
    /// which signing key is in use. Returns the files of the secrets that `out` then has.
    pub fn export(
        &self,
        roles: Roles,
        out: &Folder,
        trust: &TrustStore,
        now: Wall,
    ) -> Result<Vec<String>, FolderError> {
        let dir = NetDir::new(&self.root);
        let mut wanted = vec![dir.master0_path(), dir.internal_key_path()];
        wanted.extend(Some(dir.master1_path()).filter(|path| roles.router && path.exists()));
        let own = roles.replica.then(|| Credentials::load(&self.root)).transpose()?;
        let signer = own.as_ref().map(|own| own.signer(trust, now));
        if let Some(signer) = &signer {
            let isd = signer.isd_as().isd();
            let is_revoked = |key: &PublicKey| trust.is_revoked(isd, key);
            wanted.extend(self.signing_keys(signer.chain().key(), roles, out, is_revoked)?);
        }
        let lacks = "has no CA; see `tessa pki cert root`";
        let authority =
            roles.ca.then(|| at(&self.root, self.authority()?.ok_or(lacks))).transpose()?;
        wanted.extend(roles.ca.then(|| self.root.join(CA_KEY)));
        let wanted = wanted.iter().map(|path| Ok((self.name_of(path), read_text(path)?)));
        let wanted = wanted.collect::<Result<BTreeMap<_, _>, FolderError>>()?;

        let acts = self.begin_export(out, true, now)?;
        if let Some(ca) = &authority {
            self.check_ca_key(ca, &acts, out)?;
        }
        if roles.replica {
            self.check_resets(out, trust)?;
        }
        let mut surplus = self.surplus_secrets(out, &wanted)?;
        if !roles.replica && !out.root.join(HOST_KEY).exists() {
            surplus.extend(out.list(MEMBER, "pem")?);
        }
        if !roles.ca && out.root.join(REGISTER).exists() {
            let lacks = format!("is a CA's register, and {} has none", self.root.display());
            at(
                &out.root.join(REGISTER),
                self.root.join(REGISTER).exists().then_some(()).ok_or(lacks),
            )?;
            surplus.push(out.root.join(REGISTER));
        }
        self.check_apart(out, &surplus)?;

        self.note_handed_out(&acts)?;
        // The chain goes first, so that it guards whatever else gets there.
        out.save_acts(&acts)?;
        self.note_export(out);
        for path in [dir.topology(), dir.settings()] {
            let name = self.name_of(&path);
            if at(&path, path.try_exists())? {
                out.write(&name, &read_text(&path)?)?;
            } else if path == dir.settings() {
                surplus.extend(Some(out.root.join(name)).filter(|it| it.exists()));
            }
        }
        wanted.iter().try_for_each(|(name, text)| out.write(name, text).map(drop))?;
        if let Some((own, signer)) = own.zip(signer) {
            trust.domains().try_for_each(|isd| out.keep_trcs(trust.trcs(isd), true))?;
            out.merge(own.decisions.iter().filter(|decision| decision.is_by_root()))?;
            out.keep_decisions(trust, signer.isd_as())?;
            out.take_names(self)?;
            out.take_granted(self)?;
            out.save_chain(signer.chain())?;
        }
        authority.map_or(Ok(()), |authority| self.export_ca(authority, out, now))?;
        surplus.iter().rev().try_for_each(|path| at(path, tessa_disk::remove(path)))?;
        let of_host = out.root.join(HOST_KEY).exists().then(|| HOST_KEY.to_owned());
        Ok(wanted.into_keys().chain(of_host).collect())
    }

    /// Refuses if the TRCs of `trust`, which is this folder's, would undo a trust reset in `out`, as
    /// when this folder is from a backup. Only an admission may take a domain back to an earlier base.
    pub fn check_resets(&self, out: &Folder, trust: &TrustStore) -> Result<(), FolderError> {
        let saved = out.list(CERTS, "trc")?.into_iter();
        let saved = saved.filter_map(|path| Some((read_trc(&path).ok()?.id(), path)));
        let later = saved.filter(|(id, _)| {
            let own = trust.trcs(id.isd).last();
            !trust.is_settled(id.isd) && own.is_some_and(|own| own.id().base < id.base)
        });
        let Some((_, path)) = later.min_by_key(|(id, _)| (Reverse(id.base), id.serial)) else {
            return Ok(());
        };
        let from = self.root.display();
        let advice = "if that is from a backup, install this there with `tessa pki trc publish --reset`, or else move it away";
        at(&path, Err(format!("is from a trust reset that {from} knows nothing of; {advice}")))
    }

    /// Refuses if `out` has a certified CA key that `ca` is no successor to, as when this folder is
    /// from a backup, and release 0.3 has written `out` with no chain. Each export leaves a certificate here for the key that it hands out.
    fn check_ca_key(&self, ca: &Authority, acts: &Acts, out: &Folder) -> Result<(), FolderError> {
        let path = out.ca_key_path();
        // An export mends a damaged one.
        let Ok(theirs) = read_key(&path) else { return Ok(()) };
        let is_for_it = |cert: &Certificate| cert.key() == theirs.public();
        let mut certs = out.list(CA, "crt")?.into_iter().flat_map(|it| read_certificate(&it));
        let is_known = ca.key.public() == theirs.public() || ca.certs.iter().any(is_for_it);
        let is_chained =
            acts.knows(&Change::Secret(SecretKind::Ca, Some(theirs.public().digest())));
        if is_known || is_chained || !certs.any(|cert| is_for_it(&cert)) {
            return Ok(());
        }
        let from = self.root.display();
        let step = format!("tessa pki catch-up {} --net {from}", out.root.display());
        let advice = format!("if that is from a backup, run `{step}`, or else move it away");
        at(&path, Err(format!("is a CA key that {from} knows nothing of; {advice}")))
    }

    /// The secrets in `out` that are not `wanted`. One that is only there must not be lost, unless
    /// it is of a kind that `keys --replace` replaces.
    fn surplus_secrets(
        &self,
        out: &Folder,
        wanted: &BTreeMap<String, String>,
    ) -> Result<Vec<PathBuf>, FolderError> {
        // Line ends and a byte order mark make no other key.
        let bare = |bytes: Vec<u8>| match String::from_utf8(bytes) {
            Ok(text) => text.replace(['\r', '\u{feff}'], "").into_bytes(),
            Err(binary) => binary.into_bytes(),
        };
        let read = |path: &Path| at(path, fs::read(path)).map(bare);
        let kept = KEY_PLACES.iter().map(|place| self.each(place, "key", read));
        let kept = kept.collect::<Result<Vec<_>, _>>()?.concat();
        let dir = NetDir::new(&out.root);
        let mut replaceable = vec![dir.master0_path(), dir.master1_path(), dir.internal_key_path()];
        replaceable.extend(wanted.contains_key(CA_KEY).then(|| out.root.join(CA_KEY)));
        let mut surplus = out.secrets()?;
        for path in &surplus {
            let text = read(path)?;
            // A draft may be cut short.
            if !replaceable.contains(&meant_for(path))
                && !kept.iter().any(|it| it.starts_with(&text))
            {
                let from = self.root.display();
                let step = format!("tessa pki catch-up {} --net {from}", out.root.display());
                let advice = format!("move it there or away, or after a restore run `{step}`");
                return at(path, Err(format!("is a key that {from} lacks; {advice}")));
            }
        }
        surplus.retain(|path| !wanted.contains_key(&out.name_of(path)));
        Ok(surplus)
    }

    /// Refuses if a link or a mount makes a folder of `out` with keys, one of those keys, or a file
    /// that is to be removed the same as one here. A second name is no second copy.
    fn check_apart(&self, out: &Folder, surplus: &[PathBuf]) -> Result<(), FolderError> {
        let folders = |of: &Folder| {
            Vec::from_iter(KEY_PLACES.iter().map(|it| of.root.join(it)).chain([of.root.clone()]))
        };
        let (mut own, mut ids) = (folders(self), HashSet::new());
        for place in KEY_PLACES {
            own.extend(self.entries(place)?);
        }
        own.push(self.root.join(HOST_KEY));
        for path in own {
            ids.extend(at(&path, FileId::at(&path))?);
        }
        for path in folders(out).iter().rev().chain(&out.secrets()?).chain(surplus) {
            if at(path, FileId::at(path))?.is_some_and(|id| ids.contains(&id)) {
                let from = self.root.display();
                return at(
                    path,
                    Err(format!("is part of {from}, the folder that is exported from")),
                );
            }
        }
        Ok(())
    }

    /// The files of the key `in_use`, of the next one if it is wanted or needed, and of later ones
    /// that `out` has already: its replica may have moved on.
    fn signing_keys(
        &self,
        in_use: &PublicKey,
        roles: Roles,
        out: &Folder,
        is_revoked: impl Fn(&PublicKey) -> bool,
    ) -> Result<Vec<PathBuf>, FolderError> {
        let public = |path: &Path| Ok((path.to_owned(), read_key(path)?.public().clone()));
        let (keys, given) = (self.each(MEMBER, "key", public)?, out.member_keys()?);
        let mut keys = keys.into_iter().skip_while(|(_, key)| key != in_use);
        let lacks = "holds none of the member's signing keys";
        let mut paths = vec![at(&self.root, keys.next().ok_or(lacks))?.0];
        let mut later = keys.filter(|(_, key)| !is_revoked(key));
        if roles.next_key || is_revoked(in_use) {
            let lacks = "holds no next signing key; see `tessa pki keys --next`";
            paths.push(at(&self.root, later.next().ok_or(lacks))?.0);
        }
        let is_given = |key: &PublicKey| given.iter().any(|given| given.public() == key);
        paths.extend(later.filter(|(_, key)| is_given(key)).map(|(path, _)| path));
        Ok(paths)
    }

    /// Certifies the CA's key with each root that is here, also one that no TRC has yet, so that
    /// its replicas follow a rollover unaided.
    fn export_ca(&self, ca: Authority, out: &Folder, now: Wall) -> Result<(), FolderError> {
        let mut roots = self.identities(None)?;
        roots.retain(|root| root.cert.kind() == Kind::Root && root.cert.validity().contains(now));
        for root in roots {
            let valid = Validity::around(now, BACKDATE, CA_LIFETIME).within(root.cert.validity());
            let cert = at(&self.root, root.certify(Kind::Ca, ca.isd_as, ca.key.public(), valid))?;
            let name = format!("{CA}/cp-ca-{}-by-{}.crt", label(&ca.key), label(&root.key));
            self.write(&name, &to_pem("CERTIFICATE", [cert.raw()]))?;
        }
        for path in self.list(CA, "crt")? {
            let cert = read_certificate(&path)?;
            if cert.key() == ca.key.public() {
                out.write(&self.name_of(&path), &to_pem("CERTIFICATE", [cert.raw()]))?;
            }
        }
        self.issued()?.iter().try_for_each(|chain| out.save_issued(chain).map(drop))?;
        out.save_register(&ca)
    }

    /// The files of all keys but a host's, with their drafts and copies.
    fn secrets(&self) -> Result<Vec<PathBuf>, FolderError> {
        let lists = KEY_PLACES.map(|place| self.entries(place));
        let mut paths = lists.into_iter().collect::<Result<Vec<_>, _>>()?.concat();
        paths.retain(|path| {
            let name = path.file_name().unwrap_or_default().to_string_lossy();
            name.split('.').skip(1).any(|extension| extension == "key")
        });
        Ok(paths)
    }
}

/// The key that `path` is an unfinished draft of, or else `path` itself.
fn meant_for(path: &Path) -> PathBuf {
    let name = path.file_name().unwrap_or_default().to_string_lossy();
    match name.split_once(".key.") {
        Some((stem, rest)) if rest.ends_with(".tmp") || rest.parse::<u32>().is_ok() => {
            path.with_file_name(format!("{stem}.key"))
        }
        _ => path.to_owned(),
    }
}
