//! The order in which a host's messages fall due.

use std::cmp::Reverse;

use tessa_check::history::{Nanos, SECOND};

use crate::load::schedule::{Cursor, Due, Schedule};

/// How far ahead one pass over the flows works. Passing over them all in order costs less than
/// fetching each from memory when its message is due.
const STRETCH: Nanos = SECOND / 8;

/// The messages of many flows, merged by time.
pub struct Agenda<'a> {
    schedule: &'a Schedule,
    /// Each flow's first message that is not in `soon`, and its place in the schedule.
    flows: Vec<(Option<Due>, Cursor)>,
    /// With each flow's index, the earliest last. Empty only when no message is left.
    soon: Vec<(Due, usize)>,
}

impl<'a> Agenda<'a> {
    /// Each of `flows` goes on with the message given.
    pub fn new(schedule: &'a Schedule, flows: Vec<(Option<Due>, Cursor)>) -> Agenda<'a> {
        let mut agenda = Agenda { schedule, flows, soon: Vec::new() };
        agenda.refill();
        agenda
    }

    /// When the next message is due, from time 0.
    pub fn next_after(&self) -> Option<Nanos> {
        self.soon.last().map(|(due, _)| due.after)
    }

    /// The next message and its flow's index, if it is due by `after`.
    pub fn take_due(&mut self, after: Nanos) -> Option<(Due, usize)> {
        let next = self.soon.pop_if(|(due, _)| due.after <= after)?;
        if self.soon.is_empty() {
            self.refill();
        }
        Some(next)
    }

    /// The flow of the message that comes after `skipped` others, if that is worked out yet.
    pub fn upcoming(&self, skipped: usize) -> Option<usize> {
        self.soon.iter().nth_back(skipped).map(|(_, place)| *place)
    }

    fn refill(&mut self) {
        let firsts = self.flows.iter().filter_map(|(next, _)| next.map(|due| due.after));
        let Some(until) = firsts.min().map(|first| first + STRETCH) else { return };
        for (place, (next, cursor)) in self.flows.iter_mut().enumerate() {
            while let Some(due) = next.filter(|due| due.after < until) {
                self.soon.push((due, place));
                *next = self.schedule.next(cursor);
            }
        }
        self.soon.sort_unstable_by_key(|(due, _)| Reverse((due.after, due.seq)));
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
