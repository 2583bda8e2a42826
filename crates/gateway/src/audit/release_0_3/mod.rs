//! Completes an audit file that a crash of release 0.2 or 0.3 has left with a write-ahead log.
//!
//! The file may have been renamed or copied since, and its inode given to another. So it is known by
//! what follows the mark, and nothing is cut from any file that the log does not have.

pub(super) mod trail;
pub(crate) mod wal;

use std::collections::HashSet;
use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use self::wal::{Mark, id_of, pieces};
use super::target::{Target, beside, locked};
use crate::log::disk::{DiskFile, FILE_MODE, if_found};

/// Adds the lines that only the log has to the file at `path`, and removes the log.
pub(super) fn complete(path: &Path) -> io::Result<()> {
    let [log, lock] = ["wal", "lock"].map(|ending| path.with_added_extension(ending));
    let Some(text) = if_found(fs::read(&log))? else { return Ok(()) };
    let _lock = if_found(File::open(&lock))?.map(locked).transpose()?;
    let mut file = &path.to_owned().take()?;
    let lines = gather(path, file, &log, &text)?;
    file.write_all(&lines)?;
    file.sync_data()?;
    tessa_disk::remove(&log)?;
    _ = (fs::remove_file(trail::path_of(path)?), fs::remove_file(lock));
    Ok(())
}

/// Returns the missing lines, and replaces the log by one that has only them and marks the end of
/// `file`. So a start that is cut short leaves what such a release would have.
pub(super) fn gather(path: &Path, mut file: &File, log: &Path, text: &[u8]) -> io::Result<Vec<u8>> {
    let lines = trail::complete(missing_lines(path, file, log, text)?, &trail::path_of(path)?);
    if read_from(file, file.size()?.saturating_sub(1))?.first().is_some_and(|&byte| byte != b'\n') {
        file.write_all(b"\n")?;
    }
    file.sync_data()?;
    let (inode, len) = (file.metadata()?.ino(), file.size()?);
    let mark = serde_json::json!({ "version": 2, "inode": inode, "len": len }).to_string();
    tessa_disk::replace(log, &[mark.as_bytes(), b"\n", &lines].concat(), FILE_MODE)?;
    Ok(lines)
}

fn read_from(file: &File, at: u64) -> io::Result<Vec<u8>> {
    DiskFile::read(file, at, file.size()?.saturating_sub(at) as usize)
}

/// The lines that the log of the audit file at `path` has, and no audit file. Those that the file has
/// are put safely on disk, and what the crash has torn is cut off.
fn missing_lines(path: &Path, file: &File, log: &Path, text: &[u8]) -> io::Result<Vec<u8>> {
    let (mark, mut lines) = wal::read(text).ok_or_else(|| {
        io::Error::other(format!(
            "{} is not a log of release 0.2 or 0.3; move it away",
            log.display()
        ))
    })?;
    let logged = Logged { text: lines.concat(), lines: lines.iter().copied().collect() };
    // Even with no lines: release 0.2 has no `FILE.lock`, and holds a lock on this file alone.
    match marked_file(path, file, log, mark, &logged)? {
        Some((file, tail)) => {
            let present = secure(&file, mark.len, &tail, &logged)?;
            lines.retain(|line| id_of(line).is_none_or(|id| !present.contains(&id)));
        }
        None if lines.is_empty() => {}
        None => tracing::warn!(
            lines = lines.len(),
            "the audit file that was open at the crash has left its folder; it may have some of the \
             lines that are added now, with the same ids"
        ),
    }
    Ok(lines.concat())
}

/// The lines that may have been on their way to the audit file.
struct Logged<'a> {
    text: Vec<u8>,
    lines: HashSet<&'a [u8]>,
}

impl Logged<'_> {
    /// How much of `tail` there is before the rest is only these lines, whole or torn.
    fn start_in(&self, tail: &[u8]) -> usize {
        let is_ours = |piece: &[u8]| {
            self.lines.contains(piece) || self.text.windows(piece.len()).any(|it| it == piece)
        };
        let lines = tail.split_inclusive(|&byte| byte == b'\n').rev();
        let ours = lines.take_while(|line| pieces(line).all(is_ours));
        tail.len() - ours.map(<[u8]>::len).sum::<usize>()
    }
}

/// The file of the mark, if it is in the folder, and what follows the mark in it.
fn marked_file(
    path: &Path,
    named: &File,
    log: &Path,
    mark: Mark,
    logged: &Logged,
) -> io::Result<Option<(File, Vec<u8>)>> {
    let others = beside(path)?.into_iter().filter(|other| other != path && other != log);
    let mut by_inode = None;
    for name in [path.to_owned()].into_iter().chain(others) {
        let stat = match fs::metadata(&name) {
            Err(error) if is_out_of_reach(&error) => continue,
            stat => stat?,
        };
        let Some(more) = stat.len().checked_sub(mark.len).filter(|_| stat.is_file()) else {
            continue;
        };
        let has_inode = stat.ino() == mark.inode;
        let fits = more <= logged.text.len() as u64;
        if !has_inode && (more == 0 || !fits) {
            continue;
        }
        let take = || locked(File::options().read(true).append(true).open(&name)?);
        let file = match if name == path { named.try_clone() } else { take() } {
            Err(error) if is_out_of_reach(&error) => continue,
            Err(_) if !has_inode && name != path => continue,
            file => file?,
        };
        let tail = read_from(&file, mark.len)?;
        let is_ours = logged.start_in(&tail) == 0;
        if is_ours && (name == path || pieces(&tail).any(|line| logged.lines.contains(line))) {
            return Ok(Some((file, tail)));
        }
        let is_audit_file =
            name == path || is_ours && fits || pieces(&tail).any(|it| id_of(it).is_some());
        if has_inode && is_audit_file {
            by_inode = Some((file, tail));
        }
    }
    Ok(by_inode)
}

/// Such as a file of another user, or a link that leads nowhere.
fn is_out_of_reach(error: &io::Error) -> bool {
    matches!(
        error.kind(),
        ErrorKind::NotFound | ErrorKind::NotADirectory | ErrorKind::PermissionDenied
    ) || error.raw_os_error() == Some(nix::libc::ELOOP)
}

/// Returns the ids in the `tail` of a file, which starts at `at`. The logged lines are written again,
/// since a line whose sync failed can still be read.
fn secure(mut file: &File, at: u64, tail: &[u8], logged: &Logged) -> io::Result<HashSet<String>> {
    let (start, mut present) = (logged.start_in(tail), pieces(tail).collect::<Vec<_>>());
    if start < tail.len() {
        let whole: Vec<_> = pieces(&tail[start..]).filter(|it| logged.lines.contains(it)).collect();
        match file.cut(at + start as u64) {
            // The file is append-only (chattr(1)), so a torn line can only be completed.
            Err(error) if error.kind() == ErrorKind::PermissionDenied => {
                let torn = tail.rsplit(|&byte| byte == b'\n').next().filter(|it| !it.is_empty());
                let mut lacking = pieces(&logged.text).filter(|line| !whole.contains(line));
                if let Some(torn) = torn
                    && let Some(line) = lacking.find(|line| line.starts_with(torn))
                {
                    file.write_all(&line[torn.len()..])?;
                    present.push(line);
                }
            }
            cut => cut.and_then(|()| file.write_all(&whole.concat()))?,
        }
    }
    file.sync()?;
    Ok(present.into_iter().filter_map(id_of).collect())
}
