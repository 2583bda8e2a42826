//! One control replica, without I/O.
//!
//! The driver reports what happened through the `on_*` methods, then makes the [`turns`] that
//! are due, and carries out every [`Replica::next_action`].

mod neighbours;
mod outdated;
pub mod routes;
mod speaker;
mod survivor;
mod turns;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::net::IpAddr;

use tessa_clock::{Mono, Now, Stops};
use tessa_config::{Member, Secret};
use tessa_ops::Snapshot;
use tessa_path::set::{SetKind, Work};
use tessa_path::{Segment, Verifier};
use tessa_proto::tessa::Heartbeat;
use tessa_proto::tessa::envelope::Body;
use tessa_rpc::Peer;
use tessa_store::Event::Changed;
use tessa_store::{Checks, Output, Record, Shelf, State, Store};
use tessa_trust::{Chain, TrustStore};
use tessa_wire::{HopKey, IfId, IsdAs, ScionAddr};

use self::neighbours::Neighbours;
use self::outdated::Outdated;
use self::speaker::{Beat, Speaker};
use self::survivor::Survivor;
use self::turns::Turns;
use crate::beacon::{Beaconing, Trimmed};
use crate::context::links::LinkView;
use crate::context::rounds::Rounds;
use crate::context::sessions::{Admission, Proven, Sessions};
use crate::context::{Action, Cx, Event, Footing, Module, Sender};
use crate::links::Links;
use crate::lookup::Lookup;
use crate::map::Map;
use crate::marks::Marks;
use crate::register::Registration;
use crate::trust::{Credentials, Trust};

/// Threads for a large batch of segments, as in a catch-up. They last only as long as the batch.
const VERIFIER_THREADS: usize = 6;

/// What a replica reads from its member's folder, at its start and on a reload.
pub struct Setup {
    /// The topology and settings.
    pub member: Member,
    /// The forwarding key.
    pub master_key: Secret,
    /// The secret shared with siblings and routers.
    pub internal_key: Secret,
    /// TRCs, and the member's keys and chains.
    pub credentials: Credentials,
}

/// A replica's whole protocol state.
pub struct Replica {
    cx: Cx,
    modules: Modules,
    speaker: Speaker,
    neighbours: Neighbours,
    /// As of the last full turn, since only those change trust.
    can_sign: bool,
    trust_generation: u64,
    routes_generation: u64,
    survivor: Survivor,
    outdated: Outdated,
    turns: Turns,
}

struct Modules {
    trust: Trust,
    links: Links,
    beaconing: Beaconing,
    registration: Registration,
    lookup: Lookup,
    map: Map,
    marks: Marks,
}

impl Modules {
    /// Trust is first, so that keys travel ahead of what they sign.
    fn each(&mut self) -> impl Iterator<Item = &mut dyn Module> {
        [
            &mut self.trust as &mut dyn Module,
            &mut self.links,
            &mut self.beaconing,
            &mut self.registration,
            &mut self.lookup,
            &mut self.map,
            &mut self.marks,
        ]
        .into_iter()
    }
}

impl Replica {
    /// Starts the replica at place `index` in the topology's list, from what its disk holds.
    pub fn new(setup: Setup, index: u8, log: &[u8], seed: u64, now: Now) -> Replica {
        let Setup { member, master_key, internal_key, credentials } = setup;
        let mut rng = fastrand::Rng::with_seed(seed);
        let replicas = member.topology.replicas.len();
        let (mut trust, mut verifier) =
            (TrustStore::default(), Verifier::with_threads(VERIFIER_THREADS));
        credentials.install(&mut trust, now.wall);
        let mut config =
            tessa_store::Config::new(index, replicas as u8, rng.u64(..), internal_key.as_bytes());
        config.member = Some(member.topology.isd_as);
        let checks = &mut Checks { trust: &mut trust, verifier: &mut verifier };
        let store = Store::new(config, log, checks, now);
        let mut cx = Cx {
            now,
            stops: Stops::new(now),
            me: member.topology.isd_as,
            index,
            hop_key: HopKey::derive(master_key.as_bytes()),
            internal_key,
            trust,
            verifier,
            signer: credentials.signer(),
            store,
            links: LinkView::default(),
            member,
            rounds: Rounds::new(&mut rng),
            work: Work::new(),
            stalls: Default::default(),
            can_keep_more: false,
            filling: BTreeMap::new(),
            rng,
            footing: Footing::AwaitsSiblings,
            speaker: false,
            watches_links: false,
            sessions: Sessions::default(),
            events: VecDeque::new(),
            actions: VecDeque::new(),
        };
        let modules = Modules {
            trust: Trust::new(&mut cx, credentials),
            links: Links::new(&mut cx),
            beaconing: Beaconing::new(&mut cx),
            registration: Registration::new(&mut cx),
            lookup: Lookup::new(&mut cx),
            map: Map::default(),
            marks: Marks::default(),
        };
        cx.act(Action::Identity(cx.signer.clone()));
        Replica {
            can_sign: crate::beacon::can_sign(&cx),
            trust_generation: cx.trust.generation(),
            neighbours: Neighbours::new(&cx),
            cx,
            modules,
            speaker: Speaker::new(index, replicas),
            routes_generation: 0,
            outdated: Outdated::default(),
            survivor: Survivor::new(now.mono),
            turns: Turns::new(now.mono),
        }
    }

