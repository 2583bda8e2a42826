//! What nodes tell the collector, and how that is packed into words.

use std::mem::ManuallyDrop;

use serde::{Deserialize, Serialize};
use tessa_check::history::{Attempt, Crossing, Fact, Nanos};
use tessa_check::{End, Name};

/// One observation.
#[derive(Debug, Serialize, Deserialize)]
pub enum Note {
    /// A line of the history. Its paths are numbered by the host, from 0 at each start.
    Fact(Fact),
    /// A link saw a packet whose source address has this [`source_key`](super::tap::source_key).
    Packet { source: u64, crossing: Box<Crossing> },
    /// A host has started.
    Started,
    /// So many of a host's flows have paths and a session. `waiting` says why it is not `ready`.
    Connected { flows: usize, ready: bool, waiting: Option<String> },
    /// A message too short to carry its number has arrived.
    Unnumbered { flow: u32, size: u32 },
    /// How a slow or failed message fared.
    Trail(Box<Trail>),
    /// What a host has counted since its last such note.
    Counted(Box<Counted>),
    /// All of a host's flows have a path under the TRC of the rollover at this position.
    Renewed { index: usize },
    /// A host has had a turn after the last deadline, so nothing should be left to settle.
    PastDeadlines,
    /// A host has settled all its messages and lookups.
    Done,
}

/// The story of one message, as its sender saw it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Trail {
    pub flow: u32,
    pub seq: u32,
    pub due: Nanos,
    /// When the host got round to it.
    pub submitted: Nanos,
    /// When the sender learnt its outcome.
    pub settled: Nanos,
    /// Its first transmission and its first few resends.
    pub attempts: Vec<Attempt>,
    /// Why it was not acknowledged.
    pub failure: Option<String>,
}

impl Trail {
    /// The sender's best guess at its delay.
    pub fn likely_delay(&self) -> Nanos {
        likely_delay(self.due, self.attempts.last().copied(), self.settled)
    }
}

/// A message most likely arrived halfway between its `last` attempt and its acknowledgement.
#[inline]
pub fn likely_delay(due: Nanos, last: Option<Attempt>, settled: Nanos) -> Nanos {
    last.map_or(settled, |last| last.t.midpoint(settled)).saturating_sub(due)
}

/// Counts since the last note of this kind.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Counted {
    /// Messages of which a part was sent again.
    pub resent: u64,
    /// Bytes of SCION packets sent.
    pub wire_bytes: u64,
    /// Lookups that the endpoints made of their own accord.
    pub lookups_caused: u64,
    /// The answers to those.
    pub lookups_answered: u64,
    /// Whatever else helps to explain a run, by name.
    pub details: Vec<(String, u64)>,
}

impl Counted {
    /// The growth since `earlier`.
    pub fn since(&self, earlier: &Counted) -> Counted {
        let details = self.details.iter().filter_map(|(name, now)| {
            let then = earlier.details.iter().find(|it| it.0 == *name).map_or(0, |it| it.1);
            (*now > then).then(|| (name.clone(), now - then))
        });
        Counted {
            resent: self.resent - earlier.resent,
            wire_bytes: self.wire_bytes - earlier.wire_bytes,
            lookups_caused: self.lookups_caused - earlier.lookups_caused,
            lookups_answered: self.lookups_answered - earlier.lookups_answered,
            details: details.collect(),
        }
    }
}

// A note's first word is its kind (8 bits), a flow (24) and a number (32). The second is its time, unless its kind
// says that it has that of the note before.
const SAME_TIME: u64 = 0x80;
const SEND: u64 = 0;
const TRANSMIT: u64 = 1;
const RESEND: u64 = 2;
const DELIVER: u64 = 3;
const ACK: u64 = 4;
const REFUSE: u64 = 5;
const UNKNOWN: u64 = 6;
// For this, the flow is how many interfaces follow.
const PATH: u64 = 7;
// For these, the number is the length of the bytes that end the note.
const CROSSING: u64 = 8;
const JSON: u64 = 9;

/// The most flows that notes can name.
pub const MAX_FLOWS: usize = 1 << 24;

/// A message's size takes so many bits of the word that says how long ago it was due.
const SIZE_BITS: u32 = 25;

/// Notes that enter a queue together, as words. The frequent kinds take one or two; the rest are JSON.
#[derive(Default)]
pub struct Packed {
    words: Vec<u64>,
    latest: Nanos,
}

impl Packed {
    pub fn words(&self) -> &[u64] {
        &self.words
    }

    pub fn clear(&mut self) {
        self.words.clear();
    }

