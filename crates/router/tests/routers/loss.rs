//! Measuring what links lose.

use tessa_router::{Loss, Quality, Watch};

use crate::*;

impl Net {
    /// Only the two cores, and the links that they are left with.
    fn cores(seed: u64) -> Net {
        let mut net = Net::new(Routers::One);
        net.nodes.retain(|node| node.network <= 2);
        net.rng.seed(seed);
        net.wait(20_000 + seed as u32 * 137 % 6000);
        net
    }

    fn quality(&mut self, network: u16, interface: u16) -> Quality {
        let now = self.now.mono;
        let mut all = self.node(network, interface).watch.qualities(now);
        all.find(|(id, _)| *id == interface).unwrap().1
    }

    /// What goes from 1 to 2, as its sender knows it and as its receiver does.
    fn loss_to_2(&mut self) -> [Loss; 2] {
        [self.quality(1, 2).outgoing, self.quality(2, 1).incoming].map(Option::unwrap_or_default)
    }

    fn loss_to_1(&mut self) -> [Loss; 2] {
        [self.quality(2, 1).outgoing, self.quality(1, 2).incoming].map(Option::unwrap_or_default)
    }

    /// Sends so many packets from 1 to 2 in the next second.
    fn carry_for_a_second(&mut self, packets: u32) {
        let path = path(&[segment(&[2, 1]).up(0)]);
        for _ in 0..10 {
            (0..packets / 10).for_each(|_| self.send_over(1, 2, &path));
            self.wait(100);
        }
        self.received.clear();
    }

    /// The seconds until both ends call the way from 1 to 2 lossy.
    fn seconds_until_named(&mut self, packets_per_s: u32) -> Option<u32> {
        (1..=120).find(|_| {
            self.carry_for_a_second(packets_per_s);
            self.loss_to_2().iter().all(|it| it.is_lossy)
        })
    }
}

#[test]
fn both_ends_name_the_direction_and_the_rate_within_a_minute_whatever_the_traffic() {
    for (packets_per_s, share, error) in [(0, 0.02, 3.0), (0, 0.25, 1.6), (2000, 0.02, 1.3)] {
        for seed in 0..10 {
            let mut net = Net::cores(seed);
            net.loss.insert((1, 2), share);
            let seconds = net.seconds_until_named(packets_per_s);
            assert!(seconds.is_some_and(|it| it <= 60), "{share}, seed {seed}: {seconds:?}");
            for loss in net.loss_to_2() {
                assert!((share / error..share * error).contains(&loss.ratio()), "{loss:?}");
            }
            assert!(net.loss_to_1().iter().all(|it| it.sent > 0 && it.lost == 0));
        }
    }
}

/// Prints what journal/measuring-links.md reports.
#[test]
#[ignore = "a measurement"]
fn seconds_until_a_lossy_link_is_named() {
    for (packets_per_s, share) in [(0, 0.01), (0, 0.02), (0, 0.25), (100, 0.02), (2000, 0.02)] {
        let (mut seconds, mut ratios): (Vec<_>, Vec<_>) = (0..1000)
            .map(|seed| {
                let mut net = Net::cores(seed);
                net.loss.insert((1, 2), share);
                (net.seconds_until_named(packets_per_s).unwrap_or(999), net.loss_to_2()[1].ratio())
            })
            .unzip();
        seconds.sort();
        ratios.sort_by(f64::total_cmp);
        let late = seconds.iter().filter(|it| **it > 60).count();
        let (seconds, ratios) =
            ([500, 990, 999].map(|at| seconds[at]), [50, 500, 950].map(|at| ratios[at]));
        println!("{packets_per_s}/s, {share}: {seconds:?} s, {late} late, {ratios:.3?}");
    }
}

#[test]
fn a_link_stays_named_while_it_flaps_and_not_once_it_is_mended() {
    let mut net = Net::cores(1);
    net.loss.extend([((1, 2), 0.25), ((2, 1), 0.25)]);
    net.seconds_until_named(0).unwrap();
    net.cut.insert((1, 2));
    net.wait(3000);
    net.cut.clear();
    net.loss.clear();
    net.wait(2500);
    assert!(net.loss_to_2()[1].is_lossy);
    net.wait(30_000);
    assert!(net.loss_to_2().iter().all(|it| !it.is_lossy && it.sent > 0));
}

#[test]
fn errors_refusals_outages_and_restarts_are_no_loss() {
    let mut net = Net::cores(2);
    let mut forged = segment(&[2, 1]).up(0);
    forged.1[1].mac[0] ^= 1;
    let forged = path(&[forged]);
    for second in 0..60 {
        (0..20).for_each(|_| net.send_over(1, 2, &forged));
        net.carry_for_a_second(100);
        match second {
            20 => net.cut.extend([(1, 2), (2, 1)]),
            25 => net.cut.clear(),
            40 => {
                let (now, node) = (net.now, net.node(1, 2));
                node.watch = Watch::new(node.table.clone(), now, 77);
            }
            _ => {}
        }
        let all = [net.loss_to_1(), net.loss_to_2()].concat();
        assert!(all.iter().all(|it| it.lost + it.lost_while_full == 0), "{second}: {all:?}");
    }
    assert!(net.loss_to_1()[0].sent > 200, "the errors about the forged hop are counted");
    assert!(net.loss_to_2()[0].sent > 1000);
}

#[test]
fn one_short_cut_is_no_lossy_link() {
    let mut net = Net::cores(3);
    for second in 0..30 {
        net.cut.clear();
        net.cut.extend((second == 10).then_some((1, 2)));
        net.carry_for_a_second(1000);
        assert!(!net.loss_to_2()[1].is_lossy);
    }
    assert!(net.loss_to_2()[1].lost >= 1000);
}

#[test]
fn reports_are_few_on_a_calm_link_and_bounded_on_a_lossy_one() {
    let mut net = Net::cores(4);
    let per_second = |net: &mut Net| {
        net.wait(20_000);
        net.link_reports = 0;
        net.wait(12_000);
        net.link_reports / 12
    };
    assert!(per_second(&mut net) <= 2 * 7);
    net.loss.insert((1, 2), 0.1);
    assert!((40..=41 + 7).contains(&per_second(&mut net)));
    net.loss.clear();
    assert!(per_second(&mut net) <= 2 * 7);
}

#[test]
fn measuring_leaves_a_full_thin_line_to_its_traffic() {
    let packet = udp(host(1), host(2), &path(&[segment(&[2, 1]).up(0)]), &[0; 1000]);
    // The line has room for 7.2 of these a second, and is offered 8.
    for seed in 0..5 {
        let mut net = Net::cores(seed);
        net.thin.insert((1, 2), ThinLine::default());
        net.received.clear();
        for _ in 0..8 * 30 {
            net.send(1, 2, &packet);
            net.wait(125);
        }
        let arrived = net.received.iter().filter(|(_, it)| it.len() == packet.len()).count();
        assert!(arrived >= 195, "seed {seed}: {arrived} of about 215");
    }
}

#[test]
fn a_neighbour_that_announces_nothing_is_sent_no_report_and_its_polls_give_the_round_trip() {
    let mut net = Net::cores(5);
    net.foreign = Some(2);
    net.wait(1000);
    net.wait(40_000);
    let Quality { is_measured, incoming, outgoing, round_trip } = net.quality(1, 2);
    assert_eq!((is_measured, incoming, outgoing), (false, None, None));
    assert!(round_trip.is_some());
    assert_eq!(net.quality(2, 1).incoming, None, "nothing has come from 1");
}
