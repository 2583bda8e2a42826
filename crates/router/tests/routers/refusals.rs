//! Packets that must not get through.

use proptest::prelude::*;
use tessa_router::DropReason::{self, *};
use tessa_underlay::SocketPair;
use tessa_wire::scmp::{MAX_ERROR_PACKET, Problem};
use tessa_wire::*;

use crate::*;

/// Sends `packet` from `from`'s host. It must be dropped once, in `network`, for `reason`; and
/// the sender must hear of `problem`, or nothing.
#[track_caller]
fn refused(from: u16, packet: &[u8], network: u16, reason: DropReason, problem: Option<Problem>) {
    for routers in BOTH {
        let mut net = Net::new(routers);
        let egress = Packet::parse(packet).and_then(|p| p.path()).map(|p| p.first_egress());
        net.send(from, egress.ok().flatten().unwrap_or(3), packet);
        assert_eq!(net.drops(), [(network, reason)], "{routers:?}");
        let heard = net.received.iter().map(|(_, packet)| match error_in(packet) {
            Some((by, ScmpError::ParameterProblem { problem, .. })) if by == network => problem,
            other => panic!("{other:?}"),
        });
        assert_eq!(heard.collect::<Vec<_>>(), problem.as_slice(), "{routers:?}");
    }
}

fn over(from: u16, to: u16, parts: &[Part]) -> Vec<u8> {
    udp(host(from), host(to), &path(parts), b"pay")
}

#[test]
fn a_bad_mac_ends_at_its_hop_and_the_error_points_at_it() {
    for routers in BOTH {
        for (name, from, to, good) in shapes() {
            let fields = good.fields().unwrap();
            let mut owner = from;
            for (index, (info, mut hop)) in fields.hops().enumerate() {
                let (mut net, mut bad) = (Net::new(routers), good.clone());
                hop.mac[5] ^= 1;
                bad.fields_mut().unwrap().set_hop_at(index, hop);
                net.send_over(from, to, &bad);
                assert_eq!(net.drops(), [(owner, BadMac)], "{name}, hop {index}");
                let pointer = 36 + fields.hop_range(index).start as u16;
                let error = ScmpError::ParameterProblem { problem: Problem::MAC, pointer };
                assert_eq!(error_in(&net.take().1), Some((owner, error)), "{name}, hop {index}");
                let meta = fields.meta();
                if info.peer || meta.segment_of(index) == meta.segment_of(index + 1) {
                    owner = hop.travelled(info.cons_dir).1;
                }
            }
        }
    }
}

#[test]
fn expired_hops_are_refused_also_after_a_switch() {
    let (fresh, old) =
        (segment(&[1, 3, 5]), |networks| segment_with(networks, START - 21_600, key));
    let expired = Some(Problem::EXPIRED);
    refused(5, &over(5, 1, &[old(&[1, 3, 5]).up(0)]), 5, Expired, expired);
    refused(5, &over(5, 6, &[fresh.up(1), old(&[1, 3, 6]).down(1)]), 3, Expired, expired);
    refused(5, &over(5, 2, &[fresh.up(0), old(&[2, 1]).up(0)]), 1, Expired, expired);
    let early = segment_with(&[1, 3, 5], START + 340, key);
    refused(5, &over(5, 1, &[early.up(0)]), 5, FromTheFuture, None);
}

#[test]
fn forbidden_turns_are_refused_though_every_mac_is_valid() {
    let (within, between) = (Some(Problem::PATH), Some(Problem::SEGMENT_CHANGE));
    let down = |networks: &[u16]| segment(networks).down(0);
    refused(1, &over(1, 2, &[down(&[1, 3, 2])]), 3, ForbiddenTurn, within);
    refused(5, &over(5, 6, &[down(&[5, 3, 6])]), 3, ForbiddenTurn, within);
    refused(1, &over(1, 4, &[down(&[1, 3, 4])]), 3, ForbiddenTurn, within);
    refused(4, &over(4, 1, &[down(&[4, 3, 1])]), 3, ForbiddenTurn, within);
    refused(2, &over(2, 3, &[down(&[2, 1, 3])]), 1, ForbiddenTurn, within);
    for (from, to) in [(1, 2), (1, 5), (5, 1), (5, 4), (4, 5)] {
        refused(
            from,
            &over(from, to, &[down(&[from, 3]), down(&[3, to])]),
            3,
            ForbiddenTurn,
            between,
        );
    }
}

