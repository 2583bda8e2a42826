//! How likely it is that one thing on a path is to blame for losses.

use std::time::Duration;

use tessa_clock::Mono;

/// The chance that a link, a local router or a peer's host is faulty.
///
/// A loss raises the doubt of everything on the path by Bayes' rule, so a part that is already
/// under suspicion takes most of the blame. Each later success lowers it by as much as it would
/// for a part that loses one packet in five, so about 60 in a row clear a real loss. Where
/// packets are being lost on all sides, one loss says little, and it takes several to make a suspect.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Doubt {
    /// Zero for a part in good standing.
    chance: f32,
    /// Losses blamed on it whose receipts have not turned up.
    strikes: u16,
    /// Receipts that have counted in its favour.
    credits: u16,
    /// The smallest packet lost. Smaller ones that pass prove nothing.
    size: u16,
    /// When the doubt arose.
    since: Mono,
    /// If a notice has named it, the time since which packets have vanished by that account.
    noticed: Option<Mono>,
    /// It is avoided and probed, until it is cleared.
    is_suspect: bool,
    /// Nothing has counted in its favour since it was last blamed.
    is_failing: bool,
    /// The last receipt that counted in its favour.
    credited: u32,
}

/// The chance that a part in good standing is faulty, and so the level at which one is cleared.
const PRIOR: f32 = 1e-7;
/// At this chance a part becomes a suspect. On a quiet network one loss is enough.
const SUSPECTED: f32 = 0.02;
/// Above this chance, a part is taken to be the cause.
const CONVICTED: f32 = 0.9;
const CEILING: f32 = 0.999;
/// The share of packets that pass the least faulty part which must still be avoided.
const PASS_RATE: f32 = 0.8;
/// A conviction that has stood this long outweighs any number of fresh suspicions.
const SETTLED: Duration = Duration::from_millis(500);
/// No false alarm outlasts the probes of this time.
const OUTAGE: Duration = Duration::from_millis(1200);
/// From this chance on, a part is a likely cause. Parts that always lie on one path share a chance.
const LIKELY: f32 = 0.2;
/// Short of a conviction, losses elsewhere say less than a path's own record over this time.
const LATELY: Duration = Duration::from_secs(2);
/// A router waits longer than this before it sends a notice, so a packet that passed and was sent
/// this shortly before refutes it.
const NOTICE_LAG: Duration = Duration::from_millis(30);

impl Doubt {
    pub fn exists(&self) -> bool {
        self.chance > 0.0
    }

    pub fn is_suspect(&self) -> bool {
        self.is_suspect
    }

    pub fn is_noticed(&self) -> bool {
        self.noticed.is_some() && self.is_convicted()
    }

    pub fn is_likely(&self) -> bool {
        self.chance >= LIKELY
    }

    pub fn is_convicted(&self) -> bool {
        self.chance >= CONVICTED
    }

    /// Whether it rests on a notice alone, so that one success ends it.
    pub fn is_hearsay(&self) -> bool {
        self.strikes == 0
    }

    /// Whether many probes would tell no more than a few: it rests on a notice alone, so that one
    /// success ends it, or the part is convicted and still passes nothing.
    pub fn needs_few_probes(&self) -> bool {
        self.strikes == 0 || self.is_convicted() && self.is_failing
    }

    /// Whether it has stood for long enough to be more than a passing delay.
    pub fn is_settled(&self, now: Mono) -> bool {
        self.is_suspect && now - self.since > SETTLED
    }

    /// Whether it has stood for so long that the part really was out.
    pub fn is_outage(&self, now: Mono) -> bool {
        self.is_suspect && now - self.since > OUTAGE
    }

    /// When the part failed, if that is certain by now.
    pub fn failed_at(&self, now: Mono) -> Option<Mono> {
        (self.is_convicted() && self.is_settled(now)).then_some(self.since)
    }

    /// Whether a path on which a packet sent at `answered` arrived, in a route that last lost one at
    /// `lost`, is a better bet than one that is not known, although it crosses this part.
    pub fn is_outweighed(&self, answered: Mono, lost: Mono) -> bool {
        !self.is_convicted() && answered >= self.since - LATELY && lost < self.since - LATELY
    }

