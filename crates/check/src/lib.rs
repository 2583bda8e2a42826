//! Judges a history against the promises, sharing no logic with the product.
//!
//! Nothing here depends on another Tessa crate: a mistake in the product's paths, policies,
//! packets or signatures is not repeated by the code that looks for it.

mod delivery;
mod findings;
mod graph;
mod header;
pub mod history;
mod judge;
mod paths;
mod policy;
mod ranges;
mod read;
mod signed;
mod sketch;
mod tally;

pub use delivery::ledgers::Ledgers;
pub use delivery::messages::{Counts, WithMissing};
pub use delivery::remote::MAX_MACHINES_APART;
pub use findings::{Class, Classes, EventFindings, Findings, Promises, Verdict};
pub use graph::{End, Exit, Graph, Kind, Link, Name};
pub use judge::{BadRecord, Judge, Reach, Traffic, World, measured_during, window_of};
pub use paths::Towards;
pub use policy::{BadPolicy, Policy};
pub use read::{BadHistory, judge_history};
pub use signed::{Invalid, Segment, Trust};
pub use sketch::mix;
pub use tally::Tally;
