//! What has become of each message of one session, so that none gets through twice.

use std::collections::BTreeMap;
use std::ops::Range;

use crate::packet::Verdict;
use crate::ranges::Ranges;

/// At so many entries in a session's record, each a gap or a failed message, its sender is asked
/// for a new session. At twice that only gaps are filled, and at four times nothing finds room.
const CROWDED: usize = 32_768;

/// Its size follows the number of gaps, and not the distance from the oldest open message.
#[derive(Default)]
pub(super) struct Inbox {
    /// Messages below this are acknowledged, or their sender has finished with them. None of them
    /// is ever delivered again, which is what defeats replays.
    floor: u32,
    /// The messages that can no longer be delivered, since they were or have been returned.
    seen: Ranges,
    acknowledged: Ranges,
    /// Those that have ended in another way.
    failed: BTreeMap<u32, Verdict>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum State {
    Awaited,
    /// The application has yet to answer, or the sender has no need of a note.
    Seen,
    Ended(Verdict),
}

impl Inbox {
    /// Takes the sender's word that it has finished with all below `floor`.
    pub fn raise_floor(&mut self, floor: u32) {
        self.floor = self.floor.max(floor);
        self.acknowledged.forget_below(self.floor);
        if let Some(run) = self.acknowledged.as_slice().first().filter(|it| it.start <= self.floor)
        {
            self.floor = run.end;
            self.acknowledged.forget_below(self.floor);
        }
        self.seen.forget_below(self.floor);
        while let Some(first) = self.failed.first_entry().filter(|it| *it.key() < self.floor) {
            first.remove();
        }
    }

    /// Every message below this that the sender still waits for is acknowledged.
    pub fn floor(&self) -> u32 {
        self.floor
    }

    pub fn state(&self, message: u32) -> State {
        if message < self.floor {
            State::Seen
        } else if !self.seen.contains(message) {
            State::Awaited
        } else if self.acknowledged.contains(message) {
            State::Ended(Verdict::Acknowledged)
        } else {
            self.failed.get(&message).map_or(State::Seen, |&verdict| State::Ended(verdict))
        }
    }

    /// Whether a message is acknowledged, unless its sender has finished with it.
    pub fn may_be_acknowledged(&self, message: u32) -> bool {
        message < self.floor || self.acknowledged.contains(message)
    }

    /// Must precede a message's delivery, or its return.
    pub fn see(&mut self, message: u32) {
        assert_eq!(self.state(message), State::Awaited, "a message gets through once");
        self.seen.insert(message..message + 1);
    }

    /// Records the end of a message that was seen. Returns whether its sender still waits for it.
    #[inline]
    pub fn end(&mut self, message: u32, verdict: Verdict) -> bool {
        let is_in_turn = message == self.floor && verdict == Verdict::Acknowledged;
        if is_in_turn && self.acknowledged.pieces() + self.failed.len() == 0 {
            let was_seen = self.seen.contains(message);
            self.floor += u32::from(was_seen);
            self.seen.forget_below(self.floor);
            return was_seen;
        }
        self.end_out_of_turn(message, verdict)
    }

    fn end_out_of_turn(&mut self, message: u32, verdict: Verdict) -> bool {
        if message < self.floor || self.state(message) != State::Seen {
            return false;
        }
        if verdict == Verdict::Acknowledged {
            self.acknowledged.insert(message..message + 1);
            self.raise_floor(0);
        } else {
            self.failed.insert(message, verdict);
        }
        true
    }

    /// One more than the highest message that was seen.
    pub fn next(&self) -> u32 {
        self.seen.as_slice().last().map_or(self.floor, |last| last.end)
    }

    /// The verdicts that its application has given, or that it has given for it.
    pub fn ended(&self) -> impl Iterator<Item = (Verdict, Range<u32>)> {
        let acknowledged = self.acknowledged.as_slice().iter();
        (acknowledged.map(|run| (Verdict::Acknowledged, run.clone())))
            .chain(self.failed.iter().map(|(&message, &verdict)| (verdict, message..message + 1)))
    }

    /// The verdicts on all from the floor to the next, given that no more will be taken.
    pub fn verdicts(&self) -> impl Iterator<Item = (Verdict, Range<u32>)> {
        let mut ended = self.ended().map(|it| it.1);
        assert!(ended.all(|run| self.seen.covers(run)), "a gap holds no message that has ended");
        let seen = self.seen.as_slice().iter();
        let starts = std::iter::once(self.floor).chain(seen.clone().map(|run| run.end));
        let gaps = starts.zip(seen).map(|(start, run)| (Verdict::Returned, start..run.start));
        self.ended().chain(gaps.filter(|(_, gap)| !gap.is_empty()))
    }

    fn entries(&self) -> usize {
        self.seen.pieces() + self.acknowledged.pieces() + self.failed.len()
    }

    pub fn is_crowded(&self) -> bool {
        self.entries() >= CROWDED
    }

    pub fn has_room_for(&self, message: u32) -> bool {
        self.entries() < CROWDED * if message < self.next() { 4 } else { 2 }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        /// Whatever sender and application do, no message is awaited twice, and none counts as
        /// acknowledged that was not.
        #[test]
        fn agrees_with_a_list(steps in prop::collection::vec((0..4u8, 0..24u32), 0..200)) {
            let (mut inbox, mut states, mut floor) = (Inbox::default(), [State::Awaited; 24], 0);
            for (step, message) in steps {
                let state = &mut states[message as usize];
                let verdict = if step == 1 { Verdict::Returned } else { Verdict::Acknowledged };
                if step == 0 && inbox.state(message) == State::Awaited {
                    prop_assert_eq!(std::mem::replace(state, State::Seen), State::Awaited);
                    inbox.see(message);
                } else if step == 3 {
                    floor = floor.max(message / 2);
                    inbox.raise_floor(message / 2);
                } else if step > 0 && inbox.end(message, verdict) {
                    prop_assert_eq!(std::mem::replace(state, State::Ended(verdict)), State::Seen);
                }
                for (message, &state) in (0..).zip(&states).skip(floor as usize) {
                    let is_below = message < inbox.floor();
                    let acknowledged = State::Ended(Verdict::Acknowledged);
                    prop_assert_eq!(state, if is_below { acknowledged } else { inbox.state(message) });
                }
                for (verdict, message) in inbox.verdicts().flat_map(|(it, run)| run.map(move |n| (it, n))) {
                    let state = states[message as usize];
                    let is_gap = state == State::Awaited && verdict == Verdict::Returned;
                    prop_assert!(is_gap || state == State::Ended(verdict));
                }
            }
        }
    }

    #[test]
    fn one_open_message_does_not_make_the_record_grow() {
        let mut inbox = Inbox::default();
        for message in 1..1_000_000 {
            inbox.see(message);
            assert!(inbox.end(message, Verdict::Acknowledged));
        }
        assert_eq!((inbox.state(0), inbox.entries()), (State::Awaited, 2));
    }
}
