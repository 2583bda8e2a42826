//! One line for each message, whatever happens to the process or the machine.
//!
//! A message moves only once a record of it is on disk, and its outcome is told only once that is
//! too. One thread writes, and syncs all that has gathered meanwhile at once.

mod files;

use std::io;
use std::path::Path;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU64, AtomicUsize};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::sync::{Arc, Mutex};
use std::time::{Duration, SystemTime};

use aws_lc_rs::digest::{SHA256, digest};
use serde::Serialize;
use tessa_clock::{Budget, Clock};
use tessa_endpoint::{Address, IsdAs};
use tokio::sync::{SetOnce, oneshot};
use tokio::time::{Instant, timeout, timeout_at};

use self::files::{Batch, Files};
use super::label::Label;
use super::send::Verdict;
use crate::meter::Outcome;

/// The most records that are not yet in the audit file: about 50 MB. Past it, messages are refused
/// and only counted.
const MAX_BACKLOG: usize = 100_000;
/// How long an outcome waits for its record. The message is on disk already, and a sender that is
/// told nothing is worse off than a record that is late.
const PATIENCE: Duration = Duration::from_secs(1);
/// After so long without work, the audit file is synced, and a write that failed is tried again.
const IDLE: Duration = Duration::from_secs(1);
/// Lines for clients that were not admitted: under 100 MB a day, so that they cannot fill the disk
/// and stop payments. Past it, they are only counted.
const STRANGERS: Budget = Budget::new(1, 100);
/// Threads past so many share a batch with another, which costs only time.
const LANES: usize = 16;
/// The reason in the record of a message that was under way at a crash.
const CRASHED: &str = "the gateway stopped before the outcome was recorded";

/// An open audit file.
pub struct Audit {
    jobs: mpsc::Sender<Job>,
    /// Tells this process's records from those of earlier ones.
    run: u64,
    count: AtomicU64,
    lanes: [Arc<Mutex<Option<Gathering>>>; LANES],
    strangers: Mutex<Budget>,
    clock: Clock,
    shared: Arc<Shared>,
}

#[derive(Default)]
struct Shared {
    backlog: AtomicUsize,
    trouble: Mutex<Option<String>>,
}

/// What one thread has recorded since it last came round to its batch, and how that ends.
#[derive(Default)]
struct Gathering {
    batch: Batch,
    written: Arc<SetOnce<Result<(), String>>>,
}

enum Job {
    Write(Batch, oneshot::Sender<Result<(), String>>),
    Reopen,
    Close(oneshot::Sender<()>),
}

#[derive(Serialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum Direction {
    Sent,
    Received,
}

/// One line of the file.
#[derive(Serialize)]
pub(super) struct Record {
    #[serde(with = "humantime_serde")]
    time: SystemTime,
    id: String,
    direction: Direction,
    from: String,
    /// The instance that has the message, or may have it; failing that, all that were named.
    to: String,
    key: Option<String>,
    /// Neither is known of a request that was refused before its body was read.
    digest: Option<String>,
    bytes: Option<usize>,
    outcome: Outcome,
    reason: Option<String>,
    networks: Vec<IsdAs>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    paths: Vec<String>,
    #[serde(skip_serializing_if = "Option::is_none", with = "humantime_serde")]
    ask_after: Option<SystemTime>,
}

impl Record {
    /// The record of a message that is about to move. `unsettled` stands if no outcome follows.
    pub fn new(
        direction: Direction,
        from: Address,
        to: &[Address],
        label: &Label,
        body: Option<&[u8]>,
        unsettled: Verdict,
    ) -> Record {
        Record {
            time: SystemTime::now(),
            id: String::new(),
            direction,
            from: from.to_string(),
            to: to.iter().map(Address::to_string).collect::<Vec<_>>().join(" "),
            key: label.key(),
            digest: body.map(|body| format!("sha256:{}", hex::encode(digest(&SHA256, body)))),
            bytes: body.map(<[u8]>::len),
            outcome: unsettled.outcome,
            reason: unsettled.reason.or_else(|| Some(CRASHED.to_owned())),
            networks: unsettled.networks,
            paths: unsettled.paths,
            ask_after: unsettled.ask_after,
        }
    }

    fn settle(&mut self, verdict: Verdict) {
        let Verdict { outcome, reason, to, paths, networks, ask_after } = verdict;
        (self.outcome, self.reason, self.paths, self.ask_after) =
            (outcome, reason, paths, ask_after);
        if let Some(to) = to {
            self.to = to;
        }
        if !networks.is_empty() {
            self.networks = networks;
        }
    }
}

impl Audit {
    /// Opens or makes the file, and adds the records that a crash kept out of it.
    pub fn open(path: &Path) -> io::Result<Audit> {
        let (files, (jobs, queue)) = (Files::open(path)?, mpsc::channel());
        let shared = Arc::new(Shared::default());
        let state = Arc::clone(&shared);
        std::thread::Builder::new()
            .name("audit".into())
            .spawn(move || write(files, &queue, &state))?;
        let (strangers, clock) = (Mutex::new(STRANGERS), Clock::system());
        Ok(Audit {
            jobs,
            run: fastrand::u64(..),
            count: AtomicU64::new(0),
            lanes: Default::default(),
            strangers,
            clock,
            shared,
        })
    }

