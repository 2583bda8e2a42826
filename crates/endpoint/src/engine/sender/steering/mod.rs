//! Where a packet goes: the [`choice`] of a path and its spares by their costs, within a [`preference`].
//!
//! A peer keeps its last plan until something that it rests on has changed, so a calm host compares no paths.
//! A plan that only seeks a better path is a **review**. Those come from a budget, or delay would cost processor time
//! just where that is short.

mod choice;
mod preference;

use smallvec::SmallVec;
use tessa_clock::{Budget, Mono, Now};

pub use self::choice::level_delays;
pub use self::preference::{Outlook, Preference};
use super::admission::Pressure;
use super::health::{AckFinding, HostHealth, News, PathHealth, Rating, Ratings, order};
use super::paths::{PathKey, PathState, PathTable, Paths, PeerPaths, RouteKey, Sketch};
use super::recovery::{Search, Sent};
use super::tuning::{HEAVY, PROMISE, RETRY, SETBACK, UNCONFIRMED};
use crate::packet::SAFE_MTU;

/// One peer's choice of paths.
#[derive(Default)]
pub struct Steering {
    paths: PeerPaths,
    /// Where messages may go while the current path has a toll: each place and its extra cost, the least first.
    detours: Option<Vec<(usize, f32)>>,
    /// The paths are compared again by the next flush, or else for the first message from this time on.
    has_news: bool,
    plan_at: Mono,
    /// Likewise, if the host can afford a review.
    review_at: Mono,
    /// When they were compared last, and whether the peer was overloaded then.
    planned: Mono,
    was_overloaded: bool,
    /// The host's count of convictions, when it last looked for one on its paths.
    convictions: u32,
}

/// The path that a plan has chosen for messages.
pub struct Chosen {
    pub rating: Rating,
    pub path: PathKey,
    /// The path that they took before, if that was another.
    pub left: Option<PathKey>,
}

impl Steering {
    pub fn new(route: RouteKey) -> Steering {
        Steering { paths: PeerPaths { route, ..PeerPaths::default() }, ..Steering::default() }
    }

    #[inline]
    pub fn paths(&self) -> &PeerPaths {
        &self.paths
    }

    #[inline]
    pub fn current(&self) -> Option<PathKey> {
        self.paths.current
    }

    /// Whether the peer was overloaded at its last plan.
    #[inline]
    pub fn was_overloaded(&self) -> bool {
        self.was_overloaded
    }

    /// Whether something has been learned that the next flush must act on.
    #[inline]
    pub fn has_news(&self) -> bool {
        self.has_news
    }

    /// Has the paths compared again. In an overload that would feed the overload, so minor news waits.
    #[inline]
    pub fn on_news(&mut self, news: News) {
        match news {
            News::None => {}
            News::Minor if self.was_overloaded => {
                self.review_by(self.planned + RETRY);
                self.plan_by(self.planned + PROMISE);
            }
            News::Minor | News::Urgent => self.has_news = true,
        }
    }

    /// Has the first message from that time on compare the paths again.
    #[inline]
    pub fn plan_by(&mut self, at: Mono) {
        self.plan_at = self.plan_at.min(at);
    }

    fn review_by(&mut self, at: Mono) {
        self.review_at = self.review_at.min(at);
    }

    /// Takes what an ack has shown. Shrunk packets grow again once one of the lost size passes.
    #[inline]
    pub fn on_ack(
        &mut self,
        sent: &Sent,
        finding: AckFinding,
        search: &Search,
        (reviews, table): (&mut Budget, &PathTable),
        now: Mono,
    ) {
        let has_grown = self.paths.current == Some(sent.path) && sent.at > search.widened;
        let proven = || sent.proven_size(table[sent.path].mtu);
        self.paths.shrunk.take_if(|(lost, _)| has_grown && proven() >= *lost);
        self.on_news(finding.news);
        if finding.is_for_return && !self.has_news {
            self.has_news = reviews.take(now);
            self.review_by(now);
        }
        if finding.is_slower {
            self.review_by(self.planned + RETRY);
        }
    }

