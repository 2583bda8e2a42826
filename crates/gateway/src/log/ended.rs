//! The notes in a host's folder of the logs that must never run again.
//!
//! Another log has answered for each of them since: its copy, or one whose gateway has declared it lost.

use std::fs;
use std::io;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};

use super::disk::FILE_MODE;
use super::{LogError, LogId};

/// It has a file for each, named by the half of its id that all its runs share.
const NOTES: &str = "data/payments/ended";

#[derive(Default, Serialize, Deserialize)]
struct Note {
    /// The copy that has taken its place, unless it was declared lost.
    copy: Option<LogId>,
    /// That of the log which answers for it.
    folder: String,
}

/// Refuses the log `id` in `folder` if it has ended. A note that cannot be read counts too.
pub(super) fn check(host: &Path, id: LogId, folder: &Path) -> Result<(), LogError> {
    let why = match read(host, id) {
        None => return Ok(()),
        Some(Note { copy: Some(_), folder }) => format!("was replaced by its copy in {folder}"),
        Some(_) => format!("was replaced or declared lost, as {} says", file(host, id).display()),
    };
    Err(LogError::Ended { folder: folder.to_owned(), why })
}

/// Notes that the log `copy` in `folder` has replaced its `original`, and so any other copy that had done that before.
pub(super) fn replace(host: &Path, original: LogId, copy: LogId, folder: &Path) -> io::Result<()> {
    let (mut last, mut passed) = (original, vec![copy]);
    while !passed.contains(&last) {
        passed.push(last);
        match read(host, last) {
            None => write(host, last, Some(copy), folder)?,
            Some(note) => last = note.copy.unwrap_or(last),
        }
    }
    Ok(())
}

/// Notes that the gateway of the log in `folder` has declared another lost.
pub(super) fn declare_lost(host: &Path, lost: LogId, folder: &Path) -> io::Result<()> {
    if file(host, lost).exists() { Ok(()) } else { write(host, lost, None, folder) }
}

fn read(host: &Path, id: LogId) -> Option<Note> {
    let file = Some(file(host, id)).filter(|it| it.exists())?;
    Some(fs::read(file).ok().and_then(|it| serde_json::from_slice(&it).ok()).unwrap_or_default())
}

fn write(host: &Path, id: LogId, copy: Option<LogId>, folder: &Path) -> io::Result<()> {
    let note = Note { copy, folder: std::path::absolute(folder)?.display().to_string() };
    tessa_disk::replace(&file(host, id), &serde_json::to_vec(&note)?, FILE_MODE)
}

fn file(host: &Path, id: LogId) -> PathBuf {
    host.join(NOTES).join(hex::encode(id.name()))
}
