//! Emulated machines do to real processes what their events say. Every flow here ends on the harmed
//! machine and times have only lower bounds, so a busy computer changes no verdict.

use serde_json::Value;

use crate::harness::{Run, assert_all_delivered, play, tessa};

const PAIR: &str = r#"
ASes:
  "1-ff00:0:110": {core: true, endpoints: 1, replicas: 1}
  "1-ff00:0:111": {endpoints: 1, replicas: 1}
links:
  - {a: "1-ff00:0:110#1", b: "1-ff00:0:111#1", linkAtoB: CHILD}
"#;

/// One host sends the other 200 messages a second, and its machine meets `event` at 1 s.
fn harmed(event: &str) -> Value {
    let scenario = format!(
        r#"
duration_s: 3
load: {{flows: [{{from: "1-ff00:0:111", to: "1-ff00:0:110", messages_per_s: 200}}]}}
machines: [{{name: payer, nodes: "1-ff00:0:111/host-1"}}]
events: [{{at_s: 1, for_s: 1.5, machine: payer, {event}}}]
"#
    );
    let report = play(PAIR, &scenario);
    assert_eq!(report["harm"]["end"]["offered"], report["messages"]["offered"]);
    assert_eq!(report["harm"]["bystander"]["flows"], 0);
    report
}

fn number(report: &Value, pointer: &str) -> f64 {
    report.pointer(pointer).and_then(Value::as_f64).unwrap_or_else(|| panic!("{pointer}: {report}"))
}

#[test]
fn a_machines_line_holds_back_what_its_host_sends_and_what_it_is_sent() {
    let scenario = r#"
duration_s: 3
load:
  flows:
    - {from: "1-ff00:0:111", to: "1-ff00:0:110", messages_per_s: 2, bytes: 100000}
    - {from: "1-ff00:0:110", to: "1-ff00:0:111", messages_per_s: 2, bytes: 100000}
machines: [{name: thin, nodes: "1-ff00:0:111/host-1", bandwidth_mbit: 8, queue_ms: 2000}]
"#;
    let report = play(PAIR, scenario);
    assert_all_delivered(&report);
    for (flow, way) in [(0, "out"), (1, "in")] {
        assert!(number(&report, &format!("/flows/{flow}/delay_ms/p50")) > 100.0);
        assert!(number(&report, &format!("/traffic/before/lines/thin/{way}/mbit")) > 0.0);
    }
    assert!(report["harm"].is_null());
}

#[test]
fn a_line_of_few_datagrams_queues_them() {
    let report = harmed("do: line, datagrams_per_s: 2, queue_ms: 1000");
    assert!(number(&report, "/traffic/during/lines/payer/out/longest_wait_ms") > 0.0);
    assert!(number(&report, "/harm/end/worst_delay_ms") >= 499.0);
}

#[test]
fn a_line_gets_its_share_of_what_it_carried() {
    let report = harmed("do: line, share: 0.01, direction: out");
    assert!(number(&report, "/traffic/during/lines/payer/out/overflows") > 0.0);
    assert_eq!(number(&report, "/traffic/during/lines/payer/in/overflows"), 0.0);
}

#[test]
fn a_stalled_or_starved_host_falls_behind_and_then_goes_on() {
    for event in ["do: stall, stall_ms: 600, every_s: 0.7", "do: starve, share: 0.01"] {
        let report = harmed(event);
        assert!(number(&report, "/harm/end/worst_delay_ms") > 300.0, "{event}");
        assert_eq!(report["harm"]["end"]["delivered"], report["messages"]["offered"], "{event}");
    }
}

#[test]
fn bursts_of_loss_show_as_resends_and_each_packet_is_counted_at_every_hop() {
    let report = harmed("do: drop, burst_ms: 20, every_s: 0.05");
    let during = |key: &str| number(&report, &format!("/traffic/during/{key}"));
    assert!(during("from_hosts_per_s/resends") + during("from_hosts_per_s/copies") > 0.0);
    for purpose in ["data", "acknowledgements", "routers"] {
        assert!(during(&format!("on_hops/{purpose}/bytes_per_s")) > 0.0, "{purpose}");
    }
    // To the first router, over the link, and to the receiver.
    assert!(during("on_hops/data/packets_per_s") > 2.5 * during("from_hosts_per_s/first_sends"));
}

#[test]
fn what_cannot_play_a_machine_says_so() {
    let folder = tempfile::tempdir().unwrap();
    let refusal = |args: &str| tessa(&["lab"]).args(args.split(' ')).current_dir(&folder).fails(2);
    assert!(
        refusal("plan slow/one-stall --machines 127.0.0.2 --dir p").contains("`tessa lab run`")
    );
    assert!(refusal("run small/spares --control").contains("name a scenario that does some"));
}
