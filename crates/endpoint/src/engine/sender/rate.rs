//! Applies the windows: each peer's own, with pacing, and the host's, at which peers take turns.
//!
//! The host's window shrinks when many peers are in trouble together. They may only share one far link,
//! so it then binds just those that are in trouble themselves.

use std::collections::VecDeque;
use std::time::Duration;

use tessa_clock::{Budget, Mono};

use super::flight::{Cargo, Sent};
use super::intake::Intake;
use super::rtt::{HostRtt, PathRtt};
use super::window::{LEAST, SEVERE, Sample, Tolerance, Window};
use super::{PROMISE, PeerKey};

/// A peer starts at 100 Mbit/s, the slowest line that members lease, in bytes a second.
const INITIAL_RATE: f32 = 12.5e6;
/// What a peer may keep queued. On that line it takes 10 ms.
pub(super) const QUEUED_BYTES: usize = 128 << 10;
/// What each node may add by scheduling and batching alone.
const NODE_NOISE: Duration = Duration::from_millis(4);
/// So many peers must be in trouble before the host blames itself, and not their paths. A dead machine
/// takes fewer with it.
const QUORUM: u32 = 8;
/// How long a peer grows slowly after an overflow, which is a line's lasting limit; and a host, for which
/// it is mostly a passing stall.
const CAREFUL: (Duration, Duration) = (Duration::from_secs(8), Duration::from_secs(2));
/// A host starts with what a gigabit line holds on a path between continents.
const HOST_WINDOW: usize = 16 << 20;
/// The hellos that a peer is sent: a little more than it takes, in bursts that its socket holds. More
/// would only crowd out the packets of open sessions.
const HELLOS: Budget = Budget::new(2500, 512);

pub(super) struct HostRate {
    pub window: Window,
    pub in_flight: usize,
    /// The peers that have something in flight, and the share of recent answers that met a severe queue.
    busy: u32,
    queued: f32,
    /// The peers that have lost a resend since that time.
    troubled: (u32, Mono),
    /// How many more paths may be taken to have grown to round trips of over a second. To a sparse flow
    /// a deep queue looks like that, but it does to many at once.
    long_ways: Budget,
    /// When a peer was last in trouble.
    troubled_at: Mono,
    /// The peers that wait for the window, in turn.
    pub waiting: VecDeque<PeerKey>,
}

impl HostRate {
    pub fn new() -> HostRate {
        HostRate {
            window: Window::new(HOST_WINDOW, LEAST, CAREFUL.1),
            in_flight: 0,
            busy: 0,
            queued: 0.0,
            troubled: (0, Mono(0)),
            troubled_at: Mono(0),
            long_ways: Budget::new(1, QUORUM.into()),
            waiting: VecDeque::new(),
        }
    }

    pub fn is_open(&self) -> bool {
        self.in_flight < self.window.limit()
    }

    /// Whether a step to a round trip of `rtt` may be put down to a longer way.
    pub fn believes_way(&mut self, rtt: Duration, now: Mono) -> bool {
        rtt < PROMISE || self.long_ways.take(now)
    }

    /// Forgets a small window once it binds nobody, since nothing would make it grow.
    pub fn recover(&mut self, now: Mono) {
        if now >= self.troubled_at + CAREFUL.1 {
            self.window.reopen(HOST_WINDOW, now);
        }
    }
}

pub(super) struct Rate {
    pub window: Window,
    pub intake: Intake,
    tolerance: Tolerance,
    /// Its bytes in the host's window.
    charged: usize,
    /// It is among the peers that wait for that window.
    pub is_waiting: bool,
    /// When what has been sent will have left, at the paced rate.
    paced_until: Mono,
    /// When pacing last stopped it, if nothing else has since.
    pub paused_at: Mono,
    refused_at: Mono,
    /// When it last lost a resend, and until when it is in trouble: that, or a severe queue, begins it,
    /// and any loss keeps it up.
    lost_again_at: Mono,
    is_troubled: bool,
    troubled_until: Mono,
    pub hellos: Budget,
    /// When it last said that it takes no more sessions.
    pub turned_away_at: Mono,
}

