//! Round trips, and the retransmission timeout (RTO) that follows from them.
//!
//! The estimator is that of RFC 9002, section 5, with one change. Most paths carry a packet now and
//! then, so their own samples are old. What routers and hosts add by batching is therefore measured
//! over all of a host's paths, and a path keeps only how it differs from that.

use std::time::Duration;

use smallvec::SmallVec;
use tessa_clock::Mono;
use tessa_wire::IsdAs;

use super::baseline::{Baseline, LEAST_STEP_MS};
use super::links::PartId;
use super::patience::{FalseTimeouts, Patience};
use super::record::CHECK;

/// The RTO exceeds the smoothed round trip by four mean deviations (RFC 9002, 6.2.1), within these
/// limits. The least is what a busy scheduler may cost; the most leaves time for two more rungs.
pub(super) const LEAST_MARGIN: Duration = Duration::from_millis(30);
pub(super) const MARGIN_MS: (f32, f32) = (LEAST_MARGIN.as_millis() as f32, 200.0);
/// What a node is taken to add to a round trip before anything is measured, and at most.
const NODE_DELAY_MS: (f32, f32) = (10.0, 60.0);
/// A path's samples are believed for this long, or for two round trips. After that only a delay that
/// has lasted counts, so that one stall does not slow down the next failover of a quiet flow.
const FRESH: Duration = Duration::from_millis(500);

fn ms(duration: Duration) -> f32 {
    duration.as_nanos() as u64 as f32 * 1e-6
}

fn from_ms(ms: f32) -> Duration {
    Duration::from_micros((ms * 1e3) as u64)
}

/// What a host has measured over all its paths, in milliseconds.
pub(super) struct HostRtt {
    /// What each node adds to a round trip, which no path announces.
    node_delay: f32,
    /// The mean deviation of a round trip, over the square root of its nodes.
    deviation: f32,
    /// How much longer than usual the nodes of this machine let packets gather.
    extra_wait: f32,
    /// How much of that the samples have seen.
    extra_seen: f32,
    samples: u8,
    pub timeouts: FalseTimeouts,
}

impl HostRtt {
    pub fn new() -> HostRtt {
        let node_delay = NODE_DELAY_MS.0;
        HostRtt {
            node_delay,
            deviation: node_delay,
            extra_wait: 0.0,
            extra_seen: 0.0,
            samples: 0,
            timeouts: FalseTimeouts::default(),
        }
    }

    pub fn set_extra_wait(&mut self, extra: Duration) {
        self.extra_wait = ms(extra);
    }

    /// What so many nodes add to a round trip when nothing is congested.
    pub fn batching(&self, nodes: u8) -> Duration {
        from_ms(self.node_delay.max(self.extra_wait) * f32::from(nodes))
    }

    /// The most that the longer batching wait of this machine adds. It is known before any receipt
    /// shows it.
    pub fn foreseen(&self, nodes: u8) -> Duration {
        from_ms(1.5 * self.extra_wait * f32::from(nodes))
    }

    /// Takes a sample that its own sender cannot have queued. No single one moves the estimate far,
    /// so that one slow link does not slow down the timers of all paths.
    pub fn observe(&mut self, path: &PathRtt, rtt: Duration) {
        self.timeouts.on_answer();
        self.samples = (self.samples + 1).min(32);
        let gain = 1.0 / f32::from(self.samples + 1);
        let each = (ms(rtt) - path.announced).max(0.0) / f32::from(path.nodes);
        let each = each.min(2.0 * self.node_delay + 1.0).min(NODE_DELAY_MS.1);
        let error = (ms(rtt) - path.smoothed_ms(self)).abs() / f32::from(path.nodes).sqrt();
        let error = error.min(3.0 * self.deviation + 2.0);
        self.node_delay += (each - self.node_delay) / f32::from(self.samples);
        self.deviation += gain * (error - self.deviation);
        self.extra_seen += gain / 2.0 * (self.extra_wait - self.extra_seen);
    }
}

/// What is known of one path, in milliseconds.
pub(super) struct PathRtt {
    announced: f32,
    pub nodes: u8,
    /// Whatever may delay its packets.
    pub parts: SmallVec<[PartId; 12]>,
    pub dst: IsdAs,
    /// Its answers in a row that had no need of the host's patience, while that had some.
    punctual: u8,
    /// The smoothed round trip, less the host's estimate.
    offset: f32,
    /// How much too high the host's estimate is, by another path to the same peer. Most of the host's
    /// answers may have come over one slow link.
    overrated: f32,
    /// Its least smoothed round trip since it was last compared with another path.
    compared_at: f32,
    deviation: f32,
    baseline: Baseline,
    sampled_at: Mono,
    /// The least sample of the last period that had any, and of the present one, which began then.
    lasting: ([f32; 2], Mono),
}

