//! Seeded runs in which several links fail within a second, among members that all send.
//!
//! A flow counts as having lost a message on every hostile link of a path that it resent from, as in
//! the lab, even where another link took the packet.

use std::net::SocketAddr;
use std::time::Duration;

use fastrand::Rng;
use tessa_clock::Mono;
use tessa_wire::{IfId, IsdAs};

use super::trial::{LIMIT, TICK, Trial, crosses, draw_faults, judge, load};
use super::{Fault, Link, ROUTER, World, bound};

/// A link, what it does in each direction, and since when.
pub(super) type Hostile = (IfId, [Fault; 2], Mono);

/// A sender, a receiver, and the chance of a message in each tick.
pub(super) type Flow = (IsdAs, IsdAs, f64);

/// Starts a flow between each two members, at one of the `rates`, and lets them settle.
fn start_flows(
    world: &mut World,
    members: &[IsdAs],
    rates: [f64; 8],
    random: &mut Rng,
) -> Vec<Flow> {
    let mut flows = Vec::new();
    for &from in members {
        for &to in members.iter().filter(|&&to| to != from) {
            let rate = rates[random.usize(..rates.len())];
            flows.extend((rate > 0.0).then_some((from, to, rate * TICK.as_secs_f64())));
        }
    }
    for &(from, to, _) in &flows {
        world.send(from, to, 16);
    }
    world.run(LIMIT);
    load(world, &flows, 2 * LIMIT, random);
    flows
}

/// Two or three links turn hostile within a second.
pub(super) fn hostile_links(random: &mut Rng) -> Result<Trial, String> {
    let count = random.u64(6..=10);
    let (mut world, members) = tangle(count, 1, &[0, 2, 10, 30], random);
    let rates = [0.0, 0.0, 0.0, 0.0, 0.5, 2.0, 10.0, 40.0];
    let flows = start_flows(&mut world, &members, rates, random);
    let mut hostile: Vec<Hostile> = Vec::new();
    for _ in 0..random.usize(2..=3) {
        let Some(message) = random.choice(&world.messages) else { break };
        let Some((_, path)) = message.packets.first() else { continue };
        let link = path.hops()[random.usize(..path.hops().len() - 1)].egress;
        if hostile.iter().all(|it| it.0 != link) {
            let is_bundled = random.u8(..4) == 0 && !world.link(link).wait.is_zero();
            let faults = draw_faults(random).map(|it| match is_bundled {
                true => Fault { bundle_loss: it.loss, loss: 0.0, ..it },
                false => it,
            });
            world.link(link).faults = faults;
            hostile.push((link, faults, world.now.mono));
            let pause = [0, 0, 100, 500][random.usize(..4)];
            load(&mut world, &flows, Duration::from_millis(pause), random);
        }
    }
    load(&mut world, &flows, 4 * LIMIT, random);
    conclude(world, &flows, &[], &hostile)
}

/// Three routers fall silent at once. They come back, and a few seconds later three others do so.
pub(super) fn dead_routers(random: &mut Rng) -> Result<Trial, String> {
    let count = random.u64(10..=14);
    let (mut world, members) = tangle(count, 2, &[0, 2, 4], random);
    let rates = [0.0, 0.0, 0.0, 0.0, 0.0, 0.5, 2.0, 10.0];
    let flows = start_flows(&mut world, &members, rates, random);
    let episode = |world: &mut World, random: &mut Rng| {
        let routers = [(); 3].map(|()| (members[random.usize(..members.len())], random.u16(..2)));
        let is_dead = |&(id, link): &(IfId, &Link)| {
            link.ends.iter().any(|&end| routers.contains(&(end, id % 2)))
        };
        let dead = (1..).zip(&world.network.links).filter(is_dead);
        let dead: Vec<_> = dead.map(|(id, _)| (id, [Fault::CUT; 2], world.now.mono)).collect();
        dead.iter().for_each(|&(id, faults, _)| world.link(id).faults = faults);
        load(world, &flows, 4 * LIMIT, random);
        dead
    };
    let earlier = episode(&mut world, random);
    earlier.iter().for_each(|it| world.link(it.0).faults = Default::default());
    load(&mut world, &flows, 6 * LIMIT, random);
    let dead = episode(&mut world, random);
    conclude(world, &flows, &earlier, &dead)
}

