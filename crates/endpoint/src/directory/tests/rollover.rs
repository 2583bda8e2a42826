//! The destination's domain replaces its roots.

use std::io::Write;
use std::net::TcpListener;
use std::os::fd::AsFd;

use nix::poll::{PollFd, PollFlags, PollTimeout, poll};
use tessa_clock::{MAX_SKEW, Wall};
use tessa_proto::tessa::trust::{TrustMessage, trust_message};
use tessa_rpc::frame;
use tessa_trust::{Material, Subject};

use super::super::answer::FEW_PATHS;
use super::*;

impl Bench {
    pub(super) fn roll_over(&mut self, new_keys: bool) {
        self.roll_over_at(self.now.wall, new_keys);
    }

    /// The host hears now of what happened `then`.
    fn roll_over_at(&mut self, then: Wall, new_keys: bool) {
        self.net.now = then;
        let domain = self.net.domains.get_mut(&2).unwrap();
        domain.roll_over(Duration::ZERO, new_keys, then).unwrap();
        domain.add_to(&mut self.directory.host.trust, self.now.wall).unwrap();
    }

    /// A route that has just got its first paths under new keys, and how many it had before. Its
    /// replicas are busy from then on.
    fn with_first_new_paths() -> (Bench, RouteId, usize) {
        let mut bench = Bench::new(6);
        let route = bench.want();
        bench.run(SECOND * 20);
        let before = bench.directory.paths(route).len();
        bench.roll_over(true);
        bench.net.renew_signers();
        bench.beacon();
        bench.asked.clear();
        while bench.asked.is_empty() {
            bench.run(Duration::from_millis(1));
        }
        bench.manners = [Manner::Busy; 3];
        bench.run(SECOND / 2);
        let (old, new) = bench.old_and_new(route);
        assert!(old + new == before && (2..=FEW_PATHS).contains(&new), "{old} {new}");
        (bench, route, before)
    }

    /// Starts an uncached lookup, and keeps its questions from the replica that they are for.
    pub(super) fn ask(&mut self) -> (usize, Vec<pb::Question>) {
        self.directory.lookup(Lookup { dst: ia(BOB), ..Lookup::default() }, self.now);
        self.questions()
    }

    /// Takes the questions that are due.
    fn questions(&mut self) -> (usize, Vec<pb::Question>) {
        self.directory.on_message(self.first, Body::Lookup(Default::default()), self.now);
        self.directory.poll(self.now);
        let asked = std::iter::from_fn(|| self.directory.next_output()).find_map(|out| match out {
            Output::Send(replica, Body::Lookup(message)) => Some((replica, message.questions)),
            _ => None,
        });
        asked.unwrap()
    }

    pub(super) fn attempts(&self) -> Vec<Attempt> {
        let attempts = self.events.iter().filter_map(|event| match event {
            Event::Lookup(attempt) => Some(attempt.clone()),
            _ => None,
        });
        attempts.collect()
    }

    pub(super) fn old_and_new(&mut self, route: RouteId) -> (usize, usize) {
        let (paths, host) = (self.directory.paths(route), &mut self.directory.host);
        let verdicts = paths.iter().map(|p| host.verdicts.of_path(p, &host.trust, self.now.wall));
        let new = verdicts.filter(|&verdict| verdict == Wall::NEVER).count();
        (paths.len() - new, new)
    }
}

#[test]
fn paths_survive_a_rollover_and_with_new_keys_ten_seconds_at_most() {
    for new_keys in [true, false] {
        let mut bench = Bench::new(1);
        let route = bench.want();
        bench.run(SECOND);
        bench.roll_over(new_keys);
        bench.run(SECOND * 6);
        assert!(!bench.directory.paths(route).is_empty());
        bench.run(SECOND * 4);
        assert_eq!(bench.directory.paths(route).is_empty(), new_keys);
    }
}

#[test]
fn old_paths_stay_beside_the_first_new_ones_and_a_full_set_follows() {
    let (mut bench, route, before) = Bench::with_first_new_paths();
    bench.manners = [Manner::Honest; 3];
    bench.run(SECOND * 4);
    assert_eq!(bench.old_and_new(route), (0, before));
    // The first questions were for few segments, and only those could not wait.
    let kinds = BTreeSet::from_iter(bench.asked.iter().map(|it| (it.breadth, it.need)));
    assert_eq!(kinds, [(0, Need::NoPath as u32), (1, Need::TooFew as u32)].into());
}

#[test]
fn while_the_full_set_is_late_old_paths_stay_for_as_long_as_they_may() {
    let (mut bench, route, before) = Bench::with_first_new_paths();
    let (_, new) = bench.old_and_new(route);
    bench.run(SECOND * 7);
    assert_eq!(bench.old_and_new(route), (before - new, new));
    bench.run(SECOND * 2);
    assert_eq!(bench.old_and_new(route), (0, new));
}

