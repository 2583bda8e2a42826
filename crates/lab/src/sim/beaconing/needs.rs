//! The order in which a store is filled.

use std::time::Duration;

use super::tests::{MADE, SIX_HOURS, assert_sound, core_mesh, secs, settled};
use super::{Shortfall, Spares};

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

    world.run_for(secs(10));
    let made_in_all = world.metric_sum(MADE) - made;
    assert!(made_first < made_in_all * 2.0 / 3.0, "{made_first} of {made_in_all}");
    assert_eq!(Spares::of(&world).shortfall_since(&before), Shortfall::default());
    assert_sound(&world);
}
