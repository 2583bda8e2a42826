//! One endpoint's messages to one other: their numbers, their deadlines and their outcomes.

use std::time::Duration;

use tessa_clock::Mono;

use super::backlog::Piece;
use super::fate::End;
use super::handshake::Hello;
use super::message::{Message, charge};
use super::numbered::Numbered;
use super::signpost::Signpost;
use super::tuning::RETRY;
use super::turnstile::Turnstile;
use super::{Context, MessageKey, PROMISE, PeerKey, Sender, SessionKey};
use crate::engine::SENDER_IDLE;
use crate::engine::channel::Channel;
use crate::{Address, EndpointId, Event, NotSent, Refusal, Settled, Unknown};

/// So many overdue acknowledgements are asked for at a time. An ack covers many others too.
/// It repeats no other reply, so each that is known to be missing is asked for besides.
const ASKS_AT_ONCE: usize = 16;
/// A session's deadlines are looked at no more often than this, and a message that found no room
/// waits as long.
pub(super) const GRAIN: Duration = Duration::from_millis(50);

pub(super) struct Session {
    pub from: EndpointId,
    pub to: Address,
    pub peer: PeerKey,
    pub phase: Phase,
    /// Its packet numbers are the peer's, less this. None from `next_number` on has been used.
    pub offset: u64,
    pub next_number: u64,
    /// Its unsettled messages, and what the small and the large ones count for.
    pub messages: Numbered<MessageKey>,
    pub held: [usize; 2],
    next_message: u32,
    /// What waits for the session to open, for its peer to own it again, or for room there.
    pub parked: Vec<Piece>,
    /// The message whose knock is out, and the unsent ones that wait for its ack.
    pub liveness_probe: Option<MessageKey>,
    pub awaiting_liveness: Vec<Piece>,
    /// For small and for large messages, which the peer keeps in different rooms.
    pub turnstiles: [Option<Box<Turnstile>>; 2],
    /// Sessions that its welcome has shown to be gone, and whose messages wait to hear since when.
    pub predecessors: Vec<SessionKey>,
    pub signpost: Option<Box<Signpost>>,
    /// It only finishes the messages that it has.
    pub is_retired: bool,
    /// An unsigned refusal says that the peer has forgotten it. Its successor is finding out.
    pub is_disowned: bool,
    pub heard: Mono,
    pub acked: Acked,
    pub wake: Mono,
}

/// When a packet of a session was last acked, and when the newest such packet left. Unlike a
/// receipt's mere arrival, no replay moves these.
#[derive(Clone, Copy, Default)]
pub(super) struct Acked {
    pub at: Mono,
    pub sent: Mono,
}

impl Acked {
    /// Takes the ack to a packet that left at `sent`. One that is read much later may have waited
    /// for a paused host, and does not show that the peer is there now.
    #[inline]
    pub fn note(&mut self, sent: Mono, now: Mono) {
        (self.at, self.sent) = (self.at.max(now.min(sent + PROMISE)), self.sent.max(sent));
    }
}

pub(super) enum Phase {
    Greeting(Box<Hello>),
    Open(Channel),
}

impl Session {
    pub fn new(from: EndpointId, to: Address, now: Mono) -> Session {
        Session {
            from,
            to,
            peer: PeerKey::default(),
            phase: Phase::Greeting(Box::default()),
            offset: 0,
            next_number: 0,
            messages: Numbered::new(),
            held: [0; 2],
            next_message: 0,
            parked: Vec::new(),
            liveness_probe: None,
            awaiting_liveness: Vec::new(),
            turnstiles: [None, None],
            predecessors: Vec::new(),
            signpost: None,
            is_retired: false,
            is_disowned: false,
            heard: now,
            acked: Acked::default(),
            wake: Mono::NEVER,
        }
    }

    /// Its name on the wire, once it has a hello.
    pub fn id(&self) -> Option<u64> {
        match &self.phase {
            Phase::Greeting(hello) => hello.greeting.as_ref().map(|it| it.id()),
            Phase::Open(channel) => Some(channel.id()),
        }
    }

    pub fn is_open(&self) -> bool {
        matches!(self.phase, Phase::Open(_))
    }

    /// Whether it has a packet of its own to send as soon as there is a way.
    pub fn awaits_paths(&self) -> bool {
        !self.is_open() || self.signpost.is_some()
    }

    pub fn channel(&self) -> Option<&Channel> {
        let Phase::Open(channel) = &self.phase else { return None };
        Some(channel)
    }

