//! Paths around failures, made at once from segments that the host already holds.
//!
//! A route keeps a few dozen of the combinations that its sets allow. When failures take nearly all
//! of those, others are often left, and finding them takes no server.

use std::collections::BTreeMap;
use std::mem::replace;
use std::time::Duration;

use tessa_clock::{Mono, Now, Wall};
use tessa_path::set::SetKind;
use tessa_path::{Hop, Path, Segment, Verified};
use tessa_wire::{IfId, IsdAs};

use super::fetch::Fetcher;
use super::route::{FEW_PATHS, Host, Route};
use super::verdicts::Verdict;
use super::{Directory, ROUTES_PER_POLL, RouteId};

/// How many paths a patch makes, and the most that a route has afterwards.
const PATHS: usize = 8;
const MOST_PATHS: usize = 64;

/// A route that was left without a way tries each set that arrives in this time, whoever asked for
/// it. Its sender calls again if the trouble lasts.
const WATCH_FOR: Duration = Duration::from_secs(3);

/// Segments that gave nothing are tried again after this long, since a suspect may have been cleared.
const SPENT_FOR: Duration = Duration::from_millis(500);

/// What a route knows of the failures, and of its tries to get around them.
#[derive(Default)]
pub(super) struct Patches {
    /// The interfaces that its sender last suspected. It keeps a few paths that avoid them.
    suspects: Vec<(IsdAs, IfId)>,
    /// When it last gained paths that have not all failed since.
    pub made_at: Option<Mono>,
    /// The digest of the segments that gave nothing, and until when that stands.
    pub spent: Option<(u64, Mono)>,
    /// No held segment leads from one of the ends to a core, so no core segment can help.
    pub end_is_cut: bool,
    /// A wider lookup was put off for the sake of a patch.
    pub owes_lookup: bool,
}

/// The routes that have no way around the failures.
#[derive(Default)]
pub(super) struct Stranded {
    /// Until when each is watched.
    routes: BTreeMap<RouteId, Mono>,
    /// [`Fetcher::arrivals`] when the last round of tries began, and whose turn has yet to come.
    arrivals: u64,
    round: Vec<RouteId>,
}

impl Directory {
    /// The route's sender does not get through, and suspects these interfaces. Adds paths that avoid
    /// them and every link that is down, if the segments at hand allow it. Nobody is asked.
    pub fn around(&mut self, id: RouteId, suspects: Vec<(IsdAs, IfId)>, now: Now) {
        self.routes.update(id, &mut self.events, now, |route| {
            route.patches.suspects = suspects;
            if !route.patch(FEW_PATHS, &self.fetcher, &mut self.host, now) {
                self.stranded.routes.insert(id, now.mono + WATCH_FOR);
                route.patches.made_at = None;
                if route.patches.owes_lookup {
                    route.want_wider(&self.host, now.mono);
                }
            }
        });
    }

    /// Tries the sets that have arrived on a few stranded routes. Returns when to be called again.
    pub(super) fn patch_stranded(&mut self, now: Now) -> Mono {
        let Stranded { routes, arrivals, round } = &mut self.stranded;
        if round.is_empty() && replace(arrivals, self.fetcher.arrivals) != *arrivals {
            routes.retain(|_, until| now.mono < *until);
            round.extend(routes.keys());
        }
        for id in std::iter::from_fn(|| round.pop()).take(ROUTES_PER_POLL) {
            self.routes.update(id, &mut self.events, now, |route| {
                if route.patch(1, &self.fetcher, &mut self.host, now) {
                    routes.remove(&id);
                }
            });
        }
        if round.is_empty() && *arrivals == self.fetcher.arrivals { Mono::NEVER } else { now.mono }
    }
}

impl Route {
    /// Whether no link of the path is down or suspected.
    pub fn is_clear(&self, path: &Path, host: &Host) -> bool {
        !path.links().flat_map(|link| link.0).any(|end| self.has_failed(end, host))
    }

    fn has_failed(&self, end: (IsdAs, IfId), host: &Host) -> bool {
        host.link_states.is_down(end.0, end.1) || self.patches.suspects.contains(&end)
    }

    /// Adds clear paths if it has fewer than `wanted`, and says whether it has any then.
    pub fn patch(&mut self, wanted: usize, fetcher: &Fetcher, host: &mut Host, now: Now) -> bool {
        let clear = self.paths.iter().filter(|path| self.is_clear(path, host)).take(wanted).count();
        if clear == wanted || self.due == Mono::NEVER {
            self.patches.end_is_cut = false;
            return true;
        }
        let kinds = [SetKind::Up, SetKind::Core(self.dst.isd()), SetKind::Down(self.dst)];
        let digest = kinds.iter().fold(0, |all, &kind| all ^ fetcher.stock_digest(kind));
        if self.patches.spent.is_some_and(|(spent, until)| spent == digest && now.mono < until) {
            return clear > 0;
        }
        let mut paths = self.combine_stock(kinds, fetcher, host, now.wall);
        paths.retain(|new| self.paths.iter().all(|old| old.hops() != new.hops()));
        if paths.is_empty() {
            self.patches.spent = Some((digest, now.mono + SPENT_FOR));
            return clear > 0;
        }
        paths.extend(self.clear_first(&self.paths, host).cloned());
        paths.truncate(MOST_PATHS);
        paths.sort_by_key(Path::latency);
        (self.paths, self.why, self.patches.made_at) = (paths.into(), None, Some(now.mono));
        true
    }

    fn combine_stock(
        &mut self,
        [ups, cores, downs]: [SetKind; 3],
        fetcher: &Fetcher,
        host: &mut Host,
        now: Wall,
    ) -> Vec<Path> {
        let good = |kind, host: &mut Host| {
            let is_good = |segment: &&Verified<Segment>| {
                host.verdicts.of(segment, &host.trust, now) == Verdict::Good
            };
            Vec::from_iter(fetcher.stock(kind).filter(is_good).cloned())
        };
        let (ups, downs) = (good(ups, host), good(downs, host));
        let is_cut = |end: IsdAs, segments: &[Verified<Segment>]| {
            let has_failed = |hop: &Hop| {
                [hop.ingress, hop.egress].iter().any(|&id| self.has_failed((hop.isd_as, id), host))
            };
            !host.trust.cores(end.isd(), now).contains(&end)
                && segments.iter().all(|segment| segment.hops().iter().any(has_failed))
        };
        self.patches.end_is_cut = is_cut(host.me, &ups) || is_cut(self.dst, &downs);
        let cores = if self.patches.end_is_cut { Vec::new() } else { good(cores, host) };
        self.combine([&ups, &cores, &downs], &self.policy, &self.patches.suspects, PATHS, host, now)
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
