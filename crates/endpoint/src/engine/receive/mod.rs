//! The receiving half of a host: it accepts sessions, and answers on the path that each packet
//! came by.

mod inbox;

use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddr;
use std::time::Duration;

use foldhash::HashMap;
use smallvec::SmallVec;
use tessa_clock::{Budget, Mono, Now};
use tessa_trust::TrustStore;
use tessa_underlay::prefetch;
use tessa_wire::{Packet, RawPath, ScionAddr};

pub(super) use self::inbox::charge;
use self::inbox::{Inbox, Taken};
use super::outbox::{Outbox, Way};
use super::{Endpoint, SENDER_IDLE};
use crate::packet::{Frame, Kind, Note, Prefix, Verdict};
use crate::session::{HandshakeError, Hello, Keys};
use crate::{Address, Delivery, EndpointId, Event, Refusal, Token};

/// The most incoming sessions of one host, at under 1 KB each. Past it, hellos are declined.
const MAX_SESSIONS: usize = 100_000;
/// The most sessions whose sender has yet to prove its key. Past it, the oldest is dropped.
const MAX_UNPROVEN: usize = 16_384;
/// A silent sender loses its unfinished messages after this long, and its session well after it
/// has stopped using it.
const UNFINISHED_IDLE: Duration = Duration::from_secs(30);
const SESSION_IDLE: Duration = SENDER_IDLE.saturating_add(Duration::from_secs(120));
const SWEEP_EVERY: Duration = Duration::from_secs(30);

pub(super) struct Receiver {
    sessions: HashMap<u64, Box<Incoming>>,
    unproven: VecDeque<u64>,
    /// Sessions with notes to send.
    to_answer: Vec<u64>,
    handshakes: Budget,
    refusals: Budget,
    sweep_at: Mono,
}

/// A received packet of the message protocol.
pub(super) struct Arrival<'a> {
    pub packet: Packet<&'a [u8]>,
    /// The router, or the neighbour in this network, that handed it over.
    pub via: SocketAddr,
    pub src: ScionAddr,
    pub prefix: Prefix,
    pub body: &'a [u8],
}

/// What the receiving half borrows from the rest of the host.
pub(super) struct Context<'a> {
    pub now: Now,
    pub out: &'a mut Outbox,
    pub endpoints: &'a mut BTreeMap<EndpointId, Endpoint>,
}

struct Incoming {
    from: Address,
    to: EndpointId,
    keys: Keys,
    /// The answer to its hello, until the sender has proved its key.
    welcome: Option<Vec<u8>>,
    inbox: Inbox,
    heard: Mono,
    /// The way back, and the bytes of the path that it reverses.
    back: (RawPath, SocketAddr),
    came_by: Vec<u8>,
    notes: SmallVec<[Note; 2]>,
    receipts_sent: u32,
}

impl Receiver {
    pub fn new() -> Receiver {
        Receiver {
            sessions: HashMap::default(),
            unproven: VecDeque::new(),
            to_answer: Vec::new(),
            // About a quarter of a core at most goes to handshakes.
            handshakes: Budget::new(2000, 2000),
            refusals: Budget::new(5000, 1000),
            sweep_at: Mono::NEVER,
        }
    }

    pub fn knows(&self, session: u64) -> bool {
        self.sessions.contains_key(&session)
    }

    /// Starts loading what the data packets of these sessions will need.
    pub fn prefetch(&self, ids: impl Iterator<Item = u64> + Clone) {
        let sessions = ids.filter_map(|id| self.sessions.get(&id)).map(Box::as_ref);
        sessions.clone().for_each(prefetch);
        for session in sessions {
            session.inbox.prefetch();
            prefetch(&session.came_by[..]);
            prefetch(session.back.0.as_bytes());
        }
    }

