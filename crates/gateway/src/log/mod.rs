//! A gateway's log: its memory of keys, and its audit record.
//!
//! It is a durable map from each key to its last [`Entry`], which keeps the earlier ones too.
//! `docs/reference/protocol/gateway-log.md` has the files.
//!
//! ```text
//! put ─▶ table ─▶ writer ─▶ segments ─▶ history
//! get ◀─ table, or index and a read ───┘   └─ keeper: summaries, runs, forgetting, head
//! ```
//!
//! A [`put`](Log::put) never fails. It is durable some time later, or a crash loses it together with
//! all later ones. So nothing may be done or told on the strength of an entry before it is
//! [`synced`](Log::synced).

mod ahead;
pub(crate) mod batch;
pub(crate) mod disk;
mod ended;
mod entry;
mod epoch;
mod filter;
mod head;
mod history;
mod index;
mod keeper;
mod limits;
pub(crate) mod outbox;
mod owner;
mod place;
mod position;
mod recover;
pub(crate) mod replica;
mod run;
mod runs;
pub(crate) mod seat;
mod segment;
#[cfg(any(test, feature = "testing"))]
pub mod sim;
mod summary;
mod table;
mod tag;
#[cfg(feature = "testing")]
mod testing;
#[cfg(test)]
mod tests;
mod threads;
mod waiters;
mod witness;
mod writer;

use std::io;
use std::path::PathBuf;
use std::sync::{Arc, Condvar, Mutex, MutexGuard, OnceLock};
use std::time::{Duration, SystemTime};

use tessa_endpoint::IsdAs;
use tessa_ops::Snapshot;

pub use self::disk::{Disk, Folder};
pub use self::entry::{
    Entry, Item, Key, MAX_KEY_BYTES, MAX_RECORD_BYTES, Overdue, Seq, Stage, Stored,
};
pub use self::head::LogId;
pub use self::history::History;
use self::index::KeyId;
use self::keeper::Keeper;
pub(crate) use self::limits::Shares;
pub use self::limits::{Limits, NoRoom};
pub use self::owner::Owner;
pub use self::place::{Place, known_folders};
pub use self::position::Position;
use self::recover::{Recovered, recover};
pub use self::replica::Barrier;
use self::replica::Lead;
use self::segment::Scan;
use self::table::{Known, Table};
#[cfg(feature = "testing")]
pub(crate) use self::testing::read_as_each_file;
use self::waiters::Waiters;
pub use self::witness::Witness;
use self::writer::Committer;

/// An open log, or a group's lead on it. Clones share it.
#[derive(Clone)]
pub struct Log(Arc<Shared>, Option<Arc<Lead>>);

/// What puts a log's records on its disk, once it is [started](Self::start).
pub struct Writer {
    shared: Arc<Shared>,
    committer: Committer,
    keeper: Keeper,
}

/// How a log is opened.
#[derive(Clone)]
pub struct Setup {
    pub limits: Limits,
    /// Gives the log a new id, which lets a copy be opened.
    pub new_id: bool,
    /// The id that it is to replace, if the operator has named it.
    pub old_id: Option<LogId>,
    /// Whether it then takes its original's place, and is not only tried out.
    pub takes_over: bool,
    /// Whose gateway opens it.
    pub member: Option<IsdAs>,
    /// Whether it takes the place of one that is lost, if it is begun now.
    pub replaces_lost: bool,
    /// Whether it is opened as a seat of its group.
    pub is_seat: bool,
    /// When it is opened.
    pub now: SystemTime,
    /// The id and the secret, if new ones are needed. The first also names the run.
    pub random: [[u8; 16]; 2],
}

/// A reading of the clocks.
#[derive(Clone, Copy)]
pub struct Now {
    /// Since the log was opened.
    pub running: Duration,
    pub wall: SystemTime,
}

