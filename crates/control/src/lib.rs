//! The control replica: beaconing, registration, lookup, revocation and renewal.
//!
//! [`Replica`] holds all protocol logic and touches no socket, disk or clock. The daemon drives it
//! with real ones, and the simulator with virtual ones.

mod beacon;
mod daemon;
mod grpc;
mod links;
mod lookup;
mod register;
mod replica;
mod trust;

pub use beacon::port;
pub use daemon::{Error, Hooks, NoHooks, run};
pub use replica::{Action, Replica, Sender, Setup, routes};
pub use trust::Credentials;
