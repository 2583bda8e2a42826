//! Spreads [names](tessa_trust::names) over every connection to another replica, and to the hosts that ask.
//!
//! A replica that holds none speaks only to its siblings until it is asked.

mod deputy;
mod ground;
mod handover;
mod origin;
mod own;
mod saving;
mod siblings;
mod sources;
mod votes;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tessa_clock::{Mono, Wall};
use tessa_ops::Snapshot;
use tessa_proto::tessa::envelope::Body;
use tessa_proto::tessa::names::names_message::Kind;
use tessa_proto::tessa::names::{
    self as wire, Footing, Ground, Have, NamesMessage, Scope, Told, Vote, WantSeals, Word,
};
use tessa_rpc::Peer;
use tessa_trust::names::{Answer, Claimed, Exchange, Seals, Source, Table, Witnesses, Words};
use tessa_wire::{Isd, IsdAs};

use self::deputy::PARTED_AFTER;
use self::ground::Others;
use self::handover::Handover;
use self::origin::Origin;
use self::own::Own;
use self::saving::Saving;
use self::siblings::Siblings;
use self::sources::{Sources, is_central, is_witness};
use self::votes::Votes;
use super::Credentials;
use crate::context::{Cx, Event, Sender};

/// How long after its start a replica may keep hosts waiting, while it hears what it has missed: as long as
/// a revocation may take. Its neighbours may all be down.
const CATCH_UP_WITHIN: Duration = Duration::from_secs(5);
/// How often a replica asks for word. That ages by so much at each of up to eight steps from a witness to a host.
const ASK_GAP: Duration = Duration::from_millis(250);

pub struct Names {
    table: Table,
    exchange: Exchange<Peer>,
    own: Own,
    saving: Saving,
    siblings: Siblings,
    others: Others,
    handover: Handover,
    /// When the witnesses last changed.
    witnesses_since: Mono,
    origin: Origin,
    sources: Sources,
    votes: Votes,
    words: Words,
    seals: Seals,
    /// The other replicas that it is connected to.
    replicas: BTreeMap<Peer, Sender>,
    /// Those whose seals are worth a signature check.
    seals_asked: BTreeSet<Peer>,
    next_ask: Mono,
    /// Whether it follows every replica that it is connected to.
    has_begun: bool,
    /// Until it has caught up: when that is at the latest, and the hosts that wait to follow it.
    starting: Option<(Mono, BTreeMap<Peer, Kind>)>,
}

impl Names {
    pub fn new(cx: &Cx, folder: &Credentials) -> Names {
        Names {
            table: Table::default(),
            exchange: Exchange::default(),
            own: Own::new(folder),
            saving: Saving::default(),
            has_begun: false,
            siblings: Siblings::default(),
            others: Others::default(),
            handover: Handover::default(),
            witnesses_since: cx.now.mono,
            origin: Origin::default(),
            sources: Sources::default(),
            votes: Votes::default(),
            words: Words::default(),
            seals: Seals::default(),
            replicas: BTreeMap::new(),
            seals_asked: BTreeSet::new(),
            next_ask: Mono::NEVER,
            starting: Some((cx.now.mono + CATCH_UP_WITHIN, BTreeMap::new())),
        }
    }

    /// Takes up a folder that was read again.
    pub fn on_credentials(&mut self, folder: &Credentials) {
        self.own.reload(folder);
    }

    /// The replica has caught up with a neighbour's trust material.
    pub fn on_news_of_keys(&mut self) {
        self.own.on_news_of_keys();
    }

    /// Takes up what an earlier run has saved.
    pub fn on_saved(&mut self, cx: &Cx, file: &[u8]) {
        if let Some(saved) = saving::read(file) {
            self.saving.restore(cx, &saved, &mut self.table);
            self.own.restore(cx, &saved);
            if !saved.is_partial {
                self.siblings.on_restored();
            }
            let holders = saving::holders(cx, saved, &self.table);
            self.handover.restore(&holders);
            self.origin.on_answer(&holders, true);
        }
    }

    pub fn on_written(&mut self, cx: &mut Cx, result: Result<(), String>) {
        self.saving.on_written(cx, result);
    }

