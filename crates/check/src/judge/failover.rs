//! Promise 4, first half: the delays around each event, and how soon flows leave a failed link.

use std::collections::BTreeMap;
use std::ops::Range;

use super::messages::Span;
use super::traffic::{Flow, Traffic};
use super::windows::Seen;
use super::world::{Reach, World};
use crate::findings::{EventFindings, FAILOVER, Tally};
use crate::history::{Attempt, Harm, Nanos, SECOND};
use crate::ranges::Runs;

/// The messages that are due from 1 s before an event to 5 s after it.
pub(crate) struct Window {
    pub index: usize,
    pub due: Range<Nanos>,
    /// By flow.
    pub flows: Vec<Seen>,
}

/// The flows that lost a message on the links of one fault.
pub(crate) struct Losses {
    /// The fault's position among those played.
    pub fault: usize,
    /// By flow: its first loss, and its last message over those links.
    flows: BTreeMap<u32, (Nanos, Nanos)>,
}

/// A flow that had no path, or a stopped end, gets this long after the repair before it is judged.
const RECOVERY: Nanos = 5 * SECOND;

impl Window {
    /// Works out the worst delay, once every message of the window has had its time.
    /// Returns whether a message never arrived. Of those that only another machine knows about,
    /// `room` more runs can be listed; the rest count as never arrived.
    pub fn close(
        self,
        world: &World,
        traffic: &Traffic,
        found: &mut EventFindings,
        tally: &mut Tally,
        room: &mut usize,
    ) -> bool {
        let period = self.due.start.saturating_sub(RECOVERY)..self.due.end + FAILOVER;
        let down = world.links_down(period.clone());
        let mut judged = Judged::new(world, &down, period);

        let (mut worst, mut any_missing) = (0, false);
        for (number, (seen, flow)) in self.flows.iter().zip(&traffic.flows).enumerate() {
            if *seen == Seen::default() {
                continue;
            }
            let delay = Nanos::from(seen.worst_us) * 1000;
            let known =
                if flow.received_here { &flow.ledger.delivered } else { &flow.ledger.acked };
            // Searching for a flow's path is dear, and only needed where it can change the result.
            if delay <= worst.min(FAILOVER) && known.covers(&seen.sent) {
                tally.checked += u64::from(found.is_link_fault);
                continue;
            }
            if !judged.includes(flow) {
                continue;
            }
            let mut missing = Runs::from_iter(Some(seen.sent.clone())).without(known);
            let refused = || missing.runs().flatten().any(|seq| flow.ledger.was_refused(seq));

            if !flow.received_here && !refused() && missing.runs().count() <= *room {
                *room -= missing.runs().count();
                let spans = missing.runs().map(|run| Span(number as u32, run.start, run.end));
                found.in_doubt.extend(spans);
                missing = Runs::default();
            }
            let missing = missing.count();
            worst = worst.max(delay);
            any_missing |= missing > 0;
            if found.is_link_fault {
                tally.check(missing == 0 && delay <= FAILOVER, || {
                    let (event, flow, ms) = (self.index + 1, flow.describe(number), delay / 1_000_000);
                    format!("event {event}: on {flow}, {missing} never arrived and the slowest took {ms} ms")
                });
            }
        }
        found.worst_delay = Some(worst);
        any_missing
    }
}

impl Losses {
    pub fn new(fault: usize) -> Losses {
        Losses { fault, flows: BTreeMap::new() }
    }

    /// A message of `flow` left as `now` says, after the attempt `lost` had failed.
    pub fn transmitted(
        &mut self,
        world: &World,
        traffic: &Traffic,
        flow: u32,
        now: Attempt,
        lost: Option<Attempt>,
    ) {
        let fault = &world.faults[self.fault];
        let crosses = |path| {
            traffic.path(path).iter().any(|slot| fault.event.links.contains(&(*slot as usize / 2)))
        };
        if now.t < fault.during.start {
            return;
        }
        let over = fault.during.contains(&now.t) && crosses(now.path);
        let lost = lost.filter(|lost| lost.t < fault.during.end && crosses(lost.path));
        // On a cut link every message is lost, or its receipt is; no resend need prove it.
        let lost = lost.or((over && fault.event.harm == Harm::Cut).then_some(now));
        if over || lost.is_some() {
            let (first_loss, last) = self.flows.entry(flow).or_insert((Nanos::MAX, 0));
            *first_loss =
                lost.map_or(*first_loss, |lost| lost.t.max(fault.during.start).min(*first_loss));
            *last = if over { now.t } else { *last };
        }
    }

    pub fn close(
        self,
        world: &World,
        traffic: &Traffic,
        found: &mut EventFindings,
        tally: &mut Tally,
    ) {
        let fault = &world.faults[self.fault];
        let period = fault.during.start.saturating_sub(RECOVERY)..fault.during.end;
        let down = world.links_down(period.clone());
        let mut judged = Judged::new(world, &down, period);
        let mut longest = 0;
        for (number, (first_loss, last)) in self.flows {
            let flow = &traffic.flows[number as usize];
            let stayed = last.saturating_sub(first_loss);
            if first_loss < Nanos::MAX && (stayed <= longest.min(FAILOVER) || judged.includes(flow))
            {
                longest = longest.max(stayed);
                tally.check(stayed <= FAILOVER, || {
                    let (event, flow) = (fault.event.index + 1, flow.describe(number as usize));
                    let [lost, ms] = [first_loss - fault.during.start, stayed].map(|t| t / 1_000_000);
                    format!("event {event}: {flow} lost a message after {lost} ms and used the link {ms} ms later")
                });
            }
        }
        found.moved_off = Some(longest);
    }
}

/// Picks the flows that had a permitted path and two running ends all through a period.
struct Judged<'a> {
    reach: Reach<'a>,
    stopped_hosts: Vec<&'a str>,
}

impl<'a> Judged<'a> {
    fn new(world: &'a World, down: &'a [usize], period: Range<Nanos>) -> Judged<'a> {
        let out = world.faults_in(period).flat_map(|fault| &fault.event.stopped);
        let mut stopped_hosts: Vec<_> =
            out.map(String::as_str).filter(|n| n.contains("/host")).collect();
        stopped_hosts.sort_unstable();
        Judged { reach: world.reach(down), stopped_hosts }
    }

    fn includes(&mut self, flow: &Flow) -> bool {
        let runs = |host: &str| self.stopped_hosts.binary_search(&host).is_err();
        runs(&flow.from_host) && runs(&flow.to_host) && self.reach.has_path(flow.from, flow.to)
    }
}
