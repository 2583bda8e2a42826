//! Promise 4, first half: the delays around each event, and how soon flows leave a failed link.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use super::excuses::{Judged, RECOVERY};
use super::windows::Seen;
use super::world::{Fault, World};
use crate::Tally;
use crate::delivery::messages::Span;
use crate::delivery::traffic::Traffic;
use crate::findings::{EventFindings, FAILOVER};
use crate::history::{Attempt, Harm, Nanos, SECOND};
use crate::ranges::Runs;

/// The messages that are due from 1 s before an event to 5 s after it.
pub(crate) struct Window {
    /// The event's.
    pub name: String,
    pub due: Range<Nanos>,
    /// By flow.
    pub flows: Vec<Seen>,
}

/// The flows that lost a message on the links of one fault.
pub(crate) struct Losses {
    /// The fault's position among those played.
    pub fault: usize,
    /// By flow, and by time in units of [`SLOT`].
    flows: BTreeMap<u32, BTreeMap<Nanos, Slot>>,
}

/// What a flow did on a fault's links in one [`SLOT`].
#[derive(Default)]
struct Slot {
    first_loss: Option<Nanos>,
    last_use: Nanos,
}

const SLOT: Nanos = SECOND / 10;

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
                let receiver = flow.peer.filter(|_| missing.count() > 0);
                found.receivers.extend(receiver.map(|peer| (number as u32, peer)));
                missing = Runs::default();
            }
            let missing = missing.count();
            worst = worst.max(delay);
            any_missing |= missing > 0;
            if found.is_link_fault {
                tally.checked += 1;
                tally.fail_with(flow.peer, (missing > 0 || delay > FAILOVER).into(), || {
                    let (event, flow, ms) = (&self.name, flow.describe(number), delay / 1_000_000);
                    format!(
                        "{event}: on {flow}, {missing} never arrived and the slowest took {ms} ms"
                    )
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
        if let Some(lost) = lost {
            let t = lost.t.max(fault.during.start);
            let first = &mut self.slot(flow, t).first_loss;
            *first = Some(first.map_or(t, |first| first.min(t)));
        }
        if over {
            let last = &mut self.slot(flow, now.t).last_use;
            *last = now.t.max(*last);
        }
    }

    fn slot(&mut self, flow: u32, t: Nanos) -> &mut Slot {
        self.flows.entry(flow).or_default().entry(t / SLOT).or_default()
    }

    /// Returns the longest stay.
    pub fn close(self, world: &World, traffic: &Traffic, tally: &mut Tally) -> Nanos {
        let fault = &world.faults[self.fault];
        let during = fault.during.start..fault.seen_until;
        let stretches = stretches(world, &during);
        let downs: Vec<_> = stretches.iter().map(|it| world.links_down(excusing(it))).collect();
        let mut judged: Vec<_> = (stretches.iter().zip(&downs))
            .map(|(stretch, down)| Judged::new(world, down, excusing(stretch)))
            .collect();
        let mut longest = 0;
        for (number, slots) in self.flows {
            let flow = &traffic.flows[number as usize];
            let mut worst = Stay::within(&slots, &during);
            // Searching for a flow's path is dear, and only needed where it can change the result.
            if worst.is_some_and(|stay| stay.lasted > longest.min(FAILOVER)) {
                let mut since = fault.during.start;
                worst = None;
                for (stretch, judged) in stretches.iter().zip(&mut judged) {
                    if judged.includes(flow) {
                        worst = worst.max(Stay::within(&slots, &(since..stretch.end)));
                    } else {
                        since = stretch.end;
                    }
                }
            }
            if let Some(Stay { lasted, first_loss }) = worst {
                longest = longest.max(lasted);
                tally.checked += 1;
                tally.fail_with(flow.peer, (lasted > FAILOVER).into(), || {
                    let (event, flow) = (fault.name(), flow.describe(number as usize));
                    let [lost, ms] = [first_loss - fault.during.start, lasted].map(|t| t / 1_000_000);
                    format!("{event}: {flow} lost a message after {lost} ms and used the link {ms} ms later")
                });
            }
        }
        longest
    }
}

/// Cuts `during` wherever another fault begins or ceases to excuse flows.
fn stretches(world: &World, during: &Range<Nanos>) -> Vec<Range<Nanos>> {
    let ends = |fault: &Fault| [fault.during.start, fault.during.end.saturating_add(RECOVERY + 1)];
    let inside = world.faults.iter().flat_map(ends).filter(|t| during.contains(t));
    let cuts = Vec::from_iter(BTreeSet::from_iter(inside.chain([during.start, during.end])));
    cuts.windows(2).map(|pair| pair[0]..pair[1]).collect()
}

/// The time in which a fault excuses a flow for `stretch`.
fn excusing(stretch: &Range<Nanos>) -> Range<Nanos> {
    stretch.start.saturating_sub(RECOVERY)..stretch.start
}

/// A flow's time on a failed link.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Stay {
    lasted: Nanos,
    first_loss: Nanos,
}

impl Stay {
    /// From the first loss in `period` to the last message in it.
    fn within(slots: &BTreeMap<Nanos, Slot>, period: &Range<Nanos>) -> Option<Stay> {
        let slots = slots.range(period.start / SLOT..=period.end / SLOT).map(|(_, slot)| slot);
        let first_loss =
            slots.clone().find_map(|slot| slot.first_loss.filter(|t| period.contains(t)))?;
        let last_use = slots.map(|slot| slot.last_use).rfind(|t| period.contains(t));
        Some(Stay { lasted: last_use.unwrap_or(0).saturating_sub(first_loss), first_loss })
    }
}
