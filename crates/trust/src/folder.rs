//! Trust material in a member's folder, in SCION's layout.
//!
//! ```text
//! certs/ISD1-B1-S1.trc              trusted TRCs, DER or PEM
//! certs/ISD1-AS….ban                bans that this member signed
//! crypto/as/cp-as.key, next-N.key   the signing key, and those that will replace it
//! crypto/as/ISD1-AS….pem            the chain that it joined with
//! crypto/host/host.key, grants.pem  in a host's folder, in place of the member's keys
//! crypto/voting/*.key, *.crt        a voter's keys and certificates
//! crypto/ca/cp-ca.key, *.key, *.crt an issuer's CA key, root keys and certificates
//! crypto/ca/register.json           whom the CA certifies
//! crypto/ca/issued/*.pem            the chains that its operator approved
//! ```
//!
//! A file is written beside its place and then renamed, so an error leaves the old one whole.

use std::fs::{self, File};
use std::io::{self, Read};
use std::path::{Path, PathBuf};

use pem::{EncodeConfig, LineEnding, Pem};
use serde::{Deserialize, Serialize};
use tessa_clock::Wall;
pub use tessa_config::Error as FolderError;
use tessa_config::{read_json, write_private, write_public};
use tessa_wire::IsdAs;

use crate::credentials::Keys;
use crate::error::limit;
use crate::{
    Authority, Ban, Certificate, Chain, Credentials, FormatError, Grant, Identity, Kind,
    PrivateKey, Register, Trc, TrustStore,
};

const CERTS: &str = "certs";
const MEMBER: &str = "crypto/as";
const HOST_KEY: &str = "crypto/host/host.key";
const GRANTS: &str = "crypto/host/grants.pem";
const GRANT_LABEL: &str = "TESSA HOST GRANT";
const VOTING: &str = "crypto/voting";
const CA: &str = "crypto/ca";
const ISSUED: &str = "crypto/ca/issued";
const CA_KEY: &str = "crypto/ca/cp-ca.key";
const REGISTER: &str = "crypto/ca/register.json";
const REGISTER_VERSION: u32 = 1;
const MAX_FILE_BYTES: u64 = 1 << 20;

