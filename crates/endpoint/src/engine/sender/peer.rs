//! One remote host, as reached under one policy. Its sessions share a path, a search and a window.

use std::net::SocketAddr;
use std::time::Duration;

use tessa_clock::Mono;

use super::backlog::{Backlog, Piece, SMALL};
use super::baseline::LEAST_STEP_MS;
use super::choice::Choice;
use super::evidence::Answer;
use super::flight::{Cargo, Flight, REMEMBER, Sent};
use super::ladder::{Ladder, RETRY};
use super::lease::Upkeep;
use super::losses::GRACE;
use super::rank::Ranking;
use super::rate::Rate;
use super::record::PROOF;
use super::route::{PathKey, RouteKey};
use super::rtt::LEAST_MARGIN;
use super::session::Answered;
use super::timers::TimerKey;
use super::trial::{Trials, gap};
use super::waits::Longest;
use super::{Context, PROMISE, PeerKey, SessionKey};
use crate::engine::channel::Run;

/// Timeouts that fall within this time of each other are handled together.
pub(super) const TIMER_GRAIN: Duration = Duration::from_millis(2);
/// So many answers pay for one copy or probe of a search, and for one probe of a trial.
const ANSWERS_PER_PROBE: u32 = 64;

pub(super) struct Peer {
    pub key: PeerKey,
    pub host: SocketAddr,
    pub sessions: Vec<SessionKey>,
    /// The session that was answered last, which is the one to send probes.
    pub prober: SessionKey,
    /// The run of its process that has answered or welcomed a session last.
    pub run: Option<Run>,
    /// The last answer in any of its sessions. `at` is forgotten when a goodbye or a farewell could let
    /// it stop at once.
    pub answered: Answered,
    pub upkeep: Upkeep,
    /// What it has said of its socket, and of its application.
    pub socket_wait: Longest,
    pub inbox_wait: Longest,
    /// Its path has been reported down since, or left for a new policy, so a goodbye may have been lost.
    pub was_cut_off: bool,
    /// When the knock that went with that report is overdue.
    pub early_knock: Option<Mono>,
    /// What its unsettled messages count for.
    pub held: usize,
    /// When it was last sent some of a message or a knock, and some of a message.
    pub sent_at: Mono,
    pub carried_at: Mono,
    pub backlog: Backlog,
    pub flight: Flight,
    pub ladder: Ladder,
    pub choice: Choice,
    pub trials: Trials,
    pub rate: Rate,
    /// One of its paths has leapt. Others may cross the same line, and each learns of that in its turn.
    rerouting_until: Mono,
    /// When its last stall ended. Late answers to earlier packets say nothing of a path's round trip.
    resumed_at: Mono,
    /// Its paths are compared again by the next flush, or else for the first message from this time on.
    pub has_news: bool,
    pub plan_at: Mono,
    /// The host's alarms on links that it has looked into.
    alarms: u32,
    /// When its paths were last compared.
    planned: Mono,
    /// It has been sent protected messages, so it always needs a spare.
    pub is_protected: bool,
    /// When pacing lets the backlog go on.
    pub resume_at: Mono,
    pub timer: Option<(TimerKey, Mono)>,
    /// It is among those that the next flush serves.
    is_listed: bool,
}

impl Peer {
    pub fn new(key: PeerKey, route: RouteKey, host: SocketAddr, salt: u32) -> Peer {
        Peer {
            key,
            host,
            sessions: Vec::new(),
            prober: SessionKey::default(),
            run: None,
            answered: Answered::default(),
            upkeep: Upkeep::default(),
            socket_wait: Longest::default(),
            inbox_wait: Longest::default(),
            was_cut_off: false,
            early_knock: None,
            held: 0,
            sent_at: Mono(0),
            carried_at: Mono(0),
            backlog: Backlog::default(),
            flight: Flight::new(),
            ladder: Ladder::default(),
            choice: Choice::new(route, salt),
            trials: Trials::default(),
            rate: Rate::new(),
            rerouting_until: Mono(0),
            resumed_at: Mono(0),
            has_news: false,
            plan_at: Mono(0),
            alarms: 0,
            planned: Mono(0),
            is_protected: false,
            resume_at: Mono::NEVER,
            timer: None,
            is_listed: false,
        }
    }

