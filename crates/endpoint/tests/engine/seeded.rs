//! Seeded runs of random networks and faults keep the promises.

use tessa_endpoint::sim::{Trouble, mixed, on_all_cores, trial, trial_of};

#[test]
fn seeded_meshes_keep_the_promises_and_replay_the_same() {
    let trials: Vec<_> = (0..60).map(|seed| trial(seed).unwrap()).collect();
    assert!(trials.iter().filter(|trial| trial.resent > 0).count() > 30);
    assert_eq!(trial(5).unwrap(), trials[5]);
}

#[test]
fn two_hostile_links_or_a_whole_machine_failing_at_once_keep_the_promises_too() {
    for trouble in [Trouble::TwoLinks, Trouble::Machine] {
        let trials: Vec<_> = (0..40).map(|seed| trial_of(trouble, seed).unwrap()).collect();
        assert!(trials.iter().filter(|trial| trial.resent > 0).count() > 20);
    }
}

#[test]
fn outcomes_are_true_under_mixed_use_restarts_and_changes_of_policy() {
    let runs = on_all_cores(&Vec::from_iter(100..120), |&seed| mixed(seed));
    runs.into_iter().for_each(Result::unwrap);
}

/// Plays the `seeds` on all cores, and returns what broke.
fn broken(trouble: Trouble, seeds: std::ops::Range<u64>) -> Vec<String> {
    let broken = on_all_cores(&Vec::from_iter(seeds), |&seed| trial_of(trouble, seed).err());
    broken.into_iter().flatten().collect()
}

/// Several lossy links on long paths are outside the bound, and break about one run in 2,000.
#[test]
fn up_to_three_hostile_links_among_busy_routers_keep_the_promises() {
    let trials: Vec<_> = (0..24).map(|seed| trial_of(Trouble::Tangle, seed).unwrap()).collect();
    assert!(trials.iter().filter(|trial| trial.resent > 0).count() > 20);
    let broken = broken(Trouble::Tangle, 24..800);
    assert!(broken.len() <= 3, "{broken:#?}");
}

#[test]
fn a_host_with_many_quiet_flows_leaves_one_hostile_link_after_another() {
    assert_eq!(broken(Trouble::Crowd, 0..100), [""; 0]);
}

#[test]
fn three_routers_that_fall_silent_at_once_keep_the_promises() {
    assert_eq!(broken(Trouble::Routers, 0..300), [""; 0]);
    assert!((10..18).all(|seed| trial_of(Trouble::Routers, seed).unwrap().resent > 0));
}

/// For a seed in which flows still return to a hostile link, though at `most` so many and within `latest_ms` of a loss.
#[track_caller]
fn assert_no_flow_returns(trouble: Trouble, seed: u64, most: usize, latest_ms: u64) {
    let Err(broken) = trial_of(trouble, seed) else { return };
    let after_ms = |words: &str| words.split(' ').nth(1).unwrap().parse::<u64>().unwrap();
    let returns = Vec::from_iter(broken.split("used link ").skip(1).map(after_ms));
    let is_known = (1..=most).contains(&returns.len()) && returns.iter().all(|&it| it <= latest_ms);
    assert!(is_known, "it got worse: {broken}");
    panic!("only the known returns: {broken}");
}

/// A known fault, of under one seed in 2,000: a few packets do not always show which link of a path is hostile.
#[test]
#[should_panic(expected = "only the known returns")]
fn no_flow_returns_to_one_of_several_hostile_links() {
    assert_no_flow_returns(Trouble::Tangle, 4_007_965, 3, 3_000);
}

#[test]
fn the_hardest_tangles_keep_the_promises() {
    for seed in [4_003_011, 4_004_025, 4_005_286, 4_007_522] {
        trial_of(Trouble::Tangle, seed).unwrap();
    }
}

/// Each try on a lossy path costs another timeout.
#[test]
fn no_message_is_late_among_three_hostile_links() {
    trial_of(Trouble::Tangle, 4_000_578).unwrap();
}

#[test]
fn a_hostile_link_is_left_in_time_while_all_links_lose_a_little() {
    assert_eq!(broken(Trouble::Noise, 0..400), [""; 0], "among lossy links");
}

