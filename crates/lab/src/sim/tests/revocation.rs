//! A dead link leaves every answer within 5 s, and a healthy one never does.

use tessa_control::{Action, Sender};
use tessa_path::testing::ia;
use tessa_path::{LinkState, Policy};
use tessa_proto::tessa::envelope::Body;
use tessa_proto::tessa::links::{LinksMessage, States, links_message::Kind};
use tessa_rpc::Peer;
use tessa_trust::Domain;

use super::{A, B, C, D, E, Script, X, Y, crosses, is_complete};
use crate::sim::{DiskAfter, Fault};

#[test]
fn a_cut_link_leaves_every_replica_near_and_far_and_returns_without_new_beacons() {
    let mut script = Script::new();
    let ask_everywhere = |script: &mut Script| {
        for from in [A, B, D, X, Y] {
            (0..3).for_each(|replica| script.ask(from, Some(replica), E));
        }
        script.run_ms(2_000);
        let answers = script.answers();
        assert!(answers.len() == 15 && answers.iter().all(is_complete));
        answers.iter().filter(|answer| crosses(answer, C, 3)).count()
    };
    assert_eq!(ask_everywhere(&mut script), 15);
    let beacons = script.world.metric_sum("tessa_beacons_sent_total");
    let cut = Fault::Cut(script.slot(C, 3));
    script.world.begin(cut);
    script.run_ms(2_000);
    assert_eq!(ask_everywhere(&mut script), 0);
    script.world.end(cut);
    script.run_ms(2_000);
    assert_eq!(ask_everywhere(&mut script), 15);
    assert_eq!(script.world.metric_sum("tessa_beacons_sent_total"), beacons);
}

#[test]
fn a_member_that_slept_through_a_revocation_does_not_serve_the_link() {
    let mut script = Script::new();
    assert!(crosses(&script.look_up(E, Some(0), A).unwrap(), E, 2));
    let pauses = [0, 1, 2].map(|replica| Fault::Pause(script.replica(E, replica)));
    pauses.into_iter().for_each(|pause| script.world.begin(pause));
    script.world.begin(Fault::Cut(script.slot(A, 3)));
    script.run_ms(6_000);
    // The questions are the first thing that the replicas read.
    (0..3).for_each(|replica| script.ask(E, Some(replica), B));
    script.run_ms(10);
    pauses.into_iter().for_each(|pause| script.world.end(pause));
    script.run_ms(4_000);
    let answers = script.answers();
    assert!(
        answers.len() == 3
            && answers.iter().all(|answer| crosses(answer, E, 2) && !crosses(answer, A, 3))
    );
}

#[test]
fn an_isolated_replica_answers_busy_and_revokes_nothing() {
    let mut script = Script::new();
    let isolation = Fault::Isolate(script.replica(E, 0));
    script.world.begin(isolation);
    script.run_ms(6_000);
    assert!(script.look_up(E, Some(0), A).is_none());
    assert!(script.look_up(E, Some(1), A).is_some_and(|answer| is_complete(&answer)));
    script.world.end(isolation);
    script.run_ms(5_000);
    assert_eq!(script.checker.open_lookups(), 0);
    assert_eq!(script.world.metric_sum("tessa_link_states_signed_total"), 0.0);
}

#[test]
fn a_link_whose_ends_both_fell_silent_is_left_out_and_other_lookups_go_on() {
    let mut script = Script::new();
    for node in [C, D]
        .into_iter()
        .flat_map(|member| script.world.replicas_of(ia(member)))
        .collect::<Vec<_>>()
    {
        script.world.begin(Fault::Pause(node));
    }
    script.world.begin(Fault::Cut(script.slot(C, 2)));
    script.run_ms(5_000);
    let answer = script.look_up(Y, None, D).unwrap();
    assert!(!is_complete(&answer) && !crosses(&answer, C, 2));
    let answer = script.look_up(Y, None, E).unwrap();
    assert!(
        is_complete(&answer) && crosses(&answer, C, 3),
        "the other end vouches for each of C's other links"
    );
}

#[test]
fn no_healthy_link_drops_out_when_every_speaker_dies_at_once() {
    (0..17).for_each(every_speaker_dies_after);
}

