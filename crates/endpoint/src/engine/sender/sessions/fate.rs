//! What a sender knows of a message, and so what it may tell its application.

use crate::{NotSent, Outcome, Refusal, Reply, Unknown};

/// How far a message has got under its present number.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fate {
    Unsent,
    /// Its last byte has not left, so the peer cannot have it.
    Partly,
    /// It has left whole. Only the peer can say that its application does not have it.
    InDoubt,
    /// The peer has said so.
    Returned,
}

/// Why the sender has finished with a message.
#[derive(Clone, Debug)]
pub enum End {
    /// The answers of the receiving application.
    Acknowledged(Reply),
    Declined,
    Dropped,
    /// The sender's own decision, with its reason for a message that cannot have arrived, and for one
    /// that may have.
    GivenUp(NotSent, Unknown),
}

impl Fate {
    /// The outcome of every message that has joined a session, and its reply.
    pub fn outcome(self, end: End) -> (Outcome, Reply) {
        let outcome = match end {
            End::Acknowledged(reply) => return (Outcome::Acknowledged, reply),
            End::Declined => Outcome::NotSent(NotSent::Declined(Refusal::ByApplication)),
            End::Dropped => Outcome::Unknown(Unknown::Dropped),
            End::GivenUp(_, why) if self == Fate::InDoubt => Outcome::Unknown(why),
            End::GivenUp(why, _) => Outcome::NotSent(why),
        };
        (outcome, Reply::default())
    }
}
