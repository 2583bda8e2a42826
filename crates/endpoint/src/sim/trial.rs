//! One seeded run: flows over a random mesh, of which busy links turn hostile or fall silent.

use std::time::Duration;

use fastrand::Rng;
use tessa_clock::Mono;
use tessa_path::{Path, Policy};
use tessa_wire::{IfId, IsdAs};

use super::{Fault, Link, Record, World, bound, carriers, crowd, tangle};
use crate::{EndpointOptions, Outcome};

/// The promised bound on a message's delay, and on a flow's use of a link that loses its packets.
pub(super) const LIMIT: Duration = Duration::from_secs(1);
pub(super) const TICK: Duration = Duration::from_millis(5);
const SIZES: [usize; 8] = [16, 256, 256, 256, 256, 1028, 2425, 21_345];

/// What goes wrong in a run.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Trouble {
    /// A link in use turns hostile.
    OneLink,
    /// Two do at once: one in use, and one that its flows would fall back on.
    TwoLinks,
    /// A machine is cut off, and with it one receiver and a router each of two cores.
    Machine,
    /// Two or three links in use turn hostile within a second, in a small tangle of busy routers
    /// where every member sends.
    Tangle,
    /// Three routers of a denser tangle fall silent at once, twice over, under quiet flows.
    Routers,
    /// Two links turn hostile 4 s apart, under one host's 40 to 120 flows, most of them quiet.
    Crowd,
    /// A link turns hostile under one host's 20 busy flows, while all links lose 1%.
    Noise,
    /// All links of one carrier of three turn hostile, while all others lose 1%.
    Grey,
    /// They lose 20%, and those of a second carrier are cut one by one.
    CutSpares,
    /// In three domains, they lose a third, while all links blink for 5 ms twice a second.
    Blinks,
    /// As in `Grey`, while all senders have one peer that keeps stalling.
    SlowPeer,
}

impl Trouble {
    /// Every kind.
    pub const ALL: [Trouble; 11] = [
        Self::OneLink,
        Self::TwoLinks,
        Self::Machine,
        Self::Tangle,
        Self::Routers,
        Self::Crowd,
        Self::Noise,
        Self::Grey,
        Self::CutSpares,
        Self::Blinks,
        Self::SlowPeer,
    ];
}

/// What a run that kept the promises measured.
#[derive(Clone, Debug, PartialEq)]
pub struct Trial {
    /// What each failed link did, in each direction.
    pub faults: Vec<(IfId, [Fault; 2])>,
    /// Messages sent, and those sent more than once.
    pub messages: usize,
    /// See `messages`.
    pub resent: usize,
    /// Probes sent.
    pub probes: usize,
    /// The longest delay of any message.
    pub worst_delay: Duration,
}

impl Trial {
    pub(super) fn of(
        world: &World,
        faults: Vec<(IfId, [Fault; 2])>,
        worst_delay: Duration,
    ) -> Trial {
        let resent = world.messages.iter().filter(|it| it.resent_at.is_some()).count();
        let probes = world.count(|it| it.probes) as usize;
        Trial { faults, messages: world.messages.len(), resent, probes, worst_delay }
    }
}

/// Plays the run of `seed` with [`Trouble::OneLink`].
pub fn trial(seed: u64) -> Result<Trial, String> {
    trial_of(Trouble::OneLink, seed)
}

/// Plays the run of `seed`. The error says which promise broke.
pub fn trial_of(trouble: Trouble, seed: u64) -> Result<Trial, String> {
    let random = &mut Rng::with_seed(seed);
    let played = match trouble {
        Trouble::Tangle => tangle::hostile_links(random),
        Trouble::Routers => tangle::dead_routers(random),
        Trouble::Crowd => crowd::hostile_in_turn(random),
        Trouble::Noise => crowd::hostile_among_lossy(random),
        Trouble::Grey => carriers::grey(random),
        Trouble::CutSpares => carriers::cut_spares(random),
        Trouble::Blinks => carriers::blinks(random),
        Trouble::SlowPeer => carriers::slow_peer(random),
        _ => play(trouble, random),
    };
    played.map_err(|broken| format!("seed {seed}: {broken}"))
}

