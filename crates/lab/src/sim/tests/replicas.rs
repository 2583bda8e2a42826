//! Replicas that die, and come back with whatever disk.

use tessa_path::testing::ia;

use super::{A, B, C, D, E, Script, Y, crosses, is_complete};
use crate::sim::{Census, Checker, DiskAfter, Fault, NodeId};

#[test]
fn after_a_power_loss_everywhere_lookups_are_whole_within_three_seconds() {
    let mut script = Script::new();
    let whole = script.look_up(Y, None, D).unwrap().segments().count();
    let kills: Vec<_> =
        script.world.replicas().map(|node| Fault::Kill(node, DiskAfter::Synced)).collect();
    kills.iter().for_each(|&kill| script.world.begin(kill));
    script.checker.check_disks(&mut script.world, None);
    script.run_ms(5_000);
    kills.iter().for_each(|&kill| script.world.end(kill));
    script.run_ms(3_000);
    let answer = script.look_up(Y, None, D).unwrap();
    assert!(is_complete(&answer) && answer.segments().count() == whole);
}

/// Kills these replicas of a network that has run for a minute, and starts them again.
fn restarted(which: impl Fn(&Script) -> Vec<NodeId>) -> Script {
    let mut script = Script::new();
    script.run_ms(60_000);
    let kills: Vec<_> =
        which(&script).into_iter().map(|n| Fault::Kill(n, DiskAfter::Kept)).collect();
    kills.iter().for_each(|&kill| script.world.begin(kill));
    script.run_ms(5_000);
    kills.iter().for_each(|&kill| script.world.end(kill));
    script
}

/// How many neighbours the member's first replica has dialled and reached.
fn neighbours_reached(script: &mut Script, member: &str) -> usize {
    let node = script.replica(member, 0);
    let status = script.world.snapshot(node).unwrap().into_status();
    status["neighbours"].as_array().unwrap().iter().filter(|n| n["connected"] == true).count()
}

#[test]
fn after_a_restart_of_all_lookups_are_answered_and_every_neighbour_is_reached() {
    let mut script = restarted(|script| script.world.replicas().collect());
    script.run_ms(1_500);
    assert!(is_complete(&script.look_up(Y, None, D).unwrap()));
    assert_eq!(neighbours_reached(&mut script, C), 3);
}

#[test]
fn a_speaker_that_restarts_alone_reaches_every_neighbour_at_once() {
    let mut script = restarted(|script| vec![script.replica(C, 0)]);
    script.run_ms(1_500);
    assert_eq!(neighbours_reached(&mut script, C), 3);
}

#[test]
fn a_restarted_member_does_not_put_off_registering_what_its_core_lacks() {
    let mut script = Script::new();
    script.run_ms(60_000);
    let kills = |member, disk| [0, 1, 2].map(|n| Fault::Kill(script.replica(member, n), disk));
    let (member, core) = (kills(D, DiskAfter::Kept), kills(A, DiskAfter::Empty));
    member.into_iter().chain(core).for_each(|kill| script.world.begin(kill));
    core.into_iter().for_each(|kill| script.world.end(kill));
    // No promise covers what was saved before.
    script.checker = Checker::default();
    script.run_ms(40_000);
    let is_registered = |script: &Script| Census::of(&script.world).registered.contains_key(&ia(D));
    assert!(!is_registered(&script));
    member.into_iter().for_each(|kill| script.world.end(kill));
    script.run_ms(2_000);
    assert!(is_registered(&script));
}

#[test]
fn a_member_that_lost_every_disk_is_restored_from_the_sources() {
    let mut script = Script::new();
    let kills = [0, 1, 2].map(|replica| Fault::Kill(script.replica(B, replica), DiskAfter::Empty));
    kills.into_iter().for_each(|kill| script.world.begin(kill));
    kills.into_iter().for_each(|kill| script.world.end(kill));
    // No promise covers what was saved before.
    script.checker = Checker::default();
    script.run_ms(12_000);
    assert!(crosses(&script.look_up(A, None, E).unwrap(), B, 3));
}

#[test]
fn answers_are_partial_and_the_alarm_names_the_missing_replica() {
    let mut script = Script::new();
    let [away, restarted] =
        [2, 0].map(|replica| Fault::Kill(script.replica(E, replica), DiskAfter::Kept));
    script.world.begin(away);
    script.world.begin(restarted);
    script.world.end(restarted);
    script.run_ms(3_000);
    let answer = script.look_up(E, None, Y).unwrap();
    assert!(!is_complete(&answer) && crosses(&answer, E, 2));
    let node = script.replica(E, 1);
    assert!(script.alarms(node).contains("control-3"));
    script.world.end(away);
    script.run_ms(1_000);
    assert!(is_complete(&script.look_up(E, None, Y).unwrap()));
}

#[test]
fn an_idle_network_writes_nothing_and_sends_little() {
    let mut script = Script::new();
    script.run_ms(10_000);
    let commits = script.world.metric_sum("tessa_store_commits_total");
    script.world.measure_traffic();
    script.run_ms(600_000);
    assert_eq!(script.world.metric_sum("tessa_store_commits_total"), commits);
    let (messages, _) = script.world.traffic.as_ref().unwrap()["links"];
    assert!(messages < 600 * 7 * 2, "{messages} messages about links from 7 members in 600 s");
}
