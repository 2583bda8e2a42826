//! `enough_paths`.

use serde_json::json;

use crate::History;

/// With 18 more links beside link 0, flow 0 has 20 paths. Flow 1's policy leaves it 19.
fn rich() -> History {
    let mut history = History::new();
    let link = |id| json!({"a": ["1-1", id], "b": ["2-1", id], "kind": "core", "latency_us": 0});
    history.0[0]["links"].as_array_mut().unwrap().extend((10..28).map(link));
    history
}

fn counted(history: History, ms: u64, flow: u32, count: usize) -> History {
    history.with(ms, json!({"type": "paths", "counts": [[flow, count]]}))
}

#[test]
fn enough_paths_is_broken_by_a_flow_with_under_20_where_there_are_20() {
    counted(rich(), 0, 0, 20).keeps("enough_paths");
    counted(rich(), 0, 1, 19).keeps("enough_paths");
    counted(rich().cut(), 30_000, 0, 19).keeps("enough_paths");
    let twice = counted(counted(rich(), 0, 0, 19), 30_000, 0, 19).breaks("enough_paths");
    assert_eq!(twice.promises.enough_paths.broken, 1);
}

#[test]
fn a_flow_has_its_paths_again_5_s_after_the_last_fault() {
    let pause = json!({"type": "event", "do": "pause", "stopped": ["1-1/control-1"]});
    let paused = rich().with(10_000, pause).with(20_000, json!({"type": "undo", "index": 0}));
    counted(paused.clone(), 25_000, 0, 3).keeps("enough_paths");
    counted(paused, 25_100, 0, 3).breaks("enough_paths");

    let rollover = json!({"domain": 1, "grace": 2_000_000_000u64, "new_keys": true});
    let rolled =
        rich().with(10_000, json!({"type": "event", "momentary": true, "rollover": rollover}));
    counted(rolled.clone(), 17_000, 0, 3).keeps("enough_paths");
    counted(rolled, 17_100, 0, 3).breaks("enough_paths");
}
