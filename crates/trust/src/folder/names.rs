//! A folder's copy of its member's services and its domain's BICs.
//!
//! A replica's key can publish services, and so can its thief. So what the operator has said is kept
//! apart from the copy, and only that is signed again once a key is revoked.

use std::collections::BTreeMap;
use std::path::Path;

use super::{Folder, FolderError, at, read_blocks, read_one, to_pem};
use crate::names::Entry;

const NAMES: &str = "names";
const SERVICES: &str = "names/own-services.pem";
const SAID: &str = "names/own-services.said";
const LABEL: &str = "TESSA NAMES";

impl Folder {
    /// The saved entries, not yet verified.
    pub fn names(&self) -> Result<Vec<Entry>, FolderError> {
        self.each(NAMES, "pem", read_entry)
    }

    /// The services as the operator has published them. A folder from before they were kept apart has only the copy.
    pub fn said_services(&self) -> Result<Option<Entry>, FolderError> {
        let mut paths = [SAID, SERVICES].into_iter().map(|name| self.root.join(name));
        let Some(path) = paths.find(|path| path.exists()) else { return Ok(None) };
        read_blocks(&path, LABEL)?.first().map(|raw| at(&path, Entry::parse(raw))).transpose()
    }

    /// Saves the operator's `list`, unless the folder has a later one.
    pub fn merge_said_services(&self, list: &Entry) -> Result<(), FolderError> {
        if self.said_services().ok().flatten().is_none_or(|old| list.overrides(&old)) {
            self.write(SAID, &to_pem(LABEL, [list.encode()]))?;
        }
        Ok(())
    }

    /// Saves those of `entries` that override what the folder has, so an older copy undoes nothing. Services
    /// that none of its keys has signed were made with a stolen CA, and are passed over.
    pub fn merge_names<'a>(
        &self,
        entries: impl IntoIterator<Item = &'a Entry>,
    ) -> Result<(), FolderError> {
        let keys = self.member_keys()?;
        let is_own = |it: &Entry| keys.iter().any(|key| it.verify(key.public()).is_ok());
        self.merge_entries(entries.into_iter().filter(|it| it.services().is_none() || is_own(it)))
    }

    /// Merges the names of another folder of the member, and what its operator has said.
    pub(super) fn take_names(&self, other: &Folder) -> Result<(), FolderError> {
        self.merge_entries(other.names()?.iter())?;
        other.said_services()?.map_or(Ok(()), |list| self.merge_said_services(&list))
    }

    fn merge_entries<'a>(
        &self,
        entries: impl Iterator<Item = &'a Entry>,
    ) -> Result<(), FolderError> {
        let mut news = BTreeMap::<String, &Entry>::new();
        for entry in entries {
            let name =
                entry.slot().bic.map_or(SERVICES.to_owned(), |bic| format!("{NAMES}/{bic}.pem"));
            if name == SERVICES && !self.root.join(SAID).exists() {
                let said = self.said_services().ok().flatten();
                self.write(SAID, &to_pem(LABEL, said.map(|list| list.encode())))?;
            }
            let old = news.get(&name).map(|&it| it.clone());
            let old = old.or_else(|| read_entry(&self.root.join(&name)).ok());
            if old.is_none_or(|old| entry.overrides(&old)) {
                news.insert(name, entry);
            }
        }
        self.write_all(news.into_iter().map(|(name, it)| (name, to_pem(LABEL, [it.encode()]))))
            .map(drop)
    }
}

fn read_entry(path: &Path) -> Result<Entry, FolderError> {
    read_one(path, LABEL, Entry::parse)
}