    /// Takes a hello. `None` means that it is not genuine.
    pub fn on_hello(&mut self, it: &Arrival, trust: &TrustStore, cx: &mut Context) -> Option<()> {
        let hello = Hello::parse(it.body).filter(|hello| hello.session() == it.prefix.session)?;
        if !self.knows(it.prefix.session)
            && let Err(refusal) = self.accept(it, &hello, trust, cx)
        {
            return self.refuse(it, refusal?, cx);
        }
        match &self.sessions.get(&it.prefix.session)?.welcome {
            Some(welcome) => reply(it, Kind::Welcome, welcome, cx.out),
            None => Some(()),
        }
    }

    /// Opens the session of a new hello. The error is `None` if the hello deserves no answer.
    fn accept(
        &mut self,
        it: &Arrival,
        hello: &Hello,
        trust: &TrustStore,
        cx: &mut Context,
    ) -> Result<(), Option<Refusal>> {
        let host = it.src.socket_addr().ok_or(None)?;
        let from = Address { isd_as: it.src.isd_as, host, endpoint: hello.from };
        let endpoint = cx.endpoints.get(&hello.to).ok_or(Refusal::NoEndpoint)?;
        if !endpoint.admits(from.isd_as) {
            return Err(Some(Refusal::NotAllowed));
        }
        if self.sessions.len() >= MAX_SESSIONS || !self.handshakes.take(cx.now.mono) {
            return Err(Some(Refusal::Busy));
        }
        let knows_replaced = self.knows(hello.replaces);
        let answer = hello.answer(&endpoint.identity, from, knows_replaced, trust, cx.now.wall);
        let (keys, welcome) = answer.map_err(|error| {
            tracing::debug!(%from, %error, "declined a hello");
            (!matches!(error, HandshakeError::Damaged)).then_some(Refusal::Untrusted)
        })?;
        let session = Incoming {
            from,
            to: hello.to,
            keys,
            welcome: Some(welcome),
            inbox: Inbox::default(),
            heard: cx.now.mono,
            back: (RawPath::empty(), it.via),
            came_by: Vec::new(),
            notes: SmallVec::new(),
            receipts_sent: 0,
        };
        self.sessions.insert(it.prefix.session, Box::new(session));
        self.unproven.push_back(it.prefix.session);
        if self.unproven.len() > MAX_UNPROVEN
            && let Some(oldest) = self.unproven.pop_front()
            && self.sessions.get(&oldest).is_some_and(|session| session.welcome.is_some())
        {
            self.sessions.remove(&oldest);
        }
        self.sweep_at = self.sweep_at.min(cx.now.mono + SWEEP_EVERY);
        Ok(())
    }

    fn refuse(&mut self, it: &Arrival, refusal: Refusal, cx: &mut Context) -> Option<()> {
        if !self.refusals.take(cx.now.mono) {
            return Some(());
        }
        reply(it, Kind::Refusal, &[refusal as u8], cx.out)
    }

    /// Takes a data packet. `None` means that it is not genuine.
    pub fn on_data(&mut self, it: &Arrival, scratch: &mut Vec<u8>, cx: &mut Context) -> Option<()> {
        let Prefix { session: id, number, .. } = it.prefix;
        let Some(session) = self.sessions.get_mut(&id) else {
            return self.refuse(it, Refusal::UnknownSession, cx);
        };
        let clear = it.prefix.to_bytes();
        let frame =
            Frame::parse(session.keys.opening.open(number.into(), &clear, it.body, scratch)?)?;
        (session.welcome, session.heard) = (None, cx.now.mono);
        if session.came_by != it.packet.path_bytes() || session.back.1 != it.via {
            let back = it.packet.reply_path().ok()?;
            session.answer(id, cx.out);
            session.back = (back, it.via);
            it.packet.path_bytes().clone_into(&mut session.came_by);
        }
        if session.notes.is_empty() {
            self.to_answer.push(id);
        }
        let Frame::Chunk(chunk) = frame else {
            // Each probe gets a receipt of its own, so that it tests the way back too.
            session.note(Verdict::Arrived, number);
            session.answer(id, cx.out);
            return Some(());
        };
        let taken = session.inbox.take(chunk, &mut cx.endpoints.get_mut(&session.to)?.inbox_bytes);
        let has_room = !matches!(taken, Taken::NoRoom);
        session.note(if has_room { Verdict::Arrived } else { Verdict::NoRoom }, number);
        match taken {
            Taken::Whole(body) => {
                let (to, from, len) = (session.to, session.from, chunk.total);
                let token = Token { session: id, message: chunk.message, endpoint: to, len };
                cx.out.events.push_back(Event::Delivered(Delivery { to, from, body, token }));
            }
            Taken::Duplicate { acknowledged } => {
                cx.out.stats.duplicates += 1;
                if acknowledged {
                    session.note(Verdict::Acknowledged, chunk.message);
                }
            }
            Taken::Part | Taken::NoRoom => {}
        }
        Some(())
    }

