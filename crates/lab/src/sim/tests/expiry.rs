//! Segments that live for 15 s, as replicas and hosts see them end.

use tessa_endpoint::directory::NoPaths;
use tessa_store::Shelf;

use super::*;
use crate::sim::{DiskAfter, Fault};

const LIFETIME_S: u64 = 15;

#[test]
fn after_a_restart_past_expiry_no_path_is_given_and_the_reason_is_named() {
    let mut script = Script::cold(LIFETIME_S);
    script.run_ms(3_000);
    let route = script.want(D, Y);
    script.run_ms(1_000);
    assert!(script.paths(D, route) > 0);
    let kill = |node| Fault::Kill(node, DiskAfter::Kept);
    script.world.replicas().for_each(|node| script.world.begin(kill(node)));
    let reasons = script.refusals_in(Duration::from_secs(LIFETIME_S + 5));
    assert_eq!((script.paths(D, route), &reasons[&route]), (0, &NoPaths::NoReply));

    // The host starts again, and so do its own replicas, with the expired segments on their disks.
    script.world.directory(script.host(D)).0.release(route);
    let (member, first) = (script.world.blueprint.member_index(ia(D)), script.replica(D, 0));
    script.hosts[member] = script.world.add_host(ia(D));
    script.world.replicas_of(ia(D)).for_each(|node| script.world.end(kill(node)));
    assert!(script.world.replica(first).unwrap().store().segments(Shelf::Up).next().is_some());
    let route = script.want(D, Y);
    let reasons = script.refusals_in(Duration::from_secs(10));
    assert_eq!((script.paths(D, route), &reasons[&route]), (0, &NoPaths::Busy));

    script.world.replicas().for_each(|node| script.world.end(kill(node)));
    script.run_ms(10_000);
    assert!(script.paths(D, route) > 0);
}

/// A beacon of 2 hours is backdated by 225 s, and one of 6 hours not at all.
#[test]
fn a_core_replaces_its_young_beacons_after_a_change_of_their_lifetime() {
    let mut script = Script::new();
    let mtus = |script: &Script| {
        let store = script.world.replica(script.replica(Y, 0)).unwrap().store();
        Vec::from_iter(store.segments(Shelf::Up).map(|up| up.hops()[0].mtu))
    };
    script.world.reload(ia(X), |member| {
        member.settings.segment_lifetime_s = 7_200.0;
        member.topology.mtu = 1_400;
    });
    script.run_ms(3_000);
    assert_eq!(mtus(&script), [1_400]);
}

#[test]
fn a_host_keeps_its_paths_through_four_lifetimes_with_few_lookups() {
    // The first is the least that is allowed, where the margin for clocks takes most.
    for lifetime_s in [10, LIFETIME_S] {
        let mut script = Script::cold(lifetime_s);
        script.run_ms(3_000);
        let route = script.want(D, Y);
        script.run_ms(1_000);
        for _ in 0..4 * lifetime_s * 10 {
            script.run_ms(100);
            let (directory, now) = script.world.directory(script.host(D));
            assert!(directory.paths(route).iter().any(|path| now.wall < path.expiry()), "{now:?}");
        }
        let lookups = script.world.directory(script.host(D)).0.stats().route_lookups;
        assert!(lookups <= 4 * 6, "{lookups}");
    }
}

#[test]
fn a_cached_set_that_nobody_uses_goes_once_its_segments_have_expired() {
    for (lifetime_s, stays) in [(21_600, true), (40, false)] {
        let mut script = Script::cold(lifetime_s);
        script.run_ms(5_000);
        let sets_after = |script: &mut Script, to| {
            assert!(
                script.look_up(Y, Some(1), to).is_some_and(|it| it.segments().count() > 0),
                "{to} {lifetime_s}"
            );
            script.world.metric_sum("tessa_lookup_cached_sets")
        };
        let for_one = sets_after(&mut script, D);
        assert!(sets_after(&mut script, E) > for_one);
        script.run_ms(125_000);
        assert_eq!(sets_after(&mut script, D) > for_one, stays);
    }
}

#[test]
fn a_cached_part_that_has_expired_unused_is_fetched_anew_for_the_next_asker() {
    let mut script = Script::cold(LIFETIME_S);
    script.run_ms(5_000);
    let mut first = None;
    for pause_s in 13..20 {
        for (from, to) in [(D, E), (D, Y), (A, E), (A, Y), (Y, D)] {
            let host = script.host(from);
            script.checker.look_up_cached(&mut script.world, host, ia(to));
        }
        script.run_ms(pause_s * 1_000);
        let answers = script.answers();
        assert!(answers.len() == 5 && answers.iter().all(is_complete), "{answers:#?}");
        let segments: usize = answers.iter().map(|it| it.segments().count()).sum();
        assert_eq!(segments, *first.get_or_insert(segments));
    }
}

/// D has 36 ways up and keeps 32. Then it gets another link.
#[test]
fn a_saved_segment_stays_when_a_better_one_takes_its_place() {
    let above = (1..=6).map(|id| (A, id, C, id, "CHILD"));
    let links = Vec::from_iter(above.chain((1..=7).map(|id| (C, 10 + id, D, id, "CHILD"))));
    let mut script = Script::small_and_cold(&[A], &links);
    let cut = crate::sim::Fault::Cut(script.slot(D, 7));
    let saved_after = |script: &mut Script, millis| {
        script.run_ms(millis);
        let store = script.world.replica(script.replica(A, 0)).unwrap().store();
        let downs = store.ending_at(tessa_store::Shelf::Down, ia(D));
        BTreeSet::from_iter(downs.map(|it| (it.last_hop().ingress, it.id())))
    };
    script.world.begin(cut);
    let before = saved_after(&mut script, 10_000);
    script.world.end(cut);
    let after = saved_after(&mut script, 10_000);
    assert!(after.len() >= 32 && after.iter().any(|it| it.0 == 7));
    assert!(after.is_superset(&before), "a saved segment is gone");
}
