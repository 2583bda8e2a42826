//! Spreads TRCs, chains and decisions, and keeps this member's own chain current.
//!
//! Every replica and host ends up with all trust material: neighbours offer it to each other
//! ([`flood`]), siblings share it through the store, and hosts subscribe. Renewal needs no request
//! of its own. An issuing member's CA ([`issuer`]) certifies the keys in its register when they
//! are due, and each member picks its own chain out of the flood.

mod announcing;
mod contact;
mod deposits;
mod disputes;
mod far;
mod flood;
mod gathering;
mod guests;
mod health;
mod hosts;
mod issuer;
pub(crate) mod missed;
#[cfg(test)]
mod model;
mod moves;
mod names;
mod saving;
#[cfg(test)]
pub(crate) mod tests;
pub(crate) mod ways;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tessa_clock::{Mono, Wall};
use tessa_config::Member;
use tessa_ops::Snapshot;
use tessa_proto::tessa::envelope::Body;
use tessa_proto::tessa::trust::trust_message::Kind;
use tessa_proto::tessa::trust::{Batch, LastAct, TrustMessage};
use tessa_rpc::Peer;
use tessa_store::Event::{Changed, Removed};
use tessa_store::{Record, Shelf};
use tessa_trust::folder::{Folder, FolderError};
use tessa_trust::{
    Announcement, Authority, Decision, Material, MaterialId, Signer, Subject, TrustError,
    TrustStore,
};
use tessa_wire::Isd;

use self::announcing::Announcing;
use self::contact::Contact;
use self::deposits::Deposits;
use self::disputes::Disputes;
use self::far::FarCores;
use self::flood::Flood;
use self::gathering::Gathering;
use self::guests::Guests;
use self::hosts::Hosts;
use self::issuer::Issuer;
use self::names::Names;
use self::saving::Saving;
use self::ways::Ways;
use crate::context::{Action, Cx, Event, Line, Module, Sender};

/// How long a piece waits for the TRC that it needs, which another neighbour may be sending.
const MAX_WAIT: Duration = Duration::from_secs(2);
/// How many pieces from one peer may wait. Further ones are dropped, and offered again later.
const MAX_WAITING: usize = 4096;

/// The trust material in a member's folder.
#[derive(Clone, Debug)]
pub struct Credentials {
    /// Its keys, chains and TRCs.
    pub member: tessa_trust::Credentials,
    /// Its CA, if it is issuing.
    pub authority: Option<Authority>,
    /// Its copy of its services and of its domain's BICs.
    pub names: Vec<tessa_trust::names::Entry>,
    /// Its services as its operator has published them.
    pub said_services: Option<tessa_trust::names::Entry>,
}

impl Credentials {
    /// Reads the member's folder, and verifies the TRCs in it.
    pub fn load(member: &Member) -> Result<Credentials, FolderError> {
        let folder = Folder::new(member.dir.root());
        let (authority, names) = (folder.authority()?, folder.names()?);
        let (member, said_services) =
            (tessa_trust::Credentials::of(member)?, folder.said_services()?);
        Ok(Credentials { member, authority, names, said_services })
    }

    /// Whether a replica that holds `trust` can take all of it.
    pub fn check(&self, trust: &TrustStore, now: Wall) -> Result<(), TrustError> {
        self.member.add_to(&mut trust.clone(), now)
    }

    pub(crate) fn install(&self, trust: &mut TrustStore, now: Wall) {
        if let Err(error) = self.member.add_to(trust, now) {
            tracing::error!(%error, "a file in certs/ is not trusted");
        }
    }

    pub(crate) fn signer(&self) -> Signer {
        self.member.installed_signer().clone()
    }
}

/// The module's state.
pub(crate) struct Trust {
    own: tessa_trust::Credentials,
    /// Whether the member had a trusted chain when the signer was last chosen.
    is_certified: bool,
    /// Whether it has caught up with a neighbour, and so knows which keys were revoked while it was down.
    has_news: bool,
    issuer: Option<Issuer>,
    announcing: Announcing,
    pub deposits: Deposits,
    flood: Flood,
    gathering: Gathering,
    far_cores: FarCores,
    pub ways: Ways,
    pub guests: Guests,
    pub names: Names,
    saving: Saving,
    /// Whether a decision was refused that a roster may yet attest.
    awaits_roster: bool,
    hosts: Hosts,
    waiting: BTreeMap<Peer, Waiting>,
    /// The generation that the hosts and the signer are up to date with.
    passed_on: u64,
    disputes: Disputes,
    refused: u64,
    contact: Contact,
}

