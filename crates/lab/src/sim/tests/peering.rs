//! A stock client's segments make no path over a dead peering link.

use tessa_clock::Now;
use tessa_control::Trimmed;
use tessa_path::set::SetKind;
use tessa_path::{Segment, Verifier};
use tessa_store::Shelf;

use super::*;
use crate::sim::Fault;

/// The core, its child and its grandchild each peer with 1-9, at their interface 5. 1-4 is below
/// all three, and has a second way through 1-8, which is below another core.
fn peered() -> Script {
    let mut links = vec![("1-1", 2, "1-2", 1, "CHILD"), ("1-2", 2, "1-3", 1, "CHILD")];
    links.extend([("1-3", 2, "1-4", 1, "CHILD"), ("1-1", 1, "1-7", 1, "CORE")]);
    links.extend([("1-7", 2, "1-8", 1, "CHILD"), ("1-8", 2, "1-4", 2, "CHILD")]);
    links.push(("1-7", 3, "1-9", 1, "CHILD"));
    links.extend([("1-1", 2), ("1-2", 3), ("1-3", 4)].map(|(it, id)| (it, 5, "1-9", id, "PEER")));
    Script::small(&["1-1", "1-7"], &links)
}

fn stored(script: &Script, node: NodeId) -> Vec<Segment> {
    let ups = script.world.replica(node).unwrap().store().segments(Shelf::Up);
    ups.map(|it| Segment::clone(it)).collect()
}

/// The up segments, within a second.
fn trimmed(script: &mut Script, node: NodeId) -> Trimmed {
    served(script, node, SetKind::Up, 1)
}

/// Asks as the gRPC service and a client that retries do, for so many seconds at most.
fn served(script: &mut Script, node: NodeId, kind: SetKind, seconds: u32) -> Trimmed {
    let answer = (0..20 * seconds).find_map(|_| {
        let segments = match kind {
            SetKind::Down(member) => stored(script, script.replica(&member.to_string(), 0)),
            _ => stored(script, node),
        };
        let now = script.world.now(node);
        let answer = script.world.replica_mut(node).unwrap().trim(kind, &segments, now);
        script.world.wake(node, now.mono);
        script.run_ms(50);
        answer
    });
    let (answer, now) = (answer.expect("an answer in time"), script.world.now(node).wall);
    let trust = script.world.replica(node).unwrap().trust();
    for segment in &answer.segments {
        Verifier::new().verify(trust, segment.clone(), now).unwrap();
    }
    answer
}

/// The members whose entries list a peering link.
fn listing(segments: &[Segment]) -> Vec<String> {
    let hops = segments.iter().flat_map(|it| (0..it.hops().len()).map(move |at| (it, at)));
    let hops = hops.filter(|(it, at)| it.peers(*at).next().is_some());
    hops.map(|(it, at)| it.hops()[at].isd_as.to_string()).collect()
}

#[test]
fn a_dead_peering_link_leaves_the_up_segments_below_it_and_returns_under_a_newer_signature() {
    let all = ["1-1", "1-2", "1-3"];
    for (peer, asker) in [("1-1", "1-4"), ("1-2", "1-4"), ("1-3", "1-4"), ("1-3", "1-3")] {
        let mut script = peered();
        let cut = Fault::Cut(script.slot(peer, 5));
        script.world.begin(cut);
        script.run_ms(4_000);
        let nodes = [0, 1, 2].map(|at| script.replica(asker, at));
        let macs = |segments: &[Segment]| {
            Vec::from_iter(segments.iter().flat_map(Segment::hops).map(|hop| hop.mac))
        };
        let mut newest = Default::default();
        for node in nodes.into_iter().rev() {
            let Trimmed { segments, is_partial } = trimmed(&mut script, node);
            assert_eq!(
                listing(&segments),
                Vec::from_iter(all.into_iter().filter(|it| *it != peer))
            );
            assert!(!is_partial && macs(&segments) == macs(&stored(&script, node)));
            newest = segments.iter().map(|it| it.version().signed_at).max().unwrap();
        }
        script.world.end(cut);
        script.run_ms(4_000);
        let segments = trimmed(&mut script, nodes[1]).segments;
        assert_eq!(listing(&segments), all);
        assert!(segments.iter().any(|it| it.version().signed_at > newest));
    }
}

