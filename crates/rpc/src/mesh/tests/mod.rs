//! A dialler and another member's three replicas, joined in memory, in virtual time.

mod slow;

use std::net::SocketAddr;
use std::time::{Duration, Instant};

use bytes::Bytes;
use proptest::prelude::*;
use tessa_clock::Clock;
use tessa_proto::tessa::Heartbeat;
use tessa_proto::tessa::envelope::Body;
use tessa_proto::tessa::links::{LinksMessage, States, links_message::Kind};
use tessa_trust::{Domain, Signer};
use tessa_wire::{Header, HopField, InfoField, IsdAs, Packet, RawPath, ScionAddr};

use super::callers::{MAX_PER_MEMBER, MAX_UNPROVEN, PROOF_LIMIT};
use super::{Mesh, MeshEvent};
use crate::{ControlPath, Peer, Routes};

const NEAR: IsdAs = IsdAs::new(1, 1);
const FAR: IsdAs = IsdAs::new(1, 2);
const PEER: Peer = Peer::Member(FAR);
const STEP: Duration = Duration::from_millis(5);
const BEAT: Body = Body::Heartbeat(Heartbeat {
    changes: 0,
    can_sign: true,
    able: true,
    speaking: true,
    hearing: None,
    steady: true,
    ailing: false,
    called: Vec::new(),
});

/// Three routes of 1,280 bytes. The first two share a link.
struct Three;

impl Routes for Three {
    fn routes(&self, _: Peer) -> Box<dyn Iterator<Item = ControlPath> + '_> {
        let info = InfoField { peer: false, cons_dir: true, seg_id: 0, timestamp: 0 };
        let route = |number, shared| ControlPath {
            to: FAR,
            path: RawPath::scion(&[(info, [HopField::new(63, 1, 1, [0; 6]); 8])]).unwrap(),
            next_hop: SocketAddr::from(([127, 0, 0, 9], number)),
            mtu: 1280,
            latency: STEP,
            links: vec![(NEAR, number), (FAR, shared)],
        };
        Box::new([route(1, 7), route(2, 7), route(3, 8)].into_iter())
    }

    fn routes_generation(&self) -> u64 {
        0
    }
}

/// Mesh 0 dials; meshes 1 to 3 are the far member's replicas.
struct World {
    domain: Domain,
    meshes: Vec<Mesh>,
    events: Vec<Vec<MeshEvent>>,
    now: Instant,
    /// Routes that drop everything, and replicas that do nothing.
    cut: Vec<u16>,
    paused: Vec<usize>,
    /// What waits in the paused replicas' sockets, and how many packets fit there.
    queued: Vec<(usize, SocketAddr, Vec<u8>)>,
    room: usize,
    /// Routes that drop large packets.
    narrowed: Vec<u16>,
    /// What the first route adds to each packet's way.
    drag: Duration,
    used: Vec<u16>,
    /// Whether the dialler's packets are lost.
    is_mute: bool,
    /// What is added to each packet's way, and the packets that are on it.
    delay: Duration,
    line: Vec<(Instant, SocketAddr, Vec<u8>)>,
    /// The time that a byte takes towards the dialler, when that line is free, and the bytes that it was given.
    byte_time: Duration,
    free_at: Instant,
    bytes: usize,
}

impl World {
    fn new() -> World {
        let domain = Domain::with_members(&[NEAR], &[FAR], Clock::system().now().wall);
        let events = (0..4).map(|_| Vec::new()).collect();
        let mut world = World {
            domain,
            meshes: vec![],
            events,
            now: Instant::now(),
            cut: vec![],
            paused: vec![],
            queued: vec![],
            room: 0,
            narrowed: vec![],
            drag: Duration::ZERO,
            used: vec![],
            is_mute: false,
            delay: Duration::ZERO,
            line: vec![],
            byte_time: Duration::ZERO,
            free_at: Instant::now(),
            bytes: 0,
        };
        world.meshes = (0..4).map(|index| world.mesh(index)).collect();
        world.meshes[0].dial(PEER, world.now);
        world
    }

    fn signer(&self, index: usize) -> Signer {
        self.domain.signer(if index == 0 { NEAR } else { FAR })
    }

