//! `topology.json`, `tessa.json` and addresses. A topology that is accepted must start a router.
#![no_main]

use std::sync::Arc;

use tessa_config::{Settings, Topology};
use tessa_fuzz::*;
use tessa_router::{Forwarder, Keys, Table, Watch};
use tessa_wire::{HopKey, ScionAddr};

const SEEDS: [&str; 3] = [
    TOPOLOGY_JSON,
    r#"{"version": 1, "latency_ms": {"1": 2.5}, "nodes": {"router-A": {"metrics": "[::1]:1"}}}"#,
    "1-ff00:0:110,10.0.0.1:31000/7",
];

libfuzzer_sys::fuzz_target!(init: seed("config", SEEDS), |text: &str| {
    _ = (text.parse::<ScionAddr>(), text.parse::<tessa_endpoint::Address>());
    _ = serde_json::from_str::<Settings>(text);
    let Ok(topology) = serde_json::from_str::<Topology>(text) else { return };
    let saved = serde_json::to_string(&topology).unwrap();
    assert_eq!(serde_json::from_str::<Topology>(&saved).unwrap(), topology);
    for router in &topology.routers {
        let keys = Keys { current: HopKey::new([0; 16]), other: None, status: None };
        let table = Arc::new(Table::new(&topology, &router.name, keys).unwrap());
        let mut watch = Watch::new(table.clone(), NOW, 1);
        Forwarder::new(table).consult(NOW, &mut watch, |_| true, &mut Default::default());
        assert!(watch.deadline(NOW.mono, |_| true) > NOW.mono);
    }
});
