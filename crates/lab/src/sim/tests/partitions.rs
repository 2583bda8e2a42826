//! Cores, or a core's replicas, that have lost each other hide nothing that can still be reached.

use super::*;
use crate::sim::{DiskAfter, Fault};

/// A third core.
const K: &str = "1-ff00:0:f";

impl Script {
    /// Whether a lookup, retried as told, gives a segment over this link within 5 s.
    fn finds(&mut self, from: &str, to: &str, (member, interface): (&str, IfId)) -> bool {
        self.answers();
        (0..10).any(|_| {
            let host = self.host(from);
            self.checker.look_up_cached(&mut self.world, host, ia(to));
            self.run_ms(500);
            self.answers().iter().any(|answer| crosses(answer, member, interface))
        })
    }
}

#[test]
fn a_member_whose_nearest_core_is_isolated_finds_what_is_below_its_other_one() {
    let links =
        [(A, 1, C, 1, "CHILD"), (A, 2, B, 1, "CORE"), (B, 2, C, 2, "CHILD"), (B, 3, D, 1, "CHILD")];
    for also_below_a in [false, true] {
        let extra = also_below_a.then_some((A, 3, D, 2, "CHILD"));
        let mut script = Script::small(&[A, B], &Vec::from_iter(links.into_iter().chain(extra)));
        script.world.begin(Fault::Cut(script.slot(A, 2)));
        script.run_ms(7_000);
        assert!(script.finds(C, D, (B, 3)), "{also_below_a}");
        let route = script.want_without(C, D, A);
        script.run_ms(3_000);
        assert_eq!(script.paths(C, route), 1);
    }
}

#[test]
fn every_replica_of_a_core_asks_both_sides_of_a_parted_domain() {
    let mut script = Script::new();
    script.world.begin(Fault::Cut(script.slot(A, 1)));
    script.run_ms(7_000);
    for replica in 0..3 {
        script.look_up(X, Some(replica), E);
        let answer = script.look_up(X, Some(replica), E).unwrap();
        assert!(crosses(&answer, B, 3) && crosses(&answer, C, 3), "{replica}");
    }
}

#[test]
fn a_core_that_has_lost_another_takes_no_member_for_unknown() {
    let mut script = Script::new();
    script.run_ms(60_000);
    script.world.begin(Fault::Cut(script.slot(A, 1)));
    script.run_ms(10_000);
    let route = script.want(D, "1-ff00:0:99");
    assert!(script.refusals_in(Duration::from_secs(10))[&route].is_transient());
}

#[test]
fn lookups_leave_a_replica_that_has_lost_its_siblings() {
    for lone in 0..3 {
        let links = [(A, 1, C, 1, "CHILD"), (A, 2, B, 1, "CORE"), (B, 2, D, 1, "CHILD")];
        let mut script = Script::small(&[A, B], &links);
        assert!(script.finds(C, B, (A, 2)));
        script.part(B, lone);
        script.run_ms(7_000);
        assert!(script.finds(C, D, (B, 2)), "{lone}");
    }
}

#[test]
fn a_gatherer_without_a_majority_is_done_without() {
    let cores = [(A, 1, B, 1, "CORE"), (B, 2, K, 1, "CORE"), (K, 2, A, 2, "CORE")];
    let members = [(A, 3, C, 1, "CHILD"), (K, 3, D, 1, "CHILD")];
    let mut script = Script::small(&[A, B, K], &[&cores[..], &members].concat());
    for replica in [1, 2] {
        script.world.begin(Fault::Kill(script.replica(B, replica), DiskAfter::Kept));
    }
    script.run_ms(7_000);
    // B gathers for D.
    let route = script.want(C, D);
    script.run_ms(5_000);
    assert!(script.paths(C, route) > 0);
}

#[test]
fn reports_go_round_a_cut_between_two_replicas_of_a_core() {
    for (cut, called) in [([0, 2], [2, 2]), ([0, 1], [0, 1])] {
        let links = [(A, 1, C, 1, "CHILD"), (A, 2, E, 1, "CHILD"), (E, 2, D, 1, "CHILD")];
        let mut script = Script::small(&[A], &links);
        // Has the members call those replicas.
        for (member, called) in [(C, called[0]), (E, called[1]), (D, called[1])] {
            for from in script.world.replicas_of(ia(member)) {
                for other in (0..3).filter(|&it| it != called) {
                    script.world.begin(Fault::Block(from, script.replica(A, other)));
                }
            }
        }
        let [one, other] = cut.map(|replica| script.replica(A, replica));
        script.world.begin(Fault::Block(one, other));
        script.world.begin(Fault::Block(other, one));
        script.run_ms(15_000);
        assert!(script.finds(C, D, (E, 2)), "{cut:?}");
    }
}

#[test]
fn a_core_that_has_lost_those_to_which_a_member_reports_gets_reports_too() {
    let cores = [(A, 1, B, 1, "CORE"), (B, 2, K, 1, "CORE")];
    let carrier = [(A, 2, E, 1, "CHILD"), (B, 3, E, 2, "CHILD"), (K, 2, E, 3, "CHILD")];
    // D is nearer to A and B too, since all of its ways lead through E.
    let links = [&cores[..], &carrier, &[(E, 4, D, 1, "CHILD"), (K, 3, C, 1, "CHILD")]].concat();
    for restarts in [false, true] {
        let mut script = Script::small(&[A, B, K], &links);
        script.run_ms(20_000);
        script.world.begin(Fault::Cut(script.slot(B, 2)));
        script.run_ms(5_000);
        for member in [E, D].into_iter().filter(|_| restarts) {
            let kills = script.each_replica(member, |it| Fault::Kill(it, DiskAfter::Kept));
            kills.into_iter().for_each(|kill| script.world.end(kill));
            script.run_ms(5_000);
        }
        let route = script.want(C, D);
        script.run_ms(3_000);
        assert!(script.paths(C, route) > 0, "{restarts}");
    }
}

