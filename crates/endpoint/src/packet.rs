//! The bytes of the message protocol, inside UDP over SCION. `docs/reference/protocol/messages.md` has the layout.

use std::ops::Range;
use std::time::Duration;

use bytes::{Buf, BufMut};
use tessa_wire::notice::Load;

use crate::Reply;
pub(crate) use crate::protocol::{SAFE_MTU, VERSION};

/// What a packet is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    /// Opens a session.
    Hello = 0x1,
    /// Part of a message, or a probe. Only the receiver can tell which.
    Data = 0x2,
    /// The sender's host has a new credential.
    Renewal = 0x3,
    /// The sender's host hears no replica, and asks for some members' link states.
    Inquiry = 0x4,
    /// Answers a hello.
    Welcome = 0x9,
    /// Receipts and acknowledgements.
    Receipt = 0xa,
    /// Declines a hello or data.
    Refusal = 0xb,
    /// The receiver's host has a new credential.
    ReturningRenewal = 0xc,
    /// Answers an inquiry.
    LinkStates = 0xd,
}

impl Kind {
    const fn by_code() -> [Option<Kind>; 16] {
        use Kind::*;
        let mut kinds = &[
            Hello,
            Data,
            Renewal,
            Inquiry,
            Welcome,
            Receipt,
            Refusal,
            ReturningRenewal,
            LinkStates,
        ] as &[Kind];
        let mut by_code = [None; 16];
        while let [kind, rest @ ..] = kinds {
            (by_code[*kind as usize], kinds) = (Some(*kind), rest);
        }
        by_code
    }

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
    #[inline]
    pub fn parse(payload: &[u8]) -> Option<(Prefix, &[u8])> {
        let (version, prefix, rest) = Prefix::parse_any(payload)?;
        (version == VERSION).then_some((prefix, rest))
    }

    /// The same for any version, which comes first. The prefix is what all versions share.
    #[inline]
    pub(crate) fn parse_any(mut payload: &[u8]) -> Option<(u8, Prefix, &[u8])> {
        let first = payload.try_get_u8().ok()?;
        let kind = const { Kind::by_code() }[usize::from(first & 0xf)]?;
        let session = payload.try_get_u64().ok()?;
        let number = payload.try_get_u32().ok()?;
        Some((first >> 4, Prefix { kind, session, number }, payload))
    }

    pub(crate) fn to_bytes(self) -> [u8; Self::LEN] {
        self.to_bytes_of(VERSION)
    }

    pub(crate) fn to_bytes_of(self, version: u8) -> [u8; Self::LEN] {
        let mut bytes = [0; Self::LEN];
        let mut out = &mut bytes[..];
        out.put_u8(version << 4 | self.kind as u8);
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
    /// The sender has ended the session, and needs no more answers. To older releases it is a probe.
    Farewell,
    Chunk(Chunk<'a>),
}

/// Part of a message. An empty one asks what has become of the message.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Chunk<'a> {
    /// Whether the message is a call. Releases that answer none cannot read such a chunk.
    pub is_call: bool,
    /// The message's number within the session.
    pub message: u32,
    /// The sender has finished with all messages below this number.
    pub floor: u32,
    /// The whole message's length, and how much of that is its label.
    pub total: u32,
    pub label: u16,
    pub offset: u32,
    /// The last moment at which it may be handed over, on the receiver's session clock.
    pub expires_ms: u32,
    /// The networks of the packet's path, or none once the receiver has them.
    pub networks: &'a [[u8; 8]],
    pub bytes: &'a [u8],
}

impl Chunk<'_> {
    /// The most networks that one names. They then fit the smallest MTU behind the longest path.
    pub const MAX_NETWORKS: usize = 32;

    fn is_sound(&self) -> bool {
        let (total, label) = (self.total as usize, usize::from(self.label));
        label <= total.min(crate::MAX_LABEL)
            && total - label <= crate::MAX_MESSAGE
            && self.offset as usize + self.bytes.len() <= total
            && self.networks.len() <= Chunk::MAX_NETWORKS
            && self.message < u32::MAX
    }
}

impl<'a> Frame<'a> {
    /// Bytes of a frame besides the networks, the message's own or the padding.
    pub const OVERHEAD: usize = 24;

