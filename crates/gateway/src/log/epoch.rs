//! Stretches of a log's life in which it is known to have lost no record.
//!
//! A receiver with no ledger voids a try because its log lacks it. That is sound only if the log has all that it ever
//! acted on, which no disk can know of itself. So each commit is noted in the machine's memory, which outlasts the
//! process and is in no snapshot of the disk. A start that finds this note, and has its record, goes on in the same
//! **epoch**. Any other begins a new one, whose arbiter has another id, and so voids no try that was offered before.

use std::fs::File;
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::Path;

use nix::fcntl::OFlag;
use nix::unistd::geteuid;

use super::disk::if_found;
use super::{Disk, LogId, Seq};

pub(super) const MEMORY: &str = "/dev/shm";
/// The log's id, its epoch's, and the last record before that.
const FILE: &str = "epoch";

pub(super) struct Epoch {
    pub id: [u8; 16],
    /// The last record of earlier epochs.
    pub before: Seq,
    /// The epoch's id and its last durable record.
    note: Option<File>,
}

impl Epoch {
    /// That of a `log` which ends with the record `last`, and has written nothing since it was opened.
    ///
    /// Its first has the log's own id, which is the arbiter's in earlier releases.
    pub fn begin(disk: &dyn Disk, log: LogId, last: Seq, memory: &Path) -> Epoch {
        let warn = |error: &io::Error| {
            tracing::warn!(%error, folder = %memory.display(), "the log's next start will not know that it is whole");
        };
        let note = open_note(memory, log).inspect_err(warn).ok();
        let noted = note.as_ref().and_then(read_note);
        let stored = match if_found(disk.read_whole(FILE)).map(|it| it.map(|it| parse(&it))) {
            Ok(None) => None,
            // A copy has its original's file.
            Ok(Some(Some((of, id, before)))) => (of == log).then_some(Some((id, before))),
            Ok(Some(None)) | Err(_) => Some(None),
        };
        let whole = stored.unwrap_or(Some((log.0, 0))).filter(|&(id, _)| match noted {
            Some((its, durable)) => its == id && durable <= last,
            None => stored.is_none(),
        });
        let (id, before) = whole.unwrap_or_else(|| {
            tracing::info!("the log is not known to be whole, so it voids no try that was offered to it earlier");
            (random(), last)
        });
        if stored.is_none() || whole.is_none() {
            let bytes = [&log.0[..], &id, &before.to_be_bytes()].concat();
            let _ = disk.replace(FILE, |_| Ok(bytes)).inspect_err(warn);
        }
        let epoch = Epoch { id, before, note };
        epoch.note(last);
        epoch
    }

    /// It must come before anything is done on the strength of that record.
    pub fn note(&self, durable: Seq) {
        let bytes = [&self.id[..], &durable.to_be_bytes()].concat();
        if let Some(file) = self.note.as_ref().filter(|it| it.write_all_at(&bytes, 0).is_err()) {
            let _ = file.set_len(0);
        }
    }
}

/// Anybody can make files in that folder.
fn open_note(memory: &Path, log: LogId) -> io::Result<File> {
    let (path, mut options) = (memory.join(format!("tessa-{}-{log}", geteuid())), File::options());
    options.read(true).write(true).create(true).mode(0o600).custom_flags(OFlag::O_NOFOLLOW.bits());
    let file = options.open(path)?;
    let found = file.metadata()?;
    let is_own = found.is_file() && found.uid() == geteuid().as_raw() && found.nlink() == 1;
    is_own.then_some(file).ok_or_else(|| io::Error::other("another user has made its note"))
}

fn parse(bytes: &[u8]) -> Option<(LogId, [u8; 16], Seq)> {
    let (log, rest) = bytes.split_first_chunk()?;
    let (id, before) = rest.split_first_chunk()?;
    Some((LogId(*log), *id, Seq::from_be_bytes(before.try_into().ok()?)))
}

fn read_note(file: &File) -> Option<([u8; 16], Seq)> {
    let (mut id, mut durable) = ([0; 16], [0; 8]);
    file.read_exact_at(&mut id, 0).and_then(|()| file.read_exact_at(&mut durable, 16)).ok()?;
    Some((id, Seq::from_be_bytes(durable)))
}

fn random() -> [u8; 16] {
    let mut id = [0; 16];
    aws_lc_rs::rand::fill(&mut id).expect("the system has randomness");
    id
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::log::sim::SimDisk;

    const LOG: LogId = LogId([1; 16]);

    #[test]
    fn it_goes_on_only_while_the_machine_remembers_no_record_that_the_log_lacks() {
        let ([memory, rebooted], disk) =
            ([(); 2].map(|()| tempfile::tempdir().unwrap()), SimDisk::new(0));
        let start = |disk: &SimDisk, last, memory: &tempfile::TempDir| {
            Epoch::begin(disk, LOG, last, memory.path())
        };
        let (before_any, first) = (disk.snapshot(), start(&disk, 0, &memory));
        first.note(5);
        assert_eq!([first.id, start(&disk, 6, &memory).id], [LOG.0; 2]);

        let (of_first, after_reboot) = (disk.snapshot(), start(&disk, 6, &rebooted).id);
        assert_ne!(after_reboot, LOG.0);
        assert_eq!(start(&disk, 6, &rebooted).id, after_reboot);
        let mut all = vec![LOG.0, after_reboot];
        for (disk, last) in [(&disk, 5), (&of_first, 9), (&before_any, 9)] {
            let id = start(disk, last, &rebooted).id;
            assert!(!all.contains(&id));
            all.push(id);
        }
    }

    #[test]
    fn each_start_begins_one_where_no_note_can_be_kept() {
        let disk = SimDisk::new(0);
        let ids = [(); 3].map(|()| Epoch::begin(&disk, LOG, 0, Path::new("/nonexistent")).id);
        assert!(ids[0] != ids[1] && ids[1] != ids[2] && ids[0] != ids[2]);
    }
}
