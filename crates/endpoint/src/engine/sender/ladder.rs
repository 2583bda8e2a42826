//! When to resend: a fixed ladder, timed by measured round trips alone.
//!
//! | Rung | After | The peer is sent |
//! | --- | --- | --- |
//! | 1 | An RTO on the current path, or a report of its failure | Messages on a cover |
//! | 2 | An RTO more, with no answer | The same, and one probe on every path |
//! | 3 | Still no answer | A few probes at a time. The directory is asked for more |
//!
//! No rung depends on knowing what has failed. `docs/promises.md` derives the bound from this.

use std::time::Duration;

use tessa_clock::Mono;

use super::choice::Choice;
use super::flight::{Cargo, Sent};
use super::links::Name;
use super::losses::{GRACE, Loss};
use super::peer::Peer;
use super::rank::{Ranked, Ranking};
use super::route::{PathKey, Request, SAFE_MTU};
use super::trial::gap;
use super::tuning::RETRY;
use super::{Context, PROMISE};

/// So many packets of a rung go with copies: two payments. The rest follow the first answer, since the
/// copies of all who lose a link together can overload its spares. A last try covers what a busy flow has in flight.
const COPIED: (u8, u8) = (4, 128);
/// The paths that each rung after the third probes, besides the current one.
pub(super) const FEW: usize = 3;
/// Once large packets were lost twice over, they shrink to the safe size. One is tried this often.
const NARROW_FOR: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct Ladder {
    /// It is 0 unless a search is on.
    pub rung: u8,
    /// When the next rung is due.
    pub next_at: Mono,
    /// How many more packets may go with copies.
    pub copies: u8,
    /// What is lost has no time for another try.
    pub is_late: bool,
    /// When every path was last probed.
    pub widened: Mono,
    /// While packets are shrunk: the size that was lost, and when to try it next.
    pub narrow: Option<(u16, Mono)>,
    /// The rung that its sessions' hellos have reached since it last answered, and when the next is due.
    pub greeted: (u8, Mono),
    /// The current path is barred, so messages wait for its answer until then.
    pub wait_until: Mono,
    /// When the second ends for the oldest message that the search is for.
    pub due_by: Mono,
    /// When the last search ended.
    pub ended: Mono,
    /// It is among the silent peers that wait for a probe.
    is_in_line: bool,
}

impl Ladder {
    /// Whether the peer keeps to its path, with no copy or probe on another, because the host is swamped.
    pub fn is_waiting_out(&self, choice: &Choice, cx: &Context) -> bool {
        self.rung < 3 && choice.patience(cx).is_swamped()
    }

    /// The least copies of a packet. Two nearly always avoid one fault; a last try gets many.
    pub fn width(&self) -> usize {
        match self.copies {
            0 => 1,
            _ if self.is_late => 8,
            _ => 2,
        }
    }
}

/// Puts first the paths that have waited longest for a packet.
pub(super) fn in_turn(paths: &mut Ranking, cx: &Context) {
    paths.sort_by_key(|it| (it.key.map(|key| cx.paths[key].used_at), it.cost.to_bits()));
}

impl Peer {
    /// Whether it has answered nothing for as long as promise 4 allows. It is then sent no more
    /// messages, which can end as "not sent".
    pub fn is_silent(&self, now: Mono) -> bool {
        self.steering.ladder.rung > 2 && now - self.steering.choice.troubled_at >= PROMISE
    }

    /// A message that left at `sent` is overdue. The `oldest` of those with it was submitted then.
    pub fn on_miss(&mut self, sent: Mono, oldest: Mono, is_repeat: bool, cx: &mut Context) {
        let now = cx.now.mono;
        let is_first_rung = self.steering.ladder.rung <= 1;
        if self.steering.ladder.rung == 0 {
            self.begin([oldest, sent], COPIED.0, cx);
        } else if oldest + PROMISE < self.steering.ladder.due_by {
            let sooner = self.steering.ladder.due_by - (oldest + PROMISE);
            (self.steering.ladder.due_by, self.steering.ladder.wait_until) =
                (oldest + PROMISE, self.steering.ladder.wait_until - sooner);
        }
        // On long paths there is no time for one rung after the other.
        let is_late = !self.is_unsteady(cx) && now + 2 * self.rto(cx) > oldest + PROMISE;
        if is_late && !self.steering.ladder.is_late {
            (self.steering.ladder.is_late, self.steering.ladder.copies, self.steering.has_news) =
                (true, COPIED.1, true);
        }
        if is_first_rung && (is_repeat || is_late) && now - self.steering.ladder.widened > RETRY {
            self.steering.ladder.rung = 1;
            self.climb(cx);
        }
    }

