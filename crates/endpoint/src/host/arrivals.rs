//! Passes an endpoint's deliveries to its application, a turn's worth at a time.
//!
//! One by one, an application that is quicker than the host's thread would fall asleep, and be
//! woken by a system call, for each. No lock is held across a wait, so a `recv` that nobody polls is
//! in nobody's way.
//!
//! What the application has not taken goes back while its sender can still hear of that. Otherwise the
//! head of a standing queue would always be a message whose sender has given up.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use tessa_clock::Mono;
use tokio::sync::Notify;

use crate::driver::lanes::LaneId;
use crate::message::SWEEP_GAP;
use crate::{Delivery, Token};

/// A burst's buffer is kept up to so many deliveries.
const KEPT: usize = 1024;

/// How long a host's applications have taken of late to answer what they took, in nanoseconds.
#[derive(Default)]
pub(super) struct AnswerTime(AtomicU64);

impl AnswerTime {
    /// It follows a slow answer at once, and forgets it over some dozens of quick ones.
    pub fn observe(&self, time: Duration) {
        let before = self.0.load(Relaxed);
        self.0.store((time.as_nanos() as u64).max(before - before / 16), Relaxed);
    }

    pub fn get(&self) -> Duration {
        Duration::from_nanos(self.0.load(Relaxed))
    }
}

/// The end that each of the host's threads holds. Dropping any closes the application's.
pub(super) struct Inbox {
    pub arrivals: Arc<Arrivals>,
    lane: LaneId,
    pub gathered: Vec<Delivery>,
}

impl Inbox {
    pub fn new(arrivals: Arc<Arrivals>, lane: LaneId) -> Inbox {
        Inbox { arrivals, lane, gathered: Vec::new() }
    }

    /// Passes on what has gathered. Returns it, if the application's end is closed. Brings
    /// `sweep_at` forward, if need be.
    pub fn flush(&mut self, now: Mono, sweep_at: &mut Mono) -> Vec<Delivery> {
        let mut queue = self.arrivals.lock();
        if !queue.is_closed {
            for delivery in self.gathered.drain(..) {
                let kept_until = delivery.kept_until(now);
                *sweep_at = kept_until.min(*sweep_at);
                queue.waiting.push_back(Waiting { delivery, lane: self.lane, kept_until });
            }
            drop(queue);
            self.arrivals.changed.notify_waiters();
        }
        self.gathered.shrink_to(KEPT);
        self.gathered.drain(..).collect()
    }

    /// Takes out what an application that `needs` so long could not answer in time. Brings `sweep_at`
    /// forward likewise.
    pub fn sweep(&self, now: Mono, needs: Duration, sweep_at: &mut Mono) -> Vec<Token> {
        let mut late = Vec::new();
        self.arrivals.lock().waiting.retain(|Waiting { delivery, lane, kept_until }| {
            if *lane != self.lane {
                return true;
            }
            let is_late = now >= *kept_until && now + SWEEP_GAP + needs >= delivery.answer_by();
            if is_late {
                late.push(delivery.token);
            } else {
                *sweep_at = (*kept_until).min(*sweep_at);
            }
            !is_late
        });
        late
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
    waiting: VecDeque<Waiting>,
    is_closed: bool,
}

struct Waiting {
    delivery: Delivery,
    /// Its token means something only there.
    lane: LaneId,
    /// It may wait for half of its time, however slowly others have been answered.
    kept_until: Mono,
}

impl Arrivals {
    /// The next delivery, unless no more will come. Safe to cancel.
    pub async fn next(&self) -> Option<(Delivery, LaneId)> {
        loop {
            // It hears of every change from here on, polled or not.
            let changed = self.changed.notified();
            {
                let mut queue = self.lock();
                if !queue.waiting.is_empty() || queue.is_closed {
                    return queue.waiting.pop_front().map(|it| (it.delivery, it.lane));
                }
                queue.waiting.shrink_to(KEPT);
            }
            changed.await;
        }
    }

    /// Takes no more, and returns what is left.
    pub fn close(&self) -> impl Iterator<Item = (Delivery, LaneId)> {
        let closed = Queue { waiting: VecDeque::new(), is_closed: true };
        let left = std::mem::replace(&mut *self.lock(), closed).waiting;
        self.changed.notify_waiters();
        left.into_iter().map(|it| (it.delivery, it.lane))
    }

    fn lock(&self) -> MutexGuard<'_, Queue> {
        self.queue.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
