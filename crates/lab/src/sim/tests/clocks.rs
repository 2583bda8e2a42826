//! A replica whose clock is wrong neither serves nor deletes, and says so.

use std::time::Duration;

use tessa_path::testing::ia;
use tessa_store::Shelf;

use super::{A, C, E, Script, Y, is_complete};
use crate::sim::{DiskAfter, Fault};

const DAY_MS: i64 = 86_400_000;

#[test]
fn two_seconds_of_skew_are_tolerated() {
    let mut script = Script::new();
    let node = script.replica(E, 0);
    script.world.begin(Fault::Skew(node, 1_980));
    script.run_ms(35_000);
    assert!(is_complete(&script.look_up(E, Some(0), Y).unwrap()));
    assert_eq!(script.alarms(node), "");
}

#[test]
fn a_wrong_clock_neither_serves_nor_deletes_and_recovers_unaided() {
    for (skew_ms, restarts) in
        [(3_000, false), (-3_000, false), (DAY_MS, false), (DAY_MS, true), (-DAY_MS, true)]
    {
        let mut script = Script::new();
        let node = script.replica(E, 0);
        let stored = |script: &Script| {
            script.world.replica(node).unwrap().store().segments(Shelf::Up).count()
        };
        let (before, skew) = (stored(&script), Fault::Skew(node, skew_ms));
        script.world.begin(skew);
        if restarts {
            script.world.begin(Fault::Kill(node, DiskAfter::Kept));
            script.run_ms(10);
            script.world.end(Fault::Kill(node, DiskAfter::Kept));
        }
        assert!(script.look_up(E, Some(0), Y).is_none());
        script.run_ms(200_000);
        assert!(script.alarms(node).contains("clock"));
        assert_eq!(stored(&script), before);
        let sibling = script.replica(E, 1);
        assert_eq!(script.alarms(sibling), "");
        assert!(is_complete(&script.look_up(E, None, Y).unwrap()));

        script.world.end(skew);
        script.run_ms(2_000);
        assert!(is_complete(&script.look_up(E, Some(0), Y).unwrap()));
    }
}

#[test]
fn neighbours_outvote_replicas_that_share_a_wrong_clock() {
    for wrong in [2, 3] {
        let mut script = Script::new();
        (0..wrong).for_each(|replica| {
            script.world.begin(Fault::Skew(script.replica(C, replica), 30_000))
        });
        script.run_ms(200_000);
        for replica in 0..3 {
            let node = script.replica(C, replica);
            assert_eq!(script.alarms(node).contains("clock"), replica < wrong);
        }
        let parent = script.replica(A, 0);
        assert_eq!(script.alarms(parent), "");
    }
}

#[test]
fn a_clock_that_was_set_back_past_a_change_of_keys_leaves_no_old_key_in_use() {
    let mut script = Script::new();
    script.world.roll_over(1, true);
    script.run_ms(10_000);
    let skew = Fault::Skew(script.replica(E, 1), -900_000);
    script.world.begin(skew);
    script.run_ms(2_000);
    // A reload, like any news of trust, has the replica choose its key anew.
    script.world.reload(ia(E), |_| {});
    script.run_ms(10_000);
    script.world.end(skew);
    script.run_ms(3_000);
    assert!(script.look_up(E, Some(1), Y).as_ref().is_some_and(is_complete));
}

#[test]
fn replicas_that_share_a_clock_too_wrong_to_call_anybody_delete_nothing() {
    // Past the life of the segments, and past that of the certificates, which prove the callers.
    for (skew_ms, alarms) in [(DAY_MS / 2, true), (30 * DAY_MS, false)] {
        let mut script = Script::new();
        script.run_ms(15_000);
        let nodes = script.world.replicas_of(ia(A));
        let stored = |script: &Script| {
            let stores = nodes.clone().map(|node| script.world.replica(node).unwrap().store());
            Vec::from_iter(stores.map(|store| store.counters().records))
        };
        let before = stored(&script);
        nodes.clone().for_each(|node| script.world.begin(Fault::Kill(node, DiskAfter::Kept)));
        for node in nodes.clone() {
            script.world.begin(Fault::Skew(node, skew_ms));
            script.world.end(Fault::Kill(node, DiskAfter::Kept));
        }
        script.world.run_for(Duration::from_secs(200));
        assert!(stored(&script).iter().zip(&before).all(|(now, then)| now >= then), "{skew_ms}");
        for node in nodes.filter(|_| alarms) {
            assert!(script.alarms(node).contains("clock"));
        }
    }
}

/// In the longer time it has dropped what seemed to have ended, and must be sent that again.
#[test]
fn a_host_whose_clock_was_days_ahead_recovers_when_it_is_right_again() {
    for wrong_ms in [2_000, 700_000] {
        let mut script = Script::new();
        let (host, chains) = (script.host(E), |script: &mut Script| {
            script.world.directory(script.host(E)).0.trust().chains(ia(Y)).len()
        });
        assert!(is_complete(&script.look_up(E, None, Y).unwrap()));
        let (before, skew) = (chains(&mut script), Fault::Skew(host, 5 * DAY_MS));
        script.world.begin(skew);
        chains(&mut script);
        script.run_ms(wrong_ms);
        assert_eq!(chains(&mut script), if wrong_ms < 60_000 { before } else { 0 });
        script.world.end(skew);
        let answer = script.look_up(E, None, Y).unwrap();
        assert!(is_complete(&answer) && answer.segments().any(|it| it.last() == ia(Y)));
        assert_eq!(chains(&mut script), before);
    }
}

#[test]
fn a_core_that_started_with_fast_clocks_replaces_the_beacons_that_it_made_by_them() {
    for set_apart_ms in [0, 3_000] {
        let mut script = Script::new();
        let nodes = [0, 1, 2].map(|it| script.replica(A, it));
        let kills = nodes.map(|it| Fault::Kill(it, DiskAfter::Kept));
        let skews = nodes.map(|it| Fault::Skew(it, DAY_MS / 3));
        let dates = |script: &Script, node| {
            let beacons = script.world.replica(node).unwrap().store().segments(Shelf::Beacon);
            Vec::from_iter(beacons.filter(|it| it.first() == ia(A)).map(|it| it.timestamp()))
        };
        let before = dates(&script, nodes[0]);
        let is_ahead = |date: &u32| *date > before[0] + 1_800;
        kills.iter().chain(&skews).for_each(|&it| script.world.begin(it));
        kills.iter().for_each(|&it| script.world.end(it));
        script.run_ms(5_000);
        assert!(dates(&script, nodes[0]).iter().any(is_ahead));

        for skew in skews {
            script.world.end(skew);
            script.run_ms(set_apart_ms);
        }
        script.run_ms(30_000);
        for now in nodes.map(|it| dates(&script, it)) {
            assert!(now.len() == before.len() && !now.iter().any(is_ahead), "{before:?} {now:?}");
        }
    }
}
