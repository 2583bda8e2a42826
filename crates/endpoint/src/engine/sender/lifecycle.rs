//! How sessions begin, move between peers and end, and how messages join and leave them.

use tessa_clock::Mono;

use super::paths::PathTable;
use super::peer::Peer;
use super::recovery::Cargo;
use super::sessions::{
    End, GRAIN, Message, MessageKey, Phase, Session, SessionKey, Sessions, charge,
};
use super::tuning::PROMISE;
use super::{PeerKey, Sender};
use crate::engine::{LINGER, SENDER_IDLE};
use crate::{Address, EndpointId, NotSent, Refusal, Unknown};

impl Sender {
    /// The session that takes a pair's new messages.
    pub(super) fn flow(&mut self, from: EndpointId, to: Address) -> SessionKey {
        match self.flows.get(&(from, to)) {
            Some(&key) if self.is_worn(key) => self.succeed(key),
            Some(&key) => key,
            None => self.start(from, to),
        }
    }

    /// Whether new messages belong in a new session.
    #[inline]
    pub(super) fn is_worn(&self, key: SessionKey) -> bool {
        let session = &self.sessions.all[key];
        session.channel().is_some_and(|it| it.is_worn(self.shared.now.mono))
            || session.is_spent(self.peers[session.peer].recovery().flight().next_number())
    }

    fn start(&mut self, from: EndpointId, to: Address) -> SessionKey {
        let key = self.start_retired(from, to);
        self.sessions.all[key].is_retired = false;
        self.flows.insert((from, to), key);
        key
    }

    /// Starts a session that takes no messages.
    pub(super) fn start_retired(&mut self, from: EndpointId, to: Address) -> SessionKey {
        let now = self.shared.now.mono;
        let key = self.sessions.begin(from, to, now);
        self.sessions.all[key].is_retired = true;
        self.join(key);
        self.sessions.wake_by(key, now);
        key
    }

    /// Puts a session with the peer that its endpoint's present policy calls for.
    fn join(&mut self, key: SessionKey) {
        let (PathTable { routes, links, .. }, session) =
            (&mut self.shared.paths, &mut self.sessions.all[key]);
        let (host, endpoint) = (session.to.host, &self.endpoints[&session.from]);
        let mut route = routes.find_or_want(session.to.isd_as, &endpoint.policy_to(session.to));
        if let Some(both) = endpoint.steering_to(session.to) {
            route = routes.steer(route, both, links, self.shared.now.mono);
        }
        let salt = self.random.u32(..);
        let new = || self.peers.insert_with_key(|key| Peer::new(key, route, host, salt));
        let joined = *routes.all[route].peers.entry(host).or_insert_with(new);
        let left = std::mem::replace(&mut session.peer, joined);
        if left != joined {
            self.peers[joined].add_session(key, session);
            let held = session.held.iter().sum();
            self.leave(left, key, held);
        }
    }

    /// Takes a session from a peer, and forgets the peer with its last one.
    fn leave(&mut self, key: PeerKey, session: SessionKey, held: usize) {
        let Some(peer) = self.peers.get_mut(key) else { return };
        peer.remove_session(session, held);
        if peer.sessions().is_empty()
            && let Some(peer) = self.peers.remove(key)
        {
            peer.end(&mut self.shared.paths, &mut self.timers, self.shared.now.mono);
        }
    }

    /// Moves an endpoint's sessions to the paths of its present policies: those with the peer `to`, or else all.
    /// What was under way goes again.
    pub fn reroute(&mut self, from: EndpointId, to: Option<Address>) {
        for key in self.sessions.of(from, to) {
            let (before, now) = (self.sessions.all[key].peer, self.shared.now.mono);
            let mut left =
                self.peers[before].paths().known.iter().map(|&it| &self.shared.paths[it].timing);
            let were_busy =
                left.any(|it| it.acked() < it.used_at() && now - it.used_at() < PROMISE);
            self.join(key);
            let session = &mut self.sessions.all[key];
            if session.peer != before {
                session.start_over(were_busy, &self.sessions.messages, now);
                self.peers[session.peer].on_rerouted();
                self.sessions.wake_by(key, now);
            }
        }
    }

