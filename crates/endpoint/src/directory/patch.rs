//! Paths around failures, made at once from segments that the host already holds.
//!
//! A route keeps a few dozen of the combinations that its sets allow. When failures take nearly all
//! of those, others are often left, and finding them takes no server.

use std::collections::BTreeMap;
use std::time::Duration;

use tessa_clock::{Mono, Now, Wall};
use tessa_path::set::SetKind;
use tessa_path::{Path, Segment, Verified};
use tessa_wire::{IfId, IsdAs};

use super::fetch::Fetcher;
use super::route::{FEW_PATHS, Host, Route};
use super::verdicts::Verdict;
use super::{Directory, RouteId};

/// How many paths a patch makes, and the most that a route has afterwards.
const PATHS: usize = 8;
const MOST_PATHS: usize = 64;

/// A route that was left without a way tries each set that arrives in this time, whoever asked for
/// it. Its sender calls again if the trouble lasts.
const WATCH_FOR: Duration = Duration::from_secs(3);

/// The least time between two rounds of such tries.
const ROUND_GAP: Duration = Duration::from_millis(30);

/// The routes that have no way around the failures.
#[derive(Default)]
pub(super) struct Stranded {
    /// Until when each is watched.
    routes: BTreeMap<RouteId, Mono>,
    /// [`Fetcher::arrivals`] at the last round, and when the next may be.
    arrivals: u64,
    next_round: Mono,
}

impl Directory {
    /// The route's sender does not get through, and suspects these interfaces. Adds paths that avoid
    /// them and every link that is down, if the segments at hand allow it. Nobody is asked.
    pub fn around(&mut self, id: RouteId, suspects: Vec<(IsdAs, IfId)>, now: Now) {
        self.routes.update(id, &mut self.events, now, |route| {
            route.suspects = suspects;
            if !route.patch(FEW_PATHS, &self.fetcher, &mut self.host, now.wall) {
                self.stranded.routes.insert(id, now.mono + WATCH_FOR);
            }
        });
    }

    /// Tries the sets that have arrived on the stranded routes. Returns when to be called again.
    pub(super) fn patch_stranded(&mut self, now: Now) -> Mono {
        let Stranded { routes, arrivals, next_round } = &mut self.stranded;
        if routes.is_empty() || *arrivals == self.fetcher.arrivals {
            return Mono::NEVER;
        } else if now.mono < *next_round {
            return *next_round;
        }
        (*arrivals, *next_round) = (self.fetcher.arrivals, now.mono + ROUND_GAP);
        routes.retain(|&id, until| {
            let mut has_way = true;
            if now.mono < *until {
                self.routes.update(id, &mut self.events, now, |route| {
                    has_way = route.patch(1, &self.fetcher, &mut self.host, now.wall)
                });
            }
            !has_way
        });
        Mono::NEVER
    }
}

impl Route {
    /// Whether no link of the path is down or suspected.
    pub fn is_clear(&self, path: &Path, host: &Host) -> bool {
        let mut ends = path.links().flat_map(|link| link.0);
        !ends.any(|end| host.link_states.is_down(end.0, end.1) || self.suspects.contains(&end))
    }

    /// Adds clear paths if it has fewer than `wanted`, and says whether it has any then.
    pub fn patch(&mut self, wanted: usize, fetcher: &Fetcher, host: &mut Host, now: Wall) -> bool {
        let clear = self.paths.iter().filter(|path| self.is_clear(path, host)).take(wanted).count();
        if clear == wanted || self.dst == host.me {
            return true;
        }
        let kinds = [SetKind::Up, SetKind::Core(self.dst.isd()), SetKind::Down(self.dst)];
        let stock = kinds.map(|kind| {
            let is_good = |segment: &&Verified<Segment>| {
                host.verdicts.of(segment, &host.trust, now) == Verdict::Good
            };
            Vec::from_iter(fetcher.stock(kind).filter(is_good).cloned())
        });
        let stock = stock.each_ref().map(Vec::as_slice);
        let mut paths = self.combine(stock, &self.policy, &self.suspects, PATHS, host, now);
        paths.retain(|new| self.paths.iter().all(|old| old.hops() != new.hops()));
        if paths.is_empty() {
            return clear > 0;
        }
        paths.extend(self.clear_first(&self.paths, host).cloned());
        paths.truncate(MOST_PATHS);
        paths.sort_by_key(Path::latency);
        (self.paths, self.why) = (paths.into(), None);
        true
    }

    /// Those of `paths` that are clear, and then the others.
    pub fn clear_first<'a>(
        &self,
        paths: &'a [Path],
        host: &Host,
    ) -> impl Iterator<Item = &'a Path> + use<'a> {
        let (clear, others): (Vec<_>, Vec<_>) = paths.iter().partition(|p| self.is_clear(p, host));
        clear.into_iter().chain(others)
    }
}
