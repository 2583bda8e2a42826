//! What has last become of one path's packets. These are facts, so delivery may depend on them.

use std::time::Duration;

use tessa_clock::Mono;

use super::estimate::speaks_for;
use super::loss_score::LossScore;
use crate::engine::sender::recovery::LEAST_MARGIN;
use crate::engine::sender::tuning::{
    AFTERMATH, FORGOTTEN, GRACE, LOSSY_RATE, PROMISE, PROOF, RETRY,
};

/// Path health's facts about one path. All times are when a packet left.
#[derive(Clone, Copy, Default)]
pub struct Record {
    /// The latest packet that was acked, of those large enough to count, and its size.
    pub(super) passed: Mono,
    passed_size: u16,
    /// The latest that went overdue.
    pub(super) missed: Mono,
    /// The size of that one, until a later one as large is acked.
    failing: Option<u16>,
    /// The first message that it has lost, or its report, with no such ack since.
    pub(super) cut_at: Option<Mono>,
    /// Its losses since it last had half a proof of acks in a row, and its acks since the last.
    pub(super) lost: u8,
    pub(super) run: u8,
    /// What it has lost beyond chance.
    loss_score: LossScore,
    /// The acks in a row that it owes for a loss at a reported queue, for which no part is blamed.
    pub(super) overflow: u8,
    /// When the first of those losses left, unless it was only late.
    overflowed_at: Option<Mono>,
    /// From and until when it carries bulk, which fills any line.
    filled_from: Mono,
    pub(super) filled_until: Mono,
    /// Its own bulk explains its latest loss.
    pub(super) was_filled: bool,
    /// When it last lost a reply twice over. No probe clears it of that, since a probe's receipt is short.
    pub(super) lost_reply_at: Option<Mono>,
    /// Its round trip of late, and the least since it was compared with another path.
    pub(super) rtt: Duration,
    pub(super) least_rtt: Duration,
    pub(super) sampled: Mono,
    /// A reported queue has no room for a trial's next probe before this.
    pub(super) probe_at: Mono,
}

impl Record {
    /// When the latest packet left that was acked, of those large enough to count.
    pub fn passed(&self) -> Mono {
        self.passed
    }

    /// When the latest packet left that went overdue.
    pub fn missed(&self) -> Mono {
        self.missed
    }

    /// When the latest packet left whose round trip was sampled.
    pub fn sampled(&self) -> Mono {
        self.sampled
    }

    /// Until when the path carries bulk.
    pub fn filled_until(&self) -> Mono {
        self.filled_until
    }

    /// Whether its own bulk explains the path's latest loss.
    pub fn was_filled(&self) -> bool {
        self.was_filled
    }

    /// Whether the last that is known of it is a loss.
    pub fn is_failing(&self) -> bool {
        self.failing.is_some()
    }

    /// Whether it has had an ack in the last few seconds.
    pub(super) fn has_passed_lately(&self, now: Mono) -> bool {
        self.passed > Mono(0) && now - self.passed < AFTERMATH
    }

    /// Since when it has lost too much for chance.
    pub fn lossy_since(&self) -> Option<Mono> {
        self.loss_score.heavy_since()
    }

    /// Counts the loss of a packet that left at `sent`.
    pub(super) fn count_loss(&mut self, sent: Mono) {
        (self.lost, self.run) = (self.lost.saturating_add(1), 0);
        self.loss_score.miss(sent, self.was_filled);
    }

    /// Counts a loss at a reported queue. Returns whether that is news.
    pub(super) fn count_overflow(&mut self, sent: Mono) -> bool {
        self.overflowed_at.get_or_insert(sent);
        std::mem::replace(&mut self.overflow, PROOF as u8 / 2) == 0
    }

    /// Whether such a loss is too old for a late ack to take it back.
    pub(super) fn has_lost_at_a_queue(&self, now: Mono) -> bool {
        self.overflowed_at.is_some_and(|at| now - at >= GRACE)
    }

    /// Takes a packet of bulk, whose queue may last for as long as a thin line needs for it.
    pub(super) fn fill(&mut self, sent: Mono, size: u16) {
        let takes = Duration::from_secs_f32(f32::from(size) / LOSSY_RATE);
        if sent >= self.filled_until {
            self.filled_from = sent;
        }
        self.filled_until = (self.filled_until.max(sent) + takes).min(sent + PROMISE);
    }

