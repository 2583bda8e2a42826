//! One replica's store: its reads, and the loop that drives it.

pub(crate) mod pull;
pub(crate) mod write;

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;
use std::{io, mem};

use tessa_clock::{MAX_SKEW, Mono, Now, Wall};
use tessa_path::{LinkStates, Segment, SegmentId, Verified, Version, Withdrawal};
use tessa_proto::tessa::store::{Entry, StoreMessage, store_message::Kind};
use tessa_trust::TrustStore;
use tessa_wire::{Isd, IsdAs};

use crate::format::Soundness;
use crate::group::{Group, State};
use crate::log::{DiskWrite, Log};
use crate::record::{Checks, Key, Record, Shelf};
use crate::store::pull::Pulls;
use crate::store::write::Writes;
use crate::table::{Quotas, Table};
use crate::{Config, Mark};

/// About how many bytes of records go into one message.
pub(crate) const PAGE_BYTES: usize = 256 << 10;
/// A sweep reads every record, so they are this far apart at least.
const SWEEP_GAP: Duration = Duration::from_secs(10);
const SWEEP_GAP_AFTER_LOSS: Duration = Duration::from_secs(2);
/// The longest time between two sweeps.
const SWEEP_EVERY: Duration = Duration::from_secs(600);

/// One replica's copy of the member's records.
///
/// Feed it with the `on_` methods, [`put`](Store::put) and [`sync`](Store::sync); then call
/// [`poll`](Store::poll) and drain [`next_output`](Store::next_output).
///
/// A stored segment may have expired or lost its trust a short while ago: judge both at each use.
pub struct Store {
    pub(crate) group: Group,
    pub(crate) table: Table,
    pub(crate) log: Log,
    pub(crate) writes: Writes,
    pub(crate) pulls: Pulls,
    pub(crate) quotas: Quotas,
    member: Option<IsdAs>,
    pub(crate) last_ticket: Ticket,
    last_request_id: u64,
    outputs: VecDeque<Output>,
    novelties: BTreeSet<(Shelf, Isd)>,
    pub(crate) counters: Counters,
    /// What [`Store::mirror_trust`] saw last.
    trust_generation: u64,
    trust_losses: u64,
    trust_dropped: u64,
    pub(crate) may_delete: bool,
    swept_at: Mono,
    sweep_gap: Duration,
    sweep_at: Wall,
    /// The latest time by which a record was verified.
    last_verified: Wall,
}

/// Names a put or a sync. Later ones are greater.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Ticket(u64);

/// What the store asks of its owner.
#[derive(Debug)]
pub enum Output {
    /// Send this to that sibling.
    Send(u8, StoreMessage),
    /// Write this, then call [`Store::on_written`].
    Write(DiskWrite),
    /// This happened.
    Event(Event),
}

/// What the store tells its users.
#[derive(Clone, Debug)]
pub enum Event {
    /// A majority has a put on disk.
    Saved {
        /// The put.
        ticket: Ticket,
        /// Its records.
        records: Vec<Record>,
        /// Those that acknowledged it.
        replicas: Vec<u8>,
    },
    /// No majority acknowledged a put in time. Its records stay, and may still spread.
    NotSaved(Ticket),
    /// A majority has been read, for this sync and all earlier ones.
    Synced {
        /// The sync.
        ticket: Ticket,
        /// A needed replica is away, so saved records may be missing.
        partial: bool,
    },
    /// A record is new or newer, from whatever source, the disk included.
    Changed(Record),
    /// A record has expired, been withdrawn or lost its trust.
    Removed(Record),
    /// The replica has caught up further.
    State(State),
}

/// For metrics.
#[derive(Clone, Copy, Debug, Default)]
pub struct Counters {
    /// Records held.
    pub records: u64,
    /// The segments among them.
    pub segments: u64,
    /// The size of the records.
    pub bytes: u64,
    /// Writes that reached the disk.
    pub commits: u64,
    /// Writes that failed.
    pub failed_commits: u64,
    /// Entries from siblings or the disk that did not verify.
    pub rejected: u64,
    /// From the start until it had caught up as far as it has.
    pub catch_up: Duration,
}

