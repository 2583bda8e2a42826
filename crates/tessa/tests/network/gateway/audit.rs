//! The audit record in the log, and the command that follows it.

use std::fs;
use std::process::Command;

use serde_json::{Value, json};

use super::{after, bob, fixed_socket, holding};
use crate::harness::http::{Application, Gateway, new_key};
use crate::harness::{ALICE, BOB, Background, Lab, Run, SMALL, eventually, tessa};

/// A gateway's log, and the file to which a follower appends.
struct Files {
    state: String,
    copy: String,
}

impl Files {
    fn new(lab: &Lab, name: &str) -> Files {
        let path = |it| lab.scratch(&format!("{name}{it}")).display().to_string();
        Files { state: path("-state"), copy: path("-audit") }
    }

    fn args(&self) -> [&str; 2] {
        ["--state", &self.state]
    }

    /// Goes on after the file's last line.
    fn follow(&self) -> Background {
        let last = lines(&fs::read_to_string(&self.copy).unwrap_or_default()).pop();
        let after = last.as_ref().map_or("start", |it| it["position"].as_str().unwrap());
        let script = r#"exec "$0" gateway audit --state "$1" --follow --after "$2" >> "$3""#;
        let program = tessa(&[]).get_program().to_owned();
        Command::new("sh")
            .args(["-c", script])
            .arg(program)
            .args([&self.state, after, &self.copy])
            .background()
    }

    fn printed(&self) -> Vec<Value> {
        lines(&tessa(&["gateway", "audit", "--state", &self.state]).succeeds())
    }

    /// The log's line for `key`, once it has that outcome.
    #[track_caller]
    fn line(&self, key: &str, outcome: &str) -> Value {
        let find =
            || self.printed().into_iter().find(|it| it["key"] == key && it["outcome"] == outcome);
        eventually(10, &format!("{key} is {outcome}"), || find().is_some());
        find().unwrap()
    }

    /// Waits until the follower's file has just these keys and outcomes.
    #[track_caller]
    fn copied(&self, expected: &[&str]) -> Vec<Value> {
        let read = || lines(&fs::read_to_string(&self.copy).unwrap_or_default());
        eventually(10, &format!("{expected:?} are copied"), || read().len() >= expected.len());
        assert_eq!(outcomes(&read()), expected);
        read()
    }
}

fn lines(text: &str) -> Vec<Value> {
    let whole = text.split_inclusive('\n').filter(|line| line.ends_with('\n'));
    whole.map(|line| serde_json::from_str(line).unwrap()).collect()
}

/// Each line's key and outcome, sorted.
fn outcomes(lines: &[Value]) -> Vec<String> {
    let words = |line: &Value| ["key", "outcome"].map(|it| line[it].as_str().unwrap()).join(" ");
    let mut all: Vec<_> = lines.iter().map(words).collect();
    all.sort();
    all
}

fn networks(line: &Value) -> &Vec<Value> {
    line["networks"].as_array().unwrap_or_else(|| panic!("no networks in {line}"))
}

