//! A member that was banned and has a chain again.
//!
//! Its grants then count again. What it has revoked meanwhile may have found no relay that knew its
//! keys, so the grants wait a moment.

use std::time::Duration;

use tessa_clock::Wall;
use tessa_wire::IsdAs;

use super::TrustStore;

/// From its new chain's arrival here, a member that was banned has this long to spread its revocations.
const RETURN_TIME: Duration = Duration::from_secs(3);
/// A chain that comes so soon after the ban or lift is part of catching up, and no return.
const CATCHING_UP: Duration = Duration::from_secs(1);

impl TrustStore {
    /// Notes that the member's ban, its lift or a chain has come. It `was_certified` until now or not.
    pub(super) fn follow_return(&mut self, member: IsdAs, was_certified: bool, now: Wall) {
        let (is_certified, is_banned) = (self.is_certified(member, now), self.is_banned(member));
        let Some(held) = self.members.get_mut(&member) else { return };
        let was_away = held.away_since.is_some_and(|since| now - since > CATCHING_UP);
        if was_away && is_certified && !was_certified {
            held.returned_at = Some(now);
            self.next_change = self.next_change.into_iter().chain([now + RETURN_TIME]).min();
        }
        held.away_since.take_if(|_| is_certified && !is_banned);
    }

    /// Whether none of the member's grants counts yet.
    pub(crate) fn awaits_revocations(&self, member: IsdAs, now: Wall) -> bool {
        let returned_at = self.members.get(&member).and_then(|it| it.returned_at);
        returned_at.is_some_and(|at| (at..at + RETURN_TIME).contains(&now))
    }

    /// When each such wait ends.
    pub(super) fn returns(&self) -> impl Iterator<Item = Wall> {
        self.members.values().filter_map(|it| Some(it.returned_at? + RETURN_TIME))
    }
}