    pub fn on_message(&mut self, cx: &mut Cx, from: Peer, message: NamesMessage) {
        let (Some(kind), is_host) = (message.kind, matches!(from, Peer::Host(_))) else { return };
        if is_host && matches!(kind, Kind::Follow(_)) {
            // A command then waits longer, and one of release 0.4 requires this before any trust material.
            send(cx, from, Kind::Have(Have::default()));
        }
        if is_host || kind == Kind::Ask(true) {
            self.begin(cx);
        }
        match (kind, &mut self.starting) {
            (Kind::Save(sent), _) if is_host => {
                self.saving.on_save(cx, from, &sent, &mut self.table)
            }
            (Kind::Claim(claim), _) if is_host => self.on_claim(cx, from, &claim, false),
            (Kind::TakeOver(claim), _) if is_host => self.on_claim(cx, from, &claim, true),
            (Kind::WantVote(scope), _) if is_host => {
                self.votes.on_asked(from, scope.try_into().unwrap_or(Scope::AfterMove), cx.now.mono)
            }
            (Kind::WantSeals(WantSeals { domains }), _) if !is_host => {
                let seals = self.seals.tell(&domains, &cx.trust, cx.now.mono);
                if !seals.is_empty() {
                    send(cx, from, Kind::Seals(wire::Seals { seals }));
                }
            }
            (Kind::Seals(sent), _) => {
                if self.seals_asked.remove(&from) {
                    self.seals.take(&sent.seals, &self.table, &cx.trust, cx.now);
                }
            }
            (follow @ Kind::Follow(_), Some((_, waiting))) if is_host => {
                _ = waiting.insert(from, follow)
            }
            (kind, _) => {
                self.follow(cx, from);
                self.exchange.on_message(from, kind, &mut self.table, &cx.trust, cx.now);
            }
        }
    }

    /// A root's first claim starts its domain's names. One that `takes_over` goes on from those that are here.
    fn on_claim(&mut self, cx: &mut Cx, host: Peer, claim: &[u8], takes_over: bool) {
        let before = self.saving.claimed().bics;
        self.saving.on_claim(cx, host, claim, &self.table);
        let claimed = self.saving.claimed().bics;
        if claimed == before || self.siblings.caught_up(cx).is_err() {
            return;
        }
        self.follow_witnesses(cx);
        if takes_over {
            self.siblings.on_ground(Ground::Whole);
            self.handover.take_over();
            self.origin.on_checked(claimed);
        } else if !self.table.has_bics_of(cx.me.isd()) && !self.handover.has_record() {
            self.take_for_new();
            self.handover.complete();
        }
        self.follow_witnesses(cx);
    }

    fn take_for_new(&mut self) {
        self.origin.assume(self.saving.claimed().bics);
        self.siblings.on_ground(Ground::Whole);
    }

    /// Why this replica may lack a confirmed change of its domain's BICs, if so.
    fn check_bics(&self, cx: &Cx) -> Result<(), String> {
        let from = match self.siblings.ground(cx) {
            Ground::Shared => Wall::NEVER,
            _ => self.origin.vouches_from(),
        };
        if self.table.has_bics_before(cx.me.isd(), from) {
            return Err(
                "this root holder has lost the names on its disks, and has yet to hear all \
                        other holders and its neighbours; if one stays away, repeat any `tessa name \
                        give` with --take-over, in the folder that made the last change"
                    .to_owned(),
            );
        }
        if is_witness(cx, cx.me) { self.handover.check() } else { Ok(()) }
    }

    pub fn on_event(&mut self, cx: &mut Cx, event: &Event) {
        match *event {
            Event::Connected(sender) if !matches!(sender.peer, Peer::Host(_)) => {
                self.replicas.insert(sender.peer, sender);
                let is_unread =
                    matches!(sender.peer, Peer::Sibling(it) if !self.siblings.has_read(it));
                if self.has_begun || is_unread {
                    self.ask(cx, sender);
                }
            }
            Event::Gone(peer) => {
                self.replicas.remove(&peer);
                self.seals_asked.remove(&peer);
                self.exchange.on_gone(peer);
                self.others.on_gone(peer);
                self.votes.on_gone(peer);
                self.starting.iter_mut().for_each(|(_, waiting)| _ = waiting.remove(&peer));
            }
            _ => {}
        }
    }

