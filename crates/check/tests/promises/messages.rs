//! `delivered_once` and `busy_when_overloaded`.

use serde_json::json;
use tessa_check::Verdict;

use crate::{History, at, broken};

#[test]
fn delivered_once_holds_when_every_sender_is_told_the_truth() {
    let history = History::new().flapped().delivered(0, 5, 0, 9);
    let history = history.message(6, "send", 1, 6).message(6, "refuse", 1, 6);
    let history =
        history.message(7, "send", 2, 7).message(8, "deliver", 2, 7).message(5007, "unknown", 2, 7);
    let history = history
        .message(8, "send", 3, 8)
        .with(9, json!({"type": "abandon", "flow": 0, "below": 6, "killed": true}));
    let counts = history.keeps("delivered_once").messages;
    assert_eq!(
        [counts.offered, counts.delivered, counts.refused, counts.unknown, counts.lost],
        [6, 2, 1, 4, 0]
    );
}

#[test]
fn delivered_once_is_broken_by_a_twin_a_loss_a_false_refusal_or_damage() {
    let sent = || History::new().message(5, "send", 0, 5);
    let twice = History::new().delivered(0, 5, 0, 9).message(20, "deliver", 0, 5);
    assert_eq!(twice.breaks("delivered_once").messages.duplicated, 1);
    assert_eq!(sent().message(9, "ack", 0, 5).breaks("delivered_once").messages.lost, 1);
    assert_eq!(sent().breaks("delivered_once").messages.lost, 1);
    sent().message(6, "refuse", 0, 5).message(9, "deliver", 0, 5).breaks("delivered_once");
    let damaged = History::new().with(9, json!({"type": "corrupt", "host": "2-1/host-1"}));
    assert_eq!(damaged.breaks("delivered_once").messages.corrupted, 1);
}

#[test]
fn delivered_once_is_broken_by_a_message_handed_over_more_than_2_s_after_its_deadline() {
    let sent = || History::new().flapped().sent(0, 0).message(5000, "unknown", 0, 0);
    let pause =
        |host: &str| sent().with(1, json!({"type": "outside", "do": "pause", "stopped": [host]}));
    sent().message(7000, "deliver", 0, 0).keeps("delivered_once");
    sent().message(7001, "deliver", 0, 0).breaks("delivered_once");
    pause("2-1/host-1").message(9000, "deliver", 0, 0).breaks("delivered_once");
    pause("1-1/host-1").message(9000, "deliver", 0, 0).breaks("delivered_once");
    let deliver = json!({"type": "deliver", "flow": 0, "seq": 0, "due": at(0), "asked": at(6000)});
    sent().with(9000, deliver).keeps("delivered_once");
}

/// 2,000 messages, one a millisecond from 9.5 s on, and a cut at 10 s. Only the parts travel.
fn two_sides(
    told: impl Fn(u32) -> &'static str,
    arrives: impl Fn(u32) -> bool,
) -> [tessa_check::Findings; 2] {
    let (mut sender, mut receiver) =
        (History::on_machine(true, false).cut(), History::on_machine(false, true).cut());
    for seq in 0..2000 {
        let due = 9500 + u64::from(seq);
        let settled = due + if told(seq) == "ack" { 9 } else { 5000 };
        sender =
            if seq == 7 { sender.sent(seq, due) } else { sender.message(due, "send", seq, due) };
        sender = sender.message(settled, told(seq), seq, due);
        if arrives(seq) {
            receiver = receiver.message(due + 5, "deliver", seq, due);
        }
    }
    [sender.findings(), receiver.findings()]
}

/// The same, judged from parts without their ledgers.
fn two_machines(told: impl Fn(u32) -> &'static str, arrives: impl Fn(u32) -> bool) -> Verdict {
    Verdict::of(two_sides(told, arrives).map(|it| serde_json::from_value(json!(it)).unwrap()))
}

#[test]
fn across_machines_one_lost_message_is_found_though_the_counts_agree() {
    let told = |seq| if seq == 7 { "unknown" } else { "ack" };
    let sound = two_machines(told, |_| true);
    assert!(sound.promises.held() && sound.promises.delivered_once.checked == 2000);
    assert_eq!(sound.events[0].worst_delay, Some(5_000_000));

    let swapped = two_machines(told, |seq| seq != 1234);
    assert_eq!((broken(&swapped), swapped.messages.lost), (vec!["delivered_once"], 1));

    let vanished = two_machines(told, |seq| seq != 7);
    assert_eq!((broken(&vanished), vanished.messages.lost), (vec!["failover_1s"], 0));
    assert_eq!(vanished.events[0].worst_delay, Some(30_000_000_000));
}

