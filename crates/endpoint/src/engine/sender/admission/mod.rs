//! How much to send: whether a message starts, and whether a piece leaves now, waits for its turn, or is refused.
//!
//! A new message first passes the host's admission [`queue`], by its [`credit`]. Its pieces then wait in their
//! peer's [`backlog`]:
//!
//! | A piece | Waits for |
//! | --- | --- |
//! | The rest of a payment, or a question | A path, and the peer's [`pace`] |
//! | A small message's resend, or one that leads | Those, and until the limits on its way are a few packets short at most |
//! | Any other | Those, room in flight, and a token of each limit of [`congestion`] on its way. A payment needs none of a guess from mild loss |
//!
//! So what is in doubt gets through, and what a limit holds for too long can still end as "not sent".
//! The other parts learn what holds a peer back from its [`Pressure`], which they can only read.

mod backlog;
mod congestion;
mod credit;
mod delays;
mod feedback;
mod lag;
mod pace;
mod pressure;
mod queue;
mod stall;
mod turns;
mod waste;

use std::time::Duration;

use tessa_clock::Mono;

use self::backlog::Backlog;
pub use self::backlog::{Piece, SMALL};
use self::congestion::{Congestion, Symptoms, seconds};
pub use self::congestion::{Place, QueueReport};
use self::credit::Credit;
use self::delays::Delays;
pub use self::feedback::{PendingLosses, Queueing};
use self::lag::Lag;
use self::pace::Pace;
pub use self::pressure::Pressure;
use self::queue::AdmissionQueue;
pub use self::queue::{Dequeued, Serving};
use self::stall::Stall;
pub use self::turns::{Turn, Turns};
use self::waste::Waste;
use super::paths::{PartId, PathKey, Paths};
use super::recovery::{Ack, HostRtt};
use super::sessions::{Message, MessageKey, Messages};
use super::tuning::{BULK, HOLD, PACKET, PROMISE, RETRY, ROUND, TIMER_GRAIN};
use crate::NotSent;

/// What holds back all of a host's peers.
#[derive(Default)]
pub struct HostAdmission {
    congestion: Congestion,
    delays: Delays,
    waste: Waste,
    queue: AdmissionQueue,
    credit: Credit,
    /// How far the host itself is behind.
    lag: Lag,
    stall: Stall,
    /// For how long the packets at hand have lain in its socket, and the longest since its lag was last observed.
    unread: Duration,
    longest_unread: Duration,
    /// Until when some peer refuses messages.
    refusing_until: Mono,
}

/// What waits for one peer, and what holds that back.
#[derive(Default)]
pub struct Admission {
    backlog: Backlog,
    pace: Pace,
    /// How far the peer is behind.
    lag: Lag,
    stall: Stall,
    symptoms: Symptoms,
    /// Until when its own acks tell of a queue, and until when other peers' acks do, where it misses one.
    slow_until: Mono,
    queued_until: Mono,
    /// When the pace lets the backlog go on.
    resume_at: Mono,
    /// Since when the peer has waited for its [`Turns`].
    waiting_since: Option<Mono>,
    /// A limit has refused one of its messages, and goes on refusing until then.
    refusing_until: Mono,
}

/// One pass over a peer's backlog.
pub struct Pass {
    /// Under a limit nothing new leaves without a turn, and then a few packets, which one receipt can ack.
    has_turn: bool,
    /// The bytes in flight at which the turn ends.
    turn_ends: Option<usize>,
    next_turn: Option<Mono>,
}

impl Pass {
    /// When the peer wants its next turn.
    pub fn next_turn(&self) -> Option<Mono> {
        self.next_turn
    }
}

impl HostAdmission {
    /// The host lets work gather for so much longer than usual.
    pub fn set_extra_wait(&mut self, extra: Duration) {
        self.congestion.batching = extra;
    }

    /// Starts loading what an ack over these `parts` will need.
    #[inline]
    pub fn prefetch(&self, parts: &[PartId], now: Mono) {
        self.delays.prefetch(parts, now);
    }

    /// The packets at hand have lain for so long in the host's own socket.
    #[inline]
    pub fn set_unread(&mut self, wait: Duration, now: Mono) {
        self.stall.observe(wait, now);
        (self.unread, self.longest_unread) = (wait, self.longest_unread.max(wait));
    }

    /// Samples the host's own lag, while it has so many messages `under_way`. Both receipts and rounds call for
    /// that, since on a long way all receipts may come during stalls.
    #[inline]
    pub fn observe_lag(&mut self, under_way: usize, now: Mono) {
        let latest = std::mem::take(&mut self.longest_unread).max(self.unread);
        self.lag.observe(latest, now);
        let is_holding = !self.queue.is_empty() || self.queue.is_crowded(now);
        let waits = [self.lag.lasting(now), latest, self.congestion.batching];
        self.credit.observe(waits, (under_way, is_holding), now);
    }

    /// Whether the host is behind, so that its payments need credit.
    #[inline]
    pub fn needs_credit(&self, now: Mono) -> bool {
        self.credit.binds(now)
    }