    /// Retires a session, and starts another for its messages that have not left.
    pub(super) fn succeed(&mut self, old: SessionKey) -> SessionKey {
        let session = &mut self.sessions.all[old];
        session.is_retired = true;
        let (from, to) = (session.from, session.to);
        self.sessions.wake_by(old, self.shared.now.mono);
        let (key, unsent) = (self.start(from, to), self.sessions.select(old, |it| !it.has_left()));
        self.take_back(unsent).into_iter().for_each(|message| self.add(key, message));
        key
    }

    pub(super) fn end(&mut self, key: SessionKey, why: NotSent) {
        self.give_up(self.sessions.select(key, |_| true), &why, Unknown::SessionEnded);
        self.sessions.answer_connects(key, Mono::NEVER, Err(why));
        self.say_farewell(key);
        let Some(session) = self.sessions.remove(key) else { return };
        self.leave(session.peer, key, 0);
        if !session.is_retired {
            self.flows.remove(&(session.from, session.to));
        }
    }

    /// Ends the sessions of an endpoint that is being removed.
    pub fn end_all_of(&mut self, from: EndpointId) {
        self.clear_queue(NotSent::Closed, |it| it.from == from);
        for key in self.sessions.of(from, None) {
            self.end(key, NotSent::Closed);
        }
    }

    /// Tells the peer, unless it knows from the session's long silence. Its planned stop then need not wait for
    /// a message, and it sends nothing more on a path that a later policy may forbid.
    fn say_farewell(&mut self, key: SessionKey) {
        let Sender { shared, sessions, peers, timers, .. } = self;
        let (session, now) = (&sessions.all[key], shared.now.mono);
        let (peer, is_awaited) = (&mut peers[session.peer], now < session.acked.at + LINGER);
        if session.is_open()
            && !session.is_disowned
            && now < session.heard + SENDER_IDLE
            && let Some(path) = peer.path(shared, sessions)
        {
            if is_awaited {
                peer.on_parting();
            }
            peer.transmit(key, path, Cargo::Farewell, 0, shared, sessions);
            peer.schedule(timers, &mut sessions.out.stats);
        }
    }

    /// Moves on what peers that have lost trust cannot have whole. Their sessions end with the rest.
    pub fn leave_revoked(&mut self) {
        let is_revoked = |it: &Session| {
            !it.messages.is_empty() && it.channel().is_some_and(|it| it.is_revoked())
        };
        for key in self.sessions.keys_where(is_revoked) {
            let unfinished = self.take_back(self.sessions.select(key, |it| !it.is_in_doubt()));
            self.start_again(key, unfinished);
            self.sessions.wake_by(key, self.shared.now.mono);
        }
    }

    /// Numbers a message, and sends it if nothing is in the way.
    pub(super) fn add(&mut self, key: SessionKey, message: Message) {
        let Sender { shared, sessions, peers, timers, .. } = self;
        let (due, has_been_tried) = (message.leave_by, message.resent);
        let piece = sessions.insert(key, message);
        let session = &mut sessions.all[key];
        let peer = &mut peers[session.peer];
        peer.hold(charge(piece.len as usize));
        let (passing, wake_at) = session.admit(piece, has_been_tried);
        sessions.wake_by(key, due.min(wake_at));
        if let Some(piece) = passing {
            peer.offer(piece, shared, sessions);
            peer.schedule(timers, &mut sessions.out.stats);
        }
    }

    /// Takes messages that are not in doubt out of their sessions, as if they had never been sent.
    pub(super) fn take_back(&mut self, keys: Vec<MessageKey>) -> Vec<Message> {
        let (sessions, now) = (&mut self.sessions, self.shared.now.mono);
        let take = |key| {
            let message = sessions.messages.contains_key(key).then(|| sessions.take(key, now))?;
            self.peers[sessions.all[message.session].peer].release(charge(message.content.len()));
            Some(message.afresh())
        };
        keys.into_iter().filter_map(take).collect()
    }

    /// Gives messages that left `old` to the pair's present session. If that is still `old`, its peer
    /// cannot take them now.
    pub(super) fn start_again(&mut self, old: SessionKey, messages: Vec<Message>) {
        for message in messages {
            let Session { from, to, .. } = self.sessions.all[old];
            let key = self.flow(from, to);
            if key == old {
                self.sessions.all[key].hold_back(message.is_large(), self.shared.now.mono);
            }
            self.add(key, message);
        }
    }