    #[inline(always)]
    fn put<const N: usize>(&mut self, t: Nanos, (kind, flow, number): Head, rest: [u64; N]) {
        let head = kind << 56 | u64::from(flow) << 32 | u64::from(number);
        if std::mem::replace(&mut self.latest, t) == t && !self.words.is_empty() {
            self.words.push(head | SAME_TIME << 56);
        } else {
            self.words.extend([head, t]);
        }
        self.words.extend(rest);
    }

    #[inline(always)]
    pub fn add(&mut self, t: Nanos, note: Note) {
        // The frequent kinds own nothing, which a call to drop one would have to find out.
        let note = ManuallyDrop::new(note);
        match *note {
            Note::Fact(Fact::Send { flow, seq, due, size })
                if t.wrapping_sub(due) >> (64 - SIZE_BITS) == 0 && size >> SIZE_BITS == 0 =>
            {
                self.put(t, (SEND, flow, seq), [(t - due) << SIZE_BITS | u64::from(size)])
            }
            Note::Fact(Fact::Transmit { flow, seq, path, lost: None }) => {
                self.put(t, (TRANSMIT, flow, seq), [path.into()])
            }
            Note::Fact(Fact::Transmit { flow, seq, path, lost: Some(lost) }) => {
                self.put(t, (RESEND, flow, seq), [path.into(), lost.t, lost.path.into()])
            }
            Note::Fact(Fact::Deliver { flow, seq, due, asked: None }) => {
                self.put(t, (DELIVER, flow, seq), [due])
            }
            Note::Fact(Fact::Ack { flow, seq }) => self.put(t, (ACK, flow, seq), []),
            Note::Fact(Fact::Refuse { flow, seq, due }) => self.put(t, (REFUSE, flow, seq), [due]),
            Note::Fact(Fact::Unknown { flow, seq, due }) => {
                self.put(t, (UNKNOWN, flow, seq), [due])
            }
            _ => self.add_rare(t, &ManuallyDrop::into_inner(note)),
        }
    }

    fn add_rare(&mut self, t: Nanos, note: &Note) {
        match *note {
            Note::Fact(Fact::Path { path, ref exits }) => {
                self.put(t, (PATH, exits.len() as u32, path), []);
                let ends = exits.iter().flat_map(|End(network, id)| [network.0, u64::from(*id)]);
                self.words.extend(ends);
            }
            Note::Packet { source, ref crossing } => {
                let Crossing { from, digest, ref header, returning, bad_hop } = **crossing;
                let flags =
                    u64::from(returning) << 16 | bad_hop.map_or(0, |hop| u64::from(hop) + 1) << 17;
                let rest = [from.0.0, u64::from(from.1) | flags, digest, source];
                self.put(t, (CROSSING, 0, header.len() as u32), rest);
                pack_bytes(header, &mut self.words);
            }
            _ => {
                let json = serde_json::to_vec(note).expect("notes are plain data");
                self.put(t, (JSON, 0, json.len() as u32), []);
                pack_bytes(&json, &mut self.words);
            }
        }
    }
}

/// A note's kind, flow and number.
type Head = (u64, u32, u32);

/// Whole notes, as they were packed.
#[derive(Clone)]
pub struct Notes<'a> {
    pub words: &'a [u64],
    /// The time of the note before them.
    pub latest: Nanos,
}

/// One of them.
#[derive(Clone, Copy)]
pub struct PackedNote<'a> {
    pub t: Nanos,
    head: Head,
    rest: &'a [u64],
}

impl<'a> Iterator for Notes<'a> {
    type Item = PackedNote<'a>;

    /// Leaves a last note that is not whole.
    #[inline(always)]
    fn next(&mut self) -> Option<PackedNote<'a>> {
        let mut words = self.words;
        let head = *words.split_off_first()?;
        let t = if head >> 56 & SAME_TIME == 0 { *words.split_off_first()? } else { self.latest };
        let (kind, flow, number) = (head >> 56 & !SAME_TIME, (head << 8 >> 40) as u32, head as u32);
        let len = match kind {
            ACK | SEND | TRANSMIT | DELIVER | REFUSE | UNKNOWN => usize::from(kind != ACK),
            RESEND => 3,
            PATH => 2 * flow as usize,
            CROSSING => 4 + (number as usize).div_ceil(8),
            _ => (number as usize).div_ceil(8),
        };
        let rest = words.split_off(..len)?;
        (self.words, self.latest) = (words, t);
        Some(PackedNote { t, head: (kind, flow, number), rest })
    }
}

