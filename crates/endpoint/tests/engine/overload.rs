//! Past capacity, senders are pushed back, and the network recovers by itself.

use std::collections::BTreeSet;
use std::ops::Range;

use tessa_endpoint::NotSent;
use tessa_endpoint::sim::{Fault, Line, Record};

use super::*;

/// Ten senders share a link that carries 2,000 messages and their receipts a second.
#[test]
fn twice_the_capacity_is_pushed_back_and_half_of_it_recovers() {
    for longest_queue in [ms(100), 2 * SECOND] {
        let senders: Vec<_> = (10..20).map(|asn| IsdAs::new(1, asn)).collect();
        let mut links = vec![(NEAR, BOB, 10), (ALICE, NEAR, 5)];
        links.extend(senders.iter().map(|&sender| (sender, NEAR, 5)));
        let mut world = warmed(&links);
        senders.iter().for_each(|&sender| world.start(sender, Default::default()));
        world.link(1).capacity = Some((Duration::from_micros(250), longest_queue));
        let mut offer = |gap: Duration, seconds: u32| {
            let first = world.messages.len();
            for turn in 0..(seconds * SECOND).as_micros() / gap.as_micros() {
                world.send(senders[turn as usize % senders.len()], BOB, 256);
                world.run(gap);
            }
            first..world.messages.len()
        };
        offer(ms(1), 1);
        let overload = offer(Duration::from_micros(250), 8);
        offer(ms(1), 3);
        let recovered = offer(ms(1), 2);
        world.run(6 * SECOND);

        let count =
            |wanted: Outcome| overload.clone().filter(|&it| outcome(&world, it) == wanted).count();
        let (delivered, refused) =
            (count(Outcome::Acknowledged), count(Outcome::NotSent(NotSent::Busy)));
        let worst = recovered.map(|it| world.messages[it].delay().unwrap_or(Duration::MAX)).max();
        println!("{longest_queue:?}: {delivered} delivered, {refused} refused, then {worst:?}");
        assert!(delivered > 8 * 2000 * 7 / 10, "the link was wasted");
        assert_eq!(delivered + refused, overload.len(), "outcomes were left unknown");
        assert!(worst < Some(ms(50)));
    }
}

#[test]
fn a_host_that_knows_of_a_longer_batching_wait_does_not_take_it_for_loss() {
    let is_resent = |extra_wait| {
        let mut world = diamond();
        world.host(ALICE).set_extra_wait(extra_wait);
        let slow = Fault { delay: ms(40), ..Fault::default() };
        (1..=4).for_each(|link| world.link(link).faults = [slow; 2]);
        let message = world.send(ALICE, BOB, 256);
        world.run(SECOND);
        assert_all_delivered(&world, ms(200));
        world.messages[message].resent_at.is_some()
    };
    assert_eq!([ms(0), ms(44)].map(is_resent), [true, false]);
}

/// Ten senders with two ways each to a link that carries 4,000 messages and their receipts a second.
struct Crowd {
    world: World,
    senders: Vec<IsdAs>,
}

impl Crowd {
    const EACH_PACKET: Duration = Duration::from_micros(125);

    fn new() -> Crowd {
        let senders: Vec<_> = (10..20).map(|asn| IsdAs::new(1, asn)).collect();
        let mut links = vec![(NEAR, BOB, 10), (ALICE, NEAR, 5), (FAR, NEAR, 5)];
        links.extend(senders.iter().flat_map(|&sender| [(sender, NEAR, 5), (sender, FAR, 5)]));
        let mut world = warmed(&links);
        senders.iter().for_each(|&sender| world.start(sender, Default::default()));
        let mut crowd = Crowd { world, senders };
        crowd.slow_down(1);
        crowd.offer(1000, 3 * SECOND);
        crowd
    }

    fn slow_down(&mut self, factor: u32) {
        self.world.link(1).capacity = Some((Self::EACH_PACKET * factor, 5 * SECOND));
    }

    fn offer(&mut self, per_second: u32, duration: Duration) -> Range<usize> {
        let first = self.world.messages.len();
        for turn in 0..(duration * per_second).as_secs() as usize {
            self.world.send(self.senders[turn % self.senders.len()], BOB, 256);
            self.world.run(SECOND / per_second);
        }
        first..self.world.messages.len()
    }

    fn worst_delay(&self, messages: Range<usize>) -> Duration {
        let delay = |it: usize| self.world.messages[it].delay().unwrap_or(Duration::MAX);
        messages.map(delay).max().unwrap()
    }