    /// Takes up a member's folder that was read again. Its network and replicas are the same.
    pub fn on_reload(&mut self, setup: Setup, now: Now) {
        self.set_time(now);
        self.cx.member = setup.member;
        self.cx.hop_key = HopKey::derive(setup.master_key.as_bytes());
        self.cx.internal_key = setup.internal_key;
        self.modules.trust.on_credentials(&mut self.cx, setup.credentials);
        for (sender, _) in Vec::from_iter(self.cx.sessions.all()) {
            if !self.fits_its_link(sender) {
                self.cx.hang_up(sender.peer);
            }
        }
        self.cx.raise(Event::Reloaded);
        self.settle();
    }

    /// The member has had these interfaces lately. Those that it no longer has are listed as down.
    pub fn on_former_interfaces(&mut self, ids: impl IntoIterator<Item = IfId>, now: Now) {
        self.set_time(now);
        ids.into_iter().for_each(|id| self.modules.links.on_former_interface(&self.cx, id));
    }

    /// Takes up an earlier run's last [`Action::SaveMoves`]. Call it before the first poll.
    pub fn on_saved_moves(&mut self, saved: &[u8]) {
        self.modules.trust.on_saved_moves(saved);
    }

    /// The same for its last [`Action::SaveDeposits`].
    pub fn on_saved_deposits(&mut self, saved: &[u8]) {
        self.modules.trust.deposits.restore(&self.cx, saved);
    }

    /// The same for its last [`Action::SaveNames`].
    pub fn on_saved_names(&mut self, saved: &[u8]) {
        self.modules.trust.names.on_saved(&self.cx, saved);
    }

    /// The last [`Action::SaveNames`] has ended.
    pub fn on_names_written(&mut self, result: Result<(), String>) {
        self.modules.trust.names.on_written(&mut self.cx, result);
    }

    /// More of a long message has arrived on an open connection.
    pub fn on_progress(&mut self, peer: Peer, now: Now) {
        self.modules.lookup.on_progress(peer, now.mono);
        self.modules.registration.on_progress(peer, now.mono);
    }

    /// A member that is dialled has left a call unanswered, whether or not a connection is open.
    pub fn on_unanswered(&mut self, member: IsdAs, now: Now) {
        self.cx.sessions.on_unanswered(member, now.mono);
        self.modules.trust.ways.look_again();
    }

    /// A connection has opened. Another member's far end has shown `chain` and holds its key;
    /// a sibling or host shows none.
    pub fn on_opened(&mut self, sender: Sender, chain: Option<Chain>, now: Now) {
        self.on_closed(sender.peer, now);
        if !self.fits_its_link(sender) {
            return self.cx.hang_up(sender.peer);
        }
        let cx = &mut self.cx;
        if let Peer::Sibling(sibling) = sender.peer {
            cx.store.on_connected(sibling);
            self.speaker.on_connected(sibling, now.mono);
        }
        cx.sessions.open(sender, chain);
        self.tell_modules(&Event::Opened(sender));
        self.judge_session(sender.peer);
    }

    /// The far end of an open connection has shown another chain, and holds its key.
    pub fn on_new_key(&mut self, peer: Peer, chain: Chain, now: Now) {
        self.set_time(now);
        self.cx.sessions.set_chain(peer, chain);
        self.judge_session(peer);
    }

