//! Links whose ends disagree on their type.

use std::time::Duration;

use tessa_path::testing::ia;
use tessa_store::Shelf;
use tessa_wire::{IsdAs, LinkTo};

use super::Census;
use crate::Topology;
use crate::sim::{Blueprint, DiskAfter, Fault, World};

/// Each kind of link has a way round. The links numbered 9 at `a` are the ones to be disputed.
const TOPOLOGY: &str = r#"
ASes: {1-1: {core: true}, 1-2: {core: true}, 1-3: {}, 1-4: {}}
links:
  - {a: "1-1#9", b: "1-2#1", linkAtoB: CORE}
  - {a: "1-1#1", b: "1-2#2", linkAtoB: CORE}
  - {a: "1-2#9", b: "1-3#1", linkAtoB: CHILD}
  - {a: "1-2#3", b: "1-3#2", linkAtoB: CHILD}
  - {a: "1-1#2", b: "1-4#1", linkAtoB: CHILD}
  - {a: "1-3#9", b: "1-4#2", linkAtoB: PEER}
"#;

/// A link's first member, and an end's wrong claim about it: whose, on which interface, and what.
const DISPUTES: [(&str, &str, u16, LinkTo); 6] = [
    ("1-2", "1-2", 9, LinkTo::Core),
    ("1-2", "1-3", 1, LinkTo::Peer),
    ("1-1", "1-1", 9, LinkTo::Child),
    ("1-1", "1-2", 1, LinkTo::Peer),
    ("1-3", "1-3", 9, LinkTo::Child),
    ("1-3", "1-4", 2, LinkTo::Parent),
];

fn world(topology: &str) -> World {
    let topology = Topology::parse("disputes", topology).unwrap();
    World::new(&Blueprint::new(topology, Duration::from_secs(21_600)).unwrap(), 1)
}

/// Returns what it declared before.
fn declare(world: &mut World, member: &str, id: u16, mut link_to: LinkTo) -> LinkTo {
    world.reload(ia(member), |member| {
        let links = member.topology.routers.iter_mut().flat_map(|router| &mut router.interfaces);
        links
            .filter(|link| link.id == id)
            .for_each(|l| std::mem::swap(&mut l.link_to, &mut link_to));
    });
    link_to
}

/// Whether a new lookup from 1-3 to 1-4, which can use every link, gives a path over link 9 of `end`.
fn is_used(world: &mut World, end: IsdAs) -> bool {
    let host = world.add_host(ia("1-3"));
    let (directory, now) = world.directory(host);
    let route = directory.want(ia("1-4"), &Default::default(), now);
    world.run_for(Duration::from_secs(2));
    let paths = world.directory(host).0.paths(route);
    assert!(!paths.is_empty(), "the other links still serve");
    paths.iter().flat_map(|path| path.links()).any(|link| link.0.contains(&(end, 9)))
}

#[test]
fn a_link_that_is_disputed_from_the_start_is_in_no_segment_and_no_path() {
    for (end, member, id, claim) in DISPUTES {
        let mut world = world(TOPOLOGY);
        declare(&mut world, member, id, claim);
        world.run_for(Duration::from_secs(5));
        let census = Census::of(&world);
        let mut hops = census.kept.values().flatten().flat_map(|segment| segment.hops());
        let crosses =
            hops.any(|hop| hop.isd_as == ia(end) && [hop.ingress, hop.egress].contains(&9));
        assert!(!crosses && !is_used(&mut world, ia(end)), "{member} says {claim:?}");
    }
}

#[test]
fn a_link_that_becomes_disputed_gives_no_path_until_its_ends_agree_again() {
    for (end, member, id, claim) in DISPUTES {
        let mut world = world(TOPOLOGY);
        world.run_for(Duration::from_secs(5));
        assert!(is_used(&mut world, ia(end)));
        let truth = declare(&mut world, member, id, claim);
        world.run_for(Duration::from_secs(3));
        assert!(!is_used(&mut world, ia(end)), "{member} says {claim:?}");

        let speaker = Fault::Kill(world.replicas_of(ia(member)).start, DiskAfter::Kept);
        world.begin(speaker);
        world.run_for(Duration::from_secs(3));
        assert!(!is_used(&mut world, ia(end)), "a new speaker of {member} says {claim:?}");
        world.end(speaker);

        declare(&mut world, member, id, truth);
        world.run_for(Duration::from_secs(40));
        assert!(is_used(&mut world, ia(end)), "{member} no longer says {claim:?}");
    }
}

#[test]
fn segments_over_a_link_that_has_changed_its_type_go_at_every_member_below() {
    const LINE: &str = r#"
ASes: {1-1: {core: true}, 1-2: {}, 1-3: {}, 1-4: {}, 1-5: {}}
links:
  - {a: "1-1#1", b: "1-2#1", linkAtoB: CHILD}
  - {a: "1-1#2", b: "1-3#1", linkAtoB: CHILD}
  - {a: "1-2#9", b: "1-3#9", linkAtoB: CHILD}
  - {a: "1-3#2", b: "1-4#1", linkAtoB: CHILD}
  - {a: "1-4#2", b: "1-5#1", linkAtoB: CHILD}
"#;
    let holders = |world: &World| {
        let holds = |&node: &usize| {
            let store = world.replica(node).unwrap().store();
            let mut held = [Shelf::Up, Shelf::Down].into_iter().flat_map(|it| store.segments(it));
            held.any(|it| it.hops().iter().any(|hop| (hop.isd_as, hop.ingress) == (ia("1-3"), 9)))
        };
        world.replicas().filter(holds).count()
    };
    for (link_to, is_away) in [(LinkTo::Peer, false), (LinkTo::Parent, false), (LinkTo::Peer, true)]
    {
        let mut world = world(LINE);
        world.run_for(Duration::from_secs(5));
        assert_eq!(holders(&world), 12);
        let away = world.replicas_of(ia("1-5")).filter(|_| is_away);
        let kills = Vec::from_iter(away.map(|node| Fault::Kill(node, DiskAfter::Kept)));
        kills.iter().for_each(|&kill| world.begin(kill));
        declare(&mut world, "1-2", 9, link_to);
        declare(&mut world, "1-3", 9, link_to.reversed());
        world.run_for(Duration::from_secs(10));
        kills.iter().for_each(|&kill| world.end(kill));
        world.run_for(Duration::from_secs(10));
        assert_eq!(holders(&world), 0, "{link_to:?}, {is_away}");
    }
}
