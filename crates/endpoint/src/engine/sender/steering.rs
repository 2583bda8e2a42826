//! Where a packet goes: all that the rest of the sender asks about that, and tells it.

use std::collections::VecDeque;

use smallvec::SmallVec;
use tessa_clock::{Budget, Mono};

use super::backlog::Piece;
use super::choice::Choice;
use super::evidence::Answer;
use super::flight::{Cargo, REMEMBER, Sent};
use super::knock::FULL_KNOCKS;
use super::ladder::Ladder;
use super::losses::GRACE;
use super::peer::{Peer, TIMER_GRAIN};
use super::rank::{Mark, Ranking};
use super::record::PROOF;
use super::route::{PathKey, RouteKey, SAFE_MTU};
use super::rtt::LEAST_MARGIN;
use super::trial::{Trials, gap};
use super::tuning::RETRY;
use super::{Context, PROMISE, PeerKey, Sender};

/// So many answers pay for one copy or probe of a search, and for one probe of a trial.
const ANSWERS_PER_PROBE: u32 = 64;
/// Copies and probes that look for a path: enough for 20 peers to probe all of theirs at once. Answers
/// earn more, so that this floor matters only when few come.
const SEARCH_BURST: usize = 1400;
const SEARCHES: Budget = Budget::new(100, SEARCH_BURST as u64);
/// Probes that prove a path: enough for 10 proofs at once. Answers earn more of these too.
const TRIALS: Budget = Budget::new(25, 720);
/// Rungs for peers that have fallen silent. Each answer that comes in time earns one, so this floor binds
/// only a host that hears next to nothing. The probes of many such hosts would keep a queue full.
const CALLS: Budget = Budget::new(12, 200);

/// What all of a host's peers share to find their paths.
pub(super) struct Health {
    /// Room for one peer at a time to compare paths in, by part.
    pub marks: Vec<Mark>,
    pub searches: Budget,
    pub calls: Budget,
    /// The silent peers that wait for that budget, in turn.
    pub uncalled: VecDeque<PeerKey>,
    pub full_knocks: Budget,
    pub trials: Budget,
}

impl Health {
    pub fn new() -> Health {
        Health {
            marks: Vec::new(),
            searches: SEARCHES,
            calls: CALLS,
            uncalled: VecDeque::new(),
            full_knocks: FULL_KNOCKS,
            trials: TRIALS,
        }
    }
}

/// What one peer knows of its paths.
pub(super) struct Steering {
    pub ladder: Ladder,
    pub choice: Choice,
    pub trials: Trials,
    /// Its paths are compared again by the next flush, or else for the first message from this time on.
    pub has_news: bool,
    pub plan_at: Mono,
    /// The host's alarms on links that it has looked into.
    alarms: u32,
    /// When its paths were last compared.
    planned: Mono,
    /// It has been sent protected messages, so it always needs a spare.
    pub is_protected: bool,
}

impl Steering {
    pub fn new(route: RouteKey, salt: u32) -> Steering {
        Steering {
            ladder: Ladder::default(),
            choice: Choice::new(route, salt),
            trials: Trials::default(),
            has_news: false,
            plan_at: Mono(0),
            alarms: 0,
            planned: Mono(0),
            is_protected: false,
        }
    }

    /// Whether a packet waits for the search to end. Sending it again while nothing answers would gain nothing.
    pub fn is_parked(&self, sent: &Sent, cx: &Context) -> bool {
        let (Steering { ladder, .. }, Cargo::Lead(piece)) = (self, sent.cargo) else {
            return false;
        };
        ladder.rung > 1
            && (piece.losses > 0 || sent.at >= ladder.widened)
            && cx.messages.contains_key(piece.message)
    }
}

impl Sender {
    /// Gives the silent peers their turns.
    pub(super) fn steer(&mut self) {
        while self.steer_at() <= self.cx.now.mono {
            if let Some(peer) =
                self.cx.health.uncalled.pop_front().and_then(|key| self.peers.get_mut(key))
            {
                peer.call(&mut self.cx);
            }
        }
    }

    pub(super) fn steer_at(&self) -> Mono {
        if self.cx.health.uncalled.is_empty() {
            Mono::NEVER
        } else {
            self.cx.health.calls.ready_at(1)
        }
    }
}

impl Peer {
    /// The path that was chosen last.
    pub fn current(&self) -> Option<PathKey> {
        self.steering.choice.current
    }

    /// The paths that it has a state for.
    pub fn known(&self) -> &[PathKey] {
        &self.steering.choice.known
    }

