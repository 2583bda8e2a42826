//! A harmed machine harms only the flows that cannot avoid it.

use serde_json::{Value, json};

use crate::{History, at};

const PROMISE: &str = "harm_contained";
const MS: u64 = 1_000_000;

/// Flow 0 sends a message on `path` at 8.5 s, which takes 30 ms. From 10 s to 20 s, `nodes` are slow, and
/// with them the routers of `links`.
fn slowed(path: u32, nodes: Value, links: Value) -> History {
    let mut history = History::new();
    history.0[0]["machines_harmed"] = json!({"start": 10_000 * MS, "end": 20_000 * MS});
    let event = json!({"type": "event", "do": "stall", "stopped": nodes, "links": links,
                       "harm": "slowed", "harms_machine": true});
    history.delivered(0, 8_500, path, 8_530).with(10_000, event)
}

fn beside_a_slow_host() -> History {
    slowed(0, json!(["3-1/host-1"]), json!([]))
}

impl History {
    fn recovered(self) -> History {
        self.with(20_000, json!({"type": "undo", "index": 0}))
    }

    /// A message of flow 0 that ends with a `refuse` or an `unknown`.
    fn failed(self, seq: u32, due: u64, how: &str) -> History {
        self.message(due, "send", seq, due).message(due + 10, how, seq, due)
    }
}

#[test]
fn a_bystander_may_take_a_second_and_no_longer() {
    let verdict = beside_a_slow_host().delivered(1, 17_000, 0, 18_000).keeps(PROMISE);
    let bystanders = verdict.classes.unwrap().bystander;
    assert_eq!((bystanders.flows, bystanders.offered, bystanders.worst_delay), (1, 1, 1000 * MS));
    let verdict = beside_a_slow_host().delivered(1, 17_000, 0, 18_001).breaks(PROMISE);
    assert_eq!(verdict.classes.unwrap().bystander.late, 1);
}

#[test]
fn a_bystander_is_never_refused_even_long_after_the_harm() {
    let verdict = beside_a_slow_host().recovered().failed(1, 33_000, "refuse").breaks(PROMISE);
    let bystanders = verdict.classes.unwrap().bystander;
    assert_eq!((bystanders.refused, bystanders.calm_after), (1, 13_000 * MS));
}

#[test]
fn a_flow_that_crosses_a_slow_router_may_stay_on_it_but_must_be_in_time() {
    let crossing = || slowed(1, json!(["3-1/router-A"]), json!([1, 2]));
    let lost = json!({"type": "transmit", "flow": 0, "seq": 1, "path": 1, "lost": {"t": at(11_000), "path": 1}});
    let stays = crossing().delivered(1, 11_000, 1, 11_200).with(11_150, lost);
    let classes = stays.delivered(2, 17_000, 1, 17_200).keeps(PROMISE).classes.unwrap();
    assert_eq!((classes.cross.delivered, classes.bystander.flows), (2, 0));
    crossing().delivered(1, 17_000, 1, 18_200).breaks(PROMISE);
    let unknown = crossing().sent(1, 16_000).delivered(2, 16_100, 1, 16_200);
    let verdict = unknown.message(18_000, "unknown", 1, 16_000).breaks(PROMISE);
    assert_eq!(verdict.classes.unwrap().cross.unknown, 1);
}

#[test]
fn a_flow_that_ends_on_the_machine_or_has_no_way_round_it_is_only_counted() {
    for (nodes, links) in
        [(json!(["2-1/host-1"]), json!([])), (json!(["1-1/router-A"]), json!([0, 1]))]
    {
        let history = slowed(0, nodes, links).delivered(1, 11_000, 0, 14_000);
        let history = history.failed(2, 14_000, "refuse").failed(3, 15_000, "unknown");
        let verdict = history.delivered(4, 19_000, 0, 21_000).keeps("delivered_once");
        let end = verdict.classes.unwrap().end;
        assert_eq!((end.late, end.refused, end.unknown), (2, 1, 1));
        assert_eq!((end.arrived_during, end.due_during), (1, 4));
        assert_eq!(verdict.promises.harm_contained.checked, 0);
    }
}

#[test]
fn all_is_calm_once_no_message_takes_a_tenth_of_a_second_longer_than_before() {
    let history = beside_a_slow_host().recovered().delivered(1, 20_400, 0, 20_531);
    let verdict = history.delivered(2, 22_000, 0, 22_130).keeps(PROMISE);
    assert_eq!(verdict.classes.unwrap().bystander.calm_after, 400 * MS);
}

#[test]
fn a_run_that_harms_no_machine_has_no_classes() {
    let verdict = History::new().failed(0, 12_000, "refuse").keeps("delivered_once");
    assert!(verdict.classes.is_none() && verdict.promises.harm_contained.checked == 0);
}
