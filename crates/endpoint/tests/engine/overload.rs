//! Past capacity, senders are pushed back, and the network recovers by itself.

use tessa_endpoint::NotSent;
use tessa_endpoint::sim::Fault;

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
