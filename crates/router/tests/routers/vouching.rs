//! What a router says of a link when it, or its neighbour, is slow.

use std::collections::BTreeSet;
use std::time::Duration;

use tessa_underlay::{Outbox, SocketPair};
use tessa_wire::bfd;
use tessa_wire::status::InterfaceState::{Down, Unknown, Up};
use tessa_wire::status::{InterfaceState, LAG, LAGGING, Status};

use crate::*;

const fn ms(count: u64) -> Duration {
    Duration::from_millis(count)
}

/// Network 7 has these settings, and discards polls as the reference router does.
fn with_neighbour(sends_ms: u64, asks_ms: u64) -> Net {
    let (mut net, mut far) = (Net::new(Routers::One), topology(7, Routers::One));
    let bfd = &mut far.routers[0].interfaces[0].bfd;
    bfd.desired_min_tx_interval = Some(ms(sends_ms));
    bfd.required_min_rx_interval = Some(ms(asks_ms));
    *net.node(7, 4) = Node::start(&far, "router-1", net.now);
    net.lose_polls = true;
    net
}

#[test]
fn a_thread_that_does_not_listen_to_a_link_vouches_for_it_only_while_it_is_proven() {
    let mut net = Net::new(Routers::One);
    net.wait(2000);
    let (now, mut out) = (net.now + ms(6000), Outbox::default());
    let node = net.node(7, 4);
    let route = SocketPair { socket: 0, remote: addr(7, 50, 1) };
    node.forwarder.handle(now, route, &mut status_key().seal(&Status::Ask { nonce: 5 }), &mut out);
    node.forwarder.consult(now, &mut node.watch, |socket| socket == 0, &mut out);

    let (reports, keepalives): (Vec<_>, Vec<_>) =
        out.take_packets().into_iter().partition(|(to, _)| *to == route);
    let report = Status::Report { nonce: 5, sequence: 1, interfaces: vec![(4, Unknown)] };
    assert_eq!(reports, [(route, status_key().seal(&report))]);
    let keepalive = Packet::parse(&keepalives[0].1[..]).unwrap();
    assert_eq!(bfd::Control::parse(keepalive.payload()).unwrap().diagnostic, 4, "stalled");
}

#[test]
fn a_stall_is_excused_once_however_many_threads_it_held_up() {
    let mut net = Net::new(Routers::One);
    net.cut.extend([(4, 7), (7, 4)]);
    for _ in 0..5 {
        net.node(4, 7).paused = true;
        net.wait(700);
        let (now, node) = (net.now.mono, net.node(4, 7));
        (0..4).for_each(|_thread| node.watch.excuse(now, ms(700), |_| true));
        node.paused = false;
        net.wait(700);
    }
    assert_eq!(net.state(4, 7), Down);
}

#[test]
fn a_link_that_is_cut_while_a_slow_neighbour_joins_goes_down_in_our_time() {
    let mut net = with_neighbour(5000, 200);
    net.lose_keepalive = |from, control| from == 7 && control.state == bfd::State::Up;
    net.node(4, 7).paused = true;
    net.wait(1);
    *net.node(4, 7) = Node::start(&topology(4, Routers::One), "router-1", net.now);
    net.wait(1);
    assert_eq!(net.state(4, 7), Up);
    net.cut.extend([(4, 7), (7, 4)]);
    net.wait(1430);
    assert_eq!(net.state(4, 7), Down);
}

#[test]
fn a_neighbour_that_asks_for_few_keepalives_hides_no_cut_of_our_direction() {
    for (asks_ms, state) in [(600, Up), (1000, Up), (1400, Up), (5000, Down)] {
        let mut net = with_neighbour(200, asks_ms);
        net.wait(2000);
        for _ in 0..20_000 {
            net.wait(1);
            assert_eq!(net.state(4, 7), state, "{asks_ms} ms");
        }
        net.cut.insert((4, 7));
        net.wait(1430);
        assert_eq!(net.state(4, 7), Down, "{asks_ms} ms");
    }
}