impl Rate {
    pub fn new() -> Rate {
        let (tolerance, charged, is_waiting, paced_until, refused_at, lost_again_at) =
            Default::default();
        let (window, paused_at) = (Window::new(QUEUED_BYTES, QUEUED_BYTES, CAREFUL.0), Mono::NEVER);
        Rate {
            window,
            intake: Intake::default(),
            tolerance,
            charged,
            is_waiting,
            paced_until,
            paused_at,
            refused_at,
            lost_again_at,
            is_troubled: false,
            troubled_until: Mono(0),
            hellos: HELLOS,
            turned_away_at: Mono(0),
        }
    }

    /// When pacing lets the next packet go. Half a window may leave at once, unless the line is full.
    pub fn next_at(&self, rtt: Duration, now: Mono) -> Mono {
        self.paced_until - if self.window.is_tight(now) { rtt.min(NODE_NOISE) / 4 } else { rtt / 4 }
    }

    /// A path with round trips of `rtt` is taken, or taken anew. So much of that was last `queued`.
    pub fn start(&mut self, rtt: Duration, queued: Duration, now: Mono) {
        // Behind a deep queue, a second with no word of it is no sign that it has gone.
        if queued < SEVERE {
            self.window
                .reopen((INITIAL_RATE * rtt.saturating_sub(queued).as_secs_f32()) as usize, now);
        }
    }

    /// Whether the host's window binds it.
    pub fn shares(&self, host: &HostRate) -> bool {
        self.is_troubled || host.window.limit() >= HOST_WINDOW
    }

    /// Whether it is among the peers whose congestion has shrunk that window, or its intake is limited.
    pub fn is_held_back(&self, host: &HostRate, now: Mono) -> bool {
        self.is_troubled && host.window.is_congested(now) || self.intake.is_limited(now)
    }

    pub fn is_congested(&self, host: &HostRate, now: Mono) -> bool {
        self.window.is_congested(now) || self.is_held_back(host, now)
    }

    fn note_trouble(&mut self, host: &mut HostRate, now: Mono) {
        self.is_troubled = true;
        (self.troubled_until, host.troubled_at) = (now + CAREFUL.1, now);
    }

    /// Counts `bytes` as this peer's part of the host's window, if that binds it.
    pub fn charge(&mut self, bytes: usize, host: &mut HostRate) {
        let bytes = if self.shares(host) { bytes } else { 0 };
        host.busy = host.busy + u32::from(bytes > 0) - u32::from(self.charged > 0);
        host.in_flight = host.in_flight + bytes - std::mem::replace(&mut self.charged, bytes);
    }

    pub fn on_sent(&mut self, bytes: usize, in_flight: usize, rtt: Duration, now: Mono) {
        if in_flight > QUEUED_BYTES / 2 {
            // Faster than the window's own rate, so that pacing never keeps it from filling.
            // A host that wakes late may make up for it.
            let time = self.window.time_for(bytes, rtt);
            let share = if self.window.is_tight(now) { time * 4 / 5 } else { time / 2 };
            self.paced_until = self.paced_until.max(now.min(self.paused_at)) + share;
        }
    }

