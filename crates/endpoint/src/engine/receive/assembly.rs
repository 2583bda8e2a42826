//! Messages of which only some chunks have arrived.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::BytesMut;
use tessa_clock::Mono;

use super::room::{Claim, Rooms};
use crate::Networks;
use crate::packet::Chunk;
use crate::ranges::Ranges;

/// The most separate ranges of one unfinished message.
const MAX_PIECES: usize = 8192;
/// A message that has gained nothing for the second that a failover may take gives way to any other.
const STALLED: Duration = Duration::from_secs(1);

/// A session, and a message's number in it.
pub(super) type Name = (u64, u32);

/// Their claims are no reservations: each gives way when a member that holds less needs the room.
pub(super) type Assemblies = BTreeMap<Name, Assembly>;

pub(super) struct Assembly {
    pub claim: Claim,
    pub label: u16,
    pub limit: Mono,
    pub networks: Networks,
    pub bytes: BytesMut,
    arrived: Ranges,
    grew: Mono,
}

impl Assembly {
    pub fn new(claim: Claim, label: u16, bytes: BytesMut, now: Mono) -> Assembly {
        let (networks, arrived) = Default::default();
        Assembly { claim, label, limit: now, networks, bytes, arrived, grew: now }
    }

    /// Adds a chunk that came by `networks`. Returns whether it was kept.
    pub fn add(&mut self, chunk: &Chunk<'_>, networks: &Networks, now: Mono) -> bool {
        let range = chunk.offset..chunk.offset + chunk.bytes.len() as u32;
        let is_scattered = self.arrived.pieces() >= MAX_PIECES
            && !self.arrived.covers(range.start.saturating_sub(1)..range.start);
        if (chunk.total, chunk.label) != (self.claim.len, self.label) || is_scattered {
            return false;
        }
        if !self.arrived.covers(range.clone()) {
            self.bytes[range.start as usize..range.end as usize].copy_from_slice(chunk.bytes);
            self.arrived.insert(range);
            self.grew = now;
        }
        for network in networks {
            if !self.networks.contains(network) && self.networks.len() < usize::from(u8::MAX) {
                self.networks.push(*network);
            }
        }
        true
    }

    pub fn is_whole(&self) -> bool {
        self.arrived.covers(0..self.claim.len)
    }
}

/// The unfinished messages that should make way for `claim`, the first to go last: stalled ones,
/// and those of members that hold more than the claim's member would. Among equals nobody yields,
/// so long messages finish one after another, and do not displace each other for ever.
pub(super) fn victims(
    assemblies: &Assemblies,
    rooms: &Rooms,
    claim: Claim,
    now: Mono,
) -> Vec<Name> {
    let would_hold = rooms.held_beside(claim) + claim.bytes();
    let mut ranked: Vec<_> = (assemblies.iter().filter(|(_, it)| it.claim.room() == claim.room()))
        .map(|(&name, it)| (now - it.grew >= STALLED, rooms.held_beside(it.claim), name))
        .filter(|&(is_stalled, holds, _)| is_stalled || holds > would_hold)
        .collect();
    ranked.sort_unstable();
    ranked.into_iter().map(|(_, _, name)| name).collect()
}
