//! The log's format on disk.
//!
//! ```text
//! file:  "tessa-store\n" version:4 crc:4 frame*      the CRC-32 covers magic and version
//! frame: length:4 crc:4 crc:4 Entry                  of the length, then of length and entry
//! ```
//!
//! Version 1 lacks the first checksum of each line. Later versions must keep the file's header, which
//! is what tells them from damage.

use bytes::Bytes;
use prost::Message;
use tessa_proto::tessa::store::Entry;

const MAGIC: &[u8; 12] = b"tessa-store\n";
const VERSION: u32 = 2;
const HEADER_BYTES: usize = 20;
const HEADER_BYTES_1: usize = 16;
const FRAME_HEADER_BYTES: usize = 12;

/// The state of a log file.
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

/// Examines a log file, and makes a sound log in the present format of all its intact entries,
/// those past any damage too.
pub fn recover(file: &Bytes) -> (Soundness, Bytes) {
    if file.starts_with(&header(VERSION))
        && let sound @ Soundness::Sound(length) = Soundness::of(file)
        && length > HEADER_BYTES
    {
        return (sound, file.slice(..length));
    }
    let mut log = Vec::with_capacity(file.len());
    let soundness = scan(file, |payload| {
        if log.is_empty() {
            log.extend(header(VERSION));
        }
        push_frame(&mut log, |log| log.extend(payload));
    });
    (soundness, log.into())
}

/// Passes each intact frame's payload to `found`.
pub(crate) fn scan<'a>(file: &'a [u8], mut found: impl FnMut(&'a [u8])) -> Soundness {
    let version = file.get(MAGIC.len()..).and_then(word).map(|(it, _)| u32::from_be_bytes(it));
    let (mut end, read): (_, fn(&'a [u8]) -> Frame<'a>) = match version {
        _ if file.starts_with(&header(1)[..HEADER_BYTES_1]) => (HEADER_BYTES_1, frame_1),
        _ if file.starts_with(&header(VERSION)) => (HEADER_BYTES, frame),
        _ if header(VERSION).starts_with(file) => return Soundness::Sound(0),
        Some(later) if later > VERSION && file.starts_with(&header(later)) => {
            return Soundness::Newer(later);
        }
        _ => (0, |_| Frame::Damaged),
    };
    while end < file.len() {
        match read(&file[end..]) {
            Frame::Whole { payload, bytes } => {
                found(payload);
                end += bytes;
            }
            Frame::CutShort => break,
            Frame::Damaged => {
                salvage(&file[end..], found);
                return Soundness::Damaged(end);
            }
        }
    }
    Soundness::Sound(end)
}

/// Looks for frames at every offset, and of either version, since the damage may have hit that.
fn salvage<'a>(mut rest: &'a [u8], mut found: impl FnMut(&'a [u8])) {
    // Each guess at a frame of version 1 costs a checksum of its whole length.
    let mut may_be_old = true;
    while !rest.is_empty() {
        let guess = match frame(rest) {
            whole @ Frame::Whole { .. } => {
                may_be_old = false;
                whole
            }
            _ if may_be_old => frame_1(rest),
            other => other,
        };
        rest = match guess {
            Frame::Whole { payload, bytes } => {
                found(payload);
                &rest[bytes..]
            }
            Frame::CutShort | Frame::Damaged => &rest[1..],
        };
    }
}

enum Frame<'a> {
    Whole { payload: &'a [u8], bytes: usize },
    CutShort,
    Damaged,
}

fn frame(bytes: &[u8]) -> Frame<'_> {
    let Some((length, rest)) = word(bytes) else { return Frame::CutShort };
    let Some((length_crc, rest)) = word(rest) else { return Frame::CutShort };
    if length_crc != crc32fast::hash(&length).to_be_bytes() {
        return Frame::Damaged;
    }
    checked(length, rest, FRAME_HEADER_BYTES).unwrap_or(Frame::CutShort)
}

/// Nothing vouches for its length, so one that points past the end has to count as damage.
fn frame_1(bytes: &[u8]) -> Frame<'_> {
    /// No record comes near this.
    const MAX_ENTRY_BYTES: u32 = 4 << 20;
    let start = word(bytes).filter(|&(length, _)| u32::from_be_bytes(length) <= MAX_ENTRY_BYTES);
    start.and_then(|(length, rest)| checked(length, rest, 8)).unwrap_or(Frame::Damaged)
}

