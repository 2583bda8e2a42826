//! Trust material in a member's folder, in SCION's layout.
//!
//! ```text
//! certs/ISD1-B1-S1.trc              trusted TRCs, DER or PEM
//! certs/ISD1-AS….ban                the domain's bans
//! certs/*.decision                  the same for revocations and admissions
//! certs/*.fetched.decision          revocations of hosts that only the network has told of
//! certs/acts.txt                    the chain of administrative acts
//! crypto/exports.json               where the folder has been exported to
//! crypto/as/cp-as.key, next-N.key   the signing key, and those that will replace it
//! crypto/as/ISD1-AS….pem            the chain that it joined with
//! crypto/host/host.key, grants.pem  in a host's folder, in place of the member's keys
//! crypto/host/last-act.txt          there too: the last act of the folder that granted
//! crypto/granted/*.pub              the hosts' keys that this member has granted
//! crypto/voting/*.key, *.crt        a voter's keys and certificates
//! crypto/ca/cp-ca.key, *.key, *.crt an issuer's CA key, root keys and certificates
//! crypto/ca/register.json           whom the CA certifies
//! crypto/ca/issued/*.pem            the chains that its operator approved
//! names/*.pem                       the member's services, and the domain's BICs
//! names/own-services.said           the services as the operator has published them
//! ```
//!
//! A file is written beside its place and then renamed, so an error leaves the old one whole.

mod acts;
mod ca;
mod catch_up;
mod decisions;
mod edits;
mod export;
mod files;
mod granted;
mod names;
mod stamp;
mod unchained;

use std::cmp::Reverse;
use std::fs;
use std::io;
use std::path::{Path, PathBuf};
use std::thread;

use serde::Serialize;
use tessa_clock::Wall;
pub use tessa_config::Error as FolderError;
use tessa_config::Member;
use tessa_disk::{PRIVATE, PUBLIC};
use tessa_wire::{Isd, IsdAs};

pub use self::acts::{ACTS_FILE, Standing, read_acts};
pub use self::catch_up::CaughtUp;
pub use self::export::Roles;
use self::files::read_key;
pub use self::files::{
    chain_pem, read_blocks, read_certificate, read_chain, read_one, read_trc, to_pem,
};
pub use self::granted::read_public_key;
pub use self::stamp::Stamp;
use crate::credentials::Keys;
use crate::{Chain, Credentials, Grant, PrivateKey, PublicKey, Trc, TrustStore};

const CERTS: &str = "certs";
const MEMBER: &str = "crypto/as";
const HOST: &str = "crypto/host";
const HOST_KEY: &str = "crypto/host/host.key";
const GRANTS: &str = "crypto/host/grants.pem";
const GRANT_LABEL: &str = "TESSA HOST GRANT";
const VOTING: &str = "crypto/voting";
const CA: &str = "crypto/ca";
const ISSUED: &str = "crypto/ca/issued";
const CA_KEY: &str = "crypto/ca/cp-ca.key";
const REGISTER: &str = "crypto/ca/register.json";

fn at<T>(path: &Path, result: Result<T, impl ToString>) -> Result<T, FolderError> {
    let invalid = |problem| FolderError::Invalid { path: path.to_owned(), problem };
    result.map_err(|problem| invalid(problem.to_string()))
}

impl Credentials {
    /// Like [`Credentials::load`], but refuses keys that are not this member's, and a host's files that undo an edit.
    pub fn of(member: &Member) -> Result<Credentials, FolderError> {
        let (root, me) = (member.dir.root(), member.topology.isd_as);
        let own = Credentials::load(root)?;
        if own.keys().is_empty() {
            Folder::new(root).check_edits()?;
        }
        let owner = own.installed.isd_as();
        let foreign = format!("holds the certificate of {owner}, but topology.json is for {me}");
        at(&root.join(MEMBER), (owner == me).then_some(own).ok_or(foreign))
    }

