//! Routes take up what comes back, also where no segment over it is left.

use tessa_trust::Subject;

use super::*;

/// One of the links from a near core to a far one.
fn link() -> (IsdAs, IfId) {
    (ia("1-1"), 2)
}

impl Bench {
    fn is_crossed(&self, route: RouteId, end: (IsdAs, IfId)) -> bool {
        self.directory.paths(route).iter().flat_map(Path::links).any(|it| it.0.contains(&end))
    }

    /// Bans a member of Bob's domain, or lifts that.
    pub(super) fn decide(&mut self, member: IsdAs, is_lifted: bool) {
        let (domain, now) = (&self.net.domains[&2], self.now.wall);
        let root = domain.authority(ia("2-1")).unwrap();
        let ban = root.decide(&Subject::Member(member), is_lifted, now, domain.trc()).unwrap();
        self.directory.host.trust.add_decision(ban, now).unwrap();
    }

    fn cut(&mut self) {
        self.shelf.retain(|segment| !segment.crosses(&[link()]));
        self.link_state("1-1", 1, &[link().1]);
    }

    /// A beacon crosses the link `after` its repair.
    fn repair(&mut self, after: Duration) {
        self.link_state("1-1", 2, &[]);
        self.run(after);
        self.beacon();
    }
}

/// FO-41, FO-45.
#[test]
fn a_link_that_was_down_during_new_keys_is_looked_for_after_its_repair() {
    for (beacon_after, used_after) in [(2, 6), (9, 30), (40, 35), (600, 450)] {
        let mut bench = Bench::new(7);
        let route = bench.want();
        bench.run(SECOND * 20);
        assert!(bench.is_crossed(route, link()));
        bench.cut();
        bench.run(SECOND);
        bench.roll_over(true);
        bench.net.renew_signers();
        bench.beacon();
        bench.cut();
        bench.run(SECOND * 120);
        assert!(bench.directory.paths(route).len() >= 20 && !bench.is_crossed(route, link()));
        bench.repair(SECOND * beacon_after);
        bench.run(SECOND * used_after);
        assert!(bench.is_crossed(route, link()), "with a beacon after {beacon_after} s");
    }
}

/// STO-77.
#[test]
fn a_route_that_is_short_of_paths_looks_for_a_repaired_link_that_it_has_never_had() {
    let mut bench = Bench::new(2);
    bench.cut();
    let route = bench.want();
    bench.run(SECOND * 100);
    bench.repair(SECOND);
    bench.run(SECOND * 30);
    assert!(bench.is_crossed(route, link()));
}

#[test]
fn the_repair_of_a_link_whose_paths_are_still_held_costs_no_lookup() {
    let mut bench = Bench::new(7);
    let route = bench.want();
    bench.run(SECOND * 20);
    let lookups = bench.lookups();
    bench.cut();
    bench.run(SECOND * 5);
    bench.repair(SECOND);
    bench.run(SECOND * 60);
    assert!(bench.is_crossed(route, link()) && bench.lookups() == lookups);
}

/// FO-41, FO-52.
#[test]
fn a_member_is_looked_for_after_its_ban_is_lifted() {
    assert_it_is_used_after_its_ban(0, 31);
    assert_it_is_used_after_its_ban(40, 35);
}

fn assert_it_is_used_after_its_ban(beacon_after: u32, used_after: u32) {
    let mut bench = Bench::new(12);
    let route = bench.want();
    bench.run(SECOND * 20);
    let (member, is_used) = (ia("2-2"), |bench: &Bench| {
        bench.directory.paths(route).iter().flat_map(Path::hops).any(|it| it.isd_as == ia("2-2"))
    });
    bench.decide(member, false);
    bench.shelf.retain(|segment| segment.first() != member && segment.last() != member);
    bench.run(SECOND * 120);
    assert!(bench.directory.paths(route).len() >= 20 && !is_used(&bench));
    bench.decide(member, true);
    bench.run(SECOND * beacon_after);
    bench.beacon();
    bench.run(SECOND * used_after);
    assert!(is_used(&bench), "with a beacon after {beacon_after} s");
}

#[test]
fn a_route_with_enough_paths_looks_for_a_repaired_link_that_it_has_never_had() {
    let mut bench = Bench::new(7);
    bench.cut();
    let route = bench.want();
    bench.run(SECOND * 100);
    bench.repair(SECOND);
    bench.run(SECOND * 30);
    assert!(bench.is_crossed(route, link()), "it is not used");
}

/// FO-41.
#[test]
fn a_route_looks_for_a_repaired_link_between_members_that_it_does_not_visit() {
    let mut links = vec![Link::core(ia("1-1"), ia("2-1"))];
    for (core, end) in [("1-1", ALICE), ("2-1", BOB)] {
        links.extend(vec![Link::child(ia(core), ia(end)); 5]);
    }
    let detour = [("1-1", "1-2"), ("1-2", "2-2"), ("2-2", "2-1")];
    links.extend(detour.map(|(a, b)| Link::core(ia(a), ia(b))));
    let (mut bench, end) = (Bench::of(&links), (ia("1-2"), 2));
    bench.shelf.retain(|segment| !segment.crosses(&[end]));
    bench.link_state("1-2", 1, &[end.1]);
    let route = bench.want();
    bench.run(SECOND * 20);
    bench.link_state("1-2", 2, &[]);
    bench.beacon();
    bench.run(SECOND * 35);
    let is_used_soon = bench.is_crossed(route, end);
    assert!(bench.directory.paths(route).len() >= 20);

    let mut sound = Bench::of(&links);
    let route = sound.want();
    sound.run(SECOND * 20);
    assert!(sound.is_crossed(route, end), "it would not serve the route anyway");
    assert!(is_used_soon, "the repaired link is not used");
}
