//! Loads what a batch of messages or receipts will need, a step at a time for all of them.
//!
//! Each message follows half a dozen pointers into memory that a busy machine has long evicted.
//! Followed one message after another, every pointer is a wait; side by side, the waits overlap.

use smallvec::SmallVec;
use tessa_underlay::prefetch;

use super::Peers;
use super::paths::{PathState, PathTable};
use super::sessions::{Session, SessionKey, Sessions};
use crate::engine::FETCHED_TOGETHER;
use crate::engine::channel::Channel;

/// Few receipts at the peak are for more messages.
const ACKED_TOGETHER: usize = 2;

type Batch<T> = SmallVec<[T; FETCHED_TOGETHER]>;

/// The tables that a message's pointers lead through.
#[derive(Clone, Copy)]
pub(super) struct Prefetcher<'a> {
    pub sessions: &'a Sessions,
    pub peers: &'a Peers,
    pub paths: &'a PathTable,
}

impl<'a> Prefetcher<'a> {
    /// Starts loading what the receipts of these sessions will need.
    #[inline]
    pub fn for_receipts(self, ids: &[u64]) {
        let (mut sessions, mut paths) = (Batch::new(), Batch::new());
        self.find(ids.iter().filter_map(|id| self.sessions.by_id.get(id).copied()), &mut sessions);
        self.follow(&sessions, Channel::prefetch_to_open, &mut paths);
        let oldest = sessions.iter().flat_map(|it| it.messages.values().take(ACKED_TOGETHER));
        let messages: SmallVec<[_; ACKED_TOGETHER * FETCHED_TOGETHER]> =
            oldest.map(|&key| &self.sessions.messages[key]).collect();
        messages.iter().for_each(|&message| prefetch(message));
        paths.iter().for_each(|state| state.path.prefetch_count());
    }

    /// Starts loading what sending a message in each of these sessions will need.
    #[inline]
    pub fn for_messages(self, keys: impl Iterator<Item = SessionKey>) {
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
    pub fn for_chore(self, key: SessionKey) {
        let session = &self.sessions.all[key];
        prefetch(session);
        self.peers.get(session.peer).into_iter().for_each(prefetch);
    }

    #[inline]
    fn find(self, keys: impl Iterator<Item = SessionKey>, found: &mut Batch<&'a Session>) {
        let keys: Batch<_> = keys.collect();
        found.extend(keys.iter().map(|&key| &self.sessions.all[key]));
        found.iter().for_each(|&session| prefetch(session));
    }

    /// Goes from `sessions` to their channels and peers, and from those to their `paths`.
    #[inline]
    fn follow(
        self,
        sessions: &[&Session],
        of_channel: impl Fn(&Channel),
        paths: &mut Batch<&'a PathState>,
    ) {
        let peers: Batch<_> = sessions.iter().map(|it| &self.peers[it.peer]).collect();
        peers.iter().for_each(|&peer| prefetch(peer));
        sessions.iter().filter_map(|it| it.channel()).for_each(of_channel);
        sessions.iter().for_each(|it| it.messages.prefetch());
        peers.iter().for_each(|peer| peer.recovery().flight().prefetch());
        paths.extend(peers.iter().filter_map(|peer| Some(&self.paths[peer.paths().current?])));
        paths.iter().for_each(|&state| prefetch(state));
    }
}