impl Store {
    /// Starts from a log that [`recover`](crate::recover) has made, to which its writes then add.
    pub fn new(config: Config, log: &[u8], checks: &mut Checks, now: Now) -> Store {
        let mut store = Store {
            // The clock only makes a good first guess: siblings tell us if it is not the greatest.
            group: Group::new(config.me, config.replicas, now.wall.0 ^ (config.seed & 0xffff)),
            table: Table::default(),
            log: Log::new(0, 0, &config),
            writes: Writes::default(),
            pulls: Pulls::new(config.replicas.into(), config.seed, now.mono),
            quotas: config.quotas,
            member: config.member,
            last_ticket: Ticket(0),
            last_request_id: config.seed,
            outputs: VecDeque::new(),
            novelties: BTreeSet::new(),
            counters: Counters::default(),
            trust_generation: 0,
            trust_losses: 0,
            trust_dropped: 0,
            may_delete: false,
            swept_at: now.mono,
            last_verified: Wall(0),
            sweep_gap: SWEEP_GAP,
            sweep_at: now.wall,
        };
        let soundness = store.load(log, &config.sealer, checks, now);
        if let Soundness::Sound(length) | Soundness::Damaged(length) = soundness {
            store.log = Log::new(length, store.table.changes(), &config);
        }
        store
    }

    /// How far this replica has caught up.
    pub fn state(&self) -> State {
        self.group.state(self.group.me)
    }

    /// Whether the last write to disk failed, so that this replica acknowledges nothing new.
    pub fn disk_is_failing(&self) -> bool {
        self.log.failing
    }

    /// For how long the disk has been at its present write. Nothing new is acknowledged meanwhile.
    pub fn writing_for(&self, now: Mono) -> Duration {
        self.log.writing_for(now)
    }

    /// Its counters.
    pub fn counters(&self) -> Counters {
        Counters {
            records: self.table.len() as u64,
            segments: self.table.segment_count() as u64,
            bytes: self.table.bytes() as u64,
            ..self.counters
        }
    }

    /// The networks that originated a shelf's segments, in order.
    pub fn origins(&self, shelf: Shelf) -> impl Iterator<Item = IsdAs> {
        self.table.origins(shelf)
    }

    /// A whole shelf, by last network and then identity.
    pub fn segments(&self, shelf: Shelf) -> impl Iterator<Item = &Verified<Segment>> {
        self.table.ending_in(shelf, IsdAs(0)..=IsdAs(u64::MAX))
    }

    /// The segments on a shelf that `first` originated.
    pub fn starting_at(
        &self,
        shelf: Shelf,
        first: IsdAs,
    ) -> impl Iterator<Item = &Verified<Segment>> {
        self.table.starting_at(shelf, first)
    }

    /// The segments on a shelf that `last` signed last.
    pub fn ending_at(&self, shelf: Shelf, last: IsdAs) -> impl Iterator<Item = &Verified<Segment>> {
        self.table.ending_in(shelf, last..=last)
    }

    /// One segment.
    pub fn segment(&self, shelf: Shelf, last: IsdAs, id: SegmentId) -> Option<&Verified<Segment>> {
        self.table.get(&Key::segment(shelf, last, id))?.record.segment()
    }

    /// The newest version of a segment that its owner has withdrawn.
    pub fn withdrawn(&self, owner: IsdAs, id: SegmentId) -> Option<Version> {
        self.table.withdrawn(owner, id)
    }

    /// A member's withdrawals.
    pub fn withdrawals(&self, owner: IsdAs) -> impl Iterator<Item = &Verified<Withdrawal>> {
        self.table.withdrawals(owner)
    }

    /// Every member's newest link state.
    pub fn link_states(&self) -> &LinkStates {
        self.table.link_states()
    }

    /// The newest mark of the log that has this public key.
    pub fn mark(&self, key: &[u8]) -> Option<&Mark> {
        match &self.table.get(&Key::mark(*key.first_chunk()?))?.record {
            Record::Mark(mark) => Some(mark),
            _ => None,
        }
    }

