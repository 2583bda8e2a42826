//! Noticing dead links, and only those.

use std::time::Duration;

use tessa_wire::ScionAddr;
use tessa_wire::status::InterfaceState::{Down, Unknown, Up};
use tessa_wire::status::Status;

use crate::*;

impl Net {
    /// Sends a packet each way over the long path every 5 ms, and returns the errors that came
    /// back with the millisecond of each.
    fn load(&mut self, ms: u32) -> Vec<(u32, u16, ScmpError)> {
        let back = path(&[
            segment(&[2, 4, 7]).up(0),
            segment(&[2, 1]).down(0),
            segment(&[1, 3, 5]).down(0),
        ]);
        let mut errors = Vec::new();
        for at in (0..ms).step_by(5) {
            self.send_over(5, 7, &long_path());
            self.send_over(7, 5, &back);
            self.wait(5);
            let heard = self.received.drain(..).filter_map(|(_, packet)| error_in(&packet));
            errors.extend(heard.map(|(by, error)| (at + 5, by, error)));
        }
        errors
    }
}

#[test]
fn an_idle_link_is_down_at_both_ends_within_one_and_a_half_seconds_and_returns() {
    for cut in [vec![(1, 2)], vec![(1, 2), (2, 1)]] {
        let mut net = Net::new(Routers::OnePerLink);
        net.wait(2000);
        net.cut.extend(cut);
        net.wait(900);
        assert_eq!((net.state(1, 2), net.state(2, 1)), (Up, Up));
        net.wait(600);
        assert_eq!((net.state(1, 2), net.state(2, 1)), (Down, Down));
        net.send_over(5, 7, &long_path());
        let error = ScmpError::InterfaceDown { isd_as: isd_as(1), interface: 2 };
        assert_eq!(error_in(&net.take().1), Some((1, error)));
        net.cut.clear();
        net.wait(1000);
        assert_eq!((net.state(1, 2), net.state(2, 1)), (Up, Up));
    }
}

#[test]
fn idle_links_cost_under_three_keepalives_a_second_each_way_also_after_load() {
    let mut net = Net::new(Routers::One);
    assert_eq!(net.load(1000), []);
    net.wait(1500);
    net.keepalives = 0;
    net.wait(10_000);
    assert!(net.keepalives < 16 * 30, "{}", net.keepalives);
    assert_eq!(net.received, [], "slowing down is not mistaken for silence");
}

#[test]
fn a_crowded_machine_keeps_the_quick_pace_for_thick_links_only() {
    let keepalives_on_thin_links = |net: &mut Net| {
        net.keepalives = 0;
        for _ in 0..60 {
            net.send_over(5, 7, &long_path());
            net.wait(17);
            net.send_over(5, 7, &long_path());
            net.wait(33);
        }
        net.received.clear();
        net.keepalives
    };
    let roomy = keepalives_on_thin_links(&mut Net::new(Routers::One));
    let mut net = Net::new(Routers::One);
    net.nodes.iter_mut().for_each(|node| node.watch.set_extra_wait(Duration::from_millis(6)));
    let crowded = keepalives_on_thin_links(&mut net);
    assert!(crowded * 2 < roomy, "{crowded} against {roomy}");

    assert_eq!(net.load(2000), []);
    net.cut.extend([(1, 2), (2, 1)]);
    assert_ne!(net.load(80), []);
}

#[test]
fn users_of_a_busy_link_are_warned_within_80_ms_whichever_direction_fails() {
    for cut in [vec![(1, 2)], vec![(2, 1)], vec![(1, 2), (2, 1)]] {
        let mut net = Net::new(Routers::OnePerLink);
        assert_eq!(net.load(1000), []);
        net.cut.extend(&cut);
        let errors = net.load(80);
        for (by, interface) in cut {
            let error = ScmpError::InterfaceDown { isd_as: isd_as(by), interface };
            assert!(errors.iter().any(|heard| (heard.1, heard.2) == (by, error)), "{errors:?}");
        }
        assert_eq!(net.state(1, 2), Up, "doubt revokes nothing");
    }
}

#[test]
fn a_link_that_has_been_steady_warns_within_45_ms_but_not_when_its_traffic_stops() {
    let mut net = Net::new(Routers::OnePerLink);
    assert_eq!(net.load(5000), []);
    net.wait(200);
    assert_eq!(net.load(5000), []);
    net.cut.extend([(1, 2), (2, 1)]);
    assert_ne!(net.load(45), []);
}

