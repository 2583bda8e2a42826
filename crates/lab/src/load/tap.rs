//! What routers' links and replicas show the checker.

use std::io;
use std::path::PathBuf;
use std::sync::atomic::Ordering::Relaxed;

use tessa_check::history::{self, Crossing, Fact, Saved};
use tessa_check::{End, Name};
use tessa_path::{LinkState, Segment, SegmentId, Version, Withdrawal};
use tessa_store::Shelf;
use tessa_wire::{IfId, IsdAs, Packet};

use super::note::Note;
use super::now;
use super::ring::Ring;
use crate::LabDir;
use crate::emulate::{Witness, is_returning};
use crate::layout::Node;

/// One router's or replica's line to the collector. What finds no room is dropped.
pub struct Tap {
    ring: Ring,
}

/// 128 KiB, of which only the pages in use take memory.
const RING_WORDS: usize = 1 << 14;

impl Tap {
    /// Opens the node's queue, which outlives both the node and a run.
    pub fn open(dir: &LabDir, node: &Node) -> io::Result<Tap> {
        Ok(Tap { ring: ring_of(dir, node)? })
    }

    /// These replicas of the network that keeps it have acknowledged a segment. A member with many
    /// `interfaces` has many segments, and shows only a share of them.
    pub fn saved(&self, shelf: Shelf, segment: &Segment, replicas: &[u8], interfaces: usize) {
        let (first, last) = (Name(segment.first().0), Name(segment.last().0));
        let (network, shelf) = match shelf {
            _ if !is_sampled(segment.id(), interfaces) => return,
            Shelf::Beacon => return,
            Shelf::Up => (last, history::Shelf::Up),
            Shelf::Core => (last, history::Shelf::Core(first.domain())),
            Shelf::Down => (first, history::Shelf::Down(last)),
        };
        let version = Some(in_order(segment.version()));
        let Some(segment) = tessa_check::Segment::parse(segment.bytes()) else { return };
        self.tell(Fact::Saved(Box::new(Saved {
            network,
            shelf,
            segment: segment.id(),
            version,
            exits: segment.exits().collect(),
            expiry: segment.expiry(),
            replicas: replicas.to_vec(),
        })));
    }

    /// This replica has stored a withdrawal by a member with so many `interfaces`. Every replica
    /// tells, since the one that signed it may run on another machine, with another checker.
    pub fn withdrawn(&self, withdrawal: &Withdrawal, interfaces: usize) {
        for (id, version) in withdrawal.items().iter().filter(|(id, _)| is_sampled(*id, interfaces))
        {
            self.tell(Fact::Withdrawn { segment: id.to_string(), up_to: Some(in_order(*version)) });
        }
    }

    /// This replica has stored a link state, which may be replaced before any host is told of it.
    pub fn link_state(&self, state: &LinkState) {
        let (network, down) = (Name(state.isd_as().0), state.down().to_vec());
        self.tell(Fact::LinkState { network, number: Some(state.number()), down });
    }

    fn tell(&self, fact: Fact) {
        let mut words = Vec::new();
        Note::Fact(fact).pack(now(), &mut words);
        self.ring.push_or_drop(&words);
    }
}

fn in_order(version: Version) -> history::Version {
    (version.timestamp, version.signed_at.0)
}

fn is_sampled(segment: SegmentId, interfaces: usize) -> bool {
    usize::from(segment.0[0]) % (interfaces / 4).clamp(1, 16) == 0
}

impl Witness for Tap {
    fn crossed(&mut self, from: (IsdAs, IfId), bytes: &[u8], digest: u64, bad_hop: Option<u8>) {
        let Ok(packet) = Packet::parse(bytes) else { return };
        let Ok(udp) = packet.udp() else { return };
        self.tell(Fact::Crossing(Box::new(Crossing {
            from: End(Name(from.0.0), from.1),
            digest,
            header: bytes[..bytes.len() - packet.payload().len()].to_vec(),
            returning: is_returning(udp.payload),
            bad_hop,
        })));
    }

    fn sample_one_in(&self) -> u64 {
        self.ring.sampling().load(Relaxed)
    }
}

/// Where a node's queue lies.
pub(super) fn ring_path(dir: &LabDir, node: &Node) -> PathBuf {
    dir.node(node).join("notes")
}

/// A router's or replica's queue, made by whichever of the node and the collector comes first.
pub(super) fn ring_of(dir: &LabDir, node: &Node) -> io::Result<Ring> {
    let path = ring_path(dir, node);
    let turn = std::fs::File::open(dir.node(node))?;
    turn.lock()?;
    let ring = Ring::open(&path).or_else(|_| Ring::create(&path, RING_WORDS));
    turn.unlock()?;
    ring
}
