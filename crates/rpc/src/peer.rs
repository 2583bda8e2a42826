//! Whom a replica talks to.

use std::net::SocketAddr;
use std::time::Duration;

use tessa_wire::{IfId, IsdAs, RawPath};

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

/// A path for control traffic to a neighbour or another member.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ControlPath {
    /// The member that it leads to.
    pub to: IsdAs,
    /// The path for the header.
    pub path: RawPath,
    /// The router that it leaves by.
    pub next_hop: SocketAddr,
    /// The largest packet that it carries.
    pub mtu: u16,
    /// Its announced one-way delay.
    pub latency: Duration,
    /// Each link on it, named by the end that a packet enters it at.
    pub links: Vec<(IsdAs, IfId)>,
}

/// Where the transport gets its paths.
pub trait Routes {
    /// The usable routes to a peer that we dial, best first. Each is made when it is reached.
    fn routes(&self, peer: Peer) -> Box<dyn Iterator<Item = ControlPath> + '_>;

    /// A number that changes whenever the routes may have.
    fn routes_generation(&self) -> u64;
}
