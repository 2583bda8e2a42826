//! How long work waits in a queue, and whether the queue grows or drains.
//!
//! Neither gauge touches a socket or a clock. journal/measuring-waits.md has the alternatives.

use std::time::Duration;

use tessa_clock::Mono;
use tessa_wire::notice::{Load, Share};

/// A share speaks of so much of the recent past: a few batches, and less than most round trips.
const WINDOW: Duration = Duration::from_millis(25);
/// Stalls are added up over so long. It is several times what a healthy machine stalls for.
const STALL_WINDOW: Duration = Duration::from_millis(500);

/// A queue whose server's rate is not known: a socket's backlog, or an inbox.
///
/// What has not been read cannot be counted. But a server that takes 2 ms to get through 1 ms of
/// arrivals has a share of one half, so the times of arrival are enough. A stall spoils only the
/// half window that it falls in, and the better of the last two counts.
///
/// A server that is short of a core goes from stall to stall, and catches up after each. So it is also
/// held to the share of its time that it has spent stalled.
#[derive(Clone, Copy, Debug)]
pub struct Backlog {
    rests_until: Mono,
    taken_at: Mono,
    /// The arrival with which this half window began, and for how long work has waited since.
    front: Mono,
    work: Duration,
    shares: [Share; 2],
    /// How much of the last [`STALL_WINDOW`] was stalls, as of the last half window's end.
    stalled: Duration,
    stalled_at: Mono,
    share: Share,
}

impl Default for Backlog {
    fn default() -> Backlog {
        Backlog {
            rests_until: Mono(0),
            taken_at: Mono(0),
            front: Mono(0),
            work: Duration::ZERO,
            shares: [Share::MAX; 2],
            stalled: Duration::ZERO,
            stalled_at: Mono(0),
            share: Share::MAX,
        }
    }
}

impl Backlog {
    /// The server lets work gather on purpose `until` then, which is no wait.
    pub fn rest(&mut self, until: Mono) {
        self.rests_until = until;
    }

    /// What work that `arrived` then has met, if it is taken up `now`.
    #[inline]
    pub fn load(&self, now: Mono, arrived: Mono) -> Load {
        Load { wait: now - arrived.max(self.rests_until), share: self.share }
    }

    /// Notes that the oldest work, which `arrived` then, is taken up `now`, and returns its
    /// [`load`](Self::load). A server of several queues calls this once a round.
    pub fn take(&mut self, now: Mono, arrived: Mono) -> Load {
        let step = now - arrived.max(self.rests_until).max(self.taken_at);
        (self.work, self.taken_at) = (self.work + step, now);
        let time = arrived - self.front;
        if time.max(self.work) >= WINDOW / 2 {
            let stall = if step >= WINDOW / 2 { step } else { Duration::ZERO };
            self.stalled = self.stalled.mul_f64(kept(now - self.stalled_at, STALL_WINDOW))
                + STALL_WINDOW.mul_f64(1.0 - kept(stall, STALL_WINDOW));
            self.stalled_at = now;
            self.shares = [Share::of(time, std::mem::take(&mut self.work)), self.shares[0]];
            self.front = self.front.max(arrived);
            self.share =
                self.shares[0].max(self.shares[1]).min(Share::of(STALL_WINDOW, self.stalled));
        }
        self.load(now, arrived)
    }
}

/// The queue in front of a line whose rate is known. It holds nothing itself: it works out what the
/// line's own queue holds.
#[derive(Clone, Copy, Debug)]
pub struct LineQueue {
    ns_per_byte: f64,
    depth: Duration,
    /// When the last that the line took will have left.
    free_at: Mono,
    sent_at: Mono,
    /// Recent time, and what the line needs for all that it was offered in it. Both fade alike.
    time: Duration,
    work: Duration,
}

impl LineQueue {
    /// An empty one, for a line of so many `mbit` a second that drops what would wait over `depth`.
    pub fn new(mbit: f64, depth: Duration) -> LineQueue {
        assert!(mbit > 0.0, "a line's rate is checked where it is read");
        let (start, work) = (Mono(0), Duration::ZERO);
        let ns_per_byte = 8e3 / mbit;
        LineQueue { ns_per_byte, depth, free_at: start, sent_at: start, time: WINDOW, work }
    }

    /// Notes that the line is offered so many `bytes`, IP headers included.
    pub fn send(&mut self, now: Mono, bytes: u64) {
        let work = Duration::from_nanos((bytes as f64 * self.ns_per_byte) as u64);
        self.free_at = (self.free_at.max(now) + work).min(self.free_at.max(now + self.depth));
        let time = (now - self.sent_at).min(4 * WINDOW);
        let kept = kept(time, WINDOW);
        (self.time, self.work) = (self.time.mul_f64(kept) + time, self.work.mul_f64(kept) + work);
        self.sent_at = self.sent_at.max(now);
    }

