//! How much to send: one congestion controller, used for each peer and for the host as a whole.
//!
//! Like Swift, it keeps the queueing delay under a target. It backs off to the rate that gets through,
//! times the round trip less that excess. Like Copa, it doubles its step in each round with no queue.
//!
//! A longer path looks like a queue. So delay slows only a sender that fills its window, and a delay
//! is tolerated from then on if it is plainly not of the sender's making: it came with a silence, it
//! holds steady while all that is offered gets through, or sending much less has not shortened it.

use std::time::Duration;

use tessa_clock::Mono;

/// A window of this size is never in the way of a few payments. Only severe or lasting congestion
/// makes it smaller, down to an eighth.
pub(super) const SMALL_WINDOW: usize = 64 << 10;
pub(super) const LEAST_WINDOW: usize = SMALL_WINDOW / 8;
/// The least and the most that one back-off leaves of what was in flight.
const BACK_OFF: (f32, f32) = (0.125, 0.85);
/// A queue this far over the target calls for a back-off even if the window is not full. A round is
/// judged after half as long, since waiting for its own packets would let the queue double.
const SEVERE: Duration = Duration::from_millis(200);
/// A round is congested if it loses more than this share, as in BBRv2, and more than a few packets.
const LOSS: f32 = 0.02;
/// A delay is steady once it has not grown by a twentieth in this time. One that creeps up more
/// slowly than that is tolerated only up to the second value.
const STEADY: (Duration, Duration) = (Duration::from_millis(250), Duration::from_millis(400));
/// A window counts as congested for this long after its last congested round. A spell that is
/// shorter may be a failure, which the ladder mends within this time.
const SPELL: Duration = Duration::from_secs(1);

pub(super) struct Window {
    limit: usize,
    /// What a round adds to a limit that is in use.
    step: usize,
    round: Round,
    /// The bytes a second that the last round delivered.
    rate: f32,
    /// The mean round trip of the last round that was judged.
    rtt: Duration,
    tolerated: Duration,
    was_queued: bool,
    had_lost: bool,
    /// When a queue last overflowed, which shows that it is one.
    overflowed_at: Option<Mono>,
    /// Since when the round trip has been over the target and no longer than this.
    steady: Option<(Mono, Duration)>,
    /// The limit and the queue before the back-offs that have yet to shorten it.
    descent: Option<(usize, Duration)>,
    /// The limit before the first back-off after a calm time.
    before_spell: Option<usize>,
    /// The first and the last congested round of the latest spell.
    spell: Option<(Mono, Mono)>,
}

#[derive(Default)]
struct Round {
    began: Mono,
    /// Its packets left before the last back-off, so it cannot show the effect.
    is_void: bool,
    /// The most in flight, in this round and in the one before.
    peak: [usize; 2],
    delivered: usize,
    lost: usize,
    losses: u32,
    samples: u32,
    over_target: u32,
    rtts: Duration,
    queued: Duration,
}

/// A round trip, the part of it that was spent waiting, and how much waiting is harmless.
#[derive(Clone, Copy)]
pub(super) struct Sample {
    pub rtt: Duration,
    pub queued: Duration,
    pub target: Duration,
}

impl Window {
    pub fn new(limit: usize) -> Window {
        let (tolerated, round) = (Duration::ZERO, Round::default());
        Window {
            limit,
            step: limit,
            round,
            rate: 0.0,
            rtt: Duration::ZERO,
            tolerated,
            was_queued: false,
            had_lost: false,
            overflowed_at: None,
            steady: None,
            descent: None,
            before_spell: None,
            spell: None,
        }
    }

    pub fn limit(&self) -> usize {
        self.limit
    }

    pub fn round_began(&self) -> Mono {
        self.round.began
    }

    pub fn is_congested(&self, now: Mono) -> bool {
        self.spell.is_some_and(|(_, last)| {
            now - last < SPELL || self.round.is_void && now - last < 4 * SPELL
        })
    }

    pub fn is_overloaded(&self, now: Mono) -> bool {
        self.is_congested(now) && self.spell.is_some_and(|(first, _)| now - first > SPELL)
    }

    /// Whether it has been congested in the last few seconds.
    pub fn is_wary(&self, now: Mono) -> bool {
        self.spell.is_some_and(|(_, last)| now - last < 8 * SPELL)
    }

    /// How long `bytes` take to leave, with round trips of `rtt`.
    pub fn time_for(&self, bytes: usize, rtt: Duration) -> Duration {
        Duration::from_nanos(
            (rtt.as_nanos() as u64 as f32 * bytes as f32 / self.limit as f32) as u64,
        )
    }

