//! This member's own part in a segment.

use std::collections::BTreeMap;
use std::time::Duration;

use tessa_clock::{MAX_SKEW, Mono, Now, Wall};
use tessa_config::{Interface, Member, Router};
use tessa_path::{Extender, Port, Segment, Verified};
use tessa_store::Shelf;
use tessa_trust::{Chain, Grace, Graces, Validity};
use tessa_wire::{IfId, IsdAs, LinkTo};

use super::keys::OldKeys;
use crate::context::Cx;

/// How often to look again while [`can_sign`] says no. A clock may be set right unannounced.
pub(super) const UNSIGNED_RETRY: Duration = Duration::from_secs(5);

/// One member's new key may follow a theft, and its old one be revoked in a moment. Keys of so many
/// members that are certified together are a planned change.
const PLANNED_FROM: usize = 3;

/// That is spread like a grace of this length, so all is signed within two minutes.
const PLANNED_SPREAD: Duration = Duration::from_secs(240);

/// The member's links, as its entries describe them, and the keys that nobody signs onto any more.
pub(super) struct Local {
    ports: BTreeMap<IfId, (Port, LinkTo)>,
    /// All peering links, up or not: link states say which are usable. Otherwise each one that
    /// came up would have every network downstream sign again.
    peers: Vec<Port>,
    /// Where the member keeps the beacons that it has received and terminated.
    pub shelf: Shelf,
    /// The rest of what its entries say: the MTU, and the forwarding key's fingerprint.
    inside: (u16, u32),
    /// Grows whenever its entries may say something else.
    pub version: u64,
    pub old_keys: OldKeys,
    pub graces: Graces,
    /// When the member's key was changed, if that was planned.
    planned_at: Option<Wall>,
}

impl Local {
    /// Takes up the member's folder. It follows `earlier`, if that was read before.
    pub fn new(cx: &Cx, earlier: Option<&Local>) -> Local {
        let mut graces = earlier.map(|it| it.graces.clone()).unwrap_or_default();
        graces.follow(&cx.trust, cx.now.wall);
        let member = &cx.member;
        let ports: BTreeMap<_, _> = member
            .topology
            .interfaces()
            .map(|link| (link.id, (port(member, link), link.link_to)))
            .collect();
        let peers = ports.values().filter(|(_, to)| *to == LinkTo::Peer).map(|&(port, _)| port);
        let shelf = if member.topology.core { Shelf::Core } else { Shelf::Up };
        let inside = (member.topology.mtu, cx.hop_key.fingerprint());
        let differs = |it: &Local| (&it.ports, it.shelf, &it.inside) != (&ports, shelf, &inside);
        let version = earlier.map_or(0, |it| it.version + u64::from(differs(it)));
        Local {
            peers: peers.collect(),
            ports,
            shelf,
            inside,
            version,
            old_keys: OldKeys::of(cx),
            graces,
            planned_at: earlier.and_then(|it| it.planned_at),
        }
    }

    pub fn on_trust_changed(&mut self, cx: &Cx) {
        self.old_keys = OldKeys::of(cx);
        self.graces.follow(&cx.trust, cx.now.wall);
    }

    /// The member signs with another key than `old` from now on.
    pub fn on_new_key(&mut self, cx: &Cx, old: &[u8]) {
        let issued = cx.signer.validity().from;
        let has_changed_too = |&member: &IsdAs| {
            let mut chains = cx.trust.chains(member).iter();
            let is_as_new =
                |it: &&Chain| (issued - MAX_SKEW..issued + MAX_SKEW).contains(&it.validity().from);
            chains
                .clone()
                .rfind(is_as_new)
                .is_some_and(|new| chains.any(|it| it.key() != new.key()))
        };
        let count = cx.trust.members(cx.me.isd()).filter(has_changed_too).count();
        self.planned_at = (count >= PLANNED_FROM
            && !cx.trust.is_superseded(cx.me, old, cx.now.wall))
        .then_some(cx.now.wall);
    }

