//! Notices when the cores of a domain have lost each other, but not us.
//!
//! The core that we ask then answers promptly, for its own side alone. What gives it away is that
//! its reports lack a core to which we have a way.

use std::collections::BTreeMap;

use tessa_clock::Mono;
use tessa_wire::{Isd, IsdAs};

use crate::context::Cx;
use crate::context::links::FRESH_FOR;
use crate::lookup::live_cores;

/// So many cores are asked beside the usual one.
const MAX_OTHERS: usize = 3;

#[derive(Default)]
pub(super) struct Sides(BTreeMap<Isd, Side>);

struct Side {
    core: IsdAs,
    /// Of the cores that it has no report of, the nearest on each side.
    lacks: Vec<IsdAs>,
    /// The cores that each of those last had reports of.
    seen_by: BTreeMap<IsdAs, Vec<IsdAs>>,
    /// Until then, other cores' answers do not replace this.
    until: Mono,
}

impl Sides {
    /// `core` has said which `members` it has reports of, in ascending order, and which cores it has `lost`.
    pub fn on_answer(&mut self, cx: &Cx, core: IsdAs, members: &[IsdAs], lost: &[u64]) {
        let (isd, now) = (core.isd(), cx.now.mono);
        if let Some(side) = self.0.get_mut(&isd).filter(|it| it.core != core && now < it.until) {
            let cores = cx.trust.cores(isd, cx.now.wall).iter().copied();
            side.seen_by
                .insert(core, cores.filter(|it| members.binary_search(it).is_ok()).collect());
            return;
        }
        // Reports lapse on a starved machine too, where more questions would only add to the wait.
        let may_be_late = cx.work.is_starved(now) && !self.0.contains_key(&isd);
        let is_lacking = |other: &IsdAs| {
            *other != core
                && members.binary_search(other).is_err()
                && (!may_be_late || lost.contains(&other.0))
        };
        if cx.trust.cores(isd, cx.now.wall).iter().any(is_lacking) {
            let mut seen_by = self.0.remove(&isd).map(|side| side.seen_by).unwrap_or_default();
            seen_by.retain(|&other, _| cx.links.is_fresh(other, now));
            let mut lacks = Vec::new();
            for other in live_cores(cx, isd).filter(is_lacking) {
                let mut sides = lacks.iter().filter_map(|asked| seen_by.get(asked));
                if lacks.len() < MAX_OTHERS && !sides.any(|seen| seen.contains(&other)) {
                    lacks.push(other);
                }
            }
            self.0.insert(isd, Side { core, lacks, seen_by, until: now + FRESH_FOR });
        } else {
            self.0.remove(&isd);
        }
    }

    /// The cores of a domain whose side the usual one cannot tell of.
    pub fn others(&self, isd: Isd) -> &[IsdAs] {
        self.0.get(&isd).map_or(&[], |side| &side.lacks)
    }

    /// Both sides of each parted domain. A core that nobody has a report of is dead, not apart.
    pub fn apart(&self, cx: &Cx) -> BTreeMap<Isd, Vec<IsdAs>> {
        let cores = self.0.iter().map(|(&isd, side)| {
            let cores = [side.core].into_iter().chain(side.lacks.iter().copied());
            (isd, Vec::from_iter(cores.filter(|&it| cx.links.is_fresh(it, cx.now.mono))))
        });
        cores.filter(|(_, cores)| cores.len() > 1).collect()
    }
}