/// Why a log cannot be used.
#[derive(Debug, thiserror::Error)]
pub enum LogError {
    #[error("{}: {cause}", file.display())]
    Io { file: PathBuf, cause: io::Error },
    #[error("{} is the log of a gateway that is running; give each a --state of its own", .0.display())]
    InUse(PathBuf),
    #[error("{} holds no gateway's log", .0.display())]
    NoLog(PathBuf),
    #[error(
        "the log in {} was copied or restored, so it may lack payments that were made since; start \
         once with --new-id, which tells clients and peers so",
        .0.display()
    )]
    Copied(PathBuf),
    #[error(
        "the log in {} already has its new id, and another would give up its stored messages; leave \
         --new-id out, or if its disk was rolled back, give --new-id={id}",
        folder.display()
    )]
    Renamed { folder: PathBuf, id: LogId },
    #[error(
        "the log in {} has the keys of {member}, which mean nothing under another member; give another \
         --state and --new-log, or start once with --new-id",
        folder.display()
    )]
    OtherMember { folder: PathBuf, member: IsdAs },
    #[error(
        "{} knows of logs other than its default one, so name this gateway's with --state, and give that \
         at every start; they are {logs:?}",
        host.display()
    )]
    Unnamed { host: PathBuf, logs: Vec<PathBuf> },
    #[error(
        "{} holds no log, and {why}; correct --state, mount its disk, or restore a backup there. For a \
         further gateway, or in place of a log that is lost, start once with --new-log for an empty one, \
         which knows no earlier payment",
        folder.display()
    )]
    Absent { folder: PathBuf, why: String },
    #[error(
        "the log in {} {why}, so it must not run again; name the right log with --state, or stop that one \
         for good and start this one once with --new-id",
        folder.display()
    )]
    Ended { folder: PathBuf, why: String },
    #[error(
        "the log in {} has gone back: the member's replicas know of a record {lacks} that it lacks; it \
         takes a new id at its next start",
        folder.display()
    )]
    WentBack { folder: PathBuf, lacks: Seq },
    #[error(
        "{} is damaged, so the Tessa address at which peers pay this gateway is not known; give it with --bind \
         IP:PORT, or remove the file to take a new one",
        .0.display()
    )]
    DamagedOwner(PathBuf),
    #[error("{} holds no log for --new-id to take; name with --state the folder that has the file `head`", .0.display())]
    NoCopy(PathBuf),
    #[error(
        "the copy in {} breaks off before record {from}, which its original had; copy it again, or if \
         that ran meanwhile and there is no better copy, give --new-id={id} to go on from there",
        folder.display()
    )]
    CutShort { folder: PathBuf, from: Seq, id: LogId },
    #[error("{} holds a log already; leave --new-log out", .0.display())]
    NotNew(PathBuf),
    #[error(
        "{} and {} in {} are from different copies of a log; keep each copy in a folder of its own, and \
         restore a backup into an empty one",
        names[0], names[1], folder.display()
    )]
    Mixed { folder: PathBuf, names: [String; 2] },
    #[error("{} has format {version}, from a later release; run that one", file.display())]
    Newer { file: PathBuf, version: u32 },
    #[error(
        "{} is damaged at byte {at}; keep the folder for its audit record, and start with an empty \
         one and --new-log, or with a backup and --new-id",
        file.display()
    )]
    Damaged { file: PathBuf, at: u64 },
    #[error(
        "the log in {} lacks records from number {from} on; put back the files that were removed",
        folder.display()
    )]
    Missing { folder: PathBuf, from: Seq },
    #[error("{} is damaged; restart the gateway, which makes it again", .0.display())]
    BadIndex(PathBuf),
    #[error("the index of older keys cannot be written, so it takes more memory: {0}")]
    Unindexed(String),
    #[error("{} is missing from the log; put it back, or start with an empty folder and --new-log", .0.display())]
    Gone(PathBuf),
    #[error(
        "the log in {} lacks its last {records} records, since {why}; nothing was done on the \
         strength of them, and the next start settles their keys",
        folder.display()
    )]
    Unsaved { folder: PathBuf, records: u64, why: String },
    #[error("the log in {} belongs to a group, whose other seats may have gone on without it; start it with its --group, or if both others are lost for good, once with --new-id", .0.display())]
    OfGroup(PathBuf),
    #[error("the log in {} belongs to no group; if that has run before, start this seat on an empty folder. Only a new group takes --found", .0.display())]
    Lone(PathBuf),
    #[error("the seat in {} has not caught up since its folder was empty; take another seat's", .0.display())]
    Unfilled(PathBuf),
    #[error("record {0} from another seat cannot be read, or does not follow this seat's last")]
    Unfit(Seq),
    #[error("this seat does not lead its group")]
    Deposed,
}

