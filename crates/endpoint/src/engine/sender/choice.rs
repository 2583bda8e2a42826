//! Where to send: one order over a peer's paths, of which the first carries the messages.

use std::time::Duration;

use smallvec::SmallVec;
use tessa_clock::Mono;

use super::Context;
use super::ladder::Ladder;
use super::losses::{FORGOTTEN, GRACE, Losses};
use super::patience::Patience;
use super::rank::{PENALTY, Ranked, Ranking};
use super::record::HEAVY;
use super::route::{PathKey, RouteKey};

/// One peer's paths.
pub(super) struct Choice {
    pub route: RouteKey,
    /// Where messages go, whether that path was sound when it was picked, and where their copies go.
    pub current: Option<PathKey>,
    pub is_sound: bool,
    pub spares: SmallVec<[PathKey; 4]>,
    pub losses: Losses,
    /// The path of the latest loss has passed nothing since.
    pub is_cut: bool,
    /// When the packet left whose loss began the latest search. Only answers to later ones count.
    pub troubled_at: Mono,
    /// Nor do answers to packets under this size.
    pub size: u16,
    /// The path that it was on then, while that search lasts.
    pub troubled_on: Option<PathKey>,
    pub known: Vec<PathKey>,
    /// Gives each peer its own favourite among paths that are equally fast.
    pub salt: u32,
}

/// The order, the best first. Cost breaks ties.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Standing {
    /// It is sound, and has answered.
    Working,
    /// It is sound and may answer, or it is not barred and has answered this search without a loss.
    Promising,
    /// Nothing speaks against it but that it has not been heard since another fell silent.
    Clear,
    /// It is not sound, but has answered, or a search waits for it.
    Doubtful,
    /// It is not sound, and has not been heard since a cut.
    Unheard,
    /// It is convicted, but a wide search has nothing better.
    Poor,
    /// It has not answered, and is not expected to.
    Failed,
    /// It is convicted. One timeout is no reason to take it.
    Shunned,
    /// It is convicted, and passes nothing.
    Silent,
}

