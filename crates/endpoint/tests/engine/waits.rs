//! Timers count in the waits that routers and receivers report, and no further.

use tessa_endpoint::sim::{Make, Pace};
use tessa_wire::notice::{Load, Notice, Part, Report, Share};
use tessa_wire::{HopKey, ScionAddr};

use super::*;

/// In a domain of their own, since no real path returns to a domain that it has left.
const DAVE: IsdAs = IsdAs::new(4, 1);
const CAROL: IsdAs = IsdAs::new(4, 2);

/// Has `member` say, with the key of `signer`, that its router is a minute behind. It quotes Alice's last
/// packet, and comes back along the path of `came_by`.
fn tell(world: &mut World, names: [IsdAs; 2], came_by: &[u8]) {
    claim(world, names, Load { wait: 60 * SECOND, share: Share(1) }, came_by);
}

fn claim(world: &mut World, [member, signer]: [IsdAs; 2], load: Load, came_by: &[u8]) {
    let quoted = world.last_packets[&ALICE].clone();
    let udp = Packet::parse(&*quoted).unwrap();
    let udp = udp.udp().unwrap();
    let router = tessa_config::Router {
        name: "router-0".into(),
        internal_addr: World::address(member).host,
        interfaces: Vec::new(),
    };
    let report =
        Report { isd_as: member, part: Part::Router(router.tag()), load, at: world.now.wall };
    let signature = HopKey::new(u128::from(signer.0).to_be_bytes()).notices().sign(report);
    let notice = Notice { quote: *udp.payload[1..].first_chunk().unwrap(), report, signature };
    let back = Packet::parse(came_by).unwrap().reply_path().unwrap();
    let mut packet = Vec::new();
    Header::new(ScionAddr { isd_as: member, port: 0, ..udp.dst }, udp.src, &back)
        .write_udp_with(&mut packet, |out| notice.write(out));
    world.inject(ALICE, &packet);
}

/// Alice reaches Dave and Carol by Near in 20 ms, and by Far in 60 ms. Her last packet went to Dave.
fn behind_real_routers() -> World {
    let ends = [ALICE, DAVE, CAROL].into_iter();
    let mut world =
        World::new(&Vec::from_iter(ends.flat_map(|it| [(it, NEAR, 10), (it, FAR, 30)])), 1);
    [ALICE, DAVE, CAROL, NEAR, FAR]
        .into_iter()
        .for_each(|it| world.start_routers(it, Make::Present));
    [ALICE, DAVE, CAROL].into_iter().for_each(|it| world.start(it, Default::default()));
    world.run(2 * SECOND);
    for to in [CAROL, DAVE].repeat(20) {
        world.send(ALICE, to, 100);
        world.run(ms(50));
    }
    world
}

/// How much later a message to `to` gets round a hostile link after `lie`, which gets Alice's last packet.
fn held_back(to: IsdAs, lie: impl Fn(&mut World, &[u8])) -> Duration {
    let [honest, lying] = [false, true].map(|lies| {
        let mut world = behind_real_routers();
        let last = world.last_packets[&ALICE].clone();
        if lies {
            lie(&mut world, &last);
        }
        (world.link(1).is_hostile, world.link(1).faults) = (true, [Fault::CUT; 2]);
        let message = world.send(ALICE, to, 100);
        world.run(2 * SECOND);
        world.messages[message].delay().unwrap()
    });
    lying - honest
}

#[test]
fn a_signed_report_counts_for_every_flow_through_its_router_and_for_200_ms_at_most() {
    for to in [DAVE, CAROL] {
        assert_eq!(held_back(to, |world, last| tell(world, [NEAR; 2], last)), ms(200));
    }
}

#[test]
fn a_forged_one_counts_only_on_the_path_that_holds_its_forger() {
    let held = [DAVE, CAROL].map(|to| held_back(to, |world, last| tell(world, [NEAR, DAVE], last)));
    assert_eq!(held, [ms(200), Duration::ZERO]);
}

