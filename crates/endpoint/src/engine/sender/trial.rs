//! Probes that earn a path its place: the current one while it is in doubt, and else a faster one.
//!
//! Failed trials also tell the operator which link keeps losing packets. Delivery never depends on that.

use std::time::Duration;

use smallvec::SmallVec;
use tessa_clock::Mono;

use super::losses::{AFTERMATH, FORGOTTEN, Loss};
use super::peer::Peer;
use super::rank::Ranked;
use super::record::{CHECK, PROOF};
use super::route::PathKey;
use super::rtt::HostRtt;
use super::{Context, PROMISE};

/// The least time between two probes on a path. Those that leave together are lost together.
const GAP: Duration = Duration::from_millis(4);
/// While the current path is suspect and others have failed, so many more are probed beside it.
const RIVALS: usize = 2;

/// The time between two packets whose fates are their own.
pub(super) fn gap(host: &HostRtt) -> Duration {
    GAP.max(host.batching(1) / 2)
}

#[derive(Default)]
pub(super) struct Trials {
    /// The paths on trial, and the run of answers that each is to reach.
    paths: SmallVec<[(PathKey, u8); RIVALS + 1]>,
    /// They are only for a return, so they can wait.
    is_leisurely: bool,
    next_at: Mono,
    /// The hold-down: how long it was last, and when it ends. Each failure doubles it.
    held_for: Duration,
    held_until: Mono,
    failed_at: Mono,
}

impl Trials {
    pub fn due(&self) -> Mono {
        if self.paths.is_empty() { Mono::NEVER } else { self.next_at }
    }

    pub fn has(&self, path: PathKey) -> bool {
        self.paths.iter().any(|it| it.0 == path)
    }

    /// `path` has answered. Returns whether that ends its trial.
    pub fn on_answer(&mut self, path: PathKey, run: u8, now: Mono) -> bool {
        let Some(at) = self.paths.iter().position(|it| it.0 == path) else { return false };
        self.next_at = self.next_at.min(now + GAP);
        let has_passed = run >= self.paths[at].1;
        if has_passed {
            self.paths.remove(at);
            self.held_for = if self.is_leisurely { Duration::ZERO } else { self.held_for };
        }
        has_passed
    }

    /// Probes the current path, whose timeout has proved false, unless others are on trial.
    pub fn check(&mut self, path: PathKey, now: Mono) {
        if self.paths.is_empty() || self.is_leisurely {
            self.paths = smallvec::smallvec![(path, CHECK)];
            (self.is_leisurely, self.next_at) = (false, now);
        }
    }

    fn hold_down(&mut self, now: Mono) {
        self.failed_at = now;
        if now >= self.held_until {
            self.held_for = (2 * self.held_for).clamp(PROMISE, FORGOTTEN / 2);
            self.held_until = now + self.held_for;
        }
    }
}