/// So many tenths of a second of lookups, which puts the deaths at that point in the rounds of reports.
fn every_speaker_dies_after(tenths: usize) {
    let mut script = Script::new();
    let whole = script.look_up(Y, Some(2), D).unwrap().segments().count();
    for _ in 0..tenths {
        script.ask(Y, Some(2), D);
        script.run_ms(100);
    }
    for member in [A, B, C, D, E, X, Y] {
        script.world.begin(Fault::Kill(script.replica(member, 0), DiskAfter::Synced));
    }
    for _ in 0..40 {
        script.ask(Y, Some(2), D);
        script.run_ms(200);
    }
    script.run_ms(2_000);
    let answers = script.answers();
    assert_eq!(answers.len(), 40 + tenths);
    let short: Vec<_> =
        answers.iter().filter(|answer| answer.segments().count() != whole).collect();
    assert!(short.is_empty(), "{short:?}");
    assert_eq!(script.world.metric_sum("tessa_links_unvouched_total"), 0.0);
    assert_eq!(script.world.metric_sum("tessa_link_states_signed_total"), 0.0);
}

#[test]
fn a_dead_peering_link_reaches_the_hosts_of_an_uninvolved_network() {
    let mut script = Script::new();
    script.look_up(D, None, Y).unwrap();
    script.world.begin(Fault::Cut(script.slot(E, 3)));
    script.run_ms(2_000);
    let (directory, _) = script.world.directory(script.host(D));
    assert!(directory.is_down(ia(E), 3) && directory.is_down(ia(Y), 2));
}

#[test]
fn two_children_keep_their_shortcut_when_the_link_above_them_is_cut() {
    let mut script = Script::new();
    let host = script.host(D);
    let (directory, now) = script.world.directory(host);
    let route = directory.want(ia(E), &Policy::default(), now);
    script.run_ms(2_000);
    script.world.begin(Fault::Cut(script.slot(A, 3)));
    script.run_ms(600_000);
    let paths = script.world.directory(host).0.paths(route);
    assert!(
        paths.iter().any(|path| path.hops().iter().map(|hop| hop.isd_as).eq([D, C, E].map(ia)))
    );
}

#[test]
fn a_notice_from_a_non_owner_and_a_replayed_one_remove_nothing_and_are_counted() {
    let mut script = Script::new();
    let (cut, target) = (Fault::Cut(script.slot(C, 3)), script.replica(A, 0));
    script.world.begin(cut);
    script.run_ms(2_000);
    let old = script
        .world
        .replica(target)
        .unwrap()
        .store()
        .link_states()
        .get(ia(C))
        .unwrap()
        .bytes()
        .clone();
    script.world.end(cut);
    script.run_ms(3_000);

    // B's signature, on a record that names C as its signer.
    let signed_by = |member| {
        let signer = script.world.blueprint.credentials(ia(member)).installed_signer().clone();
        LinkState::sign(&signer, u64::MAX, [3], script.world.wall()).bytes().clone()
    };
    let decode = |bytes| {
        <tessa_proto::proto::crypto::v1::SignedMessage as prost::Message>::decode(bytes).unwrap()
    };
    let mut forged = decode(signed_by(C));
    forged.signature = decode(signed_by(B)).signature;

    let dropped = |script: &mut Script, reason: &str| {
        let text = script.world.snapshot(target).unwrap().metrics_text();
        tessa_ops::metric_sum(
            &text,
            &format!("tessa_link_states_dropped_total{{reason=\"{reason}\"}}"),
        )
    };
    let outdated = dropped(&mut script, "outdated");
    let states = States { states: vec![old, prost::Message::encode_to_vec(&forged).into()] };
    let sender = script.replica(B, 0);
    script.world.send(
        sender,
        Peer::Neighbour(1),
        Body::Links(LinksMessage { kind: Some(Kind::States(states)) }),
    );
    assert!(crosses(&script.look_up(A, Some(0), E).unwrap(), C, 3));
    assert!(crosses(&script.look_up(Y, None, E).unwrap(), C, 3));
    assert_eq!(
        (dropped(&mut script, "outdated"), dropped(&mut script, "rejected")),
        (outdated + 1.0, 1.0)
    );
}

#[test]
fn a_drained_link_is_left_out_until_it_is_undrained() {
    let mut script = Script::new();
    for drained in [true, false] {
        script.world.reload(ia(C), |member| {
            member.settings.drained = drained.then_some(3).into_iter().collect()
        });
        script.run_ms(500);
        assert_eq!(crosses(&script.look_up(Y, None, E).unwrap(), C, 3), !drained);
    }
}

#[test]
fn a_flapping_link_is_held_down() {
    let mut script = Script::new();
    let cut = Fault::Cut(script.slot(C, 3));
    for _ in 0..30 {
        script.world.begin(cut);
        script.run_ms(2_000);
        script.world.end(cut);
        script.run_ms(2_000);
    }
    let signed = script.world.metric_sum("tessa_link_states_signed_total");
    assert!(signed <= 24.0, "{signed} link states for 60 changes at each end");
    script.run_ms(35_000);
    assert!(crosses(&script.look_up(Y, None, E).unwrap(), C, 3));
}