    /// Whether a message has been lost, and no path has been found since.
    pub fn is_searching(&self) -> bool {
        self.steering.ladder.rung > 0
    }

    /// Whether its resend has had no answer either.
    pub fn is_lost(&self) -> bool {
        self.steering.ladder.rung > 1
    }

    /// No message leaves before this time.
    pub fn held_until(&self, cx: &Context) -> Mono {
        if self.is_silent(cx.now.mono) { Mono::NEVER } else { self.steering.ladder.wait_until }
    }

    /// The largest packet for `path`, unless that has been forgotten.
    pub fn mtu(&self, path: PathKey, cx: &Context) -> Option<u16> {
        let limit = if self.steering.ladder.narrow.is_some() { SAFE_MTU } else { u16::MAX };
        Some(cx.paths.get(path)?.mtu.min(limit))
    }

    /// The path for a message.
    #[inline]
    pub fn path(&mut self, cx: &mut Context) -> Option<PathKey> {
        let now = cx.now.mono;
        if self.steering.ladder.rung > 0
            && self.steering.ladder.next_at == Mono::NEVER
            && self.held > 0
        {
            self.steering.ladder.next_at = now;
            if self.steering.ladder.rung == 2 {
                (self.steering.choice.troubled_at, self.steering.has_news) = (now, true);
            }
        }
        self.steering.choice.current.take_if(|&mut key| cx.now.wall >= cx.paths[key].expiry);
        if std::mem::replace(&mut self.steering.alarms, cx.links.alarms) != cx.links.alarms {
            let mut links =
                self.steering.choice.current.iter().flat_map(|&key| &cx.paths[key].links);
            self.steering.has_news |= links.any(|&id| cx.links[id].evidence.looks_dead());
        }
        if self.steering.choice.current.is_none()
            || self.steering.has_news
            || self.steering.plan_at <= now
        {
            self.plan(cx);
        }
        self.steering.choice.current
    }

    /// Picks the paths for messages, their copies and probes. Nothing else moves a peer on.
    pub fn plan(&mut self, cx: &mut Context) -> Ranking {
        self.steering.choice.prune(2 * REMEMBER, |key| self.steering.trials.has(key), cx);
        let (now, mut ranking) = (cx.now.mono, self.steering.choice.rank(cx));
        if cx.has_tolls() {
            ranking.iter_mut().for_each(|it| it.cost += self.toll(it.place, cx).as_secs_f32());
        }
        (self.steering.has_news, self.steering.planned) = (false, now);
        self.steering.choice.spares.clear();
        let Some(best) =
            self.steering.choice.best(&ranking, &self.steering.ladder, self.is_unsteady(cx), cx)
        else {
            self.steering.choice.current = None;
            return ranking;
        };
        let path = self.steering.choice.state(&best, cx);
        self.steering.choice.is_sound = best.is_sound();
        if self.steering.choice.current.is_none() {
            self.log("the peer picks", Some(path), cx);
        }
        if let Some(left) = self.steering.choice.current.replace(path).filter(|&left| left != path)
        {
            // What is under way on a far slower path arrives sooner if it goes again.
            let [slow, fast] = [left, path].map(|key| cx.paths[key].rtt.smoothed(&cx.rtt));
            self.recall(|sent| sent.path == left && sent.at + slow > now + fast + RETRY, cx);
            // Messages wait for a barred path's answer, for as long as they can afford.
            let must_leave = cx.paths[left].links.iter().any(|&id| cx.links[id].is_reported());
            let is_risky = best.is_suspect || !best.has_answered && !must_leave;
            let waits = self.steering.ladder.rung > 0 && best.is_barred && is_risky;
            let rto = cx.paths[path].rtt.rto(&cx.rtt, now);
            self.steering.ladder.wait_until =
                if waits { self.steering.ladder.due_by - rto } else { Mono(0) };
            self.log("the peer moves", Some(path), cx);
        }
        if self.steering.ladder.rung > 0 && best.has_answered {
            self.end_search(cx);
        }
        if self.steering.ladder.rung == 0
            && self.backlog.is_empty()
            && now - self.steering.choice.troubled_at > GRACE
        {
            self.steering.ladder.copies = 0;
        }
        if self.steering.ladder.copies > 0
            && !self.steering.ladder.is_waiting_out(&self.steering.choice, cx)
            || self.steering.is_protected
        {
            let mut open = ranking.clone();
            open.retain(|it| !it.is_barred || self.steering.ladder.is_late && it.is_acquitted);
            let mut cover =
                self.steering.choice.cover(best.place, self.steering.ladder.width(), &open, cx);
            if self.steering.is_protected
                && let Some(twin) = self.steering.choice.twin(best.place, &ranking, cx)
            {
                cover.retain(|it| it.place != twin.place);
                cover.insert(0, twin);
            }
            for spare in cover {
                let spare = self.steering.choice.state(&spare, cx);
                self.steering.choice.spares.push(spare);
            }
            self.steering.choice.spares.truncate(if self.is_unsteady(cx) { 1 } else { usize::MAX });
        }
        self.on_choice(path, cx);
        let review_at = self.pick_trials(&best, &ranking, cx).min(now + 2 * REMEMBER);
        // The host's evidence changes all the time, and tells no peer. Nor does the end of an overload.
        let review_at = if best.is_barred && !self.is_overloaded(cx) {
            review_at.min(now + LEAST_MARGIN)
        } else if !best.is_sound() && self.steering.ladder.is_waiting_out(&self.steering.choice, cx)
        {
            review_at.min(now + RETRY)
        } else {
            review_at
        };
        self.steering.plan_at =
            review_at.min(self.steering.choice.changes_at(cx)).min(self.try_growing(path, cx));
        ranking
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
        if is_protected && !std::mem::replace(&mut self.steering.is_protected, true) {
            self.plan(cx);
            path = self.steering.choice.current.unwrap_or(path);
        }
        let mut copies = 0;
        if (piece.losses > 0 || self.steering.ladder.rung > 0) && self.steering.ladder.copies > 0 {
            self.steering.ladder.copies -= 1;
            copies = (0..self.steering.choice.spares.len())
                .take_while(|&it| self.may_search(it < 3, cx))
                .count();
        }
        let spares =
            self.steering.choice.spares.iter().copied().take(copies.max(is_protected.into()));
        [path].into_iter().chain(spares).collect()
    }

