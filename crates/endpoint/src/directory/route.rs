//! One destination under one policy: its paths, what it lacks, and its next lookup.
//!
//! Whatever takes paths away (a cut, new keys, a ban, time), the route judges what is left, and is
//! looked up with the [`Need`] that follows. What comes of the answer is in [`super::answer`].

use std::cell::Cell;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tessa_clock::{MAX_SKEW, Mono, Now, Wall};
use tessa_path::set::{Breadth, Need};
use tessa_path::{Path, Policy, Risk};
use tessa_wire::{IfId, IsdAs};

use super::detour::Detour;
use super::fetch::Names;
use super::host::Host;
use super::requests::Requests;
use super::verdicts::next_review;
use super::window::Queue;
use super::{NoPaths, Outcome};

/// How old a cached answer may be when nothing is amiss, and when something is.
pub(super) const ANY_AGE: Duration = Duration::from_secs(300);
pub(super) const RECENT: Duration = Duration::from_millis(500);

pub(super) const SECOND: Duration = Duration::from_secs(1);

/// How many tries in a row a lookup that is told "busy" has before those behind it.
pub(super) const KEEPS_PLACE: u32 = 4;

/// What a route asks for. It goes on to the next step for as long as that may give what it lacks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Step {
    /// The fastest segments and their spares, in place of paths that are losing trust.
    Few,
    /// The usual sets.
    Usual,
    /// All down segments, and the usual segments from the nearest cores above the destination.
    Wide,
    /// All segments from all cores above the destination.
    All,
}

/// A route's next lookup.
#[derive(Clone, Copy, Debug)]
pub(super) struct Plan {
    pub due: Mono,
    pub need: Need,
    pub step: Step,
    pub max_age: Duration,
    /// It waits at the server for one of its sets to change.
    pub park: bool,
}

/// How far a route is from a final refusal.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Refusal {
    None,
    /// Sets from caches, or from one core, give no path. They are being read anew.
    Doubted,
    /// So have those. Parked questions watch them from here on.
    Confirmed,
}

pub(super) struct RouteState {
    pub dst: IsdAs,
    pub policy: Policy,
    pub users: u32,
    pub paths: Arc<[Path]>,
    /// [`Options::enough`](super::Options::enough).
    enough: usize,
    /// They were made of other routes' segments, or for another kind of member, and stand in until an answer gives some.
    pub is_inherited: bool,
    /// Why `paths` is empty, once that is known.
    pub why: Option<NoPaths>,
    pub refusal: Refusal,
    /// Its last answer may lack segments that the servers have, or be older than it asked for.
    pub is_partial: bool,
    /// When it was first wanted, if its lookups are to bypass the caches.
    pub fresh_since: Option<Mono>,
    pub plan: Plan,
    /// The least step that has left it lacking nothing. It goes back to that after a fault, and never
    /// to whole sets, which have no bound.
    pub enough_step: Step,
    /// All that the nearest cores above its destination have has left it short.
    pub needs_far_origins: bool,
    /// The number of its last lookup, whether that is still wanted, and the sets that it is for.
    pub lookups: u32,
    pub fetching: bool,
    pub names: Names,
    /// When it last had an answer.
    pub answered_at: Mono,
    /// The stamp of the sets that it last made its paths of.
    pub stamp: u64,
    /// That of the segments that it was last topped up from.
    pub topped_up_from: u64,
    /// Whether it has had an answer, and no wider lookup is under way.
    pub settled: bool,
    pub detour: Detour,
    /// Present while its policy allows none of the paths that members keep.
    pub requests: Option<Box<Requests>>,
    /// What all of its paths depended on when the servers last had no more to give.
    pub unavoidable: Vec<Risk>,
    /// Lookups in a row that got no answer, and answers in a row that left something to wish for.
    pub failures: u32,
    pub shortfalls: u32,
    /// The last of those failures was "busy".
    pub was_told_busy: bool,
    /// When the first of those failures began.
    pub failed_since: Option<Mono>,
    /// Links that are down kept paths out when it last made them.
    pub reduced: bool,
    /// A link came up during a lookup, so the answers may be from before that.
    pub has_missed_link: bool,
    /// The interfaces of its paths that have gone down or been banned, and since when answers have lacked each that
    /// is up again. It may outlive every segment over them.
    pub lost: BTreeMap<(IsdAs, IfId), Option<Mono>>,
    /// It has lost paths to a link, or to a loss of trust, since it last lacked nothing.
    pub is_cut: bool,
    pub is_rekeyed: bool,
    /// Some of its paths may be down, which left it lacking nothing, so `lost` and `is_cut` do not show it yet.
    pub was_spared: Cell<bool>,
    /// How many of its paths are losing trust, and when the first of them must go.
    pub doubted: (usize, Wall),
    /// When it last carried a message, as of the last change of trust.
    pub used_at: Mono,
}

