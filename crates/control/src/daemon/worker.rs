//! The thread that verifies, signs, chooses and answers, at a rank below payments.

use std::io;
use std::sync::{Arc, Mutex, MutexGuard, TryLockError, mpsc};
use std::thread::{self, JoinHandle};

use tokio::sync::{Notify, oneshot};

use super::Error;
use super::desk::Desk;

/// How far the worker, and each thread that it starts, ranks below the process. It is the step of
/// nice(1). On a full machine, a router or host of the process's rank then gets nine times its share.
const NICENESS: i32 = 10;

/// The door's end of that thread. It makes one turn for each call, so the door always gets the desk
/// between two, and never waits for it.
pub(super) struct Worker {
    desk: Arc<Mutex<Desk>>,
    has_ended_turn: Arc<Notify>,
    thread: Option<(mpsc::Sender<()>, JoinHandle<()>)>,
}

impl Worker {
    /// Starts the thread, which runs `open` first.
    pub async fn start(
        open: impl FnOnce() -> Result<Desk, Error> + Send + 'static,
    ) -> Result<Worker, Error> {
        let ((calls, called), (tell, opened)) = (mpsc::channel(), oneshot::channel());
        let has_ended_turn = Arc::new(Notify::new());
        let ended = has_ended_turn.clone();
        let work = move || {
            // On Linux, each thread has a niceness of its own.
            if let Err(error) = rustix::process::nice(NICENESS) {
                tracing::warn!(%error, "verification and beaconing do not yield to other processes");
            }
            let desk = match open() {
                Ok(desk) => Arc::new(Mutex::new(desk)),
                Err(error) => return drop(tell.send(Err(error))),
            };
            drop(tell.send(Ok(desk.clone())));
            for () in called {
                desk.lock().expect("the door has not panicked").work();
                ended.notify_one();
            }
        };
        let thread = thread::Builder::new().name("worker".into()).spawn(work)?;
        let desk = opened.await.map_err(io::Error::other)??;
        Ok(Worker { desk, has_ended_turn, thread: Some((calls, thread)) })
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
        if let Some((calls, _)) = self.thread.as_ref().filter(|_| !is_called) {
            calls.send(()).expect("the worker has not panicked");
        }
    }

    pub async fn has_ended_turn(&self) {
        self.has_ended_turn.notified().await;
    }
}

impl Drop for Worker {
    fn drop(&mut self) {
        if let Some((calls, thread)) = self.thread.take() {
            drop(calls);
            thread.join().ok();
        }
    }
}
