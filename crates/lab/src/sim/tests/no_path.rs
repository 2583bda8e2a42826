//! "No path" is final, so it must be true.

use tessa_endpoint::directory::NoPaths;
use tessa_store::Shelf;

use super::*;
use crate::sim::Fault;

impl Script {
    fn each_replica(&mut self, member: &str, fault: fn(NodeId) -> Fault) -> Vec<Fault> {
        let faults = Vec::from_iter(self.world.replicas_of(ia(member)).map(fault));
        faults.iter().for_each(|&fault| self.world.begin(fault));
        faults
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
        let refusals = script.refusals_in(Duration::from_secs(3));
        assert!(script.paths(from, route) > 0 && refusals.is_empty(), "{from}: {refusals:?}");
    }
}

#[test]
fn one_cores_word_is_not_final_while_the_other_cannot_be_asked() {
    let mut script = Script::new();
    script.run_ms(60_000);
    script.each_replica(A, Fault::Withhold);
    script.each_replica(B, Fault::Pause);
    let route = script.want(X, E);
    for _ in 0..100 {
        let told = script.refusals_in(Duration::from_millis(100)).remove(&route);
        assert!(told.as_ref().is_none_or(NoPaths::is_transient), "{told:?}");
    }
}

#[test]
fn a_new_sender_has_a_path_soon_after_its_peers_only_link_is_back() {
    for (from, to) in [(D, Y), (Y, D)] {
        let mut script = Script::new();
        for cut_ms in [2_500, 2_800, 3_100, 3_400, 2_200] {
            let cut = Fault::Cut(script.slot(D, 1));
            script.world.begin(cut);
            script.run_ms(cut_ms);
            script.world.end(cut);
            let route = script.want(from, to);
            script.run_ms(1_900);
            let (directory, _) = script.world.directory(script.host(from));
            let (paths, link) = (directory.paths(route), [(ia(D), 1), (ia(C), 2)]);
            assert!(!paths.is_empty(), "from {from} after {cut_ms} ms");
            assert!(link.iter().all(|&(isd_as, id)| !directory.is_down(isd_as, id)));
            directory.release(route);
        }
    }
}
