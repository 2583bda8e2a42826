//! What a peer does about a lost message: a fixed ladder, timed by measured round trips alone.
//!
//! | Stage | After | The peer is sent |
//! | --- | --- | --- |
//! | 1 | An RTO on the current path, or a report of its failure | Messages on a cover |
//! | 2 | An RTO more, with no ack | The same, and one probe on every path |
//! | 3 | Still no ack | A few probes at a time. The directory is asked for more |
//!
//! No stage depends on knowing what has failed. `docs/reference/promises.md` derives the bound from this.

use std::ops::Range;
use std::time::Duration;

use tessa_clock::Mono;

use super::choice::{Rating, Ratings, in_turn};
use super::flight::{Cargo, Sent};
use super::links::Name;
use super::peer::Peer;
use super::route::{PathKey, SAFE_MTU};
use super::tuning::{AFTERMATH, COPIED, FEW, RETRY, UNCONFIRMED};
use super::{Context, PROMISE};

#[derive(Clone, Copy, Default)]
pub(super) struct Search {
    /// It is 0 unless a search is on.
    pub stage: u8,
    /// When the next stage is due.
    pub next_at: Mono,
    /// Only acks count to packets that left `since` then, and are of this `size`.
    pub since: Mono,
    pub size: u16,
    /// The largest that has been lost, which is the size of the next stage.
    largest: u16,
    /// The path that it began on.
    pub lost_on: PathKey,
    /// When it began, or the last one ended.
    changed_at: Mono,
    /// When the second ends for the oldest message that it is for.
    pub due_by: Mono,
    /// What is lost has no time for another try.
    pub is_late: bool,
    /// No path had acked by its third stage.
    was_deserted: bool,
    /// How many more packets may go with copies, and on how many paths at least.
    pub copies: u8,
    pub width: u8,
    /// When it reached its second stage, and its latest.
    pub parked_from: Mono,
    pub widened: Mono,
}

impl Search {
    /// Takes up a search that has slept for want of messages.
    #[inline]
    pub fn wake(&mut self, now: Mono) {
        if self.stage > 0 && self.next_at == Mono::NEVER {
            self.next_at = now;
            self.since = if self.stage == 2 { now } else { self.since };
        }
    }
}

impl Peer {
    /// Whether it has acked nothing for as long as promise 4 allows. It is then sent no more
    /// messages, which can end as "not sent".
    #[inline]
    pub fn is_silent(&self, now: Mono) -> bool {
        self.steering.search.stage > 2 && now - self.steering.search.since >= PROMISE
    }

    /// Takes the overdue leads whose pieces have been queued again.
    pub fn note_resends(&mut self, resent: &[Sent], cx: &mut Context) {
        self.allow_last_tries(resent, cx);
        let (now, search) = (cx.now.mono, &self.steering.search);
        // A loss on a path that has been left is old news, unless a resend has failed since.
        let is_news = |it: &&Sent| {
            self.current() == Some(it.path) || it.losses() > 0 && it.at >= search.changed_at
        };
        let Some(first) = resent.iter().find(is_news) else { return };
        let is_repeat = resent.iter().filter(is_news).any(|it| it.losses() > 0);
        let submitted = |sent: &Sent| match sent.cargo {
            Cargo::Lead(piece) => cx.messages.get(piece.message).map(|it| it.submitted),
            _ => None,
        };
        let due_by = resent.iter().filter_map(submitted).min().unwrap_or(now) + PROMISE;
        let size = resent.iter().map(|it| it.size).max().unwrap_or(0);
        let begins = search.stage == 0;
        if begins {
            self.begin(
                Search {
                    lost_on: first.path,
                    since: first.at,
                    size,
                    width: 2,
                    ..Search::default()
                },
                now,
            );
        }
        // On long paths there is no time for one stage after the other.
        let is_late = !self.is_overloaded(cx) && now + 3 * self.rto(cx) > due_by;
        let search = &mut self.steering.search;
        (search.due_by, search.largest) = (search.due_by.min(due_by), search.largest.max(size));
        if is_late && !search.is_late {
            (search.is_late, search.copies, search.width) = (true, COPIED.1, 8);
        }
        if search.stage == 1 && (is_repeat || is_late) && now - search.widened > RETRY {
            self.climb(cx);
        } else if begins {
            self.try_cover(cx);
        }
    }

