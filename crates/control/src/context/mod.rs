//! What a replica's modules share, and how they act.

pub mod links;
pub mod novelties;
pub mod rounds;
pub mod sessions;

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use tessa_clock::{Mono, Now, Stops};
use tessa_config::{Member, Secret};
use tessa_ops::Snapshot;
use tessa_path::set::{HANDSHAKE, Waits, Work};
use tessa_path::{LinkState, Segment, Verified, Verifier, Withdrawal};
use tessa_proto::tessa::beacon::Wish;
use tessa_proto::tessa::envelope::Body;
use tessa_rpc::Peer;
use tessa_store::{Checks, DiskWrite, Shelf, State, Store};
use tessa_trust::{Signer, Trc, TrustStore};
use tessa_wire::{HopKey, IfId, IsdAs};

use self::links::LinkView;
use self::rounds::Rounds;
use self::sessions::Sessions;

/// One part of the protocol. After every batch of input, each module is polled.
pub(crate) trait Module {
    /// Something happened elsewhere in this replica.
    fn on_event(&mut self, cx: &mut Cx, event: &Event);

    /// Does what is due, and returns when to be polled at the latest. Cheap when nothing is due.
    fn poll(&mut self, cx: &mut Cx) -> Mono;

    /// Adds this module's metrics, alarms and status.
    fn report(&self, cx: &Cx, snapshot: &mut Snapshot);
}

/// The state that every module may use.
pub(crate) struct Cx {
    pub now: Now,
    /// A reading of the monotonic clock that comes back in a message is older than it says, by the stops since.
    pub stops: Stops,
    /// This member.
    pub me: IsdAs,
    /// This replica's place in the topology's list.
    pub index: u8,
    pub member: Member,
    /// Makes this member's hop MACs.
    pub hop_key: HopKey,
    /// Authenticates router status.
    pub internal_key: Secret,
    pub trust: TrustStore,
    pub verifier: Verifier,
    /// The member's key and newest chain. The chain may have expired or lost its root.
    pub signer: Signer,
    pub store: Store,
    pub links: LinkView,
    pub work: Work,
    /// How late the thread that owns the sockets has been run.
    pub stalls: Waits,
    /// Whether an [`Event::Wished`] could bring more core segments.
    pub can_keep_more: bool,
    /// Origins whose share has just been raised: to how many segments, and until when they are
    /// worth waiting for.
    pub filling: BTreeMap<IsdAs, (usize, Mono)>,
    pub rng: fastrand::Rng,
    pub footing: Footing,
    /// Whether this replica speaks for the member. Two may, briefly.
    pub speaker: bool,
    /// Whether it keeps the member's link state current. The speaker does. When no sibling can, so
    /// does a replica that has a wrong clock or is not informed yet, although it signs no segment.
    pub watches_links: bool,
    // The rest is for the replica itself. Modules use the methods.
    pub rounds: Rounds,
    pub sessions: Sessions,
    pub events: VecDeque<Event>,
    pub actions: VecDeque<Action>,
}

impl Cx {
    /// Sends a message, or drops it if `peer` is not connected. Messages to one peer arrive in
    /// order, and are lost only if [`Event::Gone`] follows.
    pub fn send(&mut self, peer: Peer, body: Body) {
        if self.sessions.is_open(peer) {
            self.act(Action::Send(peer, body));
        }
    }

    /// Keeps a connection to `member` for the next minute, and returns whether there is one now.
    /// Otherwise [`Event::Connected`] follows once there is. The speaker's connections to
    /// neighbours, and those between siblings, need no asking.
    pub fn dial(&mut self, member: IsdAs) -> bool {
        if self.sessions.want(member, self.now.mono) {
            self.work.spend(HANDSHAKE, self.now.mono);
            self.act(Action::Dial(Peer::Member(member)));
        }
        if self.sessions.has_failed_proof(member, self.now.mono) {
            tracing::warn!(%member, "whoever answers for this member is not trusted; calling again by another route");
            self.hang_up(Peer::Member(member));
        } else if self.sessions.knocks(Peer::Member(member), self.now.mono) {
            self.send(Peer::Member(member), Body::Lookup(Default::default()));
        }
        self.is_connected(Peer::Member(member))
    }

    /// Leaves a peer that cannot serve us. One that we dial is tried again at another replica.
    pub fn hang_up(&mut self, peer: Peer) {
        self.act(Action::HangUp(peer));
    }

    /// Whether `peer` has had its [`Event::Connected`].
    pub fn is_connected(&self, peer: Peer) -> bool {
        self.sessions.is_connected(peer)
    }

    /// Whether this replica and the siblings that it is connected to are a majority.
    pub fn has_majority(&self) -> bool {
        let replicas = self.member.topology.replicas.len() as u8;
        let siblings = (0..replicas).filter(|&it| self.is_connected(Peer::Sibling(it))).count();
        2 * (1 + siblings) > replicas.into()
    }

    /// Whether that is so, and it has caught up with them.
    pub fn can_save(&self) -> bool {
        self.store.state() != State::CatchingUp && self.has_majority()
    }

