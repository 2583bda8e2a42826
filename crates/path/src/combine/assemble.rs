//! Turns pieces of segments into a path's hops and header.

use std::time::Duration;

use smallvec::{SmallVec, smallvec};
use tessa_clock::Wall;
use tessa_wire::{HopField, IfId, InfoField, IsdAs, RawPath, hop_expiry};

use super::graph::{By, Crossing, Piece};
use super::{Path, PathHop};
use crate::segment::{Hop, PeerHop};
use crate::{Segment, Verified};

/// The most hop fields that a SCION path header holds.
const MAX_HOP_FIELDS: usize = 64;

/// The one to three segments of a path, in the order of travel.
pub(super) struct Legs<'a> {
    legs: SmallVec<[Leg<'a>; 3]>,
    peering_latency_us: u32,
}

struct Leg<'a> {
    segment: &'a Verified<Segment>,
    /// The first entry that is used.
    cut: usize,
    /// Whether packets travel in construction direction.
    down: bool,
    /// Stands in for the hop field of entry `cut`.
    peer: Option<PeerHop>,
}

impl<'a> Legs<'a> {
    /// `None` if they do not fit a header, or the two sides do not list the same peering link.
    pub fn of((up, crossing, down): (Piece<'a>, Crossing<'a>, Piece<'a>)) -> Option<Legs<'a>> {
        let leg = |piece: Piece<'a>, down, peer: Option<PeerHop>| {
            let segment = piece.segment.filter(|_| peer.is_some() || piece.hops().len() > 1)?;
            Some(Leg { segment, cut: piece.cut, down, peer })
        };
        let (mut core, mut peers, mut peering_latency_us) = (None, (None, None), 0);
        match crossing.by {
            By::Nothing => {}
            By::Core(segment) => core = Some(Leg { segment, cut: 0, down: false, peer: None }),
            By::Peering { link, latency_us } => {
                let listed = |piece: Piece<'_>, wanted| {
                    let mut peers = piece.segment?.peers(piece.cut);
                    peers.find(|peer| (peer.ingress, peer.isd_as, peer.remote) == wanted)
                };
                let near = listed(up, (link.ingress, link.isd_as, link.remote))?;
                let far = listed(down, (link.remote, up.hops().first()?.isd_as, link.ingress))?;
                (peers, peering_latency_us) = ((Some(near), Some(far)), latency_us);
            }
        }
        let legs = [leg(up, false, peers.0), core, leg(down, true, peers.1)];
        let legs: SmallVec<_> = legs.into_iter().flatten().collect();
        let hop_fields: usize = legs.iter().map(|leg: &Leg<'_>| leg.entries().len()).sum();
        (2..=MAX_HOP_FIELDS).contains(&hop_fields).then_some(Legs { legs, peering_latency_us })
    }

    /// All of one segment, from its last network back to its origin.
    pub fn back_along(segment: &'a Verified<Segment>) -> Option<Legs<'a>> {
        let legs = smallvec![Leg { segment, cut: 0, down: false, peer: None }];
        (segment.hops().len() > 1).then_some(Legs { legs, peering_latency_us: 0 })
    }

    /// Replaces the contents of `hops`. The network where two segments meet is one hop.
    pub fn write_hops(&self, hops: &mut Vec<PathHop>) {
        hops.clear();
        for leg in &self.legs {
            for (position, (index, entry)) in leg.in_travel_order().enumerate() {
                let above = leg.interface_above(index, entry);
                let (ingress, egress) =
                    if leg.down { (above, entry.egress) } else { (entry.egress, above) };
                match hops.last_mut() {
                    Some(junction) if position == 0 && leg.peer.is_none() => {
                        junction.egress = egress
                    }
                    _ => hops.push(PathHop { isd_as: entry.isd_as, ingress, egress }),
                }
            }
        }
    }

    pub fn path(&self) -> Option<Path> {
        let mut hops = Vec::new();
        self.write_hops(&mut hops);
        let fields: SmallVec<[_; 3]> = self.legs.iter().map(Leg::fields).collect();
        let raw = RawPath::scion(&fields).ok()?;
        let entries = self.legs.iter().flat_map(Leg::entries);
        let latency_us = entries.map(|entry| u64::from(entry.latency_us)).sum::<u64>();
        let latency = Duration::from_micros(latency_us + u64::from(self.peering_latency_us));
        let expiry = self.legs.iter().map(Leg::expiry).min()?;
        let mtu = self.legs.iter().flat_map(Leg::mtus).filter(|&mtu| mtu != 0).min()?;
        let mut path = Path::new(&hops, raw, expiry, mtu, latency);
        path.routers -= hops.iter().filter(|hop| self.is_one_router(hop)).count() as u8;
        for (slot, leg) in path.segments.iter_mut().zip(&self.legs) {
            *slot = Some(leg.segment.clone());
        }
        Some(path)
    }

    /// Whether the entries say that packets enter and leave a network by the same router.
    fn is_one_router(&self, hop: &PathHop) -> bool {
        let router = |id| self.legs.iter().find_map(|leg| leg.router(hop.isd_as, id));
        hop.ingress != 0
            && hop.egress != 0
            && router(hop.ingress).is_some_and(|tag| Some(tag) == router(hop.egress))
    }
}

impl<'a> Leg<'a> {
    fn entries(&self) -> &'a [Hop] {
        &self.segment.hops()[self.cut..]
    }

    /// Each entry with its place in [`Leg::entries`].
    fn in_travel_order(&self) -> impl Iterator<Item = (usize, &'a Hop)> {
        let entries = self.entries();
        let place = move |step| if self.down { step } else { entries.len() - 1 - step };
        (0..entries.len()).map(place).map(|index| (index, &entries[index]))
    }

    /// The interface on the origin's side that the path really uses.
    fn interface_above(&self, index: usize, entry: &Hop) -> IfId {
        if index == 0 { self.peer.map_or(0, |peer| peer.ingress) } else { entry.ingress }
    }

    /// The tag of the router that has an interface, if this leg names it.
    fn router(&self, isd_as: IsdAs, id: IfId) -> Option<u16> {
        let (index, entry) =
            self.entries().iter().enumerate().find(|(_, it)| it.isd_as == isd_as)?;
        let tag = match self.peer.filter(|peer| index == 0 && peer.ingress == id) {
            Some(_) => self.segment.peer_router(self.cut, id),
            None if entry.ingress == id => entry.ingress_router,
            None if entry.egress == id => entry.egress_router,
            None => 0,
        };
        (tag != 0).then_some(tag)
    }

    fn fields(&self) -> (InfoField, SmallVec<[HopField; 8]>) {
        let peer_at = |index| self.peer.filter(|_| index == 0);
        let hops = self.in_travel_order().map(|(index, entry)| {
            let (ingress, exp_time, mac) = match peer_at(index) {
                Some(peer) => (peer.ingress, peer.exp_time, peer.mac),
                None => (entry.ingress, entry.exp_time, entry.mac),
            };
            HopField { ingress, egress: entry.egress, exp_time, mac, ..Default::default() }
        });
        // The SegID starts as the one that the first MAC on the way was computed with.
        let seg_id = self.in_travel_order().next().map_or(0, |(index, entry)| {
            if peer_at(index).is_some() { entry.next_beta() } else { entry.beta }
        });
        let timestamp = self.segment.timestamp();
        let info = InfoField { cons_dir: self.down, peer: self.peer.is_some(), seg_id, timestamp };
        (info, hops.collect())
    }

    fn expiry(&self) -> Wall {
        let peer = self.peer.map(|peer| hop_expiry(self.segment.timestamp(), peer.exp_time));
        self.segment.expiry().min(peer.unwrap_or(Wall::NEVER))
    }

    fn mtus(&self) -> impl Iterator<Item = u16> {
        let networks = self.entries().iter().map(|entry| entry.mtu);
        let links = self.entries().iter().skip(1).map(|entry| entry.ingress_mtu);
        networks.chain(links).chain(self.peer.map(|peer| peer.mtu))
    }
}
