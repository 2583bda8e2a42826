//! Keeps a flapping link down, so that it does not flood the whole network with link states.

use std::time::Duration;

use tessa_clock::Mono;
use tessa_store::Shelf;
use tessa_wire::{IfId, LinkTo};

use crate::context::Cx;
use crate::lookup::{is_cut_off, is_usable};

const FIRST_HOLD: Duration = Duration::from_millis(500);
const LONGEST_HOLD: Duration = Duration::from_secs(32);
/// A link that stays up this long is forgiven.
const FORGIVE_AFTER: Duration = Duration::from_secs(60);

/// One link's history. "Down" always counts at once. "Up" does too after a single failure; after
/// each further one, it must first last twice as long as before, unless the link is needed.
/// A needed link then flaps no faster than its routers can find it down.
#[derive(Default)]
pub(super) struct Damping {
    failures: u32,
    up_since: Option<Mono>,
    /// The far end has called since the last failure, so its own hold is over.
    called: bool,
}

impl Damping {
    pub fn on_down(&mut self, now: Mono) {
        if let Some(since) = self.up_since.take() {
            self.called = false;
            self.failures =
                if now - since >= FORGIVE_AFTER { 1 } else { self.failures.saturating_add(1) };
        }
    }

    /// The neighbour has opened a connection over the link. A parent cannot tell otherwise that
    /// its child needs it.
    pub fn on_called(&mut self) {
        self.called = true;
    }

    /// Returns from when the link may be announced as up.
    pub fn on_up(&mut self, now: Mono, is_needed: impl FnOnce() -> bool) -> Mono {
        let hold = match self.failures.checked_sub(2) {
            Some(doublings) => (FIRST_HOLD * (1 << doublings.min(16))).min(LONGEST_HOLD),
            None => Duration::ZERO,
        };
        let since = *self.up_since.get_or_insert(now);
        if now >= since + hold || self.called || is_needed() { since } else { since + hold }
    }
}

/// Whether this member is cut off without the link: from all cores, or as a core from that neighbour.
pub(crate) fn is_needed(cx: &Cx, id: IfId) -> bool {
    let Some(link) = cx.member.topology.interface(id) else { return false };
    match link.link_to {
        LinkTo::Core => !cx.store.starting_at(Shelf::Core, link.isd_as).any(|it| is_usable(cx, it)),
        LinkTo::Parent => is_cut_off(cx),
        LinkTo::Child | LinkTo::Peer => false,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn holds_double_up_to_a_limit_and_are_forgiven() {
        let (mut damping, mut now) = (Damping::default(), Mono(0));
        let mut flap = |up_for: u64| {
            let hold = damping.on_up(now, || false) - now;
            now += Duration::from_secs(up_for);
            damping.on_down(now);
            hold.as_millis()
        };
        let holds: Vec<_> = (0..10).map(|_| flap(1)).collect();
        assert_eq!(holds, [0, 0, 500, 1_000, 2_000, 4_000, 8_000, 16_000, 32_000, 32_000]);
        flap(60);
        assert_eq!(flap(1), 0);
    }
}