    /// Reads a member's TRCs, keys and chains. The TRCs must verify, but nothing need be valid
    /// any more.
    pub fn load(netdir: &Path) -> Result<Credentials, FolderError> {
        let folder = Folder::new(netdir);
        let (trcs, keys) = (folder.trcs()?, folder.keys()?);
        let mut chains = folder.each(MEMBER, "pem", read_chain)?;
        let certified = chains.iter().filter(|chain| keys.place(chain).is_some());
        let lacks =
            "holds no certificate chain (*.pem) with its key (*.key); see `tessa pki request`";
        let best = certified.max_by_key(|chain| chain.validity().until);
        let chain = at(&netdir.join(MEMBER), best.ok_or(lacks))?;
        let trc = trcs.iter().map(Trc::id).filter(|id| id.isd == chain.isd_as().isd()).max();
        let verified = TrustStore::new().install(&trcs, Wall(0));
        at(&netdir.join(CERTS), verified)?;
        let lacks = "holds no TRC (*.trc) of the member's own domain; see `tessa pki trc publish`";
        let installed = trc.and_then(|trc| keys.signer(chain, trc)).ok_or(lacks);
        let (_, installed) = at(&netdir.join(CERTS), installed)?;
        let is_own = |chain: &Chain| chain.isd_as() == installed.isd_as();
        let (own, issued): (Vec<_>, _) = folder.issued()?.into_iter().partition(is_own);
        chains.extend(own);
        // Payments do not need the chain. A replica refuses a damaged one by itself.
        let past = matches!(keys, Keys::Member(_)).then(|| folder.past().ok()).flatten();
        let past = past.unwrap_or_default().into();
        let (decisions, fetched) = (folder.decisions()?, folder.fetched_revocations()?);
        let spare = folder.spare_grants(&keys);
        Ok(Credentials { trcs, decisions, fetched, past, keys, spare, chains, issued, installed })
    }
}

/// The trust material in one member's folder.
#[derive(Clone, Debug)]
pub struct Folder {
    root: PathBuf,
    durable: bool,
}

impl Folder {
    /// A folder whose writes wait for the disk.
    pub fn new(netdir: &Path) -> Folder {
        Folder { root: netdir.to_owned(), durable: true }
    }

    /// A folder that need not survive a power loss.
    pub fn scratch(netdir: &Path) -> Folder {
        Folder { root: netdir.to_owned(), durable: false }
    }

    /// The installed TRCs, not yet verified.
    pub fn trcs(&self) -> Result<Vec<Trc>, FolderError> {
        self.each(CERTS, "trc", read_trc)
    }

    /// The signing key and those that will replace it.
    pub fn member_keys(&self) -> Result<Vec<PrivateKey>, FolderError> {
        self.each(MEMBER, "key", read_key)
    }

    /// The signing keys, the CA's key and a host's key, each with the name of its file.
    pub fn key_files(&self) -> Result<Vec<(String, PublicKey)>, FolderError> {
        let single = [CA_KEY, HOST_KEY].map(|name| self.root.join(name));
        let paths = self.list(MEMBER, "key")?.into_iter().chain(single).filter(|it| it.exists());
        paths.map(|path| Ok((self.name_of(&path), read_key(&path)?.public().clone()))).collect()
    }

    /// The chain that the member has installed, if any, and those that its CA's operator approved.
    pub fn chains(&self) -> Result<Vec<Chain>, FolderError> {
        Ok([self.each(MEMBER, "pem", read_chain)?, self.issued()?].concat())
    }

    fn issued(&self) -> Result<Vec<Chain>, FolderError> {
        self.each(ISSUED, "pem", read_chain)
    }

    /// The member's keys or, where there are none, a host's.
    fn keys(&self) -> Result<Keys, FolderError> {
        let (keys, key_path) = (self.member_keys()?, self.root.join(HOST_KEY));
        if !keys.is_empty() || !at(&key_path, key_path.try_exists())? {
            return Ok(Keys::Member(keys));
        }
        let (key, path) = (read_key(&key_path)?, self.grants_path());
        let lacks = "holds no grant for host.key; see `tessa pki host grant`";
        let mut grants = if path.exists() { granted::read_grants(&path)? } else { Vec::new() };
        grants.retain(|grant| grant.key == *key.public());
        at(&path, if grants.is_empty() { Err(lacks) } else { Ok(Keys::Host(key, grants)) })
    }

    /// A host's own key, which is made if there is none.
    pub fn keep_host_key(&self) -> Result<PrivateKey, FolderError> {
        let path = self.root.join(HOST_KEY);
        if !at(&path, path.try_exists())? {
            self.write_key(HOST_KEY, &PrivateKey::generate())?;
        }
        read_key(&path)
    }

    /// Installs a host's grants, in place of earlier ones. A successor's also get a file that only grants
    /// which succeed the same revocation overwrite.
    pub fn save_grants(&self, grants: &[Grant]) -> Result<PathBuf, FolderError> {
        let text = to_pem(GRANT_LABEL, grants.iter().map(Grant::encode));
        if let Some(Grant { succeeds: Wall(after @ 1..), .. }) = grants.first() {
            self.write(&format!("{HOST}/grants-after-{after}.pem"), &text)?;
        }
        self.write(GRANTS, &text)
    }