    /// A link of a path in use is reported down. If that is not `believed`, a timeout may have to show it.
    pub fn on_link_down(&mut self, is_believed: bool, now: Mono) {
        if is_believed { self.plan_by(now) } else { self.review_by(now) }
    }

    /// The route has been given new paths. A calm peer that misses none starts afresh, since they may be faster.
    pub fn on_new_paths(&mut self, is_calm: bool, table: &mut PathTable, now: Mono) {
        table.renew(&self.paths, now);
        let starts_afresh = is_calm && self.plan_at.min(self.review_at) == Mono::NEVER;
        self.paths.current.take_if(|&mut it| starts_afresh || table[it].place.is_none());
        (self.plan_at, self.detours) = (now, None);
    }

    /// The peer is sent a protected message. Returns whether that is its first, which needs a new plan.
    pub fn protect(&mut self) -> bool {
        let is_first = !std::mem::replace(&mut self.paths.is_protected, true);
        self.has_news |= is_first;
        is_first
    }

    /// Packets of this `size` have been lost twice. If they are large, later ones shrink.
    pub fn shrink(&mut self, size: u16, now: Mono) {
        if size > SAFE_MTU {
            self.paths.shrunk = Some((size, now + UNCONFIRMED));
        }
    }

    /// The size of the probe that tries whether shrunk packets can grow again, if one is due.
    pub fn take_growth_probe(&mut self, now: Mono) -> Option<u16> {
        let (size, due) = self.paths.shrunk.as_mut().filter(|it| now >= it.1)?;
        *due = now + UNCONFIRMED;
        Some(*size)
    }

    /// Drops a current path that has expired. Returns whether a packet that leaves now needs a new plan.
    #[inline]
    pub fn needs_plan(
        &mut self,
        health: &HostHealth,
        reviews: &mut Budget,
        table: &PathTable,
        now: Now,
    ) -> bool {
        let paths = &mut self.paths;
        paths.current.take_if(|&mut key| now.wall >= table[key].expiry);
        if std::mem::replace(&mut self.convictions, health.convictions()) != health.convictions() {
            let used = paths.current.iter().chain(&paths.spares).chain(&paths.outside_spare);
            let mut parts = used.flat_map(|&key| &table[key].parts);
            self.has_news |= parts.any(|&id| health.convicted_at(id).is_some());
        }
        paths.current.is_none()
            || self.has_news
            || self.plan_at <= now.mono
            || self.review_at <= now.mono && reviews.take(now.mono)
    }

    /// The state of the candidate at `place`, which is made on first use.
    pub fn open(&mut self, place: usize, table: &mut PathTable, now: Now) -> PathKey {
        table.of(&self.paths, now).find(place).unwrap_or_else(|| {
            let mut state = table.routes.state(self.paths.route, place, now.mono);
            if let Some(&other) = self.paths.known.first() {
                state.timing.inherit(&table[other].timing);
            }
            state.links.iter().for_each(|&id| self.paths.links.add(id));
            let key = table.insert(state);
            self.paths.known.push(key);
            key
        })
    }

    /// Forgets the paths that have long had no use, and notes whether the peer is overloaded.
    pub fn begin_plan(
        &mut self,
        health: &PathHealth,
        pressure: Pressure,
        table: &mut PathTable,
        now: Now,
    ) {
        let mut known = std::mem::take(&mut self.paths.known);
        self.paths.links = Sketch::default();
        known.retain(|&key| {
            let state = &table[key];
            let is_needed = health.remembers(key, state, now.mono)
                || state.timing.awaited() > 0
                || self.paths.is_in_use(key);
            match is_needed {
                true => state.links.iter().for_each(|&id| self.paths.links.add(id)),
                false => table.remove(key),
            }
            is_needed
        });
        self.paths.known = known;
        self.was_overloaded =
            pressure.is_overloaded(table.of(&self.paths, now)) || pressure.is_host_behind(now.mono);
    }

