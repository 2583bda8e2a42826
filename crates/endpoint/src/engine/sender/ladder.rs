//! When to resend: a fixed ladder, timed by measured round trips alone.
//!
//! | Rung | After | The peer is sent |
//! | --- | --- | --- |
//! | 1 | An RTO on the current path, or a report of its failure | Messages on a cover |
//! | 2 | An RTO more, with no answer | One probe on every path. What is lost follows the first answer |
//! | 3 | Still no answer | The same, and then a few probes at a time. The directory is asked for more |
//!
//! No rung depends on knowing what has failed. `docs/promises.md` derives the bound from this.

use std::ops::RangeInclusive;
use std::time::Duration;

use tessa_clock::Mono;

use super::Context;
use super::choice::{Ranked, is_gain};
use super::flight::{Cargo, Sent};
use super::links::Name;
use super::losses::GRACE;
use super::peer::Peer;
use super::route::{PathKey, Request, SAFE_MTU};
use super::trial::PROOF;

/// The time between rungs from the second on, unless the RTO is longer: a few tries in the second
/// that promise 4 allows, and no burden to a peer that is only stalled.
pub(super) const RETRY: Duration = Duration::from_millis(250);
/// A peer that has answered nothing for as long as that promise allows is sent no more messages,
/// which can then end as "not sent".
const SILENCE: Duration = Duration::from_secs(1);
/// The most copies and probes that a host saves up for searches.
pub(super) const SEARCH_BURST: usize = 1400;
/// So many packets of a search go with copies: the largest usual payment, and as much again.
const COPIED: u8 = 32;
/// The probes of each rung after the third.
pub(super) const FEW: usize = 4;
/// Once large packets were lost twice over, they shrink to the safe size for this long.
const NARROW_FOR: Duration = Duration::from_secs(10);

pub(super) struct Ladder {
    pub search: Option<Search>,
    /// Answers to packets that left in this time can still decide the last search.
    searched: RangeInclusive<Mono>,
    /// When the first of the searches began that have followed each other closely.
    episode: Mono,
    /// When the last search began, and when every path was last probed.
    pub began: Mono,
    widened: Mono,
    /// How many more packets may go with copies.
    pub copies: u8,
    pub narrow_until: Mono,
    /// An answer or a timeout may have changed which path is best.
    pub has_news: bool,
}

#[derive(Clone, Copy)]
pub(super) struct Search {
    /// When the first lost packet left, and the size of the largest. A smaller one proves nothing.
    since: Mono,
    pub size: u16,
    pub rung: u8,
    /// Something has been answered since it began, if not what would end it.
    pub is_heard: bool,
    pub next_at: Mono,
    /// When an answer that has been put off counts.
    pub decide_at: Mono,
}

impl Ladder {
    pub fn new() -> Ladder {
        let never = Mono(0);
        let (searched, began, narrow_until) = (never..=never, never, never);
        Ladder {
            search: None,
            searched,
            began,
            episode: never,
            widened: never,
            copies: 0,
            narrow_until,
            has_news: false,
        }
    }

    pub fn rung(&self) -> u8 {
        self.search.map_or(0, |search| search.rung)
    }

    /// Whether the answer to a packet that left at `sent` bears on a search.
    pub fn is_open_to(&self, sent: Mono) -> bool {
        self.search.is_some() || self.searched.contains(&sent)
    }

    /// Whether two RTOs have passed with no answer of any kind.
    pub fn is_unheard(&self) -> bool {
        self.search.is_some_and(|search| search.rung > 1 && !search.is_heard)
    }

    pub fn is_silent(&self, now: Mono) -> bool {
        self.search.is_some_and(|search| search.rung > 2 && now - search.since >= SILENCE)
    }

    /// Whether a packet on the current path waits for the search, and not for its own RTO. Sending
    /// it again where nothing answers would gain nothing.
    pub fn holds(&self, sent: &Sent) -> bool {
        let is_waiting = |search: Search| search.rung > 1 || sent.at >= self.began;
        matches!(sent.cargo, Cargo::Lead(_)) && self.search.is_some_and(is_waiting)
    }
}