    /// How long congestion will keep `bytes` from having left. Without any, that is no time at all.
    pub fn wait_for(&self, bytes: usize, rtt: Duration, now: Mono) -> Duration {
        if !self.is_congested(now) {
            return Duration::ZERO;
        }
        // Just after a back-off the round trip still holds the old queue, and says too little.
        self.time_for(bytes, rtt).min(Duration::from_secs_f32(bytes as f32 / self.rate.max(1.0)))
    }

    /// Raises the limit to that of a fresh start, unless there has been a sign of congestion of late.
    pub fn reopen(&mut self, initial: usize, now: Mono) {
        if self.steady.is_none() && !self.is_wary(now) {
            self.limit = self.limit.max(initial);
            self.step = self.limit;
        }
    }

    /// An answer has ended a silence. A queue of our making grows while answers keep coming, so this
    /// delay is not one, and what has gathered in flight is what the path now holds.
    pub fn resume(&mut self, queued: Duration, in_flight: usize, now: Mono) {
        if !self.is_congested(now) {
            self.round =
                Round { began: now, is_void: true, peak: [in_flight; 2], ..Round::default() };
            (self.tolerated, self.limit) = (queued, self.limit.max(2 * in_flight));
            self.step = self.limit;
        }
    }

    pub fn on_sent(&mut self, in_flight: usize) {
        self.round.peak[0] = self.round.peak[0].max(in_flight);
    }

    pub fn on_lost(&mut self, bytes: usize, sent: Mono) {
        if self.spell.is_none_or(|(_, backed_off)| sent >= backed_off) {
            self.round.lost += bytes;
            self.round.losses += 1;
        }
    }

    /// Another path has been taken. It may well have room, so the first move in a spell undoes its
    /// back-offs.
    pub fn on_move(&mut self, now: Mono) {
        (self.round.lost, self.round.losses) = (0, 0);
        if let Some(limit) = self.before_spell.take().filter(|_| self.is_congested(now)) {
            self.limit = self.limit.max(limit);
            self.step = self.limit;
        }
    }

    pub fn on_delivered(&mut self, bytes: usize, sample: Sample) {
        self.round.delivered += bytes;
        let is_calm = !self.round.is_void
            && self.round.losses == 0
            && sample.queued <= sample.target + self.tolerated;
        if is_calm && 2 * self.peak() >= self.limit {
            self.limit += (bytes * self.step.min(self.limit)).div_ceil(self.limit);
        }
    }

    pub fn on_sample(&mut self, sample: Sample) {
        let round = &mut self.round;
        round.samples += 1;
        round.over_target += u32::from(sample.queued > sample.target + self.tolerated);
        round.rtts += sample.rtt;
        round.queued += sample.queued;
    }

    fn peak(&self) -> usize {
        self.round.peak[0].max(self.round.peak[1])
    }

    /// Whether the answer to a packet that left at `sent` ends the round. That takes `count` samples
    /// and losses, so that a share of them means something.
    pub fn is_round_over(&self, sent: Mono, count: u32, now: Mono) -> bool {
        let round = &self.round;
        match round.is_void {
            true => sent >= round.began,
            false => {
                round.samples + round.losses >= count
                    && (sent >= round.began || now - round.began > SEVERE / 2)
            }
        }
    }

    /// Judges the round, and begins the next.
    pub fn end_round(&mut self, target: Duration, in_flight: usize, now: Mono) {
        let (used, peak) = (self.peak().min(self.limit), [in_flight, self.round.peak[0]]);
        let since = self.spell.filter(|_| self.is_congested(now)).map_or(now, |(first, _)| first);
        let round =
            std::mem::replace(&mut self.round, Round { began: now, peak, ..Round::default() });
        self.rate = round.delivered as f32 / (now - round.began).as_secs_f32().max(1e-6);
        if round.is_void {
            return;
        }
        let [rtt, queued] = [round.rtts, round.queued].map(|sum| sum / round.samples.max(1));
        self.rtt = rtt;
        let excess = queued.saturating_sub(target + self.tolerated);
        let loss = round.lost as f32 / (round.delivered + round.lost).max(1) as f32;
        // Batching delays some packets and not others. A standing queue delays nearly all.
        let is_queued = 4 * round.over_target > 3 * round.samples;
        let has_lost = round.losses > 3 && loss > LOSS;
        // A stall or a line's noise spoils one round, and congestion the next one too.
        let was_queued = std::mem::replace(&mut self.was_queued, is_queued);
        let had_lost = std::mem::replace(&mut self.had_lost, has_lost);
        let has_lasted = was_queued || self.is_congested(now) || queued > STEADY.1;
        // The limit grows as answers come, so what is in flight trails it a little.
        let is_full = used >= self.limit - self.limit / 8 || excess > SEVERE && used > LEAST_WINDOW;
        let in_vain = self.in_vain(queued, is_queued && round.losses > 0, now);

        if has_lost && (had_lost || is_queued || self.is_wary(now)) {
            // Loss with no queue is noise, and brief loss a failure. A tiny window mends neither.
            let is_severe = now - since > SPELL && queued > rtt / 3;
            if is_severe || self.tolerated < SEVERE / 2 {
                self.tolerated = Duration::ZERO;
            }
            // A full queue drops the packets of one sender and not another's, so loss tells no share.
            self.back_off(used, if loss > 0.25 { 0.5 } else { 0.7 }, is_severe, since, now);
        } else if !is_queued {
            self.grow(queued, used, now);
        } else if let Some(limit) = in_vain {
            (self.tolerated, self.limit, self.step) = (queued, limit, limit);
            (self.descent, self.spell) = (None, None);
        } else if !(is_full && has_lasted) {
            self.watch(rtt, queued, used, round.losses == 0, now);
        } else if self.limit <= if queued < SEVERE { SMALL_WINDOW } else { LEAST_WINDOW } {
            (self.tolerated, self.spell) = (queued, Some((since, now)));
        } else {
            self.descent.get_or_insert((used, queued));
            let fitting = self.rate * rtt.saturating_sub(excess).as_secs_f32();
            let is_severe = queued >= SEVERE && (was_queued || self.is_wary(now));
            self.back_off(used, fitting / used.max(1) as f32, is_severe, since, now);
        }
    }

