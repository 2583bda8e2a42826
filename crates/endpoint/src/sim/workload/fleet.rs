//! The mesh on many machines, of which one is harmed. `journal/machines-in-the-trials.md` holds these cases
//! against real processes.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tessa_clock::Mono;
use tessa_wire::{IfId, IsdAs};

use super::Setting;
use super::cases::{SPAN, mesh};
use super::classes::{Class, Harmed};
use super::figures::Figure;
use super::run::Run;
use crate::sim::machine::{MachineLine, Volume};
use crate::sim::node::NodeId;
use crate::sim::{Cores, HOST, router};

/// The networks are shared out among so many machines.
const MACHINES: usize = 12;
/// The depth of their lines' queues.
const QUEUE: Duration = Duration::from_secs(1);
/// Each machine's processor, which has room. Its nodes batch as a busy lab's do.
const CORES: Cores = Cores {
    count: 4,
    each_round: Duration::from_micros(50),
    each_packet: Duration::from_micros(3),
    each_entry: Duration::from_nanos(2),
    waits: [Duration::from_millis(8); 2],
};
/// How long a harm lasts, and the load after it, in seconds.
const LASTS: f64 = 6.0;
const AFTERWARDS: f64 = 3.0;
/// A starved machine gets its share of each such period, in steps of a millisecond.
const PERIOD: Duration = Duration::from_millis(50);
/// A burst of loss, in seconds.
const BURST: f64 = 0.02;

/// A case. Where lines have a limit, all have the same, and the busiest is so full before the harm.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fleet {
    /// Lines are 70% full, and no machine is harmed. A busy trunk is cut.
    Sound,
    /// Lines are 70% full, and one host stops once, for 500 ms.
    OneStall,
    /// Lines are 70% full, and the two busiest hosts keep stopping for 200 ms.
    ShortStalls,
    /// Lines are half full, and those hosts keep stopping for 500 ms.
    HalfIdle,
    /// Lines are 70% full, and one host stops until the harm ends.
    HungHost,
    /// Lines are 70% full, and the two busiest hosts lose 2% of their datagrams, in bursts.
    LossyHosts,
    /// A machine of hosts and routers has a line for 60% of its bytes. A busy trunk elsewhere is cut.
    SlowLine,
    /// The same for 60% of its datagrams.
    FewDatagrams,
    /// A core router gets 30% of its processor time. A busy trunk elsewhere is cut.
    StarvedRouter,
    /// The two busiest hosts get as little, and that trunk is cut.
    StarvedHosts,
    /// Lines are 80% full, and for a second the load is over half as much again.
    Surge,
    /// Lines and processors are 75% full, every machine keeps stopping for up to 200 ms, and a trunk is cut.
    Stolen,
}

/// The processes on the harmed machine.
#[derive(Clone, Copy)]
enum Processes {
    /// The host that is nearest to being an end of 5% of all messages.
    Host,
    /// The two busiest hosts.
    Hosts,
    /// The router of the busiest trunk.
    CoreRouter,
    /// Those three, and a router of the busiest host's network.
    Mixed,
}

/// What happens to that machine.
#[derive(Clone, Copy)]
enum Harm {
    /// Nothing.
    None,
    /// It stops once, for so many seconds.
    Stall(f64),
    /// It stops for so many seconds at a time, a quarter of the time.
    Stalls(f64),
    /// It gets this share of the processor time that it used before.
    Processor(f64),
    /// Its line carries this share of the bytes that it did before.
    Bytes(f64),
    /// The same for its datagrams.
    Datagrams(f64),
    /// It loses this share of its datagrams both ways, in bursts.
    Loss(f64),
    /// Nothing, but for a second all flows send so many times as much.
    Surge(f64),
    /// It and every other machine stop for 20 to 200 ms, about every 3 s.
    Theft,
}

impl Harm {
    /// The share of its load that the machine can still carry.
    fn spared(self) -> f64 {
        match self {
            Harm::None | Harm::Surge(_) | Harm::Theft => 1.0,
            Harm::Stall(seconds) => 1.0 - seconds / LASTS,
            Harm::Stalls(_) => 0.75,
            Harm::Processor(share) | Harm::Bytes(share) | Harm::Datagrams(share) => share,
            Harm::Loss(share) => 1.0 - share,
        }
    }
}

