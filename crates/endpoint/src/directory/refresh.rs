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

/// Topping up begins once all old paths have ended, and even while some route has no new one.
const TOP_UP_AFTER: Range<Duration> = Duration::from_secs(10)..Duration::from_secs(12);

#[derive(Default)]
pub(super) struct Refreshes {
    /// No lookup starts before this.
    not_before: Mono,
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
        match queue {
            Queue::Refill => self.not_before.min(self.top_up_from()),
            Queue::Of(Need::Refresh) => self.not_before,
            _ => Mono(0),
        }
    }

    pub fn since_new_keys(&self, now: Mono) -> Duration {
        now - self.began
    }

    /// Routes that are short wait less for the first paths of others. But their turn never falls in the
    /// time in which those must come.
    pub fn top_up_from(&self) -> Mono {
        let lacked = self.lacked.unwrap_or_default();
        let (earliest, latest) = (self.began + TOP_UP_AFTER.start, self.began + TOP_UP_AFTER.end);
        (lacked + self.wait() / 2).clamp(earliest, latest)
    }

    pub fn on_checks(&mut self, checks: u32, now: Mono) {
        let pause = self.wait() * checks / CHECKS_PER_WAIT;
        self.not_before = (now.max(self.not_before) + pause).min(now + DISTRUST_GRACE);
    }

    pub fn on_start(&mut self, now: Mono) {
        self.on_checks(CHECKS_PER_LOOKUP, now);
    }

    fn wait(&self) -> Duration {
        (self.lacked.unwrap_or_default() - self.began).min(DISTRUST_GRACE)
    }
}