    /// Says whether the wall clock agrees with others'. Nothing is deleted by it until it does.
    pub fn set_clock_confirmed(&mut self, confirmed: bool) {
        self.may_delete = confirmed;
    }

    /// A connection to a sibling has opened.
    pub fn on_connected(&mut self, sibling: u8) {
        if self.group.is_sibling(sibling) {
            self.group.set_connected(sibling, true);
            self.pulls.on_connected(sibling);
            self.writes.ask_again();
        }
    }

    /// The connection to a sibling has broken.
    pub fn on_gone(&mut self, sibling: u8) {
        if self.group.is_sibling(sibling) {
            self.group.set_connected(sibling, false);
        }
    }

    /// A sibling's message has arrived.
    pub fn on_message(&mut self, from: u8, message: StoreMessage, checks: &mut Checks, now: Now) {
        let Some(news) = self.group.hear(from, &message) else {
            tracing::warn!(
                sibling = from,
                "a sibling's topology lists a different number of replicas"
            );
            return;
        };
        self.mirror_trust(checks.trust, now);
        for replica in news.restarted {
            if replica == self.group.me {
                self.pulls.start_over();
            } else {
                self.pulls.on_restarted(replica);
                self.writes.on_restarted(replica);
            }
        }
        if news.advanced {
            self.pulls.hurry(from);
        }
        match message.kind {
            Some(Kind::Push(push)) => {
                let all_verified = self.ingest(push.entries, checks, now);
                if !all_verified {
                    self.pulls.hurry(from);
                }
            }
            Some(Kind::Confirm(confirm)) => self.on_confirm(from, &confirm, now.mono),
            Some(Kind::List(list)) => self.on_list(from, list),
            Some(Kind::Fetch(fetch)) => self.on_fetch(from, &fetch),
            // Our header tells it to take a greater number.
            _ if news.superseded => self.send(from, None),
            Some(Kind::Confirmed(confirmed)) => self.writes.on_confirmed(from, confirmed.id),
            Some(Kind::Listing(listing)) => self.on_listing(from, &listing, now.mono),
            Some(Kind::Fetched(fetched)) => self.on_fetched(from, fetched, checks, now),
            None => {}
        }
    }

    /// The last [`Output::Write`] has ended.
    pub fn on_written(&mut self, outcome: io::Result<()>, now: Now) {
        match &outcome {
            Ok(()) => self.counters.commits += 1,
            Err(cause) => {
                self.counters.failed_commits += 1;
                if !self.log.failing {
                    tracing::error!(%cause, "the store cannot write to its disk, and acknowledges nothing until it can");
                }
            }
        }
        self.log.on_written(outcome.is_ok(), now.mono);
    }

    /// Does what is due, and returns when to call again at the latest.
    pub fn poll(&mut self, checks: &mut Checks, now: Now) -> Mono {
        self.mirror_trust(checks.trust, now);
        // What was fetched to be confirmed may have expired, so it is confirmed before the sweep.
        let next =
            self.poll_pulls(now.mono).min(self.poll_writes(now.mono)).min(self.sweep(checks, now));
        match self.log.poll(
            &self.table,
            self.writes.awaits_disk() || self.pulls.awaits_disk(),
            now.mono,
        ) {
            Ok(write) => {
                self.outputs.push_back(Output::Write(write));
                next
            }
            Err(due) => next.min(due),
        }
    }

    /// The next thing to do.
    pub fn next_output(&mut self) -> Option<Output> {
        let output = self.outputs.pop_front();
        if output.is_none() {
            self.outputs.shrink_to(16);
        }
        output
    }

    /// The shelves and origins' domains of the *novelties* since the last call: changes that a copy of the
    /// shelf could not foresee. Those are all but routine renewals, and the ends of life or trust.
    pub fn take_novelties(&mut self) -> BTreeSet<(Shelf, Isd)> {
        mem::take(&mut self.novelties)
    }

