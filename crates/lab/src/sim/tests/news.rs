//! Trust news gets past members that do not relay it, with no lookup to pull it.

use tessa_store::Shelf;

use super::*;
use crate::sim::{DiskAfter, Fault};

impl Script {
    /// Replaces the roots of domain 1 while `stalled` has no replica, and says whether every replica
    /// of `member` that runs then holds the new TRC within 2 s.
    fn hears_of_new_roots(&mut self, member: &str, stalled: &str) -> bool {
        self.each_replica(stalled, |replica| Fault::Kill(replica, DiskAfter::Kept));
        self.keeps_hearing(member)
    }

    fn keeps_hearing(&mut self, member: &str) -> bool {
        // Twice, so that no round of comparisons can do it by chance.
        (0..2).all(|_| {
            self.run_ms(5_000);
            let trc = self.world.roll_over(1, false);
            self.run_ms(2_000);
            let replicas = self.world.replicas_of(ia(member));
            let running = Vec::from_iter(replicas.filter_map(|it| self.world.replica(it)));
            !running.is_empty() && running.iter().all(|it| it.trust().trc(trc).is_some())
        })
    }
}

#[test]
fn new_roots_pass_a_parent_whose_replicas_do_not_run() {
    assert!(Script::new().hears_of_new_roots(D, C));
}

#[test]
fn new_roots_pass_a_core_whose_replicas_do_not_run() {
    let links = [("1-1", 1, "2-1", 1, "CORE"), ("2-1", 2, "3-1", 1, "CORE")];
    assert!(Script::small(&["1-1", "2-1", "3-1"], &links).hears_of_new_roots("3-1", "2-1"));
}

#[test]
fn new_roots_reach_a_replica_that_has_restarted_alone() {
    for member in [D, X] {
        let mut script = Script::new();
        script.run_ms(10_000);
        let kills = script.each_replica(member, |replica| Fault::Kill(replica, DiskAfter::Kept));
        script.world.end(kills[1]);
        script.run_ms(4_000);
        assert!(script.keeps_hearing(member), "{member}");
    }
}

const BELOW_X: [(&str, IfId, &str, IfId, &str); 2] = [(A, 1, X, 1, "CORE"), (X, 2, Y, 1, "CHILD")];

#[test]
fn new_roots_reach_a_member_none_of_whose_cores_has_a_replica() {
    assert!(Script::small(&[A, X], &BELOW_X).hears_of_new_roots(Y, X));
}

#[test]
fn ways_past_the_cores_outlast_a_restart_of_all_replicas_at_once() {
    let mut script = Script::small(&[A, X], &BELOW_X);
    script.run_ms(20_000);
    script.each_replica(X, |replica| Fault::Kill(replica, DiskAfter::Kept));
    let kills = script.each_replica(Y, |replica| Fault::Kill(replica, DiskAfter::Kept));
    kills.into_iter().for_each(|kill| script.world.end(kill));
    assert!(script.keeps_hearing(Y));
}

#[test]
fn ways_past_the_cores_outlast_a_restart_of_each_replica_in_turn() {
    let mut script = Script::small(&[A, X], &BELOW_X);
    script.each_replica(X, |replica| Fault::Kill(replica, DiskAfter::Kept));
    for replica in script.world.replicas_of(ia(Y)) {
        let kill = Fault::Kill(replica, DiskAfter::Kept);
        script.world.begin(kill);
        script.world.end(kill);
        script.run_ms(3_000);
    }
    assert!(script.keeps_hearing(Y));
}

#[test]
fn a_links_return_reaches_a_member_none_of_whose_cores_has_a_replica() {
    for (core, member) in [(X, Y), (B, D)] {
        a_links_return_reaches(member, core);
    }
}

