//! The workloads reach their targets, on real routers. The `trials` example plays more seeds.
//!
//! One that should panic is a target that the sender still misses.

use tessa_endpoint::sim::{Setting, Workload};

#[track_caller]
fn assert_reaches_its_targets(workload: Workload) {
    assert_seed_reaches_its_targets(workload, 1);
}

#[track_caller]
fn assert_seed_reaches_its_targets(workload: Workload, seed: u64) {
    let figures = workload.play(Setting::default(), seed).unwrap();
    assert_eq!(figures.misses(&workload.targets()), [], "missed, by {}", figures.slowest);
}

#[test]
fn a_seed_replays_the_same() {
    let [one, again] = [(); 2].map(|()| Workload::SpareReturns.play(Setting::default(), 2));
    assert_eq!(one.unwrap(), again.unwrap());
}

#[test]
fn hostile_trunks_are_left_one_after_another() {
    assert_reaches_its_targets(Workload::HostileLinks);
}

/// A known fault, of seeds 6, 7 and 11 among the first 13: some flow uses a hostile link after its second.
#[test]
#[should_panic(expected = "LeftMs")]
fn no_flow_is_late_to_leave_a_hostile_trunk() {
    for seed in [6, 7, 11] {
        assert_seed_reaches_its_targets(Workload::HostileLinks, seed);
    }
}

#[test]
fn a_liar_holds_no_flow_on_its_links_and_has_nothing_refused() {
    assert_reaches_its_targets(Workload::Liar);
}

#[test]
fn large_messages_fill_a_long_line_and_payments_pass_them() {
    assert_reaches_its_targets(Workload::LongLine);
}

#[test]
#[should_panic(expected = "missed")]
fn a_cut_at_the_peak_delays_no_message_by_300_ms() {
    assert_reaches_its_targets(Workload::PeakCut);
}

#[test]
#[should_panic(expected = "missed")]
fn two_spares_share_the_load_of_a_trunk() {
    assert_reaches_its_targets(Workload::Spares);
}

/// FO-90.
#[test]
fn a_protected_flow_returns_to_its_repaired_spare() {
    assert_reaches_its_targets(Workload::SpareReturns);
}

#[test]
#[ignore = "slow"]
fn cuts_between_continents_cost_under_a_second() {
    assert_reaches_its_targets(Workload::Continents);
}

#[test]
#[ignore = "slow"]
#[should_panic(expected = "missed")]
fn stalls_are_not_taken_for_losses() {
    (1..=5).for_each(|seed| assert_seed_reaches_its_targets(Workload::Stalls, seed));
}

#[test]
#[ignore = "slow"]
fn a_carrier_and_a_duct_fail_at_the_peak_and_nothing_is_refused() {
    assert_reaches_its_targets(Workload::CarrierOutage);
}

#[test]
#[ignore = "slow"]
#[should_panic(expected = "missed")]
fn a_stampede_after_a_cut_sets_off_no_storm() {
    assert_reaches_its_targets(Workload::Stampede);
}

#[test]
#[ignore = "slow"]
fn a_machine_at_twice_its_capacity_stays_full_and_leaves_nothing_unknown() {
    assert_reaches_its_targets(Workload::TwiceCapacity);
}

#[test]
#[ignore = "slow"]
#[should_panic(expected = "missed")]
fn routers_at_twice_their_capacity_do_so_too() {
    assert_reaches_its_targets(Workload::SlowRouters);
}

#[test]
#[ignore = "slow"]
#[should_panic(expected = "missed")]
fn overfull_lines_do_so_too() {
    assert_reaches_its_targets(Workload::OverloadCut);
}
