//! Tells when the first lane has more work than one thread should.

use std::time::Duration;

use tessa_clock::Mono;

/// How often that is judged: long enough to tally sparse members, and short against a sender's deadline.
pub(super) const REVIEW_EVERY: Duration = Duration::from_millis(100);
/// With fewer packets than this between reviews, whatever keeps the thread busy is not its members.
const FEW_PACKETS: usize = 2000;

/// It goes by the thread's processor time. On a machine with no core to spare a thread gets little, however
/// much work it has, and more threads would only add wake-ups.
#[derive(Default)]
pub(super) struct Strain {
    since: Mono,
    packets: usize,
    /// The processor time at the last review, if there were packets enough to ask for it.
    spent: Option<Duration>,
}

impl Strain {
    /// Notes a turn. At a review, returns whether the thread has run for three quarters of the time, which
    /// leaves it room to hand members over.
    pub fn note(
        &mut self,
        packets: usize,
        now: Mono,
        spent: impl FnOnce() -> Option<Duration>,
    ) -> Option<bool> {
        self.packets += packets;
        let length = now - self.since;
        if length < REVIEW_EVERY {
            return None;
        }
        let spent = (self.packets >= FEW_PACKETS).then(spent).flatten();
        let before = std::mem::replace(self, Strain { since: now, packets: 0, spent });
        Some(spent.zip(before.spent).is_some_and(|(after, before)| after - before > length * 3 / 4))
    }

    pub fn next_review(&self) -> Mono {
        self.since + REVIEW_EVERY
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_thread_that_has_a_core_and_fills_it_with_packets_is_strained() {
        for (packets, percent, expected) in [(9000, 90, true), (9000, 40, false), (90, 90, false)] {
            let mut strain = Strain::default();
            let reviews = [1, 2].map(|count| {
                let time = REVIEW_EVERY * count;
                strain.note(packets, Mono::START + time, || Some(time * percent / 100))
            });
            assert_eq!(reviews, [Some(false), Some(expected)]);
        }
    }
}
