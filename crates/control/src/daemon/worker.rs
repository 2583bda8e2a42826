//! The thread that verifies, signs, chooses and answers, at a rank below payments.

use std::io;
use std::pin::pin;
use std::sync::{Arc, Mutex, MutexGuard, TryLockError, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use tokio::sync::{Notify, oneshot};

use super::Error;
use super::desk::Desk;

/// How far the worker, and each thread that it starts, ranks below the process. It is the step of
/// nice(1). On a full machine, a router or host of the process's rank then gets nine times its share.
const NICENESS: i32 = 10;

/// The door's end of that thread. It makes one turn for each call, so the door always gets the desk
/// between two, and never has to wait for it.
pub(super) struct Worker {
    desk: Arc<Mutex<Desk>>,
    has_ended_turn: Arc<Notify>,
    calls: mpsc::Sender<()>,
    /// It closes once the thread has cleared the desk.
    running: mpsc::Receiver<()>,
}

impl Worker {
    /// Starts the thread, which runs `open` first. What that makes beside the desk is returned.
    pub async fn start<T: Send + 'static>(
        open: impl FnOnce() -> Result<(Desk, T), Error> + Send + 'static,
    ) -> Result<(Worker, T), Error> {
        let ((calls, called), (tell, opened)) = (mpsc::channel(), oneshot::channel());
        let has_ended_turn = Arc::new(Notify::new());
        let (ended, door) = (has_ended_turn.clone(), thread::current());
        let (runs, running) = mpsc::channel();
        let work = move || {
            // On Linux, each thread has a niceness of its own.
            if let Err(error) = rustix::process::nice(NICENESS) {
                tracing::warn!(%error, "verification and beaconing do not yield to other processes");
            }
            let (desk, rest) = match open() {
                Ok((desk, rest)) => (Arc::new(Mutex::new(desk)), rest),
                Err(error) => return drop(tell.send(Err(error))),
            };
            drop(tell.send(Ok((desk.clone(), rest))));
            for () in called {
                desk.lock().expect("the door has not panicked").work();
                ended.notify_one();
                door.unpark();
            }
            drop(desk);
            drop(runs);
        };
        thread::Builder::new().name("worker".into()).spawn(work)?;
        let (desk, rest) = opened.await.map_err(io::Error::other)??;
        Ok((Worker { desk, has_ended_turn, calls, running }, rest))
    }

    /// The desk, unless the worker is at it.
    pub fn free_desk(&self) -> Option<MutexGuard<'_, Desk>> {
        match self.desk.try_lock() {
            Err(TryLockError::WouldBlock) => None,
            desk => Some(desk.expect("the worker has not panicked")),
        }
    }

    /// Leaves the desk, and has the worker make a turn unless it has been called already.
    pub fn call(&self, mut desk: MutexGuard<'_, Desk>) {
        let is_called = std::mem::replace(&mut desk.awaits_worker, true);
        drop(desk);
        if !is_called {
            self.calls.send(()).expect("the worker has not panicked");
        }
    }

    pub async fn has_ended_turn(&self) {
        self.has_ended_turn.notified().await;
    }

    /// The same, but it stops the door's whole thread, `until` then at most.
    pub fn sleep_through_turn(&self, until: Instant) {
        while !pin!(self.has_ended_turn.notified()).enable()
            && let Some(left) = until.checked_duration_since(Instant::now())
        {
            thread::park_timeout(left);
        }
    }

    /// Has the thread end its turn and the writes under way. Close all that they may wait for first.
    pub fn stop(self, patience: Duration) -> io::Result<()> {
        drop(self.desk);
        drop(self.calls);
        match self.running.recv_timeout(patience) {
            Err(mpsc::RecvTimeoutError::Timeout) => Err(io::Error::other(format!(
                "stopped with a write unfinished after {patience:?}; nothing that it holds was acknowledged"
            ))),
            _ => Ok(()),
        }
    }
}
