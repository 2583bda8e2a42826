//! A seeded simulator: the real replicas and directories of a whole network, in one thread and in
//! virtual time.
//!
//! Everything that they are given is modelled: clocks, disks, connections, and what routers say of
//! their links. Keys and signatures are real. A seed fixes a random run, byte for byte.
//!
//! ```text
//! Blueprint --seed--> World <--faults-- chaos
//!                       \--observations--> Checker
//! ```

mod amnesia;
mod beaconing;
mod blueprint;
mod chaos;
mod check;
mod disk;
mod effort;
mod exposure;
mod fault;
mod flood;
mod hosts;
mod keys;
mod links;
mod oracle;
mod replicas;
mod rollover;
mod transport;
mod world;

#[cfg(test)]
mod tests;

pub use beaconing::{Census, Shortfall, Spares};
pub use blueprint::Blueprint;
pub use chaos::{Batch, Run, run_batch, run_seed};
pub use check::{Checker, Promise, Tally, Violation};
pub use effort::Effort;
pub use exposure::{Exposure, Weakened};
pub use fault::{DiskAfter, Fault};
pub use oracle::Shortfalls;
pub use rollover::{Aftermath, Routes};
pub use world::{NodeId, Observation, Traffic, World};