/// Near drops payments, and answers each with a report. From 3 s on, the receiver keeps having this `stall`.
/// Returns for how long the flow uses Near after its first loss.
fn stay_on_a_liar(gap: u32, loss: f64, (signer, share): (IsdAs, u8), stall: Duration) -> Duration {
    let mut world = behind_real_routers();
    let (first, by_near) = (world.messages.len(), world.last_packets[&ALICE].clone());
    (world.link(1).is_hostile, world.link(1).faults[0].loss) = (true, loss);
    for tick in 0..10_000 {
        if tick % (gap / 2) == 0 {
            world.send(ALICE, DAVE, 1028);
        }
        if tick >= 1500 && tick % 750 == 0 {
            world.stall(DAVE, stall);
        }
        world.run(ms(2));
        let path = |packet: &[u8]| Packet::parse(packet).unwrap().reply_path().unwrap();
        if tick % 10 == 0 && path(&world.last_packets[&ALICE]) == path(&by_near) {
            let load = Load { wait: ms(100), share: Share(share) };
            claim(&mut world, [NEAR, signer], load, &by_near);
        }
    }
    let messages = || world.messages[first..].iter();
    let lost = messages().find(|it| it.resent_at.is_some()).map(|it| it.submitted);
    let last = messages().filter_map(|it| it.last_use(1)).max().unwrap();
    last - lost.unwrap_or(last)
}

/// The delay that a report may add is 200 ms.
#[test]
fn a_carrier_that_claims_a_queue_is_left_all_the_same() {
    let mut stays = Vec::new();
    for (gap, loss) in [(10, 0.5), (10, 0.25), (2, 0.25), (50, 0.25), (200, 0.25), (200, 0.9)] {
        for lie in [(NEAR, 80), (DAVE, 80), (NEAR, 1), (DAVE, 1)] {
            stays.push(stay_on_a_liar(gap, loss, lie, Duration::ZERO));
        }
    }
    assert!(stays.iter().all(|&it| it < SECOND), "{stays:?}");
}

/// CO-3. Each stall has the sound path seem to fail.
#[test]
fn stalls_of_the_receiver_send_no_flow_back_to_a_carrier_that_claims_a_queue() {
    let mut stays = Vec::new();
    for (stall, loss) in [60, 100, 150, 250].into_iter().flat_map(|it| [(it, 0.5), (it, 0.3)]) {
        for signer in [NEAR, DAVE] {
            stays.push(stay_on_a_liar(10, loss, (signer, 80), ms(stall)));
        }
    }
    assert!(stays.iter().all(|&it| it < SECOND), "{stays:?}");
}

#[test]
fn one_from_off_the_path_counts_for_nothing() {
    assert_eq!(held_back(DAVE, |world, last| tell(world, [FAR; 2], last)), Duration::ZERO);
    let by_another_way = |world: &mut World, _: &[u8]| {
        let other = world.last_packets[&CAROL].clone();
        tell(world, [NEAR; 2], &other);
        assert_eq!(world.host(ALICE).stats().hints_ignored, 1);
    };
    assert_eq!(held_back(DAVE, by_another_way), Duration::ZERO);
}

#[test]
fn a_starved_receiver_says_so_and_is_sent_nothing_twice() {
    let mut world = diamond();
    for round in 0..30 {
        world.stall(BOB, ms(120 + 50 * (round % 3)));
        stream(&mut world, 100, ms(10), ms(250));
    }
    world.run(SECOND);
    assert_all_delivered(&world, ms(300));
    let resent = world.messages[100..].iter().filter(|it| it.resent_at.is_some()).count();
    assert_eq!(resent, 0);
}

/// Bob has this `stall` again and again. Then a link is cut under five messages, and a notice says so.
/// More follow at this `gap`. Returns the longest that one of the five waits for its resend.
fn cut_before_a_lagging_receiver(stall: Duration, gap: u64) -> Duration {
    let mut world = diamond();
    let lag = |world: &mut World, gap, rounds| {
        for _ in 0..rounds {
            world.stall(BOB, stall);
            let until = world.now.mono + stall + ms(10);
            stream(world, 100, ms(gap), stall + ms(10));
            world.run(until - world.now.mono);
        }
    };
    lag(&mut world, 50, 5);
    let path = world.messages.iter().rev().find_map(|it| it.packets.first()).unwrap().1.clone();
    let (link, first) = (path.hops()[0].egress, world.messages.len());
    world.link(link).faults = [Fault::CUT; 2];
    stream(&mut world, 100, ms(1), ms(5));
    world.inject(ALICE, &notice_of(link, &world.last_packets[&ALICE]));
    lag(&mut world, gap, 8);
    world.run(3 * SECOND);
    let waits = world.messages[first..first + 5].iter();
    waits.filter_map(|it| Some(it.resent_at? - it.packets[0].0)).max().unwrap()
}