    fn follow(&mut self, cx: &mut Cx, peer: Peer) {
        let source = match peer {
            Peer::Host(_) => return,
            Peer::Sibling(_) => Source::OwnMember,
            _ => Source::Anywhere,
        };
        self.exchange
            .follow(peer, source, &self.table)
            .into_iter()
            .for_each(|it| send(cx, peer, it));
    }

    /// Names are in use.
    fn begin(&mut self, cx: &Cx) {
        if !std::mem::replace(&mut self.has_begun, true) {
            self.next_ask = cx.now.mono;
        }
    }

    /// The other members of which some connected replica has told all.
    fn heard(&self, cx: &Cx) -> BTreeSet<IsdAs> {
        // Without their certificates it cannot tell who the witnesses are.
        let is_heard = |it: &&Sender| {
            self.own.has_news && it.isd_as != cx.me && self.exchange.has_heard(it.peer)
        };
        self.replicas.values().filter(is_heard).map(|it| it.isd_as).collect()
    }

    /// What those make up for.
    fn ground(&self, cx: &Cx) -> Ground {
        self.others.ground(cx, (&self.table, &self.words), &self.heard(cx))
    }

    fn find_ground(&mut self, cx: &Cx) {
        let claimed = self.saving.claimed().bics;
        if self.siblings.ground(cx) != Ground::Whole {
            self.siblings.on_ground(self.ground(cx));
        }
        let is_first = claimed > Wall(0) && !self.table.has_bics_of(cx.me.isd());
        if is_first && self.siblings.ground(cx) == Ground::Shared {
            self.take_for_new();
        }
        if self.origin.vouches_from() > Wall(0)
            && self.handover.has_heard_all()
            && !ground::awaits_neighbour(cx, &self.heard(cx))
        {
            self.origin.on_checked(claimed);
        }
    }

    /// A banned witness is still heard on names until it has handed over. Its root could sign any of them anyway.
    fn hear_banned(&mut self, cx: &mut Cx) {
        for former in Vec::from_iter(self.handover.awaited().filter(|&it| cx.trust.is_banned(it))) {
            for (sender, message) in cx.sessions.take_names(former, &cx.trust, cx.now.wall) {
                self.replicas.insert(sender.peer, sender);
                self.on_message(cx, sender.peer, message);
            }
        }
    }

    fn ask_all(&mut self, cx: &mut Cx) {
        self.next_ask = cx.now.mono + ASK_GAP;
        for replica in Vec::from_iter(self.replicas.values().copied()) {
            self.ask(cx, replica);
        }
        self.find_ground(cx);
        self.give_word(cx);
        if self.starting.is_none() {
            self.sources.dial(cx, &self.words, &self.seals);
            for former in self.handover.awaited() {
                if cx.watches_links && !cx.trust.is_banned(former) {
                    cx.dial(former);
                }
            }
        }
    }

    /// Follows another replica, and asks it for word if that would be believed.
    fn ask(&mut self, cx: &mut Cx, replica: Sender) {
        self.follow(cx, replica.peer);
        if sources::is_believed(cx, replica)
            || self.handover.has_been_witness(cx.me)
                && self.handover.has_been_witness(replica.isd_as)
        {
            let ask = self.exchange.ask(replica.peer, self.has_begun, cx.now.mono);
            ask.into_iter().for_each(|it| send(cx, replica.peer, it));
        }
    }

