//! What admission learns from packets that leave, are acked or are lost.

use std::time::Duration;

use smallvec::SmallVec;
use tessa_clock::Mono;
use tessa_wire::notice::{Load, Share};

use super::congestion::{Places, Sample, Symptoms};
use super::{Admission, HostAdmission};
use crate::engine::sender::health::HostHealth;
use crate::engine::sender::paths::{PathKey, PathState, Paths, PathsMut};
use crate::engine::sender::recovery::{Ack, Cargo, HostRecovery, HostRtt, Sent};
use crate::engine::sender::sessions::Messages;
use crate::engine::sender::tuning::{
    MOST_FOR_ROUTERS, OVERLOAD_LASTS, PROMISE, RETRY, ROUND, SIGNS, SLOW, STRAINED, TOLERATED,
};

/// One path's losses that do not count as a queue's yet. A path that delivers nothing has failed and is not
/// full, so a loss counts only once a later packet is acked.
#[derive(Default)]
pub struct PendingLosses {
    /// How many, and when the last of them left.
    uncounted: (u8, Mono),
    /// When the packet left that ended the path's last outage.
    resumed: Mono,
}

/// What became of an ack's delay, on a path that may have a queue.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Queueing {
    /// It was short, or a report or a limit accounts for it.
    Explained,
    /// No known queue does, so the way itself may have grown longer.
    Unexplained,
}

impl Admission {
    /// Takes what a receipt says of the peer's socket. A stall that drains by itself is no lag.
    #[inline]
    pub fn on_socket_wait(&mut self, load: Option<Load>, now: Mono) {
        let is_stall = load.is_some_and(|it| it.wait > STRAINED && it.share > Share::DRAINS);
        load.into_iter().for_each(|it| self.stall.observe(it.wait, now));
        if !is_stall {
            self.lag.observe(load.map_or(Duration::ZERO, |it| it.wait), now);
        }
    }

    /// Takes the tokens for a packet, whether or not there are any.
    #[inline]
    pub fn on_sent(&mut self, sent: &Sent, host: &mut HostAdmission, paths: Paths) {
        self.pace.pay(sent.charge() as f32, host.congestion.batching, sent.at);
        if sent.is_bulk() {
            host.congestion.bulk_until = sent.at + RETRY;
        }
        if !self.pressure(host).is_calm() {
            let queues = self.pressure(host).queues(sent.path, paths);
            host.congestion.on_sent(queues, sent.size.into(), sent.at);
        }
    }

    /// Takes what any ack shows of queues, and of the host's false alarms.
    #[inline]
    pub fn on_arrival(&mut self, ack: &Ack, host: &mut HostAdmission, rtt: &HostRtt, paths: Paths) {
        let (sent, now, state) = (&ack.sent, paths.now, &paths[ack.sent.path]);
        let queued = ack.on_the_way.saturating_sub(state.timing.rtt().most_unqueued(rtt));
        if ack.is_queue_sample {
            host.delays.on_ack(&state.parts, sent.at, queued, now);
        }
        if !sent.is_message(paths.own.is_protected) {
            return;
        }
        host.waste.on_ack(ack.is_late, now);
        if ack.is_late && ack.held > STRAINED {
            // A receiver's next stall is likely to follow.
            self.slow_until = now + OVERLOAD_LASTS;
        } else if queued > SLOW {
            self.slow_until = self.slow_until.max(now + PROMISE);
        }
    }

    /// An ack is missing on `path`. Other peers' acks may have shown a queue there.
    pub fn on_silence(&mut self, path: PathKey, host: &HostAdmission, paths: Paths) {
        if paths.get(path).is_some_and(|it| !host.delays.on(&it.parts, paths.now).is_zero()) {
            self.queued_until = paths.now + PROMISE;
        }
    }