    /// Whether the loss of a packet counts against links. A search's copy only explores, but those of
    /// protected messages keep coming.
    pub fn is_message(&self, sent: &Sent) -> bool {
        match sent.cargo {
            Cargo::Lead(_) | Cargo::Given(_) => true,
            Cargo::Copy(_) => self.steering.is_protected,
            Cargo::Hello | Cargo::Probe | Cargo::Farewell => false,
        }
    }

    /// Notes what an overdue packet says of its path.
    pub fn note_loss(&mut self, sent: &Sent, is_excused: bool, cx: &mut Context) {
        self.log("a packet is overdue", Some(sent.path), cx);
        let (state, route) = (&mut cx.paths[sent.path], &cx.routes.all[self.route]);
        // Neither a peer that is away nor a queue that the host has filled says anything against links.
        let is_telling = self.steering.ladder.rung < 3 && !is_excused;
        let blame = || is_telling.then(|| cx.links.blame(&state.links, sent.at, sent.size))?;
        let counts = state.timeouts.count(sent.at, gap(&cx.rtt), blame);
        state.record.miss((sent.at, sent.size), counts, state.answered);
        if !matches!(sent.cargo, Cargo::Probe) && state.answered < sent.at {
            state.passed = Mono(0);
        }
        let avoidable = state.place.into_iter().flat_map(|place| route.avoidable(place));
        if self.is_message(sent)
            && self.steering.choice.losses.add(sent.path, (sent.at, sent.size), avoidable)
        {
            self.steering.plan_at = self.steering.plan_at.min(sent.at + GRACE);
            self.steering.has_news |= self.steering.choice.current != Some(sent.path);
        }
        if self.fail_trial(sent.path, cx)
            || self.steering.ladder.rung > 1 && !self.is_overloaded(cx)
        {
            self.steering.has_news = true;
        }
    }

    /// The longest RTO of the paths that messages take.
    fn rto(&self, cx: &Context) -> Duration {
        let paths =
            self.steering.choice.current.iter().chain(self.steering.choice.spares.iter().take(2));
        paths.map(|&key| cx.paths[key].rtt.rto(&cx.rtt, cx.now.mono)).max().unwrap_or(RETRY)
    }

    /// Steps onto the first rung, for a packet that left at `since`, and messages as old as `oldest`.
    ///
    /// A host whose budget is spent has too many timeouts for most to be failures. It resends on the
    /// same path, which costs little and spreads no queue, and moves on the second rung.
    fn begin(&mut self, [oldest, since]: [Mono; 2], copies: u8, cx: &mut Context) {
        let now = cx.now.mono;
        (self.steering.ladder.rung, self.steering.ladder.is_late) = (1, false);
        (self.steering.choice.troubled_at, self.steering.choice.troubled_on) =
            (since, self.steering.choice.current);
        self.steering.ladder.due_by = oldest + PROMISE;
        self.steering.choice.resize(cx);
        self.log("a search begins", self.steering.choice.current, cx);
        if cx.health.searches.take(now) || self.steering.choice.current.is_none() {
            self.steering.ladder.copies = copies;
            let ranking = self.plan(cx);
            // Messages may not take a barred path, so a probe stands in for their copy.
            let base = self.steering.choice.current.and_then(|key| cx.paths[key].place);
            if let Some(base) = base.filter(|_| ranking.iter().any(|it| it.is_barred))
                && !self.steering.ladder.is_waiting_out(&self.steering.choice, cx)
            {
                let mut cover = self.steering.choice.cover(base, 0, &ranking, cx);
                cover.insert_many(0, ranking.iter().copied().filter(|it| it.place == base));
                cover.retain(|it| it.is_barred);
                self.search(&cover, true, cx);
            }
        }
        let rto = self.steering.choice.current.map(|key| cx.paths[key].rtt.rto(&cx.rtt, now));
        self.steering.ladder.next_at = now + rto.unwrap_or(RETRY);
    }

