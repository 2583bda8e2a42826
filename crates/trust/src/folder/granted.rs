//! What a grant leaves behind: the host's key in the member's folder, and that folder's last act in the host's.

use std::net::IpAddr;
use std::path::{Path, PathBuf};

use tessa_clock::Wall;
use tessa_config::read_text;

use super::{Folder, FolderError, GRANT_LABEL, at, read_blocks, to_pem};
use crate::{Acts, Grant, PublicKey, Subject};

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

    /// Keeps, beside that key, the last `grants` to it.
    pub fn keep_grants(&self, grants: &[Grant]) -> Result<(), FolderError> {
        let Some(Grant { ip, key, .. }) = grants.first() else { return Ok(()) };
        let name = format!("{GRANTED}/{ip}{}.grants", ending(key));
        self.write(&name, &to_pem(GRANT_LABEL, grants.iter().map(Grant::encode))).map(drop)
    }

    /// The addresses of the unrevoked hosts whose last grants still count, and lack one by `key`.
    pub fn hosts_not_granted_by(
        &self,
        key: &PublicKey,
        now: Wall,
    ) -> Result<Vec<IpAddr>, FolderError> {
        let decisions = [self.decisions()?, self.fetched_revocations()?].concat();
        let is_revoked = |grant: &Grant| {
            decisions
                .iter()
                .any(|it| matches!(&it.subject, Subject::Host(_, host) if *host == grant.key))
        };
        let hosts = self.each(GRANTED, "grants", read_grants)?;
        let lacking = hosts.iter().filter(|grants| !grants.iter().any(|it| it.names(key)));
        let lacking = lacking.filter_map(|grants| grants.first());
        Ok(lacking.filter(|it| now < it.until && !is_revoked(it)).map(|it| it.ip).collect())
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

pub(super) fn read_grants(path: &Path) -> Result<Vec<Grant>, FolderError> {
    at(path, read_blocks(path, GRANT_LABEL)?.iter().map(|raw| Grant::parse(raw)).collect())
}

fn ending(key: &PublicKey) -> String {
    format!("-{}.pub", &key.digest()[..8])
}
