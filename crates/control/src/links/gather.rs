//! Brings reports to the servers that have lookups. Without lookups it is silent.
//!
//! A server asks one core. That core's speaker asks its siblings and a delegate in each domain, and each of
//! those asks the ones behind it. An answer is dated from when its question was sent, so ages add up
//! along the way and no delay or pause can make a report look newer than it is.
//!
//! All of that goes by the clock, once a beat, for as long as there are lookups. A lookup causes a
//! question only if it is the first, or the [`Standing`] answers do not serve it.

use std::collections::BTreeMap;
use std::mem;
use std::time::Duration;

use tessa_clock::Mono;
use tessa_ops::Snapshot;
use tessa_proto::tessa::links::{Answer, Question, Scope, SomeUp, links_message::Kind};
use tessa_rpc::Peer;
use tessa_wire::IsdAs;

use super::exchange::{CORES, Exchange};
use super::round::{Demand, Pace, Round, ms};
use super::sides::Sides;
use super::standing::Standing;
use super::{reports, send, siblings};
use crate::context::links::FRESH_FOR;
use crate::context::rounds::SPEAKER_GAP;
use crate::context::{Cx, Sender};
use crate::trust::{missed, ways};

const SIBLINGS: Pace = Pace {
    scope: Scope::Replica,
    ask_every: SPEAKER_GAP,
    good_for: ms(1_000),
    patience: ms(150),
    linger: ms(1_000),
    // Members' reports have arrived by then.
    phase: Some(ms(150)),
};
const UPSTREAM: Pace = Pace {
    scope: Scope::All,
    ask_every: ms(250),
    good_for: ms(500),
    patience: ms(1_300),
    linger: ms(0),
    phase: None,
};
/// A second core is asked too, so that one that lies cannot hide a link state. A member with one core
/// above it reaches past that.
const SECOND: Pace =
    Pace { ask_every: ms(1_500), good_for: ms(3_000), patience: HEDGE_AFTER, ..UPSTREAM };
/// After this, the next core is asked too.
const HEDGE_AFTER: Duration = ms(400);

#[derive(Default)]
pub(super) struct Gather {
    siblings: Round,
    cores: Exchange,
    upstream: Round,
    second: Round,
    standing: Standing,
    sides: Sides,
    told: missed::Told,
    /// A sibling wants the reports of one that it cannot reach.
    is_relaying: bool,
    /// The demand for the reports of this member, of its domain, and of all others.
    own_member: Demand,
    own_domain: Demand,
    other_domains: Demand,
    /// That for this member's, less what is only relayed.
    own_demand: Demand,
    /// The questions that we have yet to answer: the newest of each asker and scope.
    open: BTreeMap<(Peer, Scope), (Question, Mono)>,
    /// Local lookups wait for the reports.
    lookups_wait: bool,
    /// When the first report of the last answer from upstream lapses.
    whole_until: Mono,
    /// Answers from other cores to this one.
    cores_asked: u64,
}

impl Gather {
    pub fn on_gone(&mut self, peer: Peer) {
        self.open.retain(|&(asker, _), _| asker != peer);
        for round in [&mut self.siblings, &mut self.upstream, &mut self.second] {
            round.on_gone(peer);
        }
        self.cores.on_gone(peer);
        self.told.on_gone(peer);
    }

    pub fn on_stopped(&mut self, length: Duration) {
        for round in [&mut self.siblings, &mut self.upstream, &mut self.second] {
            round.on_stopped(length);
        }
        self.cores.on_stopped(length);
        self.standing.on_stopped(length);
        self.whole_until.backdate(length);
    }

    pub fn report(&self, snapshot: &mut Snapshot) {
        snapshot.counter("tessa_cores_asked_total", &[], self.cores_asked);
    }

    pub fn on_question(&mut self, cx: &Cx, from: Sender, question: Question) {
        // Siblings ask each other for everything, but only the speaker gathers it.
        let is_sibling = matches!(from.peer, Peer::Sibling(_));
        let ours =
            cx.watches_links || question.scope() != Scope::All || !is_sibling || question.relay;
        self.is_relaying |= is_sibling && question.relay;
        if cx.member.topology.core && ours {
            self.open.insert((from.peer, question.scope()), (question, cx.now.mono));
        }
    }

