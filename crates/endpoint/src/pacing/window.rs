//! How many messages of a line may be under way, going by how long their answers take.
//!
//! A queue anywhere between the two applications shows in that time: on a link, in either log, or before the
//! application's workers. So a window that keeps the time near its least keeps all of those queues short, as
//! LEDBAT does for links (RFC 6817). `journal/outbox.md` has the figures.

use std::time::Duration;

/// With round trips of 300 ms, so many move 3,400 messages a second.
pub(super) const MAX_WINDOW: usize = 1024;
/// The queue that messages which need not yield may build: RFC 6817's greatest target.
const USUAL_QUEUE: Duration = Duration::from_millis(100);
/// The mean of so many times is within a quarter of their spread, so a surprise in it is no chance.
const PROOF: usize = 16;
/// An answer is not late before this: the bound on a failover.
const LEAST_PATIENCE: Duration = Duration::from_secs(1);

pub(super) struct Window {
    is_bulk: bool,
    size: f64,
    /// Counts its changes. Only a message that left since the last one says anything about the present size.
    pub epoch: u64,
    /// How long those took.
    times: Vec<Duration>,
    /// How many of them the receiver has put off.
    deferred: usize,
    /// What one takes with no queue.
    base: Duration,
}

impl Window {
    pub fn new(is_bulk: bool) -> Window {
        Window {
            is_bulk,
            size: 1.0,
            epoch: 0,
            times: Vec::new(),
            deferred: 0,
            base: Duration::ZERO,
        }
    }

    pub fn size(&self) -> usize {
        self.size as usize
    }

    /// How long an answer is waited for before the line goes on without it.
    pub fn patience(&self) -> Duration {
        LEAST_PATIENCE.max(4 * self.base)
    }

    /// The window grows only while it `is_needed`, and to twice as many as were taken at most.
    pub fn observe(&mut self, epoch: u64, took: Duration, is_taken: bool, is_needed: bool) {
        self.times.extend((epoch == self.epoch).then_some(took));
        self.deferred += usize::from(epoch == self.epoch && !is_taken);
        if self.times.len() < self.size() {
            return;
        }
        let mean = self.times.iter().sum::<Duration>() / self.times.len() as u32;
        let is_surprise = mean > self.with_queue(self.base) || self.with_queue(mean) < self.base;
        self.base = match self.size() {
            // One that is alone waits for none of its line, so others' queues cannot starve the line.
            1 => mean,
            _ if is_surprise && self.times.len() < PROOF => return,
            _ => self.base.min((self.base + mean) / 2),
        };
        let taken = 1.0 - self.deferred as f64 / self.times.len() as f64;
        let most = f64::min(2.0 * taken, if is_needed { 2.0 } else { 1.0 });
        self.scale(self.with_queue(self.base).div_duration_f64(mean).min(most).max(0.5));
    }

    /// How long a message may take that takes `time` with no queue.
    fn with_queue(&self, time: Duration) -> Duration {
        time + if self.is_bulk { time / 2 } else { USUAL_QUEUE.max(time / 2) }
    }

    pub fn fail(&mut self, epoch: u64) {
        if epoch == self.epoch {
            self.scale(0.5);
        }
    }

    /// What it has learnt is out of date.
    pub fn restart(&mut self) {
        if self.size() > 1 {
            self.scale(0.0);
        }
    }

    fn scale(&mut self, by: f64) {
        (self.size, self.epoch) = ((self.size * by).clamp(1.0, MAX_WINDOW as f64), self.epoch + 1);
        self.times.clear();
        self.deferred = 0;
    }
}
