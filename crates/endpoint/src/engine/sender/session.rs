//! One endpoint's messages to one other: their numbers, their deadlines and their outcomes.

use std::time::Duration;

use tessa_clock::Mono;

use super::backlog::Piece;
use super::fate::End;
use super::flight::Cargo;
use super::handshake::Hello;
use super::ladder::RETRY;
use super::message::{Message, charge};
use super::numbered::Numbered;
use super::{Context, MessageKey, PeerKey, Sender, SessionKey};
use crate::engine::SENDER_IDLE;
use crate::engine::channel::Channel;
use crate::packet::{Prefix, Verdict};
use crate::{Address, EndpointId, Event, NotSent, Settled, Unknown};

/// So many overdue acknowledgements are asked for at a time. One answer covers all before it.
const ASKS_AT_ONCE: usize = 16;
/// A session's deadlines are looked at no more often than this, and a message that found no room
/// waits as long.
const GRAIN: Duration = Duration::from_millis(50);

pub(super) struct Session {
    pub from: EndpointId,
    pub to: Address,
    pub peer: PeerKey,
    pub stage: Stage,
    /// Its packet numbers are the peer's, less this. None from `next_number` on has been used.
    pub offset: u64,
    pub next_number: u64,
    /// Its unsettled messages, and what they count for.
    pub messages: Numbered<MessageKey>,
    pub held: usize,
    next_message: u32,
    /// What waits for the session to open, for its peer to own it again, or for room there.
    pub parked: Vec<Piece>,
    /// It only finishes the messages that it has.
    pub is_retired: bool,
    /// An unsigned refusal says that the peer has forgotten it. Its successor is finding out.
    pub is_disowned: bool,
    pub heard: Mono,
    pub wake: Mono,
}

pub(super) enum Stage {
    Greeting(Box<Hello>),
    Open(Channel),
}

impl Session {
    pub fn new(from: EndpointId, to: Address, now: Mono) -> Session {
        Session {
            from,
            to,
            peer: PeerKey::default(),
            stage: Stage::Greeting(Box::default()),
            offset: 0,
            next_number: 0,
            messages: Numbered::new(),
            held: 0,
            next_message: 0,
            parked: Vec::new(),
            is_retired: false,
            is_disowned: false,
            heard: now,
            wake: Mono::NEVER,
        }
    }

    /// Its name on the wire, once it has a hello.
    pub fn id(&self) -> Option<u64> {
        match &self.stage {
            Stage::Greeting(hello) => hello.greeting.as_ref().map(|it| it.id()),
            Stage::Open(channel) => Some(channel.id()),
        }
    }

    pub fn is_open(&self) -> bool {
        matches!(self.stage, Stage::Open(_))
    }

    /// Whether new messages belong in a new session.
    pub fn is_worn(&self, now: Mono) -> bool {
        matches!(&self.stage, Stage::Open(channel) if channel.is_worn(now))
    }

    /// It has finished with all messages below this number.
    pub fn floor(&self) -> u32 {
        self.messages.first().map_or(self.next_message, |(number, _)| number)
    }

    /// The peer's number for one of its packets.
    pub fn at_peer(&self, number: u32) -> u64 {
        self.offset.wrapping_add(number.into())
    }
}

impl Context {
    /// Makes sure that [`Sender::tend`] runs for a session by `at`.
    #[inline]
    pub(super) fn wake_by(&mut self, key: SessionKey, at: Mono) {
        let session = &mut self.sessions[key];
        if at < session.wake {
            self.chores.remove(&(session.wake, key));
            self.chores.insert((at, key));
            session.wake = at;
        }
    }

    /// Takes a message out of its session. The caller takes its charge off the peer.
    fn take(&mut self, key: MessageKey) -> Message {
        let message = self.messages.remove(key).expect("a session names only live messages");
        let (session, charge) =
            (&mut self.sessions[message.session], charge(message.content.len()));
        session.messages.remove(message.number);
        session.held -= charge;
        self.held -= charge;
        message
    }

    /// Ends a message. Returns its charge, which the caller takes off the peer.
    #[must_use]
    pub(super) fn settle(&mut self, key: MessageKey, end: End) -> usize {
        let outcome = self.messages[key].fate().outcome(end);
        let Message { session, content, tag, deadline, resent, paths, .. } = self.take(key);
        let Session { from, to, .. } = self.sessions[session];
        let settled = Settled { tag, from, to, outcome, deadline, resent, paths };
        self.out.events.push_back(Event::Settled(settled));
        charge(content.len())
    }
}

