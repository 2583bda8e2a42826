//! Packets in flight: what their receipts, and the lack of them, mean.

use std::time::Duration;

use tessa_clock::Mono;

use super::Shared;
use super::blame::forgive;
use super::session::{ASK_EVERY, Message, Session};
use super::timers::TimerKey;
use super::transmit::{Cargo, Piece};
use crate::packet::{Receipt, Verdict};
use crate::paths::{LaneKey, PartId};
use crate::{NotSent, Outcome, Refusal, Unknown};

/// How long a lost packet is remembered, so that a very slow path can still be measured.
const REMEMBER: Duration = Duration::from_secs(3);
/// A peer that has answered none of so many resends of a piece is taken to be this far behind, and
/// after this long to be gone.
const SILENT_ROUNDS: u8 = 2;
const SILENT_LAG: Duration = Duration::from_millis(200);
const GONE_AFTER: Duration = Duration::from_millis(900);
/// How much slower than the lost one a resend's lane may have been.
const LAG_MARGIN: Duration = Duration::from_millis(100);
/// How long a session waits when the peer has no room.
const NO_ROOM_PAUSE: Duration = Duration::from_millis(50);
/// A window does not grow while packets queue for longer than this.
const SHORT_QUEUE: Duration = Duration::from_millis(50);
/// After a queue this long, other lanes are tried.
const LONG_QUEUE: Duration = Duration::from_millis(250);
/// A timer is not put off by less than this.
const LEAST_REPRIEVE: Duration = Duration::from_millis(10);
/// So many packets back, an answer looks for one that it has overtaken.
const LOOK_BACK: u32 = 32;

#[derive(Clone, Copy)]
pub(super) struct Sent {
    pub piece: Piece,
    pub lane: LaneKey,
    pub size: u16,
    pub at: Mono,
    pub due: Mono,
    pub fate: Fate,
    pub timer: TimerKey,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Fate {
    /// If it is lost, its piece is sent again.
    Leading,
    /// Another packet answers for its piece. It still tells of its lane.
    Spare,
    /// Timed out, and its piece has gone again. Most such packets are only slow, so the blame
    /// waits until this time.
    Overdue(Mono),
    /// Lost, while the peer has answered nothing later either.
    Unexplained,
    /// Lost for good, and whether that was held against its lane.
    Lost { is_blamed: bool },
}

impl Sent {
    fn is_awaited(&self) -> bool {
        matches!(self.fate, Fate::Leading | Fate::Spare)
    }

    /// When its timer is next to fire.
    fn next_look(&self) -> Mono {
        match self.fate {
            Fate::Overdue(until) => until,
            Fate::Unexplained | Fate::Lost { .. } => self.due + REMEMBER,
            _ => self.due,
        }
    }
}

impl Session {
    /// Takes an authenticated receipt. Returns the messages that it sends back.
    pub fn on_receipt(&mut self, receipt: &Receipt, cx: &mut Shared) -> Vec<Message> {
        self.heard = cx.now.mono;
        (self.unanswered, self.is_silent) = (0, false);
        let (mut completed, mut returned) = (None, Vec::new());
        for note in receipt.notes() {
            let numbers = match note.verdict {
                Verdict::Closed => {
                    note.first.max(self.messages.floor())..self.messages.next_number()
                }
                _ => note.numbers(),
            };
            for number in numbers {
                match note.verdict {
                    Verdict::Acknowledged => self.acknowledge(number, cx),
                    Verdict::Returned | Verdict::Closed => {
                        returned.extend(self.take_one_back(number, cx))
                    }
                    Verdict::Declined => {
                        let why = NotSent::Declined(Refusal::ByApplication);
                        self.settle(number, Outcome::NotSent(why), cx);
                    }
                    Verdict::Dropped => self.settle(number, Outcome::Unknown(Unknown::Dropped), cx),
                    verdict => match self.answered(number, cx) {
                        Some(sent) if verdict == Verdict::NoRoom => self.turned_away(&sent, cx),
                        Some(sent) => completed = self.arrived(sent.piece.cargo, cx).or(completed),
                        None => {}
                    },
                }
            }
        }
        for number in self.messages.floor()..receipt.below.min(self.messages.next_number()) {
            self.acknowledge(number, cx);
        }
        if completed.is_some() && self.messages.iter_mut().take(64).any(|(_, it)| it.has_arrived())
        {
            self.wake_by(cx.now.mono + ASK_EVERY, cx);
        }
        if self.has_unexplained {
            self.reopen_losses(cx);
        }
        self.pump(cx);
        returned
    }

