//! `tessa send` and `recv` when they are stopped, or cannot go on.

use std::fs::{self, File};
use std::io::Write;
use std::process::Stdio;
use std::thread;
use std::time::Duration;

use nix::sys::signal::{Signal, kill};
use nix::sys::stat::Mode;
use nix::unistd::{Pid, mkfifo};

use crate::harness::http::{Application, Gateway};
use crate::harness::{Lab, PAIR, Run, eventually};

#[test]
fn a_send_that_is_stopped_prints_a_line_for_each_file() {
    let lab = Lab::up(PAIR);
    let application = Application::start("127.0.0.1:0", |request| {
        thread::sleep(Duration::from_secs(if request.body == b"slow" { 60 } else { 0 }));
        200
    });
    let bob = Gateway::start(&lab, "1-1", &["--deliver-to", &application.url]);
    let [quick, slow] = ["quick", "slow"].map(|name| lab.file(name, name));
    let pipe = lab.scratch("pipe");
    mkfifo(&pipe, Mode::S_IRWXU).unwrap();
    for (second, signal, code, words) in [
        (&slow, Signal::SIGTERM, 3, "slow: outcome unknown"),
        (&pipe, Signal::SIGINT, 1, "pipe: not sent"),
    ] {
        let mut send = lab.at("1-2", &["send", &bob.address, "--timeout", "60"]);
        let send =
            send.args([&quick, second, &quick]).stdout(Stdio::piped()).stderr(Stdio::piped());
        let send = send.spawn().unwrap();
        let _writer = (second == &pipe).then(|| File::create(&pipe).unwrap());
        eventually(10, "the slow file arrives", || application.requests().len() >= 2);
        kill(Pid::from_raw(send.id().cast_signed()), signal).unwrap();
        let output = send.wait_with_output().unwrap();
        let text = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
        let lines: Vec<_> = text.lines().collect();
        assert_eq!((output.status.code(), lines.len()), (Some(code), 3), "{text}");
        let expected = ["quick: acknowledged", words, "quick: not sent"];
        assert!(lines.iter().zip(expected).all(|(line, words)| line.contains(words)), "{text}");
    }
    assert_eq!(application.texts(), ["quick", "slow", "quick"]);
}

#[test]
fn a_file_that_cannot_be_saved_is_not_sent_and_the_receiver_goes_on() {
    let lab = Lab::up(PAIR);
    let (bob, away) = (lab.receiver("1-1"), lab.scratch("away"));
    fs::rename(&bob.folder, &away).unwrap();
    let refusal = lab.at("1-2", &["send", &bob.address]).arg(lab.file("lost", "lost")).fails(1);
    assert!(refusal.contains("not sent"), "{refusal}");
    fs::rename(&away, &bob.folder).unwrap();
    lab.send("1-2", &bob, b"saved");
    assert_eq!(bob.messages(), [b"saved"]);
}

#[test]
fn a_receiver_leaves_the_files_of_others_alone_and_names_its_own_after_them() {
    let (lab, year_2200) = (Lab::up(PAIR), "7258118400000000000");
    let inbox = lab.scratch("inbox");
    fs::create_dir(&inbox).unwrap();
    fs::write(inbox.join(year_2200), "saved while the clock was ahead").unwrap();
    let mut recv = lab.at("1-1", &["recv", "--count", "1", "--out", inbox.to_str().unwrap()]);
    let mut recv = recv.stdout(Stdio::piped()).spawn().unwrap();
    // What a receiver with the same process id, in another container, might be writing.
    let draft = format!(".draft-{}", recv.id());
    File::create(inbox.join(&draft)).unwrap().write_all(b"another's").unwrap();
    let mut lines = std::io::BufRead::lines(std::io::BufReader::new(recv.stdout.take().unwrap()));
    let address = lines.next().unwrap().unwrap();
    lab.at("1-2", &["send", &address]).arg(lab.file("payment", "pay")).succeeds();
    assert!(recv.wait().unwrap().success());
    let names = fs::read_dir(&inbox).unwrap().map(|entry| entry.unwrap().file_name());
    let mut names: Vec<_> = names.map(|name| name.into_string().unwrap()).collect();
    names.sort();
    assert_eq!(names, [&draft, year_2200, "7258118400000000001"]);
}