impl Sender {
    /// Numbers a message, and sends it if nothing is in the way.
    pub(super) fn add(&mut self, key: SessionKey, mut message: Message) {
        let cx = &mut self.cx;
        let session = &mut cx.sessions[key];
        let (number, len, deadline) = (session.next_message, message.len(), message.due());
        let (peer, hold_until) = (&mut self.peers[session.peer], message.hold_until);
        (message.session, message.number) = (key, number);
        let message = cx.messages.insert(message);
        session.next_message += 1;
        session.messages.insert(number, message);
        for held in [&mut session.held, &mut peer.held, &mut cx.held] {
            *held += charge(len as usize);
        }
        let piece = Piece::whole(message, len);
        match &mut session.stage {
            Stage::Open(_) if hold_until <= cx.now.mono => {
                cx.wake_by(key, deadline);
                peer.offer(piece, cx);
            }
            stage => {
                let at =
                    if let Stage::Greeting(hello) = stage { hello.hurry() } else { hold_until };
                session.parked.push(piece);
                cx.wake_by(key, deadline.min(at));
            }
        }
    }

    /// Takes a receipt packet. `None` means that it is not genuine.
    pub fn on_receipt(&mut self, prefix: Prefix, body: &[u8], scratch: &mut Vec<u8>) -> Option<()> {
        let (now, cx) = (self.cx.now.mono, &mut self.cx);
        let key = *cx.by_id.get(&prefix.session)?;
        let session = &mut cx.sessions[key];
        let Stage::Open(channel) = &mut session.stage else { return None };
        let receipt = channel.open_receipt(prefix, body, scratch, now)?;
        session.heard = now;
        let (peer, mut completed, mut returned) =
            (&mut self.peers[session.peer], false, Vec::new());
        for note in receipt.notes() {
            let answer = match note.verdict {
                Verdict::Arrived | Verdict::Marked | Verdict::NoRoom => {
                    for number in note.numbers() {
                        let number = cx.sessions[key].at_peer(number);
                        let Some(sent) = peer.on_answer((key, number), receipt.held, cx) else {
                            continue;
                        };
                        let (Cargo::Lead(piece) | Cargo::Given(piece) | Cargo::Copy(piece)) =
                            sent.cargo
                        else {
                            continue;
                        };
                        let Some(message) = cx.messages.get_mut(piece.message) else { continue };
                        if note.verdict != Verdict::NoRoom {
                            let completes =
                                !piece.is_ask && message.note_arrived(&piece, now + RETRY);
                            completed |= completes;
                        } else if sent.charge() > 0 {
                            message.hold_until = now + GRAIN;
                            cx.sessions[key].parked.push(piece);
                            cx.wake_by(key, now + GRAIN);
                        }
                    }
                    continue;
                }
                Verdict::Acknowledged => Some(End::Acknowledged),
                Verdict::Declined => Some(End::Declined),
                Verdict::Dropped => Some(End::Dropped),
                Verdict::Returned | Verdict::Closed => None,
            };
            let end = if note.verdict == Verdict::Closed { u32::MAX } else { note.numbers().end };
            let mut first = note.first;
            while let Some((number, message)) = cx.sessions[key].messages.first_in(first..end) {
                first = number + 1;
                match &answer {
                    None => {
                        cx.messages[message].note_returned();
                        returned.push(message);
                    }
                    Some(answer) if cx.messages[message].is_in_doubt() => {
                        peer.held -= cx.settle(message, answer.clone());
                    }
                    Some(_) => {}
                }
            }
        }
        let peer_key = peer.key;
        let returned = self.take_back(returned);
        let (cx, peer) = (&mut self.cx, &mut self.peers[peer_key]);
        while let Some((number, message)) = cx.sessions[key].messages.first()
            && number < receipt.below
            && cx.messages[message].is_in_doubt()
        {
            peer.held -= cx.settle(message, End::Acknowledged);
        }
        if completed && !cx.sessions[key].messages.is_empty() {
            cx.wake_by(key, now + RETRY);
        }
        peer.settle(cx);
        self.start_again(key, returned, now + GRAIN);
        Some(())
    }

