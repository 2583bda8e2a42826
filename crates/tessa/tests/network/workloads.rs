//! The workloads that come with the lab, from a folder that holds nothing.

use std::fs;
use std::path::Path;
use std::process::Command;

use serde_json::Value;

use crate::harness::{Run, tessa};

fn lab(folder: &Path, args: &str) -> Command {
    let mut command = tessa(&["lab"]);
    command.args(args.split(' ')).current_dir(folder);
    command
}

fn planned(folder: &Path, args: &str) -> Value {
    lab(folder, &format!("plan {args} --machines 127.0.0.2 --dir plan")).succeeds();
    let stored = fs::read(folder.join("plan/scenario.json")).unwrap();
    serde_json::from_slice::<Value>(&stored).unwrap()["content"].take()
}

#[test]
fn a_workload_is_found_by_name_until_a_file_has_that_name() {
    let folder = tempfile::tempdir().unwrap();
    let folder = folder.path();
    assert!(lab(folder, "list").succeeds().lines().any(|line| line == "small/thin-line"));
    fs::create_dir_all(folder.join("small/thin-line")).unwrap();
    assert_eq!(planned(folder, "small/thin-line")["seed"], 1);

    let written = lab(folder, "copy small/thin-line").succeeds();
    assert_eq!(written, "small/thin-line.yaml\nsmall/thin.topo\n");
    let copy = folder.join("small/thin-line.yaml");
    fs::write(&copy, fs::read_to_string(&copy).unwrap().replace("seed: 1", "seed: 9")).unwrap();
    assert!(lab(folder, "copy small/thin-line").fails(2).contains("differs"));
    for name in ["small/thin-line", "small/thin-line.yaml"] {
        assert_eq!(planned(folder, name)["seed"], 9);
    }
}

#[test]
fn a_rate_leaves_listed_flows_alone_unless_the_scenario_asks() {
    let load = &planned(tempfile::tempdir().unwrap().path(), "small/thin-line --rate 7")["load"];
    assert_eq!(load["messages_per_s"], 7.0);
    assert_eq!(load["flows"][0]["messages_per_s"], 200.0);
}

#[test]
fn a_mistyped_name_gets_the_likely_one() {
    let folder = tempfile::tempdir().unwrap();
    for (args, meant) in [("copy peak_cut", "`peak-cut`?"), ("run spares", "`small/spares`?")] {
        let message = lab(folder.path(), args).fails(2);
        assert!(message.contains(meant) && message.contains("tessa lab list"), "{message}");
    }
}

#[test]
fn a_lab_that_outgrows_the_memory_is_refused_before_anything_starts() {
    let folder = tempfile::tempdir().unwrap();
    let folder = folder.path();
    let shape = "topology --networks 100 --domains 2 --neighbours 4 --endpoints 100000";
    fs::write(folder.join("t.topo"), lab(folder, shape).succeeds()).unwrap();
    let scenario = "{topology: t.topo, duration_s: 1, load: {peers_per_endpoint: 1000}}";
    fs::write(folder.join("s.yaml"), scenario).unwrap();
    // That is over 2 TiB. No folder can be made under a file, so it cannot start in any case.
    let message = lab(folder, "run s.yaml --dir s.yaml/lab").fails(2);
    assert!(message.contains("GiB of memory"), "{message}");
    let message = lab(folder, "run s.yaml --dir s.yaml/lab --ignore-memory").fails(2);
    assert!(message.contains("s.yaml/lab"), "{message}");
}
