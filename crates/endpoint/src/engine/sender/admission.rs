//! Whether a piece leaves now, waits for its turn, or is refused.
//!
//! | A piece | Waits for |
//! | --- | --- |
//! | The rest of a payment, or a question | A path, and the peer's pace |
//! | A small message's resend, or one that leads | Those, and a debt of a few packets at most |
//! | Any other | Those, room in flight, and a token of each limit on its way. A payment needs none of a guess from mild loss |
//!
//! So what is in doubt gets through, and what a limit holds for too long can still end as "not sent".

use std::collections::VecDeque;

use tessa_clock::Mono;

use super::backlog::{Backlog, Piece};
use super::fate::End;
use super::peer::{Peer, TIMER_GRAIN};
use super::route::PathKey;
use super::tuning::{HOLD, PACKET, ROUND};
use super::{Context, PROMISE, PeerKey, Sender};
use crate::{NotSent, Unknown};

/// The peers that limits hold back, in turn, each with the time to try it again.
pub(super) struct Turns {
    waiting: VecDeque<(PeerKey, Mono)>,
    pub due: Mono,
    /// Until when some peer refuses messages.
    refusing_until: Mono,
}

impl Turns {
    pub fn new() -> Turns {
        Turns { waiting: VecDeque::new(), due: Mono::NEVER, refusing_until: Mono(0) }
    }
}

/// One peer's part in that.
#[derive(Default)]
pub(super) struct Admission {
    /// Since when it has been among the [`Turns`].
    waiting_since: Option<Mono>,
    /// A large message waits for room in flight.
    pub is_capped: bool,
    /// A limit has refused one of its messages, and goes on refusing until then.
    refusing_until: Mono,
}

impl Sender {
    /// Shares out the tokens that have come. A peer that gets none keeps its place.
    #[inline]
    pub(super) fn take_turns(&mut self) {
        let (now, cx) = (self.cx.now.mono, &mut self.cx);
        while cx.turns.due <= now {
            let (mut waiting, mut served) = (std::mem::take(&mut cx.turns.waiting), Vec::new());
            waiting.retain_mut(|(key, at)| {
                if *at > now {
                    return true;
                }
                let Some(peer) = self.peers.get_mut(*key) else { return false };
                let before = peer.flight.next_number();
                let next = peer.send_backlog(true, cx);
                peer.admission.waiting_since.take_if(|_| next.is_none());
                let has_sent = peer.flight.next_number() > before;
                served.extend(next.filter(|_| has_sent).map(|next| (*key, next)));
                next.inspect(|&next| *at = next).is_some() && !has_sent
            });
            waiting.extend(served);
            let due = waiting.iter().map(|it| it.1).min().unwrap_or(Mono::NEVER);
            (cx.turns.waiting, cx.turns.due) = (waiting, due);
        }
    }
}

impl Peer {
    /// Whether a new small message would wait for too long. A batch that was taken before is not refused
    /// unless more keeps coming.
    pub fn is_backed_up(&mut self, cx: &mut Context) -> bool {
        let Some(since) = self.admission.waiting_since else { return false };
        let now = cx.now.mono;
        let oldest = self.backlog.oldest().and_then(|it| cx.messages.get(it.message));
        // Once the host refuses others for a queue that it is sure of, this is no mere batch either.
        let is_overload = now < cx.turns.refusing_until && cx.congestion.has_reports();
        let longest = if is_overload || cx.lobby.is_crowded(now) { 2 * HOLD.0 } else { HOLD.1 };
        let is_refusing = self.is_refusing(now)
            || oldest.is_some_and(|it| now - since.max(it.submitted) > longest);
        let is_long = oldest.is_some_and(|it| now - it.submitted > HOLD.0 / 2)
            && self.backlog.small_bytes as f32
                > self.pace.delivered(now) * HOLD.0.as_secs_f32() + 2.0 * PACKET;
        if is_refusing && (is_long || !self.is_refusing(now)) {
            self.admission.refusing_until = now + PROMISE;
            cx.turns.refusing_until = now + PROMISE;
        }
        is_refusing && is_long
    }

    pub fn is_refusing(&self, now: Mono) -> bool {
        now < self.admission.refusing_until
    }

    /// Sends a new piece at once if nothing is in its way, and queues it otherwise.
    #[inline]
    pub fn offer(&mut self, piece: Piece, cx: &mut Context) {
        let (now, mut rest) = (cx.now.mono, Some(piece));
        while let Some(piece) = rest.filter(|it| !it.is_large && self.backlog.is_empty())
            && let Some(path) = self.clearance(cx)
            && (!piece.is_new()
                || self.pace.has_room(self.flight.bytes, false, self.strain(cx), now)
                    && self.hold(path, cx).lets_go(piece.is_bulk(), now))
        {
            rest = self.send_piece(piece, path, cx);
        }
        if let Some(piece) = rest {
            self.backlog.push(piece);
        }
        self.settle(cx);
    }