    /// Whether it knows enough to sign and to answer.
    pub fn is_informed(&self) -> bool {
        self.footing == Footing::Informed
    }

    /// Every peer that has had its [`Event::Connected`], in order.
    pub fn connected(&self) -> impl Iterator<Item = Sender> + '_ {
        self.sessions.connected()
    }

    /// Orders the cores that could serve alike. Each member has an order of its own, which new cores
    /// hardly change.
    pub fn preference_for(&self, core: IsdAs) -> u64 {
        fastrand::Rng::with_seed(core.0 ^ self.me.0).u64(..)
    }

    /// When everything is next compared with other members.
    pub fn next_round(&self) -> Mono {
        self.rounds.next(self.domain_time())
    }

    /// The time by which this member does its regular work.
    pub fn domain_time(&self) -> Now {
        rounds::domain_time(self.now, self.me.isd())
    }

    /// The store, with what it needs to verify records.
    pub fn store_and_checks(&mut self) -> (&mut Store, Checks<'_>) {
        (&mut self.store, Checks { trust: &mut self.trust, verifier: &mut self.verifier })
    }

    /// Tells every module, this one included.
    pub fn raise(&mut self, event: Event) {
        self.events.push_back(event);
    }

    /// Asks the driver to do something.
    pub fn act(&mut self, action: Action) {
        self.actions.push_back(action);
    }
}

/// How far a replica has made up for what it missed before its start.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Footing {
    AwaitsSiblings,
    /// It has found no majority. It keeps the links, and asks its neighbours and cores.
    AsksOthers,
    /// It has caught up with its siblings, or else heard those.
    Informed,
}

/// Who is at the other end of a connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Sender {
    /// Where replies go.
    pub peer: Peer,
    /// Its member; ours for siblings and hosts. Proven for other members, except that trust
    /// messages and [`Event::Opened`] also come from members that only claim it.
    pub isd_as: IsdAs,
    /// Our end of the link, if the connection runs over that one link.
    pub interface: Option<IfId>,
}

/// News for the modules.
#[derive(Debug)]
pub(crate) enum Event {
    /// A connection is open, but its far end has proven nothing yet.
    Opened(Sender),
    /// A connection is open and its far end is who it should be.
    Connected(Sender),
    /// A connection ended. What was sent on it may not have arrived.
    Gone(Peer),
    Store(tessa_store::Event),
    /// [`Cx::trust`] has changed.
    TrustChanged,
    /// [`Cx::signer`] has a new chain or key. Raised by the trust module.
    SignerChanged,
    /// One of our links, or any member's link state, has changed. Raised by the links module.
    LinksChanged,
    /// What the siblings are to be told of our routers or our fitness has changed. Raised by the links module.
    HearingChanged,
    /// A lookup may want more core segments than are kept. Raised by the lookup module.
    Wished(Wish),
    /// [`Cx::speaker`] has changed.
    SpeakerChanged,
    /// [`Cx::member`] and the keys were read again.
    Reloaded,
    /// The machine may have been stopped for so long, unseen by the monotonic clock. Whatever answers rest
    /// on and that clock has dated is older by as much. Told at once, before anything else is dated.
    Stopped(Duration),
}

/// What a replica asks of its driver.
#[derive(Debug)]
pub enum Action {
    /// Send this on an open connection.
    Send(Peer, Body),
    /// Keep a connection to this neighbour or member, opening it again whenever it ends.
    Dial(Peer),
    /// Undo [`Action::Dial`].
    Release(Peer),
    /// Close this connection. If it is dialled, try another of that member's replicas.
    HangUp(Peer),
    /// Call this replica of a dialled member. If it answers, that connection replaces the open one.
    Move(Peer, u8),
    /// The far end of this connection has become proven, or has ceased to be.
    Proven(Peer, bool),
    /// Send a status datagram to the router at this place in the topology's list.
    ToRouter(usize, Vec<u8>),
    /// Carry out a write for the store, then call `on_written`.
    Disk(DiskWrite),
    /// Put these into the member's `certs/` unless they are there. Nothing waits for it.
    SaveTrcs(Vec<Line>),
    /// Keep this for `on_saved_moves` at the next start, in place of the last. Nothing waits for it.
    SaveMoves(Vec<u8>),
    /// The same for `on_saved_deposits`.
    SaveDeposits(Vec<u8>),
    /// Keep this for `on_saved_names` at the next start, in place of the last. Then call `on_names_written`.
    SaveNames(Vec<u8>),
    /// From now on, prove our identity with this.
    Identity(Signer),
    /// These replicas have acknowledged this segment. For the record only.
    Saved(Shelf, Segment, Vec<u8>),
    /// This replica has stored a withdrawal, and obeys it from now on. For the record only.
    Withdrawn(Verified<Withdrawal>),
    /// The same for a link state.
    LinkState(Verified<LinkState>),
}

/// One domain's TRCs, to be saved.
#[derive(Clone, Debug)]
pub struct Line {
    /// Oldest first.
    pub trcs: Vec<Trc>,
    /// Whether the own domain has admitted these, so that they go before any in the folder.
    pub admitted: bool,
}