    /// A connection has ended.
    pub fn on_closed(&mut self, peer: Peer, now: Now) {
        self.set_time(now);
        if !self.cx.sessions.close(peer) {
            return;
        }
        if let Peer::Sibling(sibling) = peer {
            self.cx.store.on_gone(sibling);
            self.speaker.on_gone(sibling);
            self.outdated.on_gone(sibling);
        }
        self.cx.raise(Event::Gone(peer));
        self.settle();
    }

    /// A message has just arrived on an open connection.
    pub fn on_message(&mut self, peer: Peer, body: Body, now: Now) {
        self.on_message_read(peer, body, now.mono, now);
    }

    /// The same for one that was `read` earlier. A question's time runs from then.
    pub fn on_message_read(&mut self, peer: Peer, body: Body, read: Mono, now: Now) {
        self.set_time(now);
        let is_short = self.is_for_short_turn(peer, &body);
        match self.cx.sessions.admit(peer, body) {
            Admission::Deliver(sender, body) => self.deliver(sender, body, read),
            Admission::NotNow => {}
            Admission::TooMuchHeld => {
                self.cx.hang_up(peer);
                self.on_closed(peer, now);
            }
        }
        if is_short {
            self.turns.has_link_news = true;
            self.pass_on_link_news();
        } else {
            self.settle();
        }
    }

    /// A status datagram or an SCMP message has come from the router at this place in the topology.
    pub fn on_router(&mut self, router: usize, datagram: &[u8], now: Now) {
        self.set_time(now);
        self.modules.links.on_router(&mut self.cx, router, datagram);
        self.turns.has_link_news = true;
        self.pass_on_link_news();
    }

    /// Answers a [question](tessa_trust::news) of another member's host, which has come in by `link`.
    pub fn answer_guest(
        &mut self,
        from: ScionAddr,
        link: IfId,
        question: &[u8],
        now: Now,
    ) -> Option<Vec<u8>> {
        self.set_time(now);
        self.modules.trust.guests.answer(
            (&self.cx, &self.modules.trust.names),
            from,
            link,
            question,
        )
    }

    /// The oldest outstanding [`Action::Disk`] has ended.
    pub fn on_written(&mut self, result: std::io::Result<()>, now: Now) {
        self.set_time(now);
        self.cx.store.on_written(result, now);
        self.settle();
    }

    /// The next thing for the driver to do.
    pub fn next_action(&mut self) -> Option<Action> {
        self.cx.actions.pop_front()
    }

    /// Whether other members should be let in. If not, they try a sibling.
    pub fn accepts_callers(&self) -> bool {
        self.cx.footing != Footing::AwaitsSiblings
            && (self.cx.watches_links || self.cx.links.is_fit())
    }

    /// These are the acts of the folder that it runs with.
    pub fn on_acts(&mut self, acts: &tessa_trust::Acts) {
        self.outdated.changes = acts.changes_for_nodes();
    }

    /// What it holds.
    pub fn store(&self) -> &Store {
        &self.cx.store
    }

    /// What checks its signatures, for a driver that keeps its memory across restarts.
    pub fn verifier(&mut self) -> &mut Verifier {
        &mut self.cx.verifier
    }

    /// The member as last read.
    pub fn member(&self) -> &Member {
        &self.cx.member
    }

    #[cfg(test)]
    pub(crate) fn cx(&self) -> &Cx {
        &self.cx
    }

    /// The TRCs and chains held.
    pub fn trust(&self) -> &TrustStore {
        &self.cx.trust
    }

    /// Metrics, alarms and status.
    pub fn snapshot(&mut self, now: Now) -> Snapshot {
        self.set_time(now);
        let mut snapshot = Snapshot::default();
        snapshot.status("isd_as", self.cx.me.to_string());
        snapshot.status("forwarding_keys", [self.cx.hop_key.fingerprint()].as_slice());
        snapshot.status("speaker", self.cx.speaker);
        snapshot.gauge("tessa_speaker", &[], f64::from(self.cx.speaker));
        let open = self.cx.sessions.all().count();
        snapshot.gauge("tessa_connections", &[], open as f64);
        for (name, wanted) in [("trusted_peers", true), ("untrusted_peers", false)] {
            let peers = self.cx.sessions.all().filter(|&(_, proven)| proven == wanted);
            let members = BTreeSet::from_iter(peers.map(|(sender, _)| sender.isd_as));
            snapshot.status(name, Vec::from_iter(members.iter().map(IsdAs::to_string)));
        }
        self.outdated.report(now.mono, &mut snapshot);
        for module in self.modules.each() {
            module.report(&self.cx, &mut snapshot);
        }
        snapshot
    }