/// A run with its harmed machine.
struct Victim {
    run: Run,
    victims: Vec<NodeId>,
    /// The processes of each other machine.
    others: Vec<Vec<NodeId>>,
    /// The places of that machine and of its processor.
    machine: usize,
    processor: usize,
    /// What it received and computed in a calm second.
    received: Volume,
    computed: Duration,
    /// The trunk that is still to be cut, and when the harm began.
    cut: Option<IfId>,
    began: Mono,
}

impl Fleet {
    /// Every one.
    pub const ALL: [Fleet; 12] = [
        Self::Sound,
        Self::OneStall,
        Self::ShortStalls,
        Self::HalfIdle,
        Self::HungHost,
        Self::LossyHosts,
        Self::SlowLine,
        Self::FewDatagrams,
        Self::StarvedRouter,
        Self::StarvedHosts,
        Self::Surge,
        Self::Stolen,
    ];

    /// Who is harmed and how, and how full the busiest line is.
    fn terms(self) -> (Processes, Harm, Option<f64>) {
        use Processes::{CoreRouter, Host, Hosts, Mixed};
        match self {
            Self::Sound => (Host, Harm::None, Some(0.7)),
            Self::OneStall => (Host, Harm::Stall(0.5), Some(0.7)),
            Self::ShortStalls => (Hosts, Harm::Stalls(0.2), Some(0.7)),
            Self::HalfIdle => (Hosts, Harm::Stalls(0.5), Some(0.5)),
            Self::HungHost => (Host, Harm::Stall(LASTS), Some(0.7)),
            Self::LossyHosts => (Hosts, Harm::Loss(0.02), Some(0.7)),
            Self::SlowLine => (Mixed, Harm::Bytes(0.6), None),
            Self::FewDatagrams => (Mixed, Harm::Datagrams(0.6), None),
            Self::StarvedRouter => (CoreRouter, Harm::Processor(0.3), None),
            Self::StarvedHosts => (Hosts, Harm::Processor(0.3), None),
            Self::Surge => (Host, Harm::Surge(1.6), Some(0.8)),
            Self::Stolen => (Host, Harm::Theft, Some(0.75)),
        }
    }

    /// A slow machine harms only its own flows, which get three quarters of what it can still carry.
    /// Trouble adds little traffic.
    pub(super) fn targets(self) -> Vec<(Figure, f64)> {
        use Figure::*;
        let spared = |it| [(WorstMsOf(it), 1000.0), (RefusedOf(it), 0.0), (UnknownOf(it), 0.0)];
        let mut targets = [Class::Crossing, Class::Bystander].map(spared).concat();
        targets.extend([(ExtraBytes, 15.0), (NormalMs, 1000.0), (LeftMs, 1000.0)]);
        targets.push((EndShare, 75.0 * self.terms().1.spared()));
        targets
    }

