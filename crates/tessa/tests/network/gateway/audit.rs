//! The audit record in the log, and its copy in `--audit FILE`.

use std::fs;
use std::path::PathBuf;

use nix::sys::signal::Signal;
use serde_json::{Value, json};

use super::{after, bob, fixed_socket, holding};
use crate::harness::http::{Application, Gateway, new_key};
use crate::harness::{ALICE, BOB, Lab, Run, SMALL, eventually, tessa};

/// A gateway's log and audit file.
struct Files {
    state: String,
    copy: String,
}

impl Files {
    fn new(lab: &Lab, name: &str) -> Files {
        fs::create_dir(lab.scratch(name)).unwrap();
        let path = |it| lab.scratch(&format!("{name}{it}")).display().to_string();
        Files { state: path("-state"), copy: path("/audit") }
    }

    fn args(&self) -> [&str; 4] {
        ["--state", &self.state, "--audit", &self.copy]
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

    /// Waits until the audit file has just these keys and outcomes.
    #[track_caller]
    fn copied(&self, expected: &[&str]) -> Vec<Value> {
        let read = || lines(&fs::read_to_string(&self.copy).unwrap_or_default());
        eventually(10, &format!("{expected:?} are copied"), || read().len() >= expected.len());
        assert_eq!(outcomes(&read()), expected);
        read()
    }

    fn rotate(&self) -> PathBuf {
        let rotated = PathBuf::from(format!("{}.1", self.copy));
        fs::rename(&self.copy, &rotated).unwrap();
        rotated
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
    let rotated = sent.rotate();
    alice.process.signal(Signal::SIGHUP);
    eventually(5, "the file is made again", || fs::exists(&sent.copy).unwrap());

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
    sent.copied(&since);
    received.copied(&[&so_far[..2], &since].concat());
    assert_eq!(outcomes(&lines(&fs::read_to_string(rotated).unwrap())), so_far);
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
    files.copied(&["key acknowledged"]);
    assert_eq!(application.texts(), ["pay"]);
}

#[test]
fn a_copy_that_cannot_be_written_raises_an_alarm_and_is_completed_later() {
    let (lab, application) = (Lab::up(SMALL), Application::willing());
    let ((_bob, to), files) = (bob(&lab, &application, &[]), Files::new(&lab, "alice"));
    let alice = Gateway::start(&lab, ALICE, &files.args());
    fs::rename(lab.scratch("alice"), lab.scratch("away")).unwrap();
    alice.process.signal(Signal::SIGHUP);
    eventually(5, "an alarm", || alice.page("/health").1.contains("audit"));
    assert_eq!(alice.pay("meanwhile", &to).0, 200);
    files.line("meanwhile", "acknowledged");
    fs::rename(lab.scratch("away"), lab.scratch("alice")).unwrap();
    eventually(5, "the alarm ends", || alice.page("/health").0 == 200);
    files.copied(&["meanwhile acknowledged"]);
}

#[test]
fn a_rotation_that_a_second_start_and_a_crash_interrupt_leaves_one_line_a_message() {
    let (lab, application) = (Lab::up(SMALL), Application::willing());
    let ((_bob, to), files) = (bob(&lab, &application, &[]), Files::new(&lab, "alice"));
    let alice = Gateway::start(&lab, ALICE, &files.args());
    assert_eq!(alice.pay("before", &to).0, 200);
    files.copied(&["before acknowledged"]);
    let rotated = files.rotate();
    for listen in [&alice.listen.to_string(), "127.0.0.1:0"] {
        let (mut second, said) =
            (lab.at(ALICE, &["gateway", "--listen", listen]), lab.scratch("said"));
        let mut second =
            second.args(files.args()).stderr(fs::File::create(&said).unwrap()).background();
        eventually(30, "it waits", || fs::read_to_string(&said).unwrap().contains("waiting for"));
        second.signal(Signal::SIGTERM);
        assert_eq!(second.finish().1, "");
    }
    assert_eq!(alice.pay("between", &to).0, 200);
    drop(alice);
    let mut alice = Gateway::start(&lab, ALICE, &files.args());
    assert_eq!(alice.pay("between", &to).0, 200);
    assert_eq!(alice.pay("later", &to).0, 200);
    alice.process.signal(Signal::SIGTERM);
    assert!(alice.process.finish().0.success());
    let both = [rotated, files.copy.into()].map(|file| fs::read_to_string(file).unwrap()).concat();
    let expected = ["before", "between", "later"].map(|key| format!("{key} acknowledged"));
    assert_eq!(outcomes(&lines(&both)), expected);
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
fn a_start_that_fails_leaves_no_files_for_an_earlier_release_to_refuse() {
    let (lab, taken) = (Lab::up(SMALL), std::net::TcpListener::bind("127.0.0.1:0").unwrap());
    let (files, taken) = (Files::new(&lab, "alice"), taken.local_addr().unwrap().to_string());
    for mistake in [["--policy", "missing"], ["--metrics", &taken]] {
        let args = ["gateway", "--listen", "127.0.0.1:0"];
        lab.at(ALICE, &args).args(files.args()).args(mistake).fails(2);
        assert!(!fs::exists(format!("{}.wal", files.copy)).unwrap(), "{mistake:?}");
    }
}

#[test]
fn a_copied_log_is_refused_until_it_takes_a_new_id() {
    let (lab, application) = (Lab::up(SMALL), Application::willing());
    let ((_bob, to), files) = (bob(&lab, &application, &[]), Files::new(&lab, "alice"));
    let alice = Gateway::start(&lab, ALICE, &files.args()[..2]);
    let (log, backup) = (alice.log_header(), lab.scratch("backup").display().to_string());
    assert_eq!(alice.pay("before", &to).0, 200);
    files.line("before", "acknowledged");
    std::process::Command::new("cp").args(["-a", &files.state, &backup]).succeeds();
    assert_eq!(alice.pay("since", &to).0, 200);
    drop(alice);
    let said = lab.at(ALICE, &["gateway", "--listen", "127.0.0.1:0", "--state", &backup]).fails(2);
    assert!(said.contains("--new-id"), "{said}");
    let restored = Gateway::start(&lab, ALICE, &["--state", &backup, "--new-id"]);
    assert_eq!(restored.json("DELETE /v1/messages/since", &[&log]).0, 421);
    assert_eq!(["before", "since"].map(|key| restored.pay(key, &to).0), [200; 2]);
    assert_eq!(application.texts(), ["before", "since"]);
}
