//! Remembers the administrative acts that this replica has run with, beside its store.
//!
//! A folder from a backup may be copied over the machine's own without any command seeing both.

use std::path::Path;
use std::sync::Mutex;

use tessa_config::Member;
use tessa_trust::Acts;
use tessa_trust::folder::{ACTS_FILE, Folder, read_acts};

use super::Error;

/// What an earlier run has saved. A replica must run with a damaged disk too.
pub(super) fn recall(data_dir: &Path) -> Acts {
    let complain = |error| tracing::error!(%error, "a folder from a backup may go unnoticed");
    read_acts(&data_dir.join(ACTS_FILE)).map_err(complain).unwrap_or_default()
}

/// The acts in the member's folder, unless they lack one that is `known`.
pub(super) fn follow(known: &Acts, member: &Member, data_dir: &Path) -> Result<Acts, Error> {
    let acts = Folder::new(member.dir.root()).acts()?;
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

/// The same on a thread of its own, since the disk may hang.
pub(super) fn save_later(acts: &Acts, data_dir: &Path) {
    let (acts, data_dir) = (acts.clone(), data_dir.to_owned());
    if let Err(error) = std::thread::Builder::new().spawn(move || save(&acts, &data_dir)) {
        tracing::error!(%error, "a folder from a backup may go unnoticed");
    }
}
