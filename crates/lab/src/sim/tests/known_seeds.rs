//! What seed 9148661 of 0.1 found, as a script: a seed plays differently after any change.

use tessa_path::{Segment, Verified};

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
