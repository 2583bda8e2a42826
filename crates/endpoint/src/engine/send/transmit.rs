//! Turns what a session has waiting into packets.

use std::time::Duration;

use tessa_clock::Mono;

use super::Shared;
use super::flight::{Fate, Sent};
use super::session::{Message, Session, Stage};
use crate::engine::channel::{Channel, Greeting, Part};
use crate::engine::outbox::Way;
use crate::engine::pace::JAM;
use crate::paths::{Choice, Lane, LaneKey, Tried};
use crate::{Event, NotSent, Outcome};

/// How soon doubts are looked at again after a message has had to avoid one.
const REVIEW_DOUBTS: Duration = Duration::from_millis(250);
/// How long resends wait when their budget is spent.
const BUDGET_PAUSE: Duration = Duration::from_millis(10);
/// So many new packets pay for a resend, and for a probe.
const PACKETS_PER_RESEND: u32 = 4;
const PACKETS_PER_PROBE: u32 = 25;

/// What a packet is for.
#[derive(Clone, Copy, Debug)]
pub(super) enum Cargo {
    Hello,
    Part {
        message: u32,
        offset: u32,
        len: u32,
    },
    /// Asks for the acknowledgement of a message that has arrived.
    Ask(u32),
    /// Tests a lane with a packet of this size.
    Probe(u16),
}

/// Cargo, how often it has been lost, and when it was first sent.
#[derive(Clone, Copy, Debug)]
pub(super) struct Piece {
    pub cargo: Cargo,
    pub round: u8,
    pub since: Mono,
    pub tried: Tried,
    /// It goes again because a part under it has failed, not for a timeout.
    pub is_rescued: bool,
}

impl Piece {
    pub fn new(cargo: Cargo) -> Piece {
        Piece { cargo, round: 0, since: Mono::NEVER, tried: Tried::default(), is_rescued: false }
    }

    /// Such pieces take the best lane, so their fate shows the state of the network as a whole.
    pub fn is_first_try(self) -> bool {
        self.round == 0 && matches!(self.cargo, Cargo::Part { .. })
    }
}

impl Session {
    /// Sends what paths, windows and budgets allow. Whatever lifts the limit calls it again.
    pub fn pump(&mut self, cx: &mut Shared) {
        self.pump_in_turn(cx.throttled.is_empty(), cx);
    }

    /// The same. Unless it `has_turn` at the throttle, only resends may go.
    pub fn pump_in_turn(&mut self, has_turn: bool, cx: &mut Shared) {
        if cx.now.mono < self.hold_until {
            return self.wake_by(self.hold_until, cx);
        }
        if matches!(self.stage, Stage::New) && !self.greet(cx) {
            return;
        }
        while let Some((piece, is_new)) = self.next_piece() {
            if is_new && self.is_next_stale(cx) {
                self.window.shed_at = cx.now.mono;
                self.settle(self.next_unsent, Outcome::NotSent(NotSent::Busy), cx);
                continue;
            }
            if !self.window.is_open() || self.is_silent && self.window.in_flight > 0 {
                return;
            }
            if (!cx.throttle.is_open() || is_new && !has_turn) && !self.has_clear_way(cx) {
                if !std::mem::replace(&mut self.throttled, true) {
                    cx.throttled.push_back(self.key);
                }
                return;
            }
            let Some(choice) = self.choose(cx) else {
                return self.ask_for_more(cx);
            };
            if piece.round == 0 {
                cx.resends.earn_one_in(PACKETS_PER_RESEND);
                cx.probes.earn_one_in(PACKETS_PER_PROBE);
            } else if !cx.resends.take(cx.now.mono) {
                return self.wake_by(cx.now.mono + BUDGET_PAUSE, cx);
            }
            self.send_piece(piece, is_new, choice.favourite.key, cx);
            if let Some(lane) = choice.retest {
                self.probe(lane, u16::MAX, cx);
            }
        }
    }

    /// Whether its lane shows no sign of the overload that the host meets. The throttle then spares
    /// it, so that a peer behind a bad link does not hold up payments to all the others.
    pub fn has_clear_way(&mut self, cx: &mut Shared) -> bool {
        !self.is_silent
            && self.choose(cx).is_some_and(|it| cx.paths.is_clear(it.favourite.key, cx.now.mono))
    }

