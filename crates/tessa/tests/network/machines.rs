//! A plan for several machines, rehearsed on as many loopback addresses.

use std::collections::BTreeSet;
use std::fs;
use std::process::Command;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use serde_json::Value;

use crate::harness::{Background, Run, SMALL, assert_all_delivered, own_address, tessa, turn};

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
    play_on(&later(), [21, 22, 23], |choices| choices[0]["slots"] = Value::Array(Vec::new()));
}

/// The first machine is also the one that the others ask for the time and for the busiest link.
#[test]
fn a_machine_that_never_starts_is_named_and_the_rest_are_reported() {
    let _turn = turn();
    let plan = Plan::new(&later(), [201, 202, 203]);
    let mut runs = [1, 2].map(|machine| plan.run(machine));
    assert!(runs.iter_mut().all(|run| run.finish().0.success()));
    let apart = &plan.report_without(0)["messages"]["with_missing"];
    assert!(apart["refused"].as_u64() > Some(0) && apart["received"] == 0, "{apart}");
}

#[test]
fn a_machine_that_is_lost_under_load_is_named_and_the_rest_are_reported() {
    let _turn = turn();
    let plan = Plan::new(&later(), [211, 212, 213]);
    let [lost, mut runs @ ..] = [0, 1, 2].map(|machine| plan.run(machine));
    let peak = UNIX_EPOCH + Duration::from_secs(plan.start + 3);
    std::thread::sleep(peak.duration_since(SystemTime::now()).unwrap_or_default());
    drop(lost);
    assert!(runs.iter_mut().all(|run| run.finish().0.success()));
    let apart = &plan.report_without(0)["messages"]["with_missing"];
    let count = |key: &str| apart[key].as_u64().unwrap();
    assert!((1..count("offered")).contains(&count("acknowledged")), "{apart}");
    assert!(count("received") > 0, "{apart}");
}

/// The scenario with its cut so late that the machines choose the link together.
fn later() -> String {
    SCENARIO
        .replace("duration_s: 3", "duration_s: 6")
        .replace("at_s: 1, do: cut, link: busiest-core", "at_s: 5, do: cut, link: busiest-core")
}

/// `alter` may change what the plan expects the events to hit.
fn play_on(scenario: &str, addresses: [u8; 3], alter: fn(&mut Value)) {
    let _turn = turn();
    let plan = Plan::new(scenario, addresses);
    let mut layout = plan.json("plan/layout.json");
    alter(&mut layout["content"]["choices"]);
    fs::write(plan.folder.path().join("plan/layout.json"), layout.to_string()).unwrap();
    let mut runs = [0, 1, 2].map(|machine| plan.run(machine));
    assert!(runs.iter_mut().all(|run| run.finish().0.success()));

    let lab = plan.json(&format!("{}/lab.json", plan.machines[0]));
    let nodes = lab["nodes"].as_array().unwrap();
    let places: BTreeSet<_> =
        nodes.iter().map(|n| format!("{}{}{}", n["network"], n["role"], n["machine"])).collect();
    assert_eq!(places.len(), nodes.len(), "two of a kind share a machine");
    let parts = [0, 1, 2].map(|machine| plan.part(machine));
    let size = |part| fs::metadata(plan.folder.path().join(part)).unwrap().len();
    assert!(parts.iter().all(|part| size(part) < 50_000));
    assert_all_delivered(&plan.report_without(2));
    plan.lab(&["report", "--report", "all.json"]).args(parts).succeeds();

    let report = plan.json("all.json");
    assert_all_delivered(&report);
    assert_eq!(report["size"]["machines"], 3);
    assert!(report["events"][0]["endpoints_hit"].as_u64() > Some(0), "{}", report["events"]);
}

struct Plan {
    folder: tempfile::TempDir,
    machines: [String; 3],
    /// Time 0, in Unix seconds.
    start: u64,
}

impl Plan {
    fn new(scenario: &str, addresses: [u8; 3]) -> Plan {
        let folder = tempfile::tempdir().unwrap();
        fs::write(folder.path().join("small.topo"), SMALL).unwrap();
        fs::write(folder.path().join("s.yaml"), scenario).unwrap();
        let machines = addresses.map(own_address);
        let args = ["lab", "plan", "s.yaml", "--machines", &machines.join(","), "--dir", "plan"];
        tessa(&args).current_dir(folder.path()).succeeds();
        let start = SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_secs() + 9;
        Plan { folder, machines, start }
    }

    fn lab(&self, args: &[&str]) -> Command {
        let mut command = tessa(&["lab"]);
        command.args(args).current_dir(self.folder.path());
        command
    }

    fn json(&self, name: &str) -> Value {
        tessa_config::read_json(&self.folder.path().join(name)).unwrap()
    }

    fn part(&self, machine: usize) -> String {
        format!("{}.part", self.machines[machine])
    }

    fn run(&self, machine: usize) -> Background {
        let name = &self.machines[machine];
        Command::new("cp").args(["-r", "plan", name]).current_dir(self.folder.path()).succeeds();
        self.lab(&["run", "--dir", name, "--machine", name])
            .args(["--start-at", &self.start.to_string(), "--report", &self.part(machine)])
            .background()
    }

    /// Asserts that the report names the machine, and neither claims a promise nor finds one broken.
    fn report_without(&self, missing: usize) -> Value {
        let parts = (0..3).filter(|machine| *machine != missing).map(|machine| self.part(machine));
        let text = self.lab(&["report", "--report", "some.json"]).args(parts).fails(1);
        assert!(text.contains(&format!("no part from {}\n", self.machines[missing])), "{text}");
        assert!(text.contains("No verdict") && !text.contains("  held"), "{text}");
        let report = self.json("some.json");
        assert!(report["promises_held"] == false && report["messages"]["lost"] == 0, "{text}");
        report
    }
}
