//! Signed payments, and their receipts.

use std::fs;
use std::process::Command;

use nix::sys::signal::Signal;
use serde_json::{Value, json};

use super::ledger::{Books, LEDGER};
use super::{after, bob};
use crate::harness::http::{Application, Gateway};
use crate::harness::{ALICE, BOB, Lab, Run, SMALL, eventually, tessa};
use crate::names::{BIC, BOBS_ROOT, NAME, name};

#[track_caller]
fn receipt(gateway: &Gateway, key: &str) -> String {
    let (status, text) = gateway.page(&format!("/v1/receipts/{key}"));
    assert_eq!(status, 200, "{text}");
    text
}

#[track_caller]
fn assert_none(gateway: &Gateway, key: &str, words: &str) {
    let (status, text) = gateway.page(&format!("/v1/receipts/{key}"));
    assert!(status == 409 && text.contains(words), "{status} {text}");
}

fn verify(lab: &Lab, receipts: &str) -> Command {
    let mut command = tessa(&["gateway", "verify"]);
    for member in [ALICE, BOB] {
        command.arg("--trc").arg(lab.net(member).join("certs"));
    }
    command.arg(lab.file("receipts.json", receipts));
    command
}

#[test]
fn both_ends_keep_one_receipt_which_verifies_with_its_body_and_answer() {
    let lab = Lab::up(SMALL);
    let application = Application::with_replies("127.0.0.1:0", |request| {
        let status = str::from_utf8(&request.body).unwrap().parse().unwrap_or(200);
        format!("HTTP/1.1 {status} X\r\nContent-Length: 3000\r\n\r\n{}", "yes".repeat(1000)).into()
    });
    let [sent, received] = ["sent", "received"].map(|it| lab.scratch(it).display().to_string());
    let start = || Gateway::start(&lab, ALICE, &["--state", &sent]);
    let ((bob, to), alice) = (bob(&lab, &application, &["--state", &received]), start());
    name(&lab, BOBS_ROOT, &["give", BIC, BOB]).succeeds();
    name(&lab, BOB, &["publish", NAME, &bob.address, "--ahead"]).succeeds();
    eventually(30, "the name", || alice.page(&format!("/v1/names/{NAME}")).0 == 200);

    assert_eq!(alice.pay("plain", &to).1.get("receipt"), None);
    assert!(!lab.scratch("sent/warrants").exists() && !lab.scratch("received/warrants").exists());
    let signed = format!("to={NAME}&signed=true");
    assert_eq!(alice.pay("plain", &format!("{to}&signed=true")).1.get("receipt"), None);
    assert_none(&alice, "plain", "without signed=true");
    for (key, status) in [("paid", 200), ("409", 424), ("paid", 200)] {
        let reply = alice.pay(key, &signed);
        assert_eq!((reply.0, &reply.1["receipt"]), (status, &json!(true)), "{reply:?}");
    }
    let first = receipt(&alice, "paid");
    let stored = format!("{signed}&wait=0&after=500&priority=bulk&deadline={}", after(3600.0));
    assert_eq!(alice.pay("stored", &stored).0, 202);
    assert_eq!(alice.pay("500", &format!("{signed}&wait=0")).0, 202);
    assert_none(&alice, "500", "is unknown");
    eventually(10, "it is handed over", || application.requests().len() == 4);

    drop(alice);
    let settle = format!("PUT /v1/messages/500?outcome=acknowledged&from={ALICE}");
    eventually(10, "its POST ends", || bob.json(&settle, &[&bob.log_header()]).0 == 200);
    let alice = start();
    let keys = ["paid", "409", "500", "stored"];
    let all = keys.map(|key| receipt(&alice, &format!("{key}?wait=30")));
    assert_eq!(all, keys.map(|key| receipt(&bob, &format!("{key}?from={ALICE}"))));
    assert_eq!(all[0], first);
    for log in [&sent, &received] {
        assert_eq!(tessa(&["gateway", "receipts", "--state", log]).succeeds(), all.concat());
        assert_eq!(fs::read_dir(format!("{log}/warrants")).unwrap().count(), 2);
        assert_eq!(tessa(&["gateway", "audit", "--state", log]).succeeds().lines().count(), 5);
        tessa(&["gateway", "receipts", "--state", log, "plain"]).fails(1);
    }
    let proven = verify(&lab, &all.concat()).succeeds();
    let statuses = proven.lines().map(|it| it.parse::<Value>().unwrap()["status"].as_u64());
    assert_eq!(Vec::from_iter(statuses), [None, Some(409), None, None]);
    assert_eq!(alice.metric("tessa_gateway_signatures_total"), 2.0);

    let edited = format!("\u{feff}{:#}\n", first.parse::<Value>().unwrap()).replace('\n', "\r\n");
    let (body, answer) = (lab.file("body", "paid"), lab.file("answer", "yes".repeat(1000)));
    verify(&lab, &edited).arg("--body").arg(&body).arg("--answer").arg(&answer).succeeds();
    assert!(verify(&lab, &first).arg("--body").arg(&answer).fails(1).contains("another body"));
    let said = verify(&lab, &first.replace("\"paid\"", "\"paie\"")).fails(1);
    assert!(said.contains("the payer's offer fails: a signature"), "{said}");
    assert!(verify(&lab, "").fails(2).contains("holds no receipt"));
}

