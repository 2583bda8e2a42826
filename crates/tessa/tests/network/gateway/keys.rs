//! A key is handed over once and has one outcome, which the receiving gateway's log decides.

use std::collections::BTreeMap;
use std::process::Command;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::thread;

use nix::sys::signal::Signal;
use serde_json::{Value, json};

use super::{EVERY_TRY, after, bob, fixed_socket, holding};
use crate::harness::http::{Application, Gateway, exchange};
use crate::harness::{ALICE, BOB, Lab, Run, SMALL, eventually, own_address, skipped, tessa};

/// An application that does not take a message until the flag is set.
pub(super) fn busy_at_first() -> (Application, Arc<AtomicBool>) {
    let is_free = Arc::<AtomicBool>::default();
    let flag = Arc::clone(&is_free);
    let answer = move |_: &_| if flag.load(Relaxed) { 204 } else { 429 };
    (Application::start("127.0.0.1:0", answer), is_free)
}

#[test]
fn the_documented_curl_command_pays_once_however_often_it_is_run() {
    if Command::new("curl").arg("--version").output().is_err() {
        return skipped("curl is missing");
    }
    let (lab, application) = (Lab::up(SMALL), Application::willing());
    let ((bob, _), listen) = (bob(&lab, &application, &[]), format!("{}:8001", own_address(68)));
    let command = r#"curl --data-binary @examples/payment-0001.xml -H 'Content-Type: application/xml' \
     -H 'Idempotency-Key: payment-0001' -H "Tessa-Log: $LOG" "http://127.0.0.1:8001/v1/messages?to=$ADDRESS""#;
    let root = concat!(env!("CARGO_MANIFEST_DIR"), "/../..");
    assert!(
        std::fs::read_to_string(format!("{root}/docs/reference/gateway.md"))
            .unwrap()
            .contains(command)
    );
    let mut log = None;
    for _crash in 0..2 {
        let alice = Gateway::start(&lab, ALICE, &["--listen", &listen]);
        let log = log.get_or_insert_with(|| alice.log_header().replace("Tessa-Log: ", ""));
        for _repeat in 0..2 {
            let mut shell = Command::new("sh");
            shell.args(["-c", &command.replace("127.0.0.1:8001", &listen)]).current_dir(root);
            let said =
                shell.env("LOG", &log).env("ADDRESS", &bob.address).env("no_proxy", "*").succeeds();
            let reply: Value = serde_json::from_str(&said).unwrap();
            assert_eq!([&reply["outcome"], &reply["to"]], ["acknowledged", &bob.address]);
        }
    }
    assert_eq!(application.requests().len(), 1);
}

#[test]
fn a_repeat_joins_the_first_request_and_no_refusal_hides_its_outcome() {
    let (lab, (application, hold)) = (Lab::up(SMALL), holding());
    let ((_bob, to), alice) = (bob(&lab, &application, &[]), Gateway::start(&lab, ALICE, &[]));
    let (query, key) = (format!("{to}&timeout=30"), "Idempotency-Key: hold");
    thread::scope(|scope| {
        let held = hold.write();
        let posts = [(); 3].map(|()| scope.spawn(|| alice.pay("hold", &query).0));
        eventually(20, "it arrives", || !application.requests().is_empty());
        let (status, reply) = alice.pay("hold", &format!("{to}&wait=0"));
        assert_eq!((status, &reply["outcome"]), (202, &json!("unknown")));
        assert_eq!([alice.outcome("hold", 0), alice.void("hold?wait=0.5")], ["unknown"; 2]);
        drop(held);
        assert_eq!(posts.map(|post| post.join().unwrap()), [200; 3]);
    });
    assert_eq!([alice.outcome("hold", 0), alice.void("hold")], ["acknowledged"; 2]);
    for more in ["", "&timeout=soon", "&colour=red", "&deadline=2001-01-01T00:00:00Z"] {
        assert_eq!(alice.pay("hold", &format!("{to}{more}")).0, 200, "{more}");
    }
    assert_eq!(alice.pay("hold", &format!("{to}&deadline={}", after(59.0))).0, 200);
    let other_log = Gateway::start(&lab, ALICE, &[]).log_header();
    for (query, header, body, expected) in [
        (&*to, "A: b", "other", 422),
        (&to, "Content-Type: text/csv", "hold", 422),
        ("to=1-ff00:0:110,127.0.0.1:1/0", "A: b", "hold", 422),
        ("to=nobody", "A: b", "hold", 500),
        (&to, &other_log, "hold", 421),
    ] {
        let (status, reply) = alice.post(query, &[key, header], body.as_bytes());
        assert_eq!((status, reply.get("outcome")), (expected, None), "{reply}");
        assert_eq!(format!("Tessa-Log: {}", reply["log"].as_str().unwrap()), alice.log_header());
    }
    for request in [&*format!("POST /v1/messages?{to}"), "DELETE /v1/messages/never"] {
        let headers = ["Idempotency-Key: never", "Content-Length: 0"];
        let reply = exchange(alice.listen, request, &headers, b"").unwrap();
        assert_eq!(reply.status(), 428, "{request}");
        assert!(String::from_utf8(reply.body).unwrap().contains("never fetch a new one"));
    }
    assert_eq!(exchange(alice.listen, "GET /v1/messages/hold", &[], b"").unwrap().status(), 200);
    assert_eq!(alice.json("GET /v1/messages/hold", &[&other_log]).0, 421);
    assert_eq!(alice.json("GET /v1/messages/never", &[]).0, 404);
    assert_eq!(application.texts(), ["hold"]);
}

