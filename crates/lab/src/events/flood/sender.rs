//! Getting the flood's segments to their victims, at the rate asked for.

use std::collections::{BTreeMap, BTreeSet};
use std::os::fd::AsFd;
use std::sync::mpsc::Receiver;
use std::time::{Duration, Instant};

use anyhow::Result;
use nix::poll::{PollFd, PollFlags, poll};
use tessa_clock::Clock;
use tessa_control::routes;
use tessa_proto::tessa::beacon::{
    BeaconMessage, Beacons, Register, RegisterMessage, beacon_message, register_message,
};
use tessa_proto::tessa::envelope::Body;
use tessa_rpc::{ControlPath, Mesh, MeshEvent, Peer, Routes};
use tessa_underlay::HostSocket;
use tessa_wire::{Packet, ScionAddr};

use super::Insider;
use super::press::Batch;

/// Messages that one victim has not confirmed. Past this it is passed over for the others.
const WINDOW: usize = 128;

/// How long connecting, and the last confirmations, may take.
const PATIENCE: Duration = Duration::from_secs(1);

pub(super) struct Sender<'a> {
    insider: &'a Insider,
    socket: HostSocket,
    mesh: Mesh,
    /// For each open connection, its unconfirmed requests and the segments that came with each.
    open: BTreeMap<Peer, BTreeMap<u64, usize>>,
    next_request: u64,
    confirmed: usize,
}

impl<'a> Sender<'a> {
    /// Connects to all victims, or to those that answer in time.
    pub fn new(insider: &'a Insider, socket: HostSocket) -> Result<Sender<'a>> {
        let local = ScionAddr::new(insider.member.topology.isd_as, socket.local_addr());
        let mut mesh = Mesh::new(local, insider.member.dir.internal_key()?.as_bytes());
        let start = Instant::now();
        mesh.set_identity(&insider.signer, start)?;
        let victims: BTreeSet<Peer> = insider.victims().concat().into_iter().collect();
        victims.iter().for_each(|&victim| mesh.dial(victim, start));
        let mut sender =
            Sender { insider, socket, mesh, open: BTreeMap::new(), next_request: 0, confirmed: 0 };
        while sender.open.len() < victims.len() && start.elapsed() < PATIENCE / 4 {
            sender.exchange()?;
        }
        Ok(sender)
    }

    /// Returns the segments per second that were sent within `lasts` and confirmed.
    pub fn run(mut self, batches: Receiver<Batch>, per_s: f64, lasts: Duration) -> Result<f64> {
        let (start, mut sent, mut over) = (Instant::now(), 0, false);
        while !over {
            // A little ahead, so that the last batches are not late.
            let due = ((start.elapsed() + Duration::from_millis(100)).min(lasts).as_secs_f64()
                * per_s) as usize;
            over = start.elapsed() >= lasts;
            let mut ready = batches.try_iter().take(32);
            while sent < due
                && let Some(batch) = ready.next()
            {
                sent += self.send(batch);
            }
            self.exchange()?;
        }
        drop(batches);
        while self.open.values().any(|waiting| !waiting.is_empty())
            && start.elapsed() < lasts + PATIENCE
        {
            self.exchange()?;
        }
        for victim in self.insider.victims().concat() {
            self.mesh.release(victim, Instant::now());
        }
        self.exchange()?;
        Ok(self.confirmed as f64 / lasts.as_secs_f64().max(1e-3))
    }

    /// Returns how many segments went. Beacons get no reply, so an empty registration follows
    /// them: messages are handled in order, and its refusal confirms them.
    fn send(&mut self, Batch { to, mut segments }: Batch) -> usize {
        let Some(waiting) = self.open.get_mut(&to).filter(|waiting| waiting.len() < WINDOW) else {
            return 0;
        };
        let count = segments.len();
        self.next_request += 1;
        waiting.insert(self.next_request, count);
        if let Peer::Neighbour(_) = to {
            let beacons =
                Beacons { beacons: std::mem::take(&mut segments), unavailable: Vec::new() };
            let kind = Some(beacon_message::Kind::Beacons(beacons));
            self.mesh.send(to, Body::Beacon(BeaconMessage { kind }));
        }
        let request = Register { id: self.next_request, segments, ..Register::default() };
        let kind = Some(register_message::Kind::Register(request));
        self.mesh.send(to, Body::Register(RegisterMessage { kind }));
        count
    }

    /// Sends what is queued, and takes in what arrives within a millisecond.
    fn exchange(&mut self) -> Result<()> {
        let Sender { mesh, socket, .. } = self;
        mesh.poll(self.insider, Instant::now(), |next_hop, packet| {
            socket.queue(next_hop, |out| {
                let start = out.len();
                out.extend_from_slice(packet);
                if let Ok(mut packet) = Packet::parse(&mut out[start..]) {
                    packet.set_traffic_class(super::CLASS);
                }
            });
        });
        socket.flush();
        poll(&mut [PollFd::new(socket.as_fd(), PollFlags::POLLIN)], 1u8)?;
        let now = Instant::now();
        while socket.receive(|from, packet| mesh.on_packet(packet, from, now))?.more {}
        while let Some(event) = mesh.next_event() {
            match event {
                MeshEvent::Opened { peer, .. } => drop(self.open.insert(peer, BTreeMap::new())),
                MeshEvent::Closed(peer) => drop(self.open.remove(&peer)),
                MeshEvent::Message(peer, Body::Register(RegisterMessage { kind: Some(kind) })) => {
                    if let (register_message::Kind::Registered(answer), Some(waiting)) =
                        (kind, self.open.get_mut(&peer))
                    {
                        self.confirmed += waiting.remove(&answer.id).unwrap_or(0);
                    }
                }
                MeshEvent::Message(..) | MeshEvent::NewKey(..) => {}
            }
        }
        Ok(())
    }
}

impl Routes for Insider {
    fn routes(&self, peer: Peer) -> Box<dyn Iterator<Item = ControlPath> + '_> {
        let routes: Vec<_> = match peer {
            Peer::Neighbour(id) => {
                routes::one_hop(&self.member, &self.hop_key, id, Clock::system().now().wall)
                    .into_iter()
                    .collect()
            }
            _ => {
                let segments =
                    self.segments.iter().filter(|segment| peer == Peer::Member(segment.first()));
                segments.filter_map(|segment| routes::back_along(&self.member, segment)).collect()
            }
        };
        Box::new(routes.into_iter())
    }

    fn routes_generation(&self) -> u64 {
        0
    }
}
