//! The bytes that a whole host may have in flight.
//!
//! A network past its capacity delivers late, or loses packets for longer than a failover takes.
//! The limit is then set to what is getting through, times the round trip that it should take. So
//! the network stays full, its queues stay short, and the surplus waits at its senders, where it
//! can still be refused as "not sent".

use std::time::Duration;

use tessa_clock::Mono;

use crate::paths::Timing;

const PERIOD: Duration = Duration::from_millis(250);
/// The queue that a full network is left with, and one that shows overload.
const FAIR_QUEUE: Duration = Duration::from_millis(200);
const LONG_QUEUE: Duration = Duration::from_millis(270);
/// A cut loses packets too, but not for so many periods in a row.
const LOSSY_PERIODS: u8 = 3;
/// So many periods with no sign of overload and nothing held back lift the limit.
const CALM_PERIODS: u8 = 3;
/// Added to each limit, so that hosts with small shares gain on those with large ones.
const HEADROOM: usize = 2 << 10;
const LEAST: usize = 8 << 10;
const MOST: usize = 32 << 20;
/// Once messages have been held back for so long without a break, a new one is refused if it would
/// wait for longer than this. An overload that lasts is not worth a long queue.
const LONGEST_WAITS: [(Duration, Duration); 2] = [
    (Duration::from_millis(600), Duration::from_millis(400)),
    (Duration::from_secs(2), Duration::from_millis(150)),
];

pub(super) struct Throttle {
    pub in_flight: usize,
    limit: usize,
    period: Period,
    lossy_periods: u8,
    calm_periods: u8,
    /// Bytes a second that got through in the last period.
    rate: f32,
    stressed_until: Mono,
    /// Until when the limit grows only slowly, since loss has set it.
    wary_until: Mono,
    /// When no session last waited.
    free_at: Mono,
    was_held: bool,
}

/// What became of messages' packets since `began`.
#[derive(Default)]
struct Period {
    began: Mono,
    timely: u32,
    late: u32,
    lost: u32,
    /// The bytes that were answered, and their sums when weighted by the seconds that they spent on
    /// the way and in queues.
    bytes: f32,
    on_the_way: f32,
    queued: f32,
}

impl Throttle {
    pub fn new() -> Throttle {
        Throttle {
            in_flight: 0,
            limit: MOST,
            period: Period::default(),
            lossy_periods: 0,
            calm_periods: 0,
            rate: 0.0,
            stressed_until: Mono(0),
            wary_until: Mono(0),
            free_at: Mono(0),
            was_held: false,
        }
    }

    pub fn is_open(&self) -> bool {
        self.in_flight < self.limit
    }

    /// Whether the network has been overloaded of late.
    pub fn is_engaged(&self) -> bool {
        self.limit < MOST
    }

    /// Whether it is overloaded now, so that more packets would add to the trouble.
    pub fn is_stressed(&self, now: Mono) -> bool {
        now < self.stressed_until
    }

    /// Notes whether any session waits for the throttle.
    pub fn note_queue(&mut self, is_empty: bool, now: Mono) {
        self.was_held |= !is_empty;
        if is_empty {
            self.free_at = now;
        }
    }

    /// Whether senders should be told "not sent", with `waiting` bytes in the queue. A short jam
    /// only delays messages.
    pub fn is_backed_up(&self, waiting: usize, now: Mono) -> bool {
        let is_past = |&(held, wait): &(Duration, Duration)| {
            now - self.free_at > held && waiting as f32 > self.rate * wait.as_secs_f32()
        };
        self.was_held && self.is_engaged() && LONGEST_WAITS.iter().any(is_past)
    }

    /// Part of a message was answered after `took`. It brought `size` bytes that had not got there
    /// before.
    pub fn answered(&mut self, size: u16, took: Duration, timing: &Timing, now: Mono) {
        let (period, size) = (self.period(now), f32::from(size));
        if timing.queued < LONG_QUEUE {
            period.timely += 1;
        } else if size > 0.0 {
            // One that a resend has beaten met a slow link, not a slow network.
            period.late += 1;
        }
        period.bytes += size;
        period.on_the_way += size * took.saturating_sub(timing.queued).as_secs_f32();
        period.queued += size * timing.queued.min(FAIR_QUEUE).as_secs_f32();
    }

    /// A first try was lost, on the way to a peer that answers.
    pub fn missed(&mut self, now: Mono) {
        self.period(now).lost += 1;
    }

    fn period(&mut self, now: Mono) -> &mut Period {
        if now - self.period.began >= PERIOD {
            let ended =
                std::mem::replace(&mut self.period, Period { began: now, ..Period::default() });
            self.judge(&ended, now);
        }
        &mut self.period
    }

    fn judge(&mut self, period: &Period, now: Mono) {
        let Period { timely, late, lost, .. } = *period;
        let is_slow = late >= 4 && late > 2 * timely;
        // One lost in four starts it. Once the limit is set, one in nine keeps it down.
        let is_lossy = lost >= 4 && lost * if self.is_engaged() { 8 } else { 3 } > timely + late;
        self.lossy_periods = if is_lossy { self.lossy_periods.saturating_add(1) } else { 0 };
        if is_slow || self.lossy_periods >= LOSSY_PERIODS || is_lossy && now < self.wary_until {
            self.stressed_until = now + 2 * PERIOD;
        }
        let is_losing = self.lossy_periods > LOSSY_PERIODS || is_lossy && now < self.wary_until;
        let is_calm = !is_slow && !is_lossy && !self.was_held;
        self.calm_periods = if is_calm { self.calm_periods.saturating_add(1) } else { 0 };
        self.was_held &= self.free_at < now - PERIOD / 8;

        let seconds = (now - period.began).as_secs_f32();
        self.rate = period.bytes / seconds;
        let holding = |queued: f32| ((period.on_the_way + queued) / seconds) as usize + HEADROOM;
        let fair = holding(period.bytes * FAIR_QUEUE.as_secs_f32());
        let limit = if is_losing {
            self.wary_until = now + 8 * PERIOD;
            holding(period.queued)
        } else if is_slow {
            fair
        } else if !self.is_engaged() || self.calm_periods >= CALM_PERIODS {
            MOST
        } else if now < self.wary_until {
            self.limit + self.limit / 4
        } else if is_calm {
            fair.max(self.limit)
        } else {
            fair.max(self.limit / 2)
        };
        self.limit = limit.clamp(LEAST, MOST);
    }
}
