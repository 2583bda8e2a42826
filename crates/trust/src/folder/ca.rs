//! The files of a voter, a root and a CA.

use std::collections::BTreeMap;
use std::path::PathBuf;

use serde::{Deserialize, Serialize};
use tessa_config::read_json;
use tessa_wire::IsdAs;

use super::{CA, CA_KEY, Folder, FolderError, REGISTER, VOTING};
use super::{at, label, read_certificate, read_key, to_pem};
use crate::{Authority, FormatError, Identity, Kind, PrivateKey, PublicKey, Register, Trc};

const UNENROLLED: &str = "crypto/ca/unenrolled.json";
const REGISTER_VERSION: u32 = 1;

type Unenrolled = BTreeMap<IsdAs, Vec<PublicKey>>;

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct RegisterFile {
    version: u32,
    isd_as: IsdAs,
    members: Register,
}

impl Folder {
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

    /// Reads the keys of the CA, the roots and the voters, and looks for those that are missing.
    pub fn check_governing_keys(&self) -> Result<(), FolderError> {
        if self.authority()?.is_none() && self.ca_key_path().exists() {
            return at(&self.root.join(REGISTER), Err("is missing, though the CA's key is there"));
        }
        let (held, trcs) = (self.identities(None)?, self.trcs()?);
        for path in [self.list(VOTING, "crt")?, self.list(CA, "crt")?].concat() {
            let cert = read_certificate(&path)?;
            let own = trcs.iter().filter(|trc| Some(trc.id().isd) == cert.isd_as().map(IsdAs::isd));
            let newest = own.max_by_key(|trc| trc.id());
            if newest.is_some_and(|trc| trc.payload().certificates.contains(&cert))
                && held.iter().all(|identity| identity.cert != cert)
            {
                return at(&path, Err("is in the newest TRC, and its key is missing"));
            }
        }
        Ok(())
    }

    /// The member's CA, if it has a register.
    pub fn authority(&self) -> Result<Option<Authority>, FolderError> {
        let Some((isd_as, register, unenrolled)) = self.register()? else { return Ok(None) };
        let key = read_key(&self.root.join(CA_KEY))?;
        let mut root_keys = self.each(CA, "key", read_key)?;
        root_keys.retain(|other| other.public() != key.public());
        let mut certs = self.each(CA, "crt", read_certificate)?;
        certs.extend(self.issued()?.iter().map(|chain| chain.ca().clone()));
        certs.retain(|cert| cert.kind() == Kind::Ca);
        certs.dedup();
        Ok(Some(Authority { isd_as, key, certs, root_keys, register, unenrolled }))
    }

    /// Whose register it has, whom that lists, and whom it no longer does.
    pub(super) fn register(&self) -> Result<Option<(IsdAs, Register, Unenrolled)>, FolderError> {
        let path = self.root.join(REGISTER);
        if !at(&path, path.try_exists())? {
            return Ok(None);
        }
        let file: RegisterFile = read_json(&path)?;
        if file.version != REGISTER_VERSION {
            return at(&path, Err(FormatError::Rule("the register's version is not known")));
        }
        let path = self.root.join(UNENROLLED);
        let unenrolled = at(&path, path.try_exists())?.then(|| read_json(&path)).transpose()?;
        Ok(Some((file.isd_as, file.members, unenrolled.unwrap_or_default())))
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
        self.save_register(authority)
    }

    pub(super) fn save_register(&self, authority: &Authority) -> Result<(), FolderError> {
        let (isd_as, members) = (authority.isd_as, authority.register.clone());
        let file = RegisterFile { version: REGISTER_VERSION, isd_as, members };
        if !authority.unenrolled.is_empty() || self.root.join(UNENROLLED).exists() {
            self.write_json(UNENROLLED, &authority.unenrolled)?;
        }
        self.write_json(REGISTER, &file)
    }
}

fn identity_stem(kind: Kind, key: &PrivateKey) -> String {
    format!("{}/{kind}-{}", if kind.votes() { VOTING } else { CA }, label(key))
}