    pub fn on_answer(&mut self, cx: &mut Cx, from: Sender, answer: &Answer) {
        // It comes once, so it is taken even from a source that is no longer waited for.
        if matches!(from.peer, Peer::Member(_) | Peer::Sibling(_)) {
            missed::take(cx, from, &answer.missed);
        }
        let round = match answer.scope() {
            Scope::Replica => Some(&mut self.siblings),
            Scope::Member => Some(&mut self.cores.round),
            Scope::Domain => self.cores.on_delegates_answer(from.isd_as.isd()),
            Scope::All if self.upstream.awaits(from.peer) => Some(&mut self.upstream),
            Scope::All if self.second.awaits(from.peer) => Some(&mut self.second),
            Scope::All => Some(&mut self.upstream),
        };
        let Some(round) = round.filter(|round| round.knows(from.peer)) else { return };
        self.cores_asked += u64::from(matches!(answer.scope(), Scope::Member | Scope::Domain));
        let asked_at = Mono(answer.token);
        let answered_at =
            (asked_at + ms(answer.held_ms.into()) - cx.stops.since(asked_at)).min(cx.now.mono);
        let members = answer.members.iter().scan(0, |member: &mut u64, step| {
            *member = member.wrapping_add(*step);
            Some(IsdAs(*member))
        });
        let members = Vec::from_iter(members);
        // A core vouches for other domains only to its own.
        let may_vouch_for =
            |it: IsdAs| answer.scope() == Scope::All || it.isd() == from.isd_as.isd();
        for it in answer.some_up.iter().filter(|it| may_vouch_for(IsdAs(it.member))) {
            let as_of = answered_at - ms(it.age_ms.into());
            reports::take_some(cx, IsdAs(it.member), as_of, &it.interfaces);
        }
        let reports = (members.iter().copied().zip(&answer.numbers).zip(&answer.ages_ms))
            .zip((0..).map(|place| answer.unfed.binary_search(&place).is_ok()))
            .filter(|(((member, _), _), _)| may_vouch_for(*member))
            .map(|(((member, &number), &age), unfed)| {
                (member, number, answered_at - ms(age.into()), unfed)
            });
        if answer.scope() == Scope::All {
            let oldest = answer.ages_ms.iter().copied().max().unwrap_or(0);
            self.whole_until = answered_at - ms(oldest.into()) + FRESH_FOR;
        }
        let complete = reports::take(cx, from, reports);
        round.on_answer(from.peer, answered_at, complete, cx.now.mono);
        if complete && answer.scope() == Scope::All {
            self.standing.on_answer(self.whole_until);
        }
        let is_own_domain = from.isd_as.isd() == cx.me.isd();
        let (trust, wall) = (&cx.trust, cx.now.wall);
        let is_known = |isd| !trust.cores(isd, wall).is_empty();
        cx.links.novelties.on_told(answer.novelties.as_ref(), is_own_domain, is_known, answered_at);
        let expected = answer.expected.iter().filter(|_| is_own_domain);
        reports::expect(cx, expected.map(|(&child, &age)| (child, answered_at - ms(age.into()))));
        match (from.peer, answer.scope()) {
            (Peer::Sibling(_), Scope::All) => {
                cx.links.apart.clear();
                for core in answer.apart.iter().copied().map(IsdAs) {
                    cx.links.apart.entry(core.isd()).or_default().push(core);
                }
            }
            (Peer::Sibling(_), _) => {}
            (_, scope) => {
                // A core sees for itself which of its own domain it has lost.
                if scope == Scope::All || scope == Scope::Domain && !is_own_domain {
                    self.sides.on_answer(cx, from.isd_as, &members, &answer.apart);
                }
                if cx.watches_links || !cx.member.topology.core {
                    cx.links.apart = self.sides.apart(cx);
                }
            }
        }
    }