fn play(trouble: Trouble, random: &mut Rng) -> Result<Trial, String> {
    let (mut world, sources, sinks, shunned) = mesh(random);
    let policy =
        Policy::new(&[format!("- {shunned}"), "+".into()], None).map_err(|e| e.to_string())?;
    for &network in sources.iter().chain(&sinks) {
        world.start(network, EndpointOptions { policy: policy.clone(), ..Default::default() });
    }
    // From one message in two seconds to a hundred a second.
    let mut rate = || [0.5, 2.0, 10.0, 100.0][random.usize(..4)] * TICK.as_secs_f64();
    let pairs = sources.iter().flat_map(|&from| sinks.map(|to| (from, to)));
    let flows: Vec<_> = pairs.map(|(from, to)| (from, to, rate())).collect();
    for &(from, to, _) in &flows {
        world.send(from, to, 16);
    }
    world.run(LIMIT);
    load(&mut world, &flows, LIMIT, random);

    let (faults, began) = (draw(trouble, &world, &policy, random), world.now.mono);
    faults.iter().for_each(|&(link, faults)| world.link(link).faults = faults);
    load(&mut world, &flows, 4 * LIMIT, random);
    world.run(6 * LIMIT);

    let can_avoid = |[from, to]: [IsdAs; 2]| {
        let is_sound = |path: &Path| faults.iter().all(|&(link, _)| !crosses(path, link));
        world.paths(from, to, &policy).iter().any(is_sound)
    };
    let spared: Vec<_> = flows.iter().map(|it| [it.0, it.1]).filter(|&it| can_avoid(it)).collect();
    let judged = judge(&world, &spared, shunned).and_then(|worst_delay| {
        bound::check(&world, &spared, &policy, &faults)?;
        for &(link, harm) in &faults {
            let others: Vec<_> = faults.iter().map(|it| it.0).filter(|&it| it != link).collect();
            if harm.iter().any(Fault::is_heavy) {
                spared
                    .iter()
                    .try_for_each(|&ends| moved_off(&world, ends, link, &others, began))?;
            }
        }
        Ok(Trial::of(&world, faults.clone(), worst_delay))
    });
    judged.map_err(|broken| {
        let (cut, hostile): (Vec<_>, Vec<_>) =
            faults.iter().partition(|it| it.1 == [Fault::CUT; 2]);
        let cut: Vec<_> = cut.iter().map(|it: &&(IfId, _)| it.0).collect();
        format!("{broken}, with links {cut:?} cut and {hostile:?} hostile")
    })
}

/// The links that fail, and how.
fn draw(
    trouble: Trouble,
    world: &World,
    policy: &Policy,
    random: &mut Rng,
) -> Vec<(IfId, [Fault; 2])> {
    let message = &world.messages[random.usize(..world.messages.len())];
    let ([from, to], used) = (message.ends, message.packets[0].1.clone());
    let any_link = |path: &Path, random: &mut Rng| {
        (path.hops()[random.usize(..path.hops().len() - 1)].egress, draw_faults(random))
    };
    match trouble {
        Trouble::TwoLinks => {
            let first = any_link(&used, random);
            let spare = world.paths(from, to, policy).into_iter().find(|it| !crosses(it, first.0));
            [first].into_iter().chain(spare.map(|spare| any_link(&spare, random))).collect()
        }
        Trouble::Machine => {
            let other_receiver = IsdAs::new(1, to.asn() ^ 1);
            let cores = [used.hops()[1].isd_as, used.hops()[2].isd_as];
            let is_cut = |link: &Link, random: &mut Rng| {
                let is_at_core = cores.iter().any(|core| link.ends.contains(core));
                link.ends.contains(&other_receiver) || is_at_core && random.bool()
            };
            let cut = (1..).zip(&world.network.links).filter(|(_, link)| is_cut(link, random));
            cut.map(|(id, _)| (id, [Fault::CUT; 2])).collect()
        }
        _ => vec![any_link(&used, random)],
    }
}

pub(super) fn crosses(path: &Path, link: IfId) -> bool {
    path.hops().iter().any(|hop| hop.egress == link)
}

/// Two layers of cores between two senders and two receivers, up to 100 ms apart. Returns also a
/// core that the senders' policy forbids.
fn mesh(random: &mut Rng) -> (World, [IsdAs; 2], [IsdAs; 2], IsdAs) {
    let layer = |first: u64, count| (first..first + count).map(|asn| IsdAs::new(1, asn)).collect();
    let layers: [Vec<IsdAs>; 4] = [layer(10, 2), layer(20, 4), layer(30, 3), layer(40, 2)];
    let span = [3, 20, 80][random.usize(..3)];
    let mut links = Vec::new();
    for (near, far, most) in [(0, 1, 10), (1, 2, span), (2, 3, 10)] {
        for &a in &layers[near] {
            links.extend(layers[far].iter().map(|&b| (a, b, random.u64(most / 2..=most))));
        }
    }
    let pair = |layer: &[IsdAs]| [layer[0], layer[1]];
    (World::new(&links, random.u64(..)), pair(&layers[0]), pair(&layers[3]), layers[1][0])
}