/// Pieces from one peer that cannot be verified yet.
struct Waiting {
    pieces: Vec<Material>,
    until: Mono,
}

impl Trust {
    pub fn new(cx: &mut Cx, credentials: Credentials) -> Trust {
        let names = Names::new(cx, &credentials);
        let Credentials { member: own, authority, .. } = credentials;
        cx.signer = own.signer(&cx.trust, cx.now.wall);
        let mut trust = Trust {
            issuer: authority.map(Issuer::new),
            own,
            is_certified: cx.trust.is_certified(cx.me, cx.now.wall),
            has_news: false,
            announcing: Announcing::new(cx),
            deposits: Deposits::default(),
            flood: Flood::new(cx),
            gathering: Gathering::new(cx),
            far_cores: FarCores::default(),
            ways: Ways::default(),
            guests: Guests::new(cx),
            names,
            saving: Saving::new(cx),
            awaits_roster: false,
            hosts: Hosts::default(),
            waiting: BTreeMap::new(),
            passed_on: 0,
            disputes: Disputes::default(),
            refused: 0,
            contact: Contact::new(cx.now.mono),
        };
        trust.own.sign_revocations_again(&mut cx.trust, false, cx.now.wall);
        trust.deposits.renew(cx, &trust.own.past);
        trust
    }

    /// Takes up a folder that was read again.
    pub fn on_credentials(&mut self, cx: &mut Cx, credentials: Credentials) {
        let before = cx.trust.generation();
        credentials.install(&mut cx.trust, cx.now.wall);
        self.names.on_credentials(&credentials);
        self.own = credentials.member;
        self.deposits.renew(cx, &self.own.past);
        let former = self.issuer.take();
        self.issuer = credentials.authority.map(|authority| Issuer::after(former, authority));
        // A new TRC leaves together with the chains under it.
        self.issue(cx);
        self.flood.push(cx, before, self.gathering.domain(cx));
        self.choose_signer(cx);
        self.own.sign_revocations_again(&mut cx.trust, self.has_news, cx.now.wall);
    }

    /// Takes up what an earlier run has saved of its CA's moves.
    pub fn on_saved_moves(&mut self, saved: &[u8]) {
        match self.issuer.as_ref().map(|issuer| issuer.restarted(saved)).transpose() {
            Ok(issuer) => self.issuer = issuer,
            Err(error) => tracing::error!(%error, "the CA has forgotten why it left members' keys"),
        }
    }

    /// Whether the news waits for the rest of a rollover's chains.
    pub fn is_gathering(&mut self, cx: &Cx) -> bool {
        self.gathering.domain(cx).is_some()
    }

