//! Faults that the lab does not make itself: signals, and a firewall that drops a link's packets.

use std::net::SocketAddr;
use std::process::Command;
use std::thread::{self, sleep};
use std::time::Duration;

use nix::sched::{CloneFlags, unshare};
use nix::sys::signal::Signal;
use serde_json::Value;

use crate::harness::{ALICE, BOB, Lab, Run, SMALL, assert_all_delivered, eventually, skipped};

const LOAD: &str = "duration_s: 6\nload: {messages_per_s: 400, peers_per_endpoint: 4}";

fn assert_none_later_than_1_s(report: &Value) {
    assert_all_delivered(report);
    assert!(report["delay_ms"]["max"].as_f64() <= Some(1000.0), "{}", report["delay_ms"]);
}

/// Whether one of Alice's paths to Bob takes the fast link between the domains.
fn offers_the_fast_link(lab: &Lab) -> bool {
    let paths = lab.paths(ALICE, BOB);
    assert!(!paths.is_empty(), "the lookup failed");
    let mut hops = paths.iter().flat_map(|path| path["hops"].as_array().unwrap());
    hops.any(|hop| hop["isd_as"] == "1-ff00:0:110" && hop["egress"] == 1)
}

#[test]
fn killed_and_frozen_processes_cost_no_message() {
    let lab = Lab::up(SMALL);
    let (router, replica) = ("1-ff00:0:110/router-A", "1-ff00:0:111/control-1");
    let report = lab.play_while(LOAD, || {
        sleep(Duration::from_millis(500));
        lab.signal(router, Signal::SIGKILL);
        lab.signal(replica, Signal::SIGKILL);
        eventually(5, "the dead router's link is left out", || !offers_the_fast_link(&lab));
        assert_eq!(lab.command(&["status"]).succeeds().matches("(SIGKILL)").count(), 2);
        std::fs::remove_dir_all(lab.node(replica, "data_dir")).unwrap();
        lab.start(router);
        lab.start(replica);
        eventually(15, "the link is back", || offers_the_fast_link(&lab));
        eventually(5, "the replica has caught up", || {
            lab.metric(replica, "tessa_store_ready") == 1.0
        });
    });
    assert_none_later_than_1_s(&report);

    let report = lab.play_while(LOAD, || {
        sleep(Duration::from_millis(500));
        lab.signal(router, Signal::SIGSTOP);
        eventually(5, "the frozen router's link is left out", || !offers_the_fast_link(&lab));
        lab.signal(router, Signal::SIGCONT);
    });
    assert_none_later_than_1_s(&report);
}

#[test]
fn a_run_does_not_blame_the_network_for_faults_played_beside_it() {
    let lab = Lab::up(SMALL);
    let report = lab.play_while(LOAD, || {
        lab.fault(r#"{do: lie, nodes: ["*/control-2"], for_s: 2}"#);
        lab.fault(r#"{do: pause, nodes: ["1-*/control-3"], for_s: 3}"#);
        lab.fault("{do: rollover, isd: 2, grace_s: 0, new_keys: true}");
    });
    assert_all_delivered(&report);
    for promise in ["only_valid_segments", "busy_when_overloaded", "saved_segments_stay"] {
        assert!(report["promises"][promise]["checked"].as_u64() > Some(0), "{promise}");
    }
}

#[test]
fn a_run_asks_for_a_link_that_was_cut_beside_it() {
    let lab = Lab::up(SMALL);
    let load = "duration_s: 10\nload: {messages_per_s: 100, peers_per_endpoint: 4}";
    let report = lab.play_while(load, || lab.fault(r#"{do: cut, link: "1-ff00:0:110#1"}"#));
    assert!(report["promises"]["revoked_excluded_5s"]["checked"].as_u64() > Some(0));
}

/// Runs `test` with a network, and so a firewall and routes, of its own. What it starts shares them.
pub fn in_own_network(test: fn()) {
    let thread = thread::Builder::new().name(thread::current().name().unwrap_or("").into());
    let running = thread.spawn(move || {
        if unshare(CloneFlags::CLONE_NEWNET).is_err() {
            return skipped("a network namespace needs root");
        }
        if !works("ip", "link set lo up") || !works("nft", "add table inet cut") {
            return skipped("it needs the programs ip and nft");
        }
        test();
    });
    running.unwrap().join().unwrap();
}

pub fn works(program: &str, args: &str) -> bool {
    Command::new(program).args(args.split(' ')).output().is_ok_and(|done| done.status.success())
}

#[test]
fn a_router_starts_while_one_of_its_links_has_no_route() {
    in_own_network(|| {
        let (lab, router) = (Lab::up(SMALL), "1-ff00:0:110/router-A");
        let far: SocketAddr = lab.manifest["links"][0]["b_addr"].as_str().unwrap().parse().unwrap();
        let route = format!("unreachable {} table local", far.ip());
        lab.signal(router, Signal::SIGKILL);
        eventually(5, "its link is left out", || !offers_the_fast_link(&lab));
        assert!(works("ip", &format!("route add {route}")));
        lab.start(router);
        eventually(5, "the router runs", || lab.page(router, "/status").is_some());
        assert!(works("ip", &format!("route del {route}")));
        eventually(15, "the link is back", || offers_the_fast_link(&lab));
    });
}

#[test]
fn a_link_cut_by_nftables_is_left_and_taken_up_again() {
    in_own_network(|| {
        let nft = |command: String| Command::new("nft").arg(command).succeeds();
        nft("add chain inet cut in { type filter hook input priority 0; }".into());

        let lab = Lab::up(SMALL);
        let report = lab.play_while(LOAD, || {
            sleep(Duration::from_secs(1));
            assert!(offers_the_fast_link(&lab));
            for end in ["a_addr", "b_addr"] {
                let addr: SocketAddr =
                    lab.manifest["links"][0][end].as_str().unwrap().parse().unwrap();
                nft(format!(
                    "add rule inet cut in ip daddr {} udp dport {} drop",
                    addr.ip(),
                    addr.port()
                ));
            }
            eventually(5, "the cut link is left out", || !offers_the_fast_link(&lab));
            nft("flush chain inet cut in".into());
            eventually(15, "the link is back", || offers_the_fast_link(&lab));
        });
        assert_none_later_than_1_s(&report);
        assert!(report["messages"]["resent"].as_u64() > Some(0), "the cut hit nothing");
    });
}