    /// When our entry, the last of `segment`, is to be made again only because we have another key.
    /// A retiring key's waits for its turn, unless the segment expires first or will come anew from above.
    pub fn rekey_at(&self, cx: &Cx, segment: &Verified<Segment>) -> Wall {
        let (own, now) = (segment.hops().len() - 1, cx.now.wall);
        if segment.key_id(own) == cx.signer.key_id() {
            return Wall::NEVER;
        }
        let Some(grace) = self.graces.of_key((cx.me, segment.key_id(own)), &cx.trust, now) else {
            let can_wait = |_: &Wall| {
                !has_moved_on(cx, segment, own) && segment.still_trusted(&cx.trust, now).is_ok()
            };
            // If the signers above it have changed too, it will have come anew by then.
            let is_first = segment.hops()[..own].iter().all(|hop| hop.isd_as.isd() != cx.me.isd());
            let turns =
                if is_first { Grace::SIGNING } else { [Grace::SIGNING[1], Grace::FETCHING] };
            let wait = PLANNED_SPREAD.mul_f64(drawn(segment, turns));
            return self.planned_at.filter(can_wait).map_or(Wall(0), |at| at + wait);
        };
        match segment.retiring(&self.graces, &cx.trust, now).find(|it| it.1 == grace) {
            Some((first, _)) if first == own => grace.at(drawn(segment, Grace::SIGNING)),
            _ => Wall::NEVER,
        }
    }

    /// Whether some entries may be waiting for their turn under the new key.
    pub fn has_turns(&self, now: Wall) -> bool {
        !self.graces.is_empty() || self.planned_at.is_some_and(|at| now < at + PLANNED_SPREAD)
    }

    /// When what retiring keys have signed of `segment` should have been replaced.
    pub fn rekeyed_by(&self, cx: &Cx, segment: &Verified<Segment>) -> Wall {
        let share = drawn(segment, Grace::SIGNING) + Grace::SPREADING;
        let graces = segment.retiring(&self.graces, &cx.trust, cx.now.wall);
        graces.map(|(_, grace)| grace.at(share)).min().unwrap_or(Wall::NEVER)
    }

    /// The link at `id`, if beacons come in by it.
    pub fn ingress(&self, id: IfId) -> Option<&Port> {
        self.ports
            .get(&id)
            .filter(|(_, to)| matches!(to, LinkTo::Core | LinkTo::Parent))
            .map(|p| &p.0)
    }

    /// The link at `id` and its kind, if beacons go out by it.
    pub fn egress(&self, id: IfId) -> Option<(&Port, LinkTo)> {
        let (port, to) = self.ports.get(&id)?;
        matches!(to, LinkTo::Core | LinkTo::Child).then_some((port, *to))
    }

    pub fn ids(&self) -> impl Iterator<Item = IfId> {
        self.ports.keys().copied()
    }

    pub fn has_peers(&self) -> bool {
        !self.peers.is_empty()
    }

    /// Makes entries for a segment that crosses a link of this kind next to us. No path joins a
    /// core segment to a peering link, so those list no peers.
    pub fn extender<'a>(&'a self, cx: &'a Cx, link: LinkTo) -> Extender<'a> {
        Extender {
            signer: &cx.signer,
            hop_key: &cx.hop_key,
            mtu: cx.member.topology.mtu,
            peers: if link == LinkTo::Core { &[] } else { &self.peers },
            now: cx.now.wall,
        }
    }

    /// Makes the entries that terminate received beacons.
    pub fn terminator<'a>(&'a self, cx: &'a Cx) -> Extender<'a> {
        self.extender(cx, if self.shelf == Shelf::Core { LinkTo::Core } else { LinkTo::Parent })
    }
}

/// One of a member's links, as its entries describe it.
pub fn port(member: &Member, link: &Interface) -> Port {
    let latency_us = member.settings.latency(link.id).as_micros().try_into().unwrap_or(u32::MAX);
    let router = member.topology.router_of(link.id).map_or(0, Router::tag);
    Port {
        id: link.id,
        router,
        neighbour: link.isd_as,
        remote: link.remote_id,
        mtu: link.mtu,
        latency_us,
    }
}

/// Whether others would accept what this replica signs now.
pub(crate) fn can_sign(cx: &Cx) -> bool {
    let now = cx.now.wall;
    cx.trust.key(cx.me, cx.signer.key_id(), Validity { from: now, until: now }, now).is_ok()
}

/// Whether the signer of this entry has moved on from the key with which it signed.
pub(super) fn has_moved_on(cx: &Cx, segment: &Segment, hop: usize) -> bool {
    let signer = segment.hops()[hop].isd_as;
    cx.trust.is_superseded(signer, segment.key_id(hop), cx.now.wall)
}

/// A number between the bounds. The origin's SegID is random, so all that stems from one beacon draws
/// the same, at every replica.
pub(super) fn drawn(segment: &Segment, [least, most]: [f64; 2]) -> f64 {
    least + (most - least) * f64::from(segment.hops()[0].beta) / f64::from(u16::MAX)
}

/// When to wake for something due at `wall`. Soon enough to notice that the clock was set.
pub(super) fn wake_for(wall: Wall, now: Now) -> Mono {
    if wall == Wall::NEVER {
        return Mono::NEVER;
    }
    now.mono + (wall - now.wall).min(Duration::from_secs(60))
}