    pub(super) fn play(self, setting: Setting, seed: u64) -> Run {
        let (processes, harm, lines) = self.terms();
        let mut run = mesh(SPAN, setting, seed);
        let roomy = Cores { count: CORES.count * MACHINES, ..CORES };
        run.share(roomy, Duration::ZERO);
        run.load(1.0, 1.0);
        let victims = processes.pick(&run);
        let has_cut = lines.is_none() || matches!(self, Self::Sound | Self::Stolen);
        let is_elsewhere = |it: &IfId| routers_of(&run, *it).iter().all(|it| !victims.contains(it));
        let cut = run.busiest_trunks().into_iter().find(is_elsewhere).filter(|_| has_cut);
        let others = place(&mut run, &victims);
        if self == Self::Stolen {
            crowd(&mut run, &others, 0.75);
        }
        let machine = run.world.machines.add(victims.clone());
        let processor = run.world.add_processor(CORES, victims.clone());
        run.load(1.0, 1.0);
        let machines = &mut run.world.machines.all;
        let received = machines[machine].offered;
        if let Some(full) = lines {
            let most = machines.iter().map(|it| it.offered.bytes).fold(0.0, f64::max);
            let rate = Volume { bytes: most / full, datagrams: f64::INFINITY };
            machines.iter_mut().for_each(|it| it.line = Some(MachineLine { rate, queue: QUEUE }));
        }
        let computed = run.world.nodes.processors[processor].used;
        run.warm_up(1.0);
        let calm = run.world.network.carried;
        run.load(1.0, 1.0);
        let (began, before) = (run.world.now.mono, run.world.network.carried);
        let mut victim =
            Victim { run, victims, others, machine, processor, received, computed, cut, began };
        victim.harm(harm);
        let Victim { mut run, victims, .. } = victim;
        let (during, after) = (began..run.world.now.mono, run.world.network.carried);
        let links = 1..=run.world.network.links.len() as IfId;
        let links = links.filter(|&it| routers_of(&run, it).iter().any(|it| victims.contains(it)));
        let is_victim = |it: &&IsdAs| victims.contains(&run.world.addresses[&(**it, HOST)]);
        let (links, hosts) =
            (links.collect(), run.members.iter().filter(is_victim).copied().collect());
        let traffic = [before.since(calm, 1.0), after.since(before, LASTS)];
        run.relieved = Some(match harm {
            Harm::Stall(seconds) => began + Duration::from_secs_f64(seconds),
            Harm::Surge(_) => began + Duration::from_secs(1),
            _ => during.end,
        });
        run.harmed = Some(Harmed { hosts, links, during, traffic });
        run.load(AFTERWARDS, 1.0);
        run
    }
}

impl Processes {
    fn pick(self, run: &Run) -> Vec<NodeId> {
        let (world, mut counts) = (&run.world, BTreeMap::<IsdAs, usize>::new());
        world
            .messages
            .iter()
            .flat_map(|it| it.ends)
            .for_each(|it| *counts.entry(it).or_default() += 1);
        let mut members = run.members.clone();
        members.sort_by_key(|it| match self {
            Processes::Host => counts[it].abs_diff(world.messages.len() / 20),
            _ => usize::MAX - counts[it],
        });
        let [first, second] = [0, 1].map(|it| world.addresses[&(members[it], HOST)]);
        let core = routers_of(run, run.busiest_trunks()[0])[0];
        let leaf = world.addresses[&(members[0], router::address(0))];
        match self {
            Processes::Host => vec![first],
            Processes::Hosts => vec![first, second],
            Processes::CoreRouter => vec![core],
            Processes::Mixed => vec![first, second, core, leaf],
        }
    }
}

fn routers_of(run: &Run, link: IfId) -> [NodeId; 2] {
    let link = &run.world.network.links[usize::from(link) - 1];
    [0, 1].map(|side| run.world.addresses[&(link.ends[side], router::address(link.routers[side]))])
}

/// Shares the networks out among the machines, so that all get about as many packets. Returns their processes.
fn place(run: &mut Run, victims: &[NodeId]) -> Vec<Vec<NodeId>> {
    let mut packets = BTreeMap::<IsdAs, u64>::new();
    for link in &run.world.network.links {
        link.ends.into_iter().for_each(|it| *packets.entry(it).or_default() += link.packets);
    }
    let mut networks = Vec::from_iter(packets);
    networks.sort_by_key(|it| std::cmp::Reverse(it.1));
    let mut machines = vec![(0, BTreeSet::new()); MACHINES];
    for (network, packets) in networks {
        let emptiest = machines.iter_mut().min_by_key(|it| it.0).expect("there are machines");
        emptiest.0 += packets;
        emptiest.1.insert(network);
    }
    let add = |(_, networks): (u64, BTreeSet<IsdAs>)| {
        let nodes = run.world.addresses.iter().filter(|it| networks.contains(&it.0.0));
        let nodes = Vec::from_iter(nodes.map(|it| *it.1).filter(|it| !victims.contains(it)));
        run.world.machines.add(nodes.clone());
        nodes
    };
    machines.into_iter().map(add).collect()
}