#[test]
fn another_instance_of_the_ledger_signs_what_a_dead_one_took() {
    let (lab, books) = (Lab::up(SMALL), Books::default());
    let (working, hanging) = (books.application(), books.hanging());
    let [(first, first_to), (second, second_to)] =
        [&hanging, &working].map(|application| bob(&lab, application, LEDGER));
    let state = lab.scratch("log").display().to_string();
    let start = || Gateway::start(&lab, ALICE, &["--state", &state]);
    let alice = start();
    second.process.signal(Signal::SIGSTOP);
    assert_eq!(
        alice.pay("key", &format!("{first_to}&{second_to}&signed&timeout=30&wait=0")).0,
        202
    );
    eventually(20, "it is booked", || !hanging.requests().is_empty());
    drop((alice, first));
    second.process.signal(Signal::SIGCONT);

    // After its restart the payer only voids, so the second never sees the body.
    let alice = start();
    let text = receipt(&alice, "key?wait=30");
    assert!(working.requests().iter().all(|it| it.first_line.starts_with("DELETE")));
    verify(&lab, &text).arg("--body").arg(lab.file("body", "key")).succeeds();
    let other = Gateway::start(&lab, ALICE, &[]);
    let conflict = other.post(&format!("{second_to}&signed"), &["Idempotency-Key: key"], b"other");
    assert_eq!(conflict.0, 422);
    assert_none(&other, "key", "another message");
    assert_eq!(receipt(&second, &format!("key?from={ALICE}")), text);
}

#[test]
fn nothing_is_handed_over_where_no_receipt_can_be_made() {
    let (lab, application) = (Lab::up(SMALL), Application::willing());
    let [sent, received] = ["sent", "received"].map(|it| lab.scratch(it).display().to_string());
    let alice = Gateway::start(&lab, ALICE, &["--state", &sent]);
    let (_bob, to) = bob(&lab, &application, &["--state", &received]);
    let refused = |key, to: &str, words| {
        let (status, reply) = alice.pay(key, &format!("{to}&signed=true&timeout=3"));
        assert!(status == 503 && reply["reason"].as_str().unwrap().contains(words), "{reply}");
        assert_none(&alice, key, "is not_sent");
    };
    let library = lab.receiver(BOB);
    refused("library", &format!("to={}", library.address), "it cannot sign a receipt");
    for (log, words) in [("sent", "this gateway cannot sign"), ("received", "or make a signature")]
    {
        let _ = fs::remove_dir_all(lab.scratch(log).join("warrants"));
        let in_the_way = lab.file(&format!("{log}/warrants"), "");
        refused(log, &to, words);
        fs::remove_file(in_the_way).unwrap();
    }
    assert!(application.requests().is_empty() && library.messages().is_empty());

    // The payer cannot keep the payee's warrant. The outcome holds, and the receipt comes later.
    fs::rename(lab.scratch("sent/warrants"), lab.scratch("aside")).unwrap();
    let in_the_way = lab.file("sent/warrants", "");
    let (status, reply) = alice.pay("late", &format!("{to}&signed=true"));
    assert_eq!((status, &reply["receipt"]), (200, &json!(false)), "{reply}");
    assert_none(&alice, "late", "cannot keep a warrant");
    fs::remove_file(&in_the_way).unwrap();
    fs::rename(lab.scratch("aside"), in_the_way).unwrap();
    verify(&lab, &receipt(&alice, "late")).succeeds();
    assert_eq!(application.texts(), ["late"]);
}
