//! One line for each message, whatever happens to the process or the machine.
//!
//! A message moves only once a record of it is on disk, and its outcome is told only once that is
//! too. One thread writes, and syncs all that has gathered meanwhile at once.

mod disk;
mod files;
pub(super) mod log;
mod record;
mod recovery;
#[cfg(test)]
mod tests;
mod trail;
mod watched;
mod writer;

use std::io;
use std::path::{Path, PathBuf};
use std::pin::pin;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, mpsc};
use std::time::Duration;

use tessa_clock::{Budget, Clock, Deadline};
use tessa_endpoint::Witness;
use tokio::sync::{SetOnce, oneshot};
use tokio::time::timeout;

use self::disk::{Disk, Real};
use self::files::{Batch, Files};
pub(super) use self::record::{Direction, Record};
use self::trail::Trails;
use self::watched::Watched;
pub use self::writer::Unsaved;
use self::writer::{Job, LAST_TRIES, STALL, Shared};
use super::send::Verdict;

/// How long an outcome waits for its record. The message is on disk already, and a sender that is
/// told nothing is worse off than a record that is late.
const PATIENCE: Duration = Duration::from_secs(1);
/// How often a wait for the disk asks whether that has stalled.
const RECHECK: Duration = Duration::from_millis(100);
/// Lines for clients that were not admitted: under 100 MB a day, so that they cannot fill the disk
/// and stop payments. Past it, they are only counted.
const STRANGERS: Budget = Budget::new(1, 100);
/// Threads past so many share a batch with another, which costs only time.
const LANES: usize = 16;

/// An open audit file.
pub struct Audit {
    jobs: mpsc::Sender<Job>,
    lanes: [Lane; LANES],
    strangers: Mutex<Budget>,
    clock: Clock,
    shared: Arc<Shared>,
    trails: Option<Arc<Trails>>,
}

type Lane = Arc<Mutex<Option<Gathering>>>;

/// What one thread has recorded since it last came round to its batch, and how that ends.
#[derive(Default)]
struct Gathering {
    batch: Batch,
    written: Arc<SetOnce<Result<(), String>>>,
}

impl Audit {
    /// Opens or makes the file, and adds the records that a crash kept out of it.
    pub fn open(path: &Path) -> io::Result<Audit> {
        Audit::on(Real, path, Some(trail::path_of(path)?))
    }

    fn on(
        disk: impl Disk<File: Send> + Send + 'static,
        path: &Path,
        trails: Option<PathBuf>,
    ) -> io::Result<Audit> {
        let (shared, (jobs, queue)) = (Arc::new(Shared::new()), mpsc::channel());
        let files =
            Files::open(Watched(disk, shared.watch.clone()), path, |lines| match &trails {
                Some(trails) => trail::complete(lines, trails),
                None => lines,
            })?;
        let trails = trails.and_then(Trails::create);
        let state = Arc::clone(&shared);
        std::thread::Builder::new()
            .name("audit".into())
            .spawn(move || writer::run(files, &queue, &state))?;
        let (strangers, clock) = (Mutex::new(STRANGERS), Clock::system());
        Ok(Audit { jobs, lanes: Default::default(), strangers, clock, shared, trails })
    }

    /// Records a message, runs `attempt`, and records its verdict. If the first record is not on
    /// disk by `begin_by`, the attempt is never begun. The second is not waited for past `tell_by`.
    /// A message whose networks are not yet known gets a witness, which notes them.
    pub(super) async fn around<Attempt: Future<Output = Verdict>>(
        &self,
        record: Record,
        (begin_by, tell_by): (Deadline, Option<Deadline>),
        attempt: impl FnOnce(Option<Arc<dyn Witness>>) -> Attempt,
    ) -> Verdict {
        let Some((number, mut record)) = self.shared.admit(record) else {
            return Verdict::not_sent(writer::BEHIND.to_owned());
        };
        let trails = self.trails.as_ref().filter(|_| record.networks.is_none());
        let witness = trails.map(|trails| trails.begin(&record.id));
        let (verdict, witness) =
            match self.wait(self.write(number, &record, false, None), begin_by).await {
                Ok(()) => (attempt(witness.clone()).await, witness),
                Err(why) => (Verdict::not_sent(why), None),
            };
        record.settle(verdict.clone());
        self.conclude(number, &record, witness, tell_by).await;
        verdict
    }

