//! The log, in the terms of records.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use tessa_clock::Wall;
use tessa_endpoint::IsdAs;
use tessa_endpoint::courier::{Answer, Missing};

use super::{
    Arbiter, EVERY_TRY, Id, Key, MAX_OFFERING, NoOutcome, Record, State, deadline_at, system_time,
};
use crate::log::{self, Entry, Log, Seq, Stage};

/// For how long a payer on 4f7809c1 may store a message. It tells the receiver only a round's deadline.
const UNTOLD_STORING: Duration = Duration::from_secs(7 * 24 * 3600);

/// A key's last record, and its place in the log.
pub(super) type Last = (Record, Seq);

/// Only [`get`](Self::get) may read the disk, and never for an open key.
#[derive(Clone)]
pub(crate) struct Book(pub Log);

impl Book {
    /// That of the log as an arbiter.
    pub(super) fn id(&self) -> Id {
        self.0.epoch()
    }

    /// It need not be durable yet.
    pub(super) fn get(&self, key: &Key) -> Result<Option<Last>, String> {
        let found = self.0.get(&stored(key)).map_err(|error| error.to_string())?;
        found.map(|(entry, seq)| Ok((read(key.clone(), &entry)?, seq))).transpose()
    }

    /// Whether the key is new, or its client is one that `is_own` accepts.
    pub fn check_client(
        &self,
        key: &Key,
        is_own: impl FnOnce(Option<&Arc<str>>) -> bool,
    ) -> Result<(), NoOutcome> {
        let last = self.get(key).map_err(NoOutcome::NoRoom)?;
        last.is_none_or(|(it, _)| is_own(it.client.as_ref())).then_some(()).ok_or(NoOutcome::NotOwn)
    }

    /// Whether [`get`](Self::get) would read the disk.
    pub fn needs_disk(&self, key: &Key) -> bool {
        self.0.needs_disk(&stored(key))
    }

    /// Has the key's record read on another thread, so that [`get`](Self::get) need not wait for the disk.
    pub async fn warm(&self, key: &Key) {
        let _ = self.0.fetch(&stored(key)).await;
    }

    /// Records become durable in order, and a crash loses only the last ones.
    pub(super) fn put(&self, record: &Record, stage: Stage) -> Seq {
        let is_sent_and_final = record.key.member.is_none() && stage != Stage::Open;
        let is_decided = record.state.is_verdict() || record.marks.settled > Wall(0);
        let horizon = match () {
            // For an open key the log wants to know when it is overdue, by this machine's clock.
            () if record.kept().is_some() => Entry::no_deadline(),
            () if stage == Stage::Open => {
                system_time(record.time + (record.deadline - record.opened).min(MAX_OFFERING))
            }
            () if is_sent_and_final => system_time(record.marks.latest),
            () if is_decided && !record.key.is_plain() => system_time(record.opened),
            // A void of a key whose void is forgotten can be taken anew, and nobody can name a plain message.
            () => SystemTime::UNIX_EPOCH,
        };
        // A void may be the only witness of a try's end, so it lasts for as long as that could return.
        let is_bar =
            record.key.member.is_some() && !record.state.is_verdict() && record.barred() > Wall(0);
        // A ledger remembers its verdicts by itself.
        let is_needed = is_sent_and_final
            || is_bar && stage != Stage::Open
            || is_decided
                && stage != Stage::Open
                && (record.marks.is_operators
                    || !matches!(record.bound, Some((_, Arbiter::Ledger(_)))));
        // By its sender's clock at the try's start, which may have been stepped past the deadline since.
        let began = if record.key.member.is_some() { record.opened } else { record.time };
        let lasts = match record.marks.latest {
            EVERY_TRY if record.key.member.is_some() => UNTOLD_STORING,
            latest if is_bar && record.barred() != EVERY_TRY => latest.max(record.barred()) - began,
            latest => latest - began,
        };
        self.0.put(Entry {
            key: stored(&record.key),
            member: holder(record),
            deadline: horizon,
            stage,
            kept_since: (is_needed && lasts > MAX_OFFERING).then(|| self.0.age() + lasts),
            record: record.encode(),
        })
    }

    /// Whether the record came from a backup, so that the original may have had later ones.
    pub(super) fn is_inherited(&self, seq: Seq) -> bool {
        seq <= self.0.inherited()
    }

    pub(super) fn run(&self) -> u64 {
        self.0.run()
    }

    /// Whether a disk that went back may have lost later records of this sent key.
    pub(super) fn has_gap(&self, record: &Record) -> bool {
        record.marks.run != self.run()
    }

    /// Whether a sent key has been "not sent" since before the log may have lost records, and so may have had a later try.
    pub fn may_hide_a_try(&self, record: &Record) -> bool {
        let is_earlier = |(_, seq): Last| seq <= self.0.before_epoch();
        record.state == State::Void
            && record.may_go_on()
            && self.has_gap(record)
            && self.get(&record.key).ok().flatten().is_some_and(is_earlier)
    }

