//! What routes can have in common, and how badly one more route is needed.

use tessa_path::set::Need;
use tessa_wire::{IfId, Isd, IsdAs};

use super::route::Itinerary;

/// Something that can fail, or be forbidden, and take every route through it along.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) enum Part {
    /// By the end that beacons leave.
    Link(IsdAs, IfId),
    Router(IsdAs, u16),
    Network(IsdAs),
    /// All links between two domains.
    Border(Isd, Isd),
    /// One that the route neither starts nor ends in.
    Domain(Isd),
}

impl Part {
    /// Calls `each` with the parts of a terminated route, each once.
    pub fn each_of(route: &Itinerary, mut each: impl FnMut(Part)) {
        for [from, to] in route.steps().array_windows() {
            each(Part::Link(from.isd_as, from.egress));
            each(Part::Network(from.isd_as));
            let [entered_by, left_by] = from.routers;
            if left_by != 0 && left_by != entered_by {
                each(Part::Router(from.isd_as, left_by));
            }
            if to.routers[0] != 0 {
                each(Part::Router(to.isd_as, to.routers[0]));
            }
            let (left, entered) = (from.isd_as.isd(), to.isd_as.isd());
            if left != entered {
                each(Part::Border(left, entered));
                if entered != route.last().isd_as.isd() {
                    each(Part::Domain(entered));
                }
            }
        }
    }
}

/// The parts that all of some routes pass through, and the least latency among them.
#[derive(Default)]
pub(super) struct Cover {
    /// `None` without a route.
    common: Option<Vec<Part>>,
    latency_us: u32,
}

impl Cover {
    pub fn add(&mut self, route: &Itinerary, latency_us: u32) {
        let mut shared = Vec::new();
        Part::each_of(route, |part| {
            if self.common.as_ref().is_none_or(|common| common.contains(&part)) {
                shared.push(part);
            }
        });
        let is_first = self.common.replace(shared).is_none();
        self.latency_us = if is_first { latency_us } else { self.latency_us.min(latency_us) };
    }

    /// How many single failures would take all the routes; the most if there is none.
    pub fn weak_points(&self) -> usize {
        self.common.as_ref().map_or(usize::MAX, Vec::len)
    }

    /// What one more route would be: the first; a way round something, or the fastest; or neither.
    pub fn need_of(&self, route: &Itinerary, latency_us: u32) -> Need {
        let Some(common) = &self.common else { return Need::NoPath };
        let mut shared = 0;
        Part::each_of(route, |part| shared += usize::from(common.contains(&part)));
        match shared < common.len() || latency_us < self.latency_us {
            true => Need::NoSpare,
            false => Need::TooFew,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::super::route::tests::route;
    use super::*;

    #[test]
    fn a_route_is_a_spare_only_while_it_avoids_what_all_others_share() {
        let via = |isd, egress| route(&[(1, 1, egress), (isd, egress.into(), egress), (9, 1, 0)]);
        let mut cover = Cover::default();
        assert_eq!(cover.need_of(&via(2, 1), 10), Need::NoPath);
        cover.add(&via(2, 1), 10);
        assert_eq!(cover.need_of(&via(2, 2), 10), Need::NoSpare, "other links");
        cover.add(&via(2, 2), 10);
        assert_eq!(cover.need_of(&via(2, 3), 10), Need::TooFew);
        assert_eq!(cover.need_of(&via(2, 3), 9), Need::NoSpare, "faster");
        assert_eq!(cover.need_of(&via(3, 3), 10), Need::NoSpare, "another domain");
        cover.add(&via(3, 3), 10);
        assert_eq!(cover.weak_points(), 1, "the origin");
    }
}
