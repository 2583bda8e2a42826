//! What each part of a route adds to the rating of a path over it.
//!
//! Most parts are on many of a peer's paths, so each is charged once for a comparison. That reads a few bytes for
//! a part, and more only for one that is suspect or may well be hostile.

use super::cost::BARRED;
use super::estimate::Estimate;
use super::suspects::Suspects;
use super::weighing::higher;
use crate::engine::sender::paths::{PartId, Paths};
use crate::engine::sender::tuning::{HEAVY_SCORE, PROOF};

/// A part's share of a [`Rating`](super::Rating), or that of all a path's parts.
#[derive(Clone, Copy, Default)]
pub(super) struct Charge {
    part: PartId,
    pub guilt: f32,
    pub exposure: f32,
    pub excess: f32,
    pub owed: u32,
    pub owed_as_suspect: u32,
    pub is_untried: bool,
    pub is_reported: bool,
    pub is_down: bool,
    is_suspect: bool,
}

/// The charges of the comparison that is under way, in the order of all its route's parts.
#[derive(Default)]
pub(super) struct Charges(Vec<Charge>);

impl Charges {
    /// Charges the parts of a peer's route.
    pub fn work_out(&mut self, estimate: &Estimate, suspects: &Suspects, paths: Paths) {
        let (route, links, all) = (paths.route(), paths.links(), &mut self.0);
        all.clear();
        all.extend(route.all_parts.iter().map(|&part| {
            let verdict = estimate.verdict(part);
            let owed = if verdict.guilt > 0.0 { verdict.owed } else { 0 };
            Charge { part, guilt: verdict.guilt, owed, ..Charge::default() }
        }));
        let place = |part| route.all_parts.binary_search(&part).ok();
        for place in route.unavoidable.iter().filter_map(|&part| place(part)) {
            (all[place].guilt, all[place].owed) = (0.0, 0);
        }
        for (part, exposure, owed) in suspects.iter().filter(|it| estimate.is_watched(it.0)) {
            if let Some(it) = place(part).map(|place| &mut all[place]) {
                (it.exposure, it.is_suspect) = (higher(it.exposure, exposure), true);
                it.owed_as_suspect = it.owed_as_suspect.max(owed);
            }
        }
        // No loss score passes a proof.
        let may_exceed =
            |it: &Charge| it.is_suspect || PROOF as f32 * it.guilt > HEAVY_SCORE.into();
        all.iter_mut().filter(|it| may_exceed(it)).for_each(|it| it.add_losses(estimate, paths));
        if links.has_reports() {
            for it in all.iter_mut().filter(|it| links.is_any_reported(&[it.part])) {
                (it.is_reported, it.is_down) = (true, links[it.part].down);
            }
        }
    }

    /// What the parts at these `places` come to, and a hash of them with this `salt`.
    #[inline]
    pub fn sum(&self, places: &[u16], salt: u32) -> (Charge, u32) {
        let (mut sum, mut hash) = (Charge::default(), salt);
        for it in places.iter().map(|&place| &self.0[usize::from(place)]) {
            hash = (hash ^ it.part).wrapping_mul(0x9e37_79b1);
            (sum.guilt, sum.exposure) = (sum.guilt + it.guilt, sum.exposure + it.exposure);
            (sum.excess, sum.owed) = (higher(sum.excess, it.excess), sum.owed.max(it.owed));
            sum.owed_as_suspect = sum.owed_as_suspect.max(it.owed_as_suspect);
            sum.is_untried |= it.is_untried;
            sum.is_reported |= it.is_reported;
            sum.is_down |= it.is_down;
        }
        (sum, hash)
    }
}

impl Charge {
    /// Adds what its part's loss score says.
    fn add_losses(&mut self, estimate: &Estimate, paths: Paths) {
        // Only a part that has lost this peer's messages can cost it the promise, whoever is blamed.
        let score = estimate.loss_score(self.part);
        let lost = score.lasting(paths.now) * if self.is_suspect { 1.0 } else { self.guilt };
        let is_heavy = lost > HEAVY_SCORE.into();
        if is_heavy && !paths.route().unavoidable.contains(&self.part) {
            (self.excess, self.owed) = (lost - f32::from(HEAVY_SCORE), self.owed.max(score.owed()));
        }
        let is_left = || paths.current().is_some_and(|key| !paths[key].parts.contains(&self.part));
        self.is_untried = (self.exposure > BARRED || self.is_suspect && is_heavy) && is_left();
    }
}
