//! Finds the incoming sessions that an event touches, with no look at the others.

use std::collections::hash_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::sync::{Arc, Weak};

use foldhash::HashMap;
use tessa_clock::Mono;
use tessa_wire::IsdAs;

use super::incoming::Incoming;
use crate::EndpointId;
use crate::session::Authority;

#[derive(Default)]
pub(super) struct Register {
    by_endpoint: BTreeSet<(EndpointId, u64)>,
    /// Those whose senders have proved their keys.
    by_member: BTreeMap<IsdAs, BTreeSet<u64>>,
    proven: usize,
    runs: HashMap<(IsdAs, SocketAddr), LatestRun>,
    /// When the newest of all proven sessions was born.
    newest: Mono,
}

/// The run of a sender's host that has opened the newest proven session from its address.
#[derive(Default)]
struct LatestRun {
    authority: Weak<Authority>,
    born: Mono,
    /// The proven sessions from that address, of any run.
    sessions: usize,
}

impl Register {
    pub fn add(&mut self, id: u64, session: &Incoming) {
        self.by_endpoint.insert((session.to, id));
    }

    /// Its sender has just proved its key.
    pub fn prove(&mut self, id: u64, session: &Incoming) {
        self.by_member.entry(session.from.isd_as).or_default().insert(id);
        (self.proven, self.newest) = (self.proven + 1, self.newest.max(session.born));
        let run = self.runs.entry(origin(session)).or_default();
        run.sessions += 1;
        if session.born >= run.born {
            (run.authority, run.born) = (Arc::downgrade(&session.authority), session.born);
        }
    }

    pub fn remove(&mut self, id: u64, session: &Incoming) {
        self.by_endpoint.remove(&(session.to, id));
        if self.by_member.get_mut(&session.from.isd_as).is_some_and(|ids| ids.remove(&id))
            && let Entry::Occupied(mut run) = self.runs.entry(origin(session))
        {
            self.proven -= 1;
            run.get_mut().sessions -= 1;
            if run.get().sessions == 0 {
                run.remove();
            }
        }
    }

    pub fn proven(&self) -> usize {
        self.proven
    }

    pub fn to(&self, endpoint: EndpointId) -> impl Iterator<Item = u64> {
        self.by_endpoint.range((endpoint, 0)..=(endpoint, u64::MAX)).map(|&(_, id)| id)
    }

    /// The proven sessions of the member that has most.
    pub fn of_largest_member(&self) -> Option<&BTreeSet<u64>> {
        self.by_member.values().max_by_key(|ids| ids.len())
    }

    /// Whether another run of its sender's host has opened a session since its latest packet.
    #[inline]
    pub fn has_successor(&self, session: &Incoming) -> bool {
        let is_later = |run: &LatestRun| {
            run.born > session.shown_at && run.authority.as_ptr() != Arc::as_ptr(&session.authority)
        };
        self.newest > session.shown_at && self.runs.get(&origin(session)).is_some_and(is_later)
    }
}

fn origin(session: &Incoming) -> (IsdAs, SocketAddr) {
    (session.from.isd_as, session.from.host)
}