    /// Our answers name the cores that we have `lost`.
    pub fn poll(&mut self, cx: &mut Cx, lost: &[u64]) -> Mono {
        let now = cx.now.mono;
        for (shelf, origin) in cx.store.take_novelties() {
            cx.links.novelties.on_own(shelf, origin, now);
        }
        self.lookups_wait |= mem::take(&mut cx.links.wanted);
        let is_asked = |scope| self.open.keys().any(|&(_, asked)| asked == scope);
        let gathers = cx.member.topology.core && cx.watches_links;
        let all_wanted = self.lookups_wait || is_asked(Scope::All);
        let is_delegate = is_asked(Scope::Domain);
        let domain_wanted = is_delegate || gathers && all_wanted;
        let is_keen = now < cx.links.keen_until || is_asked(Scope::All);
        let member_wanted = is_asked(Scope::Member) || domain_wanted;

        let (mut member_until, mut next) = (Mono(0), Mono::NEVER);
        // Only a replica's own demand is passed on, or siblings would keep each other asking.
        let is_for_others =
            |(&(asker, _), _): (&(Peer, Scope), _)| !matches!(asker, Peer::Sibling(_));
        self.upstream.relay = cx.member.topology.core
            && (self.lookups_wait || self.open.iter().any(is_for_others))
            && !self.upstream.is_answered(&UPSTREAM, now)
            && self.upstream.has_silent(&SIBLINGS, now - cx.work.allowance(now));
        self.siblings.relay = self.own_demand.lasts(member_wanted, &SIBLINGS, now)
            && self.siblings.has_silent(&SIBLINGS, now - cx.work.allowance(now));
        if self.own_member.lasts(member_wanted | mem::take(&mut self.is_relaying), &SIBLINGS, now) {
            (member_until, next) = self.siblings.ask_all(cx, siblings(cx), &SIBLINGS);
        }
        let mut domain_until = Mono(0);
        if self.own_domain.lasts(domain_wanted, &CORES, now) {
            let (until, due) = self.cores.ask_own(cx, &self.sides, is_delegate);
            (domain_until, next) = (until.min(member_until), next.min(due));
        }
        if !gathers {
            next = next.min(self.keep_standing(cx));
        }
        let standing = self.standing.until(&self.upstream, &self.second);
        let asked = if gathers && self.other_domains.lasts(all_wanted, &CORES, now) {
            let (until, next) = self.cores.ask_others(cx);
            Some((until.min(domain_until), next))
        } else if gathers || !all_wanted {
            None
        } else if !is_keen && now < standing {
            Some((standing, Mono::NEVER))
        } else if cx.member.topology.core {
            Some(self.upstream.ask_any(cx, siblings(cx).collect(), &UPSTREAM, None))
        } else {
            let cores = reports::nearby_cores(cx);
            let second = second_core(cx, &cores);
            let (checked_until, due) = self.second.ask_all(cx, second.map(Peer::Member), &SECOND);
            next = next.min(due);
            let cores = cores.into_iter().map(Peer::Member).collect();
            let (mut until, due) = self.upstream.ask_any(cx, cores, &UPSTREAM, Some(HEDGE_AFTER));
            if second.is_some_and(|core| !cx.sessions.is_unanswered(core, now)) {
                until = until.min(checked_until);
            }
            // They may be dead, so lookups do not wait for them.
            let others = self.sides.others(cx.me.isd()).iter().copied().map(Peer::Member);
            Some((until, due.min(self.upstream.ask_all(cx, others, &UPSTREAM).1)))
        };
        if let Some((until, due)) = asked {
            cx.links.gathered_until = until;
            self.lookups_wait &= now >= until;
            next = next.min(due);
        }
        // Reports that lapse because our source is silent say nothing about their links.
        let has_source = gathers || self.upstream.is_answered(&UPSTREAM, now);
        cx.links.cut_off_at = if has_source { Mono::NEVER } else { self.whole_until };
        if cx.member.topology.interfaces().next().is_none() {
            (cx.links.in_touch_until, cx.links.cut_off_at) = (Mono::NEVER, Mono::NEVER);
        }

        let all_until = cx.links.gathered_until;
        let ready = self.open.extract_if(.., |&(_, scope), _| match scope {
            Scope::Replica => true,
            Scope::Member => now < member_until,
            Scope::Domain => now < domain_until,
            Scope::All => now < all_until,
        });
        for ((peer, scope), (Question { token, trcs, .. }, asked_at)) in ready {
            let is_siblings_source = matches!((peer, scope), (Peer::Sibling(_), Scope::All));
            if is_siblings_source && !has_source {
                continue;
            }
            let apart = match is_siblings_source {
                true => cx.links.apart.values().flatten().map(|core| core.0).collect(),
                false => lost.to_vec(),
            };
            let answer = Answer {
                token,
                held_ms: (now - asked_at).as_millis() as u32,
                missed: self.told.news_for(cx, peer, &trcs),
                apart,
                novelties: Some(cx.links.novelties.to_tell(now)),
                ..known_reports(cx, scope)
            };
            send(cx, peer, Kind::Answer(answer.into()));
        }
        next
    }