#[test]
fn hops_must_name_the_interfaces_that_exist_and_were_used() {
    let mut parts = [segment(&[1, 3, 5]).down(0)];
    parts[0].1[1].ingress = 2;
    refused(1, &over(1, 5, &parts), 3, WrongIngress, Some(Problem::UNKNOWN_INGRESS));
    let mut parts = [segment(&[1, 3, 5]).up(0)];
    parts[0].1[1].egress = 6;
    refused(5, &over(5, 1, &parts), 3, WrongIngress, Some(Problem::UNKNOWN_EGRESS));
    let nowhere = over(1, 9, &[segment(&[1, 3, 9]).down(0)]);
    refused(1, &nowhere, 3, UnknownEgress, Some(Problem::UNKNOWN_EGRESS));

    let mut net = Net::new(Routers::OnePerLink);
    net.send(3, 6, &over(3, 5, &[segment(&[3, 5]).down(0)]));
    assert_eq!(net.drops(), [(3, UnknownEgress)], "a host must use the router of the egress");
}

#[test]
fn the_ends_must_fit_the_path() {
    let up = [segment(&[1, 3, 5]).up(0)];
    let (source, destination) = (Some(Problem::SOURCE), Some(Problem::DESTINATION));
    refused(
        5,
        &udp(ScionAddr { isd_as: isd_as(6), ..host(5) }, host(1), &path(&up), b""),
        5,
        BadSource,
        source,
    );
    refused(5, &over(5, 5, &up), 5, BadDestination, destination);
    refused(5, &over(5, 3, &up), 3, BadDestination, destination);
    refused(5, &over(5, 2, &up), 1, BadDestination, destination);
    let at = |network, text: &str| ScionAddr::new(isd_as(network), text.parse().unwrap());
    refused(
        5,
        &udp(at(5, "[::ffff:10.0.5.200]:31000"), host(1), &path(&up), b""),
        5,
        BadSource,
        source,
    );
    refused(
        5,
        &udp(ScionAddr::control(isd_as(5), 0), host(1), &path(&up), b""),
        5,
        BadSource,
        source,
    );
    for bad in ["0.0.0.0:31000", "224.0.0.1:31000", "127.0.0.1:31000", "[::ffff:10.0.1.9]:31000"] {
        refused(5, &udp(host(5), at(1, bad), &path(&up), b""), 1, BadDestination, destination);
    }

    let mut net = Net::new(Routers::One);
    let mut arriving = path(&up);
    arriving.fields_mut().unwrap().advance().unwrap();
    net.inject(
        3,
        5,
        SocketPair { socket: 4, remote: addr(5, 100, 3) },
        &udp(host(3), host(1), &arriving, b""),
    );
    assert_eq!(net.drops()[0], (3, BadSource), "our own address cannot come from outside");
}

#[test]
fn a_host_cannot_join_a_path_in_the_middle() {
    let mut midway = path(&[segment(&[1, 3, 5]).down(0)]);
    let mut fields = midway.fields_mut().unwrap();
    fields.advance().unwrap();
    fields.set_info(segment(&[1, 3, 5]).down(1).0);
    refused(3, &udp(host(1), host(5), &midway, b""), 3, WrongRouter, None);
}

#[test]
fn malformed_paths_and_lengths_are_refused() {
    let to_5 = segment(&[1, 3, 5]);
    refused(5, &over(5, 6, &[to_5.up(1), segment(&[3]).down(0)]), 5, Malformed, None);
    refused(5, &over(5, 4, &[to_5.peering(1, 4, false)]), 5, Malformed, None);
    let mut wrong_segment = udp(host(5), host(7), &long_path(), b"");
    wrong_segment[36] |= 0x40;
    refused(5, &wrong_segment, 5, Malformed, None);
    let mut long = over(5, 1, &[to_5.up(0)]);
    long.push(0);
    refused(5, &long, 5, WrongLength, Some(Problem::PACKET_SIZE));
    refused(5, &udp(host(5), host(1), &RawPath::empty(), b""), 5, Malformed, None);
}

#[test]
fn one_hop_packets_need_the_key_and_the_right_neighbour() {
    let packet =
        |key, from, to| udp(host(from), host(to), &RawPath::one_hop(&key, 4, START, 0), b"");
    refused(3, &packet(key(9), 3, 4), 3, BadMac, None);
    refused(3, &packet(key(3), 3, 7), 3, BadDestination, None);
    refused(3, &packet(key(3), 5, 4), 3, BadSource, None);
}

#[test]
fn one_hop_packets_must_be_current() {
    let dated = |timestamp| udp(host(3), host(4), &RawPath::one_hop(&key(3), 4, timestamp, 0), b"");
    refused(3, &dated(START - 86_401), 3, Expired, None);
    refused(3, &dated(START + 400), 3, FromTheFuture, None);
}

#[test]
fn an_error_is_no_longer_than_the_packet_that_has_just_come_that_way() {
    let expired = path(&[segment_with(&[1, 3, 5], 0, key).up(0)]);
    for payload in [600, 900] {
        let (mut net, packet) =
            (Net::new(Routers::One), udp(host(5), host(1), &expired, &vec![1; payload]));
        net.send(5, 3, &packet);
        assert_eq!(net.take().1.len(), packet.len());
    }
}