fn a_links_return_reaches(member: &str, core: &str) {
    let links = [(A, 1, core, 1, "CORE"), (core, 2, member, 1, "CHILD"), (A, 2, C, 1, "CHILD")];
    let mut script = Script::small(&[A, core], &links);
    let is_down =
        |script: &mut Script| script.world.directory(script.host(member)).0.is_down(ia(A), 2);
    script.want(member, C);
    let cut = Fault::Cut(script.slot(A, 2));
    script.world.begin(cut);
    script.run_ms(8_000);
    assert!(is_down(&mut script));
    script.each_replica(core, |replica| Fault::Kill(replica, DiskAfter::Kept));
    script.run_ms(5_000);
    script.world.end(cut);
    script.run_ms(5_000);
    assert!(!is_down(&mut script));
}

/// Cores in a row with so many children each, named by the core and 1, 2 and so on.
fn families(cores: &[&str], children: IfId) -> Script {
    let mut script = cold_families(cores, children);
    script.run_ms(20_000);
    script
}

/// The moment at which those start.
fn cold_families(cores: &[&str], children: IfId) -> Script {
    let names = cores.iter().flat_map(|core| (1..=children).map(move |n| (core, n)));
    let names = Vec::from_iter(names.map(|(&core, n)| (core, n, format!("{core}{n}"))));
    let row = cores.windows(2).map(|pair| (pair[0], 100, pair[1], 101, "CORE"));
    let down = names.iter().map(|(core, n, child)| (*core, *n, child.as_str(), 1, "CHILD"));
    Script::small_and_cold(cores, &Vec::from_iter(row.chain(down)))
}

/// Kills every replica of the `dead`. Returns the members that run, and lack 5 s later a revocation
/// that `by` has made `after_ms`.
fn left_out(mut script: Script, dead: &[&str], after_ms: u64, by: &str) -> BTreeSet<String> {
    for member in dead {
        script.each_replica(member, |replica| Fault::Kill(replica, DiskAfter::Kept));
    }
    script.run_ms(after_ms);
    let revocation = script.world.revoke_a_host(ia(by));
    script.run_ms(5_000);
    let world = &script.world;
    let lacks =
        |&node: &NodeId| world.replica(node).is_some_and(|it| !it.trust().holds(revocation));
    world.replicas().filter(lacks).map(|node| world.isd_as(node).to_string()).collect()
}

#[test]
fn a_revocation_reaches_every_member_while_no_core_has_a_replica() {
    let rows: [&[&str]; 3] =
        [&["1-1", "1-2"], &["1-1", "2-1"], &["1-1", "1-2", "1-3", "2-1", "3-1"]];
    for cores in rows {
        for by in ["1-11", "1-16"] {
            assert_eq!(left_out(families(cores, 6), cores, 5_000, by), [].into(), "{cores:?} {by}");
        }
    }
}

#[test]
fn a_revocation_passes_three_dead_members_beside_the_only_core() {
    let dead = ["1-1", "1-11", "1-12", "1-13"];
    assert_eq!(left_out(families(&["1-1"], 6), &dead, 5_000, "1-16"), [].into());
}

#[test]
fn a_revocation_reaches_every_member_in_time_if_the_cores_die_at_that_moment() {
    let cores = ["1-1", "1-2"];
    assert_eq!(left_out(families(&cores, 6), &cores, 0, "1-16"), [].into());
}

/// TR-29. Whichever two members run, one of them gets through to the other.
#[test]
fn a_revocation_reaches_the_only_other_member_that_runs() {
    let cores = ["1-1", "1-2", "1-3", "1-4", "1-5", "2-1", "2-2", "2-3", "2-4"];
    let pairs = [("1-16", "1-15"), ("1-16", "2-46"), ("1-16", "1-5"), ("2-4", "1-26")];
    let among_cores = [("1-1", "2-2"), ("1-2", "2-3"), ("1-3", "2-4"), ("2-4", "1-1")];
    for (by, other) in pairs.into_iter().chain(among_cores) {
        let mut script = families(&cores, 6);
        script.run_ms(15_000);
        let members = script.world.blueprint.members.iter().map(|it| it.topology.isd_as);
        let dead =
            Vec::from_iter(members.map(|it| it.to_string()).filter(|it| it != by && it != other));
        let dead = Vec::from_iter(dead.iter().map(String::as_str));
        assert_eq!(left_out(script, &dead, 5_000, by), [].into(), "{by} {other}");
    }
}