/// Lets the last messages end, and judges the flows that had a way round the `earlier` faults, and
/// round those that are `hostile` now.
pub(super) fn conclude(
    mut world: World,
    flows: &[Flow],
    earlier: &[Hostile],
    hostile: &[Hostile],
) -> Result<Trial, String> {
    world.run(6 * LIMIT);
    let can_avoid = |&[from, to]: &[IsdAs; 2]| {
        let paths = world.paths(from, to, &Default::default());
        [earlier, hostile]
            .iter()
            .all(|faults| paths.iter().any(|path| faults.iter().all(|it| !crosses(path, it.0))))
    };
    let spared: Vec<_> = flows.iter().map(|it| [it.0, it.1]).filter(can_avoid).collect();
    let judged = judge(&world, &spared, IsdAs::new(9, 9)).and_then(|worst_delay| {
        let faults: Vec<_> = hostile.iter().map(|it| (it.0, it.1)).collect();
        if hostile.iter().all(|it| it.2 == hostile[0].2) {
            let all: Vec<_> = earlier.iter().chain(hostile).map(|it| (it.0, it.1)).collect();
            bound::check(&world, &spared, &Default::default(), &all)?;
        }
        // Last, and all of them, so that a test which puts up with one return excuses nothing else.
        let mut returns = Vec::new();
        for fault in hostile.iter().filter(|it| it.1.iter().any(Fault::is_heavy)) {
            returns.extend(spared.iter().filter_map(|&ends| moved_off(&world, ends, fault).err()));
        }
        if !returns.is_empty() {
            return Err(returns.join("; "));
        }
        Ok(Trial::of(&world, faults, worst_delay))
    });
    let wait = world.link(1).wait;
    judged.map_err(|broken| format!("{broken}, with waits of {wait:?} and {hostile:?}"))
}

/// A ring of `count` members, each with two routers and up to so many `chords`. All routers batch
/// for one of the `waits`, in milliseconds.
fn tangle(count: u64, chords: usize, waits: &[u64], random: &mut Rng) -> (World, Vec<IsdAs>) {
    let members: Vec<_> = (1..=count).map(|asn| IsdAs::new(1, asn)).collect();
    let (count, span) = (members.len(), [2, 8, 25][random.usize(..3)]);
    let mut links = Vec::new();
    for (place, &member) in members.iter().enumerate() {
        links.push((member, members[(place + 1) % count], random.u64(1..=span)));
        for _ in 0..chords {
            if random.bool() {
                let across = members[(place + random.usize(2..count - 1)) % count];
                links.push((member, across, random.u64(1..=span)));
            }
        }
    }
    let mut world = World::new(&links, random.u64(..));
    let wait = Duration::from_millis(waits[random.usize(..waits.len())]);
    let ids = 1..=links.len() as IfId;
    ids.clone().for_each(|id| world.link(id).wait = wait);
    for &member in &members {
        world.start(member, Default::default());
        let router = |id| (id, SocketAddr::new(ROUTER.ip(), ROUTER.port() + id % 2));
        world.host(member).set_routers(ids.clone().map(router));
    }
    (world, members)
}

/// Checks that a flow left a link within the limit of the first message that it resent from there.
fn moved_off(world: &World, ends: [IsdAs; 2], &(link, _, began): &Hostile) -> Result<(), String> {
    let messages = || world.messages.iter().filter(|message| message.ends == ends);
    let lost = messages().filter_map(|message| {
        let resent_at = message.resent_at.filter(|&at| at >= began)?;
        let (sent, path) = message.packets.iter().rfind(|(at, _)| *at < resent_at)?;
        crosses(path, link).then_some(began.max(*sent))
    });
    let last_use = messages().filter_map(|message| message.last_use(link)).max();
    match lost.min().zip(last_use) {
        Some((first, last)) if last - first > LIMIT => {
            let [from, to] = ends;
            Err(format!(
                "{from} to {to} lost a message at {first:?} and used link {link} {} ms later",
                (last - first).as_millis()
            ))
        }
        _ => Ok(()),
    }
}
