//! Puts one session's messages together, and lets each through once.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;

use crate::engine::{MAX_OPEN_MESSAGES, MAX_SESSION_BYTES};
use crate::packet::Chunk;
use crate::ranges::Ranges;

/// The most bytes that one endpoint holds of messages that its application has not acknowledged,
/// whole or not. Past it, senders are told that there is no room, and try again.
const MAX_INBOX_BYTES: usize = 2 * MAX_SESSION_BYTES;
/// The most separate ranges of one unfinished message.
const MAX_PIECES: usize = 8192;

/// What a message of `len` bytes counts for in an inbox.
pub(crate) fn charge(len: u32) -> usize {
    len as usize + 256
}

#[derive(Default)]
pub(super) struct Inbox {
    /// Messages below this are acknowledged, or their sender has finished with them. None of them
    /// is ever delivered again, which is what defeats replays.
    floor: u32,
    /// The state of each message from `floor` on.
    states: VecDeque<State>,
    unfinished: BTreeMap<u32, Unfinished>,
    unfinished_bytes: usize,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum State {
    Awaited,
    Delivered,
    Acknowledged,
}

struct Unfinished {
    body: Vec<u8>,
    arrived: Ranges,
}

/// What became of a chunk.
#[derive(Debug, PartialEq, Eq)]
pub(super) enum Taken {
    Part,
    Whole(Bytes),
    Duplicate { acknowledged: bool },
    NoRoom,
}

impl Inbox {
    /// Starts loading the state of the next message.
    pub fn prefetch(&self) {
        tessa_underlay::prefetch_at(self.states.as_slices().0.as_ptr());
    }

    /// Takes an authenticated chunk. `held` counts the bytes in its endpoint's inbox.
    pub fn take(&mut self, chunk: Chunk<'_>, held: &mut usize) -> Taken {
        if chunk.floor > self.floor {
            self.states.drain(..self.states.len().min((chunk.floor - self.floor) as usize));
            self.floor = chunk.floor;
            self.drop_unfinished(chunk.floor, held);
            self.advance();
        }
        // Each receipt says how far the floor has come, which acknowledges all below it.
        let Some(place) = chunk.message.checked_sub(self.floor).map(|place| place as usize) else {
            return Taken::Duplicate { acknowledged: false };
        };
        if place >= MAX_OPEN_MESSAGES || chunk.message == u32::MAX {
            return Taken::NoRoom;
        }
        if self.states.len() <= place {
            self.states.resize(place + 1, State::Awaited);
        }
        if self.states[place] != State::Awaited {
            return Taken::Duplicate { acknowledged: self.states[place] == State::Acknowledged };
        }
        let taken = self.assemble(chunk, held);
        if matches!(taken, Taken::Whole(_)) {
            self.states[place] = State::Delivered;
        }
        taken
    }

    fn assemble(&mut self, chunk: Chunk<'_>, held: &mut usize) -> Taken {
        let total = chunk.total as usize;
        // The sender asks about a message that it believes has arrived, and that is not here.
        if chunk.bytes.is_empty() && total > 0 {
            return Taken::NoRoom;
        }
        if !self.unfinished.contains_key(&chunk.message) {
            let is_whole = chunk.bytes.len() == total;
            if *held + charge(chunk.total) > MAX_INBOX_BYTES
                || !is_whole && self.unfinished_bytes + total > MAX_SESSION_BYTES
            {
                return Taken::NoRoom;
            }
            *held += charge(chunk.total);
            if is_whole {
                return Taken::Whole(Bytes::copy_from_slice(chunk.bytes));
            }
            self.unfinished_bytes += total;
        }
        let new = || Unfinished { body: vec![0; total], arrived: Ranges::default() };
        let message = self.unfinished.entry(chunk.message).or_insert_with(new);
        let range = chunk.offset..chunk.offset + chunk.bytes.len() as u32;
        let is_scattered = message.arrived.pieces() >= MAX_PIECES
            && !message.arrived.covers(range.start.saturating_sub(1)..range.start);
        if message.body.len() != total || is_scattered {
            return Taken::NoRoom;
        }
        message.body[range.start as usize..range.end as usize].copy_from_slice(chunk.bytes);
        message.arrived.insert(range);
        if !message.arrived.covers(0..chunk.total) {
            return Taken::Part;
        }
        let body = std::mem::take(&mut message.body);
        self.unfinished.remove(&chunk.message);
        self.unfinished_bytes -= total;
        Taken::Whole(body.into())
    }

    /// Marks a delivered message. Returns whether its sender is still waiting to hear.
    pub fn acknowledge(&mut self, message: u32) -> bool {
        let state = message.checked_sub(self.floor).and_then(|at| self.states.get_mut(at as usize));
        let Some(state @ State::Delivered) = state else { return false };
        *state = State::Acknowledged;
        self.advance();
        true
    }

    /// Every message below this that the sender still waits for is acknowledged.
    pub fn acknowledged_below(&self) -> u32 {
        self.floor
    }

    fn advance(&mut self) {
        while self.states.pop_front_if(|state| *state == State::Acknowledged).is_some() {
            self.floor += 1;
        }
    }

    pub fn drop_unfinished(&mut self, below: u32, held: &mut usize) {
        while let Some(first) = self.unfinished.first_entry().filter(|first| *first.key() < below) {
            let len = first.remove().body.len();
            self.unfinished_bytes -= len;
            *held = held.saturating_sub(charge(len as u32));
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        /// Even a sender that breaks every rule gets no message through twice, and leaves the
        /// inbox's account straight.
        #[test]
        fn no_message_is_delivered_twice(
            chunks in prop::collection::vec((0..8u32, 0..4u32, 0..4u32, 0..4u32, 0..4u32), 0..200),
        ) {
            let (mut inbox, mut held, mut delivered) = (Inbox::default(), 0, Vec::new());
            for (message, floor, offset, len, rest) in chunks {
                let bytes = &[7; 4][..len as usize];
                let chunk = Chunk { message, floor, total: offset + len + rest, offset, bytes };
                if let Taken::Whole(body) = inbox.take(chunk, &mut held) {
                    prop_assert!(!delivered.contains(&message));
                    prop_assert_eq!(&body[..], &vec![7; chunk.total as usize][..]);
                    delivered.push(message);
                    prop_assert!(inbox.acknowledge(message));
                    held -= charge(chunk.total);
                }
            }
            inbox.drop_unfinished(u32::MAX, &mut held);
            prop_assert_eq!((held, inbox.unfinished_bytes), (0, 0));
        }
    }
}
