//! A member's folder as operators write it.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::time::Duration;

use tessa_config::{Member, NetDir, Secret};
use tessa_wire::LinkTo;

const TOPOLOGY: &str = r#"{
  "isd_as": "1-ff00:0:111", "mtu": 1472, "attributes": [], "dispatched_ports": "31000-32767",
  "control_service": {"control-1": {"addr": "127.0.0.2:31000"}},
  "discovery_service": {"control-1": {"addr": "127.0.0.2:31000"}},
  "border_routers": {"router-A": {"internal_addr": "127.0.0.3:31002", "interfaces": {"41": {
    "underlay": {"provider": "udpip", "local": ":50000", "remote": "127.0.0.5:50000"},
    "isd_as": "1-ff00:0:110", "link_to": "PARENT", "mtu": 1280,
    "bfd": {"desired_min_tx_interval": "10ms"}}}}}
}"#;

fn load(topology: &str, settings: &str) -> Result<Member, String> {
    let dir = tempfile::tempdir().unwrap();
    fs::write(dir.path().join("topology.json"), topology).unwrap();
    fs::write(dir.path().join("tessa.json"), settings).unwrap();
    Member::load(dir.path()).map_err(|error| error.to_string())
}

#[test]
fn a_stock_topology_loads_and_survives_saving() {
    let mut member = load(TOPOLOGY, r#"{"latency_ms": {"41": 2.5}}"#).unwrap();
    let interface = member.topology.interface(41).unwrap();
    assert_eq!(interface.link_to, LinkTo::Parent);
    assert_eq!(interface.local.to_string(), "0.0.0.0:50000");
    assert_eq!(interface.bfd.desired_min_tx_interval, Some(Duration::from_millis(10)));
    assert_eq!(member.settings.latency(41), Duration::from_micros(2_500));

    let dir = tempfile::tempdir().unwrap();
    member.dir = NetDir::new(dir.path());
    member.save().unwrap();
    assert_eq!(Member::load(dir.path()).unwrap(), member);
}

#[test]
fn retired_keys_are_skipped() {
    let old = TOPOLOGY
        .replace(r#""interfaces""#, r#""ctrl_addr": "127.0.0.3:31001", "interfaces""#)
        .replace(r#""mtu": 1280"#, r#""mtu": 1280, "bandwidth": 1000"#);
    assert_eq!(load(&old, "{}").unwrap().topology, load(TOPOLOGY, "{}").unwrap().topology);
}

#[test]
fn a_zone_may_name_an_interface_of_this_machine_or_of_another() {
    for (zone, index) in [("lo", "%1"), ("7", "%7"), ("elsewhere0", "")] {
        let text = TOPOLOGY
            .replace("\":50000", &format!("\"[fe80::1%{zone}]:50000"))
            .replace("127.0.0.5", &format!("[fe80::2%{zone}]"));
        let topology = load(&text, "{}").unwrap().topology;
        let link = topology.interface(41).unwrap();
        assert_eq!(link.local.to_string(), format!("[fe80::1{index}]:50000"));
        assert_eq!(link.remote.to_string(), format!("[fe80::2{index}]:50000"));
    }
}

#[test]
fn a_file_saved_on_windows_reads_the_same() {
    let windows = format!("\u{feff}{}", TOPOLOGY.replace('\n', "\r\n"));
    assert_eq!(load(&windows, "{}").unwrap().topology, load(TOPOLOGY, "{}").unwrap().topology);
}

#[test]
fn mistakes_are_named() {
    for (from, to, expected) in [
        ("\"link_to\"", "\"linkto\"", "line 7"),
        ("PARENT", "core", "interface 41 is a core link"),
        ("PARENT", "peer", "needs remote_interface_id"),
        ("31000-32767", "9-1", "not a port range"),
        ("1280", "128", "an mtu of 128"),
        ("}}}}}", r#"}}, "41": {}}}}"#, r#""41" is listed a second time at line 8"#),
        ("}}}}}", r#"}}}}, "router-A": {}}"#, r#""router-A" is listed a second time"#),
        (r#"31000"}}"#, r#"31000"}, "control-1": {}}"#, r#""control-1" is listed a second time"#),
    ] {
        let error = load(&TOPOLOGY.replace(from, to), "{}").unwrap_err();
        assert!(error.contains("topology.json") && error.contains(expected), "{error}");
    }
    for (settings, expected) in [
        (r#"{"version": 2}"#, "has version 2"),
        (r#"{"drained": [7]}"#, "interface 7"),
        (r#"{"bandwidth_mbit": {"7": 100}}"#, "bandwidth_mbit names interface 7"),
        (r#"{"bandwidth_mbit": {"41": 0}}"#, "bandwidth_mbit of interface 41 must be from 0.001"),
        (r#"{"queue_ms": {"41": 20}}"#, "queue_ms of interface 41 needs its bandwidth_mbit"),
        (r#"{"nodes": {"router-B": {}}}"#, "router-B"),
        (r#"{"bundle": false}"#, "unknown field `bundle`"),
        (r#"{"latency_ms": {"41": 1, "41": 2}}"#, r#""41" is listed a second time"#),
        (r#"{"nodes": {"router-A": {}, "router-A": {}}}"#, r#""router-A" is listed a second"#),
    ] {
        let error = load(TOPOLOGY, settings).unwrap_err();
        assert!(error.contains("tessa.json") && error.contains(expected), "{error}");
    }
}

#[test]
fn keys_are_private_and_read_back() {
    let temp = tempfile::tempdir().unwrap();
    let dir = NetDir::new(temp.path());
    let key = Secret::generate();
    key.write(&dir.master0_path()).unwrap();
    assert_eq!(fs::metadata(dir.master0_path()).unwrap().permissions().mode() & 0o777, 0o600);
    assert_eq!(dir.master0().unwrap(), key);
    assert_eq!(dir.master1().unwrap(), None);
}
