//! The limit for a queue that nobody reports: that of a stock router, of a line whose rate is not given, or
//! of an older receiver.
//!
//! | A round of acks shows | And that is a sign of a queue if |
//! | --- | --- |
//! | Delay | Even its quickest ack is slow, and slower than before. A longer way is slower only once |
//! | Loss, and a steady delay | The loss is heavy |
//! | Loss alone, as behind a policer | The rate is high for so much loss. Else resends mend it |
//!
//! A few signs close together set a limit, to less than what arrives. While a queue stands, what arrives from
//! all its senders is what it can carry. So their limits add up to less than that, however often they are set.

use std::time::Duration;

use tessa_clock::Mono;

use super::gaps::Gaps;
use super::limit::{Limit, Meter, seconds};
use crate::engine::sender::paths::PathKey;
use crate::engine::sender::tuning::{
    FIRST_RATE, GROWS_IN, KEPT, LOSSY_RATE, MOST_STRAY, NOISE, OUTAGE, OVERFLOW, PACKET, PROMISE,
    RETRY, ROUND, SAMPLE, SIGNS, STORM, TOLERATED,
};

/// What an ack says of its path.
#[derive(Clone, Copy, Default)]
pub struct Sample {
    pub path: PathKey,
    pub sent: Mono,
    pub bytes: f32,
    /// The delay that neither the way, nor batching, nor any report explains.
    pub queued: Duration,
    /// A further delay, which its path has come to count as its own.
    pub lengthened: Duration,
    /// So much of that may be batching that this host knows nothing of.
    pub usual: Duration,
    /// It had been taken for lost.
    pub is_late: bool,
    /// Its host sends bulk, which can give way first.
    pub has_bulk: bool,
}

/// What has lately arrived over a link, and how.
#[derive(Clone, Copy, Default)]
pub struct Seen {
    pub rate: f32,
    wait: Duration,
    loss: f32,
}

#[derive(Default)]
pub struct Guess {
    pub limit: Option<Limit>,
    /// That holds payments too. Else it rests on loss that they can bear, and holds only bulk.
    pub is_severe: bool,
    /// What arrived when this limit began.
    first: Seen,
    /// Loss that has gone on although far less was sent. It is the link's own.
    stray: f32,
    /// The longest delay under this limit, and whether one has fallen by a quarter, as only a queue's does.
    longest: Duration,
    has_drained: bool,
    arrived: Meter,
    gaps: Gaps,
    /// When the latest packet left that was lost.
    last_loss: Mono,
    /// When the round began, the least delay in it, and whether it has a loss that is news.
    began: Mono,
    least: Duration,
    has_lost: bool,
    /// When loss was last a sign. A cut loses nothing that leaves after that.
    lost_at: Mono,
    delay: Delay,
    /// The delay that is no queue. Once that has overflowed, it is half of the most that it held.
    tolerated: Duration,
    /// The signs so far, and the rounds since the last.
    signs: u8,
    quiet: u8,
}

impl Guess {
    pub fn new(now: Mono) -> Guess {
        let (arrived, least, tolerated) = (Meter::new(now), Duration::MAX, TOLERATED);
        Guess { arrived, began: now, least, tolerated, ..Guess::default() }
    }

    pub fn on_lost(&mut self, count: u8, sent: Mono) {
        self.arrived.lose(self.gaps.weigh(count, sent).into());
        self.last_loss = self.last_loss.max(sent);
        self.has_lost |= sent > self.lost_at;
    }

    /// Takes an ack, and what is seen on the `widest` link of its path that has a limit.
    pub(super) fn on_ack(&mut self, sample: Sample, widest: Seen, now: Mono) {
        self.arrived.add(sample.bytes, now);
        self.gaps.on_ack(sample.sent);
        self.arrived.lose(-f32::from(sample.is_late));
        // More of what counts as lost may be just behind.
        self.has_lost &= !sample.is_late;
        self.least = self.least.min(self.delay.of(&sample, now));
        if self.is_level() || !self.is_queued(sample.queued) {
            let calm_until = if self.is_level() { now } else { sample.sent };
            self.limit.iter_mut().for_each(|it| it.prove(calm_until));
        }
        if now - self.began >= ROUND {
            self.end_round(sample, widest, now);
        }
    }

