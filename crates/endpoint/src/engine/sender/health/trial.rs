//! Probes that earn a path its place: the current one while it is in doubt, and else a better one.
//!
//! They only feed the estimate and the paths' records. Delivery never depends on them.

use std::time::Duration;

use smallvec::SmallVec;
use tessa_clock::Mono;

use super::cost::{Rating, Ratings, order};
use super::record::Record;
use super::{HostHealth, PathHealth};
use crate::engine::sender::admission::Pressure;
use crate::engine::sender::paths::{PathKey, PathState, Paths, PathsMut};
use crate::engine::sender::recovery::{Extra, HostRtt, Need, Search};
use crate::engine::sender::tuning::{
    FEW, FORGOTTEN, GRACE, ONSET, PROMISE, PROOF, TOGETHER, UNCONFIRMED,
};

/// One peer's trials.
#[derive(Default)]
pub(super) struct Trials {
    /// The paths on trial, and the acks that each owes.
    paths: OnTrial<PathKey>,
    /// They are only for a return, so they can wait.
    pub is_leisurely: bool,
    /// When the next probes may leave. None do before an ack if `is_blocked`.
    next_at: Mono,
    is_blocked: bool,
    /// No probe is needed before this.
    starts_at: Mono,
    /// The hold-down after a failed trial: its length, which each failure doubles, and its start.
    held_for: Duration,
    failed_at: Mono,
    /// The path that passed last, when it did, and the hold-down before that.
    passed: Option<(PathKey, Mono, Duration)>,
}

/// Paths, each with the acks that it owes.
pub type OnTrial<Path> = SmallVec<[(Path, u32); 1]>;

/// One pass over the paths on trial.
pub struct TrialRound {
    next: usize,
    /// The host's timers are tight. Until then its stages are slow, and a rival's probe may find a path sooner.
    is_settled: bool,
    /// When the next pass may begin, and when some path wants it.
    soonest: Mono,
    next_at: Mono,
}