/// Those two come last among the ends that each dials.
#[test]
fn a_revocation_is_in_time_although_ninety_members_die_at_that_moment() {
    let mut script = families(&["1-1"], 92);
    script.run_ms(40_000);
    let dead = Vec::from_iter((1..=90).map(|n| format!("1-1{n}")));
    let dead = Vec::from_iter(dead.iter().map(String::as_str).chain(["1-1"]));
    assert!(left_out(script, &dead, 0, "1-192").is_empty(), "it is late");
}

#[test]
fn a_revocation_takes_second_links_past_a_dead_core_and_dead_hubs() {
    let dead = ["1-1", "1-2", "1-3", "1-4", "1-5"];
    let ends = [("1-6", 1), ("1-7", 1), ("1-6", 2), ("1-7", 2)];
    let ends = dead[1..].iter().map(|&hub| (hub, 1)).chain(ends);
    let links = Vec::from_iter((1..).zip(ends).map(|(id, it)| (dead[0], id, it.0, it.1, "CHILD")));
    for cuts in [[1, 1], [1, 2], [2, 1], [2, 2]] {
        let mut script = Script::small(&dead[..1], &links);
        script.run_ms(30_000);
        for member in dead {
            script.each_replica(member, |replica| Fault::Kill(replica, DiskAfter::Kept));
        }
        for (member, id) in ["1-6", "1-7"].into_iter().zip(cuts) {
            script.world.begin(Fault::Cut(script.slot(member, id)));
        }
        assert!(left_out(script, &[], 10_000, "1-6").is_empty(), "it has stopped");
    }
}

/// Two dead cores have a member each, with two links to it. Whether news passes once each of
/// those has lost the link that `cuts` names.
fn passes_between_dead_cores(cuts: &[IfId]) -> bool {
    let down = [1, 2].map(|id| [(A, id, C, id, "CHILD"), (B, id, D, id, "CHILD")]);
    let mut script =
        Script::small(&[A, B], &[down.as_flattened(), &[(A, 3, B, 3, "CORE")]].concat());
    script.run_ms(30_000);
    for core in [A, B] {
        script.each_replica(core, |replica| Fault::Kill(replica, DiskAfter::Kept));
    }
    for (member, &id) in [C, D].into_iter().zip(cuts) {
        script.world.begin(Fault::Cut(script.slot(member, id)));
    }
    left_out(script, &[], 10_000, C).is_empty()
}

#[test]
fn a_revocation_takes_second_links_below_two_dead_cores() {
    assert!(passes_between_dead_cores(&[]), "it does not pass with no cut");
    let passes = [[1, 1], [1, 2], [2, 1], [2, 2]].map(|cuts| passes_between_dead_cores(&cuts));
    assert_eq!(passes, [true; 4], "it has stopped");
}

/// TR-36. The cores have three links, and the slowest stays.
#[test]
fn a_revocation_passes_a_dead_core_whatever_became_of_its_fastest_links() {
    for (cut_before, cut_after) in [(&[1, 2][..], None), (&[], Some(1)), (&[1], Some(2))] {
        let cores = [1, 2, 3].map(|id| (A, id, B, id, "CORE"));
        let links = [&cores[..], &[(A, 4, C, 1, "CHILD"), (B, 4, D, 1, "CHILD")]].concat();
        let mut script = Script::small(&[A, B], &links);
        script.run_ms(130_000);
        for &id in cut_before {
            script.world.begin(Fault::Cut(script.slot(A, id)));
            script.run_ms(6_000);
        }
        script.each_replica(A, |replica| Fault::Kill(replica, DiskAfter::Kept));
        cut_after.inspect(|&id| script.world.begin(Fault::Cut(script.slot(A, id))));
        assert_eq!(left_out(script, &[], 5_000, C), [].into(), "{cut_before:?} {cut_after:?}");
    }
}

