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
}

impl Folder {
    /// Notes in a host's folder which edits its configuration has.
    pub(super) fn note_edits(&self, acts: &Acts) -> Result<(), FolderError> {
        let topics = [ConfigFile::Topology, ConfigFile::Settings].map(Topic::File);
        let files = topics.iter().filter_map(|topic| acts.latest(topic)).cloned().collect();
        let acts = topics.iter().flat_map(|topic| acts.on(topic)).map(|it| it.id.clone()).collect();
        self.write_json(GIVEN, &Edits { acts, files })
    }

    /// Fails if this host's configuration lacks an edit that it has run with.
    pub fn check_edits(&self) -> Result<(), FolderError> {
        let is_behind = self.edits(GIVEN).zip(self.edits(RAN_WITH)).is_some_and(|(given, ran)| {
            given.files != ran.files && !ran.acts.iter().all(|act| given.acts.contains(act))
        });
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