    fn mesh(&self, index: usize) -> Mesh {
        let mut mesh = self.starting_mesh(index);
        mesh.set_accepting(true, self.now);
        mesh
    }

    fn starting_mesh(&self, index: usize) -> Mesh {
        let signer = self.signer(index);
        let addr = SocketAddr::from(([127, 0, 0, 1], index as u16));
        let mut mesh = Mesh::new(ScionAddr::new(signer.isd_as(), addr), &[7; 16]);
        mesh.set_identity(&signer, self.now).unwrap();
        mesh
    }

    fn run(&mut self, ms: u32) {
        for _ in 0..ms / 5 {
            for (to, hop, packet) in self.queued.extract_if(.., |it| !self.paused.contains(&it.0)) {
                self.meshes[to].on_packet(&packet, hop, self.now);
            }
            let mut packets = Vec::new();
            for (index, mesh) in
                self.meshes.iter_mut().enumerate().filter(|(i, _)| !self.paused.contains(i))
            {
                mesh.poll(&Three, self.now, |hop, packet| packets.push((hop, packet.to_vec())));
                self.events[index].extend(std::iter::from_fn(|| mesh.next_event()));
            }
            self.now += STEP;
            let now = self.now;
            for (hop, packet) in packets {
                let mut due = now;
                if Packet::parse(&packet[..]).unwrap().udp().unwrap().dst.isd_as == NEAR {
                    self.free_at = self.free_at.max(now) + self.byte_time * packet.len() as u32;
                    (due, self.bytes) = (self.free_at, self.bytes + packet.len());
                }
                let drag = self.drag * u32::from(hop.port() == 1);
                self.line.push((due + self.delay + drag, hop, packet));
            }
            for (_, hop, packet) in self.line.extract_if(.., |it| it.0 <= now) {
                assert!(packet.len() <= 1280);
                self.used.push(hop.port());
                let dst = Packet::parse(&packet[..]).unwrap().udp().unwrap().dst;
                let to = if dst.isd_as == NEAR { 0 } else { usize::from(dst.port - 1) % 3 + 1 };
                let is_too_large = self.narrowed.contains(&hop.port()) && packet.len() > 700;
                if self.cut.contains(&hop.port()) || is_too_large || (self.is_mute && to != 0) {
                    continue;
                }
                if !self.paused.contains(&to) {
                    self.meshes[to].on_packet(&packet, hop, self.now);
                } else if self.queued.len() < self.room {
                    self.queued.push((to, hop, packet));
                }
            }
        }
    }

    /// What mesh `index` has seen since last asked: one letter for each event.
    fn seen(&mut self, index: usize) -> String {
        let letter = |event| match event {
            MeshEvent::Opened { .. } => 'O',
            MeshEvent::Message(..) => 'm',
            MeshEvent::NewKey(..) => 'K',
            MeshEvent::Closed(_) => 'C',
        };
        self.events[index].drain(..).map(letter).collect()
    }

    fn connected() -> World {
        let mut world = World::new();
        world.run(300);
        assert_eq!((world.seen(0), world.seen(1)), ("O".into(), "O".into()));
        world.meshes[0].set_proven(PEER, true, world.now);
        world.meshes[1].set_proven(Peer::Caller(1), true, world.now);
        world
    }
}

#[test]
fn both_ends_see_the_others_chain_and_a_long_stream_crosses_narrow_links() {
    let mut world = World::new();
    world.run(100);
    for (index, other) in [(0, 1), (1, 0)] {
        let [MeshEvent::Opened { chain, .. }] = &world.events[index][..] else {
            panic!("not opened")
        };
        assert_eq!(chain.member().raw(), world.signer(other).chain().member().raw());
    }
    (0..100_000).for_each(|_| world.meshes[1].send(Peer::Caller(1), BEAT));
    world.run(500);
    assert_eq!(world.seen(0), format!("O{}", "m".repeat(100_000)));
}

#[test]
fn a_silent_route_is_left_for_one_that_shares_no_link_and_nothing_is_lost() {
    let mut world = World::connected();
    world.cut = vec![1, 2];
    world.used.clear();
    world.meshes[0].send(PEER, BEAT);
    world.run(400);
    assert_eq!((world.seen(0), world.seen(1)), (String::new(), "m".into()));
    assert!(!world.used.contains(&2));
}