#[test]
fn a_links_return_spreads_from_its_ends_while_the_core_has_no_replica() {
    let [core, sender, upper, lower, next, last] = ["1-1", "1-6", "1-7", "1-8", "1-9", "1-10"];
    // The core's ways lead to its first members, and to none of the others.
    let children = (1..).zip(["1-2", "1-3", "1-4", "1-5", sender, upper]);
    let chain = [(upper, 2, lower, 1), (lower, 2, next, 1), (next, 2, last, 1)];
    let links = children.map(|(id, child)| (core, id, child, 1)).chain(chain);
    let links = Vec::from_iter(links.map(|(a, a_id, b, b_id)| (a, a_id, b, b_id, "CHILD")));
    let mut script = Script::small(&[core], &links);
    let listed = |script: &Script| {
        [sender, last].map(|member| {
            let states =
                script.world.replica(script.replica(member, 0)).unwrap().store().link_states();
            states.is_down(ia(upper), 2) || states.is_down(ia(lower), 1)
        })
    };
    script.run_ms(10_000);
    for _ in 0..2 {
        let cut = Fault::Cut(script.slot(upper, 2));
        script.world.begin(cut);
        script.run_ms(70_000);
        assert_eq!(listed(&script), [true; 2]);
        let kills = script.each_replica(core, |replica| Fault::Kill(replica, DiskAfter::Kept));
        script.run_ms(5_000);
        script.world.end(cut);
        script.run_ms(6_000);
        assert_eq!(listed(&script), [false; 2]);
        kills.into_iter().for_each(|kill| script.world.end(kill));
        script.run_ms(60_000);
    }
}

/// Every fourth member stays alive. They are leaves, so only their ways join them.
#[test]
fn a_member_of_a_large_network_keeps_ways_to_a_part_of_it_and_still_reaches_all() {
    let cores = ["1-1", "2-1", "3-1"];
    let mut script = families(&cores, 50);
    script.world.run_for(Duration::from_secs(50));
    for node in script.world.replicas_of(ia("1-140")) {
        let ways = script.world.replica(node).unwrap().store().segments(Shelf::Beacon).count();
        assert!((80..120).contains(&ways), "{ways}");
    }
    let leaves = (1..=50).filter(|n| n % 4 != 0).flat_map(|n| cores.map(|it| format!("{it}{n}")));
    let leaves = Vec::from_iter(leaves);
    let dead = Vec::from_iter(leaves.iter().map(String::as_str).chain(cores));
    assert_eq!(left_out(script, &dead, 0, "1-140"), [].into());
}

#[test]
fn a_new_network_collects_its_ways_as_it_starts_and_not_under_its_first_load() {
    let mut script = cold_families(&["1-1", "2-1", "3-1"], 50);
    script.world.run_for(Duration::from_secs(10));
    let ways = |script: &Script| {
        let replicas = ["1-1", "1-140"].into_iter().flat_map(|it| script.world.replicas_of(ia(it)));
        let store = |node| script.world.replica(node).unwrap().store();
        Vec::from_iter(replicas.map(|node| store(node).segments(Shelf::Beacon).count()))
    };
    let at_first = ways(&script);
    script.world.run_for(Duration::from_secs(30));
    assert_eq!(at_first, ways(&script));
}

/// TR-29 is open: a way has one spare.
#[test]
#[should_panic(expected = "it has stopped")]
fn known_issue_a_revocation_takes_a_third_link_below_two_dead_cores() {
    let down = [1, 2, 3].map(|id| [(A, id, C, id, "CHILD"), (B, id, D, id, "CHILD")]);
    let passes = |cuts: &[IfId]| {
        let mut script =
            Script::small(&[A, B], &[down.as_flattened(), &[(A, 4, B, 4, "CORE")]].concat());
        script.run_ms(30_000);
        for (core, member) in [(A, C), (B, D)] {
            script.each_replica(core, |replica| Fault::Kill(replica, DiskAfter::Kept));
            cuts.iter().for_each(|&id| script.world.begin(Fault::Cut(script.slot(member, id))));
        }
        left_out(script, &[], 10_000, C).is_empty()
    };
    assert!(passes(&[1]), "it does not pass one cut");
    assert_eq!([[1, 2], [1, 3], [2, 3]].map(|cuts| passes(&cuts)), [true; 3], "it has stopped");
}
