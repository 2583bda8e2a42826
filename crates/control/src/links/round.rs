//! Asking a set of sources for reports: how often, and how long to wait for one that is silent.

use std::collections::BTreeMap;
use std::mem;
use std::time::Duration;

use tessa_clock::Mono;
use tessa_proto::tessa::links::{Question, Scope, links_message::Kind};
use tessa_rpc::Peer;

use super::send;
use crate::context::Cx;
use crate::trust::missed;

/// Questions would only pile up at a silent source, so it is asked this rarely.
const ASK_SILENT_EVERY: Duration = ms(1_000);
/// After an answer this recent, the next counts even if it names link states that we lack.
const RECENT: Duration = ms(500);

/// The sources of one kind.
#[derive(Default)]
pub(super) struct Round {
    sources: BTreeMap<Peer, Source>,
    /// Whether they are asked to ask each other too.
    pub relay: bool,
}

/// Until when somebody counts as wanting a kind of report.
#[derive(Default)]
pub(super) struct Demand(Option<Mono>);

impl Demand {
    /// Notes whether it is `wanted` now, and returns whether it still counts.
    pub fn lasts(&mut self, wanted: bool, pace: &Pace, now: Mono) -> bool {
        if wanted {
            self.0 = Some(now + pace.linger);
        }
        self.0 >= Some(now)
    }
}

/// How one kind of source is asked.
pub(super) struct Pace {
    pub scope: Scope,
    pub ask_every: Duration,
    /// How long an answer spares us waiting for the next.
    pub good_for: Duration,
    /// How long a silent source is waited for.
    pub patience: Duration,
    /// How long we go on asking after the last demand.
    pub linger: Duration,
    /// If set, questions go this long after the domain's beat, in step with everybody else's.
    pub phase: Option<Duration>,
}

pub(super) const fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

#[derive(Default)]
struct Source {
    ask_at: Mono,
    /// The same unless it is silent. Asked any later, its answer would lapse with no other on the way.
    usual_at: Mono,
    asked_at: Mono,
    answered_at: Option<Mono>,
    awaited_since: Option<Mono>,
    wanted_at: Mono,
    /// Whether the next question repeats the last, and whether the last may be repeated.
    repeats: bool,
    may_repeat: bool,
}

impl Source {
    /// Until when its last answer, or its long silence, spares us waiting.
    fn settled_until(&self, pace: &Pace, now: Mono) -> Mono {
        match self.awaited_since {
            Some(since) if now >= since + pace.patience => now + pace.ask_every,
            _ => self.good_until(pace),
        }
    }

    fn good_until(&self, pace: &Pace) -> Mono {
        self.answered_at.map_or(Mono(0), |at| at + pace.good_for)
    }

    /// Asks if it is time, and returns when to look again.
    fn ask(&mut self, cx: &mut Cx, peer: Peer, pace: &Pace, relay: bool) -> Mono {
        let now = cx.now.mono;
        if now - mem::replace(&mut self.wanted_at, now) > 2 * ASK_SILENT_EVERY {
            // Its silence is old news, and it may well answer by now.
            (self.awaited_since, self.ask_at) = (None, now);
        }
        if now >= self.ask_at {
            // On a starved machine the last question is still on its way.
            let is_repeat = self.awaited_since.is_some() && !self.repeats;
            let allowance = cx.work.allowance(now) * u32::from(is_repeat);
            let since = *self.awaited_since.get_or_insert(now);
            let connected =
                if let Peer::Member(core) = peer { cx.dial(core) } else { cx.is_connected(peer) };
            if connected && now < self.asked_at + allowance {
                self.ask_at = (self.asked_at + allowance).min(now + pace.ask_every);
            } else if connected {
                self.asked_at = now;
                self.usual_at = match pace.phase {
                    Some(phase) => super::next_beat(cx.now, cx.me.isd(), phase),
                    None => now + pace.ask_every,
                };
                let is_silent = now >= since + pace.patience;
                self.ask_at = if is_silent { now + ASK_SILENT_EVERY } else { self.usual_at };
                self.may_repeat = !mem::take(&mut self.repeats);
                let (scope, trcs) = (pace.scope.into(), missed::serials(&cx.trust));
                send(cx, peer, Kind::Question(Question { token: now.0, scope, trcs, relay }));
            }
        }
        let gives_up = self.awaited_since.map(|since| since + pace.patience);
        [Some(self.ask_at), gives_up]
            .into_iter()
            .flatten()
            .filter(|&at| at > now)
            .min()
            .unwrap_or(now + pace.ask_every)
    }
}

impl Round {
    pub fn retain(&mut self, keep: impl Fn(Peer) -> bool) {
        self.sources.retain(|&peer, _| keep(peer));
    }

