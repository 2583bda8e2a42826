//! Members that have lost two replicas of three.

use tessa_endpoint::directory::NoPaths;
use tessa_path::{Policy, Segment};
use tessa_store::Shelf;

use super::*;
use crate::sim::{DiskAfter, Fault, Observation};

impl Script {
    /// Cuts the power of all but one replica of every member, so that no connection is closed.
    fn leave_only(&mut self, survivor: u8) -> Vec<Fault> {
        let doomed = self.world.replicas().filter(|&it| self.world.index(it) != survivor);
        let kills = Vec::from_iter(doomed.map(|node| Fault::Kill(node, DiskAfter::Synced)));
        kills.iter().for_each(|&kill| self.world.begin(kill));
        kills
    }

    fn start_anew(&mut self, node: NodeId, disk: DiskAfter) {
        self.world.begin(Fault::Kill(node, disk));
        self.world.end(Fault::Kill(node, disk));
    }

    /// How long a host that starts now has no path.
    fn new_host_waits_ms(&mut self, from: &str, to: &str) -> u64 {
        let host = self.world.add_host(ia(from));
        let (directory, now) = self.world.directory(host);
        let route = directory.want(ia(to), &Policy::default(), now);
        let waited = (10..10_000).step_by(10).find(|_| {
            self.run_ms(10);
            !self.world.directory(host).0.paths(route).is_empty()
        });
        self.world.directory(host).0.release(route);
        waited.unwrap_or(u64::MAX)
    }

    /// The shelves of the segments that are called saved in this time.
    fn saved_in(&mut self, seconds: u64) -> BTreeSet<Shelf> {
        let until = self.world.elapsed() + Duration::from_secs(seconds);
        let seen = std::iter::from_fn(|| self.world.next_observation(until));
        seen.filter_map(|it| match it {
            Observation::Saved(_, shelf, _) => Some(shelf),
            _ => None,
        })
        .collect()
    }
}

#[test]
fn a_new_host_has_a_path_within_a_second_from_lone_replicas() {
    for survivor in 0..3 {
        let mut script = Script::new();
        script.leave_only(survivor);
        script.run_ms(8_000);
        for (from, to) in [(D, E), (E, C), (B, D)] {
            assert!(script.new_host_waits_ms(from, to) <= 1_000, "{survivor}: {from} to {to}");
        }
    }
}

/// It takes a new connection, over a round trip of 160 ms. A call to each dead replica would double it.
#[test]
fn the_first_lookup_in_a_far_domain_calls_no_replica_that_is_known_to_be_dead() {
    let [whole, lone] = [false, true].map(|is_lone| {
        let mut script = Script::new();
        if is_lone {
            script.leave_only(2);
        }
        script.run_ms(40_000);
        script.new_host_waits_ms(D, Y)
    });
    // The host itself may call two dead ones first, for 50 ms each.
    assert!(lone <= whole + 110, "{lone} ms against {whole}");
}

#[test]
fn paths_outlast_four_lifetimes_on_lone_replicas_whatever_disks_they_restart_with() {
    for disk in [None, Some(DiskAfter::Synced), Some(DiskAfter::Empty)] {
        let mut script = Script::cold(20);
        script.run_ms(5_000);
        let kills = script.leave_only(2);
        for node in script.world.replicas().skip(2).step_by(3) {
            disk.into_iter().for_each(|disk| script.start_anew(node, disk));
        }
        script.run_ms(10_000);
        assert!(script.new_host_waits_ms(D, Y) < u64::MAX, "{disk:?}");
        for round in 0..16 {
            assert!(script.new_host_waits_ms(D, Y) <= 1_000, "{disk:?}, round {round}");
            script.run_ms(5_000);
        }
        kills.into_iter().for_each(|kill| script.world.end(kill));
        script.run_ms(8_000);
        assert!(is_complete(&script.look_up(D, None, Y).unwrap()), "{disk:?}");
    }
}

#[test]
fn what_a_lone_core_serves_is_saved_only_once_its_majority_is_back() {
    let mut script = Script::cold(21_600);
    let cut = Fault::Cut(script.slot(B, 3));
    script.world.begin(cut);
    script.run_ms(5_000);
    let kills = script.leave_only(0);
    script.run_ms(8_000);
    script.world.end(cut);
    assert_eq!(script.saved_in(30), BTreeSet::new());
    let answer = script.look_up(Y, Some(0), E).unwrap();
    assert!(crosses(&answer, B, 3) && !is_complete(&answer));
    kills.into_iter().for_each(|kill| script.world.end(kill));
    assert!(script.saved_in(5).contains(&Shelf::Down));
}

/// A lone core answers them, but one whose disks hang does not. The segments expire meanwhile.
#[test]
fn registrations_that_have_long_had_no_answer_resume_promptly() {
    for seconds in [60, 65, 70, 75, 80] {
        let mut script = Script::cold(20);
        script.run_ms(15_000);
        let hangs = script.each_replica(X, |it| Fault::SlowDisk(it, Duration::from_secs(600)));
        script.world.run_for(Duration::from_secs(seconds));
        let alarms = String::from_iter((0..3).map(|at| script.alarms(script.replica(Y, at))));
        assert!(alarms.contains("keeps failing: it does not answer"), "{alarms}");
        hangs.into_iter().for_each(|hang| script.world.end(hang));
        (0..3).for_each(|at| script.start_anew(script.replica(X, at), DiskAfter::Synced));
        let waited = script.new_host_waits_ms(X, Y);
        assert!(waited <= 6_000, "{waited} ms after {seconds} s");
    }
}