#[test]
fn a_key_belongs_to_its_member_whichever_gateway_sends_it() {
    let (lab, application) = (Lab::up(SMALL), Application::willing());
    let (_bob, to) = bob(&lab, &application, &[]);
    let [first, second, third] = [(); 3].map(|()| Gateway::start(&lab, ALICE, &[]));
    assert_eq!([&first, &second].map(|alice| alice.pay("key", &to).0), [200; 2]);
    let (status, reply) = third.post(&to, &["Idempotency-Key: key"], b"other");
    assert_eq!((status, reply.get("outcome")), (422, None), "{reply}");
    assert_eq!(third.outcome("key", 0), "rejected");
    let stranger = Gateway::start(&lab, "1-ff00:0:110", &[]);
    assert_eq!(stranger.post(&to, &["Idempotency-Key: key"], b"another member's").0, 200);
    assert_eq!(application.texts(), ["key", "another member's"]);
}

#[test]
fn only_a_later_explicit_deadline_opens_a_new_try() {
    let (lab, (application, is_free)) = (Lab::up(SMALL), busy_at_first());
    let ((_bob, to), alice) = (bob(&lab, &application, &[]), Gateway::start(&lab, ALICE, &[]));
    let until = |deadline: &str| format!("{to}&deadline={deadline}");
    // The timeout ends this try long before its deadline, which names it all the same.
    let named = after(300.0);
    let first = format!("{}&timeout=1", until(&named));
    let (status, reply) = alice.pay("key", &first);
    assert_eq!((status, &reply["deadline"]), (503, &json!(named)), "{reply}");
    assert_eq!(alice.pay("voided", &format!("{to}&timeout=1")).0, 503);
    assert_eq!([alice.void("voided"), alice.void("unseen")], ["not_sent"; 2]);

    // A request for a later try finds an earlier one open, and outlasts it.
    assert_eq!(alice.pay("joined", &format!("{to}&timeout=1&wait=0")).0, 202);
    thread::scope(|scope| {
        let later = scope.spawn(|| alice.pay("joined", &until(&after(30.0))).0);
        thread::sleep(std::time::Duration::from_secs(3));
        is_free.store(true, Relaxed);
        assert_eq!(later.join().unwrap(), 200);
    });

    let posts = application.requests().len();
    for repeat in [first, to.clone(), format!("{to}&timeout=60"), until(&after(200.0))] {
        let (status, reply) = alice.pay("key", &repeat);
        assert_eq!((status, &reply["deadline"]), (503, &json!(named)), "{repeat}: {reply}");
    }
    for key in ["voided", "unseen"] {
        let (status, reply) = alice.pay(key, &until(&after(400.0)));
        assert_eq!((status, &reply["deadline"]), (503, &json!(EVERY_TRY)), "{reply}");
    }
    assert_eq!(application.requests().len(), posts);
    assert_eq!(alice.pay("key", &until(&after(400.0))).0, 200);
    assert_eq!(alice.pay("key", &until(&named)).0, 200);
    assert_eq!(application.texts()[posts..], ["key"]);
}

