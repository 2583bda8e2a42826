//! "No path" is final, so it must be true.

use tessa_endpoint::directory::{NoPaths, RouteId};
use tessa_path::Policy;
use tessa_store::Shelf;

use super::*;
use crate::sim::{DiskAfter, Fault};

impl Script {
    pub(super) fn each_replica(&mut self, member: &str, fault: fn(NodeId) -> Fault) -> Vec<Fault> {
        let faults = Vec::from_iter(self.world.replicas_of(ia(member)).map(fault));
        faults.iter().for_each(|&fault| self.world.begin(fault));
        faults
    }

    pub(super) fn assert_nothing_is_final(&mut self, route: RouteId, tenths_of_a_second: u32) {
        for _ in 0..tenths_of_a_second {
            let told = self.refusals_in(Duration::from_millis(100)).remove(&route);
            assert!(told.as_ref().is_none_or(NoPaths::is_transient), "{told:?}");
        }
    }

    pub(super) fn want_without(&mut self, from: &str, to: &str, forbidden: &str) -> RouteId {
        let policy = Policy::new(&[&format!("- {forbidden}"), "+"], None).unwrap();
        let (directory, now) = self.world.directory(self.host(from));
        directory.want(ia(to), &policy, now)
    }

    /// The checker judges what a sender and both kinds of lookup are told.
    fn ask_in_every_way(&mut self, from: &str, to: &str) {
        let host = self.host(from);
        self.checker.find(&mut self.world, host, ia(to));
        self.checker.look_up_cached(&mut self.world, host, ia(to));
        self.ask(from, None, to);
        self.run_ms(4_000);
    }
}

#[test]
fn a_core_whose_last_segment_has_been_dropped_is_not_taken_for_unreachable() {
    let mut script = Script::cold(15);
    script.run_ms(61_000);
    let pauses = script.each_replica(B, Fault::Pause);
    let is_known = |script: &Script, replica| {
        let store = script.world.replica(script.replica(X, replica)).unwrap().store();
        store.starting_at(Shelf::Core, ia(B)).next().is_some()
    };
    while (0..3).any(|replica| is_known(&script, replica)) {
        script.run_ms(1_000);
    }
    script.ask_in_every_way(X, B);
    assert!(script.answers().iter().all(|answer| !is_complete(answer)));

    pauses.into_iter().for_each(|pause| script.world.end(pause));
    let route = script.want(X, B);
    script.run_ms(6_000);
    assert!(script.paths(X, route) > 0);
}

#[test]
fn one_cores_word_that_there_is_nothing_is_not_believed() {
    // X asks A, which is nearer, and Y asks through X. E is B's child too.
    for from in [X, Y] {
        let mut script = Script::new();
        script.run_ms(60_000);
        script.each_replica(A, Fault::Withhold);
        let route = script.want(from, E);
        script.assert_nothing_is_final(route, 30);
        assert!(script.paths(from, route) > 0, "{from}");
    }
}

#[test]
fn one_cores_word_is_not_final_while_the_other_cannot_be_asked() {
    let mut script = Script::new();
    script.run_ms(60_000);
    script.each_replica(A, Fault::Withhold);
    script.each_replica(B, Fault::Pause);
    let route = script.want(X, E);
    script.assert_nothing_is_final(route, 100);
}

#[test]
fn one_cores_useless_segments_do_not_make_a_refusal_final() {
    for from in [X, Y] {
        let mut script = Script::new();
        script.world.begin(Fault::Cut(script.slot(E, 3)));
        script.run_ms(60_000);
        script.each_replica(A, Fault::KeepToOwn);
        let route = script.want_without(from, E, A);
        script.assert_nothing_is_final(route, 30);
        assert!(script.paths(from, route) > 0, "{from}");
    }
}

#[test]
fn a_cached_set_makes_no_refusal_final() {
    let mut script = Script::cold(21_600);
    let direct = Fault::Cut(script.slot(B, 3));
    [direct, Fault::Cut(script.slot(E, 3))].into_iter().for_each(|cut| script.world.begin(cut));
    script.run_ms(70_000);
    let route = script.want_without(Y, E, C);
    let refusals = script.refusals_in(Duration::from_secs(3));
    assert!(matches!(refusals[&route], NoPaths::AllowedAreDown(_)), "{refusals:?}");
    script.world.directory(script.host(Y)).0.release(route);
    script.run_ms(10_000);
    script.world.end(direct);
    script.run_ms(10_000);
    let route = script.want_without(Y, E, C);
    script.assert_nothing_is_final(route, 30);
    assert!(script.paths(Y, route) > 0);
}