#[test]
fn a_replica_that_is_not_ready_or_is_paused_is_passed_over() {
    let mut world = World::connected();
    world.paused = vec![1];
    world.meshes[2].set_accepting(false, world.now);
    world.meshes[0].send(PEER, BEAT);
    world.run(1_000);
    assert_eq!([world.seen(0), world.seen(2), world.seen(3)], ["CO", "", "O"]);
}

#[test]
fn a_connection_that_is_held_loses_nothing_and_keeps_its_route() {
    let mut world = World::connected();
    world.meshes[0].set_held(PEER, true);
    (0..1_000).for_each(|_| world.meshes[1].send(Peer::Caller(1), BEAT));
    world.run(3_000);
    assert_eq!(world.seen(0), "");
    world.meshes[0].set_held(PEER, false);
    world.run(10);
    assert_eq!((world.seen(0).len(), world.meshes[0].counters().silent_routes), (1_000, 0));
}

#[test]
fn a_call_that_was_due_without_routes_is_made_at_the_next_poll() {
    let mut world = World::new();
    let due = world.meshes[0].poll_without_routes(world.now, |_, _| panic!("it has no route"));
    world.run(100);
    assert_eq!((due, world.seen(0)), (None, "O".into()));
}

#[test]
fn a_new_dial_begins_with_the_replica_that_last_answered() {
    let mut world = World::new();
    world.paused = vec![1, 2];
    world.run(3_000);
    world.meshes[0].release(PEER, world.now);
    world.meshes[0].dial(PEER, world.now);
    world.run(100);
    assert_eq!(world.seen(0), "OCO");
}

#[test]
fn a_working_connection_moves_to_another_replica_only_if_that_answers() {
    let mut world = World::connected();
    world.paused = vec![2];
    for (replica, seen) in [(1, ["", "m", ""]), (2, ["CO", "mC", "O"])] {
        let dialled = world.meshes[0].counters().dialled;
        (0..10).for_each(|_| world.meshes[0].move_to(PEER, replica, &Three, world.now));
        world.meshes[0].send(PEER, BEAT);
        world.run(7_000);
        assert_eq!([0, 1, 3].map(|index| world.seen(index)), seen);
        assert_eq!(world.meshes[0].counters().dialled, dialled + 1);
    }
    assert!(world.meshes[0].take_unanswered().is_empty());
}

#[test]
fn a_member_that_is_slow_as_a_whole_keeps_its_connection() {
    let mut world = World::connected();
    world.paused = vec![1, 2, 3];
    world.meshes[0].send(PEER, BEAT);
    world.run(1_500);
    world.paused = vec![2, 3];
    world.run(300);
    assert_eq!((world.seen(0), world.seen(1).contains('m')), (String::new(), true));
}

#[test]
fn a_long_pause_with_a_full_socket_does_not_slow_the_connection_afterwards() {
    for (pause_ms, room) in [(6_000, 5), (26_000, 5), (26_000, 100), (50_000, 100)] {
        let mut world = World::connected();
        world.meshes[1].send(Peer::Caller(1), BEAT);
        world.run(5);
        (world.paused, world.room) = (vec![1, 2, 3], room);
        for _ in 0..pause_ms / 1_000 {
            world.meshes[0].send(PEER, BEAT);
            world.run(1_000);
        }
        world.paused = vec![2, 3];
        world.run(500);
        assert_eq!(world.seen(1).matches('m').count() as u32, pause_ms / 1_000, "{pause_ms} ms");
        // Both ends also make up for a loss as quickly as before.
        world.seen(0);
        world.cut = vec![1, 2, 3];
        world.meshes[1].send(Peer::Caller(1), BEAT);
        world.run(5);
        world.cut.clear();
        world.run(500);
        assert_eq!(world.seen(0), "m", "{pause_ms} ms");
    }
}

