//! A message's bytes, which the receiver works out again and compares. Its words step on from a random one, by a
//! random and odd amount, so no two are alike, and several are worked out at once.
//!
//! The first bytes hold the message's number and due time, masked. A message too short for that is
//! *unnumbered*: its contents depend on its flow alone.

use std::collections::VecDeque;

use bytes::{Bytes, BytesMut};
use tessa_check::history::Nanos;
use tessa_check::mix;
use tessa_underlay::prefetch;

use super::schedule::{Due, Schedule};

/// The shortest numbered message: number, due time, and four bytes that depend on both.
pub const HEADER: u32 = crate::scenario::NUMBERED_FROM;
/// Holds some 25 messages of the peak's sizes, so one that stays unsettled keeps little else.
const BLOCK: usize = 16 << 10;
/// The most blocks that wait to be used again.
const KEPT: usize = 256;
/// So much room is kept loaded ahead of the next. Making a message takes less time than one load.
const AHEAD: usize = 3 << 10;

/// What arrived.
#[derive(Debug, PartialEq, Eq)]
pub enum Arrival {
    /// This message, intact.
    Numbered(Due),
    /// One of the flow's short messages, intact.
    Unnumbered,
    /// Something that the flow never sent.
    Damaged,
}

/// The memory that messages are cut from. By the time that one is settled its memory is cold, and freeing each by
/// itself would wait for that.
#[derive(Default)]
pub struct Blocks {
    present: BytesMut,
    /// The oldest first. Each is used again once all its messages have been dropped.
    used: VecDeque<BytesMut>,
}

impl Blocks {
    #[cold]
    fn turn(&mut self, room: usize) {
        let room = room.max(BLOCK);
        let next = self.used.pop_front_if(|it| it.try_reclaim(room));
        if next.is_none() && self.used.len() >= KEPT {
            // It is left to its messages.
            self.used.pop_front();
        }
        let next = next.unwrap_or_else(|| BytesMut::with_capacity(room));
        self.used.push_back(std::mem::replace(&mut self.present, next));
        prefetch(&self.present.spare_capacity_mut()[..AHEAD]);
    }
}

/// The message of `size` bytes.
#[inline]
pub fn make(schedule: &Schedule, flow: u32, due: Due, size: u32, blocks: &mut Blocks) -> Bytes {
    let room = size.next_multiple_of(8) as usize;
    if blocks.present.capacity() < room {
        blocks.turn(room);
    }
    let block = &mut blocks.present;
    let later = block.spare_capacity_mut().get(AHEAD..).unwrap_or_default();
    prefetch(&later[..later.len().min(room).min(BLOCK)]);
    block.resize(room, 0);
    let contents = Contents::new(schedule, flow, Some(due).filter(|_| size >= HEADER));
    if let Some((head, rest)) = block.as_chunks_mut().0.split_first_mut() {
        *head = contents.head.to_le_bytes();
        let mut next = contents.second;
        for word in rest {
            (*word, next) = (next.to_le_bytes(), next.wrapping_add(contents.step));
        }
    }
    let mut body = block.split();
    body.truncate(size as usize);
    body.freeze()
}

/// A message's first two words, and what each further one adds.
struct Contents {
    head: u64,
    second: u64,
    step: u64,
}

impl Contents {
    #[inline]
    fn new(schedule: &Schedule, flow: u32, due: Option<Due>) -> Contents {
        let label =
            due.map_or(0, |due| u64::from(due.seq) << 32 | u64::from((due.after / 1000) as u32));
        let key = schedule.key(flow);
        Contents { head: label ^ key, second: mix(key, label), step: mix(!key, label) | 1 }
    }

    #[inline]
    fn are(&self, body: &[u8]) -> bool {
        let Some((head, rest)) = body.split_first_chunk() else {
            return self.head.to_le_bytes().starts_with(body);
        };
        let (words, tail) = rest.as_chunks();
        let (mut wrong, mut next) = (u64::from_le_bytes(*head) ^ self.head, self.second);
        for word in words {
            (wrong, next) =
                (wrong | u64::from_le_bytes(*word) ^ next, next.wrapping_add(self.step));
        }
        wrong == 0 && next.to_le_bytes().starts_with(tail)
    }
}

/// Checks a message that arrived `after` time 0.
pub fn check(schedule: &Schedule, flow: u32, after: Nanos, body: &[u8]) -> Arrival {
    let head = body.first_chunk().filter(|_| body.len() >= HEADER as usize);
    let due = head.map(|head| {
        let label = u64::from_le_bytes(*head) ^ schedule.key(flow);
        // The label's microseconds wrap after 71 minutes, so take the nearest time that fits.
        let now_us = after / 1000;
        let due_us = now_us
            .saturating_add_signed((label as u32).wrapping_sub(now_us as u32).cast_signed().into());
        Due { seq: (label >> 32) as u32, after: due_us * 1000 }
    });
    let fits = match due {
        Some(due) => schedule.size(flow, due.seq) as usize == body.len(),
        None => schedule.has_size(flow, body.len() as u32),
    };
    if !fits {
        return Arrival::Damaged;
    }
    match due {
        _ if !Contents::new(schedule, flow, due).are(body) => Arrival::Damaged,
        Some(due) => Arrival::Numbered(due),
        None => Arrival::Unnumbered,
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Scenario;

    #[test]
    fn any_changed_missing_or_misdirected_byte_is_noticed() {
        let mut scenario = Scenario::idle(Scenario::built_in().topology);
        let due = Due { seq: 7, after: 5_000_000_123_000 };
        for size in [1, 8, 11, 12, 256, 259] {
            scenario.load.sizes = vec![(size, 1.0)];
            let schedule = Schedule::new(&scenario, []);
            let body = make(&schedule, 1, due, size, &mut Blocks::default());
            let check = |flow, body: &[u8]| check(&schedule, flow, due.after + 80_000_000, body);
            let intact = if size < HEADER { Arrival::Unnumbered } else { Arrival::Numbered(due) };
            assert_eq!((body.len(), check(1, &body)), (size as usize, intact));
            assert_eq!(check(2, &body), Arrival::Damaged);
            assert_eq!(check(1, &body[..body.len() - 1]), Arrival::Damaged);
            for at in (8..body.len()).step_by(8) {
                let shifted = [&body[at..], &body[..at]].concat();
                assert_eq!(check(1, &shifted), Arrival::Damaged);
                let shifted = [&body[..at], &body[at - 8..body.len() - 8]].concat();
                assert_eq!(check(1, &shifted), Arrival::Damaged);
            }
            for at in 0..body.len() {
                let mut damaged = body.to_vec();
                damaged[at] ^= 1;
                assert_eq!(check(1, &damaged), Arrival::Damaged);
            }
        }
    }
}
