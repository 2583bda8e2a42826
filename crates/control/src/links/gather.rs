//! Brings reports to the servers that have lookups waiting. Without lookups it is silent.
//!
//! A server asks one core. That core's speaker asks its siblings and every other core, and each of
//! those asks its own siblings. An answer is dated from when its question was sent, so ages add up
//! along the way and no delay or pause can make a report look newer than it is.

use std::collections::{BTreeMap, BTreeSet};
use std::mem;
use std::time::Duration;

use tessa_clock::Mono;
use tessa_proto::tessa::links::{Answer, Question, Scope, links_message::Kind};
use tessa_rpc::Peer;
use tessa_store::Shelf;
use tessa_wire::IsdAs;

use super::{reports, send, siblings};
use crate::replica::{Cx, Sender};

/// How one kind of source is asked.
struct Pace {
    scope: Scope,
    ask_every: Duration,
    /// How long an answer spares us waiting for the next.
    good_for: Duration,
    /// How long a silent source is waited for.
    patience: Duration,
    /// How long we go on asking after the last demand.
    linger: Duration,
}

const fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

const SIBLINGS: Pace = Pace {
    scope: Scope::Replica,
    ask_every: ms(400),
    good_for: ms(600),
    patience: ms(150),
    linger: ms(1_000),
};
/// An answer is good until patience with the next runs out, so one dead core holds up no lookup.
const CORES: Pace = Pace {
    scope: Scope::Member,
    ask_every: ms(600),
    good_for: ms(1_500),
    patience: ms(900),
    linger: ms(3_000),
};
const UPSTREAM: Pace = Pace {
    scope: Scope::All,
    ask_every: ms(250),
    good_for: ms(500),
    patience: ms(1_300),
    linger: ms(0),
};
/// After this, the next core is asked too.
const HEDGE_AFTER: Duration = ms(400);
/// Questions would only pile up at a silent source, so it is asked this rarely.
const ASK_SILENT_EVERY: Duration = ms(1_000);

#[derive(Default)]
pub(super) struct Gather {
    siblings: Round,
    cores: Round,
    upstream: Round,
    /// The questions that we have yet to answer: the newest of each asker and scope.
    open: BTreeMap<(Peer, Scope), (u64, Mono)>,
    /// Local lookups wait for the reports.
    lookups_wait: bool,
    /// The other cores, and until when the list is used.
    core_list: (Vec<Peer>, Mono),
}

/// The sources of one kind.
#[derive(Default)]
struct Round {
    sources: BTreeMap<Peer, Source>,
    wanted_until: Option<Mono>,
}

