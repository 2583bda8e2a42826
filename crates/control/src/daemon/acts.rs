//! Remembers the administrative acts that this replica has run with, beside its store.
//!
//! A folder from a backup may be copied over the machine's own without any command seeing both.

use std::path::Path;
use std::sync::mpsc;
use std::time::Duration;

use tessa_config::Member;
use tessa_trust::Acts;
use tessa_trust::folder::{ACTS_FILE, Folder, read_acts};

use super::Error;
use super::saver::{Saver, replace};

pub(super) const ALARM: &str =
    "the chain of acts is not saved, so a folder from a backup may go unnoticed";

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

/// Saves the `acts` if some are not `known`, and waits for the first try, so that a crash does not
/// forget one that the replica has run with.
pub(super) fn save(saver: &Saver, known: &Acts, acts: &Acts, data_dir: &Path) {
    if known.lacks(acts).next().is_none() {
        return;
    }
    let (path, text, (done, ended)) = (data_dir.join(ACTS_FILE), acts.encode(), mpsc::channel());
    saver.save((), move || {
        let result = replace(&path, text.as_bytes());
        done.send(()).ok();
        result
    });
    if ended.recv_timeout(SAVE_WAIT).is_err() {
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
        save(&Saver::new(ALARM), &Acts::default(), &acts, dir.path());
        assert!(recall(dir.path()) == acts || began.elapsed() >= SAVE_WAIT);
    }

    #[test]
    fn an_act_that_cannot_be_saved_raises_an_alarm_until_it_is() {
        let (dir, mut acts) = (tempfile::tempdir().unwrap(), Acts::default());
        let (saver, data_dir) = (Saver::new(ALARM), dir.path().join("data"));
        acts.record(&Change::Base(2, String::new()), None);
        std::fs::write(&data_dir, "no folder").unwrap();
        save(&saver, &Acts::default(), &acts, &data_dir);
        saver.await_alarms(1);
        std::fs::remove_file(&data_dir).unwrap();
        saver.await_alarms(0);
        assert_eq!(recall(&data_dir), acts);
    }
}
