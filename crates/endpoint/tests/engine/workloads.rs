//! The workloads reach their targets, on real routers. The `trials` example plays more seeds.
//!
//! One that should panic is a target that the sender still misses.

use tessa_endpoint::sim::Figure::{self, *};
use tessa_endpoint::sim::{Fleet, Setting, Workload};

#[track_caller]
fn assert_reaches_its_targets(workload: Workload) {
    assert_seed_reaches_its_targets(workload, 1);
}

#[track_caller]
fn assert_seed_reaches_its_targets(workload: Workload, seed: u64) {
    let figures = workload.play(Setting::default(), seed).unwrap();
    assert_eq!(figures.misses(&workload.targets()), [], "missed, by {}", figures.slowest);
}

/// For a workload that still misses targets. `known` has each of those, with the worst that is put up with.
/// Every seed must keep to these and reach all other targets, before the expected panic.
#[track_caller]
fn assert_reaches_even(workload: Workload, seeds: &[u64], known: &[(Figure, f64)]) {
    let mut limits = workload.targets();
    limits.retain(|(figure, _)| known.iter().all(|it| it.0 != *figure));
    limits.extend(known);
    let mut misses = Vec::new();
    for &seed in seeds {
        let figures = workload.play(Setting::default(), seed).unwrap();
        assert_eq!(figures.misses(&limits), [], "seed {seed} got worse, by {}", figures.slowest);
        misses.extend(figures.misses(&workload.targets()));
    }
    assert_eq!(misses, [], "only the known misses");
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
#[should_panic(expected = "only the known misses")]
fn no_flow_is_late_to_leave_a_hostile_trunk() {
    assert_reaches_even(Workload::HostileLinks, &[6, 7, 11], &[(LeftMs, 4500.0)]);
}

#[test]
fn a_liar_holds_no_flow_on_its_links_and_has_nothing_refused() {
    assert_reaches_its_targets(Workload::Liar);
}

/// HF-1.
#[test]
fn a_heavy_flow_has_nothing_refused_while_a_dead_path_holds_thousands_of_its_packets() {
    assert_reaches_its_targets(Workload::HeavyFlow);
}

#[test]
fn large_messages_fill_a_long_line_and_payments_pass_them() {
    assert_reaches_its_targets(Workload::LongLine);
}

#[test]
#[should_panic(expected = "only the known misses")]
fn a_cut_at_the_peak_delays_no_message_by_300_ms() {
    assert_reaches_even(Workload::PeakCut, &[1], &[(WorstMs, 400.0)]);
}

#[test]
fn two_spares_share_the_load_of_a_trunk() {
    assert_reaches_its_targets(Workload::Spares);
}

#[test]
fn a_cut_among_machines_with_busy_lines_adds_little_traffic() {
    assert_reaches_its_targets(Workload::Fleet(Fleet::Sound));
}

#[test]
fn one_stall_of_one_host_harms_no_bystander_and_adds_little_traffic() {
    assert_reaches_its_targets(Workload::Fleet(Fleet::OneStall));
}

/// Its own flows take seconds to send what has waited, which is the known miss.
#[test]
#[should_panic(expected = "only the known misses")]
fn a_host_that_wakes_after_seconds_harms_no_bystander() {
    assert_reaches_even(Workload::Fleet(Fleet::HungHost), &[1], &[(NormalMs, 3000.0)]);
}

/// The surge itself is a tenth of the bytes. Flows that flee from its queues add a third, and keep them full.
#[test]
fn queues_that_a_surge_has_built_keep_few_flows_on_longer_paths() {
    let figures = Workload::Fleet(Fleet::Surge).play(Setting::default(), 1).unwrap();
    assert_eq!(figures.misses(&[(ExtraBytes, 27.0), (Refused, 500.0), (Unknown, 0.0)]), []);
}

/// SM-2.
#[test]
#[should_panic(expected = "only the known misses")]
fn a_machine_behind_a_slow_line_fills_it_and_harms_no_other_flow() {
    let known = [(ExtraBytes, 25.0), (NormalMs, 3000.0), (EndShare, 30.0)];
    assert_reaches_even(Workload::Fleet(Fleet::SlowLine), &[1], &known);
}

#[test]
fn flows_leave_a_router_that_gets_a_third_of_its_processor_time() {
    assert_reaches_its_targets(Workload::Fleet(Fleet::StarvedRouter));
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
#[should_panic(expected = "only the known misses")]
fn a_stampede_after_a_cut_sets_off_no_storm() {
    assert_reaches_even(Workload::Stampede, &[1], &[(WorstMs, 1000.0), (Refused, 2000.0)]);
}

#[test]
#[ignore = "slow"]
fn a_machine_at_twice_its_capacity_stays_full_and_leaves_nothing_unknown() {
    assert_reaches_its_targets(Workload::TwiceCapacity);
}

#[test]
#[ignore = "slow"]
#[should_panic(expected = "only the known misses")]
fn routers_at_twice_their_capacity_do_so_too() {
    assert_reaches_even(Workload::SlowRouters, &[1], &[(NormalMs, 3000.0)]);
}

#[test]
#[ignore = "slow"]
#[should_panic(expected = "only the known misses")]
fn overfull_lines_do_so_too() {
    assert_reaches_even(Workload::OverloadCut, &[1], &[(Goodput, 85.0), (NormalMs, 5700.0)]);
}
