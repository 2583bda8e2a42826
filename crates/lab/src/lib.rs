//! Whole networks on one or many machines: launch, load, faults, report and simulation.

pub mod compare;
pub mod emulate;
pub mod events;
mod forecast;
#[allow(unsafe_code)]
mod huge_pages;
mod input;
pub mod keeper;
pub mod launch;
pub mod layout;
pub mod live;
pub mod load;
mod measure;
pub mod node;
mod page;
mod parallel;
pub mod plan;
mod provision;
pub mod remote;
pub mod report;
pub mod run;
pub mod scenario;
pub mod sim;
mod time;
pub mod topology;
pub mod traffic;
pub mod what_if;

pub use input::InputError;
pub use layout::{LabDir, Layout};
pub use scenario::Scenario;
pub use topology::Topology;
