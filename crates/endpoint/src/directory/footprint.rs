//! What a route's paths cross, in a form that is quick to ask.
//!
//! Reading the paths themselves takes a cache miss for each, and every link state in the network
//! asks the question of every route.

use std::hash::BuildHasher;

use foldhash::quality::FixedState;
use tessa_path::Path;
use tessa_wire::{IfId, IsdAs};

/// Sorted fingerprints of interfaces. It never misses one, and with the usual hundred
/// it wrongly says yes to one question in 650.
#[derive(Default)]
pub(super) struct Footprint(Box<[u16]>);

impl Footprint {
    pub fn of(paths: &[Path]) -> Footprint {
        let hops = paths.iter().flat_map(Path::hops);
        let ends = hops.flat_map(|hop| [hop.ingress, hop.egress].map(|id| (hop.isd_as, id)));
        let mut prints = Vec::from_iter(ends.map(fingerprint));
        prints.sort_unstable();
        prints.dedup();
        Footprint(prints.as_slice().into())
    }

    pub fn may_cross(&self, end: (IsdAs, IfId)) -> bool {
        self.0.binary_search(&fingerprint(end)).is_ok()
    }
}

fn fingerprint(end: (IsdAs, IfId)) -> u16 {
    FixedState::default().hash_one(end) as u16
}