#[test]
fn an_answer_that_waited_in_the_socket_through_a_rollover_is_asked_for_again() {
    let mut bench = Bench::new(1);
    let (replica, questions) = bench.ask();
    let answers = questions.iter().map(|q| bench.answer(q, Manner::Honest)).collect();
    // The host is paused, and reads the answer before the new TRC.
    bench.now = bench.now + SECOND * 6;
    let message = pb::LookupMessage { answers, ..Default::default() };
    bench.directory.on_message(replica, Body::Lookup(message), bench.now);
    bench.run(SECOND / 20);
    bench.roll_over_at(bench.now.wall - SECOND * 5, true);
    bench.run(SECOND);
    let [late, again] = &bench.attempts()[..] else { panic!("{:?}", bench.events) };
    assert_eq!((&late.outcome, late.last, late.segments().count()), (&Outcome::NoReply, false, 0));
    assert!(again.last && again.segments().all(|segment| segment.last() == ia(ALICE)));
}

#[test]
fn an_answer_is_judged_when_the_application_takes_it() {
    let mut bench = Bench::new(1);
    bench.roll_over(true);
    bench.run(SECOND * 5 / 2);
    bench.directory.lookup(Lookup { dst: ia(BOB), ..Lookup::default() }, bench.now);
    bench.run(SECOND / 10);
    let attempt = bench.attempts().remove(0);
    assert!(attempt.segments().any(|segment| segment.last() == ia(BOB)));
    let attempt = bench.directory.hand_over(attempt, bench.now + SECOND);
    assert_eq!(attempt.outcome, Outcome::Answered { partial: true });
    assert!(attempt.segments().all(|segment| segment.last() == ia(ALICE)));
}

#[test]
fn one_poll_after_a_stall_ends_every_path_whose_time_is_up() {
    for heard_before in [true, false] {
        let mut bench = Bench::among(1, 40);
        let policy = |n| Policy::new(&[&format!("- 2-{}", 100 + n), "+"], None).unwrap();
        let want = |n| bench.directory.want(ia(BOB), &policy(n), bench.now);
        let routes = Vec::from_iter((0..40).map(want));
        bench.run(SECOND * 5);
        assert!(routes.iter().all(|&route| !bench.directory.paths(route).is_empty()));
        let rolled = bench.now;
        if heard_before {
            bench.roll_over(true);
            bench.run(SECOND);
        }
        bench.now = rolled + SECOND * 10;
        if !heard_before {
            bench.roll_over_at(rolled.wall, true);
        }
        bench.directory.poll(bench.now);
        assert!(
            routes.iter().all(|&route| bench.directory.paths(route).is_empty()),
            "{heard_before}"
        );
    }
}

#[test]
fn the_first_few_new_segments_are_no_ground_for_a_final_refusal() {
    let mut bench = Bench::new(6);
    let all = bench.want();
    bench.run(SECOND);
    let first_way = |path: &Path| (path.hops()[1].isd_as, path.hops()[1].egress);
    let ways = BTreeSet::from_iter(bench.directory.paths(all).iter().map(first_way));
    bench.directory.release(all);
    let routes = Vec::from_iter(ways.iter().map(|(core, id)| {
        let policy = Policy::new(&["+"], Some(&format!("0 {core}#0,{id} 0*"))).unwrap();
        bench.directory.want(ia(BOB), &policy, bench.now)
    }));
    bench.run(SECOND * 5);
    bench.manners = [Manner::Busy; 3];
    bench.roll_over(true);
    bench.run(SECOND * 12);
    bench.net.renew_signers();
    bench.beacon();
    bench.manners = [Manner::Honest; 3];
    bench.run(SECOND * 20);
    assert!(routes.iter().all(|&route| !bench.directory.paths(route).is_empty()));
    let is_final =
        |event: &&Event| matches!(event, Event::NoPaths { why, .. } if !why.is_transient());
    assert_eq!(bench.events.iter().filter(is_final).count(), 0);
}

#[test]
fn segments_that_the_server_still_serves_and_the_host_no_longer_uses_are_no_final_refusal() {
    let mut bench = Bench::new(1);
    bench.net.lifetime = SECOND * 60;
    bench.beacon();
    let last_use = bench.shelf[0].expiry() - MAX_SKEW;
    bench.now = bench.now + (last_use - SECOND / 10 - bench.now.wall);
    bench.want();
    let (replica, questions) = bench.questions();
    let answers = questions.iter().map(|q| bench.answer(q, Manner::Honest)).collect();
    bench.now = bench.now + SECOND / 2;
    let message = pb::LookupMessage { answers, ..Default::default() };
    bench.directory.on_message(replica, Body::Lookup(message), bench.now);
    bench.run(SECOND / 20);
    assert_eq!(bench.last_refusal(), Some(&NoPaths::Partial(ia(BOB))));
}