#[test]
fn each_try_has_one_line_at_each_end_even_after_a_crash() {
    let (lab, (application, hold)) = (Lab::up(SMALL), holding());
    let [sent, received] = ["sent", "received"].map(|name| Files::new(&lab, name));
    let socket = fixed_socket(&lab, BOB);
    let start_bob =
        || bob(&lab, &application, &[&received.args()[..], &["--bind", &socket]].concat());
    let ((bob, to), alice) = (start_bob(), Gateway::start(&lab, ALICE, &sent.args()));

    let _followers = [&sent, &received].map(Files::follow);
    let key = r#""}\n{"#;
    let post = || alice.post(&to, &[&format!("Idempotency-Key: {key}")], b"abc").1;
    let (reply, _repeat) = (post(), post());
    let first = format!("{key} acknowledged");
    for (files, direction) in [(&sent, "sent"), (&received, "received")] {
        for line in [files.line(key, "acknowledged"), files.copied(&[&first]).remove(0)] {
            humantime::parse_rfc3339(line["time"].as_str().unwrap()).unwrap();
            let expected = json!({
                "direction": direction, "from": alice.address, "to": bob.address, "bytes": 3,
                // FIPS 180-2, appendix B.1.
                "digest": "sha256:ba7816bf8f01cfea414140de5dae2223b00361a396177a9cb410ff61f20015ad",
            });
            for (key, value) in expected.as_object().unwrap() {
                assert_eq!(&line[key], value, "{line}");
            }
            let used = networks(&line);
            assert!(used.len() >= 4 && used[0] == ALICE && used.contains(&json!(BOB)), "{line}");
            assert!(used.iter().all(|it| networks(&reply).contains(it)));
        }
    }
    assert_eq!(alice.pay("again", &format!("{to}7&timeout=0.3")).0, 503);
    assert_eq!(alice.pay("again", &format!("{to}&deadline={}", after(30.0))).0, 200);
    let so_far = [&*first, "again acknowledged", "again not_sent"];
    sent.copied(&so_far);

    let _held = hold.write();
    assert_eq!(alice.pay("hold", &format!("{to}&protected=true&wait=0")).0, 202);
    eventually(10, "it arrives", || application.texts().contains(&"hold".to_owned()));
    let paths = |line: &Value| line["paths"].as_array().cloned().unwrap_or_default();
    eventually(10, "both paths are logged", || paths(&sent.line("hold", "unknown")).len() >= 2);
    drop((alice, bob));
    let (_bob, alice) = (start_bob(), Gateway::start(&lab, ALICE, &sent.args()));
    assert_eq!(alice.pay("later", &to).0, 200);
    sent.line("later", "acknowledged");
    let since = ["hold unknown", "later acknowledged"];
    assert_eq!(outcomes(&sent.printed()), [&so_far[..], &since].concat());
    assert_eq!(outcomes(&received.printed()), [&so_far[..2], &since].concat());
    sent.copied(&[&so_far[..], &since].concat());
    received.copied(&[&so_far[..2], &since].concat());
    let [sent, received] = [&sent, &received].map(|files| files.line("hold", "unknown"));
    let came_by = networks(&received);
    assert!(came_by[0] == ALICE && came_by.contains(&json!(BOB)), "{received}");
    assert!(came_by.iter().all(|it| networks(&sent).contains(it)), "{sent} {received}");
    let paths = paths(&sent);
    assert!(paths.len() >= 2 && paths[0].as_str().unwrap().contains(BOB), "{sent}");
}

#[test]
fn a_refused_request_is_counted_and_has_no_line_that_could_pass_for_an_outcome() {
    let (lab, application) = (Lab::up(SMALL), Application::willing());
    let ((_bob, to), files) = (bob(&lab, &application, &[]), Files::new(&lab, "alice"));
    let alice = Gateway::start(&lab, ALICE, &files.args());
    let (chunks, post) = (b"3\r\npay\r\n0\r\n\r\n", format!("POST /v1/messages?{to}"));
    let chunked = "Transfer-Encoding: chunked";
    let cases: [(&[&str], u16); 6] = [
        (&[chunked, "Content-Encoding: identity", "Content-Encoding: gzip"], 415),
        (&["Transfer-Encoding: gzip, chunked"], 415),
        (&[chunked, chunked], 415),
        (&["Content-Length: seven"], 400),
        (&["Content-Length: 7", "Content-Length: 8"], 400),
        (&["X: 1"; 101], 431),
    ];
    for (headers, status) in cases {
        let key = new_key();
        let headers = [headers, &[&key]].concat();
        assert_eq!(alice.ask(&post, &headers, chunks).unwrap().0, status, "{headers:?}");
    }
    assert_eq!(alice.pay("key", &format!("{to}&timeout={}", "soon".repeat(1000))).0, 400);
    (0..300).for_each(|_| assert_eq!(alice.post(&to, &["Origin: null"], b"abc").0, 403));
    let counted = || alice.metric("tessa_gateway_bad_requests_total");
    eventually(5, "each is counted", || counted() == 307.0);

    let sound =
        ["Transfer-Encoding: Chunked", "Content-Encoding: Identity", "Idempotency-Key: key"];
    assert_eq!(alice.ask(&post, &sound, chunks).unwrap().0, 200);
    let _follower = files.follow();
    files.copied(&["key acknowledged"]);
    assert_eq!(application.texts(), ["pay"]);
}

