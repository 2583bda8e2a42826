//! Lookups through every cache level, while destinations and servers come and go.

use std::collections::BTreeMap;

use tessa_endpoint::directory::{Event, Lookup, NoPaths, RouteId};
use tessa_path::{Policy, Segment, Verified};

use super::*;
use crate::sim::{DiskAfter, Fault, Observation};

impl Script {
    pub(super) fn want(&mut self, from: &str, to: &str) -> RouteId {
        let (directory, now) = self.world.directory(self.host(from));
        directory.want(ia(to), &Policy::default(), now)
    }

    pub(super) fn paths(&mut self, from: &str, route: RouteId) -> usize {
        self.world.directory(self.host(from)).0.paths(route).len()
    }

    /// Runs unchecked, and returns why each route that was told so last had no path.
    pub(super) fn refusals_in(&mut self, duration: Duration) -> BTreeMap<RouteId, NoPaths> {
        let (until, mut reasons) = (self.world.elapsed() + duration, BTreeMap::new());
        while let Some(observation) = self.world.next_observation(until) {
            if let Observation::Directory(_, Event::NoPaths { route, why }) = observation {
                reasons.insert(route, why);
            }
        }
        reasons
    }

    fn questions_between_members(&mut self) -> f64 {
        self.world.metric_sum("tessa_lookup_questions_sent_total")
    }
}

#[test]
fn lookups_for_a_detached_member_are_merged_and_it_is_found_as_soon_as_it_returns() {
    let mut script = Script::new();
    let cuts = [Fault::Cut(script.slot(Y, 1)), Fault::Cut(script.slot(Y, 2))];
    cuts.iter().for_each(|&cut| script.world.begin(cut));
    script.run_ms(4_000);
    let route = script.want(D, Y);
    for _ in 0..8 {
        (0..1_000).for_each(|_| script.ask(D, None, Y));
        script.run_ms(500);
    }
    assert!(script.look_up(D, None, X).as_ref().is_some_and(is_complete));
    assert!(script.questions_between_members() < 80.0, "{}", script.questions_between_members());
    assert_eq!(script.paths(D, route), 0);
    let tries = script.world.directory(script.host(D)).0.stats();
    assert!(tries.route_lookups <= 6 && tries.uncached_lookups < 9_000, "{tries:?}");

    cuts.iter().for_each(|&cut| script.world.end(cut));
    script.run_ms(3_000);
    assert_eq!(script.paths(D, route), 2);
}

#[test]
fn a_restarted_replica_that_waits_for_its_cores_does_not_send_hosts_away() {
    let mut script = Script::new();
    script.world.replicas_of(ia(A)).for_each(|node| script.world.begin(Fault::Pause(node)));
    for node in script.world.replicas_of(ia(D)) {
        script.world.begin(Fault::Kill(node, DiskAfter::Kept));
        script.world.end(Fault::Kill(node, DiskAfter::Kept));
    }
    script.run_ms(200);
    script.ask(D, Some(1), Y);
    script.run_ms(1_250);
    let mut replies = |outcome| {
        script.world.metric_sum(&format!("tessa_lookup_replies_total{{outcome=\"{outcome}\"}}"))
    };
    assert!(replies("busy_fetching") > 0.0 && replies("busy_stale") == 0.0);
}

#[test]
fn a_slow_source_makes_the_answer_busy_and_never_empty() {
    let mut script = Script::new();
    let pauses: Vec<_> = script.world.replicas_of(ia(X)).map(Fault::Pause).collect();
    pauses.iter().for_each(|&pause| script.world.begin(pause));
    script.ask(D, None, Y);
    script.run_ms(4_000);
    assert_eq!(script.answers().len(), 0);
    assert!(script.world.metric_sum("tessa_lookup_replies_total{outcome=\"busy_fetching\"}") > 0.0);

    pauses.iter().for_each(|&pause| script.world.end(pause));
    script.run_ms(3_000);
    let [answer] = &script.answers()[..] else { panic!("the lookup was not answered once") };
    assert!(answer.segments().any(|segment| segment.last() == ia(Y)));
}

