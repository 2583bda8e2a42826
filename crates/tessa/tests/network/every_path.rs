//! Between all pairs, `tessa paths` agrees with the checker's enumeration, and each path works.

use std::collections::BTreeSet;
use std::net::{SocketAddr, UdpSocket};
use std::path::{Path, PathBuf};
use std::time::Duration;

use serde_json::Value;
use tessa_check::{Exit, Policy, Towards, World};
use tessa_config::Member;
use tessa_lab::traffic;
use tessa_lab::{Scenario, Topology};
use tessa_wire::{Header, IsdAs, Packet, PathType, RawPath, ScionAddr, Scmp};

use crate::harness::{Lab, Run, eventually, exits, folder_from, tessa};

const CAP: usize = 50;
const THREADS: usize = 4;

/// Shortcuts; peering between leaves, above both ends, from a core to a leaf and across domains;
/// parallel links; and a way between the cores of domain 1 that leads through domain 2.
const TANGLE: &str = r#"
ASes:
  1-10: {core: true, replicas: 1}
  1-11: {core: true, replicas: 1}
  1-20: {replicas: 1, mtu: 1400}
  1-30: {replicas: 1}
  1-31: {replicas: 1, dispatched_ports: "20000-65535"}
  2-10: {core: true, replicas: 1}
  2-20: {replicas: 1}
  2-30: {replicas: 1}
links:
  - {a: 1-10-A, b: 1-11-A, linkAtoB: CORE, latency_ms: 9}
  - {a: 1-10-B, b: 2-10-A, linkAtoB: CORE}
  - {a: 1-11-B, b: 2-10-B, linkAtoB: CORE, mtu: 1280}
  - {a: 1-10-A, b: 1-20-A, linkAtoB: CHILD}
  - {a: 1-11-A, b: 1-20-B, linkAtoB: CHILD}
  - {a: 1-20-A, b: 1-30, linkAtoB: CHILD}
  - {a: 1-20-B, b: 1-30, linkAtoB: CHILD}
  - {a: 1-20-B, b: 1-31-A, linkAtoB: CHILD}
  - {a: 2-10-A, b: 2-20-A, linkAtoB: CHILD}
  - {a: 2-20-B, b: 2-30-A, linkAtoB: CHILD}
  - {a: 1-30, b: 1-31-A, linkAtoB: PEER}
  - {a: 1-20-A, b: 2-20-B, linkAtoB: PEER}
  - {a: 1-31-B, b: 2-30-A, linkAtoB: PEER}
  - {a: 1-11-B, b: 2-30-B, linkAtoB: PEER}
"#;

/// A chain with a fork at its foot, and peering from core to leaf, across domains and above both
/// ends. The shortest way between the two cores of domain 1 leads through domain 2.
const CHAIN: &str = r#"
ASes:
  "1-1": {core: true, replicas: 1}
  "1-2": {core: true, replicas: 1}
  "1-3": {replicas: 1}
  "1-4": {replicas: 1}
  "1-5": {replicas: 1}
  "1-6": {replicas: 1}
  "2-1": {core: true, replicas: 1}
  "2-2": {replicas: 1}
links:
  - {a: "1-1-A#1", b: "1-2-A#1", linkAtoB: CORE, latency_ms: 9}
  - {a: "1-1-A#2", b: "2-1-A#1", linkAtoB: CORE}
  - {a: "1-2-A#2", b: "2-1-A#2", linkAtoB: CORE}
  - {a: "1-1-A#3", b: "1-3-A#1", linkAtoB: CHILD}
  - {a: "1-3-A#2", b: "1-4-A#1", linkAtoB: CHILD}
  - {a: "1-4-A#2", b: "1-5-A#1", linkAtoB: CHILD}
  - {a: "1-4-B#3", b: "1-6-A#1", linkAtoB: CHILD}
  - {a: "2-1-A#3", b: "2-2-A#1", linkAtoB: CHILD}
  - {a: "1-2-A#3", b: "1-5-A#2", linkAtoB: PEER}
  - {a: "1-3-A#3", b: "2-2-A#2", linkAtoB: PEER}
  - {a: "1-3-A#4", b: "2-1-A#4", linkAtoB: PEER}
"#;

#[test]
fn in_a_tangle_and_a_cut_shortcut_is_left_out_near_and_far() {
    let lab = check_all_pairs(TANGLE);
    // The shortcut from 1-31 to 1-30 turns at 1-20, and 2-10 has no part in it.
    assert!(uses(&lab, "1-31", "1-30", "1-20#3") && uses(&lab, "2-10", "1-30", "1-20#3"));
    lab.fault("{do: cut, link: '1-20#3'}");
    eventually(5, "the cut link is left out", || {
        !uses(&lab, "1-31", "1-30", "1-20#3") && !uses(&lab, "2-10", "1-30", "1-20#3")
    });
    assert!(uses(&lab, "1-31", "1-30", "1-20#4") && uses(&lab, "2-10", "1-30", "1-20#4"));
}

#[test]
fn in_a_chain_and_a_cut_peering_or_core_link_leaves_every_cache() {
    let lab = check_all_pairs(CHAIN);
    let cases = [("1-6", "2-2", "1-3#3"), ("1-6", "2-1", "1-1#2"), ("2-2", "1-6", "1-1#3")];
    assert!(cases.iter().all(|(from, to, end)| uses(&lab, from, to, end)));
    for (from, to, end) in [cases[0], cases[1]] {
        lab.fault(&format!("{{do: cut, link: '{end}'}}"));
        eventually(5, "the cut link is left out", || !uses(&lab, from, to, end));
        assert!(!lab.paths(from, to).is_empty());
    }
}

