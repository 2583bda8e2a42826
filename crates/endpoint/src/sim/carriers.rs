//! Seeded runs in which the fastest of three carriers turns hostile, and the others are not faultless.

use fastrand::Rng;
use tessa_wire::{IfId, IsdAs};

use super::tangle::{Flow, Hostile, conclude};
use super::trial::{LIMIT, TICK, Trial};
use super::{Fault, World};

const BANKS: IfId = 6;
const SIZES: [usize; 5] = [256, 1028, 1028, 2425, 2425];

/// All other links lose 1%.
pub(super) fn grey(random: &mut Rng) -> Result<Trial, String> {
    grey_beside(None, random)
}

/// The same, while one of the banks stalls every second. Only the other banks' flows are judged.
pub(super) fn slow_peer(random: &mut Rng) -> Result<Trial, String> {
    grey_beside(Some(IsdAs::new(1, 10)), random)
}

fn grey_beside(slow: Option<IsdAs>, random: &mut Rng) -> Result<Trial, String> {
    let (mut world, mut flows) = banks(random);
    let slight = [Fault { loss: 0.01, ..Fault::default() }; 2];
    world.network.links.iter_mut().for_each(|link| link.faults = slight);
    pay(&mut world, &flows, 4, random);
    let loss = [0.25, 0.25, 0.5, 1.0][random.usize(..4)];
    let hostile = Vec::from_iter((1..=BANKS).map(|link| harm(&mut world, link, loss)));
    for _ in 0..24 {
        slow.into_iter().for_each(|it| world.stall(it, LIMIT * 2 / 5));
        pay(&mut world, &flows, 1, random);
    }
    flows.retain(|it| slow != Some(it.0) && slow != Some(it.1));
    conclude(world, &flows, &[], &hostile)
}

/// The second carrier's links are then cut, one a second.
pub(super) fn cut_spares(random: &mut Rng) -> Result<Trial, String> {
    let (mut world, flows) = banks(random);
    pay(&mut world, &flows, 2, random);
    let mut hostile = Vec::from_iter((1..=BANKS).map(|link| harm(&mut world, link, 0.2)));
    pay(&mut world, &flows, 2, random);
    for link in BANKS + 1..=2 * BANKS {
        hostile.push(harm(&mut world, link, 1.0));
        pay(&mut world, &flows, 1, random);
    }
    pay(&mut world, &flows, 4, random);
    conclude(world, &flows, &[], &hostile)
}

/// Its links lose a third, while every link blinks.
pub(super) fn blinks(random: &mut Rng) -> Result<Trial, String> {
    let (mut world, mut flows) = domains(random);
    world.network.links.iter_mut().for_each(|link| link.wait = TICK * 4 / 5);
    flows.iter_mut().step_by(2).for_each(|it| it.2 /= 4.0);
    let (carrier, mut hostile) = (IsdAs::new(1, 1), Vec::new());
    for tick in 0..2400 {
        for id in 1..=world.network.links.len() as IfId {
            if tick < 600 || !world.link(id).ends.contains(&carrier) {
                let blink = |()| if random.u8(..200) == 0 { Fault::CUT } else { Fault::default() };
                world.link(id).faults = [(); 2].map(blink);
            } else if tick == 600 {
                hostile.push(harm(&mut world, id, 0.33));
            }
        }
        pay_once(&mut world, &flows, random);
    }
    for link in world.network.links.iter_mut().filter(|it| !it.ends.contains(&carrier)) {
        link.faults = Default::default();
    }
    conclude(world, &flows, &[], &hostile)
}

/// Each has a core of every carrier, three regional networks with two of those, and banks with two of these.
fn domains(random: &mut Rng) -> (World, Vec<Flow>) {
    let (mut links, mut banks) = (Vec::new(), Vec::new());
    for isd in 1..=3 {
        let member = |asn| IsdAs::new(isd, asn);
        for asn in 1..=3 {
            links.push((member(asn), member(asn % 3 + 1), 1));
            links.push((member(asn), IsdAs::new(isd % 3 + 1, asn), 3 + 3 * asn));
        }
        for (regional, second) in [(4, 2), (5, 3), (6, 2)] {
            links.extend([(1, 1), (second, 2)].map(|it| (member(it.0), member(regional), it.1)));
        }
        for bank in 10..13 {
            links.extend([bank, bank + 1].map(|it| (member(4 + it % 3), member(bank), 1)));
            banks.push(member(bank));
        }
    }
    connect(&links, &banks, random)
}

/// Each bank has a link to each carrier, and those of the first carrier come first.
fn banks(random: &mut Rng) -> (World, Vec<Flow>) {
    let carriers @ [first, second, third] = [1, 2, 3].map(|asn| IsdAs::new(1, asn));
    let banks = Vec::from_iter((0..BANKS).map(|it| IsdAs::new(1, 10 + u64::from(it))));
    let (scale, mut links) = ([1, 1, 4][random.usize(..3)], Vec::new());
    for (carrier, latency) in carriers.into_iter().zip([2, 8, 12]) {
        links.extend(banks.iter().map(|&bank| (carrier, bank, scale * latency)));
    }
    links.extend([(first, second, 2), (first, third, 2), (second, third, 2)]);
    connect(&links, &banks, random)
}

/// Each of the `banks` pays every other.
fn connect(links: &[(IsdAs, IsdAs, u64)], banks: &[IsdAs], random: &mut Rng) -> (World, Vec<Flow>) {
    let (mut world, mut flows) = (World::new(links, random.u64(..)), Vec::new());
    banks.iter().for_each(|&it| world.no_transit(it));
    banks.iter().for_each(|&it| world.start(it, Default::default()));
    for &from in banks {
        for &to in banks.iter().filter(|&&to| to != from) {
            flows.push((from, to, [1.0, 3.0, 10.0, 30.0][random.usize(..4)] * TICK.as_secs_f64()));
            world.send(from, to, 16);
        }
    }
    (world, flows)
}

fn harm(world: &mut World, link: IfId, loss: f64) -> Hostile {
    world.link(link).faults = [Fault { loss, ..Fault::default() }; 2];
    (link, world.link(link).faults, world.now.mono)
}

fn pay(world: &mut World, flows: &[Flow], seconds: u32, random: &mut Rng) {
    for _ in 0..(LIMIT * seconds).as_millis() / TICK.as_millis() {
        pay_once(world, flows, random);
    }
}

fn pay_once(world: &mut World, flows: &[Flow], random: &mut Rng) {
    for &(from, to, chance) in flows {
        if random.f64() < chance {
            world.send(from, to, SIZES[random.usize(..SIZES.len())]);
        }
    }
    world.run(TICK);
}
