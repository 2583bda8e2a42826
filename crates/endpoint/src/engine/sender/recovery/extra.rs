//! Pays for all that a host sends because of trouble: the copies and probes of searches, and the probes of trials.
//!
//! **Trouble never multiplies traffic.** Silence can mean a loss or a queue. More packets help against a loss, but
//! lengthen a queue, in which other hosts' packets then time out too. A queue shows in the acks that pass it.
//!
//! | The host | Spends |
//! | --- | --- |
//! | Has seen no queue for a second, and no stall for two | Its savings, which let it find and prove a path within promise 4's second |
//! | Has seen one, so it is **among queues** | Only a small share of what it gets acked. The savings are kept for later |
//!
//! One slow peer must not keep the others on a lossy link. So a peer that has lost a packet beyond doubt, and has met
//! no queue itself, has its urgent trials paid from the savings all the same.

use std::time::Duration;

use tessa_clock::{Budget, Mono};

use super::Sent;
use crate::engine::sender::paths::PathKey;
use crate::engine::sender::tuning::{
    ACKS_PER_PROBE, ACKS_PER_SHARE, AFTERMATH, NOISY_ACKS_PER_PROBE, OVERLOAD_LASTS, PROMISE,
    RETRY, SEARCHES, SHARE, STRAINED, TRIALS,
};

/// One host's budgets.
pub struct Extra {
    /// The savings.
    searches: Budget,
    trials: Budget,
    /// The share of its acked messages.
    share: Budget,
    among_queues_until: Mono,
}

/// What one peer's own packets have shown.
#[derive(Clone, Copy, Default)]
pub struct Evidence {
    /// Until when it counts as having met a queue, and as having lost a packet beyond doubt.
    queued_until: Mono,
    lost_until: Mono,
    /// When an overdue packet left, and on which path, while its ack may still come.
    overdue: Option<(Mono, PathKey)>,
}

impl Evidence {
    /// Takes an overdue packet.
    pub(super) fn on_overdue(&mut self, sent: &Sent, is_overtaken: bool, now: Mono) {
        match is_overtaken {
            true => self.lost_until = now + AFTERMATH,
            false => _ = self.overdue.get_or_insert((sent.at, sent.path)),
        }
    }

    /// Takes an ack. No queue explains a packet that a later one has overtaken on its own path, or by long on another.
    #[inline]
    pub(super) fn on_ack(&mut self, sent: &Sent, now: Mono) {
        let Some((at, path)) = self.overdue else { return };
        if (sent.at, sent.path) == (at, path) {
            self.overdue = None;
        } else if sent.at > at && (sent.path == path || now - at > 2 * RETRY) {
            (self.overdue, self.lost_until) = (None, now + AFTERMATH);
        }
    }
}

/// How much a copy or a probe is needed.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Need {
    /// Promise 4 rests on it, so it may have the last of the savings.
    Urgent,
    /// It leaves half of them.
    Spare,
    /// So does a probe for a peer's return. But among queues that comes first, since a peer's home path loads the
    /// network least.
    Return,
}

impl Need {
    pub fn urgent_if(is_urgent: bool) -> Need {
        if is_urgent { Need::Urgent } else { Need::Spare }
    }
}

impl Extra {
    pub fn new() -> Extra {
        Extra { searches: SEARCHES, trials: TRIALS, share: SHARE, among_queues_until: Mono(0) }
    }

    /// Takes the ack of a message's packet. It earns more for trials while the network `is_noisy`.
    #[inline]
    pub fn on_ack(&mut self, is_noisy: bool) {
        self.searches.earn_one_in(ACKS_PER_PROBE);
        self.trials.earn_one_in(if is_noisy { NOISY_ACKS_PER_PROBE } else { ACKS_PER_PROBE });
        self.share.earn_one_in(ACKS_PER_SHARE);
    }

    /// A message to a `peer` has met a queue. Probes do not count, so a link that delays packets keeps a host among
    /// queues only until its flows have left.
    pub fn on_queue(&mut self, peer: &mut Evidence, now: Mono) {
        self.among_queues_until = self.among_queues_until.max(now + PROMISE);
        peer.queued_until = peer.queued_until.max(now + PROMISE);
    }

    /// The host or a `peer` has left a packet unread for this `wait`. After a stall it adds its backlog to the
    /// lines, and its next stall is likely to follow.
    #[inline]
    pub fn on_unread(&mut self, wait: Duration, peer: Option<&mut Evidence>, now: Mono) {
        if wait > STRAINED {
            self.among_queues_until = now + OVERLOAD_LASTS;
            peer.into_iter().for_each(|it| it.queued_until = now + OVERLOAD_LASTS);
        }
    }

    #[inline]
    pub fn is_among_queues(&self, now: Mono) -> bool {
        now < self.among_queues_until
    }

    /// Pays for a search's copy or probe.
    pub fn may_search(&mut self, need: Need, now: Mono) -> bool {
        let is_sparing = self.is_among_queues(now);
        pay([&mut self.share, &mut self.searches], is_sparing, need, now)
    }

    /// Pays for the probe of a `peer`'s trial.
    pub fn may_try(&mut self, need: Need, peer: Evidence, now: Mono) -> bool {
        let has_lost = now < peer.lost_until && now >= peer.queued_until;
        let is_sparing = self.is_among_queues(now) && !(has_lost && need == Need::Urgent);
        pay([&mut self.share, &mut self.trials], is_sparing, need, now)
    }
}

fn pay([share, savings]: [&mut Budget; 2], is_sparing: bool, need: Need, now: Mono) -> bool {
    let (budget, first) = if is_sparing { (share, Need::Return) } else { (savings, Need::Urgent) };
    if need == first { budget.take(now) } else { budget.take_spare(now) }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn among_queues_a_host_adds_a_twentieth_of_what_is_acked_and_keeps_its_savings() {
        let (mut extra, now, mut added) = (Extra::new(), Mono::START + 60 * PROMISE, 0);
        let mut peer = Evidence::default();
        for _ in 0..2000 {
            extra.on_queue(&mut peer, now);
            extra.on_ack(true);
            added += [Need::Urgent, Need::Spare, Need::Return]
                .map(|need| {
                    u32::from(extra.may_search(need, now))
                        + u32::from(extra.may_try(need, peer, now))
                })
                .iter()
                .sum::<u32>();
        }
        assert_eq!(added, 16 + 1999 / 20);
        assert!((0..1200).all(|_| extra.may_search(Need::Urgent, now + PROMISE)));
    }
}