    /// The limit to go back to, if sending a third less has not shortened the queue. One that has
    /// overflowed is real, and others have only taken up the slack.
    fn in_vain(&mut self, queued: Duration, overflows: bool, now: Mono) -> Option<usize> {
        if overflows {
            self.overflowed_at = Some(now);
        }
        let is_real = self.overflowed_at.is_some_and(|at| now - at < 8 * SPELL);
        self.descent.take_if(|&mut (_, was)| is_real || queued < was * 2 / 3 || queued > was * 2);
        let (limit, _) = self.descent?;
        (self.limit < limit * 2 / 3 && queued < SEVERE / 2).then_some(limit)
    }

    fn grow(&mut self, queued: Duration, used: usize, now: Mono) {
        self.tolerated = self.tolerated.min(queued);
        if 2 * used < self.limit {
            self.limit = self.limit.max(SMALL_WINDOW);
        }
        let careful = (self.limit / 4).min(SMALL_WINDOW).max(self.limit / 8);
        let most = if self.is_wary(now) { careful } else { self.limit };
        (self.step, self.steady) = ((2 * self.step).min(most), None);
    }

    /// Backs off to what gets through without waiting for the round's end, unless it has only just done so.
    pub fn cut(&mut self, now: Mono) {
        let spell = self.spell.filter(|_| self.is_congested(now));
        if spell.is_none_or(|(_, last)| now - last >= STEADY.1) {
            let used = self.peak().min(self.limit);
            self.round = Round { began: now, peak: [used / 2; 2], ..Round::default() };
            self.tolerated = Duration::ZERO;
            let fitting = self.rate * self.rtt.as_secs_f32();
            // After a back-off the rate is that of a closed window, and says nothing.
            let share = if spell.is_some() { BACK_OFF.1 } else { fitting / used.max(1) as f32 };
            self.back_off(used, share, false, spell.map_or(now, |(first, _)| first), now);
        }
    }

    /// Leaves a `share` of what was `used`, in a spell that has lasted `since` then.
    fn back_off(&mut self, used: usize, share: f32, is_severe: bool, since: Mono, now: Mono) {
        if !self.is_wary(now) {
            self.before_spell = Some(self.limit);
        }
        let least = if is_severe { LEAST_WINDOW } else { SMALL_WINDOW.min(self.limit) };
        self.limit = ((used as f32 * share.clamp(BACK_OFF.0, BACK_OFF.1)) as usize).max(least);
        (self.step, self.steady, self.spell) = (LEAST_WINDOW, None, Some((since, now)));
        self.round.is_void = true;
        tracing::trace!(at_ms = now.0 / 1_000_000, used, self.limit, ?self.tolerated, "a window backs off");
    }

    /// The delay is over the target, but the window is not what limits the sender. It keeps room to
    /// double: a queue that goes on growing will soon fill that.
    fn watch(&mut self, rtt: Duration, queued: Duration, used: usize, is_clean: bool, now: Mono) {
        match self.steady {
            None => self.limit = self.limit.min((2 * used).max(SMALL_WINDOW)),
            Some((since, was)) if is_clean && rtt <= was + was / 20 => {
                if now - since >= STEADY.0 && queued < STEADY.1 {
                    (self.tolerated, self.steady) = (queued, None);
                }
                return;
            }
            Some(_) => {}
        }
        self.steady = Some((now, rtt));
    }
}
