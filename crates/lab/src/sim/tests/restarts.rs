//! Lookups after restarts, and behind sources that are slow.

use tessa_endpoint::directory::{Event, Lookup};

use super::*;
use crate::sim::{DiskAfter, Fault, Observation};

const THREE_CORES: &str = r#"
ASes:
  "1-ff00:0:a": {core: true, voting: true, authoritative: true, issuing: true, replicas: 5}
  "1-ff00:0:b": {core: true, voting: true, authoritative: true, issuing: true}
  "2-ff00:0:1": {core: true, voting: true, authoritative: true, issuing: true}
links:
  - {a: "1-ff00:0:a-A#1", b: "1-ff00:0:b-A#1", linkAtoB: CORE, latency_ms: 1.6}
  - {a: "1-ff00:0:a-B#2", b: "2-ff00:0:1-A#1", linkAtoB: CORE, latency_ms: 33.2}
  - {a: "1-ff00:0:b-B#2", b: "2-ff00:0:1-B#2", linkAtoB: CORE, latency_ms: 34.6}
"#;

/// Some of these leave a connection that was opened under the lapsed key, to a process that is gone.
#[test]
fn a_lone_ca_that_keeps_crashing_while_it_replaces_its_keys_answers_again() {
    let mut failed = Vec::new();
    for case in 70..135 {
        let mut rng = fastrand::Rng::with_seed(case);
        let mut script = Script::of(THREE_CORES, 30);
        script.run_ms(rng.u64(10_000..45_000));
        let crash = |script: &mut Script, down_ms, up_ms| {
            let kills = [0, 1, 2].map(|at| Fault::Kill(script.replica(X, at), DiskAfter::Synced));
            kills.into_iter().for_each(|kill| script.world.begin(kill));
            script.ask(A, None, X);
            script.ask(X, None, A);
            script.run_ms(down_ms);
            kills.into_iter().for_each(|kill| script.world.end(kill));
            script.run_ms(up_ms);
        };
        crash(&mut script, 1_347, rng.u64(50..400));
        script.checker.rolled_over = true;
        script.world.roll_over(2, true);
        script.run_ms(rng.u64(0..2_500));
        crash(&mut script, 822, rng.u64(100..800));
        crash(&mut script, rng.u64(500..5_200), 5_000);
        for (from, to) in [(A, X), (B, X), (X, A), (A, B)] {
            let answer = script.look_up(from, None, to);
            if !answer.is_some_and(|it| matches!(it.outcome, Outcome::Answered { .. })) {
                failed.push((case, from, to));
            }
        }
    }
    assert_eq!(failed, []);
}

#[test]
fn a_source_that_is_slower_than_the_deadline_for_busy_still_gets_its_answer_through() {
    let far = TOPOLOGY.replace("latency_ms: 80", "latency_ms: 480").replace("ms: 90", "ms: 490");
    let mut script = Script::of(&far, 21_600);
    script.run_ms(20_000);
    script.ask(D, None, Y);
    script.run_ms(4_900);
    let answers = script.answers();
    assert!(answers.iter().any(|it| it.segments().any(|it| it.last() == ia(Y))), "{answers:?}");
}

/// Only B leads round C, so E's paths need B's core segments, however late those once were.
#[test]
fn a_core_that_was_silent_for_a_moment_is_asked_again_where_a_spare_needs_it() {
    let mut script = Script::new();
    script.run_ms(60_000);
    let pauses = [0, 1, 2].map(|at| Fault::Pause(script.replica(B, at)));
    pauses.into_iter().for_each(|pause| script.world.begin(pause));
    let (directory, now) = script.world.directory(script.host(E));
    directory.lookup(Lookup { dst: ia(X), replica: Some(1), ..Lookup::default() }, now);
    script.run_ms(2_500);
    pauses.into_iter().for_each(|pause| script.world.end(pause));
    script.run_ms(5_000);
    let (directory, now) = script.world.directory(script.host(E));
    directory.lookup(Lookup { dst: ia(X), replica: Some(1), ..Lookup::default() }, now);
    let until = script.world.elapsed() + Duration::from_secs(1);
    let mut observed = std::iter::from_fn(|| script.world.next_observation(until));
    let answer = observed.find_map(|seen| match seen {
        Observation::Directory(_, Event::Lookup(attempt)) => Some(attempt),
        _ => None,
    });
    let answer = answer.unwrap();
    assert!(answer.segments().any(|it| (it.first(), it.last()) == (ia(X), ia(B))), "{answer:?}");
}