#[test]
fn busy_leaves_a_fifth_of_its_second_for_a_late_turn() {
    // Questions that come later fall between the ticks of the first.
    for later_ms in [0, 10, 50, 90] {
        let mut script = Script::cold(21_600);
        script.run_ms(15_000);
        script.world.replicas_of(ia(X)).for_each(|node| script.world.begin(Fault::Pause(node)));
        script.ask(D, Some(0), Y);
        script.run_ms(later_ms);
        let (directory, now) = script.world.directory(script.host(D));
        let id =
            directory.lookup(Lookup { dst: ia(Y), replica: Some(0), ..Lookup::default() }, now);
        let until = script.world.elapsed() + Duration::from_millis(805);
        let is_told = std::iter::from_fn(|| script.world.next_observation(until)).any(|seen| {
            matches!(seen, Observation::Directory(_, Event::Lookup(attempt))
                if attempt.id == id && matches!(attempt.outcome, Outcome::Busy { .. }))
        });
        assert!(is_told, "{later_ms} ms later");
    }
}

/// Segments under the old keys that cross the dead link are never replaced.
#[test]
fn a_dead_link_does_not_keep_routes_waiting_for_the_refill_after_new_keys() {
    let mut script = Script::new();
    script.want(D, Y);
    script.run_ms(2_000);
    script.world.begin(Fault::Cut(script.slot(B, 2)));
    script.run_ms(5_000);
    script.checker.rolled_over = true;
    script.world.roll_over(2, true);
    let mut lookups_after = |millis| {
        script.run_ms(millis);
        script.world.directory(script.host(D)).0.stats().route_lookups
    };
    let (settled, later) = (lookups_after(25_000), lookups_after(30_000));
    assert!(later - settled <= 2, "{settled}, then {later}");
}

/// Whether a replica that has this fault from 550 ms after a question has replied within the second.
/// Shortly before the question, it has waited for a processor for `warning_ms`.
fn replies_before_a_stall(fault: fn(NodeId) -> Fault, warning_ms: u64) -> bool {
    let mut script = Script::cold(21_600);
    script.run_ms(15_000);
    script.world.replicas_of(ia(X)).for_each(|node| script.world.begin(Fault::Pause(node)));
    let stall = fault(script.replica(D, 0));
    if warning_ms > 0 {
        script.world.begin(stall);
        script.world.run_for(Duration::from_millis(warning_ms));
        script.world.end(stall);
        script.world.run_for(Duration::from_millis(100));
    }
    let (directory, now) = script.world.directory(script.host(D));
    directory.lookup(Lookup { dst: ia(Y), replica: Some(0), ..Lookup::default() }, now);
    script.world.run_for(Duration::from_millis(550));
    script.world.begin(stall);
    script.world.run_for(Duration::from_millis(450));
    script.world.directory(script.host(D)).0.stats().uncached_lookups > 1
}

#[test]
fn a_replica_that_has_just_been_run_late_says_busy_early() {
    assert!(replies_before_a_stall(Fault::Pause, 500), "no reply in 1 s");
}

#[test]
fn a_replica_says_busy_in_time_although_its_worker_is_not_run_for_half_a_second() {
    assert!(replies_before_a_stall(Fault::Starve, 0), "no reply in 1 s");
}

#[test]
#[should_panic = "no reply in 1 s"]
fn known_issue_a_replica_says_busy_in_time_although_it_is_not_run_for_half_a_second() {
    assert!(replies_before_a_stall(Fault::Pause, 0), "no reply in 1 s");
}

/// The answer to a lookup at the first replica of `from`, which is not run for 150 ms in every 250.
fn answer_under_stalls(script: &mut Script, from: &str, lookup: Lookup) -> Option<Attempt> {
    let (stall, mut id) = (Fault::Pause(script.replica(from, 0)), None);
    (0..16).find_map(|round| {
        if round == 3 {
            let (directory, now) = script.world.directory(script.host(from));
            id = Some(directory.lookup(Lookup { replica: Some(0), ..lookup }, now));
        }
        script.world.begin(stall);
        script.world.run_for(Duration::from_millis(150));
        script.world.end(stall);
        let until = script.world.elapsed() + Duration::from_millis(100);
        std::iter::from_fn(|| script.world.next_observation(until)).find_map(|seen| match seen {
            Observation::Directory(_, Event::Lookup(it)) if Some(it.id) == id && it.last => {
                Some(it)
            }
            _ => None,
        })
    })
}

#[test]
fn a_replica_that_keeps_stalling_still_answers_in_part() {
    let mut script = Script::new();
    // B still takes calls and reports its links, but cannot vouch for its shelves.
    (1..3).for_each(|at| script.world.begin(Fault::Pause(script.replica(B, at))));
    script.world.run_for(Duration::from_secs(3));
    let answer = answer_under_stalls(&mut script, A, Lookup { dst: ia(E), ..Lookup::default() });
    let answer = answer.expect("an answer");
    assert!(!is_complete(&answer) && answer.segments().any(|it| it.last() == ia(E)));
}

