//! Remembers the administrative acts that this replica has run with, beside its store.
//!
//! A folder from a backup may be copied over the machine's own without any command seeing both.

use std::path::Path;
use std::sync::{Mutex, mpsc};
use std::time::Duration;

use tessa_config::Member;
use tessa_trust::Acts;
use tessa_trust::folder::{ACTS_FILE, Folder, read_acts};

use super::Error;

/// The replica does nothing else meanwhile. Hosts give a silent replica as long before they turn to the next.
const SAVE_WAIT: Duration = Duration::from_secs(1);

/// What an earlier run has saved. A replica must run with a damaged disk too.
pub(super) fn recall(data_dir: &Path) -> Acts {
    let complain = |error| tracing::error!(%error, "a folder from a backup may go unnoticed");
    read_acts(&data_dir.join(ACTS_FILE)).map_err(complain).unwrap_or_default()
}

/// The acts in the member's folder, unless they lack one that is `known`, or its files are from before one.
pub(super) fn follow(known: &Acts, member: &Member, data_dir: &Path) -> Result<Acts, Error> {
    let acts = Folder::new(member.dir.root()).acts_in_force()?;
    match acts.lacks(known).max_by_key(|act| (act.change.is_some(), act.at)) {
        Some(act) => Err(Error::Behind { act: act.to_string(), data_dir: data_dir.to_owned() }),
        None => Ok(acts),
    }
}

/// Saves them, unless later ones are saved. A failure is only logged.
pub(super) fn save(acts: &Acts, data_dir: &Path) {
    static ONE_AT_A_TIME: Mutex<()> = Mutex::new(());
    let (_turn, path) = (ONE_AT_A_TIME.lock(), data_dir.join(ACTS_FILE));
    if recall(data_dir).lacks(acts).next().is_some()
        && let Err(error) = tessa_disk::replace(&path, acts.encode().as_bytes(), tessa_disk::PUBLIC)
    {
        tracing::error!(%error, file = %path.display(), "a folder from a backup may go unnoticed");
    }
}

/// The same on a thread of its own, since the disk may hang. Acts that are not `known` are waited
/// for, so that a crash does not forget one that the replica has run with.
pub(super) fn save_before_reload(known: &Acts, acts: &Acts, data_dir: &Path) {
    let (has_news, (done, ended)) = (known.lacks(acts).next().is_some(), mpsc::channel());
    let (acts, data_dir) = (acts.clone(), data_dir.to_owned());
    let work = move || {
        save(&acts, &data_dir);
        done.send(()).ok();
    };
    if let Err(error) = std::thread::Builder::new().spawn(work) {
        tracing::error!(%error, "a folder from a backup may go unnoticed");
    } else if has_news && ended.recv_timeout(SAVE_WAIT).is_err() {
        tracing::warn!(
            "the disk is slow: after a crash now, a folder from a backup may go unnoticed"
        );
    }
}

#[cfg(test)]
mod tests {
    use std::time::Instant;

    use tessa_trust::Change;

    use super::*;

    #[test]
    fn a_new_act_is_on_disk_before_the_replica_runs_with_it() {
        let (dir, mut acts, began) =
            (tempfile::tempdir().unwrap(), Acts::default(), Instant::now());
        acts.record(&Change::Base(2, String::new()), None);
        save_before_reload(&Acts::default(), &acts, dir.path());
        assert!(recall(dir.path()) == acts || began.elapsed() >= SAVE_WAIT);
    }
}
