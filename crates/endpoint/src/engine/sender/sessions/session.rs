//! One endpoint's messages to one other: their numbers, their deadlines and their outcomes.

use std::time::Duration;

use tessa_clock::Mono;

use super::hello::Hello;
use super::numbered::Numbered;
use super::signpost::Signpost;
use super::turnstile::Turnstile;
use super::{MessageKey, Messages, SessionKey};
use crate::engine::channel::Channel;
use crate::engine::sender::PeerKey;
use crate::engine::sender::admission::Piece;
use crate::engine::sender::tuning::{PROMISE, RETRY};
use crate::{Address, EndpointId};

/// So many overdue acknowledgements are asked for at a time. The receipt for one covers many
/// others too. It repeats no other reply, so each that is known to be missing is asked for besides.
const ASKS_AT_ONCE: usize = 16;
/// A session's deadlines are looked at no more often than this, and a message that found no room
/// waits as long.
pub const GRAIN: Duration = Duration::from_millis(50);

pub struct Session {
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
    pub(super) next_message: u32,
    /// What waits for the session to open, for its peer to own it again, or for room there.
    pub parked: Vec<Piece>,
    /// The message whose liveness probe is out, and the unsent ones that wait for its ack.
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
    pub(super) wake: Mono,
}

/// When a packet of a session was last acked, and when the newest such packet left. Unlike a
/// receipt's mere arrival, no replay moves these.
#[derive(Clone, Copy, Default)]
pub struct Acked {
    pub at: Mono,
    pub sent: Mono,
}

impl Acked {
    /// Takes the ack of a packet that left at `sent`. One that is read much later may have waited
    /// for a paused host, and does not show that the peer is there now.
    #[inline]
    pub fn note(&mut self, sent: Mono, now: Mono) {
        (self.at, self.sent) = (self.at.max(now.min(sent + PROMISE)), self.sent.max(sent));
    }
}

pub enum Phase {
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

    /// Takes the whole of a new message, and returns a piece that may go to the peer. Also returns when what
    /// waits here must be looked at.
    #[inline]
    pub fn admit(&mut self, piece: Piece, has_been_tried: bool) -> (Option<Piece>, Mono) {
        if let Phase::Greeting(hello) = &self.phase {
            self.parked.push(piece);
            (None, hello.due(true))
        } else if let Some(turnstile) = &mut self.turnstiles[usize::from(piece.is_large)] {
            (turnstile.admit(piece, has_been_tried), turnstile.due)
        } else {
            (Some(piece), Mono::NEVER)
        }
    }

    /// The peer has returned a small or a large message, so others of that kind wait.
    pub fn hold_back(&mut self, is_large: bool, now: Mono) {
        self.turnstiles[usize::from(is_large)]
            .get_or_insert_with(|| Turnstile::new(now).into())
            .shut();
    }

    /// Returns what has waited for its liveness probe.
    pub fn end_liveness_probe(&mut self) -> Vec<Piece> {
        self.liveness_probe = None;
        std::mem::take(&mut self.awaiting_liveness)
    }

    /// It has moved to the peer of a new policy, where all its messages go again. Its old paths may have been busy.
    pub fn start_over(&mut self, were_busy: bool, messages: &Messages, now: Mono) {
        self.parked = self.messages.values().map(|&key| Piece::of(key, &messages[key])).collect();
        (self.liveness_probe, self.awaiting_liveness, self.turnstiles) = Default::default();
        self.signpost = self.is_open().then(|| Signpost::new(were_busy, now).into());
    }

    /// Drops the pieces of messages that have ended.
    pub fn drop_settled(&mut self, messages: &Messages) {
        let is_live = |piece: &Piece| messages.contains_key(piece.message);
        self.parked.retain(is_live);
        self.turnstiles.iter_mut().flatten().for_each(|it| it.retain(is_live));
    }

    /// Whether it takes no more messages, and nothing waits for it.
    pub fn is_finished(&self, now: Mono) -> bool {
        let is_over = self.is_retired || self.channel().is_some_and(|it| it.is_old(now));
        is_over && self.messages.is_empty() && self.predecessors.is_empty()
    }

    /// Parks the questions for overdue acknowledgements, if it `may_ask`, and what its turnstiles let pass.
    /// Returns when something of its messages is next due.
    pub fn park_what_is_due(&mut self, may_ask: bool, messages: &mut Messages, now: Mono) -> Mono {
        let (mut next, mut overdue, mut missing) = (Mono::NEVER, vec![], vec![]);
        for &key in self.messages.values() {
            let message = &messages[key];
            if message.ask_at <= now {
                if message.lacks_reply { &mut missing } else { &mut overdue }
                    .push((message.ask_at, key));
            }
            let hold = Some(message.hold_until).filter(|&it| it > now).unwrap_or(Mono::NEVER);
            next = next.min(message.due(self.acked.at)).min(message.ask_at).min(hold);
        }
        if may_ask && !self.is_disowned {
            if overdue.len() > ASKS_AT_ONCE {
                overdue.select_nth_unstable(ASKS_AT_ONCE);
            }
            for &(_, key) in overdue.iter().take(ASKS_AT_ONCE).chain(&missing) {
                messages[key].ask_at = now + RETRY;
                self.parked.push(Piece::ask(key));
            }
        }
        for place in &mut self.turnstiles {
            if let Some(turnstile) = place.as_mut().filter(|it| it.due <= now) {
                turnstile.on_due(now);
                self.parked.extend(turnstile.next());
            }
            place.take_if(|it| it.is_idle());
            next = place.as_ref().map_or(next, |it| it.due.min(next));
        }
        next
    }
}
