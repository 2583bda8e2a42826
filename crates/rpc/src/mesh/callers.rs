//! How the room for other members' connections is shared out.
//!
//! A caller's packets may name any member, so until it is proven it is known only by the links
//! that it came over, which the routers on the way have checked. Such callers have a pool of their
//! own, and never displace a proven one.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use quinn_proto::ConnectionHandle;
use tessa_wire::{IfId, IsdAs, RawPath};

use super::Mesh;
use crate::{Peer, gives_way};

/// Enough for the handshakes that one core can begin in a round trip of 300 ms.
pub(super) const MAX_UNPROVEN: usize = 1024;
const MAX_PROVEN: usize = 8192;
pub(super) const MAX_PER_MEMBER: usize = 32;
/// How long a caller may stay unproven. Meanwhile it can fetch the chain that would prove it.
pub(super) const PROOF_LIMIT: Duration = Duration::from_secs(30);
/// Hops that tell callers apart. Further ones would only make the choice dearer.
const HOPS_COMPARED: usize = 8;

/// The interfaces on the way to a caller, nearest first.
pub(super) type Way = Vec<IfId>;

pub(super) fn way(reply_path: &RawPath) -> Way {
    let Some(fields) = reply_path.fields() else { return Way::new() };
    let exits =
        fields.hops().map(|(info, hop)| if info.cons_dir { hop.egress } else { hop.ingress });
    exits.take(HOPS_COMPARED).collect()
}

/// Every caller whose connection is not closed, in one of two pools.
#[derive(Default)]
pub(super) struct Callers {
    unproven: BTreeMap<ConnectionHandle, Way>,
    /// One that loses its trust, as in a rollover, keeps its place until its time is up.
    /// A neighbour keeps a connection over each of its links, so those have room of their own.
    proven: BTreeMap<ConnectionHandle, (IsdAs, Option<IfId>)>,
}

impl Callers {
    pub fn remove(&mut self, handle: ConnectionHandle) {
        self.unproven.remove(&handle);
        self.proven.remove(&handle);
    }
}

impl Mesh {
    /// Says whether a peer's chain is trusted, and is that of the member that its packets name.
    pub fn set_proven(&mut self, peer: Peer, proven: bool, now: Instant) {
        let Some(&handle) = self.open.get(&peer) else { return };
        let Some(connection) = self.connections.get_mut(&handle) else { return };
        connection.was_proven |= proven;
        let Peer::Caller(_) = peer else { return };
        connection.prove_by = (!proven).then(|| connection.prove_by.unwrap_or(now + PROOF_LIMIT));
        self.stirred.insert(handle);
        if proven && self.callers.unproven.remove(&handle).is_some() {
            let holder = (connection.carrier.to.isd_as, connection.interface);
            self.seat_proven(handle, holder, now);
        }
    }

    pub(super) fn seat_unproven(&mut self, handle: ConnectionHandle, way: Way, now: Instant) {
        self.callers.unproven.insert(handle, way);
        if self.callers.unproven.len() > MAX_UNPROVEN {
            let seats = self.callers.unproven.iter();
            let by_age = seats.map(|(&it, way)| (&way[..], (self.connections[&it].began, it)));
            self.displace(gives_way(by_age), now);
        }
    }

    fn seat_proven(
        &mut self,
        handle: ConnectionHandle,
        holder: (IsdAs, Option<IfId>),
        now: Instant,
    ) {
        self.callers.proven.insert(handle, holder);
        let proven = &self.callers.proven;
        let is_greedy = proven.values().filter(|&&it| it == holder).count() > MAX_PER_MEMBER;
        if is_greedy || proven.len() > MAX_PROVEN {
            let seats = proven.iter().filter(|(_, it)| !is_greedy || **it == holder);
            let by_silence = seats.map(|(&it, (member, _))| {
                (std::slice::from_ref(member), (self.connections[&it].last_heard, it))
            });
            self.displace(gives_way(by_silence), now);
        }
    }

    fn displace(&mut self, loser: Option<(Instant, ConnectionHandle)>, now: Instant) {
        if let Some((_, handle)) = loser {
            self.counters.displaced += 1;
            self.close(handle, now);
        }
    }
}
