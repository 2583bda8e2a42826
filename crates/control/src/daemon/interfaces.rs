//! Remembers the member's interfaces from one start to the next, in `interfaces.json` beside the store.
//!
//! A link that is taken out of the topology during a restart must be listed as down, and outside the
//! cores no stored segment names a link to a child.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::path::Path;
use std::sync::Mutex;

use tessa_clock::Wall;
use tessa_config::Topology;
use tessa_wire::IfId;

use crate::links::REMOVED_FOR;

/// Each interface, and for one that has been removed, when that was, in Unix seconds.
type Known = BTreeMap<IfId, Option<u64>>;

/// Records the topology's interfaces, and returns those that it has lately lost. A replica must run
/// on a full disk too, so a failure is only logged.
pub(super) fn note(data_dir: &Path, topology: &Topology, now: Wall) -> Vec<IfId> {
    let path = data_dir.join("interfaces.json");
    let complain = |error: io::Error| tracing::error!(%error, file = %path.display(), "links removed during a restart may go unnoticed");
    let earlier = read(&path).map_err(complain).unwrap_or_default();
    let removals = earlier.iter().map(|(&id, at)| (id, at.unwrap_or(now.as_secs())));
    let recent =
        removals.filter(|&(_, at)| now.as_secs().saturating_sub(at) < REMOVED_FOR.as_secs());
    let mut known: Known = recent.map(|(id, at)| (id, Some(at))).collect();
    known.extend(topology.interfaces().map(|link| (link.id, None)));
    if known != earlier {
        write(&path, &known).unwrap_or_else(complain);
    }
    known.into_iter().filter_map(|(id, removed_at)| removed_at.map(|_| id)).collect()
}

/// The same on a thread of its own, since the disk may hang.
pub(super) fn note_later(data_dir: &Path, topology: &Topology, now: Wall) {
    static ONE_AT_A_TIME: Mutex<()> = Mutex::new(());
    let (data_dir, topology) = (data_dir.to_owned(), topology.clone());
    let work = move || {
        let _turn = ONE_AT_A_TIME.lock();
        note(&data_dir, &topology, now);
    };
    if let Err(error) = std::thread::Builder::new().spawn(work) {
        tracing::error!(%error, "links removed during a restart may go unnoticed");
    }
}

fn read(path: &Path) -> io::Result<Known> {
    match std::fs::read(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(Known::new()),
        text => Ok(serde_json::from_slice(&text?)?),
    }
}

fn write(path: &Path, known: &Known) -> io::Result<()> {
    tessa_disk::replace(path, &serde_json::to_vec(known)?, tessa_disk::PUBLIC)
}

#[cfg(test)]
mod tests {
    use tessa_config::Member;

    use super::*;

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
