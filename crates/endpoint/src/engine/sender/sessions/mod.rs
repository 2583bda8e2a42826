//! The host's outgoing sessions and their messages: numbers, deadlines, outcomes, and the packets that carry them.
//!
//! Nothing here knows of paths' health, limits or retries. Only a function that is given [`Sessions`] to change
//! can send a packet or end a message.

mod chores;
mod fate;
mod hello;
mod message;
mod numbered;
mod pairs;
mod session;
mod signpost;
mod turnstile;

use std::sync::Arc;

use foldhash::HashMap;
use slotmap::{SlotMap, new_key_type};
use smallvec::SmallVec;
use tessa_clock::Mono;
use tessa_underlay::Table;

use self::chores::Chores;
pub use self::fate::End;
pub use self::hello::{Hello, LEISURE};
pub use self::message::{Message, charge};
use self::pairs::Pairs;
pub use self::session::{Acked, GRAIN, Phase, Session};
pub use self::signpost::Signpost;
use super::admission::Piece;
use super::paths::PathState;
use super::recovery::Cargo;
use crate::engine::ahead::Vacancies;
use crate::engine::channel::{Channel, Part};
use crate::engine::outbox::{Outbox, Way};
use crate::packet::{Note, Verdict};
use crate::{Address, EndpointId, Event, NotSent, Outcome, Reply, Settled, Submission, Witness};

new_key_type! {
    pub struct SessionKey;
    pub struct MessageKey;
}

/// The unsettled messages of a host.
pub type Messages = SlotMap<MessageKey, Message>;

/// All outgoing sessions, and the outbox that their packets and outcomes go to.
pub struct Sessions {
    pub out: Outbox,
    /// Each packet of a message brings an [`Event::Transmitted`].
    pub traces: bool,
    /// By their messages' tags.
    pub witnesses: HashMap<u64, Arc<dyn Witness>>,
    pub all: SlotMap<SessionKey, Session>,
    /// By their names on the wire.
    pub by_id: Table<u64, SessionKey>,
    pairs: Pairs,
    pub messages: Messages,
    /// What all messages count for.
    held: usize,
    vacant: Vacancies<MessageKey, Message>,
    chores: Chores,
}

impl Sessions {
    pub fn new(out: Outbox) -> Sessions {
        let (traces, witnesses, all, by_id, pairs) = Default::default();
        let (messages, held, vacant, chores) = Default::default();
        Sessions { out, traces, witnesses, all, by_id, pairs, messages, held, vacant, chores }
    }

    /// What all messages count for against the limits on memory.
    #[inline]
    pub fn held(&self) -> usize {
        self.held
    }

    /// Begins a session that has no peer yet.
    pub fn begin(&mut self, from: EndpointId, to: Address, now: Mono) -> SessionKey {
        let key = self.all.insert(Session::new(from, to, now));
        self.pairs.insert((from, to), key);
        key
    }

    /// The sessions of an endpoint: those with the peer `to`, or else all.
    pub fn of(&mut self, from: EndpointId, to: Option<Address>) -> Vec<SessionKey> {
        let all = || self.pairs.of(from).collect();
        let keys: Vec<_> = to.map_or_else(all, |to| self.between(from, to).into());
        self.out.stats.scanned += keys.len() as u64;
        keys
    }

    /// The sessions of a pair, the oldest first.
    pub fn between(&self, from: EndpointId, to: Address) -> &[SessionKey] {
        self.pairs.between(from, to)
    }

    /// This looks at every session, so it is only for an event that may touch them all.
    pub fn keys_where(&mut self, wanted: impl Fn(&Session) -> bool) -> Vec<SessionKey> {
        self.out.stats.scanned += self.all.len() as u64;
        self.all.iter().filter(|(_, session)| wanted(session)).map(|(key, _)| key).collect()
    }

    /// The messages of a session that are `wanted`.
    pub fn select(&self, key: SessionKey, wanted: impl Fn(&Message) -> bool) -> Vec<MessageKey> {
        let messages = self.all[key].messages.values().copied();
        messages.filter(|&it| wanted(&self.messages[it])).collect()
    }

    /// Whether a session has ended, or its peer says that it has.
    pub fn is_disowned(&self, key: SessionKey) -> bool {
        self.all.get(key).is_none_or(|it| it.is_disowned)
    }