    /// Takes a loss that no report explains. A run of losses counts as a few.
    pub fn on_loss(
        &mut self,
        sent: &Sent,
        messages: &Messages,
        host: &mut HostAdmission,
        health: &HostHealth,
        paths: &mut PathsMut,
    ) {
        // If its message has been acknowledged since, only a receipt was lost.
        let has_arrived =
            matches!(sent.cargo, Cargo::Lead(it) if !messages.contains_key(it.message));
        if has_arrived || self.pressure(host).is_starved(paths.now) {
            return;
        }
        self.symptoms = Symptoms::BEGUN;
        let (now, state) = (paths.now, &mut paths[sent.path]);
        if sent.at < state.losses.resumed {
            return;
        }
        state.losses.uncounted = ((state.losses.uncounted.0 + 1).min(SIGNS), sent.at);
        if state.timing.acked() >= sent.at {
            host.count_losses(sent.path, state, health, now);
        }
    }

    /// Takes an ack whose round trip has been measured. Returns nothing if no queue can be on its way.
    #[inline]
    pub fn on_ack(
        &mut self,
        ack: &Ack,
        host: &mut HostAdmission,
        recovery: &HostRecovery,
        health: &HostHealth,
        paths: &mut PathsMut,
    ) -> Option<Queueing> {
        let (sent, now) = (&ack.sent, paths.now);
        self.pace.on_ack(sent.size.into(), now);
        let unqueued = paths[sent.path].timing.rtt().unqueued(recovery.rtt());
        let queued = (now - sent.at).saturating_sub(unqueued + ack.held);
        let is_calm = queued <= TOLERATED && self.pressure(host).is_calm();
        if host.delays.has_any(now) && !self.symptoms.are_shown() && queued <= TOLERATED {
            host.congestion.on_bystander(&paths[sent.path].links, queued);
        }
        (!is_calm).then(|| self.on_delay(ack, queued, host, recovery, health, paths))
    }

    /// Tells the limits on an ack's way that it was so long `queued`, before reports are taken off that.
    fn on_delay(
        &mut self,
        ack: &Ack,
        queued: Duration,
        host: &mut HostAdmission,
        recovery: &HostRecovery,
        health: &HostHealth,
        paths: &mut PathsMut,
    ) -> Queueing {
        let (sent, now, view) = (&ack.sent, paths.now, paths.read());
        let reported = (2 * recovery.routers_wait(sent.path, view)).min(MOST_FOR_ROUTERS);
        let mut queued = queued.saturating_sub(reported + host.unread);
        if self.pressure(host).is_starved(now) {
            queued = Duration::ZERO;
        } else if queued > TOLERATED {
            self.symptoms = Symptoms::BEGUN;
        }
        if self.symptoms.are_shown() || self.pressure(host).hold(sent.path, view).is_limited() {
            self.pace.forget();
        }
        let rtt = view[sent.path].timing.rtt();
        let sample = Sample {
            path: sent.path,
            sent: sent.at,
            bytes: sent.size.into(),
            queued,
            lengthened: rtt.lengthened(),
            usual: recovery.rtt().usual(rtt.nodes),
            is_late: ack.is_late,
            has_bulk: now < host.congestion.bulk_until,
        };
        let state = &mut paths[sent.path];
        if state.losses.uncounted.0 >= SIGNS && sent.at - ack.previous > ROUND {
            state.losses.resumed = sent.at;
        }
        host.count_losses(sent.path, state, health, now);
        let queues = self.pressure(host).queues(sent.path, paths.read());
        self.symptoms = host.congestion.on_ack(queues, sample, self.symptoms, now);
        match queued > TOLERATED && host.congestion.guessed_wait(queues.guessed).is_none() {
            true => Queueing::Unexplained,
            false => Queueing::Explained,
        }
    }
}

impl HostAdmission {
    /// Counts a path's pending losses, for those of its links that may be the one to lose them. Else a link
    /// that does would have a limit set on the sound ones beside it.
    fn count_losses(
        &mut self,
        path: PathKey,
        state: &mut PathState,
        health: &HostHealth,
        now: Mono,
    ) {
        let lost @ (1.., _) = std::mem::take(&mut state.losses.uncounted) else { return };
        let all = Places::guessed(&state.links, Some(path));
        let most = all.parts.iter().map(|&id| health.guilt(id)).fold(0.0, f32::max);
        let blamed = all.parts.iter().copied().filter(|&id| 4.0 * health.guilt(id) >= most);
        let blamed = SmallVec::<[_; 8]>::from_iter(blamed);
        self.congestion.on_lost(Places { parts: &blamed, ..all }, lost, now);
    }
}
