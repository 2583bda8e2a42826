use std::time::Duration;

use tessa_proto::tessa::beacon::{BeaconMessage, Offer, Offers, Route, beacon_message::Kind};
use tessa_proto::tessa::envelope::Body;
use tessa_rpc::Peer;
use tessa_wire::LinkTo;

use super::*;
use crate::sim::{Blueprint, Checker, DiskAfter, Fault};
use crate::topology::Shape;

pub(super) const SIX_HOURS: Duration = Duration::from_secs(6 * 3600);
pub(super) const MADE: &str = "tessa_signatures_made_total{for=\"segments\"}";

pub(super) fn secs(seconds: u64) -> Duration {
    Duration::from_secs(seconds)
}

fn small() -> Topology {
    Shape::new(20, 3, 5).generate().unwrap()
}

pub(super) fn settled(topology: Topology, lifetime: Duration) -> World {
    let mut world = World::new(&Blueprint::new(topology, lifetime).unwrap(), 1);
    world.run_for(secs(6));
    assert_sound(&world);
    world
}

#[track_caller]
pub(super) fn assert_sound(world: &World) {
    let topology = &world.blueprint.topology;
    assert_eq!(Census::of(world).flaws(topology, &topology.graph()), [""; 0]);
}

fn pairs(topology: &Topology) -> Vec<[IsdAs; 2]> {
    let members = || topology.networks.iter().map(|network| network.isd_as);
    members().flat_map(|a| members().filter(move |&b| a != b).map(move |b| [a, b])).collect()
}

fn versions(world: &World) -> BTreeSet<(SegmentId, tessa_path::Version)> {
    let census = Census::of(world);
    census
        .kept
        .values()
        .chain(census.registered.values())
        .flatten()
        .map(|s| (s.id(), s.version()))
        .collect()
}

/// `cores` cores in domains of five, each linked to the next ones on a ring.
pub(super) fn core_mesh(cores: usize, neighbours: usize) -> Topology {
    let name = |i: usize| format!("{}-{}", i % cores / 5 + 1, i % cores + 1);
    let mut text = "ASes:\n".to_owned();
    text.extend((0..cores).map(|i| format!("  {}: {{core: true, replicas: 1}}\n", name(i))));
    text += "links:\n";
    for (i, step) in (0..cores).flat_map(|i| (1..=neighbours / 2).map(move |step| (i, step))) {
        let ms = 1 + (7 * i + step) % 9;
        text += &format!(
            "  - {{a: {}, b: {}, linkAtoB: CORE, latency_ms: {ms}}}\n",
            name(i),
            name(i + step)
        );
    }
    Topology::parse("mesh", &text).unwrap()
}

#[test]
fn every_path_is_found_up_to_the_cap() {
    let mut topologies = vec![small()];
    match std::env::var("TESSA_SCION_SAMPLES") {
        Ok(samples) => topologies
            .push(Topology::load(format!("{samples}/topologies/default.topo").as_ref()).unwrap()),
        Err(_) => eprintln!("default.topo skipped: TESSA_SCION_SAMPLES is not set"),
    }
    for topology in topologies {
        let (census, graph) = (Census::of(&settled(topology.clone(), SIX_HOURS)), topology.graph());
        for pair @ [src, dst] in pairs(&topology) {
            let [from, to] = pair.map(|isd_as| graph.position(Name(isd_as.0)).unwrap());
            let all =
                Towards::new(&graph, &Default::default(), &[], to).paths(from, CACHED_PATHS).len();
            assert_eq!(census.paths(&topology, src, dst).len(), all, "{src} to {dst}");
        }
    }
}

#[test]
fn a_core_mesh_stays_within_bounds_and_diverse() {
    let topology = core_mesh(11, 10);
    let mut world = settled(topology.clone(), SIX_HOURS);
    let (census, graph) = (Census::of(&world), topology.graph());
    let kept = census.kept.values().map(Vec::len).sum::<usize>() as f64;
    assert!(kept <= 11.0 * 10.0 * 50.0);
    // Each takes two signatures and two checks; the rest is the price of settling.
    assert!(world.metric_sum(MADE) < 3.0 * kept);
    assert!(world.metric_sum("tessa_signatures_checked_total") < 4.0 * kept);
    for pair in pairs(&topology) {
        assert_eq!(census.weakness(&topology, &graph, pair, 2), None, "{pair:?}");
    }
    let made = world.metric_sum(MADE);
    world.run_for(secs(70));
    assert_eq!(world.metric_sum(MADE), made, "a network at rest signs nothing");
}

