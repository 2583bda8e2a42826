//! The application's reply comes back to the payer, on paths that both ends allow.

use std::sync::{Arc, RwLock};

use nix::sys::signal::Signal;
use serde_json::{Value, json};

use crate::harness::http::{Application, Gateway, Http};
use crate::harness::{CARRIERS, Lab, eventually};

const LONGEST: usize = 16 << 10;

/// `head` is a status, its reason, and any header lines.
pub fn reply(head: &str, body: &[u8]) -> Vec<u8> {
    let head = format!("HTTP/1.1 {head}\r\nContent-Length: {}\r\n\r\n", body.len());
    [head.as_bytes(), body].concat()
}

/// A key's answer, which is short if the key ends in `s`.
fn text_of(key: &str) -> String {
    key.chars().cycle().take(if key.ends_with('s') { 20 } else { LONGEST }).collect()
}

/// It also passes for a ledger that has every key.
fn answer(request: &Http) -> Vec<u8> {
    let key = &request.headers["idempotency-key"];
    let (status, word) =
        if key.starts_with("bad") { (409, "rejected") } else { (200, "acknowledged") };
    let head = format!("{status} X\r\nContent-Type: text/x\r\nTessa-Outcome: {word}");
    reply(&head, text_of(key).as_bytes())
}

/// Writes a policy that forbids these carriers, and returns its file.
fn forbid(lab: &Lab, member: &str, carriers: &[u8]) -> String {
    let denials: String = carriers.iter().map(|it| format!("'- 1-{it}', ")).collect();
    lab.file(&format!("{member}.yaml"), format!("acl: [{denials}'+']")).display().to_string()
}

/// It admits only its own member, as one that only pays may.
fn payer(lab: &Lab, forbidden: &[u8]) -> Gateway {
    Gateway::start(lab, "1-10", &["--allow", "1-10", "--policy", &forbid(lab, "1-10", forbidden)])
}

fn payee(lab: &Lab, application: &Application, forbidden: &[u8], more: &[&str]) -> Gateway {
    let args = ["--deliver-to", &application.url, "--policy", &forbid(lab, "1-11", forbidden)];
    Gateway::start(lab, "1-11", &[&args, more].concat())
}

/// A bad policy goes first, since the end of its alarm shows that the next has been taken.
fn reload(lab: &Lab, gateway: &Gateway, forbidden: &[u8]) {
    let member = gateway.address.split(',').next().unwrap();
    lab.file(&format!("{member}.yaml"), "");
    for is_bad in [true, false] {
        gateway.process.signal(Signal::SIGHUP);
        eventually(10, "it reloads", || gateway.page("/health").1.contains("reload") == is_bad);
        forbid(lab, member, forbidden);
    }
}

/// Checks a reply's answer, and returns the carriers that it came by.
#[track_caller]
fn carriers(reply: &Value) -> Vec<&str> {
    let answer = &reply["answer"];
    assert!(answer["body"] == text_of(reply["key"].as_str().unwrap()), "{reply}");
    assert_eq!(answer["type"], "text/x");
    carriers_in(&answer["networks"])
}

fn carriers_in(networks: &Value) -> Vec<&str> {
    let networks = networks.as_array().unwrap().iter().map(|it| it.as_str().unwrap());
    networks.filter(|it| it.len() == 3).collect()
}

