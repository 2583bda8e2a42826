//! What operators see.

use std::time::{Duration, Instant};

use nix::sys::signal::Signal;
use serde_json::Value;

use super::bob;
use crate::harness::http::{Application, Gateway};
use crate::harness::{ALICE, BOB, Lab, Run, SMALL, eventually, own_address, tessa};

#[test]
fn a_link_that_drops_large_packets_raises_an_alarm_that_names_its_owners() {
    only_the_bad_link_is_named(SMALL);
}

#[test]
fn so_does_one_whose_spare_is_about_as_fast() {
    only_the_bad_link_is_named(&SMALL.replace("latency_ms: 15", "latency_ms: 6"));
}

fn only_the_bad_link_is_named(topology: &str) {
    let (lab, application) = (Lab::up(topology), Application::willing());
    let (bob, to) = bob(&lab, &application, &[]);
    let alice = Gateway::start(&lab, ALICE, &[]);
    let pay = || {
        let (status, reply) = alice.post(&to, &[], &[7; 2425]);
        assert_eq!(status, 200, "{reply}");
        reply["paths"][0].as_str().unwrap().to_owned()
    };
    let ends = match pay().contains("1-ff00:0:110 1>") {
        true => ["1-ff00:0:110#1", "2-ff00:0:210#1"],
        false => ["1-ff00:0:120#1", "2-ff00:0:220#1"],
    };
    assert_eq!(alice.page("/health"), (200, "ok\n".to_owned()));
    assert_eq!(alice.metric("tessa_messages_sent_total{outcome=\"acknowledged\"}"), 1.0);
    assert_eq!(alice.metric("tessa_send_delay_seconds_bucket{le=\"0.01\"}"), 0.0);
    assert_eq!(alice.metric("tessa_send_delay_seconds_count"), 1.0);
    assert_eq!(bob.metric("tessa_messages_received_total{outcome=\"acknowledged\"}"), 1.0);
    assert!(alice.metric(&format!("tessa_spare_paths{{to=\"{BOB}\"}}")) >= 1.0);

    lab.fault(&format!("{{do: degrade, link: '{}', mtu: 400, hostile: true}}", ends[0]));
    eventually(30, "an alarm", || {
        pay();
        alice.page("/health").0 == 503
    });
    // It stands while the link is tried again, at ever longer intervals.
    let raised = Instant::now();
    while raised.elapsed() < Duration::from_secs(10) {
        pay();
        let alarms = alice.page("/health").1;
        assert!(
            alarms.lines().count() == 1 && ends.iter().all(|end| alarms.contains(end)),
            "{alarms}"
        );
    }
    assert!(alice.metric("tessa_link_avoided_seconds") >= 20.0);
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
fn a_policy_that_cannot_be_read_raises_an_alarm_and_the_old_one_stays() {
    let (lab, application) = (Lab::up(SMALL), Application::willing());
    let (_bob, to) = bob(&lab, &application, &[]);
    let policy = lab.file("policy.yaml", "acl: ['- 2', '+']");
    let alice = Gateway::start(&lab, ALICE, &["--policy", policy.to_str().unwrap()]);
    for (text, health, status) in [("acls: ['+']", 503, 503), ("acl: ['+']", 200, 200)] {
        lab.file("policy.yaml", text);
        alice.process.signal(Signal::SIGHUP);
        eventually(5, text, || alice.page("/health").0 == health);
        assert_eq!(alice.post(&to, &[], b"pay").0, status);
    }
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

#[test]
fn large_messages_leave_no_memory_in_the_threads_heaps() {
    let (lab, application) = (Lab::up(SMALL), Application::willing());
    let (bob, to) = bob(&lab, &application, &[]);
    let alice = Gateway::start(&lab, ALICE, &[]);
    for _ in 0..4 {
        assert_eq!(alice.post(&format!("{to}&timeout=50"), &[], &vec![7; 15 << 20]).0, 200);
    }
    // Send queues are freed once a minute.
    eventually(120, "less than one message's worth is left", || {
        [&alice, &bob].iter().all(|gateway| gateway.process.private_mib() < 15)
    });
}