    /// Sends what may leave out of turn.
    pub fn pump(&mut self, cx: &mut Context) {
        if let Some(at) = self.send_backlog(false, cx)
            && self.admission.waiting_since.is_none()
        {
            self.admission.waiting_since = Some(cx.now.mono);
            cx.turns.waiting.push_back((self.key, at));
            cx.turns.due = cx.turns.due.min(at);
        }
    }

    /// Sends what may leave. Under a limit that is nothing unless it `has_turn`, and then a few packets, which
    /// one receipt can ack. Returns when it wants its next turn.
    fn send_backlog(&mut self, has_turn: bool, cx: &mut Context) -> Option<Mono> {
        let (now, mut next_turn) = (cx.now.mono, None);
        (self.resume_at, self.admission.is_capped) = (Mono::NEVER, false);
        if self.held == 0 && !self.backlog.is_empty() {
            // What is left of settled messages must not ask for a path.
            self.backlog = Backlog::default();
        }
        self.refuse_stale(cx);
        let mut turn_ends = None;
        while !self.backlog.is_empty()
            && let Some(path) = self.clearance(cx)
        {
            let (hold, strain) = (self.hold(path, cx), self.strain(cx));
            if let Some(at) = self.backlog.next_begun().map(|it| hold.out_of_turn(it))
                && at > now
            {
                self.resume_at = at.max(now + TIMER_GRAIN / 2);
                break;
            }
            let mut piece = self.backlog.pop_begun();
            if piece.is_none() {
                let [mut small, large] =
                    [false, true].map(|it| self.pace.has_room(self.flight.bytes, it, strain, now));
                // A strained peer would get a packet a round trip, until the message is in doubt at its deadline.
                small |= self.backlog.oldest().is_some_and(|it| it.offset > 0);
                if has_turn && hold.until <= now {
                    turn_ends.get_or_insert(self.flight.bytes + hold.turn());
                }
                let is_its_turn = turn_ends.is_some_and(|it| self.flight.bytes < it);
                if small && (is_its_turn || !hold.is_limited()) {
                    piece = self.backlog.pop(large);
                } else if small
                    && hold.is_for_bulk
                    && self.backlog.oldest().is_some_and(|it| !it.is_bulk())
                {
                    piece = self.backlog.pop_oldest();
                } else if small && hold.until <= now {
                    next_turn = Some(now);
                } else if hold.is_limited() || !self.lasting_strain(cx).is_zero() {
                    // A limit may rise or end before its next token. Room comes with acks, which serve the peer.
                    let at = if small { hold.until } else { Mono::NEVER };
                    let longest = if hold.is_limited() { ROUND / 2 } else { HOLD.0 };
                    next_turn = Some(at.clamp(now + TIMER_GRAIN / 2, now + longest));
                }
                self.admission.is_capped = !large;
            }
            let Some(piece) = piece else { break };
            let before = self.flight.bytes;
            if let Some(rest) = self.send_piece(piece, path, cx) {
                self.backlog.put_back(rest);
            }
            self.backlog.served(&piece, self.flight.bytes.saturating_sub(before));
        }
        self.arm(cx);
        next_turn
    }

    /// While new messages are refused, so are those that have waited for as long as they would.
    fn refuse_stale(&mut self, cx: &mut Context) {
        let now = cx.now.mono;
        let longest = if self.is_refusing(now) { 2 * HOLD.0 } else { PROMISE };
        while now < cx.turns.refusing_until
            && let Some(&Piece { message: key, .. }) = self.backlog.oldest()
        {
            match cx.messages.get(key) {
                Some(it) if it.has_left() || now - it.submitted < longest => return,
                Some(_) => {
                    self.held -= cx.settle(key, End::GivenUp(NotSent::Busy, Unknown::TimedOut))
                }
                None => {}
            }
            self.backlog.pop_oldest();
        }
    }

    /// The path, if anything may take it now. Whatever ends a wait serves the peer again.
    #[inline]
    fn clearance(&mut self, cx: &mut Context) -> Option<PathKey> {
        let now = cx.now.mono;
        let Some(path) = self.path(cx) else {
            self.ask_for_more(cx);
            return None;
        };
        self.pace.set_way(path, cx.paths[path].rtt.unqueued(&cx.rtt));
        let until = self.held_until(cx).max(self.pace.ready_at());
        if until > now {
            self.resume_at = until.max(now + TIMER_GRAIN / 2);
        }
        (until <= now).then_some(path)
    }
}
