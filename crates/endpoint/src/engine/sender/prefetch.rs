//! The steps from a session to all that its messages and receipts need. See [`ahead`](crate::engine::ahead).

use tessa_underlay::prefetch;

use super::Sender;
use super::paths::PathState;
use super::peer::Peer;
use super::sessions::{Message, Session, SessionKey};
use crate::engine::ahead::Slots;

/// Few receipts at the peak are for more messages.
const ACKED_TOGETHER: usize = 4;

/// Where the sender's records lie.
#[derive(Default)]
pub(super) struct Records {
    sessions: Slots<Session>,
    peers: Slots<Peer>,
    paths: Slots<PathState>,
    messages: Slots<Message>,
}

/// What is about to happen in a session.
#[derive(Clone, Copy, PartialEq)]
pub enum Work {
    Message,
    Receipt,
}

impl Sender {
    /// The steps that [`load`](Self::load) takes.
    pub const STEPS: usize = 5;

    /// Starts loading what [`session_named`](Self::session_named) will need.
    #[inline(always)]
    pub fn load_name(&self, id: u64) {
        self.sessions.by_id.prefetch(&id);
    }

    /// The session with this name on the wire.
    #[inline]
    pub fn session_named(&self, id: u64) -> Option<SessionKey> {
        self.sessions.by_id.get(&id).copied()
    }

    /// Starts loading some of what `work` needs. A step reads only what those before it have loaded.
    #[inline(always)]
    pub fn load(&self, step: usize, key: SessionKey, work: Work) -> Option<()> {
        let Sender { records, sessions, peers, shared, .. } = self;
        if step == 0 {
            records.sessions.prefetch(&sessions.all, key);
            sessions.prefetch_chore(key);
            return None;
        }
        let session = sessions.all.get(key)?;
        if step == 1 {
            records.peers.prefetch(peers, session.peer);
            session.messages.prefetch();
            return None;
        }
        let peer = peers.get(session.peer)?;
        let path = peer.paths().current?;
        match (step, work) {
            (2, _) => {
                records.paths.prefetch(shared.paths.states(), path);
                peer.recovery().flight().prefetch();
            }
            (3, Work::Message) => {
                let path = &shared.paths[path].path;
                prefetch(&**path);
                path.prefetch_count();
                session.channel()?.prefetch_to_send();
            }
            (3, Work::Receipt) => {
                shared.paths[path].path.prefetch_count();
                session.channel()?.prefetch_to_open();
            }
            (_, Work::Message) => prefetch(shared.paths[path].path.raw().as_bytes()),
            (_, Work::Receipt) => {
                shared.health.prefetch(&shared.paths[path].parts);
                shared.admission.prefetch(&shared.paths[path].parts, shared.now.mono);
                let oldest = session.messages.values().take(ACKED_TOGETHER);
                oldest.for_each(|&key| records.messages.prefetch(&sessions.messages, key));
            }
        }
        None
    }

    /// Starts loading what tending a session will need.
    pub(super) fn load_for_chore(&self, key: SessionKey) {
        [0, 1].into_iter().for_each(|step| _ = self.load(step, key, Work::Receipt));
    }
}
