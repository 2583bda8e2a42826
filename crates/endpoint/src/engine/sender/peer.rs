//! One remote host, as reached under one policy. Its sessions share a path, a search and a pace.

use std::net::SocketAddr;
use std::time::Duration;

use tessa_clock::{Budget, Mono};

use super::admission::Admission;
use super::backlog::{Backlog, SMALL};
use super::congestion::{Lag, Pace, Trouble};
use super::flight::{Cargo, Flight, Sent};
use super::lease::Upkeep;
use super::route::RouteKey;
use super::session::Acked;
use super::steering::Steering;
use super::timers::TimerKey;
use super::tuning::HELLOS;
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
    /// The session that was acked last, which is the one to send probes.
    pub prober: SessionKey,
    /// The run of its process that has acked or welcomed a session last.
    pub run: Option<Run>,
    /// The last ack in any of its sessions. `at` is forgotten when a goodbye or a farewell could let
    /// it stop at once.
    pub acked: Acked,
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
    pub pace: Pace,
    pub lag: Lag,
    pub admission: Admission,
    pub trouble: Trouble,
    pub hellos: Budget,
    /// When it last said that it takes no more sessions.
    pub turned_away_at: Mono,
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
            acked: Acked::default(),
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
            steering: Steering::new(salt),
            pace: Pace::new(),
            lag: Lag::default(),
            admission: Admission::default(),
            trouble: Trouble::default(),
            hellos: HELLOS,
            turned_away_at: Mono(0),
            resume_at: Mono::NEVER,
            timer: None,
            is_listed: false,
        }
    }

    /// Learns what there is to learn from the ack to packet `number`, which the receiver has `held` or left unread for so long.
    pub fn on_ack(
        &mut self,
        (session, number): (SessionKey, u64),
        held: Duration,
        cx: &mut Context,
    ) -> Option<Sent> {
        let was_paused = cx.now.mono - self.flight.due > 2 * PROMISE;
        let (sent, is_late) = self.flight.ack(number, session)?;
        cx.paths.get(sent.path)?;
        self.prober = session;
        // A handshake's round trip includes its cryptography, and neither a straggler's nor a paused host's is the path's.
        let is_overtaken = is_late && cx.paths[sent.path].acked > sent.at;
        if !matches!(sent.cargo, Cargo::Hello) && !is_overtaken && !was_paused {
            self.measure(&sent, is_late, held, cx);
        }
        cx.out.stats.false_alarms += u64::from(is_late && !matches!(sent.cargo, Cargo::Hello));
        let state = &mut cx.paths[sent.path];
        state.awaited -= u32::from(!is_late);
        state.acked = state.acked.max(sent.at);
        self.note_ack(&sent, is_late, cx);
        cx.paths[sent.path].heard = cx.now.mono;
        Some(sent)
    }

    /// Takes a round trip, for the timers and the limits.
    #[inline]
    fn measure(&mut self, sent: &Sent, is_late: bool, held: Duration, cx: &mut Context) {
        let is_queued = self.trouble.is_on() && self.hold(sent.path, cx).is_limited();
        let (state, now) = (&mut cx.paths[sent.path], cx.now.mono);
        // A late ack replaces the estimate, which a receiver's stall must not do.
        let rtt = (now - sent.at).saturating_sub(if is_late { held } else { Duration::ZERO });
        // A path that is only being tried is no reason for the host to be slower to notice failures.
        let is_tried =
            is_late && matches!(sent.cargo, Cargo::Probe) && self.current() != Some(sent.path);
        if self.flight.bytes < SMALL && state.heard < now && !is_tried {
            cx.rtt.observe(&state.rtt, rtt, is_queued);
        }
        state.rtt.observe(rtt, is_late, &cx.rtt, now);
        // Nor does what straggles in on a path that has been left tell of a queue. It may be a replay.
        if !(is_late
            && self.current() != Some(sent.path)
            && (is_tried || rtt > super::tuning::GRACE && state.awaited == 0))
        {
            self.count_ack(sent, is_late, held, cx);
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

    /// Decides what the acks so far allow, and sends what waits.
    pub fn serve(&mut self, cx: &mut Context) {
        self.is_listed = false;
        self.take_news(cx);
        self.pump(cx);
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
        cx.out.stats.scanned += std::mem::take(&mut self.flight.scanned);
        let due = self.flight.due.min(self.steer_at()).min(self.resume_at);
        cx.timers.set(&mut self.timer, self.key, due);
    }
}