impl PathRtt {
    pub fn new(announced: Duration, nodes: u8, parts: &[PartId], dst: IsdAs) -> PathRtt {
        let (announced, sampled_at) = (ms(announced), Mono(0));
        PathRtt {
            announced,
            nodes,
            parts: parts.into(),
            dst,
            punctual: 0,
            offset: 0.0,
            overrated: 0.0,
            compared_at: f32::MAX,
            deviation: 0.0,
            baseline: Baseline::new(),
            sampled_at,
            lasting: ([f32::MAX; 2], sampled_at),
        }
    }

    /// Takes a sample. One that came after the RTO `is_late`, and replaces the estimate.
    pub fn observe(&mut self, rtt: Duration, is_late: bool, host: &HostRtt, now: Mono) {
        let error = ms(rtt) - self.smoothed_ms(host);
        // An estimate that is far off says nothing of the noise, and should not linger.
        let is_far = error.abs() > self.margin(0.0, host) / 2.0 + MARGIN_MS.0 / 2.0;
        let is_step = is_far && (is_late || self.baseline.least == f32::MAX || error < 0.0);
        let is_punctual =
            error < self.margin(0.0, host) && host.timeouts.patience(now).is_unsteady();
        let answers = u8::from(self.sampled_at < now);
        self.punctual = if is_punctual { self.punctual.saturating_add(answers) } else { 0 };
        self.offset += if is_step { error } else { error / 8.0 };
        self.deviation += (error.abs().min(MARGIN_MS.1 / 4.0) - self.deviation) / 8.0;
        self.compared_at = self.compared_at.min(self.smoothed_ms(host));
        self.sampled_at = now;
        let ([before, present], began) = &mut self.lasting;
        if now - *began > FRESH {
            (*before, *present, *began) = (*present, f32::MAX, now);
        }
        *present = present.min(ms(rtt));
        self.baseline.observe(ms(rtt), self.lasting_sample(), now);
    }

    fn smoothed_ms(&self, host: &HostRtt) -> f32 {
        (self.announced + host.node_delay * f32::from(self.nodes) + self.offset).max(0.0)
    }

    fn margin(&self, own_deviation: f32, host: &HostRtt) -> f32 {
        let usual = host.deviation * f32::from(self.nodes).sqrt();
        (4.0 * own_deviation.max(usual)).clamp(MARGIN_MS.0, MARGIN_MS.1)
    }

    pub fn smoothed(&self, host: &HostRtt) -> Duration {
        from_ms(self.smoothed_ms(host))
    }

    /// How much of a sample was spent waiting somewhere.
    pub fn queued(&self, rtt: Duration) -> Duration {
        from_ms(ms(rtt) - self.baseline.get())
    }

    /// The delay that it takes for the way's own, but which may be a queue that never drains.
    pub fn lengthened(&self) -> Duration {
        from_ms(self.baseline.lengthened)
    }

    /// Whether a queue stands on it, beyond the usual noise.
    pub fn is_queued(&self, host: &HostRtt) -> bool {
        ms(self.queued(self.smoothed(host))) > self.margin(0.0, host)
    }

    /// Looks out for a longer way, before it observes a sample that came `after_a_gap` or not. Returns whether
    /// that is the first to jump. A step is believed only if the sender `may_confirm` it.
    pub fn watch_steps(
        &mut self,
        rtt: Duration,
        after_a_gap: bool,
        may_confirm: bool,
        host: &HostRtt,
        now: Mono,
    ) -> bool {
        let is_first = after_a_gap && self.baseline.is_level();
        self.baseline.watch_leaps(ms(rtt), ms(now - self.sampled_at), self.margin(0.0, host));
        if after_a_gap && ms(rtt) > self.smoothed_ms(host) + LEAST_STEP_MS {
            self.baseline.suspect_step(ms(rtt), now);
        }
        if may_confirm {
            self.baseline.follow_step(ms(rtt), self.lasting_sample(), now);
        }
        is_first
    }

    /// The step that has come faster than a queue grows.
    pub fn leap(&self) -> Option<Duration> {
        self.baseline.leap().map(from_ms)
    }