    pub fn on_message(&mut self, cx: &mut Cx, from: Sender, message: TrustMessage) {
        if let Some(Kind::KeyInUse(bytes)) = &message.kind {
            let announcement = self.announcing.on_announcement(cx, from, bytes);
            return announcement.into_iter().for_each(|it| self.tell_issuer(cx, &it));
        }
        if let Some(Kind::Deposit(bytes)) = &message.kind {
            if matches!(from.peer, Peer::Sibling(_)) || self.flood.affords_deposit(cx, from) {
                self.deposits.on_deposit(cx, from.peer, bytes, &self.own.past);
            }
            return;
        }
        if let (Some(Kind::Have(_)), Peer::Sibling(_)) = (&message.kind, from.peer) {
            return self.flood.hurry(cx);
        }
        if let (&Some(Kind::HasHeard(yes)), Peer::Sibling(_)) = (&message.kind, from.peer) {
            return self.contact.on_siblings_word(yes);
        }
        let from_host = matches!(from.peer, Peer::Host(_));
        // Anybody can claim to be a member, so only a link or our own call stands in for a proof.
        let is_known = match from.peer {
            Peer::Caller(_) => from.interface.is_some() || cx.is_connected(from.peer),
            other => !matches!(other, Peer::Sibling(_)),
        };
        if let Some(Kind::Digest(_)) = message.kind {
            self.flood.enlist(from);
        }
        if !is_known || !self.flood.affords(cx, from, &message) {
            return;
        }
        match message.kind {
            Some(Kind::Batch(batch)) => self.receive(cx, from, &batch),
            Some(Kind::Subscribe(held)) if from_host => self.subscribe(cx, from.peer, &held),
            Some(Kind::Save(ids)) if from_host => self.saving.on_save(cx, from.peer, ids),
            Some(Kind::WantLastAct(_)) if from_host => {
                let (own, lost) = (Some(self.own.past.given_up()), self.deposits.lost());
                send(cx, from.peer, Kind::LastAct(LastAct { own, lost }))
            }
            Some(Kind::WantWaysOut(tag)) if from_host => self.ways.on_host_asks(cx, from.peer, tag),
            Some(Kind::Have(ids)) if !from_host => self.flood.on_have(cx, from, &ids),
            Some(Kind::Want(ids)) if !from_host => self.flood.on_want(cx, from, &ids),
            Some(Kind::Digest(digest)) if !from_host => self.flood.on_digest(cx, from, &digest),
            Some(Kind::WantWays(_)) if !from_host => ways::give_near(cx, from),
            Some(Kind::WantWaysTo(ends)) if !from_host => ways::give_to(cx, from, &ends),
            Some(Kind::Ways(ways)) if matches!(from.peer, Peer::Member(_) | Peer::Neighbour(_)) => {
                self.ways.on_ways(cx, from, &ways)
            }
            _ => {}
        }
    }

    /// Whether the message only shows that its sender holds what this replica does.
    pub fn knows(&self, cx: &Cx, from: Peer, message: &TrustMessage) -> bool {
        matches!(&message.kind, Some(Kind::Digest(theirs)) if self.flood.agrees(cx, from, theirs))
    }

    fn tell_issuer(&mut self, cx: &Cx, announcement: &Announcement) {
        if let Some(issuer) = &mut self.issuer {
            issuer.on_announcement(announcement, cx.now.wall);
        }
    }

    /// Whether, since the start, it has once seen all that the neighbours offered.
    pub fn has_caught_up(&mut self, cx: &Cx) -> bool {
        self.flood.has_caught_up(cx)
    }

    fn subscribe(&mut self, cx: &mut Cx, host: Peer, held: &[u8]) {
        self.pass_on(cx);
        self.confirm(cx);
        self.hosts.subscribe(cx, host, held, &mut self.flood);
    }

    fn confirm(&mut self, cx: &mut Cx) {
        self.hosts.confirm(cx, self.deposits.has_abandoned_roots(), &mut self.flood);
    }

    fn receive(&mut self, cx: &mut Cx, from: Sender, batch: &Batch) {
        let (before, held, mut pieces) = (cx.trust.generation(), cx.trust.piece_count(), 0);
        for piece in Material::unpack(batch, &cx.trust) {
            pieces += 1;
            let piece = match piece {
                Ok(piece) => piece,
                Err(error) => return self.refuse(from.peer, error.into()),
            };
            self.flood.on_piece(cx, from, &piece);
            let (was_held, generation) = (cx.trust.holds(piece.id()), cx.trust.generation());
            match cx.trust.learn(piece.clone(), cx.now.wall) {
                // A better copy of a host's revocation has the same id, so nobody would ask for it.
                Ok(true) if was_held && matches!(piece, Material::Decision(_)) => {
                    self.flood.push(cx, generation, None)
                }
                Ok(true) if matches!(piece, Material::Roster(_)) && self.awaits_roster => {
                    self.awaits_roster = false;
                    self.flood.compare_soon(cx);
                }
                Ok(_) => {}
                Err(error) if may_pass(&error) => {
                    self.refused += u64::from(!error.is_unknown());
                    let fresh = Waiting { pieces: Vec::new(), until: cx.now.mono + MAX_WAIT };
                    let pieces = &mut self.waiting.entry(from.peer).or_insert(fresh).pieces;
                    pieces.extend((pieces.len() < MAX_WAITING).then_some(piece));
                }
                Err(error @ TrustError::Conflict(_)) => {
                    if !matches!(from.peer, Peer::Host(_)) {
                        self.disputes.on_conflict(
                            (piece.isd(), piece.id()),
                            from.peer,
                            cx.now.mono,
                        );
                    }
                    self.flood.decline(from.peer, piece.id());
                    self.refuse(from.peer, error);
                }
                Err(error) => {
                    self.awaits_roster |= matches!(piece, Material::Decision(_));
                    self.refuse(from.peer, error);
                }
            }
        }
        if cx.trust.piece_count() > held {
            self.flood.on_growth(cx, from, batch, [pieces, cx.trust.piece_count() - held]);
        }
        // A TRC may wait for an admission, that for a TRC, and a host's revocation for a chain.
        let mut waiting = self.waiting.values().flat_map(|waiting| &waiting.pieces);
        if cx
            .trust
            .since(before)
            .any(|(_, piece)| matches!(piece, Material::Trc(_) | Material::Decision(_)))
            || cx.trust.generation() != before
                && waiting.any(|piece| matches!(piece, Material::Decision(it) if !it.is_by_root()))
        {
            self.retry_waiting(cx);
        }
    }

