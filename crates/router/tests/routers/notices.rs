//! Busy notices: who gets them, how many, and who can have written them.

use std::time::Duration;

use tessa_config::Settings;
use tessa_router::DropReason;
use tessa_wire::notice::{Load, Notice, Part, Share, WANTS_NOTICES};
use tessa_wire::{Header, ScionAddr};

use super::*;

const MS: Duration = Duration::from_millis(1);
const FULL: Load = Load { wait: Duration::from_millis(30), share: Share(32) };
const PAYLOAD: &[u8] = b"-session:0001 and the rest";

fn packet(from: ScionAddr, to: u16, path: &RawPath, traffic_class: u8, payload: &[u8]) -> Vec<u8> {
    let mut packet = Vec::new();
    Header { traffic_class, ..Header::new(from, host(to), path) }.write_udp(&mut packet, payload);
    packet
}

fn sender(network: u16, port: u16) -> ScionAddr {
    ScionAddr { port: 31_000 + port, ..host(network) }
}

impl Net {
    fn ask(&mut self, from: ScionAddr, to: u16, path: &RawPath, payload: &[u8]) {
        let packet = packet(from, to, path, WANTS_NOTICES, payload);
        let (addr, network) = (from.socket_addr().unwrap(), from.isd_as.asn() as u16);
        self.send_from(addr, network, path.first_egress().unwrap(), &packet);
    }

    /// The notices that have reached hosts, with their ports, each checked to have come by `path`.
    fn notices(&mut self, path: &RawPath) -> Vec<(u16, Notice)> {
        let read = |(to, bytes): (std::net::SocketAddr, Vec<u8>)| {
            let packet = Packet::parse(&*bytes).unwrap();
            let notice = Notice::parse(&packet)?;
            assert!(packet.checksum_is_right() && Notice::came_back_along(&packet, path));
            Some((to.port(), notice))
        };
        self.received.drain(..).filter_map(read).collect()
    }

    /// Gives the link from 1 to 2 a rate of 1,000 bytes a millisecond.
    fn rate_the_core_link(&mut self, routers: Routers) {
        let settings = Settings { bandwidth_mbit: [(2, 8.0)].into(), ..Settings::default() };
        let (name, now) = (self.node(1, 2).config.name.clone(), self.now);
        *self.node(1, 2) = Node::start_with(&topology(1, routers), &settings, &name, now);
        self.wait(2000);
    }
}

#[test]
fn every_router_on_every_shape_of_path_reaches_the_sender_and_speaks_for_itself() {
    for (routers, (name, from, to, path)) in
        BOTH.into_iter().flat_map(|routers| shapes().into_iter().map(move |it| (routers, it)))
    {
        let mut net = Net::new(routers);
        net.nodes.iter_mut().for_each(|node| node.forwarder.set_backlog(FULL));
        net.ask(host(from), to, &path, PAYLOAD);
        let arrived = |(addr, _): &&(_, _)| Some(*addr) == host(to).socket_addr();
        assert_eq!(net.received.iter().filter(arrived).count(), 1, "{name}: the packet goes on");
        let notices = net.notices(&path);
        let links = path.traceroute_probes().len() / 2;
        let crossed = if matches!(routers, Routers::One) { links + 1 } else { 2 * links };
        assert_eq!((notices.len(), net.drops()), (crossed, vec![]), "{name}, {routers:?}");
        for (port, notice @ Notice { quote, report, .. }) in notices {
            let network = report.isd_as.asn() as u16;
            assert_eq!((port, &quote, report.load), (31_000, b"session:0001", FULL));
            assert!(notice.is_signed_by(&key(network).notices().key()));
            let routers = topology(network, routers).routers;
            assert!(routers.iter().any(|router| report.part == Part::Router(router.tag())));
        }
    }
}

#[test]
fn only_a_packet_that_asks_and_has_waited_draws_one() {
    let (mut net, path) = (Net::new(Routers::One), long_path());
    net.node(1, 2).forwarder.set_backlog(Load { wait: Load::TARGET, ..FULL });
    net.ask(host(5), 7, &path, PAYLOAD);
    net.node(1, 2).forwarder.set_backlog(FULL);
    for class in [0, 0b10, 0b11] {
        net.send(5, 3, &packet(host(5), 7, &path, class, PAYLOAD));
    }
    net.ask(host(5), 7, &path, &PAYLOAD[..12]);
    assert_eq!((net.received.len(), net.notices(&path)), (5, vec![]));
    net.ask(host(5), 7, &path, &PAYLOAD[..13]);
    assert_eq!(net.notices(&path).len(), 1);
}

#[test]
fn a_segment_from_before_a_new_forwarding_key_still_checks_the_notices() {
    let mut net = Net::new(Routers::One);
    net.node(3, 5).forwarder.set_backlog(FULL);
    for (port, key) in [(0, old_key as fn(u16) -> _), (1, key)] {
        let segment = segment_with(&[1, 3, 5], START, key);
        for (from, to, path) in [(5, 1, path(&[segment.up(0)])), (1, 5, path(&[segment.down(0)]))] {
            net.ask(sender(from, port), to, &path, PAYLOAD);
            assert!(net.notices(&path)[0].1.is_signed_by(&key(3).notices().key()));
        }
    }
}