    /// Some packet has crossed the link in this round, and was `queued` for no longer.
    pub(super) fn bound_delay(&mut self, queued: Duration) {
        self.least = self.least.min(queued);
    }

    fn end_round(&mut self, last: Sample, widest: Seen, now: Mono) {
        let wait = std::mem::replace(&mut self.least, Duration::MAX);
        let grows = self.delay.observe(wait);
        let (rate, loss) = (self.arrived.rate(now), self.queues_loss(now));
        let (has_lost, is_queued) = (std::mem::take(&mut self.has_lost), self.is_queued(wait));
        let has_queue = wait > NOISE.max(last.usual.min(2 * TOLERATED)) + self.delay.jitter;
        let bearable = LOSSY_RATE * (1.0 / loss - 1.0).max(1.0).powi(2);
        let excess = rate / (1.0 - loss) / bearable;
        // Behind a short queue, a fourteenth of that loss will do.
        let overflows =
            has_lost && has_queue && (loss > OVERFLOW || wait < TOLERATED && 200.0 * excess > 1.0);
        let is_full = overflows || has_lost && excess > 1.0;
        self.began = now;
        self.longest = if self.limit.is_some() { self.longest.max(wait) } else { wait };
        self.has_drained |= self.longest > self.tolerated
            && 4 * (wait + NOISE + self.delay.jitter) < 3 * self.longest;
        if is_full {
            // Loss is news only once in a round trip, so it counts twice.
            (self.signs, self.quiet, self.lost_at) = (self.signs.saturating_add(2), 0, now);
        } else if is_queued && grows {
            (self.signs, self.quiet) = (self.signs.saturating_add(1), 0);
        } else if self.quiet < SIGNS {
            self.quiet += u8::from(last.sent > self.lost_at);
        } else {
            self.signs = 0;
        }
        let backs_off = match self.limit {
            None if self.has_drained && is_queued => !self.is_level(),
            None => self.signs >= SIGNS && self.quiet == 0 && (is_full || is_queued),
            Some(_) => overflows || is_full && self.signs >= SIGNS || is_queued && !self.is_level(),
        };
        let is_alike = 2 * widest.wait + NOISE > wait && (!is_full || 4.0 * widest.loss > loss);
        if is_alike && widest.rate > 1.5 * rate {
            // A link that carries more has the same trouble. Limits on its branches would only share it unevenly.
            self.limit = None;
        } else if backs_off {
            if overflows {
                let known =
                    if self.tolerated < TOLERATED { self.tolerated } else { Duration::ZERO };
                self.tolerated = (wait / 2).clamp(known, TOLERATED);
            }
            self.back_off(if is_queued || overflows { 0.0 } else { bearable }, last, now);
        }
    }

    /// The loss that may be a queue's. A full queue serves as much however little is sent, so if far less arrives
    /// under a limit and the loss is the same, the limit ends.
    fn queues_loss(&mut self, now: Mono) -> f32 {
        let (rate, loss) = (self.arrived.rate(now), self.arrived.loss());
        let has_no_effect = 2.0 * rate < self.first.rate && 2.0 * loss > self.first.loss;
        let is_measured = self.first.rate > LOSSY_RATE && self.first.loss > 0.0;
        let is_short = self.first.wait.max(self.wait()) < 2 * TOLERATED;
        // Resends make a full queue lose more than that. One of its senders may get ever less, and the count
        // of such a loss is slow to fall.
        let most = if self.first.wait > NOISE { STORM } else { MOST_STRAY };
        let is_a_storm = self.first.loss.max(loss) > most;
        if self.limit.take_if(|_| has_no_effect && is_measured && is_short && !is_a_storm).is_some()
        {
            (self.stray, self.signs, self.tolerated) = (loss.max(self.first.loss), 0, TOLERATED);
        }
        self.stray = (self.stray * (1.0 - 0.5 / SAMPLE)).max(loss.min(self.stray));
        if loss > self.stray + OVERFLOW {
            self.stray = 0.0;
        }
        if self.stray > OVERFLOW / SAMPLE { 0.0 } else { loss }
    }