    /// Whether congestion has kept the next new message waiting for too long.
    fn is_next_stale(&self, cx: &Shared) -> bool {
        let now = cx.now.mono;
        let longest = if now - self.window.shed_at < JAM { JAM / 2 } else { JAM };
        let has_waited = |it: &Message| it.sent == 0 && now - it.submitted > longest;
        (cx.throttle.is_engaged() || self.window.is_congested(now))
            && self.messages.get(self.next_unsent).is_some_and(has_waited)
    }

    /// The best lane. While the session's favourite is sound, no other needs a look.
    pub fn choose(&mut self, cx: &mut Shared) -> Option<Choice> {
        if let Some(favourite) = self.favourite.filter(|it| cx.paths.is_sound(it, cx.now)) {
            return Some(Choice { favourite, retest: None });
        }
        let choice = cx.paths.best(self.chooser(), cx.now)?;
        let left = self.favourite.replace(choice.favourite);
        if left.is_some_and(|left| cx.paths.has_escaped(left.key, choice.favourite.key)) {
            self.window.restart();
        }
        if choice.favourite.is_refuge() {
            cx.probe_at = cx.probe_at.min(cx.now.mono + REVIEW_DOUBTS);
        }
        Some(choice)
    }

    /// Makes a hello, if there is a path to send it on.
    fn greet(&mut self, cx: &mut Shared) -> bool {
        if cx.paths.routes[self.route].paths.is_empty() {
            return false;
        }
        let Some(endpoint) = cx.endpoints.get(&self.from) else { return false };
        let opening = Greeting::new(&endpoint.identity, self.from, self.to.endpoint, self.replaces);
        cx.by_id.remove(&self.id);
        self.id = opening.id();
        cx.by_id.insert(self.id, self.key);
        self.stage = Stage::Opening(Box::new(opening));
        self.again.clear();
        self.again.push_back(Piece::new(Cargo::Hello));
        true
    }

    /// The piece that is next in line, and whether its bytes have never been sent.
    fn next_piece(&mut self) -> Option<(Piece, bool)> {
        while let Some(&piece) = self.again.front() {
            if self.needs(piece.cargo) {
                return Some((piece, false));
            }
            self.again.pop_front();
        }
        while self.is_open() && self.next_unsent < self.messages.next_number() {
            if let Some(waiting) = self.messages.get(self.next_unsent) {
                let (offset, len) = (waiting.sent, waiting.len() - waiting.sent);
                let cargo = Cargo::Part { message: self.next_unsent, offset, len };
                return Some((Piece::new(cargo), true));
            }
            self.next_unsent += 1;
        }
        None
    }

    /// Whether `cargo` has yet to arrive.
    pub fn needs(&self, cargo: Cargo) -> bool {
        match cargo {
            Cargo::Hello => matches!(self.stage, Stage::Opening(_)),
            Cargo::Part { message, offset, len } => self.messages.get(message).is_some_and(|it| {
                !it.has_arrived() && (len == 0 || !it.arrived.covers(offset..offset + len))
            }),
            Cargo::Ask(message) => self.messages.get(message).is_some(),
            Cargo::Probe(_) => false,
        }
    }

    /// Sends as much of the next piece as fits one packet, and leaves the rest next in line.
    fn send_piece(&mut self, mut piece: Piece, is_new: bool, best: LaneKey, cx: &mut Shared) {
        piece.since = piece.since.min(cx.now.mono);
        let lanes = self.lanes_for(piece, best, cx);
        if !is_new {
            self.again.pop_front();
        }
        if let Cargo::Part { message, offset, len } = piece.cargo {
            let room = |&lane: &LaneKey| {
                let lane = &cx.paths.lanes[lane];
                self.room(lane, cx.paths.mtu(lane), cx) as u32
            };
            let fits = lanes.iter().map(room).fold(len, u32::min);
            piece.cargo = Cargo::Part { message, offset, len: fits };
            if let Some(waiting) = self.messages.get_mut(message).filter(|_| is_new) {
                waiting.sent += fits;
                cx.unsent -= fits as usize;
                self.next_unsent += u32::from(fits == len);
            } else if fits < len {
                let cargo = Cargo::Part { message, offset: offset + fits, len: len - fits };
                self.again.push_front(Piece { cargo, ..piece });
            }
        }
        lanes.iter().for_each(|&lane| piece.tried.add(&cx.paths.lanes[lane]));
        for (copy, &lane) in lanes.iter().enumerate() {
            self.note_use(piece.cargo, lane, !is_new || copy > 0, cx);
            self.transmit(piece, lane, copy == 0, cx);
        }
    }

