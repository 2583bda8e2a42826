//! Where a packet goes: all that the rest of the sender asks about that. What it tells is in [`learning`](super::learning).
//!
//! A peer keeps its last [`choice`](super::choice) until something that it rests on has changed, so a calm
//! host compares no paths.

use std::ops::Range;
use std::time::Duration;

use smallvec::SmallVec;
use tessa_clock::{Budget, Mono};

use super::Context;
use super::backlog::Piece;
use super::choice::{self, Rating, Ratings, order};
use super::estimate::Estimate;
use super::flight::{Cargo, Sent};
use super::knock::FULL_LIVENESS_PROBES;
use super::links::Sketch;
use super::peer::Peer;
use super::preference::Preference;
use super::route::{PathKey, SAFE_MTU};
use super::search::Search;
use super::suspects::Suspects;
use super::trial::Trials;
use super::tuning::{
    FEW, FORGOTTEN, GRACE, HEAVY, RETRY, SEARCHES, SETBACK, SILENT_RETRIES, TRIALS, UNCONFIRMED,
};

/// What all of a host's peers share to find their paths.
pub(super) struct Health {
    pub estimate: Estimate,
    /// When a peer last had that brought up to date.
    pub weighed_at: Mono,
    pub searches: Budget,
    pub trials: Budget,
    pub calls: Budget,
    pub full_knocks: Budget,
}

impl Health {
    /// Pays for a copy or a probe. Half of the budget is kept for those that are urgent.
    pub fn may_search(&mut self, is_urgent: bool, now: Mono) -> bool {
        if is_urgent { self.searches.take(now) } else { self.searches.take_spare(now) }
    }

    pub fn new() -> Health {
        let estimate = Estimate::default();
        Health {
            estimate,
            weighed_at: Mono(0),
            searches: SEARCHES,
            trials: TRIALS,
            calls: SILENT_RETRIES,
            full_knocks: FULL_LIVENESS_PROBES,
        }
    }
}

/// What one peer knows of its paths.
#[derive(Default)]
pub(super) struct Steering {
    /// Where messages go, and where their copies go.
    pub current: Option<PathKey>,
    pub spares: SmallVec<[PathKey; 2]>,
    /// Where the copies of protected messages go, and nothing else, while it keeps to its only sound shared path.
    outside_spare: Option<PathKey>,
    /// Where they may go while the current path has a toll: each place and its extra cost, the least first.
    detours: Option<Vec<(usize, f32)>>,
    /// Its paths are compared again by the next flush, or else for the first message from this time on.
    pub has_news: bool,
    pub plan_at: Mono,
    /// When they were compared last, and whether it was overloaded then.
    pub planned: Mono,
    pub was_overloaded: bool,
    /// The host's convictions that it has looked into.
    convictions: u32,
    /// The path of the latest piece that went overdue.
    pub overdue_on: PathKey,
    /// The current path is barred, so messages wait for its ack until then.
    wait_until: Mono,
    /// It has been sent protected messages, so it always needs a spare.
    pub is_protected: bool,
    /// Gives each peer its own favourite among paths that are equally fast.
    pub salt: u32,
    /// While packets are shrunk: the size that was lost, and when to try it next.
    pub narrow: Option<(u16, Mono)>,
    /// The stage that its sessions' hellos have reached since it last acked, and when the next is due.
    pub greeted: (u8, Mono),
    /// The last time in which no path acked a whole search.
    pub away: Range<Mono>,
    pub known: Vec<PathKey>,
    pub preference: Preference,
    /// The links of those.
    pub links: Sketch,
    pub suspects: Suspects,
    pub search: Search,
    pub trials: Trials,
}

impl Steering {
    pub fn new(salt: u32) -> Steering {
        Steering { salt, ..Steering::default() }
    }