#[test]
fn a_flapping_link_that_is_the_only_way_returns_within_two_seconds() {
    // D has one parent, and no path may leave a domain to get from A to B.
    for (member, interface) in [(D, 1), (A, 1)] {
        let mut script = Script::new();
        let cut = Fault::Cut(script.slot(member, interface));
        for _ in 0..8 {
            script.world.begin(cut);
            script.run_ms(2_000);
            script.world.end(cut);
            script.run_ms(2_000);
        }
        let to = if member == D { D } else { B };
        assert!(crosses(&script.look_up(A, None, to).unwrap(), member, interface), "{member}");
    }
}

#[test]
fn links_behind_a_stock_router_stay_up_and_are_revoked_when_it_dies() {
    let mut script = Script::new();
    script.world.begin(Fault::MuteRouter(ia(E), 1));
    script.world.begin(Fault::MuteRouter(ia(B), 0));
    script.run_ms(20_000);
    assert_eq!(script.world.metric_sum("tessa_link_states_signed_total"), 0.0);
    assert!(crosses(&script.look_up(Y, None, E).unwrap(), B, 3));
    script.world.begin(Fault::KillRouter(ia(E), 1));
    script.run_ms(3_000);
    let answer = script.look_up(Y, None, E).unwrap();
    assert!(crosses(&answer, C, 3) && !crosses(&answer, B, 3));
}

#[test]
fn a_speaker_back_from_a_pause_does_not_take_a_dead_router_for_alive() {
    let mut script = Script::new();
    script.world.begin(Fault::KillRouter(ia(C), 1));
    script.run_ms(4_000);
    let signed = script.world.metric_sum("tessa_link_states_signed_total");
    let pause = Fault::Pause(script.replica(C, 0));
    script.world.begin(pause);
    script.run_ms(2_000);
    script.world.end(pause);
    script.run_ms(4_000);
    assert_eq!(script.world.metric_sum("tessa_link_states_signed_total"), signed);
}

#[test]
fn a_replica_that_missed_a_revocation_does_not_replace_it_with_good_news_of_another_link() {
    let mut script = Script::new();
    let (cut, absent) = (Fault::Cut(script.slot(E, 1)), script.replica(E, 2));
    script.world.begin(cut);
    script.run_ms(3_000);
    script.world.begin(Fault::Isolate(absent));
    for sibling in [0, 1].map(|replica| script.replica(E, replica)) {
        script.world.begin(Fault::Block(sibling, absent));
    }
    script.world.end(cut);
    script.world.begin(Fault::KillRouter(ia(E), 1));
    script.run_ms(8_000);
    script.world.end(Fault::Isolate(absent));
    for _ in 0..500 {
        script.run_ms(10);
        let parent = script.world.replica(script.replica(C, 0)).unwrap();
        assert!(parent.store().link_states().is_down(ia(E), 2));
    }
}

#[test]
fn a_member_that_lost_its_link_state_and_its_key_can_still_say_that_the_link_is_up() {
    let mut script = Script::new();
    let cut = Fault::Cut(script.slot(C, 3));
    script.world.begin(cut);
    script.run_ms(5_000);
    // No promise covers the segments on these disks, or those under the old keys.
    script.checker.rolled_over = true;
    let kills = [0, 1, 2].map(|replica| Fault::Kill(script.replica(C, replica), DiskAfter::Empty));
    kills.into_iter().for_each(|kill| script.world.begin(kill));
    script.world.end(cut);
    script.world.roll_over(1, true);
    script.run_ms(6_000);
    kills.into_iter().for_each(|kill| script.world.end(kill));
    script.run_ms(12_000);
    assert!(crosses(&script.look_up(A, None, E).unwrap(), C, 3));
}

#[test]
fn a_peering_link_whose_ends_both_fell_silent_makes_no_new_path() {
    let ups = [(A, 1, B, 1, "CHILD"), (A, 2, C, 1, "CHILD"), (B, 2, C, 2, "PEER")];
    let links = [&ups[..], &[(B, 3, D, 1, "CHILD"), (C, 3, E, 1, "CHILD")]].concat();
    for (is_silent, paths) in [(false, 2), (true, 1)] {
        let mut script = Script::small(&[A], &links);
        for member in [B, C].into_iter().filter(|_| is_silent) {
            script.each_replica(member, Fault::Pause);
        }
        script.run_ms(5_000);
        let route = script.want(D, E);
        script.run_ms(3_000);
        assert_eq!(script.paths(D, route), paths);
    }
}

