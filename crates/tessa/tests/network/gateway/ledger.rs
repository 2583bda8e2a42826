//! The application's own ledger decides each key.

use std::collections::HashMap;
use std::sync::{Arc, Mutex};

use nix::sys::signal::Signal;
use serde_json::json;

use super::{EVERY_TRY, after, bob};
use crate::harness::http::{Application, Gateway, Http};
use crate::harness::{ALICE, Lab, SMALL, eventually};

const LEDGER: &[&str] = &["--ledger", "books"];

#[derive(Default)]
struct Row {
    voided: String,
    /// The outcome, and the fingerprint of the message that had it.
    verdict: Option<(&'static str, String)>,
}

/// The table in docs/reference/gateway.md, for one member. It rejects the body `bad`.
#[derive(Clone, Default)]
struct Books(Arc<Mutex<HashMap<String, Row>>>);

impl Books {
    fn answer(&self, request: &Http) -> String {
        let mut rows = self.0.lock().unwrap();
        let row = rows.entry(request.headers["idempotency-key"].clone()).or_default();
        let (deadline, fingerprint) =
            (&request.headers["tessa-deadline"], request.headers.get("tessa-fingerprint"));
        assert_eq!(deadline.len(), EVERY_TRY.len());
        if row.verdict.is_none() && row.voided < *deadline {
            if request.first_line == "DELETE /in?v=1 HTTP/1.1" {
                row.voided.clone_from(deadline);
            } else {
                let outcome = if request.body == b"bad" { "rejected" } else { "acknowledged" };
                row.verdict = Some((outcome, fingerprint.unwrap().clone()));
            }
        }
        let outcome = match &row.verdict {
            Some((_, first)) if fingerprint.is_some_and(|it| it != first) => "conflict",
            Some((outcome, _)) => outcome,
            None => "not_sent",
        };
        format!("200 X\r\nTessa-Outcome: {outcome}")
    }

