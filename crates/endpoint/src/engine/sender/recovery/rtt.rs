//! Round trips, and the retransmission timeout (RTO) that follows from them.
//!
//! The estimator is that of RFC 9002, section 5, with one change. Most paths carry a packet now and
//! then, so their own samples are old. What routers and hosts add by batching is therefore measured
//! over all of a host's paths, and a path keeps only how it differs from that.

use std::time::Duration;

use tessa_clock::Mono;

use crate::engine::sender::tuning::{NOISE, TOLERATED};

/// The RTO exceeds the smoothed round trip by four mean deviations (RFC 9002, 6.2.1), within these
/// limits. The least is what a busy scheduler may cost; the most leaves time for two more stages.
pub const LEAST_MARGIN: Duration = Duration::from_millis(30);
const MARGIN_MS: (f32, f32) = (LEAST_MARGIN.as_millis() as f32, 200.0);
/// What a node is taken to add to a round trip before anything is measured, and at most.
const NODE_DELAY_MS: (f32, f32) = (10.0, 60.0);
/// What the batching of a network's two routers adds to a round trip, if each waits for 8 ms.
const MOST_BATCHING_MS: f32 = 16.0;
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
#[derive(Default)]
pub struct HostRtt {
    /// What each node adds to a round trip, which no path announces.
    node_delay: f32,
    /// The part of that which has lasted, and so is batching and no queue.
    usual_delay: f32,
    /// The mean deviation of a round trip, over the square root of its nodes.
    deviation: f32,
    /// How much longer than usual the nodes of this machine let packets gather.
    extra_wait: f32,
    /// How much of that the samples have seen.
    extra_seen: f32,
    samples: u8,
}

impl HostRtt {
    pub fn new() -> HostRtt {
        let node_delay = NODE_DELAY_MS.0;
        HostRtt { node_delay, deviation: node_delay, ..HostRtt::default() }
    }

    pub fn set_extra_wait(&mut self, extra: Duration) {
        self.extra_wait = ms(extra);
    }

    /// What so many nodes add to a round trip when nothing is congested.
    pub fn batching(&self, nodes: u8) -> Duration {
        from_ms(self.node_delay.max(self.extra_wait) * f32::from(nodes))
    }

    /// Whether its first guess has given way to samples.
    pub fn is_settled(&self) -> bool {
        self.samples >= 32
    }

    /// What they have added for long.
    pub fn usual(&self, nodes: u8) -> Duration {
        from_ms(self.usual_delay * f32::from(nodes))
    }

    /// The most that the longer batching wait of this machine adds. It is known before any receipt
    /// shows it.
    pub fn foreseen(&self, nodes: u8) -> Duration {
        from_ms(1.5 * self.extra_wait * f32::from(nodes))
    }

    /// Takes a sample that its own sender cannot have queued. No single one moves the estimate far,
    /// so that one slow link does not slow down the timers of all paths.
    pub fn observe(&mut self, path: &PathRtt, rtt: Duration, is_queued: bool) {
        self.samples = (self.samples + 1).min(32);
        let gain = 1.0 / f32::from(self.samples + 1);
        let each = (ms(rtt) - path.announced).max(0.0) / f32::from(path.nodes);
        let each = each.min(2.0 * self.node_delay + 1.0).min(NODE_DELAY_MS.1);
        let error = (ms(rtt) - path.smoothed_ms(self)).abs() / f32::from(path.nodes).sqrt();
        let error = error.min(3.0 * self.deviation + 2.0);
        self.node_delay += (each - self.node_delay) / f32::from(self.samples);
        let rise = if self.samples < 32 {
            f32::MAX
        } else {
            (self.node_delay - self.usual_delay) / 65_536.0
        };
        self.usual_delay = self.node_delay.min(self.usual_delay + rise);
        // A queue that has a limit swings with that, which says nothing of other paths.
        self.deviation += if is_queued { 0.0 } else { gain * (error - self.deviation) };
        self.extra_seen += gain / 2.0 * (self.extra_wait - self.extra_seen);
    }
}

/// What is known of one path, in milliseconds.
#[derive(Default)]
pub struct PathRtt {
    announced: f32,
    pub nodes: u8,
    /// The smoothed round trip, less the host's estimate.
    offset: f32,
    deviation: f32,
    /// Its round trip with no queue.
    least: f32,
    /// By how much that was last raised.
    lengthened: f32,
    /// For how many periods in a row the least sample has stayed the same.
    steady: u8,
    sampled_at: Mono,
    /// The least sample of the last period that had any, and of the present one, which began then.
    lasting: ([f32; 2], Mono),
}

