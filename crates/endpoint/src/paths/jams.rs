//! Which routes meet long queues: a few behind a bad link, or all in a full network.

use std::time::Duration;

use smallvec::SmallVec;
use tessa_clock::Mono;

use super::{PartId, RouteKey};

/// A queue this long is a sign of congestion.
pub(super) const QUEUE: Duration = Duration::from_millis(150);
/// For this long. In a full network some answers are still prompt, so those do not end it.
const LASTS: Duration = Duration::from_secs(2);
/// With so many routes congested, all count as such, unless one link can account for it.
const GENERAL: usize = 4;

#[derive(Default)]
pub(super) struct Jams {
    /// The routes that were last congested, and until when.
    routes: [(RouteKey, Mono); GENERAL],
    /// The links that every late piece has crossed, since no route was congested.
    common: SmallVec<[PartId; 8]>,
}

impl Jams {
    /// A piece has got through on `route`, over `links`, after a long queue.
    pub fn note(&mut self, route: RouteKey, links: &[PartId], now: Mono) {
        if self.jammed(now).next().is_none() {
            self.common = links.into();
        }
        self.common.retain(|link| links.contains(link));
        if let Some(entry) = self.routes.iter_mut().min_by_key(|it| (it.0 != route, it.1)) {
            *entry = (route, now + LASTS);
        }
    }

    /// Whether congestion is to be expected on `route`, over `links`.
    pub fn hold(&self, route: RouteKey, links: &[PartId], now: Mono) -> bool {
        self.jammed(now).any(|it| it == route)
            || self.jammed(now).count() == GENERAL
                && self.common.iter().all(|it| links.contains(it))
    }

    /// Whether it is not, but other routes have some.
    pub fn are_elsewhere(&self, route: RouteKey, links: &[PartId], now: Mono) -> bool {
        self.jammed(now).next().is_some() && !self.hold(route, links, now)
    }

    fn jammed(&self, now: Mono) -> impl Iterator<Item = RouteKey> {
        self.routes.iter().filter(move |it| now < it.1).map(|it| it.0)
    }
}

#[cfg(test)]
mod tests {
    use slotmap::KeyData;

    use super::*;

    fn route(number: PartId) -> RouteKey {
        KeyData::from_ffi(number.into()).into()
    }

    #[test]
    fn a_few_congested_routes_leave_the_others_free_and_many_do_not() {
        let (mut jams, now) = (Jams::default(), Mono::START);
        [1, 2, 2, 2, 3].into_iter().for_each(|number| jams.note(route(number), &[number], now));
        assert!(jams.hold(route(1), &[1], now) && jams.are_elsewhere(route(9), &[9], now));
        jams.note(route(4), &[4], now);
        assert!(jams.hold(route(9), &[9], now) && !jams.hold(route(1), &[1], now + LASTS));
    }

    #[test]
    fn many_congested_routes_over_one_link_leave_the_paths_round_it_free() {
        let (mut jams, now) = (Jams::default(), Mono::START);
        (1..8).for_each(|number| jams.note(route(number), &[0, number], now));
        assert!(jams.hold(route(9), &[0, 9], now) && !jams.hold(route(9), &[9], now));
        jams.note(route(8), &[8], now);
        assert!(jams.hold(route(9), &[9], now));
    }
}