#[test]
fn a_neighbour_that_keeps_calling_us_by_our_old_number_is_joined_after_a_restart() {
    let mut net = Net::new(Routers::One);
    net.keeps_first_discriminator = Some((7, None));
    net.wait(1000);
    *net.node(4, 7) = Node::start(&topology(4, Routers::One), "router-1", net.now);
    net.wait(2);
    for _ in 0..5000 {
        assert_eq!((net.state(4, 7), net.state(7, 4)), (Up, Up));
        net.wait(1);
    }
}

#[test]
fn the_sender_on_a_link_that_is_busy_one_way_is_warned_within_80_ms() {
    for cut in [vec![(1, 2)], vec![(2, 1)], vec![(1, 2), (2, 1)]] {
        let mut net = Net::new(Routers::One);
        let is_warned_within = |net: &mut Net, ms: u32| {
            for _ in 0..ms / 5 {
                net.send_over(5, 7, &long_path());
                net.wait(5);
            }
            net.received.drain(..).any(|(_, packet)| error_in(&packet).is_some())
        };
        assert!(!is_warned_within(&mut net, 1000));
        net.cut.extend(&cut);
        assert!(is_warned_within(&mut net, 80), "{cut:?}");
    }
}

/// What the router of this interface tells a replica that asks now.
fn report_of(net: &mut Net, network: u16, interface: u16) -> Vec<(u16, InterfaceState)> {
    let ask = status_key().seal(&Status::Ask { nonce: 5 });
    net.send_from(addr(network, 50, 1), network, interface, &ask);
    let report = net.received.drain(..).next_back().map(|(_, it)| status_key().open(&it));
    let Some(Ok(Status::Report { interfaces, .. })) = report else { panic!("{report:?}") };
    interfaces
}

#[test]
fn a_second_failure_does_not_prolong_the_vouching_for_a_link_that_is_cut_one_way() {
    let times =
        (0..430).step_by(85).flat_map(|phase| (0..1500).step_by(70).map(move |it| (phase, it)));
    for ((phase, second_at), freezes) in times.flat_map(|it| [(it, false), (it, true)]) {
        let mut net = Net::new(Routers::One);
        net.wait(2000 + phase);
        net.cut.insert((4, 7));
        for at in (0..3000).step_by(10) {
            if at == second_at && freezes {
                net.node(7, 4).paused = true;
            } else if at == second_at {
                net.cut.insert((7, 4));
            }
            let report = report_of(&mut net, 4, 7);
            let lag = LAG * u32::from(report.contains(&LAGGING));
            let is_late = report.contains(&(7, Up)) && ms(at) > ms(1500) + lag;
            assert!(!is_late, "{at} ms after the cut, with the second failure at {second_at} ms");
            net.wait(10);
        }
    }
}

#[test]
fn one_lost_keepalive_makes_no_router_lag() {
    for lost in [(4, 7), (7, 4)] {
        let mut net = Net::new(Routers::One);
        net.wait(2000);
        for at in 0..3000 {
            net.cut = BTreeSet::from_iter((at < 420).then_some(lost));
            net.wait(1);
            let reports = [report_of(&mut net, 4, 7), report_of(&mut net, 7, 4)];
            assert!(!reports.concat().contains(&LAGGING), "{at} ms");
        }
    }
}

/// As a spare that has failed together with its trunk.
#[test]
fn the_first_users_of_an_idle_link_are_warned_within_120_ms_if_it_is_dead() {
    for cut in [vec![], vec![(1, 2)], vec![(2, 1)], vec![(1, 2), (2, 1)]] {
        let mut net = Net::new(Routers::One);
        net.wait(2000);
        net.cut.extend(&cut);
        for _ in 0..12 {
            net.send_over(5, 7, &long_path());
            net.wait(2);
        }
        net.wait(96);
        let is_warned = net.received.drain(..).any(|(_, packet)| error_in(&packet).is_some());
        assert_eq!(is_warned, !cut.is_empty(), "{cut:?}");
    }
}