struct Shared {
    disk: Arc<dyn Disk>,
    id: LogId,
    run: u64,
    former_ids: Vec<LogId>,
    has_taken_over: bool,
    /// For a seat, those that records were first written under.
    earlier_ids: Vec<(Seq, LogId)>,
    has_predecessor: bool,
    secret: [u8; 16],
    inherited: Seq,
    limits: Limits,
    /// For how long gateways had run on it before.
    age: Duration,
    table: Mutex<Table>,
    /// Wakes the writer.
    work: Condvar,
    waiters: Waiters,
    /// A lone log has one from its start.
    epoch: OnceLock<epoch::Epoch>,
    /// Those who are told of each commit.
    witnesses: OnceLock<Mutex<witness::Links>>,
    keeper_trouble: Mutex<Option<String>>,
    /// Why a key could not be read, which stays until a restart.
    unreadable: Mutex<Option<String>>,
    running: Mutex<Option<threads::Running>>,
}

impl Setup {
    /// With the system's randomness.
    pub fn new(limits: Limits, new_id: bool) -> Setup {
        let mut random = [[0; 16]; 2];
        aws_lc_rs::rand::fill(random.as_flattened_mut()).expect("the system has randomness");
        Setup {
            limits,
            new_id,
            old_id: None,
            takes_over: true,
            member: None,
            now: SystemTime::now(),
            replaces_lost: false,
            is_seat: false,
            random,
        }
    }

    /// With tiny limits, and the same id for the same seed.
    #[cfg(any(test, feature = "testing"))]
    pub fn seeded(seed: u64) -> Setup {
        let mut random = [[0; 16]; 2];
        fastrand::Rng::with_seed(seed).fill(random.as_flattened_mut());
        Setup {
            limits: Limits::tiny(),
            new_id: false,
            old_id: None,
            takes_over: true,
            member: None,
            now: SystemTime::UNIX_EPOCH,
            replaces_lost: false,
            is_seat: false,
            random,
        }
    }
}

impl Log {
    /// Opens the log on `disk`, or makes one.
    pub fn open(disk: impl Disk, setup: Setup) -> Result<(Log, Writer), LogError> {
        Log::open_shared(Arc::new(disk), setup)
    }

    /// The same, on a disk that others have too.
    pub fn open_shared(disk: Arc<dyn Disk>, setup: Setup) -> Result<(Log, Writer), LogError> {
        let Recovered { head, mut table, age, end, forgotten } = match recover(&*disk, &setup) {
            // That file has been removed.
            Err(LogError::BadIndex(_)) => recover(&*disk, &setup)?,
            recovered => recovered?,
        };
        (table.inherited, table.ahead) = (head.inherited, head.ahead.clone());
        let shared = Arc::new(Shared {
            disk,
            id: head.id,
            run: (u128::from_be_bytes(setup.random[0]) as u64).max(1),
            former_ids: head.replaces.clone(),
            has_taken_over: head.has_taken_over,
            earlier_ids: head.earlier_ids().to_vec(),
            has_predecessor: head.has_predecessor(),
            secret: head.secret,
            inherited: head.inherited,
            limits: setup.limits,
            age,
            waiters: Waiters::new(table.durable),
            epoch: OnceLock::new(),
            witnesses: OnceLock::new(),
            table: Mutex::new(table),
            work: Condvar::new(),
            keeper_trouble: Mutex::default(),
            unreadable: Mutex::default(),
            running: Mutex::default(),
        });
        let committer = Committer::new(Arc::clone(&shared), end);
        let keeper = Keeper::new(Arc::clone(&shared), head, forgotten);
        Ok((Log(Arc::clone(&shared), None), Writer { shared, committer, keeper }))
    }