    /// The rung has brought no answer.
    pub fn climb(&mut self, cx: &mut Context) {
        let now = cx.now.mono;
        if self.held == 0 && self.steering.ladder.rung > 1 {
            // Nothing waits. The next message takes the search up again.
            self.steering.ladder.next_at = Mono::NEVER;
            return;
        }
        if self.is_silent(now) && !cx.health.calls.take_spare(now) {
            // It is one of many, which take turns at a probe.
            self.steering.ladder.next_at = now + PROMISE;
            if !std::mem::replace(&mut self.steering.ladder.is_in_line, true) {
                cx.health.uncalled.push_back(self.key);
            }
            return;
        }
        if self.is_overloaded(cx) && !cx.health.searches.take(now) {
            // Comparing paths and probing them would add to the overload.
            self.steering.ladder.next_at = now + self.rto(cx).max(RETRY);
            if let Some(current) =
                self.steering.choice.current.filter(|_| self.steering.ladder.rung > 1)
            {
                self.look_at(current, cx);
            }
            return;
        }
        // What a search found out before it slept says nothing of today's paths.
        let has_slept = self.steering.ladder.rung > 1
            && now - self.steering.ladder.widened > PROMISE + self.rto(cx);
        let rung =
            if has_slept { 3 } else { self.steering.ladder.rung.checked_add(1).unwrap_or(128) };
        (self.steering.ladder.rung, self.steering.ladder.widened) = (rung, now);
        self.steering.choice.resize(cx);
        if self.steering.choice.size > SAFE_MTU {
            self.steering.ladder.narrow = Some((self.steering.choice.size, now + NARROW_FOR));
        }
        if rung == 2 {
            self.steering.ladder.copies = self.steering.ladder.copies.max(COPIED.0);
            self.recall(|sent| sent.losses() > 0, cx);
        }
        let mut ranking = self.plan(cx);
        if self.steering.ladder.rung == 0 && rung > 2 {
            return;
        }
        self.log("the search widens", self.steering.choice.current, cx);
        self.steering.ladder.next_at = now + self.rto(cx).max(RETRY);
        let unreported = ranking.iter().filter(|it| !it.is_noticed).count();
        let is_mostly_cut = 2 * unreported <= cx.routes.all[self.route].candidates.len();
        if rung > 2 && (rung - 1).is_power_of_two() || rung == 2 && is_mostly_cut {
            self.ask_for_more(cx);
        }
        ranking.retain(|it| it.key != self.steering.choice.current);
        in_turn(&mut ranking, cx);
        ranking.truncate(match rung {
            _ if self.steering.ladder.is_waiting_out(&self.steering.choice, cx) => 0,
            2 if !self.is_overloaded(cx) => usize::MAX,
            3 if !self.is_swamped(cx) => usize::MAX,
            _ => FEW,
        });
        if let Some(current) = self.steering.choice.current {
            self.look_at(current, cx);
        }
        self.search(&ranking, rung < 3 || has_slept, cx);
    }

    /// One of many silent peers has its turn: a probe, on the fastest path that answers however late,
    /// or else on each in turn.
    pub fn call(&mut self, cx: &mut Context) {
        self.steering.ladder.is_in_line = false;
        if self.is_silent(cx.now.mono) && cx.health.calls.take(cx.now.mono) {
            let mut paths = self.steering.choice.rank(cx);
            let answers = |key: PathKey| {
                let state = &cx.paths[key];
                state.answered >= self.steering.choice.troubled_at && state.record.streak < 2
            };
            in_turn(&mut paths, cx);
            paths.sort_by_key(|it| {
                if it.key.is_some_and(answers) { it.delay.to_bits() } else { u32::MAX }
            });
            paths.truncate(1);
            self.search(&paths, false, cx);
            self.arm(cx);
        }
    }

    /// Probes a path with what was lost, or with the largest packet that it would be sent now.
    fn look_at(&mut self, path: PathKey, cx: &mut Context) {
        self.probe(path, self.steering.choice.size.min(self.mtu(path, cx).unwrap_or(SAFE_MTU)), cx);
    }

    /// Tries whether shrunk packets can grow again, if that is due. Returns when it is due next.
    pub fn try_growing(&mut self, path: PathKey, cx: &mut Context) -> Mono {
        let Some((size, due)) = self.steering.ladder.narrow else { return Mono::NEVER };
        if cx.now.mono < due || self.held == 0 {
            return due;
        }
        self.steering.ladder.narrow = Some((size, cx.now.mono + NARROW_FOR));
        self.probe(path, size, cx);
        cx.now.mono + NARROW_FOR
    }

    /// Probes those of `paths` that it can afford.
    fn search(&mut self, paths: &Ranking, is_urgent: bool, cx: &mut Context) {
        let is_wide = (2..=3).contains(&self.steering.ladder.rung)
            && self.answered.sent < self.steering.choice.troubled_at;
        for ranked in self.afford(paths, is_urgent, is_wide, cx) {
            let path = self.steering.choice.state(&ranked, cx);
            self.look_at(path, cx);
        }
    }

    /// The first of `paths`, and the rest as the budget allows. A search that `is_wide`, and has had no
    /// answer, always tries each link. Else the peers that a failure hits first would leave others nothing.
    pub fn afford(
        &self,
        paths: &[Ranked],
        is_urgent: bool,
        is_wide: bool,
        cx: &mut Context,
    ) -> Ranking {
        let is_wide = is_wide && !self.is_overloaded(cx);
        let (mut paid, mut tried) = (Ranking::new(), Vec::new());
        for ranked in paths {
            let is_paid = paid.is_empty() || self.may_search(is_urgent, cx);
            let links = cx.routes.all[self.route].links(ranked.place);
            if is_paid || is_wide && links.iter().any(|id| !tried.contains(id)) {
                tried.extend_from_slice(links);
                paid.push(*ranked);
            }
        }
        paid
    }

