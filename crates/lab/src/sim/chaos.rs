//! Random runs. The seed picks a small network, a mix of faults, and their times; after the chaos
//! everything is repaired, and every replica must answer in full again.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, LazyLock, Mutex, OnceLock};
use std::thread;
use std::time::Duration;

use fastrand::Rng;
use tessa_endpoint::directory::Outcome;
use tessa_endpoint::sim::{Trouble, trial_of};

use super::{
    Blueprint, Checker, DiskAfter, Fault, NodeId, Promise, Tally, Violation, World, amnesia,
};
use crate::topology::Shape;

/// Making keys costs more than a run, so seeds share this many networks.
const NETWORKS: usize = 64;
const WARM_UP: Duration = Duration::from_secs(2);
const CHAOS: Duration = Duration::from_secs(16);
/// After the last repair: keepalives, damping, new connections and new beacons.
const RECOVERY: Duration = Duration::from_secs(12);
const ANSWER_WITHIN: Duration = Duration::from_secs(5);
const TICK: Duration = Duration::from_millis(50);

/// How one seed went.
#[derive(Clone, Debug, Default)]
pub struct Run {
    /// The network and each fault, in words.
    pub story: Vec<String>,
    /// The checks made.
    pub checked: Tally,
    /// Those that failed.
    pub violations: Vec<Violation>,
    /// A digest of every message and disk write, which is the same whenever this seed is run.
    pub trace: u64,
}

/// How many seeds went.
#[derive(Debug, Default)]
pub struct Batch {
    /// The checks made.
    pub checked: Tally,
    /// The first violation or panic of each seed that had one.
    pub failures: BTreeMap<u64, String>,
}

/// Runs `seeds` on `threads` threads. `on_done` hears of each seed.
pub fn run_batch(
    seeds: Range<u64>,
    threads: usize,
    on_done: impl Fn(u64, Option<&str>) + Sync,
) -> Batch {
    let (next, batch) = (AtomicU64::new(seeds.start), Mutex::new(Batch::default()));
    let work = || {
        for seed in std::iter::repeat_with(|| next.fetch_add(1, Ordering::Relaxed))
            .take_while(|seed| seeds.contains(seed))
        {
            // A panic that ends the process still names its thread.
            let run =
                thread::Builder::new().name(format!("seed {seed}")).spawn(move || run_seed(seed));
            let (checked, failure) = match run.expect("a thread can be started").join() {
                Ok(run) => (run.checked, run.violations.first().map(Violation::to_string)),
                Err(_) => (Tally::new(), Some("it panicked".to_owned())),
            };
            on_done(seed, failure.as_deref());
            let mut batch = batch.lock().expect("nothing panics under the lock");
            checked
                .into_iter()
                .for_each(|(promise, count)| *batch.checked.entry(promise).or_default() += count);
            batch.failures.extend(failure.map(|failure| (seed, failure)));
        }
    };
    thread::scope(|scope| (0..threads).for_each(|_| drop(scope.spawn(work))));
    batch.into_inner().expect("nothing panics under the lock")
}

/// Runs one seed.
pub fn run_seed(seed: u64) -> Run {
    let mut chaos = Chaos::new(seed);
    chaos.checker.run_for(&mut chaos.world, WARM_UP.mul_f64(chaos.rng.f64()));
    chaos.world.back_up();
    chaos.rage_for(CHAOS);
    chaos.repair();
    let Chaos { world, checker, rng, story, .. } = &mut chaos;
    story.extend(amnesia::play(world, checker, rng));
    if chaos.rng.u8(..4) == 0 {
        chaos.roll_over();
    }
    chaos.check_failover(Trouble::OneLink, seed);
    chaos.check_failover([Trouble::TwoLinks, Trouble::Machine][seed as usize % 2], seed);
    let Chaos { story, checker: Checker { checked, violations, .. }, world, .. } = chaos;
    Run { story, checked, violations, trace: world.trace() }
}

struct Chaos {
    world: World,
    checker: Checker,
    rng: Rng,
    hosts: Vec<NodeId>,
    /// Most faults and lookups go to one member, so that they meet.
    victim: usize,
    /// The kinds of fault that this run draws from.
    mix: Vec<u8>,
    faults_per_s: f64,
    active: Vec<(Duration, Fault)>,
    story: Vec<String>,
}

