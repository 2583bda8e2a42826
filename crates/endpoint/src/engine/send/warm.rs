//! Loads what a batch of messages or receipts will need, a step at a time for all of them.
//!
//! Each message follows half a dozen pointers into memory that a busy machine has long evicted.
//! Followed one message after another, every pointer is a wait; side by side, the waits overlap.

use smallvec::SmallVec;
use tessa_underlay::{prefetch, prefetch_at};

use super::session::Session;
use super::{Sender, SessionKey};
use crate::Submission;
use crate::engine::FETCHED_TOGETHER;
use crate::paths::{Lane, LaneKey};

type Batch<T> = SmallVec<[T; FETCHED_TOGETHER]>;

impl Sender {
    /// Starts loading what the receipts of these sessions will need.
    pub fn prefetch(&self, ids: impl Iterator<Item = u64>) {
        let sessions = self.warm_sessions(ids.filter_map(|id| self.cx.by_id.get(&id).copied()));
        for lane in self.warm_lanes(&sessions) {
            self.cx.paths.prefetch_route(lane);
            lane.path.prefetch();
        }
        // Freeing a body reads the allocator's words on either side of it.
        for message in sessions.iter().filter_map(|it| it.messages.get(it.messages.floor())) {
            let body = message.body.as_ptr_range();
            prefetch_at(body.start.wrapping_sub(1));
            prefetch_at(body.end);
        }
    }

    /// Starts loading what sending these messages will need.
    pub(super) fn prefetch_flows(&self, messages: &[Submission]) {
        let keys = messages.iter().filter_map(|it| self.flows.get(&(it.from, it.to)).copied());
        let lanes = self.warm_lanes(&self.warm_sessions(keys));
        lanes.iter().for_each(|lane| lane.path.prefetch());
        for lane in lanes {
            prefetch(lane.path.raw().as_bytes());
            prefetch(lane.path.hops());
        }
    }

    fn warm_sessions(&self, keys: impl Iterator<Item = SessionKey>) -> Batch<&Session> {
        let keys: Batch<_> = keys.collect();
        let sessions: Batch<_> = keys.iter().filter_map(|&key| self.sessions.get(key)).collect();
        sessions.iter().for_each(|&session| prefetch(session));
        for session in &sessions {
            session.sent.prefetch();
            session.messages.prefetch();
        }
        sessions
    }

    fn warm_lanes(&self, sessions: &[&Session]) -> Batch<&Lane> {
        let keys = sessions.iter().filter_map(|session| Some(session.favourite?.key));
        let lanes: Batch<_> =
            keys.filter_map(|key: LaneKey| self.cx.paths.lanes.get(key)).collect();
        lanes.iter().for_each(|&lane| prefetch(lane));
        lanes
    }
}
