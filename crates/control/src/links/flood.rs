//! Spreads link states: at once among the cores and to hosts, and by digest to whoever missed one.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::mem;
use std::time::Duration;

use bytes::Bytes;
use tessa_clock::Mono;
use tessa_ops::Snapshot;
use tessa_path::LinkState;
use tessa_proto::tessa::links::{Digest, Have, States, Want, links_message::Kind};
use tessa_rpc::Peer;
use tessa_store::Record;
use tessa_wire::{IsdAs, LinkTo};

use super::{send, siblings};
use crate::context::{Cx, Event, Sender};
use crate::link_questions::{ask_for_news, compare};
use crate::lookup::is_cut_off;

/// The time between two floods doubles while changes keep coming, so that one cut spreads at once
/// and a storm shares messages.
const LEAST_GAP: Duration = Duration::from_millis(100);
const LONGEST_GAP: Duration = Duration::from_millis(400);
const CALM_AFTER: Duration = Duration::from_secs(1);
/// Link states that wait for their signer's key. Past this the oldest goes, and a digest brings it back.
const MAX_PARKED: usize = 512;
/// New link states taken from one signer in a second. Reports and digests bring any that are dropped.
const MAX_PER_SIGNER: u32 = 50;
/// Forgeries checked for one member in a second. Past this, what it sends is dropped unread.
const MAX_FORGED: u32 = 20;

#[derive(Default)]
pub(super) struct Flood {
    hosts: BTreeSet<Peer>,
    changed: BTreeSet<IsdAs>,
    /// The neighbours that are known to hold a changed link state, by its signer.
    known_to: BTreeSet<(IsdAs, IsdAs)>,
    /// The signers of link states that came from hosts. The cores may have forgotten those too.
    pub handed_in: BTreeSet<IsdAs>,
    parked: VecDeque<(Sender, LinkState)>,
    budget: Budget,
    gap: Duration,
    not_before: Mono,
    digest_at: Mono,
    replayed: u64,
    rejected: u64,
}

/// What each member has used up in the present second.
#[derive(Default)]
struct Budget {
    until: Mono,
    signed: BTreeMap<IsdAs, u32>,
    forged: BTreeMap<IsdAs, u32>,
}

impl Flood {
    pub fn subscribe(&mut self, cx: &mut Cx, host: Peer) {
        self.hosts.insert(host);
        send_states(cx, host, |_| true);
    }

    pub fn on_gone(&mut self, peer: Peer) {
        self.hosts.remove(&peer);
    }

    pub fn on_changed(&mut self, member: IsdAs) {
        self.changed.insert(member);
    }

    pub fn on_states(&mut self, cx: &mut Cx, from: Sender, states: States) {
        for bytes in states.states.iter().take(LinkState::PER_MESSAGE) {
            match LinkState::decode(bytes) {
                Ok(state) => self.take(cx, from, state),
                Err(_) => self.rejected += 1,
            }
        }
    }

    pub fn on_trust_changed(&mut self, cx: &mut Cx) {
        for (from, state) in mem::take(&mut self.parked) {
            self.take(cx, from, state);
        }
    }

    fn take(&mut self, cx: &mut Cx, sender: Sender, state: LinkState) {
        let (signer, from) = (state.isd_as(), sender.isd_as);
        if let Some(held) =
            cx.store.link_states().get(signer).filter(|held| !state.supersedes(held))
        {
            if held.number() > state.number() {
                self.replayed += 1;
            } else if self.changed.contains(&signer) {
                self.known_to.insert((signer, from));
            }
            return;
        }
        if cx.now.mono >= self.budget.until {
            self.budget =
                Budget { until: cx.now.mono + Duration::from_secs(1), ..Budget::default() };
        }
        if self.budget.signed.get(&signer) >= Some(&MAX_PER_SIGNER)
            || self.budget.forged.get(&from) >= Some(&MAX_FORGED)
        {
            self.rejected += 1;
            return;
        }
        let verdict = cx.verifier.verify(&cx.trust, state.clone(), cx.now.wall);
        let is_from_host = matches!(sender.peer, Peer::Host(_));
        if signer == cx.me && verdict.is_err() {
            cx.links.has_stray_state = true;
            // An unknown key costs no check here, but would cost the siblings without limit.
            let is_free = is_from_host && verdict.as_ref().is_err_and(|why| why.is_unknown_key());
            *self.budget.forged.entry(from).or_default() += u32::from(is_free);
            // A host may be connected to standbys alone.
            for sibling in siblings(cx).filter(|_| is_from_host) {
                send(cx, sibling, Kind::States(States { states: vec![state.bytes().clone()] }));
            }
        }
        match verdict {
            Ok(state) => {
                *self.budget.signed.entry(signer).or_default() += 1;
                self.known_to.insert((signer, from));
                let link = sender.interface.and_then(|id| cx.member.topology.interface(id));
                let is_from_parent = link.is_some_and(|link| link.link_to == LinkTo::Parent);
                if is_from_host && !cx.member.topology.core {
                    self.handed_in.insert(signer);
                }
                if cx.watches_links
                    || cx.member.topology.core
                    || signer == cx.me
                    || is_from_parent
                    || is_from_host
                {
                    cx.store.share([Record::LinkState(state)], cx.now);
                } else {
                    // We fetched it for our own lookups. The speaker gets it in its turn.
                    cx.store.keep(Record::LinkState(state), cx.now);
                }
            }
            Err(why) if why.is_unknown_key() => {
                if self.parked.len() == MAX_PARKED {
                    self.parked.pop_front();
                }
                self.parked.push_back((sender, state));
            }
            Err(_) => {
                *self.budget.forged.entry(from).or_default() += 1;
                self.rejected += 1;
            }
        }
    }