impl Peer {
    /// A packet on the current path is overdue. It `is_repeat` if it was a resend.
    pub fn on_miss(&mut self, sent: &Sent, is_repeat: bool, cx: &mut Context) {
        if let Some(search) = &mut self.ladder.search {
            search.size = search.size.max(sent.size);
            return;
        }
        let is_unsteady = cx.is_unsteady();
        // A lossy path answers now and then. That must not keep a search at the foot of the ladder.
        let (now, is_new) = (cx.now.mono, sent.at >= self.ladder.began);
        let is_relapse = is_new
            && now - self.ladder.began < SILENCE
            && self.choice.losses.any_since(self.ladder.began);
        let widens = (is_repeat || is_relapse) && !is_unsteady && now - self.ladder.widened > RETRY;
        if !is_new && !widens && cx.paths[sent.path].answered > sent.at {
            return;
        }
        let state = &cx.paths[sent.path];
        let is_stray =
            state.answered > sent.at && state.run.is_fair() && self.choice.losses.are_common();
        if is_stray {
            // Where all paths lose a little, a trial decides whether this one is worse.
            (self.ladder.copies, self.review_at) = (COPIED, now);
            return self.choice.find_spares(cx);
        }
        let ranked = self.choice.rank(cx);
        let base = cx.paths[sent.path].place;
        let mut cover = base.map(|base| self.choice.cover(base, &ranked, cx)).unwrap_or_default();
        if is_unsteady {
            // Most timeouts are false, and moving would spread a queue to longer paths. So the peer stays,
            // and one other path gets a copy, unless the network is overloaded.
            cover.truncate(usize::from(!cx.is_stormy()));
            let own = ranked.iter().find(|it| it.key == Some(sent.path));
            cover.insert_many(0, own.map(|&it| Ranked { is_trusted: true, ..it }));
        }
        // On long paths there is no time for one rung after the other.
        let state = &cx.paths[sent.path];
        let is_late = !is_unsteady
            && state.answered < sent.at
            && now + 3 * state.rtt.rto(&cx.rtt, now) > sent.at + SILENCE;
        self.begin(sent.at, sent.size.max(self.choice.losses.size()), &cover, cx);
        if widens || is_late && now - self.ladder.widened > SILENCE {
            self.ladder.search.iter_mut().for_each(|search| search.is_heard = widens);
            self.climb(cx);
        } else {
            let covering = cover.iter().map(|it| self.choice.state(it, cx)).collect();
            self.probe_round(covering, cx);
        }
    }

    /// Some link has been reported down. What is in flight on a failed
    /// path goes again at once, if there is a better one.
    pub fn on_report(&mut self, cx: &mut Context) {
        let current = self.choice.current;
        self.choice.drop_failed(cx);
        if self.choice.current != current {
            self.review_at = cx.now.mono;
        }

        // Overloaded routers raise false alarms, and sending everything twice would keep them so.
        if self.flight.bytes == 0 || cx.is_stormy() {
            return;
        }
        let has_failed =
            |key: PathKey| cx.paths[key].links.iter().any(|&id| cx.links[id].is_reported());
        let failed: Vec<_> =
            self.choice.known.iter().copied().filter(|&it| has_failed(it)).collect();
        if !failed.iter().any(|&key| cx.paths[key].awaited > 0 || Some(key) == current) {
            return;
        }
        let ranked = self.choice.rank(cx);
        if ranked.first().is_none_or(|best| best.is_noticed) {
            return self.ask_for_more(cx);
        }
        let pieces = self.flight.recall(|sent| failed.contains(&sent.path));
        cx.out.stats.rescued += pieces.len() as u64;
        if self.choice.current.is_none() {
            // The culprit is known. The copies are for whatever has failed with it.
            let lead = *ranked.iter().find(|it| it.is_trusted).unwrap_or(&ranked[0]);
            let mut cover = self.choice.cover(lead.place, &ranked, cx);
            cover.truncate(2);
            cover.insert(0, lead);
            self.begin(cx.now.mono, 0, &cover, cx);
        }
        pieces.into_iter().for_each(|piece| self.send_again(piece, cx));
    }

    /// Steps onto the first rung, and moves to the first path of `cover` that needs no test.
    fn begin(&mut self, since: Mono, size: u16, cover: &[Ranked], cx: &mut Context) {
        let now = cx.now.mono;
        if let Some(lead) = cover.iter().find(|it| it.is_trusted) {
            let lead = self.choice.state(lead, cx);
            if self.choice.current.replace(lead) != Some(lead) {
                self.rate.on_move(now);
            }
        }
        let rto = self.choice.path(cx).map_or(RETRY, |key| cx.paths[key].rtt.rto(&cx.rtt, now));
        self.choice.set_spares(cover, cx);
        self.log("a search begins", self.choice.current, cx);
        let search = self.ladder.search.get_or_insert(Search {
            since,
            size,
            rung: 1,
            is_heard: false,
            next_at: now + rto,
            decide_at: Mono::NEVER,
        });
        search.next_at = search.next_at.min(now + rto);
        if now - *self.ladder.searched.end() > rto {
            self.ladder.episode = now;
        }
        (self.ladder.began, self.ladder.copies, self.trial) = (now, COPIED, None);
        self.ladder.has_news = true;
    }

