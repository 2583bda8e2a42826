//! A plan for several machines, rehearsed on as many loopback addresses.

use std::collections::BTreeSet;
use std::fs;
use std::process::Command;
use std::time::{SystemTime, UNIX_EPOCH};

use serde_json::Value;

use crate::harness::{Run, SMALL, assert_all_delivered, own_address, tessa, turn};

const SCENARIO: &str = "topology: small.topo
duration_s: 3
load: {messages_per_s: 300, peers_per_endpoint: 4}
events:
  - {at_s: 1, do: cut, link: busiest-core}
  - {at_s: 1, do: kill, nodes: ['1-*/control-2'], disk: old, for_s: 1}
";

#[test]
fn three_machines_play_their_shares_and_the_parts_merge() {
    play_on(SCENARIO, [1, 2, 3], |_| {});
}

/// Machines stay up for 10 s after the load, and go on checking lookups.
#[test]
fn a_cut_that_ends_after_the_load_is_not_held_against_later_lookups() {
    play_on(&SCENARIO.replace("busiest-core", "busiest-core, for_s: 6"), [11, 12, 13], |_| {});
}

#[test]
fn the_busiest_links_are_found_whatever_the_plan_expected() {
    let scenario = SCENARIO
        .replace("duration_s: 3", "duration_s: 6")
        .replace("at_s: 1, do: cut, link: busiest-core", "at_s: 5, do: cut, link: busiest-core");
    play_on(&scenario, [21, 22, 23], |choices| choices[0]["slots"] = Value::Array(Vec::new()));
}

/// `alter` may change what the plan expects the events to hit.
fn play_on(scenario: &str, addresses: [u8; 3], alter: fn(&mut Value)) {
    let _turn = turn();
    let folder = tempfile::tempdir().unwrap();
    let lab = |args: &[&str]| {
        let mut command = tessa(&["lab"]);
        command.args(args).current_dir(folder.path());
        command
    };
    let json =
        |name: &str| -> Value { tessa_config::read_json(&folder.path().join(name)).unwrap() };
    fs::write(folder.path().join("small.topo"), SMALL).unwrap();
    fs::write(folder.path().join("s.yaml"), scenario).unwrap();
    let machines = addresses.map(own_address);
    lab(&["plan", "s.yaml", "--machines", &machines.join(","), "--dir", "plan"]).succeeds();
    let mut layout = json("plan/layout.json");
    alter(&mut layout["content"]["choices"]);
    fs::write(folder.path().join("plan/layout.json"), layout.to_string()).unwrap();

    let start = (SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_secs() + 9).to_string();
    let parts = machines.clone().map(|machine| format!("{machine}.part"));
    let mut runs = Vec::new();
    for (machine, part) in machines.iter().zip(&parts) {
        Command::new("cp").args(["-r", "plan", machine]).current_dir(folder.path()).succeeds();
        runs.push(
            lab(&[
                "run",
                "--dir",
                machine,
                "--machine",
                machine,
                "--start-at",
                &start,
                "--report",
                part,
            ])
            .background(),
        );
    }
    assert!(runs.iter_mut().all(|run| run.finish().0.success()));

    let nodes = json(&format!("{}/lab.json", machines[0]))["nodes"].as_array().unwrap().clone();
    let places: BTreeSet<_> =
        nodes.iter().map(|n| format!("{}{}{}", n["network"], n["role"], n["machine"])).collect();
    assert_eq!(places.len(), nodes.len(), "two of a kind share a machine");
    assert!(
        parts.iter().all(|part| fs::metadata(folder.path().join(part)).unwrap().len() < 50_000)
    );
    assert!(lab(&["report", &parts[0], &parts[1]]).output().unwrap().status.code() != Some(0));
    lab(&["report", &parts[0], &parts[1], &parts[2], "--report", "all.json"]).succeeds();

    let report = json("all.json");
    assert_all_delivered(&report);
    assert_eq!(report["size"]["machines"], 3);
    assert!(report["events"][0]["endpoints_hit"].as_u64() > Some(0), "{}", report["events"]);
}