    pub fn size(&self) -> u16 {
        self.size
    }

    /// Whether it accounts for the loss of a message sent at `sent`. It does not for one that took
    /// it long after it came under suspicion: every other way must have looked as bad.
    pub fn explains(&self, sent: Mono) -> bool {
        self.is_likely() && (self.noticed.is_some() || sent < self.since + SETTLED / 2)
    }

    /// Whether it rests on so few losses, or so small a share, that it means nothing where losses
    /// are common.
    pub fn is_slight(&self) -> bool {
        self.noticed.is_none() && (self.strikes < 4 || self.credits / 6 > self.strikes)
    }

    /// The delay that a sender would rather bear than cross this part. Where losses are common, other
    /// paths have them too, and longer ones would add to the load that causes them.
    pub fn penalty(&self, is_noisy: bool, now: Mono) -> Duration {
        if !self.is_suspect {
            Duration::ZERO
        } else if is_noisy && !self.is_likely() {
            Duration::from_millis(10)
        } else if self.is_convicted() && self.is_settled(now) {
            Duration::from_secs(10)
        } else {
            Duration::from_micros(300_000 + (self.chance * 3e6) as u64)
        }
    }

    /// The chance that at least one of `parts` is faulty, each counted by its weight.
    pub fn any(parts: impl Iterator<Item = (Doubt, f32)>) -> f32 {
        parts.map(|(part, weight)| part.chance.max(PRIOR) * weight).sum::<f32>().min(1.0)
    }

    /// A packet of `size` bytes was lost on a path whose parts had the joint chance `any`, where
    /// sound paths lose the share `noise`. Returns whether this part took a strike: it does not if
    /// others explain the loss.
    pub fn blame(&mut self, any: f32, noise: f32, size: u16, now: Mono) -> bool {
        if !self.exists() {
            if any >= CONVICTED {
                return false;
            }
            *self = Doubt { size, since: now, ..Doubt::default() };
        }
        let least = if noise > 0.0 { PRIOR } else { SUSPECTED };
        self.chance =
            (self.chance.max(PRIOR) / any.max(any + noise * (1.0 - any))).clamp(least, CEILING);
        if self.chance >= SUSPECTED && !self.is_suspect {
            (self.is_suspect, self.since, self.credits) = (true, now, 0);
        }
        self.strikes = self.strikes.saturating_add(1);
        (self.size, self.is_failing) = (self.size.min(size), true);
        true
    }

    /// An unsigned notice says that this part is down. One later success refutes it, unless a
    /// real loss has confirmed it by then.
    pub fn hint(&mut self, now: Mono) {
        if !self.is_suspect {
            *self = Doubt { is_suspect: true, since: now - NOTICE_LAG, ..Doubt::default() };
        }
        self.noticed = Some(now - NOTICE_LAG);
        self.chance = self.chance.max(0.99);
        self.size = 0;
    }

    /// A packet that this part took a strike for had only been slow. That refutes no notice.
    pub fn forgive(&mut self) {
        self.strikes = self.strikes.saturating_sub(1);
        if self.strikes == 0 && self.noticed.is_none() {
            *self = Doubt::default();
        }
    }

    /// A packet of `size` bytes, sent at `sent`, has crossed this part, and `receipt` has crossed
    /// back. A receipt counts once, however many packets it answers: the loss may be on its way.
    pub fn credit(&mut self, size: u16, sent: Mono, receipt: u32) {
        let since = if self.is_suspect { self.noticed.unwrap_or(self.since) } else { Mono(0) };
        if !self.exists() || size < self.size || sent < since || receipt == self.credited {
            return;
        }
        (self.credited, self.is_failing) = (receipt, false);
        self.credits = self.credits.saturating_add(1);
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
        let any = Doubt::any(path.iter().map(|&part| (parts[part], 1.0)));
        for &part in path {
            parts[part].blame(any, 0.0, size, Mono(0));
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
    fn a_late_receipt_from_before_a_notice_does_not_refute_it() {
        let mut link = [Doubt::default()];
        lose(&mut link, &[0], 100);
        link[0].hint(Mono::START);
        link[0].forgive();
        link[0].credit(100, Mono::START - 2 * NOTICE_LAG, 1);
        assert!(link[0].is_convicted());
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
