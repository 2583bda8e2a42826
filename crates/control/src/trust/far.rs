//! Which cores a core keeps a connection to, so that trust news gets past members that do not relay it.
//!
//! Routers forward payments while their replicas are dead, and for domains that their member does
//! not trust. Other members have such connections already, to the cores that they report to.

use std::collections::BTreeMap;
use std::time::Duration;

use tessa_clock::Mono;
use tessa_path::set::Need;
use tessa_rpc::Peer;
use tessa_store::Shelf;
use tessa_wire::{Isd, IsdAs};

use crate::context::Cx;

/// So many of the own domain's, and of each other domain's. Each core picks its own.
const OWN_CORES: usize = 6;
const FOREIGN_CORES: usize = 2;
/// The choice is made again at most this often.
const CHOICE_GAP: Duration = Duration::from_secs(1);

pub struct FarCores {
    choose_at: Mono,
}

impl FarCores {
    pub fn new() -> FarCores {
        FarCores { choose_at: Mono::NEVER }
    }

    /// The cores that can be reached may have changed.
    pub fn choose_soon(&mut self, cx: &Cx) {
        if cx.member.topology.core && cx.watches_links {
            self.choose_at = self.choose_at.min(cx.now.mono + CHOICE_GAP);
        }
    }

    pub fn poll(&mut self, cx: &mut Cx) -> Mono {
        if cx.now.mono < self.choose_at {
            return self.choose_at;
        }
        self.choose_at = Mono::NEVER;
        if !cx.watches_links {
            return self.choose_at;
        }
        let is_neighbour = |core: &IsdAs| {
            let mut links = cx.member.topology.interfaces();
            links.any(|link| link.isd_as == *core && cx.links.is_up(link.id))
        };
        for core in Vec::from_iter(choose(cx).into_iter().filter(|core| !is_neighbour(core))) {
            let is_open = cx.sessions.is_open(Peer::Member(core));
            let allowed = if is_open { Ok(()) } else { cx.work.allows(Need::Refresh, cx.now.mono) };
            // A connection is kept for longer than a round after it was last asked for.
            let again = allowed.map(|()| cx.dial(core)).err().unwrap_or(cx.next_round());
            self.choose_at = self.choose_at.min(again);
        }
        self.choose_at
    }
}

/// The cores that this one keeps in touch with, over a link if it has one.
pub fn choose(cx: &Cx) -> Vec<IsdAs> {
    let mut by_domain = BTreeMap::<Isd, Vec<IsdAs>>::new();
    let is_core = |it: &IsdAs| *it != cx.me && cx.trust.cores(it.isd(), cx.now.wall).contains(it);
    for core in cx.store.origins(Shelf::Core).filter(is_core) {
        by_domain.entry(core.isd()).or_default().push(core);
    }
    let chosen = by_domain.into_iter().flat_map(|(isd, mut cores)| {
        cores.sort_by_cached_key(|&core| cx.preference_for(core));
        cores.into_iter().take(if isd == cx.me.isd() { OWN_CORES } else { FOREIGN_CORES })
    });
    chosen.collect()
}
