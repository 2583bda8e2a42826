//! Where to send: a peer stays on the path that answers, and leaves it only for another that has.

use std::time::Duration;

use smallvec::SmallVec;
use tessa_clock::Mono;

use super::Context;
use super::links::PartId;
use super::losses::{GRACE, Losses, Miss, Suspects};
use super::route::{PathKey, PathState, RouteKey};

/// What it costs to pick a path that turns out to be bad: about two more rungs of the ladder.
const PENALTY: Duration = Duration::from_millis(500);
/// The most paths in a cover. Two nearly always suffice for one fault; the rest are for several.
const COVER: usize = 3;
/// Paths within this much and a sixteenth of each other count as equally fast, and share the load.
const AS_FAST: Duration = Duration::from_millis(2);

/// One peer's paths.
pub(super) struct Choice {
    pub route: RouteKey,
    /// Where messages go. It is picked when the next one needs it.
    pub current: Option<PathKey>,
    /// Where their copies go, if they have any.
    pub spares: SmallVec<[PathKey; COVER]>,
    spares_until: Mono,
    pub losses: Losses,
    pub known: Vec<PathKey>,
    /// Gives each peer its own favourite among paths that are equally fast.
    salt: u32,
}

/// A candidate that is neither expired nor signed down.
#[derive(Clone, Copy)]
pub(super) struct Ranked {
    pub place: usize,
    pub key: Option<PathKey>,
    /// Its round trip, and what the chance that it is bad adds to that.
    pub delay: Duration,
    pub risk: Duration,
    /// This peer's own part of the delay, by which peers differ.
    pub spread: Duration,
    pub is_noticed: bool,
    /// A message may take it untested.
    pub is_trusted: bool,
}

impl Ranked {
    pub fn cost(&self) -> Duration {
        self.delay + self.risk
    }
}

/// Whether `new` is so much less than `old` that it is worth a move.
pub(super) fn is_gain(new: Duration, old: Duration) -> bool {
    new + new / 8 + 2 * AS_FAST < old
}

impl Choice {
    pub fn new(route: RouteKey, salt: u32) -> Choice {
        let (spares, losses, known) = Default::default();
        Choice { route, current: None, spares, spares_until: Mono(0), losses, known, salt }
    }

    /// The state of a candidate, which is made on first use.
    pub fn state(&mut self, ranked: &Ranked, cx: &mut Context) -> PathKey {
        let is_it = |key: &PathKey| cx.paths[*key].place == Some(ranked.place);
        ranked.key.or_else(|| self.known.iter().copied().find(is_it)).unwrap_or_else(|| {
            let mut state = cx.routes.state(self.route, ranked.place, cx.now.mono);
            self.known.iter().take(1).for_each(|&other| state.rtt.compare(&cx.paths[other].rtt));
            let key = cx.paths.insert(state);
            self.known.push(key);
            key
        })
    }

    /// The usable candidates, the cheapest first.
    pub fn rank(&mut self, cx: &Context) -> Vec<Ranked> {
        let (route, now) = (&cx.routes.all[self.route], cx.now.mono);
        self.losses.refresh(&cx.links, now);
        let weights = self.losses.weigh(now);
        let mut keys = vec![None; route.candidates.len()];
        for &key in &self.known {
            if let Some(place) = cx.paths[key].place {
                keys[place] = Some(key);
            }
        }
        let rank = |(place, key): (usize, Option<PathKey>)| {
            let (candidate, links) = (&route.candidates[place], route.links(place));
            let parts = || links.iter().map(|&id| &cx.links[id]);
            if cx.now.wall >= candidate.expiry || parts().any(|part| part.down) {
                return None;
            }
            let state = key.map(|key| &cx.paths[key]);
            let mut delay = cx.rtt.estimate(candidate.announced, candidate.nodes);
            let hash =
                links.iter().fold(self.salt, |hash, id| (hash ^ id).wrapping_mul(0x9e37_79b1));
            let spread = (AS_FAST + delay / 16) * (hash >> 24) / 256;
            delay += spread;
            delay += state.map_or(Duration::ZERO, |it| it.rtt.surplus());
            // What other peers have lost is weaker evidence: their paths had other links too.
            let losses: f32 =
                links.iter().map(|&id| weights.of(id) + cx.links[id].score(now) / 4.0).sum();
            let mut risk = 2.0 * losses / (1.0 + losses);
            if let Some((key, state)) = key.zip(state) {
                // The path's own record outweighs whatever is inferred about its links.
                let passes = if state.run.largest >= weights.size { state.run.passes } else { 0 };
                risk *= 0.8f32.powi(passes.into());
                if self.losses.strikes(key) > 0 {
                    risk += 2.0 * state.run.losses().max(0.8f32.powi(passes.into()));
                }
            }
            let risk = PENALTY.mul_f32(risk);
            let is_noticed = parts().any(|part| part.noticed_at.is_some());
            let answered = state.map_or(Mono(0), |it| it.answered);
            let is_trusted = !is_noticed && weights.permit(links, answered);
            Some(Ranked { place, key, delay, risk, spread, is_noticed, is_trusted })
        };
        let mut ranked: Vec<_> = keys.into_iter().enumerate().filter_map(rank).collect();
        ranked.sort_by_key(|it| (it.is_noticed, it.cost()));
        ranked
    }