    /// Pays for a copy or a probe, if that leaves enough for peers to move, and for what is more urgent.
    pub fn may_search(&self, is_urgent: bool, cx: &mut Context) -> bool {
        let now = cx.now.mono;
        cx.health.searches.available(now) > SEARCH_BURST / if is_urgent { 7 } else { 2 }
            && !self.is_held_back(cx)
            && cx.health.searches.take(now)
    }

    /// Takes an answer, whose round trip has been measured.
    #[inline]
    pub fn note_answer(&mut self, sent: &Sent, is_late: bool, cx: &mut Context) {
        let (now, Some(mtu)) = (cx.now.mono, self.mtu(sent.path, cx)) else { return };
        let rtt = &cx.paths[sent.path].rtt;
        let is_slow = !rtt.surplus(&cx.rtt).is_zero() || rtt.has_drifted(&cx.rtt);
        // A path that slows down without a timeout is left too, if another is faster.
        // That takes a trial, so a copy of the budget is asked first.
        if is_slow && self.steering.choice.current == Some(sent.path) && { cx.health.trials }
            .take_spare(now)
        {
            self.steering.plan_at = self.steering.plan_at.min(self.steering.planned + RETRY / 2);
        }
        if sent.charge() > 0 || is_late && matches!(sent.cargo, Cargo::Given(_)) {
            cx.health.searches.earn_one_in(ANSWERS_PER_PROBE);
            cx.health.trials.earn_one_in(ANSWERS_PER_PROBE);
        }
        if is_late && !matches!(sent.cargo, Cargo::Hello) {
            self.take_loss_back(sent, cx);
        }
        // An answer that has queued for so long shows no way that a message could take.
        let is_timely = cx.paths[sent.path].rtt.queued(now - sent.at) <= PROMISE;
        if is_timely {
            cx.health.calls.earn_one_in(1);
        }
        let (state, is_current) =
            (&mut cx.paths[sent.path], self.steering.choice.current == Some(sent.path));
        let size = if sent.size >= state.mtu { u16::MAX } else { sent.size };
        self.steering.ladder.greeted = Default::default();
        self.steering.ladder.narrow.take_if(|(lost, _)| {
            is_current && size >= *lost && sent.at > self.steering.ladder.widened
        });
        // Shrunk packets speak for those that it is sent now, but clear no link for larger ones.
        let needed = self.steering.choice.losses.size().min(mtu);
        if (is_timely || !self.is_silent(now)) && size >= self.steering.choice.size.min(mtu)
            || matches!(sent.cargo, Cargo::Hello)
        {
            state.passed = state.passed.max(sent.at);
        }
        if (!is_late || now - sent.at < GRACE)
            && (state.record.heard < now || size > state.record.largest)
        {
            let (rtt, host) = (&state.rtt, &cx.rtt);
            let answer = || Answer {
                sent: sent.at,
                size,
                due: sent.at + rtt.rto(host, now) + TIMER_GRAIN,
                gap: gap(host),
            };
            cx.links.credit(&state.links, answer, now);
        }
        state.record.pass((sent.at, size), needed, || !self.flight.awaits_before(sent), now);
        cx.links.crossed(&state.links, sent.at);
        self.steering.has_news |= self.steering.trials.on_answer(sent.path, state.record.run, now);
        // While the current path is in doubt, any other that answers may be better.
        self.steering.has_news |=
            !is_current && !self.steering.choice.is_sound && state.record.run <= 1;
        if state.record.run >= PROOF {
            cx.links.prove(&state.links, state.record.largest, state.record.since);
            state.record.run = 0;
            if state.record.largest >= needed {
                state.record.lost = 0.0;
            }
        }
        if self.steering.ladder.rung > 0 && state.passed >= self.steering.choice.troubled_at {
            if is_current { self.end_search(cx) } else { self.steering.has_news = true }
        }
    }