#[test]
fn a_restarted_member_dials_its_many_peers_one_by_one() {
    let peers = Vec::from_iter((3..13).map(|number| (number, format!("1-{number}"))));
    let mut links = vec![("1-1", 2, "1-2", 1, "CHILD")];
    for (number, peer) in &peers {
        links.extend([("1-1", *number, &**peer, 1, "CHILD"), ("1-2", *number, peer, 2, "PEER")]);
    }
    let mut script = Script::small(&["1-1"], &links);
    script.run_ms(30_000);
    let kills = [0, 1, 2].map(|at| Fault::Kill(script.replica("1-2", at), DiskAfter::Kept));
    kills.into_iter().for_each(|kill| script.world.begin(kill));
    kills.into_iter().for_each(|kill| script.world.end(kill));
    let dialled = [3_000, 20_000].map(|millis| {
        script.run_ms(millis);
        let connections = &script.world.nodes[script.replica("1-2", 0)].connections;
        connections.keys().filter(|it| matches!(it, tessa_rpc::Peer::Neighbour(3..))).count()
    });
    assert!(dialled[0] <= 5 && dialled[1] == 10, "{dialled:?}");
}

/// The children that a restarted parent has dialled after 4 s and 8 s, if it waits so long for each turn.
fn children_dialled(wait_ms: u64, meanwhile: fn(&mut Script)) -> [usize; 2] {
    let children = Vec::from_iter((3..11).map(|number| (number, format!("1-{number}"))));
    let mut links = vec![("1-1", 2, "1-2", 1, "CHILD")];
    links.extend(children.iter().map(|(number, it)| ("1-2", *number, &**it, 1, "CHILD")));
    let mut script = Script::small(&["1-1"], &links);
    let kills = script.each_replica("1-2", |node| Fault::Kill(node, DiskAfter::Kept));
    kills.into_iter().for_each(|kill| script.world.end(kill));
    let started = script.world.elapsed();
    let dialled_by = |script: &mut Script, seconds| {
        while script.world.elapsed() < started + Duration::from_secs(seconds) {
            let pauses = script.each_replica("1-2", Fault::Pause);
            script.run_ms(wait_ms);
            pauses.into_iter().for_each(|pause| script.world.end(pause));
            script.run_ms(1);
        }
        let connections = &script.world.nodes[script.replica("1-2", 0)].connections;
        connections.keys().filter(|it| matches!(it, tessa_rpc::Peer::Neighbour(3..))).count()
    };
    dialled_by(&mut script, 1);
    meanwhile(&mut script);
    [4, 8].map(|seconds| dialled_by(&mut script, seconds))
}

#[test]
fn a_restart_on_a_starved_machine_dials_children_late_unless_there_is_urgent_news() {
    assert_eq!(children_dialled(1, |_| ()), [8, 8]);
    assert!(matches!(children_dialled(60, |_| ()), [..=4, 8]));
    let new_root = |script: &mut Script| {
        script.checker.rolled_over = true;
        script.world.roll_over(1, false);
    };
    assert_eq!(children_dialled(60, new_root), [8, 8]);
}

