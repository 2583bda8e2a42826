//! Which routes hear of a link state, and when.

use super::*;

/// The child of 2-1 whose route is the last of a hundred.
const LAST: &str = "2-199";

impl Bench {
    /// A host with a settled route of 32 paths to each of a hundred members.
    fn with_many_routes() -> (Bench, Vec<RouteId>) {
        let mut bench = Bench::among(12, 100);
        let members = Vec::from_iter((100..200).map(|n| ia(&format!("2-{n}"))));
        bench.shelf.extend(members.iter().flat_map(|&member| bench.net.segments(member)));
        let want = |&dst| bench.directory.want(dst, &Policy::default(), bench.now);
        let routes = Vec::from_iter(members.iter().map(want));
        bench.run(SECOND * 60);
        (bench, routes)
    }

    /// The same, but the loss of any path leaves a route short.
    fn with_many_needy_routes() -> (Bench, Vec<RouteId>) {
        let (mut bench, routes) = Bench::with_many_routes();
        bench.directory.host.options.enough = bench.directory.paths(routes[0]).len();
        (bench, routes)
    }

    fn told_within(&mut self, time: Duration) -> u64 {
        let before = self.directory.stats().routes_told;
        self.run(time);
        self.directory.stats().routes_told - before
    }
}

#[test]
fn routes_that_are_left_lacking_nothing_hear_nothing_and_ask_nothing() {
    let (mut bench, routes) = Bench::with_many_routes();
    let (hop, lookups) = (bench.directory.paths(routes[0])[0].hops()[1], bench.lookups());
    for (number, down) in [(1, &[hop.egress][..]), (2, &[])] {
        bench.link_state(&hop.isd_as.to_string(), number, down);
        assert_eq!(bench.told_within(SECOND * 5), 0);
    }
    bench.run(SECOND * 60);
    assert_eq!(bench.lookups(), lookups);
}

#[test]
fn a_route_that_was_spared_the_news_remembers_the_link_once_an_answer_takes_its_paths() {
    let (mut bench, routes) = Bench::with_many_routes();
    let hop = bench.directory.paths(routes[0])[0].hops()[1];
    bench.link_state(&hop.isd_as.to_string(), 1, &[hop.egress]);
    bench.run(SECOND);
    let (Directory { routes: all, events, host, .. }, now) = (&mut bench.directory, bench.now);
    all.update(routes[0], events, now, |route| route.look_again_later(host, now));
    bench.run(SECOND * 60);
    let route = bench.directory.routes.get(routes[0]).unwrap();
    assert!(route.lost.contains_key(&(hop.isd_as, hop.egress)));
}

#[test]
fn routes_that_are_left_short_hear_over_seconds() {
    let (mut bench, routes) = Bench::with_many_needy_routes();
    let hop = bench.directory.paths(routes[0])[0].hops()[1];
    for (number, down) in [(1, &[hop.egress][..]), (2, &[])] {
        bench.link_state(&hop.isd_as.to_string(), number, down);
        let told = [(); 10].map(|()| bench.told_within(SECOND / 2));
        assert!(told.iter().sum::<u64>() == 100 && told.iter().all(|&it| it <= 15), "{told:?}");
    }
}

#[test]
fn only_the_route_that_uses_a_link_hears_of_it_and_at_once_if_it_has_no_other() {
    let (mut bench, _) = Bench::with_many_routes();
    for (number, down) in [(1, &[1][..]), (2, &[])] {
        bench.link_state(LAST, number, down);
        assert_eq!([SECOND / 100, SECOND * 10].map(|time| bench.told_within(time)), [1, 0]);
    }
}

#[test]
fn a_route_that_loses_its_last_path_does_not_wait_for_its_turn() {
    let (mut bench, routes) = Bench::with_many_needy_routes();
    let hop = bench.directory.paths(routes[0])[0].hops()[1];
    bench.link_state(&hop.isd_as.to_string(), 1, &[hop.egress]);
    bench.run(SECOND / 2);
    let lookups = bench.lookups();
    bench.link_state(LAST, 1, &[1]);
    bench.run(SECOND / 100);
    assert!(bench.lookups() > lookups);
}

#[test]
fn a_link_that_flaps_puts_off_no_turn() {
    let (mut bench, routes) = Bench::with_many_needy_routes();
    let hop = bench.directory.paths(routes[0])[0].hops()[1];
    let paths = bench.directory.paths(routes[0]);
    let mut others = paths.iter().map(|it| it.hops()[1]);
    let other = others.find(|it| it.isd_as == hop.isd_as && it.egress != hop.egress).unwrap();
    for number in 1..=10 {
        let down = &[hop.egress, other.egress][..1 + number % 2];
        bench.link_state(&hop.isd_as.to_string(), number as u64, down);
        bench.run(SECOND / 2);
    }
    assert!(bench.directory.routes.iter().all(|(_, route)| route.is_cut));
}

/// WL-2.
#[test]
fn on_a_starved_host_only_routes_without_a_path_keep_their_pace() {
    let (mut bench, routes) = Bench::with_many_needy_routes();
    let hop = bench.directory.paths(routes[0])[0].hops()[1];
    bench.link_state(&hop.isd_as.to_string(), 1, &[hop.egress]);
    (0..2).for_each(|_| bench.directory.host.work.on_late(SECOND / 10, bench.now.mono));
    let starved = bench.told_within(SECOND * 3);
    assert!((5..=15).contains(&starved), "{starved}");
    let lookups = bench.lookups();
    bench.link_state(LAST, 1, &[1]);
    bench.run(SECOND / 100);
    assert!(bench.lookups() > lookups);
    // Those that are owed their turns do not all have them once it is over.
    let told = [(); 14].map(|()| bench.told_within(SECOND / 2));
    assert!(told.iter().all(|&it| it <= 15), "{told:?}");
    assert!(routes.iter().all(|&route| !bench.directory.link_news.owes_downs(route)));
}