#[test]
fn with_their_ledgers_two_machines_agree_on_each_message_however_many_failed() {
    let told = |seq| ["unknown", "ack", "refuse", "ack"][seq as usize % 4];
    let judged = |arrives: &dyn Fn(u32) -> bool| Verdict::of(two_sides(told, arrives));
    let sound = judged(&|seq| seq % 4 != 2);
    assert_eq!(
        [sound.promises.delivered_once.checked, sound.promises.delivered_once.broken],
        [2000, 0]
    );
    assert_eq!([sound.messages.unreconciled, sound.messages.lost], [0, 0]);

    // The counts agree: a late one that was refused arrives, and one that was acknowledged does not.
    let swapped = judged(&|seq| seq == 1998 || seq % 4 != 2 && seq != 1999);
    assert_eq!([swapped.promises.delivered_once.broken, swapped.messages.lost], [2, 1]);
}

#[test]
fn across_machines_too_much_doubt_is_admitted() {
    let verdict = two_machines(|seq| if seq % 2 == 0 { "unknown" } else { "ack" }, |_| true);
    assert_eq!(verdict.messages.unreconciled, 2000);
    assert!(verdict.promises.delivered_once.checked < 10);
}

#[test]
fn busy_when_overloaded_is_broken_by_silence_from_a_running_replica() {
    History::new().lookup(1000, 2900, json!({"outcome": "busy"})).keeps("busy_when_overloaded");
    let silent =
        |history: History| history.lookup(11_000, 13_000, json!({"outcome": "unanswered"}));
    silent(History::new()).breaks("busy_when_overloaded");
    let pause = |node| json!({"type": "event", "do": "pause", "stopped": [node]});
    assert!(silent(History::new().with(10_000, pause("1-1/control-1"))).verdict().promises.held());
    silent(History::new().with(10_000, pause("1-1/control-2"))).breaks("busy_when_overloaded");
}

#[test]
fn a_reply_that_is_taken_late_counts_against_the_replica_unless_it_was_in_the_socket() {
    let late = |lookup| History::new().lookup(1000, 4000, lookup);
    late(json!({"outcome": "busy"})).breaks("busy_when_overloaded");
    late(json!({"outcome": "busy", "never_silent": true})).keeps("busy_when_overloaded");
    late(json!({"outcome": "unanswered", "never_silent": true})).breaks("busy_when_overloaded");
}

#[test]
fn busy_when_overloaded_is_broken_by_staying_busy() {
    let healed = History::new().cut().with(15_000, json!({"type": "undo", "index": 0}));
    let answered =
        |ms| healed.clone().lookup(ms - 10, ms, json!({"asked": at(11_000), "last": true}));
    answered(19_900).keeps("busy_when_overloaded");
    answered(20_100).breaks("busy_when_overloaded");
}

#[test]
fn busy_when_overloaded_is_broken_by_a_reply_that_leaves_after_its_second() {
    let reply = |history: History, took: u64, all: bool, parked: bool| {
        let question = json!({"read": at(11_000), "all": all, "parked": parked});
        let line = json!({"type": "reply", "replica": "1-1/control-1", "question": question});
        history.with(11_000 + took, line)
    };
    for (limit, all, parked) in [(1000, false, false), (1300, true, false), (4000, false, true)] {
        reply(History::new(), limit, all, parked).keeps("busy_when_overloaded");
        reply(History::new(), limit + 1, all, parked).breaks("busy_when_overloaded");
    }
    let paused = |node| History::new().with(11_500, json!({"type": "outside", "stopped": [node]}));
    reply(paused("1-1/control-1"), 1800, false, false).keeps("busy_when_overloaded");
    reply(paused("1-1/control-2"), 1800, false, false).breaks("busy_when_overloaded");
    let resumed = paused("1-1/control-1").with(11_600, json!({"type": "outside_end", "index": 0}));
    reply(resumed.clone(), 1600, false, false).keeps("busy_when_overloaded");
    reply(resumed, 1601, false, false).breaks("busy_when_overloaded");
}

#[test]
fn a_sender_that_is_behind_at_the_end_has_lost_nothing_but_owes_its_outcomes() {
    let history = History::new().delivered(0, 5, 0, 9).sent(1, 30_000);
    let behind = history.clone().with(39_000, json!({"type": "behind", "flow": 0, "below": 5}));
    let counts = behind.breaks("busy_when_overloaded").messages;
    assert_eq!([counts.offered, counts.refused, counts.unknown, counts.lost], [5, 3, 1, 0]);

    let hung = json!({"type": "behind", "flow": 0, "below": 5});
    History::new().delivered(0, 5, 0, 9).with(39_000, hung).breaks("busy_when_overloaded");

    let silent = json!({"type": "abandon", "flow": 0, "below": 2, "killed": false});
    assert_eq!(history.with(39_000, silent).breaks("delivered_once").messages.lost, 1);
}
