//! Passes an endpoint's deliveries to its application, a turn's worth at a time.
//!
//! One by one, an application that is quicker than the host's thread would fall asleep, and be
//! woken by a system call, for each. No lock is held across a wait, so a `recv` that nobody polls is
//! in nobody's way.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use tokio::sync::Notify;

use crate::Delivery;

/// A burst's buffer is kept up to so many deliveries.
const KEPT: usize = 1024;

pub(super) fn channel() -> (Inbox, Arc<Arrivals>) {
    let arrivals = Arc::<Arrivals>::default();
    (Inbox { arrivals: Arc::clone(&arrivals), gathered: Vec::new() }, arrivals)
}

/// The end that the host's thread holds.
pub(super) struct Inbox {
    arrivals: Arc<Arrivals>,
    pub gathered: Vec<Delivery>,
}

impl Inbox {
    /// Passes on what has gathered. Returns it, if the application's end is closed.
    pub fn flush(&mut self) -> Vec<Delivery> {
        let mut queue = self.arrivals.lock();
        if !queue.is_closed {
            queue.waiting.extend(self.gathered.drain(..));
            drop(queue);
            self.arrivals.changed.notify_waiters();
        }
        std::mem::take(&mut self.gathered)
    }
}

impl Drop for Inbox {
    fn drop(&mut self) {
        self.arrivals.lock().is_closed = true;
        self.arrivals.changed.notify_waiters();
    }
}

/// The application's end.
#[derive(Default)]
pub(super) struct Arrivals {
    queue: Mutex<Queue>,
    changed: Notify,
}

#[derive(Default)]
struct Queue {
    waiting: VecDeque<Delivery>,
    is_closed: bool,
}

impl Arrivals {
    /// The next delivery, unless no more will come. Safe to cancel.
    pub async fn next(&self) -> Option<Delivery> {
        loop {
            // It hears of every change from here on, polled or not.
            let changed = self.changed.notified();
            {
                let mut queue = self.lock();
                if !queue.waiting.is_empty() || queue.is_closed {
                    return queue.waiting.pop_front();
                }
                queue.waiting.shrink_to(KEPT);
            }
            changed.await;
        }
    }

    /// Takes no more, and returns what is left.
    pub fn close(&self) -> VecDeque<Delivery> {
        let closed = Queue { waiting: VecDeque::new(), is_closed: true };
        let left = std::mem::replace(&mut *self.lock(), closed).waiting;
        self.changed.notify_waiters();
        left
    }

    fn lock(&self) -> MutexGuard<'_, Queue> {
        self.queue.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
