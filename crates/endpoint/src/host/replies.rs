//! Tells sends how they ended, a turn's worth at a time.
//!
//! Waking a task from outside its runtime takes a lock and a system call. So the host's thread
//! starts one task in that runtime, which wakes the others from inside.

use tokio::runtime::{self, Handle};
use tokio::sync::oneshot;

use crate::Settled;

/// The way back to one send.
pub(super) struct Reply {
    sender: oneshot::Sender<Settled>,
    /// Known only for a send in a task. A runtime that somebody merely blocks on may run none.
    runtime: Option<(runtime::Id, Handle)>,
}

pub(super) fn channel() -> (Reply, oneshot::Receiver<Settled>) {
    let (sender, receiver) = oneshot::channel();
    let handle = tokio::task::try_id().and_then(|_| Handle::try_current().ok());
    (Reply { sender, runtime: handle.map(|handle| (handle.id(), handle)) }, receiver)
}

/// What has gathered, by runtime.
#[derive(Default)]
pub(super) struct Replies(Vec<(Option<runtime::Id>, Batch)>);

/// Answers when it is dropped, so also if its runtime has shut down.
#[derive(Default)]
struct Batch(Vec<(Reply, Settled)>);

impl Replies {
    pub fn push(&mut self, reply: Reply, settled: Settled) {
        let id = reply.runtime.as_ref().map(|(id, _)| *id);
        match self.0.iter_mut().find(|(of, _)| *of == id) {
            Some((_, batch)) => batch.0.push((reply, settled)),
            None => self.0.push((id, Batch(vec![(reply, settled)]))),
        }
    }

    pub fn flush(&mut self) {
        for (_, batch) in self.0.drain(..) {
            if let [(Reply { runtime: Some((_, handle)), .. }, _), _, ..] = &batch.0[..] {
                handle.clone().spawn(async move { drop(batch) });
            }
        }
    }
}

impl Drop for Batch {
    fn drop(&mut self) {
        for (reply, settled) in self.0.drain(..) {
            // The caller may have stopped waiting.
            let _ = reply.sender.send(settled);
        }
    }
}