    /// Whether a packet waits for the search to end. Sending it again while nothing acks would gain nothing.
    pub fn is_parked(&self, sent: &Sent, cx: &Context) -> bool {
        self.search.stage > 1
            && sent.at >= self.search.parked_from
            && matches!(sent.cargo, Cargo::Lead(piece) if cx.messages.contains_key(piece.message))
    }

    pub fn is_in_use(&self, path: PathKey) -> bool {
        self.current == Some(path)
            || self.spares.contains(&path)
            || self.outside_spare == Some(path)
    }
}

impl Peer {
    /// The path that was chosen last.
    #[inline]
    pub fn current(&self) -> Option<PathKey> {
        self.steering.current
    }

    /// The paths that it has a state for.
    pub fn known(&self) -> &[PathKey] {
        &self.steering.known
    }

    /// Whether a message has been lost, and no path has been found since.
    #[inline]
    pub fn is_searching(&self) -> bool {
        self.steering.search.stage > 0
    }

    /// Whether its resend has had no ack either.
    pub fn is_lost(&self) -> bool {
        self.steering.search.stage > 1
    }

    /// No message leaves before this time.
    #[inline]
    pub fn held_until(&self, cx: &Context) -> Mono {
        if self.is_silent(cx.now.mono) { Mono::NEVER } else { self.steering.wait_until }
    }

    /// The largest packet for `path`, unless that has been forgotten.
    #[inline]
    pub fn mtu(&self, path: PathKey, cx: &Context) -> Option<u16> {
        let limit = if self.steering.narrow.is_some() { SAFE_MTU } else { u16::MAX };
        Some(cx.paths.get(path)?.mtu.min(limit))
    }

    /// The path for a packet that leaves now.
    #[inline]
    pub fn path(&mut self, cx: &mut Context) -> Option<PathKey> {
        let (now, steering, estimate) = (cx.now.mono, &mut self.steering, &cx.health.estimate);
        if self.held > 0 {
            steering.search.wake(now);
        }
        steering.current.take_if(|&mut key| cx.now.wall >= cx.paths[key].expiry);
        if std::mem::replace(&mut steering.convictions, estimate.convictions)
            != estimate.convictions
        {
            let paths =
                steering.current.iter().chain(&steering.spares).chain(&steering.outside_spare);
            let mut parts = paths.flat_map(|&key| &cx.paths[key].parts);
            steering.has_news |= parts.any(|&id| estimate.convicted_at(id).is_some());
        }
        if steering.current.is_none() || steering.has_news || steering.plan_at <= now {
            self.plan(cx);
        }
        if cx.has_tolls() { self.detour(None, cx).or(self.current()) } else { self.current() }
    }

    /// A path that is cheaper than the current one, with the tolls of this moment, and with a price on
    /// what it shares with the place where a piece was `lost`.
    fn detour(&mut self, lost: Option<usize>, cx: &mut Context) -> Option<PathKey> {
        let price = |peer: &Peer, place: usize, cx: &Context| {
            let route = &cx.routes.all[peer.route];
            let shared = |lost| {
                route.shared(place, lost, &cx.links) as f32 / route.parts(lost).len().max(1) as f32
            };
            let toll = if cx.has_tolls() { peer.toll(place, cx).as_secs_f32() } else { 0.0 };
            toll + SETBACK * lost.map_or(0.0, shared)
        };
        let toll =
            |peer: &Peer, cx: &Context| Some(price(peer, cx.paths[peer.current()?].place?, cx));
        let mut least = toll(self, cx).filter(|&it| it > 0.0)?;
        if self.steering.detours.is_none() || cx.now.mono - self.steering.planned > RETRY {
            let mut paths = self.plan(cx);
            let place = cx.paths[self.current()?].place?;
            let own = paths.iter().find(|it| it.place == place)?.cost_as_detour();
            paths.retain(|it| it.place != place && it.is_fit());
            paths.sort_by_key(|it| order(it.cost_as_detour()));
            let extra = |it: &Rating| (it.place, (it.cost_as_detour() - own).max(0.0));
            self.steering.detours = Some(paths.iter().map(extra).collect());
            least = toll(self, cx)?;
        }
        let (route, mut best) = (&cx.routes.all[self.route], None);
        for &(place, extra) in self.steering.detours.iter().flatten() {
            if extra >= least {
                break;
            }
            let cost = extra + price(self, place, cx);
            let is_failing = |&key: &PathKey| {
                cx.paths[key].place == Some(place) && cx.paths[key].record.is_failing()
            };
            if cost < least
                && !self.known().iter().any(is_failing)
                && cx.now.wall < route.candidates[place].expiry
                && !cx.links.is_any_reported(route.links(place))
            {
                (best, least) = (Some(place), cost);
            }
        }
        Some(self.state(best?, cx))
    }

