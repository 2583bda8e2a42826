//! Starting the lookups that are due, and handing their outcomes to those that wait.

use std::time::Duration;

use tessa_clock::{Mono, Now};
use tessa_path::set::{Breadth, SegmentSet, SetKind, SetName};
use tessa_path::{Segment, Verified};
use tessa_wire::IsdAs;

use super::fetch::{Ending, Fetch, Owner};
use super::recovery::is_new;
use super::route::{FEW_PATHS, Host, Lane};
use super::verdicts::{Verdict, Verdicts};
use super::{Directory, Event, Outcome};

/// Uncached lookups that one poll starts, so that messages are not kept waiting.
const UNCACHED_PER_POLL: usize = 1_024;

impl Directory {
    pub(super) fn on_ended(&mut self, fetch: Fetch, ending: Ending, now: Now) {
        let (id, lane) = match fetch.owner {
            Owner::Route(id, lane) => (id, lane),
            Owner::Uncached(id) => {
                let attempt = self.uncached.on_ended(id, &fetch, ending, self.host.me, now);
                let attempt = self.hand_over(attempt, now);
                return self.events.push_back(Event::Lookup(attempt));
            }
        };
        let busy = if let Err(Outcome::Busy { retry }) = ending { Some(retry) } else { None };
        let replicas = self.fetcher.replicas.count() as u32;
        self.routes.update(id, &mut self.events, now, |route| {
            route.fetching = false;
            let is_whole = ending.as_ref().is_ok_and(|sets| sets.iter().all(|s| !s.gaps.partial));
            match ending {
                Ok(sets) => {
                    self.stats.route_answers += 1;
                    route.on_answer(sets, &mut self.host, now);
                    // Servers hand out superseded segments for as long as they are trusted.
                    let doubted = Vec::from_iter(self.host.trust.warned_of(0));
                    route.review(&doubted, &mut self.host, now);
                }
                Err(outcome) => route.on_failure(outcome, replicas, &mut self.host, now),
            }
            let wanted = if is_whole || lane == Lane::Recovery { 1 } else { FEW_PATHS };
            route.patches.spent = None;
            route.patch(wanted, &self.fetcher, &mut self.host, now);
        });
        let took = now.mono - fetch.started.mono;
        match self.paces.get_mut(lane as usize) {
            Some(pace) => pace.on_end(took, busy, &mut self.host.rng, now.mono),
            None => self.batches.on_end(),
        }
        if self.next_sweep <= now.mono {
            self.next_sweep = now.mono + Duration::from_secs(60);
            self.fetcher.forget_unused(now.mono);
            self.host.verdicts = Verdicts::default();
        }
    }

    pub(super) fn start_routes(&mut self, lane: Lane, now: Now) -> Mono {
        while let Some((due, id)) = self.routes.next_lookup(lane) {
            let due = match self.paces.get(lane as usize) {
                Some(pace) => due.max(pace.next_start()),
                None => due.max(self.batches.next_start()),
            };
            let Some(route) = self.routes.get(id).filter(|_| due <= now.mono) else { return due };
            let (mut names, max_age) = (self.names(route.dst, route.breadth), route.max_age);
            if route.all_downs && route.breadth > Breadth::Few {
                names[2].breadth = Breadth::All;
            }
            if route.recovery.as_ref().is_some_and(|recovery| recovery.is_second_step) {
                for name in &mut names[if self.host.core { 1 } else { 2 }..] {
                    name.breadth = name.breadth.max(Breadth::Usual);
                }
            }
            let (owner, replica) = (Owner::Route(id, lane), self.fetcher.replicas.primary());
            let intact = match route.breadth {
                Breadth::Few => self.intact_sets(route.dst, now),
                _ => Default::default(),
            };
            let losses = self.host.trust.losses();
            self.fetcher
                .start(Fetch { owner, names, max_age, replica, started: now, losses }, intact);
            self.routes.update(id, &mut self.events, now, |route| route.fetching = true);
            match self.paces.get_mut(lane as usize) {
                Some(pace) => pace.on_start(),
                None => self.batches.on_start(self.routes.waiting(lane), &self.host.beat, now.mono),
            }
            self.stats.route_lookups += 1;
        }
        Mono::NEVER
    }

    pub(super) fn start_uncached(&mut self, now: Now) -> Mono {
        for _ in 0..UNCACHED_PER_POLL {
            let Some((id, lookup)) = self.uncached.take_due(now.mono) else { break };
            let replicas = &self.fetcher.replicas;
            let fetch = Fetch {
                owner: Owner::Uncached(id),
                names: self
                    .names(lookup.dst, if lookup.wide { Breadth::All } else { Breadth::Usual }),
                max_age: if lookup.fresh { Duration::ZERO } else { Duration::MAX },
                replica: lookup
                    .replica
                    .map_or(replicas.primary(), |index| index % replicas.count()),
                started: now,
                losses: self.host.trust.losses(),
            };
            self.fetcher.start(fetch, Default::default());
            self.stats.uncached_lookups += 1;
        }
        self.uncached.next_due()
    }

    /// A core's paths start with one of its own core segments, so it needs more of those.
    fn names(&self, dst: IsdAs, breadth: Breadth) -> [SetName; 3] {
        let core_breadth =
            if self.host.core && breadth > Breadth::Few { breadth.wider() } else { breadth };
        [
            SetName::UP,
            SetName {
                kind: SetKind::Core(dst.isd()),
                breadth: core_breadth,
                local: self.host.core,
            },
            SetName { kind: SetKind::Down(dst), breadth, local: false },
        ]
    }

    /// The held sets for `dst` that no change of keys has touched. A route that is replacing its
    /// paths does not ask for those, and so needs no majority at home for a change elsewhere.
    fn intact_sets(&mut self, dst: IsdAs, now: Now) -> [Option<SegmentSet>; 3] {
        self.names(dst, self.host.options.breadth).map(|name| {
            let Host { verdicts, trust, .. } = &mut self.host;
            let is_intact = |segment: &Verified<Segment>| {
                !is_new(segment, now.wall) && verdicts.of(segment, trust, now.wall) == Verdict::Good
            };
            let set = self.fetcher.whole(name)?;
            set.segments().iter().all(is_intact).then(|| set.clone())
        })
    }
}