    /// Chooses the path for messages at this `stage` of a search, and drops the spares. Nothing else moves a peer.
    pub fn choose(
        &mut self,
        ratings: &[Rating],
        stage: u8,
        pressure: Pressure,
        table: &mut PathTable,
        now: Now,
    ) -> Option<Chosen> {
        (self.has_news, self.planned, self.detours) = (false, now.mono, None);
        self.paths.spares.clear();
        self.paths.outside_spare = None;
        let before = self.paths.current.take();
        // While the host's alarms prove false, only a peer's own losses count, and none that a queue may explain.
        let is_bound = |own: &Rating| {
            own.is_acked && own.owed_by_suspects == 0
                || pressure.has_slow_acks(now.mono) && !own.is_barred() && !own.is_lossy
        };
        let rating = choice::best(ratings, stage, |own| pressure.is_wasteful() && is_bound(own))?;
        let path = self.open(rating.place, table, now);
        self.paths.current = Some(path);
        Some(Chosen { rating, path, left: before.filter(|&it| it != path) })
    }

    /// Chooses the paths for copies, to go with the `own` path of messages. A protected one's may be `kept_out`.
    pub fn choose_spares(
        &mut self,
        (own, ratings): (&Rating, &[Rating]),
        kept_out: &[Rating],
        search: &Search,
        table: &mut PathTable,
        now: Now,
    ) {
        let (base, paths, mut spares) = (own.place, table.of(&self.paths, now), Ratings::new());
        if search.lost_on != PathKey::default() {
            // A last try takes what is no worse than its own path, or barred by little.
            let will_do = |it: &Rating| match it.is_barred() {
                true => it.is_acked && !it.is_untried && it.exposure < HEAVY / 4.0,
                false => !it.is_convicted() || own.is_convicted(),
            };
            let is_open = |it: &&Rating| it.is_fit() || search.is_late && will_do(it);
            let open = Ratings::from_iter(ratings.iter().filter(is_open).copied());
            spares = cover_for(search, &open, base, search.width.into(), paths);
        }
        // A protected message has one copy, on the sound path that shares least with its own.
        let others = ratings.iter().filter(|it| self.paths.is_protected && it.place != base);
        let apart =
            |it: &&Rating| (paths.route().shared(base, it.place, paths.links()), order(it.cost()));
        if let Some(twin) = others.filter(|it| it.is_fit()).min_by_key(apart) {
            spares.retain(|it| it.place != twin.place);
            spares.insert(0, *twin);
        } else {
            let fit = kept_out.iter().filter(|it| it.is_fit());
            let outside = fit.min_by_key(apart).map(|it| it.place);
            self.paths.outside_spare = outside.map(|it| self.open(it, table, now));
        }
        self.paths.spares = spares.iter().map(|it| self.open(it.place, table, now)).collect();
    }

    /// The plan holds until then, or until shrunk packets may grow. Its trials are due for a review at the second time.
    pub fn end_plan(&mut self, holds_until: Mono, review_at: Mono) {
        self.review_at = review_at;
        self.plan_at = holds_until.min(self.paths.shrunk.map_or(Mono::NEVER, |it| it.1));
    }

    /// The paths of a packet that would take `path`: its lead, and then so many `copies`.
    #[inline]
    pub fn with_copies(
        &self,
        path: PathKey,
        copies: usize,
        is_protected: bool,
    ) -> SmallVec<[PathKey; 4]> {
        if copies == 0 && !is_protected {
            return SmallVec::from_buf_and_len([path; 4], 1);
        }
        // Spares are picked to go with the current path.
        let lead = self.paths.current.filter(|_| copies > 0).unwrap_or(path);
        let spares = self.paths.spares.iter().copied().take(copies);
        let outside = self.paths.outside_spare.filter(|_| is_protected);
        [lead].into_iter().chain(spares).chain(outside).collect()
    }

