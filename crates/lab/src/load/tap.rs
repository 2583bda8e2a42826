//! What routers' links and replicas show the checker.

use std::hash::BuildHasher;
use std::io;
use std::path::PathBuf;
use std::sync::atomic::Ordering::Relaxed;

use foldhash::HashSet;
use foldhash::quality::FixedState;
use tessa_check::history::{self, Crossing, Fact, Nanos, Question, Saved};
use tessa_check::{End, Name};
use tessa_path::{LinkState, Segment, SegmentId, Version, Withdrawal};
use tessa_store::Shelf;
use tessa_wire::{IfId, IsdAs, Packet, ScionAddr};

use super::note::{Note, Packed};
use super::now;
use super::ring::Ring;
use crate::emulate::{Witness, is_returning};
use crate::layout::{Node, Role};
use crate::{LabDir, Layout};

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
            keys: segment.keys().collect(),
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

    /// The `replica` has replied at `t`. Only a run wants to know.
    pub fn replied(&self, t: Nanos, replica: &str, question: Question) {
        if self.sample_one_in() > 0 {
            self.note_at(t, Note::Fact(Fact::Reply { replica: replica.to_owned(), question }));
        }
    }

    fn tell(&self, fact: Fact) {
        self.note(Note::Fact(fact));
    }

    fn note(&self, note: Note) {
        self.note_at(now(), note);
    }

    fn note_at(&self, t: Nanos, note: Note) {
        let mut packed = Packed::default();
        packed.add(t, note);
        self.ring.push_or_drop(packed.words());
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
        let source = source_key(udp.src);
        let crossing = Box::new(Crossing {
            from: End(Name(from.0.0), from.1),
            digest,
            header: bytes[..bytes.len() - packet.payload().len()].to_vec(),
            returning: is_returning(udp.payload),
            bad_hop,
        });
        self.note(Note::Packet { source, crossing });
    }

    fn sample_one_in(&self) -> u64 {
        self.ring.sampling().load(Relaxed)
    }
}

/// Names a source address alike in every process.
pub(super) fn source_key(addr: ScionAddr) -> u64 {
    FixedState::with_seed(0).hash_one(addr)
}

/// The replicas' addresses. A router strips control traffic of its class beyond a link's share, and
/// then only its source tells it from an endpoint's, which a policy binds.
pub(super) fn replica_keys(layout: &Layout) -> HashSet<u64> {
    let replicas = layout.nodes.iter().filter(|node| node.role == Role::Control);
    replicas.map(|node| source_key(ScionAddr::new(node.network, node.addr))).collect()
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

#[cfg(test)]
mod tests {
    use tessa_wire::{Header, HopField, InfoField, RawPath};

    use super::*;
    use crate::Scenario;
    use crate::layout::Underlay;
    use crate::load::note::Notes;

    #[test]
    fn a_replicas_packet_is_told_from_a_hosts_without_its_class() {
        let layout = Layout::local(&Scenario::built_in(), Underlay::default()).unwrap();
        let folder = tempfile::tempdir().unwrap();
        let mut tap = Tap { ring: Ring::create(&folder.path().join("notes"), 256).unwrap() };
        let path = RawPath::scion(&[(InfoField::default(), [HopField::default(); 2])]).unwrap();
        for role in [Role::Control, Role::Host] {
            let node = layout.nodes.iter().find(|node| node.role == role).unwrap();
            let (from, mut packet, mut words) =
                (ScionAddr::new(node.network, node.addr), vec![], vec![]);
            Header::new(from, from, &path).write_udp(&mut packet, &[0; 20]);
            tap.crossed((node.network, 1), &packet, 0, None);
            tap.ring.peek(0, &mut words, 256);
            tap.ring.remove(words.len());
            let first = Notes { words: &words, latest: 0 }.next();
            let Some(Note::Packet { source, .. }) = first.map(|it| it.to_note()) else {
                panic!("the packet was not noted")
            };
            assert_eq!(replica_keys(&layout).contains(&source), role == Role::Control);
        }
    }
}
