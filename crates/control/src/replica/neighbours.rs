//! Which neighbours the speaker keeps a connection to, and when it opens each.

use std::collections::{BTreeMap, BTreeSet};

use tessa_clock::Mono;
use tessa_rpc::Peer;
use tessa_wire::{IfId, IsdAs, LinkTo};

use super::{Action, Cx};

/// The neighbours that are dialled at once even while easing in. It takes two to outvote a clock
/// that all of a member's replicas have wrong.
const AT_ONCE: usize = 2;

pub(super) struct Neighbours {
    /// The links that had brought beacons before this start.
    upstream: BTreeSet<IfId>,
    dialled: BTreeSet<IfId>,
    /// Those whose turn has yet to come.
    waiting: BTreeMap<IfId, Mono>,
}

impl Neighbours {
    /// For a replica whose stored segments came in by these links.
    pub fn new(upstream: impl Iterator<Item = IfId>) -> Neighbours {
        Neighbours {
            upstream: upstream.collect(),
            dialled: BTreeSet::new(),
            waiting: BTreeMap::new(),
        }
    }

    /// The speaker wants a connection over every link that is up, except peering links, and over
    /// every link that only a connection can show to be up or agreed on. A link that has just become a peering
    /// link is dialled too, and at once: after a quick restart nothing else would tell its far end.
    pub fn choose(&mut self, cx: &mut Cx) {
        let mut wanted: Vec<(IfId, IsdAs, LinkTo)> = (cx.member.topology.interfaces())
            .filter(|link| {
                cx.watches_links
                    && ((link.link_to != LinkTo::Peer || self.upstream.contains(&link.id))
                        && cx.links.is_up(link.id)
                        || cx.links.is_probed(link.id)
                        || cx.links.disputed.contains(&link.id))
            })
            .map(|link| (link.id, link.isd_as, link.link_to))
            .collect();
        let ids: BTreeSet<IfId> = wanted.iter().map(|&(id, ..)| id).collect();
        for id in self.dialled.extract_if(.., |id| !ids.contains(id)) {
            cx.act(Action::Release(Peer::Neighbour(id)));
        }
        self.waiting.retain(|id, _| ids.contains(id));

        let is_dialled = |(id, ..): &&(IfId, IsdAs, LinkTo)| self.dialled.contains(id);
        let mut reached: BTreeSet<IsdAs> = wanted.iter().filter(is_dialled).map(|w| w.1).collect();
        // Upwards first, which is where link states and beacons come from.
        wanted.sort_by_key(|&(.., link_to)| link_to == LinkTo::Child);
        for (id, neighbour, link_to) in
            wanted.into_iter().filter(|(id, ..)| !self.dialled.contains(id))
        {
            let now = cx.now.mono;
            if cx.links.is_probed(id)
                || link_to == LinkTo::Peer
                || reached.len() < AT_ONCE && reached.insert(neighbour)
            {
                self.waiting.insert(id, now);
            } else {
                self.waiting.entry(id).or_insert_with(|| cx.tempo.turn(&mut cx.rng, now));
            }
        }
        self.poll(cx);
    }

    /// The neighbour on this link has called. It may be waiting for what only our call brings.
    pub fn on_called(&mut self, cx: &Cx, id: IfId) {
        self.waiting.entry(id).and_modify(|turn| *turn = cx.tempo.first_turn().min(*turn));
    }

    /// Nobody waits for a turn any longer.
    pub fn hurry(&mut self) {
        self.waiting.values_mut().for_each(|turn| *turn = Mono(0));
    }

    /// Dials those whose turn it is, and returns when the next one's is.
    pub fn poll(&mut self, cx: &mut Cx) -> Mono {
        let now = cx.now.mono;
        for (id, _) in self.waiting.extract_if(.., |_, turn| *turn <= now) {
            self.dialled.insert(id);
            cx.act(Action::Dial(Peer::Neighbour(id)));
        }
        self.waiting.values().copied().min().unwrap_or(Mono::NEVER)
    }
}