    /// Gives up on messages: as not sent, unless the peer may have them whole.
    pub(super) fn give_up(&mut self, messages: Vec<MessageKey>, why: &NotSent, unknown: Unknown) {
        let (sessions, now) = (&mut self.sessions, self.shared.now.mono);
        for key in messages {
            let peer = &mut self.peers[sessions.all[sessions.messages[key].session].peer];
            peer.release(sessions.settle(key, End::GivenUp(why.clone(), unknown), now));
            sessions.out.stats.scanned += peer.on_given_up(&sessions.messages) as u64;
        }
    }

    /// Gives up on an endpoint's messages whose body `is_moot`.
    pub fn give_up_moot(&mut self, from: EndpointId, is_moot: fn(&[u8]) -> bool) {
        self.clear_queue(NotSent::Closed, |it| it.from == from && is_moot(&it.body));
        for key in self.sessions.of(from, None) {
            let moot = self.sessions.select(key, |it| is_moot(it.content.body()));
            self.give_up(moot, &NotSent::Closed, Unknown::SessionEnded);
            self.sessions.wake_by(key, self.shared.now.mono);
        }
    }

    /// Gives up on one message. It is nearly always among the oldest of its pair's present session.
    pub fn withdraw(&mut self, from: EndpointId, to: Address, tag: u64) {
        let Sessions { all, messages, .. } = &self.sessions;
        let newest_first = self.sessions.between(from, to).iter().rev();
        let mut keys = newest_first.flat_map(|&key| all[key].messages.values());
        let found = keys.find(|&&key| messages[key].tag == tag).copied();
        drop(keys);
        match found {
            Some(key) => {
                self.sessions.wake_by(messages[key].session, self.shared.now.mono + GRAIN);
                self.give_up(vec![key], &NotSent::Closed, Unknown::SessionEnded);
            }
            None => {
                self.clear_queue(NotSent::Closed, |it| (it.from, it.to, it.tag) == (from, to, tag))
            }
        }
    }

    /// Enforces a session's deadlines, and sends what has waited for a time. Returns whether the
    /// session still has a use.
    pub(super) fn tend(&mut self, key: SessionKey) -> bool {
        let (now, acked) = (self.shared.now.mono, self.sessions.all[key].acked.at);
        let expired = self.sessions.select(key, |message| message.due(acked) <= now);
        if !expired.is_empty() {
            let why = self.hindrance(key);
            self.give_up(expired, &why, Unknown::TimedOut);
            self.sessions.all[key].drop_settled(&self.sessions.messages);
        }
        if !self.sessions.all[key].is_open() {
            return self.greet(key);
        }
        let next = self.ask_the_time(key);
        let Sender { shared, sessions, peers, timers, .. } = self;
        let peer = &mut peers[sessions.all[key].peer];
        let next = next.min(peer.send_signpost(key, shared, sessions));
        let session = &mut sessions.all[key];
        if session.is_finished(now) {
            return false;
        }
        // Asking a peer that acks nothing would only fill its backlog.
        let may_ask = !peer.recovery().is_lost();
        let next = next.min(session.park_what_is_due(may_ask, &mut sessions.messages, now));
        if session.liveness_probe.is_none() {
            peer.queue(session.end_liveness_probe());
        }
        if !session.is_disowned {
            peer.queue(std::mem::take(&mut session.parked));
        }
        let next = next.min(session.heard + SENDER_IDLE);
        peer.schedule(timers, &mut sessions.out.stats);
        sessions.wake_by(key, next.max(now + GRAIN));
        true
    }

    /// What has kept a session's messages from leaving.
    pub(super) fn hindrance(&mut self, key: SessionKey) -> NotSent {
        let peer = &mut self.peers[self.sessions.all[key].peer];
        let has_path = peer.path(&mut self.shared, &mut self.sessions).is_some();
        let (route, session) =
            (&self.shared.paths.routes.all[peer.paths().route], &self.sessions.all[key]);
        match &session.phase {
            _ if route.paths.is_empty() => {
                route.lack.clone().map_or(NotSent::LookupTimedOut, NotSent::NoPaths)
            }
            _ if !has_path => NotSent::PathsDown,
            Phase::Greeting(hello) => hello.obstacle.clone().unwrap_or(
                match peer.turns_sessions_away(self.shared.now.mono) {
                    true => NotSent::Declined(Refusal::Busy),
                    false => NotSent::NoAnswer,
                },
            ),
            Phase::Open(_) if peer.recovery().is_lost() || session.liveness_probe.is_some() => {
                NotSent::NoAnswer
            }
            Phase::Open(_) => NotSent::Busy,
        }
    }
}
