//! A route whose policy allows none of the paths that members keep, or none that works.
//! So it is with one whose ends meet only below a dead link.
//!
//! It searches the [map](super::map) for a few ways that share little, and asks for each that it
//! lacks. One rule covers the first path, renewal, a cut, new keys and a lost request: search again.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use tessa_clock::{Budget, Mono, Now, Wall};
use tessa_path::map::{Finding, LinkMap, Search, Way, WayRequest};
use tessa_path::{Path, Policy, Segment, Verifier};
use tessa_wire::IsdAs;

use super::NoPaths;
use super::answer::{LONGEST_RETRY, renew_in};
use super::detour::is_out;
use super::host::{Host, Stock};
use super::route::{Refusal, RouteState, SECOND, Step, backoff, is_current};

/// How many ways a route asks for: the fastest, and spares for the three failures that may follow.
const WAYS: usize = 4;
/// It keeps as many again that it has left, as for a link that is down for now.
const MOST_GRANTED: usize = 2 * WAYS;

/// A request that is not granted in this time has failed: a round trip over three continents. The
/// time doubles with each failure, up to the second for a route without a path.
const PATIENCE: [Duration; 2] = [SECOND, Duration::from_secs(4)];
/// So many ways that have failed are gone round.
const MOST_FAILED: usize = 4 * WAYS;

/// The least pause between two searches, each of about a millisecond: without a path, and with one.
const PAUSES: [Duration; 2] = [Duration::from_millis(50), SECOND];

#[derive(Default)]
pub(super) struct Requests {
    /// What the last search showed.
    shown: Option<Shown>,
    /// Each with when to ask for it again, the latest first.
    granted: Vec<(Path, Mono)>,
    /// Each with when it counts as failed.
    pending: Vec<(Way, Mono)>,
    failed: VecDeque<Way>,
    /// The searches in a row that have found a request failed.
    failures: u32,
    /// How many replies may yet come, however late, and until when.
    owed: (usize, Mono),
    searched_at: Mono,
    /// The policy allows some kept paths, and the sender has got through on none of them.
    is_for_spares: bool,
}

#[derive(Clone, Copy)]
enum Shown {
    AWay,
    NoWay,
    /// There is one, over a link that is down.
    Down,
    /// A way may lead through a member whose list may be about to come.
    Growing,
    Unlisted(IsdAs),
}

impl Requests {
    /// Whether it has yet to search.
    pub fn is_new(&self) -> bool {
        self.shown.is_none()
    }

    pub fn awaits_lists(&self) -> bool {
        matches!(self.shown, Some(Shown::Growing))
    }

    pub fn has_enough(&self, host: &Host) -> bool {
        self.granted.iter().filter(|(path, _)| host.is_up(path)).count() >= WAYS
    }

    /// The hop fields may be under a key that a member has lost.
    pub fn renew_all(&mut self) {
        self.granted.iter_mut().for_each(|it| it.1 = Mono(0));
    }

    fn usable(&self, host: &mut Host, now: Wall) -> Vec<Path> {
        let paths = self.granted.iter().map(|it| &it.0);
        paths.filter(|path| is_usable(path, host, now)).cloned().collect()
    }

    fn note_failures(&mut self, now: Mono) {
        let before = self.failed.len();
        self.failed.extend(self.pending.extract_if(.., |it| it.1 <= now).map(|it| it.0));
        self.failures = self.failures.saturating_add((self.failed.len() > before).into());
        self.failed.drain(..self.failed.len().saturating_sub(MOST_FAILED));
    }

    fn lacks(&self, way: &Way, now: Mono) -> bool {
        self.pending.iter().all(|it| it.0 != *way)
            && self.granted.iter().all(|it| it.0.hops() != way.hops() || it.1 <= now)
    }
}

