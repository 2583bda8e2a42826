//! Keeps the tables at the two ends of connections alike.
//!
//! An end that *follows* the other is offered all that that holds, and from then on each change. It fetches
//! what it lacks from one of those that offered it. Connections lose nothing, so nothing is compared or
//! repeated later. A follower may *ask* for [word](super::Words), which it gets once it has all that came before.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tessa_clock::{Budget, Mono, Now, Wall};
use tessa_proto::tessa::names::names_message::Kind;
use tessa_proto::tessa::names::{Entries, Footing, Have, Holders};

use super::entry::Head;
use super::{Claimed, Entry, Slot, Source, Table, Words};
use crate::{MaterialId, TrustStore};

/// The least time between two offers to one follower. However often a member signs, each other process
/// then verifies a few of its lists a second.
const OFFER_GAP: Duration = Duration::from_millis(250);
/// After this long, an entry is asked of all that offer it, so that none can keep it from us.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(1);
/// Verifying so many takes 3 ms, and they have 1 MiB at most.
const PER_WANT: usize = 32;
const OFFER_BYTES: usize = Slot::BYTES + size_of::<MaterialId>();
/// 140 KiB.
const PER_HAVE: usize = 4096;
/// The offers that are remembered per connection: those of six full domains. Further ones are dropped.
const MAX_OFFERS: usize = 32_768;
/// The bytes that one connection may cost, per second and at once. Past that, it waits.
const BUDGET: Budget = Budget::new(1 << 20, 32 << 20);
/// What checking a signature costs, in those bytes. Looking at an offer costs one.
const SIGNATURE_BYTES: usize = 2048;

type Offer = (Slot, MaterialId);

/// `P` names a connection. After any call, [`poll`](Self::poll).
pub struct Exchange<P> {
    links: BTreeMap<P, Link>,
    /// Until when nobody else is asked for each. It is never put off while anybody offers that.
    asked: BTreeMap<Offer, Mono>,
    /// Whether any link has a refused entry.
    has_refused: bool,
    /// The generations of the table and the trust store at the last poll, and when the next has work.
    seen: [u64; 2],
    due: Mono,
    /// When the next of `asked` is open to all.
    next_timeout: Mono,
    /// How many entries were malformed or forged.
    pub bad_entries: u64,
    askers: Vec<P>,
    answers: Vec<(P, Answer)>,
}

/// What the far end has said of the names that it held.
#[derive(Clone, Debug, Default)]
pub struct Answer {
    /// When the question left.
    pub asked: Mono,
    /// The word that it had.
    pub words: Words,
    /// The claims that it knew of.
    pub claimed: Claimed,
    /// How far it had caught up.
    pub footing: Footing,
    /// What it knows of its domain's witnesses.
    pub holders: Holders,
}

struct Link {
    /// How far its entries are believed, if we follow it.
    source: Option<Source>,
    /// Its offers that the table lacks.
    offers: BTreeMap<Slot, MaterialId>,
    /// Those that it has sent, and that the table would not take. They are fetched again once it would.
    refused: BTreeMap<Slot, Head>,
    /// When the open question for word left.
    word_asked: Option<Mono>,
    /// Its answer, with the slots that were offered before it and are yet to be fetched.
    answer: Option<(Answer, BTreeSet<Slot>)>,
    /// Whether it has asked for word, and some offers are yet to leave.
    awaits_word: bool,
    has_offered_all: bool,
    /// Whether all of those have once been fetched.
    has_told_all: bool,
    asked: Vec<Offer>,
    /// If it follows us: up to which generation it has had offers, and whether it has had the first.
    offered: Option<(u64, bool)>,
    next_offer: Mono,
    wanted: Option<Vec<Slot>>,
    /// Whether there may be something new to ask it for. So one's messages cost no look at the others' offers.
    is_stirred: bool,
    budget: Budget,
}

impl<P> Default for Exchange<P> {
    fn default() -> Exchange<P> {
        let (links, asked, has_refused) = Default::default();
        Exchange {
            links,
            asked,
            has_refused,
            seen: [0; 2],
            due: Mono::NEVER,
            next_timeout: Mono::NEVER,
            bad_entries: 0,
            askers: Vec::new(),
            answers: Vec::new(),
        }
    }
}

impl<P: Copy + Ord> Exchange<P> {
    /// The message with which to follow `peer`, unless it has been sent on this connection.
    pub fn follow(&mut self, peer: P, source: Source, table: &Table) -> Option<Kind> {
        let link = self.link(peer);
        let is_new = link.source.replace(source).is_none();
        is_new.then(|| Kind::Follow(table.digest().to_vec().into()))
    }

    /// The message that asks a followed `peer` for word, unless the last is still open.
    pub fn ask(&mut self, peer: P, is_used: bool, now: Mono) -> Option<Kind> {
        let link = self.links.get_mut(&peer).filter(|it| it.word_asked.is_none())?;
        link.word_asked = Some(now);
        Some(Kind::Ask(is_used))
    }