#[test]
fn an_applications_status_decides_the_outcome_or_leaves_it_to_the_operator() {
    let lab = Lab::up(SMALL);
    let application = Application::with_heads("127.0.0.1:0", |request| match &*request.body {
        b"503" => "503 X\r\nRetry-After: 1".to_owned(),
        status => format!("{} X", String::from_utf8_lossy(status)),
    });
    let ((bob, to), alice) = (bob(&lab, &application, &[]), Gateway::start(&lab, ALICE, &[]));
    assert_eq!(alice.pay("201", &to).0, 200);
    let cases = [
        ("409", 424, "rejected"),
        ("422", 424, "rejected"),
        ("421", 503, "not_sent"),
        ("429", 503, "not_sent"),
        ("302", 504, "unknown"),
        ("500", 504, "unknown"),
        ("503", 504, "unknown"),
    ];
    let query = format!("{to}&timeout=3");
    thread::scope(|scope| {
        for (key, status, outcome) in cases {
            let (alice, query) = (&alice, &query);
            scope.spawn(move || {
                let (got, reply) = alice.pay(key, query);
                assert_eq!((got, &reply["outcome"]), (status, &json!(outcome)), "{reply}");
                assert_eq!(reply["status"], json!(key.parse::<u16>().ok().filter(|_| got == 424)));
            });
        }
    });
    assert_eq!(alice.pay("500", &format!("{to}&deadline={}&wait=1", after(30.0))).0, 504);
    assert_eq!(alice.void("503?wait=1"), "unknown");
    for (key, _, outcome) in cases {
        let times = application.texts().iter().filter(|text| *text == key).count();
        assert_eq!(times > 1, outcome == "not_sent", "{key} was POSTed {times} times");
    }
    assert_eq!(bob.metric("tessa_gateway_open_keys{direction=\"received\"}"), 3.0);

    let settle = |key, outcome| {
        tessa(&[
            "gateway",
            "settle",
            "--at",
            &bob.listen.to_string(),
            "--from",
            ALICE,
            key,
            outcome,
        ])
    };
    for (key, outcome) in [("302", "rejected"), ("500", "acknowledged"), ("503", "not_sent")] {
        // "Not sent" is refused until the offer has run out.
        eventually(5, key, || settle(key, outcome).output().unwrap().status.success());
        assert_eq!(alice.outcome(key, 20), outcome);
    }
    for key in ["201", "never"] {
        assert!(!settle(key, "not_sent").output().unwrap().status.success(), "{key}");
    }
    assert_eq!(alice.metric("tessa_gateway_open_keys"), 0.0);
}