    /// The paths for this try of a piece, which would take `path`: its lead, and then its copies.
    #[inline]
    pub fn paths_for(
        &mut self,
        piece: &Piece,
        mut path: PathKey,
        is_protected: bool,
        cx: &mut Context,
    ) -> SmallVec<[PathKey; 4]> {
        let is_first = is_protected && !std::mem::replace(&mut self.steering.is_protected, true);
        self.steering.has_news |= is_first;
        let has_failed = || {
            cx.paths.get(path).is_none_or(|it| {
                it.place.is_none() || it.record.is_failing() || cx.links.is_any_reported(&it.links)
            })
        };
        if is_first || self.current() != Some(path) && has_failed() {
            path = self.path(cx).unwrap_or(path);
        }
        let mut copies = 0;
        let search = &mut self.steering.search;
        if piece.losses > 1 || search.copies > 0 && (piece.losses > 0 || search.stage > 0) {
            search.copies = search.copies.saturating_sub(1);
            let most = if self.is_overloaded(cx) { 0 } else { self.steering.spares.len() };
            copies =
                (0..most).take_while(|&it| cx.health.may_search(it < FEW, cx.now.mono)).count();
        }
        let copies = copies.max(is_protected.into());
        if copies == 0 && piece.losses > 0 && path == self.steering.overdue_on {
            // The peer stays, but a resend does not try the same path again.
            path = self.detour(cx.paths[path].place, cx).unwrap_or(path);
        }
        // Spares are picked to go with the current path.
        let lead = self.current().filter(|_| copies > 0).unwrap_or(path);
        let spares = self.steering.spares.iter().copied().take(copies);
        let outside_spare = self.steering.outside_spare.filter(|_| is_protected);
        [lead].into_iter().chain(spares).chain(outside_spare).collect()
    }

    /// The state of the candidate at `place`, which is made on first use.
    pub fn state(&mut self, place: usize, cx: &mut Context) -> PathKey {
        let known = self.known().iter().copied().find(|&key| cx.paths[key].place == Some(place));
        known.unwrap_or_else(|| {
            let mut state = cx.routes.state(self.route, place, cx.now.mono);
            self.known().iter().take(1).for_each(|&other| state.rtt.compare(&cx.paths[other].rtt));
            state.links.iter().for_each(|&id| self.steering.links.add(id));
            let key = cx.paths.insert(state);
            self.steering.known.push(key);
            key
        })
    }

    /// A [`choice::cover`] of the path that the search is for, or with none of `base` itself.
    pub fn cover(&self, paths: &[Rating], base: usize, width: usize, cx: &Context) -> Ratings {
        let lost = cx.paths.get(self.steering.search.lost_on).and_then(|it| it.place);
        choice::cover(paths, [lost.unwrap_or(base), base], width, |place| {
            cx.routes.all[self.route].parts(place)
        })
    }