    fn resent(&self) -> usize {
        self.world.messages.iter().filter(|it| it.settled.as_ref().unwrap().resent).count()
    }
}

#[test]
fn a_second_at_half_speed_costs_few_resends_and_is_made_up_at_once() {
    let mut crowd = Crowd::new();
    crowd.offer(3000, SECOND);
    crowd.slow_down(2);
    let dip = crowd.offer(3000, SECOND);
    crowd.slow_down(1);
    // What is queued by now still leaves at half speed, for 0.4 s. That makes a backlog of 1,400
    // messages, and each further second has room for 1,000.
    let catching_up = crowd.offer(3000, ms(2200));
    let after = crowd.offer(3000, SECOND);
    crowd.world.run(6 * SECOND);
    let delays = [dip, catching_up, after].map(|phase| crowd.worst_delay(phase));
    println!("{delays:?}, {} resent", crowd.resent());
    assert_all_delivered(&crowd.world, ms(700));
    assert!(crowd.resent() < 150 && delays[2] < ms(30));
}

#[test]
fn past_capacity_the_network_stays_full_and_senders_soon_hear_of_it() {
    let mut crowd = Crowd::new();
    let began = crowd.world.now.mono;
    let overload = crowd.offer(8000, 5 * SECOND);
    crowd.offer(2000, ms(1500));
    let after = crowd.offer(2000, SECOND);
    crowd.world.run(6 * SECOND);
    let (world, last_seconds) = (&crowd.world, began + 2 * SECOND..began + 5 * SECOND);
    let arrivals = world.messages.iter().flat_map(|it| &it.delivered);
    let delivered = arrivals.filter(|&at| last_seconds.contains(at)).count();
    let is_refused = |&it: &usize| outcome(world, it) == Outcome::NotSent(NotSent::Busy);
    let first = overload.clone().find(is_refused).map(|it| world.messages[it].submitted - began);
    let longest = overload.filter_map(|it| world.messages[it].delay()).max().unwrap();
    println!("{delivered} delivered, first refusal {first:?}, {longest:?}, {}", crowd.resent());
    assert!(delivered > 3 * 4000 * 95 / 100, "the link was wasted");
    assert!(first.is_some_and(|first| first < ms(1500)) && longest < ms(1500));
    assert!(crowd.worst_delay(after) < ms(30));
}

/// Twenty peers, each with a fast way and one three times as long. Every link loses a little.
/// Twenty peers with a near and a far way each, on links that all lose 1%.
struct Noisy {
    world: World,
    peers: Vec<IsdAs>,
}

impl Noisy {
    fn new() -> Noisy {
        let peers: Vec<_> = (10..30).map(|asn| IsdAs::new(1, asn)).collect();
        let mut links = vec![(ALICE, NEAR, 10), (ALICE, FAR, 30), (NEAR, BOB, 10)];
        links.extend(peers.iter().flat_map(|&peer| [(NEAR, peer, 10), (FAR, peer, 30)]));
        let mut world = warmed(&links);
        peers.iter().for_each(|&peer| world.start(peer, Default::default()));
        (1..=links.len() as u16).for_each(|link| world.link(link).faults[0].loss = 0.01);
        Noisy { world, peers }
    }

    fn pay(&mut self, turns: Range<usize>) {
        for turn in turns {
            self.world.send(ALICE, self.peers[turn % self.peers.len()], 256);
            self.world.run(ms(1));
        }
    }

    /// After 5 s of payments with no other fault.
    fn settled() -> World {
        let mut noisy = Noisy::new();
        noisy.pay(0..5000);
        noisy.world.run(2 * SECOND);
        assert_all_delivered(&noisy.world, SECOND);
        noisy.world
    }

    /// Has one link lose more, in twelve ways. `check` gets the link, its loss and the messages since.
    fn with_hostile_link(check: impl Fn(u16, f64, &[Record])) {
        for (link, loss, onset) in
            (0..12).map(|turn| ([1, 4][turn % 2], [0.25, 0.5, 1.0][turn % 3], 4000 + 37 * turn))
        {
            let mut noisy = Noisy::new();
            noisy.pay(0..onset);
            noisy.world.link(link).faults[0].loss = loss;
            noisy.pay(onset..onset + 3000);
            check(link, loss, &noisy.world.messages[onset + 1..]);
        }
    }
}