    /// The current path. It is picked anew if it has expired, or if it has lain idle while other peers
    /// lost packets on its links.
    #[inline]
    pub fn path(&mut self, cx: &mut Context) -> Option<PathKey> {
        let now = cx.now.mono;
        let is_stale = |it: &PathState| {
            cx.now.wall >= it.expiry
                || now - it.used_at > GRACE && cx.links.has_worsened(&it.links, it.used_at, now)
        };
        if self.current.is_none_or(|key| is_stale(&cx.paths[key])) {
            let ranked = self.rank(cx);
            let is_usable =
                |it: &&Ranked| it.is_trusted || it.key.is_some() && it.key == self.current;
            let best = ranked.iter().find(is_usable).or(ranked.first());
            self.current = best.map(|best| self.state(best, cx));
            self.spares.clear();
        } else if let Some(key) = self.current
            && let state = &cx.paths[key]
            && now - state.used_at > GRACE / 2
            && (state.run.is_unchecked || self.losses.suspect(&state.links))
            && !cx.is_stormy()
            && let Some(place) = state.place
        {
            // Its trial has stopped short, so it may be lossy. Moving costs a quiet peer little.
            let mut ranked = self.rank(cx);
            ranked.retain(|it| it.is_trusted);
            if let Some(other) = self.cover(place, &ranked, cx).first() {
                let other = self.state(other, cx);
                cx.paths[other].used_at = now;
                self.current = Some(other);
            }
        }
        self.current
    }

    /// A few paths that leave no avoidable part common to all of them and to `base`: whichever one
    /// part has failed, some path of the cover does without it.
    pub fn cover(&self, base: usize, ranked: &[Ranked], cx: &Context) -> SmallVec<[Ranked; COVER]> {
        let route = &cx.routes.all[self.route];
        let mut common: SmallVec<[PartId; 16]> = route.parts(base).into();
        let mut cover = SmallVec::<[Ranked; COVER]>::new();
        while cover.len() < COVER {
            let shared = |it: &Ranked| {
                common.iter().filter(|id| route.parts(it.place).contains(id)).count() as u32
            };
            let helpful = ranked.iter().filter(|it| {
                let is_new =
                    it.place != base && cover.iter().all(|other: &Ranked| other.place != it.place);
                !it.is_noticed && (shared(it) < common.len() as u32 || cover.len() == 1 && is_new)
            });
            // A second path goes along even if the first shares nothing, in case that has a fault of its own.
            let first = cover.first().map_or(&[][..], |it| route.parts(it.place));
            let alike = |it: &Ranked| {
                first.iter().filter(|id| route.parts(it.place).contains(id)).count() as u32
            };
            let cost = |it: &&Ranked| {
                // Peers that lose one link together must not all crowd onto one spare.
                it.cost()
                    + 3 * it.spread
                    + PENALTY * shared(it) / common.len().max(1) as u32
                    + PENALTY * alike(it) / first.len().max(1) as u32
            };
            let Some(&next) = helpful.min_by_key(cost) else { break };
            common.retain(|id| route.parts(next.place).contains(id));
            cover.push(next);
        }
        cover
    }

    /// Makes the trusted paths of `cover`, but for the current one, the spares.
    pub fn set_spares(&mut self, cover: &[Ranked], cx: &mut Context) {
        self.spares.clear();
        self.spares_until = cx.now.mono + (Duration::from_secs(1) - GRACE);
        for ranked in cover.iter().filter(|it| it.is_trusted) {
            let key = self.state(ranked, cx);
            self.spares.extend(Some(key).filter(|&key| Some(key) != self.current));
        }
    }

    /// Whether there are spares, and they were picked so recently that they still need no test.
    pub fn has_spares(&self, now: Mono) -> bool {
        !self.spares.is_empty() && now < self.spares_until
    }

    /// Picks spares for the current path, unless it has some.
    pub fn find_spares(&mut self, cx: &mut Context) {
        if !self.has_spares(cx.now.mono)
            && let Some(place) = self.current.and_then(|key| cx.paths[key].place)
        {
            let mut ranked = self.rank(cx);
            ranked.retain(|it| it.is_trusted);
            self.set_spares(&self.cover(place, &ranked, cx), cx);
        }
    }

    /// Notes that a packet on `path` is overdue. One that only explored another path than the one in
    /// use says nothing against the links that are known to work.
    pub fn miss(&mut self, path: PathKey, packet: Miss, explored: bool, cx: &mut Context) {
        cx.paths[path].run.miss(packet.sent);
        cx.paths[path].passed = Mono(0);
        let (route, links, now) = (&cx.routes.all[self.route], &cx.paths[path].links, cx.now.mono);
        let working = self.current.filter(|_| explored).map_or(&[][..], |it| &cx.paths[it].links);
        let suspects = || {
            let all = links.iter().copied().filter(|&id| route.can_avoid(id));
            let rest: Suspects = all.clone().filter(|id| !working.contains(id)).collect();
            if rest.is_empty() { all.collect() } else { rest }
        };
        self.losses.miss(path, packet, suspects, now);
    }

    /// Lets go of the paths that a notice or a link state has named.
    pub fn drop_failed(&mut self, cx: &Context) {
        self.keep(|key| !cx.paths[key].links.iter().any(|&id| cx.links[id].is_reported()));
    }

    pub fn drop_withdrawn(&mut self, cx: &Context) {
        self.keep(|key| cx.paths[key].place.is_some());
    }

    fn keep(&mut self, is_sound: impl Fn(PathKey) -> bool) {
        self.current = self.current.filter(|&key| is_sound(key));
        self.spares.retain(|&mut key| is_sound(key));
    }

    /// Forgets the paths that have had no use since `idle_since`, but for those `on_trial`.
    pub fn prune(&mut self, idle_since: Mono, on_trial: &[Option<PathKey>], cx: &mut Context) {
        self.known.retain(|&key| {
            let is_needed = cx.paths[key].used_at > idle_since
                || cx.paths[key].awaited > 0
                || self.current == Some(key)
                || on_trial.contains(&Some(key))
                || self.spares.contains(&key)
                || self.losses.on(key).next().is_some();
            is_needed || cx.paths.remove(key).is_none()
        });
    }
}