    /// The path for a message.
    #[inline]
    pub fn path(&mut self, cx: &mut Context) -> Option<PathKey> {
        let now = cx.now.mono;
        self.choice.current.take_if(|&mut key| cx.now.wall >= cx.paths[key].expiry);
        if std::mem::replace(&mut self.alarms, cx.links.alarms) != cx.links.alarms {
            let mut links = self.choice.current.iter().flat_map(|&key| &cx.paths[key].links);
            self.has_news |= links.any(|&id| cx.links[id].evidence.looks_dead());
        }
        if self.choice.current.is_none() || self.has_news || self.plan_at <= now {
            self.plan(cx);
        }
        self.choice.current
    }

    /// Picks the paths for messages, their copies and probes. Nothing else moves a peer on.
    pub fn plan(&mut self, cx: &mut Context) -> Ranking {
        self.choice.prune(2 * REMEMBER, |key| self.trials.has(key), cx);
        let (now, ranking) = (cx.now.mono, self.choice.rank(cx));
        (self.has_news, self.planned) = (false, now);
        self.choice.spares.clear();
        let Some(best) = self.choice.best(&ranking, &self.ladder, self.is_unsteady(cx), cx) else {
            self.choice.current = None;
            return ranking;
        };
        let path = self.choice.state(&best, cx);
        self.choice.is_sound = best.is_sound();
        if self.choice.current.is_none() {
            self.log("the peer picks", Some(path), cx);
        }
        if let Some(left) = self.choice.current.replace(path).filter(|&left| left != path) {
            // What is under way on a far slower path arrives sooner if it goes again.
            let [slow, fast] = [left, path].map(|key| cx.paths[key].rtt.smoothed(&cx.rtt));
            self.recall(|sent| sent.path == left && sent.at + slow > now + fast + RETRY, cx);
            // Messages wait for a barred path's answer, for as long as they can afford.
            let must_leave = cx.paths[left].links.iter().any(|&id| cx.links[id].is_reported());
            let is_risky = best.is_suspect || !best.has_answered && !must_leave;
            let waits = self.ladder.rung > 0 && best.is_barred && is_risky;
            let rto = cx.paths[path].rtt.rto(&cx.rtt, now);
            self.ladder.wait_until = if waits { self.ladder.due_by - rto } else { Mono(0) };
            self.log("the peer moves", Some(path), cx);
        }
        if self.ladder.rung > 0 && best.has_answered {
            self.end_search(cx);
        }
        if self.ladder.rung == 0 && self.backlog.is_empty() && now - self.choice.troubled_at > GRACE
        {
            self.ladder.copies = 0;
        }
        if self.ladder.copies > 0 && !self.ladder.is_waiting_out(&self.choice, cx)
            || self.is_protected
        {
            let mut open = ranking.clone();
            open.retain(|it| !it.is_barred || self.ladder.is_late && it.is_acquitted);
            let mut cover = self.choice.cover(best.place, self.ladder.width(), &open, cx);
            if self.is_protected
                && let Some(twin) = self.choice.twin(best.place, &ranking, cx)
            {
                cover.retain(|it| it.place != twin.place);
                cover.insert(0, twin);
            }
            for spare in cover {
                let spare = self.choice.state(&spare, cx);
                self.choice.spares.push(spare);
            }
            self.choice.spares.truncate(if self.is_unsteady(cx) { 1 } else { usize::MAX });
        }
        let (measured, rtt) = (&cx.paths[path].rtt, cx.paths[path].rtt.smoothed(&cx.rtt));
        // After congestion, a step that is believed may still be its queue, so the window has to grow into it.
        let is_doubted = self.rate.window.was_congested(now);
        let doubted = if is_doubted { measured.lengthened() } else { Duration::ZERO };
        self.rate.start(rtt, measured.queued(rtt) + doubted, now);
        let review_at = self.pick_trials(&best, &ranking, cx).min(now + 2 * REMEMBER);
        // The host's evidence changes all the time, and tells no peer. Nor does the end of an overload.
        let review_at = if best.is_barred && !self.is_overloaded(cx) {
            review_at.min(now + LEAST_MARGIN)
        } else if !best.is_sound() && self.ladder.is_waiting_out(&self.choice, cx) {
            review_at.min(now + RETRY)
        } else {
            review_at
        };
        self.plan_at = review_at.min(self.choice.changes_at(cx)).min(self.try_growing(path, cx));
        ranking
    }