/// So many timeouts have proved false that the notice resends nothing.
#[test]
fn a_receivers_lag_keeps_no_message_waiting_on_a_dead_path() {
    let [busy, quiet] = [10, 1000].map(|gap| cut_before_a_lagging_receiver(ms(500), gap));
    assert!(busy < ms(700), "{busy:?}, although later messages were acked");
    assert!(quiet < SECOND, "{quiet:?}, although the link was reported down");
}

#[test]
fn a_receiver_that_stutters_but_keeps_up_has_nothing_refused() {
    let mut world = diamond();
    stream(&mut world, 2425, ms(1) / 3, SECOND);
    for _ in 0..8 {
        world.stall(BOB, ms(500));
        stream(&mut world, 2425, ms(1) / 3, ms(700));
    }
    world.run(2 * SECOND);
    assert_all_delivered(&world, 2 * SECOND);
}

#[test]
fn a_receipt_that_lies_unread_is_not_taken_for_lost() {
    let mut world = diamond();
    stream(&mut world, 100, ms(10), SECOND);
    // Bob's burst keeps Alice reading for 600 ms, and the receipt for her message lies behind it.
    world.send(BOB, ALICE, 100);
    world.run(SECOND);
    world.set_pace(ALICE, Pace { each_packet: ms(6), ..Pace::default() });
    (0..100).for_each(|_| _ = world.send(BOB, ALICE, 100));
    let message = world.send(ALICE, BOB, 100);
    world.run(3 * SECOND);
    assert_eq!(outcome(&world, message), Outcome::Acknowledged);
    assert_eq!(world.messages[message].resent_at, None);
}

#[test]
fn a_slow_application_is_asked_less_often() {
    let mut world = diamond();
    world.prompt = false;
    let mut packets = Vec::new();
    for _ in 0..3 {
        let before = world.host(ALICE).stats().packets_sent;
        world.send(ALICE, BOB, 100);
        world.run(ms(600));
        let now = world.now;
        world.host(BOB).advance(now);
        for (_, token) in std::mem::take(&mut world.unacknowledged) {
            world.host(BOB).acknowledge(token);
        }
        world.run(ms(50));
        packets.push(world.host(ALICE).stats().packets_sent - before);
    }
    assert_eq!(packets, [3, 1, 1]);
}

#[test]
fn no_report_holds_back_a_packet_that_has_been_overtaken() {
    let mut world = diamond();
    world.stall(BOB, ms(250));
    stream(&mut world, 100, ms(10), ms(300));
    world.link(1).faults = [Fault::CUT, Fault::default()];
    let message = world.send(ALICE, BOB, 100);
    world.link(3).faults = world.link(1).faults;
    world.run(ms(1));
    [1, 3].into_iter().for_each(|link| world.link(link).faults = Default::default());
    stream(&mut world, 100, ms(10), SECOND);
    let record = &world.messages[message];
    assert!(record.resent_at.is_some() && record.delay() < Some(ms(400)), "{:?}", record.delay());
}

#[test]
fn a_host_that_is_behind_itself_takes_no_report_on_a_routers_backlog() {
    let taken = [50, 2000].map(|rate| {
        let mut world = behind_real_routers();
        world.set_pace(ALICE, Pace { wait: ms(2), each_packet: ms(1) });
        for _ in 0..rate {
            world.send(DAVE, ALICE, 100);
            world.run(SECOND / rate);
        }
        world.send_as(ALICE, DAVE, 100, |it| it.leads = true);
        let now = world.now;
        let mut last = Vec::new();
        world.host(ALICE).flush(now, |_, packet| last.push(packet.to_vec()));
        world.last_packets.insert(ALICE, last[0].clone());
        tell(&mut world, [NEAR; 2], &last[0]);
        world.host(ALICE).stats().busy_notices
    });
    assert_eq!(taken, [1, 0]);
}