/// Cuts a link, and restarts these members' replicas before they have written that down.
fn forget_a_cut(script: &mut Script, (signer, link): (&str, IfId), members: &[&str], host: &str) {
    script.run_ms(15_000);
    let cut = Fault::Cut(script.slot(signer, link));
    script.world.begin(cut);
    script.run_ms(3_000);
    assert!(script.world.directory(script.host(host)).0.is_down(ia(signer), link));
    let replicas = members.iter().flat_map(|it| script.world.replicas_of(ia(it)));
    let kills = Vec::from_iter(replicas.map(|it| Fault::Kill(it, DiskAfter::Kept)));
    kills.iter().for_each(|&kill| script.world.begin(kill));
    script.world.end(cut);
    script.run_ms(2_000);
    kills.iter().for_each(|&kill| script.world.end(kill));
}

#[test]
fn a_down_that_only_its_signers_hosts_remember_is_taken_back() {
    let mut script = Script::new();
    forget_a_cut(&mut script, (D, 1), &[D], D);
    script.run_ms(2_000);
    assert!(!script.world.directory(script.host(D)).0.is_down(ia(D), 1));
}

#[test]
fn a_down_that_only_another_members_host_remembers_is_taken_back() {
    let mut script = Script::new();
    let others = [A, B, C, E, X, Y].map(|it| Fault::Pause(script.host(it)));
    others.into_iter().for_each(|pause| script.world.begin(pause));
    forget_a_cut(&mut script, (Y, 2), &[A, B, C, D, E, X, Y], D);
    script.run_ms(5_000);
    let (directory, _) = script.world.directory(script.host(D));
    assert!(!directory.is_down(ia(Y), 2) && !directory.is_down(ia(E), 3));
}

/// No connection of the host opens or ends, since the signer's machine stops without a word.
#[test]
fn a_down_that_its_signer_told_no_sibling_is_taken_back() {
    let mut script = Script::new();
    script.run_ms(15_000);
    let [speaker, second, third] = [0, 1, 2].map(|at| script.replica(D, at));
    (0..3).for_each(|replica| script.ask(D, Some(replica), A));
    script.run_ms(1_000);
    let cut = Fault::Cut(script.slot(D, 1));
    script.world.begin(cut);
    let siblings = [second, third].map(Fault::Pause);
    siblings.into_iter().for_each(|pause| script.world.begin(pause));
    [second, third].into_iter().for_each(|it| script.world.begin(Fault::Block(speaker, it)));
    script.run_ms(3_000);
    assert!(script.world.directory(script.host(D)).0.is_down(ia(D), 1));
    script.world.begin(Fault::Pause(speaker));
    script.world.end(cut);
    script.run_ms(2_000);
    siblings.into_iter().for_each(|pause| script.world.end(pause));
    script.run_ms(5_000);
    assert!(!script.world.directory(script.host(D)).0.is_down(ia(D), 1));
}

#[test]
fn a_forgotten_down_under_a_replaced_key_is_taken_back() {
    let mut script = Script::new();
    script.checker.rolled_over = true;
    let host = Fault::Pause(script.host(D));
    forget_a_cut(&mut script, (D, 1), &[D], D);
    script.world.begin(host);
    script.world.roll_over(1, true);
    script.run_ms(20_000);
    script.world.end(host);
    script.run_ms(3_000);
    assert!(!script.world.directory(script.host(D)).0.is_down(ia(D), 1));
}

/// No replica can verify the record any more, so it never reaches its signer.
#[test]
fn a_forgotten_down_under_a_replaced_key_ends_at_another_members_host() {
    let mut script = Script::new();
    script.checker.rolled_over = true;
    let others = [A, B, C, E, X, Y].map(|it| Fault::Pause(script.host(it)));
    others.into_iter().for_each(|pause| script.world.begin(pause));
    forget_a_cut(&mut script, (Y, 2), &[A, B, C, D, E, X, Y], D);
    let host = Fault::Pause(script.host(D));
    script.world.begin(host);
    [1, 2].into_iter().for_each(|isd| _ = script.world.roll_over(isd, true));
    script.run_ms(20_000);
    script.world.end(host);
    script.run_ms(10_000);
    let (directory, _) = script.world.directory(script.host(D));
    assert!(!directory.is_down(ia(Y), 2) && !directory.is_down(ia(E), 3));
}