    pub fn poll(&mut self, cx: &mut Cx) -> Mono {
        self.saving.wake_if_due(cx, &mut self.table);
        let mut due = self.own.poll(cx, &mut self.table, self.siblings.listed_at(cx));
        if self.table.generation() > 0 {
            self.begin(cx);
        }
        if self.next_ask <= cx.now.mono {
            self.ask_all(cx);
        }
        self.hear_banned(cx);
        due = due.min(self.exchange(cx));
        let is_sealed = cx.now.mono < self.seals.until(cx.me.isd());
        if let Some((_, waiting)) = self.starting.take_if(|it| it.0 <= cx.now.mono || is_sealed) {
            for (host, follow) in waiting {
                self.exchange.on_message(host, follow, &mut self.table, &cx.trust, cx.now);
            }
            due = due.min(self.exchange(cx));
        }
        if self.votes.are_awaited() {
            self.follow_witnesses(cx);
            let has_all = self.check_bics(cx);
            let allows = |scope| match scope {
                Scope::Member => Ok(()),
                Scope::Domain => has_all.clone(),
                _ => has_all.clone().and(self.handover.check_move()),
            };
            let vote = |cx: &Cx| Vote {
                claimed: Some(self.saving.claimed().write()),
                listed_at: self.own.listed_at(cx, &self.table).unwrap_or_default().0,
                ..Vote::default()
            };
            due = due.min(self.votes.poll(cx, (&self.siblings, &self.words), allows, vote));
        }
        let is_whole = self.siblings.is_whole(cx);
        due = due.min(self.saving.poll(cx, &self.table, &self.own, is_whole));
        let waits = self.starting.iter().filter(|it| !it.1.is_empty()).map(|it| it.0);
        waits.fold(due, Mono::min).min(self.next_ask)
    }

    fn exchange(&mut self, cx: &mut Cx) -> Mono {
        let mut messages = Vec::new();
        let due =
            self.exchange.poll(&self.table, &cx.trust, cx.now, |to, it| messages.push((to, it)));
        messages.into_iter().for_each(|(to, kind)| send(cx, to, kind));
        self.exchange
            .take_answers()
            .into_iter()
            .for_each(|(from, it)| self.on_answer(cx, from, it));
        self.siblings.poll(cx);
        let askers = self.exchange.take_askers(&self.table);
        if !askers.is_empty() {
            self.give_word(cx);
        }
        askers.into_iter().for_each(|to| send(cx, to, Kind::Word(self.word_for(cx, to))));
        due
    }

    fn on_answer(&mut self, cx: &mut Cx, from: Peer, mut answer: Answer) {
        self.follow_witnesses(cx);
        let Some(&sender) = self.replicas.get(&from) else { return };
        if self.handover.has_been_witness(sender.isd_as) {
            let relies = !self.handover.has_record() || !self.siblings.is_whole(cx);
            if relies || is_witness(cx, sender.isd_as) {
                self.origin.on_answer(&answer.holders, relies);
            }
            self.handover.on_answer(cx.me, sender.isd_as, &answer.holders);
            self.follow_witnesses(cx);
        }
        let is_banned = sender.isd_as != cx.me && cx.trust.is_banned(sender.isd_as);
        if is_banned || !sources::is_believed(cx, sender) {
            answer.words = Words::default();
        }
        let is_first_hand = is_witness(cx, sender.isd_as) && self.handover.agrees(&answer.holders);
        // What a witness seals and confirms must not rest on another's say-so.
        if is_witness(cx, cx.me) && (!is_first_hand || self.handover.check().is_err()) {
            answer.words.forget(cx.me.isd());
        }
        self.words.merge(&answer.words);
        self.ask_for_seals(cx, from);
        self.sources.on_words(from, &answer.words);
        if let Peer::Sibling(sibling) = from {
            self.saving.on_claimed(answer.claimed);
            self.siblings.on_read(sibling, answer);
        } else if self.is_fellow(cx, from) {
            self.others.on_answer(sender, answer.footing.follows_all_siblings);
            self.saving.on_claimed(Claimed { bics: answer.claimed.bics, ..Claimed::default() });
            self.find_ground(cx);
        }
    }

    fn has_word(&self, cx: &Cx, isd: Isd) -> bool {
        cx.now.mono < self.words.until(isd, &cx.trust, cx.now.wall)
    }

    fn ask_for_seals(&mut self, cx: &mut Cx, replica: Peer) {
        let wanted = self.seals.wanted(&self.table, &cx.trust, cx.now.mono).into_iter();
        let domains = Vec::from_iter(wanted.filter(|&it| self.has_word(cx, it)).map(u32::from));
        if self.has_begun && !domains.is_empty() {
            self.seals_asked.insert(replica);
            send(cx, replica, Kind::WantSeals(WantSeals { domains }));
        }
    }

