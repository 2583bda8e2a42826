//! A route's part in a search of all its paths.

use std::time::Duration;

use tessa_clock::{Mono, Now};

use super::price::TELLING;
use super::{Chooser, Paths, Record, RouteKey};

/// Sessions that fall silent within this time share one round of probes.
const SHARED_FOR: Duration = Duration::from_millis(500);
/// For this long, a search's answers outrank all doubts. By then its losses have corrected them.
const DECIDES_FOR: Duration = Duration::from_millis(1500);
/// A lane that answers so much later than the route's quickest is no way out.
const TOO_LATE: Duration = Duration::from_millis(250);

/// A route's latest search.
#[derive(Default)]
pub(super) struct Search {
    /// When the silence began, and when the probes left.
    since: Mono,
    began: Mono,
    /// Until when its answers decide.
    until: Mono,
}

impl Search {
    /// Whether the lane has answered, and has lost nothing of late.
    pub fn has_found(&self, record: &Record, least_excess: Duration, now: Mono) -> bool {
        now < self.until
            && record.answered > self.since
            && record.lost < self.since
            && (!record.is_struck() || now - record.lost > TELLING)
            && record.excess.is_some_and(|it| it < least_excess + TOO_LATE)
    }
}

impl Paths {
    /// A session has been losing packets `since` then. Returns whether it is the first.
    pub fn start_search(&mut self, key: RouteKey, since: Mono, now: Mono) -> bool {
        let search = &mut self.routes[key].search;
        let is_first = since - search.began > SHARED_FOR;
        if is_first {
            (search.since, search.began) = (since, now);
        }
        search.until = now + DECIDES_FOR;
        is_first
    }

    /// The places of `all` paths or of the unused, the cheapest first. None, if a way is known.
    pub fn unsearched(&self, by: Chooser, all: bool, now: Now) -> Vec<usize> {
        let (mut list, route) = (self.prices(by, now).list, &self.routes[by.route]);
        if list.iter().any(|it| it.is_found) {
            return Vec::new();
        }
        list.retain(|it| all || route.candidates[it.place].lane.is_none());
        list.sort_by_key(|it| it.total);
        list.iter().map(|it| it.place).collect()
    }

    /// A searching session has had an answer. Returns when the silence began.
    pub fn end_search(&mut self, key: RouteKey, now: Mono) -> Option<Mono> {
        let search = &mut self.routes.get_mut(key)?.search;
        search.until = now + DECIDES_FOR;
        Some(search.since)
    }
}