#[test]
fn a_follower_goes_on_from_its_last_line_and_refuses_what_is_no_position() {
    let (lab, application) = (Lab::up(SMALL), Application::willing());
    let ((_bob, to), files) = (bob(&lab, &application, &[]), Files::new(&lab, "alice"));
    let expected = ["before", "between", "later"].map(|key| format!("{key} acknowledged"));
    let expected = expected.each_ref().map(String::as_str);
    let (alice, follower) = (Gateway::start(&lab, ALICE, &files.args()), files.follow());
    assert_eq!(alice.pay("before", &to).0, 200);
    let first = files.copied(&expected[..1]).remove(0);
    drop(follower);
    assert_eq!(alice.pay("between", &to).0, 200);
    drop(alice);
    let _follower = files.follow();
    files.copied(&expected[..2]);
    let alice = Gateway::start(&lab, ALICE, &files.args());
    assert_eq!(["between", "later"].map(|key| alice.pay(key, &to).0), [200; 2]);
    let copied = files.copied(&expected);

    let after = |key: &str| {
        tessa(&[
            "gateway",
            "audit",
            "--state",
            &files.state,
            "--after",
            first[key].as_str().unwrap(),
        ])
    };
    assert_eq!(lines(&after("position").succeeds()), copied[1..]);
    assert!(after("id").fails(2).contains("not the `position` of a line"));
    assert_eq!(lines(&tessa(&["gateway", "audit", "--file", &files.copy]).succeeds()), copied);
    let mut former = lab.at(ALICE, &["gateway", "--listen", "127.0.0.1:0", "--audit", &files.copy]);
    assert!(former.fails(2).contains("--follow"));
}

#[test]
fn a_line_names_the_networks_of_attempts_that_were_declined() {
    let lab = Lab::up(SMALL);
    let (willing, busy) = (Application::willing(), Application::start("127.0.0.1:0", |_| 429));
    let (files, (_declining, to)) = (Files::new(&lab, "alice"), bob(&lab, &busy, &[]));
    let near = Gateway::start(&lab, "1-ff00:0:110", &["--deliver-to", &willing.url]);
    let alice = Gateway::start(&lab, ALICE, &files.args());
    for (outcome, query) in [
        ("not_sent", format!("{to}&timeout=3")),
        ("acknowledged", format!("{to}&to={}&timeout=20", near.address)),
    ] {
        let reply = alice.pay(outcome, &query).1;
        assert_eq!(reply["outcome"], outcome, "{reply}");
        for said in [reply, files.line(outcome, outcome)] {
            assert!(networks(&said).contains(&json!(BOB)), "{said}");
        }
    }
}

#[test]
fn a_copied_log_is_refused_until_it_takes_a_new_id() {
    let (lab, application) = (Lab::up(SMALL), Application::willing());
    let ((_bob, to), files) = (bob(&lab, &application, &[]), Files::new(&lab, "alice"));
    let alice = Gateway::start(&lab, ALICE, &files.args());
    let (log, backup) = (alice.log_header(), lab.scratch("backup").display().to_string());
    assert_eq!(alice.pay("before", &to).0, 200);
    files.line("before", "acknowledged");
    Command::new("cp").args(["-a", &files.state, &backup]).succeeds();
    assert_eq!(alice.pay("since", &to).0, 200);
    drop(alice);
    let said = lab.at(ALICE, &["gateway", "--listen", "127.0.0.1:0", "--state", &backup]).fails(2);
    assert!(said.contains("--new-id"), "{said}");
    let restored = Gateway::start(&lab, ALICE, &["--state", &backup, "--new-id"]);
    assert_eq!(restored.json("DELETE /v1/messages/since", &[&log]).0, 421);
    assert_eq!(["before", "since"].map(|key| restored.pay(key, &to).0), [200; 2]);
    assert_eq!(application.texts(), ["before", "since"]);
}