#[test]
fn an_answer_comes_for_every_request_and_outlasts_either_gateway_with_both_arbiters() {
    let lab = Lab::up(CARRIERS);
    for (name, more) in [("log", &[][..]), ("ledger", &["--ledger", "books"])] {
        let hold = Arc::<RwLock<()>>::default();
        let held = Arc::clone(&hold);
        let application = Application::with_replies("127.0.0.1:0", move |request| {
            drop(held.read());
            answer(request)
        });
        let (alice, bob) = (payer(&lab, &[]), payee(&lab, &application, &[], more));
        let to = format!("to={}", bob.address);
        let keys = ["ok-_", "ok-_-s", "bad-_", "bad-_-s"].map(|it| it.replace('_', name));
        let check = |alice: &Gateway| {
            for key in &keys {
                let (status, first) = alice.pay(key, &to);
                assert_eq!(status, if key.starts_with("bad") { 424 } else { 200 }, "{first}");
                assert!(!carriers(&first).is_empty());
                for method in ["GET", "DELETE"] {
                    let request = format!("{method} /v1/messages/{key}");
                    assert_eq!(alice.json(&request, &[&alice.log_header()]).1, first);
                }
            }
        };
        check(&alice);

        // The payer's gateway is down when the application answers, and then the other crashes.
        let (held, late) = (hold.write().unwrap(), format!("late-{name}"));
        assert_eq!(alice.pay(&late, &format!("{to}&wait=0")).1["answer"], Value::Null);
        eventually(10, "the application has it", || application.requests().len() == 5);
        drop((alice, held));
        eventually(10, "it is recorded", || {
            bob.metric("tessa_gateway_open_keys") + bob.metric("tessa_gateway_log_waiting") == 0.0
        });
        drop(bob);
        let (bob, alice) = (payee(&lab, &application, &[], more), payer(&lab, &[]));
        carriers(&alice.json(&format!("GET /v1/messages/{late}?wait=20"), &[]).1);

        // Another log gets the answer to the same message, and not to a different one.
        let (policy, lost) = (forbid(&lab, "1-10", &[]), alice.log_id());
        let options = ["--allow", "1-10", "--policy", &policy, "--lost-log", &lost];
        let other = Gateway::start(&lab, "1-10", &options);
        carriers(&other.pay(&keys[0], &to).1);
        if more.is_empty() {
            assert_eq!(other.post(&to, &["Idempotency-Key: ok-log-s"], b"x").0, 422);
            assert_eq!(other.json("GET /v1/messages/ok-log-s", &[]).1["answer"], Value::Null);
        } else {
            carriers(
                &other.json(&format!("DELETE /v1/messages/{late}?{to}"), &[&alice.log_header()]).1,
            );
        }

        drop((bob, other));
        check(&alice);
        let listed = alice.json("GET /v1/outcomes?after=0", &[]).1;
        carriers(
            listed["outcomes"].as_array().unwrap().iter().find(|it| it["key"] == keys[2]).unwrap(),
        );
        // The next round's gateway must not have two logs to choose from.
        drop(alice);
        std::fs::remove_dir_all(lab.net("1-10").join("data/payments")).unwrap();
        std::fs::remove_file(lab.net("1-10").join("had-log")).unwrap();
    }
}

#[test]
fn a_reply_that_is_no_answer_is_flagged_and_its_outcome_stands() {
    let application = Application::with_replies("127.0.0.1:0", |request| {
        let chunked = |chunks: String| {
            format!("HTTP/1.1 200 X\r\nTransfer-Encoding: chunked\r\n\r\n{chunks}").into()
        };
        match &*request.body {
            b"empty" => reply("200 X\r\nContent-Type: text/x", b""),
            b"binary" => reply("200 X", b"\xff\0"),
            b"chunks" => chunked("1\r\n\"\r\n2\r\né\r\n0\r\n\r\n".into()),
            b"long" => reply("200 X", &[b'x'; LONGEST + 1]),
            b"endless" => chunked("1\r\nx\r\n".repeat(LONGEST + 1)),
            b"stalled" => chunked("1\r\nx\r\n".into()),
            b"broken" => chunked("1\r\nx\r\n?\r\n".into()),
            _ => reply("200 X\r\nContent-Encoding: gzip", b"x"),
        }
    });
    let lab = Lab::up(CARRIERS);
    let (alice, bob) = (payer(&lab, &[]), payee(&lab, &application, &[], &[]));
    for (key, place, value) in [
        ("empty", "", Value::Null),
        ("binary", "/base64", json!("/wA=")),
        ("binary", "/type", Value::Null),
        ("chunks", "/body", json!("\"é")),
        ("long", "/missing", json!("too_long")),
        ("endless", "/missing", json!("too_long")),
        ("stalled", "/missing", json!("unreadable")),
        ("broken", "/missing", json!("unreadable")),
        ("packed", "/missing", json!("unreadable")),
    ] {
        let (status, reply) = alice.pay(key, &format!("to={}", bob.address));
        assert_eq!(
            (status, reply.pointer(&format!("/answer{place}"))),
            (200, Some(&value)),
            "{reply}"
        );
    }
}

