//! How fast new messages may leave for a peer that keeps losing packets.
//!
//! A window cannot fall below a few packets a round trip, and a search sets it aside, so enough peers
//! overfill any line. Then every message that leaves is lost again and again, and ends unknown. So under
//! lasting, heavy loss new messages are paced at less than gets through. Resends are not held back: what
//! is in doubt drains, and the rest waits where it can still end as "not sent".

use std::time::Duration;

use smallvec::SmallVec;
use tessa_clock::Mono;

use super::PROMISE;
use super::flight::{Cargo, Sent};
use super::rate::QUEUED_BYTES;
use super::record::CHECK;
use super::route::PathKey;
use super::tuning::RETRY;
use super::window::LEAST;

/// A round lasts this long at least, and has so many packets, unless they are rare.
const ROUND: (Duration, u32) = (Duration::from_millis(500), 8);
const RARE: (Duration, u32) = (Duration::from_secs(2), 3);
/// The loss that is heavy behind a queue. With none in sight it may be a link's fault, which resends mend
/// and a lower rate does not, until they no longer get through in time.
const HEAVY: (f32, f32) = (0.2, 0.55);
/// In bytes a second: a payment in ten seconds, and the rate at which there is no more need for a limit.
const RATES: (f32, f32) = (250.0, 12.5e6);
/// What each fall leaves a peer besides, in bytes a second, so that shares converge. It shrinks as
/// the loss grows, since enough peers would overfill a line with that alone.
const EQUAL_SHARE: f32 = 700.0;
/// After so many answers in a row with no queue, the rate doubles in a round. If the loss came with no
/// queue either, it may have been a fault that has ended, and the rate doubles with each answer: up to what
/// got through before, or to a modest rate.
const CLEAN: u32 = 3;
const MODEST: f32 = 32e3;

#[derive(Default)]
pub(super) struct Intake {
    limit: Option<Limit>,
    round: Round,
    /// When the first round ended, of those that have had heavy loss without a break.
    heavy_since: Option<Mono>,
    /// What got through in the last two rounds that lost next to nothing, in bytes a second.
    worked: [f32; 2],
    /// The answers since the last loss.
    run: u32,
    answered_at: Mono,
}

struct Limit {
    rate: f32,
    /// So many bytes had yet to be paid for at that time.
    debt: (f32, Mono),
    lost_at: Mono,
    /// When it last fell, and whether there was a queue then.
    fell: (Mono, bool),
}

/// The packets whose fate has become known since it `began`.
#[derive(Default)]
struct Round {
    began: Mono,
    paths: SmallVec<[(PathKey, Counts); 1]>,
    /// The bytes of messages that have arrived in it.
    bytes: usize,
}

#[derive(Clone, Copy, Default)]
struct Counts {
    lost: u32,
    answered: u32,
    queued: u32,
}

impl Round {
    fn on(&mut self, path: PathKey) -> &mut Counts {
        let place = self.paths.iter().position(|it| it.0 == path).unwrap_or_else(|| {
            self.paths.push((path, Counts::default()));
            self.paths.len() - 1
        });
        &mut self.paths[place].1
    }
}

impl Intake {
    /// In bytes a second. It doubles with each second that has passed since a loss could last have come.
    fn rate(&self, now: Mono) -> Option<f32> {
        let limit = self.limit.as_ref()?;
        let calm = (now - (limit.lost_at + 2 * RARE.0)).as_secs_f32();
        Some(limit.rate * calm.exp2()).filter(|&it| it < RATES.1)
    }

    /// Whether the rate has had to fall of late.
    pub fn is_limited(&self, now: Mono) -> bool {
        self.limit.as_ref().is_some_and(|it| now - it.fell.0 < 2 * RARE.0)
    }

    /// When a probe may go in place of the messages that wait, with so many packets `awaited`. At a low
    /// rate, their own answers would take long to show that a fault has ended.
    pub fn scout_at(&self, awaited: usize) -> Mono {
        let limit = self.limit.as_ref().filter(|_| awaited <= self.run.min(CLEAN) as usize);
        limit.map_or(Mono::NEVER, |it| it.lost_at + if it.fell.1 { PROMISE } else { RETRY })
    }

    /// The most that may be in flight, resends included, with round trips of `rtt`.
    pub fn window(&self, rtt: Duration, now: Mono) -> Option<usize> {
        Some(((4.0 * self.rate(now)? * rtt.as_secs_f32()) as usize).max(LEAST))
    }

    /// When the next new piece may leave.
    #[inline]
    pub fn next_at(&self, now: Mono) -> Mono {
        self.limit.as_ref().map_or(Mono(0), |it| it.debt.1 + self.wait_for(it.debt.0 as usize, now))
    }

    /// How long it takes until `bytes` have had their turn.
    pub fn wait_for(&self, bytes: usize, now: Mono) -> Duration {
        let time = |rate| Duration::from_secs_f32(bytes as f32 / rate);
        self.rate(now).map_or(Duration::ZERO, time)
    }