    fn acknowledge(&mut self, number: u32, cx: &mut Shared) {
        if self.messages.get(number).is_some_and(|message| message.sent == message.len()) {
            self.settle(number, Outcome::Acknowledged, cx);
        }
    }

    /// Learns what there is to learn from an answer to packet `number`.
    pub fn answered(&mut self, number: u32, cx: &mut Shared) -> Option<Sent> {
        let now = cx.now.mono;
        let mut sent = self.sent.remove(number)?;
        cx.timers.cancel(sent.timer);
        self.reached = self.reached.max(sent.at);
        cx.out.stats.false_alarms += u64::from(!sent.is_awaited());
        forgive(&sent, cx);
        let is_on_trial = cx.paths.lanes.get(sent.lane).is_some_and(|it| cx.paths.is_on_trial(it));
        let in_order = !is_on_trial || !self.awaits_before(number, sent.lane);
        if let Some(timing) = cx.paths.credit(sent.lane, sent.size, sent.at, in_order, now)
            && !matches!(sent.piece.cargo, Cargo::Hello)
        {
            if self.search.take_if(|_| timing.queued < LONG_QUEUE).is_some() {
                self.set_lag(Duration::ZERO, now);
                cx.found.push(self.route);
            }
            let is_first = self.needs(sent.piece.cargo);
            if is_first {
                // A queue on a lane that the session has left holds up nothing more.
                if self.favourite.is_some_and(|it| it.key == sent.lane) {
                    cx.paths.note_queue(sent.lane, timing.queued, now);
                }
                self.judge_lag(&sent, timing.queued, cx);
                cx.patience.observe(&timing, now);
                if timing.queued > LONG_QUEUE {
                    self.scout(sent.piece.tried, cx);
                }
            } else if matches!(sent.piece.cargo, Cargo::Probe(_)) && cx.patience.is_sluggish() {
                self.favourite = None;
            }
            // Each answer on a struck lane calls for two more probes, until it loses one or has proved good.
            if let Cargo::Probe(size) = sent.piece.cargo
                && in_order
                && timing.queued < LONG_QUEUE
                && cx.paths.is_redeeming(sent.lane, sent.at)
            {
                (0..2).for_each(|_| self.probe(sent.lane, size, cx));
            }
            if matches!(sent.piece.cargo, Cargo::Part { .. }) {
                let size = if is_first { sent.size } else { 0 };
                cx.throttle.answered(size, now - sent.at, &timing, now);
            }
            if sent.fate == Fate::Leading && timing.queued < SHORT_QUEUE {
                self.window.grow(sent.size.into());
            }
        }
        let fate = sent.fate;
        self.release(&mut sent.fate, sent.size, cx);
        Some(Sent { fate, ..sent })
    }

    /// Whether a packet that took `lane` shortly before packet `number` is still awaited.
    fn awaits_before(&self, number: u32, lane: LaneKey) -> bool {
        let mut before =
            (number.saturating_sub(LOOK_BACK)..number).filter_map(|it| self.sent.get(it));
        before.any(|it| it.lane == lane && it.is_awaited())
    }

    /// `sent` is the first copy of its piece to be answered. If a resend on other links had time to
    /// beat it and did not, the delay is at the peer or everywhere, and resending only adds to it.
    fn judge_lag(&mut self, sent: &Sent, queued: Duration, cx: &Shared) {
        let now = cx.now.mono;
        let unqueued = (now - sent.at).saturating_sub(queued);
        let margin = if self.lag(now).is_zero() { unqueued + LAG_MARGIN } else { Duration::ZERO };
        let is_behind = queued > cx.patience.get() + margin || cx.patience.is_congested();
        self.set_lag(if is_behind { queued } else { Duration::ZERO }, now);
    }

    /// Frees the room that a leading packet takes in the windows.
    fn release(&mut self, fate: &mut Fate, size: u16, cx: &mut Shared) {
        if *fate == Fate::Leading {
            *fate = Fate::Spare;
            self.window.in_flight -= usize::from(size);
            cx.throttle.in_flight -= usize::from(size);
        }
    }

    /// Notes that `cargo` has arrived. Returns its message, if that is now whole.
    fn arrived(&mut self, cargo: Cargo, cx: &Shared) -> Option<u32> {
        let Cargo::Part { message: number, offset, len } = cargo else { return None };
        let message = self.messages.get_mut(number)?;
        message.arrived.insert(offset..offset + len);
        (!message.has_arrived() && message.arrived.covers(0..message.len())).then(|| {
            message.ask_at = cx.now.mono + ASK_EVERY;
            number
        })
    }

