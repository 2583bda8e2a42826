//! Which neighbours the speaker keeps a connection to, and in which order it opens them.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tessa_clock::{Budget, Mono};
use tessa_config::Interface;
use tessa_path::set::{HANDSHAKE, Need, Standing};
use tessa_rpc::Peer;
use tessa_store::Shelf;
use tessa_trust::news::is_urgent;
use tessa_wire::{IfId, IsdAs, LinkTo};

use crate::context::{Action, Cx};
use crate::links::is_needed;

/// The neighbours that are always dialled at once. It takes two to outvote a clock that all of a
/// member's replicas have wrong.
const AT_ONCE: usize = 2;

/// The pace at which peers are dialled, unless the member is cut off. They are a spare way for trust
/// news, and most of a network's links: after a restart of all, they would crowd out the rest.
const PEERS: Budget = Budget::one_in(Duration::from_secs(2), AT_ONCE as u64);

/// For so long after a restart on a starved machine, links that would only refresh good segments wait.
/// Whatever stopped this replica has most likely stopped many, and their lookups are due first.
/// Urgent trust news ends the wait, since it is offered on the connections that we dial.
const LOOKUPS_FIRST_FOR: Duration = Duration::from_secs(6);

pub(super) struct Neighbours {
    /// When that ends, and the trust store's generation at the start.
    lookups_first: (Mono, u64),
    /// The links that had brought beacons before this start.
    upstream: BTreeSet<IfId>,
    dialled: BTreeSet<IfId>,
    /// Those that wait for the budget.
    waiting: BTreeSet<(Need, IfId)>,
    /// The peers that wait for their pace first.
    peers: (Vec<IfId>, Budget),
    /// Whether all links towards cores are down; `None` until one has been up.
    is_cut_off: Option<bool>,
    /// The number of each neighbour's link state when it was last called again.
    called_at: BTreeMap<IfId, Option<u64>>,
}

impl Neighbours {
    pub fn new(cx: &Cx) -> Neighbours {
        let segments = cx.store.segments(own_shelf(cx));
        let upstream = BTreeSet::from_iter(segments.map(|it| it.last_hop().ingress));
        Neighbours {
            lookups_first: (
                cx.now.mono + LOOKUPS_FIRST_FOR * u32::from(!upstream.is_empty()),
                cx.trust.generation(),
            ),
            upstream,
            dialled: BTreeSet::new(),
            waiting: BTreeSet::new(),
            peers: (Vec::new(), PEERS),
            is_cut_off: None,
            called_at: BTreeMap::new(),
        }
    }

    /// The speaker wants a connection over every link that is up, and over every link that only a
    /// connection can show to be up or agreed on. A peering link's only carries trust material, unless
    /// it has just become one: after a quick restart nothing else would tell its far end.
    pub fn choose(&mut self, cx: &mut Cx) {
        self.redial_if_back(cx);
        let in_doubt = |cx: &Cx, id| cx.links.is_probed(id) || cx.links.disputed.contains(&id);
        let is_wanted = |link: &&Interface| {
            cx.links.is_probed(link.id)
                || cx.watches_links && (cx.links.is_up(link.id) || in_doubt(cx, link.id))
        };
        let wanted = cx.member.topology.interfaces().filter(is_wanted);
        let wanted: Vec<_> = wanted.map(|link| (link.id, link.isd_as, link.link_to)).collect();
        for id in self.dialled.extract_if(.., |id| wanted.iter().all(|link| link.0 != *id)) {
            cx.act(Action::Release(Peer::Neighbour(id)));
        }
        let (open, mut new): (Vec<_>, Vec<_>) =
            wanted.into_iter().partition(|(id, ..)| self.dialled.contains(id));
        self.call_again(cx);
        let mut reached: BTreeSet<IsdAs> = open.iter().map(|link| link.1).collect();
        let supplying = if new.is_empty() { BTreeSet::new() } else { supplying(cx) };
        // Upwards first, which is where link states and beacons come from.
        new.sort_by_key(|&(.., link_to)| matches!(link_to, LinkTo::Child | LinkTo::Peer));
        let with_need = |(id, neighbour, link_to)| {
            let need = match link_to {
                _ if in_doubt(cx, id) || reached.len() < AT_ONCE && reached.insert(neighbour) => {
                    Need::NoPath
                }
                LinkTo::Peer if self.upstream.contains(&id) => Need::NoPath,
                LinkTo::Child | LinkTo::Peer => Need::Refresh,
                _ if supplying.is_empty() => Need::NoPath,
                _ if supplying.contains(&id) => Need::Refresh,
                _ => Need::NoSpare,
            };
            (need, id)
        };
        self.waiting = new.into_iter().map(with_need).collect();
        let can_wait = |&(need, id): &(Need, IfId)| {
            let is_peer =
                cx.member.topology.interface(id).is_some_and(|it| it.link_to == LinkTo::Peer);
            is_peer && need == Need::Refresh && self.is_cut_off != Some(true)
        };
        self.peers.0 = self.waiting.extract_if(.., can_wait).map(|(_, id)| id).collect();
        self.poll(cx);
    }

