//! What a fault made a host fetch does not stay for good (KN-15).

use tessa_path::set::{Breadth, SetKind};

use super::*;

/// A route that went on to whole sets while the servers had no core segments, and has its paths now.
fn after_an_outage() -> (Bench, RouteId) {
    let mut bench = Bench::new(20);
    bench.shelf.retain(|segment| [ia(ALICE), ia(BOB)].contains(&segment.last()));
    let route = bench.want();
    bench.run(SECOND * 5);
    bench.beacon();
    bench.run(SECOND * 600);
    assert!(holds_a_whole_set(&bench));
    (bench, route)
}

fn holds_a_whole_set(bench: &Bench) -> bool {
    let name = bench.directory.host.name(SetKind::Origin(ia("2-1")), Breadth::All);
    bench.directory.fetcher.sets.get(name).is_some()
}

#[test]
fn a_route_that_needed_whole_sets_once_does_not_keep_them() {
    let (mut bench, route) = after_an_outage();
    bench.run(SECOND * 3_600 * 4);
    assert_eq!(bench.directory.paths(route).len(), 32);
    assert!(!holds_a_whole_set(&bench));
}

#[test]
fn a_route_that_an_outage_widened_goes_back_to_the_usual_sets() {
    let mut bench = Bench::new(20);
    let route = bench.want();
    let holds_more = |bench: &Bench| bench.directory.fetcher.sets.holds(SetKind::Origin(ia("2-1")));
    bench.run(SECOND);
    assert!(!holds_more(&bench));
    bench.shelf.retain(|segment| [ia(ALICE), ia(BOB)].contains(&segment.last()));
    bench.run(SECOND * 3_700 * 2);
    assert!(holds_more(&bench));
    bench.beacon();
    bench.run(SECOND * 3_600 * 3);
    assert_eq!((bench.directory.paths(route).len(), holds_more(&bench)), (32, false));
}

#[test]
fn an_unused_set_goes_once_its_segments_have_expired() {
    let (mut bench, _) = after_an_outage();
    let expiry = bench.shelf.iter().map(|segment| segment.expiry()).max().unwrap();
    for (wall, stays) in [(expiry, true), (expiry + SECOND, false)] {
        bench.directory.fetcher.sets.forget_unused(Now { wall, ..bench.now + SECOND * 60 });
        assert_eq!(holds_a_whole_set(&bench), stays);
    }
}

#[test]
#[should_panic = "it is still held"]
fn known_issue_a_whole_set_stays_for_more_than_two_minutes() {
    let (mut bench, _) = after_an_outage();
    bench.run(SECOND * 120);
    assert!(!holds_a_whole_set(&bench), "it is still held");
}
