//! Which history of a group a seat's files belong to.
//!
//! Raft assumes that what is committed stays so. Once all seats have gone back to snapshots, the group commits other
//! entries under the same terms and indexes, and a backup from in between has a history that was given up. The first
//! thing that the group commits after going back is a [renewal](super::state::Renewal), whose run is random. So
//! **seats have nothing to do with each other unless their renewals fit into one history.**

use prost::Message;

use super::entries::{Entries, end_of};
use super::state::{Command, State};
use super::wire::End;

/// A backup from before so many renewals is taken on trust.
pub(super) const MAX_RENEWALS: usize = 256;

/// The entry of a renewal.
#[derive(Clone, Copy, PartialEq, Message)]
pub(super) struct Renewed {
    #[prost(message, required, tag = "1")]
    pub at: End,
    #[prost(fixed64, tag = "2")]
    pub run: u64,
}

#[derive(Clone, PartialEq, Message)]
pub(super) struct Lineage {
    /// Oldest first, also those that may not be committed.
    #[prost(message, repeated, tag = "1")]
    renewals: Vec<Renewed>,
    /// The last entry that it knows to be committed.
    #[prost(message, required, tag = "2")]
    committed: End,
    #[prost(message, required, tag = "3")]
    end: End,
}

impl Lineage {
    /// That of a seat with these entries, which knows this state to be `committed`.
    pub fn of(committed: &State, entries: &Entries) -> Lineage {
        let mut renewals = committed.renewals.clone();
        for entry in entries.from(committed.end.index + 1) {
            let renewal = Command::decode(entry.data.clone()).ok().and_then(|it| it.renewal);
            renewals.extend(renewal.map(|it| Renewed { at: end_of(entry), run: it.run }));
        }
        Lineage { renewals, committed: committed.end, end: entries.end() }
    }

    pub fn fits(&self, other: &Lineage) -> bool {
        !self.is_belied_by(other) && !other.is_belied_by(self)
    }

    /// Whether the other lacks one of its renewals, although Raft would have given it that.
    fn is_belied_by(&self, other: &Lineage) -> bool {
        let oldest = other.renewals.first().filter(|_| other.renewals.len() >= MAX_RENEWALS);
        let is_lacking = |it: &&Renewed| {
            oldest.is_none_or(|oldest| oldest.at.index <= it.at.index)
                && !other.renewals.contains(it)
        };
        self.renewals.iter().filter(is_lacking).any(|Renewed { at, .. }| {
            // A log that ends after a committed entry has it.
            at.index <= self.committed.index && *at <= other.end
                // What a committed entry has replaced survives only in logs of earlier terms.
                || at.index <= other.committed.index && other.committed.term <= self.end.term
        })
    }
}