    /// Stores what the trust store has gained, so that siblings and the next start can verify all
    /// that we did.
    fn mirror_trust(&mut self, trust: &TrustStore, now: Now) {
        // At once, or a piece that comes back would not be news to this store or its siblings.
        if mem::replace(&mut self.trust_dropped, trust.dropped()) != trust.dropped() {
            self.table
                .drop_untrusted(trust)
                .into_iter()
                .for_each(|it| self.emit(Event::Removed(it)));
        }
        if trust.generation() != self.trust_generation {
            let gained = trust.since(mem::replace(&mut self.trust_generation, trust.generation()));
            self.share(gained.map(|(_, piece)| Record::Trust(piece.clone())), now);
            self.pulls.on_trust_changed();
        }
        if mem::replace(&mut self.trust_losses, trust.losses()) != trust.losses() {
            // A revoked key's withdrawals must not wait out the gap.
            (self.sweep_at, self.sweep_gap) = (self.sweep_at.min(now.wall), SWEEP_GAP_AFTER_LOSS);
        }
    }

    fn sweep(&mut self, checks: &Checks, now: Now) -> Mono {
        if !self.may_delete {
            return Mono::NEVER;
        }
        if now.wall + MAX_SKEW < self.last_verified {
            // The clock has been set back since.
            (self.sweep_at, self.last_verified, self.sweep_gap) =
                (now.wall, now.wall, SWEEP_GAP_AFTER_LOSS);
        }
        if now.wall >= self.sweep_at && now.mono >= self.swept_at + self.sweep_gap {
            let (removed, next) = self.table.sweep(checks.trust, now);
            (self.swept_at, self.sweep_at, self.sweep_gap) = (now.mono, next, SWEEP_GAP);
            removed.into_iter().for_each(|record| self.emit(Event::Removed(record)));
        }
        self.sweep_at = self.sweep_at.min(now.wall + SWEEP_EVERY);
        (now.mono + (self.sweep_at - now.wall)).max(self.swept_at + self.sweep_gap)
    }

    /// Returns whether the record was new.
    pub(crate) fn insert(&mut self, record: Record, verified_at: Wall) -> bool {
        let shelved_by = match &record {
            Record::Segment(Shelf::Up | Shelf::Core, segment) => Some(segment.last()),
            Record::Segment(Shelf::Down, segment) => Some(segment.first()),
            _ => None,
        };
        if shelved_by.zip(self.member).is_some_and(|(shelver, member)| shelver != member) {
            return false;
        }
        let is_renewal = matches!(&record, Record::Segment(shelf, new) if new.is_routine()
            && self.segment(*shelf, new.last(), new.id()).is_some_and(|old| old.timestamp() < new.timestamp()));
        let Some(removed) = self.table.insert(&record, verified_at) else { return false };
        for novelty in removed.iter().chain((!is_renewal).then_some(&record)) {
            if let Record::Segment(shelf, segment) = novelty {
                self.novelties.insert((*shelf, segment.first().isd()));
            }
        }
        self.last_verified = self.last_verified.max(verified_at);
        self.sweep_at = self.sweep_at.min(record.expiry() + MAX_SKEW);
        removed.into_iter().for_each(|record| self.emit(Event::Removed(record)));
        self.emit(Event::Changed(record));
        true
    }

    /// The entries of as many of `keys` as fill `bytes`.
    pub(crate) fn page(&self, keys: &mut impl Iterator<Item = Key>, bytes: usize) -> Vec<Entry> {
        let (mut entries, mut size) = (Vec::new(), 0);
        while size < bytes
            && let Some(key) = keys.next()
        {
            entries.extend(
                self.table
                    .get(&key)
                    .map(|slot| slot.entry())
                    .inspect(|entry| size += entry.body.len()),
            );
        }
        entries
    }

    pub(crate) fn send(&mut self, sibling: u8, kind: Option<Kind>) {
        if self.group.is_connected(sibling) {
            self.outputs.push_back(Output::Send(sibling, self.group.message(kind)));
        }
    }

    pub(crate) fn emit(&mut self, event: Event) {
        self.outputs.push_back(Output::Event(event));
    }

    pub(crate) fn next_ticket(&mut self) -> Ticket {
        self.last_ticket.0 += 1;
        self.last_ticket
    }

    pub(crate) fn next_request_id(&mut self) -> u64 {
        self.last_request_id = self.last_request_id.wrapping_add(1);
        self.last_request_id
    }
}
