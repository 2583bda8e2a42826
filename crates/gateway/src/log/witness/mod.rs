//! The member's replicas as witnesses of a lone log.
//!
//! A disk that goes back to a snapshot takes back all that could show it. So **the position of each commit leaves the
//! machine before anything is done on its strength,** and a log must have every record that a replica has heard of.
//!
//! No payment waits for a replica, so the replicas can prove that a log has gone back, but not that it has not.
//! `docs/reference/protocol/witness.md` has the messages.

mod links;

use std::io;
use std::net::SocketAddr;
use std::sync::{Mutex, MutexGuard};
use std::thread;
use std::time::Duration;

use nix::sys::epoll::{Epoll, EpollCreateFlags, EpollEvent, EpollTimeout};
use tessa_ops::Snapshot;
use tessa_store::Mark;
use tokio::sync::watch;
use tokio::time::timeout;

pub(super) use self::links::Links;
use self::links::REPLACED;
use super::{History, Log, LogError, Position, Seq, Shared};

/// How long a start waits for replicas that take its calls and do not answer.
const PATIENCE: Duration = Duration::from_secs(3);

/// Tells the replicas of a log's commits, and hears what they know of it, until it is dropped.
pub struct Witness {
    log: Log,
    finding: watch::Receiver<Finding>,
}

#[derive(Clone, PartialEq)]
enum Finding {
    Awaited,
    /// No replica in reach knows of a record that the log lacks.
    Nothing,
    Lacks(Mark),
}

impl Witness {
    /// For a log whose writer has yet to start. `replicas` tells where those are now, if that is news.
    pub fn start(
        log: &Log,
        replicas: impl FnMut() -> Option<Vec<SocketAddr>> + Send + 'static,
    ) -> Result<Witness, LogError> {
        // Without it, the next commit is the first to be told.
        let last = log.position(log.durable()).unwrap_or_default();
        let links = Links::new(&log.0.secret, log.id(), last.map(|it| (it.seq, it.digest)));
        assert!(log.0.witnesses.set(Mutex::new(links)).is_ok(), "a log has one witness");
        if log.replaced().is_some() {
            log.take_over();
        }
        let (its, (found, finding)) = (log.clone(), watch::channel(Finding::Awaited));
        let work = move |epoll: &Epoll| {
            let links = its.0.witnesses.get().expect("they were set before this began");
            listen(links, |mark| its.has(mark), epoll, replicas, &found)
        };
        spawn(work).map_err(log.disk().failed(""))?;
        Ok(Witness { log: log.clone(), finding })
    }

    /// Tells the replicas, for as long as the process runs, that a group goes on under the id of this seat's `log`.
    /// So a snapshot of the lone log that it was founded on does not run.
    pub fn tell_of_group(
        log: &Log,
        replicas: impl FnMut() -> Option<Vec<SocketAddr>> + Send + 'static,
    ) -> Result<(), LogError> {
        let links = Links::new(&log.0.secret, log.id(), Some((REPLACED, log.id().name())));
        let work = move |epoll: &Epoll| {
            let (found, _finding) = watch::channel(Finding::Awaited);
            listen(&Mutex::new(links), |_| Ok(true), epoll, replicas, &found)
        };
        spawn(work).map_err(log.disk().failed(""))
    }

    /// Fails if the replicas that are in reach now know that the log has gone back, or was replaced.
    pub async fn check(&self) -> Result<(), LogError> {
        let _ =
            timeout(PATIENCE, self.finding.clone().wait_for(|it| *it != Finding::Awaited)).await;
        if let Some(error) = self.error() {
            return Err(error);
        }
        if !self.log.0.links().is_some_and(|it| it.is_agreed()) {
            tracing::warn!("no replica has said yet whether this log has gone back");
        }
        Ok(())
    }

    /// Waits until one says so later. The gateway must then do nothing more.
    pub async fn objection(&self) -> LogError {
        let _ = self.finding.clone().wait_for(|it| matches!(it, Finding::Lacks(_))).await;
        self.error().expect("its thread ends only with a finding")
    }

