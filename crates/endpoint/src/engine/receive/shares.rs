//! Shares out the work that callers cause before they have proved anything.
//!
//! Such a caller can claim any member's name and show any member's credential. What it cannot
//! choose is the end of its path, since the routers there have checked their hop fields. So when a
//! budget runs low, it is divided at each branch of the tree that the arriving paths form.

use std::time::Duration;

use foldhash::HashMap;
use tessa_clock::{Budget, Mono};
use tessa_wire::{IfId, Packet};

/// What has been spent is forgotten this often.
const PERIOD: Duration = Duration::from_secs(1);
/// At each branch, so much of a share is kept for a caller that has yet to come.
const NEWCOMER: f32 = 0.25;

pub(super) struct Shares {
    budget: Budget,
    /// What is shared out in one period: half of the budget. The rest goes to whoever comes first.
    reserve: f32,
    /// The first is the root. Only a call that is granted adds any.
    branches: Vec<Branch>,
    places: HashMap<(usize, IfId, IfId), usize>,
    period_end: Mono,
}

#[derive(Clone, Copy, Default)]
struct Branch {
    spent: u32,
    children: u32,
}

impl Shares {
    pub fn new(per_second: u64) -> Shares {
        let (budget, reserve) = (Budget::new(per_second, per_second), per_second as f32 / 2.0);
        let (branches, places) = Default::default();
        Shares { budget, reserve, branches, places, period_end: Mono(0) }
    }

    /// Spends one unit on `packet`, if the budget or its path's share allows.
    pub fn take(&mut self, packet: &Packet<&[u8]>, now: Mono) -> bool {
        self.budget.take_spare(now) || {
            let path = packet.scion_path().ok();
            let hops =
                path.iter().flat_map(|path| (0..path.meta().hops()).map(|at| path.hop_at(at)));
            self.take_share(hops.rev().map(|hop| (hop.ingress, hop.egress)), now)
        }
    }

    /// The same for the reserve, with the path's `hops` from this end backwards.
    fn take_share(&mut self, hops: impl Iterator<Item = (IfId, IfId)>, now: Mono) -> bool {
        if now >= self.period_end {
            (self.branches, self.period_end) = (vec![Branch::default()], now + PERIOD);
            self.places.clear();
        }
        let (mut chain, mut share) = (vec![0], self.reserve);
        let is_spent = |branch: Branch, share: f32| branch.spent as f32 >= share;
        // The last step ends the path, so that a near caller is one child among those behind it.
        for (ingress, egress) in hops.chain([(0, 0)]) {
            let parent = chain[chain.len() - 1];
            if is_spent(self.branches[parent], share) {
                return false;
            }
            let place = *self.places.entry((parent, ingress, egress)).or_insert_with(|| {
                self.branches[parent].children += 1;
                self.branches.push(Branch::default());
                self.branches.len() - 1
            });
            share /= self.branches[parent].children as f32 + NEWCOMER;
            chain.push(place);
        }
        // The budget is overdrawn rather than asked, so a call that adds branches always pays.
        let is_granted = !is_spent(self.branches[chain[chain.len() - 1]], share);
        if is_granted {
            self.budget.spend(1, now);
            chain.into_iter().for_each(|place| self.branches[place].spent += 1);
        }
        is_granted
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_caller_that_invents_hops_behind_itself_gains_nothing_and_fills_nothing() {
        let (mut shares, mut granted, mut others) = (Shares::new(2000), 0, 0);
        let shared = [(1, 0), (2, 3), (4, 5)];
        for call in 0..50_000 {
            let invented = shared.into_iter().chain([(6, 7), (call, 1), (call, 2)]);
            granted += u32::from(shares.take_share(invented, Mono::START));
        }
        while shares.take_share(shared.into_iter().chain([(0, 8)]), Mono::START) {
            others += 1;
        }
        assert!(granted <= 500 && others >= 100, "{granted} and {others}");
        assert!(shares.branches.len() < 2000);
    }
}