    /// Records on a message that part of it takes `lane`.
    fn note_use(&mut self, cargo: Cargo, lane: LaneKey, resend: bool, cx: &mut Shared) {
        let Cargo::Part { message, .. } = cargo else { return };
        let Some(message) = self.messages.get_mut(message) else { return };
        let path = &cx.paths.lanes[lane].path;
        message.resent |= resend;
        message.first_sent = message.first_sent.min(cx.now.mono);
        if !message.paths.iter().rev().any(|used| used.hops() == path.hops()) {
            message.paths.push(path.clone());
        }
        if cx.trace {
            let event = Event::Transmitted { tag: message.tag, path: path.clone(), resend };
            cx.out.events.push_back(event);
        }
    }

    /// Sends a probe of up to `size` bytes, if the host's budget for probes allows.
    pub fn probe(&mut self, lane: LaneKey, size: u16, cx: &mut Shared) {
        if self.is_open() && cx.may_probe() && cx.probes.take(cx.now.mono) {
            cx.out.stats.probes += 1;
            self.transmit(Piece::new(Cargo::Probe(size)), lane, false, cx);
        }
    }

    fn way<'a>(&self, lane: &'a Lane) -> Way<'a> {
        let next_hop = lane.router.unwrap_or(self.to.host);
        Way { dst: self.to.socket(), path: lane.path.raw(), next_hop }
    }

    /// The bytes of a message that fit a packet of `size` on `lane`.
    fn room(&self, lane: &Lane, size: u16, cx: &Shared) -> usize {
        Channel::room(&cx.out, self.way(lane), &lane.path, size.min(lane.mtu))
    }

    /// Writes one packet and starts waiting for its receipt. Only the `lead` copy of a piece
    /// counts against the windows and causes a resend when it is lost.
    pub fn transmit(&mut self, piece: Piece, key: LaneKey, lead: bool, cx: &mut Shared) {
        let lane = &cx.paths.lanes[key];
        let way = self.way(lane);
        let (number, out) = (self.sent.next_number(), &mut cx.out);
        let part = |message, offset, len| {
            let (whole, floor) = (self.messages.get(message)?, self.messages.floor());
            let (content, deadline) = (&whole.body, whole.deadline);
            Some(Part { message, floor, content, range: offset..offset + len, deadline })
        };
        // Numbers are nonces. A session is retired long before they run out.
        let size = match (&mut self.stage, piece.cargo) {
            _ if number == u32::MAX => return,
            (Stage::New, _) | (Stage::Open(_), Cargo::Hello) => return,
            (Stage::Opening(greeting), _) => greeting.send(out, way, number),
            (Stage::Open(channel), Cargo::Probe(size)) => {
                channel.send_probe(out, way, number, size.min(lane.mtu))
            }
            (Stage::Open(channel), Cargo::Ask(message)) => {
                let Some(part) = part(message, 0, 0) else { return };
                channel.send_chunk(out, way, &lane.path, number, part)
            }
            (Stage::Open(channel), Cargo::Part { message, offset, len }) => {
                let Some(part) = part(message, offset, len) else { return };
                channel.send_chunk(out, way, &lane.path, number, part)
            }
        };
        let at = cx.now.mono;
        let due = at + cx.allowance(lane, self.least_patience(piece, at));
        let fate = if lead { Fate::Leading } else { Fate::Spare };
        if lead {
            self.window.in_flight += usize::from(size);
            cx.throttle.in_flight += usize::from(size);
        }
        let timer = cx.timers.set(due, self.key, self.sent.next_number());
        self.sent.push(Sent { piece, lane: key, size, at, due, fate, timer });
    }
}
