//! What those who hold a queue have said of it, and how much longer a packet is given for that.
//!
//! | Queue | Said by | Kept |
//! | --- | --- | --- |
//! | A router's, or its line's | A signed notice | In [`Waits`], for all flows |
//! | The same | A notice that only came back along a path | With that path |
//! | A receiver's socket or inbox | A receipt | With the peer |
//! | The host's own socket | The driver | By admission |
//!
//! Here a report only makes timers longer, within bounds. It credits no path and ends no send.

use std::time::Duration;

use foldhash::HashMap;
use tessa_clock::{Budget, MAX_SKEW, Mono, Now, Wall};
use tessa_wire::notice::{Load, Report, Share};

use crate::engine::sender::paths::PartId;
use crate::engine::sender::tuning::{
    CHECKS, MOST_FOR_ALL, MOST_FOR_ROUTERS, OVERLOAD_LASTS, PROMISE, REPORT_LASTS,
};

/// One report on a queue, and until when it holds.
#[derive(Clone, Copy, Default)]
pub struct Wait {
    wait: Duration,
    until: Mono,
}

impl Wait {
    /// It holds until the queue that it speaks of has had time to drain.
    pub fn new(load: Load, now: Mono) -> Wait {
        let (wait, drains) = (load.wait.min(MOST_FOR_ALL), load.share > Share::DRAINS);
        Wait { wait, until: now + wait + if drains { REPORT_LASTS } else { OVERLOAD_LASTS } }
    }

    #[inline]
    pub fn at(self, now: Mono) -> Duration {
        if now < self.until { self.wait } else { Duration::ZERO }
    }
}

/// The longest of many waits, and the longest that has come since to outlast it.
#[derive(Clone, Copy, Default)]
pub(super) struct Longest([Wait; 2]);

impl Longest {
    pub fn note(&mut self, load: Load, now: Mono) {
        let (new, [first, next]) = (Wait::new(load, now), &mut self.0);
        if now >= first.until {
            *first = std::mem::take(next);
        }
        if new.wait >= first.at(now) {
            *first = new;
        } else if new.until > first.until && new.wait >= next.at(first.until) {
            *next = new;
        }
    }

    pub fn at(self, now: Mono) -> Duration {
        self.0[0].at(now).max(self.0[1].at(now))
    }
}

/// The signed reports. There is one at most for each part of the host's paths.
pub struct Waits {
    /// Each with the time that its router gave it.
    by_part: HashMap<PartId, (Wait, Wall)>,
    /// None holds from then on.
    until: Mono,
    checks: Budget,
}

impl Waits {
    pub fn new() -> Waits {
        Waits { by_part: HashMap::default(), until: Mono(0), checks: CHECKS }
    }

    /// Whether a report [counts](Self::take). `None` if it adds nothing, unless the pace `is_waiting` for it.
    pub fn hear(
        &mut self,
        part: PartId,
        report: &Report,
        is_waiting: bool,
        is_signed: impl FnOnce() -> bool,
        now: Now,
    ) -> Option<bool> {
        (is_waiting || !self.covers(part, report.load, now.mono))
            .then(|| self.take(part, report, is_signed, now))
    }

    /// Whether what is known of `part` will outlast the next report, and falls short of this one by a third at most.
    fn covers(&self, part: PartId, load: Load, now: Mono) -> bool {
        let (wait, halfway) = (Wait::new(load, now).wait, now + REPORT_LASTS / 2);
        self.by_part.get(&part).is_some_and(|it| 3 * it.0.at(halfway) >= 2 * wait)
    }

    /// Takes a report on `part` for all paths, if it is recent, is news, and `is_signed`. That check is
    /// dear, so it comes last and within a budget. Returns whether it counts.
    fn take(
        &mut self,
        part: PartId,
        report: &Report,
        is_signed: impl FnOnce() -> bool,
        now: Now,
    ) -> bool {
        let (wait, known) = (Wait::new(report.load, now.mono), self.by_part.get(&part));
        let is_recent = (now.wall - MAX_SKEW - PROMISE..=now.wall + MAX_SKEW).contains(&report.at);
        let counts = is_recent
            && known.is_none_or(|it| report.at > it.1)
            && self.checks.take(now.mono)
            && is_signed();
        if counts {
            self.by_part.insert(part, (wait, report.at));
            self.until = self.until.max(wait.until);
        }
        counts
    }

    /// What the queues at these `parts` add to a packet's way.
    pub fn on(&self, parts: &[PartId], now: Mono) -> Duration {
        if now >= self.until {
            return Duration::ZERO;
        }
        parts.iter().filter_map(|id| self.by_part.get(id)).map(|it| it.0.at(now)).sum()
    }
}

