//! What answers depend on in the replica's other affairs.

use std::cell::OnceCell;
use std::time::Duration;

use tessa_clock::Mono;
use tessa_path::set::Breadth;

use super::admission::Request;

/// How long after a replica's start news of the whole network may still be on its way.
const START_UP: Duration = Duration::from_secs(60);

/// How long after a link state or a loss of trust the segments that lead around it may still be on
/// their way. Members look at it within 3 s; then each on the way chooses and signs, and the last
/// registers.
pub(super) const DETOURS_WITHIN: Duration = Duration::from_secs(6);

#[derive(Clone, Default)]
pub(super) struct Conditions {
    /// How often the link states have changed, and when last.
    pub link_changes: u64,
    pub links_changed: Mono,
    /// [`LinkView::outlook`](crate::context::links::LinkView::outlook), if this turn has needed it.
    pub outlook: OnceCell<u64>,
    /// How many link states have come or gone. `link_changes` follows a moment later.
    pub records: u64,
    /// When keys were last replaced or lost their trust, if ever.
    pub trust_shrank: Option<Mono>,
    /// When the last completed round with a majority began, and whether a replica was missing.
    pub synced: Option<(Mono, bool)>,
    /// No such round is to be had, so the shelves are served as they are, marked partial.
    pub is_alone: bool,
    started: Mono,
}

impl Conditions {
    pub fn new(now: Mono) -> Conditions {
        Conditions { started: now, links_changed: now, ..Conditions::default() }
    }

    /// Whether the replica may not have heard of everybody yet.
    pub fn is_starting(&self, now: Mono) -> bool {
        now < self.started + START_UP
    }

    /// Whether beaconing has no reason to be at work everywhere.
    pub fn is_calm(&self, now: Mono) -> bool {
        !self.is_starting(now) && self.calm_from(false) <= now
    }

    /// A set that was read before this may yet gain detours. Links count only if one that is down
    /// has `reduced` it.
    pub fn calm_from(&self, reduced: bool) -> Mono {
        let last_change = self.trust_shrank.max(reduced.then_some(self.links_changed));
        last_change.map_or(Mono(0), |at| at + DETOURS_WITHIN)
    }

    /// Whether a replica was missing from a round with a majority that is recent enough for this
    /// request; `None` if there has been none.
    pub fn synced_for(&self, request: &Request) -> Option<bool> {
        let (began, is_short) = self.synced?;
        let is_whole = request.name.breadth == Breadth::All;
        let max_age = if is_whole { Duration::ZERO } else { request.max_age };
        (request.arrived - began <= max_age && request.follows(began)).then_some(is_short)
    }
}
