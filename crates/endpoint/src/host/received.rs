//! What an async application receives.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Instant;

use bytes::Bytes;
use tessa_clock::Deadline;

use super::crew::Crew;
use super::worker::Command;
use crate::driver::lanes::LaneId;
use crate::engine::Recalled;
use crate::named::label::take_name;
use crate::ticket::Ticket;
use crate::{Address, Delivery, Engine, Name, Networks, Reply, Token};

/// A received message.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Message {
    /// The sender, for whom its member has vouched. Replies go here.
    pub from: Address,
    /// The contents.
    pub body: Bytes,
    /// What its sender gave as its label.
    pub label: Bytes,
    /// [`Permit::hand_over_by`], on a clock that stands still while the machine is suspended. Before
    /// handing the message on, ask [`Pending::still_holds`].
    pub limit: Instant,
    /// The networks of the paths that it came by, both ends included, as its sender states them.
    pub networks: Networks,
}

/// A received message whose sender is still waiting. If it is dropped unanswered, the sender
/// learns "outcome unknown".
#[must_use = "save the message and `acknowledge` it, or `decline` it"]
pub struct Pending {
    /// The message.
    pub message: Message,
    permit: Permit,
    is_call: bool,
    name: Option<Name>,
    pub(crate) ticket: Option<Ticket>,
    /// Set once its caller has named another policy than its ticket does.
    pub(crate) is_outdated: Option<Arc<AtomicBool>>,
    answer: Answer,
}

/// Says whether a message may still be handed on. Cheap to clone.
#[derive(Clone)]
pub struct Permit {
    /// The last moment at which it may be handed on. After that its sender may ask whether it
    /// arrived, and act on a no.
    pub hand_over_by: Deadline,
    /// An answer that is given by then reaches the sender before its deadline. So a wait that may end in
    /// declining the message should end then.
    pub answer_by: Deadline,
    token: Token,
    recalled: Recalled,
}

impl Permit {
    /// Whether its time has not run out, and its sender has not lost trust. Trust is followed until
    /// the message is answered.
    pub fn still_holds(&self) -> bool {
        !self.recalled.contains(self.token) && !self.hand_over_by.has_passed()
    }
}

/// Tells the host when it is dropped.
struct Answer {
    token: Token,
    /// Its acknowledgement, or else what to do.
    reply: Option<Reply>,
    with: fn(&mut Engine, Token),
    taken: Deadline,
    lane: LaneId,
    crew: Arc<Crew>,
}

impl Pending {
    /// Gives the delivery back if it no longer holds.
    pub(super) fn new(delivery: Delivery, lane: LaneId, crew: &Arc<Crew>) -> Option<Pending> {
        let [hand_over_by, answer_by] =
            [delivery.limit, delivery.answer_by()].map(|at| crew.clock.deadline(at));
        let Delivery { from, body, mut label, networks, is_call, token, .. } = delivery;
        let name = take_name(&mut label);
        let message = Message { from, body, label, limit: hand_over_by.instant(), networks };
        let permit =
            Permit { hand_over_by, answer_by, token, recalled: crew.desk(lane).recalled.clone() };
        if !permit.still_holds() {
            crew.tell(lane, Command::Answer(token, Engine::give_back));
            return None;
        }
        let (taken, crew) = (Deadline::now(), Arc::clone(crew));
        let answer = Answer { token, reply: None, with: Engine::discard, taken, lane, crew };
        Some(Pending { message, permit, is_call, name, ticket: None, is_outdated: None, answer })
    }

    /// Whether it may still be handed on. Ask after every wait, just before acting on it, and decline
    /// it if not.
    pub fn still_holds(&self) -> bool {
        self.permit.still_holds()
    }

    /// Its times, and that question, for code that does not own the message.
    pub fn permit(&self) -> &Permit {
        &self.permit
    }

    /// The name that it was sent to, as its sender's own word. A sender on 0.4 gives none.
    pub fn name(&self) -> Option<&Name> {
        self.name.as_ref()
    }

    /// Whether its sender waits for a [`reply`](Self::reply).
    pub fn is_call(&self) -> bool {
        self.is_call
    }

    /// Whether its sender has just shown that it still waits.
    pub(crate) async fn is_awaited(&self) -> bool {
        let (reply, is_awaited) = tokio::sync::oneshot::channel();
        self.answer.crew.tell(self.answer.lane, Command::IsAwaited(self.answer.token, reply));
        is_awaited.await.unwrap_or(false)
    }

    /// Tells the sender that the application has the message. A call gets an empty reply.
    pub fn acknowledge(self) -> Message {
        self.reply(Reply::default())
    }

    /// Acknowledges a call with a reply. The sender of a plain message gets only the acknowledgement.
    pub fn reply(mut self, reply: Reply) -> Message {
        self.answer.reply = Some(reply);
        self.message
    }

    /// Refuses the message. Its sender learns "not sent" and may send it again, so nothing must
    /// have acted on it.
    pub fn decline(mut self) {
        self.answer.with = Engine::decline;
    }
}

impl Drop for Answer {
    fn drop(&mut self) {
        self.crew.desk(self.lane).answer_time.observe(Deadline::now() - self.taken);
        self.crew.tell(
            self.lane,
            match self.reply.take() {
                Some(reply) => Command::Acknowledge(self.token, reply),
                None => Command::Answer(self.token, self.with),
            },
        );
    }
}