#[test]
fn four_short_lifetimes_pass_without_a_gap_although_speakers_die() {
    let topology = Shape::new(12, 2, 4).generate().unwrap();
    let (mut world, graph) = (settled(topology.clone(), secs(15)), topology.graph());
    let speakers: Vec<_> =
        topology.networks.iter().map(|n| world.replicas_of(n.isd_as).start).collect();
    let step = Duration::from_millis(250);
    for tick in 0..240 {
        for &speaker in &speakers {
            match tick {
                80 => world.begin(Fault::Kill(speaker, DiskAfter::Kept)),
                160 => world.end(Fault::Kill(speaker, DiskAfter::Kept)),
                _ => {}
            }
        }
        world.run_for(step);
        assert_eq!(
            Census::of(&world).gaps(&topology, &graph, world.wall() + step),
            [""; 0],
            "tick {tick}"
        );
    }
}

#[test]
fn neither_a_dead_link_nor_a_new_speaker_has_anything_signed_again() {
    let topology = small();
    let mut world = settled(topology.clone(), SIX_HOURS);
    let before = versions(&world);
    let faults = [LinkTo::Core, LinkTo::Child, LinkTo::Peer].map(|kind| {
        Fault::Cut(2 * topology.links.iter().position(|link| link.kind == kind).unwrap())
    });
    let speakers = topology
        .networks
        .iter()
        .map(|n| Fault::Kill(world.replicas_of(n.isd_as).start, DiskAfter::Kept));
    for faults in [faults.to_vec(), speakers.collect()] {
        faults.iter().for_each(|&fault| world.begin(fault));
        world.run_for(secs(35));
        assert_eq!(versions(&world), before);
        faults.iter().for_each(|&fault| world.end(fault));
        world.run_for(secs(35));
        assert_eq!(versions(&world), before);
    }
}

#[test]
fn a_member_that_loses_every_disk_is_filled_again_from_the_sources() {
    let topology = small();
    let mut world = settled(topology.clone(), SIX_HOURS);
    let ids =
        |world: &World| versions(world).into_iter().map(|(id, _)| id).collect::<BTreeSet<_>>();
    let before = ids(&world);
    let parent = |core| {
        topology
            .links
            .iter()
            .find(|l| l.kind == LinkTo::Child && topology.network(l.a.isd_as).unwrap().core == core)
    };
    for member in [true, false].map(|core| parent(core).unwrap().a.isd_as) {
        let kills: Vec<_> =
            world.replicas_of(member).map(|node| Fault::Kill(node, DiskAfter::Empty)).collect();
        kills.iter().for_each(|&kill| world.begin(kill));
        world.run_for(secs(1));
        // One stays away, so the others are partial.
        kills[1..].iter().for_each(|&kill| world.end(kill));
        world.run_for(secs(20));
        assert_sound(&world);
        assert_eq!(ids(&world), before);
        world.end(kills[0]);
        world.run_for(secs(10));
    }
}

#[test]
fn what_slow_disks_acknowledged_survives_a_power_cut() {
    let mut world = World::new(&Blueprint::new(small(), SIX_HOURS).unwrap(), 1);
    let mut checker = Checker::default();
    world
        .replicas()
        .for_each(|node| world.begin(Fault::SlowDisk(node, Duration::from_millis(450))));
    for _ in 0..3 {
        checker.run_for(&mut world, Duration::from_millis(2500));
        world.replicas().for_each(|node| world.begin(Fault::Kill(node, DiskAfter::Synced)));
        checker.check_disks(&mut world, None);
        world.replicas().for_each(|node| world.end(Fault::Kill(node, DiskAfter::Synced)));
    }
    checker.run_for(&mut world, secs(15));
    assert!(
        checker.checked.values().sum::<u64>() > 0 && checker.violations.is_empty(),
        "{:?}",
        checker.violations
    );
    assert_sound(&world);
}

