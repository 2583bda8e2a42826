//! The second half of promise 4: a cut link leaves the answers to lookups.

use std::collections::VecDeque;

use super::world::World;
use crate::Tally;
use crate::findings::EventFindings;
use crate::history::{Harm, Lookup, Nanos, SECOND};

/// Answers that came during a cut. They wait, since the end of a cut from outside is told late.
#[derive(Default)]
pub(super) struct Exclusions(VecDeque<Answer>);

struct Answer {
    /// The cut's place among the world's faults.
    cut: usize,
    start: Nanos,
    end: Nanos,
    /// The replica, and the cut link that it offered.
    offered: Option<(String, usize)>,
}

/// How soon a cut link must be gone from answers.
const EXCLUDED: Nanos = 5 * SECOND;

impl Exclusions {
    /// Notes an answer that came at `end`, for each cut that it bears on.
    pub fn answered(&mut self, world: &World, end: Nanos, lookup: &Lookup) {
        let Lookup { start, replica, about, holds, .. } = lookup;
        for (cut, fault) in world.faults.iter().enumerate() {
            let links = &fault.event.links;
            if fault.event.harm != Harm::Cut
                || *start < fault.during.start
                || fault.seen_until <= end
            {
                continue;
            }
            let held = links.iter().find(|link| holds.contains(link));
            if held.is_some() || links.iter().any(|link| about.contains(link)) {
                let offered = held.map(|link| (replica.clone(), *link));
                self.0.push_back(Answer { cut, start: *start, end, offered });
            }
        }
    }

    /// Judges the answers up to `settled`, if their cut lasted all through the lookup.
    pub fn judge(
        &mut self,
        settled: Nanos,
        world: &World,
        events: &mut [EventFindings],
        tally: &mut Tally,
    ) {
        while let Some(answer) = self.0.pop_front_if(|answer| answer.end <= settled) {
            let cut = &world.faults[answer.cut];
            if cut.seen_until <= answer.end {
                continue;
            }
            let after = answer.start - cut.during.start;
            if !cut.is_outside {
                let excluded = &mut events[cut.event.index].excluded;
                *excluded = (*excluded).max(Some(if answer.offered.is_some() { after } else { 0 }));
            }
            if after > EXCLUDED {
                tally.check(answer.offered.is_none(), || {
                    let (replica, link) = answer.offered.unwrap_or_default();
                    let (end, ms) = (world.graph.links()[link].a, after / 1_000_000);
                    format!("{replica} still offered {end}, {ms} ms after the cut")
                });
            }
        }
    }
}
