//! Scenarios, and single events as `tessa lab fault` takes them.
#![no_main]

use std::fs;
use std::sync::LazyLock;

use tempfile::TempDir;
use tessa_lab::scenario::Event;
use tessa_lab::{Scenario, Topology};

const TOPOLOGY: &str =
    "ASes: {1-1: {core: true}, 1-2: {}}\nlinks: [{a: 1-1#1, b: 1-2#1, linkAtoB: CHILD}]";
const SEEDS: [&str; 4] = [
    "seed: 1\nduration_s: 9\nsegment_lifetime_s: 15
load: {messages_per_s: 9, skew: 0.7, sizes: {256: 1}, flows: [{from: 1-1, to: 1-2, messages_per_s: 1}]}
policies: [{networks: ['1-0'], acl: ['+']}]
events: [{at_s: 1, do: cut, link: busiest, for_s: 1}, {at_s: 2, do: rollover, isd: 1, grace_s: 0}]",
    "{do: degrade, link: '1-1#1', loss: 0.5, delay_ms: 3, mtu: 1280, hostile: true}",
    "{do: kill, nodes: ['1-*/control-2'], disk: old, for_s: 2}",
    "{do: flood, from: 1-2, segments_per_s: 5, kind: forged}",
];

static PAIR: LazyLock<Topology> = LazyLock::new(|| Topology::parse("pair.topo", TOPOLOGY).unwrap());
static FOLDER: LazyLock<TempDir> = LazyLock::new(|| {
    let folder = tempfile::tempdir().unwrap();
    fs::write(folder.path().join("pair.topo"), TOPOLOGY).unwrap();
    folder
});

libfuzzer_sys::fuzz_target!(init: tessa_fuzz::seed("scenario", SEEDS), |text: &str| {
    _ = Event::parse(text, &PAIR);
    // The key comes first and may not be repeated, so an input cannot name another file.
    let file = FOLDER.path().join("scenario.yaml");
    fs::write(&file, format!("topology: pair.topo\n{text}")).unwrap();
    _ = Scenario::load(&file);
});
