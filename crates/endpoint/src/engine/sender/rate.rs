//! Applies the windows: each peer's own, with pacing, and the host's, at which peers take turns.

use std::collections::VecDeque;
use std::time::Duration;

use tessa_clock::Mono;

use super::PeerKey;
use super::rtt::{HostRtt, PathRtt};
use super::storm::{Counted, Storm};
use super::window::{SMALL_WINDOW, Sample, Window};

/// A peer starts at 100 Mbit/s, the slowest line that members lease, in bytes a second.
const INITIAL_RATE: f32 = 12.5e6;
/// As in Copa, a peer may keep a fixed number of bytes queued. Of two that share a line, the faster
/// thus backs off first. On the slowest line these take 10 ms.
const QUEUED_BYTES: usize = 128 << 10;
/// Besides that, a peer may cause the first delay, and in all the second, beyond what batching adds.
/// It is well within the 50 ms that payments may take on a full line.
const PEER_TARGET: (Duration, Duration) = (Duration::from_millis(5), Duration::from_millis(30));
/// What each node may add by scheduling and batching alone.
const NODE_NOISE: Duration = Duration::from_millis(3);
/// The queue that a host tolerates on most of its paths at once. Peers whose windows are too small
/// to shrink can overload a network together, and only this holds them back.
const HOST_TARGET: Duration = Duration::from_millis(200);
/// A host starts with what a gigabit line holds on a path between continents.
const HOST_WINDOW: usize = 16 << 20;
/// So many peers must have been heard before the host blames itself, and not their paths.
const QUORUM: u32 = 8;
/// A peer's round lasts for so many packets at least.
const PACKETS: u32 = 32;
/// A new message is refused if lasting congestion would keep it waiting for longer than this, or a
/// dip three times as long. While refusals go on it is a quarter, so that the backlog is soon gone afterwards.
const MAX_WAIT: Duration = Duration::from_secs(1);

pub(super) struct HostRate {
    window: Window,
    in_flight: usize,
    pub storm: Storm,
    /// The peers that wait for the window, in turn.
    pub waiting: VecDeque<PeerKey>,
}

impl HostRate {
    pub fn new() -> HostRate {
        HostRate {
            window: Window::new(HOST_WINDOW),
            in_flight: 0,
            storm: Storm::default(),
            waiting: VecDeque::new(),
        }
    }

    /// A message is overdue. Only after a storm does that say anything of the host's rate.
    pub fn on_lost(&mut self, bytes: usize, sent: Mono, now: Mono) {
        if self.storm.is_on(now) {
            self.window.on_lost(bytes, sent);
        }
    }

    pub fn is_open(&self) -> bool {
        self.in_flight < self.window.limit()
    }
}

pub(super) struct Rate {
    window: Window,
    /// Its bytes in the host's window.
    charged: usize,
    /// It is among the peers that wait for that window.
    pub is_waiting: bool,
    /// The host's round in which it was last heard.
    counted_in: Mono,
    counted: Counted,
    /// When what has been sent will have left, at the paced rate.
    paced_until: Mono,
    /// When pacing last stopped it, if nothing else has since.
    pub paused_at: Mono,
    refused_at: Mono,
}

impl Rate {
    pub fn new() -> Rate {
        let (window, never) = (Window::new(2 * SMALL_WINDOW), Mono(0));
        Rate {
            window,
            charged: 0,
            is_waiting: false,
            counted_in: never,
            counted: Counted::default(),
            paced_until: never,
            paused_at: Mono::NEVER,
            refused_at: never,
        }
    }

    pub fn is_congested(&self, now: Mono) -> bool {
        self.window.is_congested(now)
    }

    /// Whether it or its host has been congested in the last few seconds.
    pub fn is_wary(&self, host: &HostRate, now: Mono) -> bool {
        self.window.is_wary(now) || host.window.is_wary(now)
    }

    /// Whether congestion has outlasted a failover.
    pub fn is_overloaded(&self, now: Mono) -> bool {
        self.window.is_overloaded(now)
    }

    pub fn is_open(&self, in_flight: usize) -> bool {
        in_flight < self.window.limit()
    }

    /// When pacing lets the next packet go. Half a window may leave at once, unless the line has
    /// been full of late.
    pub fn next_at(&self, rtt: Duration, now: Mono) -> Mono {
        self.paced_until
            - if self.window.is_wary(now) { rtt.min(PEER_TARGET.0) / 4 } else { rtt / 4 }
    }