    /// Records a request that never became a message.
    pub(super) async fn refused(&self, record: Record) {
        if let Some((number, record)) = self.shared.admit(record) {
            self.conclude(number, &record, None, None).await;
        }
    }

    async fn conclude(
        &self,
        number: u64,
        record: &Record,
        witness: Option<Arc<dyn Witness>>,
        tell_by: Option<Deadline>,
    ) {
        let patience = Deadline::after(PATIENCE);
        let until = tell_by.map_or(patience, |tell_by| tell_by.min(patience));
        let _ = self.wait(self.write(number, record, true, witness), until).await;
    }

    /// Whether a client that was not admitted may have a line now.
    pub(super) fn has_room_for_stranger(&self) -> bool {
        self.strangers.lock().is_ok_and(|mut budget| budget.take(self.clock.mono()))
    }

    /// Adds a record to this thread's batch, and returns a wait for the disk. One task takes the batch
    /// there and back, so that threads wake each other once for a batch and not for each record.
    fn write(
        &self,
        number: u64,
        record: &Record,
        is_final: bool,
        witness: Option<Arc<dyn Witness>>,
    ) -> impl Future<Output = Result<(), String>> + use<> {
        static THREADS: AtomicUsize = AtomicUsize::new(0);
        thread_local!(static LANE: usize = THREADS.fetch_add(1, Relaxed) % LANES);
        let lane = &self.lanes[LANE.with(|lane| *lane)];
        let mut open = lane.lock().expect("nothing panics while it holds a batch");
        let gathering = open.get_or_insert_with(|| {
            // It runs after the tasks that are ready now.
            let (lane, jobs) = (Arc::clone(lane), self.jobs.clone());
            tokio::spawn(async move { hand_over(&lane, &jobs).await });
            Gathering::default()
        });
        gathering.batch.add(number, record, is_final);
        gathering.batch.hold(witness);
        let written = Arc::clone(&gathering.written);
        async move { written.wait().await.clone() }
    }

    /// A disk that hangs gets half of the time, so that the rest is left for another instance.
    async fn wait(
        &self,
        written: impl Future<Output = Result<(), String>>,
        until: Deadline,
    ) -> Result<(), String> {
        let (mut written, longest) = (pin!(written), (until.left() / 2).max(STALL));
        let mut was_stalled = false;
        loop {
            // At first sight it may be this process that was stalled, and not the disk.
            match self.shared.stall(longest) {
                Some(why) if was_stalled => return Err(why),
                stall => was_stalled = stall.is_some(),
            }
            match timeout(until.left().min(RECHECK), &mut written).await {
                Ok(result) => return result,
                Err(_) if until.has_passed() => {
                    return Err("its time ran out before it could be recorded".to_owned());
                }
                Err(_) => {}
            }
        }
    }

    pub(super) fn reopen(&self) {
        let _ = self.jobs.send(Job::Reopen);
    }

    /// Waits until all that was recorded is in the file, or until that is given up.
    pub(super) async fn close(&self) -> Result<(), Unsaved> {
        self.lanes.iter().for_each(|lane| drop(tokio::spawn(hand_over(lane, &self.jobs))));
        let (done, closed) = oneshot::channel();
        let _ = self.jobs.send(Job::Close(done));
        match timeout(LAST_TRIES + STALL, closed).await {
            Ok(Ok(result)) => result.inspect(|()| self.trails.iter().for_each(|it| it.remove())),
            _ => Err(self.shared.unsaved("its disk does not answer".to_owned(), Vec::new())),
        }
    }

    /// Why messages are refused, if they are.
    pub(super) fn trouble(&self) -> Option<String> {
        self.shared.trouble()
    }
}

/// Gives a lane's batch to the writer at once, and returns the work of passing its answer on.
fn hand_over(lane: &Lane, jobs: &mpsc::Sender<Job>) -> impl Future<Output = ()> + use<> {
    // The lane is held until the job is sent, so that its batches keep their order.
    let mut lane = lane.lock().expect("nothing panics while it holds a batch");
    let sent = lane.take().map(|Gathering { batch, written }| {
        let (done, result) = oneshot::channel();
        // After a close, the job is dropped, and with it `done`.
        let _ = jobs.send(Job::Write(batch, done));
        (written, result)
    });
    async move {
        if let Some((written, result)) = sent {
            let _ = written.set(result.await.unwrap_or(Err("the audit file is closed".to_owned())));
        }
    }
}
