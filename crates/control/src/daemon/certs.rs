//! Keeps the TRCs that a replica learns in the member's `certs/`.
//!
//! There they outlive a lost disk, and stock SCION tools, which fetch no domain's first TRC, find
//! them.

use std::sync::{Mutex, PoisonError};

use tessa_config::NetDir;
use tessa_trust::folder::Folder;

use crate::context::Line;

/// Writes on a thread of its own, since each file waits for the disk.
pub fn save(dir: &NetDir, lines: Vec<Line>) {
    static ONE_AT_A_TIME: Mutex<()> = Mutex::new(());
    let folder = Folder::new(dir.root());
    let write = move || {
        // Nothing waits for this, and all replicas do it while new certificates spread.
        let _ = rustix::process::nice(19);
        let _turn = ONE_AT_A_TIME.lock().unwrap_or_else(PoisonError::into_inner);
        for Line { trcs, admitted } in lines {
            if let Err(error) = folder.keep_trcs(&trcs, admitted) {
                tracing::warn!(%error, "a TRC could not be saved in certs/");
            }
        }
    };
    if let Err(error) = std::thread::Builder::new().spawn(write) {
        tracing::warn!(%error, "TRCs could not be saved in certs/");
    }
}