    pub fn id(&self) -> LogId {
        self.0.id
    }

    /// The id under which it decides received keys. It changes whenever the log may have lost a record.
    pub fn epoch(&self) -> [u8; 16] {
        self.0.epoch.get().map_or(self.0.id.0, |it| it.id)
    }

    /// How long ago a start has found that it may have lost records of open keys, if one has since the boot.
    pub fn age_of_loss(&self) -> Option<Duration> {
        self.0.epoch.get()?.age_of_loss()
    }

    /// The records up to this one may have been followed by others, which are lost.
    pub fn before_epoch(&self) -> Seq {
        self.0.epoch.get().map_or(0, |it| it.before)
    }

    /// A random number for this start, which a disk that goes back cannot repeat. It is never zero.
    /// A group keeps its own for as long as none of its seats can have lost a record.
    pub fn run(&self) -> u64 {
        self.1.as_ref().map_or(self.0.run, |lead| lead.run)
    }

    /// The id that clients get. It also names this run.
    pub fn run_id(&self) -> LogId {
        self.0.id.with_run(self.run())
    }

    /// Those that `--new-id` has replaced.
    pub fn former_ids(&self) -> &[LogId] {
        &self.0.former_ids
    }

    /// The original whose place it has taken, which must not run again.
    fn replaced(&self) -> Option<LogId> {
        self.0.former_ids.last().copied().filter(|_| self.0.has_taken_over)
    }

    /// Whether it is known to have taken another log's place, whose clients may go on to ask here.
    pub fn has_predecessor(&self) -> bool {
        self.0.has_predecessor
    }

    pub(crate) fn disk(&self) -> &dyn Disk {
        &*self.0.disk
    }

    /// The records up to this one came with a copy, and may be outdated. 0 if there are none.
    pub fn inherited(&self) -> Seq {
        self.0.inherited
    }

    /// For how long gateways have run on it, at least. A restart can set it back, to the start of a segment.
    pub fn age(&self) -> Duration {
        let table = self.0.table();
        table.age(self.0.age + table.running)
    }

    /// A key's last entry, synced or not. The disk is read for one that is final and synced, and for a few that are new.
    pub fn get(&self, key: &Key) -> Result<Option<(Entry, Seq)>, LogError> {
        let known = self.look_up(key);
        self.complete(key, known)
    }

    /// The same, but another thread waits for the disk.
    pub async fn fetch(&self, key: &Key) -> Result<Option<(Entry, Seq)>, LogError> {
        match self.look_up(key) {
            known @ (Known::At { .. } | Known::InRuns { .. }) => {
                let (log, key) = (self.clone(), key.clone());
                let read = tokio::task::spawn_blocking(move || log.complete(&key, known)).await;
                read.map_err(|error| self.0.disk.failed("")(error.into()))?
            }
            known => self.complete(key, known),
        }
    }

    /// Whether [`get`](Self::get) would read the disk.
    pub fn needs_disk(&self, key: &Key) -> bool {
        matches!(self.look_up(key), Known::At { .. } | Known::InRuns { .. })
    }

    fn look_up(&self, key: &Key) -> Known {
        let id = KeyId::of(key, &self.0.secret);
        let table = self.0.table();
        if self.1.is_some() && !table.is_led_by(self.1.as_ref()) {
            return Known::Deposed;
        }
        let known = table.look_up(id);
        drop(table);
        match known {
            Known::InRuns { runs, .. } if !runs.may_have(id) => Known::Nothing,
            known => known,
        }
    }

