//! Making the flood's segments. Each is signed on its own, so no two are alike.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use anyhow::{Result, ensure};
use bytes::Bytes;
use tessa_clock::{Clock, Wall};
use tessa_config::Interface;
use tessa_path::{Extender, Port, Segment};
use tessa_rpc::Peer;
use tessa_trust::{Domain, Signer};
use tessa_wire::LinkTo;

use super::Insider;
use crate::scenario::FloodKind;

/// Segments in one message, at a rate that fills it within 10 ms.
const MAX_BATCH: usize = 32;

/// Segments for one victim: beacons for a neighbour, or registrations for a core.
pub(super) struct Batch {
    pub to: Peer,
    pub segments: Vec<Bytes>,
}

pub(super) struct Press<'a> {
    insider: &'a Insider,
    kind: FloodKind,
    signer: Signer,
    peers: Vec<Port>,
    victims: [Vec<Peer>; 2],
    batch: usize,
    batches_made: AtomicUsize,
    clock: Clock,
}

impl<'a> Press<'a> {
    pub fn new(insider: &'a Insider, kind: FloodKind, per_s: f64) -> Result<Press<'a>> {
        let (clock, me) = (Clock::system(), insider.member.topology.isd_as);
        let signer = match kind {
            FloodKind::Forged => Domain::with_members(&[me], &[], clock.now().wall).signer(me),
            _ => insider.signer.clone(),
        };
        let peers =
            insider.member.topology.interfaces().filter(|link| link.link_to == LinkTo::Peer);
        let peers = peers.map(|link| insider.port(link)).collect();
        let victims = insider.victims();
        ensure!(victims.iter().any(|some| !some.is_empty()), "{me} has nobody to flood");
        let batch = ((per_s / 100.0) as usize).clamp(1, MAX_BATCH);
        Ok(Press { insider, kind, signer, peers, victims, batch, batches_made: 0.into(), clock })
    }

    /// Beacons and registrations take turns, and so do the victims of each.
    pub fn next_batch(&self) -> Batch {
        let number = self.batches_made.fetch_add(1, Ordering::Relaxed);
        let (kind, turn) = (number % 2, number / 2);
        let victims = &self.victims[if self.victims[kind].is_empty() { 1 - kind } else { kind }];
        let (to, round) = (victims[turn % victims.len()], turn / victims.len());
        let now = self.clock.now().wall;
        // New routes test quotas; new versions of real ones get as far as the disk.
        let invent = matches!(to, Peer::Neighbour(_)) || round % 2 == 0;
        let segments =
            (0..self.batch).filter_map(|i| self.make(to, round * self.batch + i, invent, now));
        Batch { to, segments: segments.map(|segment| self.spoil(&segment)).collect() }
    }

    fn make(&self, to: Peer, serial: usize, invent: bool, now: Wall) -> Option<Segment> {
        let Insider { member, hop_key, segments, .. } = self.insider;
        let port = |id| member.topology.interface(id).map(|link| self.insider.port(link));
        let extender = Extender {
            signer: &self.signer,
            hop_key,
            mtu: member.topology.mtu,
            peers: &self.peers,
            now,
        };
        let egress = if let Peer::Neighbour(id) = to { port(id) } else { None };
        let lifetime = Duration::from_secs(600);
        if self.kind == FloodKind::Expired {
            // Only an origin can date a segment, so these start here.
            let earlier = Extender { now: now - 2 * lifetime, ..extender };
            return earlier.originate(egress.as_ref(), lifetime, serial as u16).ok();
        }
        let fitting: Vec<_> =
            segments.iter().filter(|s| egress.is_some() || to == Peer::Member(s.first())).collect();
        let Some(beacon) = fitting.get(serial % fitting.len().max(1)) else {
            return extender.originate(egress.as_ref(), lifetime, serial as u16).ok();
        };
        let mut ingress = port(beacon.last_hop().ingress)?;
        if invent {
            ingress.id = 20_000 + (serial / fitting.len() % 45_000) as u16;
        }
        extender.extend(beacon, &ingress, egress.as_ref()).ok()
    }

    fn spoil(&self, segment: &Segment) -> Bytes {
        let replace = |old: &[u8], new: &[u8]| {
            let mut bytes = segment.bytes().to_vec();
            if let Some(at) = bytes.windows(old.len()).rposition(|window| window == old) {
                bytes[at..].iter_mut().zip(new).for_each(|(byte, new)| *byte = *new);
            }
            bytes.into()
        };
        let mac = segment.last_hop().mac;
        match self.kind {
            // It names the certified key, so that only checking the signature exposes it.
            FloodKind::Forged => replace(self.signer.key_id(), self.insider.signer.key_id()),
            FloodKind::Tampered => replace(&mac, &mac.map(|byte| !byte)),
            FloodKind::Valid | FloodKind::Expired => segment.bytes().clone(),
        }
    }
}

impl Insider {
    /// The neighbours that take our beacons, and the cores that take our registrations.
    pub(super) fn victims(&self) -> [Vec<Peer>; 2] {
        let links = self.member.topology.interfaces();
        let downstream = links.filter(|link| matches!(link.link_to, LinkTo::Core | LinkTo::Child));
        let mut cores: Vec<_> =
            self.segments.iter().map(|segment| Peer::Member(segment.first())).collect();
        cores.sort();
        cores.dedup();
        [downstream.map(|link| Peer::Neighbour(link.id)).collect(), cores]
    }

    fn port(&self, link: &Interface) -> Port {
        tessa_control::port(&self.member, link)
    }
}