    /// New `bytes` have left.
    pub fn on_sent(&mut self, bytes: usize, now: Mono) {
        if let (Some(rate), Some(limit)) = (self.rate(now), &mut self.limit) {
            // A host that wakes late may make up for it.
            let at = limit.debt.1.max(now - ROUND.0 / 50);
            let left = (limit.debt.0 - rate * (at - limit.debt.1).as_secs_f32()).max(0.0);
            limit.debt = (left + bytes as f32, at);
        }
    }

    /// Whether a packet says anything of the present rate.
    fn counts(&self, sent: &Sent) -> bool {
        self.limit.as_ref().is_none_or(|it| sent.at >= it.fell.0)
    }

    /// A packet is overdue.
    pub fn on_lost(&mut self, sent: &Sent, now: Mono) {
        if self.counts(sent) {
            self.round.on(sent.path).lost += 1;
        }
        self.run = 0;
        let rate = self.rate(now);
        self.limit =
            rate.zip(self.limit.take()).map(|(rate, it)| Limit { rate, lost_at: now, ..it });
    }

    /// A packet is answered. A round is judged by the path whose answer ends it, so neither an outage nor
    /// a link that has been left counts. The peer has so many `paths`.
    #[inline]
    pub fn on_answer(
        &mut self,
        sent: &Sent,
        (is_late, is_queued): (bool, bool),
        paths: usize,
        now: Mono,
    ) {
        if matches!(sent.cargo, Cargo::Lead(it) | Cargo::Given(it) if !it.is_knock) {
            self.round.bytes += usize::from(sent.size);
        }
        self.run = self.run.saturating_add(1);
        let gap = now - std::mem::replace(&mut self.answered_at, now);
        // What looks like a queue may be a longer way, which stays however little is sent.
        let is_over = self.run > CHECK.into();
        let is_clean = is_over || !is_queued && self.run > CLEAN;
        if let Some(limit) = self.limit.as_mut().filter(|_| is_clean) {
            let worked = 1.25 * self.worked[0].max(self.worked[1]);
            let was_a_fault = !limit.fell.1 || is_over && now - limit.lost_at > PROMISE;
            let restored = if was_a_fault { worked.max(MODEST).min(2.0 * limit.rate) } else { 0.0 };
            limit.rate = restored.max(limit.rate * gap.div_duration_f32(ROUND.0).min(0.5).exp2());
        }
        if !self.counts(sent) {
            return;
        }
        let (lasted, counts) = (now - self.round.began, self.round.on(sent.path));
        (counts.answered, counts.queued) =
            (counts.answered + 1, counts.queued + u32::from(is_queued));
        counts.lost = counts.lost.saturating_sub(is_late.into());
        let counts = *counts;
        // Behind a late answer there may be more, of packets that count as lost until then.
        if !is_late
            && [ROUND, RARE]
                .iter()
                .any(|it| lasted >= it.0 && counts.lost + counts.answered >= it.1)
        {
            // While a window can still shrink, that is left to do the job.
            self.end_round(counts, sent.in_flight[0] as usize > 2 * QUEUED_BYTES, paths, now);
        }
    }

    fn end_round(
        &mut self,
        Counts { lost, answered, queued }: Counts,
        can_shrink: bool,
        paths: usize,
        now: Mono,
    ) {
        let round = std::mem::replace(&mut self.round, Round { began: now, ..Round::default() });
        let (loss, is_queued) = (lost as f32 / (lost + answered) as f32, 2 * queued > answered);
        let is_heavy = lost > 1 && loss > if is_queued { HEAVY.0 } else { HEAVY.1 };
        self.heavy_since = is_heavy.then(|| self.heavy_since.unwrap_or(now));
        // A failover must have had its time, unless every path has lost packets already.
        let has_lasted = self.heavy_since.is_some_and(|since| now - since >= PROMISE);
        let is_everywhere = round.paths.iter().filter(|it| it.1.lost > 1).count() >= paths
            && (self.heavy_since < Some(now) || is_queued && loss > HEAVY.1);
        let begins = !can_shrink && (has_lasted || is_everywhere);
        let delivered = round.bytes as f32 / (now - round.began).min(2 * PROMISE).as_secs_f32();
        if loss < HEAVY.0 / 4.0 {
            self.worked = [delivered, self.worked[0]];
        }
        match (self.rate(now), &mut self.limit) {
            (Some(_), Some(limit)) if !is_heavy => limit.rate *= 1.0 + (1.0 - loss) / 4.0,
            (rate, _) if is_heavy && (begins || rate.is_some()) => {
                let kept = 0.8 * delivered.min(rate.unwrap_or(delivered));
                let rate = (kept + EQUAL_SHARE * (1.0 - loss).powi(2)).max(RATES.0);
                tracing::trace!(
                    at_ms = now.0 / 1_000_000,
                    loss,
                    is_queued,
                    rate,
                    "an intake falls"
                );
                self.limit =
                    Some(Limit { rate, debt: (0.0, now), lost_at: now, fell: (now, is_queued) });
            }
            _ => {}
        }
    }
}
