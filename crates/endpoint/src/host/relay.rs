//! Tells many senders their outcomes from one of their own threads.
//!
//! Waking a task from the host's thread moves several cache lines between cores, and takes the
//! runtime's shared queue. So of a large batch that thread wakes one task, which wakes the rest.
//! That task may never run, so the host's thread does what is left after a moment.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use tokio::sync::oneshot;

use crate::Settled;

/// A smaller batch is not worth passing on.
const LEAST: usize = 16;
/// The longest that an outcome waits for a sender's task: one tick of Tokio's timers.
pub(super) const PATIENCE: Duration = Duration::from_millis(1);

pub(super) type Outcomes = Vec<(oneshot::Sender<Settled>, Settled)>;

#[derive(Default)]
pub(super) struct Relay {
    is_filled: AtomicBool,
    batches: Mutex<Vec<Outcomes>>,
}

impl Relay {
    /// Takes a turn's outcomes. Returns whether some wait for [`Relay::finish`].
    pub fn start(&self, outcomes: &mut Outcomes) -> bool {
        if outcomes.len() < LEAST {
            tell(outcomes.drain(..));
            return false;
        }
        let mut rest = std::mem::replace(outcomes, Vec::with_capacity(outcomes.len()));
        let first = rest.swap_remove(0);
        self.lock().push(rest);
        self.is_filled.store(true, Ordering::Release);
        tell([first]);
        true
    }

    /// Tells all who wait.
    pub fn finish(&self) {
        if self.is_filled.load(Ordering::Relaxed) && self.is_filled.swap(false, Ordering::Acquire) {
            let batches = std::mem::take(&mut *self.lock());
            tell(batches.into_iter().flatten());
        }
    }

    fn lock(&self) -> MutexGuard<'_, Vec<Outcomes>> {
        self.batches.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

fn tell(outcomes: impl IntoIterator<Item = (oneshot::Sender<Settled>, Settled)>) {
    for (reply, settled) in outcomes {
        // The caller may have stopped waiting.
        let _ = reply.send(settled);
    }
}