    /// A member that was cut off dials its cores afresh. The old connections have backed off for
    /// as long as the cut lasted, and so have the attempts to replace them.
    fn redial_if_back(&mut self, cx: &mut Cx) {
        let leads_to_cores = |link: &Interface| {
            matches!(link.link_to, LinkTo::Parent | LinkTo::Core) && cx.links.is_up(link.id)
        };
        if !cx.member.topology.interfaces().any(leads_to_cores) {
            self.is_cut_off = self.is_cut_off.map(|_| true);
        } else if self.is_cut_off.replace(false) == Some(true) {
            for core in cx.sessions.wanted().into_iter().map(Peer::Member) {
                cx.act(Action::Release(core));
                cx.act(Action::Dial(core));
            }
        }
    }

    /// A neighbour holds a flapping link down until it is called over it. If we missed the failure,
    /// our connection is still the old one. So one that we need is opened anew when it lists any.
    pub fn call_again(&mut self, cx: &mut Cx) {
        for &id in &self.dialled {
            let neighbour = cx.member.topology.interface(id).map(|link| link.isd_as);
            let state = neighbour.and_then(|it| cx.store.link_states().get(it));
            let state = state.filter(|it| !it.down().is_empty());
            let number = state.map(|state| state.number());
            if number.is_some() && self.called_at.get(&id) != Some(&number) && is_needed(cx, id) {
                self.called_at.insert(id, number);
                cx.hang_up(Peer::Neighbour(id));
            }
        }
    }

    /// Dials as many as the budget allows, and returns when it allows the next.
    pub fn poll(&mut self, cx: &mut Cx) -> Mono {
        let (peers, pace) = &mut self.peers;
        while let Some(id) = peers.pop_if(|_| pace.take(cx.now.mono)) {
            self.waiting.insert((Need::Refresh, id));
        }
        let next_peer = if peers.is_empty() { Mono::NEVER } else { pace.ready_at(1) };
        while let Some(&(need, id)) = self.waiting.first() {
            if need == Need::Refresh && self.yields_to_lookups(cx) {
                return self.lookups_first.0;
            }
            if let Err(at) = cx.work.allows(need, cx.now.mono) {
                return at.min(next_peer);
            }
            cx.work.spend(HANDSHAKE, cx.now.mono);
            self.waiting.pop_first();
            self.dialled.insert(id);
            cx.act(Action::Dial(Peer::Neighbour(id)));
        }
        next_peer
    }

    fn yields_to_lookups(&self, cx: &Cx) -> bool {
        let (until, generation) = self.lookups_first;
        cx.now.mono < until
            && cx.work.is_starved(cx.now.mono)
            && !cx.trust.since(generation).any(|(_, piece)| is_urgent(piece))
    }
}

fn own_shelf(cx: &Cx) -> Shelf {
    if cx.member.topology.core { Shelf::Core } else { Shelf::Up }
}

/// The links by which good segments have come in.
fn supplying(cx: &Cx) -> BTreeSet<IfId> {
    let mut links = BTreeSet::new();
    for segment in cx.store.segments(own_shelf(cx)) {
        let ingress = segment.last_hop().ingress;
        if !links.contains(&ingress)
            && Standing::of(segment, &cx.trust, cx.now.wall) == Standing::Good
        {
            links.insert(ingress);
        }
    }
    links
}