    fn complete(&self, key: &Key, known: Known) -> Result<Option<(Entry, Seq)>, LogError> {
        let read = self.read(key, known);
        if let Err(error @ (LogError::Damaged { .. } | LogError::BadIndex(_))) = &read {
            *self.0.unreadable.lock().expect("nothing panics here") = Some(error.to_string());
        }
        read
    }

    fn read(&self, key: &Key, known: Known) -> Result<Option<(Entry, Seq)>, LogError> {
        let (segment, offset) = match known {
            Known::Nothing => return Ok(None),
            Known::Deposed => return Err(LogError::Deposed),
            Known::Entry(entry, seq) => return Ok(Some((entry, seq))),
            Known::At { segment, offset } => (segment, offset),
            Known::InRuns { runs, id, oldest } => match runs.find(&*self.0.disk, id, oldest)? {
                Some(found) => (found.segment, found.place.offset()),
                None => return Ok(None),
            },
        };
        Scan::of(&*self.0.disk, segment).and_then(|mut scan| match scan.record_at(offset)? {
            Stored { seq, item: Item::Entry(it, _), .. } if it.key == *key => Ok(Some((it, seq))),
            _ => Err(scan.damaged_at(offset)),
        })
    }

    /// Whether a new key or try with `member` may begin. What has begun can always be put.
    pub fn admit(&self, member: IsdAs) -> Result<(), NoRoom> {
        self.0.table().admit(member, &self.0.limits)
    }

    /// The same for the void of a key that it lacks, for which there is room after new keys are refused.
    pub fn admit_void(&self, member: IsdAs) -> Result<(), NoRoom> {
        self.0.table().admit_void(member, &self.0.limits)
    }

    /// Whether an open key with `member` may have a longer record than room was set aside for.
    pub fn admit_extra(&self, member: IsdAs) -> Result<(), NoRoom> {
        self.0.table().admit_extra(member, &self.0.limits)
    }

    /// Whether a final key's record of so many `bytes` may be written again.
    pub fn admit_again(&self, bytes: usize) -> Result<(), NoRoom> {
        self.0.table().admit_again(bytes as u64)
    }

    /// Makes `entry` its key's last. A lead that has ended gets a number which never becomes durable.
    pub fn put(&self, entry: Entry) -> Seq {
        assert!(entry.key.text.len() <= MAX_KEY_BYTES && entry.record.len() <= MAX_RECORD_BYTES);
        let id = KeyId::of(&entry.key, &self.0.secret);
        let is_ours = |table: &Table| table.is_led_by(self.1.as_ref());
        self.0.change(|table| if is_ours(table) { table.put(id, entry) } else { Seq::MAX })
    }

    /// Counts a request that was refused with an HTTP `status`, and has no entry.
    pub fn count_refusal(&self, status: u16) {
        *self.0.table().refusals.entry(status).or_default() += 1;
    }

    /// The record that was put last.
    pub fn last(&self) -> Seq {
        self.0.table().last
    }

    /// The records up to this one would survive a power cut. For a lead, they are committed.
    pub fn durable(&self) -> Seq {
        self.waiters().durable()
    }

    /// Waits until record `seq` would. On a broken disk, that is for ever.
    pub async fn synced(&self, seq: Seq) {
        self.waiters().wait_for(seq).await;
    }

    fn waiters(&self) -> &Waiters {
        self.1.as_ref().map_or(&self.0.waiters, |lead| &lead.committed)
    }

    /// The entries of the open keys, oldest first.
    pub fn open_entries(&self) -> Vec<(Entry, Seq)> {
        self.open_entries_if(|_| true)
    }

    /// Those of them that are wanted.
    pub fn open_entries_if(&self, is_wanted: impl Fn(&Entry) -> bool) -> Vec<(Entry, Seq)> {
        // Not under the lock, which a seat needs for each heartbeat.
        let mut open = self.0.table().open_entries(is_wanted);
        open.sort_by_cached_key(|(_, seq)| *seq);
        open
    }

