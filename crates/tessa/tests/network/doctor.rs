//! `tessa doctor` names each cause on a running network.

use nix::sys::signal::Signal;
use serde_json::{Value, json};

use crate::harness::{ALICE, BOB, Lab, PAIR, Run, SMALL, eventually};

/// Waits until the doctor at `network` names `cause` with `words` in the detail.
#[track_caller]
fn diagnoses(lab: &Lab, network: &str, cause: &str, words: &str) {
    let mut seen = Value::Null;
    let found = std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| {
        eventually(15, cause, || {
            let output = lab.at(network, &["doctor", "--json"]).output().unwrap();
            seen = serde_json::from_slice(&output.stdout).unwrap();
            let named =
                |f: &Value| f["cause"] == cause && f["detail"].as_str().unwrap().contains(words);
            seen["findings"].as_array().unwrap().iter().any(named)
                && output.status.code() == Some(1)
        })
    }));
    assert!(found.is_ok(), "{seen:#}");
}

/// Changes interface 1 of router-A in a member's `topology.json`, and restarts the member.
fn misconfigure(lab: &Lab, network: &str, change: impl FnOnce(&mut Value)) {
    lab.edit(network, "topology.json", |json| {
        change(&mut json["border_routers"]["router-A"]["interfaces"]["1"])
    });
    lab.fault(&format!("{{do: kill, nodes: ['{network}/*'], for_s: 0.01}}"));
}

#[test]
fn each_fault_is_named() {
    let lab = Lab::up(SMALL);
    assert_eq!(lab.at(ALICE, &["doctor"]).succeeds(), "No fault found.\n");

    lab.fault("{do: cut, link: '1-ff00:0:120#1'}");
    lab.signal("2-ff00:0:220/control-3", Signal::SIGKILL);
    lab.signal("1-ff00:0:120/router-B", Signal::SIGKILL);
    lab.fault("{do: skew_clock, nodes: [1-ff00:0:110/control-2], offset_s: 30}");
    diagnoses(&lab, "1-ff00:0:120", "dead_link", "interface 1 to 2-ff00:0:220");
    diagnoses(&lab, "1-ff00:0:120", "missing_router", "router-B");
    diagnoses(&lab, "2-ff00:0:220", "missing_replica", "control-3");
    diagnoses(&lab, "1-ff00:0:110", "clock_skew", "control-2 is 30.0 s ahead");

    misconfigure(&lab, ALICE, |link| link["isd_as"] = json!("1-ff00:0:999"));
    misconfigure(&lab, BOB, |link| {
        link["link_to"] = json!("peer");
        link["remote_interface_id"] = json!(3);
    });
    misconfigure(&lab, "1-ff00:0:110", |link| {
        let mut remote: std::net::SocketAddr =
            link["underlay"]["remote"].as_str().unwrap().parse().unwrap();
        remote.set_port(9999);
        link["underlay"]["remote"] = json!(remote);
    });
    diagnoses(&lab, ALICE, "wrong_neighbour", "is 1-ff00:0:110");
    diagnoses(&lab, "1-ff00:0:110", "wrong_port", ":9999");
    diagnoses(&lab, "2-ff00:0:210", "link_type_mismatch", "interface 3 to 2-ff00:0:211");
}

#[test]
fn a_certificate_near_or_past_its_end_is_named() {
    let lab = Lab::up(PAIR);
    // Certificates last three days, and the only CA is gone.
    lab.fault("{do: kill, nodes: [1-1/control-1]}");
    lab.fault("{do: skew_clock, nodes: [1-2/control-1], offset_s: 250000}");
    diagnoses(&lab, "1-2", "expiring_certificate", "1-2/control-1 expires at");
    lab.fault("{do: skew_clock, nodes: [1-2/control-1], offset_s: 300000}");
    diagnoses(&lab, "1-2", "bad_certificate", "1-2");
}