    /// Learns what there is to learn from the answer to packet `number`, which the receiver `held`.
    pub fn on_answer(
        &mut self,
        (session, number): (SessionKey, u64),
        held: Duration,
        cx: &mut Context,
    ) -> Option<Sent> {
        let was_paused = cx.now.mono - self.flight.due > 2 * PROMISE;
        let (sent, is_late) = self.flight.answer(number, session)?;
        let (now, mtu) = (cx.now.mono, self.mtu(sent.path, cx)?);
        self.prober = session;
        // A handshake's round trip includes its cryptography, and neither a straggler's nor a paused host's is the path's.
        let is_overtaken = is_late && cx.paths[sent.path].answered > sent.at;
        if !matches!(sent.cargo, Cargo::Hello) && !is_overtaken && !was_paused {
            self.measure(&sent, is_late, held, cx);
        }
        if is_late && !matches!(sent.cargo, Cargo::Hello) {
            self.on_false_timeout(&sent, cx);
        }
        // An answer that has queued for so long shows no way that a message could take.
        let is_timely = cx.paths[sent.path].rtt.queued(now - sent.at) <= PROMISE;
        if is_timely {
            cx.calls.earn_one_in(1);
        }
        let (state, is_current) =
            (&mut cx.paths[sent.path], self.choice.current == Some(sent.path));
        let size = if sent.size >= state.mtu { u16::MAX } else { sent.size };
        state.awaited -= u32::from(!is_late);
        state.answered = state.answered.max(sent.at);
        self.ladder.greeted = Default::default();
        self.ladder
            .narrow
            .take_if(|(lost, _)| is_current && size >= *lost && sent.at > self.ladder.widened);
        // Shrunk packets speak for those that it is sent now, but clear no link for larger ones.
        let needed = self.choice.losses.size().min(mtu);
        if (is_timely || !self.is_silent(now)) && size >= self.choice.size.min(mtu)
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
        state.record.pass((sent.at, size), needed, || !self.flight.awaits_before(&sent), now);
        cx.links.crossed(&state.links, sent.at);
        self.has_news |= self.trials.on_answer(sent.path, state.record.run, now);
        // While the current path is in doubt, any other that answers may be better.
        self.has_news |= !is_current && !self.choice.is_sound && state.record.run <= 1;
        if state.record.run >= PROOF {
            cx.links.prove(&state.links, state.record.largest, state.record.since);
            state.record.run = 0;
            if state.record.largest >= needed {
                state.record.lost = 0.0;
            }
        }
        if self.ladder.rung > 0 && state.passed >= self.choice.troubled_at {
            if is_current { self.end_search(cx) } else { self.has_news = true }
        }
        Some(sent)
    }

