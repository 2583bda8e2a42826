//! What messages and operators see of a disk that hangs, or stays full.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use serde_json::Value;
use tessa_clock::Deadline;
use tokio::task::JoinSet;

use super::disk::{Fault, Sim};
use crate::http::audit::writer::MAX_BACKLOG;
use crate::http::audit::{Audit, Direction, Record};
use crate::http::label::Label;
use crate::http::send::Verdict;
use crate::meter::Outcome;

fn record() -> Record {
    let (from, unsettled) =
        ("1-1,127.0.0.1:1/0".parse().unwrap(), Verdict::new(Outcome::Unknown, None));
    Record::new(Direction::Sent, from, &[from], &Label::default(), Some(b"pay"), unsettled)
}

async fn pay(audit: &Audit, seconds: u64, meanwhile: impl FnOnce()) -> Outcome {
    let attempt = async {
        meanwhile();
        Verdict::new(Outcome::Acknowledged, None)
    };
    audit
        .around(record(), (Deadline::after(Duration::from_secs(seconds)), None), |_| attempt)
        .await
        .outcome
}

fn open() -> (Sim, Audit) {
    let sim = Sim::default();
    (sim.clone(), Audit::on(sim, Path::new("audit"), None).unwrap())
}

fn lines(text: &[u8]) -> Vec<Value> {
    serde_json::Deserializer::from_slice(text).into_iter().map(Result::unwrap).collect()
}

#[tokio::test]
#[expect(clippy::await_holding_lock, reason = "that is how the disk hangs")]
async fn a_disk_that_hangs_raises_an_alarm_and_holds_no_message_until_its_deadline() {
    let (sim, audit) = open();
    let hanging = sim.state();
    for _ in 0..2 {
        let deadline = Deadline::after(Duration::from_secs(8));
        assert_eq!(pay(&audit, 8, || panic!("it moved")).await, Outcome::NotSent);
        assert!(!deadline.has_passed());
        assert!(audit.trouble().unwrap().contains("has not answered"));
    }
    drop(hanging);
    audit.close().await.unwrap();
    assert_eq!((audit.trouble(), lines(&sim.state().audit_files()[0].1).len()), (None, 2));
}

#[tokio::test]
async fn a_stop_on_a_full_disk_fails_and_gives_up_the_lines_that_the_log_lacks() {
    let (sim, audit) = open();
    assert_eq!(pay(&audit, 600, || sim.state().strike(Fault::Full)).await, Outcome::Acknowledged);
    for _ in 0..1000 {
        audit.refused(record()).await;
    }
    let unsaved = audit.close().await.unwrap_err();
    sim.state().is_full = false;
    let restarted = std::iter::repeat_with(|| Audit::on(sim.clone(), Path::new("audit"), None));
    restarted.flatten().next().unwrap().close().await.unwrap();
    let saved = lines(&sim.state().audit_files()[0].1);
    assert_eq!(saved[0]["outcome"], "acknowledged");
    assert!(saved.len() > 300 && saved.len() + lines(&unsaved.lines).len() == 1001);
}

/// The lines after 7 more refusals than the backlog holds, on a disk that was full.
async fn lines_after_an_overflow() -> Vec<Value> {
    let (sim, audit) = open();
    let (audit, mut refusals) = (Arc::new(audit), JoinSet::new());
    sim.state().strike(Fault::Full);
    for audit in std::iter::repeat_n(Arc::clone(&audit), MAX_BACKLOG + 7) {
        refusals.spawn(async move { audit.refused(record()).await });
    }
    refusals.join_all().await;
    sim.state().is_full = false;
    audit.close().await.unwrap();
    lines(&sim.state().audit_files()[0].1)
}

/// KN-18: neither the disk nor memory has room for them.
#[tokio::test]
#[should_panic(expected = "refusals share a line")]
async fn known_issue_each_refusal_has_its_own_line_however_long_the_disk_is_full() {
    assert_eq!(lines_after_an_overflow().await.len(), MAX_BACKLOG + 7, "refusals share a line");
}

#[tokio::test]
async fn one_line_stands_for_the_refusals_that_the_backlog_had_no_room_for() {
    let lines = lines_after_an_overflow().await;
    assert_eq!(lines.len(), MAX_BACKLOG + 1);
    let reasons = lines.iter().map(|line| line["reason"].as_str().unwrap());
    assert_eq!(reasons.filter(|it| it.contains("stands for 7 messages")).count(), 1);
}

#[tokio::test]
async fn a_disk_that_is_only_slow_refuses_no_message_that_has_the_time() {
    let (sim, audit) = open();
    // A rotation takes several syncs in a row, and none of them is a stall.
    sim.state().sync_time = Duration::from_millis(900);
    audit.reopen();
    let alarm = async {
        while audit.trouble().is_none() {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    };
    tokio::select! {
        outcome = pay(&audit, 600, || {}) => assert_eq!(outcome, Outcome::Acknowledged),
        () = alarm => panic!("{:?}", audit.trouble()),
    }
    sim.state().sync_time = Duration::from_secs(3);
    assert_eq!(pay(&audit, 600, || {}).await, Outcome::Acknowledged);
}
