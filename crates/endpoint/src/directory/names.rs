//! Names, for a host that uses them: it follows each replica that it is connected to, and verifies all itself.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use tessa_clock::{Mono, Now};
use tessa_proto::tessa::envelope::Body;
use tessa_proto::tessa::names::NamesMessage;
use tessa_trust::TrustStore;
use tessa_trust::names::{Bic, Book, Entry, Exchange, Source, Table};
use tessa_wire::{Isd, IsdAs};

use super::currency::FRESH_FOR;
use super::reach::{Reach, Reached};
use super::{Directory, Output};

/// The most entries from other members' replicas that wait for their keys: a domain's, after a rollover. The
/// oldest gives way.
const MAX_WAITING: usize = 256;
/// How often a host looks whether it is in touch. It is also a round of questions to other members' replicas.
const GLANCE: Duration = Duration::from_secs(1);
/// Names hold for so long after it last was. A BIC may have moved while it was paused or cut off.
const HOLD_FOR: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(super) struct Names {
    pub table: Table,
    pub exchange: Exchange<usize>,
    pub reach: Reach,
    waiting: VecDeque<Entry>,
    /// Whether some replica has told all. Until then, a BIC may have a second owner.
    has_heard: bool,
    /// Until when the table is current, once it has been.
    holds_until: Option<Mono>,
    /// Since when other members' replicas have answered, without a break.
    elsewhere_since: Option<Mono>,
    /// The trust store's generation at the last poll.
    tried_at: u64,
    /// What the last book was made of: the generations of the table and the trust store, and the pins.
    judged: Option<([u64; 2], BTreeMap<Bic, Isd>)>,
}

impl Names {
    /// Takes an entry from another member's replica. Returns whether it waits for trust material.
    pub fn learn(&mut self, entry: Entry, trust: &TrustStore, now: Now) -> bool {
        let added = self.table.add(&entry, Source::Anywhere, trust, now.wall);
        let waits = added.is_err_and(|error| error.is_unknown());
        if waits {
            self.waiting.drain(..self.waiting.len().saturating_sub(MAX_WAITING - 1));
            self.waiting.push_back(entry);
        }
        waits
    }
}

impl Directory {
    /// Fetches all names, and keeps them current from now on.
    pub fn follow_names(&mut self) {
        self.names.get_or_insert_default();
    }

    /// What names resolve to, if that may have changed since the last call.
    pub fn take_book(&mut self, pins: &BTreeMap<Bic, Isd>, now: Now) -> Option<Book> {
        let (names, trust) = (self.names.as_mut().filter(|it| it.has_heard)?, &self.host.trust);
        let generations = [names.table.generation(), trust.generation()];
        if names.judged.as_ref().is_some_and(|last| last.0 == generations && last.1 == *pins) {
            return None;
        }
        names.judged = Some((generations, pins.clone()));
        Some(Book::new(&names.table, pins, trust, now.wall))
    }

    /// Judges from now on whether `owner` may be paid by name.
    pub fn watch_owner(&mut self, owner: IsdAs, now: Now) {
        self.names.get_or_insert_default().reach.watch(owner, now.mono);
    }

    /// Those judgements, if they may have changed since the last call.
    pub fn take_reached(&mut self) -> Option<Reached> {
        self.names.as_mut()?.reach.take_news()
    }

    /// A router of `member` has replied to [`Asker::sound`](super::Asker::sound).
    pub fn on_sounded(&mut self, member: IsdAs, number: u16, now: Now) {
        self.names.iter_mut().for_each(|it| it.reach.on_sounded(member, number, now.mono));
    }

    /// The held link state of `member` has changed.
    pub(super) fn judge_reach(&mut self, member: IsdAs, now: Now) {
        self.names.iter_mut().for_each(|it| it.reach.on_link_state(member, &self.host, now));
    }

    /// Until when the last book may be used.
    pub fn names_hold_until(&self) -> Option<Mono> {
        self.names.as_ref()?.holds_until
    }

    pub(super) fn on_names(&mut self, replica: usize, message: NamesMessage, now: Now) {
        if let (Some(names), Some(kind)) = (&mut self.names, message.kind) {
            names.exchange.on_message(replica, kind, &mut names.table, &self.host.trust, now);
        }
    }

    pub(super) fn keep_names(&mut self, now: Now) -> Mono {
        let Some(mut names) = self.names.take() else { return Mono::NEVER };
        let due = self.keep_table(&mut names, now).min(self.keep_reach(&mut names.reach, now));
        self.names = Some(names);
        due
    }

    fn keep_table(&mut self, names: &mut Names, now: Now) -> Mono {
        let (replicas, trust) = (&mut self.fetcher.replicas, &self.host.trust);
        if std::mem::replace(&mut names.tried_at, trust.generation()) != trust.generation() {
            std::mem::take(&mut names.waiting)
                .into_iter()
                .for_each(|it| _ = names.learn(it, trust, now));
        }
        if names.has_heard && names.holds_until.is_some_and(|until| until <= now.mono) {
            (names.has_heard, names.elsewhere_since) = (false, None);
            (0..replicas.count()).for_each(|replica| names.exchange.doubt(replica));
        }
        let to =
            |replica, kind| Output::Send(replica, Body::Names(NamesMessage { kind: Some(kind) }));
        for replica in 0..replicas.count() {
            if replicas.connection(replica).is_some() {
                // A replaced root's word counts for nothing, but keeps its BIC from another domain's claim.
                let follow = names.exchange.follow(replica, Source::OwnMember, &names.table);
                replicas.outputs.extend(follow.map(|kind| to(replica, kind)));
            }
        }
        let send = |replica, kind| replicas.outputs.push_back(to(replica, kind));
        let due = names.exchange.poll(&names.table, trust, now, send);
        names.has_heard |= (0..replicas.count()).any(|replica| names.exchange.has_heard(replica));
        let elsewhere = self.elsewhere.confirmed_by(now.mono);
        names.elsewhere_since = elsewhere.and(names.elsewhere_since.or(Some(now.mono)));
        names.has_heard |= names
            .holds_until
            .and(names.elsewhere_since)
            .is_some_and(|since| since + GLANCE <= now.mono);
        if names.has_heard
            && (elsewhere.is_some() || replicas.currency.behind_for(now.mono) < FRESH_FOR)
        {
            let held_until = names.holds_until.replace(now.mono + HOLD_FOR);
            if held_until.is_none_or(|until| until <= now.mono) {
                names.reach.on_in_touch(&self.host, now);
            }
        }
        due.min(now.mono + GLANCE)
    }
}