    /// Records a message, runs `attempt`, and records its verdict. If the first record is not on
    /// disk by `limit`, the attempt is never begun.
    pub(super) async fn around(
        &self,
        mut record: Record,
        limit: Instant,
        attempt: impl Future<Output = Verdict>,
    ) -> Verdict {
        let Some(number) = self.name(&mut record) else {
            return Verdict::not_sent("the audit file is too far behind".to_owned());
        };
        let verdict = match timeout_at(limit, self.write(number, &record, false)).await {
            Ok(Ok(())) => attempt.await,
            Ok(Err(why)) => Verdict::not_sent(why),
            Err(_) => Verdict::not_sent("the audit file was not written in time".to_owned()),
        };
        record.settle(verdict.clone());
        let _ = timeout(PATIENCE, self.write(number, &record, true)).await;
        verdict
    }

    /// Records a request that never became a message.
    pub(super) async fn refused(&self, mut record: Record) {
        if let Some(number) = self.name(&mut record) {
            let _ = timeout(PATIENCE, self.write(number, &record, true)).await;
        }
    }

    /// Whether a client that was not admitted may have a line now.
    pub(super) fn has_room_for_stranger(&self) -> bool {
        self.strangers.lock().is_ok_and(|mut budget| budget.take(self.clock.mono()))
    }

    /// Gives a record its id and a place in the backlog, if there is one.
    fn name(&self, record: &mut Record) -> Option<u64> {
        (self.shared.backlog.load(Relaxed) < MAX_BACKLOG).then(|| {
            self.shared.backlog.fetch_add(1, Relaxed);
            let number = self.count.fetch_add(1, Relaxed);
            record.id = format!("{:016x}-{number}", self.run);
            number
        })
    }

    /// Adds a record to this thread's batch, and returns a wait for the disk. One task takes the batch
    /// there and back, so that threads wake each other once for a batch and not for each record.
    fn write(
        &self,
        number: u64,
        record: &Record,
        is_final: bool,
    ) -> impl Future<Output = Result<(), String>> + use<> {
        static THREADS: AtomicUsize = AtomicUsize::new(0);
        thread_local!(static LANE: usize = THREADS.fetch_add(1, Relaxed) % LANES);
        let lane = &self.lanes[LANE.with(|lane| *lane)];
        let mut open = lane.lock().expect("nothing panics while it holds a batch");
        let gathering = open.get_or_insert_with(|| {
            tokio::spawn(hand_over(Arc::clone(lane), self.jobs.clone()));
            Gathering::default()
        });
        gathering.batch.add(number, record, is_final);
        let written = Arc::clone(&gathering.written);
        async move { written.wait().await.clone() }
    }

    pub(super) fn reopen(&self) {
        let _ = self.jobs.send(Job::Reopen);
    }

    /// Waits until all that was recorded is on disk.
    pub(super) async fn close(&self) {
        let (done, closed) = oneshot::channel();
        let _ = self.jobs.send(Job::Close(done));
        let _ = closed.await;
    }

    /// Why the last write failed, if it did.
    pub(super) fn trouble(&self) -> Option<String> {
        self.shared.trouble.lock().ok()?.clone()
    }
}

/// Runs after the tasks that were ready when its batch was begun.
async fn hand_over(lane: Arc<Mutex<Option<Gathering>>>, jobs: mpsc::Sender<Job>) {
    let Some(Gathering { batch, written }) = lane.lock().ok().and_then(|mut it| it.take()) else {
        return;
    };
    let (done, result) = oneshot::channel();
    // After a close, the job is dropped, and with it `done`.
    let _ = jobs.send(Job::Write(batch, done));
    let _ =
        written.set(result.await.unwrap_or_else(|_| Err("the audit file is closed".to_owned())));
}

fn write(mut files: Files, queue: &mpsc::Receiver<Job>, shared: &Shared) {
    loop {
        let first = match queue.recv_timeout(IDLE) {
            Err(RecvTimeoutError::Disconnected) => return,
            first => first.ok(),
        };
        let (is_idle, mut close) = (first.is_none(), None);
        let (mut batches, mut waiting) = (Vec::new(), Vec::new());
        for job in first.into_iter().chain(queue.try_iter()) {
            match job {
                Job::Write(batch, done) => {
                    batches.push(batch);
                    waiting.push(done);
                }
                Job::Reopen => files.reopen(),
                Job::Close(done) => close = Some(done),
            }
        }
        let added = files.added();
        let result = files.commit(&batches).and_then(|()| match close {
            Some(_) => files.close(),
            None if is_idle => files.checkpoint(),
            None => Ok(()),
        });
        shared.backlog.fetch_sub(files.added() - added, Relaxed);
        let result = result.map_err(|error| format!("the audit file cannot be written: {error}"));
        if let Ok(mut trouble) = shared.trouble.lock() {
            if let (None, Err(error)) = (&*trouble, &result) {
                tracing::error!(error, "refusing messages");
            }
            *trouble = result.clone().err();
        }
        waiting.into_iter().for_each(|done| drop(done.send(result.clone())));
        if close.is_some() {
            return;
        }
    }
}
