//! What operators see.

use serde_json::Value;

use super::bob;
use crate::harness::http::{Application, Gateway};
use crate::harness::{ALICE, BOB, Lab, Run, SMALL, eventually, own_address, tessa};

#[test]
#[ignore = "a host does not yet name a link's far end"]
fn a_link_that_drops_large_packets_raises_an_alarm_that_names_its_owners() {
    let (lab, application) = (Lab::up(SMALL), Application::willing());
    let (bob, to) = bob(&lab, &application, &[]);
    let alice = Gateway::start(&lab, ALICE, &[]);
    let pay = || assert_eq!(alice.post(&to, &[], &[7; 2425]).0, 200);
    pay();
    assert_eq!(alice.page("/health"), (200, "ok\n".to_owned()));
    assert_eq!(alice.metric("tessa_messages_sent_total{outcome=\"acknowledged\"}"), 1.0);
    assert_eq!(alice.metric("tessa_send_delay_seconds_bucket{le=\"0.01\"}"), 0.0);
    assert_eq!(alice.metric("tessa_send_delay_seconds_count"), 1.0);
    assert_eq!(bob.metric("tessa_messages_received_total{outcome=\"acknowledged\"}"), 1.0);
    assert!(alice.metric(&format!("tessa_spare_paths{{to=\"{BOB}\"}}")) >= 1.0);

    lab.fault("{do: degrade, link: '1-ff00:0:110#1', mtu: 400, hostile: true}");
    eventually(30, "an alarm", || {
        pay();
        alice.page("/health").0 == 503
    });
    let alarms = alice.page("/health").1;
    assert_eq!(alarms.lines().count(), 1, "{alarms}");
    assert!(alarms.contains("1-ff00:0:110#1") && alarms.contains("2-ff00:0:210#1"), "{alarms}");
    assert!(alice.metric("tessa_link_avoided_seconds") >= 10.0);
}

#[test]
fn an_application_that_is_down_raises_an_alarm_until_it_is_back() {
    let (lab, place) = (Lab::up(SMALL), format!("{}:8080", own_address(64)));
    let bob = Gateway::start(&lab, BOB, &["--deliver-to", &format!("http://{place}")]);
    let alice = Gateway::start(&lab, ALICE, &[]);
    assert_eq!(alice.post(&format!("to={}", bob.address), &[], b"pay").0, 503);
    let (status, alarms) = bob.page("/health");
    assert!(status == 503 && alarms.contains(&place), "{alarms}");
    let _application = Application::start(&place, |_| 200);
    assert_eq!(bob.page("/health").0, 200);
}

#[test]
fn every_process_shows_its_version_and_commit() {
    let lab = Lab::up(SMALL);
    let serve =
        ["tunnel", "serve", "--to", "127.0.0.1:1", "--allow", ALICE, "--metrics", "127.0.0.1:0"];
    let mut tunnel = lab.at(BOB, &serve).background();
    let (_address, pages) = (tunnel.line(), tunnel.line().parse().unwrap());
    let gateway = Gateway::start(&lab, ALICE, &[]);
    let pages = |path| {
        let nodes = ["router-A", "control-1"].map(|name| format!("{ALICE}/{name}"));
        let [router, replica] = nodes.map(|node| lab.page(&node, path).unwrap());
        [router, replica, gateway.page(path).1, tessa_ops::get(pages, path).unwrap()]
    };
    let printed = tessa(&["--version"]).succeeds();
    for (status, metrics) in pages("/status").iter().zip(pages("/metrics")) {
        let status: Value = serde_json::from_str(status).unwrap();
        let [version, commit] = ["version", "commit"].map(|key| status[key].as_str().unwrap());
        assert_eq!(printed, format!("tessa {version} ({commit})\n"));
        let series = format!("tessa_build_info{{version=\"{version}\",commit=\"{commit}\"}}");
        assert_eq!(tessa_ops::metric_sum(&metrics, &series), 1.0);
    }
}
