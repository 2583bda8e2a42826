//! Machines that are stopped while their monotonic clocks stand still.

use tessa_control::Action;
use tessa_endpoint::directory::Lookup;
use tessa_path::testing::ia;
use tessa_proto::tessa::envelope::Body;
use tessa_proto::tessa::links::{ClockQuestion, LinksMessage, links_message::Kind};
use tessa_rpc::Peer;

use super::{A, B, C, D, E, Script, X, Y, crosses, is_complete};
use crate::sim::Fault;

impl Script {
    /// Ten lookups a second, which caches may answer.
    fn keep_asking(&mut self, from: &str, to: &str, tenths: u64) {
        for _ in 0..tenths {
            let host = self.host(from);
            self.checker.look_up_cached(&mut self.world, host, ia(to));
            self.run_ms(100);
        }
    }
}

/// Y's answers about E cross C#3. They rest on the reports that X passes on.
#[test]
fn a_core_passes_on_no_report_from_before_its_stop_as_a_young_one() {
    for tenths in 20..29 {
        let mut script = Script::new();
        script.keep_asking(Y, E, tenths);
        assert!(script.answers().iter().any(|answer| crosses(answer, C, 3)));
        let stops = [0, 1, 2].map(|replica| Fault::Stop(script.replica(X, replica)));
        // News of the cut is lost, or comes long after the first questions.
        let is_near = |&node: &usize| script.world.isd_as(node).isd() == ia(X).isd();
        let (near, away): (Vec<_>, Vec<_>) = script.world.replicas().partition(is_near);
        let blocks =
            away.iter().flat_map(|&from| near.iter().map(move |&to| Fault::Block(from, to)));
        let cut_off = Vec::from_iter(blocks);
        stops.iter().chain(&cut_off).for_each(|&it| script.world.begin(it));
        script.world.begin(Fault::Cut(script.slot(C, 3)));
        script.run_ms(5_500);
        stops.into_iter().for_each(|stop| script.world.end(stop));
        script.hosts[script.world.blueprint.member_index(ia(Y))] = script.world.add_host(ia(Y));
        script.answers();
        script.keep_asking(Y, E, 20);
        cut_off.into_iter().for_each(|it| script.world.end(it));
        script.keep_asking(Y, E, 100);
        let answers = script.answers();
        assert!(answers.iter().all(|it| !crosses(it, C, 3)), "after {tenths}");
        assert!(answers.last().is_some_and(is_complete), "after {tenths}");
    }
}

/// They lag by its length, so the sibling would take its own clock for wrong, and refuse lookups.
#[test]
fn no_sibling_is_given_readings_of_the_neighbours_clocks_from_before_a_stop() {
    let mut script = Script::new();
    let speaker = script.replica(C, 0);
    let readings = |script: &mut Script| {
        let kind = Some(Kind::ClockQuestion(ClockQuestion::default()));
        let now = script.world.now(speaker);
        let replica = script.world.replica_mut(speaker).unwrap();
        replica.on_message(Peer::Sibling(2), Body::Links(LinksMessage { kind }), now);
        std::iter::from_fn(|| replica.next_action()).find_map(|action| match action {
            Action::Send(_, Body::Links(LinksMessage { kind: Some(Kind::ClockAnswer(it)) })) => {
                Some(it.neighbours.len())
            }
            _ => None,
        })
    };
    assert_eq!(readings(&mut script), Some(3));
    script.world.begin(Fault::Stop(speaker));
    script.run_ms(1_000);
    script.world.end(Fault::Stop(speaker));
    assert_eq!(readings(&mut script), Some(0));
    script.run_ms(500);
    assert_eq!(readings(&mut script), Some(3));
}

/// Nothing tells such a step from a stop, so it must cost little.
#[test]
fn a_clock_that_is_set_forward_revokes_no_link_and_leaves_answers_whole() {
    for member in [B, C, D] {
        let mut script = Script::new();
        script.keep_asking(D, E, 20);
        for millis in [60, 400, 1_400] {
            for replica in 0..3 {
                script.world.begin(Fault::Skew(script.replica(member, replica), millis));
            }
            script.keep_asking(D, E, 20);
        }
        script.run_ms(500);
        let answers = script.answers();
        assert!(answers.len() == 80 && answers.iter().all(is_complete), "{member}");
        assert_eq!(script.world.metric_sum("tessa_link_states_signed_total"), 0.0);
    }
}

/// Whatever its clocks say, a replica has asked a majority since the question came, or says that it could not.
#[test]
fn after_a_stop_that_both_clocks_hide_no_whole_answer_lacks_a_saved_segment() {
    let ask_often = |script: &mut Script, tenths| {
        for _ in 0..tenths {
            let (host, lookup) =
                (script.host(E), Lookup { dst: ia(A), replica: Some(2), ..Lookup::default() });
            script.checker.ask(&mut script.world, host, lookup);
            script.run_ms(100);
        }
        script.answers()
    };
    for tenths in (30..48).step_by(3) {
        let mut script = Script::cold(21_600);
        let cut = Fault::Cut(script.slot(B, 3));
        script.world.begin(cut);
        script.run_ms(10_000);
        assert!(ask_often(&mut script, tenths).last().is_some_and(is_complete));

        let replica = script.replica(E, 2);
        script.world.end(cut);
        script.world.begin(Fault::Stop(replica));
        script.world.begin(Fault::Isolate(replica));
        script.run_ms(9_000);
        assert!(script.look_up(E, Some(0), A).is_some_and(|it| crosses(&it, B, 3)));
        // Its kernel was stopped too, and has given up no connection.
        script.world.nodes[replica].backlog = Some(Vec::new());
        script.world.begin(Fault::Skew(replica, -11_000));
        script.world.end(Fault::Stop(replica));
        script.hosts[script.world.blueprint.member_index(ia(E))] = script.world.add_host(ia(E));
        let answers = ask_often(&mut script, 20);
        assert!(answers.iter().any(|it| it.segments().next().is_some()), "after {tenths}");
        assert!(answers.iter().all(|it| !is_complete(it) || crosses(it, B, 3)), "after {tenths}");
    }
}