impl RouteState {
    pub fn new(dst: IsdAs, policy: Policy, host: &Host, now: Mono) -> RouteState {
        let step = match host.options.breadth {
            Breadth::Few => Step::Few,
            Breadth::Usual => Step::Usual,
            Breadth::All => Step::All,
        };
        let max_age = if host.options.fresh { Duration::ZERO } else { ANY_AGE };
        RouteState {
            dst,
            policy,
            users: 0,
            paths: Arc::default(),
            enough: host.options.enough,
            is_inherited: false,
            why: None,
            refusal: Refusal::None,
            is_partial: false,
            fresh_since: host.options.fresh.then_some(now),
            plan: Plan { due: now, need: Need::NoPath, step, max_age, park: false },
            enough_step: Step::Wide,
            needs_far_origins: false,
            lookups: 0,
            fetching: false,
            names: Names::new(),
            answered_at: Mono(0),
            stamp: 0,
            topped_up_from: 0,
            settled: false,
            detour: Detour::default(),
            requests: None,
            unavoidable: Vec::new(),
            failures: 0,
            shortfalls: 0,
            was_told_busy: false,
            failed_since: None,
            reduced: false,
            has_missed_link: false,
            lost: BTreeMap::new(),
            is_cut: false,
            is_rekeyed: false,
            was_spared: Cell::new(false),
            doubted: (0, Wall::NEVER),
            used_at: Mono(0),
        }
    }