#[test]
fn a_core_that_hides_a_link_state_keeps_no_dead_link_at_a_member_with_a_second_core() {
    let cores = [(A, 1, C, 1, "CHILD"), (A, 2, B, 1, "CORE"), (B, 2, C, 2, "CHILD")];
    let carrier = [(A, 3, E, 1, "CHILD"), (B, 3, E, 2, "CHILD")];
    let links = [&cores[..], &carrier, &[(E, 3, D, 1, "CHILD"), (E, 4, D, 2, "CHILD")]].concat();
    let mut script = Script::small(&[A, B], &links);
    script.each_replica(A, Fault::HideLinkStates);
    // C misses B's turn to tell it, which at a core with many members may come too late.
    let deaf = script.each_replica(C, Fault::HideLinkStates);
    script.world.begin(Fault::Cut(script.slot(E, 3)));
    script.run_ms(4_800);
    deaf.into_iter().for_each(|fault| script.world.end(fault));
    script.ask(C, Some(1), D);
    script.run_ms(200);
    assert!(!crosses(&script.look_up(C, Some(1), D).unwrap(), E, 3));
}

#[test]
fn a_down_from_a_member_that_has_fallen_silent_makes_the_answer_partial() {
    let mut script = Script::new();
    script.world.reload(ia(E), |member| member.settings.drained = [1].into());
    script.run_ms(7_000);
    assert!(is_complete(&script.look_up(Y, None, E).unwrap()));
    script.each_replica(E, Fault::Pause);
    script.run_ms(5_000);
    assert!(!is_complete(&script.look_up(Y, None, E).unwrap()));
}

/// A is the only core above C, and `other` links the rest of the network to it.
fn assert_the_only_core_hides_no_dead_link(cores: &[&str], other: &[(&str, u16, &str, u16, &str)]) {
    let members = [(A, 1, C, 1), (A, 3, E, 1), (E, 3, D, 1), (E, 4, D, 2)];
    let members = members.map(|(a, a_id, b, b_id)| (a, a_id, b, b_id, "CHILD"));
    let mut script = Script::small(cores, &[&members, other].concat());
    script.each_replica(A, Fault::HideLinkStates);
    script.world.begin(Fault::Cut(script.slot(E, 3)));
    script.run_ms(5_000);
    assert!(
        !crosses(&script.look_up(C, Some(1), D).unwrap(), E, 3),
        "the dead link is still served"
    );
}

#[test]
fn a_core_that_hides_a_link_state_keeps_no_dead_link_at_a_member_without_a_second_core() {
    let second = [(A, 2, B, 1, "CORE"), (B, 3, E, 2, "CHILD")];
    assert_the_only_core_hides_no_dead_link(&[A, B], &second);
}

#[test]
fn a_core_that_hides_a_link_state_keeps_no_dead_link_that_lies_wholly_below_it() {
    let above = [(A, 1, B, 1, "CORE"), (A, 2, C, 1, "CHILD"), (B, 2, C, 2, "CHILD")];
    let below = [(B, 3, E, 1, "CHILD"), (E, 3, D, 1, "CHILD"), (E, 4, D, 2, "CHILD")];
    let mut script = Script::small(&[A, B], &[above, below].concat());
    script.each_replica(B, Fault::HideLinkStates);
    script.world.begin(Fault::Cut(script.slot(E, 3)));
    script.run_ms(5_000);
    for from in [A, C] {
        let answer = script.look_up(from, Some(1), D).unwrap();
        assert!(crosses(&answer, E, 4) && !crosses(&answer, E, 3), "{from}");
    }
}

#[test]
fn a_host_cannot_flood_a_replicas_siblings_with_link_states_under_an_unknown_key() {
    let mut script = Script::new();
    let node = script.replica(C, 1);
    let (now, host) = (script.world.now(node), Peer::Host(u64::MAX));
    let stranger = Domain::with_members(&[ia(A)], &[ia(C)], now.wall).signer(ia(C));
    let state = LinkState::sign(&stranger, 1 << 60, [1], now.wall).bytes().clone();
    let replica = script.world.replica_mut(node).unwrap();
    replica.on_opened(Sender { peer: host, isd_as: ia(C), interface: None }, None, now);
    for _ in 0..1_000 {
        let kind = Some(Kind::States(States { states: vec![state.clone()] }));
        replica.on_message(host, Body::Links(LinksMessage { kind }), now);
    }
    let is_passed_on = |it: &Action| matches!(it, Action::Send(Peer::Sibling(0), Body::Links(_)));
    let passed_on = std::iter::from_fn(|| replica.next_action()).filter(is_passed_on).count();
    assert!((1..=20).contains(&passed_on), "{passed_on}");
}