impl Peer {
    /// Picks the paths to put on trial. Returns when to look again.
    pub fn pick_trials(&mut self, own: &Ranked, ranking: &[Ranked], cx: &mut Context) -> Mono {
        let (now, others) = (cx.now.mono, || ranking.iter().filter(|it| it.place != own.place));
        if self.held == 0 && now - self.sent_at > AFTERMATH {
            // An idle peer is sent nothing. Its next message brings a new plan.
            self.steering.trials.paths.clear();
            return now;
        }
        let has_drifted =
            self.steering.choice.current.is_some_and(|it| cx.paths[it].rtt.has_drifted(&cx.rtt));
        let spare = self.missing_spare(own, ranking, cx);
        let record = |it: &Ranked| it.key.map(|key| cx.paths[key].record).unwrap_or_default();
        let faster = || others().filter(|it| it.delay < own.delay + own.surplus);
        let is_leisurely = !(own.is_suspect || own.is_noticed || record(own).is_unchecked);
        // Protection is wanted back at once, however often its path has failed.
        let held_until = match spare {
            Some(_) => self.steering.trials.failed_at + PROMISE,
            None => self.steering.trials.held_until,
        };
        let mut picked = SmallVec::<[&Ranked; 4]>::new();
        if !is_leisurely {
            let is_open = |it: &&Ranked| !record(it).is_closed();
            picked.extend(Some(own).filter(is_open));
            let is_contested =
                !own.is_sound() || own.is_suspect && self.steering.choice.losses.all.len() > 1;
            if is_contested && !self.is_unsteady(cx) {
                let mut rivals: Vec<_> =
                    others().filter(|it| !it.is_noticed).filter(is_open).collect();
                rivals.retain(|it| !it.has_answered || record(it).run < CHECK);
                rivals.sort_unstable_by_key(|it| it.cost.to_bits());
                rivals.truncate(if own.is_sound() { RIVALS } else { 3 * RIVALS });
                picked.extend(rivals);
            }
        } else if now >= held_until || own.surplus > 0.0 || has_drifted {
            let going = others().find(|it| it.key.is_some_and(|key| self.steering.trials.has(key)));
            // An old queue may be gone. But a peer that sits in one needs a path that has none.
            let cost = |it: &Ranked| if own.surplus > 0.0 { it.cost } else { it.cost - it.surplus };
            let cheapest = || faster().min_by_key(|it| (it.is_noticed, cost(it).to_bits()));
            let going = going.filter(|_| self.steering.trials.is_leisurely);
            // Whether the delay is the path's own or the host's, only another path can tell.
            let witness = || {
                others()
                    .filter(|it| has_drifted && it.is_sound())
                    .min_by_key(|it| it.cost.to_bits())
            };
            let next = going.or(spare).or_else(witness);
            picked.extend(next.or_else(|| self.telling(ranking, cx)).or_else(cheapest));
        }
        let is_real = self.steering.choice.losses.all.iter().any(|it| it.overdue > 0);
        let goal = |it: &Ranked| match record(it) {
            record if !is_leisurely && it.place != own.place => CHECK.max(record.run + 1),
            record if record.is_unchecked && !is_real => CHECK,
            _ if it.is_suspect || !it.is_sound() => PROOF,
            record if record.is_unchecked => CHECK,
            record => record.run + 1,
        };
        let goals: SmallVec<[_; 4]> = picked.iter().map(|it| (**it, goal(it))).collect();
        let paths =
            goals.iter().map(|(it, goal)| (self.steering.choice.state(it, cx), *goal)).collect();
        if let Some(current) = self.steering.choice.current.filter(|_| has_drifted && is_leisurely)
        {
            cx.paths[current].rtt.note_compared();
        }
        let next_at = if self.steering.trials.due() == Mono::NEVER {
            now + GAP * is_leisurely.into()
        } else {
            self.steering.trials.next_at
        };
        self.steering.trials = Trials { paths, is_leisurely, next_at, ..self.steering.trials };
        let is_content = faster().next().is_none()
            && self.steering.choice.losses.all.is_empty()
            && !(self.steering.is_protected && others().any(|it| it.is_noticed));
        match held_until {
            _ if is_content => Mono::NEVER,
            until if until > now => until,
            _ => now + PROMISE,
        }
    }

