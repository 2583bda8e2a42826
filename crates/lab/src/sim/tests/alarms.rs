//! A replica's alarms last as long as their causes.

use super::*;
use crate::sim::{DiskAfter, Fault};

#[test]
fn a_link_that_is_held_back_is_named_meanwhile() {
    let mut script = Script::new();
    let (cut, node) = (Fault::Cut(script.slot(C, 3)), script.replica(C, 0));
    for _ in 0..8 {
        script.world.begin(cut);
        script.run_ms(2_000);
        script.world.end(cut);
        script.run_ms(2_000);
    }
    assert!(script.alarms(node).contains(&format!("interface 3 to {E} is up, but is held back")));
    script.run_ms(35_000);
    assert_eq!(script.alarms(node), "");
}

#[test]
fn a_full_disk_is_named_until_a_write_succeeds() {
    // Segments that are soon renewed give it something to write.
    let mut script = Script::cold(20);
    script.run_ms(5_000);
    let node = script.replica(E, 1);
    script.world.begin(Fault::FullDisk(node));
    script.run_ms(15_000);
    assert!(script.alarms(node).contains("cannot write to its disk"));
    script.world.end(Fault::FullDisk(node));
    script.run_ms(2_000);
    assert_eq!(script.alarms(node), "");
}

#[test]
fn a_store_says_that_it_is_behind_and_then_that_it_is_partial() {
    let mut script = Script::new();
    let deaths = [0, 1, 2].map(|replica| Fault::Kill(script.replica(E, replica), DiskAfter::Kept));
    deaths.iter().for_each(|&death| script.world.begin(death));
    let node = script.replica(E, 0);
    for (death, words) in deaths.into_iter().zip(["has not caught up", "answers are partial"]) {
        script.world.end(death);
        script.run_ms(3_000);
        assert!(script.alarms(node).contains(words), "{}", script.alarms(node));
    }
    script.world.end(deaths[2]);
    script.run_ms(3_000);
    assert_eq!(script.alarms(node), "");
}

#[test]
fn a_disk_that_hangs_raises_an_alarm() {
    let mut script = Script::cold(20);
    script.run_ms(5_000);
    let node = script.replica(E, 1);
    script.world.begin(Fault::SlowDisk(node, Duration::from_secs(600)));
    script.run_ms(30_000);
    assert!(script.alarms(node).contains("disk hangs"));
}

#[test]
fn a_member_with_only_stock_routers_says_that_it_is_cut_off() {
    let mut script = Script::small(&[A], &[(A, 1, C, 1, "CHILD")]);
    let (cut, node) = (Fault::Cut(script.slot(A, 1)), script.replica(C, 0));
    script.world.begin(Fault::MuteRouter(ia(C), 0));
    script.run_ms(20_000);
    assert_eq!(script.alarms(node), "");
    script.world.begin(cut);
    script.run_ms(5_000);
    assert!(script.alarms(node).contains("no path can be looked up"));
    script.world.end(cut);
    script.run_ms(10_000);
    assert_eq!(script.alarms(node), "");
}
