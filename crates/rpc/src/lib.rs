//! Connections between replicas, members and hosts.
//!
//! All three carry the same [`frame`]s. Between members they travel in QUIC over SCION
//! ([`Mesh`]), between a member's replicas in TLS over TCP ([`tls::SiblingTls`]), and from hosts
//! in plain TCP ([`HostLink`]), since hosts verify what they are told. The first two need the
//! feature `replicas`.

pub mod frame;
mod host_link;
#[cfg(feature = "replicas")]
mod mesh;
mod peer;
mod questions;
mod share;
#[cfg(feature = "replicas")]
pub mod tls;

pub use host_link::HostLink;
#[cfg(feature = "replicas")]
pub use mesh::{Mesh, MeshCounters, MeshEvent};
pub use peer::{CallerId, ControlPath, Peer, Routes};
pub use share::{gives_way, gives_way_among};
