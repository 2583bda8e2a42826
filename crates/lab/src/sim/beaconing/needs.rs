//! A store's budget, and the order in which it is filled.

use std::time::Duration;

use tessa_path::Policy;
use tessa_path::set::Standing;
use tessa_path::testing::ia;
use tessa_store::Shelf;

use super::tests::{MADE, SIX_HOURS, assert_sound, core_mesh, secs, settled};
use super::{Census, Shortfall, Spares};
use crate::Topology;
use crate::sim::{Blueprint, DiskAfter, Fault, World};

#[test]
fn after_new_keys_every_origin_has_its_spares_before_the_rest_is_signed() {
    let mut world = settled(core_mesh(15, 6), SIX_HOURS);
    world.run_for(secs(5));
    let (before, made) = (Spares::of(&world), world.metric_sum(MADE));

    world.roll_over(1, true);
    world.run_for(Duration::from_millis(500));
    let (first, made_first) =
        (Spares::of(&world).shortfall_since(&before), world.metric_sum(MADE) - made);
    assert!(first.no_path == 0 && first.no_spare == 0 && first.too_few > 0, "{first:?}");

    world.run_for(secs(30));
    let made_in_all = world.metric_sum(MADE) - made;
    assert!(made_first < made_in_all / 4.0, "{made_first} of {made_in_all}");
    assert_eq!(Spares::of(&world).shortfall_since(&before), Shortfall::default());
    assert_sound(&world);
    for replica in world.replicas().filter_map(|node| world.replica(node)) {
        let mut held = replica.store().segments(Shelf::Core);
        assert!(held.all(|it| Standing::of(it, replica.trust(), world.wall()) == Standing::Good));
    }
}

/// The way from 1-1 to 2-1 round the origin's router A is through 3-2 and 3-1. The spare of 3-1 runs
/// through domain 2, which it may not enter again.
#[test]
fn a_spare_that_no_neighbour_has_among_its_own_is_asked_for() {
    let cores = ["1-1", "2-1", "2-2", "3-1", "3-2"];
    let links = [
        ("1-1-A#1", "2-1#1", 1),
        ("1-1-A#2", "3-1#1", 1),
        ("1-1-B#3", "2-2#1", 1),
        ("1-1-B#4", "3-2#1", 20),
        ("2-2#2", "3-1#2", 1),
        ("3-2#2", "3-1#3", 20),
        ("3-1#4", "2-1#2", 1),
    ];
    let roles = "core: true, voting: true, authoritative: true, issuing: true";
    let mut text = "ASes:\n".to_owned();
    text.extend(cores.map(|core| format!("  {core}: {{{roles}, replicas: 1}}\n")));
    text += "links:\n";
    text.extend(
        links.map(|(a, b, ms)| {
            format!("  - {{a: {a}, b: {b}, linkAtoB: CORE, latency_ms: {ms}}}\n")
        }),
    );
    let mut world = among_many_cores(&text, 3);
    let before = Spares::of(&world);
    world.roll_over(1, true);
    world.run_for(secs(2));
    let shortfall = Spares::of(&world).shortfall_since(&before);
    assert!(shortfall.no_path + shortfall.no_spare == 0 && shortfall.too_few > 0, "{shortfall:?}");
}

#[test]
fn offers_that_are_on_their_way_do_not_have_all_sent_again() {
    let mut topology = core_mesh(5, 4);
    topology.links.iter_mut().for_each(|link| link.latency_ms += 100.0);
    let mut world = settled(topology, secs(20));
    let resets = world.metric_sum("tessa_offers_reset_total");
    world.run_for(secs(40));
    assert!(resets > 0.0);
    assert_eq!(world.metric_sum("tessa_offers_reset_total"), resets);
}

#[test]
fn a_cut_after_new_keys_has_no_offer_under_the_old_ones_asked_for() {
    let mut world = among_many_cores(&core_mesh(10, 6).to_string(), 2);
    world.roll_over(1, true);
    world.run_for(secs(1));
    let (before, made) =
        (world.metric_sum("tessa_beacons_unavailable_total"), world.metric_sum(MADE));
    [0, 6, 12].into_iter().for_each(|end| world.begin(Fault::Cut(end)));
    world.run_for(secs(5));
    assert!(world.metric_sum(MADE) > made);
    assert_eq!(world.metric_sum("tessa_beacons_unavailable_total"), before);
}

/// With 164 more cores in one domain. They have no links, and fill the stores' budget at little cost.
fn among_many_cores(text: &str, isd: u16) -> World {
    let absent = (0..164).map(|i| {
        let asn = 100 + i;
        format!("  {isd}-{asn}: {{core: true, replicas: 1, voting: false, issuing: false}}\n")
    });
    let text = text.replace("links:", &format!("{}links:", absent.collect::<String>()));
    let topology = Topology::parse("many cores", &text).unwrap();
    let mut world = World::new(&Blueprint::new(topology, SIX_HOURS).unwrap(), 1);
    world.run_for(secs(6));
    world
}

#[test]
fn many_origins_share_one_budget_and_a_host_still_gets_twenty_paths_to_a_core() {
    // Each of 171 origins has 10 places.
    let text = core_mesh(7, 6).to_string().replace("replicas: 1", "replicas: 3");
    let mut world = among_many_cores(&text, 1);
    let (me, peer, other) = (ia("1-1"), ia("2-6"), ia("2-7"));
    let kept = |world: &World| {
        let kept = Census::of(world).kept.remove(&me).unwrap();
        [peer, other].map(|origin| kept.iter().filter(|segment| segment.first() == origin).count())
    };
    assert_eq!(kept(&world), [10, 10]);

    let host = world.add_host(me);
    let (directory, now) = world.directory(host);
    let route = directory.want(peer, &Policy::default(), now);
    while world.directory(host).0.unsettled() > 0 {
        world.run_for(Duration::from_millis(10));
    }
    let paths = world.directory(host).0.paths(route).len();
    assert!(paths >= 20, "{paths} paths after {:?}", world.elapsed());
    assert_eq!(kept(&world), [22, 10]);

    world.begin(Fault::Kill(world.replicas_of(me).start, DiskAfter::Kept));
    world.run_for(secs(10));
    assert_eq!(kept(&world), [22, 10], "a new speaker knows what was wanted");
}
