//! Labs start, stop and leave nothing behind.

use std::fs;
use std::path::Path;

use nix::sys::signal::Signal;

use crate::harness::{Run, SMALL, eventually, tessa, turn};

const PAIR: &str = "ASes: {1-1: {core: true, replicas: 1}, 1-2: {replicas: 1}}\n\
                    links: [{a: 1-1#1, b: 1-2#1, linkAtoB: CHILD}]";

/// How many processes name `dir` on their command lines.
fn processes_in(dir: &Path) -> usize {
    let command_lines = fs::read_dir("/proc").unwrap().flatten();
    let command_lines =
        command_lines.filter_map(|entry| fs::read_to_string(entry.path().join("cmdline")).ok());
    command_lines.filter(|line| line.contains(dir.to_str().unwrap())).count()
}

#[test]
fn bad_input_is_refused_before_anything_starts() {
    let folder = tempfile::tempdir().unwrap();
    let (file, dir) = (folder.path().join("bad.topo"), folder.path().join("lab"));
    fs::write(
        &file,
        format!("\u{feff}{}", SMALL.replace("latency_ms: 15", "latency: 15").replace('\n', "\r\n")),
    )
    .unwrap();
    let message = tessa(&["lab", "up"]).arg(&file).arg("--dir").arg(&dir).fails(2);
    assert!(
        message.contains("bad.topo, line 11") && message.contains("`latency_ms`?"),
        "{message}"
    );
    assert!(!dir.exists());
}

#[test]
fn two_labs_run_side_by_side_until_they_are_stopped() {
    let _turn = turn();
    let folder = tempfile::tempdir().unwrap();
    fs::write(folder.path().join("pair.topo"), PAIR).unwrap();
    let lab = |args: &[&str], dir: &str| {
        let mut command = tessa(&["lab"]);
        command.args(args).args(["--dir", dir]).current_dir(folder.path());
        command
    };
    let mut held = lab(&["up", "pair.topo", "--hold"], "one").background();
    lab(&["up", "pair.topo"], "two").succeeds();
    held.line();
    let again = lab(&["up", "pair.topo"], "two").output().unwrap();
    let status = lab(&["status"], "two").output().unwrap();
    lab(&["down"], "two").succeeds();

    assert!(String::from_utf8_lossy(&again.stderr).contains("already up"));
    assert_eq!(String::from_utf8_lossy(&status.stdout).matches(" running ").count(), 4);
    eventually(2, "the second lab is gone", || processes_in(&folder.path().join("two")) == 0);
    assert_eq!(processes_in(&folder.path().join("one")), 5);
    held.finish();
    assert_eq!(processes_in(folder.path()), 0);
}

#[test]
fn an_interrupted_or_killed_start_leaves_no_process() {
    let _turn = turn();
    for signal in [Signal::SIGINT, Signal::SIGKILL] {
        let folder = tempfile::tempdir().unwrap();
        let (file, dir) = (folder.path().join("small.topo"), folder.path().join("lab"));
        fs::write(&file, SMALL).unwrap();
        let mut up = tessa(&["lab", "up"]);
        let mut up =
            up.arg(&file).arg("--dir").arg(&dir).stderr(std::process::Stdio::null()).background();
        eventually(20, "the routers start", || processes_in(&dir) > 12);
        up.signal(signal);
        assert!(!up.finish().0.success());
        eventually(5, "every process is gone", || processes_in(&dir) == 0);
    }
}
