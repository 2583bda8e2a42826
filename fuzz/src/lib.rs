//! What the targets share: a small network, and a way to write first inputs.

use std::fs;
use std::path::Path;

use tessa_clock::{Mono, Now};
use tessa_path::testing::{Link, Net};
use tessa_wire::notice::WANTS_NOTICES;
use tessa_wire::scmp::{Probe, ScmpError};
use tessa_wire::*;

pub const CORE: IsdAs = IsdAs::new(1, 1);
pub const MIDDLE: IsdAs = IsdAs::new(1, 2);
pub const LEAF: IsdAs = IsdAs::new(1, 3);
pub const NOW: Now = Now { mono: Mono(0), wall: Net::START };

/// A chain of three, and a peer of the one in the middle.
pub fn net() -> Net {
    let peer = IsdAs::new(1, 4);
    Net::new(&[
        Link::child(CORE, MIDDLE).latency_ms(3),
        Link::child(MIDDLE, LEAF),
        Link::child(CORE, peer),
        Link::peer(MIDDLE, peer),
    ])
}

/// Puts well-formed inputs into a target's corpus, for the fuzzer to start from.
pub fn seed<T: AsRef<[u8]>>(target: &str, inputs: impl IntoIterator<Item = T>) {
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("corpus").join(target);
    fs::create_dir_all(&folder).unwrap();
    for (number, input) in inputs.into_iter().enumerate() {
        fs::write(folder.join(format!("seed-{number}")), input).unwrap();
    }
}

/// Every kind of packet between two hosts over `path`.
pub fn packets(from: IsdAs, to: IsdAs, path: &RawPath) -> Vec<Vec<u8>> {
    let host = |isd_as| ScionAddr::new(isd_as, ([10, 0, 0, 9], 31_000).into());
    let (header, probe) = (Header::new(host(from), host(to), path), Probe { id: 1, sequence: 2 });
    let mut packets = vec![Vec::new(); 7];
    header.write_udp(&mut packets[0], b"payload");
    let quote = packets[0].clone();
    let error = ScmpError::InterfaceDown { isd_as: to, interface: 1 };
    header.write_scmp(&mut packets[1], &Scmp::Error { error, quote: &quote });
    header.write_scmp(&mut packets[2], &Scmp::EchoRequest(probe, b"data"));
    header.write_scmp(&mut packets[3], &Scmp::TracerouteRequest(probe));
    let keepalive = [0x20, 0x40, 3, 24, 0, 0, 0, 1, 0, 0, 0, 0, 0, 0, 9, 0, 0, 0, 9, 0, 0, 0, 0, 0];
    header.write(&mut packets[4], protocol::BFD, |out| out.extend(keepalive));
    Header { traffic_class: WANTS_NOTICES, ..header }.write_udp(&mut packets[5], b"-session:0001");
    let notice = [&[0x2f][..], &[0; 90]].concat();
    Header { src: ScionAddr { port: 0, ..header.src }, ..header }
        .write_udp(&mut packets[6], &notice);
    packets
}

/// A path of two segments whose hops nobody made.
pub fn any_path() -> RawPath {
    let hops = [HopField::new(63, 0, 1, [1; 6]), HopField::new(63, 1, 0, [2; 6])];
    RawPath::scion(&[(InfoField::default(), hops); 2]).unwrap()
}

/// A member's `topology.json`: two routers, with a link of each kind that a non-core can have.
pub const TOPOLOGY_JSON: &str = r#"{
  "isd_as": "1-2", "mtu": 1472, "dispatched_ports": "31000-32767", "attributes": [],
  "control_service": {"control-1": {"addr": "10.0.0.3:1"}},
  "border_routers": {
    "router-A": {"internal_addr": "10.0.0.1:1", "interfaces": {
      "1": {"underlay": {"local": "10.1.0.1:1", "remote": "10.1.0.2:1"},
            "isd_as": "1-1", "link_to": "parent", "mtu": 1472},
      "2": {"underlay": {"local": "10.2.0.1:1", "remote": "10.2.0.2:1"},
            "isd_as": "1-3", "link_to": "child", "mtu": 1280,
            "bfd": {"detect_mult": 3, "desired_min_tx_interval": "200ms"}},
      "3": {"underlay": {"local": "10.3.0.1:1", "remote": "10.3.0.2:1"},
            "isd_as": "1-4", "link_to": "peer", "mtu": 1472, "remote_interface_id": 2}}},
    "router-B": {"internal_addr": "10.0.0.2:1", "interfaces": {
      "4": {"underlay": {"local": "10.4.0.1:1", "remote": "10.4.0.2:1"},
            "isd_as": "1-5", "link_to": "child", "mtu": 1472}}}}}"#;
