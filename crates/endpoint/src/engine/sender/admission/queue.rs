//! The admission queue, where new payments wait for the host's [`credit`](super::credit).
//!
//! They have no session or timer yet, so neither waiting nor refusing takes time from the messages under way.
//! Waiting is for a burst. Once the host refuses, a wait saves no message, and only makes it late and cold.

use std::collections::VecDeque;
use std::time::Duration;

use tessa_clock::Mono;

use super::HostAdmission;
use crate::engine::sender::sessions::{GRAIN, charge};
use crate::engine::sender::tuning::{
    BULK, GATHERED, HOLD, MAX_HOST_BYTES, PROMISE, SHEDDING_LAG, STRAINED,
};
use crate::{Address, EndpointId, Submission};

/// What waits here counts against [`MAX_HOST_BYTES`].
#[derive(Default)]
pub(super) struct AdmissionQueue {
    /// Messages that yield wait in the second, and go when the first is empty.
    lines: [Line; 2],
    held: usize,
    /// None is given up before this.
    sweep_at: Mono,
    /// When it was last served, and how many messages the host had received by the last flush.
    served_at: Mono,
    received: u64,
}

#[derive(Default)]
struct Line {
    waiting: VecDeque<Waiting>,
    refusing_until: Mono,
}

/// A message that has yet to start.
pub struct Waiting {
    pub submission: Submission,
    pub deadline: Mono,
    since: Mono,
}

/// What becomes of a message that leaves the queue.
pub enum Dequeued {
    Start(Waiting),
    Refuse(Waiting),
}

/// How far one serving of the queue has come.
#[derive(Default)]
pub struct Serving {
    line: usize,
    /// The flow whose messages are leaving together, and how many more may.
    flow: Option<(EndpointId, Address, usize)>,
}

impl Waiting {
    /// When it is given up. It keeps half of its time for the way.
    fn until(&self) -> Mono {
        self.since + (self.deadline - self.submission.reserve - self.since) / 2
    }
}

impl Line {
    fn waited(&self, now: Mono) -> Duration {
        self.waiting.front().map_or(Duration::ZERO, |it| now - it.since)
    }

    /// As under any limit, a batch is not cut short unless more keeps coming.
    fn refuses(&mut self, now: Mono) -> bool {
        let longest = if now < self.refusing_until { SHEDDING_LAG } else { 2 * HOLD.0 };
        let refuses = self.waited(now) > longest;
        if refuses {
            self.refusing_until = now + PROMISE;
        }
        refuses
    }
}

impl AdmissionQueue {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.held == 0
    }

    /// Whether it refuses payments.
    #[inline]
    pub fn is_shedding(&self, now: Mono) -> bool {
        now < self.lines[0].refusing_until
    }

    /// Whether more is offered than the host can start.
    #[inline]
    pub fn is_crowded(&self, now: Mono) -> bool {
        self.is_shedding(now) || self.lines[0].waited(now) > HOLD.0 / 2
    }

    /// Takes out the first that is `wanted` from near the front of a line.
    fn take(&mut self, line: usize, wanted: impl Fn(&Submission) -> bool) -> Option<Waiting> {
        let waiting = &mut self.lines[line].waiting;
        let at = waiting.iter().take(GATHERED.1).position(|it| wanted(&it.submission))?;
        waiting.remove(at).inspect(|it| self.held -= charge(it.submission.body.len()))
    }

    /// Takes out all that are `doomed`, in their order.
    fn take_all(&mut self, doomed: impl Fn(&Waiting) -> bool) -> Vec<Waiting> {
        let mut taken = Vec::new();
        for Line { waiting, .. } in &mut self.lines {
            if waiting.iter().any(&doomed) {
                let (gone, kept): (VecDeque<_>, _) = waiting.drain(..).partition(&doomed);
                *waiting = kept;
                taken.extend(gone);
            }
        }
        self.held -= taken.iter().map(|it| charge(it.submission.body.len())).sum::<usize>();
        taken
    }
}

