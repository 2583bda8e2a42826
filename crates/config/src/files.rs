//! Reading and writing the files that people edit.

use std::fs::File;
use std::io::{self, Read};
use std::path::{Path, PathBuf};

use serde::Serialize;
use serde::de::DeserializeOwned;
use tessa_disk::{PRIVATE, PUBLIC};

/// The largest text file that is read.
pub const MAX_TEXT_BYTES: u64 = 32 << 20;

/// A file that cannot be used.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The operating system refused.
    #[error("{}: {cause}", path.display())]
    Io {
        /// The file.
        path: PathBuf,
        /// What it said.
        cause: io::Error,
    },
    /// The contents are wrong.
    #[error("{}: {problem}", path.display())]
    Invalid {
        /// The file.
        path: PathBuf,
        /// What is wrong, and where.
        problem: String,
    },
}

impl Error {
    pub(crate) fn invalid(path: &Path, problem: impl ToString) -> Error {
        Error::Invalid { path: path.to_owned(), problem: problem.to_string() }
    }

    pub(crate) fn io(path: &Path) -> impl FnOnce(io::Error) -> Error {
        move |cause| Error::Io { path: path.to_owned(), cause }
    }
}

/// Reads a UTF-8 file, without its byte-order mark.
pub fn read_text(path: impl AsRef<Path>) -> Result<String, Error> {
    let path = path.as_ref();
    let mut text = String::new();
    let length = File::open(path)
        .and_then(|file| file.take(MAX_TEXT_BYTES + 1).read_to_string(&mut text))
        .map_err(Error::io(path))?;
    if length as u64 > MAX_TEXT_BYTES {
        return Err(Error::invalid(path, format!("is over {} MiB", MAX_TEXT_BYTES >> 20)));
    }
    Ok(text.trim_start_matches('\u{feff}').to_owned())
}

/// Reads a JSON file. An error names the line.
pub fn read_json<T: DeserializeOwned>(path: &Path) -> Result<T, Error> {
    serde_json::from_str(&read_text(path)?).map_err(|problem| Error::invalid(path, problem))
}

pub(crate) fn to_json(path: &Path, value: &impl Serialize) -> Result<Vec<u8>, Error> {
    let text = serde_json::to_string_pretty(value).map_err(|e| Error::invalid(path, e))?;
    Ok((text + "\n").into_bytes())
}

/// Replaces a file in one step, so that a reader sees the old contents or the new, and waits until
/// it is on the disk.
pub fn write_public(path: &Path, contents: &[u8]) -> Result<(), Error> {
    tessa_disk::replace(path, contents, PUBLIC).map_err(Error::io(path))
}

/// Like [`write_public`], for a file that only its owner may read.
pub fn write_private(path: &Path, contents: &[u8]) -> Result<(), Error> {
    tessa_disk::replace(path, contents, PRIVATE).map_err(Error::io(path))
}

/// Like [`write_public`], for a file that need not outlast a power cut.
pub fn write_scratch(path: &Path, contents: &[u8]) -> Result<(), Error> {
    tessa_disk::replace_scratch(path, contents, PUBLIC).map_err(Error::io(path))
}