    /// Takes a round trip, for the timers and the windows.
    #[inline]
    fn measure(&mut self, sent: &Sent, is_late: bool, held: Duration, cx: &mut Context) {
        let current = self.choice.current.filter(|&it| it != sent.path).map(|it| &cx.paths[it].rtt);
        let elsewhere = current.map(|it| it.queued(it.smoothed(&cx.rtt)));
        let is_the_paths = is_late && self.is_exploring(sent);
        let (state, now) = (&mut cx.paths[sent.path], cx.now.mono);
        let rtt = now - sent.at;
        if is_late && sent.at >= self.resumed_at && state.rtt.shows_a_stall(rtt, now) {
            self.resumed_at = now;
        }
        let was_stalled = is_late && sent.at < self.resumed_at;
        // A queue of our making grows while answers keep coming, and only where our messages go.
        let is_sudden = 2 * (now - state.record.heard) > state.rtt.queued(rtt);
        let may_confirm = !cx.rtt.timeouts.patience(now).is_swamped();
        let is_jump = state.rtt.watch_steps(rtt, is_sudden, may_confirm, &cx.rtt, now) && is_late;
        if self.flight.bytes < SMALL && state.record.heard < now && !is_the_paths && !was_stalled {
            cx.rtt.observe(&state.rtt, rtt);
        }
        state.rtt.observe(rtt, is_late, &cx.rtt, now);
        let is_slow = !state.rtt.surplus(&cx.rtt).is_zero() || state.rtt.has_drifted(&cx.rtt);
        // A path that slows down without a timeout is left too, if another is faster.
        // That takes a trial, so a copy of the budget is asked first.
        if elsewhere.is_none() && is_slow && { cx.trials }.take_spare(now) {
            self.plan_at = self.plan_at.min(self.planned + RETRY / 2);
        }
        let (leap, step) = (state.rtt.leap(), state.rtt.queued(rtt));
        let step = leap.unwrap_or(step.saturating_sub(elsewhere.unwrap_or_default()));
        if step.as_secs_f32() * 1e3 > LEAST_STEP_MS
            && !self.rate.is_congested(&cx.rate, now)
            && (leap.is_some()
                || is_sudden && now < self.rerouting_until
                || is_jump && !self.flight.misses_before(sent)
                || state.record.heard == Mono(0)
                || elsewhere.is_some())
            && cx.rate.believes_way(rtt, now)
        {
            if leap.is_some() {
                self.rerouting_until = now + PROMISE;
            }
            state.rtt.lengthen(step);
            self.rate.window.reopen(2 * self.flight.bytes, now);
        }
        if sent.charge() > 0 || elsewhere.is_none() {
            // Only heavy loss makes the intake ask, and that speaks for a queue. A late answer may be a stall's.
            let doubted = if is_late { Duration::ZERO } else { state.rtt.lengthened() };
            let is_queued = state.rtt.queued(rtt) + doubted
                > LEAST_MARGIN.max(cx.rtt.batching(state.rtt.nodes));
            let paths = cx.routes.all[self.choice.route].candidates.len();
            self.rate.intake.on_answer(sent, (is_late, is_queued), paths, now);
        }
        // An overdue packet has left the window, but it tells most about the queue.
        if sent.charge() > 0 || is_late && matches!(sent.cargo, Cargo::Given(_)) {
            let (packet, host) = ((sent, rtt.saturating_sub(held)), (&mut cx.rate, &cx.rtt));
            self.rate.on_answer(packet, self.flight.bytes, &state.rtt, host, now);
            cx.searches.earn_one_in(ANSWERS_PER_PROBE);
            cx.trials.earn_one_in(ANSWERS_PER_PROBE);
        }
        if let Some([own, other]) =
            self.choice.current.and_then(|current| cx.paths.get_disjoint_mut([current, sent.path]))
        {
            own.rtt.contrast(&mut other.rtt);
        }
        if was_stalled {
            for &key in &self.choice.known {
                cx.paths[key].rtt.forget_stall(self.resumed_at, &cx.rtt);
            }
        }
    }

    /// Whether a packet tried a path that the peer does without. If it is late, that is the path's doing,
    /// and no reason for the host to be slower to notice failures.
    fn is_exploring(&self, sent: &Sent) -> bool {
        matches!(sent.cargo, Cargo::Probe)
            && self.choice.current != Some(sent.path)
            && self.ladder.rung == 0
    }

