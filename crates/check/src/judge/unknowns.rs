//! Promise 5, for senders: an unknown outcome needs a fault. Overload must end in "not sent".

use std::collections::{BTreeMap, BTreeSet};

use super::excuses::{Judged, RECOVERY};
use super::world::World;
use crate::Tally;
use crate::delivery::traffic::{Flow, Traffic};
use crate::history::{Harm, Nanos, SECOND};

/// The unknown outcomes that are not yet judged, by second and flow: their number, and the
/// paths that the flow had just used.
#[derive(Default)]
pub(super) struct Unknowns(BTreeMap<Nanos, BTreeMap<u32, (u64, BTreeSet<u32>)>>);

impl Unknowns {
    pub fn note(&mut self, t: Nanos, number: u32, flow: &Flow) {
        let (count, paths) =
            self.0.entry(t / SECOND * SECOND).or_default().entry(number).or_default();
        *count += 1;
        paths.extend(flow.recent_paths(flow.latest.0));
    }

    /// Judges those from before `until`. A message was under way for at most `limit`.
    pub fn judge(
        &mut self,
        until: Nanos,
        limit: Nanos,
        world: &World,
        traffic: &Traffic,
        tally: &mut Tally,
    ) {
        for (second, flows) in self.0.extract_if(..until, |_, _| true) {
            let period = second.saturating_sub(limit.saturating_add(RECOVERY))..second + SECOND;
            let harmful =
                || world.faults_in(period.clone()).filter(|it| it.event.harm != Harm::Slight);
            let begun = harmful().filter(|it| period.contains(&it.during.start));
            let failed: BTreeSet<_> = begun.flat_map(|it| &it.event.links).collect();
            let has_failed = |&path: &u32| {
                traffic.path(path).iter().any(|slot| failed.contains(&(*slot as usize / 2)))
            };
            let is_cut_off =
                |host: &str| harmful().flat_map(|it| &it.event.impaired).any(|node| node == host);
            let down = world.links_down(period.clone());
            let mut judged = Judged::new(world, &down, period.clone());
            for (number, (count, paths)) in flows {
                let flow = &traffic.flows[number as usize];
                let is_explained = paths.iter().any(has_failed)
                    || is_cut_off(&flow.from_host)
                    || is_cut_off(&flow.to_host)
                    || !judged.includes(flow);
                tally.checked += count;
                tally.fail_with(flow.peer, if is_explained { 0 } else { count }, || {
                    let flow = flow.describe(number as usize);
                    format!("{count} messages of {flow} ended unknown, and no fault explains it")
                });
            }
        }
    }
}
