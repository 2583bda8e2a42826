//! Probes that earn a path its place: the current one while it is in doubt, and else a better one.
//!
//! They only feed the estimate and the paths' records. Delivery never depends on them.

use std::time::Duration;

use smallvec::SmallVec;
use tessa_clock::Mono;

use super::choice::{Rating, Ratings, order};
use super::peer::Peer;
use super::route::PathKey;
use super::rtt::HostRtt;
use super::tuning::{AFTERMATH, FEW, FORGOTTEN, GRACE, ONSET, PROOF, TOGETHER, UNCONFIRMED};
use super::{Context, PROMISE};

#[derive(Default)]
pub(super) struct Trials {
    /// The paths on trial, and the acks that each owes.
    paths: SmallVec<[(PathKey, u32); 1]>,
    /// They are only for a return, so they can wait.
    is_leisurely: bool,
    /// When the next probes may leave. None do before an ack if `is_blocked`.
    next_at: Mono,
    is_blocked: bool,
    /// They are not needed before this.
    starts_at: Mono,
    /// The hold-down: how long it was last, and when it ends. Each failure doubles it.
    held_for: Duration,
    failed_at: Mono,
    /// The path that passed last, when it did, and the hold-down before that.
    passed: Option<(PathKey, Mono, Duration)>,
}

impl Trials {
    #[inline]
    pub fn due(&self) -> Mono {
        if self.paths.is_empty() || self.is_blocked {
            Mono::NEVER
        } else {
            self.next_at.max(self.starts_at)
        }
    }

    #[inline]
    pub fn has(&self, path: PathKey) -> bool {
        self.paths.iter().any(|it| it.0 == path)
    }

    /// A path has lost a packet, or is no better after all. That ends its trial for a return.
    pub fn fail(&mut self, path: PathKey, now: Mono) {
        if self.is_leisurely && self.has(path) {
            self.paths.clear();
            self.hold_down(self.held_for, now);
        }
    }

    /// The peer leaves a path that is failing. If it has only lately returned there, the trial has failed after all.
    pub fn relapse(&mut self, path: PathKey, now: Mono) {
        if let Some((_, at, held_for)) = self.passed.take_if(|it| it.0 == path)
            && now - at < UNCONFIRMED
        {
            self.hold_down(held_for, now);
        }
    }

    fn hold_down(&mut self, before: Duration, now: Mono) {
        (self.held_for, self.failed_at) = ((2 * before).clamp(PROMISE, FORGOTTEN / 4), now);
    }
}

/// The least time between two probes of a path, so that they do not share their fate.
fn gap(rtt: &HostRtt) -> Duration {
    TOGETHER.max(rtt.batching(1) / 2)
}

/// The paths whose trial cannot wait: that in use while it is in doubt, and its rivals if it may well be hostile.
fn urgent(own: &Rating, paths: &[Rating], has_rivals: bool) -> Ratings {
    // After a third loss more probes would tell nothing new, but a shared path is left only for a measured rate.
    let is_settled =
        |it: &Rating| if it.is_shared { it.is_lossy } else { usize::from(it.lost) >= FEW };
    let is_open = |it: &Rating| !is_settled(it) && (it.owed > 0 || !it.is_acked);
    let mut picked = Ratings::new();
    if own.owed_by_suspects > 0 && has_rivals && own.guilt > ONSET {
        picked.extend(paths.iter().copied().filter(|it| it.place != own.place && !it.is_noticed));
        picked.retain(|it| is_open(it));
        picked.sort_by_key(|it| order(it.cost()));
        picked.truncate(2 * FEW);
    }
    if (own.owed_by_suspects > 0 || own.is_failing || own.is_convicted()) && is_open(own)
        || own.is_shared && own.is_noticed
    {
        picked.insert(0, *own);
    }
    picked
}

