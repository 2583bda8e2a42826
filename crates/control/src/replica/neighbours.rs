//! Which neighbours the speaker keeps a connection to, and in which order it opens them.

use std::collections::BTreeSet;

use tessa_clock::Mono;
use tessa_config::Interface;
use tessa_path::set::{HANDSHAKE, Need, Standing};
use tessa_rpc::Peer;
use tessa_store::Shelf;
use tessa_wire::{IfId, IsdAs, LinkTo};

use crate::context::{Action, Cx};

/// The neighbours that are always dialled at once. It takes two to outvote a clock that all of a
/// member's replicas have wrong.
const AT_ONCE: usize = 2;

pub(super) struct Neighbours {
    /// The links that had brought beacons before this start.
    upstream: BTreeSet<IfId>,
    dialled: BTreeSet<IfId>,
    /// Those that wait for the budget.
    waiting: BTreeSet<(Need, IfId)>,
}

impl Neighbours {
    /// For a replica whose stored segments came in by these links.
    pub fn new(upstream: impl Iterator<Item = IfId>) -> Neighbours {
        Neighbours {
            upstream: upstream.collect(),
            dialled: BTreeSet::new(),
            waiting: BTreeSet::new(),
        }
    }

    /// The speaker wants a connection over every link that is up, except peering links, and over
    /// every link that only a connection can show to be up or agreed on. A link that has just become
    /// a peering link is dialled too: after a quick restart nothing else would tell its far end.
    pub fn choose(&mut self, cx: &mut Cx) {
        let in_doubt = |cx: &Cx, id| cx.links.is_probed(id) || cx.links.disputed.contains(&id);
        let is_wanted = |link: &&Interface| {
            let is_used = link.link_to != LinkTo::Peer || self.upstream.contains(&link.id);
            cx.watches_links && (is_used && cx.links.is_up(link.id) || in_doubt(cx, link.id))
        };
        let wanted = cx.member.topology.interfaces().filter(is_wanted);
        let wanted: Vec<_> = wanted.map(|link| (link.id, link.isd_as, link.link_to)).collect();
        for id in self.dialled.extract_if(.., |id| wanted.iter().all(|link| link.0 != *id)) {
            cx.act(Action::Release(Peer::Neighbour(id)));
        }
        let (open, mut new): (Vec<_>, Vec<_>) =
            wanted.into_iter().partition(|(id, ..)| self.dialled.contains(id));
        let mut reached: BTreeSet<IsdAs> = open.iter().map(|link| link.1).collect();
        let supplying = if new.is_empty() { BTreeSet::new() } else { supplying(cx) };
        // Upwards first, which is where link states and beacons come from.
        new.sort_by_key(|&(.., link_to)| link_to == LinkTo::Child);
        let with_need = |(id, neighbour, link_to)| {
            let need = match link_to {
                _ if in_doubt(cx, id) || reached.len() < AT_ONCE && reached.insert(neighbour) => {
                    Need::NoPath
                }
                LinkTo::Peer => Need::NoPath,
                LinkTo::Child => Need::Refresh,
                _ if supplying.is_empty() => Need::NoPath,
                _ if supplying.contains(&id) => Need::Refresh,
                _ => Need::NoSpare,
            };
            (need, id)
        };
        self.waiting = new.into_iter().map(with_need).collect();
        self.poll(cx);
    }

    /// Dials as many as the budget allows, and returns when it allows the next.
    pub fn poll(&mut self, cx: &mut Cx) -> Mono {
        while let Some(&(need, id)) = self.waiting.first() {
            if let Err(at) = cx.work.allows(need, cx.now.mono) {
                return at;
            }
            cx.work.spend(HANDSHAKE, cx.now.mono);
            self.waiting.pop_first();
            self.dialled.insert(id);
            cx.act(Action::Dial(Peer::Neighbour(id)));
        }
        Mono::NEVER
    }
}

/// The links by which good segments have come in.
fn supplying(cx: &Cx) -> BTreeSet<IfId> {
    let shelf = if cx.member.topology.core { Shelf::Core } else { Shelf::Up };
    let mut links = BTreeSet::new();
    for segment in cx.store.segments(shelf) {
        let ingress = segment.last_hop().ingress;
        if !links.contains(&ingress)
            && Standing::of(segment, &cx.trust, cx.now.wall) == Standing::Good
        {
            links.insert(ingress);
        }
    }
    links
}
