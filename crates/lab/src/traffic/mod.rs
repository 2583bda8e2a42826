//! A scenario's flows: who sends what to whom and when, and the notes that nodes take of it.

pub(crate) mod content;
pub(crate) mod flows;
pub(crate) mod note;
pub(crate) mod schedule;

pub use flows::{Endpoint, Flow, Flows, setup};
pub(crate) use note::{Counted, Trail};
use tessa_check::history::{Nanos, SECOND};

/// A message's deadline, from when it is due.
pub(crate) const DEADLINE: Nanos = 5 * SECOND;