impl Peer {
    /// Picks the paths to put on trial, beside its `own`. Returns when to look again.
    pub fn pick_trials(&mut self, own: &Rating, paths: &[Rating], cx: &mut Context) -> Mono {
        let (now, route) = (cx.now.mono, &cx.routes.all[self.route]);
        let toll =
            |it: &Rating| if cx.has_tolls() { self.toll(it.place, cx) } else { Duration::ZERO };
        let (present, own_toll) = (own.delay + own.surplus, toll(own).as_secs_f32());
        let shared = |place| route.shared(own.place, place, &cx.links);
        let twin = self.steering.spares.first().and_then(|&key| cx.paths[key].place);
        let is_spare = |it: &Rating| {
            self.steering.is_protected
                && twin.is_none_or(|twin| {
                    shared(it.place) < shared(twin) || it.place == twin && it.is_unheard
                })
        };
        let is_detour = |it: &Rating| {
            own_toll > 0.0 && !it.is_fit() && it.delay + toll(it).as_secs_f32() < present + own_toll
        };
        let has_left = paths.iter().any(|it| !it.is_shared);
        // An alarm must not outlast its cause, even where no message misses the link.
        let is_accused = |it: &Rating| {
            let is_convicted = |&id: &_| cx.health.estimate.convicted_at(id).is_some();
            cx.diagnose && it.owed > 0 && route.links(it.place).iter().any(is_convicted)
        };
        let is_wanted = |it: &&Rating| {
            // The operator is told which link it is, so a path that has only some of the suspects is tried.
            let is_telling =
                cx.diagnose && it.lost == 0 && it.owed_by_suspects > 0 && it.guilt > ONSET;
            let is_telling = is_telling || !it.is_noticed && is_accused(it);
            let is_better = it.delay < present || it.is_shared && has_left;
            it.place != own.place && (is_better || is_detour(it) || is_spare(it) || is_telling)
        };
        let wanted = Ratings::from_iter(paths.iter().filter(is_wanted).copied());
        // A notice ends without a new plan, and the trial of what it has covered is then due.
        let is_content = wanted.is_empty() && own.owed == 0 && !paths.iter().any(is_accused);
        if self.held == 0 && now - self.sent_at > AFTERMATH {
            // An idle peer is sent nothing. Its next message brings a new plan.
            self.steering.trials.paths.clear();
            return if is_content { Mono::NEVER } else { now };
        }
        let is_noisy = cx.health.estimate.is_noisy();
        let has_rivals = !self.is_overloaded(cx) && (!is_noisy || own.is_convicted());
        let mut picked = urgent(own, paths, has_rivals);
        let is_leisurely = picked.is_empty();
        // Where losses are common, messages supply most of the acks before their grace ends.
        let can_wait = is_noisy && picked.len() == 1 && own.exposure == 0.0 && own.is_acked;
        let barred_at = self.steering.suspects.changes_at(now).min(now + GRACE);
        let takes = Duration::from_secs_f32(present) + 2 * TOGETHER * own.owed_by_suspects;
        let starts_at = if can_wait { barred_at - takes } else { now };
        // Protection and shared paths are wanted back at once, however often they have failed.
        let is_missed = |it: &Rating| is_spare(it) || it.is_shared && has_left;
        let longest = if wanted.iter().any(is_missed) { PROMISE } else { FORGOTTEN };
        let first =
            |it: &&Rating| (!is_spare(it), it.is_noticed, !it.is_shared, it.lost, order(it.cost()));
        let next = wanted.iter().min_by_key(first).copied();

        let trials = &mut self.steering.trials;
        let going = paths.iter().find(|it| it.key.is_some_and(|key| trials.has(key)));
        match going.filter(|_| trials.is_leisurely && is_leisurely) {
            Some(it) if wanted.iter().all(|other| other.place != it.place) => {
                let held_for = std::mem::take(&mut trials.held_for);
                trials.passed = it.key.map(|key| (key, now, held_for));
            }
            Some(it)
                if it.owed > 0
                    || it.is_noticed
                    || !it.is_acked
                    || it.is_shared && it.key.is_some_and(|key| cx.paths[key].awaited > 0)
                    || it.used_at < trials.failed_at =>
            {
                picked.push(*it)
            }
            Some(it) => it.key.into_iter().for_each(|key| trials.fail(key, now)),
            None => {}
        }
        let held_until = trials.failed_at + trials.held_for.min(longest);
        if picked.is_empty() && now >= held_until && self.steering.search.stage == 0 {
            let next =
                next.filter(|it| !it.is_noticed || cx.links.may_try(route.links(it.place), now));
            picked.extend(next);
            trials.failed_at = if next.is_some() { now } else { trials.failed_at };
        }
        let owed = |it: &Rating| if it.place == own.place { it.owed_by_suspects } else { it.owed };
        let on_trial =
            picked.iter().map(|it| (self.state(it.place, cx), owed(it).max(1))).collect();
        let trials = &mut self.steering.trials;
        (trials.paths, trials.is_leisurely, trials.is_blocked) = (on_trial, is_leisurely, false);
        trials.starts_at = starts_at;
        // It may have been put off for a full path that is no longer the only one.
        trials.next_at = trials.next_at.min(now + gap(&cx.rtt));
        match held_until {
            _ if is_content => Mono::NEVER,
            until if until > now => until,
            _ => now + PROMISE,
        }
    }

