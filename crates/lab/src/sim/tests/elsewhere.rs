//! A host whose own replicas are down gets trust news from those of other members.

use tessa_path::Policy;
use tessa_store::Shelf;
use tessa_trust::news::{self, Answer, Asks, List, Question};
use tessa_trust::{Decision, MaterialId, PrivateKey, Subject};
use tessa_wire::ScionAddr;

use super::*;
use crate::sim::{DiskAfter, Fault};

const KILL: fn(NodeId) -> Fault = |replica| Fault::Kill(replica, DiskAfter::Kept);

impl Script {
    fn host_holds(&mut self, member: &str, piece: MaterialId) -> bool {
        self.world.directory(self.host(member)).0.trust().holds(piece)
    }

    fn host_alarms(&mut self, member: &str) -> String {
        let (directory, now) = self.world.directory(self.host(member));
        directory.alarms(now).collect()
    }

    fn opens_sessions(&mut self, member: &str) -> bool {
        let (directory, now) = self.world.directory(self.host(member));
        directory.catch_up(now);
        self.world.run_for(Duration::from_millis(2));
        let (directory, now) = self.world.directory(self.host(member));
        directory.has_caught_up(now)
    }
}

/// None of these hosts has looked up a path. The fault comes at each phase of their calls to a quiet replica.
#[test]
fn a_revocation_reaches_a_host_in_time_however_its_replicas_fail_at_that_moment() {
    for (member, by) in [(D, Y), (A, E), (Y, D)] {
        for fault in [KILL, Fault::Pause, Fault::Isolate] {
            for phase in [0, 1_300, 2_600, 3_900] {
                let mut script = Script::new();
                script.run_ms(20_000 + phase);
                script.each_replica(member, fault);
                let revocation = script.world.revoke_a_host(ia(by));
                script.world.run_for(Duration::from_secs(5));
                assert!(script.host_holds(member, revocation), "{member} {:?} {phase}", fault(0));
            }
        }
    }
}

/// The revocation is made as the replicas die, so the host must find it among all the others.
#[test]
fn ten_times_as_many_earlier_revocations_cost_a_host_only_a_few_more_questions() {
    let [few, many] = [100, 1_000].map(|each| {
        let mut script = Script::new();
        for member in [A, X, Y].map(ia) {
            let (own, now) = (script.world.blueprint.credentials(member), script.world.wall());
            let revoke = |_| {
                Decision::revoke_host(PrivateKey::generate().public(), own.installed_signer(), now)
            };
            let earlier = Vec::from_iter((0..each).flat_map(revoke));
            script.world.hand_in_all(member, &earlier);
        }
        script.run_ms(20_000);
        assert!(script.world.directory(script.host(D)).0.trust().since(0).count() > 3 * each);
        script.each_replica(D, KILL);
        let revocation = script.world.revoke_a_host(ia(Y));
        script.world.run_for(Duration::from_secs(5));
        assert!(script.host_holds(D, revocation));
        script.world.questions_of(script.host(D)).0
    });
    assert!(many <= few + 12, "{few}, {many}");
}

#[test]
fn a_host_has_its_ways_as_soon_as_its_member_has_a_segment() {
    let mut script = Script::cold(21_600);
    let replicas = script.world.replicas_of(ia(D));
    let has_segment = |script: &Script, node| {
        script.world.replica(node).is_some_and(|it| it.store().segments(Shelf::Up).next().is_some())
    };
    while !replicas.clone().all(|node| has_segment(&script, node)) {
        script.run_ms(10);
    }
    script.each_replica(D, KILL);
    let revocation = script.world.revoke_a_host(ia(A));
    script.world.run_for(Duration::from_secs(5));
    assert!(script.host_holds(D, revocation));
}

#[test]
fn a_ban_and_its_lifting_reach_a_host_whose_parent_and_core_are_down_too() {
    let mut script = Script::new();
    script.run_ms(20_000);
    [D, C, A].into_iter().for_each(|member| drop(script.each_replica(member, KILL)));
    let domain = script.world.blueprint.domains[&2].clone();
    for lifted in [false, true] {
        script.world.run_for(Duration::from_secs(100));
        let (root, now) = (domain.authority(ia(X)).unwrap(), script.world.wall());
        let ban = root.decide(&Subject::Member(ia(Y)), lifted, now, domain.trc()).unwrap();
        script.world.hand_in(ia(X), &ban);
        script.world.run_for(Duration::from_secs(5));
        assert_eq!(script.world.directory(script.host(D)).0.trust().is_banned(ia(Y)), !lifted);
    }
    assert!(script.host_alarms(D).contains("revocations come from"), "{}", script.host_alarms(D));
}

#[test]
fn new_roots_come_with_their_chains_so_that_payments_from_there_go_on() {
    let mut script = Script::new();
    script.each_replica(D, KILL);
    script.world.run_for(Duration::from_secs(3));
    let trc = script.world.roll_over(2, true);
    script.world.run_for(Duration::from_secs(5));
    let (directory, now) = script.world.directory(script.host(D));
    let trust = directory.trust();
    assert!(trust.chains(ia(Y)).iter().any(|chain| trust.standing(chain, now.wall) == Ok(trc)));
}

