//! One number for all that the hosts of a seeded run do, to show that a change keeps their behaviour.
//!
//! Keys and session ids are random, so no ciphertext is hashed. The hash takes:
//!
//! - each packet of a host: when it leaves, its next hop, addresses, path, kind, number and length;
//! - each event and each request for paths, and when it comes;
//! - each host's next deadline and its counters, after each of its rounds.
//!
//! With `TESSA_HASHES_TO=FILE`, every world appends its test's name and its hash there. Sorted, the files of
//! two builds show which hand-written tests have played differently.

use std::cell::Cell;
use std::fmt::{self, Debug, Write};
use std::fs::File;
use std::io::Write as _;
use std::net::SocketAddr;

use tessa_clock::Mono;
use tessa_wire::{IsdAs, Packet};

use super::{Make, Setting, Trouble, Workload, mixed, trial_of};
use crate::{Engine, Event, Outcome, Prefix, Request, Stats};

thread_local! {
    /// The hash of the last world that this thread has dropped. A run that breaks a promise has one too.
    static LAST: Cell<u64> = const { Cell::new(0) };
}

/// A kind of seeded run.
#[derive(Clone, Copy, Debug)]
pub enum Kind {
    /// One that runs on receipts alone.
    Trouble(Trouble),
    /// One that runs on routers of this make.
    Workload(Workload, Make),
    /// See [`mixed()`].
    Mixed,
}

impl Kind {
    /// Every trouble, every workload on our routers and on stock ones, and the mixed run.
    pub fn all() -> Vec<Kind> {
        let on = |make| Workload::ALL.map(|it| Kind::Workload(it, make));
        let workloads = [Make::Present, Make::Stock].into_iter().flat_map(on);
        workloads.chain(Trouble::ALL.map(Kind::Trouble)).chain([Kind::Mixed]).collect()
    }

    /// Plays the run of `seed`, and returns its hash.
    pub fn hash(self, seed: u64) -> u64 {
        match self {
            Kind::Trouble(trouble) => _ = trial_of(trouble, seed),
            Kind::Workload(it, routers) => _ = it.play(Setting { routers, size: 1 }, seed),
            Kind::Mixed => _ = mixed(seed),
        }
        LAST.take()
    }
}

impl fmt::Display for Kind {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Kind::Trouble(trouble) => write!(f, "{trouble:?}"),
            Kind::Workload(workload, make) => write!(f, "{workload:?}/{make:?}"),
            Kind::Mixed => write!(f, "Mixed"),
        }
    }
}

/// The hash so far. It only has to notice accidents, so it is no cryptographic one.
#[derive(Default)]
pub(super) struct RunHash(u64);

impl RunHash {
    fn add<const N: usize>(&mut self, words: [u64; N]) {
        for word in words {
            self.0 = (self.0.rotate_left(23) ^ word).wrapping_mul(0x9e37_79b9_7f4a_7c15) ^ 1;
        }
    }

    pub fn add_debug(&mut self, value: impl Debug) {
        write!(self, "{value:?}").expect("hashing cannot fail");
    }

    pub fn add_packet(&mut self, next_hop: SocketAddr, bytes: &[u8], leaves: Mono) {
        let packet = Packet::parse(bytes).expect("a host sends whole packets");
        let (udp, path) = (packet.udp().expect("of UDP"), packet.path().expect("with a path"));
        let (_, prefix, _) = Prefix::parse_any(udp.payload).expect("and a prefix");
        self.add([leaves.0, next_hop.port().into(), packet.src_isd_as().0, packet.dst_isd_as().0]);
        self.add([prefix.kind as u64, prefix.number.into(), bytes.len() as u64]);
        for (_, hop) in path.fields().iter().flat_map(|it| it.hops()) {
            self.add([hop.ingress.into(), hop.egress.into()]);
        }
    }

    pub fn add_event(&mut self, network: IsdAs, event: &Event, now: Mono) {
        self.add([network.0, now.0]);
        match event {
            Event::Delivered(it) => self.add([1, it.from.isd_as.0, it.body.len() as u64]),
            Event::Settled(it) => {
                self.add([2, it.tag, it.resent.into(), it.paths.len() as u64]);
                if it.outcome != Outcome::Acknowledged {
                    self.add_debug(&it.outcome);
                }
            }
            Event::Transmitted { tag, resend, .. } => self.add([3, *tag, (*resend).into()]),
            Event::Connected { to, result, .. } => self.add_debug((to, result.as_ref().err())),
            Event::Directory(_) => {}
        }
    }

    pub fn add_request(&mut self, request: &Request, now: Mono) {
        match request {
            Request::Want { dst, .. } => self.add([now.0, 4, dst.0]),
            Request::More { avoid, .. } => self.add_debug((now.0, avoid)),
            Request::Release(_) => self.add([now.0, 5]),
        }
    }

    /// It names the counters, so that a new one changes no hash.
    pub fn add_round(&mut self, engine: &Engine) {
        let Stats { probes, timeouts, false_alarms, rescued, hints, busy_notices, .. } =
            engine.stats();
        self.add([engine.deadline().0, probes, timeouts, false_alarms, rescued]);
        self.add([hints, busy_notices]);
    }
}

impl Write for RunHash {
    fn write_str(&mut self, text: &str) -> fmt::Result {
        text.bytes().for_each(|byte| self.add([byte.into()]));
        Ok(())
    }
}

impl Drop for RunHash {
    fn drop(&mut self) {
        LAST.set(self.0);
        if let Some(file) = std::env::var_os("TESSA_HASHES_TO") {
            let test = std::thread::current().name().unwrap_or("-").to_owned();
            let mut file = File::options().create(true).append(true).open(file).expect("it opens");
            let line = format!("{test} {:016x}\n", self.0);
            file.write_all(line.as_bytes()).expect("it has room");
        }
    }
}
