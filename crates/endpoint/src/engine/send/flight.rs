//! Packets in flight: what their receipts, and the lack of them, mean.

use std::time::Duration;

use tessa_clock::Mono;

use super::Shared;
use super::session::{ASK_EVERY, Session};
use super::transmit::{Cargo, Piece};
use crate::Outcome;
use crate::engine::pace::Patience;
use crate::packet::{Note, Verdict};
use crate::paths::{CONVICTED, Doubt, LaneKey, PartId};

/// A receipt this soon after its timeout shows a slow machine, and takes the blame back.
const FORGIVE_WITHIN: Duration = Duration::from_millis(300);
/// How long a lost packet is remembered, so that a very slow path can still be measured.
const REMEMBER: Duration = Duration::from_secs(3);
/// How long a session waits when the peer has no room.
const NO_ROOM_PAUSE: Duration = Duration::from_millis(50);
/// A window does not grow while packets queue for longer than this.
const SHORT_QUEUE: Duration = Duration::from_millis(50);
/// The wait before the first probe, in which most false alarms end by themselves.
const FIRST_PROBE: Duration = Duration::from_millis(40);

pub(super) struct Sent {
    pub piece: Piece,
    pub lane: LaneKey,
    pub size: u16,
    pub at: Mono,
    pub due: Mono,
    pub fate: Fate,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Fate {
    /// If it is lost, its piece is sent again.
    Leading,
    /// Another packet answers for its piece. It still tells of its lane.
    Spare,
    /// Timed out. Bit `n` is set if the lane's part `n` took a strike for it.
    Lost { struck: u32 },
}

impl Sent {
    /// When its timer is next to fire.
    pub fn timer(&self) -> Mono {
        match self.fate {
            Fate::Lost { .. } => self.due + REMEMBER,
            _ => self.due,
        }
    }
}

impl Session {
    /// Takes an authenticated receipt.
    pub fn on_receipt(&mut self, below: u32, notes: impl Iterator<Item = Note>, cx: &mut Shared) {
        self.heard = cx.now.mono;
        self.peer = Doubt::default();
        cx.paths.receipts = cx.paths.receipts.wrapping_add(1);
        let mut completed = None;
        for note in notes {
            for number in note.numbers() {
                if note.verdict == Verdict::Acknowledged {
                    self.acknowledge(number, cx);
                } else if let Some(sent) = self.answered(number, cx) {
                    match note.verdict {
                        Verdict::NoRoom => self.turned_away(&sent, cx),
                        _ => completed = self.arrived(sent.piece.cargo, cx).or(completed),
                    }
                }
            }
        }
        for number in self.messages.floor()..below.min(self.messages.next_number()) {
            self.acknowledge(number, cx);
        }
        if completed.is_some() && self.messages.iter_mut().take(64).any(|(_, it)| it.has_arrived())
        {
            self.wake_by(cx.now.mono + ASK_EVERY, cx);
        }
        self.pump(cx);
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
        if let Fate::Lost { struck } = sent.fate {
            cx.out.stats.false_alarms += 1;
            let lane = cx.paths.lanes.get(sent.lane).filter(|_| now - sent.due < FORGIVE_WITHIN);
            for (place, &part) in lane.iter().flat_map(|lane| &lane.parts).take(32).enumerate() {
                if struck >> place & 1 == 1 {
                    cx.paths.parts[part].doubt.forgive();
                }
            }
        }
        if let Some(timing) = cx.paths.credit(sent.lane, sent.size, sent.at, now)
            && !matches!(sent.piece.cargo, Cargo::Hello)
        {
            cx.patience.observe(timing.over_usual);
            if sent.piece.is_first_try() {
                cx.throttle.observe(timing.queued < Patience::MOST, now);
            }
            if sent.fate == Fate::Leading && timing.queued < SHORT_QUEUE {
                self.window.grow(sent.size.into());
            }
        }
        let fate = sent.fate;
        self.release(&mut sent.fate, sent.size, cx);
        Some(Sent { fate, ..sent })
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
            // The peer has dropped what it had of this message, so all of it must go again.
            Cargo::Ask(number) => match self.messages.get_mut(number) {
                Some(message) if message.has_arrived() => {
                    (message.arrived, message.ask_at) = (Default::default(), Mono::NEVER);
                    Cargo::Part { message: number, offset: 0, len: message.len() }
                }
                _ => return,
            },
            cargo if sent.fate == Fate::Leading => cargo,
            _ => return,
        };
        self.again.push_back(Piece::new(cargo));
    }