/// The peering link of 1-2 is dead, and then its replicas are paused.
fn with_its_signer_away() -> Script {
    let mut script = peered();
    script.world.begin(Fault::Cut(script.slot("1-2", 5)));
    script.run_ms(4_000);
    script.each_replica("1-2", Fault::Pause);
    script
}

/// A known cost of STO-55's fix: a replica cannot tell a sibling that is taking over from a signer that is gone.
#[test]
#[should_panic(expected = "an answer in time")]
fn the_last_segment_is_served_within_a_second_while_its_signer_is_away() {
    let mut script = with_its_signer_away();
    let node = script.replica("1-3", 1);
    trimmed(&mut script, node);
}

#[test]
fn a_segment_that_cannot_be_signed_again_is_left_out_unless_it_is_the_last() {
    let mut script = with_its_signer_away();
    let [spared, last] = ["1-4", "1-3"].map(|member| script.replica(member, 1));
    let spared = trimmed(&mut script, spared);
    assert!(
        spared.is_partial && spared.segments.len() == 1 && listing(&spared.segments).is_empty()
    );
    let last = served(&mut script, last, SetKind::Up, 5);
    assert!(last.is_partial && last.segments.len() == 1);
}

/// The down segments of 1-9 that a standby of `member` serves, once lookups have brought it reports.
fn downs_at(script: &mut Script, member: &str) -> Trimmed {
    (0..10).for_each(|_| script.ask(member, Some(1), "1-9"));
    script.run_ms(500);
    served(script, script.replica(member, 1), SetKind::Down(ia("1-9")), 1)
}

#[test]
fn a_down_segment_is_left_out_only_while_it_meets_a_link_that_cannot_be_signed_away() {
    let mut script = peered();
    script.world.begin(Fault::Cut(script.slot("1-2", 5)));
    script.run_ms(4_000);
    let pauses = script.each_replica("1-2", Fault::Pause);
    for member in ["1-4", "1-3"] {
        let node = script.replica(member, 1);
        served(&mut script, node, SetKind::Up, 5);
    }
    let counted = |it: Trimmed| (it.segments.len(), it.is_partial);
    let found = ["1-4", "1-3"].map(|member| counted(downs_at(&mut script, member)));
    assert_eq!(found, [(1, false), (0, true)]);
    pauses.into_iter().for_each(|pause| script.world.end(pause));
    script.run_ms(2_000);
    let found = (0..5).map(|_| counted(downs_at(&mut script, "1-3"))).last();
    assert_eq!(found, Some((1, false)));
}

#[test]
fn answers_on_either_side_of_a_signers_return_do_not_meet_at_a_dead_link() {
    let mut script = peered();
    script.world.begin(Fault::Cut(script.slot("1-2", 5)));
    script.run_ms(4_000);
    let node = script.replica("1-3", 1);
    let lists_it = |ups: Trimmed| listing(&ups.segments).contains(&"1-2".into());
    let pauses = script.each_replica("1-2", Fault::Pause);
    assert!(lists_it(served(&mut script, node, SetKind::Up, 5)));
    let given = script.world.elapsed();
    pauses.into_iter().for_each(|pause| script.world.end(pause));
    while downs_at(&mut script, "1-3").segments.is_empty() {
        assert!(script.world.elapsed() - given < Duration::from_secs(10));
    }
    let apart = script.world.elapsed() - given;
    assert!(apart >= Duration::from_secs(4), "the halves were given {apart:?} apart");
}

/// STO-82.
#[test]
fn the_last_segment_waits_although_it_was_long_left_out_beside_a_clean_one() {
    let mut script = with_its_signer_away();
    let node = script.replica("1-4", 1);
    (0..100).for_each(|_| assert!(listing(&trimmed(&mut script, node).segments).is_empty()));
    assert_eq!(downs_at(&mut script, "1-4").segments.len(), 1);
    let (mut left, now) = (stored(&script, node), script.world.now(node));
    left.retain(|it| it.first() == ia("1-1"));
    let mut is_served_in = |ms| {
        let now = Now { mono: now.mono + Duration::from_millis(ms), ..now };
        script.world.replica_mut(node).unwrap().trim(SetKind::Up, &left, now).is_some()
    };
    let served = [0, 1_000, 2_000, 3_000, 3_900, 4_000].map(&mut is_served_in);
    assert_eq!(served, [false, false, false, false, false, true]);
}

