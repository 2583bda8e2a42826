//! One remote host, as reached under one policy. Its sessions share a path, a search and a window.

use std::net::SocketAddr;
use std::time::Duration;

use tessa_clock::Mono;

use super::backlog::{Backlog, Piece};
use super::choice::Choice;
use super::flight::{Cargo, Flight, Sent};
use super::ladder::{Ladder, RETRY};
use super::losses::Miss;
use super::rate::Rate;
use super::route::{PathKey, RouteKey};
use super::timers::TimerKey;
use super::trial::{PROOF, Trial};
use super::window::SMALL_WINDOW;
use super::{Context, PeerKey, SessionKey};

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
    /// What its unsettled messages count for.
    pub held: usize,
    pub backlog: Backlog,
    pub flight: Flight,
    pub ladder: Ladder,
    pub choice: Choice,
    pub trial: Option<Trial>,
    pub review_at: Mono,
    pub rate: Rate,
    /// When the latest packet that was answered before its RTO had left.
    pub answered_in_time: Mono,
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
            held: 0,
            backlog: Backlog::default(),
            flight: Flight::new(),
            ladder: Ladder::new(),
            choice: Choice::new(route, salt),
            trial: None,
            review_at: Mono(0),
            rate: Rate::new(),
            answered_in_time: Mono(0),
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
        let (sent, is_late) = self.flight.answer(number, session)?;
        let (now, mtu) = (cx.now.mono, self.mtu(sent.path, cx)?);
        let (state, rtt) = (&mut cx.paths[sent.path], now - sent.at);
        let is_hello = matches!(sent.cargo, Cargo::Hello);
        let is_usual = self.choice.current == Some(sent.path) && self.ladder.search.is_none();
        self.prober = session;
        let is_overtaken = is_late && state.answered > sent.at;
        state.answered = state.answered.max(sent.at);
        let needed = self
            .ladder
            .search
            .map_or_else(|| if is_usual { 0 } else { self.choice.losses.size() }, |it| it.size);
        if is_hello || sent.size >= needed.min(mtu) {
            state.passed = state.passed.max(sent.at);
        }
        if is_late {
            // Those that come together count as one.
            if !is_hello && state.run.last_at < now {
                cx.rtt.on_false_timeout(now);
            }
            cx.out.stats.false_alarms += u64::from(!is_hello);
            self.choice.losses.withdraw(sent.path, sent.at, &mut cx.links, now);
        } else {
            state.awaited -= 1;
            self.answered_in_time = self.answered_in_time.max(sent.at);
        }
        // A handshake's round trip includes its cryptography, and a straggler's is not the path's.
        if !is_hello && !is_overtaken {
            if self.flight.bytes < SMALL_WINDOW && state.run.last_at < now {
                cx.rtt.observe(&state.rtt, rtt);
            }
            state.rtt.observe(rtt, is_late, &cx.rtt, now);
            // A path that slows down without a timeout is left too, if another is faster.
            if is_usual && 4 * state.rtt.surplus() > rtt {
                self.review_at = self.review_at.min(now + RETRY / 2);
            }
            if is_late
                && !cx.rtt.is_unsteady(now)
                && 2 * (now - state.run.last_at) > state.rtt.queued(rtt)
            {
                self.rate.resume(state.rtt.queued(rtt), self.flight.bytes, now);
            }
        }
        self.ladder.search.iter_mut().for_each(|search| search.is_heard = true);
        // An overdue packet has left the window, but it tells most about the queue.
        if sent.charge() > 0 || is_late && !is_overtaken && matches!(sent.cargo, Cargo::Copy(_)) {
            let (net, in_flight) = (rtt.saturating_sub(held), self.flight.bytes);

            let host = (&mut cx.rate, &cx.rtt);
            self.rate.on_answer((sent.size.into(), sent.at, net), in_flight, &state.rtt, host, now);
            cx.searches.earn_one_in(ANSWERS_PER_PROBE);
            cx.trials.earn_one_in(ANSWERS_PER_PROBE);
        }
        if !is_usual || matches!(sent.cargo, Cargo::Probe) {
            cx.links.crossed(&state.links, sent.at);
        }
        let run = &mut state.run;
        let was_unchecked = run.is_unchecked;
        run.pass(if sent.size >= mtu { u16::MAX } else { sent.size }, is_late, now);
        if is_usual && was_unchecked && !run.is_unchecked {
            self.review_at = now;
        }
        let is_proven = run.passes >= PROOF;
        if is_proven {
            cx.links.prove(&state.links, run.largest, now);
            (run.passes, run.largest) = (0, 0);
            self.log("a path is proven", Some(sent.path), cx);
        }
        self.ladder.has_news |= self.choice.losses.can_confirm(self.answered_in_time)
            || match self.trial.as_mut().filter(|trial| trial.path == sent.path) {
                Some(_) if is_proven => self.trial.take().is_some(),
                Some(trial) if !trial.is_answered => {
                    (trial.is_answered, trial.next_at) = (true, now);
                    true
                }
                Some(_) => false,
                None => !is_usual && self.ladder.is_open_to(sent.at),
            };
        Some(sent)
    }

    /// Acts on whatever is due.
    pub fn on_timer(&mut self, cx: &mut Context) {
        let now = cx.now.mono;
        if self.flight.due <= now {
            self.expire(cx);
        }
        if let Some(search) = self.ladder.search.as_mut().filter(|it| it.decide_at <= now) {
            (search.decide_at, self.ladder.has_news) = (Mono::NEVER, true);
        }
        if self.ladder.search.is_some_and(|search| search.next_at <= now) {
            self.reconsider(cx);
            if self.ladder.rung() == 1 || self.ladder.rung() == 2 && cx.is_stormy() {
                self.rate.count(true, &mut cx.rate, now);
            }
            self.climb(cx);
        }
        if self.trial.is_some_and(|trial| trial.next_at <= now) {
            self.go_on_trial(cx);
        }
        self.list(cx);
    }

    fn expire(&mut self, cx: &mut Context) {
        let (now, current) = (cx.now.mono, self.choice.current);
        let mut last = (PathKey::default(), Duration::ZERO);
        let overdue = self.flight.expire(now, |sent| {
            if last.0 != sent.path {
                last = (sent.path, cx.paths[sent.path].rtt.rto(&cx.rtt, now));
            }
            let is_held = current == Some(sent.path) && self.ladder.holds(sent);
            if is_held {
                Mono::NEVER
            } else if cx.is_stormy() {
                sent.at + last.1 + RETRY
            } else {
                cx.paths[sent.path].rtt.due(sent.at, last.1, &cx.rtt)
            }
        });
        self.flight.due = self.flight.due.max(now + TIMER_GRAIN);
        let (mut missed, mut is_repeat) = (None::<Sent>, false);
        for sent in overdue {
            cx.paths[sent.path].awaited -= 1;
            if let Cargo::Lead(piece) = sent.cargo {
                cx.rate.on_lost(sent.charge(), sent.at, now);
                if piece.losses > 0 {
                    self.rate.count(true, &mut cx.rate, now);
                }
                self.send_again(piece, cx);
            }
            self.fail_trial(sent.path, cx);
            // Hellos have their own timer, and a session that the peer disowns says nothing of paths.
            let session = cx.sessions.get(sent.session).filter(|it| !it.is_disowned);
            if matches!(sent.cargo, Cargo::Hello) || session.is_none() {
                continue;
            }
            cx.out.stats.timeouts += 1;
            self.log("a packet is overdue", Some(sent.path), cx);
            let is_current = current == Some(sent.path);
            // A path that has been left, or that delivers nothing, has failed and is not congested.
            if is_current && cx.paths[sent.path].answered > sent.at && sent.charge() > 0 {
                self.rate.on_lost(sent.charge(), sent.at);
            }
            let explored = !is_current && matches!(sent.cargo, Cargo::Probe);
            self.choice.miss(
                sent.path,
                Miss {
                    sent: sent.at,
                    size: sent.size,
                    is_message: !matches!(sent.cargo, Cargo::Probe),
                    is_cut: cx.paths[sent.path].answered < sent.at,
                },
                explored && self.ladder.search.is_none(),
                cx,
            );
            self.choice.spares.retain(|&mut spare| spare != sent.path);
            self.ladder.has_news |= self.ladder.search.is_some();
            if is_current {
                let first = missed.get_or_insert(sent);
                first.size = first.size.max(sent.size);
                is_repeat |= matches!(sent.cargo, Cargo::Lead(piece) if piece.losses > 0);
            }
        }
        if let Some(sent) = missed {
            self.on_miss(&sent, is_repeat, cx);
        }
    }

    pub fn log(&self, what: &str, path: Option<PathKey>, cx: &Context) {
        tracing::trace!(
            at_ms = cx.now.mono.0 / 1_000_000,
            from = %cx.out.local.isd_as,
            to = %cx.routes.all[self.choice.route].dst,
            rung = self.ladder.rung(),
            path = path.map(|key| tracing::field::display(&*cx.paths[key].path)),
            "{what}"
        );
    }

    /// Queues a piece that was sent in vain.
    pub fn send_again(&mut self, piece: Piece, cx: &Context) {
        if cx.messages.get(piece.message).is_some_and(|message| message.needs(&piece)) {
            self.backlog.push(Piece { losses: piece.losses.saturating_add(1), ..piece });
        }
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
        if std::mem::take(&mut self.ladder.has_news) {
            self.reconsider(cx);
            if self.flight.due <= cx.now.mono {
                self.expire(cx);
            }
        }
        self.pump(false, cx);
    }

    /// Ends any change: has the peer served if there is a reason, and sets its timer.
    #[inline]
    pub fn settle(&mut self, cx: &mut Context) {
        if self.ladder.has_news || !self.backlog.is_empty() {
            self.list(cx);
        }
        self.arm(cx);
    }

    #[inline]
    pub fn arm(&mut self, cx: &mut Context) {
        // A dead peer must not take up the host's window.
        let is_silent = self.ladder.is_silent(cx.now.mono);
        self.rate.charge(if is_silent { 0 } else { self.flight.bytes }, &mut cx.rate);
        let search =
            self.ladder.search.map_or(Mono::NEVER, |search| search.next_at.min(search.decide_at));
        let trial = self.trial.map_or(Mono::NEVER, |trial| trial.next_at);
        let due = self.flight.due.min(search).min(trial).min(self.resume_at);
        cx.timers.set(&mut self.timer, self.key, due);
    }
}
