//! Links with a rate, a queue and noise, and the figures of single flows.

use crate::harness::{assert_all_delivered, play};

const THIN: &str = r#"
ASes:
  "1-ff00:0:110": {core: true, endpoints: 2}
  "1-ff00:0:111": {endpoints: 1}
links:
  - {a: "1-ff00:0:110#1", b: "1-ff00:0:111#1", linkAtoB: CHILD, bandwidth_mbit: 8, queue_ms: 2000}
"#;

#[test]
fn flows_that_share_a_session_and_a_thin_line_are_reported_apart() {
    let scenario = r#"
duration_s: 3
load:
  flows:
    - {from: "1-ff00:0:111", to: "1-ff00:0:110", messages_per_s: 2, bytes: 100000}
    - {from: "1-ff00:0:110", to: "1-ff00:0:111", messages_per_s: 10, from_endpoint: 2, bytes: 0}
    - {from: "1-ff00:0:111", to: "1-ff00:0:110", messages_per_s: 50}
"#;
    let report = play(THIN, scenario);
    assert_all_delivered(&report);
    let flows = report["flows"].as_array().unwrap();
    let offered: Vec<_> = flows.iter().map(|flow| flow["offered"].as_u64().unwrap()).collect();
    assert!(offered.is_sorted() && offered[0] > 0, "{offered:?}");
    assert_eq!(report["messages"]["offered"], offered.iter().sum::<u64>());
    assert!(flows.iter().all(|flow| flow["delivered"] == flow["offered"]));
    assert!(flows[0]["delay_ms"]["p50"].as_f64().unwrap() > 100.0, "the line takes so long");
}

#[test]
fn noise_loses_packets_but_no_message() {
    let scenario = r#"
duration_s: 3
load: {messages_per_s: 300}
events:
  - {at_s: 0, do: noise, links: 5, burst_ms: 30, every_s: 0.3}
"#;
    let report = play(THIN, scenario);
    assert_all_delivered(&report);
    assert!(report["messages"]["resent"].as_u64().unwrap() > 0);
    assert_eq!(report["events"][0]["target"], "the 1 busiest links");
    assert!(report["events"][0]["moved_off_ms"].is_null());
}
