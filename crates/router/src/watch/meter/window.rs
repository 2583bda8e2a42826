//! The loss of the packets that come over one link, in the last half minute.
//!
//! Each report gives how many packets are *missing*: sent, less received. That wavers by what other
//! threads and lanes have in flight, so only a rise that lasts and sets a new high is a loss.
//!
//! A full queue drops packets too, and is no fault of the line. It shows as delay, or as a socket's overflow.

use std::collections::VecDeque;
use std::time::Duration;

use tessa_clock::Mono;

pub const WINDOW: Duration = Duration::from_secs(30);
/// Reports that come within so long are taken together.
const STEP: Duration = Duration::from_secs(1);

/// A link is lossy from this share on. It must have lost so many packets, in so many steps, which rules out
/// chance and a short outage. It stays lossy down to half of each.
const LOSSY_SHARE: f64 = 0.005;
const LOSSY_PACKETS: u64 = 10;
const LOSSY_STEPS: u64 = 5;

/// Two reports in a row that take so much longer than the quickest have met a queue.
const QUEUE_US: i64 = 5_000;
/// What two disciplined clocks may drift apart in a step.
const DRIFT_US: i64 = 50;
/// Fewer bytes in a step fill no line, so the delay then is the line's own.
const QUIET_BYTES: u64 = 8_000;

/// What became of the packets that went one way.
#[derive(Clone, Copy, PartialEq, prost::Message)]
pub struct Loss {
    /// Those sent while no queue stood. On a lossy link, since the losses began.
    #[prost(uint64, tag = "1")]
    pub sent: u64,
    /// How many of them were lost.
    #[prost(uint64, tag = "2")]
    pub lost: u64,
    /// Whether that is a fault.
    #[prost(bool, tag = "3")]
    pub is_lossy: bool,
    /// Those sent while a queue stood, on the line or in the receiving socket.
    #[prost(uint64, tag = "4")]
    pub sent_while_full: u64,
    /// How many of them were lost.
    #[prost(uint64, tag = "5")]
    pub lost_while_full: u64,
}

impl Loss {
    /// The share that the line itself loses.
    pub fn ratio(&self) -> f64 {
        share(self.lost, self.sent)
    }

    /// The share of all packets that full queues drop.
    pub fn congestion_ratio(&self) -> f64 {
        share(self.lost_while_full, self.sent.saturating_add(self.sent_while_full))
    }

    /// Whether that is as much as would make a line lossy.
    pub fn is_congested(&self) -> bool {
        self.lost_while_full >= LOSSY_PACKETS && self.congestion_ratio() >= LOSSY_SHARE
    }

    fn add(&mut self, sent: u64, lost: u64, is_full: bool) {
        let totals = match is_full {
            true => [&mut self.sent_while_full, &mut self.lost_while_full],
            false => [&mut self.sent, &mut self.lost],
        };
        for (total, more) in totals.into_iter().zip([sent, lost]) {
            *total = total.saturating_add(more);
        }
    }
}

fn share(part: u64, whole: u64) -> f64 {
    (part as f64 / whole.max(1) as f64).min(1.0)
}

/// The link as one report found it. The counts and the delay start anywhere.
#[derive(Clone, Copy, Debug)]
pub struct Sample {
    pub at: Mono,
    pub sent: u64,
    pub missing: i64,
    pub delay_us: i64,
    pub bytes_received: u64,
}

#[derive(Clone, Copy, Debug)]
struct Step {
    first: Sample,
    least_missing: i64,
    most_missing: i64,
    least_delay_us: i64,
    has_queue: bool,
    has_overflow: bool,
    has_outage: bool,
}

#[derive(Clone, Debug, Default)]
pub struct Window {
    steps: VecDeque<Step>,
    /// The delay with no queue.
    floor_us: Option<i64>,
    was_delayed: bool,
    pub loss: Option<Loss>,
}

impl Window {
    /// Returns whether more packets are missing than just before.
    pub fn take(&mut self, sample: Sample) -> bool {
        let before = self.steps.iter().rev().take(2).map(|step| step.most_missing).max();
        let is_delayed =
            self.floor_us.is_some_and(|floor| sample.delay_us.saturating_sub(floor) > QUEUE_US);
        let has_queue = std::mem::replace(&mut self.was_delayed, is_delayed) && is_delayed;
        match self.steps.back_mut().filter(|step| sample.at - step.first.at < STEP) {
            Some(step) => {
                step.least_missing = step.least_missing.min(sample.missing);
                step.most_missing = step.most_missing.max(sample.missing);
                step.least_delay_us = step.least_delay_us.min(sample.delay_us);
                step.has_queue |= has_queue;
            }
            None => self.begin_step(sample, has_queue),
        }
        before.is_some_and(|before| sample.missing > before)
    }

    /// How much longer a report took than the quickest that is remembered.
    pub fn wait_of(&self, delay_us: i64) -> Duration {
        let least = self.steps.iter().map(|step| step.least_delay_us).chain(self.floor_us).min();
        let wait_us = least.map_or(0, |least| delay_us.saturating_sub(least));
        Duration::from_micros(wait_us.try_into().unwrap_or(0))
    }

    /// One of our own sockets has dropped some of the link's packets.
    pub fn overflowed(&mut self) {
        self.steps.back_mut().into_iter().for_each(|step| step.has_overflow = true);
    }

