//! Copies avoid the routers of a network that every path crosses (FO-49).

use tessa_endpoint::Path;
use tessa_path::testing::{Link, Net};

use super::*;

const WAYS: u16 = 12;
const HUB: IsdAs = IsdAs::new(1, 3);

/// The longest delay of a flow whose ways all enter `far` by one router, which falls silent. They take
/// about `each` ms. Only the slowest, of 42 ms more, has another.
fn worst_delay_as_a_router_dies(far: IsdAs, each: u64, protected: bool) -> Duration {
    let mut links = Vec::new();
    for way in 1..=WAYS {
        let via = IsdAs::new(1, 10 + u64::from(way));
        let (delay, router) = if way < WAYS { (each + u64::from(way), 1) } else { (each + 41, 2) };
        links.extend([(ALICE, via, 1, 0), (via, far, delay, router)]);
    }
    links.extend((far != BOB).then_some((far, BOB, 0, 0)));
    let signed = (1..).zip(&links).map(|(id, &(child, parent, delay, router))| {
        Link::child(parent, child).ids(id, id).routers(router, 0).latency_ms(delay as u32)
    });
    let segments = Net::new(&Vec::from_iter(signed)).segments(ALICE);
    let mut paths = Vec::from_iter(segments.iter().filter_map(Path::back_along));
    paths.sort_by_key(Path::latency);
    assert_eq!(paths.len(), usize::from(WAYS));

    let mut world = warmed(&Vec::from_iter(links.iter().map(|it| (it.0, it.1, it.2))));
    let (route, now) = (world.routes[0].1, world.now);
    world.host(ALICE).set_paths(route, Ok(paths.into()), now);
    for tick in 0..100 {
        if tick == 50 {
            (1..WAYS).for_each(|way| world.link(2 * way).faults = [Fault::CUT; 2]);
        }
        world.send_as(ALICE, BOB, 200, |it| it.protected = protected);
        world.run(ms(50));
    }
    world.run(5 * SECOND);
    world.messages[1..].iter().map(|it| it.delay().unwrap()).max().unwrap()
}

/// Promise 4's first row, with the widest margin.
#[test]
fn a_cover_avoids_a_router_of_the_receiver_or_of_its_only_provider() {
    for far in [BOB, HUB] {
        let worst = worst_delay_as_a_router_dies(far, 190, false);
        assert!(worst <= ms(3 * 232 + 200), "{worst:?} by {far}");
    }
}

#[test]
fn a_protected_copy_does_so_too() {
    for far in [BOB, HUB] {
        assert_eq!(worst_delay_as_a_router_dies(far, 190, true), ms(232), "by {far}");
    }
}

#[test]
fn a_busy_flow_leaves_a_router_of_the_receiver_after_one_timeout() {
    let worst = worst_delay_as_a_router_dies(BOB, 90, false);
    assert!(worst <= ms(3 * 132 + 45), "{worst:?} is past the first row of promise 4");
}

#[test]
fn a_host_whose_routers_wait_takes_a_slower_line_past_fewer_of_them() {
    let takes_the_direct_line = |router_delay| {
        let mut world = World::new(&[(ALICE, BOB, 12), (ALICE, NEAR, 2), (NEAR, BOB, 2)], 1);
        for network in [ALICE, BOB] {
            world.start(network, Default::default());
        }
        world.host(ALICE).set_router_delay(ms(router_delay));
        stream(&mut world, 200, ms(10), 2 * SECOND);
        world.messages.last().unwrap().last_use(1).is_some()
    };
    assert_eq!([0, 12].map(takes_the_direct_line), [false, true]);
}
