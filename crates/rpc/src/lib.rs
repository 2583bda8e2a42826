//! Connections between replicas, members and hosts.

pub mod frame;
mod host_link;
mod peer;

pub use host_link::HostLink;
pub use peer::{CallerId, Peer, Route};