#[test]
fn a_neighbour_that_offers_wonders_and_delivers_nothing_displaces_no_path() {
    let topology = core_mesh(7, 6);
    let mut world = settled(topology.clone(), SIX_HOURS);
    let link = &topology.links[0];
    let (liar, victim) = (world.replicas_of(link.a.isd_as).start, link.b.isd_as);
    let origin = topology.networks[6].isd_as;
    let from_origin = |world: &World| {
        of(&Census::of(world).kept, victim).iter().filter(|s| s.first() == origin).count()
    };
    let (before, made) = (from_origin(&world), world.metric_sum(MADE));
    let later = world.wall() + SIX_HOURS;
    for round in 0..100 {
        let offer = |i: u32| Offer {
            keys: 0,
            route: Some(Route {
                networks: vec![origin.0, link.a.isd_as.0],
                interfaces: vec![0, 1000 + round * 500 + i, 1000, link.a.id.into()],
                ..Route::default()
            }),
            latency_us: 0,
            timestamp: world.wall().as_secs() as u32,
            stale_at_ms: later.as_secs() * 1000,
            expiry: later.as_secs() as u32,
            stamp: i.into(),
            routine: false,
        };
        let offers =
            Offers { reset: true, added: (0..500).map(offer).collect(), ..Offers::default() };
        let body = Body::Beacon(BeaconMessage { kind: Some(Kind::Offers(offers)) });
        let callers =
            world.nodes[liar].connections.keys().filter(|peer| matches!(peer, Peer::Caller(_)));
        callers
            .copied()
            .collect::<Vec<_>>()
            .into_iter()
            .for_each(|peer| world.send(liar, peer, body.clone()));
        world.run_for(Duration::from_millis(100));
        assert!(from_origin(&world) >= before, "round {round}");
    }
    assert!(world.metric_sum("tessa_beacons_refused_total{reason=\"too_many\"}") > 0.0);
    assert!(world.metric_sum(MADE) - made < 500.0, "{} signatures", world.metric_sum(MADE) - made);
}

/// Two providers with 30 up segments each, of which the bank 1-4 keeps 32.
fn two_providers(lifetime: Duration) -> World {
    let mut text =
        "ASes:\n  1-1: {core: true}\n  1-2: {}\n  1-3: {}\n  1-4: {}\nlinks:\n".to_owned();
    for (a, b, count) in
        [("1-2", "1-4", 1), ("1-3", "1-4", 1), ("1-1", "1-2", 30), ("1-1", "1-3", 30)]
    {
        text += &format!("  - {{a: {a}, b: {b}, linkAtoB: CHILD}}\n").repeat(count);
    }
    settled(Topology::parse("two providers", &text).unwrap(), lifetime)
}

fn by_provider(world: &World) -> [usize; 2] {
    let kept = Census::of(world).kept.remove(&IsdAs::new(1, 4)).unwrap();
    [2, 3].map(|provider| kept.iter().filter(|s| s.hops()[1].isd_as.asn() == provider).count())
}

#[test]
fn segments_that_stood_in_are_not_renewed_and_a_host_does_not_ask_for_that() {
    let mut world = two_providers(secs(600));
    world.begin(Fault::Cut(0));
    world.run_for(secs(4));
    world.end(Fault::Cut(0));
    world.run_for(secs(40));
    assert!(by_provider(&world).iter().sum::<usize>() > 32);
    let host = world.add_host(IsdAs::new(1, 4));
    let (directory, now) = world.directory(host);
    let route = directory.want(IsdAs::new(1, 1), &tessa_path::Policy::default(), now);
    for _ in 0..600 {
        world.run_for(secs(1));
        assert!(world.directory(host).0.paths(route).len() >= 20);
    }
    assert_eq!(by_provider(&world).iter().sum::<usize>(), 32);
    let lookups = world.directory(host).0.stats().route_lookups;
    assert!(lookups <= 6, "{lookups}");
    assert_sound(&world);
}

#[test]
fn a_member_left_with_too_few_usable_segments_fetches_more_and_keeps_the_rest() {
    let mut world = two_providers(SIX_HOURS);
    let [first, second] = by_provider(&world);
    assert!(first + second == 32 && first.min(second) >= 10, "{first} and {second}");
    world.begin(Fault::Cut(0));
    world.run_for(secs(4));
    assert_eq!(by_provider(&world), [first, 24]);
    world.end(Fault::Cut(0));
    world.run_for(secs(40));
    assert_eq!(by_provider(&world), [first, 24]);
    assert_sound(&world);
}
