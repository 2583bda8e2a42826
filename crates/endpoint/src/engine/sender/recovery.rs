//! Finds the packets that are overdue, and queues their pieces again.

use std::time::Duration;

use tessa_clock::Mono;

use super::Context;
use super::backlog::Piece;
use super::flight::{Cargo, Flight, Sent};
use super::peer::{Peer, TIMER_GRAIN};
use super::route::PathKey;
use super::rtt::LEAST_MARGIN;

impl Peer {
    /// Deals with the packets that are overdue.
    pub fn expire(&mut self, cx: &mut Context) {
        let (now, is_congested) = (cx.now.mono, self.is_overloaded(cx));
        let mut flight = std::mem::replace(&mut self.flight, Flight::new());
        let mut last = (PathKey::default(), [Duration::ZERO; 3]);
        let overdue = flight.expire(now, |sent| {
            let state = &cx.paths[sent.path];
            if last.0 != sent.path {
                let reported = cx
                    .waits
                    .allowance(self.routers_wait(sent.path, cx), self.socket_wait.at(now))
                    .max(self.lasting_strain(cx).min(2 * super::PROMISE));
                let guessed = self.guessed_wait(sent.path, cx);
                let guessed = if guessed.is_zero() {
                    guessed
                } else {
                    // The first allows for the most that batching may add.
                    let (unqueued, usual) =
                        (state.rtt.unqueued(&cx.rtt), state.rtt.smoothed(&cx.rtt));
                    unqueued.min(usual + LEAST_MARGIN) + guessed + LEAST_MARGIN
                };
                last = (sent.path, [state.rtt.rto(&cx.rtt, now), reported, guessed]);
            }
            let [rto, reported, guessed] = last.1;
            let due =
                if is_congested { sent.at + rto } else { state.rtt.due(sent.at, rto, &cx.rtt) };
            if self.steering.is_parked(sent, cx) {
                Mono::NEVER
            } else if state.acked > sent.at {
                // No queue explains a packet that a later one has overtaken, and no variance does.
                due.min(sent.at + state.rtt.smoothed(&cx.rtt) + LEAST_MARGIN)
            } else {
                due.max(sent.at + guessed) + reported
            }
        });
        self.flight = flight;
        self.flight.due = self.flight.due.max(now + TIMER_GRAIN);
        let mut resent = Vec::new();
        for sent in overdue {
            let is_news = self.on_timeout(&sent, cx);
            if sent.charge() > 0 {
                self.steering.overdue_on = sent.path;
            }
            if matches!(sent.cargo, Cargo::Lead(piece) if self.send_again(piece, cx)) && is_news {
                resent.push(sent);
            }
        }
        self.note_resends(&resent, cx);
    }

    /// Returns whether it is a reason to look for another path.
    fn on_timeout(&mut self, sent: &Sent, cx: &mut Context) -> bool {
        cx.paths[sent.path].awaited -= 1;
        // These have their own timers, and a session that the peer disowns says nothing of paths.
        if matches!(sent.cargo, Cargo::Hello | Cargo::Signpost) || cx.is_disowned(sent.session) {
            return false;
        }
        cx.out.stats.timeouts += 1;
        let is_excused = self.met_a_queue(sent, cx);
        if is_excused {
            self.steering.has_news |= cx.paths[sent.path].record.count_overflow();
            // A peer that is held back needs even a full line's room.
            if !self.is_overloaded(cx) {
                self.steering.trials.fail(sent.path, cx.now.mono);
            }
        }
        if is_excused && cx.paths[sent.path].acked > sent.at {
            // Its path is full and goes on delivering, so its limit decides how much goes elsewhere.
            return false;
        } else if !is_excused && self.held > 0 && !self.is_starved(cx) {
            // A peer with no messages fills no queue, and would begin a count of its rate that leaves the others out.
            self.count_lost(sent, cx);
        }
        self.note_loss(sent, is_excused, cx);
        true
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
        // A protected one has its copy under way, and a burst would only queue on that spare.
        let has_twin = |sent: &Sent| match sent.cargo {
            Cargo::Lead(piece) if piece.losses == 0 => cx
                .messages
                .get(piece.message)
                .is_some_and(|it| it.is_protected && it.paths.len() > 1),
            _ => false,
        };
        let pieces = self.flight.recall(|sent| is_lost(sent) && !has_twin(sent)).into_iter();
        pieces.map(|piece| u64::from(self.send_again(piece, cx))).sum()
    }
}
