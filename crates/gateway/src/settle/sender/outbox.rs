//! What all threads share about the messages that wait: their bodies, their lines, and who follows whom.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, Mutex, MutexGuard, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use tessa_clock::Mono;
use tessa_endpoint::{Address, IsdAs, Name, pacing};

use crate::bodies::{Bodies, Limits};
use crate::settle::book::{Last, Open};
use crate::settle::{Book, Content, Key, Record};

/// How long a stop gives the rounds that are under way: a failover, and an answer.
const LAST_ANSWERS: Duration = Duration::from_secs(2);

/// Clones share it. The log's open keys bound it.
#[derive(Clone)]
pub(crate) struct Outbox {
    pub bodies: Bodies,
    /// The open tries that it was opened with, until their sides take them.
    found: Arc<Mutex<Vec<Open>>>,
    lines: Arc<Mutex<Lines>>,
    followers: Arc<Mutex<Followers>>,
    /// Spares other payments that lock.
    has_followers: Arc<AtomicBool>,
    stops_at: Arc<OnceLock<Mono>>,
}

/// Why a stored body is not to be had.
#[derive(Debug, thiserror::Error)]
pub(crate) enum Unread {
    #[error("its body in the outbox is damaged, or its file was removed")]
    Damaged,
    #[error("{0}")]
    ForNow(String),
}

/// Whom a line leads to. What waits for a name holds up nothing that goes by address.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Payee {
    /// With the addresses that were added, which may work while the name's do not.
    Named(Name, Option<IsdAs>, BTreeSet<Address>),
    At(BTreeSet<Address>),
}

impl Payee {
    pub fn of(record: &Record) -> Payee {
        match &record.name {
            Some(name) => {
                Payee::Named(name.clone(), record.payee(), record.added().iter().copied().collect())
            }
            None => Payee::At(record.to.iter().copied().collect()),
        }
    }
}

type Lines = pacing::Lines<Payee, Key>;
/// The keys that wait for each key.
type Followers = BTreeMap<Key, BTreeSet<Key>>;

impl Outbox {
    pub fn open(book: &Book, limits: Limits) -> Result<Outbox, String> {
        let place = |(it, _): Last| Some((it.to.first()?.isd_as, it.kept()?.place));
        let found = Vec::from_iter(book.open_keys(false));
        let kept = found.iter().filter_map(|it| it.read().map(place).transpose());
        let kept = kept.collect::<Result<Vec<_>, _>>()?.into_iter();
        let bodies = Bodies::open(&book.0, limits, kept)
            .map_err(|error| format!("the outbox cannot be read: {error}"))?;
        let (lines, followers, has_followers, stops_at) = Default::default();
        Ok(Outbox {
            bodies,
            found: Arc::new(found.into()),
            lines,
            followers,
            has_followers,
            stops_at,
        })
    }

    /// Those of them that are a side's own, oldest first.
    pub(super) fn take_found(&self, is_own: impl Fn(&Key) -> bool) -> Vec<Open> {
        let mut found = self.found.lock().expect("nothing panics while it holds them");
        let own = found.extract_if(.., |it| is_own(&it.key)).collect();
        found.shrink_to_fit();
        own
    }

    /// The body of a stored message. It waits for the disk.
    pub fn read(&self, record: &Record) -> Result<Bytes, Unread> {
        let (kept, content) = record.kept().zip(record.content).ok_or(Unread::Damaged)?;
        let failed = |error| Unread::ForNow(format!("the outbox cannot be read: {error}"));
        let body = self.bodies.read(kept.place, content.bytes).map_err(failed)?;
        if Content::of(&kept.kind, &body) != content {
            return Err(Unread::Damaged);
        }
        Ok(body)
    }

    /// Stored messages begin no further round.
    pub(super) fn stop(&self, now: Mono) {
        self.stops_at.get_or_init(|| now + LAST_ANSWERS);
    }

    /// From when a stop no longer waits for a stored message, which the next start takes up.
    pub(super) fn stops_at(&self) -> Option<Mono> {
        self.stops_at.get().copied()
    }

    pub(super) fn lines(&self) -> MutexGuard<'_, Lines> {
        self.lines.lock().expect("nothing panics while it holds the lines")
    }

    /// The caller reads the record of `first` after this, and whoever ends that key writes its record before it
    /// [takes the followers](Self::take_followers). So one of them sees the other.
    pub(super) fn follow(&self, first: &Key, next: &Key) {
        self.change(|all| all.entry(first.clone()).or_default().insert(next.clone()));
    }

    pub(super) fn unfollow(&self, first: &Key, next: &Key) {
        self.change(|all| {
            if all.get_mut(first).is_some_and(|keys| keys.remove(next) && keys.is_empty()) {
                all.remove(first);
            }
        });
    }

    pub(super) fn take_followers(&self, first: &Key) -> BTreeSet<Key> {
        let take = || self.change(|all| all.remove(first));
        self.has_followers.load(SeqCst).then(take).flatten().unwrap_or_default()
    }

    fn change<T>(&self, change: impl FnOnce(&mut Followers) -> T) -> T {
        let mut all = self.followers.lock().expect("nothing panics while it holds the followers");
        let result = change(&mut all);
        self.has_followers.store(!all.is_empty(), SeqCst);
        result
    }
}
