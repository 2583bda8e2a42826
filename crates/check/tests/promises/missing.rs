//! A run on three machines, judged without the third.

use serde_json::json;
use tessa_check::{Findings, Verdict, WithMissing};

use crate::{History, at, broken};

/// Machine 0 sends 2,000 messages to machine 2 in flow 0, and as many to machine 1 in flow 1, around
/// a cut. Of flow 0, every other one fails. Machine 1 also gets 700 from machine 2, in flow 2.
fn without_the_third(
    machines: u16,
    told: impl Fn(u32) -> &'static str,
    arrives: impl Fn(u32) -> bool,
) -> Verdict {
    let [mut sender, mut receiver] = [0, 1].map(|machine| {
        let mut history = History::new();
        history.0[0]["share"] = json!({"machine": machine, "machines": machines});
        let flows = [(0, 2), (0, 1), (2, 1)].map(|(from, to)| {
            let mut flow = history.0[1].clone();
            flow["sent_here"] = (from == machine).into();
            flow["received_here"] = (to == machine).into();
            flow["peer"] = if from == machine { to } else { from }.into();
            flow
        });
        history.0.splice(1..3, flows);
        history.cut()
    });
    for seq in 0..2000 {
        let due = 9500 + u64::from(seq);
        let line = |kind: &str, flow: u32| json!({"type": kind, "flow": flow, "seq": seq, "due": at(due), "size": 256});
        let outcome = ["ack", "refuse", "ack", "unknown"][seq as usize % 4];
        sender = sender.with(due, line("send", 0)).with(due + 9, line(outcome, 0));
        sender = sender.with(due, line("send", 1)).with(due + 9, line(told(seq), 1));
        for (flow, _) in [(1, arrives(seq)), (2, seq < 700)].into_iter().filter(|it| it.1) {
            receiver = receiver.with(due + 5, line("deliver", flow));
        }
    }
    let part = |findings: &Findings| serde_json::from_value(json!(findings)).unwrap();
    let findings = [sender.findings(), receiver.findings()];
    let (sketched, exact) = (Verdict::of(findings.each_ref().map(part)), Verdict::of(findings));
    let figures = |it: &Verdict| (broken(it), it.messages.lost, it.messages.with_missing);
    assert_eq!((figures(&exact), exact.messages.unreconciled), (figures(&sketched), 0));
    sketched
}

#[test]
fn a_missing_machines_messages_are_set_apart_and_nothing_is_claimed() {
    for machines in [3, tessa_check::MAX_MACHINES_APART] {
        let verdict = without_the_third(machines, |_| "ack", |_| true);
        assert!(verdict.missing.iter().copied().eq(2..machines) && !verdict.held());
        assert_eq!(broken(&verdict), [""; 0]);
        let Verdict { messages: it, promises, events, .. } = verdict;
        assert_eq!([it.offered, it.delivered, promises.delivered_once.checked], [2000; 3]);
        assert_eq!([it.lost, it.refused, it.unknown, it.unreconciled], [0; 4]);
        let (offered, acknowledged) = (2000, 1000);
        let apart =
            WithMissing { offered, acknowledged, refused: 500, unknown: 500, received: 700 };
        assert_eq!(it.with_missing, Some(apart));
        assert!(promises.all().iter().all(|(_, it)| it.undecided == 0 && it.examples.is_empty()));
        assert_eq!(events[0].worst_delay, Some(5_000_000));
    }
}

#[test]
fn a_loss_among_the_others_is_found_though_the_counts_agree() {
    let told = |seq| if seq == 7 { "unknown" } else { "ack" };
    let verdict = without_the_third(3, told, |seq| seq != 1234);
    assert_eq!((broken(&verdict), verdict.messages.lost), (vec!["delivered_once"], 1));
}

/// The missing machine may have held their only way.
#[test]
fn a_message_among_the_others_that_a_cut_may_have_stopped_leaves_failover_undecided() {
    let told = |seq| if seq == 7 { "unknown" } else { "ack" };
    assert_eq!(without_the_third(3, told, |_| true).promises.failover_1s.undecided, 0);
    let tally = without_the_third(3, told, |seq| seq != 7).promises.failover_1s;
    assert_eq!((tally.broken, tally.undecided), (0, 1));
    assert_eq!(tally.examples, ["message 7 of flow 1 is not known to have arrived"]);
}

#[test]
fn refusals_towards_the_missing_machine_do_not_hide_a_false_one_among_the_others() {
    let verdict = without_the_third(3, |seq| if seq == 7 { "refuse" } else { "ack" }, |_| true);
    assert_eq!((broken(&verdict), verdict.messages.lost), (vec!["delivered_once"], 0));
}

#[test]
fn more_losses_than_a_sketch_can_name_are_counted() {
    for machines in [3, tessa_check::MAX_MACHINES_APART] {
        let verdict = without_the_third(machines, |_| "ack", |seq| seq % 4 != 0);
        assert_eq!(broken(&verdict), ["delivered_once"]);
        assert_eq!([verdict.messages.lost, verdict.messages.unreconciled], [500, 2000]);
    }
}
