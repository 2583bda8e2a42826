//! One remote host, as reached under one policy. Its sessions share a path, a search and a window.

use std::net::SocketAddr;
use std::time::Duration;

use tessa_clock::Mono;

use super::backlog::{Backlog, SMALL};
use super::baseline::LEAST_STEP_MS;
use super::flight::{Cargo, Flight, Sent};
use super::lease::Upkeep;
use super::rate::Rate;
use super::route::RouteKey;
use super::rtt::LEAST_MARGIN;
use super::session::Answered;
use super::steering::Steering;
use super::timers::TimerKey;
use super::waits::Longest;
use super::{Context, PROMISE, PeerKey, SessionKey};
use crate::engine::channel::Run;

/// Timeouts that fall within this time of each other are handled together.
pub(super) const TIMER_GRAIN: Duration = Duration::from_millis(2);

pub(super) struct Peer {
    pub key: PeerKey,
    pub host: SocketAddr,
    pub route: RouteKey,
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
    pub steering: Steering,
    pub rate: Rate,
    /// One of its paths has leapt. Others may cross the same line, and each learns of that in its turn.
    rerouting_until: Mono,
    /// When its last stall ended. Late answers to earlier packets say nothing of a path's round trip.
    resumed_at: Mono,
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
            route,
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
            steering: Steering::new(route, salt),
            rate: Rate::new(),
            rerouting_until: Mono(0),
            resumed_at: Mono(0),
            resume_at: Mono::NEVER,
            timer: None,
            is_listed: false,
        }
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
        cx.paths.get(sent.path)?;
        self.prober = session;
        // A handshake's round trip includes its cryptography, and neither a straggler's nor a paused host's is the path's.
        let is_overtaken = is_late && cx.paths[sent.path].answered > sent.at;
        if !matches!(sent.cargo, Cargo::Hello) && !is_overtaken && !was_paused {
            self.measure(&sent, is_late, held, cx);
        }
        if is_late && !matches!(sent.cargo, Cargo::Hello) {
            self.on_false_timeout(&sent, cx);
        }
        let state = &mut cx.paths[sent.path];
        state.awaited -= u32::from(!is_late);
        state.answered = state.answered.max(sent.at);
        self.note_answer(&sent, is_late, cx);
        cx.paths[sent.path].heard = cx.now.mono;
        Some(sent)
    }

    /// Takes a round trip, for the timers and the windows.
    #[inline]
    fn measure(&mut self, sent: &Sent, is_late: bool, held: Duration, cx: &mut Context) {
        let current = self.current().filter(|&it| it != sent.path).map(|it| &cx.paths[it].rtt);
        let elsewhere = current.map(|it| it.queued(it.smoothed(&cx.rtt)));
        let is_the_paths = is_late && self.is_exploring(sent);
        let (state, now) = (&mut cx.paths[sent.path], cx.now.mono);
        let rtt = now - sent.at;
        if is_late && sent.at >= self.resumed_at && state.rtt.shows_a_stall(rtt, now) {
            self.resumed_at = now;
        }
        let was_stalled = is_late && sent.at < self.resumed_at;
        // A queue of our making grows while answers keep coming, and only where our messages go.
        let is_sudden = 2 * (now - state.heard) > state.rtt.queued(rtt);
        let may_confirm = !cx.rtt.timeouts.patience(now).is_swamped();
        let is_jump = state.rtt.watch_steps(rtt, is_sudden, may_confirm, &cx.rtt, now) && is_late;
        if self.flight.bytes < SMALL && state.heard < now && !is_the_paths && !was_stalled {
            cx.rtt.observe(&state.rtt, rtt);
        }
        state.rtt.observe(rtt, is_late, &cx.rtt, now);
        let (leap, step) = (state.rtt.leap(), state.rtt.queued(rtt));
        let step = leap.unwrap_or(step.saturating_sub(elsewhere.unwrap_or_default()));
        if step.as_secs_f32() * 1e3 > LEAST_STEP_MS
            && !self.rate.is_congested(&cx.rate, now)
            && (leap.is_some()
                || is_sudden && now < self.rerouting_until
                || is_jump && !self.flight.misses_before(sent)
                || state.heard == Mono(0)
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
            let paths = cx.routes.all[self.route].candidates.len();
            self.rate.intake.on_answer(sent, (is_late, is_queued), paths, now);
        }
        // An overdue packet has left the window, but it tells most about the queue.
        if sent.charge() > 0 || is_late && matches!(sent.cargo, Cargo::Given(_)) {
            let (packet, host) = ((sent, rtt.saturating_sub(held)), (&mut cx.rate, &cx.rtt));
            self.rate.on_answer(packet, self.flight.bytes, &state.rtt, host, now);
        }
        if let Some([own, other]) =
            self.current().and_then(|current| cx.paths.get_disjoint_mut([current, sent.path]))
        {
            own.rtt.contrast(&mut other.rtt);
        }
        if was_stalled {
            for &key in self.known() {
                cx.paths[key].rtt.forget_stall(self.resumed_at, &cx.rtt);
            }
        }
    }

    /// Whether a packet tried a path that the peer does without. If it is late, that is the path's doing,
    /// and no reason for the host to be slower to notice failures.
    fn is_exploring(&self, sent: &Sent) -> bool {
        matches!(sent.cargo, Cargo::Probe)
            && self.current() != Some(sent.path)
            && !self.is_searching()
    }

    /// Counts a timeout that has proved false.
    fn on_false_timeout(&mut self, sent: &Sent, cx: &mut Context) {
        let is_the_paths = self.is_exploring(sent);
        let (state, now) = (&cx.paths[sent.path], cx.now.mono);
        cx.out.stats.false_alarms += 1;
        if state.heard < now && !is_the_paths {
            cx.rtt.timeouts.add(&state.rtt.parts, state.rtt.dst, now);
        }
    }

    /// Acts on whatever is due.
    pub fn on_timer(&mut self, cx: &mut Context) {
        let now = cx.now.mono;
        if self.flight.due <= now {
            self.expire(cx);
        }
        self.steer(cx);
        self.list(cx);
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
        self.take_news(cx);
        self.pump(false, cx);
    }

    /// Ends any change: has the peer served if there is a reason, and sets its timer.
    #[inline]
    pub fn settle(&mut self, cx: &mut Context) {
        if self.has_news() || !self.backlog.is_empty() {
            self.list(cx);
        }
        self.arm(cx);
    }

    #[inline]
    pub fn arm(&mut self, cx: &mut Context) {
        // A dead peer must not take up the host's window.
        let is_silent = self.is_silent(cx.now.mono);
        self.rate.charge(if is_silent { 0 } else { self.flight.bytes }, &mut cx.rate);
        let due = self.flight.due.min(self.steer_at()).min(self.resume_at);
        cx.timers.set(&mut self.timer, self.key, due);
    }
}