    /// Picks the paths for messages, their copies and probes. Nothing else moves a peer on.
    pub fn plan(&mut self, cx: &mut Context) -> Ratings {
        self.prune(cx);
        self.steering.was_overloaded = self.is_overloaded(cx);
        let (now, paths) = (cx.now.mono, self.judge(cx));
        let steering = &mut self.steering;
        (steering.has_news, steering.planned, steering.detours) = (false, now, None);
        steering.spares.clear();
        steering.outside_spare = None;
        let Some(best) = choice::best(&paths, steering.search.stage) else {
            steering.current = None;
            return paths;
        };
        let path = self.state(best.place, cx);
        if let Some(left) = self.steering.current.replace(path).filter(|&left| left != path) {
            // What is under way on a far slower path arrives sooner if it goes again.
            let [slow, fast] = [left, path].map(|key| cx.paths[key].rtt.smoothed(&cx.rtt));
            // So does a last try on one that has failed since.
            let has_failed = self.steering.search.is_late
                && cx.paths[left].record.is_failing()
                && !best.is_failing;
            let is_beaten =
                |it: &Sent| it.at + slow > now + fast + RETRY || has_failed && it.losses() > 0;
            self.recall(|sent| sent.path == left && is_beaten(sent), cx);
            if cx.paths[left].record.is_failing() {
                self.steering.trials.relapse(left, now);
            }
            self.log("the peer moves", Some(path), cx);
        }
        if self.is_searching() && best.is_acked {
            self.end_search(cx);
        }
        // Messages wait for a barred path's ack, for as long as they can afford, unless a notice has driven them there.
        let (search, rto) = (&mut self.steering.search, cx.paths[path].rtt.rto(&cx.rtt, now));
        let is_left = |it: &Rating| it.is_current || it.key == Some(search.lost_on);
        let is_forced =
            best.owed_by_suspects == 0 && paths.iter().any(|it| it.is_noticed && is_left(it));
        let waits = search.stage > 0 && best.is_barred() && !is_forced;
        self.steering.wait_until = if waits { search.due_by - rto } else { Mono(0) };
        if let Some(it) = paths.iter().find(|it| search.stage == 2 && it.is_acked) {
            // The hope of a better path lasts only while this one can still deliver in time.
            search.next_at =
                search.next_at.min(search.due_by - Duration::from_secs_f32(it.delay + it.surplus));
        }
        if search.stage == 0 && self.backlog.is_empty() && now > search.due_by {
            (search.copies, search.is_late, search.lost_on) = Default::default();
        }
        self.pick_spares(&best, &paths, cx);
        let bars = self.cuts(cx).map(|at| at + GRACE).filter(|&at| at > now);
        let changes_at = bars.fold(self.steering.suspects.changes_at(now), Mono::min);
        // The estimate changes all the time, and tells no peer.
        let review_at = if best.exposure > 0.0 {
            now + if self.steering.was_overloaded { RETRY } else { RETRY / 8 }
        } else {
            changes_at
        };
        let review_at = review_at.min(self.pick_trials(&best, &paths, cx));
        self.steering.plan_at = review_at.min(self.try_growing(path, cx));
        paths
    }

    fn pick_spares(&mut self, own: &Rating, paths: &[Rating], cx: &mut Context) {
        let base = own.place;
        let (Search { lost_on, width, is_late, .. }, mut spares) =
            (self.steering.search, Ratings::new());
        if lost_on != PathKey::default() {
            // A last try takes what is no worse than its own path, or barred by little.
            let will_do = |it: &Rating| match it.is_barred() {
                true => it.is_acked && !it.is_untried && it.exposure < HEAVY / 4.0,
                false => !it.is_convicted() || own.is_convicted(),
            };
            let is_open = |it: &&Rating| it.is_fit() || is_late && will_do(it);
            let open = Ratings::from_iter(paths.iter().filter(is_open).copied());
            spares = self.cover(&open, base, width.into(), cx);
        }
        // A protected message has one copy, on the sound path that shares least with its own.
        let others = paths.iter().filter(|it| self.steering.is_protected && it.place != base);
        let apart = |it: &&Rating| {
            (cx.routes.all[self.route].shared(base, it.place, &cx.links), order(it.cost()))
        };
        if let Some(twin) = others.filter(|it| it.is_fit()).min_by_key(apart) {
            spares.retain(|it| it.place != twin.place);
            spares.insert(0, *twin);
        } else {
            let fit = self.steering.preference.kept_out.iter().filter(|it| it.is_fit());
            let outside_spare = fit.min_by_key(apart).map(|it| it.place);
            self.steering.outside_spare = outside_spare.map(|it| self.state(it, cx));
        }
        self.steering.spares = spares.iter().map(|it| self.state(it.place, cx)).collect();
    }

