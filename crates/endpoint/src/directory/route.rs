//! One destination under one policy: its paths, and when and how they are next looked up.
//!
//! A route with enough paths asks again only before they expire, or about hourly. A failure
//! causes a prompt lookup only if it leaves no path.

use std::collections::BTreeMap;
use std::mem::take;
use std::sync::Arc;
use std::time::Duration;

use tessa_clock::{MAX_SKEW, Mono, Now, Wall};
use tessa_path::set::{Breadth, Fetched, Gaps};
use tessa_path::{
    LinkStates, Path, PathHop, Policy, Query, Rejection, Segment, Verified, all_fall_to, combine,
};
use tessa_trust::TrustStore;
use tessa_wire::{IfId, Isd, IsdAs};

use super::patch::Patches;
use super::recovery::{self, Next, Recovery, is_new};
use super::verdicts::{Verdict, Verdicts};
use super::{NoPaths, Options, Outcome};

/// With fewer paths that are up and trusted, a route looks for more.
pub(super) const FEW_PATHS: usize = 4;

/// With up to so many members, a network has few links between its domains, and wide sets cost it
/// little. Its routes prepare for more failures at once.
const SMALL_NETWORK: usize = 64;

/// How old a cached answer may be when nothing is amiss, and when something is.
pub(super) const ANY_AGE: Duration = Duration::from_secs(300);
pub(super) const RECENT: Duration = Duration::from_millis(500);

pub(super) const SECOND: Duration = Duration::from_secs(1);

/// What all routes of a host share.
pub(super) struct Host {
    pub me: IsdAs,
    pub core: bool,
    pub options: Options,
    /// The place of each interface's router in the topology's list.
    pub routers: BTreeMap<IfId, usize>,
    pub trust: TrustStore,
    pub verdicts: Verdicts,
    pub beat: recovery::Beat,
    pub link_states: LinkStates,
    pub rng: fastrand::Rng,
    /// When senders may next ask for more paths: for a route with few, and for one with plenty.
    pub more_from: [Mono; 2],
}

/// Lookups are paced in lanes, so that unreachable destinations do not hold up others.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Lane {
    First,
    Retry,
    /// For routes whose paths are losing trust.
    Recovery,
}

pub(super) struct Route {
    pub dst: IsdAs,
    pub policy: Policy,
    pub users: u32,
    pub paths: Arc<[Path]>,
    /// Why `paths` is empty, once that is known.
    pub why: Option<NoPaths>,
    pub patches: Patches,
    /// The next lookup: when, how wide and how recent.
    pub due: Mono,
    pub breadth: Breadth,
    /// Whether it asks for every down segment, whatever its breadth.
    pub all_downs: bool,
    pub max_age: Duration,
    pub fetching: bool,
    /// Whether it has had an answer, and no wider lookup is under way.
    pub settled: bool,
    pub limit: usize,
    /// Lookups in a row that got no answer, and answers in a row that left something to wish for.
    failures: u32,
    pub shortfalls: u32,
    /// The last answer lacked segments because a link was down.
    pub reduced: bool,
    /// It gave no path.
    pub found_none: bool,
    /// Present from when its paths lose trust until it has a few others.
    pub recovery: Option<Recovery>,
    /// It has had a few paths since then, and no full answer yet.
    pub thin: bool,
    /// While it keeps paths that are losing trust: when they are next judged.
    spares_due: Option<Mono>,
}

impl Route {
    pub fn new(dst: IsdAs, policy: Policy, host: &Host, now: Mono) -> Route {
        Route {
            dst,
            policy,
            users: 0,
            paths: Arc::default(),
            why: None,
            patches: Patches::default(),
            due: now,
            breadth: host.options.breadth,
            max_age: if host.options.fresh { Duration::ZERO } else { ANY_AGE },
            all_downs: false,
            fetching: false,
            settled: false,
            limit: host.options.paths,
            failures: 0,
            shortfalls: 0,
            reduced: false,
            found_none: false,
            recovery: None,
            thin: false,
            spares_due: None,
        }
    }

    /// The lane of its next lookup.
    pub fn lane(&self) -> Lane {
        if self.recovery.is_some() {
            Lane::Recovery
        } else if self.failures > 0 || self.shortfalls > 0 {
            Lane::Retry
        } else {
            Lane::First
        }
    }

