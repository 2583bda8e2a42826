//! One endpoint's messages to one peer, from submission to outcome.

use std::collections::VecDeque;
use std::time::Duration;

use smallvec::SmallVec;
use tessa_clock::Mono;

use super::flight::Sent;
use super::transmit::{Cargo, Piece};
use super::{SessionKey, Shared};
use crate::engine::channel::{Channel, Content, Greeting};
use crate::engine::numbered::Numbered;
use crate::engine::pace::Window;
use crate::engine::{MAX_OPEN_MESSAGES, MAX_SESSION_BYTES, SENDER_IDLE};
use crate::paths::{Chooser, Favourite, RouteKey};
use crate::ranges::Ranges;
use crate::{Address, EndpointId, Event, NotSent, Outcome, Settled, SharedPath, Unknown};

/// How often to ask for an acknowledgement that is overdue, and for how many messages at once.
pub(super) const ASK_EVERY: Duration = Duration::from_millis(250);
const ASKS_AT_ONCE: usize = 16;
/// Deadlines are looked at no more often than this.
const DEADLINE_GRAIN: Duration = Duration::from_millis(20);
/// The most that a slow peer is waited for, and how long its slowness is remembered.
const MAX_LAG: Duration = Duration::from_millis(1500);
const LAG_MEMORY: Duration = Duration::from_secs(1);

pub(super) struct Session {
    pub key: SessionKey,
    pub from: EndpointId,
    pub to: Address,
    pub route: RouteKey,
    pub favourite: Option<Favourite>,
    pub stage: Stage,
    /// Its name on the wire, once it has a hello.
    pub id: u64,
    /// The older session that the peer seems to have forgotten.
    pub replaces: Option<u64>,
    /// It only finishes the messages that it has.
    pub retired: bool,
    pub messages: Numbered<Message>,
    /// Bytes in `messages`.
    pub held: usize,
    /// The first message with bytes that have never been sent.
    pub next_unsent: u32,
    /// What must be sent before any new bytes.
    pub again: VecDeque<Piece>,
    pub sent: Numbered<Sent>,
    pub window: Window,
    /// Losses since the last receipt for which no part is a likely cause.
    pub unanswered: u8,
    /// Why the handshake has not succeeded, if the peer has given a sign.
    pub obstacle: Option<Box<NotSent>>,
    /// Until when the application waits to hear that the session is open.
    pub connect_until: Option<Mono>,
    pub hold_until: Mono,
    pub heard: Mono,
    /// When the latest packet that was answered had been sent.
    pub reached: Mono,
    /// The peer answers on no path, so one piece at a time is enough to find out when it does.
    pub is_silent: bool,
    /// Some lost packet waits for a sign that the peer is alive.
    pub has_unexplained: bool,
    /// While it searches all its paths for one that works, the size of the probes.
    pub search: Option<u16>,
    pub wake: Mono,
    /// It is in the queue for the host's throttle.
    pub throttled: bool,
    /// How far the peer is behind on every path, and until when that is believed.
    lag: (Duration, Mono),
    salt: u32,
}

pub(super) enum Stage {
    /// No hello has been made: there is no path yet, or the last one led nowhere.
    New,
    Opening(Box<Greeting>),
    Open(Channel),
}

pub(super) struct Message {
    pub body: Content,
    pub tag: u64,
    pub submitted: Mono,
    pub deadline: Mono,
    /// Bytes that have been sent at least once.
    pub sent: u32,
    pub arrived: Ranges,
    /// Once all of it has arrived: when to ask for the acknowledgement.
    pub ask_at: Mono,
    pub resent: bool,
    pub first_sent: Mono,
    /// Empty until some of it has left.
    pub paths: SmallVec<[SharedPath; 1]>,
}

impl Message {
    pub fn new(body: Content, tag: u64, submitted: Mono, timeout: Duration) -> Message {
        Message {
            body,
            tag,
            submitted,
            deadline: submitted + timeout,
            sent: 0,
            arrived: Ranges::default(),
            ask_at: Mono::NEVER,
            resent: false,
            first_sent: Mono::NEVER,
            paths: SmallVec::new(),
        }
    }

    pub fn len(&self) -> u32 {
        self.body.len() as u32
    }

    pub fn has_arrived(&self) -> bool {
        self.ask_at != Mono::NEVER
    }
}

impl Session {
    pub fn new(key: SessionKey, from: EndpointId, to: Address, cx: &mut Shared) -> Session {
        let route = cx.paths.join(to.isd_as, &cx.endpoints[&from].policy, key);
        Session {
            key,
            from,
            to,
            route,
            favourite: None,
            stage: Stage::New,
            id: 0,
            replaces: None,
            retired: false,
            messages: Numbered::new(),
            held: 0,
            next_unsent: 0,
            again: VecDeque::new(),
            sent: Numbered::new(),
            window: Window::new(),
            unanswered: 0,
            obstacle: None,
            connect_until: None,
            hold_until: Mono(0),
            lag: (Duration::ZERO, Mono(0)),
            heard: cx.now.mono,
            reached: Mono(0),
            is_silent: false,
            has_unexplained: false,
            search: None,
            wake: Mono::NEVER,
            throttled: false,
            salt: cx.random.u32(..),
        }
    }

    pub fn is_open(&self) -> bool {
        matches!(self.stage, Stage::Open(_))
    }

    pub fn chooser(&self) -> Chooser {
        let can_probe = self.is_open() && !self.retired && !self.is_peer_at_fault();
        Chooser { session: self.key, route: self.route, salt: self.salt, can_probe }
    }

