//! Finds the packets that are overdue, and queues their pieces again.

use std::time::Duration;

use tessa_clock::Mono;

use super::Context;
use super::backlog::Piece;
use super::flight::{Cargo, Sent};
use super::peer::{Peer, TIMER_GRAIN};
use super::route::PathKey;

impl Peer {
    /// Deals with the packets that are overdue.
    pub fn expire(&mut self, cx: &mut Context) {
        let (now, current) = (cx.now.mono, self.current());
        let is_congested = self.rate.is_congested(&cx.rate, now);
        let (in_flight, mut dropped) = (self.flight.bytes, None);
        let mut last = (PathKey::default(), Duration::ZERO, Duration::ZERO);
        let overdue = self.flight.expire(now, |sent| {
            if last.0 != sent.path {
                let state = &cx.paths[sent.path];
                let routers = state.place.map(|it| cx.routes.all[self.route].routers(it));
                let on_the_way = cx.waits.on(routers.unwrap_or_default(), now) + state.wait.at(now);
                let allowed = cx.waits.allowance(on_the_way, self.socket_wait.at(now));
                last = (sent.path, state.rtt.rto(&cx.rtt, now), allowed);
            }
            // No queue explains a packet that a later one has overtaken.
            let allowed =
                if cx.paths[sent.path].answered > sent.at { Duration::ZERO } else { last.2 };
            match self.steering.is_parked(sent, cx) {
                true => Mono::NEVER,
                false if is_congested => sent.at + last.1 + allowed,
                false => cx.paths[sent.path].rtt.due(sent.at, last.1, &cx.rtt) + allowed,
            }
        });
        self.flight.due = self.flight.due.max(now + TIMER_GRAIN);
        let mut resent = Vec::new();
        for sent in overdue {
            self.on_timeout(&sent, cx);
            let Cargo::Lead(piece) = sent.cargo else { continue };
            // A path that has been left, or that delivers nothing, has failed and is not congested.
            if current == Some(sent.path)
                && cx.paths[sent.path].answered > sent.at
                && !cx.is_disowned(sent.session)
            {
                let used = in_flight.max(sent.in_flight[0] as usize);
                self.rate.on_lost(&sent, used, &mut cx.rate, now);
                dropped = Some((used, sent.at));
            }
            if self.send_again(piece, cx) && !cx.is_disowned(sent.session) {
                resent.push(sent);
                if piece.losses > 0 {
                    self.rate.on_lost_again(&sent, &mut cx.rate, now);
                }
            }
        }
        if let Some((used, sent)) = dropped {
            self.rate.window.overflow(used, sent, self.is_queued(cx), now);
        }
        self.note_resends(&resent, cx);
    }

    fn on_timeout(&mut self, sent: &Sent, cx: &mut Context) {
        cx.paths[sent.path].awaited -= 1;
        // Hellos have their own timer, and a session that the peer disowns says nothing of paths.
        if matches!(sent.cargo, Cargo::Hello) || cx.is_disowned(sent.session) {
            return;
        }
        cx.out.stats.timeouts += 1;
        if sent.charge() > 0 || self.current() == Some(sent.path) {
            self.rate.intake.on_lost(sent, cx.now.mono);
        }
        self.note_loss(sent, self.is_held_back(cx), cx);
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

    /// Sends again what is in flight on paths that have `failed`.
    pub fn rescue(&mut self, failed: &[PathKey], cx: &mut Context) {
        cx.out.stats.rescued += self.recall(|sent| failed.contains(&sent.path), cx);
    }
}