#[test]
fn a_restart_is_noticed_from_the_first_packet() {
    let mut world = World::connected();
    world.meshes[1] = world.mesh(1);
    world.meshes[0].send(PEER, BEAT);
    world.run(80);
    assert_eq!(world.seen(0), "CO");
}

#[test]
fn a_new_key_is_proven_without_a_new_connection() {
    let mut world = World::connected();
    world.domain.roll_over(Duration::ZERO, true, Clock::system().now().wall).unwrap();
    for index in [0, 1] {
        let signer = world.signer(index);
        world.meshes[index].set_identity(&signer, world.now).unwrap();
    }
    world.meshes[0].send(PEER, BEAT);
    world.run(100);
    let [MeshEvent::NewKey(PEER, chain)] = &world.events[0][..] else { panic!("no new key") };
    assert_eq!(chain.key(), world.signer(1).chain().key());
    assert_eq!(world.seen(1), "Km");
}

#[test]
fn a_proof_of_a_key_from_elsewhere_ends_the_connection() {
    let mut world = World::connected();
    let signer = world.signer(0);
    let proof = signer.sign(&[], &[b"EXPORTER-tessa new key 1", &[0; 32]], signer.validity().from);
    let new_key = tessa_proto::tessa::NewKey {
        member: signer.chain().member().raw().clone(),
        ca: signer.chain().ca().raw().clone(),
        proof: prost::Message::encode_to_vec(&proof).into(),
    };
    world.meshes[0].send(PEER, Body::NewKey(new_key));
    world.run(20);
    assert_eq!(world.seen(1), "C");
}

#[test]
fn a_member_that_is_starting_too_costs_one_handshake() {
    let mut world = World::new();
    for index in 1..4 {
        world.meshes[index] = world.starting_mesh(index);
    }
    world.run(800);
    assert_eq!(world.seen(0), "");
    (1..4).for_each(|index| world.meshes[index].set_accepting(true, world.now));
    world.run(100);
    assert_eq!((world.seen(0), world.seen(1)), ("O".into(), "O".into()));
    assert_eq!(world.meshes[0].counters().dialled, 1);
}

#[test]
fn a_crowd_of_callers_is_answered_a_few_at_a_time() {
    let mut world = World::new();
    (1..30).for_each(|member| world.meshes[0].dial(Peer::Member(IsdAs(member)), world.now));
    world.run(10);
    assert_eq!(world.meshes[1].connections.len(), 8);
    world.run(100);
    assert_eq!((world.seen(1), world.meshes[1].connections.len()), ("O".repeat(30), 30));
}

#[test]
fn a_message_is_acknowledged_at_once_and_then_nothing_is_sent() {
    let mut world = World::connected();
    world.used.clear();
    world.meshes[0].send(PEER, BEAT);
    world.run(10);
    assert_eq!(world.used.len(), 2);
    world.run(25_000);
    assert_eq!(world.used.len(), 2);
}

/// Has mesh 0 open so many more connections to mesh 1, all in the name of its member.
fn crowd(world: &mut World, callers: usize) {
    world.paused = vec![2, 3];
    for first in (10..10 + callers as u64).step_by(8) {
        (first..first + 8).for_each(|n| world.meshes[0].dial(Peer::Member(IsdAs(n)), world.now));
        world.run(5);
    }
    world.run(50);
}

fn has_closed(world: &World, caller: u64) -> bool {
    world.events[1]
        .iter()
        .any(|it| matches!(it, MeshEvent::Closed(Peer::Caller(n)) if *n == caller))
}

#[test]
fn callers_that_prove_nothing_neither_displace_a_member_nor_keep_one_out() {
    let mut world = World::connected();
    crowd(&mut world, MAX_UNPROVEN + 64);
    assert!(!has_closed(&world, 1));
    assert_eq!(world.meshes[1].open.len(), 1 + MAX_UNPROVEN);
    let newcomer = Peer::Member(IsdAs(5));
    world.meshes[0].dial(newcomer, world.now);
    world.run(50);
    assert!(world.meshes[0].open.contains_key(&newcomer));
}

