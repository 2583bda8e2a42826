//! Keeping to the paths that a peer prefers, for as long as one of them works.
//!
//! A stall of either host looks like a failure of every path, and only a packet on another path could tell them
//! apart at once. So a doubt must outlast a stall before those are used. They are in the route all along, and need no
//! lookup then. A [`trial`](super::trial) brings the peer back. See `journal/keeping-to-shared-paths.md`.

use std::time::Duration;

use tessa_clock::Mono;
use tessa_path::{PeerPolicy, Policy};

use super::choice::{Judged, Paths};
use super::flight::{Cargo, Sent};
use super::peer::Peer;
use super::route::Request;
use super::tuning::{FEW, RETRY, UNCONFIRMED};
use super::{Context, PROMISE, Sender};
use crate::{Address, EndpointId};

/// A shorter trouble may be a stall. The rest of promise 4's second is enough for a search of the other paths.
const PATIENCE: Duration = Duration::from_millis(PROMISE.as_millis() as u64 / 3);
/// A path that is so much slower than usual, or holds messages for so long, has a queue that a spare may lack.
const MOST_WAIT: f32 = PROMISE.as_secs_f32() / 5.0;

#[derive(Default)]
pub(super) struct Preference {
    policy: Option<Policy>,
    standing: Standing,
    /// It has returned to its paths, and they are on probation until then.
    probation: Mono,
}

#[derive(Clone, Copy, Default)]
enum Standing {
    #[default]
    Kept,
    /// Too few of its paths have seemed sound `since` then. They are judged again when that is `due`.
    Doubted { since: Mono, due: Mono },
    /// All paths are used, `until` then at least. The search has yet to take in the others, if that is `due`.
    Left { until: Mono, due: Mono },
}

/// What has waited `since` then still has time for a probe of the other paths, and for its way.
fn last_chance(since: Mono, rto: Duration) -> Mono {
    since + PROMISE - rto * 3 / 2
}

impl Preference {
    /// A narrow line passes any trial once it has been left. It shows by a queue, or by failing again.
    fn left(&self, is_queued: bool, now: Mono) -> Standing {
        let may_be_narrow = is_queued || now < self.probation;
        Standing::Left { until: if may_be_narrow { now + UNCONFIRMED } else { now }, due: now }
    }

    #[inline]
    pub fn due(&self) -> Mono {
        match self.standing {
            Standing::Kept => Mono::NEVER,
            Standing::Doubted { due, .. } | Standing::Left { due, .. } => due,
        }
    }
}

impl Sender {
    pub fn prefer(&mut self, from: EndpointId, to: Address, policy: Option<PeerPolicy>) {
        let Some(&session) = self.flows.get(&(from, to)) else { return };
        let (peer, routes) = (&mut self.peers[self.cx.sessions[session].peer], &mut self.cx.routes);
        let policy = policy.map(|it| Policy::default().and(&it));
        if peer.steering.preference.policy == policy {
            return;
        }
        // The route was looked up with no thought of the peer, and may lack a path for it, or a spare.
        let paths = routes.all[peer.route].paths.iter();
        if policy
            .as_ref()
            .is_some_and(|it| paths.filter(|path| it.check(path.hops()).is_ok()).count() < 2)
        {
            routes.requests.push_back(Request::More { route: peer.route, avoid: Vec::new() });
        }
        peer.steering.preference = Preference { policy, ..Preference::default() };
        peer.steering.plan_at = self.cx.now.mono;
    }
}

impl Peer {
    /// Marks the preferred `paths`, and leaves only those unless they have failed.
    pub fn keep_preferred(&mut self, paths: &mut Paths, cx: &Context) {
        let Some(policy) = &self.steering.preference.policy else { return };
        let route = &cx.routes.all[self.route];
        for it in paths.iter_mut() {
            it.is_preferred = policy.check(route.path(it.place).hops()).is_ok();
        }
        let preferred: Paths = paths.iter().copied().filter(|it| it.is_preferred).collect();
        if preferred.is_empty() && matches!(self.steering.preference.standing, Standing::Kept) {
            // None has failed it, so one that turns up needs no trial.
            return;
        }
        let (standing, preference) = (self.standing(&preferred, cx), &mut self.steering.preference);
        let before = std::mem::replace(&mut preference.standing, standing);
        if !matches!(standing, Standing::Left { .. }) {
            *paths = preferred;
            if matches!(before, Standing::Left { .. }) {
                preference.probation = cx.now.mono + UNCONFIRMED;
            }
        }
    }

