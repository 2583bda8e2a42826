//! The policies that far ends have stated, with a share for each member.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use tokio::time::Instant;

use super::{Mark, Statement};
use crate::{Address, IsdAs, PeerPolicy, PolicyError};

/// The most far ends of one member that are remembered: as many as a tunnel has connections.
pub(crate) const MAX_ENDS: usize = 1024;
/// What the different policies of one member may count for together.
const SHARE_BYTES: usize = 1 << 20;
/// The least that one counts for, since it has a route of its own: about what a route holds.
const ROUTE_BYTES: usize = 16 << 10;
/// How long a policy or an end still counts once it is unused. An endpoint keeps a route for as long,
/// and every message to that end has been given up by then.
const LINGER: Duration = Duration::from_secs(60);

/// A change for the endpoint: what now binds the messages to a far end.
pub(super) type Binding = (Address, Option<PeerPolicy>);

#[derive(Default)]
pub(super) struct Stated {
    members: BTreeMap<IsdAs, Share>,
}

#[derive(Default)]
struct Share {
    ends: BTreeMap<Address, End>,
    /// By their statements, with when each was last in use.
    policies: BTreeMap<Bytes, (PeerPolicy, Instant)>,
}

struct End {
    /// The number of its process, and how many policies that had had before.
    version: (u64, u64),
    /// `None` if its last statement was not taken. Nothing is sent there then.
    text: Option<Bytes>,
    used: Instant,
}

/// Why a statement was not taken.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub(super) enum Untaken {
    #[error("its member has stated too many policies in the last minute")]
    Full,
    #[error(transparent)]
    Unreadable(#[from] PolicyError),
}

impl Stated {
    /// The mark of the policy that is held for `peer`, unless that could not be taken.
    pub fn mark(&self, peer: Address) -> Option<Mark> {
        let end = self.members.get(&peer.isd_as).and_then(|share| share.ends.get(&peer));
        end.map_or(Some(Mark::NO_POLICY), |end| Some(Mark::of(end.version, end.text.as_ref()?)))
    }

    /// Takes a statement of `peer`, unless a later one is held. Ends that are neither `is_connected`
    /// nor recent make room for it.
    pub fn take(
        &mut self,
        (peer, statement): (Address, &Statement),
        is_connected: impl Fn(Address) -> bool,
        now: Instant,
        mut bind: impl FnMut(Binding),
    ) -> Result<(), Untaken> {
        let share = self.members.entry(peer.isd_as).or_default();
        let (version, text) = (statement.version, &statement.text);
        if let Some(held) = share.ends.get_mut(&peer) {
            held.used = now;
            let is_repeat = held.version == version && held.text.is_some();
            if is_repeat || held.version.0 == version.0 && held.version.1 > version.1 {
                return Ok(());
            }
        }
        if !share.has_room(peer, text) {
            let is_idle = |end: &End| now - end.used >= LINGER;
            let idle = share.ends.extract_if(.., |&it, end| is_idle(end) && !is_connected(it));
            idle.for_each(|(it, _)| bind((it, None)));
            share.forget_unused(now);
        }
        let policy = share.admit(peer, text, now);
        if policy.is_ok() || share.ends.contains_key(&peer) || is_connected(peer) {
            share.end(peer, now);
            let text = policy.is_ok().then(|| text.clone());
            share.ends.insert(peer, End { version, text, used: now });
            let nothing = || PeerPolicy::parse(b"\n-").expect("that is a statement");
            bind((peer, Some(policy.as_ref().map_or_else(|_| nothing(), Clone::clone))));
        }
        policy.map(drop)
    }

    /// Notes that a connection to `peer` has ended, so that messages may be under way for a while yet.
    pub fn touch(&mut self, peer: Address, now: Instant) {
        if let Some(end) = self.members.get_mut(&peer.isd_as).and_then(|it| it.ends.get_mut(&peer))
        {
            end.used = now;
        }
    }

    /// Forgets an end whose place has been taken by one that states nothing. Returns whether it was known.
    pub fn forget(&mut self, peer: Address, now: Instant) -> bool {
        self.members.get_mut(&peer.isd_as).is_some_and(|share| share.end(peer, now))
    }
}

impl Share {
    fn has_room(&self, peer: Address, text: &Bytes) -> bool {
        let held = self.policies.keys().chain([text]).map(|it| it.len().max(ROUTE_BYTES));
        (self.ends.len() < MAX_ENDS || self.ends.contains_key(&peer))
            && (self.policies.contains_key(text) || held.sum::<usize>() <= SHARE_BYTES)
    }

