//! The audit file.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::thread;
use std::time::{Duration, Instant};

use nix::sys::signal::Signal;
use serde_json::{Value, json};

use super::{bob, holding};
use crate::harness::http::{Application, Gateway};
use crate::harness::{ALICE, BOB, Lab, Run, SMALL, eventually};

fn records(file: &Path) -> Vec<Value> {
    let text = fs::read_to_string(file).unwrap();
    text.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
}

fn outcomes(file: &Path) -> Value {
    records(file).iter().map(|record| record["outcome"].clone()).collect()
}

#[test]
fn each_message_has_one_line_at_each_end_even_after_a_crash() {
    let lab = Lab::up(SMALL);
    let application = Application::start("127.0.0.1:0", |request| {
        thread::sleep(Duration::from_secs(if request.body == b"hang" { 20 } else { 0 }));
        if request.body == b"fail" { 500 } else { 200 }
    });
    let files = ["sent.jsonl", "received.jsonl"].map(|name| lab.scratch(name));
    let [sent, received] = files.each_ref().map(|file| ["--audit", file.to_str().unwrap()]);
    let (mut bob, to) = bob(&lab, &application, &received);
    let mut alice = Gateway::start(&lab, ALICE, &sent);

    let (_, reply) = alice.post(&to, &[r#"Idempotency-Key: "}\n{"#], b"abc");
    for (file, direction) in files.iter().zip(["sent", "received"]) {
        let [record] = &records(file)[..] else { panic!("not one line in {file:?}") };
        humantime::parse_rfc3339(record["time"].as_str().unwrap()).unwrap();
        let expected = json!({
            "direction": direction, "from": alice.address, "to": bob.address, "key": r#""}\n{"#,
            // FIPS 180-2, appendix B.1.
            "digest": "sha256:ba7816bf8f01cfea414140de5dae2223b00361a396177a9cb410ff61f20015ad",
            "bytes": 3, "outcome": "acknowledged",
        });
        for (key, value) in expected.as_object().unwrap() {
            assert_eq!(&record[key], value, "{record}");
        }
        let networks = record["networks"].as_array().unwrap();
        assert!(networks.len() >= 4 && networks[0] == ALICE && networks.contains(&json!(BOB)));
        assert!(networks.iter().all(|it| reply["networks"].as_array().unwrap().contains(it)));
    }
    assert_eq!(alice.post(&to, &[], b"fail").0, 504);
    assert_eq!(alice.post(&format!("{}7&timeout=0.3", to), &[], b"no such endpoint").0, 503);

    let rotated = lab.scratch("sent.1");
    fs::rename(&files[0], &rotated).unwrap();
    alice.process.signal(Signal::SIGHUP);
    eventually(5, "the file is made again", || files[0].exists());
    assert_eq!(outcomes(&rotated), json!(["acknowledged", "unknown", "not_sent"]));

    assert_eq!(alice.post(&to, &[], b"just before").0, 200);
    let to = format!("{to}&protected=true");
    thread::scope(|scope| {
        scope.spawn(|| alice.try_post(&to, &["Idempotency-Key: open"], b"hang").unwrap_err());
        eventually(10, "it arrives", || application.texts().contains(&"hang".to_owned()));
        [&alice, &bob].iter().for_each(|gateway| gateway.process.signal(Signal::SIGKILL));
    });
    alice.process.finish();
    bob.process.finish();
    let _restarted = [Gateway::start(&lab, ALICE, &sent), Gateway::start(&lab, BOB, &received)];
    assert_eq!(outcomes(&files[0]), json!(["acknowledged", "unknown"]));
    assert_eq!(outcomes(&files[1]), json!(["acknowledged", "unknown", "acknowledged", "unknown"]));
    assert!(files.iter().all(|file| records(file).last().unwrap()["key"] == "open"));
    let [sent, received] = files.each_ref().map(|file| records(file).pop().unwrap());
    let [used, came_by] = [&sent, &received].map(|line| line["networks"].as_array().unwrap());
    assert!(came_by[0] == ALICE && came_by.iter().all(|it| used.contains(it)), "{sent} {received}");
    let paths = sent["paths"].as_array().unwrap();
    assert!(paths.len() >= 2 && paths[0].as_str().unwrap().contains(BOB), "{sent}");
}

/// A power cut kills the gateway, and empties `/dev/shm`.
fn senders_line_after_a_power_cut() -> Value {
    let lab = Lab::up(SMALL);
    let application = Application::start("127.0.0.1:0", |_| {
        thread::sleep(Duration::from_secs(20));
        200
    });
    let file = lab.scratch("sent.jsonl");
    let audit = ["--audit", file.to_str().unwrap()];
    let ((_bob, to), mut alice) =
        (bob(&lab, &application, &[]), Gateway::start(&lab, ALICE, &audit));
    thread::scope(|scope| {
        scope.spawn(|| alice.try_post(&to, &[], b"hang").unwrap_err());
        eventually(10, "it arrives", || !application.texts().is_empty());
        alice.process.signal(Signal::SIGKILL);
    });
    alice.process.finish();
    let folder = fs::metadata(file.parent().unwrap()).unwrap();
    let own = format!("tessa-audit-{}-{}-", folder.dev(), folder.ino());
    for entry in fs::read_dir("/dev/shm").unwrap().flatten() {
        if entry.file_name().to_string_lossy().starts_with(&own) {
            fs::remove_file(entry.path()).unwrap();
        }
    }
    let _restarted = Gateway::start(&lab, ALICE, &audit);
    records(&file).remove(0)
}

/// What is left of KN-18.
#[test]
#[should_panic(expected = "no networks")]
fn known_issue_a_senders_line_has_its_networks_after_a_power_cut() {
    let line = senders_line_after_a_power_cut();
    assert!(line["networks"].is_array(), "no networks in {line}");
}

#[test]
fn a_refused_request_has_its_line_but_strangers_cannot_fill_the_disk() {
    let (lab, application) = (Lab::up(SMALL), Application::willing());
    let ((bob, to), file) = (bob(&lab, &application, &[]), lab.scratch("audit"));
    let alice = Gateway::start(&lab, ALICE, &["--audit", file.to_str().unwrap()]);
    let query = format!("{to}&timeout={}", "soon".repeat(1000));
    assert_eq!(alice.post(&query, &["Idempotency-Key: bad"], b"abc").0, 400);
    let [line] = &records(&file)[..] else { panic!("not one line") };
    assert_eq!([&line["outcome"], &line["key"], &line["to"]], ["not_sent", "bad", &bob.address]);
    let reason = line["reason"].as_str().unwrap();
    assert!(reason.starts_with("timeout is") && reason.len() < 300, "{reason}");
    assert!(line["digest"].is_null());

    let began = Instant::now();
    (0..300).for_each(|_| assert_eq!(alice.post(&to, &["Origin: null"], b"abc").0, 403));
    let strangers = records(&file).len() as u64 - 1;
    assert!((100..=101 + began.elapsed().as_secs()).contains(&strangers), "{strangers}");
    assert_eq!(alice.post(&to, &[], b"abc").0, 200);
    assert_eq!(records(&file).last().unwrap()["outcome"], "acknowledged");
}

#[test]
fn no_message_moves_while_the_audit_file_cannot_be_written() {
    let (lab, application) = (Lab::up(SMALL), Application::willing());
    let folders = ["alice", "bob"].map(|name| lab.scratch(name));
    let files = folders.each_ref().map(|folder| {
        fs::create_dir(folder).unwrap();
        folder.join("audit").display().to_string()
    });
    let (bob, to) = bob(&lab, &application, &["--audit", &files[1]]);
    let alice = Gateway::start(&lab, ALICE, &["--audit", &files[0]]);
    for (gateway, folder) in [&alice, &bob].into_iter().zip(&folders) {
        fs::rename(folder, lab.scratch("away")).unwrap();
        gateway.process.signal(Signal::SIGHUP);
        eventually(5, "an alarm", || gateway.page("/health").1.contains("audit file cannot"));
        assert_eq!(alice.post(&to, &[], b"unrecorded").0, 503);
        fs::rename(lab.scratch("away"), folder).unwrap();
        eventually(5, "the alarm ends", || gateway.page("/health").0 == 200);
    }
    assert_eq!(alice.post(&to, &[], b"recorded").0, 200);
    assert_eq!(application.texts(), ["recorded"]);
    assert_eq!(outcomes(files[0].as_ref()), json!(["not_sent", "not_sent", "acknowledged"]));
    assert_eq!(outcomes(files[1].as_ref()), json!(["not_sent", "acknowledged"]));
}

#[test]
fn a_rotation_that_a_second_start_and_a_crash_interrupt_leaves_one_line_a_message() {
    let (lab, (application, hold)) = (Lab::up(SMALL), holding());
    let ((_bob, to), [file, rotated]) =
        (bob(&lab, &application, &[]), ["audit", "audit.1"].map(|it| lab.scratch(it)));
    let args = ["gateway", "--audit", file.to_str().unwrap(), "--listen"];
    let mut alice = Gateway::start(&lab, ALICE, &args[1..3]);
    assert_eq!(alice.post(&to, &[], b"before").0, 200);
    fs::rename(&file, &rotated).unwrap();
    lab.at(ALICE, &args).arg(alice.listen.to_string()).fails(2);
    assert_eq!(alice.post(&to, &[], b"between").0, 200);
    thread::scope(|scope| {
        let _held = hold.write();
        scope.spawn(|| alice.try_post(&to, &[], b"hold").unwrap_err());
        eventually(10, "it arrives", || application.requests().len() == 3);
        alice.process.signal(Signal::SIGKILL);
    });
    alice.process.finish();
    let _restarted = Gateway::start(&lab, ALICE, &args[1..3]);
    assert_eq!(outcomes(&rotated), json!(["acknowledged", "acknowledged"]));
    assert_eq!(outcomes(&file), json!(["unknown"]));
}

#[test]
fn a_line_names_the_networks_of_attempts_that_were_declined() {
    let (lab, application) = (Lab::up(SMALL), Application::willing());
    let (file, declining) = (lab.scratch("audit"), Gateway::start(&lab, BOB, &[]));
    let near = Gateway::start(&lab, "1-ff00:0:110", &["--deliver-to", &application.url]);
    let alice = Gateway::start(&lab, ALICE, &["--audit", file.to_str().unwrap()]);
    let alone = format!("to={}&timeout=20", declining.address);
    for (query, status) in [(alone.clone(), 503), (format!("{alone}&to={}", near.address), 200)] {
        let (got, reply) = alice.post(&query, &[], b"pay");
        assert_eq!(got, status, "{reply}");
        for said in [reply, records(&file).pop().unwrap()] {
            assert!(said["networks"].as_array().unwrap().contains(&json!(BOB)), "{said}");
        }
    }
}

#[test]
fn a_head_that_cannot_be_read_and_a_packed_body_are_refused_with_a_line() {
    let (lab, application) = (Lab::up(SMALL), Application::willing());
    let ((_bob, to), file) = (bob(&lab, &application, &[]), lab.scratch("audit"));
    let alice = Gateway::start(&lab, ALICE, &["--audit", file.to_str().unwrap()]);
    let (chunks, post) = (b"3\r\npay\r\n0\r\n\r\n", format!("POST /v1/messages?{to}"));
    let chunked = "Transfer-Encoding: chunked";
    let cases: [(&[&str], u16); 7] = [
        (&[chunked, "Content-Encoding: identity", "Content-Encoding: gzip"], 415),
        (&["Transfer-Encoding: gzip, chunked"], 415),
        (&[chunked, chunked], 415),
        (&["Content-Length: seven"], 400),
        (&["Content-Length: 7", "Content-Length: 8"], 400),
        (&["X: 1"; 101], 431),
        (&["Transfer-Encoding: Chunked", "Content-Encoding: Identity"], 200),
    ];
    for (done, (headers, status)) in cases.into_iter().enumerate() {
        assert_eq!(alice.ask(&post, headers, chunks).unwrap().0, status, "{headers:?}");
        eventually(5, headers[0], || records(&file).len() == done + 1);
    }
    assert_eq!(application.texts(), ["pay"]);
}

#[test]
fn a_start_that_fails_leaves_no_log_for_an_earlier_release_to_refuse() {
    let (lab, taken) = (Lab::up(SMALL), std::net::TcpListener::bind("127.0.0.1:0").unwrap());
    let (file, taken) = (lab.scratch("audit"), taken.local_addr().unwrap().to_string());
    for mistake in [["--policy", "missing"], ["--metrics", &taken]] {
        let args = ["gateway", "--listen", "127.0.0.1:0", "--audit", file.to_str().unwrap()];
        lab.at(ALICE, &args).args(mistake).fails(2);
        assert!(!lab.scratch("audit.wal").exists(), "{mistake:?}");
    }
}