fn at<T>(path: &Path, result: Result<T, impl ToString>) -> Result<T, FolderError> {
    let invalid = |problem| FolderError::Invalid { path: path.to_owned(), problem };
    result.map_err(|problem| invalid(problem.to_string()))
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct RegisterFile {
    version: u32,
    isd_as: IsdAs,
    members: Register,
}

impl Credentials {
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
        chains.extend(folder.each(ISSUED, "pem", read_chain)?);
        let bans = folder.each(CERTS, "ban", |path| read_one(path, "TESSA BAN", Ban::parse))?;
        Ok(Credentials { trcs, bans, keys, chains, installed })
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

    /// The member's keys or, where there are none, a host's.
    fn keys(&self) -> Result<Keys, FolderError> {
        let (keys, key_path) = (self.member_keys()?, self.root.join(HOST_KEY));
        if !keys.is_empty() || !at(&key_path, key_path.try_exists())? {
            return Ok(Keys::Member(keys));
        }
        let (key, path) = (read_key(&key_path)?, self.grants_path());
        let lacks = "holds no grant for host.key; see `tessa pki host grant`";
        let blocks = if path.exists() { read_blocks(&path, GRANT_LABEL)? } else { Vec::new() };
        let mut grants: Vec<Grant> =
            at(&path, blocks.iter().map(|raw| Grant::parse(raw)).collect())?;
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

    /// Installs a host's grants, in place of earlier ones.
    pub fn save_grants(&self, grants: &[Grant]) -> Result<PathBuf, FolderError> {
        self.write(GRANTS, &to_pem(GRANT_LABEL, grants.iter().map(Grant::encode)))
    }

    /// Where a host's grants are.
    pub fn grants_path(&self) -> PathBuf {
        self.root.join(GRANTS)
    }

    /// The voting, root and CA certificates whose keys are here: from the folder, its TRCs and
    /// `other`.
    pub fn identities(&self, other: Option<&Trc>) -> Result<Vec<Identity>, FolderError> {
        let (mut keys, mut certs) = (Vec::new(), Vec::new());
        for place in [VOTING, CA] {
            keys.extend(self.each(place, "key", read_key)?);
            certs.extend(self.each(place, "crt", read_certificate)?);
        }
        certs.extend(
            self.trcs()?.iter().chain(other).flat_map(|trc| trc.payload().certificates.clone()),
        );
        let mut identities: Vec<Identity> = Vec::new();
        for cert in certs {
            let key = keys.iter().find(|key| key.public() == cert.key()).cloned();
            if identities.iter().all(|known| known.cert != cert) {
                identities.extend(key.map(|key| Identity { cert, key }));
            }
        }
        Ok(identities)
    }

    /// The member's CA, if it has a register.
    pub fn authority(&self) -> Result<Option<Authority>, FolderError> {
        let path = self.root.join(REGISTER);
        if !at(&path, path.try_exists())? {
            return Ok(None);
        }
        let file: RegisterFile = read_json(&path)?;
        if file.version != REGISTER_VERSION {
            return at(&path, Err(FormatError::Rule("the register's version is not known")));
        }
        let key = read_key(&self.root.join(CA_KEY))?;
        let mut root_keys = self.each(CA, "key", read_key)?;
        root_keys.retain(|other| other.public() != key.public());
        let mut certs = self.each(CA, "crt", read_certificate)?;
        certs.extend(self.each(ISSUED, "pem", read_chain)?.iter().map(|chain| chain.ca().clone()));
        certs.retain(|cert| cert.kind() == Kind::Ca);
        certs.dedup();
        Ok(Some(Authority { isd_as: file.isd_as, key, certs, root_keys, register: file.members }))
    }

    /// Installs a TRC.
    pub fn save_trc(&self, trc: &Trc) -> Result<PathBuf, FolderError> {
        self.write(&trc_name(trc), &to_pem("TRC", [trc.raw()]))
    }

    /// Installs a TRC unless the folder has one of that name.
    pub fn keep_trc(&self, trc: &Trc) -> Result<(), FolderError> {
        if self.root.join(trc_name(trc)).exists() { Ok(()) } else { self.save_trc(trc).map(drop) }
    }

    /// Removes the TRCs that `unwanted` picks.
    pub fn remove_trcs(&self, unwanted: impl Fn(&Trc) -> bool) -> Result<(), FolderError> {
        let remove = |path: &Path| match unwanted(&read_trc(path)?) {
            true => at(path, fs::remove_file(path)),
            false => Ok(()),
        };
        self.each(CERTS, "trc", remove).map(drop)
    }

    /// Installs a ban or its lifting, in place of an earlier one.
    pub fn save_ban(&self, ban: &Ban) -> Result<PathBuf, FolderError> {
        let name = format!("{CERTS}/{}.ban", file_stem(ban.isd_as));
        self.write(&name, &to_pem("TESSA BAN", [ban.encode()]))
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

    /// Adds a voting, root or CA certificate with its key. Returns the certificate's path.
    pub fn add_identity(&self, identity: &Identity) -> Result<PathBuf, FolderError> {
        let stem = identity_stem(identity.cert.kind(), &identity.key);
        self.write_key(&format!("{stem}.key"), &identity.key)?;
        self.write(&format!("{stem}.crt"), &to_pem("CERTIFICATE", [identity.cert.raw()]))
    }

    /// Writes a CA's keys and register.
    pub fn save_authority(&self, authority: &Authority) -> Result<(), FolderError> {
        let saved = self.each(CA, "key", read_key)?;
        for key in &authority.root_keys {
            if saved.iter().all(|other| other.public() != key.public()) {
                self.write_key(&format!("{}.key", identity_stem(Kind::Root, key)), key)?;
            }
        }
        self.write_key(CA_KEY, &authority.key)?;
        let (isd_as, members) = (authority.isd_as, authority.register.clone());
        let file = RegisterFile { version: REGISTER_VERSION, isd_as, members };
        let json = at(&self.root.join(REGISTER), serde_json::to_string_pretty(&file))?;
        self.write(REGISTER, &(json + "\n")).map(drop)
    }

    fn write_key(&self, name: &str, key: &PrivateKey) -> Result<PathBuf, FolderError> {
        self.write(name, &to_pem("PRIVATE KEY", [key.pkcs8()]))
    }

    /// Replaces the file `name` whole. A `.key` file is for its owner's eyes only.
    pub fn write(&self, name: &str, text: &str) -> Result<PathBuf, FolderError> {
        let path = self.root.join(name);
        let write = if name.ends_with(".key") { write_private } else { write_public };
        if !self.durable {
            return write(&path, text.as_bytes()).map(|()| path);
        }
        let sync = |path: &Path| at(path, File::open(path).and_then(|file| file.sync_all()));
        let draft = path.with_added_extension(std::process::id().to_string());
        write(&draft, text.as_bytes())?;
        sync(&draft)?;
        at(&path, fs::rename(&draft, &path))?;
        path.parent().map_or(Ok(()), sync)?;
        Ok(path)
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
        let place = self.root.join(place);
        let mut paths: Vec<PathBuf> = match fs::read_dir(&place) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Vec::new(),
            entries => at(&place, at(&place, entries)?.map(|e| e.map(|e| e.path())).collect())?,
        };
        paths.retain(|path| path.extension().is_some_and(|found| found == extension));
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

fn identity_stem(kind: Kind, key: &PrivateKey) -> String {
    let label: String = key.public().id()[..4].iter().map(|byte| format!("{byte:02x}")).collect();
    format!("{}/{kind}-{label}", if kind.votes() { VOTING } else { CA })
}

/// Reads a signed TRC, DER or PEM.
pub fn read_trc(path: &Path) -> Result<Trc, FolderError> {
    read_one(path, "TRC", Trc::parse)
}

/// Reads one certificate, DER or PEM.
pub fn read_certificate(path: &Path) -> Result<Certificate, FolderError> {
    read_one(path, "CERTIFICATE", Certificate::parse)
}

/// Reads a PEM chain.
pub fn read_chain(path: &Path) -> Result<Chain, FolderError> {
    match &read_blocks(path, "CERTIFICATE")?[..] {
        [member, ca] => at(path, Chain::parse(member, ca)),
        _ => at(path, Err("is not a chain of exactly two PEM certificates")),
    }
}

fn read_key(path: &Path) -> Result<PrivateKey, FolderError> {
    read_one(path, "PRIVATE KEY", PrivateKey::from_der)
}

/// Reads a file that is DER, or PEM with one block whose label ends in `label`.
pub fn read_one<T>(
    path: &Path,
    label: &'static str,
    parse: impl Fn(&[u8]) -> Result<T, FormatError>,
) -> Result<T, FolderError> {
    match &read_blocks(path, label)?[..] {
        [der] => at(path, parse(der)),
        [] => at(path, Err(format!("holds no {label}, as PEM or as DER"))),
        _ => at(path, Err(FormatError::Rule("it holds several PEM blocks, where one is expected"))),
    }
}

/// The PEM blocks whose label ends in `label`, or the whole file if it is DER.
pub fn read_blocks(path: &Path, label: &str) -> Result<Vec<Vec<u8>>, FolderError> {
    let bytes = read(path)?;
    // A SEQUENCE of over 127 bytes, which no text starts like.
    if let [0x30, 0x81..=0x83, ..] = bytes[..] {
        return Ok(vec![bytes]);
    }
    let blocks = at(path, pem::parse_many(&bytes))?;
    // The parser passes over a block without an end, and with it a voter or a member's next key.
    let text = String::from_utf8_lossy(&bytes);
    if text.matches("-----BEGIN ").count() > blocks.len() {
        return at(path, Err("is cut short: a PEM block has no END line"));
    }
    Ok(blocks
        .into_iter()
        .filter(|block| block.tag().ends_with(label))
        .map(Pem::into_contents)
        .collect())
}

fn read(path: &Path) -> Result<Vec<u8>, FolderError> {
    let mut bytes = Vec::new();
    at(
        path,
        File::open(path).and_then(|file| file.take(MAX_FILE_BYTES + 1).read_to_end(&mut bytes)),
    )?;
    at(path, limit("file", &bytes, MAX_FILE_BYTES as usize))?;
    Ok(bytes)
}

/// PEM with one block for each of `blocks`.
pub fn to_pem(label: &str, blocks: impl IntoIterator<Item = impl AsRef<[u8]>>) -> String {
    let config = EncodeConfig::new().set_line_ending(LineEnding::LF);
    blocks
        .into_iter()
        .map(|der| pem::encode_config(&Pem::new(label, der.as_ref()), config))
        .collect()
}

/// A chain as PEM.
pub fn chain_pem(chain: &Chain) -> String {
    to_pem("CERTIFICATE", [chain.member().raw(), chain.ca().raw()])
}
