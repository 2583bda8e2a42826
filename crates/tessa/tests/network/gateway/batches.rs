//! Many payments in one request, at both ends.

use std::sync::Mutex;
use std::time::Duration;

use serde_json::{Value, json};

use super::openapi::Described;
use super::{after, bob};
use crate::harness::http::{Application, Gateway, Http};
use crate::harness::{ALICE, BOB, Lab, SMALL};

/// A request of a batch, whose body is its key.
fn request(gateway: &Gateway, key: &str, query: &str) -> Value {
    let log = gateway.log_header();
    let headers = json!({ "Idempotency-Key": key, "Tessa-Log": log.split_once(": ").unwrap().1 });
    json!({ "query": query, "headers": headers, "body": key })
}

fn post(gateway: &Gateway, headers: &[&str], requests: &[Value]) -> (u16, Value) {
    let text = json!({ "requests": requests }).to_string();
    let length = format!("Content-Length: {}", text.len());
    let (status, reply) =
        gateway.ask("POST /v1/batch", &[headers, &[&length]].concat(), text.as_bytes()).unwrap();
    (status, serde_json::from_str(&reply).unwrap())
}

#[track_caller]
fn statuses((status, reply): &(u16, Value)) -> Vec<u64> {
    assert_eq!(*status, 200, "{reply}");
    reply["responses"].as_array().unwrap().iter().map(|it| it["status"].as_u64().unwrap()).collect()
}

fn reply(head: &str, body: &str) -> Vec<u8> {
    format!("HTTP/1.1 {head}\r\nContent-Length: {}\r\n\r\n{body}", body.len()).into()
}

fn requests_in(batch: &Http) -> Vec<Value> {
    serde_json::from_slice::<Value>(&batch.body).unwrap()["requests"].as_array().unwrap().clone()
}

fn taking_batches(lab: &Lab, application: &Application, more: &[&str]) -> (Gateway, String) {
    let gateway =
        Gateway::start(lab, BOB, &[&["--deliver-batches-to", &application.url], more].concat());
    let query = format!("to={}", gateway.address);
    (gateway, query)
}

#[test]
fn each_request_of_a_batch_gets_what_it_would_alone() {
    let lab = Lab::up(SMALL);
    let application =
        Application::start("127.0.0.1:0", |it| if it.body == b"bad" { 422 } else { 204 });
    let ((_bob, to), alice) = (bob(&lab, &application, &[]), Gateway::start(&lab, ALICE, &[]));
    ["paid", "changed", "broken"].iter().for_each(|key| assert_eq!(alice.pay(key, &to).0, 200));
    let with = |key, query: &str, pointer: &str, value: Value| {
        let mut request = request(&alice, key, query);
        *request.pointer_mut(pointer).unwrap() = value;
        request
    };
    let (requests, expected): (Vec<_>, Vec<u64>) = [
        (request(&alice, "second", &format!("{to}&after=first")), 200),
        (request(&alice, "first", &to), 200),
        (request(&alice, "bad", &to), 424),
        (request(&alice, "late", &format!("{to}&deadline={}", after(0.0))), 503),
        (
            request(
                &alice,
                "stored",
                &format!("{to}&after=none&wait=0&deadline={}", after(3600.0)),
            ),
            202,
        ),
        (request(&alice, "paid", &to), 200),
        (with("changed", &to, "/body", "other".into()), 422),
        (request(&alice, "new", &format!("{to}&timout=1")), 400),
        (request(&alice, "broken", &format!("{to}&timout=1")), 200),
        (with("elsewhere", &to, "/headers/Tessa-Log", "0".repeat(32).into()), 421),
        (with("unnamed", &to, "/headers", json!({ "Idempotency-Key": "unnamed" })), 428),
    ]
    .into_iter()
    .unzip();
    let described = Described::strictly();
    described.check_json("/paths/~1v1~1batch/post/requestBody", &json!({ "requests": requests }));
    for _ in 0..2 {
        let reply = post(&alice, &[], &requests);
        assert_eq!(statuses(&reply), expected, "{}", reply.1);
        described.check_json("/paths/~1v1~1batch/post/responses/200", &reply.1);
    }
    let mut texts = application.texts().split_off(3);
    texts.retain(|it| it != "bad");
    assert_eq!(texts, ["first", "second"]);

    let twice = [request(&alice, "twice", &to), request(&alice, "twice", &to)];
    for (requests, words) in
        [(&twice[..], "key of an earlier one"), (&[twice[0].clone(), json!({})], "missing field")]
    {
        let (status, refusal) = post(&alice, &[], requests);
        let reason = refusal["reason"].as_str().unwrap();
        assert!(
            status == 400 && reason.contains(words) && reason.contains("says nothing"),
            "{refusal}"
        );
    }
    assert_eq!(alice.json("GET /v1/messages/twice", &[]).0, 404);
}