    /// Sets the limit, to `least` at least.
    fn back_off(&mut self, least: f32, last: Sample, now: Mono) {
        let (wait, mut rate, loss) = (self.wait(), self.arrived.rate(now), self.arrived.loss());
        // Payments that fill a good part of a leased line are bulk to others.
        // An outage may be over by now, which the next round will tell.
        let may_be_over = self.limit.is_none() && wait <= NOISE && loss > OUTAGE;
        let is_their_own =
            !last.has_bulk && (loss > STORM && !may_be_over || 4.0 * rate > FIRST_RATE);
        self.is_severe = self.is_severe && self.limit.is_some() || is_their_own || wait > TOLERATED;
        if self.limit.is_none() {
            self.first = Seen { rate, wait, loss };
            // A full queue may drop nearly all of one sender's packets, and few of another's.
            rate = rate.max(rate / (1.0 - loss) / 2.0);
        }
        // A sender of twice the rate gives up 3% more, so that shares converge at any scale.
        let bias = (2.0 * LOSSY_RATE / rate).powf(0.04).min(1.0);
        let kept = (1.0 - wait.div_duration_f32(PROMISE)).min(KEPT.1) * bias;
        // Until a packet comes back that left under the limit, a gentle rise may be a way that grows longer.
        // Draining that would only add a wait here to the one there, so the limit just stops its growth.
        let is_gentle = loss == 0.0 && self.delay.change < ROUND.as_secs_f32();
        let is_unproven = is_gentle && self.limit.is_none_or(|it| !it.applied_to(last.sent));
        rate *= match () {
            _ if wait > 3 * RETRY => 0.5,
            _ if self.has_drained => kept.max(KEPT.0),
            _ if is_unproven => KEPT.1 * bias,
            _ => kept.max(0.8),
        };
        rate = rate.max(least);
        if loss == 0.0 && wait < 3 * RETRY {
            // A queue that loses nothing has room for a few packets of each sender.
            rate += 3.0 * PACKET / (now - last.sent).max(2 * RETRY).as_secs_f32();
        }
        if let Some(before) =
            self.limit.filter(|_| loss > STORM && (NOISE..TOLERATED).contains(&wait))
        {
            rate = rate.max(before.rate * 0.75);
        }
        if wait < 2 * TOLERATED {
            // Too few packets may go to show that their loss is no queue's.
            rate = rate.max(self.first.rate / 3.0);
        }
        // A short queue shows by its losses, which take longer to count. A large sender grows back more
        // slowly, by the cube root of its rate, as in CUBIC.
        let counted = if wait > TOLERATED {
            ROUND / 2
        } else {
            2 * ROUND.mul_f32((4.0 * rate / FIRST_RATE).cbrt().max(1.0))
        };
        let lag = (now - last.sent).saturating_sub(last.queued) + counted;
        self.limit = Some(Limit::set(self.limit, rate, [lag, wait], now));
        self.delay.peak = wait;
        tracing::trace!(at_ms = now.0 / 1_000_000, ?wait, loss, rate, j = ?self.delay.jitter, self.has_drained, t = ?self.tolerated, "a guess sets a limit");
    }

    fn is_queued(&self, wait: Duration) -> bool {
        wait > self.tolerated
            + (3 * self.delay.jitter).min(if self.has_drained { TOLERATED } else { PROMISE / 2 })
    }

