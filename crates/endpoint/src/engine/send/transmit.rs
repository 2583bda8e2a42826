//! Turns what a session has waiting into packets.
//!
//! A piece goes out on one lane at first. If it is lost, it goes again on a few that share no part.
//! If several such resends fail, the peer or the whole network is the likelier cause, more packets
//! would harm it, and the session backs off.

use std::time::Duration;

use smallvec::{SmallVec, smallvec};
use tessa_clock::Mono;

use super::Shared;
use super::flight::{Fate, Sent};
use super::session::{Message, Session, Stage};
use crate::engine::outbox::Way;
use crate::engine::pace::JAM;
use crate::packet::{Chunk, Frame, Kind, Prefix};
use crate::paths::{Choice, Daring, Detour, Lane, LaneKey, Tried};
use crate::session::{Opening, TAG_LEN};
use crate::{Event, NotSent, Outcome};

/// The resends that come with spare copies.
const COVERED_ROUNDS: u8 = 3;
/// The most copies of a resend, and of one whose loss a failed part explains.
const COPIES: usize = 4;
const RESCUE_COPIES: usize = 3;
/// The least patience for a resend, whose lane may never have been measured, and for one that
/// comes with no spare copies.
const RESEND_PATIENCE: Duration = Duration::from_millis(60);
const LATE_PATIENCE: Duration = Duration::from_millis(200);
/// After a silence this long, the directory is asked for more paths, and again this often.
const ASK_FOR_MORE: Duration = Duration::from_millis(700);
/// The patience when nothing is gained by hurrying.
const LEISURE: Duration = Duration::from_millis(500);
/// How soon doubts are looked at again after a message has had to avoid one.
const REVIEW_DOUBTS: Duration = Duration::from_millis(250);
/// How long resends wait when their budget is spent.
const BUDGET_PAUSE: Duration = Duration::from_millis(10);
/// The resends and the probes that each new packet pays for.
const RESENDS_PER_PACKET: f32 = 0.25;
const PROBES_PER_PACKET: f32 = 0.04;
/// Bytes of a data packet's payload that are not the message's.
const FRAMING: usize = Prefix::LEN + Frame::OVERHEAD + TAG_LEN;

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
            if !cx.throttle.is_open() || is_new && !has_turn {
                if !std::mem::replace(&mut self.throttled, true) {
                    cx.throttled.push_back(self.key);
                }
                return;
            }
            let Some(choice) = self.choose(cx) else {
                return self.ask_for_more(cx);
            };
            if piece.round == 0 {
                cx.resends.earn(RESENDS_PER_PACKET);
                cx.probes.earn(PROBES_PER_PACKET);
            } else if !cx.resends.take(cx.now.mono) {
                return self.wake_by(cx.now.mono + BUDGET_PAUSE, cx);
            }
            self.send_piece(piece, is_new, choice.favourite.key, cx);
            if let Some(lane) = choice.retest {
                self.probe(lane, u16::MAX, cx);
            }
        }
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

    /// No path works, so the directory should look for others. A whole network that is slow looks
    /// the same, and lookups would make it slower: they have a small budget.
    fn ask_for_more(&mut self, cx: &mut Shared) {
        let now = cx.now.mono;
        if cx.paths.may_ask_for_more(self.route, now) {
            let is_stranded = self.is_stranded(cx) && cx.wide_lookups.take(now);
            if is_stranded || !cx.is_slow() && cx.lookups.take(now) {
                cx.paths.ask_for_more(self.route, is_stranded, now);
            }
        }
        self.wake_by(now + ASK_FOR_MORE, cx);
    }

    /// Whether the paths are the likelier cause of silence, and not the peer or a slow network: most
    /// are known to be cut.
    fn is_stranded(&self, cx: &Shared) -> bool {
        !cx.patience.is_congested()
            && !cx.throttle.is_stressed(cx.now.mono)
            && cx.paths.is_mostly_cut(self.route)
    }

    /// Makes a hello, if there is a path to send it on.
    fn greet(&mut self, cx: &mut Shared) -> bool {
        if cx.paths.routes[self.route].paths.is_empty() {
            return false;
        }
        let Some(endpoint) = cx.endpoints.get(&self.from) else { return false };
        let opening = Opening::new(&endpoint.identity, self.from, self.to.endpoint, self.replaces);
        cx.by_id.remove(&self.id);
        self.id = opening.session();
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

    fn lanes_for(
        &mut self,
        piece: Piece,
        best: LaneKey,
        cx: &mut Shared,
    ) -> SmallVec<[LaneKey; 4]> {
        let now = cx.now.mono;
        if piece.round == 0 {
            return smallvec![best];
        }
        let is_silent = now - piece.since.max(self.heard) >= ASK_FOR_MORE;
        let has_failed_twice = piece.round > 1 && self.heard < piece.since;
        let is_lost =
            is_silent || cx.paths.is_cut(best) || has_failed_twice && self.is_stranded(cx);
        if is_lost && !self.is_at_leisure() {
            self.ask_for_more(cx);
        }
        // Where losses are common, the lane is probably as good as any.
        if piece.round == 1 && cx.paths.noise.is_high() {
            return smallvec![best];
        }
        let daring = match piece.round {
            1 => Daring::Proven,
            _ if now - piece.since < LEISURE => Daring::Unknown,
            _ => Daring::Any,
        };
        let spread = if piece.is_rescued || piece.round > 1 { RESCUE_COPIES } else { 1 };
        let need = Detour { tried: piece.tried, copies: self.copies(piece, cx), spread, daring };
        let mut lanes = cx.paths.detour(self.chooser(), need, cx.now);
        let affordable = (1..lanes.len()).take_while(|_| cx.resends.take_above(0.5, now)).count();
        lanes.truncate(1 + affordable);
        lanes
    }

    /// How many copies a resend is worth.
    fn copies(&self, piece: Piece, cx: &Shared) -> usize {
        let now = cx.now.mono;
        // A session whose window is full is better served by the doubts that its losses raise.
        let is_bulk = self.next_unsent < self.messages.next_number() && self.is_open();
        match piece.round {
            _ if self.is_at_leisure() => 1,
            _ if piece.is_rescued && !is_bulk && !cx.throttle.is_stressed(now) => RESCUE_COPIES,
            COVERED_ROUNDS if self.heard < piece.since && !self.is_silent => COPIES,
            _ if !self.lag(now).is_zero() || cx.patience.is_congested() => 1,
            1 if is_bulk || cx.is_slow() => 1,
            ..=COVERED_ROUNDS => COPIES,
            _ => 1,
        }
    }

    /// Whether it is being opened ahead of need.
    fn is_at_leisure(&self) -> bool {
        !self.is_open() && self.messages.span() == 0
    }

    /// Records on a message that part of it takes `lane`.
    fn note_use(&mut self, cargo: Cargo, lane: LaneKey, resend: bool, cx: &mut Shared) {
        let Cargo::Part { message, .. } = cargo else { return };
        let Some(message) = self.messages.get_mut(message) else { return };
        let path = &cx.paths.lanes[lane].path;
        message.resent |= resend;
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

    /// The lanes that a piece has `tried` are slow. Moving to others blindly would add to the load if
    /// they are slow too, so a few probes go first.
    pub fn scout(&mut self, tried: Tried, cx: &mut Shared) {
        if cx.scouts.take(cx.now.mono) {
            let (copies, daring) = (RESCUE_COPIES, Daring::Unknown);
            let need = Detour { tried, copies, spread: copies, daring };
            for lane in cx.paths.detour(self.chooser(), need, cx.now) {
                cx.out.stats.probes += 1;
                self.transmit(Piece::new(Cargo::Probe(0)), lane, false, cx);
            }
        }
    }

    fn way<'a>(&self, lane: &'a Lane) -> Way<'a> {
        let next_hop = lane.router.unwrap_or(self.to.host);
        Way { dst: self.to.socket(), path: lane.path.raw(), next_hop }
    }

    /// The bytes of a message that fit a packet of `size` on `lane`.
    fn room(&self, lane: &Lane, size: u16, cx: &Shared) -> usize {
        let size = usize::from(size.min(lane.mtu));
        size.saturating_sub(cx.out.overhead(self.way(lane)) + FRAMING)
    }

    /// Writes one packet and starts waiting for its receipt. Only the `lead` copy of a piece
    /// counts against the windows and causes a resend when it is lost.
    fn transmit(&mut self, piece: Piece, key: LaneKey, lead: bool, cx: &mut Shared) {
        let lane = &cx.paths.lanes[key];
        let way = self.way(lane);
        let prefix = |kind| Prefix { kind, session: self.id, number: self.sent.next_number() };
        // Numbers are nonces. A session is retired long before they run out.
        let size = match &self.stage {
            _ if self.sent.next_number() == u32::MAX => return,
            Stage::New => return,
            Stage::Opening(opening) => {
                cx.out.send(way, prefix(Kind::Hello), None, |out| out.extend(opening.hello()))
            }
            Stage::Open(keys) => {
                let Some(frame) = self.frame(piece.cargo, lane, cx) else { return };
                cx.out.send(way, prefix(Kind::Data), Some(&keys.sealing), |out| frame.write(out))
            }
        };
        let at = cx.now.mono;
        let patience = match piece.round {
            _ if self.is_at_leisure() => LEISURE,
            0 => Duration::ZERO,
            1..=COVERED_ROUNDS => RESEND_PATIENCE,
            _ if self.heard > piece.since => LATE_PATIENCE,
            _ => LEISURE,
        };
        let due = at + cx.allowance(lane, patience.max(self.lag(at) * 3 / 2));
        let fate = if lead { Fate::Leading } else { Fate::Spare };
        if lead {
            self.window.in_flight += usize::from(size);
            cx.throttle.in_flight += usize::from(size);
        }
        let timer = cx.timers.set(due, self.key, self.sent.next_number());
        self.sent.push(Sent { piece, lane: key, size, at, due, fate, timer });
    }

    fn frame(&self, cargo: Cargo, lane: &Lane, cx: &Shared) -> Option<Frame<'_>> {
        let (message, offset, len) = match cargo {
            Cargo::Hello => return None,
            Cargo::Probe(size) => return Some(Frame::Probe { padding: self.room(lane, size, cx) }),
            Cargo::Ask(message) => (message, 0, 0),
            Cargo::Part { message, offset, len } => (message, offset, len),
        };
        let whole = self.messages.get(message)?;
        let bytes = &whole.body[offset as usize..][..len as usize];
        let floor = self.messages.floor();
        Some(Frame::Chunk(Chunk { message, floor, total: whole.len(), offset, bytes }))
    }
}
