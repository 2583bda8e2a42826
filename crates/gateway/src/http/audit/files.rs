//! The audit file, and the write-ahead log beside it.
//!
//! `FILE` gets one line for each message, when that has ended. `FILE.wal` starts with a [`Mark`],
//! and gets a line before a message moves and another when it has ended. Only the log is synced for
//! each batch. A checkpoint syncs `FILE`, and starts a new log with the messages still under way.
//!
//! So after a crash, each message's last line in the log is added to `FILE`, unless it is there
//! already. A write that fails is cut off again, so neither file keeps half a line.

use std::collections::{BTreeMap, HashMap};
use std::fs::{self, File, OpenOptions, TryLockError};
use std::io::{self, BufRead, BufReader, ErrorKind, Seek, SeekFrom, Write};
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};

/// A log of this size causes a checkpoint. Messages wait while half as much is synced.
const MAX_LOG_BYTES: usize = 4 << 20;
const USUAL_LINE_BYTES: usize = 640;

/// Lines that are written together.
#[derive(Default)]
pub(super) struct Batch {
    text: Vec<u8>,
    entries: Vec<Entry>,
}

/// A message's line, before it moves or after it has ended.
struct Entry {
    number: u64,
    len: usize,
    is_final: bool,
}

impl Batch {
    pub fn add(&mut self, number: u64, record: &impl Serialize, is_final: bool) {
        let start = self.text.len();
        self.text.reserve(USUAL_LINE_BYTES);
        serde_json::to_writer(&mut self.text, record).expect("a record is plain data");
        self.text.push(b'\n');
        self.entries.push(Entry { number, len: self.text.len() - start, is_final });
    }
}

/// The audit file at the last checkpoint.
#[derive(Serialize, Deserialize)]
struct Mark {
    version: u32,
    inode: u64,
    len: u64,
}

#[derive(Deserialize)]
struct Named {
    id: String,
}

pub(super) struct Files {
    path: PathBuf,
    audit: File,
    log: File,
    /// What the log has gained since the last checkpoint.
    logged: usize,
    under_way: BTreeMap<u64, Vec<u8>>,
    /// Final lines that the audit file has yet to take.
    unwritten: Vec<u8>,
    unwritten_lines: usize,
    added: usize,
    must_reopen: bool,
    has_failed: bool,
}

impl Files {
    pub fn open(path: &Path) -> io::Result<Files> {
        let audit = open_audit(path)?;
        let missing = missing_lines(&log_path(path), &audit)?;
        let len = audit.metadata()?.len();
        let mut last = [b'\n'];
        audit.read_at(&mut last, len.saturating_sub(1))?;
        let separator = if last == [b'\n'] { Vec::new() } else { vec![b'\n'] };
        append(&audit, &[separator, missing].concat(), true)?;
        let (under_way, unwritten) = Default::default();
        let (log, path) = (start_log(path, &audit, &under_way)?, path.to_owned());
        let (must_reopen, has_failed) = (false, false);
        Ok(Files {
            path,
            audit,
            log,
            logged: 0,
            under_way,
            unwritten,
            unwritten_lines: 0,
            added: 0,
            must_reopen,
            has_failed,
        })
    }

    /// How many lines the audit file has gained since it was opened.
    pub fn added(&self) -> usize {
        self.added
    }

    /// Has the next commit open the audit file by its name again.
    pub fn reopen(&mut self) {
        self.must_reopen = true;
    }

    /// After an error, the entries are kept in memory and written with a later commit.
    pub fn commit(&mut self, batches: &[Batch]) -> io::Result<()> {
        let lines = batches.iter().map(|it| &it.text[..]).collect::<Vec<_>>().concat();
        let mut rest = &lines[..];
        for &Entry { number, len, is_final } in batches.iter().flat_map(|it| &it.entries) {
            let line = rest.split_off(..len).expect("each entry has its line");
            if is_final {
                self.under_way.remove(&number);
                self.unwritten.extend_from_slice(line);
                self.unwritten_lines += 1;
            } else {
                self.under_way.insert(number, line.to_vec());
            }
        }
        self.logged += lines.len();
        let result = if self.has_failed {
            // The log may lack lines, or be the one that a failed checkpoint replaced.
            self.write_finals().and_then(|()| self.checkpoint())
        } else {
            append(&self.log, &lines, true).and_then(|()| self.write_finals())
        };
        self.has_failed = result.is_err();
        result?;
        if self.logged >= MAX_LOG_BYTES || self.must_reopen { self.checkpoint() } else { Ok(()) }
    }