#[derive(Default)]
struct Source {
    ask_at: Mono,
    answered_at: Option<Mono>,
    awaited_since: Option<Mono>,
    wanted_at: Mono,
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
    fn ask(&mut self, cx: &mut Cx, peer: Peer, pace: &Pace) -> Mono {
        let now = cx.now.mono;
        if now - mem::replace(&mut self.wanted_at, now) > 2 * ASK_SILENT_EVERY {
            // Its silence is old news, and it may well answer by now.
            (self.awaited_since, self.ask_at) = (None, now);
        }
        if now >= self.ask_at {
            let since = *self.awaited_since.get_or_insert(now);
            let connected =
                if let Peer::Member(core) = peer { cx.dial(core) } else { cx.is_connected(peer) };
            if connected {
                self.ask_at = now
                    + if now >= since + pace.patience { ASK_SILENT_EVERY } else { pace.ask_every };
                send(cx, peer, Kind::Question(Question { token: now.0, scope: pace.scope.into() }));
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
    /// Notes demand, and returns whether there is any.
    fn is_wanted(&mut self, wanted: bool, pace: &Pace, now: Mono) -> bool {
        if wanted {
            self.wanted_until = Some(now + pace.linger);
        }
        self.wanted_until >= Some(now)
    }

    /// Asks every one of `peers`. Returns until when all are settled, and when to look again.
    fn ask_all(
        &mut self,
        cx: &mut Cx,
        peers: impl Iterator<Item = Peer>,
        pace: &Pace,
    ) -> (Mono, Mono) {
        peers.fold((Mono::NEVER, Mono::NEVER), |(settled, next), peer| {
            let source = self.sources.entry(peer).or_default();
            let next = next.min(source.ask(cx, peer, pace));
            (settled.min(source.settled_until(pace, cx.now.mono)), next)
        })
    }

    /// Asks `peers` in order, until one is not overdue by `hedge_after`. One answer is enough.
    fn ask_any(
        &mut self,
        cx: &mut Cx,
        peers: Vec<Peer>,
        hedge_after: Option<Duration>,
    ) -> (Mono, Mono) {
        let (now, pace) = (cx.now.mono, &UPSTREAM);
        let (mut all_settled, mut next) = (now + pace.ask_every, Mono::NEVER);
        for peer in peers {
            let source = self.sources.entry(peer).or_default();
            next = next.min(source.ask(cx, peer, pace));
            all_settled = all_settled.min(source.settled_until(pace, now));
            let hedge_at = hedge_after
                .map(|after| source.awaited_since.map_or(Mono::NEVER, |since| since + after));
            if let Some(at) = hedge_at.filter(|&at| now < at) {
                next = next.min(at);
                break;
            }
        }
        (
            self.sources
                .values()
                .map(|source| source.good_until(pace))
                .fold(all_settled, Mono::max),
            next,
        )
    }
}

impl Gather {
    pub fn on_gone(&mut self, peer: Peer) {
        self.open.retain(|&(asker, _), _| asker != peer);
        for round in [&mut self.siblings, &mut self.cores, &mut self.upstream] {
            round.sources.entry(peer).and_modify(|source| source.ask_at = Mono(0));
        }
    }

    pub fn on_question(&mut self, cx: &Cx, from: Sender, question: Question) {
        // Siblings ask each other for everything, but only the speaker gathers it.
        let ours = cx.watches_links
            || question.scope() != Scope::All
            || !matches!(from.peer, Peer::Sibling(_));
        if cx.member.topology.core && ours {
            self.open.insert((from.peer, question.scope()), (question.token, cx.now.mono));
        }
    }

    pub fn on_answer(&mut self, cx: &mut Cx, from: Sender, answer: &Answer) {
        let round = match answer.scope() {
            Scope::Replica => &mut self.siblings,
            Scope::Member => &mut self.cores,
            Scope::All => &mut self.upstream,
        };
        let Some(source) = round.sources.get_mut(&from.peer) else { return };
        let answered_at = (Mono(answer.token) + ms(answer.held_ms.into())).min(cx.now.mono);
        let members = answer.members.iter().scan(0, |member: &mut u64, step| {
            *member = member.wrapping_add(*step);
            Some(IsdAs(*member))
        });
        let reports = (members.zip(&answer.numbers).zip(&answer.ages_ms))
            // A core vouches for other domains only to its own.
            .filter(|((member, _), _)| {
                answer.scope() == Scope::All || member.isd() == from.isd_as.isd()
            })
            .map(|((member, &number), &age)| (member, number, answered_at - ms(age.into())));
        // An answer that was slow is still the best that we can get, so the wait for it ends now.
        if reports::take(cx, from, reports) || source.good_until(&UPSTREAM) > cx.now.mono {
            source.answered_at = Some(answered_at.max(cx.now.mono - UPSTREAM.ask_every));
            source.awaited_since = None;
        }
    }

    pub fn poll(&mut self, cx: &mut Cx) -> Mono {
        let now = cx.now.mono;
        self.lookups_wait |= mem::take(&mut cx.links.wanted);
        let is_asked = |scope| self.open.keys().any(|&(_, asked)| asked == scope);
        let (all_wanted, member_wanted) =
            (self.lookups_wait || is_asked(Scope::All), is_asked(Scope::Member));
        let gathers = cx.member.topology.core && cx.watches_links;

        let (mut member_until, mut next) = (Mono(0), Mono::NEVER);
        if self.siblings.is_wanted(member_wanted || gathers && all_wanted, &SIBLINGS, now) {
            (member_until, next) = self.siblings.ask_all(cx, siblings(cx), &SIBLINGS);
        }
        let asked = if gathers && self.cores.is_wanted(all_wanted, &CORES, now) {
            self.list_cores(cx);
            let (until, next) = self.cores.ask_all(cx, self.core_list.0.iter().copied(), &CORES);
            Some((until.min(member_until), next))
        } else if gathers || !all_wanted {
            None
        } else if cx.member.topology.core {
            Some(self.upstream.ask_any(cx, siblings(cx).collect(), None))
        } else {
            let cores = reports::nearby_cores(cx).into_iter().map(Peer::Member).collect();
            Some(self.upstream.ask_any(cx, cores, Some(HEDGE_AFTER)))
        };
        if let Some((until, due)) = asked {
            cx.links.gathered_until = until;
            self.lookups_wait &= now >= until;
            next = next.min(due);
        }
        if cx.member.topology.interfaces().next().is_none() {
            cx.links.in_touch_until = Mono::NEVER;
        }

        let all_until = cx.links.gathered_until;
        let ready = self.open.extract_if(.., |&(_, scope), _| match scope {
            Scope::Replica => true,
            Scope::Member => now < member_until,
            Scope::All => now < all_until,
        });
        for ((peer, scope), (token, asked_at)) in ready {
            let answer = Answer {
                token,
                held_ms: (now - asked_at).as_millis() as u32,
                ..known_reports(cx, scope)
            };
            send(cx, peer, Kind::Answer(answer));
        }
        next
    }

    /// The origins of our core segments.
    fn list_cores(&mut self, cx: &Cx) {
        if cx.now.mono >= self.core_list.1 {
            let origins: BTreeSet<IsdAs> =
                cx.store.origins(Shelf::Core).filter(|&core| core != cx.me).collect();
            self.cores
                .sources
                .retain(|peer, _| matches!(peer, Peer::Member(core) if origins.contains(core)));
            self.core_list =
                (origins.into_iter().map(Peer::Member).collect(), cx.now.mono + UPSTREAM.ask_every);
        }
    }
}

fn known_reports(cx: &Cx, scope: Scope) -> Answer {
    let (mut answer, mut previous) = (Answer { scope: scope.into(), ..Answer::default() }, 0);
    for (member, as_of) in cx.links.fresh_members(cx.now.mono) {
        if scope == Scope::All || member.isd() == cx.me.isd() {
            answer.members.push(member.0 - mem::replace(&mut previous, member.0));
            answer
                .numbers
                .push(cx.store.link_states().get(member).map_or(0, |state| state.number()));
            answer.ages_ms.push((cx.now.mono - as_of).as_millis() as u32 + 1);
        }
    }
    answer
}