#[test]
fn in_scions_default_topology() {
    let Some(samples) = folder_from("TESSA_SCION_SAMPLES") else { return };
    check_all_pairs(&std::fs::read_to_string(samples.join("topologies/default.topo")).unwrap());
}

/// Whether one of the paths between two networks leaves by the link's `end`.
fn uses(lab: &Lab, from: &str, to: &str, end: &str) -> bool {
    lab.paths(from, to).iter().any(|path| exits(path).iter().any(|exit| exit == end))
}

/// Returns the lab, with every cache warm.
fn check_all_pairs(text: &str) -> Lab {
    let lab = Lab::up(text);
    let topology = Topology::parse("the topology", text).unwrap();
    let names: Vec<IsdAs> = topology.networks.iter().map(|network| network.isd_as).collect();
    let world = World::new(&traffic::setup(&Scenario::idle(topology))).unwrap();
    let folders: Vec<PathBuf> = names.iter().map(|name| lab.net(&name.to_string())).collect();
    let check_pairs_to = |to: usize| {
        let (dst, anything) = (names[to], Policy::default());
        let towards = Towards::new(&world.graph, &anything, &[], to);
        let receiver = host_socket(&folders[to]);
        for (from, src) in names.iter().enumerate().filter(|(from, _)| *from != to) {
            let possible: BTreeSet<_> =
                towards.paths(from, usize::MAX).iter().map(|path| expected(path)).collect();
            let json = tessa(&["paths", &dst.to_string(), "--json", "--net"])
                .arg(&folders[from])
                .succeeds();
            let json: Value = serde_json::from_str(&json).unwrap();
            let paths = json["paths"].as_array().unwrap();
            let listed: BTreeSet<_> = paths.iter().map(listed).collect();

            assert_eq!(listed.len(), paths.len(), "{src} to {dst}: a path is listed twice");
            assert!(
                listed.is_subset(&possible),
                "{src} to {dst}: {:?}",
                listed.difference(&possible)
            );
            let missing = possible.difference(&listed);
            assert_eq!(listed.len(), possible.len().min(CAP), "{src} to {dst} lacks {missing:?}");
            let sender = host_socket(&folders[from]);
            for path in paths {
                there_and_back(path, (*src, &sender), (dst, &receiver));
            }
        }
    };
    std::thread::scope(|scope| {
        for first in 0..THREADS {
            let own = (first..names.len()).step_by(THREADS);
            scope.spawn(|| own.for_each(&check_pairs_to));
        }
    });
    lab
}

fn expected(path: &[Exit]) -> String {
    let link =
        |exit: &Exit| format!("{}#{}>{}#{} ", exit.from.0, exit.from.1, exit.to.0, exit.to.1);
    path.iter().map(link).collect()
}

fn listed(path: &Value) -> String {
    let end =
        |hop: &Value, side: &str| format!("{}#{}", hop["isd_as"].as_str().unwrap(), hop[side]);
    let hops = path["hops"].as_array().unwrap().windows(2);
    hops.map(|pair| format!("{}>{} ", end(&pair[0], "egress"), end(&pair[1], "ingress"))).collect()
}

pub fn host_socket(netdir: &Path) -> UdpSocket {
    let member = Member::load(netdir).unwrap();
    let socket = UdpSocket::bind((member.topology.replicas[0].addr.ip(), 0)).unwrap();
    socket.set_read_timeout(Some(Duration::from_secs(5))).unwrap();
    socket
}

/// Sends one plain SCION packet on the path, and one back on its reverse.
fn there_and_back(path: &Value, src: (IsdAs, &UdpSocket), dst: (IsdAs, &UdpSocket)) {
    let label = listed(path);
    let pass = |raw: &RawPath, next_hop, from: (IsdAs, &UdpSocket), to: (IsdAs, &UdpSocket)| {
        let [src, dst] =
            [from, to].map(|(name, socket)| ScionAddr::new(name, socket.local_addr().unwrap()));
        let mut bytes = Vec::new();
        Header::new(src, dst, raw).write_udp(&mut bytes, label.as_bytes());
        from.1.send_to::<SocketAddr>(&bytes, next_hop).unwrap();
        let mut buffer = [0; 2048];
        loop {
            let (length, router) =
                to.1.recv_from(&mut buffer)
                    .unwrap_or_else(|error| panic!("lost from {src} on {label}: {error}"));
            let packet = Packet::parse(&buffer[..length]).unwrap();
            match packet.scmp() {
                // About an earlier packet, on a link whose far end was slow. This one must still come.
                Ok(Scmp::Error { error, .. }) if error.may_be_warning() => continue,
                Ok(other) => panic!("{other:?} on {label}"),
                Err(_) => assert_eq!(packet.udp().unwrap().payload, label.as_bytes()),
            }
            return (packet.reply_path().unwrap(), router);
        }
    };
    let raw = hex::decode(path["raw"].as_str().unwrap()).unwrap();
    let raw = RawPath::from_bytes(PathType::Scion, &raw).unwrap();
    let (back, router) = pass(&raw, path["next_hop"].as_str().unwrap().parse().unwrap(), src, dst);
    pass(&back, router, dst, src);
}
