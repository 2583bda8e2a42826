//! A stock client's segments make no path over a dead peering link.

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

/// What the gRPC service does after its question, which for down segments has brought reports.
fn trim(script: &mut Script, node: NodeId, kind: SetKind, segments: &[Segment]) -> Option<Trimmed> {
    if let SetKind::Down(dst) = kind {
        let member = script.world.replica(node).unwrap().member().topology.isd_as;
        let index = node - script.world.replicas_of(member).start;
        script.answers();
        script.ask(&member.to_string(), Some(index), &dst.to_string());
        while script.answers().is_empty() {
            script.run_ms(1);
        }
    }
    let now = script.world.now(node);
    let answer = script.world.replica_mut(node).unwrap().trim(kind, segments, now);
    script.world.wake(node, now.mono);
    answer
}

/// Asks as the gRPC service and a client that retries do, for so many seconds at most.
fn served(script: &mut Script, node: NodeId, kind: SetKind, seconds: u32) -> Trimmed {
    let answer = (0..20 * seconds).find_map(|_| {
        let segments = match kind {
            SetKind::Down(member) => stored(script, script.replica(&member.to_string(), 0)),
            _ => stored(script, node),
        };
        let answer = trim(script, node, kind, &segments);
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

/// Whether a client that keeps asking for so many seconds gets none of these segments.
fn are_withheld(
    script: &mut Script,
    node: NodeId,
    (kind, segments): (SetKind, &[Segment]),
    seconds: u32,
) -> bool {
    (0..10 * seconds).all(|_| {
        let answer = trim(script, node, kind, segments);
        script.run_ms(100);
        answer.is_none()
    })
}

#[test]
fn a_segment_that_cannot_be_signed_again_is_withheld_even_if_it_is_the_last() {
    let mut script = with_its_signer_away();
    let node = script.replica("1-4", 1);
    let Trimmed { segments, is_partial } = trimmed(&mut script, node);
    assert!(is_partial && segments.len() == 1 && listing(&segments).is_empty());
    let mut last = stored(&script, node);
    last.retain(|it| it.first() == ia("1-1"));
    assert!(are_withheld(&mut script, node, (SetKind::Up, &last), 20));
}

/// The down segments of 1-9 that a standby of `member` serves, once lookups have brought it reports.
fn downs_at(script: &mut Script, member: &str) -> Trimmed {
    (0..10).for_each(|_| script.ask(member, Some(1), "1-9"));
    script.run_ms(500);
    served(script, script.replica(member, 1), SetKind::Down(ia("1-9")), 1)
}

/// So whichever answers a client joins, from any replicas and however far apart, they do not meet there.
#[test]
fn no_replica_serves_a_dead_link_in_an_up_segment_while_its_signer_is_away_or_after() {
    let mut script = peered();
    script.world.begin(Fault::Cut(script.slot("1-2", 5)));
    script.run_ms(4_000);
    let pauses = script.each_replica("1-2", Fault::Pause);
    let nodes = [0, 1, 2].map(|at| script.replica("1-3", at));
    for node in nodes {
        let ups = stored(&script, node);
        assert!(are_withheld(&mut script, node, (SetKind::Up, &ups), 10));
    }
    let downs = downs_at(&mut script, "1-3");
    assert_eq!((downs.segments.len(), downs.is_partial), (1, false));
    pauses.into_iter().for_each(|pause| script.world.end(pause));
    for node in nodes {
        let ups = served(&mut script, node, SetKind::Up, 5);
        assert_eq!(
            (listing(&ups.segments), ups.is_partial),
            (vec!["1-1".into(), "1-3".into()], false)
        );
    }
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

/// Whether they list the peering link whose far end this is.
fn lists(segments: &[Segment], far_end: (&str, IfId)) -> bool {
    let mut peers = segments.iter().flat_map(|it| (0..it.hops().len()).flat_map(|at| it.peers(at)));
    peers.any(|it| (it.isd_as, it.remote) == (ia(far_end.0), far_end.1))
}

/// STO-78. The client has kept its up segment from before the cut.
#[test]
fn new_down_segments_do_not_meet_a_kept_up_segment_at_a_dead_link() {
    let mut script = peered();
    let node = script.replica("1-3", 1);
    let kept = trimmed(&mut script, node).segments;
    script.world.begin(Fault::Cut(script.slot("1-2", 5)));
    script.run_ms(5_000);
    assert!(lists(&kept, ("1-9", 3)) && !lists(&trimmed(&mut script, node).segments, ("1-9", 3)));
    let downs = downs_at(&mut script, "1-3").segments;
    assert_eq!(downs.len(), 1);
    assert!(!lists(&downs, ("1-2", 5)), "both halves list the dead link");
    assert!(lists(&downs, ("1-3", 5)));
}

#[test]
fn any_replica_gets_down_segments_signed_again_from_above_their_member_and_from_abroad() {
    for (mut script, (asker, link), dst) in
        [(peered(), ("1-9", 2), "1-4"), (peered(), ("1-9", 3), "1-4"), (Script::new(), (Y, 2), E)]
    {
        script.world.begin(Fault::Cut(script.slot(asker, link)));
        script.run_ms(5_000);
        for node in script.world.replicas_of(ia(asker)) {
            let downs = served(&mut script, node, SetKind::Down(ia(dst)), 1);
            assert!(downs.segments.len() == 2 && !lists(&downs.segments, (asker, link)));
        }
    }
}

#[test]
fn a_down_segment_that_nobody_signs_again_is_withheld_only_where_it_meets_an_up_segment() {
    let mut script = peered();
    script.world.begin(Fault::Cut(script.slot("1-2", 5)));
    script.run_ms(5_000);
    let (node, kind) = (script.replica("1-3", 1), SetKind::Down(ia("1-9")));
    let downs = stored(&script, script.replica("1-9", 0));
    let pauses = script.each_replica("1-9", Fault::Pause);
    assert!(are_withheld(&mut script, node, (kind, &downs), 10));
    assert_eq!(downs_at(&mut script, "1-8").segments.len(), 1);
    pauses.into_iter().for_each(|pause| script.world.end(pause));
    assert!(!lists(&served(&mut script, node, kind, 5).segments, ("1-2", 5)));
}

/// STO-76.
#[test]
fn a_dead_peering_link_of_a_member_that_never_signs_leaves_another_way_to_that_peer() {
    let mut script = with_its_signer_away();
    script.run_ms(10_000);
    let node = script.replica("1-4", 1);
    let (ups, downs) = (trimmed(&mut script, node).segments, downs_at(&mut script, "1-4").segments);
    assert!(listing(&ups).is_empty());
    assert!(ups.iter().any(|up| downs.iter().any(|down| up.first() == down.first())));
}
