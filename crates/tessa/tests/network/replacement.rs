//! The runbook "Replace a dead replica's machine", and a link that is repaired after flapping.

use std::net::SocketAddr;
use std::thread::sleep;
use std::time::{Duration, Instant};

use nix::sys::signal::Signal;
use serde_json::json;

use crate::harness::{ALICE, BOB, Lab, PAIR, Run, SMALL, eventually, own_address};

/// A core of Bob's, which holds his down segments.
const CORE: &str = "2-ff00:0:210";
const LISTS_DIFFER: &str = "has another control_service";

/// Replaces `control-1` by a replica called `name`, at a new address and with an empty disk.
fn replace(name: &str, number: u8) {
    let lab = Lab::up(SMALL);
    let [dead, second, third] = [1, 2, 3].map(|number| format!("{CORE}/control-{number}"));
    let health = |node: &str| lab.page(node, "/health").unwrap_or_default();
    let stored = lab.metric(&second, "tessa_segments_stored");
    lab.signal(&dead, Signal::SIGKILL);

    let ip = own_address(number);
    let metrics: SocketAddr = format!("{ip}:9101").parse().unwrap();
    lab.edit(CORE, "topology.json", |json| {
        json["control_service"].as_object_mut().unwrap().remove("control-1");
        json["control_service"][name] = json!({"addr": format!("{ip}:31000")});
    });
    lab.edit(CORE, "tessa.json", |json| {
        json["nodes"].as_object_mut().unwrap().remove("control-1");
        json["nodes"][name] = json!({"metrics": metrics});
    });
    let _new = lab.at(CORE, &["control", name]).background();
    let page = |path| tessa_ops::get(metrics, path).unwrap_or_default();
    eventually(10, "old and new say that their lists differ", || {
        [page("/health"), health(&second), health(&third)]
            .iter()
            .all(|it| it.contains(LISTS_DIFFER))
    });
    for _ in 0..40 {
        let speakers = [&second, &third].map(|node| lab.metric(node, "tessa_speaker"));
        assert_eq!(speakers, [1.0, 0.0], "the old replicas carry on undisturbed");
        sleep(Duration::from_millis(25));
    }
    eventually(5, "they serve all paths", || lab.paths(ALICE, BOB).len() == 8);

    for router in ["A", "B"] {
        lab.signal(&format!("{CORE}/router-{router}"), Signal::SIGHUP);
    }
    for node in [&second, &third] {
        lab.signal(node, Signal::SIGTERM);
        eventually(5, "it stops", || health(node).is_empty());
        lab.start(node);
        eventually(10, "it is back", || lab.metric(node, "tessa_store_ready") == 1.0);
    }
    eventually(20, "all three are healthy", || {
        [page("/health"), health(&second), health(&third)] == ["ok\n"; 3]
    });
    eventually(10, "the new one has caught up", || {
        tessa_ops::metric_sum(&page("/metrics"), "tessa_segments_stored") >= stored
    });
    lab.signal(&second, Signal::SIGKILL);
    eventually(10, "it stands in for another", || lab.paths(CORE, BOB).len() == 2);
    lab.send(CORE, &lab.receiver(ALICE), b"pay");
}

#[test]
fn a_dead_replica_is_replaced_under_its_name() {
    replace("control-1", 201);
}

#[test]
fn a_dead_replica_is_replaced_under_a_name_that_moves_its_siblings() {
    replace("control-4", 202);
}

/// After the fifth cut a hold would take 4 s. It should take under 2 s, which is a known issue with a system test of its own (OP-6).
#[test]
fn a_members_only_link_is_not_held_down_after_it_stops_flapping() {
    let lab = Lab::up(PAIR);
    let receiver = lab.receiver("1-1");
    for _ in 0..5 {
        lab.fault("{do: cut, link: 1-1#1, for_s: 2.5}");
        sleep(Duration::from_millis(2_500));
        let repaired = Instant::now();
        lab.send("1-2", &receiver, b"pay");
        assert!(repaired.elapsed() < Duration::from_secs(3), "{:?}", repaired.elapsed());
    }
}
