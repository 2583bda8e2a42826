//! Engines on a simulated network, in virtual time.

#![allow(clippy::print_stderr, clippy::print_stdout)]

mod aftermath;
mod behind;
mod delivery;
mod failover;
mod forbidden;
mod forgery;
mod hashes;
mod knocks;
mod lines;
mod longer;
mod notices;
mod outcomes;
mod overload;
mod policers;
mod policy;
mod protected;
mod restraint;
mod routers;
mod search;
mod seeded;
mod silence;
mod tail;
mod waits;
mod workloads;

use std::time::Duration;

use tessa_endpoint::sim::{Fault, World};
use tessa_endpoint::{IsdAs, Outcome};
use tessa_wire::scmp::ScmpError;
use tessa_wire::{Header, Packet, RawPath, Scmp};

const ALICE: IsdAs = IsdAs::new(1, 1);
const BOB: IsdAs = IsdAs::new(1, 2);
/// The networks on the fast and the slow way between them.
const NEAR: IsdAs = IsdAs::new(2, 1);
const FAR: IsdAs = IsdAs::new(3, 1);

const SECOND: Duration = Duration::from_secs(1);

fn ms(count: u64) -> Duration {
    Duration::from_millis(count)
}

/// Links 1 and 2 lead from Alice to Bob in 20 ms, links 3 and 4 in 60 ms. Their session is open.
fn diamond() -> World {
    warmed(&[(ALICE, NEAR, 10), (NEAR, BOB, 10), (ALICE, FAR, 30), (FAR, BOB, 30)])
}

/// With `TESSA_TRACE` set, a test shows each step that the senders take.
fn warmed(links: &[(IsdAs, IsdAs, u64)]) -> World {
    if std::env::var_os("TESSA_TRACE").is_some() {
        _ = tracing_subscriber::fmt()
            .without_time()
            .with_target(false)
            .with_max_level(tracing::Level::TRACE)
            .try_init();
    }
    let mut world = World::new(links, 7);
    world.start(ALICE, Default::default());
    world.start(BOB, Default::default());
    world.send(ALICE, BOB, 20);
    world.run(SECOND);
    assert_all_delivered(&world, SECOND);
    world
}

/// Fifty paths of about 100 ms. All but the slowest cross link 1, and the slowest shares links
/// with the others while they share no more with each other.
fn one_way_out_of_fifty() -> World {
    let mut links = vec![(ALICE, NEAR, 30), (ALICE, FAR, 40), (FAR, BOB, 60)];
    for asn in 2..=50 {
        links.extend([(NEAR, IsdAs::new(2, asn), 30), (IsdAs::new(2, asn), BOB, 35)]);
    }
    let world = warmed(&links);
    assert_eq!(world.paths(ALICE, BOB, &Default::default()).len(), 50);
    world
}

/// Forty paths that share no link, each slower than the one before. The first `cut` of them are cut.
fn forty_ways(cut: u16) -> World {
    let way = |asn| [(ALICE, IsdAs::new(2, asn), 20), (IsdAs::new(2, asn), BOB, asn)];
    let mut world = warmed(&(1..=40).flat_map(way).collect::<Vec<_>>());
    (1..=cut).for_each(|way| world.link(2 * way).faults = [Fault::CUT; 2]);
    world
}

/// A router's notice that link 1 is down, quoting `packet`.
fn link_down_notice(packet: &[u8]) -> Vec<u8> {
    notice_of(1, packet)
}

fn notice_of(interface: u16, packet: &[u8]) -> Vec<u8> {
    let (src, dst) = Packet::parse(packet).unwrap().addresses().unwrap();
    let error = ScmpError::InterfaceDown { isd_as: ALICE, interface };
    let mut notice = Vec::new();
    Header::new(dst, src, &RawPath::empty())
        .write_scmp(&mut notice, &Scmp::Error { error, quote: packet });
    notice
}

/// Sends a message of `len` bytes from Alice to Bob every `gap`, for `duration`.
fn stream(world: &mut World, len: usize, gap: Duration, duration: Duration) {
    for _ in 0..duration.as_micros() / gap.as_micros() {
        world.send(ALICE, BOB, len);
        world.run(gap);
    }
}

#[track_caller]
fn outcome(world: &World, message: usize) -> Outcome {
    world.messages[message].settled.as_ref().expect("the send has ended").outcome.clone()
}

#[track_caller]
fn assert_all_delivered(world: &World, within: Duration) {
    assert_eq!(world.strays, 0);
    for (place, message) in world.messages.iter().enumerate() {
        assert_eq!(outcome(world, place), Outcome::Acknowledged, "message {place}");
        let delay = message.delay().expect("it was delivered once");
        assert!(delay <= within, "message {place} took {delay:?}");
    }
}