impl Trials {
    #[inline]
    fn due(&self) -> Mono {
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

    /// The path whose trial for a return goes on. One that is no longer `wanted` has passed, and one that is
    /// cleared and still not taken has failed.
    fn review(&mut self, ratings: &[Rating], wanted: &Wanted, paths: Paths) -> Option<Rating> {
        let it = ratings.iter().find(|it| it.key.is_some_and(|key| self.has(key)))?;
        let key = it.key?;
        if !wanted.has(it) {
            self.passed = Some((key, paths.now, std::mem::take(&mut self.held_for)));
            return None;
        }
        let goes_on = it.owed > 0
            || it.is_noticed
            || !it.is_acked
            || it.is_shared && paths[key].timing.awaited() > 0
            || it.used_at < self.failed_at;
        if !goes_on {
            self.fail(key, paths.now);
        }
        goes_on.then_some(*it)
    }
}

/// The least time between two probes of a path, so that they do not share their fate.
fn gap(rtt: &HostRtt) -> Duration {
    TOGETHER.max(rtt.batching(1) / 2)
}

/// The paths whose trial cannot wait: that in use while it is in doubt, and its rivals if it may well be hostile.
fn urgent(own: &Rating, ratings: &[Rating], has_rivals: bool) -> Ratings {
    // After a third loss more probes would tell nothing new, but a shared path is left only for a measured rate.
    let is_settled =
        |it: &Rating| if it.is_shared { it.is_lossy } else { usize::from(it.lost) >= FEW };
    let is_open = |it: &Rating| !is_settled(it) && (it.owed > 0 || !it.is_acked);
    let mut picked = Ratings::new();
    if own.owed_by_suspects > 0 && has_rivals && own.guilt > ONSET {
        picked.extend(ratings.iter().copied().filter(|it| it.place != own.place && !it.is_noticed));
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

/// The paths that a peer would like to have cleared, when there is time. Most plans ask about few of them.
struct Wanted<'a> {
    own: &'a Rating,
    ratings: &'a [Rating],
    host: &'a HostHealth,
    paths: Paths<'a>,
    pressure: Pressure<'a>,
    own_toll: f32,
    /// The peer has left the shared paths.
    has_left: bool,
}

impl<'a> Wanted<'a> {
    fn beside(
        own: &'a Rating,
        ratings: &'a [Rating],
        host: &'a HostHealth,
        paths: Paths<'a>,
        pressure: Pressure<'a>,
    ) -> Wanted<'a> {
        let own_toll = pressure.toll(own.place, paths).as_secs_f32();
        let has_left = ratings.iter().any(|it| !it.is_shared);
        Wanted { own, ratings, host, paths, pressure, own_toll, has_left }
    }

    fn has(&self, it: &Rating) -> bool {
        let &Wanted { own, host, paths, pressure, own_toll, .. } = self;
        let present = own.delay + own.surplus;
        let is_faster = || it.delay < present && !pressure.has_delay(it.place, paths);
        let is_detour = || {
            own_toll > 0.0
                && !it.is_fit()
                && it.delay + pressure.toll(it.place, paths).as_secs_f32() < present + own_toll
        };
        // The operator is told which link it is, so a path that has only some of the suspects is tried.
        let is_telling =
            host.diagnoses && it.lost == 0 && it.owed_by_suspects > 0 && it.guilt > ONSET;
        let is_telling = is_telling || !it.is_noticed && self.is_accused(it);
        it.place != own.place && (is_telling || self.presses(it) || is_faster() || is_detour())
    }

    /// The one that is wanted most.
    fn first(&self) -> Option<Rating> {
        let mut first = None;
        for it in self.ratings {
            let rank =
                (!self.is_spare(it), it.is_noticed, !it.is_shared, it.lost, order(it.cost()));
            if first.is_none_or(|(best, _)| rank < best) && self.has(it) {
                first = Some((rank, it));
            }
        }
        first.map(|it| *it.1)
    }

    /// Whether one is a better spare or a shared path. Those are wanted back at once, however often they have failed.
    fn is_pressing(&self) -> bool {
        self.ratings.iter().any(|it| it.place != self.own.place && self.presses(it))
    }

    /// Whether nothing calls for a trial, now or later.
    fn is_content(&self) -> bool {
        // A notice ends without a new plan, and the trial of what it has covered is then due.
        self.own.owed == 0 && !self.ratings.iter().any(|it| self.has(it) || self.is_accused(it))
    }

    fn presses(&self, it: &Rating) -> bool {
        self.is_spare(it) || it.is_shared && self.has_left
    }

    fn is_spare(&self, it: &Rating) -> bool {
        let paths = self.paths;
        let shared = |place| paths.route().shared(self.own.place, place, paths.links());
        paths.own.is_protected
            && paths.own.spares.first().and_then(|&key| paths[key].place).is_none_or(|twin| {
                shared(it.place) < shared(twin) || it.place == twin && it.is_unheard
            })
    }

    /// An alarm must not outlast its cause, even where no message misses the link.
    fn is_accused(&self, it: &Rating) -> bool {
        let is_convicted = |&id: &_| self.host.convicted_at(id).is_some();
        self.host.diagnoses
            && it.owed > 0
            && self.paths.route().links(it.place).iter().any(is_convicted)
    }
}

/// What a peer is doing while its trials are picked.
pub struct Activity {
    /// It has had no message for a few seconds.
    pub is_idle: bool,
    pub is_searching: bool,
}

impl PathHealth {
    /// Picks the candidates to put on trial, beside the peer's `own`. Also returns when to pick again.
    /// [`start_trials`](Self::start_trials) must follow.
    pub fn pick_trials(
        &mut self,
        (own, ratings): (&Rating, &[Rating]),
        activity: Activity,
        host: &HostHealth,
        rtt: &HostRtt,
        paths: &mut PathsMut,
        pressure: Pressure,
    ) -> (OnTrial<usize>, Mono) {
        let (now, view, trials) = (paths.now, paths.read(), &mut self.trials);
        let wanted = Wanted::beside(own, ratings, host, view, pressure);
        let is_content = wanted.is_content();
        if activity.is_idle {
            // An idle peer is sent nothing. Its next message brings a new plan.
            return (OnTrial::new(), if is_content { Mono::NEVER } else { now });
        }
        let is_noisy = host.estimate.is_noisy();
        let has_rivals = !pressure.has_met_queue(now)
            && !pressure.is_overloaded(view)
            && (!is_noisy || own.is_convicted());
        let mut picked = urgent(own, ratings, has_rivals);
        let is_leisurely = picked.is_empty();
        // Where losses are common, messages supply most of the acks before their grace ends.
        let can_wait = is_noisy && picked.len() == 1 && own.exposure == 0.0 && own.is_acked;
        let barred_at = self.suspects.changes_at(now).min(now + GRACE);
        let takes =
            Duration::from_secs_f32(own.delay + own.surplus) + 2 * TOGETHER * own.owed_by_suspects;
        if trials.is_leisurely && is_leisurely {
            picked.extend(trials.review(ratings, &wanted, view));
        }
        let longest = if wanted.is_pressing() { PROMISE } else { FORGOTTEN };
        let held_until = trials.failed_at + trials.held_for.min(longest);
        if picked.is_empty()
            && now >= held_until
            && !activity.is_searching
            && !is_content
            && let Some(next) =
                wanted.first().filter(|it| !it.is_noticed || paths.may_try(it.place))
        {
            picked.push(next);
            trials.failed_at = now;
        }
        (trials.is_leisurely, trials.is_blocked) = (is_leisurely, false);
        trials.starts_at = if can_wait { barred_at - takes } else { now };
        // The next probe may have been put off for a full path that is no longer the only one.
        trials.next_at = trials.next_at.min(now + gap(rtt));
        let owed = |it: &Rating| if it.place == own.place { it.owed_by_suspects } else { it.owed };
        let pick_again_at = match held_until {
            _ if is_content => Mono::NEVER,
            until if until > now => until,
            _ => now + PROMISE,
        };
        (picked.iter().map(|it| (it.place, owed(it).max(1))).collect(), pick_again_at)
    }

