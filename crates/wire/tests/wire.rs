//! SCION's sample packets, and properties of every parser in this crate.

use std::net::{IpAddr, SocketAddr};

use proptest::collection::vec;
use proptest::prelude::*;
use tessa_wire::scmp::{Probe, Problem, ScmpError};
use tessa_wire::status::{InterfaceState, Status, StatusKey, is_status};
use tessa_wire::*;

/// Writes a packet again from what the parsers make of it.
fn rewrite(bytes: &[u8]) -> Result<Vec<u8>, Malformed> {
    let packet = Packet::parse(bytes)?;
    let ((src, dst), path) = (packet.addresses()?, packet.path()?);
    let (traffic_class, flow_id) = (packet.traffic_class(), packet.flow_id());
    let header = Header { src, dst, path: &path, traffic_class, flow_id };
    let mut out = Vec::new();
    match packet.next_header() {
        protocol::UDP => {
            let Udp { src, dst, payload } = packet.udp()?;
            Header { src, dst, ..header }.write_udp(&mut out, payload);
        }
        protocol::SCMP => header.write_scmp(&mut out, &packet.scmp()?),
        protocol::BFD => {
            let control = bfd::Control::parse(packet.payload())?;
            header.write(&mut out, protocol::BFD, |out| control.write(out));
        }
        other => {
            packet.udp()?;
            header.write(&mut out, other, |out| out.extend(packet.payload()));
        }
    }
    Ok(out)
}

#[test]
fn sample_packets_encode_back_to_the_same_bytes() {
    let Some(samples) = std::env::var_os("TESSA_SCION_SAMPLES") else {
        return eprintln!("skipped: TESSA_SCION_SAMPLES is not set");
    };
    let mut count = 0;
    for file in std::fs::read_dir(std::path::Path::new(&samples).join("packets")).unwrap() {
        let file = file.unwrap().path();
        let sample = std::fs::read(&file).unwrap();
        let mut ours = rewrite(&sample).unwrap();
        // The SCMP samples were saved with their checksums left at zero.
        let packet = Packet::parse(&ours[..]).unwrap();
        if packet.next_header() == protocol::SCMP {
            assert!(packet.checksum_is_right());
            let at = ours.len() - packet.payload().len() + 2;
            ours[at..at + 2].fill(0);
        }
        assert_eq!(ours, sample, "{}", file.display());
        count += 1;
    }
    assert_eq!(count, 7);
}

fn address() -> impl Strategy<Value = ScionAddr> {
    let host =
        prop_oneof![any::<IpAddr>().prop_map(Host::Ip), any::<u16>().prop_map(Host::Service)];
    (any::<u64>(), host, any::<u16>()).prop_map(|(isd_as, host, port)| ScionAddr {
        isd_as: IsdAs(isd_as),
        host,
        port,
    })
}

fn path() -> impl Strategy<Value = RawPath> {
    let info = any::<[u8; 8]>().prop_map(InfoField::from_bytes);
    let hops = vec(any::<[u8; 12]>().prop_map(HopField::from_bytes), 1..=21);
    vec((info, hops), 1..=3).prop_map(|segments| RawPath::scion(&segments).unwrap())
}

proptest! {
    #[test]
    fn udp_round_trips(src in address(), dst in address(), path in path(), payload: Vec<u8>) {
        let header = Header::new(src, dst, &path);
        let mut bytes = Vec::new();
        header.write_udp(&mut bytes, &payload);
        prop_assert_eq!(bytes.len(), header.udp_overhead() + payload.len());
        let packet = Packet::parse(&bytes[..]).unwrap();
        prop_assert_eq!(packet.udp(), Ok(Udp { src, dst, payload: &payload }));
        prop_assert_eq!(packet.path(), Ok(path));
        prop_assert!(packet.checksum_is_right() && !is_status(&bytes));
    }

    #[test]
    fn scmp_round_trips(addr in address(), a: u16, b: u16, code: u8, data: Vec<u8>) {
        let (probe, isd_as) = (Probe { id: a, sequence: b }, addr.isd_as);
        let errors = [
            ScmpError::Unreachable { code },
            ScmpError::PacketTooBig { mtu: a },
            ScmpError::ParameterProblem { problem: Problem(code), pointer: a },
            ScmpError::InterfaceDown { isd_as, interface: a },
            ScmpError::ConnectivityDown { isd_as, ingress: a, egress: b },
        ];
        let others = [
            Scmp::EchoRequest(probe, &data),
            Scmp::EchoReply(probe, &data),
            Scmp::TracerouteRequest(probe),
            Scmp::TracerouteReply(probe, isd_as, a),
        ];
        for message in errors.map(|error| Scmp::Error { error, quote: &data }).iter().chain(&others) {
            let mut bytes = Vec::new();
            Header::new(addr, addr, &RawPath::empty()).write_scmp(&mut bytes, message);
            prop_assert_eq!(Packet::parse(&bytes[..]).unwrap().scmp(), Ok(*message));
        }
    }

    #[test]
    fn reversing_mirrors_the_hops(path in path()) {
        let back = path.clone().reversed().unwrap();
        let mut mirrored: Vec<_> = back.fields().unwrap().hops().collect();
        mirrored.reverse();
        mirrored.iter_mut().for_each(|(info, _)| info.cons_dir ^= true);
        prop_assert_eq!(mirrored, path.fields().unwrap().hops().collect::<Vec<_>>());
        prop_assert_eq!(back.reversed(), Ok(path));
    }

    #[test]
    fn what_parses_after_damage_parses_the_same_when_rewritten(
        addr in address(),
        path in path(),
        damage in vec((0..120usize, any::<u8>()), 0..4),
        protocol in prop::sample::select(&[17u8, 200, 201, 202, 203][..]),
        payload: Vec<u8>,
    ) {
        let mut bytes = Vec::new();
        Header::new(addr, addr, &path).write_udp(&mut bytes, &payload);
        bytes[4] = protocol;
        for (at, value) in damage {
            let at = at % bytes.len();
            bytes[at] = value;
        }
        if let Ok(again) = rewrite(&bytes) {
            prop_assert_eq!(rewrite(&again), Ok(again.clone()));
        }
        for len in 0..bytes.len() {
            prop_assert!(Packet::parse(&bytes[..len]).and_then(|p| p.udp()).is_err());
        }
    }

    #[test]
    fn status_round_trips_and_any_change_is_noticed(nonce: u64, ids: Vec<u16>, at: usize) {
        let key = StatusKey::new(b"secret");
        let interfaces = ids.into_iter().map(|id| (id, InterfaceState::Down)).collect();
        for status in [Status::Ask { nonce }, Status::Report { nonce, sequence: 7, interfaces }] {
            let mut bytes = key.seal(&status);
            prop_assert_eq!(key.open(&bytes), Ok(status));
            prop_assert_eq!(StatusKey::new(b"other").open(&bytes), Err(Malformed::Authenticator));
            let at = at % bytes.len();
            bytes[at] ^= 1;
            prop_assert!(key.open(&bytes).is_err());
        }
    }

    #[test]
    fn address_text_round_trips(isd_as: u64, ip: IpAddr, port: u16) {
        let addr = ScionAddr::new(IsdAs(isd_as), SocketAddr::new(ip, port));
        prop_assert_eq!(addr.to_string().parse(), Ok(addr));
    }
}