    /// Sends each path on trial its next probe. The more it has acked, the more may be under way.
    pub fn go_on_trial(&mut self, cx: &mut Context) {
        let (now, is_leisurely) = (cx.now.mono, self.steering.trials.is_leisurely);
        let (mut next_at, soonest) = (Mono::NEVER, now + gap(&cx.rtt));
        for (path, owed) in self.steering.trials.paths.clone() {
            let state = &cx.paths[path];
            // It may be dead, which one probe shows as well as many.
            let is_alive = !state.record.is_failing() && now - state.heard < PROMISE;
            let most = match is_alive {
                true if is_leisurely => 1 + 2 * u32::from(state.record.run),
                true => PROOF,
                false if is_leisurely => 1,
                false => 2,
            };
            if state.awaited >= most.min(owed) {
                continue;
            }
            next_at = next_at.min(state.probe_at.max(soonest));
            if now < state.probe_at {
                continue;
            }
            let size = cx.health.estimate.size(&state.parts).max(state.record.failing_size());
            let size = size.max(self.steering.search.size);
            let is_paid = match is_leisurely || self.is_overloaded(cx) {
                true => cx.health.trials.take_spare(now),
                false => cx.health.trials.take(now),
            };
            let is_down = state.links.iter().any(|&id| cx.links[id].down);
            if !(is_paid && !is_down && self.probe(path, size, cx)) {
                return self.steering.trials.paths.clear();
            }
            let size = size.min(cx.paths[path].mtu);
            cx.paths[path].probe_at = self.hold(path, cx).after_probe(size, now);
        }
        let trials = &mut self.steering.trials;
        trials.is_blocked = next_at == Mono::NEVER;
        if !trials.is_blocked {
            trials.next_at = next_at;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_failed_return_doubles_the_hold_down_and_a_loss_is_renewed_before_it_is_forgotten() {
        let (mut trials, path) = (Trials::default(), PathKey::default());
        let held = [(); 6].map(|()| {
            (trials.paths, trials.is_leisurely) = (smallvec::smallvec![(path, 1)], true);
            (0..3).for_each(|_| trials.fail(path, Mono::START));
            trials.held_for.as_secs()
        });
        assert_eq!((held, trials.due()), ([1, 2, 4, 8, 16, 16], Mono::NEVER));
    }

    #[test]
    fn a_path_in_doubt_is_probed_and_its_rivals_too_if_it_may_well_be_hostile() {
        let picks = |own: Rating| {
            let others =
                (1..9).map(|place| Rating { place, delay: place as f32, ..Rating::default() });
            Vec::from_iter(urgent(&own, &Vec::from_iter(others), true).iter().map(|it| it.place))
        };
        let doubted = Rating { owed_by_suspects: 9, owed: 9, ..Rating::default() };
        assert_eq!(picks(Rating::default()), [0; 0]);
        assert_eq!(picks(doubted), [0]);
        assert_eq!(picks(Rating { guilt: 0.5, ..doubted }), [0, 1, 2, 3, 4, 5, 6]);
        assert_eq!(picks(Rating { guilt: 1.0, lost: 3, ..doubted }), [1, 2, 3, 4, 5, 6]);
    }
}