    /// The timer of packet `number` has fired. The caller pumps afterwards.
    pub fn on_timer(&mut self, number: u32, cx: &mut Shared) {
        let Some(&Sent { piece, lane, size, at, due, mut fate }) = self.sent.get(number) else {
            return;
        };
        let is_hello = matches!(piece.cargo, Cargo::Hello);
        if matches!(fate, Fate::Lost { .. }) || is_hello && self.is_open() {
            self.release(&mut fate, size, cx);
            self.sent.remove(number);
            return;
        }
        cx.out.stats.timeouts += 1;
        if let Some(lane) = cx.paths.lanes.get_mut(lane) {
            lane.note_loss(at);
            if fate == Fate::Leading && (lane.worked_since(at) || piece.round > 1) {
                self.window.shrink(at, cx.now.mono);
            }
        }
        // A hello may be lost because nobody is at that address, which is no link's fault.
        let struck = if is_hello { 0 } else { self.blame(lane, size, piece, at, cx) };
        if fate == Fate::Leading && !matches!(piece.cargo, Cargo::Ask(_)) {
            self.again.push_back(Piece { round: piece.round.saturating_add(1), ..piece });
        }
        self.release(&mut fate, size, cx);
        if let Some(sent) = self.sent.get_mut(number) {
            sent.fate = Fate::Lost { struck };
        }
        cx.expect(due + REMEMBER, self.key, number);
    }

    /// Spreads the blame for a loss over the lane's parts and the peer. Returns who took a strike.
    fn blame(
        &mut self,
        lane: LaneKey,
        size: u16,
        piece: Piece,
        sent: Mono,
        cx: &mut Shared,
    ) -> u32 {
        let now = cx.now.mono;
        let (lanes, parts) = (&cx.paths.lanes, &mut cx.paths.parts);
        let Some(lane) = lanes.get(lane) else { return 0 };
        if lane.parts.iter().any(|&part| parts[part].down) {
            return 0;
        }
        let any = Doubt::any(lane.parts.iter().map(|&part| parts[part].doubt).chain([self.peer]));
        // A peer that is gone, or behind a cut, is no sign of overload. One that answers in part is.
        if piece.is_first_try() && (any < CONVICTED || self.heard > sent) {
            cx.throttle.observe(false, now);
        }
        self.peer.blame(any, size, now);
        let mut struck = 0;
        for (place, &id) in lane.parts.iter().enumerate() {
            let part = &mut parts[id];
            let before = part.doubt;
            if part.doubt.blame(any, size, now) && place < 32 {
                struck |= 1 << place;
            }
            if part.doubt.is_convicted() && !before.is_convicted() {
                cx.failed.push(id);
            }
            if part.doubt.exists() && !before.exists() {
                (part.witness, part.missed_at) = (Some(self.key), now);
                part.probe_at = now + FIRST_PROBE;
                cx.probe_at = cx.probe_at.min(part.probe_at);
                parts.mark(id);
            }
        }
        struck
    }

    /// Queues packet `number`'s piece again without waiting for its timer, if it crosses one of
    /// the `failed` parts and the best lane does not. The caller pumps afterwards.
    pub fn rescue(&mut self, number: u32, failed: &[PartId], cx: &mut Shared) -> bool {
        let crosses = |lane, cx: &Shared| {
            let lane = cx.paths.lanes.get(lane);
            lane.is_some_and(|lane| lane.parts.iter().any(|part| failed.contains(part)))
        };
        let Some(&Sent { piece, lane, size, mut fate, .. }) = self.sent.get(number) else {
            return false;
        };
        if fate != Fate::Leading || !crosses(lane, cx) || !self.needs(piece.cargo) {
            return false;
        }
        if cx.paths.best(self.chooser(), cx.now).is_none_or(|choice| crosses(choice.lane, cx)) {
            return false;
        }
        self.release(&mut fate, size, cx);
        if let Some(sent) = self.sent.get_mut(number) {
            sent.fate = fate;
        }
        cx.out.stats.rescued += 1;
        self.again.push_back(Piece { round: piece.round.max(1), ..piece });
        true
    }
}