    pub fn hello(&mut self, key: SessionKey) -> Option<&mut Hello> {
        let Phase::Greeting(hello) = &mut self.all[key].phase else { return None };
        Some(hello)
    }

    /// Forgets a session that has no messages.
    pub fn remove(&mut self, key: SessionKey) -> Option<Session> {
        let session = self.all.remove(key)?;
        self.chores.set(key, Mono::NEVER);
        self.pairs.remove((session.from, session.to), key);
        session.id().and_then(|id| self.by_id.remove(&id));
        Some(session)
    }

    /// Makes sure that a session is tended by `at`.
    #[inline]
    pub fn wake_by(&mut self, key: SessionKey, at: Mono) {
        let session = &mut self.all[key];
        if at < session.wake {
            self.chores.set(key, at);
            session.wake = at;
        }
    }

    /// When the next session must be tended.
    pub fn due(&self) -> Mono {
        self.chores.first().map_or(Mono::NEVER, |(at, _)| at)
    }

    /// The next session whose time has come.
    #[inline]
    pub fn first_due(&self, now: Mono) -> Option<SessionKey> {
        self.chores.first().filter(|it| it.0 <= now).map(|it| it.1)
    }

    /// Takes that session off the agenda.
    pub fn pop_due(&mut self) {
        if let Some((_, key)) = self.chores.first() {
            self.chores.set(key, Mono::NEVER);
            self.all[key].wake = Mono::NEVER;
        }
    }

    /// Starts loading its place there.
    #[inline]
    pub fn prefetch_chore(&self, key: SessionKey) {
        self.chores.prefetch(key);
    }

    /// Gives a message its number in a session, and returns the whole of it as a piece. The caller adds its
    /// charge to the peer.
    #[inline(always)]
    pub fn insert(&mut self, key: SessionKey, mut message: Message) -> Piece {
        let (session, charge) = (&mut self.all[key], charge(message.content.len()));
        let number = session.next_message;
        (message.session, message.number) = (key, number);
        let message = self.vacant.insert(&mut self.messages, message);
        session.next_message += 1;
        session.messages.insert(number, message);
        let piece = Piece::of(message, &self.messages[message]);
        session.held[usize::from(piece.is_large)] += charge;
        self.held += charge;
        piece
    }

    /// Takes a message out of its session. The caller takes its charge off the peer.
    pub fn take(&mut self, key: MessageKey, now: Mono) -> Message {
        let message = self.vacant.remove(&mut self.messages, key);
        let message = message.expect("a session names only live messages");
        let (session, charge) = (&mut self.all[message.session], charge(message.content.len()));
        session.messages.remove(message.number);
        session.held[usize::from(message.is_large())] -= charge;
        self.held -= charge;
        if session.liveness_probe.take_if(|it| *it == key).is_some() {
            self.wake_by(message.session, now);
        }
        message
    }

    /// Ends a message. Returns its charge, which the caller takes off the peer.
    #[must_use]
    pub fn settle(&mut self, key: MessageKey, end: End, now: Mono) -> usize {
        let (outcome, reply) = self.messages[key].fate().outcome(end);
        let Message { session, content, tag, deadline, resent, paths, .. } = self.take(key, now);
        let Session { from, to, .. } = self.all[session];
        let settled = Settled { tag, from, to, outcome, reply, deadline, resent, paths };
        self.out.tell(Event::Settled(settled));
        charge(content.len())
    }

    /// Takes the application's answer, if the message has left whole. Returns the charge that ends.
    #[must_use]
    pub fn conclude(&mut self, key: MessageKey, end: End, now: Mono) -> usize {
        if self.messages[key].is_in_doubt() { self.settle(key, end, now) } else { 0 }
    }

    /// Takes the application's bare acknowledgement. That ends no call, but shows that its reply has been lost,
    /// unless it is just behind. Returns the charge that ends.
    #[must_use]
    pub fn on_acknowledged(&mut self, key: MessageKey, now: Mono) -> usize {
        let message = &mut self.messages[key];
        if !message.content.is_call {
            return self.conclude(key, End::Acknowledged(Reply::default()), now);
        } else if message.is_in_doubt() && !std::mem::replace(&mut message.lacks_reply, true) {
            let (session, at) = (message.session, now + GRAIN);
            message.ask_at = at;
            self.wake_by(session, at);
        }
        0
    }