impl RouteState {
    /// The paths that an answer gives: those `found` in it, or failing that the ones on request.
    pub fn or_requested(
        &mut self,
        mut found: Vec<Path>,
        (is_forbidden, may_meet_below_a_cut): (bool, bool),
        host: &mut Host,
        now: Now,
    ) -> Vec<Path> {
        if !found.is_empty() {
            self.requests.take_if(|it| !it.is_for_spares || !need_spares(&found, host));
            let mut spares =
                self.requests.as_ref().map_or(Vec::new(), |it| it.usable(host, now.wall));
            spares.retain(|spare| found.iter().all(|it| it.hops() != spare.hops()));
            found.append(&mut spares);
            return found;
        }
        // Wider sets cost less than the map, and whole sets far more. While earlier paths serve,
        // there is time to see what those have too.
        let has_tried = self.plan.step == Step::Wide || self.refusal != Refusal::None;
        let mut is_served = || self.paths.iter().any(|path| is_usable(path, host, now.wall));
        if is_forbidden && (self.plan.step == Step::All || has_tried && !is_served())
            || may_meet_below_a_cut && !is_served()
        {
            self.requests.get_or_insert_default();
        }
        self.requests.as_ref().map_or(found, |it| it.usable(host, now.wall))
    }

    /// Its sender gets through on none of its paths, and lookups have brought no other. If its policy
    /// is why, the map may show more.
    pub fn request_spares(&mut self, host: &Host) {
        if self.policy != Policy::default()
            && !self.paths.is_empty()
            && need_spares(&self.paths, host)
        {
            self.requests.get_or_insert_default().is_for_spares = true;
        }
    }

    /// What its users are told of why it has no path. No refusal by policy is final while the map may give one.
    pub fn told(&self) -> Option<NoPaths> {
        let shown = self.requests.as_ref().and_then(|it| it.shown);
        let why = match (self.why.clone()?, shown) {
            (NoPaths::NoneAllowed(why), _) => why,
            (NoPaths::PolicyForNow(_), Some(Shown::AWay | Shown::Down)) => {
                return Some(NoPaths::NoneForNow(self.dst));
            }
            (other, _) => return Some(other),
        };
        Some(match shown? {
            Shown::AWay => NoPaths::Unsigned(why),
            Shown::NoWay => NoPaths::NoneAllowed(why),
            Shown::Down => NoPaths::AllowedAreDown(why),
            Shown::Growing => NoPaths::PolicyForNow(why),
            Shown::Unlisted(member) => NoPaths::Unlisted(member, why),
        })
    }

    /// From when news may make it search again.
    pub fn may_search_at(&self, host: &Host) -> Mono {
        let has_path = self.paths.iter().filter(|it| host.is_up(it)).count() > self.doubted.0;
        let Some(it) = &self.requests else { return Mono(0) };
        let is_stranded = it.is_for_spares && it.granted.is_empty();
        it.searched_at + PAUSES[usize::from(has_path && !is_stranded)]
    }

