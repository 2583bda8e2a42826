//! Promise 4, around faults from outside: the messages that were late or failed.
//!
//! Nobody knows of such a fault beforehand, so no window is open for it. Only a late or failed
//! message can break the promise, and those are kept until the history has told of every fault
//! that they may be near.

use std::collections::{BTreeMap, VecDeque};

use super::failover::Window;
use super::windows::{Seen, window_of};
use super::world::World;
use crate::history::{Nanos, SECOND};

#[derive(Default)]
pub(super) struct Setbacks {
    /// Each with when it was noted, when its message was due, and its flow.
    recent: VecDeque<(Nanos, Nanos, u32, Seen)>,
    /// By the fault's position among those played, and by flow.
    near: BTreeMap<usize, Vec<Seen>>,
}

/// A window begins 1 s before its fault, whose line may be out of order by a moment.
const TOLD_WITHIN: Nanos = 4 * SECOND;

impl Setbacks {
    /// Message `seq` of `flow` arrived after this `delay`, or failed.
    pub fn note(&mut self, t: Nanos, flow: u32, seq: u32, due: Nanos, delay: Option<Nanos>) {
        let sent = if delay.is_some() { 0..0 } else { seq..seq.saturating_add(1) };
        let worst_us = delay.map_or(0, Seen::micros);
        self.recent.push_back((t, due, flow, Seen { sent, worst_us }));
    }

    /// Gives each setback that is old enough by `now` to the link faults from outside that it is near.
    pub fn sort(&mut self, now: Nanos, world: &World) {
        let faults = world.faults.iter().enumerate();
        let outside = faults.filter(|(_, it)| it.is_outside && !it.event.links.is_empty());
        let windows = Vec::from_iter(outside.map(|(at, it)| (at, window_of(it.during.start))));
        while let Some((_, due, flow, seen)) =
            self.recent.pop_front_if(|(t, ..)| *t + TOLD_WITHIN <= now)
        {
            for (fault, _) in windows.iter().filter(|(_, window)| window.contains(&due)) {
                let flows = self.near.entry(*fault).or_default();
                flows.resize(flows.len().max(flow as usize + 1), Seen::default());
                flows[flow as usize].merge(&seen);
            }
        }
    }

    /// Takes out a window whose messages were all settled by `t`.
    pub fn close_one(&mut self, t: Nanos, world: &World) -> Option<Window> {
        let due = |fault: usize| window_of(world.faults[fault].during.start);
        let (fault, flows) =
            self.near.extract_if(.., |fault, _| due(*fault).end + TOLD_WITHIN <= t).next()?;
        Some(Window { name: world.faults[fault].name(), due: due(fault), flows })
    }
}