    fn application(&self) -> Application {
        let books = self.clone();
        Application::with_heads("127.0.0.1:0", move |request| books.answer(request))
    }
}

#[test]
fn only_the_ledgers_header_is_final_and_voids_name_their_try() {
    let (lab, books) = (Lab::up(SMALL), Books::default());
    // What a proxy says to the POSTs of each key but the last. The ledger has booked `lost`.
    let proxy = Application::with_heads("127.0.0.1:0", move |request| {
        let is_early = request.headers["tessa-deadline"] < after(20.0);
        match &*request.body {
            b"lost" => books.answer(request).replace("Tessa-", "Other-"),
            b"204" if is_early => "204 X".to_owned(),
            b"401" => "401 X".to_owned(),
            _ => books.answer(request),
        }
    });
    let ((_bob, to), alice) = (bob(&lab, &proxy, LEDGER), Gateway::start(&lab, ALICE, &[]));
    let (status, reply) = alice.pay("bad", &to);
    assert_eq!((status, &reply["status"]), (424, &json!(422)), "{reply}");
    let cases = [("lost", "acknowledged"), ("204", "not_sent"), ("401", "not_sent")];
    let deadline = after(3.0);
    for (key, _) in cases {
        assert_eq!(alice.pay(key, &format!("{to}&deadline={deadline}&wait=0")).0, 202);
    }
    for (key, outcome) in cases {
        assert_eq!(alice.outcome(key, 20), outcome, "{key}");
    }
    let requests = &proxy.requests()[1..];
    assert!(requests.iter().all(|it| it.headers["tessa-deadline"] == deadline), "{requests:?}");
    assert!(requests.iter().all(|it| it.headers["tessa-from"] == alice.address));
    assert_eq!(alice.pay("204", &format!("{to}&deadline={}", after(50.0))).0, 200);
}

#[test]
fn a_key_settles_through_another_instance_of_the_ledger() {
    let (lab, books) = (Lab::up(SMALL), Books::default());
    let (working, kept) = (books.application(), books.clone());
    let hanging = Application::with_heads("127.0.0.1:0", move |request| {
        kept.answer(request);
        loop {
            std::thread::park();
        }
    });
    let [(first, first_to), (second, second_to)] =
        [&hanging, &working].map(|application| bob(&lab, application, LEDGER));
    let alice = Gateway::start(&lab, ALICE, &[]);
    // Else a first instance that is slow to start is passed over.
    second.process.signal(Signal::SIGSTOP);
    assert_eq!(alice.pay("key", &format!("{first_to}&{second_to}&wait=0")).0, 202);
    eventually(10, "it is booked", || !hanging.requests().is_empty());
    drop(first);
    second.process.signal(Signal::SIGCONT);
    assert_eq!(alice.outcome("key", 30), "acknowledged");
}

#[test]
fn a_delete_for_a_lost_log_asks_the_ledger() {
    let (lab, application) = (Lab::up(SMALL), Books::default().application());
    let ((_bob, to), (_plain, plain_to)) =
        (bob(&lab, &application, LEDGER), bob(&lab, &application, &[]));
    let lost = Gateway::start(&lab, ALICE, &[]);
    let log = lost.log_header();
    let alice = Gateway::start(&lab, ALICE, &["--lost-log", &lost.log_id()]);
    assert_eq!(lost.pay("paid", &to).0, 200);
    // Nobody has declared this one lost.
    let (status, _) = lost.json(&format!("DELETE /v1/messages/paid?{to}"), &[&alice.log_header()]);
    assert_eq!((status, application.requests().len()), (421, 1));
    let delete = |key: &str, query: &str, header: &str| {
        let (status, reply) = alice.json(&format!("DELETE /v1/messages/{key}?{query}"), &[header]);
        (status, reply["outcome"].clone())
    };
    assert_eq!(delete("paid", &to, &log), (200, json!("acknowledged")));
    assert_eq!(delete("unpaid", &to, &log), (200, json!("not_sent")));
    assert_eq!(application.requests().pop().unwrap().headers["tessa-deadline"], EVERY_TRY);
    for (query, header, status) in [("", &*log, 421), (&plain_to, &log, 421), (&to, "A: b", 428)] {
        assert_eq!(delete("paid", query, header), (status, json!(null)), "{query} {header}");
    }
    assert_eq!(alice.json("GET /v1/messages/paid", &[]).0, 404);
    // The old gateway was only out of reach, and a request that was held up gets to it.
    assert_eq!(lost.pay("unpaid", &to).0, 503);
    assert_eq!(alice.post(&to, &["Idempotency-Key: paid"], b"other").0, 422);
}

#[test]
fn an_application_that_lacks_its_ledger_gets_a_payment_once_and_raises_an_alarm() {
    let (lab, application) = (Lab::up(SMALL), Application::willing());
    let ((bob, to), alice) = (bob(&lab, &application, LEDGER), Gateway::start(&lab, ALICE, &[]));
    assert_eq!(alice.pay("key", &format!("{to}&timeout=2")).0, 504);
    let requests = application.requests();
    assert_eq!(requests.iter().filter(|it| it.first_line.starts_with("POST")).count(), 1);
    assert!(bob.page("/health").1.contains("Tessa-Outcome"));
}

#[test]
fn a_delete_may_name_another_instance_of_the_ledger() {
    let (lab, books) = (Lab::up(SMALL), Books::default());
    let (working, failing) = (books.application(), |_: &Http| "500 X".to_owned());
    let failing = Application::with_heads("127.0.0.1:0", failing);
    let [(_first, first_to), (_second, second_to)] =
        [&failing, &working].map(|application| bob(&lab, application, LEDGER));
    let alice = Gateway::start(&lab, ALICE, &[]);
    assert_eq!(alice.pay("key", &format!("{first_to}&timeout=30&wait=0")).0, 202);
    eventually(10, "it is in doubt", || !failing.requests().is_empty());
    assert_eq!(alice.void(&format!("key?{second_to}&wait=20")), "not_sent");
}