#[test]
fn a_replica_that_keeps_stalling_still_does_without_a_core_that_only_says_busy() {
    let mut script = Script::new();
    script.each_replica(B, Fault::Starve);
    let answer = answer_under_stalls(&mut script, A, Lookup { dst: ia(E), ..Lookup::default() });
    let answer = answer.expect("an answer");
    assert!(!is_complete(&answer) && answer.segments().any(|it| it.last() == ia(E)));
    let tries = script.world.directory(script.host(A)).0.stats().uncached_lookups;
    assert!(tries > 1, "the first try was answered, so no retry is tested");
}

#[test]
fn a_replica_that_keeps_stalling_still_gives_fresh_answers_from_afar() {
    let far = TOPOLOGY.replace("latency_ms: 80", "latency_ms: 255");
    let far = far.replace("latency_ms: 90", "latency_ms: 260");
    for wide in [false, true] {
        let mut script = Script::of(&far, 21_600);
        script.run_ms(15_000);
        // The connections are made, and both cores have their reports.
        script.ask(A, Some(0), Y);
        script.run_ms(3_000);
        script.ask(X, None, Y);
        let lookup = Lookup { dst: ia(Y), fresh: true, wide, replica: None };
        let answer = answer_under_stalls(&mut script, A, lookup);
        assert!(answer.as_ref().is_some_and(is_complete), "{wide}");
    }
}

#[test]
fn an_answer_that_is_still_being_verified_makes_no_set_partial() {
    let mut script = Script::new();
    for _ in 0..10 {
        script.ask(A, Some(0), D);
        script.run_ms(200);
    }
    let pauses = script.each_replica(B, Fault::Pause);
    let (directory, now) = script.world.directory(script.host(A));
    let id =
        directory.lookup(Lookup { dst: ia(E), wide: true, replica: Some(0), fresh: true }, now);
    // B's answer comes in time, but while the replica is not run.
    script.world.run_for(Duration::from_millis(550));
    pauses.into_iter().for_each(|pause| script.world.end(pause));
    let stall = Fault::Pause(script.replica(A, 0));
    script.world.begin(stall);
    script.world.run_for(Duration::from_millis(160));
    script.world.end(stall);
    let until = script.world.elapsed() + Duration::from_secs(2);
    let answer =
        std::iter::from_fn(|| script.world.next_observation(until)).find_map(|seen| match seen {
            Observation::Directory(_, Event::Lookup(it)) if it.id == id && it.last => Some(it),
            _ => None,
        });
    assert!(answer.as_ref().is_some_and(is_complete), "the answer is partial");
}

#[test]
fn a_wide_lookup_does_not_wait_for_a_core_that_was_just_cut_off() {
    let mut script = Script::new();
    // X asks A, which is nearer than B.
    script.ask(Y, Some(1), E);
    script.run_ms(1_000);
    script.world.begin(Fault::Pause(script.replica(A, 0)));
    script.world.begin(Fault::Pause(script.replica(A, 1)));
    script.world.begin(Fault::Pause(script.replica(A, 2)));
    let host = script.host(Y);
    let (directory, now) = script.world.directory(host);
    directory.lookup(Lookup { dst: ia(E), wide: true, replica: Some(1), fresh: true }, now);
    let until = script.world.elapsed() + Duration::from_millis(1_800);
    let mut observed = std::iter::from_fn(|| script.world.next_observation(until));
    assert!(observed.any(|seen| matches!(
        seen,
        Observation::Directory(_, Event::Lookup(attempt))
            if attempt.segments().any(|segment| segment.last() == ia(E))
    )));
}

#[test]
fn a_sender_finds_a_segment_registered_after_its_lookup_without_waiting_for_a_cache() {
    let mut script = Script::cold(21_600);
    let second = Fault::Cut(script.slot(B, 2));
    script.world.begin(second);
    script.run_ms(8_000);
    let route = script.want(D, Y);
    script.run_ms(40_000);
    assert_eq!(script.paths(D, route), 1);

    script.world.end(second);
    script.run_ms(5_000);
    assert_eq!(script.paths(D, route), 1);
    script.world.begin(Fault::Cut(script.slot(A, 2)));
    let (directory, now) = script.world.directory(script.host(D));
    directory.more(route, Vec::new(), now);
    script.run_ms(3_000);
    assert_eq!(script.paths(D, route), 2);
}