    /// Makes paths of an answer. Earlier paths that are still valid fill the places left: their
    /// segments may be cut above the part that they use, or only for now. The last few that avoid
    /// the failures stay in any case.
    pub fn on_answer(&mut self, mut sets: [Fetched; 3], host: &mut Host, now: Now) {
        if self.recovery.is_some() {
            for Fetched { set, .. } in &mut sets {
                *set = take(set)
                    .retain(|s| host.verdicts.of(s, &host.trust, now.wall) == Verdict::Good);
            }
        }
        let sets = &sets;
        let mut gaps = Gaps::default();
        sets.iter().for_each(|fetched| gaps |= fetched.gaps);
        let limit = self.recovery.as_ref().map_or(self.limit, Recovery::paths);
        let mut paths = self.combine(segments(sets), &self.policy, &[], limit, host, now.wall);
        let (found, renew_in) = (paths.len(), renew_in(&paths, &mut host.rng, now.wall));
        let first = !self.settled;
        let rejected = sets.iter().any(|fetched| fetched.forged + fetched.lapsed > 0);
        let forbidden = (found == 0).then(|| self.rejection(sets, host, now.wall)).flatten();
        // A server that has yet to hear of a dead link may have chosen its few segments over it.
        // One whose clock is behind takes segments for current whose successors are owed.
        let is_unusable =
            |s: &Verified<Segment>| host.link_states.blocks(s) || !s.servable(now.wall);
        gaps.partial |= found == 0 && segments(sets).into_iter().flatten().any(is_unusable);
        // The first few segments after a change of keys say nothing of the others.
        gaps.partial |= found == 0 && self.recovery.is_some() && gaps.truncated;
        let earlier = take(&mut self.paths);
        let mut clear = paths.iter().filter(|p| self.is_clear(p, host)).take(FEW_PATHS).count();
        for old in self.clear_first(&earlier, host) {
            if (paths.len() < self.limit || clear < FEW_PATHS && self.is_clear(old, host))
                && paths.iter().all(|path| path.hops() != old.hops())
                && is_current(old, now.wall)
                && (found == 0
                    || host.verdicts.of_path(old, &host.trust, now.wall) == Verdict::Good)
            {
                clear += 1;
                paths.push(old.clone());
            }
        }
        paths.sort_by_key(Path::latency);
        self.paths = paths.into();
        self.why = self.paths.is_empty().then_some(match forbidden.clone() {
            _ if rejected => NoPaths::Unverified(self.dst),
            _ if gaps.partial => NoPaths::Partial(self.dst),
            Some(why) if gaps.detouring => NoPaths::PolicyForNow(why),
            Some(why) => NoPaths::Policy(why),
            None if gaps.detouring => NoPaths::NoneForNow(self.dst),
            None => NoPaths::NoneExists(self.dst),
        });
        (self.failures, self.reduced, self.found_none) = (0, gaps.reduced, found == 0);

        let had_spares = self.spares_due.take().is_some();
        self.thin = self.recovery.is_some() || self.thin && gaps.partial;
        if let Some(recovery) = &mut self.recovery {
            let has_ups = host.core || !sets[0].set.segments().is_empty();
            let is_forbidden = forbidden.is_some();
            (self.settled, self.max_age) = (true, RECENT);
            let next = recovery.on_answer((found > 0).then_some(&self.paths[..]), is_forbidden);
            let (pause, is_robust) = (recovery.pause(), recovery.is_robust(self.paths.iter()));
            self.add_spares(&earlier, now.mono);
            match next {
                Next::Again => self.due = host.beat.after(pause, now.mono),
                Next::Wider => {
                    self.due = host.beat.after(pause, now.mono);
                    if gaps.truncated && has_ups {
                        self.breadth = self.breadth.wider();
                    }
                }
                Next::Done => {
                    // Down segments that the change of keys left alone are the usual ones already.
                    let has_few_downs = sets[2].set.segments().iter().any(|s| is_new(s, now.wall));
                    self.end_step(
                        host.core || has_few_downs || !is_robust,
                        renew_in,
                        host,
                        now.mono,
                    );
                }
            }
            return;
        }

        // Everybody looks up at once after a failure, so a route that it hit makes do with a few.
        let is_hit = gaps.reduced && earlier.iter().any(|path| !self.is_clear(path, host));
        let enough = if is_hit { FEW_PATHS } else { host.options.enough };
        let cores_may_help = forbidden.is_some() || found > 0 && !is_hit;
        let can_widen = self.breadth < Breadth::All
            && if cores_may_help {
                gaps.truncated
            } else {
                sets[2].gaps.truncated && !self.all_downs
            };
        let fragile = !is_hit && found > 0 && self.needs_more_cores(&sets[1], host, now.wall);
        if had_spares && (found < enough || fragile || gaps.partial) {
            self.add_spares(&earlier, now.mono);
        }
        self.settled = !(found < enough && can_widen || fragile);
        if !self.settled {
            self.widen(cores_may_help);
            (self.due, self.why) = (now.mono, None);
            return;
        }
        let settling = sets.iter().any(|fetched| fetched.set.is_settling(now.wall));
        let amiss = gaps.partial || found < enough || settling && (first || self.shortfalls > 0);
        let pause = if found == 0 && !matches!(self.why, Some(NoPaths::Policy(_))) || rejected {
            let may_fill = (gaps.partial || gaps.detouring) && !rejected;
            let most = if may_fill { SECOND * 2 } else { SECOND * 8 };
            backoff(SECOND / 4, 2, self.shortfalls, most)
        } else if amiss {
            backoff(SECOND, if gaps.partial { 2 } else { 4 }, self.shortfalls, SECOND * 300)
        } else {
            SECOND * 3_600
        };
        self.shortfalls = if amiss { self.shortfalls.saturating_add(1) } else { 0 };
        let pause = spread(pause, &mut host.rng).min(renew_in);
        self.due = now.mono + pause;
        // Servers fetch the missing part of a partial set again without being told to.
        let only_partial = gaps.partial && found >= enough && pause < renew_in;
        self.max_age = if only_partial { ANY_AGE } else { (pause / 8).clamp(RECENT, ANY_AGE) };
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
        self.due = now.mono + told.max(spread(own, &mut host.rng));
        if self.recovery.is_some() && self.due > now.mono {
            self.due = host.beat.after(self.due - now.mono, now.mono);
        }
        if self.paths.is_empty() && rounds > 0 {
            self.why = Some(why);
        }
    }