#[test]
fn loss_on_all_sides_keeps_flows_on_the_direct_ways_and_probes_in_bounds() {
    let mut world = Noisy::settled();
    let wandered = world.messages.iter().filter(|it| it.packets[0].1.hops().len() > 3).count();
    let probes = world.host(ALICE).stats().probes;
    assert!(wandered < 250 && probes < 2500, "{wandered} took a detour, after {probes} probes");
}

#[test]
fn loss_on_all_sides_does_not_scatter_flows_onto_longer_paths() {
    let began_far = |it: &&Record| it.packets[0].1.hops()[1].isd_as == FAR;
    let scattered = Noisy::settled().messages[3000..].iter().filter(began_far).count();
    assert!(scattered < 100, "{scattered} of the last 2,000 took the long way");
}

#[test]
fn a_lossy_link_stands_out_from_loss_on_all_sides() {
    Noisy::with_hostile_link(|link, loss, messages| {
        for peer in BTreeSet::from_iter(messages.iter().map(|it| it.ends[1])) {
            let since = || messages.iter().filter(|it| it.ends[1] == peer);
            let first_loss = since().find(|it| {
                it.resent_at.is_some()
                    && it.packets[0].1.hops().iter().any(|hop| hop.egress == link)
            });
            let last_use = since().filter_map(|it| it.last_use(link)).max();
            let stayed = last_use.zip(first_loss).map(|(last, first)| last - first.submitted);
            assert!(
                stayed <= Some(SECOND),
                "to {peer}: link {link} lost {loss}, and was used for {stayed:?}"
            );
        }
    });
}

/// A peer that has lost nothing on the link must not resend over it after a stray loss elsewhere.
#[test]
fn a_whole_host_leaves_a_lossy_link_within_a_second_of_its_first_loss() {
    Noisy::with_hostile_link(|link, loss, since| {
        let first_loss =
            since.iter().find(|it| it.resent_at.is_some() && it.last_use(link).is_some());
        let last_use = since.iter().filter_map(|it| it.last_use(link)).max().unwrap();
        let stayed = last_use - first_loss.unwrap().submitted;
        assert!(stayed <= SECOND, "link {link} lost {loss}, and was used for {stayed:?}");
    });
}

/// With round trips of 400 ms there is no time to try the same path again.
#[test]
fn a_hostile_link_is_left_in_time_also_amid_scattered_loss_on_long_paths() {
    let peers: Vec<_> = (10..30).map(|asn| IsdAs::new(1, asn)).collect();
    let mut links = vec![(ALICE, NEAR, 100), (ALICE, FAR, 110), (NEAR, BOB, 10)];
    links.extend(peers.iter().flat_map(|&peer| [(NEAR, peer, 100), (FAR, peer, 110)]));
    let mut world = warmed(&links);
    peers.iter().for_each(|&peer| world.start(peer, Default::default()));
    (4..=links.len() as u16).step_by(2).for_each(|link| world.link(link).faults[0].loss = 0.03);
    for turn in 0..5000 {
        if turn == 4000 {
            world.link(1).faults[0].loss = 0.5;
        }
        world.send(ALICE, peers[turn % peers.len()], 256);
        world.run(ms(1));
    }
    world.run(2 * SECOND);
    let slowest = world.messages[4000..].iter().max_by_key(|it| it.delay().unwrap()).unwrap();
    assert!(slowest.delay() < Some(SECOND), "to {}: {:?}", slowest.ends[1], slowest.packets);
}

#[test]
fn a_peer_that_falls_behind_is_not_buried_in_resends() {
    let mut world = diamond();
    let behind = Fault { delay: ms(800), ..Fault::default() };
    [2, 4].into_iter().for_each(|link| world.link(link).faults[0] = behind);
    // Few enough that the host as a whole is not stressed.
    stream(&mut world, 256, ms(200), 2 * SECOND);
    let before = world.host(ALICE).stats();
    stream(&mut world, 256, ms(200), 4 * SECOND);
    let after = world.host(ALICE).stats();
    assert_eq!(after.packets_sent - after.probes - (before.packets_sent - before.probes), 20);
    world.run(2 * SECOND);
    assert_all_delivered(&world, SECOND);
}

