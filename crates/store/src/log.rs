//! What to write to the log, and when.
//!
//! Removals are not logged: expiry, withdrawals and trust remove the same records again after a
//! start. Once most of the log is outdated, it is replaced whole.

use std::time::Duration;

use tessa_clock::Mono;

use crate::Config;
use crate::format::encode;
use crate::seal::Sealer;
use crate::table::Table;

/// The least time between two commits, so that a burst shares few syncs.
const COMMIT_GAP: Duration = Duration::from_millis(20);
/// How long a change that nobody waits for may stay in memory alone: from this to three times
/// this, so that one flooded link state does not make every replica on a machine sync at once.
const LAZY_COMMIT: Duration = Duration::from_secs(4);
const RETRY_AFTER: Duration = Duration::from_secs(1);
/// A log below this size is never compacted.
const COMPACT_ABOVE_BYTES: usize = 1 << 20;

/// What the store asks of its disk. It asks for one at a time, and is told of success only once
/// the bytes would survive a power loss.
#[derive(Debug)]
pub enum DiskWrite {
    /// Adds to the log. After a failure, the log must end where it did before.
    Append(Vec<u8>),
    /// Replaces the log atomically.
    Replace(Vec<u8>),
}

/// Group commit. It buffers nothing: what is unwritten is whatever the table changed since.
pub(crate) struct Log {
    sealer: Sealer,
    /// The last change that the file holds.
    written: u64,
    /// Whether a write has succeeded. Until then, what was read may be in the page cache alone.
    synced: bool,
    length: usize,
    in_flight: Option<InFlight>,
    dirty_since: Option<Mono>,
    lazy_for: Duration,
    not_before: Mono,
    compact_not_before: Mono,
    /// The last write failed, as on a full disk.
    pub failing: bool,
}

struct InFlight {
    began: Mono,
    upto: u64,
    length: usize,
    replaces: bool,
}

impl Log {
    /// A log of `length` bytes, from which the changes up to `loaded` came.
    pub fn new(length: usize, loaded: u64, config: &Config) -> Log {
        Log {
            sealer: config.sealer.clone(),
            written: loaded,
            synced: false,
            length,
            in_flight: None,
            dirty_since: None,
            lazy_for: LAZY_COMMIT + 2 * LAZY_COMMIT * u32::from(config.seed as u8) / 255,
            not_before: Mono(0),
            compact_not_before: Mono(0),
            failing: false,
        }
    }

    /// Whether every change up to `change` would survive a power loss.
    pub fn holds(&self, change: u64) -> bool {
        self.synced && change <= self.written
    }

    /// For how long the write that is under way has been.
    pub fn writing_for(&self, now: Mono) -> Duration {
        self.in_flight.as_ref().map_or(Duration::ZERO, |write| now - write.began)
    }

    /// The write to start now, or else when to ask again. `awaited` is whether an acknowledgement
    /// hangs on it.
    pub fn poll(&mut self, table: &Table, awaited: bool, now: Mono) -> Result<DiskWrite, Mono> {
        assert!(self.written <= table.changes(), "no change counts as written before it is made");
        if self.in_flight.is_some() || self.holds(table.changes()) {
            return Err(Mono::NEVER);
        }
        let lazily = *self.dirty_since.get_or_insert(now) + self.lazy_for;
        let due =
            if awaited || self.failing { self.not_before } else { self.not_before.max(lazily) };
        if now < due {
            return Err(due);
        }
        let replaces =
            self.length > COMPACT_ABOVE_BYTES + 2 * table.bytes() && now >= self.compact_not_before;
        let (after, start) = if replaces { (0, 0) } else { (self.written, self.length) };
        let bytes = encode(
            start == 0,
            table.changed_after(after).map(|(_, slot)| self.sealer.seal(slot.entry())),
        );
        self.in_flight = Some(InFlight {
            began: now,
            upto: table.changes(),
            length: start + bytes.len(),
            replaces,
        });
        self.dirty_since = None;
        self.not_before = now + COMMIT_GAP;
        Ok(if replaces { DiskWrite::Replace(bytes) } else { DiskWrite::Append(bytes) })
    }

    pub fn on_written(&mut self, succeeded: bool, now: Mono) {
        let Some(write) = self.in_flight.take() else { return };
        if succeeded {
            (self.written, self.length, self.synced, self.failing) =
                (write.upto, write.length, true, false);
        } else if write.replaces {
            // There may be room to append although there is none for a second copy.
            self.compact_not_before = now + 60 * RETRY_AFTER;
        } else {
            self.failing = true;
            self.not_before = now + RETRY_AFTER;
        }
    }
}
