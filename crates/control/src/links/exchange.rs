//! Which of the other cores a core asks for reports.
//!
//! It asks all those of its own domain, and in each other domain one, its delegate, which asks the
//! rest. Only a core that its delegate has no news of is asked directly. So a core's questions and
//! connections grow with its own domain and with the number of domains, not with all cores.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tessa_clock::{Mono, TICK};
use tessa_proto::tessa::links::Scope;
use tessa_rpc::Peer;
use tessa_store::Shelf;
use tessa_wire::{Isd, IsdAs};

use super::round::{Pace, Round, ms};
use super::sides::Sides;
use crate::context::Cx;

/// An answer is good until patience with the next runs out, so one dead core holds up no lookup.
pub(super) const CORES: Pace = Pace {
    scope: Scope::Member,
    // Just over a tick, so that a turn is one question.
    ask_every: ms(450),
    good_for: ms(1_500),
    patience: ms(900),
    linger: ms(2_000),
    phase: None,
};
/// A delegate may itself have to wait for a dead core.
const DELEGATES: Pace = Pace { scope: Scope::Domain, patience: ms(1_100), ..CORES };
/// After this, a second delegate is asked too.
const HEDGE_AFTER: Duration = ms(400);
const DELEGATES_PER_DOMAIN: usize = 2;
/// How long after a tick: by then members have reported, and siblings have been asked.
const PHASE: Duration = ms(200);
/// No report of the own domain gets this old while clocks agree and every answer comes.
const LAGGING: Duration = ms(1_600);
/// Lookups do not wait for a core whose own report is younger than this.
const COVERED_FOR: Duration = ms(2_500);

#[derive(Default)]
pub(super) struct Exchange {
    /// The cores that are asked about themselves.
    pub round: Round,
    own: Vec<IsdAs>,
    /// Whether those are asked during this tick.
    own_turn: bool,
    others: BTreeMap<Isd, Domain>,
    choose_at: Mono,
}

#[derive(Default)]
struct Domain {
    /// Its cores, the delegates first.
    cores: Vec<IsdAs>,
    delegates: Round,
    /// Until when the delegates' last answer, or their silence, spares us waiting.
    settled_until: Mono,
    /// Whether they are asked during this tick, even if their last answer still serves.
    turn: bool,
    /// Those that are asked directly during this tick.
    unheard: Vec<IsdAs>,
}

impl Exchange {
    pub fn delegates(&mut self, isd: Isd) -> Option<&mut Round> {
        self.others.get_mut(&isd).map(|domain| &mut domain.delegates)
    }

    pub fn on_gone(&mut self, peer: Peer) {
        self.round.on_gone(peer);
        self.others.values_mut().for_each(|domain| domain.delegates.on_gone(peer));
    }

    /// Asks the own domain's cores. Returns until when nobody need wait, and when to look again.
    pub fn ask_own(&mut self, cx: &mut Cx, sides: &Sides) -> (Mono, Mono) {
        if cx.now.mono >= self.choose_at {
            self.choose(cx, sides);
        }
        let (mut until, mut next) = (Mono::NEVER, self.choose_at);
        for &core in &self.own {
            let mut covered = cx.links.as_of(core) + COVERED_FOR;
            if self.own_turn {
                let (settled, due) = self.round.ask_all(cx, [Peer::Member(core)], &CORES);
                (covered, next) = (covered.max(settled), next.min(due));
            }
            until = until.min(covered);
        }
        (until, next)
    }

    /// The same for the other domains, after [`Exchange::ask_own`].
    pub fn ask_others(&mut self, cx: &mut Cx) -> (Mono, Mono) {
        let (mut until, mut next) = (Mono::NEVER, Mono::NEVER);
        for domain in self.others.values_mut() {
            if domain.turn || cx.now.mono >= domain.settled_until {
                let delegates = domain.cores.iter().take(DELEGATES_PER_DOMAIN);
                let delegates = delegates.copied().map(Peer::Member).collect();
                let (settled, due) =
                    domain.delegates.ask_any(cx, delegates, &DELEGATES, Some(HEDGE_AFTER));
                (domain.settled_until, next) = (settled, next.min(due));
            }
            let unheard = domain.unheard.iter().copied().map(Peer::Member);
            let (_, due) = self.round.ask_all(cx, unheard, &CORES);
            (until, next) = (until.min(domain.settled_until), next.min(due));
        }
        (until, next)
    }

    fn choose(&mut self, cx: &Cx, sides: &Sides) {
        let now = cx.now.mono;
        self.choose_at = super::next_tick(cx.now, PHASE);
        // Members report on even ticks, and this is one if the next is odd.
        let is_even = (cx.now.wall + (self.choose_at - now)).0 / TICK.as_nanos() as u64 % 2 == 1;
        let is_old = |as_of: Mono| now - as_of > LAGGING;
        let old = cx.links.fresh_members(now).filter(|&(_, as_of)| is_old(as_of));
        let lagging: BTreeSet<Isd> = old.map(|(member, _)| member.isd()).collect();

        let mut cores = BTreeMap::<Isd, Vec<IsdAs>>::new();
        for core in cx.store.origins(Shelf::Core).filter(|&core| core != cx.me) {
            cores.entry(core.isd()).or_default().push(core);
        }
        self.round.retain(|peer| {
            matches!(peer, Peer::Member(it) if cores.get(&it.isd()).is_some_and(|all| all.contains(&it)))
        });
        self.own = cores.remove(&cx.me.isd()).unwrap_or_default();
        self.own_turn = is_even
            || lagging.contains(&cx.me.isd())
            || self.own.iter().any(|&core| is_old(cx.links.as_of(core)));
        self.others.retain(|isd, _| cores.contains_key(isd));
        for (isd, mut cores) in cores {
            let domain = self.others.entry(isd).or_default();
            domain.turn = !is_even || lagging.contains(&isd);
            let is_unheard = |&core: &IsdAs| {
                now < domain.settled_until && now - cx.links.as_of(core) > LAGGING + TICK
            };
            // On a starved machine all reports are old, and asking everybody would age them more.
            let worth_asking = if cx.work.is_starved(now) { sides.others(isd) } else { &cores };
            domain.unheard = worth_asking.iter().copied().filter(is_unheard).collect();
            cores.sort_by_cached_key(|&core| cx.preference_for(core));
            domain.delegates.retain(|peer| matches!(peer, Peer::Member(it) if cores.contains(&it)));
            domain.cores = cores;
        }
    }
}