#[test]
fn a_proven_member_over_its_share_loses_its_quietest_connection() {
    let mut world = World::connected();
    crowd(&mut world, MAX_PER_MEMBER);
    for caller in 2..=1 + MAX_PER_MEMBER as u64 {
        assert!(!has_closed(&world, 1));
        world.meshes[1].set_proven(Peer::Caller(caller), true, world.now);
        world.run(5);
    }
    assert!(has_closed(&world, 1));
    assert_eq!(world.meshes[1].open.len(), MAX_PER_MEMBER);
}

#[test]
fn a_caller_has_a_deadline_for_as_long_as_it_is_not_proven() {
    let (mut world, limit) = (World::connected(), PROOF_LIMIT.as_millis() as u32);
    crowd(&mut world, 8);
    world.run(limit);
    assert!(has_closed(&world, 2) && !has_closed(&world, 1));
    world.meshes[1].set_proven(Peer::Caller(1), false, world.now);
    world.run(limit - 100);
    assert!(!has_closed(&world, 1));
    world.run(200);
    assert!(has_closed(&world, 1));
}

#[test]
fn a_member_on_another_version_is_named() {
    let mut world = World::new();
    for index in 1..4 {
        let (_, mut old) = crate::tls::between_members(&world.signer(index)).unwrap();
        old.alpn_protocols = vec![b"tessa/1".to_vec()];
        let old = quinn_proto::crypto::rustls::QuicServerConfig::try_from(old).unwrap();
        let old = quinn_proto::ServerConfig::with_crypto(std::sync::Arc::new(old));
        world.meshes[index].endpoint.set_server_config(Some(old.into()));
    }
    world.run(200);
    assert_eq!(world.meshes[0].other_versions().collect::<Vec<_>>(), [FAR]);
    world.meshes[2] = world.mesh(2);
    world.run(1_000);
    assert_eq!((world.seen(0), world.meshes[0].other_versions().count()), ("O".into(), 0));
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(8))]
    #[test]
    fn garbage_disturbs_no_connection(payloads: Vec<(u8, Vec<u8>)>) {
        let mut world = World::connected();
        let route = Three.routes(PEER).next().unwrap();
        let header = Header::new(ScionAddr::new(NEAR, route.next_hop), ScionAddr::control(FAR, 1), &route.path);
        for (flags, rest) in payloads {
            let mut packet = Vec::new();
            header.write_udp(&mut packet, &[Bytes::from(vec![0x10 | flags & 15]), rest.into()].concat());
            world.meshes[1].on_packet(&packet, route.next_hop, world.now);
        }
        world.meshes[0].send(PEER, BEAT);
        world.run(50);
        prop_assert_eq!(world.seen(1), "m");
    }
}

fn message_of(bytes: usize) -> Body {
    let states = States { states: vec![vec![7; bytes].into()] };
    Body::Links(LinksMessage { kind: Some(Kind::States(states)) })
}

#[test]
fn a_route_that_drops_only_large_packets_is_left_and_not_soon_taken_again() {
    let mut world = World::connected();
    world.narrowed = vec![1, 2];
    for patience_ms in [1_000, 100] {
        world.meshes[1].send(Peer::Caller(1), message_of(1_400));
        world.run(patience_ms);
        assert_eq!(world.seen(0), "m");
        world.run(15_000);
    }
}

#[test]
fn a_long_message_shows_progress_until_it_is_whole() {
    let mut world = World::connected();
    world.meshes[1].send(Peer::Caller(1), message_of(3 << 20));
    world.run(30);
    assert_eq!((world.seen(0), world.meshes[0].take_progress()), (String::new(), [PEER].into()));
    assert!(world.meshes[0].take_progress().is_empty());
    world.run(2_000);
    assert_eq!(world.seen(0), "m");
}

#[test]
fn a_starved_dialler_takes_a_late_answer_for_no_silent_route() {
    let mut world = World::connected();
    world.paused = vec![1, 2, 3];
    world.meshes[0].send(PEER, BEAT);
    world.run(5);
    // It is run 200 ms after it asked to be.
    world.now = world.meshes[0].wake_at.unwrap() + Duration::from_millis(200);
    world.run(100);
    assert_eq!(world.meshes[0].counters().silent_routes, 0);
    world.run(400);
    assert!(world.meshes[0].counters().silent_routes > 0);
}
