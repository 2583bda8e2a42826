//! A message never leaves for a receiver that may have stopped long ago.
//!
//! Once it has left whole, only the receiver can say that it does not have it. So if its host has acked
//! nothing for a few seconds, a **liveness probe** goes first, and climbs the retry ladder in the message's
//! place. The session's unsent messages wait for its ack. A busy host spares them that by renewing a [`lease`].
//!
//! The probe takes a round trip, which promise 4 does not have on a long or busy path. There a message trusts
//! that a goodbye would have come, unless its way has been reported down. So does one whose way grows that slow
//! while it waits. Only other acks can show that, so a peer that has gone does not end the wait by its silence.

mod lease;

use std::time::Duration;

use tessa_clock::{Budget, Mono};

pub use self::lease::{Census, pick_renewals};
use self::lease::{Renewals, Upkeep};
use super::admission::Piece;
use super::paths::PathKey;
use super::recovery::{HostRtt, PathRtt};
use super::sessions::{Acked, GRAIN, MessageKey, Messages, Session, SessionKey};
use super::tuning::{DEAR_ROUND_TRIP, FULL_LIVENESS_PROBES, PROMISE};
use crate::engine::channel::{Channel, Run};

/// What a host may spend on finding out whether its peers are there.
pub struct HostLiveness {
    full_probes: Budget,
    renewals: Renewals,
    /// The latest probes on far paths, and when they were last reviewed.
    awaited: Vec<Awaited>,
    reviewed_at: Mono,
}

/// A liveness probe that messages may be waiting for.
#[derive(Clone, Copy)]
pub struct Awaited {
    pub session: SessionKey,
    pub message: MessageKey,
    pub path: PathKey,
    pub at: Mono,
}

/// What shows that one peer is there.
#[derive(Default)]
pub struct Liveness {
    /// The run of its process that has last acked a packet, or welcomed a session.
    run: Option<Run>,
    /// The last ack in any of its sessions. `at` is forgotten when a goodbye or a farewell could let it stop at once.
    acked: Acked,
    upkeep: Upkeep,
    /// Its path has been reported down since, or left for a new policy, so a goodbye may have been lost.
    was_cut_off: bool,
    /// When the probe that went with that report is overdue.
    early_probe: Option<Mono>,
}

/// What becomes of the first piece of an unsent message, or of its liveness probe.
pub enum Gate {
    /// The piece leaves, or a liveness probe in its place.
    Send(Piece),
    /// It waits for a probe that is out.
    Wait,
    /// The probe is no longer needed, and what has waited for it goes on.
    Release,
}

/// Whether the ladder's last stage ends within promise 4's second, after a liveness probe's round trip.
fn leaves_a_failover([rtt, rto]: [Duration; 2]) -> bool {
    // The RTO forgets a stall, which the smoothed round trip does only with new samples.
    let rtt = rtt.min(rto);
    rtt + 3 * rto + rtt / 2 <= PROMISE
}

/// Whether its first stage does. On a longer path no message waits for a liveness probe of its own.
fn leaves_a_resend(rto: Duration) -> bool {
    2 * rto + rto / 2 <= PROMISE
}

/// Whether a liveness probe on a path with these times is slow enough to be worth a renewal ahead of it.
pub fn is_worth_renewing([rtt, rto]: [Duration; 2]) -> bool {
    leaves_a_resend(rto) && rtt > DEAR_ROUND_TRIP.0
}

impl HostLiveness {
    pub fn new() -> HostLiveness {
        let (renewals, awaited, reviewed_at) = Default::default();
        HostLiveness { full_probes: FULL_LIVENESS_PROBES, renewals, awaited, reviewed_at }
    }

    /// Notes a probe that leaves on a path with this round trip.
    pub fn on_probe(&mut self, probe: Awaited, rtt: Duration) {
        self.awaited.extend((rtt > DEAR_ROUND_TRIP.0).then_some(probe));
    }

    /// The probes whose waits should be reviewed now. After half of promise 4's second it is too late to gain by that.
    #[inline]
    pub fn due_for_review(&mut self, now: Mono) -> Vec<Awaited> {
        if self.awaited.is_empty() || now < self.reviewed_at + GRAIN / 2 {
            return Vec::new();
        }
        self.reviewed_at = now;
        self.awaited.retain(|it| now - it.at < PROMISE / 2);
        self.awaited.clone()
    }

    /// Takes so many new `messages`. Returns how many may pay for renewals now.
    #[inline]
    pub fn on_messages(&mut self, messages: usize, now: Mono) -> usize {
        self.renewals.earn(messages, now)
    }
}