#[test]
fn a_clients_rights_and_keys_bind_each_request_of_its_batch() {
    let (lab, application, folder) =
        (Lab::up(SMALL), Application::willing(), tempfile::tempdir().unwrap());
    let mut clients = String::new();
    for name in ["one", "other"] {
        std::fs::write(folder.path().join(name), format!("0123456789abcdef{name}")).unwrap();
        clients += &format!("{name}: {{token_file: {name}, pays: [\"{BOB}\"]}}\n");
    }
    let file = folder.path().join("clients.yaml");
    std::fs::write(&file, clients).unwrap();
    let ((_bob, to), alice) = (
        bob(&lab, &application, &[]),
        Gateway::start(&lab, ALICE, &["--clients", file.to_str().unwrap()]),
    );
    let [one, other] =
        ["one", "other"].map(|it| format!("Authorization: Bearer 0123456789abcdef{it}"));
    assert_eq!(alice.post(&to, &[&other, "Idempotency-Key: others"], b"others").0, 200);
    let forbidden = format!("to={}", alice.address);
    let mut requests = [("own", &to), ("others", &to), ("forbidden", &forbidden)]
        .map(|it| request(&alice, it.0, it.1));
    requests[1]["headers"]["Authorization"] = other.split_once(": ").unwrap().1.into();
    assert_eq!(post(&alice, &[], &requests).0, 401);
    assert_eq!(statuses(&post(&alice, &[&one], &requests)), [200, 500, 403]);
    assert_eq!(application.texts(), ["others", "own"]);
}

