//! `.topo` files. One that is accepted must print as one that is accepted.
#![no_main]

use tessa_lab::Topology;

const SEED: &str = "defaults: {mtu: 1400}
ASes:
  1-ff00:0:1: {core: true, voting: true, issuing: true, authoritative: true, replicas: 1}
  1-2: {cert_issuer: 1-ff00:0:1, endpoints: 3, underlay: UDP/IPv6}
links:
  - {a: 1-ff00:0:1-A#1, b: 1-2, linkAtoB: CHILD, mtu: 1280, latency_ms: 1.5}
";

libfuzzer_sys::fuzz_target!(init: tessa_fuzz::seed("topology", [SEED]), |text: &str| {
    if let Ok(topology) = Topology::parse("fuzz.topo", text) {
        let again = Topology::parse("again.topo", &topology.to_string()).unwrap();
        assert_eq!(again.links.len(), topology.links.len());
    }
});