    /// The rung has brought no answer.
    pub fn climb(&mut self, cx: &mut Context) {
        let now = cx.now.mono;
        let Some(search) = &mut self.ladder.search else { return };
        if self.held == 0 && search.rung > 1 {
            // Nothing waits. The next message takes the search up again.
            search.next_at = Mono::NEVER;
            return;
        }
        let rto = self.choice.current.map(|key| cx.paths[key].rtt.rto(&cx.rtt, now));
        (search.rung, search.next_at) = (
            if search.rung == u8::MAX { 128 } else { search.rung + 1 },
            now + rto.unwrap_or(RETRY).max(RETRY),
        );
        let rung = search.rung;
        self.ladder.widened = now;
        if search.size > SAFE_MTU {
            self.ladder.narrow_until = now + NARROW_FOR;
        }
        self.log("the search widens", self.choice.current, cx);
        let mut ranked = self.choice.rank(cx);
        let unreported = ranked.iter().filter(|it| !it.is_noticed).count();
        let is_mostly_cut = 2 * unreported <= cx.routes.all[self.choice.route].candidates.len();
        // Where timeouts are mostly false, the whole ladder is climbed one rung later.
        let late = u8::from(cx.is_unsteady());
        if rung > 3 || rung < 2 + late || cx.is_stormy() {
            // Those that have waited longest have their turn.
            ranked.sort_by_key(|it| it.key.map(|key| cx.paths[key].used_at));
            ranked.truncate(if cx.is_stormy() { 1 } else { FEW - 1 });
        }
        let is_due =
            rung > 2 + late && (rung - 2).is_power_of_two() || rung == 2 + late && is_mostly_cut;
        if is_due && !cx.is_stormy() {
            self.ask_for_more(cx);
        }
        let paths = ranked.iter().map(|it| self.choice.state(it, cx)).collect();
        self.probe_round(paths, cx);
    }

    /// Probes the paths that the directory has just added, if the search is past its cover.
    pub fn probe_new_paths(&mut self, cx: &mut Context) {
        if self.ladder.rung() > 1 && self.held > 0 {
            let new = self.choice.rank(cx).into_iter().filter(|it| it.key.is_none());
            for ranked in new.collect::<Vec<_>>() {
                let path = self.choice.state(&ranked, cx);
                self.search_on(path, cx);
            }
        }
    }

    /// Probes the current path and `paths`: the first of them always, the rest as the budget allows.
    fn probe_round(&mut self, mut paths: Vec<PathKey>, cx: &mut Context) {
        paths.retain(|&key| Some(key) != self.choice.current);
        let size = self.ladder.search.map_or(0, |search| search.size);
        for (place, path) in self.choice.current.into_iter().chain(paths).enumerate() {
            if place < 2 {
                self.probe(path, size, cx);
            } else {
                self.search_on(path, cx);
            }
        }
    }

    fn search_on(&mut self, path: PathKey, cx: &mut Context) {
        let Some(Search { size, rung, .. }) = self.ladder.search else { return };
        // Probes must leave enough for copies, and peers that stay silent for those that have just lost
        // their path.
        let now = cx.now.mono;
        let reserved = if rung > 2 { SEARCH_BURST / 2 } else { SEARCH_BURST / 4 };
        if cx.searches.available(now) > reserved && cx.searches.take(now) {
            self.probe(path, size, cx);
        }
    }

    /// Asks the directory for paths round the likeliest culprits.
    pub fn ask_for_more(&mut self, cx: &mut Context) {
        let (key, now) = (self.choice.route, cx.now.mono);
        let route = &mut cx.routes.all[key];
        if route.paths.is_empty() || now < route.ask_at {
            return;
        }
        route.ask_at = now + RETRY;
        let mut ids: Vec<_> = (0..route.candidates.len()).flat_map(|it| route.links(it)).collect();
        ids.sort_unstable();
        ids.dedup();
        let weights = self.choice.losses.weigh(now);
        let weigh = |&id| {
            let reported = f32::from(u8::from(cx.links[id].is_reported()));
            (100.0 * reported + weights.of(id), cx.links[id].name)
        };
        let mut suspects: Vec<_> = ids.into_iter().map(weigh).filter(|it| it.0 > 0.0).collect();
        suspects.sort_by(|a, b| b.0.total_cmp(&a.0));
        let mut avoid = Vec::new();
        for (_, name) in suspects {
            if let Name::Link([end, _]) = name {
                avoid.push(end);
            }
        }
        cx.routes.requests.push_back(Request::More { route: key, avoid });
    }