impl HostAdmission {
    /// Whether a new message may start at once, after so many that are `about_to`. Bulk may, since its peer's
    /// pace bounds it, and so may what leads.
    #[inline]
    pub fn may_start(&mut self, submission: &Submission, about_to: usize, now: Mono) -> bool {
        self.queue.is_empty() && self.credit.covers(about_to, now)
            || submission.body.len() > BULK as usize
            || submission.leads
    }

    /// Whether a message of `len` bytes that neither yields nor leads finds the queue closed.
    #[inline]
    pub fn refuses(&mut self, len: usize, now: Mono) -> bool {
        !self.queue.is_empty() && len <= BULK as usize && self.queue.lines[0].refuses(now)
    }

    /// Queues a message that may not start, beside the bytes that are `held` for those under way. Returns it if it is refused.
    pub fn enqueue(
        &mut self,
        submission: Submission,
        deadline: Mono,
        held: usize,
        now: Mono,
    ) -> Option<Waiting> {
        let (queue, charge) = (&mut self.queue, charge(submission.body.len()));
        let line = &mut queue.lines[usize::from(submission.yields)];
        let waiting = Waiting { submission, since: now, deadline };
        if line.refuses(now) || queue.held + held + charge > MAX_HOST_BYTES {
            return Some(waiting);
        }
        (queue.held, queue.sweep_at) = (queue.held + charge, queue.sweep_at.min(waiting.until()));
        line.waiting.push_back(waiting);
        None
    }

    /// Earns credit for the messages that the host has `received` so far.
    pub fn on_received(&mut self, received: u64) {
        self.credit.on_other_work(received - std::mem::replace(&mut self.queue.received, received));
    }

    #[inline]
    pub fn has_queued(&self) -> bool {
        !self.queue.is_empty()
    }

    /// When to serve the queue again. Credit also comes with time alone.
    pub fn queue_due(&self) -> Mono {
        if self.queue.is_empty() { Mono::NEVER } else { self.queue.served_at + GRAIN / 2 }
    }

    /// Takes out the messages that have waited for half of their time.
    pub fn dequeue_expired(&mut self, now: Mono) -> Vec<Waiting> {
        let queue = &mut self.queue;
        if now < queue.sweep_at {
            return Vec::new();
        }
        let expired = queue.take_all(|it| it.until() <= now);
        let waiting = queue.lines.iter().flat_map(|it| &it.waiting);
        queue.sweep_at = waiting.map(Waiting::until).min().unwrap_or(now).max(now + GRAIN);
        expired
    }

    /// Takes out the messages that are `doomed`.
    pub fn dequeue_where(&mut self, doomed: impl Fn(&Submission) -> bool) -> Vec<Waiting> {
        self.queue.take_all(|it| doomed(&it.submission))
    }

    /// Takes out the next message whose time has come, after so many that are `about_to` start. A few of one
    /// flow go together, which one receipt can ack, so that each costs less as more wait.
    pub fn dequeue(
        &mut self,
        serving: &mut Serving,
        about_to: usize,
        now: Mono,
    ) -> Option<Dequeued> {
        loop {
            if let Some((from, to, left @ 1..)) = serving.flow.take()
                && let Some(next) =
                    self.queue.take(serving.line, |it| it.from == from && it.to == to)
            {
                serving.flow = Some((from, to, left - 1));
                return Some(Dequeued::Start(next));
            }
            let line = self.queue.lines.get(serving.line)?;
            match line.waiting.front() {
                Some(_) if now < line.refusing_until && line.waited(now) > STRAINED => {
                    return self.queue.take(serving.line, |_| true).map(Dequeued::Refuse);
                }
                Some(Waiting { submission: first, .. }) if self.credit.covers(about_to, now) => {
                    serving.flow = Some((first.from, first.to, GATHERED.0));
                }
                _ => serving.line += 1,
            }
        }
    }

    /// What the serving has taken out has been started.
    pub fn end_serving(&mut self, now: Mono) {
        self.queue.served_at = now;
        if !self.credit.binds(now) {
            self.queue.lines.iter_mut().for_each(|it| it.waiting.shrink_to_fit());
        }
    }
}
