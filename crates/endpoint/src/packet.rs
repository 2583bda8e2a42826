//! The bytes of the message protocol, inside UDP over SCION. `docs/protocol/messages.md` has the layout.

use std::ops::Range;

use bytes::{Buf, BufMut};

use crate::Refusal;

/// The protocol's version, in the upper half of each packet's first byte.
const VERSION: u8 = 1;

/// What a packet is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    /// Opens a session.
    Hello = 0x1,
    /// Part of a message, or a probe. Only the receiver can tell which.
    Data = 0x2,
    /// Answers a hello.
    Welcome = 0x9,
    /// Receipts and acknowledgements.
    Receipt = 0xa,
    /// Declines a hello or data.
    Refusal = 0xb,
}

impl Kind {
    /// Whether such packets return on a reversed path, not on one that their sender chose.
    pub fn is_returning(self) -> bool {
        self as u8 & 0x8 != 0
    }
}

/// The clear start of every packet. Sealed packets authenticate it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Prefix {
    /// What follows.
    pub kind: Kind,
    /// The session, named by a hash of its hello.
    pub session: u64,
    /// Counts the packets of one direction. A welcome or refusal repeats that of its cause.
    pub number: u32,
}

impl Prefix {
    pub(crate) const LEN: usize = 13;

    /// Splits a UDP payload into its prefix and the rest.
    pub fn parse(mut payload: &[u8]) -> Option<(Prefix, &[u8])> {
        let first = payload.try_get_u8().ok()?;
        let kind = [Kind::Data, Kind::Receipt, Kind::Hello, Kind::Welcome, Kind::Refusal]
            .into_iter()
            .find(|&kind| first == VERSION << 4 | kind as u8)?;
        let session = payload.try_get_u64().ok()?;
        let number = payload.try_get_u32().ok()?;
        Some((Prefix { kind, session, number }, payload))
    }

    pub(crate) fn to_bytes(self) -> [u8; Self::LEN] {
        let mut bytes = [0; Self::LEN];
        let mut out = &mut bytes[..];
        out.put_u8(VERSION << 4 | self.kind as u8);
        out.put_u64(self.session);
        out.put_u32(self.number);
        bytes
    }
}

/// The contents of a data packet.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Frame<'a> {
    /// Asks for a receipt and nothing else.
    Probe {
        padding: usize,
    },
    Chunk(Chunk<'a>),
}

/// Part of a message. An empty one asks again for the acknowledgement.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Chunk<'a> {
    /// The message's number within the session.
    pub message: u32,
    /// The sender has finished with all messages below this number.
    pub floor: u32,
    /// The whole message's length.
    pub total: u32,
    pub offset: u32,
    pub bytes: &'a [u8],
}

impl<'a> Frame<'a> {
    /// Bytes of a frame besides the message's own or the padding.
    pub const OVERHEAD: usize = 17;

    pub fn parse(mut plain: &'a [u8]) -> Option<Frame<'a>> {
        let kind = plain.try_get_u8().ok()?;
        let mut field = || plain.try_get_u32().ok();
        let (message, floor, total, offset) = (field()?, field()?, field()?, field()?);
        let fits = total as usize <= crate::MAX_MESSAGE
            && u64::from(offset) + plain.len() as u64 <= u64::from(total);
        match kind {
            0 => Some(Frame::Probe { padding: plain.len() }),
            1 if fits => Some(Frame::Chunk(Chunk { message, floor, total, offset, bytes: plain })),
            _ => None,
        }
    }

    pub fn write(&self, out: &mut Vec<u8>) {
        match *self {
            Frame::Probe { padding } => out.put_bytes(0, Self::OVERHEAD + padding),
            Frame::Chunk(chunk) => {
                out.put_u8(1);
                for field in [chunk.message, chunk.floor, chunk.total, chunk.offset] {
                    out.put_u32(field);
                }
                out.put_slice(chunk.bytes);
            }
        }
    }
}

/// What a receipt says about a run of packets or messages.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Verdict {
    /// These packets arrived.
    Arrived = 0,
    /// These packets arrived, but there was no room for their contents.
    NoRoom = 1,
    /// The application has these messages.
    Acknowledged = 2,
}

/// One statement of a receipt.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Note {
    pub verdict: Verdict,
    pub first: u32,
    pub count: u8,
}

impl Note {
    /// The most in one packet, which then fits the smallest MTU behind the longest path.
    pub const PER_PACKET: usize = 48;

    pub fn numbers(self) -> Range<u32> {
        self.first..self.first.saturating_add(self.count.into())
    }

    /// Writes a receipt. The application has every message from the sender's floor to `below`.
    pub fn write_all(out: &mut Vec<u8>, below: u32, notes: &[Note]) {
        out.put_u32(below);
        for note in notes {
            out.put_u8(note.verdict as u8);
            out.put_u32(note.first);
            out.put_u8(note.count);
        }
    }

    /// Reads what [`Note::write_all`] wrote, skipping verdicts of later versions.
    pub fn parse_all(mut plain: &[u8]) -> Option<(u32, impl Iterator<Item = Note>)> {
        let below = plain.try_get_u32().ok()?;
        let notes = plain.as_chunks().0.iter().filter_map(|&[verdict, a, b, c, d, count]| {
            let verdicts = [Verdict::Arrived, Verdict::NoRoom, Verdict::Acknowledged];
            let verdict = *verdicts.get(usize::from(verdict))?;
            Some(Note { verdict, first: u32::from_be_bytes([a, b, c, d]), count })
        });
        Some((below, notes))
    }
}

impl Refusal {
    pub(crate) fn parse(body: &[u8]) -> Option<Refusal> {
        use Refusal::*;
        [UnknownSession, NoEndpoint, NotAllowed, Untrusted, Busy]
            .into_iter()
            .find(|&refusal| body == [refusal as u8])
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn any_bytes_are_refused_or_written_back_the_same(
            first in prop_oneof![0..2u8, 0x10..0x20u8],
            rest in prop::collection::vec(prop_oneof![Just(0), any::<u8>()], 0..64),
        ) {
            let bytes = [&[first][..], &rest].concat();
            if let Some((prefix, body)) = Prefix::parse(&bytes) {
                prop_assert_eq!(&[&prefix.to_bytes()[..], body].concat(), &bytes);
            }
            if let Some(frame @ Frame::Chunk(chunk)) = Frame::parse(&bytes) {
                prop_assert!(chunk.offset as usize + chunk.bytes.len() <= chunk.total as usize);
                let mut written = Vec::new();
                frame.write(&mut written);
                prop_assert_eq!(&written, &bytes);
            }
            if let Some((_, notes)) = Note::parse_all(&bytes) {
                prop_assert!(notes.count() <= bytes.len() / 6);
            }
        }

        #[test]
        fn receipts_round_trip(below: u32, first: u32, count: u8) {
            let notes = [Verdict::Arrived, Verdict::NoRoom, Verdict::Acknowledged]
                .map(|verdict| Note { verdict, first, count });
            let mut bytes = Vec::new();
            Note::write_all(&mut bytes, below, &notes);
            let (read_below, read) = Note::parse_all(&bytes).unwrap();
            prop_assert_eq!((read_below, read.collect::<Vec<_>>()), (below, notes.to_vec()));
        }
    }
}
