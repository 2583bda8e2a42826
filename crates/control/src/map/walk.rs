//! Signs a way on request.
//!
//! The request walks along the way itself, from neighbour to neighbour, and back. So it takes one
//! round trip, and only members that the policy allows see it or can stop it.
//!
//! ```text
//!  source ──► parent ──► core ──► core ──► parent ──► destination
//!                                  └──── down segment ────►┐
//!  ◄──── up segment ─────┴◄─ core ─┴◄──────────────────────┘
//! ```
//!
//! A segment starts where the way turns, which need not be at a core, and lists no peering link but
//! the way's. It is never stored. Nothing is remembered of a walk, and nothing is said of a failure:
//! whoever still lacks the way asks again.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use tessa_clock::{Budget, Mono};
use tessa_ops::Snapshot;
use tessa_path::map::{Stage, Way, WayRequest};
use tessa_path::{Extender, PathHop, Port, Segment};
use tessa_proto::tessa::map::map_message::Kind;
use tessa_proto::tessa::map::{Ask, Asker, Granted, Walk};
use tessa_rpc::Peer;
use tessa_wire::{IfId, IsdAs, LinkTo};

use super::shares::{self, Shares};
use super::{may_sign, send};
use crate::beacon::port;
use crate::context::{Cx, Sender};

/// The places of a walk's segments.
const DOWN: usize = 0;
const CORE: usize = 1;
const UP: usize = 2;

/// The most that a walk carries. The longest way takes some 11 KB.
const MAX_BYTES: usize = 32 * 1024;

pub(super) struct Walks {
    asks: Shares<Peer>,
    passes: Shares<IsdAs>,
    forgeries: BTreeMap<IfId, Budget>,
    /// The requests that have passed, each way, so that nobody can spend a member's share on copies.
    /// The older half is forgotten once it has expired. [`shares::PASSES`] bounds both.
    seen: [BTreeSet<([u8; 16], bool)>; 2],
    forget_at: Mono,
    passed: u64,
    dropped: [u64; Dropped::NAMES.len()],
}

/// Why a request went no further.
#[derive(Clone, Copy)]
enum Dropped {
    /// It cannot be read, came in by the wrong link, or asks for what no path may do.
    Malformed,
    OverShare,
    Unverifiable,
    Repeated,
    /// A link is down or unknown, or has no connection.
    NoLink,
    /// This replica is catching up, or has a wrong clock or no trusted key.
    CannotSign,
}

impl Dropped {
    const NAMES: [&str; 6] =
        ["malformed", "over_share", "unverifiable", "repeated", "no_link", "cannot_sign"];
}

/// One of our links on the way, or `None` at its end.
type Side = Option<(Port, LinkTo)>;

impl Default for Walks {
    fn default() -> Walks {
        Walks {
            asks: Shares::new(shares::ASKS),
            passes: Shares::new(shares::PASSES),
            forgeries: BTreeMap::new(),
            seen: Default::default(),
            forget_at: Mono(0),
            passed: 0,
            dropped: Default::default(),
        }
    }
}

impl Walks {
    pub fn on_ask(&mut self, cx: &mut Cx, from: Peer, ask: &Ask) {
        let outcome = self.start(cx, from, ask);
        self.count(outcome);
    }

    pub fn on_walk(&mut self, cx: &mut Cx, from: Sender, walk: Walk) {
        if let Peer::Sibling(_) = from.peer {
            if let Some(peer) = connection_over(cx, walk.exit.try_into().unwrap_or(0)) {
                send(cx, peer, Kind::Walk(Walk { exit: 0, ..walk }));
            }
            return;
        }
        let outcome = self.admit(cx, from, &walk).and_then(|request| pass(cx, &request, walk));
        self.count(outcome);
    }

    pub fn report(&self, snapshot: &mut Snapshot) {
        let dropped = Dropped::NAMES.into_iter().zip(self.dropped);
        for (outcome, count) in dropped.chain([("passed", self.passed)]) {
            snapshot.counter("tessa_way_requests_total", &[("outcome", outcome)], count);
        }
    }

    fn count(&mut self, outcome: Result<(), Dropped>) {
        *outcome.map_or_else(|why| &mut self.dropped[why as usize], |()| &mut self.passed) += 1;
    }