    /// What becomes of the preference, by what is known of the `preferred` paths.
    fn standing(&self, preferred: &[Judged], cx: &Context) -> Standing {
        let (now, steering) = (cx.now.mono, &self.steering);
        let enough = |is_good: &dyn Fn(&Judged) -> bool| {
            preferred.iter().filter(|it| is_good(it)).count() > usize::from(steering.is_protected)
        };
        let is_silent = steering.greeted.0 > 0
            || self.is_searching() && preferred.iter().all(|it| !it.has_answered);
        // Where all paths in use lose packets, the blame falls on what they have in common.
        let is_accused = |&id: &_| cx.health.estimate.convicted_at(id).is_some();
        let is_lossy = |it: &Judged| {
            let parts = cx.routes.all[self.route].parts(it.place);
            it.is_convicted() || usize::from(it.lost) >= FEW && parts.iter().any(is_accused)
        };
        let delivers = |it: &Judged| !is_silent && !it.is_noticed && !is_lossy(it);
        // Only the round trips of packets count that left `from` then on.
        let is_quick = |it: &Judged, from: Mono| {
            let counts = it.key.is_some_and(|key| cx.paths[key].record.sampled >= from);
            self.toll(it.place, cx).as_secs_f32() + if counts { it.surplus } else { 0.0 }
                < MOST_WAIT
        };
        let is_sound = |it: &Judged| delivers(it) && is_quick(it, Mono(0));
        let since = match steering.preference.standing {
            left @ Standing::Left { until, .. } => {
                let is_proved = |it: &Judged| it.has_answered && it.owed == 0 && is_sound(it);
                return if now >= until && enough(&is_proved) { Standing::Kept } else { left };
            }
            _ if enough(&is_sound) => return Standing::Kept,
            Standing::Doubted { since, .. } => since,
            Standing::Kept if self.is_searching() => steering.search.since,
            Standing::Kept if is_silent => now - self.rto(cx),
            Standing::Kept => now,
        };
        // No stall explains a report, or losses that are too old to be taken back.
        let has_hope = enough(&|it| !(it.is_noticed || is_lossy(it) && it.is_barred()));
        let spares = preferred.iter().filter(|it| !it.is_noticed).count().saturating_sub(1);
        let due = self.end_of_patience(since, spares > 0, cx);
        if has_hope && now < due {
            Standing::Doubted { since, due }
        } else if enough(&|it| delivers(it) && is_quick(it, since + PATIENCE)) {
            Standing::Doubted { since, due: Mono::NEVER }
        } else {
            steering.preference.left(enough(&delivers), now)
        }
    }

    /// When a doubt ends that began `since` then. A preferred spare has its try first, if there is time.
    fn end_of_patience(&self, since: Mono, has_spare: bool, cx: &Context) -> Mono {
        let now = cx.now.mono;
        let rto = self.current().map_or(RETRY, |key| cx.paths[key].rtt.rto(&cx.rtt, now));
        let reported = self.lasting_strain(cx).max(self.socket_wait.at(now));
        let latest = last_chance(since, rto);
        latest.min(since + PATIENCE.max(rto * (1 + u32::from(has_spare))) + reported)
    }

    /// Gives all paths to the last try of a message that has been `resent` in vain.
    pub fn allow_last_tries(&mut self, resent: &[Sent], cx: &Context) {
        let (now, preference) = (cx.now.mono, &self.steering.preference);
        let is_last = |sent: &Sent| match sent.cargo {
            Cargo::Lead(piece) if piece.losses > 0 && !piece.is_ask && !piece.is_large => {
                let message = cx.messages.get(piece.message);
                message.is_some_and(|it| now >= last_chance(it.submitted, self.rto(cx)))
            }
            _ => false,
        };
        if preference.policy.is_some()
            && !matches!(preference.standing, Standing::Left { .. })
            && resent.iter().any(is_last)
            && !self.is_overloaded(cx)
        {
            self.steering.preference.standing = preference.left(false, now);
        }
    }

    /// Ends a doubt, and lets the paths that the preference has kept out catch up with the search.
    pub fn review_preference(&mut self, cx: &mut Context) {
        let mut others = self.plan(cx);
        if let Standing::Left { due, .. } = &mut self.steering.preference.standing {
            *due = Mono::NEVER;
            self.log("the preferred paths are left", self.current(), cx);
            others.retain(|it| !it.is_preferred);
            self.take_in(&others, cx);
        }
    }
}