    /// Whether the detours must be ranked afresh, by a new plan.
    pub fn lacks_detours(&self, reviews: &mut Budget, now: Mono) -> bool {
        (self.detours.is_none() || now - self.planned > RETRY)
            && (!self.was_overloaded || reviews.take(now))
    }

    /// Ranks the other paths by what they cost beyond the current one. Returns nothing if there is none.
    /// `among_queues`, a longer one has room only if it has shown that.
    pub fn rank_detours(
        &mut self,
        mut ratings: Ratings,
        among_queues: bool,
        table: &PathTable,
    ) -> Option<()> {
        let place = table[self.paths.current?].place?;
        let own = *ratings.iter().find(|it| it.place == place)?;
        ratings.retain(|it| {
            it.place != place && it.is_fit() && (!among_queues || it.adds_no_load_to(&own))
        });
        ratings.sort_by_key(|it| order(it.cost_as_detour()));
        let extra = |it: &Rating| (it.place, (it.cost_as_detour() - own.cost_as_detour()).max(0.0));
        self.detours = Some(ratings.iter().map(extra).collect());
        Some(())
    }

    /// The cheapest candidate with its [`surcharge`], if that beats the current path and its `own`.
    pub fn detour(
        &self,
        own: f32,
        lost: Option<usize>,
        paths: Paths,
        pressure: Pressure,
    ) -> Option<usize> {
        let (mut best, mut least) = (None, own);
        for &(place, extra) in self.detours.iter().flatten() {
            if extra >= least {
                break;
            }
            let cost = extra + surcharge(place, lost, paths, pressure);
            let is_failing = |it: &PathState| it.place == Some(place) && it.record.is_failing();
            if cost < least
                && !paths.known().any(|it| is_failing(it.1))
                && !paths.is_expired(place)
                && !paths.links().is_any_reported(paths.route().links(place))
            {
                (best, least) = (Some(place), cost);
            }
        }
        best
    }
}

/// A [`choice::cover`] of the path that the `search` is for, or with no search of `base` itself.
pub fn cover_for(
    search: &Search,
    ratings: &[Rating],
    base: usize,
    width: usize,
    paths: Paths,
) -> Ratings {
    let (lost, route) = (paths.get(search.lost_on).and_then(|it| it.place), paths.route());
    choice::cover(ratings, [lost.unwrap_or(base), base], width, |place| route.parts(place))
}

/// What a candidate costs beyond its rating: its toll of this moment, and a price on what it shares with the
/// place where a piece was `lost`.
fn surcharge(place: usize, lost: Option<usize>, paths: Paths, pressure: Pressure) -> f32 {
    let route = paths.route();
    let shared = |lost| {
        route.shared(place, lost, paths.links()) as f32 / route.parts(lost).len().max(1) as f32
    };
    pressure.toll(place, paths).as_secs_f32() + SETBACK * lost.map_or(0.0, shared)
}

/// The [`surcharge`] of the current path, if there is one.
pub fn current_surcharge(lost: Option<usize>, paths: Paths, pressure: Pressure) -> Option<f32> {
    Some(surcharge(paths[paths.current()?].place?, lost, paths, pressure))
}

/// The paths of the cover of `base` that messages may not take, if any path is such. A probe stands in for the
/// copy that each would have had.
pub fn shunned_cover(
    search: &Search,
    ratings: &[Rating],
    base: usize,
    paths: Paths,
) -> Option<Ratings> {
    let is_shunned =
        |it: &Rating| (it.is_current || !it.is_noticed) && (it.is_barred() || it.is_convicted());
    ratings.iter().any(is_shunned).then(|| {
        let mut cover = cover_for(search, ratings, base, 0, paths);
        cover.insert_many(0, ratings.iter().copied().filter(|it| it.place == base));
        cover.retain(|it| is_shunned(it));
        cover
    })
}
