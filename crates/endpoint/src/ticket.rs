//! What a call carries for its answer.

/// What a call says about the way for its answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Ticket {
    /// Names the call at its courier.
    pub number: u64,
    /// Of the caller's policy, and of the one that it holds for the answerer.
    pub marks: [Mark; 2],
    pub protected: bool,
    pub yields: bool,
    /// Its path may be too narrow for a reply that encloses an answer.
    pub is_narrow: bool,
}

/// Tells an end's policies apart.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Mark(pub(crate) u64);
