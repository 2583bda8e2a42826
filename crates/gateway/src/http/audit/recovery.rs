//! Finds out which of a log's lines the audit file got before a crash.
//!
//! The file may have been renamed or copied since, and its inode given to another. So it is known by
//! what follows the mark, and nothing is cut from any file that the log does not have.

use std::collections::HashSet;
use std::io::{self, ErrorKind};
use std::path::Path;

use super::disk::{Disk, Handle, Mode, if_found};
use super::log::{self, Mark, id_of, pieces};

/// The lines that the log of the audit file at `path` has, and no audit file. Those that the file has
/// are put safely on disk, and what the crash has torn is cut off.
pub(super) fn missing_lines(disk: &impl Disk, path: &Path) -> io::Result<Vec<u8>> {
    let log = log::path_of(path);
    let Some(text) = if_found(disk.read(&log))? else { return Ok(Vec::new()) };
    let (mark, mut lines) = log::read(&text).ok_or_else(|| {
        io::Error::other(format!("{} is not a log of this release; move it away", log.display()))
    })?;
    let logged = Logged { text: lines.concat(), lines: lines.iter().copied().collect() };
    // Even with no lines: release 0.2 has no `FILE.lock`, and holds a lock on this file alone.
    match marked_file(disk, path, mark, &logged)? {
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
fn marked_file<D: Disk>(
    disk: &D,
    path: &Path,
    mark: Mark,
    logged: &Logged,
) -> io::Result<Option<(D::File, Vec<u8>)>> {
    let log = log::path_of(path);
    let others = disk.beside(path)?.into_iter().filter(|other| other != path && *other != log);
    let mut by_inode = None;
    for name in [path.to_owned()].into_iter().chain(others) {
        let stat = match disk.stat(&name) {
            Err(error) if is_out_of_reach(&error) => continue,
            stat => stat?,
        };
        let Some(more) = stat.len.checked_sub(mark.len).filter(|_| stat.is_regular) else {
            continue;
        };
        let has_inode = stat.inode == mark.inode;
        let fits = more <= logged.text.len() as u64;
        if !has_inode && (more == 0 || !fits) {
            continue;
        }
        let file = match disk.take(&name, Mode::Append) {
            Err(error) if is_out_of_reach(&error) => continue,
            Err(_) if !has_inode && name != path => continue,
            file => file?,
        };
        let tail = file.read_from(mark.len)?;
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
fn secure(
    file: &impl Handle,
    at: u64,
    tail: &[u8],
    logged: &Logged,
) -> io::Result<HashSet<String>> {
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
                    file.append(&line[torn.len()..])?;
                    present.push(line);
                }
            }
            cut => cut.and_then(|()| file.append(&whole.concat()))?,
        }
    }
    file.sync()?;
    Ok(present.into_iter().filter_map(id_of).collect())
}