    /// Bulk explains the loss of a packet that left in its first burst, or met a queue that shows or `is_reported`.
    pub(super) fn explain(&mut self, sent: Mono, is_reported: bool) {
        let has_queue = is_reported || self.rtt > self.least_rtt + LEAST_MARGIN;
        self.was_filled =
            sent < self.filled_until && (has_queue || sent < self.filled_from + RETRY);
    }

    /// The packets that it has lost beyond chance.
    pub fn loss_score(&self) -> f32 {
        self.loss_score.lost()
    }

    /// The packet that left at `sent` was only late.
    pub(super) fn take_back(&mut self, sent: Mono) {
        self.lost_reply_at.take_if(|at| *at == sent);
        self.overflowed_at.take_if(|at| *at == sent);
        self.lost = self.lost.saturating_sub(1);
        self.loss_score.remit();
    }

    pub(super) fn drops_replies(&self, now: Mono) -> bool {
        self.lost_reply_at.is_some_and(|at| now - at < FORGOTTEN)
    }

    /// The size of the lost packet that makes it failing.
    pub fn failing_size(&self) -> u16 {
        self.failing.unwrap_or(0)
    }

    /// Takes an ack. A packet as large as the path is sent has the largest `size`. If it `is_late`, later
    /// ones that are overdue probably are too.
    #[inline]
    pub(super) fn pass(&mut self, sent: Mono, size: u16, is_late: bool) {
        if !speaks_for(size, self.failing_size()) || sent < self.passed {
            return;
        }
        self.run = self.run.saturating_add((sent > self.passed).into());
        if sent > self.passed {
            self.loss_score.pass(sent);
            self.overflow = self.overflow.saturating_sub(1);
            self.overflowed_at.take_if(|_| self.overflow == 0);
        }
        self.passed_size = if sent > self.passed { size } else { size.max(self.passed_size) };
        self.passed = sent;
        self.failing.take_if(|_| is_late || sent >= self.missed);
        self.cut_at.take_if(|at| sent >= *at);
        if u32::from(self.run) >= PROOF / 2 {
            self.lost = 0;
        }
    }

    /// Takes a timeout.
    pub(super) fn miss(&mut self, sent: Mono, size: u16, is_message: bool) {
        self.missed = self.missed.max(sent);
        if self.passed <= sent || !speaks_for(self.passed_size, size) {
            self.failing = self.failing.max(Some(size));
            self.cut_at = self.cut_at.or(is_message.then_some(sent));
        }
    }

    /// By how much its round trip passes the `usual`, if by a quarter and what a busy scheduler may cost.
    #[inline]
    pub(super) fn slower_than(&self, usual: Duration) -> Duration {
        let surplus = self.rtt.saturating_sub(usual);
        if surplus > self.rtt / 4 + LEAST_MARGIN { surplus } else { Duration::ZERO }
    }

    /// Takes a round trip. One that is longer counts by a quarter, unless it `is_late` or the last is old.
    #[inline]
    pub(super) fn sample(&mut self, sent: Mono, rtt: Duration, is_late: bool) {
        let is_step = is_late || sent - self.sampled > PROMISE;
        self.rtt = if is_step { rtt } else { rtt.min((3 * self.rtt + rtt) / 4) };
        self.least_rtt = if self.sampled == Mono(0) { rtt } else { self.least_rtt.min(rtt) };
        self.sampled = sent;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    fn at(ms: u32) -> Mono {
        Mono::START + MS * ms
    }

    #[test]
    fn a_path_fails_until_a_later_packet_of_the_lost_size_is_acked() {
        let mut record = Record::default();
        record.miss(at(10), 1400, true);
        record.pass(at(5), 1400, false);
        record.pass(at(20), 300, false);
        assert_eq!((record.is_failing(), record.cut_at), (true, Some(at(10))));
        record.pass(at(30), 1400, false);
        assert_eq!((record.is_failing(), record.cut_at), (false, None));
    }

    #[test]
    fn a_loss_that_a_packet_as_large_has_overtaken_is_no_failure() {
        let mut record = Record::default();
        record.pass(at(20), 300, false);
        record.miss(at(10), 300, true);
        assert!(!record.is_failing());
        record.miss(at(11), 1400, true);
        assert!(record.is_failing());
    }

    #[test]
    fn one_slow_ack_is_noise_unless_it_was_overdue() {
        for is_late in [false, true] {
            let mut record = Record::default();
            record.sample(at(2000), 100 * MS, false);
            record.sample(at(2010), 250 * MS, is_late);
            assert_eq!(record.slower_than(record.least_rtt), 150 * MS * is_late.into());
        }
    }
}
