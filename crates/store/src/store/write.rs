//! Saving: push the records, then count the replicas that confirm them.

use std::collections::{BTreeSet, VecDeque};
use std::mem;
use std::time::Duration;

use tessa_clock::{Mono, Now};
use tessa_proto::tessa::store::{Confirm, Confirmed, Entries, StoreMessage, store_message::Kind};

use crate::Refused;
use crate::group::State;
use crate::record::{self, Head, Key, Record};
use crate::store::{Event, PAGE_BYTES, Store, Ticket};

/// How long a put may wait for its majority.
const GIVE_UP_AFTER: Duration = Duration::from_secs(5);
const ASK_AGAIN_AFTER: Duration = Duration::from_secs(1);
/// Records that may wait for a majority at once. Past this, [`Store::put`] is refused as busy.
const MAX_WAITING_RECORDS: usize = 65_536;
/// Confirmations that may be owed at once. Past this the oldest is forgotten, and asked for again.
const MAX_OWED: usize = 4_096;

#[derive(Default)]
pub(crate) struct Writes {
    /// Changed here and not pushed yet.
    unpushed: BTreeSet<Key>,
    /// The puts since the last poll, which will share a round.
    gathering: Vec<(Ticket, Vec<Record>)>,
    rounds: VecDeque<Round>,
    waiting_records: usize,
    owed: VecDeque<Owed>,
}

/// Puts that wait for a majority.
struct Round {
    id: u64,
    puts: Vec<(Ticket, Vec<Record>)>,
    /// The change that must be on our own disk before we count.
    change: u64,
    confirmed_by: BTreeSet<u8>,
    ask_at: Mono,
    give_up_at: Mono,
}

/// A confirmation that a sibling waits for.
struct Owed {
    to: u8,
    id: u64,
    missing: Vec<Head>,
    /// The change by which nothing was missing.
    change: u64,
    forget_at: Mono,
}

impl Writes {
    /// Whether an acknowledgement may hang on the disk.
    pub fn awaits_disk(&self) -> bool {
        !self.rounds.is_empty() || !self.owed.is_empty()
    }

    /// Drops what `replica` confirmed in an earlier incarnation, whose disk may be gone.
    pub fn on_restarted(&mut self, replica: u8) {
        for round in &mut self.rounds {
            round.confirmed_by.remove(&replica);
        }
        self.ask_again();
    }

    pub fn ask_again(&mut self) {
        self.rounds.iter_mut().for_each(|round| round.ask_at = Mono(0));
    }

    /// What `sibling` wants confirmed and we lack. It may be older than its last listing, if we have
    /// deleted it a little sooner than the sibling will.
    pub fn lacking(&self, sibling: u8) -> impl Iterator<Item = Head> {
        let owed = self.owed.iter().filter(move |owed| owed.to == sibling);
        owed.flat_map(|owed| &owed.missing).copied()
    }

    pub fn on_confirmed(&mut self, from: u8, id: u64) {
        if let Some(round) = self.rounds.iter_mut().find(|round| round.id == id) {
            round.confirmed_by.insert(from);
        }
    }
}

/// Whether a sibling's message brings link states and nothing else.
pub fn has_only_link_states(message: &StoreMessage) -> bool {
    let Some(Kind::Push(push)) = &message.kind else { return false };
    let mut heads = push.entries.iter().map(|entry| Head::from_bytes(&entry.head));
    heads.all(|head| head.is_some_and(|it| it.key.kind == record::Kind::LinkState))
}

impl Store {
    /// Stores `records`, all or none. They can be read at once; [`Event::Saved`] or
    /// [`Event::NotSaved`] follows.
    pub fn put(&mut self, records: Vec<Record>, now: Now) -> Result<Ticket, Refused> {
        if self.writes.waiting_records + records.len() >= MAX_WAITING_RECORDS {
            return Err(Refused::Busy);
        }
        self.table.admit(&records, &self.quotas)?;
        self.share(records.iter().cloned(), now);
        let ticket = self.next_ticket();
        self.writes.waiting_records += records.len() + 1;
        self.writes.gathering.push((ticket, records));
        Ok(ticket)
    }

    /// Stores and replicates records whose saving nobody waits for. No quota applies.
    pub fn share(&mut self, records: impl IntoIterator<Item = Record>, now: Now) {
        for record in records {
            let key = record.head().key;
            if self.insert(record, now.wall) {
                self.writes.unpushed.insert(key);
            }
        }
    }

    /// Stores a record that the siblings are in no hurry for. They read it when they next compare.
    pub fn keep(&mut self, record: Record, now: Now) {
        self.insert(record, now.wall);
    }

