//! Counts what waits to be sent to each client, or for the rest of its frame, and the sum for all.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Instant;

use tokio::sync::Notify;

/// Past this, the clients that have been behind for longest are closed.
const MAX_TOTAL_BYTES: usize = 64 << 20;

/// The sum of some connections' backlogs.
#[derive(Default)]
pub(crate) struct Total {
    bytes: AtomicUsize,
    exceeded: Notify,
}

/// One connection's.
#[derive(Default)]
pub(crate) struct Backlog {
    total: Arc<Total>,
    /// Its size, and when it was last empty.
    state: Mutex<Option<(usize, Instant)>>,
}

/// A part of a backlog, until it is dropped.
pub(crate) struct Charge {
    backlog: Arc<Backlog>,
    bytes: usize,
}

impl Total {
    /// By how many bytes it is too large.
    pub fn excess(&self) -> usize {
        self.bytes.load(Ordering::Relaxed).saturating_sub(MAX_TOTAL_BYTES)
    }

    pub async fn exceeded(&self) {
        while self.excess() == 0 {
            self.exceeded.notified().await;
        }
    }
}

impl Backlog {
    pub fn within(total: &Arc<Total>) -> Arc<Backlog> {
        Arc::new(Backlog { total: total.clone(), state: Mutex::default() })
    }

    pub fn total(&self) -> &Arc<Total> {
        &self.total
    }

    pub fn charge(self: &Arc<Backlog>, bytes: usize) -> Charge {
        self.state().get_or_insert_with(|| (0, Instant::now())).0 += bytes;
        if self.total.bytes.fetch_add(bytes, Ordering::Relaxed) + bytes > MAX_TOTAL_BYTES {
            self.total.exceeded.notify_one();
        }
        Charge { backlog: self.clone(), bytes }
    }

    /// Its size and when it was last empty, unless it is.
    pub fn behind(&self) -> Option<(usize, Instant)> {
        *self.state()
    }

    fn state(&self) -> MutexGuard<'_, Option<(usize, Instant)>> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        let mut state = self.backlog.state();
        *state = state.map(|(bytes, since)| (bytes - self.bytes, since)).filter(|it| it.0 > 0);
        self.backlog.total.bytes.fetch_sub(self.bytes, Ordering::Relaxed);
    }
}
