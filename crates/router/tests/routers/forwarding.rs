//! Packets that get through.

use tessa_wire::scmp::Probe;
use tessa_wire::*;

use crate::*;

#[test]
fn every_shape_of_path_carries_a_packet_and_its_reply() {
    for routers in BOTH {
        let mut net = Net::new(routers);
        for (name, from, to, path) in shapes() {
            let payload = vec![7; 8000];
            net.send(
                from,
                path.first_egress().unwrap(),
                &udp(host(from), host(to), &path, &payload),
            );
            let (at, bytes) = net.take();
            let packet = Packet::parse(&bytes[..]).unwrap();
            assert_eq!(Some(at), host(to).socket_addr(), "{name}");
            assert_eq!(packet.udp(), Ok(Udp { src: host(from), dst: host(to), payload: &payload }));
            net.send_over(to, from, &packet.reply_path().unwrap());
            assert_eq!(Some(net.take().0), host(from).socket_addr(), "{name}, back");
        }
        assert_eq!(net.drops(), []);
    }
}

#[test]
fn traceroute_names_every_interface_of_every_shape() {
    for routers in BOTH {
        let mut net = Net::new(routers);
        for (name, from, to, path) in shapes() {
            let mut trail = Vec::new();
            for (sequence, probed) in (0..).zip(path.traceroute_probes()) {
                let (probe, mut request) = (Probe { id: 31_000, sequence }, Vec::new());
                Header::new(host(from), host(to), &probed)
                    .write_scmp(&mut request, &Scmp::TracerouteRequest(probe));
                net.send(from, path.first_egress().unwrap(), &request);
                match Packet::parse(&net.take().1[..]).unwrap().scmp() {
                    Ok(Scmp::TracerouteReply(echoed, isd_as, interface)) if echoed == probe => {
                        trail.push((isd_as.asn() as u16, interface));
                    }
                    other => panic!("{name}: {other:?}"),
                }
            }
            let mut at = from;
            for link in trail.chunks(2) {
                let next = link[0].1;
                assert_eq!(link, [(at, next), (next, at)], "{name}");
                at = next;
            }
            assert_eq!(at, to, "{name}");
        }
    }
}

#[test]
fn one_hop_packets_reach_the_chosen_replica_and_can_be_answered() {
    for routers in BOTH {
        let mut net = Net::new(routers);
        for (port, replica) in [(1, 1), (3, 3), (5, 2)] {
            let path = RawPath::one_hop(&key(3), 4, START, 9);
            net.send(3, 4, &udp(host(3), ScionAddr::control(isd_as(4), port), &path, b"beacon"));
            let (at, bytes) = net.take();
            assert_eq!(at, addr(4, 50, replica));
            net.send_over(4, 3, &Packet::parse(&bytes[..]).unwrap().reply_path().unwrap());
            assert_eq!(Some(net.take().0), host(3).socket_addr());
        }
    }
}

#[test]
fn ports_outside_the_dispatched_range_and_pings_go_to_the_end_host_port() {
    let (mut net, path) = (Net::new(Routers::One), long_path());
    net.send(5, 3, &udp(host(5), ScionAddr { port: 80, ..host(7) }, &path, b""));
    assert_eq!(net.take().0, addr(7, 200, END_HOST_PORT));

    let probe = Probe { id: 31_000, sequence: 1 };
    let mut ping = |to| {
        let mut request = Vec::new();
        Header::new(host(5), to, &path).write_scmp(&mut request, &Scmp::EchoRequest(probe, b"hi"));
        net.send(5, 3, &request);
        net.take()
    };
    assert_eq!(ping(host(7)).0, addr(7, 200, END_HOST_PORT));
    for router in [ScionAddr::control(isd_as(7), 0), ScionAddr::new(isd_as(7), addr(7, 1, 0))] {
        assert_eq!(
            Packet::parse(&ping(router).1[..]).unwrap().scmp(),
            Ok(Scmp::EchoReply(probe, b"hi"))
        );
    }
}

#[test]
fn hops_made_with_the_second_key_pass() {
    let mut net = Net::new(Routers::One);
    net.send_over(5, 1, &path(&[segment_with(&[1, 3, 5], START, old_key).up(0)]));
    assert_eq!(Some(net.take().0), host(1).socket_addr());
}

#[test]
fn only_replicas_may_mark_control_traffic() {
    let (mut net, path) = (Net::new(Routers::One), long_path());
    let mut packet = Vec::new();
    Header { traffic_class: CONTROL_CLASS, ..Header::new(host(5), host(7), &path) }
        .write_udp(&mut packet, b"");
    for (sender, class) in [(addr(5, 50, 1), CONTROL_CLASS), (addr(5, 200, 31_000), 0)] {
        net.send_from(sender, 5, 3, &packet);
        assert_eq!(Packet::parse(net.take().1).unwrap().traffic_class(), class);
    }
}

#[test]
fn control_traffic_from_a_neighbour_keeps_its_class_only_within_a_share() {
    let (mut net, path) = (Net::new(Routers::One), long_path());
    let mut packet = Vec::new();
    Header { traffic_class: CONTROL_CLASS, ..Header::new(host(5), host(7), &path) }
        .write_udp(&mut packet, &[0; 8000]);
    let still_marked = |net: &mut Net| {
        net.send_from(addr(5, 50, 1), 5, 3, &packet);
        Packet::parse(net.take().1).unwrap().traffic_class() == CONTROL_CLASS
    };
    net.wait(1000);
    let marked = (0..1000).filter(|_| still_marked(&mut net)).count();
    assert!((200..=250).contains(&marked), "{marked} of 8 MB");
    net.wait(10);
    assert!(still_marked(&mut net));
}

#[test]
fn control_traffic_is_held_to_the_mtu_too() {
    let (mut net, path) = (Net::new(Routers::One), long_path());
    let mut packet = Vec::new();
    Header { traffic_class: CONTROL_CLASS, ..Header::new(host(5), host(7), &path) }
        .write_udp(&mut packet, &[0; MTU as usize]);
    net.send_from(addr(5, 50, 1), 5, 3, &packet);
    assert_eq!(error_in(&net.take().1), Some((5, ScmpError::PacketTooBig { mtu: MTU })));
}
