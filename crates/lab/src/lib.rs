//! Whole networks on one or many machines: launch, load, faults, report and simulation.

pub mod emulate;
pub mod events;
pub mod flood;
mod input;
pub mod keeper;
pub mod launch;
pub mod layout;
mod lie;
mod measure;
pub mod node;
mod parallel;
mod provision;
pub mod rollover;
pub mod scenario;
pub mod topology;

pub use input::InputError;
pub use layout::{LabDir, Layout};
pub use scenario::Scenario;
pub use topology::Topology;