#[test]
fn a_core_that_hides_a_link_state_keeps_no_dead_link_if_no_other_core_can_be_asked() {
    assert_the_only_core_hides_no_dead_link(&[A], &[]);
}

/// Six members below the only core, of which the last has two links to a seventh.
fn star() -> Script {
    let children = (1..).zip(["1-2", "1-3", "1-4", "1-5", "1-6", "1-7"]);
    let links = children.map(|(id, child)| ("1-1", id, child, 1));
    let links = links.chain([("1-7", 2, "1-8", 1), ("1-7", 3, "1-8", 2)]);
    let links = Vec::from_iter(links.map(|(a, a_id, b, b_id)| (a, a_id, b, b_id, "CHILD")));
    Script::small(&["1-1"], &links)
}

/// No packet passes from the replicas of those two to any other's but the core's.
fn let_the_last_two_reach_only_the_core(script: &mut Script) {
    for from in script.replica("1-7", 0)..=script.replica("1-8", 2) {
        let others = script.replica("1-2", 0)..script.replica("1-7", 0);
        others.for_each(|to| script.world.begin(Fault::Block(from, to)));
    }
}

/// The `dead` have no replica.
fn assert_the_hubs_pass_on_what_the_only_core_hides(dead: &[&str], wait_ms: u64) {
    let (mut script, [core, first, last, leaf]) = (star(), ["1-1", "1-2", "1-7", "1-8"]);
    script.each_replica(core, Fault::HideLinkStates);
    for member in dead {
        script.each_replica(member, |replica| Fault::Kill(replica, DiskAfter::Kept));
    }
    script.run_ms(wait_ms);
    script.world.begin(Fault::Cut(script.slot(last, 2)));
    script.run_ms(5_000);
    for from in [first, "1-6"].into_iter().filter(|it| !dead.contains(it)) {
        let answer = script.look_up(from, Some(1), leaf).unwrap();
        assert!(crosses(&answer, last, 3));
        assert!(!crosses(&answer, last, 2), "the dead link is still served");
    }
}

#[test]
fn the_only_core_hides_no_dead_link_while_one_of_two_hubs_runs() {
    for dead in [&[][..], &["1-2"], &["1-3"]] {
        for wait_ms in [0, 300, 700, 100_000] {
            assert_the_hubs_pass_on_what_the_only_core_hides(dead, wait_ms);
        }
    }
}

#[test]
fn the_only_core_hides_no_dead_link_if_no_hub_can_be_asked_either() {
    assert_the_hubs_pass_on_what_the_only_core_hides(&["1-2", "1-3", "1-4", "1-5"], 0);
}

/// KN-13. Nothing shows the server which of the two links is dead, so a fix must serve neither.
#[test]
#[should_panic(expected = "the dead link is still served")]
fn known_issue_the_only_core_hides_no_dead_link_although_it_drops_what_its_ends_tell_others() {
    let mut script = star();
    script.each_replica("1-1", Fault::HideLinkStates);
    let_the_last_two_reach_only_the_core(&mut script);
    script.world.begin(Fault::Cut(script.slot("1-7", 2)));
    script.run_ms(5_000);
    let answer = script.look_up("1-2", Some(1), "1-8");
    assert!(!answer.is_some_and(|it| crosses(&it, "1-7", 2)), "the dead link is still served");
}

/// The same but for the lie and the cut, which the server cannot tell from it.
#[test]
fn links_are_served_on_an_honest_cores_word_while_their_ends_reach_nobody_else() {
    let mut script = star();
    let_the_last_two_reach_only_the_core(&mut script);
    script.run_ms(5_000);
    let answer = script.look_up("1-2", Some(1), "1-8").unwrap();
    assert!(is_complete(&answer) && crosses(&answer, "1-7", 2) && crosses(&answer, "1-7", 3));
}

/// An end that lies about its link, and drops what the other end says, looks the same.
#[test]
fn a_link_is_served_on_the_word_of_one_end_while_the_other_has_no_replica() {
    let mut script = star();
    script.each_replica("1-6", |replica| Fault::Kill(replica, DiskAfter::Kept));
    script.run_ms(10_000);
    assert!(crosses(&script.look_up("1-2", Some(1), "1-6").unwrap(), "1-1", 5));
}