    /// Takes the credit for a message of `len` bytes that starts.
    pub fn spend_credit(&mut self, len: u32) {
        if len <= BULK {
            self.credit.on_start();
        }
    }

    /// Earns the credit for a `piece` of a message of `len` bytes, which `ack` is the first to report.
    pub fn earn_credit(&mut self, piece: &Piece, len: u32, ack: &Ack, now: Mono) {
        if len > BULK {
            self.credit.on_other_work(1);
        } else if piece.offset == 0 {
            self.credit.on_arrival(
                now - ack.sent.at,
                [self.unread, ack.held],
                self.queue.is_shedding(now),
            );
        }
    }

    /// Whether a router's report could change a limit.
    pub fn is_news(&self, place: Place, report: QueueReport, now: Mono) -> bool {
        self.congestion.is_news(place, report, now)
    }

    /// Takes a router's report that has been checked.
    pub fn on_queue_report(&mut self, place: Place, report: QueueReport, now: Mono) {
        self.congestion.hear(place, report, now);
    }

    /// Lets limits end.
    #[inline]
    pub fn age(&mut self, now: Mono) {
        self.congestion.age(now);
    }
}

impl Admission {
    pub fn new() -> Admission {
        Admission { resume_at: Mono::NEVER, ..Admission::default() }
    }

    #[inline]
    pub fn pressure<'a>(&'a self, host: &'a HostAdmission) -> Pressure<'a> {
        Pressure { own: self, host }
    }

    #[inline]
    pub fn has_backlog(&self) -> bool {
        !self.backlog.is_empty()
    }

    /// When the backlog may go on.
    #[inline]
    pub fn due(&self) -> Mono {
        self.resume_at
    }

    pub fn push(&mut self, piece: Piece) {
        self.backlog.push(piece);
    }

    /// A message has ended that may have pieces in the backlog. Returns how many were looked at.
    pub fn on_given_up(&mut self, messages: &Messages) -> usize {
        self.backlog.on_given_up(|piece| messages.contains_key(piece.message))
    }

    /// Whether anything may take `path` now, by the peer's pace, if other parts hold it until then. Whatever
    /// ends a wait serves the peer again.
    #[inline]
    pub fn is_ready(
        &mut self,
        path: PathKey,
        held_until: Mono,
        rtt: &HostRtt,
        paths: Paths,
    ) -> bool {
        self.pace.set_way(path, paths[path].timing.rtt().unqueued(rtt));
        let until = held_until.max(self.pace.ready_at());
        if until > paths.now {
            self.resume_at = until.max(paths.now + TIMER_GRAIN / 2);
        }
        until <= paths.now
    }

    /// Whether a small `piece` that nothing waits before may take `path` at once, beside the bytes `in_flight`.
    #[inline]
    pub fn may_send(
        &self,
        piece: &Piece,
        path: PathKey,
        in_flight: usize,
        host: &HostAdmission,
        paths: Paths,
    ) -> bool {
        let pressure = self.pressure(host);
        !piece.is_new()
            || self.pace.has_room(in_flight, false, pressure.strain(paths), paths.now)
                && pressure.hold(path, paths).lets_go(piece.is_bulk(), paths.now)
    }

    /// Begins a pass over the backlog, for a peer that may have no messages left.
    pub fn begin_pass(&mut self, has_turn: bool, has_messages: bool) -> Pass {
        self.resume_at = Mono::NEVER;
        if !has_messages && self.has_backlog() {
            // What is left of settled messages must not ask for a path.
            self.backlog = Backlog::default();
        }
        Pass { has_turn, turn_ends: None, next_turn: None }
    }

    /// Takes out the next piece that may take `path`, beside the bytes `in_flight`.
    pub fn next_piece(
        &mut self,
        pass: &mut Pass,
        path: PathKey,
        in_flight: usize,
        host: &HostAdmission,
        paths: Paths,
    ) -> Option<Piece> {
        let (now, pressure) = (paths.now, self.pressure(host));
        let (hold, strain) = (pressure.hold(path, paths), pressure.strain(paths));
        if let Some(at) = self.backlog.next_begun().map(|it| hold.out_of_turn(it)) {
            if at > now {
                self.resume_at = at.max(now + TIMER_GRAIN / 2);
                return None;
            }
            return self.backlog.pop_begun();
        }
        let [mut small, large] =
            [false, true].map(|it| self.pace.has_room(in_flight, it, strain, now));
        // A strained peer would get a packet a round trip, until the message is in doubt at its deadline.
        small |= self.backlog.oldest().is_some_and(|it| it.offset > 0);
        if pass.has_turn && hold.until <= now {
            pass.turn_ends.get_or_insert(in_flight + hold.turn());
        }
        let is_its_turn = pass.turn_ends.is_some_and(|it| in_flight < it);
        if small && (is_its_turn || !hold.is_limited()) {
            return self.backlog.pop(large);
        } else if small && hold.is_for_bulk && self.backlog.oldest().is_some_and(|it| !it.is_bulk())
        {
            return self.backlog.pop_oldest();
        } else if small && hold.until <= now {
            pass.next_turn = Some(now);
        } else if hold.is_limited() || !self.pressure(host).lasting_strain(paths).is_zero() {
            // A limit may rise or end before its next token. Room comes with acks, which serve the peer.
            let at = if small { hold.until } else { Mono::NEVER };
            let longest = if hold.is_limited() { ROUND / 2 } else { HOLD.0 };
            pass.next_turn = Some(at.clamp(now + TIMER_GRAIN / 2, now + longest));
        }
        None
    }

