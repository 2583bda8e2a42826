//! The workloads, step by step. `journal/trials.md` holds them against the lab.

use std::time::Duration;

use fastrand::Rng;
use tessa_wire::IfId;

use super::Setting;
use super::run::{Flow, Run, Sizes};
use super::topology::Topology;
use crate::sim::{Cores, Fault, HOST, Make, Program, World};

/// The sizes of the full-size scenarios, and of those on lines.
const PEAK_SIZES: Sizes = &[(256, 0.75), (1028, 0.15), (2425, 0.0995), (21_345, 0.0005)];
const LINE_SIZES: Sizes = &[(256, 0.3), (1028, 0.3), (2425, 0.4)];
/// A host's endpoints, each of which sends as much as one of 25,000 at 500,000 messages a second.
const ENDPOINTS: u16 = 10;
const EACH_ENDPOINT: f64 = 20.0;
/// The longest trunk of the full-size network, in milliseconds.
pub(super) const SPAN: f64 = 48.0;
/// With these costs the peak has the median delay that it has in the lab, at about the same batching wait.
const CORES: Cores = Cores {
    count: 6,
    each_round: Duration::from_micros(330),
    each_packet: Duration::from_micros(14),
    each_entry: Duration::ZERO,
    waits: [Duration::from_millis(4), Duration::from_millis(32)],
};
/// It carries so many times the peak, if nothing goes twice.
const MACHINE_CARRIES: f64 = 3.4;
/// The link states of one cut then raise the mean delay by half for a second, as in the lab.
const LINK_STATE_COST: Duration = Duration::from_millis(12);

pub(super) fn mesh(span: f64, setting: Setting, seed: u64) -> Run {
    let mut random = Rng::with_seed(seed);
    let topology = Topology::mesh(setting.size, span, &mut random);
    let total = topology.members.len() as f64 * f64::from(ENDPOINTS) * EACH_ENDPOINT;
    let mut run = Run::new(topology, ENDPOINTS.into(), setting, random);
    run.draw_flows(ENDPOINTS, total, [0.7, 0.5], PEAK_SIZES);
    run
}

/// The mesh on one machine, once its batching has settled.
fn peak(setting: Setting, seed: u64) -> Run {
    let mut run = mesh(SPAN, setting, seed);
    let count = CORES.count * setting.size as usize;
    run.share(Cores { count, ..CORES }, LINK_STATE_COST);
    run.warm_up(5.0);
    run
}

/// Cuts the busiest trunks: three, which a third of the endpoints use.
fn cut_busiest(run: &mut Run) {
    run.busiest_trunks().into_iter().take(3).for_each(|trunk| run.cut(trunk));
}

pub(super) fn peak_cut(setting: Setting, seed: u64) -> Run {
    let mut run = peak(setting, seed);
    cut_busiest(&mut run);
    run.load(5.0, 1.0);
    run
}

pub(super) fn continents(setting: Setting, seed: u64) -> Run {
    let mut run = mesh(3.0 * SPAN, setting, seed);
    run.warm_up(5.0);
    cut_busiest(&mut run);
    run.load(5.0, 1.0);
    run
}

pub(super) fn stalls(setting: Setting, seed: u64) -> Run {
    let mut run = peak(setting, seed);
    let nodes = run.nodes();
    for step in 0..600 {
        if step == 200 {
            cut_busiest(&mut run);
        }
        for &id in &nodes {
            let until = run.world.now.mono + Duration::from_millis(run.random.u64(20..=100));
            if run.random.u8(..200) == 0 {
                run.world.nodes.change(id, |node| node.stalled_until = until);
            }
        }
        run.load(0.01, 1.0);
    }
    run
}

pub(super) fn carrier_outage(setting: Setting, seed: u64) -> Run {
    let mut run = peak(setting, seed);
    let trunks = run.busiest_trunks();
    let [carrier, far] = run.world.link(trunks[0]).ends;
    for (network, program) in &mut run.world.programs {
        if *network == carrier {
            *program = Program::Nothing;
        }
    }
    let links = |run: &Run, is_hit: &dyn Fn([crate::IsdAs; 2]) -> bool| -> Vec<IfId> {
        let links = (1..).zip(&run.world.network.links);
        links.filter(|(_, link)| is_hit(link.ends)).map(|it| it.0).collect()
    };
    links(&run, &|ends| ends.contains(&carrier)).into_iter().for_each(|link| run.cut(link));
    run.load(4.0, 1.0);
    run.repair();
    run.world.start_routers(carrier, setting.routers);
    for id in run.core_routers() {
        run.world.nodes.change(id, |node| node.processor = Some(0));
    }
    run.load(4.0, 1.0);
    let duct = links(&run, &|ends| ends.map(|it| it.isd()) == [carrier.isd(), far.isd()]);
    duct.into_iter().for_each(|link| run.cut(link));
    run.load(4.0, 1.0);
    run
}

pub(super) fn stampede(setting: Setting, seed: u64) -> Run {
    let mut run = peak(setting, seed);
    cut_busiest(&mut run);
    run.load(0.1, 1.0);
    // Each member's host verifies answers, and its replica makes them.
    for member in run.members.clone() {
        let (host, now) = (run.world.addresses[&(member, HOST)], run.world.now.mono);
        let work = Duration::from_millis(run.random.u64(40..120));
        run.world.nodes.change(host, |node| (node.chores, node.due) = (work, now));
        run.add_work(3 * work);
    }
    run.load(6.0, 1.0);
    run
}

pub(super) fn twice_capacity(setting: Setting, seed: u64) -> Run {
    let mut run = peak(setting, seed);
    run.overload_with_a_cut(6.0, MACHINE_CARRIES * run.rate());
    run.load(5.0, 1.0);
    run
}

