//! Probes that earn a path its place: the current one, if it shares a suspect link with a path that
//! has lost packets, and otherwise a faster one.

use std::time::Duration;

use tessa_clock::Mono;

use super::Context;
use super::choice::{Ranked, is_gain};
use super::flight::REMEMBER;
use super::ladder::RETRY;
use super::peer::Peer;
use super::route::PathKey;

/// So many answers in a row clear a path's links. With a loss of 20%, the least that promise 4
/// covers, 62 come once in a million; the last few may overtake the timeout of an earlier packet.
pub(super) const PROOF: u8 = 72;
/// So many answers follow any timeout on the current path, even one that proved false. They show up
/// all but one in 35 of the paths that lose 20%, and nearly all that lose more.
const CHECK: u8 = 16;
/// The most probes that a host saves up for trials.
pub(super) const BURST: usize = 720;
/// The least time between two probes. Those that leave together are lost together.
const GAP: Duration = Duration::from_millis(4);
/// How often a peer in use compares its paths: while it is kept off a faster one, and otherwise.
const REVIEW: (Duration, Duration) = (Duration::from_secs(1), Duration::from_secs(8));

/// A loss weighs as much as so many answers: the ratio of their likelihoods, for a path that loses
/// 20% against one that loses 2%.
const LOSS_WEIGHT: u8 = 10;

/// A path's recent record.
#[derive(Clone, Copy, Default)]
pub(super) struct Run {
    /// The answers since its last loss, and the largest packet among them.
    pub passes: u8,
    pub largest: u16,
    pub last_at: Mono,
    /// Its losses less its answers, by weight (a CUSUM).
    debt: u8,
    /// It has had a timeout, and too few answers since.
    pub is_unchecked: bool,
    /// When its latest overdue packet left. Those that leave together count as one.
    pub missed: Mono,
}

impl Run {
    pub fn pass(&mut self, size: u16, is_late: bool, now: Mono) {
        // Answers that come together may have shared a datagram all the way, so they count as one.
        let counts = std::mem::replace(&mut self.last_at, now) < now;
        self.passes += u8::from(counts && !is_late);
        self.debt = self.debt.saturating_sub(if is_late { LOSS_WEIGHT } else { counts.into() });
        self.largest = self.largest.max(size);
        self.is_unchecked &= self.passes < CHECK;
    }

    pub fn miss(&mut self, sent: Mono) {
        let counts = std::mem::replace(&mut self.missed, sent) != sent;
        self.debt = (self.debt + LOSS_WEIGHT * u8::from(counts)).min(PROOF);
        (self.passes, self.largest, self.is_unchecked) = (0, 0, true);
    }

    /// How many losses its answers have yet to outweigh.
    pub fn losses(&self) -> f32 {
        f32::from(self.debt) / f32::from(LOSS_WEIGHT)
    }

    /// Whether its losses may still be bad luck.
    pub fn is_fair(&self) -> bool {
        self.debt <= LOSS_WEIGHT + LOSS_WEIGHT / 2
    }
}

#[derive(Clone, Copy)]
pub(super) struct Trial {
    pub path: PathKey,
    /// After several losses the next best paths are probed too, so that one is ready if this fails.
    pub rivals: [Option<PathKey>; 2],
    /// When the next probe goes. After the first, that waits for an answer.
    pub next_at: Mono,
    pub is_answered: bool,
}

