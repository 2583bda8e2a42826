//! Pays for all that a host sends because of trouble: the copies and probes of searches, and the probes of trials.
//!
//! **Trouble never multiplies traffic.** Silence can mean a loss or a queue. More packets help against a loss, but
//! lengthen a queue, in which other hosts' packets then time out too. A queue shows in the acks that pass it.
//!
//! | The host | Spends |
//! | --- | --- |
//! | Has seen no queue for a second | Its savings, which let it find and prove a path within promise 4's second |
//! | Has seen one, so it is **among queues** | Only a small share of what it gets acked. The savings are kept for later |

use tessa_clock::{Budget, Mono};

use crate::engine::sender::tuning::{
    ACKS_PER_PROBE, ACKS_PER_SHARE, NOISY_ACKS_PER_PROBE, PROMISE, SEARCHES, SHARE, TRIALS,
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

    /// A message has met a queue, or the host has stalled and now adds its own backlog to the lines. Probes do not
    /// count, so a link that delays packets keeps a host among queues only until its flows have left.
    pub fn on_queue(&mut self, now: Mono) {
        self.among_queues_until = now + PROMISE;
    }

    pub fn is_among_queues(&self, now: Mono) -> bool {
        now < self.among_queues_until
    }

    /// Pays for a search's copy or probe.
    pub fn may_search(&mut self, need: Need, now: Mono) -> bool {
        self.pay(|it| &mut it.searches, need, now)
    }

    /// Pays for a trial's probe.
    pub fn may_try(&mut self, need: Need, now: Mono) -> bool {
        self.pay(|it| &mut it.trials, need, now)
    }

    fn pay(&mut self, savings: fn(&mut Extra) -> &mut Budget, need: Need, now: Mono) -> bool {
        let (budget, first) = match self.is_among_queues(now) {
            true => (&mut self.share, Need::Return),
            false => (savings(self), Need::Urgent),
        };
        if need == first { budget.take(now) } else { budget.take_spare(now) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn among_queues_a_host_adds_a_twentieth_of_what_is_acked_and_keeps_its_savings() {
        let (mut extra, now, mut added) = (Extra::new(), Mono::START + 60 * PROMISE, 0);
        for _ in 0..2000 {
            extra.on_queue(now);
            extra.on_ack(true);
            added += [Need::Urgent, Need::Spare, Need::Return]
                .map(|need| {
                    u32::from(extra.may_search(need, now)) + u32::from(extra.may_try(need, now))
                })
                .iter()
                .sum::<u32>();
        }
        assert_eq!(added, 16 + 1999 / 20);
        assert!((0..1200).all(|_| extra.may_search(Need::Urgent, now + PROMISE)));
    }
}