    fn admit(&mut self, peer: Address, text: &Bytes, now: Instant) -> Result<PeerPolicy, Untaken> {
        if !self.has_room(peer, text) {
            return Err(Untaken::Full);
        }
        let known = self.policies.get(text).map(|(policy, _)| Ok(policy.clone()));
        let policy = known.unwrap_or_else(|| PeerPolicy::parse(text))?;
        self.policies.insert(text.clone(), (policy.clone(), now));
        Ok(policy)
    }

    /// Removes an end. Its policy still counts for a while.
    fn end(&mut self, peer: Address, now: Instant) -> bool {
        let Some(end) = self.ends.remove(&peer) else { return false };
        if let Some((_, used)) = end.text.and_then(|text| self.policies.get_mut(&text)) {
            *used = now;
        }
        true
    }

    fn forget_unused(&mut self, now: Instant) {
        let is_held = |text: &Bytes| self.ends.values().any(|end| end.text.as_ref() == Some(text));
        self.policies.retain(|text, (_, used)| now - *used < LINGER || is_held(text));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Policy;

    struct Rig {
        stated: Stated,
        bound: BTreeMap<Address, PeerPolicy>,
        now: Instant,
    }

    fn end(member: u16, number: u16) -> Address {
        format!("1-{member},10.0.0.1:31000/{number}").parse().unwrap()
    }

    impl Rig {
        fn new() -> Rig {
            Rig { stated: Stated::default(), bound: BTreeMap::new(), now: Instant::now() }
        }

        /// `peer` states that it avoids a domain. Only ends with the number 0 have connections.
        fn state(&mut self, peer: Address, version: (u64, u64), isd: u64) -> Result<(), Untaken> {
            let text = Bytes::from(format!("\n- {isd}\n+"));
            let statement = Statement { endpoint: 0, asks: false, version, text };
            let bind = |(peer, policy): Binding| match policy {
                Some(policy) => drop(self.bound.insert(peer, policy)),
                None => drop(self.bound.remove(&peer)),
            };
            self.stated.take((peer, &statement), |it| it.endpoint == 0, self.now, bind)
        }

        fn avoids(&self, peer: Address, isd: u16) -> bool {
            Policy::default().and(&self.bound[&peer]).forbids(IsdAs::new(isd, 1))
        }
    }

    #[test]
    fn a_statement_that_comes_late_changes_nothing_and_a_successors_holds() {
        let (mut rig, peer) = (Rig::new(), end(1, 0));
        rig.state(peer, (7, 2), 2).unwrap();
        rig.state(peer, (7, 1), 3).unwrap();
        assert!(rig.avoids(peer, 2) && !rig.avoids(peer, 3));
        rig.state(peer, (5, 0), 3).unwrap();
        assert!(!rig.avoids(peer, 2) && rig.avoids(peer, 3));
    }

    #[test]
    fn an_end_that_keeps_changing_its_policy_gets_nothing_and_spoils_only_its_members_share() {
        let (mut rig, peer) = (Rig::new(), end(1, 0));
        let taken = (0..).take_while(|&n| rig.state(peer, (7, n), 10 + n).is_ok()).count();
        assert_eq!(taken, SHARE_BYTES / ROUTE_BYTES);
        assert!(rig.avoids(peer, 2) && rig.stated.mark(peer).is_none());
        assert_eq!(rig.state(end(2, 0), (8, 0), 999), Ok(()));
        // One that has had no policy until now may have connections all the same.
        let other = Address { host: "10.0.0.2:31000".parse().unwrap(), ..peer };
        assert!(rig.state(other, (9, 1), 999).is_err() && rig.avoids(other, 2));
        rig.now += LINGER;
        assert_eq!(rig.state(peer, (7, taken as u64), 999), Ok(()));
        assert!(rig.avoids(peer, 999) && !rig.avoids(peer, 2));
    }

    #[test]
    fn only_ends_that_have_long_had_no_connection_give_way() {
        let mut rig = Rig::new();
        let taken = (0..).take_while(|&n| rig.state(end(1, n), (7, 0), 2).is_ok()).count();
        assert_eq!((taken, rig.bound.len()), (MAX_ENDS, MAX_ENDS));
        rig.now += LINGER;
        rig.stated.touch(end(1, 1), rig.now);
        rig.state(end(1, 5000), (7, 0), 2).unwrap();
        assert_eq!(Vec::from_iter(rig.bound.into_keys()), [0, 1, 5000].map(|n| end(1, n)));
    }
}
