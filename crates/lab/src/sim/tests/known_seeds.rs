//! What random seeds have found, as scripts: a seed plays differently after any change.

use tessa_path::{Segment, Verified};
use tessa_rpc::Peer;
use tessa_store::Shelf;

use super::*;
use crate::sim::beaconing::Census;
use crate::sim::{DiskAfter, Fault};

#[test]
fn a_segment_that_came_just_before_a_restart_is_registered_soon_after_it() {
    let mut script = Script::cold(21_600);
    let cut = Fault::Cut(script.slot(C, 3));
    script.world.begin(cut);
    script.run_ms(60_000);
    script.world.end(cut);
    let crosses_c = |segments: Option<&Vec<Verified<Segment>>>| {
        let mut hops = segments.into_iter().flatten().flat_map(|segment| segment.hops());
        hops.any(|hop| hop.isd_as == ia(C))
    };
    let is_registered =
        |script: &Script| crosses_c(Census::of(&script.world).registered.get(&ia(E)));
    while !crosses_c(Census::of(&script.world).kept.get(&ia(E))) {
        assert!(script.world.elapsed().as_secs() < 120, "no beacon came");
        script.run_ms(1);
    }
    let kills = [0, 1, 2].map(|replica| Fault::Kill(script.replica(E, replica), DiskAfter::Kept));
    kills.into_iter().for_each(|kill| script.world.begin(kill));
    script.run_ms(1_000);
    assert!(!is_registered(&script));
    kills.into_iter().for_each(|kill| script.world.end(kill));
    script.run_ms(3_000);
    assert!(is_registered(&script));
}

#[test]
fn an_offer_that_outlasts_its_connection_is_fetched_on_the_next() {
    // Whenever the pause begins. A routine offer waits a while before it is fetched.
    for pause_at_ms in (7_000..15_000).step_by(250) {
        let text = "ASes: {1-1: {core: true}, 1-2: {replicas: 1}}\n\
                    links: [{a: 1-1#1, b: 1-2#1, linkAtoB: CHILD, latency_ms: 1}]";
        let mut script = Script::of(text, 20);
        script.run_ms(pause_at_ms);
        let child = script.replica("1-2", 0);
        script.world.begin(Fault::Pause(child));
        script.run_ms(4_000);
        script.world.end(Fault::Pause(child));
        script.world.close(child, Peer::Neighbour(1));
        script.run_ms(4_000);
        let store = script.world.replica(child).unwrap().store();
        let is_renewed = store
            .segments(Shelf::Up)
            .any(|it| it.expiry() > Blueprint::START + Duration::from_secs(24));
        assert!(is_renewed, "{pause_at_ms}");
    }
}
