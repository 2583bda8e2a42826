//! What an event hits.

use serde::{Deserialize, Serialize};

/// By slot: the endpoints whose messages leave by that link end.
pub(crate) type Senders = Vec<Vec<u32>>;

/// What an event hits.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Choice {
    /// For the report.
    pub label: String,
    /// The link ends whose packets suffer.
    pub slots: Vec<usize>,
    /// The nodes, by index.
    pub nodes: Vec<usize>,
}
