//! Which of the other cores a core asks for reports.
//!
//! Any core can answer for its whole domain once it has asked the others there. So a core asks those
//! of its own domain on one tick, and one of each other domain on the next, a different one each
//! time. Whenever that leaves reports growing old, it asks their domain's cores directly.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tessa_clock::{Mono, TICK};
use tessa_proto::tessa::links::Scope;
use tessa_rpc::Peer;
use tessa_store::Shelf;
use tessa_wire::{Isd, IsdAs};

use super::round::{Pace, Round, ms};
use crate::context::Cx;

/// An answer is good until patience with the next runs out, so one dead core holds up no lookup.
pub(super) const CORES: Pace = Pace {
    scope: Scope::Member,
    ask_every: ms(600),
    good_for: ms(1_500),
    patience: ms(900),
    linger: ms(2_000),
    phase: None,
};
/// How long after a tick: by then members have reported, and siblings have been asked.
const PHASE: Duration = ms(200);
/// No report gets this old while clocks agree and every answer comes.
const LAGGING: Duration = ms(1_600);
/// Lookups do not wait for a core whose own report is younger than this.
const COVERED_FOR: Duration = ms(2_500);

#[derive(Default)]
pub(super) struct Exchange {
    pub round: Round,
    /// Those that are asked during this tick.
    chosen: Vec<IsdAs>,
    /// Until when the reports of the others serve.
    covered_until: Mono,
    choose_at: Mono,
    /// How many cores were chosen so far.
    pub asked: u64,
}

impl Exchange {
    /// Asks whoever is due. Returns until when lookups need not wait, and when to look again.
    pub fn ask(&mut self, cx: &mut Cx) -> (Mono, Mono) {
        if cx.now.mono >= self.choose_at {
            self.choose(cx);
        }
        let (mut until, mut next) = (self.covered_until, self.choose_at);
        for &core in &self.chosen {
            let (settled, due) = self.round.ask_all(cx, [Peer::Member(core)], &CORES);
            until = until.min(settled.max(cx.links.as_of(core) + COVERED_FOR));
            next = next.min(due);
        }
        (until, next)
    }

    fn choose(&mut self, cx: &Cx) {
        let now = cx.now.mono;
        let cores: BTreeSet<IsdAs> =
            cx.store.origins(Shelf::Core).filter(|&core| core != cx.me).collect();
        self.round.retain(|peer| matches!(peer, Peer::Member(core) if cores.contains(&core)));
        let old = cx.links.fresh_members(now).filter(|&(_, as_of)| now - as_of > LAGGING);
        let lagging: BTreeSet<Isd> = old.map(|(member, _)| member.isd()).collect();
        let (mut chosen, current): (Vec<IsdAs>, Vec<IsdAs>) = cores.iter().partition(|&&core| {
            lagging.contains(&core.isd()) || now - cx.links.as_of(core) > LAGGING
        });

        self.choose_at = super::next_tick(cx.now, PHASE);
        let next_tick = (cx.now.wall + (self.choose_at - now)).0 / TICK.as_nanos() as u64;
        let mut domains = BTreeMap::<Isd, Vec<IsdAs>>::new();
        current.iter().for_each(|&core| domains.entry(core.isd()).or_default().push(core));
        let own = domains.remove(&cx.me.isd()).unwrap_or_default();
        // Members report on even ticks, and this is one if the next is odd.
        if next_tick % 2 == 1 {
            chosen.extend(own);
        } else {
            let turn = (next_tick / 2).wrapping_add(cx.me.0);
            chosen.extend(domains.values().map(|all| all[(turn % all.len() as u64) as usize]));
        }
        self.asked += chosen.len() as u64;
        let others = current.iter().filter(|core| !chosen.contains(core));
        let oldest = others.map(|&core| cx.links.as_of(core)).min();
        (self.covered_until, self.chosen) = (oldest.unwrap_or(Mono::NEVER) + COVERED_FOR, chosen);
    }
}
