//! A bad day on a small network: faults of every kind, overlapping, under load.

use crate::harness::{SMALL, assert_all_delivered, play};

#[test]
fn hostile_links_are_left_while_path_servers_lie_fail_and_are_all_down() {
    let report = play(
        SMALL,
        r#"
        duration_s: 14
        load: {messages_per_s: 400, peers_per_endpoint: 4, sizes: {256: 0.8, 2425: 0.2}, lookups_per_s: 20}
        events:
          - {at_s: 0.2, do: lie, nodes: ["1-*/control-1"], for_s: 2}
          - {at_s: 0.2, do: isolate, nodes: ["2-*/control-1"], for_s: 2}
          - {at_s: 0.5, do: skew_clock, nodes: ["2-ff00:0:211/control-2"], offset_s: 60, for_s: 2}
          - {at_s: 1, do: degrade, link: "1-ff00:0:110#3", corrupt: 0.3, duplicate: 0.5, reorder: 0.2, hostile: true, for_s: 2}
          - {at_s: 4, do: kill, nodes: ["*/control-1"], disk: empty, for_s: 4}
          - {at_s: 4, do: kill, nodes: ["*/control-2", "*/control-3"], for_s: 4}
          - {at_s: 5, do: degrade, link: "1-ff00:0:110#1", one_way: true, loss: 0.3, hostile: true, for_s: 2}
          - {at_s: 5, do: degrade, link: "2-ff00:0:210#3", mtu: 600, hostile: true, for_s: 2}
          - {at_s: 8.5, do: cut, link: "2-ff00:0:210#1", one_way: true}
        "#,
    );
    assert_all_delivered(&report);
    assert!(report["delay_ms"]["max"].as_f64().unwrap() <= 1000.0, "{}", report["delay_ms"]);
    for event in [3, 6, 7, 8].map(|index| &report["events"][index]) {
        assert!(event["endpoints_hit"].as_u64() > Some(0), "{event}");
    }
    for (name, promise) in report["promises"].as_object().unwrap() {
        assert!(promise["checked"].as_u64() > Some(0), "nothing put {name} to the test");
    }
}