#[test]
fn no_payload_port_or_host_gets_a_sender_more_than_its_share_of_errors() {
    let (mut net, expired) =
        (Net::new(Routers::One), path(&[segment_with(&[1, 3, 5], 0, key).up(0)]));
    (0..=255).for_each(|first| net.send(5, 3, &udp(host(5), host(1), &expired, &[first])));
    assert_eq!(net.received.len(), 50);
    let other = ScionAddr { host: Host::Ip([10, 5, 0, 201].into()), ..host(5) };
    for _ in 0..20 {
        net.wait(100);
        for port in 32_000..36_000 {
            net.send(5, 3, &udp(ScionAddr { port, ..host(5) }, host(1), &expired, b""));
        }
        net.received.clear();
    }
    net.send(5, 3, &udp(other, host(1), &expired, b""));
    assert_eq!(net.received.len(), 1, "another host is still told");
}

#[test]
fn an_unknown_service_is_unreachable() {
    let mut net = Net::new(Routers::OnePerLink);
    net.send(
        5,
        3,
        &udp(host(5), ScionAddr { host: Host::Service(9), ..host(7) }, &long_path(), b""),
    );
    assert_eq!(error_in(&net.take().1), Some((7, ScmpError::Unreachable { code: 0 })));
}

#[test]
fn an_oversize_packet_gets_a_short_error_that_names_the_mtu() {
    let mut net = Net::new(Routers::One);
    let big = udp(host(5), host(7), &long_path(), &[1; MTU as usize]);
    net.send(5, 3, &big);
    let (_, reply) = net.take();
    assert_eq!(reply.len(), MAX_ERROR_PACKET);
    let Ok(Scmp::Error { error, quote }) = Packet::parse(&reply[..]).unwrap().scmp() else {
        panic!()
    };
    assert_eq!(error, ScmpError::PacketTooBig { mtu: MTU });
    assert!(big.starts_with(quote));
}

#[test]
fn an_error_causes_no_error() {
    let mut packet = Vec::new();
    let expired = path(&[segment_with(&[1, 3, 5], 0, key).up(0)]);
    let error = Scmp::Error { error: ScmpError::Unreachable { code: 0 }, quote: &[] };
    Header::new(host(5), host(1), &expired).write_scmp(&mut packet, &error);
    refused(5, &packet, 5, Expired, None);
}

#[test]
fn errors_are_limited_per_sender() {
    let mut net = Net::new(Routers::One);
    let expired = path(&[segment_with(&[1, 3, 5], 0, key).up(0)]);
    (0..1000).for_each(|_| net.send_over(5, 1, &expired));
    assert_eq!(net.received.len(), 50);
    net.received.clear();
    net.send(5, 3, &udp(ScionAddr { port: 31_001, ..host(5) }, host(1), &expired, b""));
    assert!(error_in(&net.take().1).is_some(), "another sender is still told");
}

#[test]
fn a_flood_of_errors_holds_back_no_notice_of_a_dead_link() {
    let mut net = Net::new(Routers::One);
    net.cut.extend([(5, 3), (3, 5)]);
    net.wait(2000);
    let expired = path(&[segment_with(&[1, 3, 5], 0, key).up(0)]);
    for port in 32_000..60_000 {
        net.send(5, 3, &udp(ScionAddr { port, ..host(5) }, host(1), &expired, b""));
    }
    assert_eq!(std::mem::take(&mut net.received).len(), 10_000);
    net.send_over(5, 7, &long_path());
    let notice = ScmpError::InterfaceDown { isd_as: isd_as(5), interface: 3 };
    assert_eq!(error_in(&net.take().1), Some((5, notice)));
}

proptest! {
    #[test]
    fn damaged_packets_at_any_socket_leave_good_traffic_alone(
        shape in 0..shapes().len(),
        damage in prop::collection::vec((0..170usize, any::<u8>()), 1..4),
        keep in 0..400usize,
        socket in 0..6usize,
    ) {
        let mut net = Net::new(Routers::One);
        let (_, from, to, path) = shapes().swap_remove(shape);
        let mut packet = udp(host(from), host(to), &path, &[0; 120]);
        damage.into_iter().for_each(|(at, value)| packet[at] = value);
        packet.truncate(keep);
        net.send(from, path.first_egress().unwrap(), &packet);
        net.inject(3, 1, SocketPair { socket, remote: addr(3, 200, 1) }, &packet);
        prop_assert!(net.drops().len() + net.received.len() >= 2, "each is counted or delivered");
        net.received.clear();
        net.send_over(5, 7, &long_path());
        prop_assert_eq!(Some(net.take().0), host(7).socket_addr());
    }
}