    /// Ends a message that has not joined a session.
    pub fn refuse(&mut self, submission: &Submission, deadline: Mono, why: NotSent) {
        let &Submission { tag, from, to, .. } = submission;
        let (outcome, (reply, paths)) = (Outcome::NotSent(why), Default::default());
        let settled = Settled { tag, from, to, outcome, reply, deadline, resent: false, paths };
        self.out.events.push_back(Event::Settled(settled));
    }

    /// The unsettled messages that a receipt's note is about.
    pub fn named_by(&self, key: SessionKey, note: Note) -> SmallVec<[MessageKey; 8]> {
        let end = if note.verdict == Verdict::Closed { u32::MAX } else { note.numbers().end };
        self.all[key].messages.within(note.first..end).map(|it| it.1).collect()
    }

    /// Answers the calls of `connect` that wait for a session, and whose time runs out `by` then.
    pub fn answer_connects(&mut self, key: SessionKey, by: Mono, result: Result<u64, NotSent>) {
        let Session { from, to, phase, .. } = &mut self.all[key];
        if let Phase::Greeting(hello) = phase {
            let event = Event::Connected { from: *from, to: *to, result };
            let ended = hello.connects.extract_if(.., |until| *until <= by);
            self.out.events.extend(ended.map(|_| event.clone()));
        }
    }

    /// How many of a message's bytes fit a packet of `mtu` bytes on a path.
    #[inline]
    pub fn room(&self, key: SessionKey, state: &PathState, mtu: u16) -> u32 {
        Channel::room(&self.out, way(&self.all[key], state), &state.path, mtu) as u32
    }

    /// Writes the packet that its peer knows by `own` number. Returns its size.
    #[inline]
    pub fn write(
        &mut self,
        (key, own): (SessionKey, u64),
        state: &PathState,
        cargo: Cargo,
        probe_size: u16,
        now: Mono,
    ) -> Option<u16> {
        let (session, out) = (&mut self.all[key], &mut self.out);
        // Numbers are nonces. A session takes no new messages once half of them have gone.
        let number = u32::try_from(own.wrapping_sub(session.offset)).ok()?;
        assert!(u64::from(number) >= session.next_number, "a nonce would be used twice");
        session.next_number = u64::from(number) + 1;
        let (way, floor, first) = (way(session, state), session.floor(), out.queued());
        let size = match (&mut session.phase, cargo) {
            (Phase::Greeting(hello), Cargo::Hello) => {
                hello.greeting.as_mut()?.send(out, way, number)
            }
            (Phase::Open(channel), Cargo::Probe | Cargo::Signpost) => {
                out.stats.probes += 1;
                channel.send_probe(out, way, number, probe_size)
            }
            (Phase::Open(channel), Cargo::Farewell) => channel.send_farewell(out, way, number),
            (Phase::Open(channel), Cargo::Lead(piece) | Cargo::Copy(piece))
                if piece.is_liveness_probe =>
            {
                out.stats.probes += 1;
                channel.send_liveness_probe(out, way, &state.path, number, piece.len)
            }
            (Phase::Open(channel), Cargo::Lead(piece) | Cargo::Copy(piece)) => {
                let message = &mut self.messages[piece.message];
                let taken = message.paths.len();
                let resend = message.note_sent(&piece, &state.path, now);
                if message.paths.len() > taken
                    && let Some(witness) = self.witnesses.get(&message.tag)
                {
                    witness.before(&state.path);
                }
                if self.traces && !piece.is_ask {
                    let (tag, path) = (message.tag, state.path.clone());
                    out.tell(Event::Transmitted { tag, path, resend });
                }
                let (content, deadline) = (&message.content, message.deadline);
                let range = piece.offset..piece.offset + piece.len;
                let part = Part { message: message.number, floor, content, range, deadline };
                channel.send_chunk(out, way, &state.path, number, part)
            }
            _ => {
                unreachable!("only a greeting sends hellos, and only an open session anything else")
            }
        };
        out.ascribe(first, session.from);
        Some(size)
    }
}

fn way<'a>(session: &Session, state: &'a PathState) -> Way<'a> {
    let next_hop = state.router.unwrap_or(session.to.host);
    Way { dst: session.to.socket(), path: state.path.raw(), next_hop }
}
