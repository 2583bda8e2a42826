//! Seeded runs in which one host has many quiet flows, and links turn hostile one after another.

use fastrand::Rng;
use tessa_wire::IsdAs;

use super::World;
use super::tangle::{Flow, Hostile, conclude};
use super::trial::{LIMIT, TICK, Trial, draw_faults, load};

/// Two links in use turn hostile, some seconds apart. Each member has two ways into a mesh of cores.
/// The receivers are members, or hosts behind one of three.
pub(super) fn hostile_in_turn(random: &mut Rng) -> Result<Trial, String> {
    let networks = |first: u64, count: u64| {
        Vec::from_iter((first..first + count).map(|asn| IsdAs::new(1, asn)))
    };
    let (cores, sender) = (networks(1, 4), IsdAs::new(1, 9));
    let (receivers, sites) = (networks(100, random.u64(40..=120)), networks(10, 3));
    let are_hosts = random.bool();
    let members = [&[sender][..], if are_hosts { &sites } else { &receivers }].concat();
    let (span, mut links) = ([4, 10, 25][random.usize(..3)], Vec::new());
    for (place, &core) in cores.iter().enumerate() {
        links.extend(cores[..place].iter().map(|&other| (core, other, random.u64(1..=span))));
    }
    for &member in &members {
        let first = random.usize(..4);
        let parents = [first, (first + random.usize(1..4)) % 4];
        links.extend(parents.map(|core| (member, cores[core], random.u64(1..=5))));
    }
    if are_hosts {
        links.extend(receivers.iter().map(|&host| (sites[random.usize(..3)], host, 0)));
    }
    let mut world = World::new(&links, random.u64(..));
    receivers.iter().for_each(|&it| world.no_transit(it));
    receivers.iter().chain([&sender]).for_each(|&it| world.start(it, Default::default()));

    let mut rate = || [0.5, 0.5, 1.0, 2.0, 2.0, 10.0][random.usize(..6)] * TICK.as_secs_f64();
    let flows: Vec<Flow> = receivers.iter().map(|&to| (sender, to, rate())).collect();
    for &to in &receivers {
        world.send(sender, to, 16);
        world.run(TICK);
    }
    load(&mut world, &flows, 2 * LIMIT, random);
    let mut hostile: Vec<Hostile> = Vec::new();
    for _ in 0..2 {
        let latest = world.messages.iter().rev().find_map(|it| it.packets.last());
        let hops = latest.ok_or("nothing was sent")?.1.hops();
        let link = hops[random.usize(..hops.len() - 1 - usize::from(are_hosts))].egress;
        if hostile.iter().all(|&(other, ..)| other != link) {
            world.link(link).faults = draw_faults(random);
            hostile.push((link, world.link(link).faults, world.now.mono));
        }
        load(&mut world, &flows, 4 * LIMIT, random);
    }
    conclude(world, &flows, &[], &hostile)
}

/// Every link loses 1% while a host sends 50 messages a second to each of 20 peers. Then one link
/// that they use loses 20% or more.
pub(super) fn hostile_among_lossy(random: &mut Rng) -> Result<Trial, String> {
    let [sender, near, far] = [1, 2, 3].map(|asn| IsdAs::new(1, asn));
    let peers = Vec::from_iter((10..30).map(|asn| IsdAs::new(1, asn)));
    let mut links = vec![(sender, near, 10), (sender, far, 30)];
    links.extend(peers.iter().flat_map(|&peer| [(near, peer, 10), (far, peer, 30)]));
    let mut world = World::new(&links, random.u64(..));
    peers.iter().chain([&sender]).for_each(|&it| world.start(it, Default::default()));
    world.network.links.iter_mut().for_each(|link| link.faults[0].loss = 0.01);
    let flows: Vec<Flow> =
        peers.iter().map(|&to| (sender, to, 50.0 * TICK.as_secs_f64())).collect();
    let load = |world: &mut World, seconds: u32, random: &mut Rng| {
        for _ in 0..seconds * 200 {
            for &(from, to, _) in flows.iter().filter(|flow| random.f64() < flow.2) {
                world.send(from, to, 256);
            }
            world.run(TICK);
        }
    };
    load(&mut world, 4, random);
    let link = [1, 3][random.usize(..2)];
    world.link(link).faults[0].loss = [0.25, 0.5, 1.0][random.usize(..3)];
    let hostile = (link, world.link(link).faults, world.now.mono);
    load(&mut world, 3, random);
    conclude(world, &flows, &[], &[hostile])
}