#[test]
#[should_panic = "both halves list the link"]
fn sto_78_answers_that_are_far_apart_do_not_meet_at_a_dead_link() {
    let mut script = peered();
    script.world.begin(Fault::Cut(script.slot("1-2", 5)));
    script.run_ms(4_000);
    let (node, pauses) = (script.replica("1-3", 1), script.each_replica("1-2", Fault::Pause));
    let ups = served(&mut script, node, SetKind::Up, 5).segments;
    pauses.into_iter().for_each(|pause| script.world.end(pause));
    script.run_ms(10_000);
    let downs = downs_at(&mut script, "1-3").segments;
    let is_joined = listing(&ups).contains(&"1-2".into()) && !downs.is_empty();
    assert!(!is_joined, "both halves list the link");
}

#[test]
fn a_peering_link_whose_ends_are_both_silent_is_not_in_both_halves() {
    let mut script = peered();
    script.each_replica("1-2", Fault::Pause);
    script.run_ms(5_000);
    assert_eq!(downs_at(&mut script, "1-4").segments.len(), 1);
    script.each_replica("1-9", Fault::Pause);
    script.run_ms(5_000);
    let Trimmed { segments, is_partial } = downs_at(&mut script, "1-4");
    assert!(segments.is_empty() && is_partial);
}

#[test]
fn the_last_segment_waits_for_a_sibling_to_take_over_from_a_paused_speaker() {
    for paused in ["1-3", "1-2"] {
        let mut script = peered();
        script.world.begin(Fault::Cut(script.slot("1-1", 5)));
        script.run_ms(4_300);
        script.world.begin(Fault::Pause(script.replica(paused, 0)));
        let node = script.replica("1-3", 2);
        let Trimmed { segments, is_partial } = served(&mut script, node, SetKind::Up, 3);
        assert_eq!((listing(&segments), is_partial), (vec!["1-2".into(), "1-3".into()], false));
    }
}

#[test]
fn a_question_that_was_given_up_does_not_use_up_the_time_for_a_takeover() {
    let mut script = peered();
    script.world.begin(Fault::Cut(script.slot("1-1", 5)));
    script.run_ms(4_000);
    let node = script.replica("1-3", 2);
    let pauses = script.each_replica("1-2", Fault::Pause);
    let (ups, now) = (stored(&script, node), script.world.now(node));
    assert!(script.world.replica_mut(node).unwrap().trim(SetKind::Up, &ups, now).is_none());
    script.world.wake(node, now.mono);
    script.run_ms(500);
    pauses.into_iter().for_each(|pause| script.world.end(pause));
    script.run_ms(5_000);
    script.world.begin(Fault::Pause(script.replica("1-3", 0)));
    assert_eq!(listing(&served(&mut script, node, SetKind::Up, 3).segments), ["1-2", "1-3"]);
}

#[test]
fn a_question_that_was_given_up_uses_up_no_replicas_patience() {
    for (member, asked) in ["1-3", "1-4"].into_iter().flat_map(|it| [(it, 0), (it, 1), (it, 2)]) {
        let mut script = peered();
        script.world.begin(Fault::Cut(script.slot("1-1", 5)));
        script.run_ms(4_000);
        let [first, second] = [1, asked].map(|at| script.replica(member, at));
        let (ups, now) = (stored(&script, first), script.world.now(first));
        assert!(script.world.replica_mut(first).unwrap().trim(SetKind::Up, &ups, now).is_none());
        script.world.wake(first, now.mono);
        script.run_ms(5_000);
        let Trimmed { segments, is_partial } = trimmed(&mut script, second);
        assert!(!is_partial && listing(&segments) == ["1-2", "1-3"], "{member} {asked}");
    }
}

/// STO-76.
#[test]
#[should_panic(expected = "no segment is left")]
fn below_a_parent_of_0_2_a_dead_peering_link_leaves_a_way_to_that_peer() {
    let mut script = peered();
    script.each_replica("1-2", Fault::SkipTrims);
    script.world.begin(Fault::Cut(script.slot("1-2", 5)));
    script.run_ms(4_000);
    let node = script.replica("1-3", 1);
    served(&mut script, node, SetKind::Up, 5);
    assert!(!downs_at(&mut script, "1-3").segments.is_empty(), "no segment is left");
}
