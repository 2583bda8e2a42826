//! What peers' gateways ask of this one, and its replies.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use tessa_endpoint::{
    Address, Deadline, HostError, IsdAs, MAX_LATENESS, Message, Pending, Permit, Reply,
};
use tokio::task::coop::consume_budget;
use tokio::time::{MissedTickBehavior, interval};

use super::application::KEEP_IDLE;
use super::label::Label;
use super::threads::Threads;
use super::{Application, Front, receipts};
use crate::meter::Outcome;
use crate::settle::receiver::{Arrival, Caller, Unhashed};
use crate::settle::wire::{Enclosed, Why, Word};
use crate::settle::{Key, MAX_OFFERING, State, deadline_at, head};

impl Caller for Pending {
    type Permit = Permit;

    fn permit(&self) -> Permit {
        // A large body's round is long for the sake of its line, and a stop must not wait for all of that.
        let (mut permit, most) =
            (Pending::permit(self).clone(), Deadline::after(MAX_OFFERING + MAX_LATENESS));
        (permit.answer_by, permit.hand_over_by) =
            (permit.answer_by.min(most), permit.hand_over_by.min(most));
        permit
    }
}

/// Has each call taken, until the endpoint stops receiving. It runs on the first of the gateway's threads.
pub(super) async fn receive(
    front: &Arc<Front>,
    describe: impl Fn() -> Word,
    log: impl Fn() -> receipts::Source,
    mut take: impl FnMut(Unhashed, Pending),
) -> Result<(), HostError> {
    let mut tidying = interval(KEEP_IDLE);
    tidying.set_missed_tick_behavior(MissedTickBehavior::Delay);
    loop {
        let pending = tokio::select! {
            pending = front.courier.recv() => match pending {
                Ok(pending) => pending,
                Err(HostError::Closed) => return Ok(()),
                Err(error) => return Err(error),
            },
            _ = tidying.tick() => {
                front.applications().for_each(Application::tidy);
                continue;
            }
        };
        match read(front, &pending) {
            Ok(Some(request)) => take(request, pending),
            Ok(None) => reply_bare(pending, describe(), &[]),
            Err(_) if let Some(wanted) = receipts::wanted(&pending) => {
                receipts::sign(front, log(), wanted, pending)
            }
            Err(why) => {
                count(front, pending.message.from, Outcome::NotSent, Duration::ZERO, Some(why));
                reply_bare(pending, Word::Declined(Why::Unreadable), &[]);
            }
        }
        consume_budget().await;
    }
}

/// `None` for a describe.
fn read(front: &Front, pending: &Pending) -> Result<Option<Unhashed>, String> {
    let (Message { from, body, label, networks, .. }, permit) =
        (&pending.message, pending.permit());
    let answer_by = front.clock.mono_at(permit.answer_by);
    let arrival = |body| Arrival { from: *from, answer_by, networks, body };
    if !pending.is_call() {
        let (label, unique) = (Label::parse(label)?, format!("{:032x}", fastrand::u128(..)));
        let key = Key::plain(from.isd_as, &unique, label.key().unwrap_or_default());
        let deadline = deadline_at(permit.hand_over_by.wall_at_most()).unwrap_or_default();
        let (kind, now) = (label.kind().to_owned(), front.clock.now().wall);
        let request = arrival(body.clone()).plain(key, kind, now, deadline);
        return Ok(Some(request.sent_to(pending.name().cloned())));
    }
    let (question, body, _) = head::read_call(label, body).ok_or("its label is not a gateway's")?;
    Ok(arrival(body).call(question, |name, to| super::names::check(front, name, to)))
}

pub(super) fn reply(front: &Arc<Front>, pending: Pending, word: Word, enclosed: Enclosed) {
    let Some(answer) = enclosed.answer else {
        return reply_bare(pending, word, &enclosed.networks);
    };
    let (its, reply) = (Arc::clone(front), to_reply(word, &enclosed.networks));
    let Message { label, body, .. } = &pending.message;
    let is_earlier = |_: &_| head::read_call(label, body).is_some_and(|it| !it.2);
    let answer = head::bare_answer(&answer).filter(is_earlier).map_or(answer, Arc::new);
    let (_, here) = front.threads.pick(Threads::current().unwrap_or(0) as u64);
    here.spawn(async move { its.courier.answer(pending, reply, &answer).await });
}

/// The sender of a plain message has no word for "rejected".
fn reply_bare(pending: Pending, word: Word, networks: &[IsdAs]) {
    match word {
        _ if pending.is_call() => drop(pending.reply(to_reply(word, networks))),
        Word::Decided(State::Acknowledged) => drop(pending.acknowledge()),
        Word::Decided(State::Void) | Word::Declined(_) => pending.decline(),
        _ => drop(pending),
    }
}

fn to_reply(word: Word, networks: &[IsdAs]) -> Reply {
    Reply::new(&word.to_bytes(networks)).expect("a word has a few bytes")
}

/// Logs one failure a second at most, since other members decide how many there are.
pub(super) fn count(
    front: &Front,
    from: Address,
    outcome: Outcome,
    took: Duration,
    why: Option<String>,
) {
    front.received.record_payment(from.isd_as, outcome, took);
    if let Some(reason) = why
        && front.delivery_warnings.allows(SystemTime::now())
    {
        tracing::warn!(%from, reason, "a message was not acknowledged");
    }
}