impl Liveness {
    /// Takes the ack of a packet that left at `sent`, in a session with this `channel`.
    #[inline]
    pub fn on_ack(&mut self, sent: Mono, channel: Option<&Channel>, now: Mono) {
        self.acked.note(sent, now);
        (self.was_cut_off, self.early_probe) = (false, None);
        if let Some(channel) = channel.filter(|it| !it.is_with(&self.run)) {
            self.run = Some(channel.run());
        }
    }

    /// A session has been welcomed by this `run` of the peer. Returns whether that is a new one.
    pub fn on_welcome(&mut self, run: Run) -> bool {
        let is_new = self.run.as_ref() != Some(&run);
        self.run = Some(run);
        is_new
    }

    /// A goodbye or a farewell may let the peer stop at once, so its last ack no longer speaks for all sessions.
    pub fn on_parting(&mut self) {
        self.acked.at = Mono(0);
    }

    /// The way by which a goodbye would come is down, or has been left.
    pub fn on_cut_off(&mut self) {
        self.was_cut_off = true;
    }

    /// The peer has been given a message, or a session has been opened ahead of one.
    #[inline]
    pub fn on_wanted(&mut self, now: Mono) {
        self.upkeep.want(now);
    }

    pub fn add_to(&self, census: &mut Census, now: Mono) {
        self.upkeep.add_to(census, now);
    }

    /// Whether its lease is about to end, and should be renewed.
    pub fn is_renewal_due(&self, now: Mono) -> bool {
        self.upkeep.is_due(self.acked.at, now)
    }

    pub fn on_renewal(&mut self, now: Mono) {
        self.upkeep.note_try(self.acked.at, now);
    }

    /// Decides on the first `piece` of an unsent message of `session`, on a path with this round trip and RTO.
    #[inline]
    pub fn check(
        &self,
        piece: Piece,
        times @ [_, rto]: [Duration; 2],
        (session, messages): (&mut Session, &Messages),
        is_overloaded: impl FnOnce() -> bool,
        host: &mut HostLiveness,
        now: Mono,
    ) -> Gate {
        let (message, mut acked) = (&messages[piece.message], session.acked.at);
        if session.channel().is_some_and(|it| it.is_with(&self.run)) {
            acked = acked.max(self.acked.at);
            // The message rests on that ack, so a successor must not speak for the time before it.
            session.acked.sent = session.acked.sent.max(self.acked.sent);
        }
        let is_quiet = now >= acked + message.lease();
        if piece.is_liveness_probe {
            // If the peer is not quiet, the probe was lost, and its cover was acked.
            return if is_quiet { Gate::Send(piece) } else { Gate::Release };
        }
        let has_time = message.deadline - message.submitted > 2 * rto;
        let is_due = is_quiet && (message.has_reserve() || self.affords_probe(times, now));
        if !has_time || !is_due && session.liveness_probe.is_none() {
            return Gate::Send(piece);
        }
        session.awaiting_liveness.push(piece);
        // A protected message needs a probe that is protected too.
        if session
            .liveness_probe
            .is_some_and(|it| messages[it].is_protected >= message.is_protected)
        {
            return Gate::Wait;
        }
        session.liveness_probe = Some(piece.message);
        // On a long path, a failover has no time for a round trip more.
        let is_pressed = !leaves_a_failover(times) && message.has_reserve();
        let is_full = !is_overloaded() && (is_pressed || host.full_probes.take(now));
        let len = if is_full { piece.len.max(1) } else { 0 };
        Gate::Send(Piece { is_liveness_probe: true, len, ..piece })
    }

    /// Whether a message with no reserve has time for a probe on a path with these times.
    pub fn affords_probe(&self, times @ [_, rto]: [Duration; 2], now: Mono) -> bool {
        // If its way has failed, a goodbye is more likely lost than the new way is to fail twice over.
        // And on any path, a peer that has missed a probe has more likely gone.
        leaves_a_failover(times)
            || self.was_cut_off && leaves_a_resend(rto)
            || self.early_probe.is_some_and(|overdue| now >= overdue)
    }

    /// An idle peer has been cut off from a path with this `rtt`. If its next message would have no time for a
    /// liveness probe, its sessions should be probed now, and this returns when such a probe is overdue.
    pub fn wants_early_probe(&mut self, rtt: &PathRtt, host: &HostRtt, now: Mono) -> Option<Mono> {
        if self.early_probe.is_some() {
            return None;
        }
        let times @ [_, rto] = [rtt.smoothed(host), rtt.rto(host, now)];
        // No failover on so long a way keeps to the second. There a probe that cannot go now counts as missed.
        if !leaves_a_resend(rtt.unqueued(host).min(rto)) {
            self.early_probe = Some(now + rto);
        }
        (!self.affords_probe(times, now)).then_some(now + rto)
    }

    pub fn on_early_probe(&mut self, overdue: Mono) {
        self.early_probe = Some(overdue);
    }
}