    pub fn lag(&self, now: Mono) -> Duration {
        if now < self.lag.1 { self.lag.0 } else { Duration::ZERO }
    }

    pub fn set_lag(&mut self, lag: Duration, now: Mono) {
        self.lag = (lag.min(MAX_LAG), now + LAG_MEMORY);
    }

    /// Whether new messages belong in a new session.
    pub fn is_worn(&self, now: Mono) -> bool {
        matches!(&self.stage, Stage::Open(channel) if channel.is_worn(now))
    }

    pub fn has_room(&self, len: usize) -> bool {
        self.messages.len() < MAX_OPEN_MESSAGES && self.held + len <= MAX_SESSION_BYTES
    }

    pub fn add(&mut self, message: Message, cx: &mut Shared) {
        self.held += message.body.len();
        cx.held += message.body.len();
        cx.unsent += message.body.len();
        self.wake_by(message.deadline, cx);
        self.messages.push(message);
    }

    fn take(&mut self, number: u32, cx: &mut Shared) -> Option<Message> {
        let message = self.messages.remove(number)?;
        self.held -= message.body.len();
        cx.held -= message.body.len();
        cx.unsent -= (message.len() - message.sent) as usize;
        Some(message)
    }

    /// Takes out the messages that are `wanted`, as if they had never been sent.
    pub fn take_back(
        &mut self,
        wanted: impl Fn(&Message) -> bool,
        cx: &mut Shared,
    ) -> Vec<Message> {
        let numbers = self.numbers(wanted);
        numbers.into_iter().filter_map(|number| self.take_one_back(number, cx)).collect()
    }

    pub fn take_one_back(&mut self, number: u32, cx: &mut Shared) -> Option<Message> {
        let Message { body, tag, submitted, deadline, paths, resent, .. } =
            self.take(number, cx)?;
        let resent = resent || !paths.is_empty();
        Some(Message { resent, ..Message::new(body, tag, submitted, deadline - submitted) })
    }

    fn numbers(&mut self, wanted: impl Fn(&Message) -> bool) -> Vec<u32> {
        self.messages.iter_mut().filter(|(_, message)| wanted(message)).map(|(n, _)| n).collect()
    }

    pub fn settle(&mut self, number: u32, outcome: Outcome, cx: &mut Shared) {
        if let Some(Message { tag, resent, paths, deadline, .. }) = self.take(number, cx) {
            let settled =
                Settled { tag, from: self.from, to: self.to, outcome, deadline, resent, paths };
            cx.out.events.push_back(Event::Settled(settled));
        }
    }

    /// Gives up on the messages that are `due`: as not sent, if nothing of them has left.
    pub fn give_up(
        &mut self,
        due: impl Fn(&Message) -> bool,
        (not_sent, unknown): (NotSent, Unknown),
        cx: &mut Shared,
    ) {
        for number in self.numbers(due) {
            let outcome = match self.messages.get(number) {
                Some(message) if message.paths.is_empty() => Outcome::NotSent(not_sent.clone()),
                _ => Outcome::Unknown(unknown),
            };
            self.settle(number, outcome, cx);
        }
    }

    pub fn report_connection(&mut self, result: Result<u64, NotSent>, cx: &mut Shared) {
        if self.connect_until.take().is_some() {
            cx.out.events.push_back(Event::Connected { from: self.from, to: self.to, result });
        }
    }

    /// Makes sure that [`Session::tend`] runs by `at`.
    pub fn wake_by(&mut self, at: Mono, cx: &mut Shared) {
        if at < self.wake {
            cx.chores.remove(&(self.wake, self.key));
            cx.chores.insert((at, self.key));
            self.wake = at;
        }
    }

    /// Enforces deadlines and asks for overdue acknowledgements. Returns whether the session still
    /// has a use.
    pub fn tend(&mut self, cx: &mut Shared) -> bool {
        let now = cx.now.mono;
        if self.messages.iter_mut().any(|(_, message)| message.deadline <= now) {
            let why = (self.hindrance(cx), Unknown::TimedOut);
            self.give_up(|message| message.deadline <= now, why, cx);
        }
        if self.connect_until.is_some_and(|until| until <= now) {
            let why = self.hindrance(cx);
            self.report_connection(Err(why), cx);
        }
        let mut next = self.connect_until.unwrap_or(Mono::NEVER);
        let mut asks = 0;
        for (number, message) in self.messages.iter_mut() {
            if message.ask_at <= now {
                message.ask_at = now + ASK_EVERY;
                if asks < ASKS_AT_ONCE && self.again.len() < ASKS_AT_ONCE {
                    self.again.push_back(Piece::new(Cargo::Ask(number)));
                    asks += 1;
                }
            }
            next = next.min(message.deadline).min(message.ask_at);
        }
        if next == Mono::NEVER && (self.retired || !self.is_open() || self.is_worn(now)) {
            return false;
        }
        self.wake_by(next.min(self.heard + SENDER_IDLE).max(now + DEADLINE_GRAIN), cx);
        self.pump(cx);
        true
    }

    /// What has kept waiting messages from leaving.
    fn hindrance(&self, cx: &mut Shared) -> NotSent {
        let route = &cx.paths.routes[self.route];
        if route.paths.is_empty() {
            route.lack.clone().map_or(NotSent::LookupTimedOut, NotSent::NoPaths)
        } else if cx.paths.best(self.chooser(), cx.now).is_none() {
            NotSent::PathsDown
        } else if self.is_open() && !self.is_peer_at_fault() {
            NotSent::Busy
        } else {
            self.obstacle.as_deref().cloned().unwrap_or(NotSent::NoAnswer)
        }
    }
}