    /// How long what is sent `now` waits.
    #[inline]
    pub fn wait(&self, now: Mono) -> Duration {
        self.free_at - now
    }

    /// What is sent `now` meets this.
    pub fn load(&self, now: Mono) -> Load {
        Load { wait: self.wait(now), share: Share::of(self.time, self.work) }
    }
}

/// How much is left after `time` of a sum that fades over `window`.
fn kept(time: Duration, window: Duration) -> f64 {
    (-time.div_duration_f64(window)).exp()
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    /// The busy loads that a server meets, with their times. It takes 50 µs for each arrival, and
    /// `used` says what share of it they need. It stands still during `stall`.
    fn serve(used: impl Fn(u64) -> f64, stall: std::ops::Range<u64>) -> Vec<(u64, Load)> {
        const EACH: Duration = Duration::from_micros(50);
        let (mut gauge, mut rng) = (Backlog::default(), fastrand::Rng::with_seed(1));
        let (mut arrived, mut now, mut loads) = (Mono(0), Mono(0), Vec::new());
        let ms = |at: Mono| at.0 / 1_000_000;
        while ms(now) < 1000 {
            arrived += EACH.mul_f64(-(1.0 - rng.f64()).ln() / used(ms(arrived)));
            now = now.max(arrived);
            if stall.contains(&ms(now)) {
                now = Mono(stall.end * 1_000_000);
            }
            loads.push((ms(now), gauge.take(now, arrived)));
            now += EACH;
        }
        loads.retain(|(_, load)| load.is_busy());
        loads
    }

    #[test]
    fn what_a_stall_leaves_is_long_and_drains_from_its_first_packet_on() {
        for long in [20, 100, 300] {
            let loads = serve(|_| 0.5, 200..200 + long);
            assert!(loads[0].1.wait.abs_diff(MS * long as u32) < MS);
            assert!(loads.iter().all(|(_, load)| load.share > Share::DRAINS), "{long}: {loads:?}");
        }
    }

    #[test]
    fn overload_shows_within_two_windows_and_by_how_much() {
        for used in [1.3, 2.0, 8.0] {
            let loads = serve(|ms| if ms < 200 { 0.5 } else { used }, 0..0);
            let late = Vec::from_iter(loads.iter().filter(|(ms, _)| *ms >= 250));
            assert!(late.len() > 10_000);
            for (_, load) in late {
                assert!((0.7..1.6).contains(&(load.share.ratio() * used)), "{used}: {load:?}");
            }
        }
    }

    /// As a host on a full machine: each round reads all that came during the last, and takes long.
    #[test]
    fn a_server_that_goes_from_stall_to_stall_is_overloaded_until_it_gets_its_core() {
        let (mut gauge, mut rng) = (Backlog::default(), fastrand::Rng::with_seed(1));
        let mut now = Mono::START;
        let mut round = |length| {
            now += length;
            gauge.take(now, now - length).share
        };
        let starved = Vec::from_iter((0..100).map(|_| round(rng.u32(50..400) * MS)));
        assert!(starved[6..].iter().all(|share| *share <= Share::DRAINS), "{starved:?}");
        for _ in 0..100 {
            now += 2 * MS;
            gauge.take(now, now);
        }
        assert!(gauge.load(now, now).share > Share::DRAINS);
    }

    #[test]
    fn deliberate_batching_is_no_wait_but_waking_late_from_it_is() {
        let (mut gauge, start) = (Backlog::default(), Mono::START);
        gauge.rest(start + 32 * MS);
        assert_eq!(gauge.take(start + 32 * MS, start).wait, Duration::ZERO);
        assert_eq!(gauge.load(start + 50 * MS, start).wait, 18 * MS);
        assert_eq!(gauge.load(start + 50 * MS, start + 45 * MS).wait, 5 * MS);
    }

    #[test]
    fn a_line_fills_to_its_depth_and_its_share_does_not_depend_on_batching() {
        // 100 Mbit/s are 12,500 bytes a millisecond.
        for (batch_ms, used) in [(1, 2.0), (32, 2.0), (1, 0.9), (32, 0.9)] {
            let (mut line, mut now) = (LineQueue::new(100.0, 50 * MS), Mono::START);
            for _ in 0..1024 / batch_ms {
                line.send(now, (12_500.0 * used) as u64 * u64::from(batch_ms));
                now += MS * batch_ms;
            }
            let Load { wait, share } = line.load(now);
            assert_eq!(wait, if used > 1.0 { (50 - batch_ms) * MS } else { Duration::ZERO });
            assert!((share.ratio() * used - 1.0).abs() < 0.02, "{batch_ms}, {used}: {share:?}");
        }
    }
}
