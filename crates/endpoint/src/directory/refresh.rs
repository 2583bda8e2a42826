//! When a host looks up routes that lack nothing urgent.
//!
//! After new keys, half of all routes on all hosts want their usual sets again, while other hosts may
//! still wait for their first paths. Each signature that this host checks has cost the servers on its
//! way as much or more, so every check puts the next refresh off. How long this host waited for its
//! own first paths shows how little the network has to spare, and says by how much.

use std::ops::Range;
use std::time::Duration;

use tessa_clock::Mono;
use tessa_path::set::Need;

use super::fetch::PATIENCE;
use super::top_up::PASS_GAP;
use super::verdicts::DISTRUST_GRACE;
use super::window::Queue;

/// After new keys, beaconing makes the spares first and the rest in about this time, where the
/// machines are fast enough.
pub(super) const REFILL_AFTER: Duration = Duration::from_secs(3);

/// Refreshes get so many checks in the time that first paths took, which is half of what those need
/// on a host with a hundred routes. So they load the network half as much as it has just been.
const CHECKS_PER_WAIT: u32 = 150;

/// An answer with nothing new takes about as long as so many checks, at its servers and here
/// (`journal/new-keys-by-cause.md`).
const CHECKS_PER_LOOKUP: u32 = 12;

/// The few routes that are still short once they have been topped up get so many times that.
const SHORT_SHARE: u32 = 5;

/// Topping up begins once all old paths have ended, and even while some route has no new one.
const TOP_UP_AFTER: Range<Duration> = Duration::from_secs(10)..Duration::from_secs(17);

#[derive(Default)]
pub(super) struct Refreshes {
    /// No lookup starts before this.
    not_before: Mono,
    short_not_before: Mono,
    /// When routes began to lack paths under new keys, and when one last did.
    began: Mono,
    lacked: Option<Mono>,
}

impl Refreshes {
    /// A route lacks paths under new keys, or did until now.
    pub fn on_lack(&mut self, now: Mono) {
        if self.lacked.is_none_or(|lacked| lacked + DISTRUST_GRACE <= now) {
            self.began = now;
        }
        self.lacked = Some(now);
        self.not_before = self.not_before.max(self.began + REFILL_AFTER).max(now + self.wait());
    }

    /// Whether this host, or others that are as slow again, may still wait for first paths.
    pub fn is_lacking(&self, now: Mono) -> bool {
        self.lacked.is_some_and(|lacked| now < lacked + PATIENCE / 2 + self.wait())
    }

    /// No lookup of this queue starts before then.
    pub fn not_before(&self, queue: Queue) -> Mono {
        let if_short = self.short_not_before.max(self.top_up_from() + PASS_GAP);
        match queue {
            Queue::Refill => self.not_before.min(if_short),
            Queue::Of(Need::Refresh) => self.not_before,
            _ => Mono(0),
        }
    }

    /// Topping up costs no server anything, so it waits less for the first paths of others. But it
    /// never falls in the time in which those must come.
    pub fn top_up_from(&self) -> Mono {
        let lacked = self.lacked.unwrap_or_default();
        let (earliest, latest) = (self.began + TOP_UP_AFTER.start, self.began + TOP_UP_AFTER.end);
        (lacked + self.wait() / 2).clamp(earliest, latest)
    }

    pub fn on_checks(&mut self, checks: u32, now: Mono) {
        let pause = self.wait() * checks / CHECKS_PER_WAIT;
        for (until, share) in [(&mut self.not_before, 1), (&mut self.short_not_before, SHORT_SHARE)]
        {
            *until = (now.max(*until) + pause / share).min(now + DISTRUST_GRACE / share);
        }
    }

    pub fn on_start(&mut self, now: Mono) {
        self.on_checks(CHECKS_PER_LOOKUP, now);
    }

    fn wait(&self) -> Duration {
        (self.lacked.unwrap_or_default() - self.began).min(DISTRUST_GRACE)
    }
}
