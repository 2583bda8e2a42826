//! One message, from submission to outcome.

use std::time::Duration;

use smallvec::SmallVec;
use tessa_clock::Mono;

use super::SessionKey;
use super::fate::Fate;
use crate::SharedPath;
use crate::engine::LEASE;
use crate::engine::channel::Content;
use crate::engine::sender::admission::{Piece, SMALL};
use crate::engine::sender::tuning::PROMISE;
use crate::ranges::Ranges;

/// What a message counts for besides its bytes: its state, here and in the queues.
const OVERHEAD: usize = 256;

pub struct Message {
    pub session: SessionKey,
    pub number: u32,
    pub content: Content,
    pub tag: u64,
    pub submitted: Mono,
    pub deadline: Mono,
    /// It is given up then, unless it is on its way.
    pub leave_by: Mono,
    pub is_protected: bool,
    pub yields: bool,
    pub leads: bool,
    fate: Fate,
    /// Its bytes up to here have left under this number, the first of them at `first_sent`.
    sent: u32,
    pub first_sent: Mono,
    pub arrived: Ranges,
    /// Once all of it has arrived: when to ask for the acknowledgement.
    pub ask_at: Mono,
    /// It is a call that has been acknowledged, and whose reply is missing.
    pub lacks_reply: bool,
    /// The peer had no room for it, so it waits until then.
    pub hold_until: Mono,
    pub resent: bool,
    pub paths: SmallVec<[SharedPath; 1]>,
}

/// What a message of `len` bytes counts for against the limits on memory.
pub fn charge(len: usize) -> usize {
    len + OVERHEAD
}

impl Message {
    /// One that has yet to join a session.
    pub fn new(
        content: Content,
        tag: u64,
        [submitted, deadline]: [Mono; 2],
        is_protected: bool,
    ) -> Message {
        Message {
            session: SessionKey::default(),
            number: 0,
            content,
            tag,
            submitted,
            deadline,
            leave_by: deadline,
            is_protected,
            yields: false,
            leads: false,
            fate: Fate::Unsent,
            sent: 0,
            first_sent: Mono::NEVER,
            arrived: Ranges::default(),
            ask_at: Mono::NEVER,
            lacks_reply: false,
            hold_until: Mono(0),
            resent: false,
            paths: SmallVec::new(),
        }
    }

    /// The same, for a new start: the peer does not have it, and never will under its old number.
    pub fn afresh(self) -> Message {
        assert!(!self.is_in_doubt(), "a message that may have arrived never gets a second number");
        let (resent, paths) = (self.resent || self.has_left(), self.paths);
        Message {
            resent,
            paths,
            leave_by: self.leave_by,
            yields: self.yields,
            leads: self.leads,
            ..Message::new(
                self.content,
                self.tag,
                [self.submitted, self.deadline],
                self.is_protected,
            )
        }
    }

    pub fn len(&self) -> u32 {
        self.content.len() as u32
    }

    pub fn is_large(&self) -> bool {
        self.content.len() > SMALL
    }

    /// Whether it keeps time for another receiver.
    pub fn has_reserve(&self) -> bool {
        self.leave_by < self.deadline
    }

    /// For how long after its last ack a peer is taken to be there. A message that has another
    /// receiver to go to waits only for a failover.
    pub fn lease(&self) -> Duration {
        if self.has_reserve() { PROMISE } else { LEASE }
    }

    /// When it is given up, as things stand, in a session that was last `acked` then.
    pub fn due(&self, acked: Mono) -> Mono {
        match self.fate {
            Fate::Unsent | Fate::Returned => self.leave_by,
            Fate::Partly => self.leave_by.max(acked + self.lease()).min(self.deadline),
            Fate::InDoubt => self.deadline,
        }
    }

    pub fn fate(&self) -> Fate {
        self.fate
    }

    pub fn has_left(&self) -> bool {
        self.fate != Fate::Unsent
    }

    /// Whether the peer may have all of it.
    pub fn is_in_doubt(&self) -> bool {
        self.fate == Fate::InDoubt
    }

    pub fn is_returned(&self) -> bool {
        self.fate == Fate::Returned
    }

    /// Takes the peer's authenticated word that it has not handed the message over, and never will.
    pub fn note_returned(&mut self) {
        if self.has_left() {
            self.fate = Fate::Returned;
        }
    }

    pub fn has_arrived(&self) -> bool {
        self.ask_at != Mono::NEVER
    }

    /// Whether `piece` is still worth sending.
    pub fn needs(&self, piece: &Piece) -> bool {
        if piece.is_liveness_probe {
            return !self.has_left();
        }
        let range = piece.offset..piece.offset + piece.len;
        piece.is_ask || !self.has_arrived() && (range.is_empty() || !self.arrived.covers(range))
    }

    /// Notes that `piece` takes `path`. Returns whether its bytes have left before.
    pub fn note_sent(&mut self, piece: &Piece, path: &SharedPath, now: Mono) -> bool {
        if piece.is_ask {
            return false;
        }
        let is_resend = self.has_left() && (piece.offset < self.sent || piece.len == 0);
        assert!(piece.offset <= self.sent, "new bytes leave in order");
        self.sent = self.sent.max(piece.offset + piece.len);
        self.fate = if self.sent == self.len() { Fate::InDoubt } else { Fate::Partly };
        self.first_sent = self.first_sent.min(now);
        self.resent |= is_resend;
        if !self.paths.iter().rev().any(|used| used == path) {
            self.paths.push(path.clone());
        }
        is_resend
    }

    /// Notes that `piece` has arrived. Returns whether that completes the message.
    pub fn note_arrived(&mut self, piece: &Piece, ask_at: Mono) -> bool {
        self.arrived.insert(piece.offset..piece.offset + piece.len);
        let completes = !self.has_arrived() && self.arrived.covers(0..self.len());
        if completes {
            self.ask_at = ask_at;
        }
        completes
    }
}
