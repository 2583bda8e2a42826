//! Batching by load: no wait when idle, a short one when busy.

use std::time::Duration;

use tessa_clock::Mono;

use crate::Batch;

/// The longest that a packet waits for others at one hop.
const MAX_WAIT: Duration = Duration::from_millis(4);
/// Shorter waits than this are not worth a timer.
const MIN_WAIT: Duration = Duration::from_micros(125);
/// So many rounds with packets within [`WINDOW`] start the waiting.
const BUSY_ROUNDS: u32 = 12;
const WINDOW: Duration = Duration::from_millis(20);
/// So many waits in a row that gathered nothing worth having end it.
const FRUITLESS_WAITS: u32 = 3;
/// How long not to try again if the waiting never bore fruit, as with one request at a time.
const BACK_OFF: Duration = Duration::from_secs(1);
/// A batch of so many bytes is as cheap per packet as any; a longer wait only fills buffers.
const FULL_BYTES: usize = 192 << 10;
const FULL_PACKETS: usize = 512;

/// Decides how long to leave the sockets alone after a round of work.
///
/// Waking up costs more than handling a packet. Under load it pays to let packets gather; when
/// they come rarely, or each waits for the answer to the last, waiting would only add delay.
#[derive(Debug, Default)]
pub struct Pacer {
    wait: Duration,
    window_ends: Mono,
    rounds: u32,
    fruitless: u32,
    bore_fruit: bool,
    not_before: Mono,
}

impl Pacer {
    /// Notes the round that began at `began`. Returns when to begin the next, or `None` to begin
    /// it as soon as anything arrives.
    pub fn next_round(&mut self, began: Mono, batch: Batch) -> Option<Mono> {
        if self.wait.is_zero() {
            self.consider_waiting(began, batch);
        } else {
            self.adjust(began, batch);
        }
        (!self.wait.is_zero() && !batch.more).then(|| began + self.wait)
    }

    fn consider_waiting(&mut self, now: Mono, batch: Batch) {
        if now >= self.window_ends {
            (self.window_ends, self.rounds) = (now + WINDOW, 0);
        }
        self.rounds += u32::from(batch.packets > 0);
        if self.rounds >= BUSY_ROUNDS && now >= self.not_before {
            (self.wait, self.fruitless, self.bore_fruit) = (MAX_WAIT, 0, false);
        }
    }

    fn adjust(&mut self, now: Mono, batch: Batch) {
        if batch.more || batch.bytes >= FULL_BYTES || batch.packets >= FULL_PACKETS {
            self.wait = (self.wait * 3 / 4).max(MIN_WAIT);
        } else if batch.bytes < FULL_BYTES / 2 && batch.packets < FULL_PACKETS / 2 {
            self.wait = (self.wait * 9 / 8).min(MAX_WAIT);
        }
        // One exchange at a time yields at most a message and a receipt per wait.
        let fruitful = batch.packets > 2;
        self.bore_fruit |= fruitful;
        self.fruitless = if fruitful { 0 } else { self.fruitless + 1 };
        if self.fruitless >= FRUITLESS_WAITS {
            (self.wait, self.rounds) = (Duration::ZERO, 0);
            self.not_before = if self.bore_fruit { now } else { now + BACK_OFF };
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Runs for a second; `arrivals` says how many packets a round finds after a gap.
    /// Returns the number of rounds and the time spent in deliberate waits.
    fn run(gap: Duration, arrivals: impl Fn(Duration) -> usize) -> (u32, Duration) {
        let (mut pacer, mut now, mut since) = (Pacer::default(), Mono(0), gap);
        let (mut rounds, mut waited) = (0, Duration::ZERO);
        while now < Mono(1_000_000_000) {
            let batch = Batch { packets: arrivals(since), bytes: 500, more: false };
            let wait = pacer.next_round(now, batch).map(|until| until - now);
            since = wait.unwrap_or(gap).max(gap);
            (now, rounds, waited) = (now + since, rounds + 1, waited + wait.unwrap_or_default());
        }
        (rounds, waited)
    }

    #[test]
    fn rare_packets_never_wait() {
        assert_eq!(run(Duration::from_millis(10), |_| 1).1, Duration::ZERO);
    }

    #[test]
    fn a_steady_stream_is_gathered() {
        let (rounds, _) = run(Duration::from_micros(100), |since| since.as_micros() as usize / 100);
        assert!(rounds < 300, "{rounds} rounds for 10,000 packets");
    }

    #[test]
    fn one_exchange_at_a_time_hardly_waits() {
        assert!(run(Duration::from_micros(100), |_| 1).1 <= MAX_WAIT * FRUITLESS_WAITS);
    }
}