    fn retry_waiting(&mut self, cx: &mut Cx) {
        let mut tried_at = None;
        while tried_at.replace(cx.trust.generation()) != Some(cx.trust.generation()) {
            self.waiting.retain(|_, Waiting { pieces, .. }| {
                let mut learn = |piece: &Material| cx.trust.learn(piece.clone(), cx.now.wall);
                pieces.retain(|piece| learn(piece).is_err_and(|error| may_pass(&error)));
                !pieces.is_empty()
            });
        }
    }

    fn refuse(&mut self, from: Peer, error: TrustError) {
        self.refused += 1;
        tracing::debug!(?from, %error, "trust material refused");
    }

    /// Lets the CA do what is due, and returns when more will be.
    fn issue(&mut self, cx: &mut Cx) -> Mono {
        self.contact.follow(cx, &self.flood);
        let Some(issuer) = &mut self.issuer else { return Mono::NEVER };
        let leave = self.contact.leave(cx, &mut self.flood);
        issuer.serve(cx, leave, &mut self.own, &self.deposits)
    }

    /// Gives the hosts and the folder whatever is new, and looks for a better chain of our own.
    fn pass_on(&mut self, cx: &mut Cx) {
        if self.passed_on == cx.trust.generation() {
            return;
        }
        if cx.trust.since(self.passed_on).any(|(_, piece)| matches!(piece, Material::Trc(_))) {
            // They may have waited for it. Those that fail raise an alarm.
            drop(cx.trust.add_saved(&[], &self.own.decisions, cx.now.wall));
        }
        let since = std::mem::replace(&mut self.passed_on, cx.trust.generation());
        self.saving.write_news(cx);
        for (_, piece) in cx.trust.since(since) {
            if let Material::Decision(own) = piece
                && own.signed_by() == cx.me
            {
                self.ways.on_own_decision(own.decided_at.min(cx.now.wall));
            }
            // A neighbour may have a better copy of what ends with this key.
            if let Material::Decision(Decision { subject: Subject::Key(member, _), .. }) = piece
                && cx.trust.revoked_hosts(*member).iter().any(|it| cx.trust.is_disowned(it))
            {
                self.flood.compare_soon(cx);
            }
        }
        let (mut decided, mut updated) = (BTreeSet::new(), BTreeSet::new());
        for (_, piece) in news(cx, since) {
            match piece {
                // After the start, the folder may no longer be as it was read.
                Material::Trc(trc) if since > 0 || !self.own.trcs.contains(trc) => {
                    updated.insert(piece.isd())
                }
                Material::Decision(Decision { subject: Subject::Domain(isd, _), .. }) => {
                    piece.isd() == cx.me.isd() && decided.insert(*isd)
                }
                _ => false,
            };
        }
        self.hosts.pass_on(cx, since, &decided);
        let line =
            |isd| Line { trcs: cx.trust.trcs(isd).to_vec(), admitted: cx.trust.is_settled(isd) };
        let lines: Vec<Line> = updated.into_iter().map(line).collect();
        if !lines.is_empty() {
            cx.act(Action::SaveTrcs(lines));
        }
        self.follow_domains(cx, since, &decided);
        self.choose_signer(cx);
    }