#[test]
fn a_set_that_lapses_while_it_waits_for_the_others_is_not_passed_on() {
    let mut bench = Bench::new(1);
    bench.roll_over(true);
    bench.run(SECOND * 5 / 2);
    let (replica, questions) = bench.ask();
    for (questions, then) in [(&questions[1..], SECOND * 3 / 2), (&questions[..1], SECOND / 10)] {
        let answers = questions.iter().map(|q| bench.answer(q, Manner::Honest)).collect();
        let message = pb::LookupMessage { answers, ..Default::default() };
        bench.directory.on_message(replica, Body::Lookup(message), bench.now);
        bench.run(then);
    }
    let Some(Event::Lookup(attempt)) = bench.events.last() else { panic!("{:?}", bench.events) };
    assert_eq!(attempt.outcome, Outcome::Answered { partial: true });
    assert!(attempt.segments().all(|segment| segment.last() == ia(ALICE)));
}

#[test]
fn a_host_that_was_paused_reads_as_far_as_the_new_trc_at_once() {
    let mut bench = Bench::new(1);
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let mut topology = topology(&bench.net);
    topology.replicas.truncate(1);
    topology.replicas[0].addr = listener.local_addr().unwrap();
    let mut client =
        Client::open(&topology, trust(&bench.net), Options::default(), bench.now).unwrap();
    client.drive(bench.now);
    let (mut replica, _) = listener.accept().unwrap();

    bench.roll_over(true);
    let trc = bench.net.domains[&2].trc();
    let batch = Material::pack([&Material::Trc(trc.clone())]).pop().map(trust_message::Kind::Batch);
    let mut backlog = frame::encode(Body::Lookup(Default::default())).repeat(100);
    backlog.extend(frame::encode(Body::Trust(TrustMessage { kind: batch })));
    replica.write_all(&backlog).unwrap();
    poll(&mut [PollFd::new(client.as_fd(), PollFlags::POLLIN)], PollTimeout::NONE).unwrap();
    client.drive(bench.now + SECOND * 10);
    assert!(client.trust().trc(trc.id()).is_some());
}

#[test]
fn a_host_turns_to_the_replicas_of_its_new_topology() {
    let bench = Bench::new(1);
    let listeners = [(); 2].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
    let [old, new] = listeners.each_ref().map(|listener| {
        let mut topology = topology(&bench.net);
        topology.replicas.truncate(1);
        topology.replicas[0].addr = listener.local_addr().unwrap();
        topology
    });
    let mut client = Client::open(&old, trust(&bench.net), Options::default(), bench.now).unwrap();
    client.drive(bench.now);
    let _first = listeners[0].accept().unwrap();
    client.on_topology(&new, bench.now);
    client.drive(bench.now + SECOND);
    let mut calls = [PollFd::new(listeners[1].as_fd(), PollFlags::POLLIN)];
    assert_eq!(poll(&mut calls, PollTimeout::from(5_000u16)), Ok(1));
}

#[test]
fn a_ban_a_revocation_or_a_withdrawal_ends_paths_in_the_next_poll() {
    for kind in 0..3 {
        let mut bench = Bench::new(1);
        let route = bench.want();
        bench.run(SECOND * 20);
        assert!(!bench.directory.paths(route).is_empty());
        let (by, subject) = match kind {
            0 => ("2-1", Subject::Member(ia(BOB))),
            1 => ("2-1", Subject::Key(ia(BOB), bench.net.signer(ia(BOB)).public().clone())),
            _ => ("1-1", Subject::domain_of(bench.net.domains[&2].trc())),
        };
        let domain = &bench.net.domains[&ia(by).isd()];
        let root = domain.authority(ia(by)).unwrap();
        let decision = root.decide(&subject, kind == 2, bench.now.wall, domain.trc()).unwrap();
        bench.directory.host.trust.set_home(1);
        bench.directory.host.trust.add_decision(decision, bench.now.wall).unwrap();
        bench.directory.poll(bench.now);
        assert!(bench.directory.paths(route).is_empty(), "{subject}");
    }
}

/// KN-11 is open.
#[test]
#[should_panic(expected = "paths outlive their root")]
fn no_path_outlives_a_root_that_was_replaced_without_grace() {
    let mut bench = Bench::new(1);
    let route = bench.want();
    bench.run(SECOND * 20);
    bench.manners = [Manner::Busy; 3];
    bench.roll_over(true);
    bench.run(tessa_trust::CHANGEOVER + SECOND * 2);
    let is_in_time = bench.directory.paths(route).is_empty();
    bench.run(SECOND * 7);
    assert!(bench.directory.paths(route).is_empty(), "it got worse");
    assert!(is_in_time, "paths outlive their root");
}