/// How much longer a packet is given, if so much is reported by the `routers` on its way and by its `receiver`.
/// Each counts twice: the receipt passes the same routers, and a receiver's next wait may be longer.
pub(super) fn allowance(routers: Duration, receiver: Duration) -> Duration {
    ((2 * routers).min(MOST_FOR_ROUTERS) + 2 * receiver).min(MOST_FOR_ALL)
}

#[cfg(test)]
mod tests {
    use tessa_wire::IsdAs;
    use tessa_wire::notice::Part;

    use super::*;

    const MS: Duration = Duration::from_millis(1);
    const NOW: Now = Now { mono: Mono::START, wall: Wall::from_secs(1_800_000_000) };

    fn report(wait_ms: u32, at: Wall) -> Report {
        let load = Load { wait: MS * wait_ms, share: Share::MAX };
        Report { isd_as: IsdAs::new(1, 1), part: Part::Link(1), load, at }
    }

    #[test]
    fn the_waits_on_a_path_add_up_until_their_queues_have_had_time_to_drain() {
        let mut waits = Waits::new();
        assert!(waits.take(1, &report(20, NOW.wall), || true, NOW));
        assert!(waits.take(2, &report(50, NOW.wall), || true, NOW));
        let after = |time| waits.on(&[0, 1, 2], NOW.mono + time);
        assert_eq!(
            [MS, REPORT_LASTS + 30 * MS, REPORT_LASTS + 50 * MS].map(after),
            [70, 50, 0].map(|it| MS * it)
        );
        assert_eq!(waits.on(&[0, 3], NOW.mono), Duration::ZERO);
    }

    #[test]
    fn no_report_holds_a_packet_or_lasts_for_long() {
        let mut waits = Waits::new();
        (1..=5).for_each(|part| _ = waits.take(part, &report(60_000, NOW.wall), || true, NOW));
        let lies = waits.on(&[1, 2, 3, 4, 5], NOW.mono);
        assert_eq!(allowance(lies, Duration::ZERO), MOST_FOR_ROUTERS);
        assert_eq!(allowance(lies, 60 * PROMISE), MOST_FOR_ALL);
        assert_eq!(waits.on(&[1], NOW.mono + MOST_FOR_ALL + REPORT_LASTS), Duration::ZERO);
    }

    #[test]
    fn an_overload_is_remembered_for_longer_than_a_stall() {
        let after_a_second =
            |share| Wait::new(Load { wait: 50 * MS, share }, NOW.mono).at(NOW.mono + PROMISE);
        assert_eq!([Share::MAX, Share::ONE].map(after_a_second), [Duration::ZERO, 50 * MS]);
    }

    #[test]
    fn a_shorter_wait_neither_hides_a_longer_one_nor_ends_with_it() {
        let (mut longest, at) = (Longest::default(), |ms| NOW.mono + MS * ms);
        for (ms, wait) in [(0, 100), (200, 60), (210, 20)] {
            longest.note(Load { wait: MS * wait, share: Share::MAX }, at(ms));
        }
        assert_eq!([390, 410, 570].map(|ms| longest.at(at(ms))), [100, 60, 0].map(|it| MS * it));
    }

    #[test]
    fn a_report_that_is_forged_old_or_repeated_counts_for_nothing() {
        let (mut waits, later) = (Waits::new(), NOW + PROMISE);
        assert!(!waits.take(1, &report(50, NOW.wall), || false, NOW));
        for at in [NOW.wall - 4 * PROMISE, NOW.wall + 3 * PROMISE] {
            assert!(!waits.take(1, &report(50, at), || true, NOW));
        }
        assert_eq!(waits.on(&[1], NOW.mono), Duration::ZERO);
        assert!(waits.take(1, &report(50, NOW.wall), || true, NOW));
        assert!(!waits.take(1, &report(50, NOW.wall), || true, later));
        assert_eq!(waits.on(&[1], later.mono), Duration::ZERO);
    }

    #[test]
    fn a_signature_is_checked_only_for_news_and_within_the_budget() {
        let (mut waits, mut checked) = (Waits::new(), 0);
        assert!(waits.take(0, &report(50, NOW.wall), || true, NOW));
        let is_checked = |(ms, is_waiting)| {
            let mut is_checked = false;
            let is_signed = || std::mem::replace(&mut is_checked, true);
            waits.hear(0, &report(ms, NOW.wall + MS), is_waiting, is_signed, NOW);
            is_checked
        };
        assert_eq!([(60, false), (60, true), (90, false)].map(is_checked), [false, true, true]);
        for part in 1..1000 {
            waits.take(
                part,
                &report(50, NOW.wall),
                || {
                    checked += 1;
                    false
                },
                NOW + MS,
            );
        }
        assert_eq!(checked, CHECKS.available(NOW.mono) - 3);
    }
}
