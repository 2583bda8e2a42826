//! One incoming session: its clock, its way back, and the receipts that it owes.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use smallvec::SmallVec;
use tessa_clock::Mono;
use tessa_wire::{IsdAs, RawPath};

use super::Arrival;
use super::inbox::Inbox;
use crate::engine::outbox::{Outbox, Way};
use crate::packet::{Chunk, Kind, Note, Prefix, Receipt, Verdict};
use crate::session::{Authority, Keys, millis};
use crate::{Address, EndpointId, Networks};

/// The paths whose networks a session remembers. A sender leaves them out on one path only, and its
/// packets there are seldom overtaken by more than a cover's worth of others.
const KNOWN_PATHS: usize = 8;
/// The most verdicts in a goodbye. A sender that misses one asks.
const GOODBYE_NOTES: usize = 4 * Note::PER_PACKET;

pub(super) struct Incoming {
    pub from: Address,
    pub to: EndpointId,
    pub keys: Keys,
    pub authority: Arc<Authority>,
    /// The answer to its hello, until the sender has proved its key.
    pub welcome: Option<Box<[u8]>>,
    pub inbox: Inbox,
    /// It takes no more messages, and only answers for those that it has taken.
    pub is_closed: bool,
    /// When its latest packet arrived.
    pub heard: Mono,
    /// When its clock showed 0.
    born: Mono,
    /// The way back, the bytes of the path that it reverses, and that path's networks if known.
    back: (RawPath, SocketAddr),
    came_by: Vec<u8>,
    pub networks: Networks,
    earlier: Vec<(Vec<u8>, Networks)>,
    notes: SmallVec<[Note; 2]>,
    receipts_sent: u32,
}

impl Incoming {
    pub fn new(
        (from, to): (Address, EndpointId),
        (keys, authority): (Keys, Arc<Authority>),
        welcome: Vec<u8>,
        back: (RawPath, SocketAddr),
        now: Mono,
    ) -> Incoming {
        Incoming {
            from,
            to,
            keys,
            authority,
            welcome: Some(welcome.into()),
            inbox: Inbox::default(),
            is_closed: false,
            heard: now,
            born: now,
            back,
            came_by: Vec::new(),
            networks: Networks::new(),
            earlier: Vec::new(),
            notes: SmallVec::new(),
            receipts_sent: 0,
        }
    }

    /// Starts loading what its next packet will need.
    pub fn prefetch(&self) {
        tessa_underlay::prefetch(&self.came_by[..]);
        tessa_underlay::prefetch(self.back.0.as_bytes());
    }

    /// The last moment at which the message of `chunk` may be handed over.
    pub fn limit(&self, chunk: &Chunk<'_>) -> Mono {
        self.born + Duration::from_millis(chunk.expires_ms.into())
    }

    /// Turns to the path that a genuine packet came by. What is owed on another goes out first.
    pub fn follow(&mut self, it: &Arrival, out: &mut Outbox, now: Mono) -> Option<()> {
        let path = it.packet.path_bytes();
        if self.came_by != path || self.back.1 != it.via {
            let back = it.packet.reply_path().ok()?;
            self.answer(it.prefix.session, out, now);
            self.back = (back, it.via);
            let left = std::mem::replace(&mut self.came_by, path.to_vec());
            if !self.networks.is_empty() {
                self.earlier.insert(0, (left, std::mem::take(&mut self.networks)));
            }
            if let Some(place) = self.earlier.iter().position(|(known, _)| known == path) {
                self.networks = self.earlier.remove(place).1;
            }
            self.earlier.truncate(KNOWN_PATHS);
        }
        self.heard = now;
        Some(())
    }

    /// Takes the networks that `chunk` names. Returns whether those of its path are known.
    pub fn learn_networks(&mut self, chunk: &Chunk<'_>) -> bool {
        if !chunk.networks.is_empty() {
            let named = chunk.networks.iter().map(|&bytes| IsdAs(u64::from_be_bytes(bytes)));
            self.networks = named.collect();
        }
        !self.networks.is_empty()
    }

    pub fn owes_receipt(&self) -> bool {
        !self.notes.is_empty()
    }

    pub fn note(&mut self, verdict: Verdict, number: u32) {
        let continues = |note: &&mut Note| {
            note.verdict == verdict && note.numbers().end == number && note.count < u16::MAX
        };
        match self.notes.iter_mut().rev().take(2).find(continues) {
            Some(note) => note.count += 1,
            None => self.notes.push(Note { verdict, first: number, count: 1 }),
        }
    }

    /// Notes all that it knows, so that its sender needs no further answer from this host.
    pub fn note_goodbye(&mut self) {
        assert!(self.is_closed, "only a closed session returns what it has not seen");
        let notes = self.inbox.verdicts().map(|(verdict, run)| Note {
            verdict,
            first: run.start,
            count: run.len().try_into().unwrap_or(u16::MAX),
        });
        self.notes.extend(notes.take(GOODBYE_NOTES));
        self.notes.push(Note { verdict: Verdict::Closed, first: self.inbox.next(), count: 0 });
    }

    /// Sends the notes that have gathered.
    pub fn answer(&mut self, id: u64, out: &mut Outbox, now: Mono) {
        let way = Way { dst: self.from.socket(), path: &self.back.0, next_hop: self.back.1 };
        for notes in self.notes.chunks(Note::PER_PACKET) {
            // Numbers are nonces: a session that has used them all falls silent.
            let Some(number) = self.receipts_sent.checked_add(1) else { break };
            self.receipts_sent = number;
            let receipt = Receipt {
                renew: self.is_closed || self.inbox.is_crowded(),
                clock_ms: millis(now - self.born),
                held: now - self.heard,
                below: self.inbox.floor(),
                notes: &[],
            };
            let prefix = Prefix { kind: Kind::Receipt, session: id, number };
            out.send(way, prefix, Some(&self.keys.sealing), |out| {
                receipt.write(out);
                notes.iter().for_each(|note| note.write(out));
            });
        }
        self.notes.clear();
    }
}