#[test]
fn outcomes_outlive_a_crash_of_both_gateways_and_can_be_followed() {
    let (lab, (application, hold)) = (Lab::up(SMALL), holding());
    let [alices, bobs] = ["alice", "bob"].map(|name| lab.scratch(name).display().to_string());
    let socket = fixed_socket(&lab, BOB);
    let start_bob = || bob(&lab, &application, &["--bind", &socket, "--state", &bobs]);
    let start_alice = || Gateway::start(&lab, ALICE, &["--state", &alices]);
    let ((bob, to), mut alice, held) = (start_bob(), start_alice(), hold.write());
    let log = alice.log_header();
    assert_eq!(alice.pay("paid", &to).0, 200);
    assert_eq!(alice.void("voided"), "not_sent");
    let before = alice.json("GET /v1/outcomes", &[]).1;
    assert_eq!(alice.pay("hold", &format!("{to}&timeout=6&wait=0")).0, 202);
    eventually(20, "it arrives", || application.requests().len() == 2);
    alice.process.signal(Signal::SIGKILL);
    alice.process.finish();

    // The answer comes while the sender is down, and the receiver crashes once it has recorded it.
    drop(held);
    let open = "tessa_gateway_open_keys{direction=\"received\"}";
    eventually(10, "it is answered", || bob.metric(open) == 0.0);
    thread::sleep(std::time::Duration::from_secs(1));
    drop(bob);
    let (_bob, alice) = (start_bob(), start_alice());
    assert_ne!(alice.log_header(), log);
    let position = before["position"].as_str().unwrap();
    let news = alice.json(&format!("GET /v1/outcomes?after={position}&wait=30"), &[&log]).1;
    let by_number = format!("GET /v1/outcomes?after={}", before["next"]);
    assert_eq!(alice.json(&by_number, &[&log]).0, 400);
    assert_eq!(alice.json(&by_number, &[&alice.log_header()]).1["outcomes"], news["outcomes"]);
    let all = alice.json("GET /v1/outcomes?after=0", &[]).1;
    let by_key = |page: &Value| -> Value {
        let entry = |it: &Value| (it["key"].as_str().unwrap().to_owned(), it["outcome"].clone());
        json!(page["outcomes"].as_array().unwrap().iter().map(entry).collect::<BTreeMap<_, _>>())
    };
    assert_eq!(by_key(&news), json!({"hold": "acknowledged"}));
    assert_eq!(
        by_key(&all),
        json!({"paid": "acknowledged", "voided": "not_sent", "hold": "acknowledged"})
    );
    assert_eq!(all["next"], news["next"]);
    assert_eq!(["paid", "voided", "hold"].map(|key| alice.pay(key, &to).0), [200, 503, 200]);
    assert_eq!(application.texts(), ["paid", "hold"]);
}

#[test]
fn a_key_whose_arbiter_has_gone_stays_unknown_until_its_senders_operator_settles_it() {
    let (lab, application) = (Lab::up(SMALL), Application::start("127.0.0.1:0", |_| 500));
    let (socket, mut alice) = (fixed_socket(&lab, BOB), Gateway::start(&lab, ALICE, &[]));
    let start_bob = |state: &str, more: &[&str]| {
        let state = lab.scratch(state).display().to_string();
        bob(&lab, &application, &[&["--bind", &socket, "--state", &state], more].concat())
    };
    let (first, to) = start_bob("lost", &[]);
    assert_eq!(alice.pay("key", &format!("{to}&timeout=30&wait=0")).0, 202);
    eventually(20, "it arrives", || !application.requests().is_empty());
    drop(first);
    // Neither a new log nor a new ledger knows what the application did with it.
    for (state, more) in [("new", &[][..]), ("lost", &["--ledger", "books"])] {
        let _successor = start_bob(state, more);
        assert_eq!(alice.void("key?wait=3"), "unknown");
    }
    let listen = alice.listen.to_string();
    tessa(&["gateway", "settle", "--at", &listen, "key", "acknowledged"]).succeeds();
    assert_eq!(alice.pay("key", &to).0, 200);
    assert_eq!(application.requests().len(), 1);

    // A key that waits does not hold up a stop.
    let _bob = start_bob("new", &[]);
    assert_eq!(alice.pay("open", &format!("{to}&timeout=1")).1["key"], "open");
    alice.process.signal(Signal::SIGTERM);
    assert!(alice.process.finish().0.success());
}

#[test]
fn a_key_that_reaches_every_thread_at_once_is_paid_once() {
    let (lab, application) = (Lab::up(SMALL), Application::willing());
    let (_bob, to) = bob(&lab, &application, &[]);
    let (alice, together) = (Gateway::start(&lab, ALICE, &[]), std::sync::Barrier::new(8));
    let pay = |key: u32| {
        together.wait();
        alice.pay(&key.to_string(), &format!("{to}&timeout=30")).0
    };
    std::thread::scope(|scope| {
        for _ in 0..8 {
            scope.spawn(|| assert_eq!(Vec::from_iter((0..100).map(pay)), [200; 100]));
        }
    });
    assert_eq!(application.requests().len(), 100);
    assert_eq!(alice.metric("tessa_messages_sent_total{outcome=\"acknowledged\"}"), 100.0);
}