    pub fn parse(plain: &'a [u8]) -> Option<Frame<'a>> {
        let (mut head, rest) = plain.split_at_checked(Self::OVERHEAD)?;
        match head.get_u8() {
            0 if head.get_u8() == 1 => Some(Frame::Farewell),
            0 => Some(Frame::Probe { padding: rest.len() }),
            kind @ (1 | 2) => {
                let [message, floor, total, offset, expires_ms] = [(); 5].map(|()| head.get_u32());
                let label = head.get_u16();
                let (networks, bytes) = rest.split_at_checked(usize::from(head.get_u8()) * 8)?;
                let networks = networks.as_chunks().0;
                let chunk = Chunk {
                    is_call: kind == 2,
                    message,
                    floor,
                    total,
                    label,
                    offset,
                    expires_ms,
                    networks,
                    bytes,
                };
                chunk.is_sound().then_some(Frame::Chunk(chunk))
            }
            _ => None,
        }
    }

    pub fn write(&self, out: &mut Vec<u8>) {
        match *self {
            Frame::Probe { padding } => out.put_bytes(0, Self::OVERHEAD + padding),
            Frame::Farewell => {
                out.put_slice(&[0, 1]);
                out.put_bytes(0, Self::OVERHEAD - 2);
            }
            Frame::Chunk(it) => {
                let mut head = [1 + u8::from(it.is_call); Self::OVERHEAD];
                let mut fields = &mut head[1..];
                for field in [it.message, it.floor, it.total, it.offset, it.expires_ms] {
                    fields.put_u32(field);
                }
                fields.put_u16(it.label);
                fields.put_u8(it.networks.len() as u8);
                out.extend_from_slice(&head);
                out.extend_from_slice(it.networks.as_flattened());
                out.extend_from_slice(it.bytes);
            }
        }
    }
}

/// What a receipt says about a run of packets or messages.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Verdict {
    /// These packets arrived.
    Arrived = 0,
    /// These packets arrived, and a router had marked them as having met congestion.
    Marked = 1,
    /// These packets arrived, but their contents were not kept.
    NoRoom = 2,
    /// The application has these messages.
    Acknowledged = 3,
    /// These messages were not handed over, and will not be under these numbers.
    Returned = 4,
    /// The application has refused these messages, and says that it has not acted on them.
    Declined = 5,
    /// These messages were handed over, and will never be acknowledged.
    Dropped = 6,
    /// The session takes no more. Every message from the first on is returned.
    Closed = 7,
    /// The receiver's socket has a queue. The note holds a [`Load`], and names nothing.
    SocketWait = 8,
    /// Its application is slow to answer. Likewise.
    InboxWait = 9,
}

impl Verdict {
    const ALL: [Verdict; 10] = {
        use Verdict::*;
        [
            Arrived,
            Marked,
            NoRoom,
            Acknowledged,
            Returned,
            Declined,
            Dropped,
            Closed,
            SocketWait,
            InboxWait,
        ]
    };
}

/// One statement of a receipt.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Note {
    pub verdict: Verdict,
    pub first: u32,
    pub count: u16,
}

impl Note {
    /// The most in one packet, which then fits the smallest MTU behind the longest path.
    pub const PER_PACKET: usize = 40;
    pub const LEN: usize = 7;

    /// The note on a run of messages, or on as many of them as one can name.
    pub fn on((verdict, run): (Verdict, Range<u32>)) -> Note {
        Note { verdict, first: run.start, count: run.len().try_into().unwrap_or(u16::MAX) }
    }

    /// The note on one of the receiver's queues, if that is worth one.
    pub fn on_queue(verdict: Verdict, load: Load) -> Option<Note> {
        let [a, b, c] = load.to_bytes();
        load.is_busy().then(|| Note { verdict, first: u32::from_be_bytes([0, a, b, c]), count: 0 })
    }

    /// What such a note says.
    pub fn load(self) -> Load {
        let [_, load @ ..] = self.first.to_be_bytes();
        Load::from_bytes(load)
    }

    pub fn numbers(self) -> Range<u32> {
        self.first..self.first.saturating_add(self.count.into())
    }

    pub fn write(self, out: &mut Vec<u8>) {
        let ([a, b, c, d], [e, f]) = (self.first.to_be_bytes(), self.count.to_be_bytes());
        out.extend_from_slice(&[self.verdict as u8, a, b, c, d, e, f]);
    }
}

/// The reply to one call, as a receipt carries it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Answer {
    pub call: u32,
    pub reply: Reply,
}

impl Answer {
    /// The bytes that it takes.
    pub fn size(&self) -> usize {
        6 + self.reply.len()
    }