impl PathRtt {
    pub fn new(announced: Duration, nodes: u8) -> PathRtt {
        let (least, lasting) = (f32::MAX, ([f32::MAX; 2], Mono(0)));
        PathRtt { announced: ms(announced), nodes, least, lasting, ..PathRtt::default() }
    }

    /// Takes a sample. One that came after the RTO `is_late`, and replaces the estimate.
    pub fn observe(&mut self, rtt: Duration, is_late: bool, host: &HostRtt, now: Mono) {
        let error = ms(rtt) - self.smoothed_ms(host);
        // An estimate that is far off says nothing of the noise, and should not linger.
        let is_far = error.abs() > self.margin(0.0, host) / 2.0 + MARGIN_MS.0 / 2.0;
        let is_step = is_far && (is_late || self.sampled_at == Mono(0) || error < 0.0);
        self.offset += if is_step { error } else { error / 8.0 };
        self.deviation += (error.abs().min(MARGIN_MS.1 / 4.0) - self.deviation) / 8.0;
        self.sampled_at = now;
        let ([before, present], began) = &mut self.lasting;
        if now - *began > FRESH {
            let is_same = (*before - *present).abs() < ms(2 * NOISE);
            self.steady = if is_same { self.steady.saturating_add(1) } else { 0 };
            (*before, *present, *began) = (*present, f32::MAX, now);
        }
        *present = present.min(ms(rtt));
        self.least = self.least_ms(host).min(ms(rtt));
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

    /// A path that is first used under load may never show its own, so what it announces bounds that.
    fn least_ms(&self, host: &HostRtt) -> f32 {
        if self.least < f32::MAX {
            self.least
        } else {
            self.announced + ms(TOLERATED / 2 + host.foreseen(self.nodes))
        }
    }

    /// Its round trip with no queue, but with all batching.
    #[inline]
    pub fn unqueued(&self, host: &HostRtt) -> Duration {
        from_ms(
            self.least_ms(host)
                + (ms(NOISE) / 2.0).max(1.5 * host.extra_wait) * f32::from(self.nodes),
        )
    }

    /// The same where other nodes batch for longer than this host, as far as batching can explain.
    #[inline]
    pub fn most_unqueued(&self, host: &HostRtt) -> Duration {
        let batching = host.node_delay.min(MOST_BATCHING_MS).max(2.0 * host.usual_delay);
        self.unqueued(host).max(from_ms(self.announced + batching * f32::from(self.nodes)))
    }

    /// Before its first sample, takes what `other`, to the same peer, says of the round trip with no queue.
    pub fn compare(&mut self, other: &PathRtt) {
        if self.sampled_at == Mono(0) && other.sampled_at > Mono(0) {
            self.least = self.least.min(self.announced + (other.least - other.announced).max(0.0));
        }
    }

    /// Takes a delay that has held steady for the way's own. All senders back off from a queue, so only
    /// one that is full can hold steady.
    pub fn lengthen(&mut self) {
        if self.steady >= 2 && self.lasting_sample() > self.least {
            (self.least, self.lengthened) =
                (self.lasting_sample(), self.lasting_sample() - self.least);
        }
    }

    /// The delay that it has last taken for its own.
    pub fn lengthened(&self) -> Duration {
        from_ms(self.lengthened)
    }

    pub fn rto(&self, host: &HostRtt, now: Mono) -> Duration {
        let (mut smoothed, mut own) = (self.smoothed_ms(host), self.deviation);

        if ms(now - self.sampled_at) > ms(FRESH).max(2.0 * smoothed) {
            (smoothed, own) = (smoothed.min(self.lasting_ms(host) + MARGIN_MS.0), 0.0);
        }

        let unseen = 1.5 * (host.extra_wait - host.extra_seen) * f32::from(self.nodes);
        let margin = self.margin(own, host).max(MARGIN_MS.0 + unseen);
        from_ms(smoothed + margin.min(MARGIN_MS.1))
    }

    /// When a packet that left at `sent` is overdue. The whole RTO is for a path whose acks keep
    /// coming, as behind a queue. A silent one is not given far more than the delay that lasts.
    pub fn due(&self, sent: Mono, rto: Duration, host: &HostRtt) -> Mono {
        let margin = MARGIN_MS.1;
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