    /// The longest RTO of the paths that messages take.
    pub fn rto(&self, cx: &Context) -> Duration {
        let paths = self.current().into_iter().chain(self.steering.spares.iter().copied().take(2));
        paths.map(|key| cx.paths[key].rtt.rto(&cx.rtt, cx.now.mono)).max().unwrap_or(RETRY)
            + self.lasting_strain(cx).min(PROMISE)
    }

    fn begin(&mut self, search: Search, now: Mono) {
        let (widened, due_by, copies) =
            (self.steering.search.widened, now + PROMISE, COPIED.0 + search.copies);
        self.steering.search =
            Search { stage: 1, changed_at: now, due_by, copies, widened, ..search };
    }

    /// The first stage.
    fn try_cover(&mut self, cx: &mut Context) {
        self.log("a search begins", self.current(), cx);
        let paths = self.plan(cx);
        let Some(current) = self.current() else { return };
        self.steering.search.next_at =
            cx.now.mono + cx.paths[current].rtt.rto(&cx.rtt, cx.now.mono);
        // Messages may not take a barred path, so a probe stands in for their copy.
        let is_shunned = |it: &Rating| {
            (it.is_current || !it.is_noticed) && (it.is_barred() || it.is_convicted())
        };
        if let Some(base) = cx.paths[current].place
            && self.is_searching()
            && paths.iter().any(is_shunned)
        {
            let mut cover = self.cover(&paths, base, 0, cx);
            cover.insert_many(0, paths.iter().copied().filter(|it| it.place == base));
            cover.retain(|it| is_shunned(it));
            self.look_at(&cover, true, cx);
        }
    }

    /// The stage has brought no ack.
    pub fn climb(&mut self, cx: &mut Context) {
        let (now, rto, is_silent) = (cx.now.mono, self.rto(cx), self.is_silent(cx.now.mono));
        let search = &mut self.steering.search;
        if self.held == 0 && search.stage > 1 {
            // Nothing waits. The next message takes the search up again.
            search.next_at = Mono::NEVER;
            if let Search { was_deserted: true, since, .. } = *search {
                self.excuse(since..now, cx);
            }
            return;
        }
        // What a search found out before it slept says nothing of today's paths.
        let has_slept = search.stage > 1 && now - search.widened > PROMISE + rto;
        let stage = if has_slept { 3 } else { search.stage.checked_add(1).unwrap_or(128) };
        (search.stage, search.widened, search.next_at) = (stage, now, now + rto.max(RETRY));
        // Where many are silent, each books its next turn, and has one probe.
        let is_one_of_many = is_silent && !cx.health.calls.take(now);
        if is_one_of_many {
            cx.health.calls.spend(1, now);
            search.next_at = search.next_at.max(cx.health.calls.ready_at(1));
        }
        if stage == 2 {
            (search.copies, search.parked_from) = (search.copies.max(COPIED.0), now);
            search.width = search.width.max(2);
        }
        search.size = search.largest;
        if search.size > SAFE_MTU {
            self.steering.narrow = Some((search.size, now + UNCONFIRMED));
        }
        self.log("the search widens", self.current(), cx);
        let mut paths = self.judge(cx);
        let unreported = paths.iter().filter(|it| !it.is_noticed).count();
        let is_mostly_cut = 2 * unreported <= cx.routes.all[self.route].candidates.len();
        let is_unacked = paths.iter().all(|it| !it.is_acked);
        self.steering.search.was_deserted = stage > 2 && is_unacked;
        if is_unacked && (stage > 2 && (stage - 1).is_power_of_two() || stage == 2 && is_mostly_cut)
        {
            self.ask_for_more(cx);
        }
        in_turn(&mut paths);
        paths.sort_by_key(|it| !it.is_current || is_one_of_many);
        paths.truncate(match stage {
            _ if is_one_of_many => 1,
            2 if !self.is_overloaded(cx) => usize::MAX,
            3 if is_unacked && self.lasting_strain(cx).is_zero() => usize::MAX,
            2 if !is_unacked => 0,
            _ => 1 + FEW,
        });
        self.look_at(&paths, is_unacked && (stage < 3 || has_slept), cx);
        self.plan(cx);
    }