pub(super) fn draw_faults(random: &mut Rng) -> [Fault; 2] {
    let (share, sound) = (0.2 + 0.7 * random.f64(), Fault::default());
    let fault = match random.u8(..7) {
        0 | 1 => Fault::CUT,
        2 => Fault { loss: share, ..sound },
        3 => Fault { corrupt: share, replay: 0.3, ..sound },
        4 => Fault { delay: Duration::from_millis(random.u64(50..3000)), ..sound },
        5 => Fault { mtu: Some(random.usize(200..1400)), ..sound },
        _ => Fault { replay: share, loss: 0.05, ..sound },
    };
    [[fault, fault], [fault, sound], [sound, fault]][random.usize(..3)]
}

pub(super) fn load(
    world: &mut World,
    flows: &[(IsdAs, IsdAs, f64)],
    duration: Duration,
    random: &mut Rng,
) {
    for _ in 0..duration.as_millis() / TICK.as_millis() {
        for &(from, to, chance) in flows {
            if random.f64() < chance {
                world.send(from, to, SIZES[random.usize(..SIZES.len())]);
            }
        }
        world.run(TICK);
    }
}

/// Checks delivery and policy for all flows, and delay for the `spared`. Returns their worst.
pub(super) fn judge(
    world: &World,
    spared: &[[IsdAs; 2]],
    shunned: IsdAs,
) -> Result<Duration, String> {
    if world.strays > 0 {
        return Err("a message was damaged or settled twice".into());
    }
    let mut worst = Duration::ZERO;
    for (place, message) in world.messages.iter().enumerate() {
        let outcome = message.settled.as_ref().map(|settled| &settled.outcome);
        message.check_outcome()?;
        if outcome != Some(&Outcome::Acknowledged) && spared.contains(&message.ends) {
            return Err(format!("message {place} had a way, and ended {outcome:?}"));
        }
        let mut hops = message.packets.iter().flat_map(|(_, path)| path.hops());
        if hops.any(|hop| hop.isd_as == shunned) {
            return Err(format!("message {place} crossed {shunned}, which its policy forbids"));
        }
        let delay = message.delay().filter(|_| spared.contains(&message.ends)).unwrap_or_default();
        if delay > LIMIT {
            let sent = message.packets.iter().map(|(at, path)| (*at - message.submitted, path));
            let mut sent: Vec<_> =
                sent.map(|(after, path)| format!("{after:?} {}", **path)).collect();
            sent.dedup();
            let ([from, to], at) = (message.ends, message.submitted);
            return Err(format!(
                "message {place} of {from} to {to} at {at:?} took {delay:?}, sent {sent:?}"
            ));
        }
        worst = worst.max(delay);
    }
    Ok(worst)
}

/// Checks that a flow left `link` within the limit of the first message that it had to resend for
/// it. Where `others` have failed too, only a loss that none of them explains counts.
fn moved_off(
    world: &World,
    ends: [IsdAs; 2],
    link: IfId,
    others: &[IfId],
    began: Mono,
) -> Result<(), String> {
    let messages = || world.messages.iter().filter(|message| message.ends == ends);
    let lost = messages().filter(|it| it.settled.as_ref().is_some_and(|settled| settled.resent));
    let was_lost_there = |message: &&Record| {
        let last = message.packets.last().map(|&(at, _)| at);
        message.packets.iter().any(|(at, path)| {
            let is_to_blame = || Some(*at) < last && others.iter().all(|&it| !crosses(path, it));
            crosses(path, link) && (others.is_empty() || is_to_blame())
        })
    };
    let first_loss = lost.filter(was_lost_there).map(|it| it.submitted).min();
    let last_use = messages().filter_map(|message| message.last_use(link)).max();
    match first_loss.zip(last_use).map(|(first, last)| last - first.max(began)) {
        Some(span) if span > LIMIT => {
            Err(format!("{ends:?} used link {link} {span:?} after a loss"))
        }
        _ => Ok(()),
    }
}
