//! After new keys, no route asks for segments that beaconing has yet to make.
//!
//! The cores take a minute to replace all of theirs, and every answer meanwhile would be outdated by the next.
//! So a route that has enough paths waits, and one question for each shared set tells the host when that has ended.
//! One that is short makes up the number from the segments at hand. Only if those do not suffice does it
//! ask, and so has the cores replace first what it needs.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use tessa_clock::{Mono, Now};
use tessa_path::set::{Breadth, Fetched, Need, SetKind, SetName};

use super::answer::renew_in;
use super::fetch::{Fetch, Names, Owner};
use super::held::Sets;
use super::host::Host;
use super::route::{Refusal, RouteState, Step};
use super::{Directory, RouteId};

/// The pause between two looks at the shared sets is a fifth of the time since the new keys, within these bounds.
const LOOK_GAPS: [Duration; 2] = [Duration::from_secs(1), Duration::from_secs(15)];

/// What a route has asked the cores to replace is there after this long.
pub(super) const REPLACED_WITHIN: Duration = Duration::from_millis(1_500);

/// The routes that are short take their turns over this time.
const TURNS: Duration = Duration::from_secs(3);

/// Paths beyond those that are enough, for what a cut takes.
const SURPLUS: usize = 4;

#[derive(Default)]
pub(super) struct Refill {
    /// The routes that wait for the next look, and the sets that they wait for.
    waiting: BTreeSet<RouteId>,
    awaited: BTreeSet<SetKind>,
    /// No look begins before this.
    not_before: Mono,
}

impl Directory {
    /// Puts off the lookup of a route that is due, if it has to wait for the refill. Returns whether it did.
    pub(super) fn await_refill(&mut self, id: RouteId, now: Now) -> bool {
        let (sets, host) = (&self.fetcher.sets, &mut self.host);
        let may_wait = |it: &&RouteState| {
            it.is_rekeyed && it.plan.need == Need::Refresh && it.plan.step > Step::Few
        };
        let Some(route) = self.routes.get(id).filter(may_wait) else { return false };
        let awaited = Vec::from_iter(route.refilling(sets, host, now));
        if awaited.is_empty() || renew_in(&route.paths, &mut host.rng, now.wall) < LOOK_GAPS[1] {
            return false;
        }
        // Paths to a core depend most on what has yet to be replaced.
        let to_core = host.is_core(route.dst, now.wall);
        let lot = if to_core { 0.0 } else { fastrand::Rng::with_seed(id.0.into()).f32() };
        let (turn, mut waits) = (host.refreshes.top_up_from() + TURNS.mul_f32(lot), false);
        self.routes.update(id, &mut self.events, now, |route| {
            if route.is_short_after_new_keys() && turn <= now.mono {
                route.top_up(sets, host, now);
            }
            let is_short = route.is_short_after_new_keys();
            let due = if is_short { turn } else { now.mono + 2 * LOOK_GAPS[1] };
            waits = now.mono < due;
            route.plan.due = route.plan.due.max(due);
            if to_core && !waits {
                route.plan.step = route.plan.step.max(Step::Wide);
            }
        });
        if waits {
            self.refill.waiting.insert(id);
            self.refill.awaited.extend(awaited);
        }
        waits
    }

    /// Asks whether the awaited sets are still being refilled, if it is time. Returns when it next is.
    pub(super) fn look_at_refill(&mut self, now: Now) -> Mono {
        if self.refill.awaited.is_empty() {
            return Mono::NEVER;
        } else if now.mono < self.refill.not_before {
            return self.refill.not_before;
        }
        let max_age = self.look_gap(now.mono);
        let awaited = std::mem::take(&mut self.refill.awaited).into_iter();
        let names = Names::from_iter(awaited.map(|kind| self.host.name(kind, Breadth::Few)));
        self.refill.not_before = Mono::NEVER;
        self.fetcher.start(Fetch {
            owner: Owner::Refill,
            names,
            need: Need::TooFew,
            max_age,
            park: false,
            is_patient: true,
            avoid: Arc::default(),
            confirm: false,
            replica: self.fetcher.replicas.primary(),
            started: now,
            losses: self.host.trust.losses(),
        });
        Mono::NEVER
    }

    /// A look has ended. The routes whose sets are refilled go on, and the others wait for the next.
    pub(super) fn on_refill_seen(&mut self, now: Now) {
        self.refill.not_before = now.mono + self.look_gap(now.mono);
        self.refill.awaited.clear();
        for id in std::mem::take(&mut self.refill.waiting) {
            let is_waiting = |it: &&RouteState| it.is_rekeyed && !it.fetching;
            let Some(route) = self.routes.get(id).filter(is_waiting) else { continue };
            let mut awaited = route.refilling(&self.fetcher.sets, &mut self.host, now).peekable();
            if awaited.peek().is_some() {
                self.refill.awaited.extend(awaited);
                self.refill.waiting.insert(id);
            } else {
                let go_on = |it: &mut RouteState| it.plan.due = it.plan.due.min(now.mono);
                self.routes.update(id, &mut self.events, now, go_on);
            }
        }
    }

    /// Whether the host has read the set under present keys so lately that it would learn little by asking again.
    pub(super) fn is_lately_renewed(&mut self, name: SetName, now: Now) -> bool {
        let is_shared = matches!(name.kind, SetKind::Up | SetKind::Core(_));
        let gap = if is_shared { self.look_gap(now.mono) } else { REPLACED_WITHIN / 2 };
        let is_late = |it: &Fetched| it.gaps.refilling && now.mono - it.asked < gap;
        self.fetcher.sets.fetched(name).is_some_and(is_late) && self.is_renewed(name, now)
    }

    fn look_gap(&self, now: Mono) -> Duration {
        (self.host.refreshes.since_new_keys(now) / 5).clamp(LOOK_GAPS[0], LOOK_GAPS[1])
    }
}

impl RouteState {
    /// Those of its shared sets in which beaconing had segments to replace at the last reading, or has since got some.
    pub fn refilling(
        &self,
        sets: &Sets,
        host: &mut Host,
        now: Now,
    ) -> impl Iterator<Item = SetKind> + use<> {
        let mut is_refilling = |kind| {
            let held = [Breadth::Few, Breadth::Usual].map(|it| sets.fetched(host.name(kind, it)));
            held.into_iter().flatten().max_by_key(|it| it.asked).is_some_and(|last| {
                last.gaps.refilling
                    || last.set.segments().iter().any(|it| !host.is_good(it, now.wall))
            })
        };
        let kinds = [SetKind::Up, SetKind::Core(self.dst.isd())];
        kinds.map(|kind| is_refilling(kind).then_some(kind)).into_iter().flatten()
    }

    fn top_up(&mut self, sets: &Sets, host: &mut Host, now: Now) {
        let stock = self.all_segments(sets, host, now);
        if std::mem::replace(&mut self.topped_up_from, stock.stamp()) == self.topped_up_from {
            return;
        }
        let limit = host.options.paths.min(host.options.enough + SURPLUS);
        let paths = host.combine(&stock, (self.dst, &self.policy), &[], limit, now);
        if paths.len() + self.doubted.0 > self.paths.len() {
            self.take_paths(paths, false, host, now);
            (self.why, self.refusal) = (None, Refusal::None);
        }
    }
}
