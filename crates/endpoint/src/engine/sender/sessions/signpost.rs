//! Shows a receiver a way back that a new policy allows.
//!
//! Its goodbyes and renewals take the path of a session's latest packet. So a session whose policy has changed
//! sends a **signpost**, the smallest probe, until one is acked. Releases that know nothing of this follow it too.

use tessa_clock::Mono;

use crate::engine::sender::tuning::PROMISE;

/// A signpost that a session owes.
#[derive(Clone, Copy)]
pub struct Signpost {
    pub owed_since: Mono,
    /// The ack of any packet that has left from this time on settles it.
    pub counts_from: Mono,
    /// When the next is due, once one has left.
    pub next_at: Option<Mono>,
}

impl Signpost {
    /// If the old paths `were_busy`, a packet there may yet arrive after the first on the new ones.
    pub fn new(were_busy: bool, now: Mono) -> Signpost {
        let counts_from = if were_busy { now + PROMISE } else { now };
        Signpost { owed_since: now, counts_from, next_at: None }
    }
}
