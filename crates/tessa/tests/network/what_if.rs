//! `tessa lab what-if` foretells who gets no message through when real processes fail.

use std::collections::BTreeSet;

use serde_json::{Value, json};

use crate::harness::{Run, play, tessa};

/// Two carriers and a third in another domain. `1-12` hangs on one, and also peers with `1-10`.
const TOPOLOGY: &str = "
ASes:
  1-1: {core: true, replicas: 1, endpoints: 0}
  1-2: {core: true, replicas: 1, endpoints: 0}
  2-1: {core: true, replicas: 1, endpoints: 0}
  1-10: {replicas: 1}
  1-11: {replicas: 1}
  1-12: {replicas: 1}
  2-10: {replicas: 1}
links:
  - {a: 1-1-A#1, b: 1-2-A#1, linkAtoB: CORE}
  - {a: 1-1-B#2, b: 2-1-A#1, linkAtoB: CORE}
  - {a: 1-2-B#2, b: 2-1-A#2, linkAtoB: CORE}
  - {a: 1-1-A#3, b: 1-10-A#1, linkAtoB: CHILD}
  - {a: 1-2-A#3, b: 1-10-A#2, linkAtoB: CHILD}
  - {a: 1-1-A#4, b: 1-11-A#1, linkAtoB: CHILD}
  - {a: 1-2-B#4, b: 1-11-A#2, linkAtoB: CHILD}
  - {a: 1-1-A#5, b: 1-12-A#1, linkAtoB: CHILD}
  - {a: 1-12-A#2, b: 1-10-A#3, linkAtoB: PEER}
  - {a: 2-1-A#3, b: 2-10-A#1, linkAtoB: CHILD}
";
const BANKS: [&str; 4] = ["1-10", "1-11", "1-12", "2-10"];

/// Asks about the failures `fail`, then plays them as `events` under a flow for each pair of banks.
fn foretells(fail: &str, mut events: Value, cut_off: usize) {
    let pairs = BANKS.iter().flat_map(|from| BANKS.map(|to| (*from, to)));
    let pairs = Vec::from_iter(pairs.filter(|(from, to)| from != to));
    let flows =
        pairs.iter().map(|(from, to)| json!({"from": from, "to": to, "messages_per_s": 20}));
    events.as_array_mut().unwrap().iter_mut().for_each(|event| event["at_s"] = 1.into());
    let load = json!({"messages_per_s": 0, "flows": Vec::from_iter(flows)});
    let scenario = format!(
        "duration_s: 3\nload: {load}\nevents: {events}\n\
         policies: [{{networks: [1-11], acl: ['- 1-2', '+']}}]\n"
    );

    let folder = tempfile::tempdir().unwrap();
    let file = folder.path().join("scenario.yaml");
    std::fs::write(folder.path().join("net.topo"), TOPOLOGY).unwrap();
    std::fs::write(&file, format!("topology: net.topo\n{scenario}")).unwrap();
    let banks = BANKS.join(",");
    let question = ["lab", "what-if", "--json", "--fail", fail, "--from", &banks, "--to", &banks];
    let answer: Value = serde_json::from_str(&tessa(&question).arg(file).fails(1)).unwrap();
    let is_foretold = |(from, to): &&(&str, &str)| {
        let has = |names: &Value, name: &str| names.as_array().unwrap().contains(&name.into());
        let mut groups = answer["cut_off"]["groups"].as_array().unwrap().iter();
        groups.any(|it| has(&it["from"], from) && has(&it["to"], to))
    };
    let foretold = BTreeSet::from_iter(pairs.iter().filter(is_foretold));

    let report = play(TOPOLOGY, &scenario);
    let rows = pairs.iter().zip(report["flows"].as_array().unwrap());
    let hurt = rows.filter(|(_, row)| row["delivered"] != row["offered"]).map(|(pair, _)| pair);
    assert_eq!(BTreeSet::from_iter(hurt), foretold, "{answer:#}\n{:#}", report["flows"]);
    assert_eq!(foretold.len(), cut_off);
}

#[test]
fn a_dead_carrier_cuts_off_those_that_hang_on_it_or_allow_no_other() {
    foretells("1-1", json!([{"do": "kill", "nodes": ["1-1/*"]}]), 6);
}

#[test]
fn a_dead_router_and_a_cut_together_cut_off_only_the_sender_whose_policy_forbids_the_rest() {
    let events =
        json!([{"do": "kill", "nodes": ["1-1/router-B"]}, {"do": "cut", "link": "1-12#2"}]);
    foretells("1-1/router-B,1-12#2", events, 1);
}