    /// Takes the answer to `sent`, which took `rtt` on `path` and leaves `in_flight`.
    #[inline]
    pub fn on_answer(
        &mut self,
        (sent, rtt): (&Sent, Duration),
        in_flight: usize,
        path: &PathRtt,
        (host, host_rtt): (&mut HostRate, &HostRtt),
        now: Mono,
    ) {
        let noise = host_rtt.foreseen(path.nodes).max(NODE_NOISE * path.nodes.into());
        let [own, all] = sent.in_flight.map(|it| it as usize);
        let sample = Sample {
            bytes: sent.size.into(),
            in_flight: own,
            rtt,
            excess: path.queued(rtt).saturating_sub(noise),
            standing: path.queued(path.smoothed(host_rtt)).saturating_sub(noise),
            is_limited: self.intake.is_limited(now),
        };
        let is_held = 8 * own >= 7 * self.window.limit() || self.is_congested(host, now);
        let is_large = matches!(sent.cargo, Cargo::Lead(piece) if piece.is_large);
        let sample = self.tolerance.apply(sample, is_large, is_held, &self.window, now);
        self.window.on_answer(sample, in_flight, now);
        // Peers whose windows are too small to shrink can overload a network together.
        let excess = sample.excess.saturating_sub(SEVERE / 2);
        if !excess.is_zero() {
            self.note_trouble(host, now);
        }
        // Only an answer ends it. A peer that is held back loses nothing for want of packets.
        self.is_troubled &= now < self.troubled_until;
        host.queued += (f32::from(u8::from(!excess.is_zero())) - host.queued) / 64.0;
        let excess =
            if host.queued > 0.75 && host.busy >= QUORUM { excess } else { Duration::ZERO };
        if self.shares(host) {
            host.window.on_answer(
                Sample { in_flight: all, excess, is_limited: false, ..sample },
                host.in_flight,
                now,
            );
        }
    }

    /// `sent` is lost on a path that goes on delivering, out of so many bytes `used`.
    pub fn on_lost(&mut self, sent: &Sent, used: usize, host: &mut HostRate, now: Mono) {
        self.window.on_lost(sent.size.into(), used);
        if self.shares(host) {
            host.window.on_lost(sent.size.into(), sent.in_flight[1] as usize);
        }
        if self.is_troubled {
            self.note_trouble(host, now);
        }
    }

    /// A resend is lost so. After a failure resends get through, so towards many peers that is overload.
    pub fn on_lost_again(&mut self, sent: &Sent, host: &mut HostRate, now: Mono) {
        self.note_trouble(host, now);
        let used = host.in_flight.max(sent.in_flight[1] as usize);
        if now - host.troubled.1 > SEVERE {
            host.troubled = (0, now);
        }
        host.troubled.0 +=
            u32::from(std::mem::replace(&mut self.lost_again_at, now) < host.troubled.1);
        if host.troubled.0 >= QUORUM {
            host.window.overflow(used, sent.at, false, now);
        }
    }

    /// How long congestion will keep `bytes` from having left. Without any, that is no time at all.
    pub fn time_for(&self, bytes: usize, rtt: Duration, host: &HostRate, now: Mono) -> Duration {
        self.time_in_windows(bytes, rtt, host, now).max(self.intake.wait_for(bytes, now))
    }

    /// The same, if the intake lets them pass.
    pub fn time_in_windows(
        &self,
        bytes: usize,
        rtt: Duration,
        host: &HostRate,
        now: Mono,
    ) -> Duration {
        let turns = if self.shares(host) { host.waiting.len() } else { 0 };
        let at_host = host.window.wait_for(bytes * turns, rtt, now);
        self.window.wait_for(bytes, rtt, now).max(at_host)
    }

    /// Whether the peer has refused a session as busy of late.
    pub fn is_turning_away(&self, now: Mono) -> bool {
        self.turned_away_at > Mono(0) && now - self.turned_away_at < PROMISE
    }

    /// Whether its backlog has been too long to join of late.
    pub fn is_refusing(&self, now: Mono) -> bool {
        now - self.refused_at < PROMISE
    }

    /// Whether a backlog of `bytes` is too long to join: a second in lasting congestion, and three in a
    /// dip. While refusals go on it is a quarter, so that the backlog is soon gone afterwards.
    pub fn is_backed_up(
        &mut self,
        bytes: usize,
        rtt: Duration,
        host: &HostRate,
        now: Mono,
    ) -> bool {
        let longest = if self.is_refusing(now) {
            PROMISE / 4
        } else if self.intake.is_limited(now)
            || self.window.is_overloaded(now)
            || self.shares(host) && host.window.is_overloaded(now)
        {
            PROMISE
        } else {
            3 * PROMISE
        };
        let is_backed_up = self.time_for(bytes, rtt, host, now) > longest;
        if is_backed_up {
            self.refused_at = now;
        }
        is_backed_up
    }
}
