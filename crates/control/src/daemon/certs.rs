//! Keeps the TRCs that a replica learns in the member's `certs/`.
//!
//! There they outlive a lost disk, and stock SCION tools, which fetch no domain's first TRC, find
//! them.

use std::sync::{Mutex, PoisonError};

use tessa_config::NetDir;
use tessa_trust::Trc;
use tessa_trust::folder::Folder;

/// Writes on a thread of its own, since each file waits for the disk.
pub fn save(dir: &NetDir, trcs: Vec<Trc>) {
    static ONE_AT_A_TIME: Mutex<()> = Mutex::new(());
    let folder = Folder::new(dir.root());
    let write = move || {
        let _turn = ONE_AT_A_TIME.lock().unwrap_or_else(PoisonError::into_inner);
        // Oldest first and up to the first failure, so that the folder never has a gap.
        if let Err(error) = trcs.iter().try_for_each(|trc| folder.keep_trc(trc)) {
            tracing::warn!(%error, "a TRC could not be saved in certs/");
        }
    };
    if let Err(error) = std::thread::Builder::new().spawn(write) {
        tracing::warn!(%error, "TRCs could not be saved in certs/");
    }
}
