//! The order in which a host's messages fall due.

use std::cmp::Reverse;

use tessa_check::history::{Nanos, SECOND};

use crate::load::schedule::{Cursor, Due, Schedule};

/// How far ahead one pass over the flows works. Passing over them all in order costs less than
/// fetching each from memory when its message is due.
const STRETCH: Nanos = SECOND / 8;
const _: () = assert!(STRETCH < 1 << 32);

/// The messages of many flows, merged by time.
pub struct Agenda<'a> {
    schedule: &'a Schedule,
    /// Each flow's first message that is not in `soon`, and its place in the schedule.
    flows: Vec<(Option<Due>, Cursor)>,
    /// The earliest last: each one's time `since` above its number, and its flow's index. Empty only when no message
    /// is left.
    soon: Vec<(u64, usize)>,
    since: Nanos,
}

impl<'a> Agenda<'a> {
    /// Each of `flows` goes on with the message given.
    pub fn new(schedule: &'a Schedule, flows: Vec<(Option<Due>, Cursor)>) -> Agenda<'a> {
        let mut agenda = Agenda { schedule, flows, soon: Vec::new(), since: 0 };
        agenda.refill();
        agenda
    }

    /// When the next message is due, from time 0.
    pub fn next_after(&self) -> Option<Nanos> {
        self.soon.last().map(|(order, _)| self.since + (order >> 32))
    }

    /// The next message and its flow's index, if it is due by `after`.
    #[inline]
    pub fn take_due(&mut self, after: Nanos) -> Option<(Due, usize)> {
        let after = self.next_after().filter(|due| *due <= after)?;
        let (order, place) = self.soon.pop()?;
        if self.soon.is_empty() {
            self.refill();
        }
        Some((Due { seq: order as u32, after }, place))
    }

    /// The flow of the message that comes after `skipped` others, if that is worked out yet.
    pub fn upcoming(&self, skipped: usize) -> Option<usize> {
        self.soon.iter().nth_back(skipped).map(|(_, place)| *place)
    }

    fn refill(&mut self) {
        let firsts = self.flows.iter().filter_map(|(next, _)| next.map(|due| due.after));
        let Some(since) = firsts.min() else { return };
        self.since = since;
        for (place, (next, cursor)) in self.flows.iter_mut().enumerate() {
            while let Some(due) = next.filter(|due| due.after < since + STRETCH) {
                self.soon.push(((due.after - since) << 32 | u64::from(due.seq), place));
                *next = self.schedule.next(cursor);
            }
        }
        self.soon.sort_unstable_by_key(|(order, _)| Reverse(*order));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Scenario;

    #[test]
    fn every_message_of_every_flow_comes_once_and_in_order() {
        let schedule = Schedule::new(&Scenario::built_in(), []);
        let cursors =
            [0.0, 0.5, 40.0, 30_000.0].map(|rate| schedule.cursor(rate as u32, rate, true));
        let flows = cursors.map(|mut cursor| (schedule.next(&mut cursor), cursor));
        let mut agenda = Agenda::new(&schedule, flows.to_vec());
        assert_eq!(agenda.take_due(agenda.next_after().unwrap() - 1), None);

        let all: Vec<_> = std::iter::from_fn(|| agenda.take_due(Nanos::MAX)).collect();
        assert!(all.is_sorted_by_key(|(due, _)| due.after));
        for (place, mut cursor) in cursors.into_iter().enumerate() {
            let taken = all.iter().filter(|(_, at)| *at == place).map(|(due, _)| *due);
            assert!(taken.eq(std::iter::from_fn(|| schedule.next(&mut cursor))));
        }
    }
}
