//! Lets a host notice files from a restored folder that would undo an edit of its configuration.
//!
//! A grant may be written into an empty folder and copied later. So each leaves a note under a name of its own,
//! which no later copy overwrites. The host writes nothing, and need not have been running.

use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use tessa_config::read_text;

use super::{Folder, FolderError, HOST, at};
use crate::{ActId, Acts, Change, ConfigFile, Topic};

/// The last grant's note. Every other `*.json` beside it is an earlier one.
pub(super) const GIVEN: &str = "crypto/host/edits.json";

#[derive(Serialize, Deserialize)]
struct Edits {
    /// Every act on the configuration.
    acts: Vec<ActId>,
    /// How the files stand after them, since an edit that is repeated is another act.
    files: Vec<Change>,
    /// What each of the acts made of its file.
    #[serde(default)]
    editions: Vec<Change>,
}

impl Edits {
    fn lacks_one_of(&self, other: &Edits) -> bool {
        let news = || self.acts.iter().zip(&self.editions).filter(|it| !other.acts.contains(it.0));
        let is_repeated = |file| self.files.contains(file) || news().any(|it| it.1 == file);
        !other.files.iter().all(is_repeated) && !self.follows(other)
    }

    fn follows(&self, other: &Edits) -> bool {
        other.acts.iter().all(|act| self.acts.contains(act))
    }
}

impl Folder {
    /// Notes in a host's folder which edits its configuration has.
    pub(super) fn note_edits(&self, chain: &Acts) -> Result<(), FolderError> {
        let topics = [ConfigFile::Topology, ConfigFile::Settings].map(Topic::File);
        let files = topics.iter().filter_map(|topic| chain.latest(topic)).cloned().collect();
        let edits = topics.iter().flat_map(|topic| chain.on(topic));
        let (acts, editions) =
            edits.filter_map(|it| Some((it.id.clone(), it.change.clone()?))).unzip();
        let note = Edits { acts, files, editions };
        self.write_json(GIVEN, &note)?;
        let lasts = topics.iter().filter_map(|topic| chain.on(topic).next_back());
        let name = String::from_iter(lasts.map(|act| format!("-{}", act.id)));
        self.write_json(&format!("{HOST}/edits{name}.json"), &note)
    }

    /// Removes the notes of earlier grants.
    pub(super) fn forget_edits(&self) -> Result<(), FolderError> {
        self.each(HOST, "json", |path| at(path, tessa_disk::remove(path))).map(drop)
    }

    /// Fails if this host's configuration lacks an edit that an earlier grant has brought.
    pub(super) fn check_edits(&self) -> Result<(), FolderError> {
        let Some(given) = read(&self.root.join(GIVEN)) else { return Ok(()) };
        let with_note = |path: PathBuf| Some((read(&path)?, path));
        let notes = Vec::from_iter(self.list(HOST, "json")?.into_iter().filter_map(with_note));
        // Of edits that were made one after the other, only the outcome need be repeated.
        let is_had = |note| notes.iter().any(|(it, _)| it.follows(note) && !given.lacks_one_of(it));
        let lost = notes.iter().filter(|(note, _)| !is_had(note));
        let lost = Vec::from_iter(lost.map(|(_, path)| self.name_of(path))).join(", ");
        let problem = format!(
            "was given an edit of topology.json or tessa.json that the last grant lacks, as after a \
             restore; repeat it in the member's folder and grant again, or if the present files are \
             the right ones, remove {lost}"
        );
        at(&self.root, lost.is_empty().then_some(()).ok_or(problem))
    }
}

/// A damaged note must not stop a host.
fn read(path: &Path) -> Option<Edits> {
    serde_json::from_str(&read_text(path).ok()?).ok()
}