    pub(super) fn durable(&self) -> Seq {
        self.0.durable()
    }

    /// Whether there is room for a new try to or from `member`.
    pub(super) fn admit(&self, member: IsdAs) -> Result<(), String> {
        self.0.admit(member).map_err(|why| why.to_string())
    }

    /// Whether there is room for the void of a key that the log lacks.
    pub(super) fn admit_void(&self, member: IsdAs) -> Result<(), String> {
        self.0.admit_void(member).map_err(|why| why.to_string())
    }

    /// Whether there is room to give a final key a later deadline.
    pub(super) fn admit_again(&self, record: &Record) -> Result<(), String> {
        self.0.admit_again(record.encode().len()).map_err(|why| {
            format!("{why}, so it cannot record this later deadline; GET the key for its outcome")
        })
    }

    /// The `answer` for a key's next `record`, or that there is no room for it. The room that is set aside
    /// for an open key is for its verdict.
    pub(super) fn to_keep(
        &self,
        answer: Option<Arc<Answer>>,
        record: &Record,
    ) -> Option<Arc<Answer>> {
        if let Some(Answer::Given { .. }) = answer.as_deref()
            && let Err(why) = self.0.admit_extra(holder(record))
        {
            let end = if record.key.member.is_some() { "receiving" } else { "sending" };
            let why = format!("the {end} gateway could not keep it: {why}");
            return Some(Arc::new(Answer::Missing(Missing::NoRoom, why)));
        }
        answer
    }

    /// No key of this one's sender is forgotten that has a later time: a received try's `opened`, or the latest
    /// deadline of a sent key. Zero if none is.
    pub(super) fn horizon(&self, key: &Key) -> Wall {
        match deadline_at(self.0.horizon(key.member)) {
            Some(Wall(0)) => Wall(0),
            // The log cuts it to milliseconds.
            cut => cut.map_or(Wall::NEVER, |it| it + Duration::from_nanos(999_999)),
        }
    }

    /// Whether it may have forgotten a received try that was `opened` then.
    pub(super) fn may_have_forgotten(&self, key: &Key, opened: Wall) -> bool {
        // In this order, since a time that leaves the first is in the second.
        key.member.is_some_and(|it| self.0.has_forgotten_ahead(it, system_time(opened)))
            || opened.max(Wall(1)) <= self.horizon(key)
    }

    /// Checks that the log has all that ever became of a sent key's try with this `deadline`, given the key's
    /// `last` record. Otherwise "not sent" would be a guess, and a new try might pay twice.
    pub(super) fn check_complete(
        &self,
        key: &Key,
        last: Option<&Record>,
        deadline: Option<Wall>,
    ) -> Result<(), NoOutcome> {
        let Some(deadline) = deadline.filter(|_| !last.is_some_and(|it| it.state.is_verdict()))
        else {
            return Ok(());
        };
        let horizon = self.horizon(key).min(last.map_or(Wall::NEVER, |it| it.marks.horizon));
        if deadline.max(Wall(1)) <= horizon { Err(NoOutcome::Forgotten) } else { Ok(()) }
    }

    /// The open keys that were received, or those that were sent.
    pub(super) fn open(&self, is_received: bool) -> Result<Vec<Last>, String> {
        self.open_keys(is_received).map(|it| it.read()).collect()
    }

    /// The same, oldest first, with no record read yet.
    pub(super) fn open_keys(&self, is_received: bool) -> impl Iterator<Item = Open> + use<> {
        let entries = self.0.open_entries_if(|entry| entry.key.from.is_some() == is_received);
        let inherited = self.0.inherited();
        entries.into_iter().map(move |(entry, seq)| Open {
            key: Key {
                member: entry.key.from,
                name: String::from_utf8_lossy(&entry.key.text).into(),
            },
            may_wait: entry.deadline == Entry::no_deadline() && seq > inherited,
            last: (entry, seq),
        })
    }
}

pub(super) struct Open {
    pub key: Key,
    /// Whether it is a stored message, whose record need not be written again.
    pub may_wait: bool,
    last: (Entry, Seq),
}

impl Open {
    pub fn read(&self) -> Result<Last, String> {
        Ok((read(self.key.clone(), &self.last.0)?, self.last.1))
    }
}

/// The member whose share of the log a record counts against.
fn holder(record: &Record) -> IsdAs {
    record.key.member.or(record.to.first().map(|to| to.isd_as)).unwrap_or(record.from.isd_as)
}

fn stored(key: &Key) -> log::Key {
    log::Key { from: key.member, text: Bytes::copy_from_slice(key.name.as_bytes()) }
}

fn read(key: Key, entry: &Entry) -> Result<Record, String> {
    let unreadable = || "the log has a record of a later release".to_owned();
    Record::decode(key, &entry.record).ok_or_else(unreadable)
}