    /// Those that have asked for word, and have been offered all of `table`. Send it before that changes.
    pub fn take_askers(&mut self, table: &Table) -> Vec<P> {
        let mut askers = std::mem::take(&mut self.askers);
        askers.retain(|peer| {
            self.links.get_mut(peer).is_some_and(|link| {
                link.awaits_word = !link.has_been_offered(table);
                !link.awaits_word
            })
        });
        askers
    }

    /// The answers that now hold for the table too.
    pub fn take_answers(&mut self) -> Vec<(P, Answer)> {
        std::mem::take(&mut self.answers)
    }

    /// When the entry was decided that `peer` holds in `slot`, if the table would not take it.
    pub fn refused(&self, peer: P, slot: Slot) -> Option<Wall> {
        Some(self.links.get(&peer)?.refused.get(&slot)?.decided_at)
    }

    /// The connection has ended.
    pub fn on_gone(&mut self, peer: P) {
        if let Some(link) = self.links.remove(&peer) {
            self.asked.extend(link.asked.iter().map(|&offer| (offer, Mono(0))));
            (self.due, self.next_timeout) = (Mono(0), Mono(0));
        }
    }

    /// Whether the table has once had all that it could take of what `peer` held.
    pub fn has_heard(&self, peer: P) -> bool {
        self.links.get(&peer).is_some_and(|link| link.has_told_all)
    }

    /// Whether some answer is still expected.
    pub fn is_fetching(&self) -> bool {
        self.next_timeout != Mono::NEVER
    }

    /// Takes a message. Those about saving are the caller's.
    pub fn on_message(
        &mut self,
        peer: P,
        message: Kind,
        table: &mut Table,
        trust: &TrustStore,
        now: Now,
    ) {
        // Thousands of hosts ask, so this costs no look at the others.
        if matches!(message, Kind::Ask(_)) && self.link(peer).has_been_offered(table) {
            return self.askers.push(peer);
        }
        self.due = Mono(0);
        let link = self.link(peer);
        link.is_stirred = true;
        match message {
            Kind::Follow(digest) if link.offered.is_none() => {
                let is_alike = digest == table.digest()[..];
                link.offered = Some((if is_alike { table.generation() } else { 0 }, false));
            }
            Kind::Follow(_) => link.offered = link.offered.map(|(up_to, _)| (up_to, false)),
            Kind::Have(Have { offers, is_all }) if link.source.is_some() => {
                for (slot, id) in
                    offers.chunks_exact(OFFER_BYTES).take(PER_HAVE).filter_map(read_offer)
                {
                    link.offers.remove(&slot);
                    link.offers.extend((link.offers.len() < MAX_OFFERS).then_some((slot, id)));
                }
                link.has_offered_all |= is_all;
            }
            Kind::Want(slots) => {
                let slots = slots.chunks_exact(Slot::BYTES).take(PER_WANT);
                link.wanted = Some(slots.filter_map(Slot::from_bytes).collect());
            }
            Kind::Ask(_) => link.awaits_word = true,
            Kind::Word(word) if link.answer.is_none() => {
                link.answer = link.word_asked.map(|asked| {
                    let answer = Answer {
                        asked,
                        words: Words::read(&word.told, asked, trust, now.wall),
                        claimed: Claimed::read(word.claimed, now.wall),
                        footing: word.footing.unwrap_or_default(),
                        holders: word.holders.unwrap_or_default(),
                    };
                    (answer, link.offers.keys().copied().collect())
                });
            }
            Kind::Entries(entries) => self.on_entries(peer, &entries, table, trust, now),
            _ => {}
        }
    }

    fn on_entries(
        &mut self,
        peer: P,
        sent: &Entries,
        table: &mut Table,
        trust: &TrustStore,
        now: Now,
    ) {
        let Some(link) = self.links.get_mut(&peer) else { return };
        let (asked, source) = (std::mem::take(&mut link.asked), link.source());
        for offer in &asked {
            link.offers.remove(&offer.0);
            link.answer.iter_mut().for_each(|(_, owed)| _ = owed.remove(&offer.0));
        }
        // An answer has what was in each slot after every offer that came before it.
        for raw in sent.entries.iter().take(asked.len()) {
            link.budget.spend(raw.len(), now.mono);
            let is_asked = |it: &Entry| asked.iter().any(|offer| offer.0 == it.slot());
            let Some(entry) = Entry::parse(raw).ok().filter(is_asked) else {
                self.bad_entries += 1;
                continue;
            };
            match table.add(&entry, source, trust, now.wall) {
                Ok(true) => {}
                Err(crate::TrustError::BadSignature(_)) => self.bad_entries += 1,
                Ok(false) | Err(_) => {
                    let head = entry.head();
                    link.offers.insert(head.slot, head.id);
                    link.refused.insert(head.slot, head.clone());
                }
            }
        }
    }

