//! The store's budget, and the order in which it is filled.

use std::collections::BTreeMap;
use std::time::Duration;

use tessa_path::Segment;
use tessa_path::set::Standing;
use tessa_store::Shelf;
use tessa_wire::IsdAs;

use super::tests::{MADE, SIX_HOURS, assert_sound, core_mesh, secs, settled};
use crate::sim::World;

/// Each core's segments under present keys, by origin.
fn good_segments(world: &World) -> BTreeMap<[IsdAs; 2], Vec<Segment>> {
    let mut pairs: BTreeMap<_, Vec<_>> = BTreeMap::new();
    for replica in world.replicas().filter_map(|node| world.replica(node)) {
        for segment in replica.store().segments(Shelf::Core) {
            if Standing::of(segment, replica.trust(), world.wall()) == Standing::Good {
                pairs
                    .entry([segment.first(), segment.last()])
                    .or_default()
                    .push((**segment).clone());
            }
        }
    }
    pairs
}

/// Whether no member between their ends is on all of them, and they use two routers at each end.
fn has_spares(segments: &[Segment]) -> bool {
    let (first, others) = (segments[0].hops(), &segments[1..]);
    let avoids = |member| others.iter().any(|s| s.hops().iter().all(|hop| hop.isd_as != member));
    first[1..first.len() - 1].iter().all(|hop| avoids(hop.isd_as))
        && others.iter().any(|s| s.hops()[0].egress_router != first[0].egress_router)
        && others
            .iter()
            .any(|s| s.last_hop().ingress_router != segments[0].last_hop().ingress_router)
}

#[test]
fn after_new_keys_every_origin_has_its_spares_before_the_rest_is_signed() {
    let mut world = settled(core_mesh(15, 6), SIX_HOURS);
    world.run_for(secs(5));
    let (before, made) = (good_segments(&world), world.metric_sum(MADE));
    assert!(before.len() == 15 * 14 && before.values().all(|segments| has_spares(segments)));

    world.roll_over(1, true);
    world.run_for(Duration::from_millis(500));
    let (first, made_first) = (good_segments(&world), world.metric_sum(MADE) - made);
    assert_eq!(first.len(), before.len());
    for (pair, segments) in &first {
        assert!(has_spares(segments), "{pair:?}: {segments:?}");
    }

    world.run_for(secs(10));
    let made_in_all = world.metric_sum(MADE) - made;
    assert!(made_first < made_in_all * 2.0 / 3.0, "{made_first} of {made_in_all}");
    let counts = |pairs: BTreeMap<_, Vec<_>>| pairs.values().map(Vec::len).collect::<Vec<_>>();
    assert_eq!(counts(good_segments(&world)), counts(before));
    assert_sound(&world);
}
