//! Hands each message that arrives to the application, and tells its sender what came of that.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, UNIX_EPOCH};

use hyper::header::{HeaderName, HeaderValue};
use hyper::{HeaderMap, StatusCode};
use tessa_endpoint::{Deadline, HostError, IsdAs, Message, Pending};
use tokio::sync::{Semaphore, oneshot};
use tokio::task::JoinSet;
use tokio::time::{MissedTickBehavior, interval, timeout};

use super::application::{Failure, KEEP_IDLE};
use super::audit::{Direction, Record};
use super::label::Label;
use super::send::Verdict;
use super::{Application, Gateway};
use crate::meter::Outcome;

/// The most POSTs to the application at once. Further messages wait, and are declined if their time
/// runs out. The endpoint's inbox bounds those.
pub(super) const MAX_POSTS: usize = 1024;
/// The most of them from one member, which also has no more than that waiting ahead of others'.
const MAX_POSTS_A_MEMBER: usize = MAX_POSTS / 4;
/// A message whose sender's time is nearly up may still wait so long for the disk and a connection.
const LEAST_WAIT: Duration = Duration::from_millis(100);

const FROM: HeaderName = HeaderName::from_static("tessa-from");
const DEADLINE: HeaderName = HeaderName::from_static("tessa-deadline");

/// A member's share of the POSTs, and all of them.
type Slots = [Arc<Semaphore>; 2];

/// Delivers until the endpoint stops receiving, and until every delivery has ended. It runs on the
/// first of the gateway's threads.
pub(super) async fn all(gateway: Arc<Gateway>) -> Result<(), HostError> {
    let (mut tasks, posts) = (JoinSet::new(), Arc::new(Semaphore::new(MAX_POSTS)));
    let mut shares = HashMap::<IsdAs, Arc<Semaphore>>::new();
    let mut tidying = interval(KEEP_IDLE);
    tidying.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let mut turn = 0;
    let end = loop {
        let pending = tokio::select! {
            pending = gateway.station.endpoint.recv_pending() => pending,
            _ = tidying.tick() => {
                gateway.options.application.iter().for_each(Application::tidy);
                shares.retain(|_, share| Arc::strong_count(share) > 1);
                continue;
            }
        };
        let pending = match pending {
            Ok(pending) => pending,
            Err(end) => break end,
        };
        while tasks.try_join_next().is_some() {}
        let share = shares.entry(pending.message.from.isd_as);
        let share = share.or_insert_with(|| Arc::new(Semaphore::new(MAX_POSTS_A_MEMBER)));
        let slots = [Arc::clone(share), Arc::clone(&posts)];
        // A message that is alone stays on this thread, which is awake.
        turn = if tasks.is_empty() { 0 } else { turn + 1 };
        let (thread, runtime) = gateway.threads.pick(turn);
        tasks.spawn_on(one(Arc::clone(&gateway), thread, pending, slots), runtime);
    };
    while tasks.join_next().await.is_some() {}
    if end == HostError::Closed { Ok(()) } else { Err(end) }
}

async fn one(gateway: Arc<Gateway>, thread: usize, pending: Pending, slots: Slots) {
    let label = Label::parse(&pending.message.label);
    let application = gateway.options.application.as_ref();
    let (answered, answer) = oneshot::channel();
    let settle = async {
        let (began, message) = (Deadline::now(), &pending.message);
        // A wait that ends in declining must end while the sender still listens.
        let permit = pending.permit();
        let begin_by = permit.answer_by.max(began + LEAST_WAIT).min(permit.hand_over_by);
        let post = async {
            let unseen = |why: &str| Failure::Unseen(why.to_owned());
            let application =
                application.ok_or_else(|| unseen("the gateway has no --deliver-to"))?;
            let label = label.as_ref().map_err(|why| unseen(why))?;
            let turn = async { (slots[0].acquire().await, slots[1].acquire().await) };
            let turn = (timeout(begin_by.left(), turn).await)
                .map_err(|_| unseen("its time ran out before the application was free"))?;
            let (headers, body) =
                (headers(message, label, permit.hand_over_by), message.body.clone());
            let answer = application.post(thread, headers, body, permit, begin_by).await?;
            let status = answer.status;
            let _ = answered.send((application, answer, turn));
            Ok(status)
        };
        let attempt = async { verdict(message, post.await) };
        let verdict = match &gateway.options.audit {
            None => attempt.await,
            Some(audit) => {
                let (to, label) =
                    (gateway.station.endpoint.address(), label.clone().unwrap_or_default());
                let unsettled = came_by(message, Verdict::new(Outcome::Unknown, None));
                let (from, body) = (message.from, &message.body);
                let record =
                    Record::new(Direction::Received, from, &[to], &label, Some(body), unsettled);
                audit.around(record, (begin_by, Some(begin_by)), |_| attempt).await
            }
        };
        gateway.received.record(verdict.outcome, Deadline::now() - began);
        tell(&gateway, pending, verdict);
    };
    // Neither waits for the other: the sender for a reply's body, or the next POST for the disk.
    let release = async {
        if let Ok((application, answer, _turn)) = answer.await {
            application.finish(thread, answer).await;
        }
    };
    tokio::join!(settle, release);
}

/// Logs one failure a second at most, since other members decide how many there are.
fn tell(gateway: &Gateway, pending: Pending, verdict: Verdict) {
    if let Some(reason) = verdict.reason
        && let second = UNIX_EPOCH.elapsed().unwrap_or_default().as_secs()
        && gateway.warned_in.swap(second, Relaxed) != second
    {
        tracing::warn!(from = %pending.message.from, reason, "a message was not acknowledged");
    }
    match verdict.outcome {
        Outcome::Acknowledged => drop(pending.acknowledge()),
        Outcome::NotSent => pending.decline(),
        Outcome::Unknown | Outcome::Rejected => drop(pending),
    }
}

fn headers(message: &Message, label: &Label, limit: Deadline) -> HeaderMap {
    let deadline = humantime::format_rfc3339_millis(limit.wall_at_most());
    let text = |text: String| HeaderValue::try_from(text).expect("addresses and times are ASCII");
    let ours = [(FROM, text(message.from.to_string())), (DEADLINE, text(deadline.to_string()))];
    ours.into_iter().chain(label.headers()).collect()
}

/// Any answer but a 2xx is "unknown": the application has seen the message, and may have acted.
fn verdict(message: &Message, answer: Result<StatusCode, Failure>) -> Verdict {
    let (outcome, reason) = match answer {
        Ok(status) if status.is_success() => (Outcome::Acknowledged, None),
        Ok(status) => (Outcome::Unknown, Some(format!("the application answered {status}"))),
        Err(Failure::Unanswered(why)) => (Outcome::Unknown, Some(why)),
        Err(Failure::Unseen(why)) => (Outcome::NotSent, Some(why)),
    };
    came_by(message, Verdict::new(outcome, reason))
}

fn came_by(message: &Message, verdict: Verdict) -> Verdict {
    Verdict { networks: message.networks.to_vec(), ..verdict }
}
