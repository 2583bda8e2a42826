//! Names, for a host that uses them: it follows each replica that it is connected to, and verifies all itself.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use tessa_clock::{Mono, Now};
use tessa_proto::tessa::envelope::Body;
use tessa_proto::tessa::names::NamesMessage;
use tessa_trust::TrustStore;
use tessa_trust::names::{Bic, Book, Entry, Exchange, Source, Table, WORD_RUNS_LOW, Words};
use tessa_wire::Isd;

use super::{Directory, Output};

/// The most entries from other members' replicas that wait for their keys: a domain's, after a rollover. The
/// oldest gives way.
const MAX_WAITING: usize = 256;
/// How often a host asks its replicas for word.
const ASK_GAP: Duration = Duration::from_millis(500);
/// A host that has been paused, or unanswered, for this long hears the present names before it uses any.
const HOLD_FOR: Duration = Duration::from_secs(3);

/// Until when each domain's BICs count.
type Terms = BTreeMap<Isd, Mono>;

#[derive(Default)]
pub(super) struct Names {
    pub table: Table,
    pub exchange: Exchange<usize>,
    waiting: VecDeque<Entry>,
    words: Words,
    /// What those amount to, and whether that is yet to be taken.
    terms: (Terms, bool),
    held_until: Mono,
    next_ask: Mono,
    sated_until: Mono,
    /// The trust store's generation at the last poll.
    tried_at: u64,
    /// What the last book was made of: the generations of the table and the trust store, and the pins.
    judged: Option<([u64; 2], BTreeMap<Bic, Isd>)>,
}

impl Names {
    /// Takes an entry from another member's replica. Returns whether it waits for trust material.
    pub fn learn(&mut self, entry: Entry, trust: &TrustStore, now: Now) -> bool {
        let added = self.table.add(&entry, Source::Anywhere, trust, now.wall);
        let waits = added.as_ref().is_err_and(|error| error.is_unknown());
        if (waits || self.table.is_contradicted_by(&entry)) && !self.waiting.contains(&entry) {
            self.waiting.drain(..self.waiting.len().saturating_sub(MAX_WAITING - 1));
            self.waiting.push_back(entry);
        }
        waits
    }

    /// Takes word from a replica all of whose entries have come. It counts `until` then at most.
    fn on_words(&mut self, words: Words, until: Mono, trust: &TrustStore, now: Now) {
        self.words.merge(&words);
        self.held_until = self.held_until.max(until);
        self.judge_terms(trust, now);
    }

    fn judge_terms(&mut self, trust: &TrustStore, now: Now) {
        let until = |isd| match self.words.covers(isd, &self.table) {
            true => (isd, self.words.until(isd, trust, now.wall).min(self.held_until)),
            false => (isd, Mono(0)),
        };
        self.terms = (trust.domains().map(until).collect(), true);
    }

    /// The same for another member's, which may have sent entries that the table would not take.
    pub fn on_words_from_elsewhere(&mut self, mut words: Words, trust: &TrustStore, now: Now) {
        let untaken = self.waiting.iter().filter(|it| self.table.is_contradicted_by(it));
        untaken.for_each(|it| words.forget(it.signed_by().isd()));
        self.on_words(words, now.mono + HOLD_FOR, trust, now);
    }

    /// From when the own replicas' word runs low for every domain. Never, unless some name is known.
    pub fn runs_low_from(&self) -> Mono {
        if self.table.generation() == 0 { Mono::NEVER } else { self.sated_until }
    }
}

impl Directory {
    /// Fetches all names, and keeps them current from now on.
    pub fn follow_names(&mut self) {
        self.names.get_or_insert_default();
    }

    /// What names resolve to, if that may have changed since the last call.
    pub fn take_book(&mut self, pins: &BTreeMap<Bic, Isd>, now: Now) -> Option<Book> {
        let (names, trust) =
            (self.names.as_mut().filter(|it| !it.terms.0.is_empty())?, &self.host.trust);
        let generations = [names.table.generation(), trust.generation()];
        if names.judged.as_ref().is_some_and(|last| last.0 == generations && last.1 == *pins) {
            return None;
        }
        names.judged = Some((generations, pins.clone()));
        names.judge_terms(trust, now);
        Some(Book::new(&names.table, pins, trust, now.wall))
    }

    /// Until when the present book may be used, if that has changed since the last call.
    pub fn take_terms(&mut self) -> Option<&Terms> {
        let (terms, is_new) = &mut self.names.as_mut()?.terms;
        std::mem::take(is_new).then_some(terms)
    }

    pub(super) fn on_names(&mut self, replica: usize, message: NamesMessage, now: Now) {
        if let (Some(names), Some(kind)) = (&mut self.names, message.kind) {
            names.exchange.on_message(replica, kind, &mut names.table, &self.host.trust, now);
        }
    }

    pub(super) fn keep_names(&mut self, now: Now) -> Mono {
        let Some(names) = &mut self.names else { return Mono::NEVER };
        let (replicas, trust) = (&mut self.fetcher.replicas, &self.host.trust);
        if std::mem::replace(&mut names.tried_at, trust.generation()) != trust.generation() {
            std::mem::take(&mut names.waiting)
                .into_iter()
                .for_each(|it| _ = names.learn(it, trust, now));
        }
        let is_time = names.next_ask <= now.mono;
        if is_time {
            // Its replicas have had their chance, and another may have word.
            if names.next_ask != Mono(0) && names.sated_until <= now.mono {
                replicas.connect_all(trust, now.mono);
            }
            names.next_ask = now.mono + ASK_GAP;
        }
        let to =
            |replica, kind| Output::Send(replica, Body::Names(NamesMessage { kind: Some(kind) }));
        for replica in 0..replicas.count() {
            if replicas.connection(replica).is_some() {
                // A replaced root's word counts for nothing, but keeps its BIC from another domain's claim.
                let follow = names.exchange.follow(replica, Source::OwnMember, &names.table);
                let asks = is_time || follow.is_some();
                let ask = asks.then(|| names.exchange.ask(replica, true, now.mono)).flatten();
                replicas.outputs.extend(follow.into_iter().chain(ask).map(|it| to(replica, it)));
            }
        }
        let send = |replica, kind| replicas.outputs.push_back(to(replica, kind));
        let due = names.exchange.poll(&names.table, trust, now, send);
        for (_, answer) in names.exchange.take_answers() {
            let until = trust.domains().map(|isd| answer.words.until(isd, trust, now.wall)).max();
            let spare = (until.unwrap_or_default() - now.mono).saturating_sub(WORD_RUNS_LOW);
            names.sated_until = names.sated_until.max(now.mono + spare);
            names.on_words(answer.words, answer.asked + HOLD_FOR, trust, now);
        }
        due.min(names.next_ask)
    }
}
