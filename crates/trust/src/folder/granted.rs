//! What a grant leaves behind: the host's key in the member's folder, and that folder's last act in the host's.

use std::net::IpAddr;
use std::path::{Path, PathBuf};

use tessa_clock::Wall;
use tessa_config::read_text;

use super::{Folder, FolderError, GRANT_LABEL, HOST, at, read_blocks, read_one, to_pem};
use crate::credentials::Keys;
use crate::{Acts, Grant, PublicKey};

const GRANTED: &str = "crypto/granted";
const KEY_LABEL: &str = "PUBLIC KEY";
const LAST_ACT: &str = "crypto/host/last-act.txt";

impl Folder {
    /// Keeps the key of a host that this member has granted `ip`, so that it can be revoked.
    pub fn save_granted(&self, key: &PublicKey, ip: IpAddr) -> Result<PathBuf, FolderError> {
        let name = format!("{GRANTED}/{ip}{}", ending(key));
        self.write(&name, &to_pem(KEY_LABEL, [key.spki()]))
    }

    /// Whether [`Folder::save_granted`] has kept this key.
    pub fn has_granted(&self, key: &PublicKey) -> Result<bool, FolderError> {
        Ok(self.list(GRANTED, "pub")?.iter().any(|it| it.to_string_lossy().ends_with(&ending(key))))
    }

    /// The keys that it has kept for this address. A damaged file must not hold up a revocation.
    pub fn granted_at(&self, ip: IpAddr) -> Result<Vec<PublicKey>, FolderError> {
        let mut paths = self.list(GRANTED, "pub")?;
        paths.retain(|it| self.name_of(it).starts_with(&format!("{GRANTED}/{ip}-")));
        Ok(paths.iter().flat_map(|path| read_public_key(path)).collect())
    }

    /// The grants of `ip` to `key` that succeed the latest revocation, as a member's folder has kept them or
    /// that host's has them.
    pub fn best_grants(&self, key: &PublicKey, ip: IpAddr) -> Vec<Grant> {
        let sets = self.grants_to(key, ip);
        sets.max_by_key(|grants| grants.first().map(|it| it.succeeds)).unwrap_or_default()
    }

    /// When the last of any grants of `ip` to `key` there was given.
    pub fn last_granted(&self, key: &PublicKey, ip: IpAddr) -> Option<Wall> {
        self.grants_to(key, ip).flatten().map(|it| it.signed_at()).max()
    }

    fn grants_to(&self, key: &PublicKey, ip: IpAddr) -> impl Iterator<Item = Vec<Grant>> {
        let mut files = self.list(HOST, "pem").unwrap_or_default();
        files.push(self.root.join(grants_name(key, ip)));
        files.into_iter().flat_map(|path| read_grants(&path)).map(move |mut grants| {
            grants.retain(|it| (&it.key, it.ip) == (key, ip));
            grants
        })
    }

    /// A host's earlier grants, if they succeed a later revocation than its present `keys` do.
    pub(super) fn spare_grants(&self, keys: &Keys) -> Option<Keys> {
        let Keys::Host(key, present) = keys else { return None };
        let present = present.first()?;
        let best = self.best_grants(&present.key, present.ip);
        (best.first()?.succeeds > present.succeeds).then(|| Keys::Host(key.clone(), best))
    }

    /// Keeps, beside that key, the last `grants` to it.
    pub fn keep_grants(&self, grants: &[Grant]) -> Result<(), FolderError> {
        let Some(Grant { ip, key, .. }) = grants.first() else { return Ok(()) };
        let name = grants_name(key, *ip);
        self.write(&name, &to_pem(GRANT_LABEL, grants.iter().map(Grant::encode))).map(drop)
    }

    /// The addresses of the unrevoked hosts whose last grants still count, and lack one by `key`.
    pub fn hosts_not_granted_by(
        &self,
        key: &PublicKey,
        now: Wall,
    ) -> Result<Vec<IpAddr>, FolderError> {
        let lacking = self.grants_in_force(now)?.into_iter();
        let lacking = lacking.filter(|grants| !grants.iter().any(|it| it.names(key)));
        Ok(lacking.map(|grants| grants[0].ip).collect())
    }

    /// For each host that none of the folder's revocations names, its last grants, unless they have run out.
    pub fn grants_in_force(&self, now: Wall) -> Result<Vec<Vec<Grant>>, FolderError> {
        let decisions = [self.decisions()?, self.fetched_revocations()?].concat();
        let counts =
            |grant: &Grant| now < grant.until && !decisions.iter().any(|it| it.ends(grant));
        let mut hosts = self.each(GRANTED, "grants", read_grants)?;
        hosts.retain(|grants| grants.first().is_some_and(counts));
        Ok(hosts)
    }

    /// Copies the granted keys that only `other` has.
    pub(super) fn take_granted(&self, other: &Folder) -> Result<(), FolderError> {
        for path in other.list(GRANTED, "pub")? {
            let name = other.name_of(&path);
            if !self.root.join(&name).exists() {
                self.write(&name, &read_text(&path)?)?;
            }
        }
        Ok(())
    }

    /// Notes in a host's folder which `acts` its files rest on. It does not get the chain, since
    /// no folder may take a host's word for an act. The caller has compared the files, or its operator has removed
    /// the last note. So what the host was given under other acts no longer binds it.
    pub fn note_last_act(&self, acts: &Acts) -> Result<(), FolderError> {
        if !self.root.join(LAST_ACT).exists() || self.unknown_last_act(acts).is_some() {
            self.forget_edits()?;
        }
        self.note_edits(acts)?;
        acts.last().map_or(Ok(()), |act| self.write(LAST_ACT, &format!("{}\n", act.id)).map(drop))
    }

    /// The file of that note, if it names an act that is not among `acts`.
    pub fn unknown_last_act(&self, acts: &Acts) -> Option<PathBuf> {
        let path = self.root.join(LAST_ACT);
        let id = read_text(&path).ok()?.trim().to_owned();
        (!acts.has(&id.into())).then_some(path)
    }
}

pub(super) fn read_grants(path: &Path) -> Result<Vec<Grant>, FolderError> {
    at(path, read_blocks(path, GRANT_LABEL)?.iter().map(|raw| Grant::parse(raw)).collect())
}

/// Reads a host's public key.
pub fn read_public_key(path: &Path) -> Result<PublicKey, FolderError> {
    read_one(path, KEY_LABEL, |der| PublicKey::from_spki(&der.to_vec().into()))
}

fn grants_name(key: &PublicKey, ip: IpAddr) -> String {
    format!("{GRANTED}/{ip}{}.grants", ending(key))
}

fn ending(key: &PublicKey) -> String {
    format!("-{}.pub", &key.digest()[..8])
}
