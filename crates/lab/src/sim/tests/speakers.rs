//! One replica's view of the routers is not its member's.

use tessa_config::Member;

use tessa_trust::{Acts, Change, ConfigFile};

use super::*;
use crate::sim::world::Process;
use crate::sim::{DiskAfter, Fault};

impl Script {
    fn signed(&mut self) -> f64 {
        self.world.metric_sum("tessa_link_states_signed_total")
    }

    fn speakers(&mut self, member: &str) -> Vec<usize> {
        let mut speaks = |index| {
            let snapshot = self.world.snapshot(self.replica(member, index));
            snapshot.is_some_and(|it| it.into_status()["speaker"] == true)
        };
        (0..3).filter(|&index| speaks(index)).collect()
    }

    /// The member's interfaces that A holds for down.
    fn listed(&self, member: &str) -> Vec<IfId> {
        let states = self.world.replica(self.replica(A, 0)).unwrap().store().link_states();
        states.get(ia(member)).map(|state| state.down().to_vec()).unwrap_or_default()
    }

    /// Cuts one replica off from its siblings.
    pub(super) fn part(&mut self, member: &str, index: usize) {
        let alone = self.replica(member, index);
        for other in self.world.replicas_of(ia(member)).filter(|&other| other != alone) {
            self.world.begin(Fault::Block(alone, other));
            self.world.begin(Fault::Block(other, alone));
        }
    }
}

#[test]
fn a_speaker_that_misses_routers_hands_over_to_a_sibling_that_hears_them() {
    for (routers, stock) in [(&[0, 1][..], false), (&[1], false), (&[1], true)] {
        let mut script = Script::new();
        if stock {
            script.world.begin(Fault::MuteRouter(ia(C), 1));
            script.run_ms(10_000);
        }
        let first = script.replica(C, 0);
        let faults = Vec::from_iter(routers.iter().map(|&at| Fault::PartFromRouter(first, at)));
        faults.iter().for_each(|&fault| script.world.begin(fault));
        script.run_ms(if stock { 4_000 } else { 3_000 });
        for _ in 0..10 {
            assert_eq!(script.speakers(C), [1], "{routers:?} {stock}");
            let answer = script.look_up(Y, None, D).unwrap();
            assert!(is_complete(&answer) && crosses(&answer, C, 2));
        }
        assert!(script.alarms(first).contains("answers only this replica's siblings"));
        faults.iter().for_each(|&fault| script.world.end(fault));
        script.run_ms(5_000);
        assert_eq!((script.speakers(C), script.alarms(first)), (vec![0], String::new()));
        assert_eq!(script.signed(), 0.0, "{routers:?} {stock}");
    }
}

#[test]
fn a_speaker_takes_a_siblings_word_where_no_replica_hears_every_router() {
    let mut script = Script::new();
    for (replica, router) in [(0, 1), (1, 0), (2, 0)] {
        script.world.begin(Fault::PartFromRouter(script.replica(C, replica), router));
    }
    script.run_ms(20_000);
    assert_eq!((script.signed(), script.speakers(C)), (0.0, vec![1]));
    let is_listed = |script: &Script| {
        let store = script.world.replica(script.replica(C, 1)).unwrap().store();
        [1, 2, 3].map(|id| store.link_states().is_down(ia(C), id))
    };
    let cut = Fault::Cut(script.slot(C, 1));
    script.world.begin(cut);
    script.run_ms(3_000);
    assert_eq!(is_listed(&script), [true, false, false]);
    script.world.end(cut);
    script.run_ms(3_000);
    assert_eq!(is_listed(&script), [false; 3]);
}

#[test]
fn the_two_halves_of_a_member_do_not_take_turns_signing() {
    let mut script = Script::new();
    script.part(E, 0);
    for (replica, router) in [(0, 1), (1, 0), (2, 0)] {
        script.world.begin(Fault::PartFromRouter(script.replica(E, replica), router));
    }
    script.world.run_for(Duration::from_secs(15));
    let signed = script.signed();
    script.world.run_for(Duration::from_secs(30));
    assert_eq!((script.signed(), script.listed(E)), (signed, vec![1]));
}

