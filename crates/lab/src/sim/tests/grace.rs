//! New keys with a grace period.

use tessa_path::set::Standing;

use super::*;
use crate::sim::{Fault, Routes};
use crate::topology::Shape;

/// Two domains, of which the first has just got new keys.
struct Planned {
    world: World,
    routes: Routes,
    paths_before: Vec<usize>,
}

impl Planned {
    fn with_grace(seconds: u64) -> Planned {
        Planned::by(8, |world| _ = world.roll_over_within(Duration::from_secs(seconds), 1, true))
    }

    fn by(cores: usize, change: impl FnOnce(&mut World)) -> Planned {
        let shape = Shape { cores: Some(cores), link_factor: 2, ..Shape::new(16, 2, 5) };
        let life = Duration::from_secs(21_600);
        let blueprint = Blueprint::with_keys(shape.generate().unwrap(), life, Some(0));
        let mut world = World::new(&blueprint.unwrap(), 1);
        world.run_for(Duration::from_secs(60));
        let routes = world.keep_routes(8);
        let paths_before = routes.paths(&mut world).iter().map(|it| it.len()).collect();
        change(&mut world);
        Planned { world, routes, paths_before }
    }

    /// Runs for so long, and returns the entries that were signed and the hosts' lookups.
    fn run(&mut self, seconds: u64) -> [u64; 2] {
        let work = |net: &mut Planned| {
            let signed = net.world.metric_sum("tessa_signatures_made_total");
            [signed as u64, net.world.hosts_work(&net.routes).0]
        };
        let before = work(self);
        self.world.run_for(Duration::from_secs(seconds));
        let after = work(self);
        [0, 1].map(|at| after[at] - before[at])
    }

    /// The routes that have fewer paths than they had and need, of those that last for so long.
    fn short_in(&mut self, seconds: u64) -> usize {
        let paths = self.routes.paths(&mut self.world);
        let then = self.world.wall() + Duration::from_secs(seconds);
        let trust = self.world.replica(1).unwrap().trust();
        let lasts = |it| Standing::of(it, trust, then) == Standing::Good;
        let counts = paths.iter().map(|it| it.iter().filter(|it| it.segments().all(lasts)).count());
        counts.zip(&self.paths_before).filter(|&(has, &had)| has < had.min(20)).count()
    }
}

#[test]
fn new_keys_with_a_long_grace_sign_nothing_even_if_every_speaker_changes() {
    let mut net = Planned::with_grace(21_600);
    assert_eq!(net.run(40)[0], 0);
    let members = Vec::from_iter(net.world.blueprint.members.iter().map(|it| it.topology.isd_as));
    for member in members {
        net.world.begin(Fault::Pause(net.world.replicas_of(member).start));
    }
    assert_eq!(net.run(40)[0], 0);
    assert_eq!(net.short_in(0), 0);
}

#[test]
fn a_shorter_grace_spreads_the_work_and_has_it_done_before_its_end() {
    let mut net = Planned::with_grace(200);
    let steps = Vec::from_iter((0..38).map(|_| net.run(5)));
    assert_eq!(net.short_in(60), 0);
    let [signed, lookups] = [0, 1].map(|at| steps.iter().map(|it| it[at]).sum::<u64>());
    assert_eq!(steps[0][0], 0);
    assert!(steps.iter().all(|it| it[0] < signed / 4 && it[1] < lookups / 4), "{steps:?}");
    assert_eq!(net.run(40)[0], 0, "{steps:?}");
    assert_eq!(net.short_in(0), 0);
}

#[test]
fn keys_that_are_all_retired_under_the_same_roots_are_replaced_over_two_minutes() {
    // Only a domain's one CA can retire keys that are in use.
    let mut net = Planned::by(2, |world| world.retire_keys(1));
    let steps = Vec::from_iter((0..25).map(|_| net.run(5)[0]));
    let signed = steps.iter().sum::<u64>();
    // All that stems from one beacon goes together, and a third stems from one of this core's few.
    assert!(steps[0] == 0 && steps.iter().all(|&it| it < signed / 2), "{steps:?}");
    // No stored segment depends on an old key any more.
    net.world.roll_over(1, false);
    assert_eq!(net.run(20)[0], 0);
}

#[test]
fn a_grace_too_short_to_spread_anything_has_new_paths_ready_at_its_end() {
    let mut net = Planned::with_grace(10);
    net.run(9);
    net.paths_before.fill(1);
    assert_eq!(net.short_in(60), 0);
}

#[test]
fn a_beacon_that_is_first_wanted_during_a_grace_is_fetched_once() {
    let mut net = Planned::with_grace(21_600);
    net.run(5);
    (0..6).for_each(|link| net.world.begin(Fault::Cut(link)));
    assert!(net.run(20)[0] > 0);
    assert_eq!(net.run(40)[0], 0);
}