    /// Whether a late sample, which it has yet to observe, comes together with that of a much older packet.
    /// Both have then waited for a stall to end.
    pub fn shows_a_stall(&self, rtt: Duration, now: Mono) -> bool {
        self.baseline.is_plunge(ms(rtt), ms(now - self.sampled_at))
    }

    /// Goes back to the round trip from before a stall that ended at that time, if it has had samples since.
    pub fn forget_stall(&mut self, ended: Mono, host: &HostRtt) {
        let ([before, present], began) = &mut self.lasting;
        if ended - *began < FRESH {
            *present = *before;
            let usual = self.smoothed_ms(host) - self.offset;
            self.offset = (self.lasting_sample() - usual).max(0.0).min(self.offset);
            self.deviation = 0.0;
        }
    }

    /// Adds `step` to its round trip with no queue.
    pub fn lengthen(&mut self, step: Duration) {
        self.baseline.lengthen(ms(step));
    }

    /// Takes what `other`, to the same peer, says of the round trip with no queue. A path that is first
    /// used under load may never show its own.
    pub fn compare(&mut self, other: &PathRtt) {
        let unannounced = other.baseline.get() - other.announced;
        self.baseline.likely = self.announced + unannounced.max(0.0);
    }

    /// How much slower than a path of its kind it is.
    pub fn offset(&self) -> Duration {
        from_ms(self.offset)
    }

    /// The same, if that is a quarter or more, and beyond the noise.
    pub fn surplus(&self, host: &HostRtt) -> Duration {
        let grown = self.smoothed_ms(host) - self.baseline.least;
        let surplus = self.offset.max(grown.min(self.offset + self.overrated));
        from_ms(if self.is_much(surplus, host) { surplus } else { 0.0 })
    }

    /// Whether it has slowed down by as much since it was last compared with another path.
    pub fn has_drifted(&self, host: &HostRtt) -> bool {
        self.is_much(self.smoothed_ms(host) - self.compared_at, host)
    }

    /// Another path is being probed, for comparison.
    pub fn note_compared(&mut self) {
        self.compared_at = f32::MAX;
    }

    /// Takes what two paths to one peer say of each other. Delay that one lacks is not the host's.
    pub fn contrast(&mut self, other: &mut PathRtt) {
        (self.overrated, other.overrated) = ((-other.offset).max(0.0), (-self.offset).max(0.0));
    }

    fn is_much(&self, slower_by: f32, host: &HostRtt) -> bool {
        4.0 * (slower_by - MARGIN_MS.0) > self.smoothed_ms(host)
    }

    /// Whether its own answers show that it is spared the delay of the host's late ones.
    pub fn is_punctual(&self) -> bool {
        self.punctual >= CHECK
    }

    fn patience(&self, host: &HostRtt, now: Mono) -> Patience {
        match self.is_punctual() {
            true => Patience::default(),
            false => host.timeouts.patience_on(&self.parts, self.dst, now),
        }
    }

    pub fn rto(&self, host: &HostRtt, now: Mono) -> Duration {
        let (mut smoothed, mut own) = (self.smoothed_ms(host), self.deviation);

        if ms(now - self.sampled_at) > ms(FRESH).max(2.0 * smoothed) {
            (smoothed, own) = (smoothed.min(self.lasting_ms(host) + MARGIN_MS.0), 0.0);
        }

        let unseen = 1.5 * (host.extra_wait - host.extra_seen) * f32::from(self.nodes);
        let margin = self.margin(own, host).max(MARGIN_MS.0 + unseen);
        from_ms(smoothed + margin.min(MARGIN_MS.1).max(self.patience(host, now).ms))
    }

    /// When a packet that left at `sent` is overdue. The whole RTO is for a path whose answers keep
    /// coming, as behind a queue. A silent one is not given far more than the delay that lasts.
    pub fn due(&self, sent: Mono, rto: Duration, host: &HostRtt) -> Mono {
        let margin = self.patience(host, sent).ms.max(MARGIN_MS.1);
        let silent_at = self.sampled_at + from_ms(margin);
        (sent + rto).min(silent_at.max(sent + from_ms(self.lasting_ms(host) + margin)))
    }

    fn lasting_ms(&self, host: &HostRtt) -> f32 {
        self.lasting_sample().max(self.smoothed_ms(host) - self.offset)
    }

    fn lasting_sample(&self) -> f32 {
        let [before, present] = self.lasting.0;
        // The samples of one period may all be from one stall.
        if before == f32::MAX { 0.0 } else { before.min(present) }
    }
}