    /// Probes those of `paths` that it can afford, with what was lost or the largest packet that they
    /// would be sent now.
    fn look_at(&mut self, paths: &[Rating], is_urgent: bool, cx: &mut Context) {
        let Search { stage, since, size, .. } = self.steering.search;
        let is_wide = (2..=3).contains(&stage) && self.acked.sent < since;
        for rating in self.afford(paths, is_urgent, is_wide, cx) {
            let path = self.state(rating.place, cx);
            let size = size.max(cx.paths[path].record.failing_size());
            self.probe(path, size.min(self.mtu(path, cx).unwrap_or(SAFE_MTU)), cx);
        }
    }

    /// The first two of `paths`, and the rest as the budget allows. A search that `is_wide`, and has had no
    /// ack, always tries each link. Else the peers that a failure hits first would leave others nothing.
    pub fn afford(
        &self,
        paths: &[Rating],
        is_urgent: bool,
        is_wide: bool,
        cx: &mut Context,
    ) -> Ratings {
        let (mut paid, mut tried, now) = (Ratings::new(), Vec::new(), cx.now.mono);
        let is_free = !self.is_overloaded(cx);
        for rating in paths {
            let is_paid = cx.health.may_search(is_urgent && is_free, now);
            let links = cx.routes.all[self.route].links(rating.place);
            if is_paid
                || paid.len() < 2
                || is_wide && is_free && links.iter().any(|id| !tried.contains(id))
            {
                tried.extend_from_slice(links);
                paid.push(*rating);
            }
        }
        paid
    }

    /// Probes the paths that the directory has just added, if the search is past its cover.
    pub fn probe_new_paths(&mut self, cx: &mut Context) {
        if self.is_lost() && self.held > 0 {
            let mut new = self.judge(cx);
            new.retain(|it| it.key.is_none());
            self.look_at(&new, self.steering.search.stage < 3, cx);
        }
    }

    /// Goes on with `paths` that the search has had to do without. What waits on others goes again at once.
    pub fn take_in(&mut self, paths: &[Rating], cx: &mut Context) {
        if self.is_searching() && self.held > 0 && !paths.is_empty() {
            self.look_at(paths, true, cx);
            self.steering.search.copies = self.steering.search.copies.max(COPIED.0);
            self.plan(cx);
        }
        let is_new = |key: PathKey| paths.iter().any(|it| Some(it.place) == cx.paths[key].place);
        if self.current().is_some_and(is_new) {
            self.recall(|sent| !is_new(sent.path), cx);
        }
    }

    /// The current path has acked. What has waited for that goes again, and what is under way on
    /// a path that has fallen silent.
    pub fn end_search(&mut self, cx: &mut Context) {
        let (now, current) = (cx.now.mono, self.current());
        let Search { stage, since, changed_at: began, was_deserted, .. } = self.steering.search;
        let search = &mut self.steering.search;
        (search.stage, search.size, search.changed_at) = (0, 0, now);
        self.log("a path is chosen", current, cx);
        let found = current.map(|key| cx.paths[key].record);
        if let Some(found) = found.filter(|it| was_deserted && it.missed >= since) {
            self.excuse(since..found.passed, cx);
        }
        let route = &cx.routes.all[self.route];
        let is_at_risk = |sent: &Sent| {
            let state = &cx.paths[sent.path];
            // After two stages there is no time to wait for the timeout of a resend, or of a convicted path.
            let is_convicted = || {
                state.parts.iter().any(|&id| {
                    cx.health.estimate.convicted_at(id).is_some()
                        && !route.unavoidable.contains(&id)
                })
            };
            let is_pressed = stage > 1 && (sent.losses() > 0 || is_convicted());
            state.heard < began && began < now && (state.record.is_failing() || is_pressed)
        };
        self.recall(|sent| Some(sent.path) != current && is_at_risk(sent), cx);
        if stage > 1 {
            self.flight.due = self.flight.due.min(now);
        }
    }