/// The core A has the children B and C, which peer.
const PEERS: [(&str, IfId, &str, IfId, &str); 3] =
    [(A, 1, B, 1, "CHILD"), (A, 2, C, 1, "CHILD"), (B, 2, C, 2, "PEER")];

/// CO-6. C loses its parent. B is its peer, and D is its child and the core's. E has only the core.
#[test]
fn a_member_without_a_way_to_a_core_is_absent_only_for_those_with_no_way_to_it() {
    let more =
        [(C, 3, D, 1), (A, 3, D, 2), (A, 4, E, 1)].map(|it| (it.0, it.1, it.2, it.3, "CHILD"));
    let mut script = Script::small(&[A], &[&PEERS[..], &more].concat());
    script.world.begin(Fault::Cut(script.slot(A, 2)));
    script.run_ms(70_000);
    let told = |script: &mut Script, from| {
        let route = script.want(from, C);
        let told = script.refusals_in(Duration::from_secs(10)).remove(&route);
        let paths = script.paths(from, route);
        script.world.directory(script.host(from)).0.release(route);
        (paths, told.filter(|it| !it.is_transient()))
    };
    let absent = || (0, Some(NoPaths::NoneExists(ia(C))));
    assert_eq!([B, D, E].map(|from| told(&mut script, from)), [(1, None), (1, None), absent()]);
    script.world.begin(Fault::Cut(script.slot(B, 2)));
    script.run_ms(12_000);
    assert_eq!(told(&mut script, B), absent());
}

/// What is left of CO-6. D is the child of B, whose peer C loses its parent.
#[test]
#[should_panic(expected = "it cannot pay")]
fn known_issue_a_new_route_reaches_a_member_without_a_core_that_is_no_neighbour() {
    let mut script = Script::small(&[A], &[&PEERS[..], &[(B, 3, D, 1, "CHILD")]].concat());
    script.world.begin(Fault::Cut(script.slot(A, 2)));
    script.run_ms(70_000);
    let route = script.want(D, C);
    script.assert_nothing_is_final(route, 100);
    assert!(script.paths(D, route) > 0, "it cannot pay");
}

#[test]
fn a_route_that_was_made_while_a_peering_link_was_down_takes_it_up() {
    let mut script = Script::small(&[A], &PEERS);
    let cut = Fault::Cut(script.slot(B, 2));
    script.world.begin(cut);
    script.run_ms(60_000);
    let route = script.want(B, C);
    script.run_ms(120_000);
    assert_eq!(script.paths(B, route), 1);
    script.world.end(cut);
    script.run_ms(33_000);
    assert_eq!(script.paths(B, route), 2);
}

#[test]
fn a_peering_link_that_only_a_silent_member_lists_as_down_makes_no_refusal_final() {
    let mut script = Script::small(&[A], &PEERS);
    let cut = Fault::Cut(script.slot(B, 2));
    script.world.begin(cut);
    script.run_ms(70_000);
    let route = script.want_without(B, C, A);
    assert!(matches!(
        script.refusals_in(Duration::from_secs(3))[&route],
        NoPaths::AllowedAreDown(_)
    ));
    script.each_replica(C, Fault::Pause);
    script.world.end(cut);
    let told = script.refusals_in(Duration::from_secs(15)).remove(&route);
    assert!(told.as_ref().is_some_and(NoPaths::is_transient), "{told:?}");
    script.assert_nothing_is_final(route, 100);
}

#[test]
fn a_lone_replica_does_not_vouch_for_a_down_that_it_cannot_take_back() {
    let mut script = Script::new();
    script.run_ms(60_000);
    let (away, cut) = (Fault::Isolate(script.replica(C, 2)), Fault::Cut(script.slot(C, 2)));
    script.world.begin(away);
    script.run_ms(8_000);
    script.world.begin(cut);
    script.run_ms(5_000);
    for replica in [0, 1] {
        script.world.begin(Fault::Kill(script.replica(C, replica), DiskAfter::Kept));
    }
    script.world.end(cut);
    script.run_ms(3_000);
    script.world.end(away);
    script.run_ms(40_000);
    let route = script.want(A, D);
    script.assert_nothing_is_final(route, 50);
}

#[test]
fn no_refusal_is_final_while_a_member_on_the_way_has_no_replica_to_take_a_beacon() {
    let mut script = Script::cold(21_600);
    let direct = Fault::Cut(script.slot(B, 3));
    script.world.begin(direct);
    script.run_ms(70_000);
    let pauses = script.each_replica(E, Fault::Pause);
    script.world.end(direct);
    script.run_ms(20_000);
    let route = script.want_without(X, E, C);
    script.assert_nothing_is_final(route, 100);
    pauses.into_iter().for_each(|pause| script.world.end(pause));
    script.run_ms(10_000);
    assert!(script.paths(X, route) > 0);
}