    /// Sends what is due, and returns when to be polled again at the latest. Cheap when nothing has changed.
    pub fn poll(
        &mut self,
        table: &Table,
        trust: &TrustStore,
        now: Now,
        mut send: impl FnMut(P, Kind),
    ) -> Mono {
        let seen = [table.generation(), if self.has_refused { trust.generation() } else { 0 }];
        let stirs_all =
            std::mem::replace(&mut self.seen, seen) != seen || self.next_timeout <= now.mono;
        if !stirs_all && now.mono < self.due {
            return self.due;
        }
        let Exchange { links, asked, has_refused, due, next_timeout, askers, answers, .. } = self;
        *due = Mono::NEVER;
        for (&peer, link) in &mut *links {
            *due = link.offer(table, now.mono, |it| send(peer, it)).min(*due);
            if link.has_been_offered(table) && std::mem::take(&mut link.awaits_word) {
                askers.push(peer);
            }
            link.is_stirred |= stirs_all;
            if link.budget.available(now.mono) == 0 {
                *due = link.budget.ready_at(SIGNATURE_BYTES).min(*due);
                continue;
            }
            if let Some(slots) = link.wanted.take() {
                let entries =
                    Vec::from_iter(slots.iter().filter_map(|&it| table.get(it)).map(Entry::encode));
                link.budget.spend(entries.iter().map(|it| it.len()).sum(), now.mono);
                send(peer, Kind::Entries(Entries { entries }));
            }
            if !link.asked.is_empty() || !std::mem::take(&mut link.is_stirred) {
                continue;
            }
            link.budget.spend(link.offers.len(), now.mono);
            link.offers.retain(|_, id| table.by_id(*id).is_none());
            link.refused.retain(|slot, head| link.offers.get(slot) == Some(&head.id));
            let source = link.source();
            let is_takeable = |it| matches!(table.admit(it, source, trust, now.wall), Ok(Some(_)));
            let offers = link.offers.iter().map(|(&slot, &id)| (slot, id));
            let mut lacking = offers
                .filter(|offer| link.refused.get(&offer.0).is_none_or(is_takeable))
                .peekable();
            let has_told_all = link.has_offered_all && lacking.peek().is_none();
            let is_paid_up = |(_, owed): &mut (_, BTreeSet<Slot>)| {
                owed.is_empty() || lacking.clone().all(|offer| !owed.contains(&offer.0))
            };
            if let Some((mut answer, _)) = link.answer.take_if(is_paid_up) {
                for head in link.refused.values().filter(|it| table.is_behind(it)) {
                    answer.words.forget(head.signer.isd());
                    (answer.footing, answer.holders) = Default::default();
                }
                link.word_asked = None;
                answers.push((peer, answer));
            }
            link.asked = lacking
                .filter(|offer| asked.get(offer).is_none_or(|&until| until <= now.mono))
                .take(PER_WANT)
                .collect();
            link.has_told_all |= has_told_all;
            if !link.asked.is_empty() {
                link.budget.spend(link.asked.len() * SIGNATURE_BYTES, now.mono);
                for &offer in &link.asked {
                    asked.entry(offer).or_insert(now.mono + ANSWER_TIMEOUT);
                }
                send(peer, Kind::Want(link.asked.iter().flat_map(|it| it.0.to_bytes()).collect()));
            }
        }
        let is_lacking = |(slot, id): &Offer| {
            table.by_id(*id).is_none() && links.values().any(|it| it.offers.get(slot) == Some(id))
        };
        *has_refused = links.values().any(|link| !link.refused.is_empty());
        asked.retain(|offer, _| is_lacking(offer));
        *next_timeout =
            asked.values().copied().filter(|&at| now.mono < at).min().unwrap_or(Mono::NEVER);
        *due = (*next_timeout).min(*due);
        *due
    }

    fn link(&mut self, peer: P) -> &mut Link {
        self.links.entry(peer).or_insert_with(|| Link {
            source: None,
            offers: BTreeMap::new(),
            refused: BTreeMap::new(),
            word_asked: None,
            answer: None,
            awaits_word: false,
            has_offered_all: false,
            has_told_all: false,
            asked: Vec::new(),
            offered: None,
            next_offer: Mono(0),
            wanted: None,
            is_stirred: false,
            budget: BUDGET,
        })
    }
}

impl Link {
    fn source(&self) -> Source {
        self.source.unwrap_or(Source::Anywhere)
    }

    fn has_been_offered(&self, table: &Table) -> bool {
        self.offered == Some((table.generation(), true))
    }

    /// Returns when it has more to offer.
    fn offer(&mut self, table: &Table, now: Mono, mut send: impl FnMut(Kind)) -> Mono {
        let all = (table.generation(), true);
        let Some((up_to, _)) = self.offered.filter(|&it| it != all) else { return Mono::NEVER };
        if now < self.next_offer {
            return self.next_offer;
        }
        (self.offered, self.next_offer) = (Some(all), now + OFFER_GAP);
        let (mut news, mut is_all) = (table.since(up_to).peekable(), false);
        while !is_all {
            let page = news.by_ref().take(PER_HAVE);
            let offers =
                page.flat_map(|(_, slot, id)| slot.to_bytes().into_iter().chain(id.0)).collect();
            is_all = news.peek().is_none();
            send(Kind::Have(Have { offers, is_all }));
        }
        Mono::NEVER
    }
}

fn read_offer(bytes: &[u8]) -> Option<Offer> {
    let (slot, &id) = bytes.split_last_chunk()?;
    Some((Slot::from_bytes(slot)?, MaterialId(id)))
}