    /// Whether a delay holds steady. A queue that all back off from does not, unless it is full.
    fn is_level(&self) -> bool {
        let is_full = self.wait() > PROMISE && self.arrived.loss() > 0.0;
        let rounds = if self.wait() > PROMISE || self.has_drained { 2 * SAMPLE as u8 } else { 2 };
        self.delay.level.1 >= rounds && self.is_queued(self.wait()) && !is_full
    }

    /// Whether it can do without the acks to packets that left at `sent`. If it had only those that closely
    /// follow a loss, it would find far more loss than there is, and far less arriving.
    pub fn is_clear(&self, sent: Mono) -> bool {
        self.limit.is_none() && sent > self.last_loss + 2 * ROUND
    }

    /// The least delay of the last round.
    pub fn wait(&self) -> Duration {
        self.delay.last
    }

    /// The delay that a packet may meet now. Acks tell of a queue as it was, and at twice its capacity it
    /// has doubled since.
    pub fn expected(&self) -> Duration {
        self.wait() * if self.signs > 1 { 5 } else { 3 } / 2
    }

    /// What its limit rests on, if it has one.
    pub fn seen(&self, now: Mono) -> Option<Seen> {
        let (wait, arrived) = (self.wait(), &self.arrived);
        self.limit.map(|_| Seen { rate: arrived.rate(now), wait, loss: arrived.loss() })
    }

    /// Lets its limit end. Returns whether it has nothing left to say.
    pub fn age(&mut self, now: Mono) -> bool {
        if self.limit.take_if(|it| it.has_ended(now)).is_some() {
            self.tolerated = TOLERATED;
        }
        self.limit.is_none() && now > self.began + 2 * GROWS_IN.1
    }
}

fn is_same(wait: Duration, other: Duration) -> bool {
    wait.abs_diff(other) <= NOISE + wait / 64
}

/// How the least delay goes from round to round.
#[derive(Default)]
struct Delay {
    last: Duration,
    /// In seconds.
    change: f32,
    /// How far it swings to and fro. A queue rises and falls smoothly.
    jitter: Duration,
    /// What it must exceed to have grown.
    peak: Duration,
    /// A delay, and for how many rounds it has stayed at that.
    level: (Duration, u8),
    /// The last two paths that have met the last delay without counting it as their own, and when.
    met_by: [(PathKey, Mono); 2],
}

impl Delay {
    /// The delay of a sample. The paths over a link that has grown longer accept that one by one, which must not
    /// pass for a queue that comes and goes. So it counts until all have.
    fn of(&mut self, sample: &Sample, now: Mono) -> Duration {
        let whole = sample.queued + sample.lengthened;
        if is_same(sample.queued, self.last) {
            let other = self.met_by[usize::from(self.met_by[0].0 == sample.path)];
            self.met_by = [(sample.path, now), other];
        } else if is_same(whole, self.last)
            && self.met_by.iter().any(|&(path, at)| path != sample.path && now - at < PROMISE)
        {
            return whole;
        }
        sample.queued
    }

    /// Takes a round's `wait`, and returns whether that has grown.
    fn observe(&mut self, wait: Duration) -> bool {
        let change = wait.as_secs_f32() - self.last.as_secs_f32();
        let before = std::mem::replace(&mut self.change, change);
        let swing =
            seconds(if before * change < 0.0 { change.abs().min(before.abs()) } else { 0.0 });
        (self.last, self.jitter) = (wait, swing.max(self.jitter - self.jitter / 8));
        let is_same = is_same(wait, self.level.0);
        self.level =
            if is_same { (self.level.0, self.level.1.saturating_add(1)) } else { (wait, 1) };
        let grows = wait > self.peak + NOISE + self.jitter + wait / 16;
        if grows || wait < TOLERATED {
            self.peak = wait;
        }
        grows
    }
}
