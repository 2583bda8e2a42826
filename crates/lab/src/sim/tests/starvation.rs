//! A machine that runs every process late.

use std::ops::Range;

use tessa_endpoint::directory::{Lookup, RouteId};
use tessa_path::set::Standing;
use tessa_store::Shelf;
use tessa_wire::IsdAs;

use super::*;
use crate::sim::Fault;
use crate::topology::Shape;

const STEP_MS: u64 = 10;

/// Three domains of five cores and one other member each, with a host in every member.
struct Starved {
    world: World,
    rng: fastrand::Rng,
    hosts: Vec<NodeId>,
}

impl Starved {
    fn new() -> Starved {
        let topology = Shape { cores: Some(15), ..Shape::new(18, 3, 6) }.generate().unwrap();
        let blueprint = Blueprint::with_keys(topology, Duration::from_secs(21_600), Some(0));
        let mut world = World::new(&blueprint.unwrap(), 1);
        world.run_for(Duration::from_secs(15));
        Starved { world, rng: fastrand::Rng::with_seed(1), hosts: Vec::new() }
    }

    fn members(&self) -> Vec<IsdAs> {
        self.world.blueprint.members.iter().map(|it| it.topology.isd_as).collect()
    }

    /// Runs every replica for a moment, after each wait of a length in `waits_ms`. Meanwhile each
    /// host makes a lookup a second.
    fn run(&mut self, seconds: u64, waits_ms: Range<u64>) {
        let members = self.members();
        if self.hosts.is_empty() {
            self.hosts = members.iter().map(|&member| self.world.add_host(member)).collect();
        }
        let mut turns = vec![0; self.world.replicas().len()];
        for ms in (0..1_000 * seconds).step_by(STEP_MS as usize) {
            for (node, turn) in self.world.replicas().zip(&mut turns) {
                if *turn < ms {
                    self.world.end(Fault::Pause(node));
                    *turn = ms + STEP_MS + self.rng.u64(waits_ms.clone());
                } else if *turn > ms + STEP_MS {
                    self.world.begin(Fault::Pause(node));
                }
            }
            for &host in &self.hosts {
                if self.rng.u64(..1_000) < STEP_MS {
                    let dst = *self.rng.choice(&members).unwrap();
                    let (directory, now) = self.world.directory(host);
                    directory.lookup(Lookup { dst, ..Lookup::default() }, now);
                }
            }
            self.world.run_for(Duration::from_millis(STEP_MS));
        }
        self.world.replicas().for_each(|node| self.world.end(Fault::Pause(node)));
    }

    /// Gives each host a route to every member.
    fn want_all(&mut self) -> Vec<(NodeId, RouteId)> {
        self.run(1, 0..1);
        let (members, mut routes) = (self.members(), Vec::new());
        for &host in &self.hosts {
            let (directory, now) = self.world.directory(host);
            let want = |&dst| (host, directory.want(dst, &Default::default(), now));
            routes.extend(members.iter().map(want));
        }
        routes
    }

    fn paths(&mut self, routes: &[(NodeId, RouteId)]) -> Vec<usize> {
        routes.iter().map(|&(host, it)| self.world.directory(host).0.paths(it).len()).collect()
    }

    /// The core segments that speakers hold under present keys.
    fn good(&self) -> usize {
        let speakers = self.members().into_iter().map(|it| self.world.replicas_of(it).start);
        let good = speakers.filter_map(|node| self.world.replica(node)).map(|replica| {
            let standing = |it| Standing::of(it, replica.trust(), self.world.wall());
            replica
                .store()
                .segments(Shelf::Core)
                .filter(|it| standing(it) == Standing::Good)
                .count()
        });
        good.sum()
    }
}

#[test]
fn the_refill_yields_on_a_starved_machine_and_ends_after_it() {
    let (mut calm, mut starved) = (Starved::new(), Starved::new());
    let whole = |net: &mut Starved, waits_ms| {
        let before = net.world.metric_sum("tessa_beacons_sent_total");
        net.world.roll_over(1, true);
        net.run(20, waits_ms);
        net.world.metric_sum("tessa_beacons_sent_total") - before
    };
    let (all, some) = (whole(&mut calm, 0..1), whole(&mut starved, 50..200));
    assert!(some < all / 2.0, "{some} of {all}");
    starved.run(20, 0..1);
    // Their choices differ a little.
    assert!(100 * starved.good() >= 99 * calm.good(), "{} of {}", starved.good(), calm.good());
}

#[test]
#[should_panic = "routes have no path"]
fn kn_2_new_paths_come_before_the_old_ones_end_on_a_starved_machine() {
    let mut net = Starved::new();
    let routes = net.want_all();
    let without = |net: &mut Starved| net.paths(&routes).iter().filter(|&&it| it == 0).count();
    net.run(5, 0..1);
    assert_eq!(without(&mut net), 0);
    net.world.roll_over(1, true);
    net.run(9, 400..1_200);
    let stranded = without(&mut net);
    net.run(10, 0..1);
    assert_eq!(without(&mut net), 0);
    assert!(5 * stranded <= routes.len(), "it got worse: {stranded} of {}", routes.len());
    assert_eq!(stranded, 0, "routes have no path");
}

#[test]
#[should_panic = "routes are short of paths"]
fn kn_7_routes_have_their_20_paths_again_22_s_after_new_keys_on_a_starved_machine() {
    let mut net = Starved::new();
    let routes = net.want_all();
    net.run(20, 0..1);
    let before = net.paths(&routes);
    net.world.roll_over(1, true);
    net.run(22, 50..200);
    let count_short = |after: &[usize]| {
        before.iter().zip(after).filter(|&(&had, &has)| had >= 20 && has < 20).count()
    };
    let after = net.paths(&routes);
    let (short, stranded) = (count_short(&after), after.iter().filter(|&&it| it == 0).count());
    assert!(10 * stranded <= routes.len(), "it got worse: {stranded} routes have none");
    net.run(40, 0..1);
    assert_eq!(count_short(&net.paths(&routes)), 0, "they stay short on a calm machine");
    assert_eq!(short, 0, "routes are short of paths");
}

#[test]
fn kn_3_a_host_whose_replicas_are_not_run_drops_its_old_paths_in_time() {
    let mut script = Script::new();
    let route = script.want(D, Y);
    script.run_ms(2_000);
    script.world.replicas_of(ia(D)).for_each(|node| script.world.begin(Fault::Pause(node)));
    script.world.roll_over(2, true);
    script.world.run_for(Duration::from_secs(11));
    assert_eq!(script.paths(D, route), 0, "paths under replaced keys");
}