    /// Whether half of its packet numbers have gone, at a peer whose next is `next`. Those of the
    /// peer's other sessions count too.
    pub fn is_spent(&self, next: u64) -> bool {
        next.wrapping_sub(self.offset) > u64::from(u32::MAX / 2)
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
        session.held[usize::from(message.is_large())] -= charge;
        self.held -= charge;
        if session.liveness_probe.take_if(|it| *it == key).is_some() {
            self.wake_by(message.session, self.now.mono);
        }
        message
    }

    /// Ends a message. Returns its charge, which the caller takes off the peer.
    #[must_use]
    pub(super) fn settle(&mut self, key: MessageKey, end: End) -> usize {
        let (outcome, reply) = self.messages[key].fate().outcome(end);
        let Message { session, content, tag, deadline, resent, paths, .. } = self.take(key);
        let Session { from, to, .. } = self.sessions[session];
        let settled = Settled { tag, from, to, outcome, reply, deadline, resent, paths };
        self.out.tell(Event::Settled(settled));
        charge(content.len())
    }
}

impl Sender {
    /// Whether new messages belong in a new session.
    #[inline]
    pub(super) fn is_worn(&self, key: SessionKey) -> bool {
        let session = &self.cx.sessions[key];
        session.channel().is_some_and(|it| it.is_worn(self.cx.now.mono))
            || session.is_spent(self.peers[session.peer].flight.next_number())
    }