    /// Fetches what we lack of domains that are trusted since the generation `since`. The own
    /// domain has just `decided` on some.
    fn follow_domains(&mut self, cx: &mut Cx, since: u64, decided: &BTreeSet<Isd>) {
        let is_first = |&(id, piece): &(MaterialId, &Material)| {
            cx.trust.trcs(piece.isd()).first().is_some_and(|trc| trc.material_id() == id)
        };
        let begun = Vec::from_iter(cx.trust.since(since).filter(is_first).map(|(_, it)| it.isd()));
        if !decided.is_empty() || !begun.is_empty() {
            self.flood.reconsider(cx);
        }
        // What a withdrawal or another first TRC made us forget, no neighbour offers again by itself.
        let is_empty = |&isd: &Isd| {
            let has_chains = |member| !cx.trust.chains(member).is_empty();
            !cx.trust.is_withdrawn(isd) && !cx.trust.members(isd).any(has_chains)
        };
        if decided.iter().chain(&begun).any(is_empty) {
            self.flood.compare_soon(cx);
        }
    }

    fn choose_signer(&mut self, cx: &mut Cx) {
        if self.is_gathering(cx) {
            return;
        }
        let signer = self.own.signer(&cx.trust, cx.now.wall);
        let is_certified = cx.trust.is_certified(cx.me, cx.now.wall);
        if std::mem::replace(&mut self.is_certified, is_certified) != is_certified
            || signer != cx.signer
        {
            self.own.sign_revocations_again(&mut cx.trust, self.has_news, cx.now.wall);
        }
        if signer != cx.signer {
            let (new_key, until) = (signer.key_id() != cx.signer.key_id(), signer.validity().until);
            tracing::info!(new_key, %until, "signing under a new certificate or TRC");
            cx.signer = signer;
            if new_key {
                self.deposits.renew(cx, &self.own.past);
            }
            cx.raise(Event::SignerChanged);
        }
    }
}

impl Module for Trust {
    fn on_event(&mut self, cx: &mut Cx, event: &Event) {
        self.pass_on(cx);
        self.names.on_event(cx, event);
        match *event {
            Event::Opened(sender) => {
                // First, since a CA that has started issues once it has had the offers.
                self.deposits.on_opened(cx, sender);
                self.contact.on_opened(cx, sender.peer);
                self.flood.on_opened(cx, sender, self.ways.is_lost());
            }
            Event::Gone(peer) => {
                self.deposits.on_gone(peer);
                self.hosts.on_gone(peer);
                self.waiting.remove(&peer);
                self.flood.on_gone(cx, peer);
                self.ways.on_gone(peer);
            }
            Event::Connected(sender) => {
                self.flood.on_proven(cx, sender);
                self.ways.look_again();
            }
            Event::TrustChanged => {
                self.choose_signer(cx);
                self.deposits.judge(cx, &self.own.past);
                self.ways.on_segment();
            }
            Event::Reloaded => self.ways.look_again(),
            Event::SpeakerChanged => {
                self.ways.look_again();
                self.flood.compare_far_soon(cx);
            }
            Event::LinksChanged => self.ways.on_links_changed(cx),
            Event::Store(Removed(Record::Segment(Shelf::Beacon, _))) => {
                self.ways.on_removed(cx.now.mono)
            }
            Event::Store(Changed(Record::Segment(..) | Record::LinkState(_))) => {
                self.ways.on_segment()
            }
            Event::Store(ref event) => self.saving.on_store(cx, event),
            _ => {}
        }
    }