impl Peer {
    /// Compares the paths, and starts the trial that is due, if any.
    pub fn review(&mut self, cx: &mut Context) {
        let now = cx.now.mono;
        let Some(current) = self.choice.current.filter(|_| self.ladder.search.is_none()) else {
            return;
        };
        let rtt = cx.paths[current].rtt.smoothed(&cx.rtt);
        self.rate.reopen(rtt - cx.paths[current].rtt.queued(rtt).min(rtt), now);
        let ranked = self.choice.rank(cx);
        let (route, losses) = (&cx.routes.all[self.choice.route], &self.choice.losses);
        let Some(own) = ranked.iter().find(|it| it.key == Some(current)) else { return };
        let faster = || ranked.iter().filter(|it| is_gain(it.delay, own.delay));
        let is_content = faster().next().is_none() && losses.is_empty();
        self.review_at = now + if is_content { REVIEW.1 } else { REVIEW.0 };
        let is_unchecked = cx.paths[current].run.is_unchecked;
        let wanted = if own.is_noticed || is_unchecked || losses.suspect(route.links(own.place)) {
            Some(own)
        } else if self.trial.is_some_and(|trial| faster().any(|it| it.key == Some(trial.path))) {
            return;
        } else {
            let free = faster().filter(|it| !losses.hold_down(route.links(it.place), now));
            let best = free.min_by_key(|it| (it.is_noticed, it.delay + it.risk / 8));
            self.sifting(&ranked, cx).or(best).or_else(|| self.retrying(&ranked, cx))
        };
        let is_contested = wanted.is_some_and(|it| it.place == own.place) && losses.count() > 1;
        let is_rival = |it: &&Ranked| {
            is_contested
                && it.place != own.place
                && !it.is_noticed
                && it.key.is_none_or(|key| cx.paths[key].run.is_fair())
        };
        let mut rivals = ranked.iter().filter(is_rival);
        let [path, first, second] =
            [wanted, rivals.next(), rivals.next()].map(|it| it.map(|it| self.choice.state(it, cx)));
        let new =
            |path| Trial { path, rivals: [None; 2], next_at: now, is_answered: path == current };
        let trial = self.trial.filter(|trial| Some(trial.path) == path).or(path.map(new));
        self.trial = trial.map(|trial| Trial { rivals: [first, second], ..trial });
        self.choice.prune(now - 2 * REMEMBER, &[path, first, second], cx);
    }

    /// A packet on `path` is overdue, which ends its trial.
    pub fn fail_trial(&mut self, path: PathKey, cx: &Context) {
        self.trial.take_if(|trial| trial.path == path);
        let mut rivals = self.trial.iter_mut().flat_map(|trial| &mut trial.rivals);
        if let Some(rival) = rivals.find(|it| **it == Some(path) && !cx.paths[path].run.is_fair()) {
            (*rival, self.review_at) = (None, cx.now.mono);
        }
    }

    /// Sends the trial's next probes.
    pub fn go_on_trial(&mut self, cx: &mut Context) {
        let now = cx.now.mono;
        if self.review_at <= now {
            self.review(cx);
        }
        let Some(trial) = self.trial.take() else { return };
        let gap = GAP.max(cx.rtt.batching(1) / 2);
        if self.test(trial.path, cx) {
            trial.rivals.into_iter().flatten().for_each(|rival| _ = self.test(rival, cx));
            self.trial = Some(Trial {
                next_at: if trial.is_answered { now + gap } else { Mono::NEVER },
                ..trial
            });
        }
    }

    /// Sends one probe, if the budget allows. A path that carries messages comes first.
    fn test(&mut self, path: PathKey, cx: &mut Context) -> bool {
        let (state, now) = (&cx.paths[path], cx.now.mono);
        if self.rate.is_congested(now) && self.choice.current == Some(path)
            || state.links.iter().any(|&id| cx.links[id].down)
        {
            return false;
        }
        // One packet of the lost size shows that such packets fit. The rest may be small.
        let needed = cx.links.lost_size(&state.links).max(self.choice.losses.size());
        let size =
            if state.run.largest < needed || now - state.passed > RETRY { needed } else { 0 };
        // A lossy path gives itself away early, so the first probes of the current one come first.
        let reserved = match self.choice.current == Some(path) {
            _ if cx.is_stormy() => return false,
            true if state.run.passes < CHECK => 0,
            _ if cx.rtt.is_unsteady(now) => return false,
            true => BURST / 4,
            // A return gains most for a busy peer.
            false
                if self.choice.current.is_some_and(|it| now - cx.paths[it].used_at < RETRY / 2) =>
            {
                BURST / 2
            }
            false => BURST * 7 / 8,
        };
        let is_paid = cx.trials.available(now) > reserved && cx.trials.take(now);
        is_paid && self.probe(path, size, cx)
    }
}
