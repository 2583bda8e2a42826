//! Seeded runs in which applications use all of an engine at random, while hosts and links fail.
//!
//! The other runs send plain messages between hosts that stay up. These add calls, priorities, reserves,
//! protection, policies, slow applications and restarts. They judge only whether outcomes are true.

use std::time::Duration;

use fastrand::Rng;
use tessa_path::{PeerPolicy, Policy};
use tessa_wire::{IfId, IsdAs, LinkTo};

use super::trial::{LIMIT, TICK, draw_faults};
use super::{Line, Link, Make, Pace, Record, World};
use crate::{EndpointOptions, Reply, Submission};

const SIZES: [usize; 10] = [16, 256, 256, 256, 1028, 1028, 2425, 2425, 9000, 21_345];
const LARGE: usize = 300_000;
/// A run's load lasts for so many ticks, which is 20 s.
const TICKS: u32 = 4000;

/// Plays the run of `seed`. The error says which outcome was untrue.
pub fn mixed(seed: u64) -> Result<(), String> {
    let mut run = Run::new(Rng::with_seed(seed));
    for _ in 0..TICKS {
        run.send();
        if run.random.u8(..60) == 0 {
            run.disturb();
        }
        if run.random.u8(..20) == 0 {
            run.answer();
        }
        run.world.run(TICK);
    }
    run.world.run(8 * LIMIT);
    if run.world.strays > 0 {
        return Err(format!("seed {seed}: a message was damaged or settled twice"));
    }
    // A host that is killed tells its application nothing.
    let mut settled = run.world.messages.iter().filter(|it| it.settled.is_some());
    settled.try_for_each(Record::check_outcome).map_err(|untrue| format!("seed {seed}: {untrue}"))
}

struct Run {
    world: World,
    random: Rng,
    carriers: [IsdAs; 3],
    banks: [IsdAs; 4],
    /// A sender, a receiver, and the chance of a message in each tick.
    flows: Vec<(IsdAs, IsdAs, f64)>,
}

impl Run {
    /// Each bank has a link to each carrier, and every other run has real routers.
    fn new(mut random: Rng) -> Run {
        let carriers = [1, 2, 3].map(|asn| IsdAs::new(1, asn));
        let banks = [10, 11, 12, 13].map(|asn| IsdAs::new(1, asn));
        let (most_ms, mut links) = ([3, 15, 40, 120][random.usize(..4)], Vec::new());
        for (place, &carrier) in carriers.iter().enumerate() {
            links.push(Link::new([carrier, carriers[(place + 1) % 3]], TICK));
            for bank in banks {
                let latency = Duration::from_millis(random.u64(most_ms / 2..=most_ms));
                let mut link = Link::new([carrier, bank], latency);
                link.kind = LinkTo::Child;
                link.line = (random.u8(..4) == 0)
                    .then(|| Line { mbit: random.u64(1..20), queue: TICK * random.u32(2..200) });
                links.push(link);
            }
        }
        let mut world = World::of(links, random.u64(..));
        if random.bool() {
            carriers.iter().chain(&banks).for_each(|&it| world.start_routers(it, Make::Present));
        }
        banks.iter().for_each(|&it| world.no_transit(it));
        let mut run = Run { world, random, carriers, banks, flows: Vec::new() };
        for from in banks {
            run.start(from);
            for to in banks.into_iter().filter(|&to| to != from) {
                let rate = [0.2, 0.2, 1.0, 5.0, 30.0, 150.0][run.random.usize(..6)];
                run.flows.push((from, to, rate * TICK.as_secs_f64()));
            }
        }
        run.world.run(2 * LIMIT);
        run
    }

    fn start(&mut self, bank: IsdAs) {
        let answers_calls = self.random.u8(..8) > 0;
        self.world.start(bank, EndpointOptions { answers_calls, ..Default::default() });
        self.world.host(bank).diagnose(self.random.bool());
    }

    fn send(&mut self) {
        let Run { world, random, flows, .. } = self;
        for (place, &(from, to, chance)) in flows.iter().enumerate() {
            if random.f64() >= chance {
                continue;
            }
            let is_large = random.u16(..300) == 0;
            let len = if is_large { LARGE } else { SIZES[random.usize(..SIZES.len())] };
            let amend = |it: &mut Submission| match random.u8(..16) {
                0 => it.yields = true,
                1 => it.leads = true,
                2 => it.reserve = 2 * LIMIT,
                3 => it.timeout = TICK * random.u32(10..300),
                4 | 5 => it.is_call = !is_large,
                _ => it.protected = place % 4 == 0,
            };
            world.send_as(from, to, len, amend);
        }
    }

    /// Has slow applications deal with what they have been given.
    fn answer(&mut self) {
        for (bank, token) in std::mem::take(&mut self.world.unacknowledged) {
            match self.random.u8(..8) {
                0 => self.world.host(bank).discard(token),
                1 => self.world.host(bank).reply(token, Reply::new(&[7; 500]).expect("it fits")),
                _ => self.world.host(bank).acknowledge(token),
            }
        }
    }

    fn disturb(&mut self) {
        let (from, to, _) = self.flows[self.random.usize(..self.flows.len())];
        let link = self.random.usize(1..=self.world.network.links.len()) as IfId;
        let (policy, now, peer) = (self.draw_policy(), self.world.now, World::address(to));
        let stated = policy.statement().ok().and_then(|it| PeerPolicy::parse(it.as_bytes()).ok());
        let Run { world, random, .. } = self;
        for avoided in world.host(from).status(now).avoided {
            world.hash.add_debug((avoided.link, avoided.avoided_for));
        }
        match random.u8(..24) {
            0..5 => world.link(link).faults = draw_faults(random),
            5 | 6 => world.network.links.iter_mut().for_each(|it| it.faults = Default::default()),
            7 => world.stall(from, TICK * random.u32(4..300)),
            8 | 9 => {
                let each_packet = Duration::from_micros([0, 0, 500, 3000][random.usize(..4)]);
                world.set_pace(from, Pace { wait: Duration::ZERO, each_packet });
            }
            10 => world.host(from).set_policy(0, policy, now),
            11 => world.host(from).set_peer_policy(0, peer, stated, now),
            12..16 => world.host(from).prefer(0, peer, stated, now),
            16 => world.host(from).connect(0, peer, LIMIT, now),
            17 => {
                let end = world.link(link).ends[0];
                world.host(from).set_link(end, link, random.bool(), now);
            }
            18 => {
                let newest = world.messages.iter().rposition(|it| it.ends == [from, to]);
                world.host(from).withdraw(0, peer, newest.unwrap_or(0) as u64, now);
            }
            19 | 20 => world.prompt = random.u8(..3) > 0,
            21 => (0..200).for_each(|_| _ = world.send(from, to, 2425)),
            22 => {
                world.unacknowledged.retain(|it| it.0 != from);
                self.start(from);
            }
            _ => {
                let bank = self.banks[self.random.usize(..self.banks.len())];
                self.world.host(bank).set_policy(0, Policy::default(), now);
            }
        }
    }

    /// One that forbids a carrier, or none.
    fn draw_policy(&mut self) -> Policy {
        let forbid = |it| Policy::new(&[format!("- {it}"), "+".into()], None).expect("it parses");
        self.carriers.get(self.random.usize(..4)).map(forbid).unwrap_or_default()
    }
}