    pub fn knows(&self, peer: Peer) -> bool {
        self.sources.contains_key(&peer)
    }

    pub fn awaits(&self, peer: Peer) -> bool {
        self.sources.get(&peer).is_some_and(|source| source.awaited_since.is_some())
    }

    pub fn on_gone(&mut self, peer: Peer) {
        self.sources
            .entry(peer)
            .and_modify(|source| (source.ask_at, source.asked_at) = (Mono(0), Mono(0)));
    }

    /// Answers are older by `length`, and questions due sooner. No source has been silent for any longer.
    pub fn on_stopped(&mut self, length: Duration) {
        for it in self.sources.values_mut() {
            let asking = [&mut it.ask_at, &mut it.usual_at, &mut it.asked_at, &mut it.wanted_at];
            asking.into_iter().chain(&mut it.answered_at).for_each(|at| at.backdate(length));
        }
    }

    /// An answer has come. If it is not `complete`, it named link states that we have now asked
    /// for, and one more question follows them at once.
    pub fn on_answer(&mut self, peer: Peer, answered_at: Mono, complete: bool, now: Mono) {
        let Some(source) = self.sources.get_mut(&peer) else { return };
        if complete || source.answered_at.is_some_and(|at| now < at + RECENT) {
            // An answer that was slow is still the best that we can get, so the wait ends now.
            source.answered_at = Some(answered_at.max(now - RECENT / 2));
            (source.awaited_since, source.ask_at) = (None, source.ask_at.min(source.usual_at));
        } else if mem::take(&mut source.may_repeat) {
            (source.ask_at, source.repeats) = (now, true);
        }
    }

    /// Has the next question go at once, to each source that owes no answer.
    pub fn hurry(&mut self) {
        for source in self.sources.values_mut().filter(|it| it.awaited_since.is_none()) {
            source.ask_at = Mono(0);
        }
    }

    /// Asks again those whose answers named link states that we lacked.
    pub fn repeat(&mut self, cx: &mut Cx, pace: &Pace) {
        for (&peer, source) in self.sources.iter_mut().filter(|(_, it)| it.repeats) {
            source.ask(cx, peer, pace, self.relay);
        }
    }

    /// When the newest answer was given; long ago if there is none.
    pub fn answered_at(&self) -> Mono {
        self.sources.values().filter_map(|it| it.answered_at).max().unwrap_or_default()
    }

    /// Whether some source's last answer still spares us waiting.
    pub fn is_answered(&self, pace: &Pace, now: Mono) -> bool {
        now < self.good_until(pace)
    }

    /// Until when that is so.
    pub fn good_until(&self, pace: &Pace) -> Mono {
        self.sources.values().map(|source| source.good_until(pace)).max().unwrap_or_default()
    }

    /// Whether some source has let our patience run out.
    pub fn has_silent(&self, pace: &Pace, now: Mono) -> bool {
        self.sources.values().any(|it| it.awaited_since.is_some_and(|at| now >= at + pace.patience))
    }

    /// Asks every one of `peers`. Returns until when all are settled, and when to look again.
    pub fn ask_all(
        &mut self,
        cx: &mut Cx,
        peers: impl IntoIterator<Item = Peer>,
        pace: &Pace,
    ) -> (Mono, Mono) {
        peers.into_iter().fold((Mono::NEVER, Mono::NEVER), |(settled, next), peer| {
            let source = self.sources.entry(peer).or_default();
            let next = next.min(source.ask(cx, peer, pace, self.relay));
            (settled.min(source.settled_until(pace, cx.now.mono)), next)
        })
    }

    /// Asks `peers` in order, until one is not overdue by `hedge_after`. One answer is enough.
    pub fn ask_any(
        &mut self,
        cx: &mut Cx,
        peers: Vec<Peer>,
        pace: &Pace,
        hedge_after: Option<Duration>,
    ) -> (Mono, Mono) {
        let now = cx.now.mono;
        let hedge_after = hedge_after.map(|after| after + cx.work.allowance(now));
        let (mut all_settled, mut next) = (now + pace.ask_every, Mono::NEVER);
        for peer in peers {
            let source = self.sources.entry(peer).or_default();
            next = next.min(source.ask(cx, peer, pace, self.relay));
            all_settled = all_settled.min(source.settled_until(pace, now));
            let hedge_at = hedge_after
                .map(|after| source.awaited_since.map_or(Mono::NEVER, |since| since + after));
            if let Some(at) = hedge_at.filter(|&at| now < at) {
                next = next.min(at);
                break;
            }
        }
        (all_settled.max(self.good_until(pace)), next)
    }
}