    /// Asks once a beat while there are lookups, the first core and the second in turn. Returns when to look again.
    fn keep_standing(&mut self, cx: &mut Cx) -> Mono {
        let (turn, next) = self.standing.poll(cx, self.lookups_wait);
        if next != Mono::NEVER {
            self.upstream.repeat(cx, &UPSTREAM);
            self.second.repeat(cx, &SECOND);
        }
        let Some(is_seconds_turn) = turn else { return next };
        if cx.member.topology.core {
            self.upstream.hurry();
            self.upstream.ask_any(cx, siblings(cx).collect(), &UPSTREAM, None);
            return next;
        }
        let cores = reports::nearby_cores(cx);
        let second =
            second_core(cx, &cores).filter(|&it| !cx.sessions.is_unanswered(it, cx.now.mono));
        self.standing.has_second = second.is_some();
        if is_seconds_turn && second.is_some() {
            self.second.hurry();
            self.second.ask_all(cx, second.map(Peer::Member), &SECOND);
        } else {
            self.upstream.hurry();
            let cores = cores.into_iter().map(Peer::Member).collect();
            self.upstream.ask_any(cx, cores, &UPSTREAM, Some(HEDGE_AFTER));
        }
        // The usual answers lack the members on these cores' sides.
        let others = self.sides.others(cx.me.isd()).iter().copied().map(Peer::Member);
        self.upstream.ask_all(cx, others, &UPSTREAM);
        next
    }
}

fn second_core(cx: &Cx, nearby: &[IsdAs]) -> Option<IsdAs> {
    nearby.get(1).copied().or_else(|| ways::far_core(cx))
}

fn known_reports(cx: &Cx, scope: Scope) -> Answer {
    let (mut answer, mut previous) = (Answer { scope: scope.into(), ..Answer::default() }, 0);
    let age_ms = |as_of: Mono| (cx.now.mono - as_of).as_millis() as u32 + 1;
    let missing = cx.links.missing_members(cx.now.mono);
    answer.expected = missing.map(|(member, as_of)| (member.0, age_ms(as_of))).collect();
    let is_asked = |member: IsdAs| scope == Scope::All || member.isd() == cx.me.isd();
    for (member, as_of, up) in cx.links.some_up(cx.now.mono).filter(|it| is_asked(it.0)) {
        let interfaces = up.iter().map(|&id| id.into()).collect();
        answer.some_up.push(SomeUp { member: member.0, age_ms: age_ms(as_of), interfaces });
    }
    for (member, as_of) in cx.links.fresh_members(cx.now.mono) {
        if is_asked(member) {
            if cx.links.unfed_as_of(member) >= Some(as_of) {
                answer.unfed.push(answer.members.len() as u32);
            }
            answer.members.push(member.0 - mem::replace(&mut previous, member.0));
            answer
                .numbers
                .push(cx.store.link_states().get(member).map_or(0, |state| state.number()));
            answer.ages_ms.push(age_ms(as_of));
        }
    }
    answer
}