#[test]
fn a_sender_whose_only_packet_vanished_is_warned_too() {
    let mut net = Net::new(Routers::One);
    net.load(1000);
    net.cut.extend([(1, 2), (2, 1)]);
    let quiet = ScionAddr { port: 31_777, ..host(5) };
    let packet = udp(quiet, host(7), &long_path(), &[9; 100]);
    net.send(5, 3, &packet);
    net.wait(80);
    let (_, warning) = net.received.iter().find(|(to, _)| to.port() == quiet.port).unwrap();
    assert_eq!(
        error_in(warning),
        Some((1, ScmpError::InterfaceDown { isd_as: isd_as(1), interface: 2 }))
    );
    assert!(warning.ends_with(&[9; 32]));
}

#[test]
fn a_frozen_router_is_reported_by_its_sibling_and_a_short_stall_loses_nothing() {
    let mut net = Net::new(Routers::OnePerLink);
    net.load(1000);
    net.node(1, 2).paused = true;
    let error = ScmpError::ConnectivityDown { isd_as: isd_as(1), ingress: 3, egress: 2 };
    assert!(net.load(80).iter().any(|heard| heard.2 == error));
    net.load(800);
    net.node(1, 2).paused = false;
    net.load(50);
    assert_eq!(net.load(2000), []);
    assert_eq!(net.drops(), []);
}

#[test]
fn a_router_that_keeps_stalling_causes_one_false_alarm_and_not_a_series() {
    let mut net = Net::new(Routers::One);
    net.load(1000);
    let mut stall = || {
        net.node(1, 2).paused = true;
        let warnings = net.load(120).len();
        net.node(1, 2).paused = false;
        warnings + net.load(100).len()
    };
    assert!(stall() > 0);
    assert_eq!((0..10).map(|_| stall()).sum::<usize>(), 0);
}

#[test]
fn an_overloaded_link_that_loses_every_keepalive_stays_up_until_really_cut() {
    let mut net = Net::new(Routers::One);
    net.load(1000);
    net.lose_keepalive = |_, _| true;
    assert_eq!(net.load(10_000), []);
    net.cut.extend([(1, 2), (2, 1)]);
    assert_ne!(net.load(80), []);
}

#[test]
fn a_stall_of_the_whole_machine_kills_no_link() {
    let mut net = Net::new(Routers::OnePerLink);
    net.load(1000);
    let stall = Duration::from_secs(5);
    net.now = net.now + stall;
    net.nodes.iter_mut().for_each(|node| node.watch.excuse(net.now.mono, stall, |_| true));
    assert_eq!(net.load(500), []);
}

#[test]
fn a_patient_router_stops_vouching_for_a_cut_link_as_soon_as_any_other() {
    for cut in [vec![(1, 2)], vec![(1, 2), (2, 1)]] {
        let mut net = Net::new(Routers::OnePerLink);
        net.wait(2000);
        let now = net.now.mono;
        net.nodes
            .iter_mut()
            .for_each(|node| node.watch.excuse(now, Duration::from_millis(200), |_| true));
        net.wait(500);
        net.cut.extend(cut);
        net.wait(1500);
        assert_eq!((net.state(1, 2), net.state(2, 1)), (Unknown, Unknown));
        net.cut.clear();
        net.wait(450);
        assert_eq!((net.state(1, 2), net.state(2, 1)), (Up, Up));
    }
}

#[test]
fn keepalives_that_waited_through_a_stall_vouch_for_nothing() {
    let mut net = Net::new(Routers::OnePerLink);
    net.wait(2000);
    net.node(1, 2).paused = true;
    net.wait(500);
    net.cut.extend([(1, 2), (2, 1)]);
    net.wait(2000);
    let now = net.now.mono;
    net.node(1, 2).watch.excuse(now, Duration::from_millis(2400), |_| true);
    net.node(1, 2).paused = false;
    net.wait(1);
    assert_eq!(net.state(1, 2), Unknown);
}

#[test]
fn a_wrong_neighbour_never_comes_up_and_a_restart_is_quick() {
    let mut net = Net::new(Routers::One);
    let mut mistaken = topology(7, Routers::One);
    mistaken.routers[0].interfaces[0].isd_as = isd_as(6);
    *net.node(7, 4) = Node::start(&mistaken, "router-1", net.now);
    net.wait(2000);
    assert_eq!((net.state(7, 4), net.state(4, 7)), (Unknown, Down));
    net.wait(2000);
    assert_eq!(net.state(7, 4), Down);
    *net.node(7, 4) = Node::start(&topology(7, Routers::One), "router-1", net.now);
    net.wait(2);
    assert_eq!((net.state(7, 4), net.state(4, 7)), (Up, Up));
}