    /// Takes back what a timeout has done, as Eifel does (RFC 4015).
    fn take_loss_back(&mut self, sent: &Sent, cx: &mut Context) {
        let (state, now) = (&mut cx.paths[sent.path], cx.now.mono);
        if let Some(blame) = state.timeouts.withdraw(sent.at) {
            state.record.pardon();
            // A link that delays by more is as bad as one that loses.
            if let Some(blame) = blame.filter(|_| now - sent.at < GRACE) {
                cx.links.acquit(&state.links, blame);
            }
        }
        if self.is_message(sent)
            && (self.steering.choice.current == Some(sent.path) || now - sent.at < GRACE)
            && self.steering.choice.losses.withdraw(sent.path, sent.at)
        {
            state.record.lost = 0.0;
            if self.steering.choice.current == Some(sent.path) {
                self.steering.trials.check(sent.path, now);
            } else {
                self.steering.has_news = true;
            }
        }
    }

    /// Takes the overdue leads whose pieces have been queued again.
    pub fn note_resends(&mut self, resent: &[Sent], cx: &mut Context) {
        let (mut first, mut is_repeat, mut oldest) = (None, false, cx.now.mono);
        for sent in resent {
            let Cargo::Lead(piece) = sent.cargo else { continue };
            // What is lost on a path that has been left is old news, once a sound one works or a
            // search has ended since.
            let is_settled = self.steering.ladder.rung == 0
                && (self.steering.choice.is_sound || sent.at < self.steering.ladder.ended);
            let is_news =
                self.steering.choice.current == Some(sent.path) || piece.losses > 0 && !is_settled;
            first = first.or(is_news.then_some(sent));
            is_repeat |= piece.losses > 0;
            oldest = oldest.min(cx.messages[piece.message].submitted);
        }
        if let Some(sent) = first {
            self.on_miss(sent.at, oldest, is_repeat, cx);
        }
    }

    /// Whether something has been learned that the next flush must act on.
    pub fn has_news(&self) -> bool {
        self.steering.has_news
    }

    /// Acts on that.
    pub fn take_news(&mut self, cx: &mut Context) {
        if self.steering.has_news {
            self.plan(cx);
        }
    }

    /// When a rung or a probe is due.
    pub fn steer_at(&self) -> Mono {
        let search =
            if self.steering.ladder.rung > 0 { self.steering.ladder.next_at } else { Mono::NEVER };
        search.min(self.steering.trials.due())
    }

    /// Sends those that are.
    pub fn steer(&mut self, cx: &mut Context) {
        let now = cx.now.mono;
        if self.steering.has_news {
            self.plan(cx);
        }
        if self.steering.ladder.rung > 0 && self.steering.ladder.next_at <= now {
            self.climb(cx);
        }
        if self.steering.trials.due() <= now {
            self.go_on_trial(cx);
        }
    }

    pub fn log(&self, what: &str, path: Option<PathKey>, cx: &Context) {
        tracing::trace!(
            at_ms = cx.now.mono.0 / 1_000_000,
            from = %cx.out.local.isd_as,
            to = %cx.routes.all[self.route].dst,
            rung = self.steering.ladder.rung,
            path = path.map(|key| tracing::field::display(&*cx.paths[key].path)),
            lost = path.map(|key| cx.paths[key].record.lost as u8),
            passed = path.map(|key| cx.paths[key].record.passed as u8),
            window = self.rate.window.limit(),
            "{what}"
        );
    }
}
