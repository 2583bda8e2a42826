//! What a grant leaves behind: the host's key in the member's folder, and that folder's last act in the host's.

use std::net::IpAddr;
use std::path::PathBuf;

use tessa_config::read_text;

use super::{Folder, FolderError, to_pem};
use crate::{Acts, PublicKey};

const GRANTED: &str = "crypto/granted";
const LAST_ACT: &str = "crypto/host/last-act.txt";

impl Folder {
    /// Keeps the key of a host that this member has granted `ip`, so that it can be revoked.
    pub fn save_granted(&self, key: &PublicKey, ip: IpAddr) -> Result<PathBuf, FolderError> {
        let name = format!("{GRANTED}/{ip}{}", ending(key));
        self.write(&name, &to_pem("PUBLIC KEY", [key.spki()]))
    }

    /// Whether [`Folder::save_granted`] has kept this key.
    pub fn has_granted(&self, key: &PublicKey) -> Result<bool, FolderError> {
        Ok(self.list(GRANTED, "pub")?.iter().any(|it| it.to_string_lossy().ends_with(&ending(key))))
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
    /// no folder may take a host's word for an act.
    pub fn note_last_act(&self, acts: &Acts) -> Result<(), FolderError> {
        acts.last().map_or(Ok(()), |act| self.write(LAST_ACT, &format!("{}\n", act.id)).map(drop))
    }

    /// The file of that note, if it names an act that is not among `acts`.
    pub fn unknown_last_act(&self, acts: &Acts) -> Option<PathBuf> {
        let path = self.root.join(LAST_ACT);
        let id = read_text(&path).ok()?.trim().to_owned();
        (!acts.has(&id.into())).then_some(path)
    }
}

fn ending(key: &PublicKey) -> String {
    format!("-{}.pub", &key.digest()[..8])
}