    fn parse(bytes: &mut &[u8]) -> Option<Answer> {
        let (call, len) = (bytes.try_get_u32().ok()?, bytes.try_get_u16().ok()?);
        Some(Answer { call, reply: Reply::new(bytes.split_off(..usize::from(len))?).ok()? })
    }

    fn write(&self, out: &mut Vec<u8>) {
        out.put_u32(self.call);
        out.put_u16(self.reply.len() as u16);
        out.put_slice(&self.reply);
    }
}

/// The contents of a receipt packet.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Receipt<'a> {
    /// The receiver would rather have new messages in a new session.
    pub renew: bool,
    /// The receiver's session clock: the time since it accepted the hello.
    pub clock_ms: u32,
    /// How long ago the newest of the noted packets arrived.
    pub held: Duration,
    /// The application has every message from the sender's floor up to this one.
    pub below: u32,
    /// Only a sender that has made calls gets any.
    pub answers: Vec<Answer>,
    pub notes: &'a [[u8; Note::LEN]],
}

impl<'a> Receipt<'a> {
    const HEAD: usize = 13;
    /// The bytes of one with answers, besides those and its notes.
    pub const OVERHEAD: usize = Self::HEAD + 1;

    pub fn parse(plain: &'a [u8]) -> Option<Receipt<'a>> {
        let (mut head, mut rest) = plain.split_at_checked(Self::HEAD)?;
        let flags = head.get_u8();
        let count = if flags & 2 == 2 { rest.try_get_u8().ok()? } else { 0 };
        let mut answers = Vec::new();
        for _ in 0..count {
            answers.push(Answer::parse(&mut rest)?);
        }
        Some(Receipt {
            renew: flags & 1 == 1,
            clock_ms: head.get_u32(),
            held: Duration::from_micros(head.get_u32().into()),
            below: head.get_u32(),
            answers,
            notes: rest.as_chunks().0,
        })
    }

    /// Writes it. More notes may follow.
    pub fn write(&self, out: &mut Vec<u8>) {
        let has_answers = !self.answers.is_empty();
        let mut head = [u8::from(self.renew) | u8::from(has_answers) << 1; Self::HEAD];
        let mut fields = &mut head[1..];
        fields.put_u32(self.clock_ms);
        fields.put_u32(self.held.as_micros().try_into().unwrap_or(u32::MAX));
        fields.put_u32(self.below);
        out.extend_from_slice(&head);
        if has_answers {
            out.put_u8(self.answers.len().try_into().expect("no more fit a packet"));
            self.answers.iter().for_each(|answer| answer.write(out));
        }
        out.extend_from_slice(self.notes.as_flattened());
    }

    /// Its notes, without those of verdicts that this release does not know.
    pub fn notes(&self) -> impl Iterator<Item = Note> + Clone + use<'a> {
        self.notes.iter().filter_map(|&[verdict, a, b, c, d, e, f]| {
            let verdict = *Verdict::ALL.get(usize::from(verdict))?;
            let (first, count) = (u32::from_be_bytes([a, b, c, d]), u16::from_be_bytes([e, f]));
            Some(Note { verdict, first, count })
        })
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn any_bytes_are_refused_or_written_back_the_same(
            first in prop_oneof![0..4u8, 0x10..0x30u8],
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
            if let Some(receipt) = Receipt::parse(&bytes) {
                prop_assert!(receipt.notes().count() <= bytes.len() / 7);
            }
        }

        #[test]
        fn receipts_round_trip(
            renew: bool,
            words: [u32; 4],
            count: u16,
            answers in prop::collection::vec(any::<(u32, Vec<u8>)>(), 0..4),
        ) {
            let answer = |(call, bytes): (_, Vec<u8>)| Answer { call, reply: Reply::new(&bytes).unwrap() };
            let answers = answers.into_iter().map(answer).collect();
            let [clock_ms, held_us, below, first] = words;
            let held = Duration::from_micros(held_us.into());
            let receipt = Receipt { renew, clock_ms, held, below, answers, notes: &[] };
            let notes = Verdict::ALL.map(|verdict| Note { verdict, first, count });
            let mut bytes = Vec::new();
            receipt.write(&mut bytes);
            notes.iter().for_each(|note| note.write(&mut bytes));
            let read = Receipt::parse(&bytes).unwrap();
            prop_assert_eq!(read.notes().collect::<Vec<_>>(), notes);
            prop_assert_eq!(Receipt { notes: &[], ..read }, receipt);
        }
    }
}
