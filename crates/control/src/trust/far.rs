//! Which cores a core keeps a connection to, so that trust news gets past members that do not relay it.
//!
//! Routers forward payments while their replicas are dead, and for domains that their member does
//! not trust. Other members have such connections already, to the cores that they report to.

use std::collections::BTreeMap;

use tessa_clock::Mono;
use tessa_path::set::Need;
use tessa_rpc::Peer;
use tessa_store::Shelf;
use tessa_wire::{Isd, IsdAs};

use super::ways::{answers, is_core, patience};
use crate::context::Cx;
use crate::context::rounds::SPEAKER_GAP;

/// So many of the own domain's, and of each other domain's. Each core picks its own. While one of them
/// is silent it dials all of that domain, so that those which run hang together whichever they are.
const OWN_CORES: usize = 6;
const FOREIGN_CORES: usize = 2;

#[derive(Default)]
pub struct FarCores {
    look_at: Mono,
    /// Since when a dialled one has not answered.
    silent_since: BTreeMap<IsdAs, Mono>,
}

impl FarCores {
    pub fn poll(&mut self, cx: &mut Cx) -> Mono {
        let now = cx.now.mono;
        if !(cx.member.topology.core && cx.watches_links) {
            self.silent_since.clear();
            return Mono::NEVER;
        } else if now < self.look_at {
            return self.look_at;
        }
        self.look_at = cx.domain_time().next_multiple(SPEAKER_GAP);
        let (dialled, before) = (cx.sessions.wanted(), std::mem::take(&mut self.silent_since));
        for (isd, mut cores) in far_cores(cx) {
            let picks = if isd == cx.me.isd() { OWN_CORES } else { FOREIGN_CORES };
            let mut has_silent = false;
            for &core in cores.iter().take(picks) {
                if dialled.contains(&core) && !answers(cx, core) {
                    let since = before.get(&core).copied().unwrap_or(now);
                    self.silent_since.insert(core, since);
                    has_silent |= now - since + SPEAKER_GAP >= patience(cx);
                }
            }
            cores.truncate(if has_silent { cores.len() } else { picks });
            for core in cores {
                let is_due = dialled.contains(&core) || cx.sessions.is_open(Peer::Member(core));
                match if is_due { Ok(()) } else { cx.work.allows(Need::Refresh, now) } {
                    Ok(()) => drop(cx.dial(core)),
                    Err(at) => self.look_at = self.look_at.min(at),
                }
            }
        }
        self.look_at
    }
}

/// By domain, the cores that can be reached and are no neighbours, the preferred ones first.
fn far_cores(cx: &Cx) -> BTreeMap<Isd, Vec<IsdAs>> {
    let is_neighbour = |core: IsdAs| {
        cx.member.topology.interfaces().any(|link| link.isd_as == core && cx.links.is_up(link.id))
    };
    let mut by_domain = BTreeMap::<Isd, Vec<IsdAs>>::new();
    let is_far = |&it: &IsdAs| it != cx.me && is_core(cx, it) && !is_neighbour(it);
    for core in cx.store.origins(Shelf::Core).filter(is_far) {
        by_domain.entry(core.isd()).or_default().push(core);
    }
    by_domain.values_mut().for_each(|cores| cores.sort_by_key(|&core| cx.preference_for(core)));
    by_domain
}