#[test]
fn a_replica_without_a_majority_does_not_undo_a_drain_that_it_missed() {
    let mut script = Script::new();
    script.part(C, 0);
    script.world.run_for(Duration::from_secs(8));
    // As a machine that has been replaced, it is not sent the member's new folder.
    let old = script.replica(C, 0);
    let replica = std::mem::replace(&mut script.world.nodes[old].process, Process::Dead);
    script.world.reload(ia(C), |member| member.settings.drained = [3].into());
    script.world.nodes[old].process = replica;
    script.world.run_for(Duration::from_secs(2));
    for _ in 0..600 {
        script.world.run_for(Duration::from_millis(100));
        assert_eq!(script.listed(C), [3]);
    }
    assert_eq!(script.signed(), 1.0);
}

#[test]
fn a_lone_survivor_still_signs_what_its_routers_report() {
    let mut script = Script::new();
    for replica in [0, 1] {
        script.world.begin(Fault::Kill(script.replica(C, replica), DiskAfter::Kept));
    }
    let cut = Fault::Cut(script.slot(C, 3));
    script.world.begin(cut);
    script.run_ms(5_000);
    assert_eq!(script.listed(C), [3]);
    script.world.end(cut);
    script.run_ms(5_000);
    assert!(script.listed(C).is_empty());
}

#[test]
fn a_link_that_was_removed_while_both_ends_were_stopped_is_listed_as_down() {
    let mut script = Script::new();
    let nodes = [C, E].into_iter().flat_map(|member| script.world.replicas_of(ia(member)));
    let kills = Vec::from_iter(nodes.map(|node| Fault::Kill(node, DiskAfter::Kept)));
    kills.iter().for_each(|&kill| script.world.begin(kill));
    for (member, id) in [(C, 3), (E, 1)] {
        let remove = |member: &mut Member| {
            let routers = member.topology.routers.iter_mut();
            routers.for_each(|router| router.interfaces.retain(|it| it.id != id));
        };
        script.world.reload(ia(member), remove);
    }
    kills.iter().for_each(|&kill| script.world.end(kill));
    script.run_ms(4_000);
    assert_eq!(script.listed(E), [1]);
}

#[test]
fn a_held_link_returns_when_the_other_way_is_cut_further_up() {
    let links = [(A, 1, E, 1, "CHILD"), (A, 2, C, 1, "CHILD"), (C, 2, E, 2, "CHILD")];
    let mut script = Script::small(&[A], &links);
    let (flap, cut) = (Fault::Cut(script.slot(A, 1)), Fault::Cut(script.slot(A, 2)));
    // More than once, so that no round of comparisons happens to bring the news.
    for flaps in [9, 1, 1] {
        for _ in 0..flaps {
            script.world.begin(flap);
            script.run_ms(2_000);
            script.world.end(flap);
            script.run_ms(2_000);
        }
        assert!(script.listed(A).contains(&1));
        script.world.begin(cut);
        script.run_ms(3_000);
        assert_eq!((script.listed(A), script.listed(E)), (vec![2], vec![]));
        script.world.end(cut);
        script.run_ms(5_000);
    }
}

#[test]
fn a_childs_only_link_is_not_held_although_its_calls_reach_a_standby() {
    let mut script = Script::small(&[A], &[(A, 1, C, 1, "CHILD"), (C, 2, E, 1, "CHILD")]);
    let (kill, flap) =
        (Fault::Kill(script.replica(C, 0), DiskAfter::Kept), Fault::Cut(script.slot(C, 2)));
    script.world.begin(kill);
    for round in 0..9 {
        script.world.begin(flap);
        script.run_ms(3_000);
        script.world.end(flap);
        script.run_ms(3_000);
        assert!(script.listed(C).is_empty(), "it is held after failure {round}");
        if round == 0 {
            script.world.end(kill);
            script.run_ms(10_000);
            assert_eq!(script.speakers(C), [0]);
        }
    }
}

#[test]
fn a_lone_survivor_takes_back_the_links_of_a_router_that_returns() {
    let mut script = Script::new();
    let death = Fault::KillRouter(ia(C), 1);
    script.world.begin(death);
    script.run_ms(6_000);
    for replica in [0, 1] {
        script.world.begin(Fault::Kill(script.replica(C, replica), DiskAfter::Kept));
    }
    script.run_ms(6_000);
    assert_eq!(script.listed(C), [2, 3]);
    script.world.end(death);
    script.run_ms(5_000);
    assert!(script.listed(C).is_empty());
}

#[test]
fn a_member_that_is_cut_off_further_up_raises_an_alarm() {
    let mut script = Script::new();
    let (cut, node) = (Fault::Cut(script.slot(A, 3)), script.replica(D, 1));
    script.world.begin(cut);
    script.run_ms(3_000);
    assert!(script.alarms(node).contains("no segment leads to a core"));
    script.world.end(cut);
    script.run_ms(6_000);
    assert_eq!(script.alarms(node), "");
}

