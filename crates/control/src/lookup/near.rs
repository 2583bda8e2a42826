//! The few cores that a member asks for core segments.
//!
//! Segments between all pairs of cores grow with the square of the cores. A member needs only those
//! that end near it, at cores enough for one to be left whatever fails on the way there.

use tessa_clock::Mono;
use tessa_path::set::Standing;
use tessa_path::{Approaches, Risk, Segment, Verified};
use tessa_wire::IsdAs;

use super::sources;
use crate::context::Cx;

/// With two, the fastest path is missed more often (`journal/bounded-answers.md`). Few segments
/// need not hold it.
const NEAR_CORES: usize = 3;

#[derive(Default)]
pub(super) struct Near {
    pub approaches: Approaches,
    /// Nearest first.
    pub cores: Vec<IsdAs>,
    /// How many of them are asked for few segments.
    pub for_few: usize,
    /// How many it has any segment from.
    cores_above: usize,
    /// Grows when either of those changes.
    pub generation: u64,
    /// The choice stands until then.
    pub until: Mono,
}

impl Near {
    /// Chooses again. Cores that are `shunned` come last, and only where a spare needs them.
    pub fn choose(&mut self, cx: &Cx, shunned: &[IsdAs]) {
        let mut ups = Vec::from_iter(sources::up_segments(cx).cloned());
        let all = Approaches::of(&ups).count();
        let mut prefer = |test: &dyn Fn(&Verified<Segment>) -> bool| {
            if ups.iter().any(test) {
                ups.retain(test);
            }
        };
        prefer(&|up| up.servable(cx.now.wall));
        prefer(&|up| !cx.store.link_states().blocks(up));
        prefer(&|up| Standing::of(up, &cx.trust, cx.now.wall) == Standing::Good);
        let risks = |ups: &[Verified<Segment>]| Risk::common(ups.iter().map(|up| up.risks()));
        let heard = Vec::from_iter(ups.iter().filter(|up| !shunned.contains(&up.first())).cloned());
        let mut approaches = Approaches::of(&heard);
        let mut cores = approaches.near_cores(NEAR_CORES);
        self.for_few = approaches.near_cores(NEAR_CORES - 1).len();
        // A core that was only slow must not take with it the one way round a router or a member.
        if risks(&heard) != risks(&ups) {
            approaches = Approaches::of(&ups);
            let needed = approaches.near_cores(1).into_iter().filter(|it| !cores.contains(it));
            cores.extend(Vec::from_iter(needed));
            self.for_few = cores.len();
        }
        // Nor may a side of a parted domain go unasked: other domains may be reached only from there.
        let sides = cx.links.apart.get(&cx.me.isd()).into_iter().flatten().copied();
        let unasked = Vec::from_iter(
            sides.filter(|core| !cores.iter().take(self.for_few).any(|it| it == core)),
        );
        if !unasked.is_empty() {
            approaches = Approaches::of(&ups);
            cores.retain(|core| !unasked.contains(core));
            cores.extend(unasked);
            self.for_few = cores.len();
        }
        self.generation += u64::from((&approaches, &cores) != (&self.approaches, &self.cores));
        (self.approaches, self.cores, self.cores_above) = (approaches, cores, all);
    }

    /// Whether other cores could add to what these give.
    pub fn leaves_some_out(&self) -> bool {
        self.cores.len() < self.cores_above
    }
}
