//! Keeping to the paths that a peer prefers, for as long as that costs no failover.
//!
//! Its route has the other paths all the same, so leaving the preferred ones needs no lookup and no new search.

use std::time::Duration;

use tessa_clock::Mono;
use tessa_path::{PeerPolicy, Policy};

use super::choice::{Judged, Paths};
use super::peer::Peer;
use super::tuning::UNCONFIRMED;
use super::{Context, PROMISE, Sender};
use crate::{Address, EndpointId};

/// Once a search has tried them, no rung that would end later than this keeps to them. A shorter silence may be a stall.
const PATIENCE: Duration = Duration::from_millis(PROMISE.as_millis() as u64 / 3);
/// A path that is so much slower than usual, or holds messages for so long, has a queue that a spare may lack.
const MOST_WAIT: Duration = Duration::from_millis(PROMISE.as_millis() as u64 / 5);

#[derive(Default)]
pub(super) struct Preference {
    policy: Option<PeerPolicy>,
    /// Once one has been given up, none is taken before this, since a bad path may still pass a packet.
    not_before: Mono,
    /// The paths that it kept out have yet to be probed.
    lacks_probes: bool,
}

impl Sender {
    pub fn prefer(&mut self, from: EndpointId, to: Address, policy: Option<PeerPolicy>) {
        let Some(&session) = self.flows.get(&(from, to)) else { return };
        let (now, steering) =
            (self.cx.now.mono, &mut self.peers[self.cx.sessions[session].peer].steering);
        if now >= steering.preference.not_before && steering.preference.policy != policy {
            (steering.preference.policy, steering.plan_at) = (policy, now);
        }
    }
}

impl Peer {
    /// Leaves only the preferred `paths`, or else gives the preference up.
    pub fn keep_preferred(&mut self, paths: &mut Paths, cx: &Context) {
        let Some(policy) = &self.steering.preference.policy else { return };
        let (now, route, policy) =
            (cx.now.mono, &cx.routes.all[self.route], Policy::default().and(policy));
        let is_preferred = |it: &Judged| policy.check(route.path(it.place).hops()).is_ok();
        let preferred: Paths = paths.iter().copied().filter(is_preferred).collect();
        let is_sound = |it: &&Judged| {
            let wait = it.surplus + self.toll(it.place, cx).as_secs_f32();
            !it.is_noticed && !it.is_convicted() && wait < MOST_WAIT.as_secs_f32()
        };
        let (sound, search) = (preferred.iter().filter(is_sound).count(), &self.steering.search);
        let has_spare = preferred.iter().filter(is_sound).any(|it| it.key != Some(search.lost_on));
        let is_spent =
            (search.rung > 1 || !has_spare) && now + self.rto(cx) > search.since + PATIENCE;
        if sound <= usize::from(self.steering.is_protected)
            || self.is_searching() && (search.is_late || is_spent)
            || now < self.steering.greeted.1
        {
            self.steering.preference =
                Preference { policy: None, not_before: now + UNCONFIRMED, lacks_probes: true };
        } else {
            *paths = preferred;
        }
    }

    /// Lets the paths that a preference has kept out catch up with the search.
    pub fn probe_unpreferred(&mut self, cx: &mut Context) {
        if std::mem::take(&mut self.steering.preference.lacks_probes) {
            self.probe_new_paths(cx);
        }
    }
}