    /// Takes back what a timeout has done, as Eifel does (RFC 4015).
    fn on_false_timeout(&mut self, sent: &Sent, cx: &mut Context) {
        let is_the_paths = self.is_exploring(sent);
        let (state, now) = (&mut cx.paths[sent.path], cx.now.mono);
        cx.out.stats.false_alarms += 1;
        if state.record.heard < now && !is_the_paths {
            cx.rtt.timeouts.add(&state.rtt.parts, state.rtt.dst, now);
        }
        if let Some(blame) = state.timeouts.withdraw(sent.at) {
            state.record.pardon();
            // A link that delays by more is as bad as one that loses.
            if let Some(blame) = blame.filter(|_| now - sent.at < GRACE) {
                cx.links.acquit(&state.links, blame);
            }
        }
        if self.is_message(sent)
            && (self.choice.current == Some(sent.path) || now - sent.at < GRACE)
            && self.choice.losses.withdraw(sent.path, sent.at)
        {
            state.record.lost = 0.0;
            if self.choice.current == Some(sent.path) {
                self.trials.check(sent.path, now);
            } else {
                self.has_news = true;
            }
        }
    }

    /// Acts on whatever is due.
    pub fn on_timer(&mut self, cx: &mut Context) {
        let now = cx.now.mono;
        if self.flight.due <= now {
            self.expire(cx);
        }
        if self.has_news {
            self.plan(cx);
        }
        if self.ladder.rung > 0 && self.ladder.next_at <= now {
            self.climb(cx);
        }
        if self.trials.due() <= now {
            self.go_on_trial(cx);
        }
        self.list(cx);
    }

    pub fn log(&self, what: &str, path: Option<PathKey>, cx: &Context) {
        tracing::trace!(
            at_ms = cx.now.mono.0 / 1_000_000,
            from = %cx.out.local.isd_as,
            to = %cx.routes.all[self.choice.route].dst,
            rung = self.ladder.rung,
            path = path.map(|key| tracing::field::display(&*cx.paths[key].path)),
            lost = path.map(|key| cx.paths[key].record.lost as u8),
            passed = path.map(|key| cx.paths[key].record.passed as u8),
            window = self.rate.window.limit(),
            "{what}"
        );
    }

    /// Queues a piece that was sent in vain, if it is still needed.
    pub fn send_again(&mut self, piece: Piece, cx: &Context) -> bool {
        let is_needed = cx.messages.get(piece.message).is_some_and(|message| message.needs(&piece));
        if is_needed {
            self.backlog.push(Piece { losses: piece.losses.saturating_add(1), ..piece });
        }
        is_needed
    }

    /// Sends again, without waiting for their RTO, the messages that `is_lost` picks. Counts them.
    pub fn recall(&mut self, is_lost: impl Fn(&Sent) -> bool, cx: &Context) -> u64 {
        let pieces = self.flight.recall(is_lost).into_iter();
        pieces.map(|piece| u64::from(self.send_again(piece, cx))).sum()
    }

    /// Has the next flush serve it.
    pub fn list(&mut self, cx: &mut Context) {
        if !std::mem::replace(&mut self.is_listed, true) {
            cx.listed.push(self.key);
        }
    }

    /// Decides what the answers so far allow, and sends what waits.
    pub fn serve(&mut self, cx: &mut Context) {
        self.is_listed = false;
        if self.has_news {
            self.plan(cx);
        }
        self.pump(false, cx);
    }

    /// Ends any change: has the peer served if there is a reason, and sets its timer.
    #[inline]
    pub fn settle(&mut self, cx: &mut Context) {
        if self.has_news || !self.backlog.is_empty() {
            self.list(cx);
        }
        self.arm(cx);
    }

    #[inline]
    pub fn arm(&mut self, cx: &mut Context) {
        // A dead peer must not take up the host's window.
        let is_silent = self.is_silent(cx.now.mono);
        self.rate.charge(if is_silent { 0 } else { self.flight.bytes }, &mut cx.rate);
        let search = if self.ladder.rung > 0 { self.ladder.next_at } else { Mono::NEVER };
        let due = self.flight.due.min(search).min(self.trials.due()).min(self.resume_at);
        cx.timers.set(&mut self.timer, self.key, due);
    }
}
