//! Promise 5, for senders: an unknown outcome needs a fault. Overload must end in "not sent".

use std::collections::BTreeMap;

use super::excuses::{Judged, RECOVERY};
use super::traffic::Traffic;
use super::world::World;
use crate::findings::Tally;
use crate::history::{Harm, Nanos, SECOND};

/// The unknown outcomes that are not yet judged, counted by second and flow.
#[derive(Default)]
pub(super) struct Unknowns(BTreeMap<Nanos, BTreeMap<u32, u64>>);

impl Unknowns {
    pub fn note(&mut self, t: Nanos, flow: u32) {
        *self.0.entry(t / SECOND * SECOND).or_default().entry(flow).or_default() += 1;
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
            let faults = || world.faults_in(period.clone());
            // The promise of failover judges what became of the messages around a link's failure.
            let link_failed = faults().any(|it| {
                it.event.harm != Harm::Slight
                    && !it.event.links.is_empty()
                    && period.contains(&it.during.start)
            });
            let is_impaired =
                |host: &str| faults().flat_map(|it| &it.event.impaired).any(|node| node == host);
            let down = world.links_down(period.clone());
            let mut judged = Judged::new(world, &down, period.clone());
            for (number, count) in flows {
                let flow = &traffic.flows[number as usize];
                let is_explained = link_failed
                    || is_impaired(&flow.from_host)
                    || is_impaired(&flow.to_host)
                    || !judged.includes(flow);
                tally.checked += count;
                tally.fail(if is_explained { 0 } else { count }, || {
                    let flow = flow.describe(number as usize);
                    format!("{count} messages of {flow} ended unknown, and no fault explains it")
                });
            }
        }
    }
}