#[test]
fn a_replica_that_restarts_alone_takes_back_a_repaired_link() {
    for disk in [DiskAfter::Kept, DiskAfter::Old] {
        let mut script = Script::new();
        script.world.back_up();
        let cut = Fault::Cut(script.slot(C, 2));
        script.world.begin(cut);
        script.run_ms(8_000);
        let kills = [0, 1, 2].map(|replica| Fault::Kill(script.replica(C, replica), disk));
        kills.into_iter().for_each(|kill| script.world.begin(kill));
        script.world.end(cut);
        script.world.end(kills[2]);
        script.run_ms(12_000);
        assert!(crosses(&script.look_up(A, None, D).unwrap(), C, 2), "{disk:?}");
    }
}

#[test]
fn hosts_and_members_leave_a_standby_that_cannot_reach_a_router() {
    for standby in [1, 2] {
        let mut script = Script::new();
        let deaf = script.replica(X, standby);
        // Has the child call that one.
        let others = (0..3).filter(|&it| it != standby).map(|it| script.replica(X, it));
        let blocks = others.flat_map(|to| script.world.replicas_of(ia(Y)).map(move |it| (it, to)));
        let blocks = Vec::from_iter(blocks.map(|(from, to)| Fault::Block(from, to)));
        blocks.iter().for_each(|&block| script.world.begin(block));
        script.run_ms(40_000);
        (0..3).for_each(|replica| _ = script.look_up(Y, Some(replica), A));
        blocks.iter().for_each(|&block| script.world.end(block));
        // The child is behind the first router, and so is one of the two ways to the other cores.
        script.world.begin(Fault::Cut(script.slot(X, 1)));
        script.run_ms(5_000);
        script.world.begin(Fault::PartFromRouter(deaf, 1));
        script.run_ms(1_000);
        let routes = [X, Y].map(|from| (from, script.want(from, D)));
        script.run_ms(6_000);
        for (from, route) in routes {
            assert!(script.paths(from, route) > 0, "{from} at replica {standby}");
        }
        assert!(script.alarms(deaf).contains("answers only this replica's siblings"));
    }
}

#[test]
fn members_and_cores_leave_a_cores_replica_that_is_cut_off_from_its_siblings() {
    for lone in 0..3 {
        let links = [(A, 1, B, 1, "CHILD"), (A, 2, C, 1, "CHILD"), (A, 3, X, 1, "CORE")];
        let mut script = Script::small(&[A, X], &[&links[..], &[(C, 2, D, 1, "CHILD")]].concat());
        // Has every speaker call that one.
        let others = (0..3).filter(|&it| it != lone).map(|it| script.replica(A, it));
        let callers = [B, C, D, X].map(|member| script.replica(member, 0));
        let blocks = Vec::from_iter(others.flat_map(|to| callers.map(|it| Fault::Block(it, to))));
        blocks.iter().for_each(|&block| script.world.begin(block));
        (0..20).for_each(|_| _ = script.look_up(X, Some(0), D));
        blocks.iter().for_each(|&block| script.world.end(block));
        script.part(A, lone);
        script.run_ms(3_000);
        let routes = [B, X].map(|from| (from, script.want(from, D)));
        script.run_ms(2_000);
        for (from, route) in routes {
            assert!(script.paths(from, route) > 0, "{from}, without replica {lone}");
        }
        for from in [B, X] {
            script.look_up(from, Some(1), D);
            let answer = script.look_up(from, Some(1), D).unwrap();
            assert!(is_complete(&answer), "{from}, without replica {lone}");
        }
    }
}

/// Runs for a minute in which these faults are on whenever `is_on` says so, which is asked every 10 ms.
/// Returns the share of lookups below core A that get no whole answer in its second half.
fn share_lost(script: &mut Script, faults: &[Fault], mut is_on: impl FnMut(u64) -> bool) -> f64 {
    let mut was_on = false;
    for millis in (0..=60_000).step_by(10) {
        let on = is_on(millis) && millis < 60_000;
        if std::mem::replace(&mut was_on, on) != on {
            let set = if on { World::begin } else { World::end };
            faults.iter().for_each(|&fault| set(&mut script.world, fault));
        }
        if millis == 30_000 {
            script.answers();
        }
        if millis % 200 == 0 {
            script.ask(D, Some(1), Y);
        }
        script.run_ms(10);
    }
    let answers = script.answers();
    answers.iter().filter(|it| !is_complete(it)).count() as f64 / answers.len() as f64
}

