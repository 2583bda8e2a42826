//! The limit for a queue whose router reports on it.

use std::time::Duration;

use tessa_clock::Mono;
use tessa_wire::notice::{Load, Share};

use super::limit::{Limit, Meter};
use crate::engine::sender::tuning::{KEPT, PROMISE, REPORT_LASTS, ROUND};

/// A report, about a packet that left at `sent`.
#[derive(Clone, Copy)]
pub struct QueueReport {
    pub load: Load,
    pub sent: Mono,
    /// The queue is a line's. That never stalls, and its share is exact.
    pub is_line: bool,
}

impl QueueReport {
    /// Whether its queue does not drain by itself.
    fn is_overload(self) -> bool {
        self.load.share <= Share::DRAINS
    }

    /// Whether its queue may drop packets before the next report. A line's is short, so one burst fills it.
    pub fn is_full(self) -> bool {
        self.is_overload() || self.is_line
    }

    /// What is left of a rate that keeps to the queue's share, and drains it while the report lasts.
    fn factor(self) -> f32 {
        let excess = self.load.wait.saturating_sub(Load::TARGET).div_duration_f32(REPORT_LASTS);
        let most = if self.is_line { 2.0 } else { Share::DRAINS.ratio() as f32 };
        (self.load.share.ratio() as f32 * (1.0 - excess).max(KEPT.0)).clamp(1.0 - KEPT.0, most)
    }
}

/// It begins with a first report, and counts what is sent from then on, so a calm host counts nothing. A router
/// gets its limit only once a later packet meets the queue too, so one stall limits nothing.
pub struct ReportedQueue {
    pub limit: Option<Limit>,
    is_line: bool,
    sent: Meter,
    arrived: Meter,
    heard_at: Mono,
    /// When the newest packet left that has passed.
    passed: Mono,
    /// The first report on an overfull line, until the rate is known.
    first: Option<QueueReport>,
}

impl ReportedQueue {
    pub fn new(report: QueueReport, now: Mono) -> ReportedQueue {
        let first = Some(report).filter(|it| it.is_line && it.factor() < KEPT.1);
        let [sent, arrived] = [Meter::new(now); 2];
        let is_line = report.is_line;
        ReportedQueue { limit: None, is_line, sent, arrived, heard_at: now, passed: now, first }
    }

    /// Whether a report can show what has come of the last.
    pub fn is_news(&self, report: QueueReport, now: Mono) -> bool {
        report.sent > self.heard_at
            && now - self.heard_at >= ROUND / 2
            && (report.is_full() || self.limit.is_some())
    }

    pub fn hear(&mut self, report: QueueReport, now: Mono) {
        if self.limit.is_none() && (!self.was_full(self.passed) || !report.is_overload()) {
            // The queue has been gone in between, or needs no limit yet.
            *self = ReportedQueue::new(report, now);
        } else if self.is_news(report, now) {
            self.set(report, now);
        }
    }

    fn set(&mut self, report: QueueReport, now: Mono) {
        // A share speaks of all that was sent, resends too. But a rate that spans several limits is out of date.
        let is_exact = report.is_line && self.sent.has_sample(now);
        let known = self.limit.filter(|_| !is_exact || self.sent.since < self.heard_at);
        let mut rate =
            self.sent.rate(now).min(known.map_or(f32::MAX, |it| it.rate)) * report.factor();
        if let Some(limit) = self.limit.filter(|_| report.is_line) {
            // What arrives from all senders fits the line, so a little less drains it, whatever a share says. On a
            // thin line that speaks of only two or three packets.
            rate = rate.max(limit.rate.min(KEPT.1 * self.arrived.rate(now)));
        }
        if report.factor() >= 1.0 && self.limit.is_some_and(|it| rate <= it.rate) {
            return;
        }
        let wait = report.load.wait.min(PROMISE);
        let lag = (now - report.sent).saturating_sub(wait);
        self.limit = Some(Limit::set(self.limit, rate, [lag, wait], now));
        (self.heard_at, self.first) = (now, None);
        if is_exact {
            self.sent = Meter::new(now);
        }
        tracing::trace!(at_ms = now.0 / 1_000_000, ?report.load, rate, "a report sets a limit");
    }

    pub fn pay(&mut self, bytes: f32, batching: Duration, now: Mono) {
        if let Some(report) = self.first.filter(|_| self.sent.has_sample(now)) {
            self.set(report, now);
        }
        self.sent.add(bytes, now);
        self.limit.iter_mut().for_each(|it| it.pay(bytes, batching, now));
    }

    pub fn on_ack(&mut self, sent: Mono, bytes: f32, now: Mono) {
        self.arrived.add(bytes, now);
        self.passed = self.passed.max(sent);
        self.limit.iter_mut().for_each(|it| it.prove(sent));
    }

    /// Whether the queue was said to be too long at about the time that a packet was `sent`. A line's limit grows
    /// until it overflows again.
    pub fn was_full(&self, sent: Mono) -> bool {
        sent < self.heard_at + 2 * ROUND || self.is_line && self.limit.is_some()
    }

    pub fn has_ended(&self, now: Mono) -> bool {
        self.limit.map_or(now > self.heard_at + PROMISE, |it| it.has_ended(now))
    }
}