    pub fn acknowledge(&mut self, token: Token) {
        let Some(session) = self.sessions.get_mut(&token.session) else { return };
        if session.inbox.acknowledge(token.message) {
            if session.notes.is_empty() {
                self.to_answer.push(token.session);
            }
            session.note(Verdict::Acknowledged, token.message);
        }
    }

    /// Ends the sessions of the pairs that `doomed` picks.
    pub fn end_where(&mut self, cx: &mut Context, doomed: impl Fn(EndpointId, Address) -> bool) {
        self.sessions.retain(|_, session| {
            let ends = doomed(session.to, session.from);
            if ends {
                session.drop_unfinished(cx);
            }
            !ends
        });
    }

    /// Sends the receipts that have gathered.
    pub fn flush(&mut self, out: &mut Outbox) {
        for id in self.to_answer.drain(..) {
            if let Some(session) = self.sessions.get_mut(&id) {
                session.answer(id, out);
            }
        }
    }

    /// Forgets senders that have fallen silent.
    pub fn advance(&mut self, cx: &mut Context) {
        let now = cx.now.mono;
        if now >= self.sweep_at {
            self.sessions.retain(|_, session| {
                if now - session.heard >= UNFINISHED_IDLE {
                    session.drop_unfinished(cx);
                }
                now - session.heard < SESSION_IDLE
            });
            self.sweep_at = if self.sessions.is_empty() { Mono::NEVER } else { now + SWEEP_EVERY };
        }
    }

    pub fn deadline(&self) -> Mono {
        self.sweep_at
    }
}

impl Incoming {
    fn note(&mut self, verdict: Verdict, number: u32) {
        let continues = |note: &&mut Note| {
            note.verdict == verdict && note.numbers().end == number && note.count < u8::MAX
        };
        match self.notes.iter_mut().rev().take(2).find(continues) {
            Some(note) => note.count += 1,
            None => self.notes.push(Note { verdict, first: number, count: 1 }),
        }
    }

    fn answer(&mut self, id: u64, out: &mut Outbox) {
        let way = Way { dst: self.from.socket(), path: &self.back.0, next_hop: self.back.1 };
        for notes in self.notes.chunks(Note::PER_PACKET) {
            // Numbers are nonces: a session that has used them all falls silent.
            let Some(number) = self.receipts_sent.checked_add(1) else { break };
            self.receipts_sent = number;
            let prefix = Prefix { kind: Kind::Receipt, session: id, number };
            out.send(way, prefix, Some(&self.keys.sealing), |out| {
                Note::write_all(out, self.inbox.acknowledged_below(), notes);
            });
        }
        self.notes.clear();
    }

    fn drop_unfinished(&mut self, cx: &mut Context) {
        let mut closed = 0;
        let endpoint = cx.endpoints.get_mut(&self.to);
        self.inbox
            .drop_unfinished(u32::MAX, endpoint.map_or(&mut closed, |it| &mut it.inbox_bytes));
    }
}

/// Answers a packet in clear, on its reversed path.
fn reply(to: &Arrival, kind: Kind, body: &[u8], out: &mut Outbox) -> Option<()> {
    let way = Way { dst: to.src, path: &to.packet.reply_path().ok()?, next_hop: to.via };
    out.send(way, Prefix { kind, ..to.prefix }, None, |out| out.extend_from_slice(body));
    Some(())
}