    fn turned_away(&mut self, sent: &Sent, cx: &Shared) {
        self.hold_until = cx.now.mono + NO_ROOM_PAUSE;
        let cargo = match sent.piece.cargo {
            cargo if sent.fate == Fate::Leading => cargo,
            _ => return,
        };
        self.again.push_back(Piece::new(cargo));
    }

    /// The timer of packet `number` has fired. The caller pumps afterwards.
    pub fn on_timer(&mut self, number: u32, cx: &mut Shared) {
        let Some(mut sent) = self.sent.get(number).copied() else { return };
        let is_hello = matches!(sent.piece.cargo, Cargo::Hello);
        if matches!(sent.fate, Fate::Unexplained | Fate::Lost { .. }) || is_hello && self.is_open()
        {
            self.release(&mut sent.fate, sent.size, cx);
            self.sent.remove(number);
            return;
        }
        // Receipts that have come late since it left may have made the host more patient.
        let lag = self.lag(cx.now.mono) * 3 / 2;
        let allowed = cx.paths.lanes.get(sent.lane).map(|lane| cx.allowance(lane, lag));
        let due = sent.at + allowed.unwrap_or_default();
        match sent.fate {
            Fate::Overdue(_) => sent.fate = self.blame(&sent, cx),
            _ if due > cx.now.mono + LEAST_REPRIEVE => sent.due = due,
            _ => {
                self.time_out(sent, cx);
                sent.fate = Fate::Overdue(cx.now.mono + cx.patience.get());
            }
        }
        sent.timer = cx.timers.set(sent.next_look(), self.key, number);
        if let Some(record) = self.sent.get_mut(number) {
            *record = sent;
        }
    }

    fn time_out(
        &mut self,
        Sent { piece, lane: key, size, at, mut fate, .. }: Sent,
        cx: &mut Shared,
    ) {
        cx.out.stats.timeouts += 1;
        if let Some(lane) = cx.paths.lanes.get_mut(key) {
            lane.record.miss(at);
            let is_explained = cx.paths.parts.marked(&lane.parts).any(|it| it.doubt.explains(at));
            if fate == Fate::Leading && !is_explained && (lane.worked_since(at) || piece.round > 1)
            {
                // A search for a way round failures loses a piece again and again, with no congestion.
                let is_home =
                    lane.record.is_struck() && self.favourite.is_some_and(|it| it.key == key);
                let is_persistent =
                    piece.round > 1 && self.heard > piece.since && (is_home || cx.is_slow());
                self.window.shrink(at, is_persistent, cx.now.mono);
            }
        }
        if fate == Fate::Leading && !matches!(piece.cargo, Cargo::Ask(_)) {
            if piece.round > 0 && self.needs(piece.cargo) {
                self.start_search(piece.since, size, cx);
            }
            if piece.round >= SILENT_ROUNDS && self.heard < piece.since {
                self.set_lag(self.lag(cx.now.mono).max(SILENT_LAG), cx.now.mono);
                self.is_silent |= cx.now.mono - piece.since >= GONE_AFTER;
            }
            self.again.push_back(Piece {
                round: piece.round.saturating_add(1),
                is_rescued: false,
                ..piece
            });
        }
        self.release(&mut fate, size, cx);
    }

    /// Queues packet `number`'s piece again without waiting for its timer, if it crosses one of
    /// the `failed` parts and some lane has not failed. The caller pumps afterwards.
    pub fn rescue(&mut self, number: u32, failed: &[PartId], cx: &mut Shared) -> bool {
        let Some(sent) = self.sent.get(number).filter(|it| it.fate == Fate::Leading) else {
            return false;
        };
        let lane = cx.paths.lanes.get(sent.lane);
        lane.is_some_and(|lane| lane.parts.iter().any(|part| failed.contains(part)))
            && self.choose(cx).is_some_and(|choice| !cx.paths.has_failed(choice.favourite.key))
            && self.send_again(number, cx)
    }

    /// Queues packet `number`'s piece again, if that packet leads and the piece has yet to arrive.
    pub fn send_again(&mut self, number: u32, cx: &mut Shared) -> bool {
        let Some(&Sent { piece, size, mut fate, .. }) = self.sent.get(number) else { return false };
        if fate != Fate::Leading || !self.needs(piece.cargo) {
            return false;
        }
        self.release(&mut fate, size, cx);
        if let Some(sent) = self.sent.get_mut(number) {
            sent.fate = fate;
        }
        cx.out.stats.rescued += 1;
        self.again.push_back(Piece { round: piece.round.max(1), is_rescued: true, ..piece });
        true
    }
}