    /// So many `bytes` of the piece that was taken out last have left, and this is the `rest`.
    pub fn on_served(&mut self, piece: &Piece, bytes: usize, rest: Option<Piece>) {
        rest.into_iter().for_each(|it| self.backlog.put_back(it));
        self.backlog.served(piece, bytes);
    }

    /// A pass without a turn has ended. Returns when the peer wants its first turn, unless it waits already.
    pub fn join_turns(&mut self, pass: Pass, now: Mono) -> Option<Mono> {
        let at = pass.next_turn.filter(|_| self.waiting_since.is_none())?;
        self.waiting_since = Some(now);
        Some(at)
    }

    /// A pass with a turn has ended.
    pub fn end_turn(&mut self, pass: &Pass) {
        self.waiting_since.take_if(|_| pass.next_turn.is_none());
    }

    /// Whether a new small message would wait for too long. A batch that was taken before is not refused
    /// unless more keeps coming.
    #[inline]
    pub fn refuses_new(
        &mut self,
        messages: &Messages,
        host: &mut HostAdmission,
        now: Mono,
    ) -> bool {
        let Some(since) = self.waiting_since else { return false };
        let oldest = self.backlog.oldest().and_then(|it| messages.get(it.message));
        // Once the host refuses others for a queue that it is sure of, this is no mere batch either.
        let is_overload = now < host.refusing_until && host.congestion.has_reports();
        let longest = if is_overload || host.queue.is_crowded(now) { 2 * HOLD.0 } else { HOLD.1 };
        let is_refusing = self.is_refusing(now)
            || oldest.is_some_and(|it| now - since.max(it.submitted) > longest);
        let is_long = oldest.is_some_and(|it| now - it.submitted > HOLD.0 / 2)
            && self.backlog.small_bytes as f32
                > self.pace.delivered(now) * HOLD.0.as_secs_f32() + 2.0 * PACKET;
        if is_refusing && (is_long || !self.is_refusing(now)) {
            (self.refusing_until, host.refusing_until) = (now + PROMISE, now + PROMISE);
        }
        is_refusing && is_long
    }

    fn is_refusing(&self, now: Mono) -> bool {
        now < self.refusing_until
    }

    /// While new messages are refused, so are those that have waited for as long as a new one would. Takes out
    /// the next of them.
    pub fn pop_stale(
        &mut self,
        messages: &Messages,
        host: &HostAdmission,
        now: Mono,
    ) -> Option<MessageKey> {
        if now >= host.refusing_until {
            return None;
        }
        let longest = if self.is_refusing(now) { 2 * HOLD.0 } else { PROMISE };
        loop {
            let message = messages.get(self.backlog.oldest()?.message);
            if message.is_some_and(|it| it.has_left() || now - it.submitted < longest) {
                return None;
            }
            let piece = self.backlog.pop_oldest()?;
            if message.is_some() {
                return Some(piece.message);
            }
        }
    }

    /// Why a message whose first `piece` is about to take `path` is better not sent, if so. The peer was last
    /// sent some of a message when it was `carried`.
    #[inline]
    pub fn refusal(
        &self,
        (message, piece): (&Message, &Piece),
        (path, [rtt, rto]): (PathKey, [Duration; 2]),
        carried: Mono,
        host: &HostAdmission,
        paths: Paths,
    ) -> Option<NotSent> {
        let (now, pressure) = (paths.now, self.pressure(host));
        // It may have waited until a single loss would leave it in doubt.
        let least = (rto + RETRY).min((message.deadline - message.submitted) / 2);
        let has_waited = now - message.submitted > rtt / 2;
        if has_waited && now + least.max(rtt) > message.deadline {
            let for_paths = paths.route().found_at - message.submitted;
            return Some(if 2 * for_paths > now - message.submitted {
                NotSent::LookupTimedOut
            } else if !self.is_refusing(now) && carried < message.submitted {
                // No other message was ahead of it.
                NotSent::NoAnswer
            } else {
                NotSent::Busy
            });
        }
        let lag = pressure.lasting_strain(paths);
        let is_behind = !lag.is_zero() && now + rto + lag * 3 / 2 > message.deadline;
        let needed = || seconds(piece.len as f32 / pressure.hold(path, paths).rate);
        let is_too_large = || has_waited && piece.is_large && now + 2 * needed() > message.deadline;
        (is_behind || is_too_large()).then_some(NotSent::Busy)
    }
}
