//! A seeded run in which several links turn hostile within a second, among members that all send.
//!
//! A flow counts as having lost a message on every hostile link of a path that it resent from, as in
//! the lab, even where another link took the packet.

use std::net::SocketAddr;
use std::time::Duration;

use fastrand::Rng;
use tessa_clock::Mono;
use tessa_path::Path;
use tessa_wire::{IfId, IsdAs};

use super::trial::{LIMIT, TICK, Trial, crosses, draw_faults, judge, load};
use super::{Fault, ROUTER, World};

/// A link, what it does in each direction, and since when.
type Hostile = (IfId, [Fault; 2], Mono);

pub(super) fn play(random: &mut Rng) -> Result<Trial, String> {
    let (mut world, members) = tangle(random);
    let mut flows = Vec::new();
    for &from in &members {
        for &to in members.iter().filter(|&&to| to != from) {
            let rate = [0.0, 0.0, 0.0, 0.0, 0.5, 2.0, 10.0, 40.0][random.usize(..8)];
            flows.extend((rate > 0.0).then_some((from, to, rate * TICK.as_secs_f64())));
        }
    }
    for &(from, to, _) in &flows {
        world.send(from, to, 16);
    }
    world.run(LIMIT);
    load(&mut world, &flows, 2 * LIMIT, random);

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
    world.run(6 * LIMIT);

    let is_sound = |path: &Path| hostile.iter().all(|it| !crosses(path, it.0));
    let can_avoid =
        |&[from, to]: &[IsdAs; 2]| world.paths(from, to, &Default::default()).iter().any(is_sound);
    let spared: Vec<_> = flows.iter().map(|it| [it.0, it.1]).filter(can_avoid).collect();
    let judged = judge(&world, &spared, IsdAs::new(9, 9)).and_then(|worst_delay| {
        for fault in hostile.iter().filter(|it| it.1.iter().any(Fault::is_heavy)) {
            spared.iter().try_for_each(|&ends| moved_off(&world, ends, fault))?;
        }
        Ok(Trial::of(&world, hostile.iter().map(|it| (it.0, it.1)).collect(), worst_delay))
    });
    let wait = world.link(1).wait;
    judged.map_err(|broken| format!("{broken}, with waits of {wait:?} and {hostile:?}"))
}

/// A ring of six to ten members with chords. Each has two routers.
fn tangle(random: &mut Rng) -> (World, Vec<IsdAs>) {
    let members: Vec<_> = (1..=random.u64(6..=10)).map(|asn| IsdAs::new(1, asn)).collect();
    let (count, span) = (members.len(), [2, 8, 25][random.usize(..3)]);
    let mut links = Vec::new();
    for (place, &member) in members.iter().enumerate() {
        links.push((member, members[(place + 1) % count], random.u64(1..=span)));
        if random.bool() {
            let across = members[(place + random.usize(2..count - 1)) % count];
            links.push((member, across, random.u64(1..=span)));
        }
    }
    let mut world = World::new(&links, random.u64(..));
    let wait = Duration::from_millis([0, 2, 10, 30][random.usize(..4)]);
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
                "{from} to {to} lost a message at {first:?} and used link {link} {:?} later",
                last - first
            ))
        }
        _ => Ok(()),
    }
}
