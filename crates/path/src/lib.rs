//! Segments, link states, combining and path policy.

mod combine;
mod policy;

pub use combine::PathHop;
pub use policy::{Policy, PolicyError, Rejection};