impl Chaos {
    fn rage_for(&mut self, duration: Duration) {
        let until = self.world.elapsed() + duration;
        while self.world.elapsed() < until {
            self.tick();
        }
    }

    /// Ends every fault, and checks that the network recovers.
    fn repair(&mut self) {
        self.end_faults(Duration::MAX);
        self.checker.run_for(&mut self.world, RECOVERY);
        self.check_recovery();
        self.check_beaconing();
    }

    /// Replaces a domain's roots in the midst of more faults.
    fn roll_over(&mut self) {
        self.rage_for(CHAOS / 8);
        let domains = Vec::from_iter(self.world.blueprint.topology.domains());
        let (isd, new_keys) = (domains[self.rng.usize(..domains.len())], self.rng.bool());
        let at = self.world.elapsed();
        self.story.push(format!("{at:>8.3?}  roll domain {isd} over (new keys: {new_keys})"));
        self.checker.rolled_over = true;
        self.world.roll_over(isd, new_keys);
        self.rage_for(CHAOS / 4);
        self.repair();
    }

    /// Failover asks no replica, so it is tried on a network of its own.
    fn check_failover(&mut self, trouble: Trouble, seed: u64) {
        let (promise, at) = (Promise::Failover1s, self.world.elapsed());
        match trial_of(trouble, seed) {
            Ok(trial) => {
                *self.checker.checked.entry(promise).or_default() += trial.messages as u64;
                self.story.push(format!("{at:>8.3?}  try failover ({trouble:?}): {trial:?}"));
            }
            Err(what) => self.checker.violations.push(Violation { promise, at, what }),
        }
    }

    fn check_beaconing(&mut self) {
        let topology = &self.world.blueprint.topology;
        let flaws = super::Census::of(&self.world).flaws(topology, &topology.graph());
        let held = flaws.is_empty();
        self.checker.expect(&self.world, Promise::BeaconingRecovers, held, || flaws.join("; "));
    }

    fn new(seed: u64) -> Chaos {
        let mut rng = Rng::with_seed(seed);
        let blueprint = network(rng.usize(..NETWORKS));
        let mut world = World::new(&blueprint, rng.u64(..));
        let members = &blueprint.members;
        let victim = rng.usize(..members.len());
        let hosts = [victim, rng.usize(..members.len())]
            .map(|member| world.add_host(members[member].topology.isd_as));
        let lifetime = members[0].settings.segment_lifetime();
        Chaos {
            story: vec![format!("{}segments live for {lifetime:?}", blueprint.topology)],
            mix: (0..rng.usize(2..8)).map(|_| rng.u8(..15)).collect(),
            faults_per_s: 0.3 + 2.0 * rng.f64(),
            world,
            checker: Checker::default(),
            rng,
            hosts: hosts.to_vec(),
            victim,
            active: Vec::new(),
        }
    }

    fn tick(&mut self) {
        self.end_faults(self.world.elapsed());
        if self.rng.f64() < self.faults_per_s * TICK.as_secs_f64() {
            let longest = [100, 1_500, 9_000, 9_000][self.rng.usize(..4)];
            let lasts = Duration::from_millis(self.rng.u64(..longest));
            self.draw_faults().into_iter().for_each(|fault| self.begin(fault, lasts));
        }
        if self.rng.u8(..4) == 0 && self.checker.open_lookups() < 8 {
            let host = self.hosts[self.rng.usize(..3) / 2];
            let replica = self.rng.usize(..self.world.replicas_of(self.world.isd_as(host)).len());
            self.look_up(host, replica);
        }
        self.checker.run_for(&mut self.world, (2 * TICK).mul_f64(self.rng.f64()));
    }

    fn look_up(&mut self, host: NodeId, replica: usize) {
        let others = self.world.blueprint.members.iter().map(|member| member.topology.isd_as);
        let others: Vec<_> = others.filter(|&other| other != self.world.isd_as(host)).collect();
        let dst = others[self.rng.usize(..others.len())];
        self.checker.look_up(&mut self.world, host, dst, Some(replica));
        self.checker.find(&mut self.world, host, dst);
    }

