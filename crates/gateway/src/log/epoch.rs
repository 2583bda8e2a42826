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
use std::time::{Duration, SystemTime};

use bytes::Buf;
use nix::fcntl::OFlag;
use nix::time::ClockId;
use nix::unistd::geteuid;

use super::disk::if_found;
use super::head::Head;
use super::{Disk, History, Log, LogId, Seq};

pub(super) const MEMORY: &str = "/dev/shm";
/// The log's id, its epoch's, and the last record before that.
const FILE: &str = "epoch";

pub(super) struct Epoch {
    pub id: [u8; 16],
    /// The last record of earlier epochs.
    pub before: Seq,
    /// When a start last found that records of open keys may be lost, as time since the boot. Zero if none has.
    lost_at: Duration,
    file: Option<File>,
}

/// What the machine remembers of a log's last commit.
#[derive(Clone, Copy)]
struct Note {
    epoch: [u8; 16],
    durable: Seq,
    has_open_keys: bool,
    lost_at: Duration,
}

impl Epoch {
    /// That of a `log` which ends with the record `last`, and has written nothing since it was opened.
    ///
    /// Its first has the log's own id, which is the arbiter's in earlier releases. Those leave no note, so their log
    /// goes on in it only if the `memory` is older than its last write: any later run would have left one there.
    pub fn begin(
        disk: &dyn Disk,
        log: LogId,
        (last, written): (Seq, impl FnOnce() -> Option<SystemTime>),
        memory: &Path,
    ) -> Epoch {
        let warn = |error: &io::Error| {
            tracing::warn!(%error, folder = %memory.display(), "the log's next start will not know that it is whole");
        };
        let stored = if_found(disk.read_whole(FILE)).unwrap_or(Some(Vec::new()));
        let (of, id, before) = match &stored {
            Some(bytes) => parse(bytes).unwrap_or((log, random(), last)),
            None => (log, log.0, 0),
        };
        // A copy has its original's file.
        let note = open_note(memory, of, false).ok().and_then(|file| Note::read(&file));
        let is_first = || stored.is_none() && written() >= Some(remembers_from(memory));
        let is_whole = note.map_or_else(is_first, |it| it.epoch == id && it.durable <= last);
        let lost_at = match is_whole || note.is_some_and(|it| !it.has_open_keys) {
            true => note.map_or(Duration::ZERO, |it| it.lost_at),
            false => uptime(),
        };
        let file = open_note(memory, log, true).inspect_err(warn).ok();
        let is_new = of != log && file.as_ref().and_then(Note::read).is_none();
        let (id, before) = match () {
            () if is_whole && of == log => (id, before),
            () if is_new => (log.0, 0),
            () => {
                tracing::info!(
                    "the log is not known to be whole, so it voids no try that was offered to it earlier"
                );
                (random(), last)
            }
        };
        let bytes = [&log.0[..], &id, &before.to_be_bytes()].concat();
        if stored.as_ref() != Some(&bytes) {
            let _ = disk.replace(FILE, |_| Ok(bytes)).inspect_err(warn);
        }
        let epoch = Epoch { id, before, lost_at, file };
        epoch.note(last, true);
        epoch
    }

    /// It must come before anything is done on the strength of that record.
    pub fn note(&self, durable: Seq, has_open_keys: bool) {
        let (durable, lost_at) = (durable.to_be_bytes(), self.lost_at.as_millis() as u64);
        let bytes = [&self.id[..], &durable, &[has_open_keys.into()], &lost_at.to_be_bytes()];
        if let Some(file) =
            self.file.as_ref().filter(|it| it.write_all_at(&bytes.concat(), 0).is_err())
        {
            let _ = file.set_len(0);
        }
    }

    /// How long ago at least an offer has left that the log may have no record of.
    pub fn age_of_loss(&self) -> Option<Duration> {
        (!self.lost_at.is_zero()).then(|| uptime().saturating_sub(self.lost_at))
    }
}

impl Log {
    /// When its last record was written, or it was begun if it has none.
    pub(super) fn last_written(&self) -> Option<SystemTime> {
        if self.last() == 0 {
            let since = Head::read(self.disk()).ok()??.since;
            return Some(SystemTime::UNIX_EPOCH + Duration::from_millis(since));
        }
        Some(History::on_disk(self, self.last()).ok()?.read().ok()??.1.written)
    }
}

impl Note {
    fn read(file: &File) -> Option<Note> {
        let mut bytes = [0; 33];
        file.read_exact_at(&mut bytes, 0).ok()?;
        let (&epoch, mut rest) = bytes.split_first_chunk()?;
        let (durable, has_open_keys) = (rest.get_u64(), rest.get_u8() != 0);
        Some(Note { epoch, durable, has_open_keys, lost_at: Duration::from_millis(rest.get_u64()) })
    }
}

/// Anybody can make files in that folder.
fn open_note(memory: &Path, log: LogId, may_create: bool) -> io::Result<File> {
    let (path, mut options) = (memory.join(format!("tessa-{}-{log}", geteuid())), File::options());
    options.read(true).write(true).create(may_create).mode(0o600);
    let file = options.custom_flags(OFlag::O_NOFOLLOW.bits()).open(path)?;
    let found = file.metadata()?;
    let is_own = found.is_file() && found.uid() == geteuid().as_raw() && found.nlink() == 1;
    is_own.then_some(file).ok_or_else(|| io::Error::other("another user has made its note"))
}

fn parse(bytes: &[u8]) -> Option<(LogId, [u8; 16], Seq)> {
    let (log, rest) = bytes.split_first_chunk()?;
    let (id, before) = rest.split_first_chunk()?;
    Some((LogId(*log), *id, Seq::from_be_bytes(before.try_into().ok()?)))
}

/// The boot, or later if the folder was mounted later, as in a container.
fn remembers_from(memory: &Path) -> SystemTime {
    let boot = SystemTime::now() - uptime();
    memory.metadata().and_then(|it| it.created()).map_or(boot, |it| it.max(boot))
}

fn uptime() -> Duration {
    ClockId::CLOCK_BOOTTIME.now().expect("Linux has this clock").into()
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

    fn just_now() -> Option<SystemTime> {
        Some(SystemTime::now())
    }

    /// TC-5.
    #[test]
    fn an_earlier_releases_log_goes_on_only_if_it_was_written_since_the_boot() {
        let before_boot = SystemTime::now() - uptime() - Duration::from_secs(60);
        for (written, goes_on) in [(None, false), (Some(before_boot), false), (None, true)] {
            let memory = tempfile::tempdir().unwrap();
            let written = || if goes_on { just_now() } else { written };
            let epoch = Epoch::begin(&SimDisk::new(0), LOG, (5, written), memory.path());
            assert_eq!((epoch.id == LOG.0, epoch.before == 0), (goes_on, goes_on));
        }
    }

    #[test]
    fn it_goes_on_only_while_the_machine_remembers_no_record_that_the_log_lacks() {
        let ([memory, rebooted], disk) =
            ([(); 2].map(|()| tempfile::tempdir().unwrap()), SimDisk::new(0));
        let start = |disk: &SimDisk, last, memory: &tempfile::TempDir| {
            Epoch::begin(disk, LOG, (last, just_now), memory.path())
        };
        let (before_any, first) = (disk.snapshot(), start(&disk, 0, &memory));
        first.note(5, false);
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
        let ids =
            [(); 3].map(|()| Epoch::begin(&disk, LOG, (0, just_now), Path::new("/nonexistent")).id);
        assert!(ids[0] != ids[1] && ids[1] != ids[2] && ids[0] != ids[2]);
    }
}
