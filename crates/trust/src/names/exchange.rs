//! Keeps the tables at the two ends of connections alike.
//!
//! An end that *follows* the other is offered all that that holds, and from then on each change. It fetches
//! what it lacks from one of those that offered it. Connections lose nothing, so nothing is compared or
//! repeated later. A follower may *ask* for [word](super::Words), which it gets once it has all that was said
//! before. A BIC that another root has only signed again says nothing new, so it is fetched last and holds up no word.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use tessa_clock::{Budget, Mono, Now, Wall};
use tessa_proto::tessa::names::names_message::Kind;
use tessa_proto::tessa::names::{Entries, Footing, Have, Holders};

use super::entry::{Head, MAX_BYTES, MAX_OWNER_BYTES};
use super::{Claimed, Entry, Slot, Source, Table, Words};
use crate::{MaterialId, TrustStore};

/// The least time between two offers to one follower. However often a member signs, each other process
/// then verifies a few of its lists a second.
const OFFER_GAP: Duration = Duration::from_millis(250);
/// After this long, an entry is asked of all that offer it, so that none can keep it from us.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(1);
/// Verifying so many takes 3 ms, and they have 1 MiB at most.
const PER_WANT: usize = 32;
/// The most that is asked for at once on a connection, going by the largest entries: 2,048 BICs, or 32 lists.
const WINDOW_BYTES: usize = PER_WANT * MAX_BYTES;
/// The `want`s that those take. Further ones are dropped.
const MAX_WANTS: usize = WINDOW_BYTES / MAX_OWNER_BYTES / PER_WANT;
const OFFER_BYTES: usize = Slot::BYTES + size_of::<MaterialId>();
/// 204 KiB.
const PER_HAVE: usize = 4096;
/// The offers that are remembered per connection: those of six full domains. Further ones are dropped.
const MAX_OFFERS: usize = 32_768;
/// The bytes that one connection may cost, per second and at once. Past that, it waits.
const BUDGET: Budget = Budget::new(1 << 20, 32 << 20);
/// What checking a signature costs, in those bytes. Looking at an offer costs one. An entry that fills an empty slot
/// costs nothing, since the table's limits bound those.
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
    /// Its offers that the table lacks: each entry's id, and its gist.
    offers: BTreeMap<Slot, [MaterialId; 2]>,
    /// Those that it has sent, and that the table would not take. They are fetched again once it would.
    refused: BTreeMap<Slot, Head>,
    /// When the open question for word left.
    word_asked: Option<Mono>,
    /// Its answer, with the slots whose news was offered before it and is yet to be fetched.
    answer: Option<(Answer, BTreeSet<Slot>)>,
    /// Whether it has asked for word, and some offers are yet to leave.
    awaits_word: bool,
    has_offered_all: bool,
    /// Whether all of those have once been fetched.
    has_told_all: bool,
    /// What the open `want`s ask for, in their order, and how many it takes at once.
    asked: VecDeque<Offer>,
    most_wants: usize,
    /// If it follows us: up to which generation it has had offers, and whether it has had the first.
    offered: Option<(u64, bool)>,
    next_offer: Mono,
    wanted: VecDeque<Vec<Slot>>,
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
            Kind::Have(Have { offers, is_all, gists, wants }) if link.source.is_some() => {
                let mut gists = MaterialId::split(&gists);
                let offers = offers.chunks_exact(OFFER_BYTES).take(PER_HAVE);
                for ((slot, id), gist) in
                    offers.filter_map(|it| read_offer(it).zip(Some(gists.next())))
                {
                    link.offers.remove(&slot);
                    let offer = (slot, [id, gist.unwrap_or(id)]);
                    link.offers.extend((link.offers.len() < MAX_OFFERS).then_some(offer));
                }
                link.has_offered_all |= is_all;
                link.most_wants = (wants as usize).clamp(1, MAX_WANTS);
            }
            Kind::Want(slots) if link.wanted.len() < MAX_WANTS => {
                let slots = slots.chunks_exact(Slot::BYTES).take(PER_WANT);
                link.wanted.push_back(slots.filter_map(Slot::from_bytes).collect());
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
                    (
                        answer,
                        link.offers
                            .keys()
                            .copied()
                            .filter(|&it| link.has_news(it, table))
                            .collect(),
                    )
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
        let asked = Vec::from_iter(link.asked.drain(..link.asked.len().min(PER_WANT)));
        for offer in &asked {
            link.offers.remove(&offer.0);
            link.answer.iter_mut().for_each(|(_, owed)| _ = owed.remove(&offer.0));
        }
        // An answer has what was in each slot after every offer that came before it.
        for raw in sent.entries.iter().take(asked.len()) {
            let is_asked = |it: &Entry| asked.iter().any(|offer| offer.0 == it.slot());
            let Some(entry) = Entry::parse(raw).ok().filter(is_asked) else {
                link.budget.spend(raw.len(), now.mono);
                self.bad_entries += 1;
                continue;
            };
            let is_first = table.get(entry.slot()).is_none();
            let cost = match table.add(&entry, link.source(), trust, now.wall) {
                Ok(true) if is_first => 0,
                Ok(true) => raw.len() + SIGNATURE_BYTES,
                Err(crate::TrustError::BadSignature(_)) => {
                    self.bad_entries += 1;
                    raw.len() + SIGNATURE_BYTES
                }
                Ok(false) | Err(_) => {
                    let head = entry.head();
                    link.offers.insert(head.slot, [head.id, head.gist]);
                    link.refused.insert(head.slot, head.clone());
                    raw.len()
                }
            };
            link.budget.spend(cost, now.mono);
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
            if link.is_stirred {
                answers.extend(link.take_answer(table, trust, now.wall).map(|it| (peer, it)));
            }
            while link.budget.available(now.mono) > 0
                && let Some(slots) = link.wanted.pop_front()
            {
                let entries =
                    Vec::from_iter(slots.iter().filter_map(|&it| table.get(it)).map(Entry::encode));
                link.budget.spend(entries.iter().map(|it| it.len()).sum(), now.mono);
                send(peer, Kind::Entries(Entries { entries }));
            }
            if link.budget.available(now.mono) == 0 {
                *due = link.budget.ready_at(SIGNATURE_BYTES).min(*due);
            } else if link.asked.is_empty() && std::mem::take(&mut link.is_stirred) {
                let is_open =
                    |offer: &Offer| asked.get(offer).is_none_or(|&until| until <= now.mono);
                let window = link.next_window(is_open, table, trust, now);
                for want in window.chunks(PER_WANT) {
                    send(peer, Kind::Want(want.iter().flat_map(|it| it.0.to_bytes()).collect()));
                }
                for &offer in &window {
                    asked.entry(offer).or_insert(now.mono + ANSWER_TIMEOUT);
                }
                link.asked = window.into();
            }
        }
        let offering = Vec::from_iter(links.values().filter(|it| !it.offers.is_empty()));
        let is_lacking = |(slot, id): &Offer| {
            table.by_id(*id).is_none()
                && offering.iter().any(|it| it.offers.get(slot).is_some_and(|it| it[0] == *id))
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
            asked: VecDeque::new(),
            most_wants: 1,
            offered: None,
            next_offer: Mono(0),
            wanted: VecDeque::new(),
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

    /// Whether its offer for `slot` says something else than the table does.
    fn has_news(&self, slot: Slot, table: &Table) -> bool {
        self.offers.get(&slot).is_some_and(|&[id, gist]| {
            table.get(slot).map(Entry::head).is_none_or(|held| held.id != id && held.gist != gist)
        })
    }

    /// Whether that offer is one that was refused, and would be again.
    fn is_in_vain(&self, slot: Slot, table: &Table, trust: &TrustStore, now: Wall) -> bool {
        let is_offered = |head: &&Head| self.offers.get(&slot).is_some_and(|it| it[0] == head.id);
        let refused = self.refused.get(&slot).filter(is_offered);
        refused.is_some_and(|it| !matches!(table.admit(it, self.source(), trust, now), Ok(Some(_))))
    }

    /// Its answer, once the table has all the news that came before it, or cannot have it.
    fn take_answer(&mut self, table: &Table, trust: &TrustStore, now: Wall) -> Option<Answer> {
        let (mut answer, mut owed) = self.answer.take()?;
        while owed.first().is_some_and(|&slot| !self.has_news(slot, table)) {
            owed.pop_first();
        }
        if owed
            .iter()
            .any(|&it| self.has_news(it, table) && !self.is_in_vain(it, table, trust, now))
        {
            self.answer = Some((answer, owed));
            return None;
        }
        for head in self.refused.values().filter(|it| table.is_behind(it)) {
            answer.words.forget(head.signer.isd());
            (answer.footing, answer.holders) = Default::default();
        }
        self.word_asked = None;
        Some(answer)
    }

    /// What to ask it for next, among the offers that are open to it. News goes first.
    fn next_window(
        &mut self,
        is_open: impl Fn(&Offer) -> bool,
        table: &Table,
        trust: &TrustStore,
        now: Now,
    ) -> Vec<Offer> {
        self.budget.spend(self.offers.len(), now.mono);
        self.offers.retain(|_, [id, _]| table.by_id(*id).is_none());
        let offers = &self.offers;
        self.refused.retain(|slot, head| offers.get(slot).is_some_and(|it| it[0] == head.id));
        let offers = self.offers.iter().map(|(&slot, &[id, _])| (slot, id));
        let lacking = offers.filter(|it| !self.is_in_vain(it.0, table, trust, now.wall));
        let has_told_all = self.has_offered_all && lacking.clone().next().is_none();
        let open = lacking.filter(|it| is_open(it));
        let is_news = |it: &Offer| self.has_news(it.0, table);
        let in_order = open.clone().filter(is_news).chain(open.filter(|it| !is_news(it)));
        let affordable = self.budget.available(now.mono) / SIGNATURE_BYTES;
        let mut bytes = 0;
        let window = in_order.take(affordable.clamp(PER_WANT, self.most_wants * PER_WANT));
        let window = Vec::from_iter(window.take_while(|it| {
            bytes += if it.0.is_of_bic() { MAX_OWNER_BYTES } else { MAX_BYTES };
            bytes <= WINDOW_BYTES
        }));
        self.has_told_all |= has_told_all;
        window
    }

    /// Returns when it has more to offer.
    fn offer(&mut self, table: &Table, now: Mono, mut send: impl FnMut(Kind)) -> Mono {
        let all = (table.generation(), true);
        let Some((up_to, _)) = self.offered.filter(|&it| it != all) else { return Mono::NEVER };
        if now < self.next_offer {
            return self.next_offer;
        }
        (self.offered, self.next_offer) = (Some(all), now + OFFER_GAP);
        let (mut news, mut is_all) = (table.heads_since(up_to).peekable(), false);
        while !is_all {
            let page = Vec::from_iter(news.by_ref().take(PER_HAVE).map(|it| it.1));
            let offers =
                page.iter().flat_map(|it| it.slot.to_bytes().into_iter().chain(it.id.0)).collect();
            let gists = MaterialId::join(page.iter().map(|it| it.gist));
            is_all = news.peek().is_none();
            send(Kind::Have(Have { offers, is_all, gists, wants: MAX_WANTS as u32 }));
        }
        Mono::NEVER
    }
}

fn read_offer(bytes: &[u8]) -> Option<Offer> {
    let (slot, &id) = bytes.split_last_chunk()?;
    Some((Slot::from_bytes(slot)?, MaterialId(id)))
}
