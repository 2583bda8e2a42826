//! How long news is kept from a child, so that a rollover does not wake all processes at once.

use std::time::Duration;

use tessa_trust::Material;
use tessa_wire::IsdAs;

use super::live;
use crate::context::Cx;

/// How long a core keeps other domains' news from its children. A rollover's chains come from
/// several CAs, and so wake the many processes below it once, and after the cores have had their turn.
const FOREIGN_WAIT: Duration = Duration::from_millis(300);

/// New keys bring every replica and host a few milliseconds of work at once, and lookups follow. So
/// members hear of them in turn, over this long for each piece (`journal/new-keys-by-cause.md`). The
/// domain's own members have segments to sign, and take a quarter of that.
const SPREAD_PER_PIECE: Duration = Duration::from_millis(16);

/// With [`FOREIGN_WAIT`], that ends when the replaced TRC does at the earliest.
const LONGEST_SPREAD: Duration = Duration::from_millis(1_700);

pub(super) struct Hold {
    is_foreign: bool,
    has_new_keys: bool,
}

impl Hold {
    /// For the news after the generation `since`, unless it cannot wait or need not.
    pub fn of(cx: &Cx, since: u64) -> Option<Hold> {
        let mut hold = Hold { is_foreign: true, has_new_keys: false };
        for (_, piece) in live(cx, since) {
            if let Material::Decision(_) = piece {
                return None;
            }
            hold.is_foreign &= piece.isd() != cx.me.isd();
            let superseded = cx.trust.last_superseded(piece.isd());
            hold.has_new_keys |= superseded.is_some_and(|at| cx.now.wall < at + FOREIGN_WAIT);
        }
        (hold.has_new_keys || hold.is_foreign && cx.member.topology.core).then_some(hold)
    }

    /// For so many `pieces`. Each member has the same turn at all of its parents, which have waited
    /// for their own already.
    pub fn of_child(&self, cx: &Cx, child: IsdAs, pieces: usize) -> Duration {
        let turn = |member: IsdAs| fastrand::Rng::with_seed(member.0).f32();
        let (wait, passed) = match cx.member.topology.core {
            true => (FOREIGN_WAIT * u32::from(self.is_foreign), 0.0),
            false => (Duration::ZERO, turn(cx.me)),
        };
        let pieces = if self.has_new_keys { pieces as u32 } else { 0 };
        let spread = (SPREAD_PER_PIECE * pieces).min(LONGEST_SPREAD);
        let spread = if self.is_foreign { spread } else { spread / 4 };
        wait + spread.mul_f32((turn(child) - passed).max(0.0))
    }
}
