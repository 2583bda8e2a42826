//! What an async application receives.

use std::sync::Arc;
use std::time::Instant;

use bytes::Bytes;

use super::worker::{Command, Worker};
use crate::{Address, Delivery, Driver, Networks, Token};

/// A received message.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Message {
    /// The sender, for whom its member has vouched. Replies go here.
    pub from: Address,
    /// The contents.
    pub body: Bytes,
    /// What its sender gave as its label.
    pub label: Bytes,
    /// The last moment at which it may be handed on. After that its sender may ask whether it
    /// arrived, and act on a no.
    pub limit: Instant,
    /// The networks of the paths that it came by, both ends included, as its sender states them.
    pub networks: Networks,
}

/// A received message whose sender is still waiting. If it is dropped unanswered, the sender
/// learns "outcome unknown".
pub struct Pending {
    /// The message.
    pub message: Message,
    answer: Answer,
}

/// Tells the host when it is dropped.
struct Answer {
    token: Token,
    with: fn(&mut Driver, Token),
    worker: Arc<Worker>,
}

impl Pending {
    pub(super) fn new(delivery: Delivery, worker: &Arc<Worker>) -> Pending {
        let Delivery { from, body, label, limit, networks, token, .. } = delivery;
        Pending {
            message: Message { from, body, label, limit: worker.clock.instant(limit), networks },
            answer: Answer { token, with: Driver::discard, worker: Arc::clone(worker) },
        }
    }

    /// Tells the sender that the application has the message.
    pub fn acknowledge(mut self) -> Message {
        self.answer.with = Driver::acknowledge;
        self.message
    }

    /// Refuses the message. Its sender learns "not sent" and may send it again, so nothing must
    /// have acted on it.
    pub fn decline(mut self) {
        self.answer.with = Driver::decline;
    }
}

impl Drop for Answer {
    fn drop(&mut self) {
        self.worker.tell(Command::Answer(self.token, self.with));
    }
}