/// Forty peers, each too quiet for its own window to matter, lie behind two cores whose short queues
/// drop what they cannot carry: 2,000 messages a second each. Nobody moves during an overload, so one
/// of them stays idle.
#[test]
fn many_quiet_flows_that_overload_every_path_are_held_back_together() {
    let peers: Vec<_> = (10..50).map(|asn| IsdAs::new(1, asn)).collect();
    let mut links = vec![(ALICE, NEAR, 30), (ALICE, FAR, 32), (NEAR, BOB, 10)];
    links.extend(peers.iter().flat_map(|&peer| [(NEAR, peer, 10), (FAR, peer, 10)]));
    let mut world = warmed(&links);
    for &peer in &peers {
        world.start(peer, Default::default());
        world.send(ALICE, peer, 16);
    }
    world.run(2 * SECOND);
    (1..=2).for_each(|link| world.link(link).capacity = Some((ms(1) / 4, ms(10))));
    let (first, before) = (world.messages.len(), world.host(ALICE).stats().packets_sent);
    let mut random = fastrand::Rng::with_seed(1);
    for _ in 0..48_000 {
        world.send(ALICE, peers[random.usize(..peers.len())], 1000);
        world.run(ms(1) / 8);
    }
    world.run(6 * SECOND);
    let count = |wanted: fn(&Outcome) -> bool| {
        (first..first + 48_000).filter(|&it| wanted(&outcome(&world, it))).count()
    };
    let delivered = count(|it| *it == Outcome::Acknowledged);
    let unknown = count(|it| matches!(it, Outcome::Unknown(_)));
    let packets = (world.host(ALICE).stats().packets_sent - before) as usize;
    println!("{delivered} delivered, {unknown} unknown, {packets} packets");
    assert!(delivered > 6 * 2000 && unknown == 0 && packets < 40_000);
}

/// A hundred peers lie behind two uplinks. For a second and a half the faster carries 60% of what is
/// offered, and queues the rest, as a machine does that has lost its processors.
#[test]
fn a_queue_on_one_uplink_is_left_and_holds_nothing_back_afterwards() {
    for has_spare in [true, false] {
        let peers: Vec<_> = (10..110).map(|asn| IsdAs::new(1, asn)).collect();
        let mut links = vec![(ALICE, NEAR, 2), (NEAR, BOB, 10)];
        links.extend(has_spare.then_some((ALICE, NEAR, 12)));
        links.extend(peers.iter().map(|&peer| (NEAR, peer, 15)));
        let mut world = warmed(&links);
        for &peer in &peers {
            world.start(peer, Default::default());
            world.send(ALICE, peer, 16);
        }
        world.run(2 * SECOND);
        let (first, mut random) = (world.messages.len(), fastrand::Rng::with_seed(1));
        for tick in 0..4000 {
            world.link(1).line =
                (500..2000).contains(&tick).then_some(Line { mbit: 72, queue: 5 * SECOND });
            (0..20).for_each(|_| _ = world.send(ALICE, peers[random.usize(..100)], 600));
            world.run(ms(1));
        }
        world.run(2 * SECOND);
        assert_all_delivered(&world, if has_spare { ms(600) } else { ms(1200) });
        assert!(world.messages[first + 20 * 3000..].iter().all(|it| it.delay() < Some(ms(40))));
    }
}

/// A stampede takes the processors, so every link's routers run only now and then, and a host's timeouts
/// prove false by the hundred.
#[test]
fn a_cut_with_a_stampede_keeps_the_second() {
    let peers: Vec<_> = (10..110).map(|asn| IsdAs::new(1, asn)).collect();
    let mut links = vec![(ALICE, NEAR, 30), (ALICE, FAR, 40), (NEAR, BOB, 10)];
    links.extend(peers.iter().flat_map(|&peer| [(NEAR, peer, 30), (FAR, peer, 40)]));
    let (mut world, mut random) = (warmed(&links), fastrand::Rng::with_seed(1));
    for &peer in &peers {
        world.no_transit(peer);
        world.start(peer, Default::default());
    }
    for tick in 0..5000 {
        if tick == 3100 {
            (1..=links.len() as u16).for_each(|link| world.link(link).wait = ms(150));
        } else if tick == 3300 {
            world.link(1).faults = [Fault::CUT; 2];
        }
        world.send(ALICE, peers[random.usize(..peers.len())], 256);
        world.run(ms(1));
    }
    world.run(6 * SECOND);
    let late = world.messages.iter().filter(|it| it.delay().is_none_or(|it| it > SECOND)).count();
    assert!(late == 0, "{late} messages broke the second");
}