    /// Drops the paths that have expired or whose trust is gone for good, and hurries the next
    /// lookup if need be. Keys of the `doubted` domains may have lost trust since the last review.
    pub fn review(&mut self, doubted: &[Isd], host: &mut Host, now: Now) {
        let mut keep: Vec<bool> =
            self.paths.iter().map(|path| is_current(path, now.wall)).collect();
        let in_flux = self.recovery.is_some() || self.spares_due.is_some();
        if in_flux || !doubted.is_empty() {
            let is_doubted = |hop: &PathHop| doubted.contains(&hop.isd_as.isd());
            let judge = |path: &Path| match in_flux || path.hops().iter().any(is_doubted) {
                true => host.verdicts.of_path(path, &host.trust, now.wall),
                false => Verdict::Good,
            };
            let verdicts: Vec<_> = self.paths.iter().map(judge).collect();
            // Losing its spares is no reason to recover again.
            let has_spares = self.spares_due.is_some() && verdicts.contains(&Verdict::Good);
            if self.recovery.is_some() || !has_spares {
                self.follow_verdicts(&verdicts, &keep, host, now.mono);
            }
            let keeps_old = in_flux || self.recovery.is_some() || self.thin;
            self.spares_due = recovery::next_review(&verdicts, now.mono).filter(|_| keeps_old);
            let worst = if keeps_old { Verdict::InGrace } else { Verdict::Good };
            keep.iter_mut().zip(verdicts).for_each(|(kept, verdict)| *kept &= verdict <= worst);
        }
        if keep.contains(&false) {
            let kept = self.paths.iter().zip(keep).filter(|(_, kept)| *kept);
            self.paths = kept.map(|(path, _)| path.clone()).collect();
            if self.paths.is_empty() {
                let silent = self.failures > 0;
                self.why =
                    Some(if silent { NoPaths::NoReply } else { NoPaths::Unverified(self.dst) });
            }
        }
    }

    /// When [`Route::review`] has a path to drop, whether or not a lookup has ended by then.
    pub fn review_due(&self, now: Now) -> Mono {
        let expiry = self.paths.iter().map(Path::expiry).min().unwrap_or(Wall::NEVER);
        self.spares_due.unwrap_or(Mono::NEVER).min(now.mono + ((expiry - MAX_SKEW) - now.wall))
    }

    /// Fills the places left with `old` paths, which a review must judge before they are used.
    fn add_spares(&mut self, old: &[Path], now: Mono) {
        let is_missing = |old: &&Path| self.paths.iter().all(|path| path.hops() != old.hops());
        let all = self.paths.iter().chain(old.iter().filter(is_missing)).take(self.limit);
        let mut paths = Vec::from_iter(all.cloned());
        paths.sort_by_key(Path::latency);
        (self.paths, self.spares_due) = (paths.into(), Some(now));
    }