    /// Probes the paths that the directory has just added, if the search is past its cover.
    pub fn probe_new_paths(&mut self, cx: &mut Context) {
        if self.steering.ladder.rung > 1 && self.held > 0 {
            let mut new = self.steering.choice.rank(cx);
            new.retain(|it| it.key.is_none());
            self.search(&new, self.steering.ladder.rung < 3, cx);
        }
    }

    /// The current path has answered. What has waited for that goes again, and what is under way on
    /// a path that has fallen silent.
    pub fn end_search(&mut self, cx: &mut Context) {
        let (rung, current) =
            (std::mem::take(&mut self.steering.ladder.rung), self.steering.choice.current);
        (self.steering.ladder.wait_until, self.steering.choice.troubled_on) = (Mono(0), None);
        self.steering.ladder.ended = cx.now.mono;
        self.log("a path is chosen", current, cx);
        let since = self.steering.choice.troubled_at;
        let has_lost =
            |it: &Loss| Some(it.path) == current && cx.paths[it.path].record.missed >= since;
        if rung > 2 && self.steering.choice.losses.all.iter().any(has_lost) {
            // The peer was away, which says nothing against any path.
            self.steering.choice.losses.all.retain(|it| it.first < since);
            self.steering.has_news = true;
        }
        let (is_steady, is_late) = (!self.is_unsteady(cx), self.steering.ladder.is_late);
        let is_at_risk = |sent: &Sent| {
            let (state, losses) = (&cx.paths[sent.path], sent.losses());
            let is_silent = state.record.streak > 0 && state.record.missed >= since;
            // A resend that is short of time cannot wait to hear of its path.
            let is_unheard = is_late && losses > 0 && state.passed < since;
            is_steady && (is_silent || is_unheard) || rung > 1 && losses > 1
        };
        self.recall(|sent| Some(sent.path) != current && is_at_risk(sent), cx);
        if rung > 1 {
            self.flight.due = self.flight.due.min(cx.now.mono);
        }
    }

    /// Some link has been reported down. What is in flight over it goes again at once, if there is a
    /// better path.
    pub fn on_report(&mut self, cx: &mut Context) {
        let is_reported = |&key: &PathKey| {
            let is_used = cx.paths[key].awaited > 0
                || self.steering.choice.current == Some(key)
                || self.steering.choice.spares.contains(&key);
            is_used && cx.paths[key].links.iter().any(|&id| cx.links[id].is_reported())
        };
        let mut failed: Vec<_> =
            self.steering.choice.known.iter().copied().filter(is_reported).collect();
        if failed.is_empty() {
            return;
        }
        (self.was_cut_off, self.steering.plan_at) = (true, cx.now.mono);
        if self.early_knock.is_none() && self.held == 0 {
            self.knock_early(cx);
        }
        // Overloaded routers raise false alarms, and sending everything twice would keep them so.
        if self.flight.bytes == 0 || self.is_held_back(cx) {
            return;
        }
        if self.steering.choice.rank(cx).iter().all(|it| it.is_noticed) {
            return self.ask_for_more(cx);
        }
        failed.retain(|&key| cx.paths[key].links.iter().any(|&id| cx.links[id].has_failed()));
        self.rescue(&failed, cx);
        if self.steering.ladder.rung == 0
            && self.steering.choice.current.is_some_and(|it| failed.contains(&it))
        {
            // The culprit is known, and many peers hear of it at once. Their copies would swamp the spares.
            self.begin([cx.now.mono; 2], 0, cx);
        }
    }

    /// Asks the directory for paths round the likeliest culprits.
    pub fn ask_for_more(&mut self, cx: &mut Context) {
        let (key, now) = (self.route, cx.now.mono);
        // Lookups would make a slow network slower.
        let is_slow = self.steering.choice.current.is_some() && self.is_overloaded(cx);
        let route = &mut cx.routes.all[key];
        if route.paths.is_empty() || now < route.ask_at || is_slow {
            return;
        }
        route.ask_at = now + RETRY;
        let mut ids: Vec<_> =
            (0..route.candidates.len()).flat_map(|it| route.links(it)).copied().collect();
        ids.sort_unstable();
        ids.dedup();
        let blame = |&id: &_| {
            let losses =
                self.steering.choice.losses.all.iter().filter(|it| it.suspects.contains(&id));
            (cx.links[id].is_reported(), losses.count())
        };
        ids.retain(|id| blame(id) > (false, 0));
        ids.sort_by_cached_key(|id| std::cmp::Reverse(blame(id)));
        let end = |id| if let Name::Link([end, _]) = cx.links[id].name { Some(end) } else { None };
        let avoid = ids.into_iter().filter_map(end).collect();
        cx.routes.requests.push_back(Request::More { route: key, avoid });
    }
}
