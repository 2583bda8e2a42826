//! Whether each flow has the 20 paths that it is due.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::ops::Range;

use super::excuses::RECOVERY;
use super::revocations::Revocations;
use super::world::{Fault, World};
use crate::Tally;
use crate::delivery::traffic::Traffic;
use crate::graph::Link;
use crate::history::{Harm, Nanos, SECOND};

/// The flows that had too few, by the time of the count, and how many. Whether topology and policy
/// allow more is dear to find out, so that waits for the end.
#[derive(Default)]
pub(super) struct Supply(BTreeMap<Nanos, Vec<(u32, usize)>>);

const ENOUGH: usize = 20;
/// A link that fails twice in this time is held down after its repair.
const FLAPPING: Nanos = 60 * SECOND;
/// And for so long at most.
const HELD_DOWN: Nanos = 32 * SECOND;

impl Supply {
    /// `flow` had `count` paths at `t`.
    pub fn note(&mut self, t: Nanos, flow: u32, count: usize, tally: &mut Tally) {
        tally.checked += 1;
        if count < ENOUGH {
            self.0.entry(t).or_default().push((flow, count));
        }
    }

    /// A flow that is short more than once counts once.
    pub fn close(
        self,
        start: Nanos,
        world: &World,
        listed: &Revocations,
        traffic: &Traffic,
        tally: &mut Tally,
    ) {
        let mut by_down = BTreeMap::<_, Vec<_>>::new();
        for (t, flows) in self.0.into_iter().filter(|(t, _)| is_calm(world, *t)) {
            let down = links_out(world, listed, t);
            by_down.entry(down).or_default().extend(flows.into_iter().map(|flow| (t, flow)));
        }
        let mut short = BTreeSet::new();
        for (down, counts) in by_down {
            let (mut reach, mut allows_enough) = (world.reach(&down), HashMap::new());
            for (t, (number, count)) in counts {
                let flow = &traffic.flows[number as usize];
                let search = || reach.towards(flow.from, flow.to).paths(flow.from, ENOUGH).len();
                let allowed = *allows_enough.entry((flow.from, flow.to)).or_insert_with(search);
                let is_short = allowed == ENOUGH && short.insert(number);
                tally.fail_with(flow.peer, is_short.into(), || {
                    let (flow, s) = (flow.describe(number as usize), t.saturating_sub(start));
                    format!("{flow} had only {count} paths at {} s", s / SECOND)
                });
            }
        }
    }
}

/// The links that give no path at a calm time `t`: those that are broken, and those that were
/// listed as down a lookup's time ago, for a fault that lasts or because they flapped.
fn links_out(world: &World, listed: &Revocations, t: Nanos) -> Vec<usize> {
    let is_out = |fault: &Fault, link: usize| {
        let Link { a, b, .. } = world.graph.links()[link];
        let times_listed = |since| {
            let within = |down: &&Range<Nanos>| down.start <= t && since <= down.end;
            let count = |end| listed.periods_down(end).iter().filter(within).count();
            count(a).max(count(b))
        };
        let is_listed = times_listed(t.saturating_sub(RECOVERY)) > 0;
        if t < fault.during.end {
            return fault.event.harm != Harm::Slight || is_listed;
        }
        let since = fault.during.start.saturating_sub(FLAPPING);
        let faults = world.faults_in(since..t).filter(|it| it.event.links.contains(&link));
        is_listed && faults.count().max(times_listed(since)) > 1
    };
    let faults = world.faults_in(t.saturating_sub(HELD_DOWN + RECOVERY)..t);
    let hit = faults.flat_map(|fault| fault.event.links.iter().map(move |link| (fault, *link)));
    hit.filter(|(fault, link)| is_out(fault, *link)).map(|(_, link)| link).collect()
}

/// Whether lookups have had their time since the last fault. A link that stays out is only a
/// smaller topology.
fn is_calm(world: &World, t: Nanos) -> bool {
    world.faults.iter().filter(|fault| fault.during.start <= t).all(|fault| {
        let (event, during) = (&fault.event, &fault.during);
        let last = match event.rollover {
            Some(rollover) => during.start.saturating_add(rollover.grace),
            None if during.end > t && event.stopped.is_empty() && event.impaired.is_empty() => {
                during.start
            }
            None => during.end,
        };
        last.saturating_add(RECOVERY) < t
    })
}