impl Choice {
    pub fn new(route: RouteKey, salt: u32) -> Choice {
        let (current, spares, losses, troubled_at, size, known, is_sound) = Default::default();
        Choice {
            route,
            current,
            spares,
            losses,
            troubled_at,
            size,
            known,
            is_sound,
            troubled_on: None,
            is_cut: false,
            salt,
        }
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

    /// Has a search ask for packets as large as those that were lost.
    pub fn resize(&mut self, cx: &mut Context) {
        if std::mem::replace(&mut self.size, self.losses.size()) < self.size {
            self.known.iter().for_each(|&key| cx.paths[key].passed = Mono(0));
        }
    }

    /// The first path in the order.
    pub fn best(
        &self,
        ranking: &[Ranked],
        ladder: &Ladder,
        is_unsteady: bool,
        cx: &Context,
    ) -> Option<Ranked> {
        if ladder.is_waiting_out(self, cx)
            && let Some(current) = ranking.iter().find(|it| self.is_current(it) && !it.is_noticed)
            && self.current.is_some_and(|key| !cx.paths[key].is_plainly_lossy())
        {
            return Some(*current);
        }
        let order = |it: &Ranked| {
            // Where timeouts are mostly false, moving would only spread the queues. But a timeout that
            // still stands when its links are barred was real, and so are two that have been overtaken.
            let record = it.key.map(|key| cx.paths[key].record).unwrap_or_default();
            let has_lost = it.is_barred || record.streak == 0 && record.lost > 1.5;
            let stays = self.is_current(it) && ladder.rung < 2 && !has_lost && is_unsteady;
            let (standing, cost) = match stays {
                true => (Standing::Working, it.delay + it.surplus),
                false => (self.standing(it, ladder, cx), it.cost),
            };
            // Floats that are not negative order as their bits do.
            (standing, cost.to_bits())
        };
        let first = |is_noticed| {
            ranking.iter().copied().filter(|it| it.is_noticed == is_noticed).min_by_key(order)
        };
        let (Some(other), Some(noticed)) = (first(false), first(true)) else {
            return first(false).or_else(|| first(true));
        };
        // A notice may be false. It takes a loss too to drive a peer onto a path that may break promise 4.
        let is_risky = |it: &Ranked| it.is_convicted || it.is_barred && it.is_suspect;
        let is_heard = noticed.key.is_some_and(|key| cx.paths[key].record.streak == 0);
        let stays = self.is_current(&noticed)
            && is_heard
            && is_risky(&other)
            && order(&noticed) < order(&other);
        Some(if stays { noticed } else { other })
    }

    /// That of the path whose timeout is in question, unless the peer has a way round the delay.
    #[inline]
    pub fn patience(&self, cx: &Context) -> Patience {
        let path = self.troubled_on.or(self.current).and_then(|key| cx.paths.get(key));
        if path.is_some_and(|it| it.rtt.is_punctual()) {
            return Patience::default();
        }
        let route = &cx.routes.all[self.route];
        cx.rtt.timeouts.patience_on(&route.unavoidable, route.dst, cx.now.mono)
    }

    fn is_current(&self, path: &Ranked) -> bool {
        path.key.is_some() && path.key == self.current
    }

    fn standing(&self, path: &Ranked, ladder: &Ladder, cx: &Context) -> Standing {
        let record = path.key.map(|key| cx.paths[key].record).unwrap_or_default();
        let has_answered = path.has_answered || self.current.is_none();
        let has_passed = path.key.is_some_and(|key| cx.paths[key].passed >= self.troubled_at);
        let may_answer = match ladder.rung {
            0 => path.loss < HEAVY && record.streak == 0,
            1 => true,
            // A search waits for each path until its probe on this rung is lost.
            2 => record.missed < ladder.widened,
            _ => false,
        };
        match (has_answered, path.is_sound()) {
            (false, _) if ladder.rung < 2 && path.is_convicted && record.streak > 1 => {
                Standing::Silent
            }
            _ if ladder.rung < 2 && path.is_convicted => Standing::Shunned,
            _ if ladder.rung == 0 && may_answer && path.is_barred && !path.is_suspect => {
                Standing::Clear
            }
            (false, _) if !may_answer => Standing::Failed,
            _ if path.is_convicted => Standing::Poor,
            (true, true) => Standing::Working,
            (false, true) => Standing::Promising,
            (true, false)
                if ladder.rung > 0 && !path.is_barred && record.missed < self.troubled_at =>
            {
                Standing::Promising
            }
            (false, false) if ladder.rung == 0 && self.is_cut && !has_passed => Standing::Unheard,
            (_, false) => Standing::Doubtful,
        }
    }

    /// At least `width` paths that have little in common with `base` and each other. They go on until
    /// no avoidable part is common to all: whichever one part has failed, some path does without it.
    pub fn cover(
        &self,
        base: usize,
        width: usize,
        ranking: &[Ranked],
        cx: &mut Context,
    ) -> Ranking {
        let (route, marks) = (&cx.routes.all[self.route], &mut cx.health.marks);
        let (mut cover, mut last) = (Ranking::new(), base);
        loop {
            route.parts(last).iter().for_each(|&id| marks[id as usize].uses += 1);
            let all = cover.len() as u8 + 1;
            let uses = |place| route.parts(place).iter().map(|&id| marks[id as usize].uses);
            let common = |place| uses(place).filter(|&it| it == all).count();
            let left = common(base);
            let order = |it: &Ranked| {
                let shared = uses(it.place).filter(|&it| it > 0).count() as f32;
                let shared = shared / route.parts(base).len().max(1) as f32;
                (common(it.place) == left, (it.cost + PENALTY * shared).to_bits())
            };
            let is_new = |it: &&Ranked| {
                !it.is_noticed
                    && it.place != base
                    && cover.iter().all(|other| other.place != it.place)
            };
            match ranking.iter().filter(is_new).map(|it| (order(it), it)).min_by_key(|it| it.0) {
                Some(((is_idle, _), next)) if !is_idle || cover.len() < width => {
                    last = next.place;
                    cover.push(*next);
                }
                _ => break,
            }
        }
        let marked = cover.iter().map(|it| it.place).chain([base]).flat_map(|it| route.parts(it));
        marked.for_each(|&id| marks[id as usize].uses = 0);
        cover
    }

    /// The sound path that shares least with `base`. A protected message has one copy, and no cover.
    pub fn twin(&self, base: usize, ranking: &[Ranked], cx: &Context) -> Option<Ranked> {
        let route = &cx.routes.all[self.route];
        // An unheard path is barred for a dead router's other links. One that is apart from all trouble has none.
        let is_apart = |place| {
            let mut lossy = self.losses.all.iter().map(|loss| cx.paths[loss.path].place);
            let is_far = |other| route.shared(place, other) == route.unavoidable.len();
            self.reports(cx).next().is_none() && lossy.all(|other| other.is_some_and(is_far))
        };
        let is_fit = |it: &Ranked| {
            let is_barred = it.is_barred && !is_apart(it.place);
            Ranked { is_barred, ..*it }.is_sound() && !it.is_noticed && !it.is_convicted
        };
        let others = ranking.iter().copied().filter(|it| it.place != base && is_fit(it));
        others.min_by_key(|it| (route.shared(base, it.place), it.cost.to_bits()))
    }

    /// When the order will change with time alone, at the latest.
    pub fn changes_at(&self, cx: &Context) -> Mono {
        let since = self
            .losses
            .all
            .iter()
            .map(|it| it.first)
            .chain(self.reports(cx).map(|it| it.reported_since));
        let bars = since.map(|at| at + GRACE);
        bars.filter(|&at| at > cx.now.mono).min().unwrap_or(Mono::NEVER)
    }

    /// Forgets the paths that have long had no use.
    pub fn prune(
        &mut self,
        idle_for: Duration,
        is_wanted: impl Fn(PathKey) -> bool,
        cx: &mut Context,
    ) {
        self.known.retain(|&key| {
            let state = &cx.paths[key];
            let is_needed = cx.now.mono - state.used_at
                < if state.record.lost > 0.0 { FORGOTTEN } else { idle_for }
                || state.awaited > 0
                || self.current == Some(key)
                || self.spares.contains(&key)
                || self.losses.all.iter().any(|it| it.path == key)
                || is_wanted(key);
            is_needed || cx.paths.remove(key).is_none()
        });
    }
}