    /// Where the CA's key is.
    pub fn ca_key_path(&self) -> PathBuf {
        self.root.join(CA_KEY)
    }

    /// Where a host's grants are.
    pub fn grants_path(&self) -> PathBuf {
        self.root.join(GRANTS)
    }

    /// Installs a TRC.
    pub fn save_trc(&self, trc: &Trc) -> Result<PathBuf, FolderError> {
        self.write(&trc_name(trc), &to_pem("TRC", [trc.raw()]))
    }

    /// Installs a domain's trusted TRCs, given oldest first. If the folder has others that
    /// contradict them, nothing is done, unless the line is `admitted`: those are then renamed to
    /// `*.replaced`.
    pub fn keep_trcs(&self, line: &[Trc], admitted: bool) -> Result<(), FolderError> {
        let Some(oldest) = line.first().map(Trc::id) else { return Ok(()) };
        // Every replica does this at once in a rollover, so what it has written itself is not parsed.
        let read = |path: PathBuf| {
            let is_there = |trc: &&Trc| {
                path.ends_with(trc_name(trc))
                    && files::read(&path)
                        .is_ok_and(|it| it == to_pem("TRC", [trc.raw()]).as_bytes())
            };
            let trc = line.iter().find(is_there).cloned().map_or_else(|| read_trc(&path), Ok);
            trc.map(|trc| (path, trc))
        };
        let paths = self.trc_files(oldest.isd)?;
        let mut saved = paths.map(read).collect::<Result<Vec<_>, _>>()?;
        saved.retain(|(_, trc)| trc.id().isd == oldest.isd && trc.id().base >= oldest.base);
        saved.sort_by_key(|(_, trc)| Reverse(trc.id()));
        let is_contradicted = || {
            let mut joined: Vec<Trc> = line.to_vec();
            joined.extend(saved.iter().map(|(_, trc)| trc.clone()));
            let mut trust = TrustStore::new();
            trust.install(&joined, Wall(0)).is_err() || trust.trc(oldest).is_none()
        };
        if saved.iter().any(|(_, trc)| !line.contains(trc)) && is_contradicted() {
            if !admitted {
                return Ok(());
            }
            // Newest first, and below oldest first, so that a crash leaves no gap.
            for (path, _) in saved.drain(..) {
                at(&path, tessa_disk::rename(&path, &path.with_added_extension("replaced")))?;
            }
        }
        let mut lacking = line.iter().filter(|trc| saved.iter().all(|(_, old)| old != *trc));
        lacking.try_for_each(|trc| self.save_trc(trc).map(drop))
    }

    /// The files of TRCs, but for those that are named after another domain.
    fn trc_files(&self, isd: Isd) -> Result<impl Iterator<Item = PathBuf>, FolderError> {
        let is_foreign = move |path: &Path| {
            let name = path.file_name().and_then(|name| name.to_str()?.strip_prefix("ISD"));
            name.and_then(|name| name.split_once("-B")?.0.parse().ok())
                .is_some_and(|named: Isd| named != isd)
        };
        Ok(self.list(CERTS, "trc")?.into_iter().filter(move |path| !is_foreign(path)))
    }

    /// Removes the TRCs that `unwanted` picks.
    pub fn remove_trcs(&self, unwanted: impl Fn(&Trc) -> bool) -> Result<(), FolderError> {
        let remove = |path: &Path| match unwanted(&read_trc(path)?) {
            true => at(path, tessa_disk::remove(path)),
            false => Ok(()),
        };
        self.each(CERTS, "trc", remove).map(drop)
    }

    /// Installs the member's own chain.
    pub fn save_chain(&self, chain: &Chain) -> Result<PathBuf, FolderError> {
        self.write(&format!("{MEMBER}/{}.pem", file_stem(chain.isd_as())), &chain_pem(chain))
    }

    /// Keeps a chain that this member's CA issued.
    pub fn save_issued(&self, chain: &Chain) -> Result<PathBuf, FolderError> {
        self.write(&format!("{ISSUED}/{}.pem", file_stem(chain.isd_as())), &chain_pem(chain))
    }

    /// Adds a signing key after those that are there.
    pub fn add_member_key(&self, key: &PrivateKey) -> Result<PathBuf, FolderError> {
        let names = self.list(MEMBER, "key")?;
        let number =
            |path: &PathBuf| path.file_stem()?.to_str()?.strip_prefix("next-")?.parse().ok();
        let name = match names.iter().map(|path| number(path).unwrap_or(0u32)).max() {
            None => format!("{MEMBER}/cp-as.key"),
            Some(last) => format!("{MEMBER}/next-{:03}.key", last.saturating_add(1)),
        };
        self.write_key(&name, key)
    }