    fn poll(&mut self, cx: &mut Cx) -> Mono {
        let before = cx.trust.generation();
        let is_alone = || cx.member.topology.interfaces().next().is_none();
        if !self.has_news && (is_alone() || self.flood.has_caught_up(cx)) {
            self.has_news = true;
            self.own.revoke_hosts_again(&mut cx.trust, cx.now.wall);
            self.names.on_news_of_keys();
        }
        let mut next = self.issue(cx);
        if cx.trust.generation() != before {
            // A host's revocation may have waited for one of those chains.
            self.retry_waiting(cx);
        }
        self.flood.push(cx, before, self.gathering.domain(cx));
        // A new key of ours signs the revocations of hosts before the old key's are dropped.
        self.pass_on(cx);
        // What was judged and planned meanwhile, our own key above all, went by the wrong time.
        if cx.links.take_clock_return() {
            cx.trust.on_clock_set();
        }
        // A wrong clock must not make us drop good chains.
        if cx.links.clock_ok() {
            cx.trust.tick(cx.now.wall);
            next = next.min(cx.now.mono + (cx.trust.next_change() - cx.now.wall));
        }
        if self.waiting.values().any(|waiting| waiting.until <= cx.now.mono) {
            let overdue = self.waiting.iter().filter(|(_, waiting)| waiting.until <= cx.now.mono);
            let overdue: Vec<Peer> = overdue.map(|(&peer, _)| peer).collect();
            self.retry_waiting(cx);
            for peer in overdue {
                let pieces = self.waiting.remove(&peer).map(|waiting| waiting.pieces);
                self.flood.give_up(cx, peer, &pieces.unwrap_or_default());
            }
        }
        self.pass_on(cx);
        self.confirm(cx);
        let announced = self.announcing.poll(cx, &self.own).map(|it| self.tell_issuer(cx, &it));
        let waits = self.waiting.values().map(|waiting| waiting.until);
        let due = self.flood.poll(cx, self.gathering.domain(cx)).min(self.gathering.ends_by());
        let due = due.min(self.far_cores.poll(cx)).min(self.ways.poll(cx));
        let due = due.min(self.disputes.poll(cx)).min(announced.err().unwrap_or(cx.now.mono));
        let due = due.min(self.names.poll(cx)).min(self.deposits.save(cx));
        let saves = self.issuer.as_mut().map(|issuer| self.saving.write_moves(cx, issuer));
        waits.chain(saves).fold(due, Mono::min).min(next)
    }

    fn report(&self, cx: &Cx, snapshot: &mut Snapshot) {
        health::report(cx, &self.own, snapshot);
        self.deposits.report(snapshot);
        self.disputes.report(snapshot);
        self.guests.report(snapshot);
        self.names.report(cx, snapshot);
        snapshot.counter("tessa_trust_refused_total", &[], self.refused);
        snapshot.counter("tessa_trust_over_budget_total", &[], self.flood.over_budget);
        if let Some(issuer) = &self.issuer {
            self.contact.report(cx.now.mono, snapshot);
            issuer.report(&cx.trust, cx.now.wall, snapshot);
        }
    }
}

/// Whether a piece that fails so may verify once another has come. All of a withdrawn domain's wait
/// alike, lest its chains come back without its revocations.
fn may_pass(error: &TrustError) -> bool {
    error.is_unknown() || matches!(error, TrustError::Withdrawn(_))
}

/// The pieces added after `generation` that are worth passing on.
fn live(cx: &Cx, generation: u64) -> impl Iterator<Item = (MaterialId, &Material)> {
    cx.trust.since(generation).filter(|(_, piece)| cx.trust.is_live(piece, cx.now.wall))
}

/// The pieces added after `generation`, and the earlier decisions that only those let a host verify.
fn news(cx: &Cx, generation: u64) -> impl Iterator<Item = (MaterialId, &Material)> {
    let attested = cx.trust.since(generation).flat_map(|(_, piece)| match piece {
        Material::Roster(roster) => {
            let replaced = cx.trust.by_replaced_roots(piece.isd(), cx.now.wall);
            cx.trust.select(replaced.filter(|it| roster.attests(it)).map(Decision::id))
        }
        Material::Chain(chain) => {
            let revoked = cx.trust.revoked_hosts(chain.isd_as()).iter();
            cx.trust.select(revoked.filter(|it| it.key_id() == chain.key_id()).map(Decision::id))
        }
        _ => Vec::new(),
    });
    cx.trust.since(generation).chain(attested.map(|piece| (piece.id(), piece)))
}

fn send(cx: &mut Cx, to: Peer, kind: Kind) {
    cx.send(to, Body::Trust(TrustMessage { kind: Some(kind) }));
}

fn send_batches(cx: &mut Cx, to: Peer, batches: &[Batch]) {
    batches.iter().for_each(|batch| send(cx, to, Kind::Batch(batch.clone())));
}