/// Without debts, 86 and 20 of these seeds break.
#[test]
fn flows_stay_off_a_lossy_carrier_amid_slight_loss_and_when_their_spares_are_cut() {
    for trouble in [Trouble::Grey, Trouble::CutSpares] {
        let broken = broken(trouble, 0..150);
        assert!(
            broken.len() <= 2 && broken.iter().all(|it| it.contains("used link")),
            "{broken:#?}"
        );
    }
}

/// WL-1 still breaks about three seeds in 100.
#[test]
fn flows_stay_off_a_lossy_carrier_among_links_that_blink() {
    let broken = broken(Trouble::Blinks, 0..12);
    assert!(broken.len() <= 1 && broken.iter().all(|it| it.contains("used link")), "{broken:#?}");
}

/// RT-26, in about two seeds of 100.
#[test]
#[should_panic(expected = "only the known returns")]
fn known_issue_no_flow_returns_to_a_lossy_carrier() {
    trial_of(Trouble::CutSpares, 129).unwrap();
    assert_no_flow_returns(Trouble::CutSpares, 2081, 3, 10_000);
}

/// The sound path has answered since the loss, but over a second ago.
#[test]
fn no_quiet_flow_stays_on_a_second_hostile_link() {
    trial_of(Trouble::Crowd, 3_000_227).unwrap();
}

/// Bursts of timeouts once convicted every path, the sound ones too, and a dead one seemed the best.
#[test]
fn no_flow_returns_to_one_of_three_dead_routers() {
    trial_of(Trouble::Routers, 4_016_197).unwrap();
}

/// The link's late answers must not pass for an overload, in which a peer would stay on it.
#[test]
fn no_message_is_late_behind_a_link_that_delays_many_flows() {
    for seed in [
        4_000_878, 4_000_694, 4_001_308, 4_001_812, 4_002_435, 4_002_682, 4_003_632, 4_001_801,
        4_002_067, 4_003_424,
    ] {
        trial_of(Trouble::Crowd, seed).unwrap();
    }
}

/// In each of these a search had found a path that works, and then left it for a dead one.
#[test]
fn no_message_is_late_among_three_dead_routers() {
    for seed in [4_007_494, 4_007_370, 4_014_434, 4_015_780, 4_018_732, 3_001_934] {
        trial_of(Trouble::Routers, seed).unwrap();
    }
}

/// A host's first RTOs have a wider margin than the check allows.
#[test]
fn three_dead_routers_never_cost_more_than_the_ladders_bound() {
    for seed in [2_002_869, 2_003_340, 4_012_820] {
        trial_of(Trouble::Routers, seed).unwrap();
    }
}

/// Each of these has broken a promise under some earlier rule. `journal/sender.md` has the kinds.
#[test]
fn hard_seeds_keep_the_promises() {
    let hard: [(Trouble, &[u64]); 3] = [
        (Trouble::Routers, &[21, 122, 371, 421, 5292, 4_001_498, 4_004_352, 4_011_757]),
        (Trouble::TwoLinks, &[642, 1477, 2138, 2571, 3792, 5681]),
        (
            Trouble::Tangle,
            &[
                17, 49, 104, 121, 698, 741, 957, 100_038, 100_437, 100_513, 101_063, 101_313,
                101_383, 101_603, 101_722, 101_778, 73, 78, 164, 1087, 1126, 1597, 3_000_208,
                3_001_148, 3_001_590, 3_003_236, 3_006_803, 4_003_823, 4_013_934, 4_015_021,
                4_015_354, 4_005_573, 4_010_883, 4_013_471, 4_017_714,
            ],
        ),
    ];
    for (trouble, seeds) in hard {
        seeds.iter().for_each(|&seed| _ = trial_of(trouble, seed).unwrap());
    }
}

/// In each of these a link that only delayed packets was once taken for overload.
#[test]
fn a_delaying_link_does_not_throttle_the_host() {
    for seed in [57, 63_250, 79_783, 87_363] {
        trial(seed).unwrap();
    }
}

/// A stalling peer keeps its senders among queues, which must not starve the trials of their other peers.
#[test]
fn one_slow_peer_keeps_no_other_flow_on_a_lossy_carrier() {
    assert_eq!(broken(Trouble::SlowPeer, 0..20), [""; 0]);
}