    /// Copies the `wanted` signing keys that only `other` has. Their names keep them in their order.
    pub fn take_member_keys(
        &self,
        other: &Folder,
        wanted: impl Fn(&PublicKey) -> bool,
    ) -> Result<Vec<PathBuf>, FolderError> {
        let mut saved = Vec::new();
        for path in other.list(MEMBER, "key")? {
            let (key, name) = (read_key(&path)?, other.name_of(&path));
            if wanted(key.public())
                && self.member_keys()?.iter().all(|it| it.public() != key.public())
            {
                saved.push(match self.root.join(&name).exists() {
                    true => self.add_member_key(&key)?,
                    false => self.write_key(&name, &key)?,
                });
            }
        }
        Ok(saved)
    }

    fn write_json(&self, name: &str, value: &impl Serialize) -> Result<(), FolderError> {
        let json = at(&self.root.join(name), serde_json::to_string_pretty(value))?;
        self.write(name, &(json + "\n")).map(drop)
    }

    fn write_key(&self, name: &str, key: &PrivateKey) -> Result<PathBuf, FolderError> {
        self.write(name, &to_pem("PRIVATE KEY", [key.pkcs8()]))
    }

    /// Replaces the file `name` whole. A `.key` file is for its owner's eyes only.
    pub fn write(&self, name: &str, text: &str) -> Result<PathBuf, FolderError> {
        let path = self.root.join(name);
        let mode = if name.ends_with(".key") { PRIVATE } else { PUBLIC };
        let replace = if self.durable { tessa_disk::replace } else { tessa_disk::replace_scratch };
        at(&path, replace(&path, text.as_bytes(), mode))?;
        Ok(path)
    }

    /// The same for many files, by their names. They share their waits for the disk.
    fn write_all(
        &self,
        texts: impl IntoIterator<Item = (String, String)>,
    ) -> Result<Vec<PathBuf>, FolderError> {
        const AT_ONCE: usize = 64;
        let (texts, mut paths) = (Vec::from_iter(texts), Vec::new());
        for some in texts.chunks(AT_ONCE) {
            thread::scope(|scope| {
                let others = Vec::from_iter(some[1..].iter().map(|(name, text)| {
                    thread::Builder::new().spawn_scoped(scope, || self.write(name, text))
                }));
                paths.push(self.write(&some[0].0, &some[0].1)?);
                others.into_iter().try_for_each(|writer| {
                    at(&self.root, writer)?
                        .join()
                        .expect("a writer does not panic")
                        .map(|it| paths.push(it))
                })
            })?;
        }
        Ok(paths)
    }

    fn name_of(&self, path: &Path) -> String {
        path.strip_prefix(&self.root).unwrap_or(path).to_string_lossy().into_owned()
    }

    /// Reads each file in `place` with this extension, in the order of their names.
    fn each<T>(
        &self,
        place: &str,
        extension: &str,
        read: impl Fn(&Path) -> Result<T, FolderError>,
    ) -> Result<Vec<T>, FolderError> {
        self.list(place, extension)?.iter().map(|path| read(path)).collect()
    }

    fn list(&self, place: &str, extension: &str) -> Result<Vec<PathBuf>, FolderError> {
        let mut paths = self.entries(place)?;
        paths.retain(|path| path.extension().is_some_and(|found| found == extension));
        Ok(paths)
    }

    fn entries(&self, place: &str) -> Result<Vec<PathBuf>, FolderError> {
        let place = self.root.join(place);
        let mut paths: Vec<PathBuf> = match fs::read_dir(&place) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Vec::new(),
            entries => at(&place, at(&place, entries)?.map(|e| e.map(|e| e.path())).collect())?,
        };
        paths.sort();
        Ok(paths)
    }
}

/// A member as SCION names it in files, as in `ISD1-ASff00_0_110`.
pub fn file_stem(isd_as: IsdAs) -> String {
    format!("ISD{}-AS{}", isd_as.isd(), isd_as.asn_text().replace(':', "_"))
}

fn trc_name(trc: &Trc) -> String {
    format!("{CERTS}/{}.trc", trc.id())
}

/// Tells the files of keys apart.
fn label(key: &PrivateKey) -> String {
    hex::encode(&key.public().id()[..4])
}
