//! Pays for all that a host sends because of trouble: the copies and probes of searches, and the probes of trials.
//!
//! **Trouble never multiplies traffic.** Silence can mean a loss or a queue. More packets help against a loss, but
//! lengthen a queue, in which other hosts' packets then time out too. So there are two purses:
//!
//! | A peer that | Spends |
//! | --- | --- |
//! | Has met no queue | The host's savings, which let it find and prove a path within promise 4's second |
//! | [Has met one](crate::engine::sender::admission::Pressure::has_met_queue) | Only a small share of what the host gets acked |

use tessa_clock::{Budget, Mono};

use crate::engine::sender::tuning::{
    ACKS_PER_PROBE, ACKS_PER_SHARE, NOISY_ACKS_PER_PROBE, SEARCHES, SHARE, TRIALS,
};

/// One host's budgets.
pub struct Extra {
    /// The savings.
    searches: Budget,
    trials: Budget,
    /// The share of its acked messages.
    share: Budget,
}

/// How much a copy or a probe is needed.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Need {
    /// Promise 4 rests on it, so it may have the last of the savings.
    Urgent,
    /// It leaves half of them.
    Spare,
    /// So does a probe for a peer's return. But of the share that has the last, since a peer's home path loads the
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
        Extra { searches: SEARCHES, trials: TRIALS, share: SHARE }
    }

    /// Takes the ack of a message's packet. It earns more for trials while the network `is_noisy`.
    #[inline]
    pub fn on_ack(&mut self, is_noisy: bool) {
        self.searches.earn_one_in(ACKS_PER_PROBE);
        self.trials.earn_one_in(if is_noisy { NOISY_ACKS_PER_PROBE } else { ACKS_PER_PROBE });
        self.share.earn_one_in(ACKS_PER_SHARE);
    }

    /// Pays for a search's copy or probe, for a peer that may be `among_queues`.
    pub fn may_search(&mut self, need: Need, among_queues: bool, now: Mono) -> bool {
        pay([&mut self.share, &mut self.searches], among_queues, need, now)
    }

    /// The same for the probe of a trial.
    pub fn may_try(&mut self, need: Need, among_queues: bool, now: Mono) -> bool {
        pay([&mut self.share, &mut self.trials], among_queues, need, now)
    }
}

fn pay([share, savings]: [&mut Budget; 2], among_queues: bool, need: Need, now: Mono) -> bool {
    let (budget, first) =
        if among_queues { (share, Need::Return) } else { (savings, Need::Urgent) };
    if need == first { budget.take(now) } else { budget.take_spare(now) }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn among_queues_a_host_adds_a_twentieth_of_what_is_acked_and_keeps_its_savings() {
        let (mut extra, now, mut added) = (Extra::new(), Mono::START, 0);
        for _ in 0..2000 {
            extra.on_ack(true);
            for need in [Need::Urgent, Need::Spare, Need::Return] {
                added += u32::from(extra.may_search(need, true, now));
                added += u32::from(extra.may_try(need, true, now));
            }
        }
        assert_eq!(added, 16 + 1999 / 20);
        assert!((0..1200).all(|_| extra.may_search(Need::Urgent, false, now)));
    }
}