#[test]
fn each_message_of_a_batch_is_decided_by_its_own_response() {
    let (lab, was_put_off) = (Lab::up(SMALL), Mutex::new(false));
    let application = Application::with_replies("127.0.0.1:0", move |batch| {
        let respond = |it: &Value| {
            let mut response = match it["headers"]["idempotency-key"].as_str().unwrap() {
                "bad" => json!({ "status": 422, "base64": "/w==" }),
                "failed" => json!({ "status": 500 }),
                "left-out" => return None,
                "later" if !std::mem::replace(&mut *was_put_off.lock().unwrap(), true) => {
                    json!({ "status": 429, "headers": { "Retry-After": "1" } })
                }
                key => {
                    json!({ "status": 200, "headers": { "content-type": "text/plain" }, "body": key })
                }
            };
            response["id"] = it["id"].clone();
            Some(response)
        };
        let responses = Vec::from_iter(requests_in(batch).iter().rev().filter_map(respond));
        reply("200 X", &json!({ "responses": responses }).to_string())
    });
    let ((_bob, to), alice) =
        (taking_batches(&lab, &application, &[]), Gateway::start(&lab, ALICE, &[]));
    let keys = Vec::from_iter(
        (0..300).map(|it| format!("good-{it}")).chain(["bad", "later"].map(str::to_owned)),
    );
    let mut requests =
        Vec::from_iter(keys.iter().map(|key| request(&alice, key, &format!("{to}&timeout=30"))));
    requests[0]["headers"]["X-Jws-Signature"] = "a..b".into();
    let (_, told) = post(&alice, &[], &requests);
    for (key, told) in keys.iter().zip(told["responses"].as_array().unwrap()) {
        let (status, answer) = (&told["status"], &told["body"]["answer"]);
        match &**key {
            "bad" => assert_eq!((status, &answer["base64"]), (&json!(424), &json!("/w=="))),
            _ => assert_eq!(
                (status, &answer["body"], &answer["type"]),
                (&json!(200), &json!(key), &json!("text/plain"))
            ),
        }
    }
    let (batches, described) = (application.requests(), Described::strictly());
    assert!(batches.len() < keys.len(), "no two messages shared a request");
    described.check_json(
        "/webhooks/batch/post/requestBody",
        &serde_json::from_slice(&batches[0].body).unwrap(),
    );
    let all = Vec::from_iter(
        batches.iter().flat_map(|batch| requests_in(batch).into_iter().map(|it| (batch.at, it))),
    );
    let of = |key: &str| Vec::from_iter(all.iter().filter(|it| it.1["body"] == key));
    assert_eq!(
        (all.len(), &of("good-0")[0].1["headers"]["x-jws-signature"]),
        (keys.len() + 1, &json!("a..b"))
    );
    assert!(of("later")[1].0 >= of("later")[0].0 + Duration::from_secs(1));

    let requests = ["failed", "left-out", "good"]
        .map(|key| request(&alice, key, &format!("{to}&timeout=10&wait=3")));
    assert_eq!(statuses(&post(&alice, &[], &requests))[..2], [504, 504]);
    assert_eq!(alice.outcome("good", 10), "acknowledged");
}

#[test]
fn the_reply_to_a_whole_batch_decides_no_message() {
    let lab = Lab::up(SMALL);
    let application = Application::with_replies("127.0.0.1:0", |batch| {
        if batch.first_line.starts_with("DELETE ") {
            return reply("502 X", "");
        }
        let request = requests_in(batch).remove(0);
        let of = |id: &Value| json!({ "id": id, "status": 200, "headers": { "Tessa-Outcome": "acknowledged" } });
        let own = json!({ "responses": [of(&request["id"])] }).to_string();
        match request["body"].as_str().unwrap() {
            "bare" => reply("200 X\r\nTessa-Outcome: acknowledged", "thanks"),
            "refused" => reply("422 X\r\nTessa-Outcome: rejected", ""),
            "failed" => reply("500 X", &own),
            "stranger" => reply(
                "200 X",
                &json!({ "responses": [of(&request["id"]), of(&json!("0"))] }).to_string(),
            ),
            "busy" => reply("429 X", ""),
            _ => reply("200 X", &own),
        }
    });
    let alice = Gateway::start(&lab, ALICE, &[]);
    for (more, if_busy) in [(&[][..], 503), (&["--ledger", "books"], 504)] {
        let cases = [
            ("bare", 504),
            ("refused", 504),
            ("failed", 504),
            ("stranger", 504),
            ("busy", if_busy),
            ("good", 200),
        ];
        // Each has a gateway of its own, since one lost outcome holds the next messages back.
        let bobs = cases.map(|_| taking_batches(&lab, &application, more));
        let requests = Vec::from_iter(cases.iter().zip(&bobs).map(|((body, _), (_, to))| {
            let mut request =
                request(&alice, &format!("{body}{if_busy}"), &format!("{to}&timeout=3"));
            request["body"] = (*body).into();
            request
        }));
        assert_eq!(statuses(&post(&alice, &[], &requests)), cases.map(|it| it.1), "{more:?}");
        let seen = Vec::from_iter(
            application.requests().iter().filter(|it| !it.body.is_empty()).flat_map(requests_in),
        );
        for (body, _) in cases {
            assert!(
                seen.iter()
                    .any(|it| it["headers"]["idempotency-key"] == format!("{body}{if_busy}")),
                "{body}"
            );
        }
    }
}