    fn write_finals(&mut self) -> io::Result<()> {
        append(&self.audit, &self.unwritten, false)?;
        self.unwritten = Vec::new();
        self.added += std::mem::take(&mut self.unwritten_lines);
        Ok(())
    }

    /// Call it only after a commit that succeeded.
    pub fn checkpoint(&mut self) -> io::Result<()> {
        debug_assert!(self.unwritten.is_empty());
        if self.logged == 0 && !self.must_reopen && !self.has_failed {
            return Ok(());
        }
        self.has_failed = true;
        self.audit.sync_data()?;
        let inode = self.audit.metadata()?.ino();
        if self.must_reopen && !fs::metadata(&self.path).is_ok_and(|file| file.ino() == inode) {
            self.audit = open_audit(&self.path)?;
        }
        self.log = start_log(&self.path, &self.audit, &self.under_way)?;
        (self.logged, self.must_reopen, self.has_failed) = (0, false, false);
        Ok(())
    }

    pub fn close(&mut self) -> io::Result<()> {
        self.checkpoint()?;
        if self.under_way.is_empty() { fs::remove_file(log_path(&self.path)) } else { Ok(()) }
    }
}

fn log_path(path: &Path) -> PathBuf {
    path.with_added_extension("wal")
}

fn create(path: &Path) -> io::Result<File> {
    OpenOptions::new().read(true).append(true).create(true).mode(0o640).open(path)
}

fn open_audit(path: &Path) -> io::Result<File> {
    let file = create(path)?;
    if !file.metadata()?.is_file() {
        return Err(io::Error::other("it is not a regular file, so it cannot be synced"));
    }
    file.try_lock().map_err(|error| match error {
        TryLockError::WouldBlock => io::Error::other("another gateway is writing to it"),
        TryLockError::Error(error) => error,
    })?;
    Ok(file)
}

/// Adds all of `bytes`, or none.
fn append(mut file: &File, bytes: &[u8], sync: bool) -> io::Result<()> {
    if bytes.is_empty() {
        return Ok(());
    }
    let len = file.metadata()?.len();
    let written = file.write_all(bytes).and_then(|()| if sync { file.sync_data() } else { Ok(()) });
    written.or_else(|error| file.set_len(len).and(Err(error)))
}

/// Replaces the log in one step. All that the audit file holds must be on disk.
fn start_log(path: &Path, audit: &File, under_way: &BTreeMap<u64, Vec<u8>>) -> io::Result<File> {
    let (audit, draft) = (audit.metadata()?, log_path(path).with_added_extension("new"));
    let mut lines = serde_json::to_vec(&Mark { version: 1, inode: audit.ino(), len: audit.len() })?;
    lines.push(b'\n');
    under_way.values().for_each(|line| lines.extend_from_slice(line));
    let log = create(&draft)?;
    log.set_len(0)?;
    append(&log, &lines, true)?;
    fs::rename(draft, log_path(path))?;
    File::open(std::path::absolute(path)?.parent().unwrap_or(path))?.sync_all()?;
    Ok(log)
}

