//! How much work others may cause, and how it is shared out among them.

use std::collections::BTreeMap;

use tessa_clock::{Budget, Mono};

/// Units a second and at once, for all together and for each.
#[derive(Clone, Copy)]
pub(super) struct Limits {
    all: (u64, u64),
    each: (u64, u64),
}

/// Requests that pass a replica, by the member that signed them. Each passes twice, and costs up to
/// half a millisecond each time: so a quarter of a processor in all.
pub(super) const PASSES: Limits = Limits { all: (500, 2_000), each: (100, 800) };
/// Requests that a replica makes, by host. Two replicas stay within their member's [`PASSES`].
pub(super) const ASKS: Limits = Limits { all: (25, 400), each: (20, 200) };
/// Requests that do not verify, by link. Past that, the link's are not looked at.
pub(super) const FORGERIES: Budget = Budget::new(20, 100);
/// Whole maps that a replica sends, by member or host. One of 420 members has 270 KB.
pub(super) const COPIES: Limits = Limits { all: (50, 400), each: (1, 16) };
/// Lists that are taken from a member, each of which every follower checks.
pub(super) const OWN_LISTS: Budget = Budget::new(1, 8);
/// Lists that are taken from a core or a sibling. The burst is the map of 8,192 members.
pub(super) const RELAYED_LISTS: Budget = Budget::new(500, 8_192);

/// A rate of work, of which nobody can take all. Once half of the burst is gone, the other half is
/// left for newcomers: each may use only an eighth of its own burst, and a unit costs so much more that
/// each gets just under an equal part of the rate.
pub(super) struct Shares<K> {
    limits: Limits,
    all: Budget,
    full: Budget,
    /// Those that have had some lately, and so no more than `all` allows.
    each: BTreeMap<K, Budget>,
}

impl<K: Ord> Shares<K> {
    pub fn new(limits: Limits) -> Shares<K> {
        let [all, full] = [limits.all, limits.each].map(|(rate, burst)| Budget::new(rate, burst));
        Shares { limits, all, full, each: BTreeMap::new() }
    }

    /// Whether [`Shares::take`] would succeed.
    pub fn allows(&self, key: &K, now: Mono) -> bool {
        let own = self.each.get(key).unwrap_or(&self.full).available(now);
        let burst = self.full.available(now);
        self.all.available(now) > 0 && own > if self.is_ample(now) { 0 } else { burst - burst / 8 }
    }

    /// Spends one unit of `key`'s share if it has one, and says whether it had.
    pub fn take(&mut self, key: K, now: Mono) -> bool {
        let (is_allowed, price) = (self.allows(&key, now), self.price(now));
        if is_allowed {
            self.each.retain(|_, it| it.available(now) < self.full.available(now));
            self.each.entry(key).or_insert(self.full).spend(price, now);
            self.all.spend(1, now);
        }
        is_allowed
    }

    fn is_ample(&self, now: Mono) -> bool {
        2 * self.all.available(now) as u64 > self.limits.all.1
    }

    fn price(&self, now: Mono) -> usize {
        let (Limits { all, each }, takers) = (self.limits, self.each.len() as u64);
        if self.is_ample(now) { 1 } else { 1 + (takers * each.0 / all.0) as usize }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn members_that_flood_together_leave_a_modest_one_its_share() {
        for flooders in [1, 2, 4, 8, 20, 40] {
            let (mut shares, mut served) = (Shares::new(PASSES), 0);
            for ms in 0..20_000 {
                let now = Mono(0) + Duration::from_millis(60_000 + ms);
                served += (1..=flooders).filter(|&it| shares.take(it, now)).count();
                // A host that asks for four ways, every second.
                for _ in 0..if ms % 1_000 == 999 { 8 } else { 0 } {
                    assert!(shares.take(0, now), "{flooders} flood, at {ms} ms");
                }
            }
            assert!(served <= (flooders * (800 + 20 * 100)).min(2_000 + 20 * 500), "{served}");
        }
    }
}
