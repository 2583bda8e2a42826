//! A host's notes of the logs that `--state` has named.
//!
//! A disk that is not mounted looks like a folder that was never used. Only a note on another disk tells them apart.

use std::fs;
use std::io::ErrorKind;
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::path::{Path, PathBuf};

use aws_lc_rs::digest::{SHA256, digest};
use rustix::fs::{Access, access};

use super::disk::{FILE_MODE, if_found};
use super::{LogError, Owner};

/// It has a folder for each log, with its `owner` and its [`PATH`].
const NOTES: &str = "data/payments/elsewhere";
const PATH: &str = "path";

/// Each log's folder, and its last gateway unless that file is damaged.
pub(super) fn logs(host: &Path) -> Result<Vec<(PathBuf, Option<Owner>)>, LogError> {
    let (notes, mut logs) = (host.join(NOTES), Vec::new());
    let failed = |cause| LogError::Io { file: notes.clone(), cause };
    for note in if_permitted(if_found(fs::read_dir(&notes)).map_err(failed))?.into_iter().flatten()
    {
        let note = note.map_err(failed)?.path();
        if note.is_dir()
            && let Some(path) = if_permitted(if_found(fs::read(note.join(PATH))).map_err(failed))?
        {
            logs.push((std::ffi::OsString::from_vec(path).into(), if_permitted(Owner::of(&note))?));
        }
    }
    Ok(logs)
}

/// What only another user may read is about that user's gateways.
pub(super) fn if_permitted<T: Default>(read: Result<T, LogError>) -> Result<T, LogError> {
    match read {
        Err(LogError::Io { cause, .. }) if cause.kind() == ErrorKind::PermissionDenied => {
            Ok(T::default())
        }
        read => read,
    }
}

/// Makes sure that notes can be kept.
pub(super) fn prepare(host: &Path) -> Result<PathBuf, LogError> {
    let notes = host.join(NOTES);
    let made =
        tessa_disk::create_folder(&notes).and_then(|()| Ok(access(&notes, Access::WRITE_OK)?));
    made.map_err(|cause| LogError::Io { file: notes.clone(), cause }).map(|()| notes)
}

/// Notes that `owner` has the log in `folder`.
pub(super) fn note(host: &Path, folder: &Path, owner: &Owner) -> Result<(), LogError> {
    let folder = spelled_out(folder)?;
    let path = folder.as_os_str().as_bytes();
    let note = prepare(host)?.join(hex::encode(&digest(&SHA256, path).as_ref()[..8]));
    let file = note.join(PATH);
    if !file.exists() {
        tessa_disk::create_folder(&note)
            .and_then(|()| tessa_disk::replace(&file, path, FILE_MODE))
            .map_err(|cause| LogError::Io { file, cause })?;
    }
    owner.claim(&note, Owner::of(&note)?.as_ref())
}

/// As a note has it. Links are not followed, since they may lead nowhere next time.
pub(super) fn spelled_out(folder: &Path) -> Result<PathBuf, LogError> {
    let path = std::path::absolute(folder).map(|it| it.components().collect());
    path.map_err(|cause| LogError::Io { file: folder.to_owned(), cause })
}
