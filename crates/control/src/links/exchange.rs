//! Which of the other cores a core asks for reports.
//!
//! Each domain has two delegates, the same for everybody, which ask its other cores. Every core asks one of
//! them each beat, the two in turn, just after they have done so. Only a core that its delegates have no
//! news of is asked directly. So a core's questions grow with the number of domains, not of cores.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tessa_clock::{Mono, TICK};
use tessa_proto::tessa::links::Scope;
use tessa_rpc::Peer;
use tessa_store::Shelf;
use tessa_wire::{Isd, IsdAs};

use super::next_beat;
use super::round::{Demand, Pace, Round, ms};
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
/// How long after a domain's beat its delegates ask: by then members have reported, and siblings have been asked.
const PHASE: Duration = ms(200);
/// When they are asked in turn.
const DELEGATES_PHASE: Duration = PHASE.saturating_add(TICK);
/// No report gets this old while clocks agree and every answer comes.
const LAGGING: Duration = ms(1_600);
/// Lookups do not wait for a core whose own report is younger than this.
const COVERED_FOR: Duration = ms(2_500);

#[derive(Default)]
pub(super) struct Exchange {
    /// The cores that are asked about themselves.
    pub round: Round,
    own: Vec<IsdAs>,
    /// Those of them that are asked during this tick.
    own_turn: Vec<IsdAs>,
    /// Others take this core for a delegate.
    delegated: Demand,
    /// The own domain is among these, unless this core is its delegate.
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
    /// Whether they are asked until one answers, even if their last answer still serves, and when next.
    turn: bool,
    turn_at: Mono,
    /// Which of them comes first this time.
    first: usize,
    /// Those that are asked directly during this tick.
    unheard: Vec<IsdAs>,
}

impl Exchange {
    /// Ends their turn, and returns those who may have given it.
    pub fn on_delegates_answer(&mut self, isd: Isd) -> Option<&mut Round> {
        let domain = self.others.get_mut(&isd)?;
        domain.first += usize::from(std::mem::take(&mut domain.turn));
        domain.settled_until = Mono(0);
        Some(&mut domain.delegates)
    }

    pub fn on_gone(&mut self, peer: Peer) {
        self.round.on_gone(peer);
        self.others.values_mut().for_each(|domain| domain.delegates.on_gone(peer));
    }

    pub fn on_stopped(&mut self, length: Duration) {
        self.round.on_stopped(length);
        self.choose_at.backdate(length);
        for domain in self.others.values_mut() {
            domain.delegates.on_stopped(length);
            domain.settled_until.backdate(length);
            domain.turn_at.backdate(length);
        }
    }

    /// Asks the own domain's cores. Returns until when nobody need wait, and when to look again.
    pub fn ask_own(&mut self, cx: &mut Cx, sides: &Sides, is_asked: bool) -> (Mono, Mono) {
        let is_delegate = self.delegated.lasts(is_asked, &CORES, cx.now.mono);
        if cx.now.mono >= self.choose_at {
            self.choose(cx, sides, is_delegate);
        }
        let (mut until, mut next) = (Mono::NEVER, self.choose_at);
        for &core in &self.own {
            let mut covered = cx.links.as_of(core) + COVERED_FOR;
            if self.own_turn.contains(&core) {
                let (settled, due) = self.round.ask_all(cx, [Peer::Member(core)], &CORES);
                (covered, next) = (covered.max(settled), next.min(due));
            }
            until = until.min(covered);
        }
        (until, next)
    }

    /// The same for the delegates, after [`Exchange::ask_own`].
    pub fn ask_others(&mut self, cx: &mut Cx) -> (Mono, Mono) {
        let (mut until, mut next) = (Mono::NEVER, Mono::NEVER);
        let now = cx.now.mono;
        for (&isd, domain) in &mut self.others {
            if now >= domain.turn_at {
                (domain.turn, domain.turn_at) = (true, next_beat(cx.now, isd, DELEGATES_PHASE));
                domain.delegates.hurry();
            }
            if !domain.turn {
                domain.settled_until =
                    domain.settled_until.max(domain.delegates.good_until(&DELEGATES));
            }
            if domain.turn || now >= domain.settled_until {
                let delegates = domain.cores.iter().take(DELEGATES_PER_DOMAIN);
                let mut delegates = Vec::from_iter(delegates.copied().map(Peer::Member));
                let first = domain.first % delegates.len();
                delegates.rotate_left(first);
                let (settled, due) =
                    domain.delegates.ask_any(cx, delegates, &DELEGATES, Some(HEDGE_AFTER));
                (domain.settled_until, next) = (settled, next.min(due));
            }
            next = next.min(domain.turn_at);
            // Lookups wait for the own domain's cores themselves, if need be.
            if isd == cx.me.isd() {
                continue;
            }
            let unheard = domain.unheard.iter().copied().map(Peer::Member);
            let (_, due) = self.round.ask_all(cx, unheard, &CORES);
            (until, next) = (until.min(domain.settled_until), next.min(due));
        }
        (until, next)
    }

    fn choose(&mut self, cx: &Cx, sides: &Sides, is_asked: bool) {
        let (now, home) = (cx.now.mono, cx.me.isd());
        let [ours, theirs] = [PHASE, DELEGATES_PHASE].map(|phase| next_beat(cx.now, home, phase));
        self.choose_at = ours.min(theirs);
        let have_reported = theirs < ours;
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
        self.own = cores.get(&home).cloned().unwrap_or_default();
        let ahead = self.own.iter().filter(|&&core| rank(core) < rank(cx.me)).count();
        let is_delegate = is_asked || ahead < DELEGATES_PER_DOMAIN;
        if is_delegate {
            cores.remove(&home);
        }
        let asks_all = is_delegate && have_reported || lagging.contains(&home);
        let is_due = |&core: &IsdAs| asks_all || is_old(cx.links.as_of(core));
        self.own_turn = self.own.iter().copied().filter(is_due).collect();
        self.others.retain(|isd, _| cores.contains_key(isd));
        for (isd, mut cores) in cores {
            let domain = self.others.entry(isd).or_default();
            domain.turn |= lagging.contains(&isd);
            let is_unheard = |&core: &IsdAs| {
                now < domain.settled_until && now - cx.links.as_of(core) > LAGGING + TICK
            };
            // On a starved machine all reports are old, and asking everybody would age them more.
            let worth_asking = if cx.work.is_starved(now) { sides.others(isd) } else { &cores };
            domain.unheard = worth_asking.iter().copied().filter(is_unheard).collect();
            cores.sort_by_cached_key(|&core| rank(core));
            domain.delegates.retain(|peer| matches!(peer, Peer::Member(it) if cores.contains(&it)));
            domain.cores = cores;
        }
    }
}

/// The cores of a domain with the least are its delegates.
fn rank(core: IsdAs) -> u64 {
    core.0.wrapping_mul(0x9e37_79b9_7f4a_7c15)
}