    /// Either host was `away`, so what left in that time says nothing against any link, whenever it goes overdue.
    fn excuse(&mut self, away: Range<Mono>, cx: &mut Context) {
        let known = &self.steering.known;
        cx.health.estimate.withdraw(|path, sent| sent >= away.start && known.contains(&path));
        self.steering.suspects.forgive(away.start);
        self.steering.away = away;
    }

    /// Some link has been reported down. What is in flight over it goes again at once, if there is a
    /// better path.
    pub fn on_report(&mut self, cx: &mut Context) {
        if !self.steering.links.may_meet(cx.links.reported) {
            return;
        }
        let (now, mut failed) = (cx.now.mono, Vec::new());
        for &key in &self.steering.known {
            let (state, is_reported) = (&mut cx.paths[key], |id| cx.links[id].is_reported());
            if !state.links.iter().copied().any(is_reported) {
                continue;
            }
            let explains = |id| cx.routes.all[self.route].is_explained_by(id, &cx.links);
            if now - state.record.missed < AFTERMATH && state.links.iter().copied().any(explains) {
                self.steering
                    .suspects
                    .explain(|id| state.parts.contains(&id) && !is_reported(id), now);
            }
            if state.awaited > 0 || self.steering.is_in_use(key) {
                let was_busy = now - state.used_at < PROMISE;
                state.record.cut_at = state.record.cut_at.or(was_busy.then_some(now));
                failed.push(key);
            }
        }
        if failed.is_empty() {
            return;
        }
        (self.was_cut_off, self.steering.plan_at) = (true, now);
        if self.early_knock.is_none() && self.held == 0 {
            self.knock_early(cx);
        }
        if self.flight.bytes == 0 {
            return;
        }
        let route = &cx.routes.all[self.route];
        let is_cut = |place| route.links(place).iter().any(|&id| cx.links[id].is_reported());
        if (0..route.candidates.len()).all(is_cut) {
            return self.ask_for_more(cx);
        }
        failed.retain(|&key| cx.paths[key].links.iter().any(|&id| cx.links[id].has_failed()));
        let rescued = self.recall(|sent| failed.contains(&sent.path), cx);
        cx.out.stats.rescued += rescued;
        if let Some(lost_on) = self.current().filter(|it| !self.is_lost() && failed.contains(it)) {
            // The culprit is known, but links fail together, and only those in use are reported. So what a
            // sparse flow has lost goes with copies too.
            let copies = rescued.min((2 * COPIED.0).into()) as u8;
            let due_by =
                if self.is_searching() { self.steering.search.due_by } else { now + PROMISE };
            self.begin(Search { lost_on, since: now, copies, ..Search::default() }, now);
            self.steering.search.due_by = due_by;
            self.try_cover(cx);
        }
    }

    /// Asks the directory for paths round the likeliest culprits.
    pub fn ask_for_more(&mut self, cx: &mut Context) {
        let (key, now) = (self.route, cx.now.mono);
        // Lookups would make a slow network slower.
        let is_slow = self.current().is_some() && self.is_overloaded(cx) && !self.is_silent(now);
        let route = &mut cx.routes.all[key];
        if route.paths.is_empty() || now < route.ask_at || is_slow {
            return;
        }
        route.ask_at = now + RETRY;
        let mut ids: Vec<_> =
            (0..route.candidates.len()).flat_map(|it| route.links(it)).copied().collect();
        ids.sort_unstable();
        ids.dedup();
        let (estimate, suspects) = (&cx.health.estimate, &self.steering.suspects);
        let is_named = |id| suspects.get(id).1 > 0 || estimate.convicted_at(id).is_some();
        ids.retain(|&id| cx.links[id].is_reported() || is_named(id));
        let blame = |id| (cx.links[id].is_reported(), estimate.guilt(id).to_bits());
        ids.sort_by_key(|&id| std::cmp::Reverse(blame(id)));
        let end = |id| if let Name::Link([end, _]) = cx.links[id].name { Some(end) } else { None };
        let avoid = Vec::from_iter(ids.into_iter().filter_map(end));
        cx.routes.want_more(key, &avoid);
    }
}
