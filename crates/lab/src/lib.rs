//! Whole networks on one or many machines: launch, load, faults, report and simulation.

pub mod emulate;
mod input;
pub mod layout;
pub mod scenario;
pub mod topology;

pub use input::InputError;
pub use layout::{LabDir, Layout};
pub use scenario::Scenario;
pub use topology::Topology;