    fn start(&mut self, cx: &mut Cx, from: Peer, ask: &Ask) -> Result<(), Dropped> {
        let (Peer::Host(host), Some(way)) = (from, ask.way.as_ref().and_then(Way::decode)) else {
            return Err(Dropped::Malformed);
        };
        require(self.asks.take(from, cx.now.mono), Dropped::OverShare)?;
        let asker = Asker { replica: cx.index.into(), host, tag: ask.tag };
        let request = WayRequest::sign(&cx.signer, &way, asker, cx.now.wall);
        let request = request.map_err(|_| Dropped::Malformed)?;
        let segments = vec![Bytes::new(); 3];
        pass(cx, &request, Walk { request: request.bytes().clone(), segments, ..Walk::default() })
    }

    /// Checks a neighbour's request, cheapest first, and charges the member that has signed it.
    fn admit(&mut self, cx: &mut Cx, from: Sender, walk: &Walk) -> Result<WayRequest, Dropped> {
        let now = cx.now.mono;
        let bytes: usize = walk.segments.iter().chain([&walk.request]).map(Bytes::len).sum();
        require(walk.segments.len() == 3 && bytes <= MAX_BYTES, Dropped::Malformed)?;
        let request = WayRequest::decode(&walk.request).map_err(|_| Dropped::Malformed)?;
        let (_, hop) = own_hop(cx, request.way())?;
        let link = if walk.back { hop.egress } else { hop.ingress };
        require(from.interface == Some(link), Dropped::Malformed)?;
        if self.forget_at <= now {
            self.forget_at = now + 2 * WayRequest::LIFE;
            self.seen = [BTreeSet::new(), std::mem::take(&mut self.seen[0])];
        }
        let id = (request.id(), walk.back);
        require(self.seen.iter().all(|it| !it.contains(&id)), Dropped::Repeated)?;
        let forgeries = self.forgeries.entry(link).or_insert(shares::FORGERIES);
        let has_room = forgeries.available(now) > 0 && self.passes.allows(&request.by(), now);
        require(has_room, Dropped::OverShare)?;
        let checked = cx.verifier.signatures_checked();
        if cx.verifier.verify(&cx.trust, request.clone(), cx.now.wall).is_err() {
            forgeries.spend((cx.verifier.signatures_checked() - checked) as usize, now);
            return Err(Dropped::Unverifiable);
        }
        self.passes.take(request.by(), now);
        self.seen[0].insert(id);
        Ok(request)
    }
}

/// Adds this member's entries, and sends the walk on.
fn pass(cx: &mut Cx, request: &WayRequest, mut walk: Walk) -> Result<(), Dropped> {
    let (way, (at, hop)) = (request.way(), own_hop(cx, request.way())?);
    let (before, after) = (&way.hops()[..at], &way.hops()[at + 1..]);
    let inward = side(cx, hop.ingress, before.last())?;
    let onward = side(cx, hop.egress, after.first())?;
    let stage = inward.map_or(Stage::Up, |(_, link_to)| Stage::after(link_to.reversed()));
    require(onward.is_none_or(|(_, link_to)| stage.allows(link_to)), Dropped::Malformed)?;
    require(may_sign(cx), Dropped::CannotSign)?;
    if !walk.back {
        sign(cx, way, &mut walk.segments[DOWN], LinkTo::Child, [inward, onward])?;
        walk.back = onward.is_none();
    }
    if walk.back {
        sign(cx, way, &mut walk.segments[CORE], LinkTo::Core, [onward, inward])?;
        sign(cx, way, &mut walk.segments[UP], LinkTo::Child, [onward, inward])?;
    }
    if let Some((exit, _)) = if walk.back { inward } else { onward } {
        return send_over(cx, exit.id, walk);
    }
    let granted = Granted { asker: Some(request.asker()), segments: walk.segments };
    match request.asker().replica.try_into().map_err(|_| Dropped::Malformed)? {
        replica if replica == cx.index => hand_to_host(cx, granted),
        replica => send(cx, Peer::Sibling(replica), Kind::Granted(granted)),
    }
    Ok(())
}

pub(super) fn hand_to_host(cx: &mut Cx, granted: Granted) {
    if let Some(asker) = granted.asker {
        send(cx, Peer::Host(asker.host), Kind::Granted(granted));
    }
}