#[test]
fn replicas_that_ask_get_a_report_now_and_at_each_change() {
    let mut net = Net::new(Routers::One);
    let (replica, ask) = (addr(7, 50, 2), status_key().seal(&Status::Ask { nonce: 5 }));
    net.send(7, 4, &ask);
    net.send_from(replica, 7, 4, &ask[..ask.len() - 1]);
    assert_eq!(net.drops(), [(7, tessa_router::DropReason::Unauthenticated); 2]);

    let report = |sequence, state| {
        (
            replica,
            status_key().seal(&Status::Report { nonce: 5, sequence, interfaces: vec![(4, state)] }),
        )
    };
    net.send_from(replica, 7, 4, &ask);
    assert_eq!(net.take(), report(1, Up));
    net.cut.insert((4, 7));
    net.wait(3000);
    assert_eq!(net.take(), report(2, Down));
}

/// Network 7 sends and asks for keepalives only so often.
fn with_slow_neighbour(seconds: u64) -> Net {
    let (mut net, mut slow) = (Net::new(Routers::One), topology(7, Routers::One));
    let bfd = &mut slow.routers[0].interfaces[0].bfd;
    bfd.desired_min_tx_interval = Some(Duration::from_secs(seconds));
    bfd.required_min_rx_interval = bfd.desired_min_tx_interval;
    *net.node(7, 4) = Node::start(&slow, "router-1", net.now);
    net
}

/// Whether network 4 finds its link to 7 in `state` at every moment of so many milliseconds.
fn stays(net: &mut Net, state: tessa_wire::status::InterfaceState, ms: u32) -> bool {
    (0..ms).all(|_| {
        net.wait(1);
        net.state(4, 7) == state
    })
}

#[test]
fn a_neighbours_slow_keepalives_neither_lose_its_link_nor_delay_our_verdict() {
    for cut in [vec![(4, 7)], vec![(7, 4)], vec![(4, 7), (7, 4)]] {
        let mut net = with_slow_neighbour(60);
        net.wait(10);
        assert!(stays(&mut net, Up, 70_000));
        net.cut.extend(&cut);
        for _ in 0..15 {
            net.send_over(7, 2, &path(&[segment(&[2, 4, 7]).up(0)]));
            net.wait(100);
        }
        assert!(stays(&mut net, Down, 5000), "{cut:?}");
        net.cut.clear();
        net.wait(300);
        assert!(stays(&mut net, Up, 5000), "{cut:?}");
    }
}

#[test]
fn a_slow_neighbour_that_answers_no_poll_is_vouched_for_only_if_it_keeps_up() {
    for (seconds, state) in [(1, Up), (2, Down), (60, Down)] {
        let mut net = with_slow_neighbour(seconds);
        net.lose_polls = true;
        net.wait(1500);
        assert!(stays(&mut net, state, 70_000), "{seconds} s");
        net.cut.extend([(4, 7), (7, 4)]);
        net.wait(1500);
        assert_eq!(net.state(4, 7), Down);
    }
}

#[test]
fn a_flood_of_keepalives_on_one_link_starves_no_other() {
    let mut net = Net::new(Routers::One);
    net.send_from(addr(4, 50, 1), 4, 7, &status_key().seal(&Status::Ask { nonce: 5 }));
    net.take();
    net.node(4, 7).paused = true;
    net.wait(500);
    let waiting = net.node(4, 7).waiting.iter().find(|(route, _)| route.socket == 1).cloned();
    let from_2 = waiting.unwrap();
    for _ in 0..40 {
        let node = net.node(4, 7);
        (0..5000).for_each(|_| node.waiting.push_front(from_2.clone()));
        node.paused = false;
        net.inject(4, 7, from_2.0, &from_2.1);
        net.node(4, 7).paused = true;
        net.wait(100);
    }
    assert_eq!(net.received.len(), 0, "the replica was told of a change");
}

#[test]
fn silences_that_come_near_a_doubt_put_off_the_next_until_the_link_is_steady_again() {
    let mut net = Net::new(Routers::One);
    net.load(1000);
    for stall_ms in [60, 100, 250, 400] {
        net.node(1, 2).paused = true;
        assert_eq!(net.load(stall_ms), [], "a stall of {stall_ms} ms");
        net.node(1, 2).paused = false;
        assert_eq!(net.load(500), []);
    }
    net.load(8000);
    net.cut.extend([(1, 2), (2, 1)]);
    assert_ne!(net.load(45), []);
}
