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

#[test]
fn only_a_link_that_failed_twice_and_is_still_listed_stays_out_after_its_repair() {
    let state = |down: &[u16]| json!({"type": "link_state", "network": "1-1", "down": down});
    let cut = |history: History, index: usize, ms: u64| {
        history
            .with(ms, json!({"type": "outside", "index": index, "links": [0], "harm": "cut"}))
            .with(ms + 1000, state(&[2]))
            .with(ms + 2000, json!({"type": "outside_end", "index": index}))
    };
    counted(cut(rich(), 0, 10_000), 17_100, 0, 19).breaks("enough_paths");
    let twice = cut(cut(rich(), 0, 4_000).with(7_000, state(&[])), 1, 10_000);
    counted(twice.clone(), 49_000, 0, 19).keeps("enough_paths");
    counted(twice.clone(), 49_100, 0, 19).breaks("enough_paths");
    let released = twice.with(14_000, state(&[]));
    counted(released.clone(), 19_000, 0, 19).keeps("enough_paths");
    counted(released, 19_100, 0, 19).breaks("enough_paths");
}

#[test]
fn a_slightly_harmed_link_gives_paths_unless_it_is_listed_as_down() {
    let slow = rich().with(10_000, json!({"type": "event", "do": "degrade", "links": [0]}));
    counted(slow.clone(), 20_000, 0, 19).breaks("enough_paths");
    let listed = slow.with(12_000, json!({"type": "link_state", "network": "2-1", "down": [1]}));
    counted(listed, 20_000, 0, 19).keeps("enough_paths");
}
