//! Paths around failures, from the segments at hand.

use super::*;

/// The interfaces by which the route's paths leave for Bob's domain.
fn crossings(bench: &Bench, route: RouteId) -> Vec<(IsdAs, IfId)> {
    let paths = bench.directory.paths(route);
    paths.iter().map(|path| (path.hops()[1].isd_as, path.hops()[1].egress)).collect()
}

/// A route that keeps only 4 of the 12 paths that its segments allow.
fn narrow_route() -> (Bench, RouteId) {
    let mut bench = Bench::new(3);
    bench.directory.host.options = Options { paths: 4, enough: 4, ..Options::default() };
    let route = bench.want();
    bench.run(SECOND);
    (bench, route)
}

#[test]
fn a_sender_gets_paths_around_its_suspects_with_every_server_dead() {
    let (mut bench, route) = narrow_route();
    bench.manners = [Manner::Dead; 3];
    let failed = crossings(&bench, route);
    bench.directory.more(route, failed.clone(), bench.now);
    let others = crossings(&bench, route).into_iter().filter(|end| !failed.contains(end));
    assert_eq!((others.count(), bench.lookups()), (8, 1));
}

#[test]
fn a_later_answer_does_not_take_those_paths_away() {
    let (mut bench, route) = narrow_route();
    let failed = crossings(&bench, route);
    bench.directory.more(route, failed.clone(), bench.now);
    let lookups = bench.lookups();
    bench.run(SECOND * 6_000);
    assert!(bench.lookups() > lookups);
    let others = crossings(&bench, route).into_iter().filter(|end| !failed.contains(end));
    assert_eq!(others.count(), 4);
}

#[test]
fn a_partial_answer_is_combined_with_the_segments_that_it_lacks() {
    let mut bench = Bench::new(1);
    let all = std::mem::take(&mut bench.shelf);
    let is_second_up = |s: &tessa_path::Segment| (s.first(), s.last()) == (ia("1-2"), ia(ALICE));
    bench.shelf.extend(all.iter().filter(|s| !is_second_up(s)).cloned());
    let route = bench.want();
    bench.run(SECOND);
    // The servers now have the other way up, and cannot reach those who hold the rest.
    bench.shelf = all.iter().filter(|s| is_second_up(s)).cloned().collect();
    bench.manners = [Manner::CutOff; 3];
    let first_way = bench.directory.paths(route)[0].first_egress();
    bench.link_state(ALICE, 1, &[first_way]);
    bench.run(SECOND);
    assert!(bench.directory.paths(route).iter().any(|path| path.first_egress() != first_way));
}

#[test]
fn a_stranded_sender_gets_a_few_segments_that_avoid_its_suspects() {
    let mut bench = Bench::new(40);
    let route = bench.want();
    bench.run(SECOND);
    let held = bench.directory.fetcher.sets.of_kind(tessa_path::set::SetKind::Core(2));
    let failed = Vec::from_iter(held.map(|core| (core.last(), core.last_hop().ingress)));
    let (sent, lookups) = (bench.segments_sent, bench.lookups());
    for _ in 0..60 {
        bench.directory.more(route, failed.clone(), bench.now);
        bench.run(SECOND / 20);
    }
    assert!(crossings(&bench, route).iter().any(|end| !failed.contains(end)));
    assert!(bench.asked.last().is_some_and(|question| question.avoid.len() == failed.len()));
    assert!(bench.lookups() - lookups <= 2 && bench.segments_sent - sent <= 2 * (2 + 2 * 8));
}

/// Link states take all the crossings that the host has segments for, but one.
#[test]
fn a_route_that_is_left_with_one_core_link_soon_has_another() {
    let mut bench = Bench::new(40);
    let route = bench.want();
    bench.run(SECOND);
    let held = bench.directory.fetcher.sets.of_kind(tessa_path::set::SetKind::Core(2));
    let mut failed = Vec::from_iter(held.map(|core| (core.last(), core.last_hop().ingress)));
    let left = crossings(&bench, route)[0];
    failed.retain(|&end| end != left);
    bench.shelf.retain(|segment| !segment.crosses(&failed));
    for core in ["1-1", "1-2"] {
        let ids = failed.iter().filter(|end| end.0 == ia(core)).map(|end| end.1);
        bench.link_state(core, 1, &Vec::from_iter(ids));
    }
    bench.run(SECOND);
    assert!(crossings(&bench, route).iter().any(|end| *end != left && !failed.contains(end)));
}

#[test]
fn a_peer_whose_own_links_are_down_causes_no_wide_lookup_and_no_hurry_at_further_news() {
    let mut bench = Bench::new(20);
    bench.directory.host.options.enough = 8;
    let route = bench.want();
    bench.run(SECOND);
    let sent = bench.segments_sent;
    bench.shelf.retain(|segment| segment.last() != ia(BOB));
    bench.link_state(BOB, 1, &[1, 2]);
    bench.run(SECOND * 10);
    bench.directory.more(route, Vec::new(), bench.now);
    bench.run(SECOND);
    let lookups = bench.lookups();
    for number in 1..10 {
        bench.link_state("2-1", number, &Vec::from_iter(900..900 + number as IfId));
        bench.run(SECOND / 2);
    }
    assert!(bench.lookups() - lookups <= 1, "{}", bench.lookups() - lookups);
    assert_eq!(bench.segments_sent, sent);
}

#[test]
fn no_path_is_not_final_while_the_host_knows_of_more_dead_links_than_its_server() {
    let mut bench = Bench::new(1);
    bench.link_state(BOB, 1, &[1, 2]);
    bench.want();
    bench.run(SECOND);
    assert_eq!(bench.last_refusal(), Some(&NoPaths::Partial(ia(BOB))));
}

#[test]
fn a_parked_route_uses_the_segments_that_it_holds_once_their_link_is_up() {
    let mut bench = Bench::new(1);
    let own = Vec::from_iter(bench.net.ports(ia(ALICE)).iter().map(|(port, _)| port.id));
    bench.link_state(ALICE, 1, &own);
    let route = bench.want();
    bench.run(SECOND);
    assert!(bench.directory.paths(route).is_empty() && !bench.parked.is_empty());
    bench.link_state(ALICE, 2, &[]);
    bench.run(SECOND / 2);
    assert!(!bench.directory.paths(route).is_empty());
}

#[test]
fn a_new_policy_has_paths_from_old_segments_with_every_server_dead() {
    let mut bench = Bench::new(1);
    bench.want();
    bench.run(SECOND);
    bench.manners = [Manner::Dead; 3];
    bench.run(SECOND * 400);
    let policy = Policy::new(&["- 1-2", "+"], None).unwrap();
    let route = bench.directory.want(ia(BOB), &policy, bench.now);
    bench.run(SECOND);
    let paths = bench.directory.paths(route);
    assert!(!paths.is_empty() && paths.iter().all(|path| policy.check(path.hops()).is_ok()));
}

#[test]
fn a_sender_that_gets_through_on_no_path_gets_newer_segments_over_the_same_links() {
    let mut bench = Bench::new(8);
    let route = bench.want();
    bench.run(SECOND * 10);
    let renewed_at = bench.now.wall;
    bench.net.now = renewed_at;
    bench.beacon();
    for _ in 0..20 {
        bench.directory.more(route, vec![(ia(BOB), 1)], bench.now);
        bench.run(SECOND / 2);
    }
    let is_new = |path: &Path| path.segments().all(|it| it.originated_at() + SECOND > renewed_at);
    assert!(bench.directory.paths(route).iter().any(is_new));
}
