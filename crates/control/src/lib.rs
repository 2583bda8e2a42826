//! The control replica: beaconing, registration, lookup, revocation and renewal.
//!
//! [`Replica`] holds all protocol logic and touches no socket, disk or clock. The daemon drives it
//! with real ones, and the simulator with virtual ones.
//!
//! Imports point one way:
//!
//! ```text
//! daemon ─► door, grpc ─► handle ─► replica ─► lookup, register, map, marks ─► beacon, links ─► trust ─► context
//! ```

mod backlog;
mod beacon;
mod context;
mod daemon;
mod door;
mod grpc;
mod handle;
mod link_questions;
mod links;
mod lookup;
mod map;
mod marks;
mod register;
mod replica;
mod trust;

pub use beacon::{Trimmed, port};
pub use context::{Action, Sender};
pub use daemon::{Error, Witness, run, run_witnessed};
pub use door::Owed;
pub use replica::{Replica, Setup, routes};
pub use trust::Credentials;
