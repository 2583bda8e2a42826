//! Labs start, stop and leave nothing behind.

use std::fs;
use std::path::Path;

use nix::sys::signal::Signal;

use crate::harness::{Lab, PAIR, Run, SMALL, eventually, own_address, tessa, turn};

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
fn in_a_small_lab_replicas_get_as_much_of_a_busy_machine_as_routers() {
    let lab = Lab::up(PAIR);
    let niceness = |node| {
        let pid = fs::read_to_string(lab.node(node, "pid_file")).unwrap();
        let stat = fs::read_to_string(format!("/proc/{}/stat", pid.trim())).unwrap();
        stat.rsplit_once(") ").unwrap().1.split(' ').nth(16).unwrap().to_owned()
    };
    assert_eq!(niceness("1-2/control-1"), niceness("1-1/router-1"));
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

#[test]
fn a_run_that_is_interrupted_under_load_leaves_no_process_and_no_folder() {
    let _turn = turn();
    let (folder, temporary) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    fs::write(folder.path().join("pair.topo"), PAIR).unwrap();
    let scenario = "{topology: pair.topo, duration_s: 60, load: {messages_per_s: 50},\n\
                    events: [{at_s: 0, do: pause, nodes: ['1-2/control-1']}]}";
    fs::write(folder.path().join("s.yaml"), scenario).unwrap();
    let mut run = tessa(&["lab", "run", "s.yaml"]);
    run.current_dir(folder.path()).env("TMPDIR", temporary.path());
    let mut run = run.stderr(std::process::Stdio::null()).background();
    let labs = || fs::read_dir(temporary.path()).unwrap().flatten();
    eventually(30, "time 0", || labs().any(|lab| lab.path().join("run/started").exists()));
    assert_eq!(processes_in(temporary.path()), 7);

    run.signal(Signal::SIGINT);
    assert!(!run.finish().0.success());
    eventually(1, "every process is gone", || processes_in(temporary.path()) == 0);
    assert_eq!(labs().count(), 0);
}

#[test]
fn a_node_that_cannot_start_is_named_and_the_rest_are_stopped() {
    let _turn = turn();
    let folder = tempfile::tempdir().unwrap();
    fs::write(folder.path().join("pair.topo"), PAIR).unwrap();
    fs::write(folder.path().join("s.yaml"), "{topology: pair.topo, duration_s: 1}").unwrap();
    let lab = |args: &str| {
        let mut command = tessa(&["lab"]);
        command.args(args.split(' ')).args(["--dir", "plan"]).current_dir(folder.path());
        command
    };
    let machine = own_address(4);
    lab(&format!("plan s.yaml --machines {machine}")).succeeds();
    // Only routers read this one.
    fs::write(folder.path().join("plan/networks/1-2/keys/master1.key"), "short").unwrap();
    let start = std::time::UNIX_EPOCH.elapsed().unwrap().as_secs() + 60;
    let message =
        lab(&format!("run --machine {machine} --start-at {start} --report part")).fails(2);
    assert!(message.contains("1-2/router-1 ended") && message.contains("master1.key"), "{message}");
    assert_eq!(processes_in(folder.path()), 0);
}