impl PackedNote<'_> {
    /// If it is about a message: its flow, and whether it tells of an arrival.
    #[inline(always)]
    pub fn flow(self) -> Option<(u32, bool)> {
        let (kind, flow, _) = self.head;
        (kind <= UNKNOWN).then_some((flow, kind == DELIVER))
    }

    /// Hands `take` the fact of one of the four notes that each message has, and returns any other note.
    ///
    /// It is compiled once for each of the four, so whatever it asks about the fact's kind costs nothing.
    #[inline(always)]
    pub fn unpack(self, take: impl FnOnce(Fact)) -> Option<serde_json::Result<Note>> {
        let (kind, flow, seq) = self.head;
        match (kind, self.rest) {
            (SEND, &[word]) => {
                let size = (word % (1 << SIZE_BITS)) as u32;
                take(Fact::Send { flow, seq, due: self.t.wrapping_sub(word >> SIZE_BITS), size })
            }
            (TRANSMIT, &[path]) => {
                take(Fact::Transmit { flow, seq, path: path as u32, lost: None })
            }
            (DELIVER, &[due]) => take(Fact::Deliver { flow, seq, due, asked: None }),
            (ACK, _) => take(Fact::Ack { flow, seq }),
            _ => return Some(self.unpack_rare()),
        }
        None
    }

    fn unpack_rare(self) -> serde_json::Result<Note> {
        let (kind, flow, seq) = self.head;
        Ok(Note::Fact(match (kind, self.rest) {
            (RESEND, &[path, t, lost_on]) => {
                let lost = Some(Attempt { t, path: lost_on as u32 });
                Fact::Transmit { flow, seq, path: path as u32, lost }
            }
            (REFUSE, &[due]) => Fact::Refuse { flow, seq, due },
            (UNKNOWN, &[due]) => Fact::Unknown { flow, seq, due },
            (PATH, ends) => {
                let end = |&[network, id]: &[u64; 2]| End(Name(network), id as u16);
                Fact::Path { path: seq, exits: ends.as_chunks().0.iter().map(end).collect() }
            }
            (CROSSING, &[network, flags, digest, source, ref header @ ..]) => {
                let crossing = Box::new(Crossing {
                    from: End(Name(network), flags as u16),
                    digest,
                    header: unpack_bytes(header, seq as usize),
                    returning: flags >> 16 & 1 == 1,
                    bad_hop: (flags >> 17).checked_sub(1).map(|hop| hop as u8),
                });
                return Ok(Note::Packet { source, crossing });
            }
            (_, json) => return serde_json::from_slice(&unpack_bytes(json, seq as usize)),
        }))
    }

    #[cfg(test)]
    pub fn to_note(self) -> Note {
        let mut fact = None;
        let other = self.unpack(|it| fact = Some(it));
        other.map_or_else(|| Note::Fact(fact.unwrap()), Result::unwrap)
    }
}

fn pack_bytes(bytes: &[u8], words: &mut Vec<u64>) {
    words.extend(bytes.chunks(8).map(|chunk| {
        let mut word = [0; 8];
        word[..chunk.len()].copy_from_slice(chunk);
        u64::from_le_bytes(word)
    }));
}

fn unpack_bytes(words: &[u64], length: usize) -> Vec<u8> {
    let mut bytes: Vec<u8> = words.iter().flat_map(|word| word.to_le_bytes()).collect();
    bytes.truncate(length);
    bytes
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_packing_round_trips() {
        let (flow, seq) = (MAX_FLOWS as u32 - 1, u32::MAX - 1);
        let from = End(Name(u64::MAX), u16::MAX);
        let crossing =
            Crossing { from, digest: 5, header: vec![7; 13], returning: true, bad_hop: Some(0) };
        let packet = Note::Packet { source: 9, crossing: Box::new(crossing) };
        let facts = [
            Fact::Send { flow, seq, due: 1, size: 2 },
            Fact::Send { flow, seq, due: 0, size: u32::MAX },
            Fact::Send { flow, seq, due: 0, size: (1 << SIZE_BITS) - 1 },
            Fact::Send { flow, seq, due: 99, size: 2 },
            Fact::Transmit { flow, seq, path: 3, lost: None },
            Fact::Transmit { flow, seq, path: 3, lost: Some(Attempt { t: 4, path: 5 }) },
            Fact::Deliver { flow, seq, due: 6, asked: None },
            Fact::Deliver { flow, seq, due: 6, asked: Some(7) },
            Fact::Ack { flow, seq },
            Fact::Refuse { flow, seq, due: 8 },
            Fact::Unknown { flow, seq, due: 9 },
            Fact::Path { path: 0, exits: vec![from] },
        ];
        let notes = facts.map(Note::Fact).into_iter().chain([packet, Note::Done]);
        let notes = Vec::from_iter((6..).map(|it| it / 3).zip(notes));
        let mut packed = Packed::default();
        let written = format!("{notes:?}");
        notes.into_iter().for_each(|(t, note)| packed.add(t, note));
        let read = Notes { words: packed.words(), latest: 0 };
        let read = Vec::from_iter(read.map(|it| (it.t, it.to_note())));
        assert_eq!(format!("{read:?}"), written);
    }
}