pub(super) fn slow_routers(setting: Setting, seed: u64) -> Run {
    let mut run = mesh(SPAN, setting, seed);
    let (each_round, each_packet) = (Duration::ZERO, Duration::from_micros(1));
    let waits = [CORES.waits[0]; 2];
    let cores = Cores { count: 1, each_round, each_packet, waits, ..CORES };
    run.core_routers().into_iter().for_each(|id| _ = run.world.add_processor(cores, [id]));
    run.load(2.0, 1.0);
    // Each gets a processor that the usual load half fills, or a quarter of the average if that is more.
    let processors = &mut run.world.nodes.processors;
    let mean =
        processors.iter().map(|it| it.packet_work).sum::<Duration>() / processors.len() as u32;
    for processor in processors {
        let work = processor.packet_work.max(mean / 4);
        processor.cores.each_packet = each_packet.div_f64(work.as_secs_f64());
    }
    run.warm_up(2.0);
    run.overload_with_a_cut(6.0, 2.0 * run.rate());
    run.load(5.0, 1.0);
    run
}

fn lines(rate: f64, setting: Setting, seed: u64) -> Run {
    let mut run = Run::new(Topology::lines(), 8, setting, Rng::with_seed(seed));
    run.draw_flows(8, rate, [0.5, 0.0], LINE_SIZES);
    run.warm_up(4.0);
    run
}

pub(super) fn spares(setting: Setting, seed: u64) -> Run {
    let mut run = lines(6000.0, setting, seed);
    run.cut(run.trunks[0]);
    run.load(10.0, 1.0);
    run
}

pub(super) fn overload_cut(setting: Setting, seed: u64) -> Run {
    let mut run = lines(4000.0, setting, seed);
    run.load(1.0, 10.0);
    run.fill_lines(4.0, 10.0, 2.0);
    run.cut(run.trunks[0]);
    run.fill_lines(6.0, 10.0, 2.0);
    run.relieved = Some(run.world.now.mono);
    run.load(6.0, 1.0);
    run
}

pub(super) fn hostile_links(setting: Setting, seed: u64) -> Run {
    let mut run = mesh(SPAN, setting, seed);
    run.warm_up(3.0);
    let sound = Fault::default();
    let faults = [Fault { mtu: Some(800), ..sound }, Fault::CUT, Fault { loss: 0.25, ..sound }];
    for (trunk, fault) in run.busiest_trunks().into_iter().zip(faults) {
        run.world.link(trunk).is_hostile = true;
        run.damage(trunk, fault);
        run.load(3.0, 1.0);
    }
    run
}

pub(super) fn liar(setting: Setting, seed: u64) -> Run {
    let mut run = mesh(SPAN, setting, seed);
    run.warm_up(3.0);
    let busiest = run.busiest_trunks()[0];
    let liar = run.world.link(busiest).ends[0];
    for (network, program) in &mut run.world.programs {
        if let (true, Program::Router(router)) = (*network == liar, program) {
            router.make = Make::Lying;
        }
    }
    let mut trunks = run.trunks.clone();
    trunks.retain(|&id| run.world.link(id).ends.contains(&liar));
    for &trunk in &trunks {
        let link = run.world.link(trunk);
        link.is_hostile = true;
        link.faults = [Fault { delay: Duration::from_millis(20), ..Fault::default() }; 2];
    }
    run.load(3.0, 1.0);
    trunks.into_iter().for_each(|trunk| run.cut(trunk));
    run.load(3.0, 1.0);
    run
}

/// A run with flows from one member to another, each given as its rate, its size and whether it is protected.
fn pair(topology: Topology, flows: &[(f64, Sizes, bool)], setting: Setting, seed: u64) -> Run {
    let mut run = Run::new(topology, 1, setting, Rng::with_seed(seed));
    let [from, to] = [0, 1].map(|it| World::address(run.members[it]));
    for &(rate, sizes, is_protected) in flows {
        run.add_flow(Flow { from, to, rate, sizes, is_protected });
    }
    run.world.run(Duration::from_secs(1));
    run
}

pub(super) fn long_line(setting: Setting, seed: u64) -> Run {
    let flows: [(f64, Sizes, bool); 2] =
        [(200.0, &[(2425, 1.0)], false), (8.0, &[(2_000_000, 1.0)], false)];
    let mut run = pair(Topology::long_line(), &flows, setting, seed);
    run.load(3.0, 1.0);
    run.fill_lines(12.0, 1.0, 1.0);
    run
}

pub(super) fn spare_returns(setting: Setting, seed: u64) -> Run {
    let mut run = pair(Topology::ladder(), &[(50.0, &[(256, 1.0)], true)], setting, seed);
    run.warm_up(3.0);
    run.cut(run.trunks[1]);
    run.load(3.0, 1.0);
    run.repair();
    run.repaired = Some(run.world.now.mono);
    run.load(30.0, 1.0);
    run
}

pub(super) fn heavy_flow(setting: Setting, seed: u64) -> Run {
    let mut random = Rng::with_seed(seed);
    let mut topology = Topology::mesh(1, SPAN, &mut random);
    let far = random.usize(9..topology.members.len());
    topology.members.swap(1, far);
    let mut run = pair(topology, &[(80_000.0, &[(256, 0.9), (2425, 0.1)], false)], setting, seed);
    let (each_round, each_packet) = (Duration::from_micros(50), Duration::from_nanos(700));
    let (each_entry, waits) = (Duration::from_nanos(2), [CORES.waits[0]; 2]);
    run.share(Cores { count: 4, each_round, each_packet, each_entry, waits }, Duration::ZERO);
    run.warm_up(2.0);
    run.cut(run.busiest_trunks()[0]);
    run.load(4.0, 1.0);
    run
}