    pub(crate) fn on_confirm(&mut self, from: u8, confirm: &Confirm, now: Mono) {
        let Some(mut missing) = Head::unpack(&confirm.heads) else { return };
        missing.retain(|head| !self.table.covers(head));
        if !missing.is_empty() {
            self.pulls.hurry(from);
        }
        let owed = &mut self.writes.owed;
        let forget_at = now + GIVE_UP_AFTER;
        let change = self.table.changes();
        let new = Owed { to: from, id: confirm.id, missing, change, forget_at };
        match owed.iter_mut().find(|owed| (owed.to, owed.id) == (from, confirm.id)) {
            // Raising the change of one that only waits for a slow disk would put it off again.
            Some(earlier) if earlier.missing.is_empty() => earlier.forget_at = forget_at,
            Some(earlier) => *earlier = new,
            None => owed.push_back(new),
        }
        if owed.len() > MAX_OWED {
            owed.pop_front();
        }
    }

    pub(crate) fn poll_writes(&mut self, now: Mono) -> Mono {
        self.push();
        if !self.writes.gathering.is_empty() {
            let round = Round {
                id: self.next_request_id(),
                puts: mem::take(&mut self.writes.gathering),
                change: self.table.changes(),
                confirmed_by: BTreeSet::new(),
                ask_at: now,
                give_up_at: now + GIVE_UP_AFTER,
            };
            self.writes.rounds.push_back(round);
        }
        let mut rounds = mem::take(&mut self.writes.rounds);
        rounds.retain_mut(|round| self.advance(round, now));
        assert_eq!(rounds.is_empty(), self.writes.waiting_records == 0, "every put is in a round");
        self.writes.rounds = rounds;

        let mut owed = mem::take(&mut self.writes.owed);
        owed.retain_mut(|owed| now < owed.forget_at && !self.pay(owed));
        self.writes.owed = owed;
        let lapse =
            Some(self.pulls.leased_until()).filter(|&until| now < until).unwrap_or(Mono::NEVER);
        let due = |round: &Round| round.ask_at.min(round.give_up_at).min(lapse);
        self.writes.rounds.iter().map(due).min().unwrap_or(Mono::NEVER)
    }

    /// Sends new records to the siblings, in key order: trust material precedes what it verifies.
    /// Each [`poll`](Store::poll) does so too.
    pub fn push(&mut self) {
        let mut keys = mem::take(&mut self.writes.unpushed).into_iter().peekable();
        while keys.peek().is_some() {
            let entries = self.page(&mut keys, PAGE_BYTES);
            for sibling in self.group.siblings() {
                self.send(sibling, Some(Kind::Push(Entries { entries: entries.clone() })));
            }
        }
    }

    /// Returns whether the round goes on.
    fn advance(&mut self, round: &mut Round, now: Mono) -> bool {
        if self.may_acknowledge(round.change) {
            round.confirmed_by.insert(self.group.me);
        }
        assert!(
            round.confirmed_by.iter().all(|&replica| usize::from(replica) < self.group.size()),
            "only the member's replicas count towards a majority"
        );
        let saved =
            round.confirmed_by.len() >= self.group.majority() && self.pulls.leased_until() <= now;
        if saved || now >= round.give_up_at {
            for (ticket, records) in mem::take(&mut round.puts) {
                self.writes.waiting_records -= records.len() + 1;
                let replicas = round.confirmed_by.iter().copied().collect();
                self.emit(if saved {
                    Event::Saved { ticket, records, replicas }
                } else {
                    Event::NotSaved(ticket)
                });
            }
            return false;
        }
        if now >= round.ask_at {
            round.ask_at = now + ASK_AGAIN_AFTER;
            // What is no longer in the table has been withdrawn or has expired.
            let records = round.puts.iter().flat_map(|(_, records)| records);
            let heads =
                Head::pack(records.map(Record::head).filter(|head| self.table.covers(head)));
            for sibling in
                self.group.siblings().filter(|sibling| !round.confirmed_by.contains(sibling))
            {
                let confirm = Confirm { id: round.id, heads: heads.clone() };
                self.send(sibling, Some(Kind::Confirm(confirm)));
            }
        }
        true
    }

    /// Confirms, if the time has come.
    fn pay(&mut self, owed: &mut Owed) -> bool {
        if !owed.missing.is_empty() && owed.change != self.table.changes() {
            owed.missing.retain(|head| !self.table.covers(head));
            owed.change = self.table.changes();
        }
        let due = owed.missing.is_empty() && self.may_acknowledge(owed.change);
        if due {
            self.send(owed.to, Some(Kind::Confirmed(Confirmed { id: owed.id })));
        }
        due
    }

    fn may_acknowledge(&self, change: u64) -> bool {
        self.state() != State::CatchingUp && self.log.holds(change)
    }
}
