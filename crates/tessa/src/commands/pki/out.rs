//! The file that `--out` names.

use std::fs::{self, File};
use std::io::{ErrorKind, Read, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use tessa_config::write_public;

/// No key or register is longer.
const MAX_READ_BYTES: u64 = 1 << 20;

/// Refuses a bad name before the command has changed anything.
pub fn parse(text: &str) -> Result<PathBuf> {
    regular_file(Path::new(text)).map(|_| text.into())
}

/// Replaces a file, also behind a link. A device or a pipe is written to.
pub fn write(path: &Path, text: &str) -> Result<()> {
    let write = || match regular_file(path)? {
        Some(file) => Ok(write_public(&file, text.as_bytes())?),
        None => anyhow::Ok(File::options().write(true).open(path)?.write_all(text.as_bytes())?),
    };
    write().with_context(|| format!("cannot write {}", path.display()))
}

/// The file that may be made or replaced, or `None` if `path` leads to a device or a pipe.
fn regular_file(path: &Path) -> Result<Option<PathBuf>> {
    let found = match fs::metadata(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(Some(path.to_owned())),
        found => found?,
    };
    ensure!(!found.is_dir(), "it is a folder");
    if !found.is_file() {
        return Ok(None);
    }
    let (file, mut bytes) = (path.canonicalize()?, Vec::new());
    File::open(&file)?.take(MAX_READ_BYTES).read_to_end(&mut bytes)?;
    let text = String::from_utf8_lossy(&bytes);
    let is_bare_key =
        file.extension().is_some_and(|it| it == "key") && !text.contains("-----BEGIN");
    let is_secret = text.contains("PRIVATE KEY") || is_bare_key && !text.is_empty();
    ensure!(!is_secret, "it holds a secret key, which would be lost");
    ensure!(!file.ends_with("crypto/ca/register.json"), "it is a CA's register");
    Ok(Some(file))
}