#[test]
fn the_hosts_policy_binds_its_questions() {
    for (denied, hears) in [(&[B][..], true), (&[C], true), (&[B, C], false)] {
        let mut script = Script::new();
        let acl = Vec::from_iter(denied.iter().map(|it| format!("- {it}")).chain(["+".into()]));
        script.world.set_host_policy(script.host(E), Policy::new(&acl, None).unwrap());
        script.each_replica(E, KILL);
        let revocation = script.world.revoke_a_host(ia(Y));
        script.world.run_for(Duration::from_secs(130));
        assert_eq!(script.host_holds(E, revocation), hears, "{denied:?}");
        assert_eq!(script.host_alarms(E).contains("revocations are missed"), !hears);
        for node in
            denied.iter().flat_map(|it| script.world.replicas_of(ia(it))).collect::<Vec<_>>()
        {
            let metrics = script.world.snapshot(node).unwrap().metrics_text();
            assert_eq!(tessa_ops::metric_sum(&metrics, "tessa_trust_guest_questions_total"), 0.0);
        }
    }
}

#[test]
fn with_every_replica_dead_sessions_open_at_once_and_a_host_asks_little() {
    let mut script = Script::new();
    script.run_ms(20_000);
    assert_eq!(script.world.questions_of(script.host(D)), (0, 0));
    let kills = Vec::from_iter(script.world.replicas().map(KILL));
    kills.iter().for_each(|&kill| script.world.begin(kill));
    for _ in 0..100 {
        script.world.run_for(Duration::from_millis(98));
        assert!(script.opens_sessions(D));
    }
    let (questions, bytes) = script.world.questions_of(script.host(D));
    assert!((10..=44).contains(&questions) && bytes <= 256 * questions, "{questions}, {bytes}");
    kills.iter().for_each(|&kill| script.world.end(kill));
    script.world.run_for(Duration::from_secs(10));
    let settled = script.world.questions_of(script.host(D));
    script.world.run_for(Duration::from_secs(30));
    assert_eq!(script.world.questions_of(script.host(D)), settled);
}

#[test]
fn a_host_that_was_paused_opens_no_session_before_it_has_asked() {
    let mut script = Script::new();
    script.each_replica(D, KILL);
    script.world.run_for(Duration::from_secs(3));
    assert!(script.opens_sessions(D));
    script.world.begin(Fault::Pause(script.host(D)));
    let revocation = script.world.revoke_a_host(ia(Y));
    script.world.run_for(Duration::from_secs(30));
    script.world.end(Fault::Pause(script.host(D)));
    let waited = (0..100).take_while(|_| !script.opens_sessions(D)).count();
    assert!(waited < 100 && script.host_holds(D, revocation), "{waited}");
}

#[test]
fn strangers_who_flood_a_replica_take_nothing_from_a_host_that_has_proven_its_member() {
    let mut script = Script::new();
    let (replica, host) = (script.replica(C, 0), ScionAddr::new(ia(D), ([10, 0, 0, 1], 1).into()));
    let (now, signer) = (script.world.now(replica), script.world.blueprint.credentials(ia(D)));
    let replica = script.world.replica_mut(replica).unwrap();
    let mut ask = |from, question: Question| {
        let question = Question { asks: Some(Asks::List(List::default())), ..question };
        let answer = replica.answer_guest(from, 2, &news::write(&question, 256), now)?;
        news::read::<Answer>(&answer).map(|answer| answer.ticket)
    };
    let proving = |asked| {
        let proof = news::proof(signer.installed_signer(), ia(asked), now.wall);
        Question { proof, ..Question::default() }
    };
    let other = ScionAddr { isd_as: ia(E), ..host };
    assert!(
        ask(other, proving(C)).unwrap().is_empty() && ask(host, proving(A)).unwrap().is_empty()
    );
    let ticket = ask(host, proving(C)).unwrap();
    let showing = || Question { ticket: ticket.clone(), ..Question::default() };
    assert!((0..1_000).filter_map(|_| ask(other, showing())).count() < 250);
    assert_eq!((0..5_000).filter_map(|_| ask(host, showing())).count(), 2_500);
}

#[test]
#[should_panic(expected = "it cannot pay")]
fn known_issue_a_host_that_starts_while_its_replicas_are_down_gets_a_path() {
    let mut script = Script::new();
    let a_new_host_gets_a_path = |script: &mut Script| {
        let host = script.world.add_host(ia(D));
        let (directory, now) = script.world.directory(host);
        let route = directory.want(ia(Y), &Policy::default(), now);
        script.world.run_for(Duration::from_secs(10));
        !script.world.directory(host).0.paths(route).is_empty()
    };
    assert!(a_new_host_gets_a_path(&mut script));
    script.each_replica(D, KILL);
    assert!(a_new_host_gets_a_path(&mut script), "it cannot pay");
}