    pub fn poll(&mut self, cx: &mut Cx) -> Mono {
        let now = cx.now.mono;
        if self.changed.contains(&cx.me) || !self.changed.is_empty() && now >= self.not_before {
            self.flood(cx);
        }
        if self.changed.is_empty() { Mono::NEVER } else { self.not_before }
    }

    /// Compares with the neighbours if a round is due, and returns when the next is.
    pub fn poll_round(&mut self, cx: &mut Cx) -> Mono {
        if cx.watches_links && cx.now.mono >= self.digest_at {
            self.digest_at = cx.next_round();
            neighbours(cx).into_values().for_each(|peer| on_connected(cx, peer));
        }
        if cx.watches_links { self.digest_at } else { Mono::NEVER }
    }

    fn flood(&mut self, cx: &mut Cx) {
        let is_calm = cx.now.mono >= self.not_before + CALM_AFTER;
        self.gap = if is_calm { LEAST_GAP } else { (2 * self.gap).clamp(LEAST_GAP, LONGEST_GAP) };
        self.not_before = cx.now.mono + self.gap;
        let (changed, known_to) = (mem::take(&mut self.changed), mem::take(&mut self.known_to));
        for &host in &self.hosts {
            send_those(cx, host, changed.iter().copied());
        }
        for (neighbour, peer) in to_flood(cx) {
            let has_it = |signer| known_to.contains(&(signer, neighbour));
            send_those(cx, peer, changed.iter().copied().filter(|&signer| !has_it(signer)));
        }
        cx.raise(Event::LinksChanged);
    }

    pub fn report(&self, snapshot: &mut Snapshot) {
        snapshot.counter(
            "tessa_link_states_dropped_total",
            &[("reason", "outdated")],
            self.replayed,
        );
        snapshot.counter(
            "tessa_link_states_dropped_total",
            &[("reason", "rejected")],
            self.rejected,
        );
    }
}

/// The speaker's connections over core links: one to each neighbour, whoever dialled it. A member
/// that is cut off from the cores, or hears none, floods its children, whom no core may be able to tell.
fn to_flood(cx: &Cx) -> BTreeMap<IsdAs, Peer> {
    let is_cut_off =
        cx.watches_links && !cx.member.topology.core && (cx.links.has_lost_cores || is_cut_off(cx));
    let onward = if is_cut_off { LinkTo::Child } else { LinkTo::Core };
    let mut neighbours = BTreeMap::new();
    for sender in cx.connected().filter(|_| cx.watches_links) {
        let link = sender.interface.and_then(|id| cx.member.topology.interface(id));
        // Ours is the better one, since we notice when it falls silent.
        let is_ours = matches!(sender.peer, Peer::Neighbour(_));
        if link.is_some_and(|link| link.link_to == onward)
            && (is_ours || !neighbours.contains_key(&sender.isd_as))
        {
            neighbours.insert(sender.isd_as, sender.peer);
        }
    }
    neighbours
}

/// One connection to each neighbour that we dial.
fn neighbours(cx: &Cx) -> BTreeMap<IsdAs, Peer> {
    let dialled = cx.connected().filter(|sender| matches!(sender.peer, Peer::Neighbour(_)));
    dialled.map(|sender| (sender.isd_as, sender.peer)).collect()
}

pub(super) fn on_connected(cx: &mut Cx, peer: Peer) {
    if let Peer::Neighbour(_) = peer {
        compare(cx, peer);
    }
}

pub(super) fn on_digest(cx: &mut Cx, from: Sender, theirs: Digest) {
    if theirs.hash != cx.store.link_states().digest() {
        ask_for_news(cx, from.peer);
    }
}

/// Asks for those that we lack too: the other end may be comparing with a sibling that we cannot reach.
pub(super) fn on_have(cx: &mut Cx, from: Sender, have: &Have) {
    let held = |member| cx.store.link_states().get(member).map(|state| state.number());
    let newer = have.numbers.iter().filter(|&(&member, &number)| {
        held(IsdAs(member)) < Some(number) && !cx.trust.chains(IsdAs(member)).is_empty()
    });
    let members = Vec::from_iter(newer.map(|(&member, _)| member));
    want(cx, from.peer, members);
    send_states(cx, from.peer, |state| have.numbers.get(&state.isd_as().0) < Some(&state.number()));
}

/// Has `peer` send these members' link states, if there are any.
pub(super) fn want(cx: &mut Cx, peer: Peer, members: Vec<u64>) {
    if !members.is_empty() {
        send(cx, peer, Kind::Want(Want { members }));
    }
}

pub(super) fn on_want(cx: &mut Cx, from: Sender, want: Want) {
    send_those(cx, from.peer, want.members.into_iter().map(IsdAs).collect::<BTreeSet<_>>());
}

fn send_states(cx: &mut Cx, peer: Peer, wanted: impl Fn(&LinkState) -> bool) {
    let states = cx.store.link_states().iter().filter(|state| wanted(state));
    let members: Vec<_> = states.map(|state| state.isd_as()).collect();
    send_those(cx, peer, members);
}

pub(super) fn send_those(cx: &mut Cx, peer: Peer, members: impl IntoIterator<Item = IsdAs>) {
    let states = members.into_iter().filter_map(|member| cx.store.link_states().get(member));
    let states: Vec<Bytes> = states.map(|state| state.bytes().clone()).collect();
    for batch in states.chunks(LinkState::PER_MESSAGE) {
        send(cx, peer, Kind::States(States { states: batch.to_vec() }));
    }
}