    pub fn reopen(&mut self, rtt: Duration, now: Mono) {
        self.window.reopen((INITIAL_RATE * rtt.as_secs_f32()) as usize, now);
    }

    /// Counts `bytes` as this peer's part of the host's window.
    pub fn charge(&mut self, bytes: usize, host: &mut HostRate) {
        host.in_flight = host.in_flight + bytes - std::mem::replace(&mut self.charged, bytes);
        host.window.on_sent(host.in_flight);
    }

    pub fn on_sent(&mut self, bytes: usize, in_flight: usize, rtt: Duration, now: Mono) {
        self.window.on_sent(in_flight);
        if in_flight > SMALL_WINDOW {
            // Faster than the window's own rate, so that pacing never keeps it from filling.
            // A host that wakes late may make up for it.
            let time = self.window.time_for(bytes, rtt);
            let share = if self.window.is_wary(now) { time * 4 / 5 } else { time / 2 };
            self.paced_until = self.paced_until.max(now.min(self.paused_at)) + share;
        }
    }

    /// A packet is lost on a path that has delivered later ones.
    pub fn on_lost(&mut self, bytes: usize, sent: Mono) {
        self.window.on_lost(bytes, sent);
    }

    pub fn on_move(&mut self, now: Mono) {
        self.window.on_move(now);
    }

    /// Counts the peer as one that has answered, or to which a second try has failed.
    #[inline]
    pub fn count(&mut self, is_troubled: bool, host: &mut HostRate, now: Mono) {
        if host.storm.count(&mut self.counted, is_troubled, now) {
            host.window.cut(now);
        }
    }

    /// An answer has ended a silence.
    pub fn resume(&mut self, queued: Duration, in_flight: usize, now: Mono) {
        self.window.resume(queued, in_flight, now);
    }

    /// Takes the answer to a packet of `bytes` that left at `sent`, and took `rtt` on `path`.
    pub fn on_answer(
        &mut self,
        (bytes, sent, rtt): (usize, Mono, Duration),
        in_flight: usize,
        path: &PathRtt,
        (host, host_rtt): (&mut HostRate, &HostRtt),
        now: Mono,
    ) {
        let (own, foreseen) = (
            PEER_TARGET.0 + self.window.time_for(QUEUED_BYTES, rtt),
            host_rtt.foreseen(path.nodes),
        );
        let target = own.min(PEER_TARGET.1 + host_rtt.batching(path.nodes).min(2 * PEER_TARGET.1))
            + foreseen.max(NODE_NOISE * path.nodes.into());
        let sample = Sample { rtt, queued: path.queued(rtt), target };
        self.window.on_delivered(bytes, sample);
        self.window.on_sample(sample);
        if self.window.is_round_over(sent, PACKETS, now) {
            self.window.end_round(target, in_flight, now);
        }
        let sample = Sample { target: HOST_TARGET + foreseen, ..sample };
        self.count(false, host, now);
        let began = host.window.round_began();
        host.window.on_delivered(bytes, sample);
        if std::mem::replace(&mut self.counted_in, began) != began {
            host.window.on_sample(sample);
        }
        if now - began >= HOST_TARGET / 2 && host.window.is_round_over(sent, QUORUM, now) {
            host.window.end_round(sample.target, host.in_flight, now);
        }
    }

    /// How long congestion will keep `bytes` from having left. Without any, that is no time at all.
    pub fn time_for(&self, bytes: usize, rtt: Duration, host: &HostRate, now: Mono) -> Duration {
        let at_host = host.window.wait_for(bytes * host.waiting.len(), rtt, now);
        self.window.wait_for(bytes, rtt, now).max(at_host)
    }

    /// Whether a message has waited too long, while newer ones are being refused.
    pub fn is_stale(&self, submitted: Mono, now: Mono) -> bool {
        now - self.refused_at < MAX_WAIT && now - submitted > MAX_WAIT
    }

    /// Whether a backlog of `bytes` is too long to join.
    pub fn is_backed_up(
        &mut self,
        bytes: usize,
        rtt: Duration,
        host: &HostRate,
        now: Mono,
    ) -> bool {
        let longest = if now - self.refused_at < MAX_WAIT {
            MAX_WAIT / 4
        } else if self.is_overloaded(now) || host.window.is_overloaded(now) {
            MAX_WAIT
        } else {
            3 * MAX_WAIT
        };
        let is_backed_up = self.time_for(bytes, rtt, host, now) > longest;
        if is_backed_up {
            self.refused_at = now;
        }
        is_backed_up
    }
}