    /// What goes missing about now is lost to an outage, which BFD names.
    pub fn note_outage(&mut self) {
        self.steps.back_mut().into_iter().for_each(|step| step.has_outage = true);
    }

    fn begin_step(&mut self, first: Sample, has_queue: bool) {
        if let Some(last) = self.steps.back_mut() {
            let is_quiet = first.bytes_received - last.first.bytes_received < QUIET_BYTES;
            let floor = self.floor_us.filter(|_| !is_quiet).unwrap_or(i64::MAX);
            self.floor_us = Some(floor.saturating_add(DRIFT_US).min(last.least_delay_us));
            last.has_queue &= !is_quiet;
        }
        while self.steps.pop_front_if(|step| first.at - step.first.at > WINDOW).is_some() {}
        self.steps.push_back(Step {
            first,
            least_missing: first.missing,
            most_missing: first.missing,
            least_delay_us: first.delay_us,
            has_queue,
            has_overflow: false,
            has_outage: false,
        });
        self.loss = self.judge();
    }

    fn judge(&mut self) -> Option<Loss> {
        let steps = &*self.steps.make_contiguous();
        let mut high = steps.first_chunk().map(|[a, b]| a.least_missing.min(b.least_missing))?;
        // The step with the first loss would overstate a thin sample, and understate a thick one.
        let (mut all, mut since_first, mut lossy_steps) = (Loss::default(), Loss::default(), 0);
        for around in steps.windows(3) {
            let missing = around[1].least_missing.min(around[2].least_missing).max(high);
            let sent = around[1].first.sent.saturating_sub(around[0].first.sent);
            let lost = missing.abs_diff(std::mem::replace(&mut high, missing));
            if around.iter().any(|step| step.has_outage) {
                continue;
            }
            let is_full = around.iter().any(|step| step.has_queue || step.has_overflow);
            all.add(sent, lost, is_full);
            if lossy_steps > 0 {
                since_first.add(sent, lost, is_full);
            }
            lossy_steps += u64::from(!is_full && share(lost, sent) >= LOSSY_SHARE / 2.0);
        }
        let ease = if self.loss.is_some_and(|it| it.is_lossy) { 2 } else { 1 };
        let is_lossy = lossy_steps * ease >= LOSSY_STEPS
            && since_first.lost >= LOSSY_PACKETS / ease
            && since_first.ratio() * ease as f64 >= LOSSY_SHARE;
        let Loss { sent, lost, .. } = if is_lossy { since_first } else { all };
        (steps.len() >= 3).then_some(Loss { sent, lost, is_lossy, ..all })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Plays 40 s of reports on a link with 10,000 packets a second. `each` gives the packets that are lost
    /// before a report, those that are only late, and its delay in milliseconds.
    fn play(mut each: impl FnMut(u64, &mut Window) -> (i64, i64, i64)) -> Vec<Loss> {
        let (mut window, mut lost) = (Window::default(), 0);
        let report = |n: u64| {
            let (more, late, delay_ms) = each(n, &mut window);
            lost += more;
            let (at, sent) = (Mono(n * 25_000_000), n * 250);
            let (missing, delay_us) = (lost + late - 12_345, 1000 * delay_ms - 9_999_999);
            window.take(Sample { at, sent, missing, delay_us, bytes_received: sent * 300 });
            window.loss
        };
        (0..1600).filter_map(report).collect()
    }

    #[test]
    fn packets_in_flight_on_other_threads_are_not_lost() {
        let mut rng = fastrand::Rng::with_seed(1);
        let all = play(|n, _| (0, rng.i64(-200..200) + if n % 300 < 20 { 5000 } else { 0 }, 20));
        assert!(all.iter().all(|it| !it.is_lossy && it.lost < 50));
    }

    #[test]
    fn what_a_standing_queue_or_the_own_socket_drops_is_congestion() {
        let queue = play(|n, _| if n < 200 { (0, 0, 20) } else { (25, 0, 70) });
        let socket = play(|n, window| {
            (n % 16 == 0).then(|| window.overflowed());
            (25, 0, 20)
        });
        for all in [queue, socket] {
            assert!(all.iter().all(|it| !it.is_lossy));
            assert!((0.09..0.11).contains(&all.last().unwrap().congestion_ratio()));
        }
    }

    #[test]
    fn jitter_hides_no_loss_and_calm_times_do_not_dilute_it() {
        let all = play(|n, _| (if n < 1000 { 0 } else { 5 }, 0, if n % 7 == 0 { 40 } else { 20 }));
        let first = all.iter().find(|it| it.is_lossy).unwrap();
        assert!((0.019..0.021).contains(&first.ratio()), "{first:?}");
    }

    #[test]
    fn no_numbers_of_a_neighbour_overflow() {
        let (mut window, mut rng) = (Window::default(), fastrand::Rng::with_seed(1));
        for n in 0..10_000 {
            let (sent, missing, delay_us) = (rng.u64(..), rng.i64(..), rng.i64(..));
            let at = Mono(n * 400_000_000);
            window.take(Sample { at, sent, missing, delay_us, bytes_received: n * 5000 });
            assert!(window.loss.is_none_or(|it| (0.0..=1.0).contains(&it.ratio())));
        }
    }
}