#[test]
fn a_link_with_a_rate_reports_its_queue_ten_times_a_second_while_it_stands() {
    for routers in BOTH {
        let (mut net, path) = (Net::new(routers), long_path());
        net.rate_the_core_link(routers);
        let payload = vec![1; 1000 - packet(host(5), 7, &path, 0, &[]).len()];
        let mut offer = |packets_in_10_ms: u32| {
            for ms in 0..1000 {
                let due = (ms + 1) * packets_in_10_ms / 10 - ms * packets_in_10_ms / 10;
                (0..due).for_each(|_| net.ask(host(5), 7, &path, &payload));
                net.wait(1);
            }
            Vec::from_iter(net.notices(&path).into_iter().map(|(_, notice)| notice.report))
        };
        assert_eq!(offer(9), []);
        let reports = offer(20);
        assert_eq!(reports.len(), 10);
        for report in &reports[2..] {
            assert_eq!((report.isd_as, report.part), (isd_as(1), Part::Link(2)));
            assert!((40 * MS..=50 * MS).contains(&report.load.wait), "{report:?}");
            assert!((0.45..0.55).contains(&report.load.share.ratio()), "{report:?}");
        }
        assert!(offer(5).len() <= 1);
    }
}

#[test]
fn a_crowd_from_one_neighbour_gets_its_share_of_notices_and_takes_no_other_s() {
    let (mut net, crowded) = (Net::new(Routers::One), path(&[segment(&[1, 3, 5]).up(0)]));
    let quiet = path(&[segment(&[1, 3, 6]).up(0)]);
    net.node(3, 5).forwarder.set_backlog(FULL);
    (0..1600).for_each(|port| net.ask(sender(5, port), 1, &crowded, PAYLOAD));
    let notices = net.notices(&crowded);
    assert!((160..=64 + 1600 / 16).contains(&notices.len()), "{}", notices.len());
    assert!(notices.iter().all(|(_, it)| it.report == notices[0].1.report), "signed once");
    net.ask(host(6), 1, &quiet, PAYLOAD);
    assert_eq!(net.notices(&quiet).len(), 1);
}

/// Member 2 is on the path from 5 to 7, after 1 and before 4.
#[test]
fn a_liar_cannot_pass_for_a_member_before_it_nor_sign_for_one_after_it() {
    for routers in BOTH {
        let (mut net, path) = (Net::new(routers), long_path());
        net.node(2, 1).forwarder.set_backlog(FULL);
        // The liar's own notice is caught at 1, and its forgeries take the same way.
        net.node(2, 1).paused = true;
        net.ask(host(5), 7, &path, PAYLOAD);
        (net.node(1, 2).paused, net.node(2, 1).paused) = (true, false);
        net.wait(1);
        let is_notice =
            |(_, it): &(_, Vec<u8>)| Notice::parse(&Packet::parse(&**it).unwrap()).is_some();
        let (route, own) = net.node(1, 2).waiting.drain(..).find(is_notice).unwrap();
        net.node(1, 2).paused = false;

        let own = Packet::parse(&*own).unwrap();
        let mut in_the_name_of = |network| {
            let (mut notice, udp) = (Notice::parse(&own).unwrap(), own.udp().unwrap());
            notice.report.isd_as = isd_as(network);
            notice.signature = key(2).notices().sign(notice.report);
            let (src, mut forged) = (ScionAddr { isd_as: isd_as(network), ..udp.src }, Vec::new());
            Header::new(src, udp.dst, &own.path().unwrap())
                .write_udp_with(&mut forged, |out| notice.write(out));
            net.inject(1, 2, route, &forged);
            let (_, heard) = net.notices(&path).pop()?;
            Some(heard.is_signed_by(&key(network).notices().key()))
        };
        let heard = [5, 3, 1, 2, 4, 7].map(&mut in_the_name_of);
        assert_eq!(heard, [None, None, None, Some(true), Some(false), Some(false)]);
        assert_eq!(net.drops()[..3], [1, 3, 5].map(|network| (network, DropReason::BadSource)));
    }
}

#[test]
fn a_notice_passes_for_no_other_path() {
    let mut net = Net::new(Routers::One);
    net.node(5, 3).forwarder.set_backlog(FULL);
    let from_5 = Vec::from_iter(shapes().into_iter().filter(|(_, from, ..)| *from == 5));
    for (port, (name, _, to, path)) in (0..).zip(&from_5) {
        net.ask(sender(5, port), *to, path, PAYLOAD);
        let bytes = net.received.drain(..).next().unwrap().1;
        for (other, .., path) in &from_5 {
            let fits = Notice::came_back_along(&Packet::parse(&*bytes).unwrap(), path);
            assert_eq!(fits, name == other, "{name}, {other}");
        }
    }
}