#[test]
fn no_path_is_not_final_if_the_senders_replica_or_a_core_is_alone() {
    for lone in [None, Some(D), Some(A), Some(X)] {
        let (mut script, nobody) = (Script::new(), "2-ff00:0:99");
        for member in lone.into_iter() {
            let kills = [0, 1].map(|at| Fault::Kill(script.replica(member, at), DiskAfter::Kept));
            kills.into_iter().for_each(|kill| script.world.begin(kill));
        }
        script.run_ms(65_000);
        let route = script.want(D, nobody);
        let why = if lone.is_some() { NoPaths::Partial } else { NoPaths::NoneExists };
        let reasons = script.refusals_in(Duration::from_secs(20));
        assert_eq!(reasons[&route], why(ia(nobody)), "{lone:?}");
    }
}

#[test]
fn a_replica_answers_in_part_before_its_dead_siblings_connections_end() {
    let mut script = Script::new();
    (1..3).for_each(|at| script.world.begin(Fault::Pause(script.replica(D, at))));
    let answer = script.look_up(D, Some(0), E).expect("an answer");
    assert!(!is_complete(&answer) && crosses(&answer, D, 1));
}

#[test]
fn hosts_leave_a_replica_that_has_lost_its_siblings_for_one_of_them() {
    let mut script = Script::new();
    let first = script.look_up(D, None, Y).unwrap().replica;
    let lone = script.replica(D, first);
    for sibling in script.world.replicas_of(ia(D)) {
        script.world.begin(Fault::Block(lone, sibling));
        script.world.begin(Fault::Block(sibling, lone));
    }
    script.run_ms(15_000);
    assert!(!is_complete(&script.look_up(D, Some(first), Y).unwrap()));
    assert!(is_complete(&script.look_up(D, None, Y).unwrap()));
}

#[test]
fn a_survivor_with_an_old_disk_learns_what_was_revoked_before_it_answers() {
    let mut script = Script::new();
    script.run_ms(10_000);
    script.world.back_up();
    let survivor = script.replica(E, 2);
    let store = script.world.replica(survivor).unwrap().store();
    let from_b = Segment::clone(store.starting_at(Shelf::Up, ia(B)).next().unwrap());

    // E gives up its link to C, a far link dies, and Y's domain replaces a root.
    let from_a = Segment::clone(store.starting_at(Shelf::Up, ia(A)).next().unwrap());
    script.world.reload(ia(E), |member| {
        member.topology.routers.iter_mut().for_each(|it| it.interfaces.retain(|it| it.id != 1))
    });
    script.world.begin(Fault::Cut(script.slot(A, 2)));
    script.checker.rolled_over = true;
    let trc = script.world.roll_over(2, false);
    script.run_ms(15_000);

    script.leave_only(2);
    script.world.begin(Fault::Kill(survivor, DiskAfter::Old));
    script.run_ms(100);
    script.world.end(Fault::Kill(survivor, DiskAfter::Old));
    script.answers();
    script.ask(E, Some(2), Y);
    let answer = (0..1_000).find_map(|_| {
        script.run_ms(10);
        script.answers().pop()
    });
    let (answer, replica) = (answer.expect("an answer"), script.world.replica(survivor).unwrap());
    assert!(replica.trust().trc(trc).is_some());
    assert!(replica.store().withdrawn(ia(E), from_a.id()) >= Some(from_a.version()));
    assert!(!is_complete(&answer) && !crosses(&answer, A, 2));
    assert!(answer.segments().any(|it| it.id() == from_b.id()));
}

/// CO-4.
#[test]
fn lone_replicas_that_miss_a_router_vouch_for_the_links_that_they_see_up_and_no_others() {
    let topology = r#"
ASes:
  "1-ff00:0:a": {core: true, voting: true, authoritative: true, issuing: true}
  "1-ff00:0:c": {cert_issuer: "1-ff00:0:a"}
  "1-ff00:0:d": {cert_issuer: "1-ff00:0:a"}
links:
  - {a: "1-ff00:0:a-A#1", b: "1-ff00:0:c-A#1", linkAtoB: CHILD, latency_ms: 3}
  - {a: "1-ff00:0:a-B#2", b: "1-ff00:0:c-B#2", linkAtoB: CHILD, latency_ms: 3}
  - {a: "1-ff00:0:a-B#3", b: "1-ff00:0:c-B#3", linkAtoB: CHILD, latency_ms: 4}
  - {a: "1-ff00:0:a-B#4", b: "1-ff00:0:d-A#1", linkAtoB: CHILD, latency_ms: 3}
"#;
    let mut script = Script::of(topology, 21_600);
    let paths_to_c = |script: &mut Script| {
        let host = script.world.add_host(ia(D));
        let (directory, now) = script.world.directory(host);
        let route = directory.want(ia(C), &Policy::default(), now);
        script.run_ms(3_000);
        script.world.directory(host).0.paths(route).len()
    };
    script.run_ms(5_000);
    assert_eq!(paths_to_c(&mut script), 3);

    script.leave_only(2);
    [A, C].into_iter().for_each(|it| script.world.begin(Fault::KillRouter(ia(it), 0)));
    script.run_ms(15_000);
    assert_eq!(paths_to_c(&mut script), 2);

    script.world.begin(Fault::Cut(script.slot(A, 3)));
    script.run_ms(5_000);
    assert_eq!(paths_to_c(&mut script), 1);
}