/// A's speaker gives way while it has these faults, and speaks again afterwards.
fn assert_it_gives_way(faults: fn(NodeId) -> Vec<Fault>, is_on: impl FnMut(u64) -> bool) {
    let mut script = Script::new();
    let first = script.replica(A, 0);
    let lost = share_lost(&mut script, &faults(first), is_on);
    assert!(lost == 0.0, "{lost} are lost, though its siblings are sound");
    assert!(script.alarms(first).contains("keeps stalling or losing packets"));
    script.run_ms(25_000);
    assert_eq!((script.speakers(A), script.alarms(first)), (vec![0], String::new()));
}

#[test]
fn a_cores_speaker_that_stutters_leaves_its_members_to_a_sibling() {
    for every_ms in [1_200, 2_500] {
        assert_it_gives_way(|node| vec![Fault::Pause(node)], |millis| millis % every_ms >= 50);
    }
}

#[test]
fn a_cores_speaker_that_loses_packets_leaves_its_members_to_a_sibling() {
    let mut rng = fastrand::Rng::with_seed(1);
    let parted = |node| [0, 1].map(|router| Fault::PartFromRouter(node, router)).into();
    assert_it_gives_way(parted, |_| rng.u8(..3) == 0);
}

/// WC-1.
#[test]
fn a_speaker_that_stutters_gives_way_although_it_alone_has_later_settings() {
    let (mut script, mut acts) = (Script::new(), Acts::default());
    let first = script.replica(A, 0);
    acts.record(&Change::File(ConfigFile::Settings, Some("{}".into())), None);
    script.world.replica_mut(first).unwrap().on_acts(&acts);
    let lost = share_lost(&mut script, &[Fault::Pause(first)], |millis| millis % 2_500 >= 50);
    assert!(lost == 0.0, "{lost} are lost, though its siblings are sound");
    script.run_ms(25_000);
    assert_eq!(script.speakers(A), [0]);
}

#[test]
fn a_speaker_whose_worker_is_late_does_not_give_way_to_an_idle_sibling() {
    let mut script = Script::new();
    let first = script.replica(A, 0);
    share_lost(&mut script, &[Fault::Starve(first)], |millis| millis % 700 >= 50);
    assert_eq!((script.speakers(A), script.alarms(first)), (vec![0], String::new()));
}

#[test]
fn no_replica_gives_way_where_all_stutter() {
    let mut script = Script::new();
    let nodes = script.world.replicas_of(ia(A));
    share_lost(&mut script, &Vec::from_iter(nodes.clone().map(Fault::Pause)), |it| {
        it % 1_200 >= 50
    });
    assert!(nodes.into_iter().all(|node| !script.alarms(node).contains("keeps stalling")));
}

#[test]
fn a_replica_that_has_given_way_works_again_when_its_siblings_die() {
    let mut script = Script::new();
    let first = script.replica(A, 0);
    share_lost(&mut script, &[Fault::Pause(first)], |millis| millis % 1_200 >= 50);
    script.world.begin(Fault::Kill(script.replica(A, 1), DiskAfter::Kept));
    script.run_ms(2_000);
    assert_eq!(script.speakers(A), [2]);
    script.world.begin(Fault::Kill(script.replica(A, 2), DiskAfter::Kept));
    script.run_ms(2_000);
    assert!(script.speakers(A) == [0] && !script.alarms(first).contains("keeps stalling"));
}

#[test]
fn a_replica_that_has_given_way_works_again_when_its_siblings_lose_the_routers() {
    for is_one_dead in [false, true] {
        let mut script = Script::new();
        let nodes = [0, 1, 2].map(|at| script.replica(A, at));
        share_lost(&mut script, &[Fault::Pause(nodes[0])], |millis| millis % 1_200 >= 50);
        for (node, router) in nodes[1..].iter().flat_map(|&node| [(node, 0), (node, 1)]) {
            script.world.begin(Fault::PartFromRouter(node, router));
        }
        if is_one_dead {
            script.world.begin(Fault::Kill(nodes[2], DiskAfter::Kept));
        }
        script.run_ms(3_000);
        assert_eq!(script.speakers(A), [0], "{is_one_dead}");
        assert!(crosses(&script.look_up(D, None, Y).unwrap(), X, 3), "{is_one_dead}");
        script.run_ms(2_000);
        assert!(is_complete(&script.look_up(D, None, Y).unwrap()), "{is_one_dead}");
    }
}
