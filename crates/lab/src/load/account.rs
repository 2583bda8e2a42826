//! How the history tells of a fault: one of the scenario's, or one from outside the run.

use tessa_check::history::{self, Fact, Harm, Nanos};

use super::{Target, now};
use crate::Layout;
use crate::keeper::{self, Outside};

/// From this share of packets lost, flows must leave a link.
const LOSSY: f64 = 0.2;
/// With this much added delay, a link no longer counts as a path.
const USELESS_DELAY_MS: f64 = 500.0;
/// A link that takes IP packets this large, IPv6's minimum, must stay usable: bundles shrink to fit.
const NARROWEST: u16 = 1280;

/// What the checker must know of `harm` done to `target`. A flood or a stampede does none.
pub(super) fn event(
    layout: &Layout,
    harm: Option<keeper::Harm>,
    target: &Target,
) -> history::Event {
    use keeper::Harm::*;
    let names = target.nodes.iter().map(|node| layout.nodes[*node].name.clone()).collect();
    let mut event = history::Event {
        target: target.label.clone(),
        links: target.links.clone(),
        ..history::Event::default()
    };
    match harm {
        Some(Cut) => event.harm = Harm::Cut,
        Some(Degrade(how)) => {
            if (1.0 - how.loss) * (1.0 - how.corrupt) * (1.0 - how.bad_hop) <= 1.0 - LOSSY {
                event.harm = Harm::Lossy;
            } else if how.mtu.is_some()
                || how.datagram_mtu.is_some_and(|mtu| layout.underlay.plain || mtu < NARROWEST)
                || how.delay_ms >= USELESS_DELAY_MS
            {
                event.harm = Harm::Unusable;
            }
        }
        // It is background, and excuses nothing.
        Some(Noise(_)) => (event.links, event.momentary) = (Vec::new(), true),
        Some(Kill(_) | Pause | Stall(_) | Starve { .. } | Line(_) | Drop(_)) => {
            event.stopped = names
        }
        Some(Rollover(rollover)) => (event.rollover, event.momentary) = (Some(rollover), true),
        Some(Isolate | Skew(_) | Lie) | None => event.impaired = names,
    }
    let to_routers = match harm {
        Some(Kill(_) | Pause | Isolate) => Some(Harm::Unusable),
        Some(Stall(_) | Starve { .. } | Line(_) | Drop(_)) => Some(Harm::Slowed),
        _ => None,
    };
    if let Some(harm) = to_routers {
        let ends = layout.end_routers.chunks(2).enumerate();
        let own = ends.filter(|(_, routers)| routers.iter().any(|r| target.nodes.contains(r)));
        (event.links, event.harm) = (own.map(|(link, _)| link).collect(), harm);
    }
    event
}

/// The faults from outside that the history has told of, and not yet of their end.
#[derive(Default)]
pub(super) struct Outsiders {
    open: Vec<(usize, Outside)>,
    count: usize,
    /// When the keeper was last asked.
    asked: Nanos,
}

impl Outsiders {
    /// The lines that bring the history up to date with the faults that the keeper had `in_force`
    /// when `asked`.
    pub fn news(
        &mut self,
        layout: &Layout,
        asked: Nanos,
        in_force: Vec<Outside>,
    ) -> Vec<(Nanos, Fact)> {
        let seen = Some(std::mem::replace(&mut self.asked, asked));
        let over = self.open.extract_if(.., |(_, known)| !in_force.contains(known));
        let mut lines =
            Vec::from_iter(over.map(|(index, _)| (now(), Fact::OutsideEnd { index, seen })));
        for outside in in_force {
            if self.open.iter().any(|(_, known)| *known == outside) {
                continue;
            }
            let keeper::Fault { harm, ref targets } = outside.fault;
            let mut target = Target::default();
            if harm.is_to_links() {
                target.links = targets.iter().map(|slot| slot / 2).collect();
            } else {
                target.nodes.clone_from(targets);
            }
            let event = history::Event { index: self.count, ..event(layout, Some(harm), &target) };
            lines.push((outside.since.unwrap_or_else(now), Fact::Outside(Box::new(event))));
            self.open.push((self.count, outside));
            self.count += 1;
        }
        lines
    }
}
