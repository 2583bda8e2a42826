//! Whole networks on one or many machines: launch, load, faults, report and simulation.

pub mod emulate;
pub mod events;
mod forecast;
mod input;
pub mod keeper;
pub mod launch;
pub mod layout;
pub mod load;
mod measure;
pub mod node;
mod parallel;
pub mod plan;
mod probe;
mod provision;
pub mod report;
pub mod run;
pub mod scenario;
pub mod sim;
pub mod topology;

pub use input::InputError;
pub use layout::{LabDir, Layout};
pub use scenario::Scenario;
pub use topology::Topology;