    /// Numbers a message, and sends it if nothing is in the way.
    pub(super) fn add(&mut self, key: SessionKey, mut message: Message) {
        let cx = &mut self.cx;
        let session = &mut cx.sessions[key];
        let (number, len, due) = (session.next_message, message.len(), message.leave_by);
        let (peer, has_been_tried) = (&mut self.peers[session.peer], message.resent);
        (message.session, message.number) = (key, number);
        let message = cx.messages.insert(message);
        session.next_message += 1;
        session.messages.insert(number, message);
        let piece = Piece::of(message, &cx.messages[message]);
        for held in [&mut session.held[usize::from(piece.is_large)], &mut peer.held, &mut cx.held] {
            *held += charge(len as usize);
        }
        if let Phase::Greeting(hello) = &session.phase {
            let at = due.min(hello.hurry());
            session.parked.push(piece);
            cx.wake_by(key, at);
        } else if let Some(turnstile) = &mut session.turnstiles[usize::from(piece.is_large)] {
            let at = due.min(turnstile.due);
            let passing = turnstile.admit(piece, has_been_tried);
            cx.wake_by(key, at);
            passing.into_iter().for_each(|piece| peer.offer(piece, cx));
        } else {
            cx.wake_by(key, due);
            peer.offer(piece, cx);
        }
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

    /// Gives messages that left `old` to the pair's present session. If that is still `old`, its peer
    /// cannot take them now.
    pub(super) fn start_again(&mut self, old: SessionKey, messages: Vec<Message>) {
        for message in messages {
            let Session { from, to, .. } = self.cx.sessions[old];
            let (key, now) = (self.flow(from, to), self.cx.now.mono);
            if key == old {
                let size = usize::from(message.is_large());
                self.cx.sessions[key].turnstiles[size]
                    .get_or_insert_with(|| Turnstile::new(now).into())
                    .shut();
            }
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

    /// Gives up on an endpoint's messages whose body `is_moot`.
    pub fn give_up_moot(&mut self, from: EndpointId, is_moot: fn(&[u8]) -> bool) {
        self.clear_lobby(NotSent::Closed, |it| it.from == from && is_moot(&it.body));
        for key in self.sessions_where(|session| session.from == from) {
            let moot = self.select(key, |it| is_moot(it.content.body()));
            self.give_up(moot, &NotSent::Closed, Unknown::SessionEnded);
            self.cx.wake_by(key, self.cx.now.mono);
        }
    }

    /// Gives up on one message. It is nearly always among the oldest of its pair's present session.
    pub fn withdraw(&mut self, from: EndpointId, to: Address, tag: u64) {
        let Context { sessions, messages, .. } = &self.cx;
        let present = self.flows.get(&(from, to)).map(|&key| &sessions[key]);
        let all = sessions.values().filter(|it| (it.from, it.to) == (from, to));
        let mut keys = present.into_iter().chain(all).flat_map(|it| it.messages.values());
        let found = keys.find(|&&key| messages[key].tag == tag).copied();
        drop(keys);
        match found {
            Some(key) => {
                self.cx.wake_by(self.cx.messages[key].session, self.cx.now.mono + GRAIN);
                self.give_up(vec![key], &NotSent::Closed, Unknown::SessionEnded);
            }
            None => {
                self.clear_lobby(NotSent::Closed, |it| (it.from, it.to, it.tag) == (from, to, tag))
            }
        }
    }

    /// Enforces a session's deadlines, and sends what has waited for a time. Returns whether the
    /// session still has a use.
    pub(super) fn tend(&mut self, key: SessionKey) -> bool {
        let (now, acked) = (self.cx.now.mono, self.cx.sessions[key].acked.at);
        let expired = self.select(key, |message| message.due(acked) <= now);
        if !expired.is_empty() {
            let why = self.hindrance(key);
            self.give_up(expired, &why, Unknown::TimedOut);
            let session = &mut self.cx.sessions[key];
            let is_live = |piece: &Piece| self.cx.messages.contains_key(piece.message);
            self.peers[session.peer].backlog.retain(is_live);
            session.parked.retain(is_live);
            session.turnstiles.iter_mut().flatten().for_each(|it| it.retain(is_live));
        }
        if !self.cx.sessions[key].is_open() {
            return self.greet(key);
        }
        let mut next = self.ask_the_time(key).min(self.send_signpost(key));
        let cx = &mut self.cx;
        let session = &mut cx.sessions[key];
        let is_over = session.is_retired || session.channel().is_some_and(|it| it.is_old(now));
        if is_over && session.messages.is_empty() && session.predecessors.is_empty() {
            return false;
        }
        let (peer, mut overdue, mut missing) = (&mut self.peers[session.peer], vec![], vec![]);
        for &key in session.messages.values() {
            let message = &cx.messages[key];
            if message.ask_at <= now {
                if message.lacks_reply { &mut missing } else { &mut overdue }
                    .push((message.ask_at, key));
            }
            let hold = Some(message.hold_until).filter(|&it| it > now).unwrap_or(Mono::NEVER);
            next = next.min(message.due(acked)).min(message.ask_at).min(hold);
        }
        // Asking a peer that does not ack would only fill its backlog.
        if !peer.is_lost() && !session.is_disowned {
            if overdue.len() > ASKS_AT_ONCE {
                overdue.select_nth_unstable(ASKS_AT_ONCE);
            }
            for &(_, key) in overdue.iter().take(ASKS_AT_ONCE).chain(&missing) {
                cx.messages[key].ask_at = now + RETRY;
                session.parked.push(Piece::ask(key));
            }
        }
        for place in &mut session.turnstiles {
            if let Some(turnstile) = place.as_mut().filter(|it| it.due <= now) {
                turnstile.on_due(now);
                session.parked.extend(turnstile.next());
            }
            place.take_if(|it| it.is_idle());
            next = place.as_ref().map_or(next, |it| it.due.min(next));
        }
        if session.liveness_probe.is_none() {
            peer.end_liveness_probe(session);
        }
        if !session.is_disowned {
            std::mem::take(&mut session.parked).into_iter().for_each(|it| peer.backlog.push(it));
        }
        let next = next.min(session.heard + SENDER_IDLE);
        peer.settle(cx);
        cx.wake_by(key, next.max(now + GRAIN));
        true
    }

    /// What has kept a session's messages from leaving.
    pub(super) fn hindrance(&mut self, key: SessionKey) -> NotSent {
        let peer = &mut self.peers[self.cx.sessions[key].peer];
        let has_path = peer.path(&mut self.cx).is_some();
        let route = &self.cx.routes.all[peer.route];
        let (session, now) = (&self.cx.sessions[key], self.cx.now.mono);
        match &session.phase {
            _ if route.paths.is_empty() => {
                route.lack.clone().map_or(NotSent::LookupTimedOut, NotSent::NoPaths)
            }
            _ if !has_path => NotSent::PathsDown,
            // A host that takes no more sessions refuses only so many a second.
            Phase::Greeting(hello) => hello.obstacle.clone().unwrap_or(
                match peer.turned_away_at > Mono(0) && now - peer.turned_away_at < PROMISE {
                    true => NotSent::Declined(Refusal::Busy),
                    false => NotSent::NoAnswer,
                },
            ),
            Phase::Open(_) if peer.is_lost() || session.liveness_probe.is_some() => {
                NotSent::NoAnswer
            }
            Phase::Open(_) => NotSent::Busy,
        }
    }
}

#[cfg(test)]
impl Sender {
    /// Lets `count` packet numbers go by at every peer.
    pub fn skip_numbers(&mut self, count: u64) {
        self.peers.values_mut().for_each(|peer| peer.flight.skip(count));
    }
}
