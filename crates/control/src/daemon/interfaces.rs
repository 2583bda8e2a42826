//! Remembers the member's interfaces from one start to the next, in `interfaces.json` beside the store.
//!
//! A link that is taken out of the topology during a restart must be listed as down, and outside the
//! cores no stored segment names a link to a child.

use std::collections::BTreeMap;
use std::path::Path;

use tessa_clock::Wall;
use tessa_config::Topology;
use tessa_wire::IfId;

use super::saver::SavedFile;
use crate::links::REMOVED_FOR;

/// Each interface, and for one that has been removed, when that was, in Unix seconds.
type Known = BTreeMap<IfId, Option<u64>>;

pub(super) struct Interfaces {
    pub file: SavedFile,
    known: Known,
}

impl Interfaces {
    pub fn recall(data_dir: &Path) -> Interfaces {
        let alarm = "the interfaces are not saved, so a link that is removed during a restart may go unnoticed";
        let file = SavedFile::new(data_dir.join("interfaces.json"), alarm);
        Interfaces { known: serde_json::from_slice(&file.read()).unwrap_or_default(), file }
    }

    /// Records the topology's interfaces, and returns those that it has lately lost.
    pub fn note(&mut self, topology: &Topology, now: Wall) -> Vec<IfId> {
        let removals = self.known.iter().map(|(&id, at)| (id, at.unwrap_or(now.as_secs())));
        let recent =
            removals.filter(|&(_, at)| now.as_secs().saturating_sub(at) < REMOVED_FOR.as_secs());
        let mut known: Known = recent.map(|(id, at)| (id, Some(at))).collect();
        known.extend(topology.interfaces().map(|link| (link.id, None)));
        if std::mem::replace(&mut self.known, known) != self.known {
            self.file.save(serde_json::to_vec(&self.known).expect("it has only numbers"));
        }
        self.known.iter().filter_map(|(&id, removed_at)| removed_at.map(|_| id)).collect()
    }
}

#[cfg(test)]
mod tests {
    use tessa_config::Member;

    use super::*;

    fn note(data_dir: &Path, topology: &Topology, now: Wall) -> Vec<IfId> {
        let mut interfaces = Interfaces::recall(data_dir);
        let removed = interfaces.note(topology, now);
        interfaces.file.saver.await_writer();
        removed
    }

    #[test]
    fn a_removed_interface_is_known_at_every_start_for_a_day() {
        let (dir, now) = (tempfile::tempdir().unwrap(), Wall::from_secs(1_800_000_000));
        let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/written-by-0.1/core");
        let mut topology = Member::load(&folder).unwrap().topology;
        assert!(note(dir.path(), &topology, now).is_empty());
        topology.routers.iter_mut().for_each(|router| router.interfaces.retain(|it| it.id != 2));
        let starts = [2, 2, 4].map(|days| now + REMOVED_FOR * days);
        assert_eq!(starts.map(|at| note(dir.path(), &topology, at)), [vec![2], vec![2], vec![]]);
    }
}