/// The lines of an old log that the audit file lacks. Cuts off what a crash has torn in that file.
fn missing_lines(log: &Path, mut audit: &File) -> io::Result<Vec<u8>> {
    let text = match fs::read(log) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(Vec::new()),
        text => text?,
    };
    let mut lines = text.split_inclusive(|&byte| byte == b'\n');
    let mark = lines.next().and_then(|line| serde_json::from_slice::<Mark>(line).ok());
    let mark = mark.filter(|mark| mark.version == 1).ok_or_else(|| {
        io::Error::other(format!("{} is not a log of this release; move it away", log.display()))
    })?;
    // A torn line was never synced, so nothing was done on the strength of it.
    let mut last: HashMap<_, _> =
        lines.enumerate().filter_map(|(at, line)| Some((id_of(line)?, (at, line)))).collect();

    // If the file has been rotated since, lines may be repeated in the new one, but none is lost.
    let file = audit.metadata()?;
    if file.ino() == mark.inode && file.len() >= mark.len {
        let mut whole = audit.seek(SeekFrom::Start(mark.len))?;
        let (mut reader, mut line) = (BufReader::new(audit), Vec::new());
        while reader.read_until(b'\n', &mut line)? > 0 {
            let Some(id) = id_of(&line) else {
                audit.set_len(whole)?;
                break;
            };
            last.remove(&id);
            whole += line.drain(..).count() as u64;
        }
        audit.sync_data()?;
    }
    let mut missing: Vec<_> = last.into_values().collect();
    missing.sort_unstable();
    Ok(missing.into_iter().flat_map(|(_, line)| line).copied().collect())
}

fn id_of(line: &[u8]) -> Option<String> {
    Some(serde_json::from_slice::<Named>(line.strip_suffix(b"\n")?).ok()?.id)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn line(number: u64, is_final: bool) -> String {
        String::from_utf8(entry(number, is_final).text).unwrap()
    }

    fn entry(number: u64, is_final: bool) -> Batch {
        let mut batch = Batch::default();
        let record = serde_json::json!({"a": number, "id": number.to_string(), "final": is_final});
        batch.add(number, &record, is_final);
        batch
    }

    #[test]
    fn however_much_of_the_file_a_power_loss_takes_each_message_has_one_line() {
        let synced = line(0, true);
        let expected = [synced.clone(), line(1, true), line(2, true), line(3, false)];
        for kept in synced.len()..=3 * synced.len() {
            let folder = tempfile::tempdir().unwrap();
            let path = folder.path().join("audit");
            let mut files = Files::open(&path).unwrap();
            files.commit(&[entry(0, false), entry(3, false), entry(0, true)]).unwrap();
            files.checkpoint().unwrap();
            files.commit(&[entry(1, false), entry(2, false)]).unwrap();
            files.commit(&[entry(1, true), entry(2, true)]).unwrap();
            files.audit.set_len(kept as u64).unwrap();
            append(&files.log, b"{\"id\":\"4\",\"fi", false).unwrap();
            drop(files);
            for _restart in 0..2 {
                drop(Files::open(&path).unwrap());
                let text = fs::read_to_string(&path).unwrap();
                let mut lines: Vec<_> = text.split_inclusive('\n').collect();
                lines.sort_unstable();
                assert_eq!(lines, expected, "with {kept} bytes kept");
            }
        }
    }

    #[test]
    fn lines_that_could_not_be_written_follow_when_they_can() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("audit");
        let mut files = Files::open(&path).unwrap();
        files.commit(&[entry(1, false)]).unwrap();
        let writable = std::mem::replace(&mut files.audit, File::open(&path).unwrap());
        assert!(files.commit(&[entry(1, true)]).is_err());
        assert!(files.commit(&[entry(2, false)]).is_err(), "a message would move");
        files.audit = writable;
        files.commit(&[entry(2, true)]).unwrap();
        files.close().unwrap();
        assert_eq!(fs::read_to_string(&path).unwrap(), line(1, true) + &line(2, true));
        assert!(!log_path(&path).exists());
    }

    #[test]
    fn a_file_is_written_by_one_gateway_and_keeps_what_it_held() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("audit");
        fs::write(&path, "a note with no line end").unwrap();
        let mut files = Files::open(&path).unwrap();
        assert!(Files::open(&path).err().unwrap().to_string().contains("another gateway"));
        files.commit(&[entry(1, true)]).unwrap();
        let text = fs::read_to_string(&path).unwrap();
        assert_eq!(text, format!("a note with no line end\n{}", line(1, true)));
    }
}
