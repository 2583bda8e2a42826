//! How fast one replica takes in segments that it has never seen.
//!
//! A sibling holds every segment that the whole network has beaconed. The replica starts with an
//! empty store and only its own domain's TRC, and catches up from that sibling. The time that it
//! spends is measured: decoding frames, verifying and storing, and then sealing the log. The
//! sibling's time, the connection's and the disk's are not.

use std::collections::BTreeMap;
use std::thread;
use std::time::{Duration, Instant};

use bytes::Bytes;
use nix::sys::resource::{UsageWho, getrusage};
use nix::sys::time::TimeValLike;
use tessa_clock::Now;
use tessa_lab::sim::World;
use tessa_path::Verifier;
use tessa_proto::tessa::envelope::Body;
use tessa_rpc::frame::{self, Decoder};
use tessa_store::{Checks, Config, Output, Record, Shelf, State, Store};
use tessa_trust::{Hash, PrivateKey, TrustStore};

struct Side {
    store: Store,
    trust: TrustStore,
    verifier: Verifier,
}

pub fn measure(world: &World, threads: usize) {
    let stores = || world.replicas().filter_map(|node| Some(world.replica(node)?.store()));
    let segments =
        stores().flat_map(|store| store.segments(Shelf::Core).chain(store.segments(Shelf::Up)));
    let segments: BTreeMap<_, _> = segments.map(|segment| (segment.id(), segment)).collect();
    let bytes = segments.values().map(|segment| segment.bytes().len()).sum::<usize>();
    let hops = segments.values().map(|segment| segment.hops().len()).sum::<usize>();
    println!(
        "{} distinct segments of {:.2} entries and {} bytes",
        segments.len(),
        hops as f64 / segments.len() as f64,
        bytes / segments.len().max(1),
    );

    for _ in 0..5 {
        let mut now = world.now(0);
        let [mut sibling, mut replica] = [0, 1].map(|index| Side::new(world, index, threads, now));
        for member in &world.blueprint.topology.networks {
            let credentials = world.blueprint.credentials(member.isd_as);
            credentials
                .add_to(&mut sibling.trust, now.wall)
                .expect("the lab's credentials are valid");
        }
        sibling.step(Vec::new(), 1, now);
        sibling
            .store
            .share(segments.values().map(|&s| Record::Segment(Shelf::Down, s.clone())), now);
        sibling.step(Vec::new(), 1, now);
        sibling.store.on_connected(1);
        replica.store.on_connected(0);

        let (mut messages, mut spent, mut cpu) = (Vec::new(), Duration::ZERO, Duration::ZERO);
        let mut until_stored = None;
        while replica.store.state() == State::CatchingUp {
            now = now + Duration::from_millis(1);
            messages = sibling.step(messages, 1, now);
            let (start, cpu_before) = (Instant::now(), cpu_time());
            messages = replica.step(messages, 0, now);
            (spent, cpu) = (spent + start.elapsed(), cpu + (cpu_time() - cpu_before));
            if replica.store.counters().segments == segments.len() as u64 {
                until_stored.get_or_insert((spent, cpu));
            }
        }
        let (stored, cpu) = until_stored.expect("a replica that has caught up holds every segment");
        let rate = |time: Duration| segments.len() as f64 / time.as_secs_f64();
        let each = replica.verifier.signatures_checked() as f64 / segments.len() as f64;
        println!(
            "{:.0} segments/s on {threads} threads, using {:.1} cores; {:.0}/s with the log sealed; \
             {each:.2} signatures checked for each, which alone would allow {:.0}/s",
            rate(stored),
            cpu.as_secs_f64() / stored.as_secs_f64(),
            rate(spent),
            bare_checks_per_s(threads) / each,
        );
    }
}

/// What the library does on this machine, on so many threads that have nothing else to do.
fn bare_checks_per_s(threads: usize) -> f64 {
    const EACH: usize = 5_000;
    let (key, message) = (PrivateKey::generate(), [&b"segment"[..]]);
    let signatures = Vec::from_iter((0..EACH).map(|_| key.sign(message)));
    let check = || signatures.iter().all(|s| key.public().verifies(Hash::Sha256, message, s));
    let start = Instant::now();
    thread::scope(|scope| (0..threads).for_each(|_| drop(scope.spawn(|| assert!(check())))));
    (threads * EACH) as f64 / start.elapsed().as_secs_f64()
}

type Frames = Vec<Bytes>;

impl Side {
    fn new(world: &World, index: u8, threads: usize, now: Now) -> Side {
        let credentials = world.blueprint.credentials(world.isd_as(0));
        let mut trust = credentials.trust_store(now.wall).expect("the lab's credentials are valid");
        let mut verifier = Verifier::with_threads(threads);
        let checks = &mut Checks { trust: &mut trust, verifier: &mut verifier };
        Side {
            store: Store::new(Config::new(index, 3, index.into(), b"secret"), &[], checks, now),
            trust,
            verifier,
        }
    }

    /// Takes the other side's messages, and returns this side's.
    fn step(&mut self, frames: Frames, other: u8, now: Now) -> Frames {
        let checks = &mut Checks { trust: &mut self.trust, verifier: &mut self.verifier };
        let mut decoder = Decoder::default();
        frames.iter().for_each(|frame| decoder.push(frame));
        while let Ok(Some(Body::Store(message))) = decoder.pop() {
            self.store.on_message(other, message, checks, now);
        }
        self.store.poll(checks, now);
        let mut sent = Vec::new();
        while let Some(output) = self.store.next_output() {
            match output {
                Output::Send(_, message) => sent.push(frame::encode(Body::Store(message))),
                Output::Write(_) => self.store.on_written(Ok(()), now),
                Output::Event(_) => {}
            }
        }
        sent
    }
}

fn cpu_time() -> Duration {
    let usage = getrusage(UsageWho::RUSAGE_SELF).expect("a process can read its own usage");
    Duration::from_micros((usage.user_time() + usage.system_time()).num_microseconds() as u64)
}