    /// Starts or ends the recovery, by the verdicts on the paths that are `current`.
    fn follow_verdicts(
        &mut self,
        verdicts: &[Verdict],
        current: &[bool],
        host: &mut Host,
        now: Mono,
    ) {
        let paths = Arc::clone(&self.paths);
        let judged = || paths.iter().zip(verdicts).zip(current).filter(|j| *j.1).map(|j| j.0);
        let good = || judged().filter(|(_, verdict)| **verdict == Verdict::Good).map(|j| j.0);
        let all = || judged().map(|(path, _)| path);
        if good().count() == all().count() {
            // Certificates that were late have made its paths good again.
            if self.recovery.take_if(|recovery| recovery.is_moot(good())).is_some() {
                (self.breadth, self.max_age) = (host.options.breadth, ANY_AGE);
            }
        } else if self.recovery.is_none() {
            self.recovery = Recovery::if_needed(all(), good(), now);
            if self.recovery.is_some() {
                self.due = self.due.min(host.beat.after(recovery::FIRST_AFTER, now));
                (self.breadth, self.max_age, self.shortfalls) =
                    (Breadth::Few, recovery::MAX_AGE, 0);
            } else if good().count() < host.options.enough {
                self.thin = true;
                self.refill(now, self.due - now, host, now);
            }
        }
    }

    /// Goes on to the recovery's second step if that `helps`, and else ends it.
    fn end_step(&mut self, helps: bool, latest: Duration, host: &mut Host, now: Mono) {
        let Some(mut recovery) = self.recovery.take() else { return };
        self.refill(recovery.began, latest, host, now);
        match recovery.second_step(self.due, host, now).filter(|_| helps) {
            Some(due) => (self.recovery, self.due) = (Some(recovery), due),
            None => self.breadth = host.options.breadth,
        }
    }

    /// Has the full set of paths fetched in its turn, or after `latest`.
    fn refill(&mut self, began: Mono, latest: Duration, host: &mut Host, now: Mono) {
        self.due = recovery::refill_at(began, host, now).min(now + latest);
        self.max_age = (self.due - began).min(recovery::MAX_AGE);
    }

    /// Whether a few cut links between cores would take every path, although the servers have more
    /// core segments. A policy can leave little of the usual few.
    fn needs_more_cores(&self, cores: &Fetched, host: &Host, now: Wall) -> bool {
        let is_core = |isd_as: IsdAs| host.trust.cores(isd_as.isd(), now).contains(&isd_as);
        let cuts = if host.trust.member_count() <= SMALL_NETWORK { 4 } else { 2 };
        self.breadth == Breadth::Usual
            && cores.gaps.truncated
            && all_fall_to(&self.paths, cuts, &|link| link.0.iter().all(|end| is_core(end.0)))
    }

    /// Why the policy rejects the fastest path, if there is one.
    fn rejection(&self, sets: &[Fetched; 3], host: &Host, now: Wall) -> Option<Rejection> {
        let fastest = self.combine(segments(sets), &Policy::default(), &[], 1, host, now).pop()?;
        self.policy.check(fastest.hops()).err()
    }

    pub fn combine(
        &self,
        [ups, cores, downs]: [&[Verified<Segment>]; 3],
        policy: &Policy,
        avoided: &[(IsdAs, IfId)],
        limit: usize,
        host: &Host,
        now: Wall,
    ) -> Vec<Path> {
        combine(&Query {
            src: host.me,
            dst: self.dst,
            ups,
            cores,
            downs,
            policy,
            is_down: &|isd_as, id| {
                host.link_states.is_down(isd_as, id)
                    || avoided.contains(&(isd_as, id))
                    || isd_as == host.me && !host.routers.contains_key(&id)
            },
            router_of: &|id| host.routers.get(&id).copied().unwrap_or(0),
            now,
            limit,
        })
    }
}

fn segments(sets: &[Fetched; 3]) -> [&[Verified<Segment>]; 3] {
    sets.each_ref().map(|fetched| fetched.set.segments())
}

fn is_current(path: &Path, now: Wall) -> bool {
    now + MAX_SKEW < path.expiry()
}

/// How long until the first of these paths needs newer segments. Origins refresh a segment by 70%
/// of the time that it can be served; if that has not happened, each try waits a part of what life is left.
fn renew_in(paths: &[Path], rng: &mut fastrand::Rng, now: Wall) -> Duration {
    let share = 0.74 + 0.06 * rng.f32();
    let segments = paths.iter().flat_map(Path::segments);
    let waits = segments.map(|segment| {
        let (born, end) = (segment.originated_at(), segment.expiry() - MAX_SKEW);
        ((born + (end - born).mul_f32(share)) - now).max((end - now) / 3)
    });
    waits.min().map_or(Duration::MAX, |wait| wait.max(RECENT))
}

fn backoff(first: Duration, factor: u32, tries: u32, most: Duration) -> Duration {
    first.saturating_mul(factor.saturating_pow(tries)).min(most)
}

/// From half to one and a half times `pause`, so that hosts that start together drift apart.
pub(super) fn spread(pause: Duration, rng: &mut fastrand::Rng) -> Duration {
    pause.mul_f32(0.5 + rng.f32())
}