    /// Puts the picked paths on trial, in place of all others.
    pub fn start_trials(&mut self, paths: OnTrial<PathKey>) {
        self.trials.paths = paths;
    }

    /// A probe could not be sent, so the trials end until they are picked again.
    pub fn stop_trials(&mut self) {
        self.trials.paths.clear();
    }

    /// When the next probes are due.
    #[inline]
    pub fn trials_due(&self) -> Mono {
        self.trials.due()
    }

    pub fn begin_trial_round(&self, rtt: &HostRtt, now: Mono) -> TrialRound {
        TrialRound {
            next: 0,
            is_settled: rtt.is_settled(),
            soonest: now + gap(rtt),
            next_at: Mono::NEVER,
        }
    }

    /// The next path to probe in this `round`, and the probe's size. It has been paid for. The more acks a
    /// path has had, the more probes may be under way on it.
    pub fn next_trial_probe(
        &mut self,
        round: &mut TrialRound,
        search: &Search,
        host: &HostHealth,
        extra: &mut Extra,
        paths: Paths,
        pressure: Pressure,
    ) -> Option<(PathKey, u16)> {
        let (now, trials) = (paths.now, &mut self.trials);
        while let Some(&(path, owed)) = trials.paths.get(round.next) {
            round.next += 1;
            let state @ PathState { record, timing, .. } = &paths[path];
            // The path may be dead, which one probe shows as well as many.
            let is_alive = !record.is_failing() && now - timing.heard() < PROMISE;
            let most = match is_alive {
                true if trials.is_leisurely => 1 + 2 * u32::from(record.run),
                true => PROOF,
                false if trials.is_leisurely => 1,
                false => 2,
            };
            if timing.awaited() >= most.min(owed) {
                continue;
            }
            round.next_at = round.next_at.min(record.probe_at.max(round.soonest));
            if now < record.probe_at {
                continue;
            }
            let need = match trials.is_leisurely {
                true => Need::Return,
                false => Need::urgent_if(!pressure.is_overloaded(paths)),
            };
            // A peer that answers on no path can tell nothing of links.
            let is_futile = search.is_unanswered()
                && (search.stage > 1 || round.is_settled && paths.current() != Some(path));
            let among_queues =
                pressure.has_met_queue(now) || trials.is_leisurely && pressure.sees_queues(now);
            let is_paid = !is_futile && extra.may_try(need, among_queues, now);
            if !is_paid || state.links.iter().any(|&id| paths.links()[id].down) {
                trials.paths.clear();
                return None;
            }
            let size = host.estimate.size(&state.parts).max(record.failing_size()).max(search.size);
            return Some((path, size.min(state.mtu)));
        }
        trials.is_blocked = round.next_at == Mono::NEVER;
        if !trials.is_blocked {
            trials.next_at = round.next_at;
        }
        None
    }

    /// A trial's probe has left, and the limits on its path have room for the next at that time.
    pub fn on_trial_probe(&mut self, next_at: Mono, record: &mut Record) {
        record.probe_at = next_at;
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