/// The frame whose last checksum and payload begin `rest`. `None` if that is too short.
fn checked(length: [u8; 4], rest: &[u8], header_bytes: usize) -> Option<Frame<'_>> {
    let (crc, rest) = word(rest)?;
    let payload = rest.get(..u32::from_be_bytes(length) as usize)?;
    let bytes = header_bytes + payload.len();
    Some(if checksum(payload) == crc { Frame::Whole { payload, bytes } } else { Frame::Damaged })
}

fn word(bytes: &[u8]) -> Option<([u8; 4], &[u8])> {
    bytes.split_first_chunk().map(|(word, rest)| (*word, rest))
}

/// Covers the length too, so that a run of zeros is no valid frame.
fn checksum(payload: &[u8]) -> [u8; 4] {
    let mut crc = crc32fast::Hasher::new();
    crc.update(&(payload.len() as u32).to_be_bytes());
    crc.update(payload);
    crc.finalize().to_be_bytes()
}

fn header(version: u32) -> Vec<u8> {
    let start = [&MAGIC[..], &version.to_be_bytes()].concat();
    [&start[..], &crc32fast::hash(&start).to_be_bytes()].concat()
}

pub(crate) fn encode(with_header: bool, entries: impl Iterator<Item = Entry>) -> Vec<u8> {
    let mut log = if with_header { header(VERSION) } else { Vec::new() };
    entries.for_each(|entry| push_frame(&mut log, |log| entry.encode_raw(log)));
    log
}

fn push_frame(log: &mut Vec<u8>, push_payload: impl FnOnce(&mut Vec<u8>)) {
    let start = log.len();
    log.extend([0; FRAME_HEADER_BYTES]);
    push_payload(log);
    let (header, payload) = log[start..].split_at_mut(FRAME_HEADER_BYTES);
    let length = (payload.len() as u32).to_be_bytes();
    let words = [length, crc32fast::hash(&length).to_be_bytes(), checksum(payload)];
    header.copy_from_slice(words.as_flattened());
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn entries(bodies: &[Vec<u8>]) -> impl Iterator<Item = Entry> {
        bodies.iter().map(|body| Entry { body: body.clone().into(), ..Entry::default() })
    }

    fn log_of(bodies: &[Vec<u8>]) -> Vec<u8> {
        encode(true, entries(bodies))
    }

    fn old_log_of(bodies: &[Vec<u8>]) -> Vec<u8> {
        let mut log = b"tessa-store\n\0\0\0\x01".to_vec();
        for payload in entries(bodies).map(|entry| entry.encode_to_vec()) {
            log.extend((payload.len() as u32).to_be_bytes());
            log.extend(checksum(&payload));
            log.extend(payload);
        }
        log
    }

    fn bodies_in(file: &[u8]) -> Vec<Vec<u8>> {
        let mut bodies = Vec::new();
        scan(file, |payload| bodies.push(Entry::decode(payload).unwrap().body.to_vec()));
        bodies
    }

    #[test]
    fn a_later_format_is_not_taken_for_damage() {
        assert_eq!(Soundness::of(&header(3)), Soundness::Newer(3));
    }

    #[test]
    fn zeros_are_no_frames() {
        let mut file = log_of(&[]);
        file.extend([0; 64]);
        assert_eq!(Soundness::of(&file), Soundness::Damaged(HEADER_BYTES));
        assert!(bodies_in(&file).is_empty());
    }

    #[test]
    fn any_wrong_byte_is_damage_and_costs_one_entry_at_most() {
        let bodies = [vec![1; 9], vec![2; 30], vec![3; 5]];
        for sound in [log_of(&bodies), old_log_of(&bodies)] {
            for (at, flipped) in (0..sound.len()).flat_map(|at| (1..=255).map(move |it| (at, it))) {
                let mut file = sound.clone();
                file[at] ^= flipped;
                let (soundness, log) = recover(&file.into());
                assert!(matches!(soundness, Soundness::Damaged(_)), "{at} {flipped}");
                assert_eq!(Soundness::of(&log), Soundness::Sound(log.len()));
                let kept = bodies_in(&log);
                assert!(kept.len() >= 2 && kept.iter().all(|it| bodies.contains(it)));
            }
        }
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
        fn a_log_of_version_1_is_recovered_whole(first: Vec<u8>, rest: Vec<Vec<u8>>) {
            let bodies = [vec![first], rest].concat();
            let file = old_log_of(&bodies);
            let sound = Soundness::Sound(file.len());
            prop_assert_eq!(recover(&file.into()), (sound, log_of(&bodies).into()));
        }
    }
}