    /// The latest deadline of any key with this [`Key::from`] that has been forgotten, but for those
    /// [ahead](Self::has_forgotten_ahead).
    pub fn horizon(&self, from: Option<IsdAs>) -> SystemTime {
        entry::time(self.0.table().horizons.get(&from).copied().unwrap_or(0))
    }

    /// Whether a key from `member` with this deadline may be forgotten, although that is past the horizon.
    pub fn has_forgotten_ahead(&self, member: IsdAs, deadline: SystemTime) -> bool {
        self.0.table().ahead.covers(member, entry::millis(deadline))
    }

    /// What its operator must know.
    pub fn trouble(&self) -> Option<String> {
        let (table, limits) = (self.0.table(), &self.0.limits);
        let shares = [&table.open, &table.kept, &table.kept_bytes];
        let mut largest = shares.into_iter().map(|it| it.largest().unwrap_or_default());
        let refusal =
            table.disk_trouble().or_else(|| largest.find_map(|it| table.admit(it, limits).err()));
        let noted = |it: &Mutex<Option<String>>| it.lock().expect("nothing panics here").clone();
        (refusal.map(|why| format!("new payments are refused, since {why}")))
            .or_else(|| noted(&self.0.unreadable))
            .or_else(|| noted(&self.0.keeper_trouble))
            .or_else(|| table.nearly_full(limits))
    }

    /// Adds its metrics and its alarm.
    pub fn report(&self, snapshot: &mut Snapshot) {
        let horizon = humantime::format_rfc3339_millis(self.horizon(None)).to_string();
        let table = self.0.table();
        snapshot.status("log", self.id().to_string());
        snapshot.status("log_folder", self.0.disk.path().display().to_string());
        snapshot.status("horizon", horizon);
        snapshot.counter("tessa_gateway_log_records_total", &[], table.durable);
        let in_runs: u64 = table.runs.all().map(|it| it.about.keys).sum();
        snapshot.gauge("tessa_gateway_log_keys", &[], (table.index.len() as u64 + in_runs) as f64);
        snapshot.gauge("tessa_gateway_log_filter_bytes", &[], table.runs.filter_bytes() as f64);
        snapshot.gauge(
            "tessa_gateway_log_fill_ratio",
            &[],
            table.kept.fill(self.0.limits.max_kept),
        );
        snapshot.gauge("tessa_gateway_log_waiting", &[], (table.last - table.durable) as f64);
        drop(table);
        self.report_witnesses(snapshot);
        self.trouble().into_iter().for_each(|text| snapshot.alarm(text));
    }
}

impl Writer {
    /// Commits one group, with no upkeep.
    pub(crate) fn commit(&mut self, now: Now) -> Result<(), LogError> {
        self.committer.step(now).map_err(self.shared.disk.failed(""))
    }

    /// Commits one group and does the upkeep, for a caller that has the clock. What fails is tried
    /// again at the next step.
    pub fn step(&mut self, now: Now) {
        let _ = self.committer.step(now);
        let trouble = self.keeper.step(now).err().map(|error| error.to_string());
        *self.shared.keeper_trouble.lock().expect("nothing panics here") = trouble;
    }
}

impl Shared {
    fn table(&self) -> MutexGuard<'_, Table> {
        self.table.lock().expect("nothing panics while it holds the table")
    }

    /// Changes the table, and wakes the writer if that has given it work.
    fn change<T>(&self, change: impl FnOnce(&mut Table) -> T) -> T {
        let mut table = self.table();
        let result = change(&mut table);
        let last = table.last;
        table.leading().filter(|it| it.proposed < last).inspect(|it| it.lead.wanted.notify_one());
        if table.has_work() && std::mem::take(&mut table.is_idle) {
            drop(table);
            self.work.notify_one();
        }
        result
    }
}