    fn draw_faults(&mut self) -> Vec<Fault> {
        let (rng, blueprint) = (&mut self.rng, Arc::clone(&self.world.blueprint));
        let member =
            if rng.u8(..3) > 0 { self.victim } else { rng.usize(..blueprint.members.len()) };
        let (topology, replicas) =
            (&blueprint.members[member].topology, self.world.replicas_of[member].clone());
        let (node, slot) =
            (rng.usize(replicas.clone()), rng.usize(..2 * blueprint.topology.links.len()));
        let fault = match self.mix[rng.usize(..self.mix.len())] {
            0 => Fault::Kill(node, [DiskAfter::Kept, DiskAfter::Synced][rng.usize(..2)]),
            1 | 2 => Fault::Kill(
                node,
                [DiskAfter::Old, DiskAfter::Empty, DiskAfter::Damaged][rng.usize(..3)],
            ),
            3 => return replicas.map(|node| Fault::Kill(node, DiskAfter::Synced)).collect(),
            4 => Fault::Pause(node),
            5 => Fault::Isolate(node),
            6 => Fault::Block(node, rng.usize(replicas)),
            7 => Fault::Block(node, rng.usize(self.world.replicas())),
            // Two clocks that are each within 1 s of the truth are within 2 s of each other.
            8 if rng.bool() || replicas.len() == 1 => Fault::Skew(node, rng.i64(-990..990)),
            8 => Fault::Skew(node, [-3_600_000, -20_000, 20_000, 86_400_000][rng.usize(..4)]),
            9 => Fault::FullDisk(node),
            10 => Fault::SlowDisk(node, Duration::from_millis(rng.u64(20..1_500))),
            11 => Fault::Cut(slot),
            12 => Fault::CutOneWay(slot),
            13 => Fault::MuteRouter(topology.isd_as, rng.usize(..topology.routers.len())),
            _ => Fault::KillRouter(topology.isd_as, rng.usize(..topology.routers.len())),
        };
        vec![fault]
    }

    fn begin(&mut self, fault: Fault, lasts: Duration) {
        if self.is_allowed(fault) {
            self.story.push(format!(
                "{:>8.3?}  {} for {lasts:?}",
                self.world.elapsed(),
                self.describe(fault)
            ));
            self.world.begin(fault);
            self.active.push((self.world.elapsed() + lasts, fault));
            if let Fault::Kill(node, _) = fault {
                let holder = self.world.isd_as(node);
                self.checker.check_disks(&mut self.world, Some(holder));
            }
        }
    }

    /// The promises assume that only a minority of one member's disks is lost at a time, and that
    /// wrong clocks are few. Beyond that, faults only must not undo each other.
    fn is_allowed(&mut self, fault: Fault) -> bool {
        let clashes = |&(_, other): &(Duration, Fault)| match (fault, other) {
            (Fault::Kill(a, _) | Fault::Pause(a), Fault::Kill(b, _))
            | (Fault::SlowDisk(a, _), Fault::SlowDisk(b, _)) => a == b,
            (Fault::Cut(a) | Fault::CutOneWay(a), Fault::Cut(b) | Fault::CutOneWay(b)) => {
                a / 2 == b / 2
            }
            (Fault::Skew(..), Fault::Skew(..)) => true,
            _ => fault == other,
        };
        match fault {
            _ if self.active.iter().any(clashes) => false,
            Fault::Kill(node, disk) if disk.loses_data() => {
                let replicas = self.world.replicas_of(self.world.isd_as(node));
                let size = replicas.len();
                replicas.filter(|&other| other == node || self.world.has_lost_data(other)).count()
                    <= size / 2
            }
            _ => true,
        }
    }

    fn end_faults(&mut self, due_by: Duration) {
        for (_, fault) in self.active.extract_if(.., |&mut (until, _)| until <= due_by) {
            self.world.end(fault);
        }
    }