#[test]
fn a_cold_start_never_says_that_there_is_no_path() {
    let mut script = Script::cold(21_600);
    let pauses: Vec<_> = script.world.replicas_of(ia(X)).map(Fault::Pause).collect();
    pauses.iter().for_each(|&pause| script.world.begin(pause));
    for _ in 0..100 {
        [(D, Y), (A, Y), (A, D), (D, E)]
            .into_iter()
            .for_each(|(from, to)| script.ask(from, None, to));
        script.run_ms(30);
    }
    assert_eq!(script.look_up(D, None, Y).unwrap().outcome, Outcome::Answered { partial: true });
    pauses.iter().for_each(|&pause| script.world.end(pause));
    script.run_ms(5_000);
    assert!(is_complete(&script.look_up(D, None, Y).unwrap()));
}

#[test]
fn a_destination_that_nobody_has_heard_of_in_a_minute_does_not_exist() {
    let mut script = Script::new();
    let unknown = ["1-ff00:0:99", "2-ff00:0:99", "9-ff00:0:99"];
    let reasons = |script: &mut Script| {
        let routes = unknown.map(|dst| script.want(D, dst));
        let mut reasons = script.refusals_in(Duration::from_secs(10));
        routes.map(|route| {
            script.world.directory(script.host(D)).0.release(route);
            reasons.remove(&route)
        })
    };
    assert_eq!(reasons(&mut script), unknown.map(|dst| Some(NoPaths::Partial(ia(dst)))));
    script.run_ms(46_000);
    assert_eq!(reasons(&mut script), unknown.map(|dst| Some(NoPaths::NoneExists(ia(dst)))));
}

#[test]
fn a_change_of_keys_that_stalls_leaves_answers_partial_and_not_empty() {
    let mut script = Script::new();
    script.run_ms(60_000);
    // D's only parent sleeps, so nothing replaces D's segments.
    let pauses: Vec<_> = script.world.replicas_of(ia(C)).map(Fault::Pause).collect();
    pauses.iter().for_each(|&pause| script.world.begin(pause));
    script.world.roll_over(1, true);
    script.run_ms(6_000);
    let answer = script.look_up(A, None, D).unwrap();
    assert!(!is_complete(&answer) && answer.segments().all(|segment| segment.last() != ia(D)));
    pauses.iter().for_each(|&pause| script.world.end(pause));
    script.run_ms(12_000);
    assert!(is_complete(&script.look_up(A, None, D).unwrap()));
}

#[test]
fn a_root_that_is_removed_where_nobody_sends_is_known_everywhere_within_two_seconds() {
    let mut script = Script::new();
    let trc = script.world.roll_over(2, false);
    script.run_ms(2_000);
    for node in script.world.replicas() {
        let trust = script.world.replica(node).unwrap().trust();
        assert!(trust.trc(trc).is_some(), "{}", script.world.name(node));
    }
}

#[test]
fn a_server_that_the_flood_cannot_reach_follows_new_roots_in_time() {
    for new_keys in [true, false] {
        let mut script = Script::new();
        let route = script.want(D, Y);
        script.run_ms(2_000);
        // D's only neighbour sleeps, and its routers go on forwarding.
        script.world.replicas_of(ia(C)).for_each(|node| script.world.begin(Fault::Pause(node)));
        script.world.roll_over(2, new_keys);
        script.run_ms(5_000);
        let host = script.host(D);
        script.checker.look_up_cached(&mut script.world, host, ia(Y));
        script.run_ms(2_000);
        let answer = script.answers().pop().unwrap();
        let trust = script.world.replica(script.replica(X, 0)).unwrap().trust();
        let is_trusted =
            |s: &Verified<Segment>| s.still_trusted(trust, script.world.wall()).is_ok();
        assert!(answer.segments().any(|segment| segment.last() == ia(Y)), "{new_keys}");
        assert!(answer.segments().all(is_trusted), "{new_keys}");
        script.run_ms(10_000);
        assert!(script.paths(D, route) > 0, "{new_keys}");
    }
}

#[test]
fn questions_for_made_up_members_stop_at_the_first_core_of_their_domain() {
    let mut script = Script::new();
    script.run_ms(60_000);
    let before = script.questions_between_members();
    let routes = Vec::from_iter((0..200).map(|n| script.want(A, &format!("1-ff00:9:{n:x}"))));
    let refusals = script.refusals_in(Duration::from_secs(10));
    assert!(routes.iter().all(|route| matches!(refusals[route], NoPaths::NoneExists(_))));
    assert_eq!(script.questions_between_members(), before);
}

