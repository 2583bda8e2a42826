//! A harmed machine harms only the flows that cannot avoid it.
//!
//! All of a run's harms to machines count as one, from the start of the first to the end of the last.

use std::collections::BTreeSet;
use std::ops::Range;

use foldhash::HashSet;

use super::excuses::{Judged, RECOVERY};
use super::windows::window_of;
use super::world::World;
use crate::Tally;
use crate::delivery::traffic::{Flow, Traffic};
use crate::findings::{Class, Classes, FAILOVER};
use crate::history::{Event, Nanos, SECOND};

/// The usual delay is the longest of the messages that arrived in so long before the harm.
const USUAL_FROM: Nanos = 2 * SECOND;
/// A message that takes so much longer than that is troubled.
const TROUBLE: Nanos = SECOND / 10;

/// What each flow has met since shortly before the harm.
pub(super) struct Containment {
    harm: Range<Nanos>,
    /// Messages count if they are due from then on.
    from: Nanos,
    /// When the share that gets through is measured.
    steady: Range<Nanos>,
    usual: Nanos,
    /// By flow.
    flows: Vec<Class>,
    /// The pairs of hosts that were sending through a router when it was harmed.
    crossing: BTreeSet<(String, String)>,
}

/// When the effects of a `harm` are measured: while it lasts, and at least as long as for any event.
pub fn measured_during(harm: &Range<Nanos>) -> Range<Nanos> {
    harm.start..harm.end.max(window_of(harm.start).end)
}

impl Containment {
    pub fn new(harm: Range<Nanos>) -> Containment {
        // In the first second, what was already on its way still arrives.
        let steady = harm.start + FAILOVER..measured_during(&harm).end;
        let from = window_of(harm.start).start;
        Containment { harm, from, steady, usual: 0, flows: Vec::new(), crossing: BTreeSet::new() }
    }

    /// An `event` has harmed a machine at `t`. A host's flows to one peer share their paths, so they
    /// cross the machine if any of them has.
    pub fn began(&mut self, t: Nanos, event: &Event, traffic: &Traffic) {
        let links = HashSet::from_iter(event.links.iter().copied());
        let crosses =
            |path| traffic.path(path).iter().any(|it| links.contains(&(*it as usize / 2)));
        let crossing = traffic.flows.iter().filter(|flow| flow.recent_paths(t).any(crosses));
        self.crossing.extend(crossing.map(hosts));
    }

    pub fn sent(&mut self, flow: u32, due: Nanos) {
        let is_steady = self.steady.contains(&due);
        if let Some(flow) = self.flow(flow, due) {
            flow.offered += 1;
            flow.due_during += u64::from(is_steady);
        }
    }

    pub fn delivered(&mut self, flow: u32, due: Nanos, t: Nanos) {
        let delay = t.saturating_sub(due);
        if (self.harm.start.saturating_sub(USUAL_FROM)..self.harm.start).contains(&t) {
            self.usual = self.usual.max(delay);
        }
        let after = (delay > self.usual + TROUBLE).then(|| due.saturating_sub(self.harm.end));
        let is_steady = self.steady.contains(&t);
        if let Some(flow) = self.flow(flow, due) {
            flow.delivered += 1;
            flow.arrived_during += u64::from(is_steady);
            flow.late += u64::from(delay > FAILOVER);
            flow.worst_delay = flow.worst_delay.max(delay);
            flow.calm_after = flow.calm_after.max(after.unwrap_or(0));
        }
    }

    pub fn failed(&mut self, flow: u32, due: Nanos, is_refusal: bool) {
        let after = due.saturating_sub(self.harm.end);
        if let Some(flow) = self.flow(flow, due) {
            *(if is_refusal { &mut flow.refused } else { &mut flow.unknown }) += 1;
            flow.calm_after = flow.calm_after.max(after);
        }
    }

    /// The figures of a flow that is known, if a message that was `due` then counts.
    fn flow(&mut self, flow: u32, due: Nanos) -> Option<&mut Class> {
        if self.flows.len() <= flow as usize {
            self.flows.resize(flow as usize + 1, Class::default());
        }
        (due >= self.from).then(|| &mut self.flows[flow as usize])
    }

    /// Puts each flow in its class, and judges those that could have avoided every fault.
    pub fn close(self, world: &World, traffic: &Traffic, tally: &mut Tally) -> Classes {
        let period = self.from.saturating_sub(RECOVERY)..Nanos::MAX;
        let down = world.links_down(period.clone());
        let mut judged = Judged::new(world, &down, period);
        let harms = world.faults.iter().map(|it| &it.event).filter(|event| event.harms_machine);
        let cut_off: HashSet<&str> = harms.flat_map(|it| &it.impaired).map(|it| &**it).collect();
        let mut classes = Classes::default();
        for (number, (met, flow)) in self.flows.iter().zip(&traffic.flows).enumerate() {
            if met.offered == 0 {
                continue;
            }
            let met = Class { flows: 1, ..*met };
            let is_cut_off =
                [&flow.from_host, &flow.to_host].iter().any(|it| cut_off.contains(&***it));
            if is_cut_off || !judged.includes(flow) {
                classes.end.add(&met);
                continue;
            }
            let (class, name) = match self.crossing.contains(&hosts(flow)) {
                true => (&mut classes.cross, "a crossing flow"),
                false => (&mut classes.bystander, "a bystander"),
            };
            class.add(&met);
            let Class { late, refused, unknown, .. } = met;
            tally.check(late + refused + unknown == 0, || {
                let (flow, ms) = (flow.describe(number), met.worst_delay / 1_000_000);
                format!(
                    "on {flow}, {name}, {refused} were refused, {unknown} ended unknown and the \
                     slowest took {ms} ms"
                )
            });
        }
        classes
    }
}

fn hosts(flow: &Flow) -> (String, String) {
    (flow.from_host.to_string(), flow.to_host.to_string())
}