    /// Every replica of the hosts' members must give a complete answer that holds a segment.
    fn check_recovery(&mut self) {
        let began = self.world.wall();
        let open = self.checker.open_lookups();
        self.checker.expect(&self.world, Promise::BusyWhenOverloaded, open == 0, || {
            format!("{open} lookups are still retried")
        });
        for host in self.hosts.clone() {
            (0..self.world.replicas_of(self.world.isd_as(host)).len())
                .for_each(|replica| self.look_up(host, replica));
        }
        self.checker.ended.clear();
        while self.checker.open_lookups() > 0 && self.world.wall() < began + ANSWER_WITHIN {
            self.checker.run_for(&mut self.world, 2 * TICK);
        }
        let open = self.checker.open_lookups();
        self.checker.expect(&self.world, Promise::BusyWhenOverloaded, open == 0, || {
            format!("{open} lookups have no answer")
        });
        for (host, attempt) in std::mem::take(&mut self.checker.ended) {
            let complete = attempt.outcome == Outcome::Answered { partial: false }
                && attempt.segments().next().is_some();
            self.checker.expect(&self.world, Promise::BusyWhenOverloaded, complete, || {
                let (asked, count) = (self.world.isd_as(host), attempt.segments().count());
                format!(
                    "{asked}/control-{} has not recovered: {:?} with {count} segments",
                    attempt.replica + 1,
                    attempt.outcome
                )
            });
        }
        self.checker.check_disks(&mut self.world, None);
    }

    fn describe(&self, fault: Fault) -> String {
        let name = |node| self.world.name(node);
        let end = |slot| self.world.blueprint.topology.end(slot).name();
        match fault {
            Fault::Kill(node, disk) => format!("kill {} (disk: {disk:?})", name(node)),
            Fault::Pause(node) => format!("pause {}", name(node)),
            Fault::Stop(node) => format!("stop the machine of {}", name(node)),
            Fault::Starve(node) => format!("starve {}", name(node)),
            Fault::Isolate(node) => format!("isolate {}", name(node)),
            Fault::Block(from, to) => format!("drop what {} sends to {}", name(from), name(to)),
            Fault::Skew(node, millis) => format!("skew {} by {millis} ms", name(node)),
            Fault::FullDisk(node) => format!("fill the disk of {}", name(node)),
            Fault::SlowDisk(node, delay) => format!("slow the disk of {} by {delay:?}", name(node)),
            Fault::CutOneWay(slot) => format!("cut {} one way", end(slot)),
            Fault::Cut(slot) => format!("cut {}", end(slot)),
            Fault::KillRouter(isd_as, router) => format!("kill router {} of {isd_as}", router + 1),
            Fault::Withhold(node)
            | Fault::KeepToOwn(node)
            | Fault::SkipMap(node)
            | Fault::HideLinkStates(node) => {
                format!("have {} withhold", name(node))
            }
            Fault::MuteRouter(isd_as, router) => format!("mute router {} of {isd_as}", router + 1),
            Fault::PartFromRouter(node, router) => {
                format!("part {} from router {}", name(node), router + 1)
            }
        }
    }
}

/// One of the shared networks: 3 to 5 members in 1 or 2 domains, with 1, 3 or 5 replicas each.
/// Most have short-lived segments, so that registrations go on throughout.
fn network(number: usize) -> Arc<Blueprint> {
    static BUILT: LazyLock<Vec<OnceLock<Arc<Blueprint>>>> =
        LazyLock::new(|| vec![OnceLock::new(); NETWORKS]);
    let build = || {
        let mut rng = Rng::with_seed(number as u64);
        let shape =
            Shape { seed: rng.u64(..), ..Shape::new(rng.usize(3..=5), rng.usize(1..=2), 3) };
        let mut topology = shape.generate().expect("the shape is within the limits");
        topology
            .networks
            .iter_mut()
            .for_each(|network| network.replicas = [1, 3, 3, 3, 5][rng.usize(..5)]);
        let lifetime = Duration::from_secs([15, 20, 30, 21_600][rng.usize(..4)]);
        Blueprint::with_keys(topology, lifetime, Some(number as u64))
            .expect("a generated topology is sound")
    };
    Arc::clone(BUILT[number].get_or_init(build))
}