    /// Takes messages that are not in doubt out of their sessions, as if they had never been sent.
    pub(super) fn take_back(&mut self, keys: Vec<MessageKey>) -> Vec<Message> {
        let take = |key| {
            let message = self.cx.messages.contains_key(key).then(|| self.cx.take(key))?;
            self.peers[self.cx.sessions[message.session].peer].held -=
                charge(message.content.len());
            Some(message.afresh())
        };
        keys.into_iter().filter_map(take).collect()
    }

    /// Gives messages that left `old` to the pair's present session. If that is still `old`, they
    /// wait until `hold_until`.
    pub(super) fn start_again(
        &mut self,
        old: SessionKey,
        messages: Vec<Message>,
        hold_until: Mono,
    ) {
        for mut message in messages {
            let Session { from, to, .. } = self.cx.sessions[old];
            let key = self.flow(from, to);
            message.hold_until = if key == old { hold_until } else { Mono(0) };
            self.add(key, message);
        }
    }

    /// The messages of a session that are `wanted`.
    pub(super) fn select(
        &self,
        key: SessionKey,
        wanted: impl Fn(&Message) -> bool,
    ) -> Vec<MessageKey> {
        let messages = self.cx.sessions[key].messages.values().copied();
        messages.filter(|&it| wanted(&self.cx.messages[it])).collect()
    }

    /// Gives up on messages: as not sent, unless the peer may have them whole.
    pub(super) fn give_up(&mut self, messages: Vec<MessageKey>, why: &NotSent, unknown: Unknown) {
        for key in messages {
            let message = &self.cx.messages[key];
            let peer = &mut self.peers[self.cx.sessions[message.session].peer];
            peer.held -= self.cx.settle(key, End::GivenUp(why.clone(), unknown));
        }
    }

    /// Enforces a session's deadlines, and sends what has waited for a time. Returns whether the
    /// session still has a use.
    pub(super) fn tend(&mut self, key: SessionKey) -> bool {
        let now = self.cx.now.mono;
        let expired = self.select(key, |message| message.due() <= now);
        if !expired.is_empty() {
            let why = self.hindrance(key);
            self.give_up(expired, &why, Unknown::TimedOut);
            let backlog = &mut self.peers[self.cx.sessions[key].peer].backlog;
            backlog.retain(|piece| self.cx.messages.contains_key(piece.message));
            self.cx.sessions[key]
                .parked
                .retain(|piece| self.cx.messages.contains_key(piece.message));
        }
        if !self.cx.sessions[key].is_open() {
            return self.greet(key);
        }
        let cx = &mut self.cx;
        let session = &mut cx.sessions[key];
        let is_old = matches!(&session.stage, Stage::Open(channel) if channel.is_old(now));
        if session.messages.is_empty() && (session.is_retired || is_old) {
            return false;
        }
        let (peer, mut next) = (&mut self.peers[session.peer], session.heard + SENDER_IDLE);
        // Asking a peer that does not answer would only fill its backlog.
        let mut asks = if peer.ladder.rung > 1 { 0 } else { ASKS_AT_ONCE };
        for &key in session.messages.values() {
            let message = &mut cx.messages[key];
            if message.ask_at <= now && asks > 0 {
                asks -= 1;
                message.ask_at = now + RETRY;
                session.parked.push(Piece::ask(key));
            }
            let hold = Some(message.hold_until).filter(|&it| it > now).unwrap_or(Mono::NEVER);
            next = next.min(message.due()).min(message.ask_at).min(hold);
        }
        if !session.is_disowned {
            std::mem::take(&mut session.parked).into_iter().for_each(|it| peer.backlog.push(it));
        }
        peer.settle(cx);
        cx.wake_by(key, next.max(now + GRAIN));
        true
    }

    /// What has kept a session's messages from leaving.
    pub(super) fn hindrance(&mut self, key: SessionKey) -> NotSent {
        let peer = &mut self.peers[self.cx.sessions[key].peer];
        let has_path = peer.path(&mut self.cx).is_some();
        let route = &self.cx.routes.all[peer.choice.route];
        match &self.cx.sessions[key].stage {
            _ if route.paths.is_empty() => {
                route.lack.clone().map_or(NotSent::LookupTimedOut, NotSent::NoPaths)
            }
            _ if !has_path => NotSent::PathsDown,
            Stage::Greeting(hello) => hello.obstacle.clone().unwrap_or(NotSent::NoAnswer),
            Stage::Open(_) if peer.ladder.rung > 1 => NotSent::NoAnswer,
            Stage::Open(_) => NotSent::Busy,
        }
    }
}