#[test]
fn both_policies_bind_answers_through_reloads_restarts_and_new_keys() {
    let (lab, hold) = (Lab::up(CARRIERS), Arc::<RwLock<()>>::default());
    let held = Arc::clone(&hold);
    let application = Application::with_replies("127.0.0.1:0", move |request| {
        drop(held.read());
        answer(request)
    });
    let (alice, bob) = (payer(&lab, &[1, 2]), payee(&lab, &application, &[3], &[]));
    let to = format!("to={}", bob.address);
    let takes = |alice: &Gateway, name: &str, carrier: &str| {
        for key in [format!("{name}-s"), format!("{name}-l")] {
            assert_eq!(carriers(&alice.pay(&key, &to).1), [carrier], "{key}");
        }
    };
    takes(&alice, "first", "1-4");
    lab.fault("{do: rollover, isd: 1, grace_s: 5, new_keys: true}");
    for step in 0..7 {
        takes(&alice, &format!("keys-{step}"), "1-4");
        std::thread::sleep(std::time::Duration::from_secs(1));
    }
    drop(bob);
    let bob = payee(&lab, &application, &[4], &[]);
    takes(&alice, "bob-again", "1-3");
    drop(alice);
    let alice = payer(&lab, &[1, 3]);
    takes(&alice, "alice-again", "1-2");
    reload(&lab, &bob, &[2]);
    takes(&alice, "bob-reloads", "1-4");
    reload(&lab, &alice, &[3, 4]);
    takes(&alice, "alice-reloads", "1-1");

    // A reload also binds the answer to a payment that the application has already.
    let (held, before) = (hold.write().unwrap(), application.requests().len());
    alice.pay("held", &format!("{to}&wait=0&timeout=30"));
    eventually(10, "the application has it", || application.requests().len() > before);
    reload(&lab, &alice, &[1, 4]);
    std::thread::sleep(std::time::Duration::from_secs(1));
    drop(held);
    assert_eq!(carriers(&alice.json("GET /v1/messages/held?wait=20", &[]).1), ["1-3"]);
}

#[test]
fn with_no_shared_path_the_outcome_is_true_and_the_answer_comes_once_there_is_one() {
    let (lab, application) = (Lab::up(CARRIERS), Application::with_replies("127.0.0.1:0", answer));
    let (alice, bob) = (payer(&lab, &[3, 4]), payee(&lab, &application, &[1, 2], &[]));
    let to = format!("to={}", bob.address);
    for (key, status) in [("ok-s", 200), ("bad", 424)] {
        let (got, reply) = alice.pay(key, &to);
        assert_eq!(
            (got, &reply["answer"]["missing"]),
            (status, &json!("no_shared_path")),
            "{reply}"
        );
        assert!(reply["answer"]["reason"].as_str().unwrap().contains("denies 1-"), "{reply}");
    }
    reload(&lab, &bob, &[1]);
    assert_eq!(carriers(&alice.json("GET /v1/messages/ok-s", &[]).1), ["1-2"]);
    assert_eq!(carriers(&alice.pay("bad", &to).1), ["1-2"]);
    assert_eq!(application.requests().len(), 2);

    // Payments keep to the shared path too, but only while it works.
    eventually(10, "payments are steered", || {
        carriers_in(&alice.post(&to, &[], b"x").1["networks"]) == ["1-2"]
    });
    lab.fault("{do: cut, link: '1-2#1'}");
    for key in ["cut", "still-cut"] {
        let (status, reply) = alice.pay(key, &format!("{to}&timeout=3"));
        assert!(status == 200 && reply["answer"]["missing"].is_string(), "{reply}");
        // It has not waited for the answer's time to run out.
        let why = reply["answer"]["reason"].as_str().unwrap();
        assert!(!why.contains("in time") && !why.contains("does not answer"), "{reply}");
    }
}
