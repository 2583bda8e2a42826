//! The durable, replicated set of segments, link states, trust material and the marks of gateways' logs.
//!
//! Records are signed and merge by newest-wins, so the replicas need no order and no leader:
//!
//! - [`Store::put`] pushes records to the siblings; they are saved once a majority has them on disk.
//! - [`Store::sync`] reads what a majority has, and so sees everything that was saved before.
//! - A starting replica cannot tell a kept disk from an old one, so it catches up before it counts
//!   in either majority.
//!
//! [`Store`] touches no socket, disk or clock. [`Disk`] carries out its writes in a daemon.

mod config;
mod disk;
mod format;
mod group;
mod ingest;
mod log;
mod mark;
mod memo;
mod record;
mod refused;
mod seal;
mod store;
mod table;

pub use config::Config;
pub use disk::{Disk, DiskError};
pub use format::{Soundness, recover};
pub use group::State;
pub use log::DiskWrite;
pub use mark::{Mark, MarkKey};
pub use memo::{Lasting, Memo, Remembers};
pub use record::{Checks, Record, Shelf};
pub use refused::Refused;
pub use store::write::has_only_link_states;
pub use store::{Counters, Event, Output, Store, Ticket};
pub use table::Quotas;
