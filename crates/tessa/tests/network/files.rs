//! `tessa send` and `recv` when they are stopped, or cannot go on.

use std::fs::{self, File};
use std::io::Write;
use std::process::{Command, Stdio};
use std::thread;
use std::time::Duration;

use nix::sys::signal::{Signal, kill};
use nix::sys::stat::Mode;
use nix::unistd::{Pid, mkfifo};
use rustix::fs::XattrFlags;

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
fn a_hang_up_stops_a_send_in_order_unless_it_runs_under_nohup() {
    let lab = Lab::up(PAIR);
    let application = Application::start("127.0.0.1:0", |_| {
        thread::sleep(Duration::from_secs(4));
        200
    });
    let bob = Gateway::start(&lab, "1-1", &["--deliver-to", &application.url]);
    let file = lab.file("payment", "pay");
    let mut send = lab.at("1-2", &["send", &bob.address, "--timeout", "60"]);
    send.args([&file, &file]);
    for (wrapper, codes, last) in [
        (&["env", "--default-signal=HUP"][..], &[1, 3][..], "not sent: a signal"),
        (&["nohup"], &[0], "acknowledged"),
    ] {
        let (before, mut wrapped) = (application.requests().len(), Command::new(wrapper[0]));
        wrapped.args(&wrapper[1..]).arg(send.get_program()).args(send.get_args());
        let send = wrapped.stdin(Stdio::null()).stdout(Stdio::piped()).stderr(Stdio::piped());
        let send = send.spawn().unwrap();
        eventually(20, "the first file arrives", || application.requests().len() > before);
        kill(Pid::from_raw(send.id().cast_signed()), Signal::SIGHUP).unwrap();
        let output = send.wait_with_output().unwrap();
        let text = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
        assert!(output.status.code().is_some_and(|code| codes.contains(&code)), "{text}");
        assert!(
            matches!(text.lines().collect::<Vec<_>>()[..], [_, it] if it.contains(last)),
            "{text}"
        );
    }
}

#[test]
fn a_receiver_saves_files_while_its_lines_are_not_read_and_prints_them_all_later() {
    let lab = Lab::up(PAIR);
    // With so long a name, these lines are more than a pipe holds.
    let (inbox, count) = (lab.scratch("inbox").join(vec!["x".repeat(250); 12].join("/")), 50);
    let mut recv = lab
        .at("1-1", &["recv", "--count", &count.to_string(), "--out", inbox.to_str().unwrap()])
        .background();
    let files = vec![lab.file("payment", "pay"); count];
    lab.at("1-2", &["send", &recv.line()]).args(files).succeeds();
    assert_eq!(fs::read_dir(&inbox).unwrap().count(), count);
    let (status, lines) = recv.finish();
    assert_eq!((status.code(), lines.lines().count()), (Some(0), count));
}

#[test]
fn a_receiver_that_is_stopped_while_its_lines_are_not_read_puts_them_on_standard_error() {
    let lab = Lab::up(PAIR);
    let (inbox, log) =
        (lab.scratch("inbox").join(vec!["x".repeat(250); 12].join("/")), lab.scratch("log"));
    let mut recv = lab.at("1-1", &["recv", "--out", inbox.to_str().unwrap()]);
    let mut recv = recv.stdout(Stdio::piped()).stderr(File::create(&log).unwrap()).spawn().unwrap();
    let mut lines = std::io::BufRead::lines(std::io::BufReader::new(recv.stdout.take().unwrap()));
    let address = lines.next().unwrap().unwrap();
    lab.at("1-2", &["send", &address]).args(vec![lab.file("payment", "pay"); 50]).succeeds();
    kill(Pid::from_raw(recv.id() as i32), Signal::SIGTERM).unwrap();
    recv.wait().unwrap();
    let said = lines.map(Result::unwrap).collect::<String>() + &fs::read_to_string(log).unwrap();
    let names =
        fs::read_dir(&inbox).unwrap().map(|it| it.unwrap().file_name().into_string().unwrap());
    assert_eq!(names.filter(|name| said.contains(name)).count(), 50);
}

#[test]
fn a_receiver_whose_output_is_closed_puts_its_lines_on_standard_error() {
    let lab = Lab::up(PAIR);
    let (inbox, log) = (lab.scratch("inbox"), lab.scratch("log"));
    let mut recv = lab.at("1-1", &["recv", "--count", "1", "--out", inbox.to_str().unwrap()]);
    let mut recv = recv.stdout(Stdio::piped()).stderr(File::create(&log).unwrap()).spawn().unwrap();
    let address =
        std::io::BufRead::lines(std::io::BufReader::new(recv.stdout.take().unwrap())).next();
    lab.at("1-2", &["send", &address.unwrap().unwrap()]).arg(lab.file("payment", "pay")).succeeds();
    assert!(recv.wait().unwrap().success());
    let log = fs::read_to_string(log).unwrap();
    assert!(log.contains(&format!("3 bytes {}", inbox.display())), "{log}");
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

    names.iter().for_each(|name| fs::remove_file(inbox.join(name)).unwrap());
    let mut recv = lab.at("1-1", &["recv", "--count", "1", "--out", inbox.to_str().unwrap()]);
    let mut recv = recv.stdout(Stdio::piped()).spawn().unwrap();
    let mut lines = std::io::BufRead::lines(std::io::BufReader::new(recv.stdout.take().unwrap()));
    let address = lines.next().unwrap().unwrap();
    lab.at("1-2", &["send", &address]).arg(lab.file("payment", "pay")).succeeds();
    assert!(recv.wait().unwrap().success());
    let is_remembered = rustix::fs::setxattr(&inbox, "user.test", b"", XattrFlags::empty()).is_ok();
    assert_eq!(inbox.join("7258118400000000002").exists(), is_remembered);
}
