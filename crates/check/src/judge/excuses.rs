//! Which flows a promise with a time limit applies to.

use std::ops::Range;

use super::world::{Reach, World};
use crate::delivery::traffic::Flow;
use crate::history::{Nanos, SECOND};

/// A flow that had no path, or a stopped end, gets this long after the repair before it is judged.
pub(super) const RECOVERY: Nanos = 5 * SECOND;

/// Picks the flows that had a permitted path and two running ends all through a period.
pub(super) struct Judged<'a> {
    reach: Reach<'a>,
    stopped_hosts: Vec<&'a str>,
}

impl<'a> Judged<'a> {
    pub fn new(world: &'a World, down: &'a [usize], period: Range<Nanos>) -> Judged<'a> {
        let out = world.faults_in(period).flat_map(|fault| &fault.event.stopped);
        let mut stopped_hosts: Vec<_> =
            out.map(String::as_str).filter(|n| n.contains("/host")).collect();
        stopped_hosts.sort_unstable();
        Judged { reach: world.reach(down), stopped_hosts }
    }

    pub fn includes(&mut self, flow: &Flow) -> bool {
        let runs = |host: &str| self.stopped_hosts.binary_search(&host).is_err();
        runs(&flow.from_host) && runs(&flow.to_host) && self.reach.has_path(flow.from, flow.to)
    }
}
