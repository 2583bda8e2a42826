//! Stock SCION's ping, traceroute and router in a Tessa network.

use std::path::Path;
use std::process::Command;
use std::thread::sleep;
use std::time::Duration;

use nix::sys::signal::Signal;
use tessa_config::Member;

use crate::harness::{
    ALICE, BOB, Background, Lab, Run, SMALL, assert_all_delivered, eventually, folder_from,
};

#[test]
fn stock_ping_and_traceroute_are_answered() {
    let Some(binaries) = folder_from("TESSA_SCION_BIN") else { return };
    let lab = Lab::up(SMALL);
    let router = Member::load(lab.net(BOB)).unwrap().topology.routers[0].internal_addr;
    // Stock tools fetch no TRC of a domain that they do not know.
    let trc = "certs/ISD2-B1-S1.trc";
    std::fs::copy(lab.net(BOB).join(trc), lab.net(ALICE).join(trc)).unwrap();
    let scion = |args: &[&str]| {
        let mut command = Command::new(binaries.join("scion"));
        command
            .args(args)
            .arg(format!("{BOB},{}", router.ip()))
            .arg("--config-dir")
            .arg(lab.net(ALICE));
        command.args(["--sequence", "0 1-ff00:0:110 2-ff00:0:210 0"]).succeeds()
    };
    let ping = scion(&["ping", "-c", "3", "--interval", "50ms"]);
    assert!(ping.contains("3 packets transmitted, 3 received"), "{ping}");
    let trace = scion(&["traceroute"]);
    assert_eq!(trace.matches("IfID=").count(), 6, "{trace}");
    assert!(!trace.contains('*'), "{trace}");
}

/// Starts the stock router as a network's `router-A`.
pub fn stock_router(lab: &Lab, binaries: &Path, network: &str) -> Background {
    let dir = lab.net(network);
    let config = format!(
        "[general]\nid = \"router-A\"\nconfig_dir = {dir:?}\n[log.console]\nlevel = \"error\"\n"
    );
    if !dir.join("keys/master1.key").exists() {
        std::fs::copy(dir.join("keys/master0.key"), dir.join("keys/master1.key")).unwrap();
    }
    Command::new(binaries.join("router"))
        .arg("--config")
        .arg(lab.file(&format!("router-{network}.toml"), config))
        .background()
}

#[test]
fn the_stock_router_replaces_ours_in_the_middle_of_a_path() {
    let Some(binaries) = folder_from("TESSA_SCION_BIN") else { return };
    let (network, ours) = ("1-ff00:0:110", "1-ff00:0:110/router-A");
    let (sibling, neighbour) = ("1-ff00:0:110/router-B", "2-ff00:0:210/router-A");
    let lab = Lab::up(SMALL);
    let is_up = |router, link: &str| {
        lab.metric(router, &format!("tessa_link_up{{link=\"{link}\"}}")) == 1.0
    };

    lab.signal(ours, Signal::SIGKILL);
    eventually(5, "ours is missed", || !is_up(neighbour, "1") && !is_up(sibling, "router-A"));
    let _stock = stock_router(&lab, &binaries, network);
    eventually(10, "BFD comes up", || is_up(neighbour, "1") && is_up(sibling, "router-A"));
    eventually(20, "its link is in use again", || {
        lab.at(ALICE, &["traceroute", BOB]).output().is_ok_and(|output| {
            output.status.success()
                && String::from_utf8_lossy(&output.stdout).contains("1-ff00:0:110#1 ")
        })
    });

    let before = lab.metric(neighbour, "tessa_link_packets_in_total{link=\"1\"}");
    let report = lab.play(&format!(
        "duration_s: 5
events: [{{at_s: 2, do: cut, link: \"1-ff00:0:110#1\"}}]
load:
  messages_per_s: 0
  flows: [{{from: {ALICE}, to: {BOB}, messages_per_s: 200}}, {{from: {BOB}, to: {ALICE}, messages_per_s: 200}}]"
    ));
    assert_all_delivered(&report);
    assert!(lab.metric(neighbour, "tessa_link_packets_in_total{link=\"1\"}") > before + 400.0);
    assert_eq!(report["events"][0]["endpoints_hit"], 2, "{report:#}");
}

#[test]
fn a_link_to_the_stock_router_returns_however_long_ours_takes_to_restart() {
    let Some(binaries) = folder_from("TESSA_SCION_BIN") else { return };
    let (lab, ours) = (Lab::up(SMALL), "2-ff00:0:210/router-A");
    let is_up = || lab.metric(ours, "tessa_link_up{link=\"1\"}") == 1.0;
    lab.signal("1-ff00:0:110/router-A", Signal::SIGKILL);
    eventually(5, "the other end is missed", || !is_up());
    let _stock = stock_router(&lab, &binaries, "1-ff00:0:110");
    eventually(10, "BFD comes up", is_up);
    for pause_ms in [0, 300, 1000, 4000] {
        lab.signal(ours, Signal::SIGKILL);
        eventually(5, "ours has gone", || lab.page(ours, "/health").is_none());
        sleep(Duration::from_millis(pause_ms));
        lab.start(ours);
        eventually(10, &format!("BFD comes up after a pause of {pause_ms} ms"), is_up);
        sleep(Duration::from_secs(3));
        assert!(is_up(), "it did not stay up after a pause of {pause_ms} ms");
    }
}
