//! A folder's copy of its member's services and its domain's BICs.

use std::path::Path;

use super::{Folder, FolderError, read_one, to_pem};
use crate::names::Entry;

const NAMES: &str = "names";
const LABEL: &str = "TESSA NAMES";

impl Folder {
    /// The saved entries, not yet verified.
    pub fn names(&self) -> Result<Vec<Entry>, FolderError> {
        self.each(NAMES, "pem", read_entry)
    }

    /// Saves those of `entries` that override what the folder has, so an older copy undoes nothing.
    pub fn merge_names<'a>(
        &self,
        entries: impl IntoIterator<Item = &'a Entry>,
    ) -> Result<(), FolderError> {
        for entry in entries {
            let stem = entry.slot().bic.map_or("own-services".to_owned(), |bic| bic.to_string());
            let name = format!("{NAMES}/{stem}.pem");
            if read_entry(&self.root.join(&name)).ok().is_none_or(|old| entry.overrides(&old)) {
                self.write(&name, &to_pem(LABEL, [entry.encode()]))?;
            }
        }
        Ok(())
    }
}

fn read_entry(path: &Path) -> Result<Entry, FolderError> {
    read_one(path, LABEL, Entry::parse)
}
