//! The format on disk, and when to write.
//!
//! A log is a 16-byte header (`tessa-store\n`, then a big-endian version) followed by frames: a
//! big-endian length, a CRC-32 of the length and the payload, and an `Entry`. Removals are not
//! logged: expiry, withdrawals and trust remove the same records again after a start. Once most
//! of the log is outdated, it is replaced whole.

use std::time::Duration;

use aws_lc_rs::{constant_time, hmac};
use prost::Message;
use tessa_clock::Mono;
use tessa_proto::tessa::store::Entry;

use crate::store::Config;
use crate::table::Table;

const MAGIC: &[u8; 12] = b"tessa-store\n";
const VERSION: u32 = 1;
const HEADER_BYTES: usize = 16;
const FRAME_HEADER_BYTES: usize = 8;
/// No record comes near this, so a greater length is damage.
const MAX_ENTRY_BYTES: usize = 4 << 20;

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

/// How much of a log file can be used.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Soundness {
    /// So many bytes are whole; any rest is a write that a crash cut short.
    Sound(usize),
    /// After so many bytes a checksum or the header is wrong.
    Damaged(usize),
    /// A later release wrote it, in this version of the format.
    Newer(u32),
}

impl Soundness {
    /// Examines a log file.
    pub fn of(file: &[u8]) -> Soundness {
        scan(file, |_| ())
    }
}

/// Passes each whole frame's payload to `found`.
pub(crate) fn scan<'a>(file: &'a [u8], mut found: impl FnMut(&'a [u8])) -> Soundness {
    let Some(&[ref magic @ .., a, b, c, d]) = file.first_chunk::<HEADER_BYTES>() else {
        return Soundness::Sound(0);
    };
    match u32::from_be_bytes([a, b, c, d]) {
        VERSION if magic == MAGIC => {}
        version if magic == MAGIC && version > VERSION => return Soundness::Newer(version),
        _ => return Soundness::Damaged(0),
    }
    let mut end = HEADER_BYTES;
    while let Some((&[a, b, c, d, crc @ ..], rest)) =
        file[end..].split_first_chunk::<FRAME_HEADER_BYTES>()
    {
        let length = u32::from_be_bytes([a, b, c, d]) as usize;
        if length > MAX_ENTRY_BYTES {
            return Soundness::Damaged(end);
        }
        let Some(payload) = rest.get(..length) else { break };
        if checksum(payload) != crc {
            return Soundness::Damaged(end);
        }
        found(payload);
        end += FRAME_HEADER_BYTES + length;
    }
    Soundness::Sound(end)
}

/// Covers the length too, so that a run of zeros is no valid frame.
fn checksum(payload: &[u8]) -> [u8; 4] {
    let mut crc = crc32fast::Hasher::new();
    crc.update(&(payload.len() as u32).to_be_bytes());
    crc.update(payload);
    crc.finalize().to_be_bytes()
}

fn encode(with_header: bool, entries: impl Iterator<Item = Entry>) -> Vec<u8> {
    let mut bytes = Vec::new();
    if with_header {
        bytes.extend(MAGIC.iter().chain(&VERSION.to_be_bytes()));
    }
    for entry in entries {
        let start = bytes.len();
        bytes.extend([0; FRAME_HEADER_BYTES]);
        entry.encode_raw(&mut bytes);
        let (header, payload) = bytes[start..].split_at_mut(FRAME_HEADER_BYTES);
        header.copy_from_slice(
            [(payload.len() as u32).to_be_bytes(), checksum(payload)].as_flattened(),
        );
    }
    bytes
}

/// Marks log entries as verified by this replica, so that a restart need not check every signature
/// again. An entry without a good seal, as after a change of the secret, is verified in full.
#[derive(Clone, Debug)]
pub(crate) struct Sealer(hmac::Key);

impl Sealer {
    pub fn new(secret: &[u8], replica: u8) -> Sealer {
        Sealer(derive_key(secret, b"tessa store seal", replica))
    }

    pub fn has_sealed(&self, entry: &Entry) -> bool {
        constant_time::verify_slices_are_equal(self.tag(entry).as_ref(), &entry.seal).is_ok()
    }

    fn seal(&self, entry: Entry) -> Entry {
        Entry { seal: self.tag(&entry).as_ref().to_vec().into(), ..entry }
    }

    fn tag(&self, entry: &Entry) -> hmac::Tag {
        let mut mac = hmac::Context::with_key(&self.0);
        mac.update(&entry.head);
        mac.update(&entry.body);
        mac.sign()
    }
}

/// One replica's key for one purpose.
pub(crate) fn derive_key(secret: &[u8], purpose: &[u8], replica: u8) -> hmac::Key {
    let label = [purpose, &[replica]].concat();
    let derived = hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, secret), &label);
    hmac::Key::new(hmac::HMAC_SHA256, derived.as_ref())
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

    /// The write to start now, or else when to ask again. `awaited` is whether an acknowledgement
    /// hangs on it.
    pub fn poll(&mut self, table: &Table, awaited: bool, now: Mono) -> Result<DiskWrite, Mono> {
        assert!(self.written <= table.changes(), "no change counts as written before it is made");
        if self.in_flight.is_some() || self.holds(table.changes()) {
            return Err(Mono::NEVER);
        }
        let lazily = *self.dirty_since.get_or_insert(now) + self.lazy_for;
        let due = if awaited { self.not_before } else { self.not_before.max(lazily) };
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
        self.in_flight =
            Some(InFlight { upto: table.changes(), length: start + bytes.len(), replaces });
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

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn log_of(bodies: &[Vec<u8>]) -> Vec<u8> {
        encode(
            true,
            bodies.iter().map(|body| Entry { body: body.clone().into(), ..Entry::default() }),
        )
    }

    fn bodies_in(file: &[u8]) -> Vec<Vec<u8>> {
        let mut bodies = Vec::new();
        scan(file, |payload| bodies.push(Entry::decode(payload).unwrap().body.to_vec()));
        bodies
    }

    #[test]
    fn a_later_format_is_not_taken_for_damage() {
        let mut file = log_of(&[]);
        file[15] = 2;
        assert_eq!(Soundness::of(&file), Soundness::Newer(2));
    }

    #[test]
    fn zeros_are_no_frames() {
        let mut file = log_of(&[]);
        file.extend([0; 64]);
        assert_eq!(Soundness::of(&file), Soundness::Damaged(HEADER_BYTES));
    }

    proptest! {
        #[test]
        fn a_cut_log_is_sound_and_a_prefix(bodies: Vec<Vec<u8>>, cut: prop::sample::Index) {
            let file = log_of(&bodies);
            prop_assert_eq!(&bodies_in(&file), &bodies);
            let file = &file[..cut.index(file.len())];
            prop_assert!(matches!(Soundness::of(file), Soundness::Sound(_)));
            prop_assert!(bodies.starts_with(&bodies_in(file)));
        }

        #[test]
        fn a_flipped_bit_never_yields_an_altered_entry(bodies: Vec<Vec<u8>>, at: prop::sample::Index, bit in 0..8u8) {
            let mut file = log_of(&bodies);
            let at = at.index(file.len()); file[at] ^= 1u8 << bit;
            prop_assert_ne!(Soundness::of(&file), Soundness::Sound(file.len()));
            prop_assert!(bodies.starts_with(&bodies_in(&file)));
        }
    }
}