/// A's replica may have 128 questions open at X, which is 160 ms away.
#[test]
fn a_greedy_host_delays_no_modest_one_and_leaves_no_questions_behind() {
    let mut script = Script::new();
    let greedy = script.world.add_host(ia(A));
    assert!(script.look_up(A, Some(1), X).is_some());
    let (directory, now) = script.world.directory(greedy);
    for n in 0..1_900 {
        let dst = ia(&format!("2-ff00:9:{n:x}"));
        directory.lookup(Lookup { dst, replica: Some(1), ..Lookup::default() }, now);
    }
    script.refusals_in(Duration::from_millis(100));
    script.world.begin(Fault::Pause(greedy));
    script.ask(A, Some(1), Y);
    script.run_ms(600);
    assert!(script.answers().iter().any(|it| it.segments().any(|it| it.last() == ia(Y))));

    script.run_ms(600);
    let sent = script.questions_between_members();
    script.run_ms(3_000);
    assert_eq!(script.questions_between_members(), sent);
}

/// STO-6. The answer to a registration may be behind a long message, which a new call would lose.
#[test]
fn a_core_is_not_left_for_an_unanswered_registration_while_a_long_message_arrives() {
    for is_arriving in [false, true] {
        let links = [(A, 1, C, 1, "CHILD"), (C, 2, D, 1, "CHILD"), (C, 3, D, 2, "CHILD")];
        let mut script = Script::small_and_cold(&[A], &links);
        let cut = Fault::Cut(script.slot(C, 3));
        script.world.begin(cut);
        script.run_ms(5_000);
        script.each_replica(A, Fault::Starve);
        script.world.end(cut);
        let (node, core) = (script.replica(D, 0), tessa_rpc::Peer::Member(ia(A)));
        let first = script.world.nodes[node].connections[&core];
        for _ in 0..15 {
            script.world.run_for(Duration::from_secs(1));
            let now = script.world.now(node);
            if is_arriving {
                script.world.replica_mut(node).unwrap().on_progress(core, now);
            }
        }
        assert_eq!(script.world.nodes[node].connections.get(&core) == Some(&first), is_arriving);
    }
}

/// WL-7. D has five cores and C four of those, in a star. Three are near for each.
#[test]
fn a_route_that_is_short_of_paths_asks_the_further_cores_too() {
    let cores = ["1-1", "1-2", "1-3", "1-4", "1-5"];
    let mut links = Vec::new();
    for (id, core) in (1..).zip(cores) {
        links.extend([(core, 11, C, id, "CHILD"), (core, 12, D, id, "CHILD")]);
        links.extend((id > 1).then_some((cores[0], id, core, 1, "CORE")));
    }
    links.retain(|it| (it.0, it.2) != (cores[4], C));
    let mut script = Script::small(&cores, &links);
    script.run_ms(65_000);
    let route = script.want(C, D);
    script.run_ms(3_000);
    assert_eq!(script.paths(C, route), 20);
}

/// The simulator itself fails a replica that spins.
#[test]
fn a_replica_rests_once_it_has_turned_away_all_that_waited_for_reports() {
    for router in 0..2 {
        let mut script = Script::new();
        script.world.begin(Fault::KillRouter(ia(B), router));
        for turn in 0..60 {
            script.ask(A, Some(turn % 3), [E, Y][turn % 2]);
            script.run_ms(450);
        }
        let turns = script.world.replicas_of(ia(A)).map(|it| script.world.nodes[it].worker_turns);
        assert!(turns.max() < Some(5_000));
    }
}

#[test]
fn a_wide_lookup_after_an_idle_minute_is_not_marked_partial() {
    let mut script = Script::new();
    for round in 0..30 {
        script.run_ms(60_000 + round * 270);
        let (directory, now) = script.world.directory(script.host(D));
        directory.lookup(Lookup { dst: ia(Y), wide: true, replica: Some(1), fresh: false }, now);
        let until = script.world.elapsed() + Duration::from_secs(3);
        let outcome = std::iter::from_fn(|| script.world.next_observation(until)).find_map(
            |seen| match seen {
                Observation::Directory(_, Event::Lookup(it)) if it.last => Some(it.outcome),
                _ => None,
            },
        );
        assert_eq!(outcome, Some(Outcome::Answered { partial: false }), "round {round}");
    }
}