    fn error(&self) -> Option<LogError> {
        let Finding::Lacks(mark) = &*self.finding.borrow() else { return None };
        let folder = self.log.disk().path().to_owned();
        Some(match mark.number() {
            REPLACED if mark.digest() == self.log.id().name() => {
                LogError::Ended { folder, why: "is from before a group was founded on it".into() }
            }
            REPLACED => {
                let copy = hex::encode(mark.digest());
                let why = format!("was replaced by its copy, whose id begins with {copy}");
                LogError::Ended { folder, why }
            }
            lacks => LogError::WentBack { folder, lacks },
        })
    }
}

impl Drop for Witness {
    fn drop(&mut self) {
        self.log.0.links().iter_mut().for_each(|it| it.take_leave());
    }
}

fn spawn(work: impl FnOnce(&Epoll) + Send + 'static) -> io::Result<()> {
    let epoll = Epoll::new(EpollCreateFlags::EPOLL_CLOEXEC)?;
    thread::Builder::new().name("log witness".into()).spawn(move || work(&epoll)).map(drop)
}

fn lock(links: &Mutex<Links>) -> MutexGuard<'_, Links> {
    links.lock().expect("nothing panics while it holds the links")
}

/// The thread's work, until a replica knows of a record that the log does not have.
fn listen(
    links: &Mutex<Links>,
    has: impl Fn(&Mark) -> Result<bool, LogError>,
    epoll: &Epoll,
    mut replicas: impl FnMut() -> Option<Vec<SocketAddr>>,
    found: &watch::Sender<Finding>,
) {
    let links = || lock(links);
    while !found.is_closed() {
        // The writer needs the links for each commit, so no disk is read while they are held.
        while let Some(word) = { links().hear() } {
            let Some(mark) = word.mark.clone().filter(|it| !links().is_own(it)) else {
                links().agree(word);
                continue;
            };
            match has(&mark) {
                Ok(true) => links().agree(word),
                Ok(false) => return drop(found.send(Finding::Lacks(mark))),
                // The replica is asked again.
                Err(error) => {
                    tracing::warn!(%error, "cannot compare the log with its replicas' mark")
                }
            }
        }
        let is_to_connect = links().is_to_connect();
        if let Some(addrs) = is_to_connect.then(&mut replicas).flatten() {
            links().set_replicas(&addrs);
        }
        let pause = links().ask(epoll) + Duration::from_millis(1);
        if links().has_heard_all() {
            found
                .send_if_modified(|it| std::mem::replace(it, Finding::Nothing) == Finding::Awaited);
        }
        // It fails only when a signal interrupts it.
        let pause = EpollTimeout::try_from(pause).unwrap_or(EpollTimeout::MAX);
        let _ = epoll.wait(&mut [EpollEvent::empty(); 8], pause);
    }
}

impl Log {
    /// If it is a copy, it is about to answer for its original's keys. So it is not only tried out, whatever its
    /// addresses, and the original must not run again.
    pub fn take_over(&self) {
        if let Some((original, mut links)) = self.former_ids().last().zip(self.0.links()) {
            links.end(&self.0.secret, *original, self.id());
        }
    }

    /// Whether it has the very record of the mark. One that it has forgotten counts.
    fn has(&self, mark: &Mark) -> Result<bool, LogError> {
        if mark.number() > self.last() {
            return Ok(false);
        }
        let mut history = History::on_disk(self, mark.number())?;
        let is_its = |it| Position::of(self.id(), &it).digest == mark.digest();
        Ok(history.start() > mark.number() || history.read()?.is_some_and(|(_, it)| is_its(it)))
    }

    /// That of a durable record, unless it is forgotten.
    fn position(&self, seq: Seq) -> Result<Option<Position>, LogError> {
        let found = History::on_disk(self, seq)?.read()?.filter(|(_, it)| it.seq == seq);
        Ok(found.map(|(_, it)| Position::of(self.id(), &it)))
    }

    pub(super) fn report_witnesses(&self, snapshot: &mut Snapshot) {
        let Some((is_agreed, saved)) = self.0.links().map(|it| (it.is_agreed(), it.saved())) else {
            return;
        };
        snapshot.status("is_witnessed", is_agreed);
        let unsaved = self.durable().saturating_sub(saved);
        snapshot.gauge("tessa_gateway_log_unwitnessed", &[], unsaved as f64);
    }
}

impl Shared {
    pub(super) fn links(&self) -> Option<MutexGuard<'_, Links>> {
        self.witnesses.get().map(lock)
    }
}