    /// What a route with these paths lacks. No spare is wanted for a risk that is `excused`.
    pub fn need_with<'a>(
        paths: impl Iterator<Item = &'a Path> + Clone,
        excused: &[Risk],
        host: &Host,
    ) -> Need {
        let Some(first) = paths.clone().next() else { return Need::NoPath };
        let is_common = |risk: &Risk| {
            !excused.contains(risk) && paths.clone().skip(1).all(|path| path.depends_on(*risk))
        };
        match paths.clone().count() {
            _ if first.risks().iter().any(is_common) => Need::NoSpare,
            count if count < host.options.enough => Need::TooFew,
            _ => Need::Refresh,
        }
    }

    /// What it lacks, by its paths that are up and keep their trust.
    pub fn need(&self, host: &mut Host, now: Wall) -> Need {
        let mut usable = Vec::from_iter(self.paths.iter().filter(|path| host.is_up(path)));
        if self.doubted.0 > 0 {
            usable.retain(|path| host.verdicts.of_path(path, &host.trust, now) == Wall::NEVER);
        }
        // The slowest were kept for having little in common with the fastest, so the comparison ends early.
        usable.get_mut(1..).unwrap_or_default().reverse();
        RouteState::need_with(usable.into_iter(), &self.unavoidable, host)
    }

    /// Whether it is being looked up for its first path under new keys.
    pub fn awaits_new_keys(&self) -> bool {
        self.is_rekeyed && (self.plan.step, self.plan.need) == (Step::Few, Need::NoPath)
    }

    /// Whether it has too few paths that keep their trust.
    pub fn is_short_after_new_keys(&self) -> bool {
        self.is_rekeyed && self.paths.len() < self.doubted.0 + self.enough
    }

    pub fn queue(&self) -> Queue {
        match self.plan.need {
            _ if self.awaits_new_keys() && !self.plan.park => Queue::Renewal,
            Need::Refresh if self.is_short_after_new_keys() => Queue::Refill,
            need => Queue::Of(need),
        }
    }

    /// Has it looked up now, unless a lookup that is as urgent is under way. It has none to make if
    /// it stays inside one network, or its policy forbids one of its ends.
    pub fn hurry(&mut self, need: Need, step: Step, max_age: Duration, now: Mono) {
        let is_pending = self.plan.due <= now && !self.plan.park && self.plan.need <= need;
        if self.plan.due != Mono::NEVER && !is_pending {
            self.plan = Plan { due: now, need, step, max_age, park: false };
            (self.fetching, self.shortfalls, self.failed_since) = (false, 0, None);
            self.refusal = Refusal::None;
        }
    }

    /// The wall clock has been set forward by `step`.
    pub fn on_clock_set(&mut self, step: Duration, now: Now) {
        if (now.mono..Mono::NEVER).contains(&self.plan.due) {
            self.plan.due = now.mono.max(self.plan.due - step);
            // What caches hold has aged as much.
            self.plan.max_age = self.plan.max_age.saturating_sub(step);
        }
    }

    /// Tries the next replica at once, and slows down when all have failed.
    pub fn on_failure(&mut self, outcome: Outcome, replicas: u32, host: &mut Host, now: Now) {
        self.failures = self.failures.saturating_add(1);
        let rounds = self.failures / replicas;
        let own =
            if rounds == 0 { Duration::ZERO } else { backoff(SECOND / 20, 2, rounds, SECOND) };
        let (why, told) = match outcome {
            Outcome::Busy { retry } => (NoPaths::Busy, retry),
            Outcome::Refused(reason) => (NoPaths::Refused(reason), own * 8),
            Outcome::NoReply | Outcome::Answered { .. } => (NoPaths::NoReply, Duration::ZERO),
        };
        // The window waits out the retry time, and it keeps its place there for a few tries. Then
        // the fault may well be its destination's, and others go first.
        self.was_told_busy = why == NoPaths::Busy;
        let keeps_place =
            why == NoPaths::Busy && !self.plan.park && !self.failures.is_multiple_of(KEEPS_PLACE);
        if !keeps_place {
            self.plan.due = now.mono + told.max(spread(own, &mut host.rng));
        }
        self.plan.park = false;
        if self.paths.is_empty() && rounds > 0 {
            self.why = Some(why);
        }
    }

    /// Drops the paths that have expired or whose trust is gone for good, and hurries the next
    /// lookup if need be.
    pub fn review(&mut self, host: &mut Host, now: Now) {
        let current = self.paths.iter().filter(|path| is_current(path, now.wall));
        let mut ends = Vec::from_iter(
            current.map(|path| (path, host.verdicts.of_path(path, &host.trust, now.wall))),
        );
        let has_news = next_review(ends.iter().map(|it| it.1)).0 > self.doubted.0;
        let has_expired = ends.len() < self.paths.len();
        ends.retain(|&(_, end)| now.wall < end);
        self.doubted = next_review(ends.iter().map(|it| it.1));
        if ends.len() < self.paths.len() {
            let left = ends.into_iter().map(|(path, _)| path.clone()).collect();
            self.note_lost_links(host);
            self.paths = left;
            if self.paths.is_empty() {
                self.why = Some(match (self.failures, self.is_rekeyed || has_expired) {
                    (1.., _) => NoPaths::NoReply,
                    (0, true) => NoPaths::Partial(self.dst),
                    (0, false) => NoPaths::Unverified(self.dst),
                });
            }
        }
        if has_news {
            let (need, step) = match self.need(host, now.wall) {
                need @ (Need::NoPath | Need::NoSpare) => (need, Step::Few),
                Need::TooFew | Need::Refresh => (Need::Refresh, self.plan.step.max(Step::Usual)),
            };
            host.refreshes.on_lack(now.mono);
            self.is_rekeyed = true;
            self.hurry(need, step, ANY_AGE, now.mono);
        } else if has_expired {
            match self.need(host, now.wall) {
                need if need >= self.plan.need.min(Need::TooFew) => {}
                // It is being tried already, at the pace that its servers allow.
                need if self.failures > 0 => self.plan.need = need,
                need => self.hurry(need, self.plan.step, RECENT, now.mono),
            }
        }
    }

    /// When [`RouteState::review`] has a path to drop, whether or not a lookup has ended by then.
    pub fn review_due(&self, now: Now) -> Mono {
        let expiry = self.paths.iter().map(Path::expiry).min().unwrap_or(Wall::NEVER);
        now.mono + (self.doubted.1.min(expiry - MAX_SKEW) - now.wall)
    }
}

pub(super) fn is_current(path: &Path, now: Wall) -> bool {
    now + MAX_SKEW < path.expiry()
}

pub(super) fn backoff(first: Duration, factor: u32, tries: u32, most: Duration) -> Duration {
    first.saturating_mul(factor.saturating_pow(tries)).min(most)
}

/// From half to one and a half times `pause`, so that hosts that start together drift apart.
pub(super) fn spread(pause: Duration, rng: &mut fastrand::Rng) -> Duration {
    pause.mul_f32(0.5 + rng.f32())
}