/// Gives each of the `machines` one core, which the usual load makes so `full`.
fn crowd(run: &mut Run, machines: &[Vec<NodeId>], full: f64) {
    let (cores, first) = (Cores { count: 1, ..CORES }, run.world.nodes.processors.len());
    machines.iter().for_each(|it| _ = run.world.add_processor(cores, it.clone()));
    run.load(1.0, 1.0);
    for it in &mut run.world.nodes.processors[first..] {
        let left = full - (it.used - it.packet_work).as_secs_f64();
        it.cores.each_packet = cores.each_packet.mul_f64(left / it.packet_work.as_secs_f64());
    }
}

impl Victim {
    /// Plays a harm from its start to its end.
    fn harm(&mut self, harm: Harm) {
        let unlimited = Volume { bytes: f64::INFINITY, datagrams: f64::INFINITY };
        let Volume { bytes, datagrams } = self.received;
        match harm {
            Harm::None => {}
            Harm::Stall(seconds) => self.stall(Duration::from_secs_f64(seconds)),
            Harm::Stalls(seconds) => {
                while self.left() > seconds {
                    self.stall(Duration::from_secs_f64(seconds));
                    let runs = 3.0 * seconds * (0.25 + 1.5 * self.run.random.f64());
                    self.load(seconds + runs);
                }
            }
            Harm::Surge(factor) => self.run.load(1.0, factor),
            Harm::Theft => self.steal(),
            Harm::Processor(share) => self.starve(share),
            Harm::Bytes(share) => self.narrow(Volume { bytes: bytes * share, ..unlimited }),
            Harm::Datagrams(share) => {
                self.narrow(Volume { datagrams: datagrams * share, ..unlimited })
            }
            Harm::Loss(share) => {
                while self.left() > BURST {
                    let until = self.run.world.now.mono + Duration::from_secs_f64(BURST);
                    self.run.world.machines.all[self.machine].drops_until = until;
                    let gap = -(1.0 - self.run.random.f64()).ln() * BURST * (1.0 / share - 1.0);
                    self.load(BURST + gap);
                }
            }
        }
        self.load(self.left());
    }

    /// The seconds until the harm ends.
    fn left(&self) -> f64 {
        (LASTS - (self.run.world.now.mono - self.began).as_secs_f64()).max(0.0)
    }

    /// Offers the usual load for so many seconds of the harm, and cuts the trunk when that is due.
    fn load(&mut self, seconds: f64) {
        let (left, end) = (self.left(), (self.left() - seconds).max(0.0));
        if let Some(trunk) = self.cut.take_if(|_| end <= LASTS / 2.0) {
            self.run.load(left - LASTS / 2.0, 1.0);
            self.run.cut(trunk);
        }
        self.run.load((self.left() - end).max(0.0), 1.0);
    }

    fn stall(&mut self, duration: Duration) {
        let until = self.run.world.now.mono + duration;
        for &id in &self.victims {
            self.run.world.nodes.change(id, |node| node.stalled_until = until);
        }
    }

    fn steal(&mut self) {
        for _ in 0..(LASTS * 100.0) as u32 {
            let Run { world, random, .. } = &mut self.run;
            for nodes in self.others.iter().chain([&self.victims]) {
                let until = world.now.mono + Duration::from_millis(random.u64(20..=200));
                if random.u16(..300) == 0 {
                    nodes
                        .iter()
                        .for_each(|&id| world.nodes.change(id, |it| it.stalled_until = until));
                }
            }
            self.load(0.01);
        }
    }

    /// Stops the machine in each period once it has had its `share`. What it overdraws counts against the next.
    fn starve(&mut self, share: f64) {
        let used = |it: &Victim| it.run.world.nodes.processors[it.processor].used;
        let mut allowed = used(self);
        for _ in 0..(LASTS / PERIOD.as_secs_f64()).round() as u32 {
            allowed += self.computed.mul_f64(share * PERIOD.as_secs_f64());
            for _ in 0..PERIOD.as_millis() {
                self.stall(if used(self) < allowed { Duration::ZERO } else { PERIOD });
                self.load(0.001);
            }
        }
        self.stall(Duration::ZERO);
    }

    fn narrow(&mut self, rate: Volume) {
        let line = &mut self.run.world.machines.all[self.machine].line;
        let before = line.replace(MachineLine { rate, queue: QUEUE });
        self.load(self.left());
        self.run.world.machines.all[self.machine].line = before;
    }
}