    fn follow_witnesses(&mut self, cx: &Cx) {
        let (isd, trust, now) = (cx.me.isd(), &cx.trust, cx.now.wall);
        if self.handover.follow(Witnesses::of(isd, trust, now), Witnesses::ever(isd, trust, now)) {
            self.words.forget(isd);
            self.witnesses_since = cx.now.mono;
        }
        let speaks = self.siblings.speaks_for_member(cx);
        self.handover.update(cx.me, self.table.has_bics_of(isd), speaks);
        self.handover.release(|&[first, second]| {
            first == cx.me && deputy::is_parted(cx, second, self.witnesses_since, PARTED_AFTER)
        });
        self.saving.on_holders(self.origin.add_to(self.handover.saved()));
    }

    fn give_word(&mut self, cx: &Cx) {
        self.follow_witnesses(cx);
        if is_witness(cx, cx.me) && self.check_bics(cx).is_ok() {
            self.siblings.give_word(cx, self.saving.is_stored(cx, &self.table), &mut self.words);
            deputy::stand_in(cx, &mut self.words);
            if self.has_begun && cx.links.clock_ok() {
                // It knows of no BIC then, and any that turns up calls for a handover.
                let is_blank = !self.handover.has_record() && !self.handover.has_heard_all();
                let word =
                    (&self.words, if is_blank { Wall::NEVER } else { self.origin.vouches_from() });
                self.seals.sign(&cx.signer, word, &self.table, &cx.trust, cx.now);
            }
        }
    }

    /// Whether both ends are cores or witnesses of one domain. Claims to its BICs pass only between those.
    fn is_fellow(&self, cx: &Cx, peer: Peer) -> bool {
        let is_one = |it: IsdAs| it.isd() == cx.me.isd() && is_central(cx, it);
        is_one(cx.me) && self.replicas.get(&peer).is_some_and(|it| is_one(it.isd_as))
    }

    fn word_for(&self, cx: &Cx, asker: Peer) -> Word {
        if matches!(asker, Peer::Host(_)) {
            return Word { told: self.word_for_hosts(cx), ..Word::default() };
        }
        let mut words = self.words.by_domain(&cx.trust, cx.now.wall);
        let member = self.replicas.get(&asker).map(|it| it.isd_as);
        if member.is_some_and(|it| is_witness(cx, it)) {
            words.merge(&self.words);
        }
        let is_stored = self.saving.is_stored(cx, &self.table);
        let speaks = is_stored && self.siblings.speaks_for_member(cx) && cx.has_majority();
        let holders = if speaks { self.handover.tell() } else { self.handover.saved() };
        let is_told = member.is_some_and(|it| self.handover.has_been_witness(it));
        let holders = (is_told && self.siblings.is_whole(cx)).then(|| self.origin.add_to(holders));
        let told = words.tell(cx.now.mono);
        let ground = if matches!(asker, Peer::Sibling(_)) { self.ground(cx) } else { Ground::None };
        let footing = self.siblings.footing(cx, is_stored);
        let listed_at = if member == Some(cx.me) { self.own.last_seen().0 } else { 0 };
        let footing = Footing { ground: ground.into(), listed_at, ..footing };
        Word { told, claimed: Some(self.saving.claimed().write()), footing: Some(footing), holders }
    }

    pub fn word_for_hosts(&self, cx: &Cx) -> Vec<Told> {
        self.words.sealed(&self.seals, &cx.trust, cx.now.wall).tell(cx.now.mono)
    }

    pub fn seals(&self) -> &Seals {
        &self.seals
    }

    pub fn table(&self) -> &Table {
        &self.table
    }

    pub fn report(&self, cx: &Cx, snapshot: &mut Snapshot) {
        snapshot.gauge("tessa_names_entries", &[], self.table.entries().len() as f64);
        snapshot.counter("tessa_names_refused_total", &[], self.exchange.bad_entries);
        self.saving.report(snapshot);
        if self.starting.is_none() {
            self.own.report(cx, &self.table, snapshot);
            sources::report(cx, (&self.words, &self.seals), &self.table, snapshot);
            self.check_bics(cx).err().into_iter().for_each(|why| snapshot.alarm(why));
        }
    }
}

fn send(cx: &mut Cx, to: Peer, kind: Kind) {
    cx.send(to, Body::Names(NamesMessage { kind: Some(kind) }));
}