#[test]
fn a_silent_core_that_has_lost_the_other_stops_no_path_that_needs_no_core_segment() {
    let below = |member, id| [(A, id, member, 1, "CHILD"), (B, id, member, 2, "CHILD")];
    let links = [&[(A, 1, B, 1, "CORE")], &below(C, 2)[..], &below(D, 3)].concat();
    for silent in [A, B] {
        let mut script = Script::small(&[A, B], &links);
        script.each_replica(silent, |it| Fault::Kill(it, DiskAfter::Kept));
        script.world.begin(Fault::Cut(script.slot(A, 1)));
        script.run_ms(10_000);
        let route = script.want(C, D);
        script.run_ms(5_000);
        assert!(script.paths(C, route) > 0, "{silent}");
    }
}

#[test]
fn a_starved_server_asks_both_sides_of_a_parted_domain() {
    let links = [
        (A, 1, C, 1, "CHILD"),
        (A, 2, B, 1, "CORE"),
        (B, 2, C, 2, "CHILD"),
        (B, 3, D, 1, "CHILD"),
        (A, 3, D, 2, "CHILD"),
        (A, 4, X, 1, "CORE"),
        (B, 4, X, 2, "CORE"),
    ];
    for asker in [C, X] {
        let mut script = Script::small(&[A, B, X], &links);
        let stall = |script: &mut Script, to| {
            let pauses = script.each_replica(asker, Fault::Pause);
            script.run_ms(200);
            pauses.into_iter().for_each(|pause| script.world.end(pause));
            script.ask(asker, None, to);
            script.run_ms(100);
        };
        // No core is to have the other's part in its cache.
        (0..20).for_each(|_| stall(&mut script, A));
        script.world.begin(Fault::Cut(script.slot(A, 2)));
        (0..25).for_each(|_| stall(&mut script, A));
        script.answers();
        (0..12).for_each(|_| stall(&mut script, D));
        let has_both = |answer: &Attempt| crosses(answer, A, 3) && crosses(answer, B, 3);
        assert!(script.answers().iter().any(has_both), "{asker}");
    }
}

#[test]
fn a_new_host_leaves_a_replica_that_has_long_lost_its_siblings_at_once() {
    for lone in [1, 2] {
        let mut script = Script::new();
        script.part(D, lone);
        script.run_ms(15_000);
        let member = script.world.blueprint.member_index(ia(D));
        // Each starts at either standby.
        for _ in 0..8 {
            script.hosts[member] = script.world.add_host(ia(D));
            let route = script.want(D, E);
            script.run_ms(1_000);
            assert!(script.paths(D, route) > 0, "{lone}");
        }
    }
}

#[test]
fn a_core_that_was_down_a_moment_ago_is_asked_once_the_nearer_ones_are_cut_from_the_destination() {
    let cores = [(K, 1, B, 1), (B, 2, A, 1), (A, 2, X, 1)];
    let members = [(B, 3, C, 1), (K, 2, C, 2), (X, 2, Y, 1), (A, 3, E, 1), (E, 2, C, 3)];
    let links = [cores.map(|it| (it, "CORE")).to_vec(), members.map(|it| (it, "CHILD")).to_vec()];
    let links =
        Vec::from_iter(links.concat().into_iter().map(|((a, i, b, j), to)| (a, i, b, j, to)));
    let mut script = Script::small(&[A, B, K, X], &links);
    let kills = script.each_replica(A, |it| Fault::Kill(it, DiskAfter::Kept));
    (0..3).for_each(|replica| script.ask(C, Some(replica), Y));
    script.run_ms(6_000);
    kills.into_iter().for_each(|kill| script.world.end(kill));
    script.run_ms(4_000);
    script.world.begin(Fault::Cut(script.slot(A, 1)));
    script.run_ms(8_000);
    let route = script.want(C, Y);
    script.run_ms(4_000);
    assert!(script.paths(C, route) > 0);
}

/// STO-36. Real connections stay open for a minute after their far end has died.
#[test]
fn a_member_reports_to_a_third_core_while_two_that_it_is_connected_to_leave_calls_unanswered() {
    let cores = [(A, 1, B, 1, "CORE"), (B, 2, K, 1, "CORE")];
    let below = [(A, 2, E, 1, "CHILD"), (B, 3, E, 2, "CHILD"), (K, 2, E, 3, "CHILD")];
    let mut script = Script::small(&[A, B, K], &[&cores[..], &below].concat());
    // K's speaker has its own report, and with no lookups gets only those that are sent to it.
    let reports_at_k = |script: &mut Script| {
        let snapshots = script.world.replicas_of(ia(K)).filter_map(|it| script.world.snapshot(it));
        let texts = snapshots.map(|it| it.metrics_text());
        texts.map(|it| tessa_ops::metric_sum(&it, "tessa_fresh_members")).sum::<f64>()
    };
    script.run_ms(20_000);
    assert_eq!(reports_at_k(&mut script), 1.0);
    let speaker = script.replica(E, 0);
    for _ in 0..4 {
        let now = script.world.now(speaker);
        let replica = script.world.replica_mut(speaker).unwrap();
        [A, B].into_iter().for_each(|core| replica.on_unanswered(ia(core), now));
        script.run_ms(1_000);
    }
    assert_eq!(reports_at_k(&mut script), 2.0);
}