    /// A host's open connection comes from this address.
    pub(crate) fn on_located(&mut self, host: Peer, ip: IpAddr) {
        if self.cx.sessions.is_open(host) {
            self.modules.lookup.on_located(host, ip);
        }
    }

    /// These segments of a set as a stock client gets them. After `None`, ask again in a moment.
    pub fn trim(&mut self, kind: SetKind, segments: &[Segment], now: Now) -> Option<Trimmed> {
        self.set_time(now);
        self.modules.beaconing.trim(&mut self.cx, kind, segments)
    }

    /// Whether it may not have heard of everybody yet.
    pub(crate) fn is_starting(&self, now: Mono) -> bool {
        self.modules.lookup.is_starting(now)
    }

    /// Every reading of the clocks enters here, so a stop is known before anything is judged by its age.
    fn set_time(&mut self, now: Now) {
        self.cx.now = now;
        if let Some(length) = self.cx.stops.read(now) {
            tracing::info!(
                ?length,
                "the wall clock was set forward, as after a stop of the machine"
            );
            self.tell_modules(&Event::Stopped(length));
            self.turns.has_link_news = true;
            self.turns.stir(now.mono);
        }
    }

    /// Whether the link that a connection runs over, if any, leads to that member.
    fn fits_its_link(&self, sender: Sender) -> bool {
        let neighbour = |id| self.cx.member.topology.interface(id).map(|link| link.isd_as);
        sender.interface.is_none_or(|id| neighbour(id) == Some(sender.isd_as))
    }

    fn caught_up(&self) -> bool {
        self.cx.store.state() != State::CatchingUp
    }

    fn deliver(&mut self, sender: Sender, body: Body, read: Mono) {
        let (cx, modules) = (&mut self.cx, &mut self.modules);
        match (body, sender.peer) {
            (Body::Trust(message), _) => modules.trust.on_message(cx, sender, message),
            (Body::Names(message), peer) => modules.trust.names.on_message(cx, peer, message),
            (Body::Links(message), _) => modules.links.on_message(cx, sender, message),
            (Body::Beacon(message), _) => modules.beaconing.on_message(cx, sender, message),
            (Body::Register(message), _) => modules.registration.on_message(cx, sender, message),
            (Body::Lookup(message), _) => modules.lookup.on_message(cx, sender, message, read),
            (Body::Map(message), _) => modules.map.on_message(cx, sender, message),
            (Body::Witness(it), host @ Peer::Host(_)) => modules.marks.on_message(cx, host, it),
            (Body::Store(message), Peer::Sibling(sibling)) => {
                let now = cx.now;
                // Even link states that it has already may show that the sibling must be read.
                if !cx.store.is_brief(sibling, &message) {
                    self.turns.stir(now.mono);
                }
                let (store, mut checks) = cx.store_and_checks();
                store.on_message(sibling, message, &mut checks, now);
            }
            (Body::Heartbeat(beat @ Heartbeat { able, speaking, .. }), Peer::Sibling(sibling)) => {
                self.speaker.on_beat(sibling, Beat { able, speaking }, cx.now.mono);
                self.outdated.on_heartbeat(sibling, &beat);
                modules.links.on_heartbeat(cx, sibling, beat);
            }
            (Body::Store(_) | Body::Heartbeat(_) | Body::NewKey(_) | Body::Witness(_), peer) => {
                cx.hang_up(peer)
            }
        }
    }

    fn welcome(&mut self, Proven { sender, proven, revoked, first_time, held }: Proven) {
        if revoked {
            // Whoever is there may be the thief. The member itself comes back with its next key.
            self.cx.hang_up(sender.peer);
            self.cx.sessions.close(sender.peer);
            return self.cx.raise(Event::Gone(sender.peer));
        }
        self.cx.act(Action::Proven(sender.peer, proven));
        if first_time {
            self.tell_modules(&Event::Connected(sender));
        }
        for body in held {
            self.deliver(sender, body, self.cx.now.mono);
        }
    }

    fn judge_session(&mut self, peer: Peer) {
        if let Some(proven) = self.cx.sessions.judge(peer, &self.cx.trust, self.cx.now.wall) {
            self.welcome(proven);
        }
        self.settle();
    }

    fn judge_sessions(&mut self) {
        for proven in self.cx.sessions.judge_all(&self.cx.trust, self.cx.now.wall) {
            self.welcome(proven);
        }
    }