    /// Moves to the best path that has answered, which ends a search.
    pub fn reconsider(&mut self, cx: &mut Context) {
        let now = cx.now.mono;
        self.choice.losses.confirm(self.answered_in_time, &mut cx.links, now);
        let ranked = self.choice.rank(cx);
        let (choice, search) = (&self.choice, self.ladder.search);
        let is_current = |it: &Ranked| it.key.is_some() && it.key == choice.current;
        let has_passed = |it: &&Ranked| {
            let Some(key) = it.key else { return false };
            let (passed, is_in_doubt) = (cx.paths[key].passed, choice.losses.is_in_doubt(key));
            match search {
                Some(search) if is_current(it) => passed >= search.since,
                // A doubtful path waits for a round trip, by when a late answer would have come.
                Some(search) => {
                    !is_in_doubt
                        && passed
                            >= self.ladder.episode.min(if it.is_trusted {
                                search.since
                            } else {
                                Mono::NEVER
                            })
                }
                None if is_in_doubt || it.is_noticed || now - passed > SILENCE => false,
                None if self.ladder.searched.contains(&passed) => true,
                None => it.is_trusted && !choice.losses.suspect(&cx.paths[key].links),
            }
        };
        let passed: Vec<_> = ranked.iter().filter(has_passed).copied().collect();
        let Some(mut best) = passed.first() else { return };
        // One loss is no reason to take a path that may well be worse.
        let run = |it: &Ranked| it.key.map(|key| cx.paths[key].run).unwrap_or_default();
        let current = ranked.iter().find(|it| is_current(it) && run(it).is_fair());
        if let Some(current) = current.filter(|&it| search.is_none() || has_passed(&it))
            && (!best.is_trusted && run(best).passes < PROOF / 3
                || choice.losses.are_common() && !is_gain(best.delay, current.delay))
        {
            best = current;
        }
        if let Some(search) = search {
            // A path that may be lossy is taken only once the better ones have had their chance.
            let is_lossy = best.key.is_some_and(|key| choice.losses.on(key).next().is_some());
            let is_untold = |key| {
                let state = &cx.paths[key];
                let is_in_time = state.used_at + state.rtt.rto(&cx.rtt, now) < search.since + GRACE;
                state.awaited > 0
                    && (is_in_time || Some(key) == choice.current)
                    && state.run.missed < search.since
            };
            let mut better = ranked.iter().take_while(|it| it.place != best.place);
            let may_wait = !is_current(best) && search.rung < 3 && (is_lossy || !best.is_trusted);
            // A timeout may be false, and the suspect path merely quicker to answer.
            let rto =
                choice.current.map_or(Duration::ZERO, |key| cx.paths[key].rtt.rto(&cx.rtt, now));
            let is_early =
                !best.is_trusted && run(best).passes < PROOF / 3 && now < self.ladder.began + rto;
            if may_wait && is_early {
                self.ladder.search = Some(Search { decide_at: self.ladder.began + rto, ..search });
                return;
            }
            if may_wait && better.any(|it| it.key.is_some_and(is_untold)) {
                return;
            }
            if is_lossy && search.rung > 2 {
                self.choice.losses.withdraw_all();
            }
            (self.ladder.search, self.ladder.searched) =
                (None, search.since.min(self.ladder.episode)..=now);
            self.flight.due = self.flight.due.min(now);
        } else if ranked
            .iter()
            .any(|it| is_current(it) && !it.is_noticed && !is_gain(best.cost(), it.cost()))
        {
            self.choice.set_spares(&passed[..passed.len().min(3)], cx);
            return;
        }
        let left = std::mem::replace(&mut self.choice.current, best.key);
        if let Some((left, taken)) = left.zip(best.key).filter(|(left, taken)| left != taken) {
            self.rate.on_move(now);
            // What is under way on a far slower path arrives sooner if it goes again, and what has been
            // lost before has no time to be lost again.
            let [slow, fast] = [left, taken].map(|key| cx.paths[key].rtt.smoothed(&cx.rtt));
            let is_at_risk = |sent: &Sent| match sent.cargo {
                Cargo::Lead(piece) if piece.losses > 1 => true,
                _ => slow > fast + RETRY && sent.at + slow > now + fast,
            };
            let pieces = self.flight.recall(|sent| sent.path == left && is_at_risk(sent));
            pieces.into_iter().for_each(|piece| self.send_again(piece, cx));
        }
        self.log("a path is chosen", best.key, cx);
        self.choice.set_spares(&passed[..passed.len().min(3)], cx);
        self.review(cx);
    }
}
