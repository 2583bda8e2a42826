//! Loads what a batch of messages or receipts will need, a step at a time for all of them.
//!
//! Each message follows half a dozen pointers into memory that a busy machine has long evicted.
//! Followed one message after another, every pointer is a wait; side by side, the waits overlap.

use smallvec::SmallVec;
use tessa_clock::Mono;
use tessa_underlay::prefetch;

use super::route::PathState;
use super::session::{Session, Stage};
use super::{Sender, SessionKey};
use crate::Submission;
use crate::engine::FETCHED_TOGETHER;

type Batch<T> = SmallVec<[T; FETCHED_TOGETHER]>;

impl Sender {
    /// Starts loading what the receipts of these sessions will need.
    pub fn prefetch(&self, ids: impl Iterator<Item = u64>) {
        let (sessions, paths) = self.warm(ids.filter_map(|id| self.cx.by_id.get(&id).copied()));
        let oldest = sessions.iter().filter_map(|it| it.messages.values().next());
        let messages: Batch<_> = oldest.map(|&key| &self.cx.messages[key]).collect();
        messages.iter().for_each(|&message| prefetch(message));
        paths.iter().for_each(|state| state.path.prefetch());
    }

    /// Starts loading what sending these messages will need.
    pub(super) fn prefetch_flows(&self, messages: &[(Submission, Mono)]) {
        let keys = messages.iter().filter_map(|(it, _)| self.flows.get(&(it.from, it.to)).copied());
        let (sessions, paths) = self.warm(keys);
        for session in sessions {
            if let Stage::Open(channel) = &session.stage {
                channel.prefetch();
            }
        }
        paths.iter().for_each(|state| state.path.prefetch());
        for state in paths {
            prefetch(state.path.raw().as_bytes());
        }
    }

    fn warm(&self, keys: impl Iterator<Item = SessionKey>) -> (Batch<&Session>, Batch<&PathState>) {
        let keys: Batch<_> = keys.collect();
        let sessions: Batch<_> = keys.iter().map(|&key| &self.cx.sessions[key]).collect();
        sessions.iter().for_each(|&session| prefetch(session));
        let peers: Batch<_> = sessions.iter().map(|it| &self.peers[it.peer]).collect();
        peers.iter().for_each(|&peer| prefetch(peer));
        peers.iter().for_each(|peer| peer.flight.prefetch());
        let current = peers.iter().filter_map(|peer| peer.current());
        let paths: Batch<_> = current.map(|key| &self.cx.paths[key]).collect();
        paths.iter().for_each(|&state| prefetch(state));
        (sessions, paths)
    }
}