    fn find_footing(&mut self) {
        let (cx, Modules { trust, registration, .. }) = (&self.cx, &mut self.modules);
        let has_heard_all = || trust.has_caught_up(cx) && registration.has_recalled();
        self.cx.footing = self.survivor.footing(cx, has_heard_all);
    }

    fn choose_speaker(&mut self) {
        let (now, caught_up, clock_ok) =
            (self.cx.now.mono, self.caught_up(), self.cx.links.clock_ok());
        // One that finds no majority to catch up from still has links to keep and news to hear.
        let may_speak = self.cx.footing != Footing::AwaitsSiblings;
        let can_sign = self.can_sign;
        self.cx.links.is_outdated =
            self.outdated.judge(&self.cx.links.hearing, can_sign, self.cx.watches_links, now);
        let able = caught_up && self.cx.links.is_fit();
        let speaking = self.speaker.speaks(may_speak, able, now);
        let roles = (speaking, speaking && clock_ok && self.cx.is_informed());
        if roles != (self.cx.watches_links, self.cx.speaker) {
            tracing::info!(speaking, clock_ok, caught_up, "the speaker changed");
            (self.cx.watches_links, self.cx.speaker) = roles;
            self.cx.raise(Event::SpeakerChanged);
        }
        if self.speaker.beat_due(Beat { able, speaking }, self.cx.domain_time()) {
            let (hearing, steady) = (Some(self.cx.links.hearing.clone()), self.cx.links.is_steady);
            let called =
                std::mem::take(&mut self.cx.links.called).into_iter().map(u32::from).collect();
            let (changes, ailing) = (self.outdated.changes, self.cx.links.is_ailing);
            let beat =
                Heartbeat { able, speaking, hearing, steady, called, changes, can_sign, ailing };
            for sibling in 0..self.cx.member.topology.replicas.len() as u8 {
                self.cx.send(Peer::Sibling(sibling), Body::Heartbeat(beat.clone()));
            }
        }
    }

    /// Passes on all events, those of trust too, for a full turn to follow. Returns whether there was one.
    fn settle(&mut self) -> bool {
        self.turns.stir(self.cx.now.mono);
        let mut eventful = self.pass_on_events();
        while self.has_trust_changed() {
            self.cx.raise(Event::TrustChanged);
            eventful = self.pass_on_events();
        }
        eventful
    }

    fn has_trust_changed(&mut self) -> bool {
        self.trust_generation != self.cx.trust.generation()
            && !self.modules.trust.is_gathering(&self.cx)
    }

    /// Passes on the store's outputs and the events that were raised. Returns whether there was an event.
    fn pass_on_events(&mut self) -> bool {
        let mut eventful = false;
        loop {
            while let Some(output) = self.cx.store.next_output() {
                match output {
                    Output::Send(sibling, message) => {
                        self.cx.send(Peer::Sibling(sibling), Body::Store(message));
                    }
                    Output::Write(write) => self.cx.act(Action::Disk(write)),
                    Output::Event(event) => self.cx.raise(Event::Store(event)),
                }
            }
            let Some(event) = self.cx.events.pop_front() else { return eventful };
            eventful = true;
            self.handle(&event);
        }
    }

    fn handle(&mut self, event: &Event) {
        if let Event::TrustChanged = event {
            self.trust_generation = self.cx.trust.generation();
        }
        self.tell_modules(event);
        self.routes_generation += u64::from(routes::changed_by(event));
        match event {
            Event::TrustChanged => {
                self.judge_sessions();
                self.neighbours.call_again(&mut self.cx);
            }
            Event::HearingChanged => self.speaker.beat_at_once(),
            Event::SignerChanged => self.cx.act(Action::Identity(self.cx.signer.clone())),
            Event::LinksChanged | Event::SpeakerChanged | Event::Reloaded => {
                self.neighbours.choose(&mut self.cx)
            }
            Event::Store(Changed(Record::Withdrawal(withdrawal))) => {
                self.cx.act(Action::Withdrawn(withdrawal.clone()))
            }
            Event::Store(Changed(Record::LinkState(state))) => {
                self.cx.act(Action::LinkState(state.clone()))
            }
            Event::Store(Changed(Record::Segment(Shelf::Up | Shelf::Core, segment))) => {
                self.cx.rounds.on_segment(segment)
            }
            _ => {}
        }
    }

    fn tell_modules(&mut self, event: &Event) {
        for module in self.modules.each() {
            module.on_event(&mut self.cx, event);
        }
    }
}
