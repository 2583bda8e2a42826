//! Gives numbers to arrived messages that are too short to carry theirs.
//!
//! Such messages of one flow and size are all alike, so each arrival is taken for the oldest that
//! is still on its way. A wrong guess can only lengthen a delay, and the checker compares counts.

use std::collections::{HashMap, VecDeque};

use tessa_check::history::{Nanos, SECOND};

use super::content::HEADER;
use super::schedule::{Cursor, Due, Schedule};

/// For each flow: its place in the schedule, and the short messages before it that have not come.
#[derive(Default)]
pub struct Unnumbered(HashMap<u32, (Cursor, VecDeque<Due>)>);

/// No message arrives later than this after it was due.
const LATEST: Nanos = 15 * SECOND;
/// Nor earlier than this before, by the clock of another machine.
const EARLIEST: Nanos = 2 * SECOND;

impl Unnumbered {
    /// The message that arrived `after` time 0; `None` if none such was on its way.
    /// `start` is the flow's start, and `failed` tells messages that their sender gave up.
    pub fn identify(
        &mut self,
        schedule: &Schedule,
        (flow, start): (u32, Cursor),
        size: u32,
        after: Nanos,
        failed: impl Fn(u32) -> bool,
    ) -> Option<Due> {
        let (cursor, waiting) = self.0.entry(flow).or_insert((start, VecDeque::new()));
        let mut ahead = *cursor;
        while let Some(due) = schedule.next(&mut ahead).filter(|due| due.after <= after + EARLIEST)
        {
            *cursor = ahead;
            waiting.extend(Some(due).filter(|due| schedule.size(flow, due.seq) < HEADER));
        }
        while waiting.pop_front_if(|due| due.after + LATEST < after).is_some() {}
        let fits = |due: &Due| schedule.size(flow, due.seq) == size;
        let wanted = |due: &Due| fits(due) && due.after <= after && !failed(due.seq);
        waiting.remove(waiting.iter().position(wanted).or_else(|| waiting.iter().position(fits))?)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Scenario;

    #[test]
    fn arrivals_are_matched_in_order_and_a_surplus_is_noticed() {
        let mut scenario = Scenario::built_in();
        (scenario.duration_s, scenario.load.sizes) = (1.0, vec![(0, 1.0)]);
        let schedule = Schedule::new(&scenario, []);
        let (start, mut unnumbered) = (schedule.cursor(0, 20.0, false), Unnumbered::default());
        let mut all = start;
        while schedule.next(&mut all).is_some() {}
        let arrive = || unnumbered.identify(&schedule, (0, start), 0, SECOND, |seq| seq == 1);
        let numbers: Vec<_> = std::iter::from_fn(arrive).map(|due| due.seq).collect();
        assert_eq!(numbers, [0].into_iter().chain(2..all.count).chain([1]).collect::<Vec<_>>());
    }
}
