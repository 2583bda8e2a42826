//! Whom a replica talks to.

use tessa_wire::{IfId, IsdAs};

/// The other end of one of a replica's connections.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Peer {
    /// Another replica of this member, by its place in the topology's list.
    Sibling(u8),
    /// The neighbour on this interface, which we dial over that link alone.
    Neighbour(IfId),
    /// A member that we dial over stored segments, reaching whichever of its replicas answers.
    Member(IsdAs),
    /// Another member's replica that dialled us.
    Caller(CallerId),
    /// A host or tool inside this network.
    Host(u64),
}

/// Numbers the connections that other members open. A number is never used twice.
pub type CallerId = u64;

/// A path for control traffic to another member.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Route {
    /// The SCION path header.
    pub raw: Vec<u8>,
    /// The interface by which it leaves this network.
    pub egress: IfId,
}
