//! Reads a file that an earlier release wrote with `--audit FILE`.
//!
//! Releases 0.2 and 0.3 had no other record, and a crash left their last lines in a write-ahead log beside the file.

pub(super) mod trail;
pub(crate) mod wal;

use std::collections::HashSet;
use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, Write};
use std::path::Path;

use self::wal::{id_of, pieces};
use crate::log::disk::if_found;

/// Prints the whole lines of the file at `path`, and then those that only its write-ahead log has. It changes no file.
pub fn print_file(path: &Path, out: &mut impl Write) -> io::Result<()> {
    let log = path.with_added_extension("wal");
    let text = if_found(fs::read(&log))?;
    let foreign = || io::Error::other(format!("{} is not of release 0.2 or 0.3", log.display()));
    let logged = text.as_deref().map(|it| wal::read(it).ok_or_else(foreign)).transpose()?;
    let mut logged = logged.unwrap_or_default();
    let mut lacking: HashSet<_> = logged.iter().copied().filter_map(id_of).collect();
    let file = match File::open(path) {
        // It may have been renamed just before the crash.
        opened if text.is_some() => if_found(opened)?,
        opened => Some(opened?),
    };
    if let Some(mut file) = file.map(BufReader::new) {
        let mut read = Vec::new();
        while file.read_until(b'\n', &mut read)? > 0 {
            for (id, line) in pieces(&read).filter_map(|line| Some((id_of(line)?, line))) {
                lacking.remove(&id);
                out.write_all(line)?;
            }
            read.clear();
        }
    }
    logged.retain(|line| id_of(line).is_some_and(|id| lacking.contains(&id)));
    out.write_all(&trail::complete(logged.concat(), &trail::path_of(path)?))
}