/// Only the speaker has one, so only one copy goes on. A caller's connection stays open long after
/// it has died, and serves only until the speaker has got round to dialling its own.
fn connection_over(cx: &Cx, exit: IfId) -> Option<Peer> {
    let dialled = Some(Peer::Neighbour(exit)).filter(|&it| cx.is_connected(it));
    let callers = cx.connected().filter(|it| it.interface == Some(exit));
    dialled.or_else(|| callers.last().map(|it| it.peer)).filter(|_| cx.watches_links)
}

fn send_over(cx: &mut Cx, exit: IfId, walk: Walk) -> Result<(), Dropped> {
    if let Some(peer) = connection_over(cx, exit) {
        send(cx, peer, Kind::Walk(walk));
        return Ok(());
    }
    require(!cx.watches_links, Dropped::NoLink)?;
    for sibling in 0..cx.member.topology.replicas.len() as u8 {
        send(cx, Peer::Sibling(sibling), Kind::Walk(Walk { exit: exit.into(), ..walk.clone() }));
    }
    Ok(())
}

/// Adds our entry to a segment that runs over links to `downstream` neighbours, if we are on it.
fn sign(
    cx: &mut Cx,
    way: &Way,
    segment: &mut Bytes,
    downstream: LinkTo,
    [from, to]: [Side; 2],
) -> Result<(), Dropped> {
    let port_to = |side: Side, kind| side.filter(|it| it.1 == kind).map(|it| it.0);
    let (ingress, egress) = (port_to(from, downstream.reversed()), port_to(to, downstream));
    let peer = port_to(from, LinkTo::Peer).filter(|_| downstream == LinkTo::Child);
    let extender = Extender {
        signer: &cx.signer,
        hop_key: &cx.hop_key,
        mtu: cx.member.topology.mtu,
        peers: peer.as_slice(),
        now: cx.now.wall,
    };
    let signed = if let Some(ingress) = ingress {
        let is_on_way = |member| way.hops().iter().any(|hop| hop.isd_as == member);
        let beacon = Segment::decode(segment).ok().filter(|it| {
            it.last() == ingress.neighbour && it.hops().iter().all(|hop| is_on_way(hop.isd_as))
        });
        let beacon = beacon.ok_or(Dropped::Malformed)?;
        cx.work.spend(beacon.hops().len(), cx.now.mono);
        let beacon = cx.verifier.verify(&cx.trust, beacon, cx.now.wall);
        extender.extend(&*beacon.map_err(|_| Dropped::Unverifiable)?, &ingress, egress.as_ref())
    } else if peer.is_some() || egress.is_some() {
        // Nobody can extend a beacon from before its own certificate.
        let chains = way.hops().iter().flat_map(|hop| cx.trust.chains(hop.isd_as));
        let in_force = chains.filter(|chain| cx.trust.vouches_for(chain, cx.now.wall));
        let earliest = in_force.map(|chain| chain.validity().from).max().unwrap_or_default();
        let lifetime = cx.member.settings.segment_lifetime();
        extender.originate_from(earliest, egress.as_ref(), lifetime, cx.rng.u16(..))
    } else {
        return Ok(());
    };
    *segment = signed.map_err(|_| Dropped::CannotSign)?.bytes().clone();
    Ok(())
}

fn own_hop(cx: &Cx, way: &Way) -> Result<(usize, PathHop), Dropped> {
    let mut hops = way.hops().iter().copied().enumerate();
    hops.find(|(_, hop)| hop.isd_as == cx.me).ok_or(Dropped::Malformed)
}

/// Our link at `id`, which must lead to the way's `neighbour` and be in service.
fn side(cx: &Cx, id: IfId, neighbour: Option<&PathHop>) -> Result<Side, Dropped> {
    let Some(neighbour) = neighbour else { return Ok(None) };
    let is_out = cx.store.link_states().is_down(cx.me, id) || cx.links.disputed.contains(&id);
    let link = cx.member.topology.interface(id).filter(|it| it.isd_as == neighbour.isd_as);
    let link = link.filter(|_| !is_out).ok_or(Dropped::NoLink)?;
    Ok(Some((port(&cx.member, link), link.link_to)))
}

fn require(holds: bool, otherwise: Dropped) -> Result<(), Dropped> {
    if holds { Ok(()) } else { Err(otherwise) }
}