    /// Forgets the paths that have long had no use.
    fn prune(&mut self, cx: &mut Context) {
        let mut known = std::mem::take(&mut self.steering.known);
        self.steering.links = Sketch::default();
        known.retain(|&key| {
            let state = &cx.paths[key];
            let has_lost = state.record.lost > 0
                || state.record.overflow > 0
                || state.record.drops_replies(cx.now.mono);
            let kept_for = if has_lost { FORGOTTEN } else { UNCONFIRMED };
            let is_needed = cx.now.mono - state.used_at < kept_for
                || state.awaited > 0
                || self.steering.is_in_use(key)
                || self.steering.trials.has(key);
            state.links.iter().filter(|_| is_needed).for_each(|&id| self.steering.links.add(id));
            is_needed || cx.paths.remove(key).is_none()
        });
        self.steering.known = known;
    }

    /// Tries whether shrunk packets can grow again, if that is due. Returns when it is due next.
    fn try_growing(&mut self, path: PathKey, cx: &mut Context) -> Mono {
        let Some((size, due)) = self.steering.narrow else { return Mono::NEVER };
        if cx.now.mono < due || self.held == 0 {
            return due;
        }
        self.steering.narrow = Some((size, cx.now.mono + UNCONFIRMED));
        self.probe(path, size, cx);
        cx.now.mono + UNCONFIRMED
    }

    /// Its route has been given new paths.
    pub fn on_new_paths(&mut self, cx: &mut Context) {
        // A peer that misses no path starts afresh, since the new ones may be faster.
        let is_calm = self.steering.plan_at == Mono::NEVER && self.flight.bytes < super::SMALL;
        let is_calm = is_calm && !self.is_searching();
        self.steering.current.take_if(|&mut it| is_calm || cx.paths[it].place.is_none());
        (self.steering.plan_at, self.steering.detours) = (cx.now.mono, None);
        self.probe_new_paths(cx);
    }

    /// Whether something has been learned that the next flush must act on.
    #[inline]
    pub fn has_news(&self) -> bool {
        self.steering.has_news
    }

    /// Acts on that.
    pub fn take_news(&mut self, cx: &mut Context) {
        if self.steering.has_news {
            self.plan(cx);
        }
    }

    /// When a stage or a probe is due.
    #[inline]
    pub fn steer_at(&self) -> Mono {
        let search = if self.is_searching() { self.steering.search.next_at } else { Mono::NEVER };
        search.min(self.steering.trials.due()).min(self.steering.preference.due())
    }

    /// Sends those that are.
    pub fn steer(&mut self, cx: &mut Context) {
        self.take_news(cx);
        if self.is_searching() && self.steering.search.next_at <= cx.now.mono {
            self.climb(cx);
        }
        if self.steering.preference.due() <= cx.now.mono {
            self.review_preference(cx);
        }
        if self.steering.trials.due() <= cx.now.mono {
            self.go_on_trial(cx);
        }
    }

    pub fn log(&self, what: &str, path: Option<PathKey>, cx: &Context) {
        tracing::trace!(
            at_ms = cx.now.mono.0 / 1_000_000,
            from = %cx.out.local.isd_as,
            to = %cx.routes.all[self.route].dst,
            stage = self.steering.search.stage,
            path = path.map(|key| tracing::field::display(&*cx.paths[key].path)),
            "{what}"
        );
    }
}