    /// Returns the ways to ask for and when to search again, unless it no longer needs the map.
    pub fn search(
        &mut self,
        (map, grows_until): (&LinkMap, Mono),
        budget: &mut Budget,
        host: &mut Host,
        now: Now,
    ) -> Option<(Vec<Way>, Mono)> {
        let it = self.requests.as_deref_mut()?;
        it.searched_at = now.mono;
        it.granted.retain(|(path, _)| is_sound(path, host, now.wall));
        it.note_failures(now.mono);
        let failed = it.failed.iter().flat_map(Way::hops);
        let failed = failed.flat_map(|hop| [(hop.isd_as, 0), (hop.isd_as, hop.egress)]);
        let is_barred = |member: IsdAs, _| !host.trust.is_admitted(member.isd());
        let search = Search {
            src: host.me,
            dst: self.dst,
            policy: &self.policy,
            is_out: &|member, id| {
                is_out(host, &(member, id))
                    || is_barred(member, id)
                    || member == host.me && !host.routers.contains_key(&id)
            },
            shunned: &Vec::from_iter(failed.chain(self.detour.avoid.iter().copied())),
            limit: WAYS,
        };
        let once_repaired = || map.search(&Search { is_out: &is_barred, limit: 1, ..search });
        let (shown, mut ways) = match map.search(&search) {
            Finding::Ways(ways) => (Shown::AWay, ways),
            Finding::TooLong => (Shown::AWay, Vec::new()),
            Finding::NoWay if matches!(once_repaired(), Finding::Ways(_)) => {
                (Shown::Down, Vec::new())
            }
            Finding::NoWay => (Shown::NoWay, Vec::new()),
            Finding::Unlisted(_) if now.mono < grows_until => (Shown::Growing, Vec::new()),
            Finding::Unlisted(member) => (Shown::Unlisted(member), Vec::new()),
        };
        it.shown = Some(shown);
        ways.retain(|way| it.lacks(way, now.mono));
        if ways.is_empty() && it.pending.is_empty() {
            it.failures = 0;
        }

        let ends = it.granted.iter().filter(|it| host.is_up(&it.0)).map(|it| it.0.expiry()).max();
        let has_path = ends.is_some();
        // No wait uses up the time that is left for further tries.
        let longest = ends
            .map_or(PATIENCE[1], |it| ((it - now.wall) / 4).clamp(PATIENCE[0], WayRequest::LIFE));
        let fails_at = now.mono + backoff(PATIENCE[0], 2, it.failures, longest);
        let lacking = ways.len();
        ways.retain(|way| {
            // Other routes' first paths go before this one's spares.
            let is_first = !has_path && it.pending.is_empty();
            let is_allowed = it.pending.len() < MOST_GRANTED
                && if is_first { budget.take(now.mono) } else { budget.take_spare(now.mono) };
            it.pending.extend(is_allowed.then(|| (way.clone(), fails_at)));
            is_allowed
        });
        if !ways.is_empty() {
            let earlier = if now.mono < it.owed.1 { it.owed.0 } else { 0 };
            it.owed = (earlier + ways.len(), now.mono + WayRequest::LIFE);
        }
        let rest = if ways.len() < lacking { SECOND } else { LONGEST_RETRY };
        let timers = it.pending.iter().map(|it| it.1).chain(it.granted.iter().map(|it| it.1));
        let timers = timers.chain(it.awaits_lists().then_some(grows_until));
        Some((ways, timers.filter(|&due| now.mono < due).fold(now.mono + rest, Mono::min)))
    }

    /// The down, core and up segment of a way have come. They are judged like any others.
    pub fn on_granted(
        &mut self,
        segments: &[Bytes],
        verifier: &mut Verifier,
        host: &mut Host,
        now: Now,
    ) {
        let Some(it) = self.requests.as_deref_mut().filter(|it| it.owed.0 > 0) else { return };
        it.owed.0 -= 1;
        let mut stock = Stock::default();
        for (set, bytes) in stock.0.iter_mut().rev().zip(segments) {
            let segment = Segment::decode(bytes).ok();
            let segment = segment.and_then(|it| verifier.verify(&host.trust, it, now.wall).ok());
            set.extend(segment.filter(|it| host.is_good(it, now.wall)));
        }
        let Some(path) = host.combine(&stock, (self.dst, &self.policy), &[], 1, now).pop() else {
            return;
        };
        it.pending.retain(|(way, _)| way.hops() != path.hops());
        it.failed.retain(|way| way.hops() != path.hops());
        it.granted.retain(|(old, _)| old.hops() != path.hops());
        let renew_at = now.mono + renew_in(std::slice::from_ref(&path), &mut host.rng, now.wall);
        it.granted.insert(0, (path, renew_at));
        it.granted.truncate(MOST_GRANTED);
        let paths = it.usable(host, now.wall);
        self.take_paths(paths, false, host, now);
        (self.why, self.refusal) = (None, Refusal::None);
    }
}

/// Whether `paths` are few, or one link can end them all.
fn need_spares(paths: &[Path], host: &Host) -> bool {
    let mut links = paths.first().into_iter().flat_map(Path::links);
    paths.len() < host.options.enough
        || links.any(|link| paths.iter().all(|path| path.links().any(|it| it == link)))
}

/// Whether it is unexpired, and keeps its trust.
fn is_sound(path: &Path, host: &mut Host, now: Wall) -> bool {
    is_current(path, now) && host.verdicts.of_path(path, &host.trust, now) == Wall::NEVER
}

fn is_usable(path: &Path, host: &mut Host, now: Wall) -> bool {
    host.is_up(path) && is_sound(path, host, now)
}
