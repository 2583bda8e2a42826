//! Which routes must have their paths judged again, because keys may have lost their trust.

use std::time::Duration;

use tessa_clock::{Mono, Now};
use tessa_trust::{Material, Trc, TrustStore};

use super::routes::Routes;
use super::verdicts::DISTRUST_GRACE;
use super::{OVERDUE, RouteId};

/// A domain's new certificates come in several batches. Paths are judged once none has come for
/// this long, and no later than that after the first.
const DELAY: Duration = Duration::from_millis(250);
const LONGEST_DELAY: Duration = Duration::from_millis(1_000);

pub(super) struct Doubts {
    /// The trust store's counts, when they were last acted on.
    warnings: u64,
    generation: u64,
    routes: Vec<RouteId>,
    since: Mono,
    due: Mono,
}

impl Doubts {
    pub fn new(trust: &TrustStore) -> Doubts {
        Doubts {
            warnings: trust.warnings(),
            generation: trust.generation(),
            routes: Vec::new(),
            since: Mono(0),
            due: Mono::NEVER,
        }
    }

    /// The trust store has changed.
    pub fn on_trust(&mut self, trust: &TrustStore, routes: &Routes, Now { mono: now, wall }: Now) {
        let before = std::mem::replace(&mut self.warnings, trust.warnings());
        let mut news = trust.since(std::mem::replace(&mut self.generation, trust.generation()));
        if before == self.warnings {
            return;
        }
        if self.routes.is_empty() {
            (self.since, self.due) = (now, Mono::NEVER);
        }
        self.routes = routes.by_destination().collect();
        // A host that hears of new roots late has no time left for the old paths, and a decision
        // leaves none.
        let is_late =
            |trc: &Trc| trc.payload().replaces_at() + DISTRUST_GRACE < wall + LONGEST_DELAY;
        let is_urgent = |piece: &Material| match piece {
            Material::Decision(it) => it.is_by_root() && it.restricts(),
            Material::Trc(trc) => is_late(trc),
            Material::Chain(_) | Material::Roster(_) => false,
        };
        self.due = if self.due <= now - OVERDUE
            || news.any(|(_, piece)| is_urgent(piece))
            || trust.warned_of(before).filter_map(|isd| trust.latest(isd, wall)).any(is_late)
        {
            now - OVERDUE
        } else {
            (now + DELAY).min(self.since + LONGEST_DELAY)
        };
    }

    pub fn next_due(&self) -> Mono {
        if self.routes.is_empty() { Mono::NEVER } else { self.due }
    }

    /// A route to judge now.
    pub fn take_due(&mut self, now: Mono) -> Option<RouteId> {
        self.routes.pop_if(|_| self.due <= now)
    }
}
