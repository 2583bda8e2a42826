//! Judges a history against the promises, sharing no logic with the product.
//!
//! Nothing here depends on another Tessa crate: a mistake in the product's paths, policies,
//! packets or signatures is not repeated by the code that looks for it.

mod graph;
mod paths;
mod policy;
mod ranges;

pub use graph::{End, Exit, Graph, Kind, Link, Name};
pub use paths::Towards;
pub use policy::{BadPolicy, Policy};
pub use ranges::Runs;
