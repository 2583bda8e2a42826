//! Loads what a batch of messages or receipts will need, a step at a time for all of them.
//!
//! Each message follows half a dozen pointers into memory that a busy machine has long evicted.
//! Followed one message after another, every pointer is a wait; side by side, the waits overlap.

use smallvec::SmallVec;
use tessa_clock::Mono;
use tessa_underlay::prefetch;

use super::route::PathState;
use super::session::Session;
use super::{Sender, SessionKey};
use crate::Submission;
use crate::engine::FETCHED_TOGETHER;
use crate::engine::channel::Channel;

/// Few receipts at the peak are for more messages.
const ANSWERED_TOGETHER: usize = 2;

type Batch<T> = SmallVec<[T; FETCHED_TOGETHER]>;

impl Sender {
    /// Starts loading what the receipts of these sessions will need.
    pub fn prefetch(&self, ids: &[u64]) {
        let (mut sessions, mut paths) = (Batch::new(), Batch::new());
        self.find(ids.iter().filter_map(|id| self.cx.by_id.get(id).copied()), &mut sessions);
        self.follow(&sessions, Channel::prefetch_to_open, &mut paths);
        let oldest = sessions.iter().flat_map(|it| it.messages.values().take(ANSWERED_TOGETHER));
        let messages: SmallVec<[_; ANSWERED_TOGETHER * FETCHED_TOGETHER]> =
            oldest.map(|&key| &self.cx.messages[key]).collect();
        messages.iter().for_each(|&message| prefetch(message));
        paths.iter().for_each(|state| state.path.prefetch_count());
    }

    /// Starts loading what sending these messages will need.
    pub(super) fn prefetch_flows(&self, messages: &[(Submission, Mono)]) {
        let keys = messages.iter().filter_map(|(it, _)| self.flows.get(&(it.from, it.to)).copied());
        let (mut sessions, mut paths) = (Batch::new(), Batch::new());
        self.find(keys, &mut sessions);
        self.follow(&sessions, Channel::prefetch_to_send, &mut paths);
        for state in &paths {
            prefetch(&*state.path);
            state.path.prefetch_count();
        }
        paths.iter().for_each(|state| prefetch(state.path.raw().as_bytes()));
    }

    /// Starts loading what tending a session will need.
    pub(super) fn prefetch_chore(&self, key: SessionKey) {
        let session = &self.cx.sessions[key];
        prefetch(session);
        self.peers.get(session.peer).into_iter().for_each(prefetch);
    }

    #[inline]
    fn find<'a>(&'a self, keys: impl Iterator<Item = SessionKey>, found: &mut Batch<&'a Session>) {
        let keys: Batch<_> = keys.collect();
        found.extend(keys.iter().map(|&key| &self.cx.sessions[key]));
        found.iter().for_each(|&session| prefetch(session));
    }

    /// Goes from `sessions` to their channels and peers, and from those to their `paths`.
    #[inline]
    fn follow<'a>(
        &'a self,
        sessions: &[&Session],
        of_channel: impl Fn(&Channel),
        paths: &mut Batch<&'a PathState>,
    ) {
        let peers: Batch<_> = sessions.iter().map(|it| &self.peers[it.peer]).collect();
        peers.iter().for_each(|&peer| prefetch(peer));
        sessions.iter().filter_map(|it| it.channel()).for_each(of_channel);
        sessions.iter().for_each(|it| it.messages.prefetch());
        peers.iter().for_each(|peer| peer.flight.prefetch());
        paths.extend(peers.iter().filter_map(|peer| Some(&self.cx.paths[peer.current()?])));
        paths.iter().for_each(|&state| prefetch(state));
    }
}