    /// For protected messages: a barred or noticed path that shares less with their own than their spare does.
    fn missing_spare<'a>(
        &self,
        own: &Ranked,
        ranking: &'a [Ranked],
        cx: &Context,
    ) -> Option<&'a Ranked> {
        if !self.steering.is_protected {
            return None;
        }
        let route = &cx.routes.all[self.route];
        let shared = |place| route.shared(own.place, place);
        let at_present =
            self.steering.choice.spares.first().and_then(|&key| cx.paths[key].place).map(shared);
        let is_wanted = |it: &&Ranked| {
            // A notice is believed until the path is tried again.
            let is_due = it.key.is_none_or(|key| cx.now.mono - cx.paths[key].used_at > PROMISE);
            (if it.is_noticed { is_due } else { it.is_barred })
                && it.place != own.place
                && at_present.is_none_or(|now| shared(it.place) < now)
        };
        ranking.iter().filter(is_wanted).min_by_key(|it| it.key.map(|key| cx.paths[key].used_at))
    }

    /// For the operator: a path that crosses some of a loss's culprits, and as few as possible.
    fn telling<'a>(&self, ranking: &'a [Ranked], cx: &Context) -> Option<&'a Ranked> {
        let crossed = |it: &Ranked| {
            let links = cx.routes.all[self.route].links(it.place);
            let culprits = self.steering.choice.losses.all.iter().flat_map(|loss| &loss.culprits);
            culprits.filter(|id| links.contains(id)).count()
        };
        let telling = ranking.iter().filter(|it| cx.diagnose && !it.is_noticed && crossed(it) > 0);
        telling.min_by_key(|it| (crossed(it), it.delay.to_bits()))
    }

    /// A packet on `path` is overdue. Returns whether that ends a trial.
    pub fn fail_trial(&mut self, path: PathKey, cx: &Context) -> bool {
        if !self.steering.trials.has(path) {
            return false;
        }
        self.steering.trials.paths.retain(|it| it.0 != path);
        if self.steering.trials.is_leisurely {
            self.steering.trials.hold_down(cx.now.mono);
            let links = &cx.paths[path].links;
            let is_crossed = |it: &&mut Loss| it.culprits.iter().any(|id| links.contains(id));
            for loss in self.steering.choice.losses.all.iter_mut().filter(is_crossed) {
                loss.culprits.retain(|id| cx.links[*id].is_link());
                let before = loss.culprits.len();
                loss.culprits.retain(|id| links.contains(id));
                loss.convictions =
                    loss.convictions.saturating_add((loss.culprits.len() == before).into());
                loss.renewed = cx.now.mono;
            }
        }
        true
    }

    /// Sends each path on trial its next probe. The more it has answered, the more may be under way.
    pub fn go_on_trial(&mut self, cx: &mut Context) {
        let now = cx.now.mono;
        self.steering.trials.next_at = Mono::NEVER;
        if self.is_swamped(cx) {
            // What it saved meanwhile would fill the queue again as soon as that has drained.
            cx.health.trials.spend(cx.health.trials.available(now), now);
        }
        for (path, goal) in self.steering.trials.paths.clone() {
            let state = &cx.paths[path];
            let run = if now - state.record.heard > PROMISE { 0 } else { state.record.run };
            let at_first = match self.steering.trials.is_leisurely {
                true => 1,
                // It may be dead, which a few probes show as well as many.
                false if state.passed < self.steering.choice.troubled_at => 2,
                false => CHECK / 2,
            };
            let most = (at_first + 2 * run).min(goal.saturating_sub(run).max(1));
            if state.awaited >= most.into() {
                continue;
            }
            // One packet of the lost size shows that such packets fit. The rest may be small.
            let needed = cx.links.lost_size(&state.links).max(self.steering.choice.losses.size());
            let size = match state.passed < self.steering.choice.troubled_at {
                true => needed.max(self.steering.choice.size),
                false if state.record.largest < needed => needed,
                false => state
                    .links
                    .iter()
                    .map(|&id| cx.links[id].evidence.doubtful_size())
                    .max()
                    .unwrap_or(0),
            };
            let is_paid = match self.steering.trials.is_leisurely || self.is_overloaded(cx) {
                true => cx.health.trials.take_spare(now),
                false => cx.health.trials.take(now),
            };
            let is_down = state.links.iter().any(|&id| cx.links[id].down);
            if !(is_paid && !is_down && self.probe(path, size, cx)) {
                return self.steering.trials.paths.clear();
            }
            self.steering.trials.next_at = now + gap(&cx.rtt);
        }
    }
}
