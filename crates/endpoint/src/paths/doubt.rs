//! How likely it is that one thing on a path is to blame for losses.

use std::time::Duration;

use tessa_clock::Mono;

/// The chance that a link, a local router or a peer's host is faulty.
///
/// A loss raises the doubt of everything on the path by Bayes' rule, so a part that is already
/// under suspicion takes most of the blame. Each later success lowers it by as much as it would
/// for a part that loses one packet in five, so about 60 in a row clear a real loss.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Doubt {
    /// Zero for a part in good standing.
    chance: f32,
    /// Losses blamed on it whose receipts have not turned up.
    strikes: u16,
    /// The smallest packet lost. Smaller ones that pass prove nothing.
    size: u16,
    /// When the doubt arose.
    since: Mono,
    /// The last receipt that counted in its favour.
    credited: u32,
}

/// The chance that a part in good standing is faulty, and so the level at which one is cleared.
const PRIOR: f32 = 1e-7;
/// The least chance of a part that a loss has touched.
const SUSPECTED: f32 = 0.02;
/// Above this chance, a part is taken to be the cause.
const CONVICTED: f32 = 0.9;
const CEILING: f32 = 0.999;
/// The share of packets that pass the least faulty part which must still be avoided.
const PASS_RATE: f32 = 0.8;
/// A conviction that has stood this long outweighs any number of fresh suspicions.
const SETTLED: Duration = Duration::from_millis(500);
/// A router waits longer than this before it sends a notice, so a packet that passed and was sent
/// this shortly before refutes it.
const NOTICE_LAG: Duration = Duration::from_millis(30);

impl Doubt {
    pub fn exists(&self) -> bool {
        self.chance > 0.0
    }

    pub fn is_convicted(&self) -> bool {
        self.chance >= CONVICTED
    }

    /// Whether it rests on a notice alone, so that one success ends it.
    pub fn is_hearsay(&self) -> bool {
        self.strikes == 0
    }

    pub fn size(&self) -> u16 {
        self.size
    }

    /// The delay that a sender would rather bear than cross this part.
    pub fn penalty(&self, now: Mono) -> Duration {
        if !self.exists() {
            Duration::ZERO
        } else if self.is_convicted() && now - self.since > SETTLED {
            Duration::from_secs(10)
        } else {
            Duration::from_micros(300_000 + (self.chance * 3e6) as u64)
        }
    }

    /// The chance that at least one of `parts` is faulty.
    pub fn any(parts: impl Iterator<Item = Doubt>) -> f32 {
        let none: f64 = parts.map(|part| 1.0 - f64::from(part.chance.max(PRIOR))).product();
        (1.0 - none) as f32
    }

    /// A packet of `size` bytes was lost on a path whose parts had the joint chance `any`.
    /// Returns whether this part took a strike: it does not if others explain the loss.
    pub fn blame(&mut self, any: f32, size: u16, now: Mono) -> bool {
        if !self.exists() {
            if any >= CONVICTED {
                return false;
            }
            *self = Doubt { size, since: now, ..Doubt::default() };
        }
        self.chance = (self.chance.max(PRIOR) / any).clamp(SUSPECTED, CEILING);
        self.strikes = self.strikes.saturating_add(1);
        self.size = self.size.min(size);
        true
    }

    /// An unsigned notice says that this part is down. One later success refutes it, unless a
    /// real loss has confirmed it by then.
    pub fn hint(&mut self, now: Mono) {
        if !self.exists() {
            self.since = now - NOTICE_LAG;
        }
        self.chance = self.chance.max(0.99);
        self.size = 0;
    }

    /// A packet that this part took a strike for had only been slow.
    pub fn forgive(&mut self) {
        self.strikes = self.strikes.saturating_sub(1);
        if self.strikes == 0 {
            *self = Doubt::default();
        }
    }

    /// A packet of `size` bytes, sent at `sent`, has crossed this part, and `receipt` has crossed
    /// back. A receipt counts once, however many packets it answers: the loss may be on its way.
    pub fn credit(&mut self, size: u16, sent: Mono, receipt: u32) {
        if !self.exists() || size < self.size || sent < self.since || receipt == self.credited {
            return;
        }
        self.credited = receipt;
        self.chance = self.chance * PASS_RATE / (1.0 - self.chance * (1.0 - PASS_RATE));
        if self.strikes == 0 || self.chance < PRIOR {
            *self = Doubt::default();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn lose(parts: &mut [Doubt], path: &[usize], size: u16) {
        let any = Doubt::any(path.iter().map(|&part| parts[part]));
        for &part in path {
            parts[part].blame(any, size, Mono(0));
        }
    }

    #[test]
    fn the_part_common_to_failed_paths_is_convicted() {
        let mut parts = [Doubt::default(); 7];
        lose(&mut parts, &[0, 1, 2], 100);
        lose(&mut parts, &[3, 1, 4], 100);
        lose(&mut parts, &[5, 1, 6], 100);
        let convicted: Vec<_> = (0..7).filter(|&part| parts[part].is_convicted()).collect();
        assert_eq!(convicted, [1]);
        assert!(!parts[5].exists(), "a loss that is explained casts no new doubt");
    }

    #[test]
    fn clearing_takes_many_successes_of_the_lost_size() {
        let mut parts = [Doubt::default(); 5];
        lose(&mut parts, &[0, 1, 2, 3, 4], 1400);
        (1..1000).for_each(|receipt| parts[0].credit(300, Mono(1), receipt));
        (50..1000).for_each(|packet| parts[0].credit(1400, Mono(1), packet / 20));
        assert!(parts[0].exists());
        (50..70).for_each(|receipt| parts[0].credit(1400, Mono(1), receipt));
        assert!(!parts[0].exists());
    }

    #[test]
    fn one_later_success_refutes_a_hint() {
        let mut link = Doubt::default();
        link.hint(Mono::START);
        link.credit(100, Mono::START - 2 * NOTICE_LAG, 1);
        assert!(link.is_convicted());
        link.credit(100, Mono::START, 2);
        assert!(!link.exists());
    }
}
