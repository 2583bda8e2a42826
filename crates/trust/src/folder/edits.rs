//! Lets a host notice files from a restored folder that would undo an edit of its configuration.
//!
//! A grant may be written into an empty folder and copied later. Then only the host knows better.

use serde::{Deserialize, Serialize};
use tessa_config::read_text;

use super::{Folder, FolderError, at};
use crate::{ActId, Acts, Change, ConfigFile, Topic};

/// Written by each grant.
pub(super) const GIVEN: &str = "crypto/host/edits.json";
/// The host's copy of that, which no grant brings.
pub(super) const RAN_WITH: &str = "crypto/host/ran-with.json";

#[derive(PartialEq, Serialize, Deserialize)]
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
    fn lacks_one_of(&self, ran: &Edits) -> bool {
        let news = || self.acts.iter().zip(&self.editions).filter(|it| !ran.acts.contains(it.0));
        let is_repeated = |file| self.files.contains(file) || news().any(|it| it.1 == file);
        !ran.files.iter().all(is_repeated) && !ran.acts.iter().all(|act| self.acts.contains(act))
    }
}

impl Folder {
    /// Notes in a host's folder which edits its configuration has.
    pub(super) fn note_edits(&self, acts: &Acts) -> Result<(), FolderError> {
        let topics = [ConfigFile::Topology, ConfigFile::Settings].map(Topic::File);
        let files = topics.iter().filter_map(|topic| acts.latest(topic)).cloned().collect();
        let edits = topics.iter().flat_map(|topic| acts.on(topic));
        let (acts, editions) =
            edits.filter_map(|it| Some((it.id.clone(), it.change.clone()?))).unzip();
        self.write_json(GIVEN, &Edits { acts, files, editions })
    }

    /// Fails if this host's configuration lacks an edit that it has run with.
    pub fn check_edits(&self) -> Result<(), FolderError> {
        let is_behind = self
            .edits(GIVEN)
            .zip(self.edits(RAN_WITH))
            .is_some_and(|(given, ran)| given.lacks_one_of(&ran));
        let problem = "names an edit of topology.json or tessa.json that the last grant lacks, as after \
            a restore; repeat it in the member's folder and grant again, or if the present files are the \
            right ones, remove this one";
        at(&self.root.join(RAN_WITH), (!is_behind).then_some(()).ok_or(problem))
    }

    /// Notes that this host runs with its present configuration.
    pub fn run_with_edits(&self) -> Result<(), FolderError> {
        let news = self.edits(GIVEN).filter(|given| self.edits(RAN_WITH).as_ref() != Some(given));
        news.map_or(Ok(()), |given| self.write_json(RAN_WITH, &given))
    }

    /// A damaged note must not stop a host, and the next grant or start mends it.
    fn edits(&self, name: &str) -> Option<Edits> {
        serde_json::from_str(&read_text(self.root.join(name)).ok()?).ok()
    }
}
