//! Hands messages to their applications, alone or in batches.
//!
//! A batch only shares a request. Each of its messages is let through, and has its reply judged, as if it were alone.

use std::collections::BTreeMap;
use std::iter::zip;
use std::pin::pin;
use std::sync::{Arc, Mutex, MutexGuard, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::join_all;
use hyper::header::{CONTENT_TYPE, HeaderName, HeaderValue};
use hyper::{HeaderMap, Method, StatusCode};
use tessa_endpoint::{Deadline, Permit, courier};
use tokio::time::timeout;

use super::answer::answer_of;
use super::application::{self, Failure, Times};
use super::envelope::{self, JSON, Response, Writer};
use super::gate::Permits;
use super::gather::{BATCH_BYTES, Gathering, MOST_WAIT};
use super::holds::{Came, Holds};
use super::label::KEY;
use super::meaning::{meaning, meaning_of_batch};
use super::outage::Pass;
use super::threads::Threads;
use super::{Front, table};
use crate::settle::receiver::{Answer, Request};
use crate::settle::wire::Why;
use crate::settle::{Arbiter, State, deadline_at, deadline_text, head};

/// What a message's headers take of a batch, but for those which its sender gave. So a batch has 100 at most.
const HEADER_BYTES: usize = BATCH_BYTES / 100;
/// A batch's waits end with its first sender's time. So one that has less than this left waits for no other, and shares
/// a batch only with its own member's.
const HURRY: Duration = Duration::from_secs(1);
/// How long an answer is waited for past its limit, once no earlier one comes. A stop waits for it.
const MAX_LATE_ANSWER: Duration = Duration::from_secs(60);
/// A message whose sender's time is nearly up may still wait so long for a connection.
const LEAST_WAIT: Duration = Duration::from_millis(100);
/// A verdict waits for its reply's body for half of its sender's time, within these. The least leaves a void
/// time to fetch it before the client is told "unknown", and the most is a payment's usual timeout.
const BODY_WAIT: (Duration, Duration) = (Duration::from_secs(1), Duration::from_secs(5));

pub(super) const FROM: HeaderName = HeaderName::from_static("tessa-from");
const TO: HeaderName = HeaderName::from_static("tessa-to");
pub(super) const DEADLINE: HeaderName = HeaderName::from_static("tessa-deadline");
const ACT_BY: HeaderName = HeaderName::from_static("tessa-act-by");
const FINGERPRINT: HeaderName = HeaderName::from_static("tessa-fingerprint");

/// Whoever has the applications asked.
pub(super) trait Asker: Send + Sync + 'static {
    /// Names a request.
    type Id: Send + 'static;

    fn front(&self) -> &Front;

    fn batches(&self) -> &Batches<Self::Id>;

    /// Takes what came of some requests, on any thread.
    fn hear(self: &Arc<Self>, answers: Vec<(Self::Id, Answer)>);
}

type Ask<Id> = (Id, Arc<Request>, Permit);

/// An asker's messages that wait for their batch, by application.
pub(super) struct Batches<Id>(Vec<Mutex<Gathering<Ask<Id>>>>);

impl<Id> Batches<Id> {
    pub fn new(front: &Front) -> Batches<Id> {
        Batches(front.applications().map(|_| Mutex::default()).collect())
    }

    fn of(&self, application: usize) -> MutexGuard<'_, Gathering<Ask<Id>>> {
        self.0[application].lock().expect("nothing panics while it holds the batches")
    }
}

/// Asks the applications. The `asker` hears of each id once.
pub(super) fn begin<A: Asker>(asker: &Arc<A>, asks: Vec<Ask<A::Id>>) {
    let (front, mut sharers) = (asker.front(), BTreeMap::<_, Vec<_>>::new());
    for (id, request, permit) in asks {
        let at = request.application(&front.services);
        match request.message.as_ref().filter(|_| front.options.applications[at].1.takes_batches) {
            None => start(asker, at, vec![(id, request, permit)], None),
            Some(message) => {
                let hurried = (permit.answer_by.left() < HURRY).then_some(request.from.isd_as);
                let bytes = HEADER_BYTES + message.kind.len() + message.body.len() * 4 / 3;
                sharers.entry((at, hurried)).or_default().push(((id, request, permit), bytes));
            }
        }
    }
    for ((at, hurried), asks) in sharers {
        let batches = match hurried {
            None => asker.batches().of(at).add(asks),
            Some(_) => Gathering::default().add(asks),
        };
        for (number, asks) in batches {
            start(asker, at, asks, hurried.is_none().then_some(number));
        }
    }
}

/// Makes a request to the application with the number `at`. Others may wait for it, if it has the `number` of a batch.
fn start<A: Asker>(asker: &Arc<A>, at: usize, asks: Vec<Ask<A::Id>>, number: Option<u64>) {
    let (its, front) = (Arc::clone(asker), asker.front());
    let thread = front.requests.begin(front.threads.count(), Threads::current());
    let request = async move {
        let mut asking = pin!(ask_all(its.front(), at, thread, asks, |it| its.hear(it)));
        let mut is_over = false;
        if let Some(number) = number {
            is_over = timeout(MOST_WAIT, &mut asking).await.is_ok();
            let next = its.batches().of(at).end(number);
            next.into_iter().for_each(|(number, asks)| start(&its, at, asks, Some(number)));
        }
        if !is_over {
            asking.await;
        }
        its.front().requests.end(thread);
    };
    let request = Box::pin(request);
    front.threads.run_on(thread, move || drop(tokio::spawn(request)));
}

/// A message, or a void, that may go to the application.
struct Admitted {
    request: Arc<Request>,
    permit: Permit,
    has_ledger: bool,
    pass: Option<Pass>,
}

/// Asks the application at `at`. A void that names no message may be of any service's key, so it first goes to each URL
/// that is not known to share that one's table. One that does not answer holds up no void, unless it has shown another table.
async fn ask_all<Id>(
    front: &Front,
    at: usize,
    thread: usize,
    mut asks: Vec<Ask<Id>>,
    tell: impl Fn(Vec<(Id, Answer)>),
) {
    if let [(_, request, permit)] = &asks[..]
        && request.message.is_none()
        && request.fingerprint.is_none()
    {
        for other in table::strangers(front, at) {
            let patience = permit.answer_by.left() / 2;
            let (void, heard) = (vec![((), Arc::clone(request), permit.clone())], OnceLock::new());
            let asking = Box::pin(ask(front, other, thread, void, |it| drop(heard.set(it))));
            if table::are_apart(front, at, other) {
                asking.await;
            } else {
                _ = timeout(patience, asking).await;
            }
            match heard.into_inner().and_then(|mut it| it.pop()).map(|it| it.1) {
                Some(Answer::Decided(State::Void, _)) | None => {}
                Some(answer)
                    if matches!(answer, Answer::Decided(..))
                        || table::are_apart(front, at, other) =>
                {
                    return tell(vec![(asks.remove(0).0, answer)]);
                }
                Some(_) => {}
            }
        }
    }
    ask(front, at, thread, asks, tell).await
}

/// Makes one request, for those of `asks` that may go.
async fn ask<Id>(
    front: &Front,
    at: usize,
    thread: usize,
    asks: Vec<Ask<Id>>,
    tell: impl Fn(Vec<(Id, Answer)>),
) {
    let (application, has_ledger) =
        (&front.options.applications[at].1, front.options.ledger.is_some());
    let (holds, mut ids, mut all) = (&application.holds, Vec::new(), Vec::new());
    let admit = |(id, request, permit)| async move {
        (id, Admitted::new(request, permit, has_ledger, holds).await)
    };
    for (id, admitted) in join_all(asks.into_iter().map(admit)).await {
        match admitted {
            Ok(admitted) => {
                ids.push(id);
                all.push(admitted);
            }
            Err(declined) => tell(vec![(id, declined)]),
        }
    }
    let Some(times) = times(&all) else { return };
    if all[0].request.message.is_some()
        && let Err(why) = table::check(front, at, thread, &times).await
    {
        let failure = Failure::Unseen(why);
        return tell(zip(ids, all.iter().map(|it| it.fail(holds, &failure))).collect());
    }
    let batch_ids = (application.takes_batches && all[0].request.message.is_some()).then(|| {
        // No reply to another batch can pass for this one's.
        let batch = fastrand::u64(..);
        Vec::from_iter((0..all.len()).map(|at| format!("{batch:016x}-{at}")))
    });
    let (method, headers, body) =
        batch_ids.as_ref().map_or_else(|| all[0].alone(), |ids| batch(&all, ids));
    let mut reply = match application.ask(thread, method, headers, body, &times).await {
        Ok(reply) => reply,
        Err(failure) => {
            return tell(zip(ids, all.iter().map(|it| it.fail(holds, &failure))).collect());
        }
    };
    let answers = match &batch_ids {
        Some(ids) => hear_batch(&all, ids, holds, &mut reply, &times).await,
        None => vec![all[0].hear_alone(holds, &mut reply).await],
    };
    let is_verdict = |it: &Answer| matches!(it, Answer::Decided(state, _) if state.is_verdict());
    if let Some((it, _)) = zip(&all, &answers).find(|it| it.0.has_ledger && is_verdict(it.1)) {
        application.table.note_verdict(|| it.alone().1);
    }
    drop(all);
    tell(zip(ids, answers).collect());
    application.finish(thread, reply).await;
}

/// Nothing is written past the first limit, and the reply is waited for until the last.
fn times(all: &[Admitted]) -> Option<Times> {
    let begin_by = all.iter().map(|it| begin_by(&it.permit)).min()?;
    let permits = Permits(all.iter().map(|it| it.permit.clone()).collect());
    let late =
        |it: &Admitted| if it.request.key.is_plain() { Duration::ZERO } else { MAX_LATE_ANSWER };
    let last = all.iter().map(|it| it.permit.hand_over_by + late(it)).max()?;
    Some(Times { late: last - permits.hand_over_by(), permits, begin_by })
}

/// A wait that ends in declining must end while the sender still listens.
fn begin_by(permit: &Permit) -> Deadline {
    permit.answer_by.max(Deadline::after(LEAST_WAIT)).min(permit.hand_over_by)
}

fn batch(all: &[Admitted], ids: &[String]) -> (Method, HeaderMap, Bytes) {
    let bytes = all.iter().map(|it| HEADER_BYTES + it.body().len() * 4 / 3).sum();
    let mut writer = Writer::new("requests", bytes);
    zip(all, ids).for_each(|(it, id)| writer.request(id, it.headers(), &it.body()));
    (
        Method::POST,
        HeaderMap::from_iter([(CONTENT_TYPE, HeaderValue::from_static(JSON))]),
        writer.end(),
    )
}

async fn hear_batch(
    all: &[Admitted],
    ids: &[String],
    holds: &Holds,
    reply: &mut application::Answer,
    times: &Times,
) -> Vec<Answer> {
    let read = match reply.status.is_success() {
        true => (reply.read_whole((times.permits.hand_over_by() + times.late).left()).await)
            .and_then(|text| envelope::responses(&text, ids))
            .map_err(|why| format!("with a reply that cannot be read: {why:.200}")),
        false => Err("and only a message's own response decides it".to_owned()),
    };
    // One that has answered the others is up, so a probe that gets the batch's own status must not say otherwise.
    let shown = if read.is_ok() { StatusCode::INTERNAL_SERVER_ERROR } else { reply.status };
    let (mut responses, fault) = match read {
        Ok(responses) => (responses.into_iter(), "with no response to this message".to_owned()),
        Err(fault) => (Vec::new().into_iter(), fault),
    };
    let hear = |it: &Admitted| match responses.next().flatten() {
        Some(Response { status, headers, body }) => {
            let mut answer =
                it.note(holds, meaning(status, &headers, it.has_ledger), status, &headers);
            if let Some(place) = it.place_for_body(&mut answer) {
                *place = answer_of(&headers, body).map(Arc::new);
            }
            answer
        }
        None => {
            let (status, headers) = (reply.status, &reply.headers);
            it.note(holds, meaning_of_batch(status, headers, it.has_ledger, &fault), shown, headers)
        }
    };
    all.iter().map(hear).collect()
}

impl Admitted {
    /// `has_ledger` is for a plain message, which names no arbiter.
    async fn new(
        request: Arc<Request>,
        permit: Permit,
        has_ledger: bool,
        holds: &Holds,
    ) -> Result<Admitted, Answer> {
        let has_ledger = match request.arbiter {
            Arbiter::Nobody => has_ledger,
            arbiter => matches!(arbiter, Arbiter::Ledger(_)),
        };
        if holds.is_put_off(&request.key, request.message.is_none()) {
            let why = "the application's Retry-After has not passed".to_owned();
            return Err(Answer::NotTaken(Why::PutOff, why));
        }
        let pass = match has_ledger {
            true => None,
            false => {
                let pass = holds.pass(request.from.isd_as, begin_by(&permit)).await;
                Some(pass.map_err(|why| Answer::NotTaken(Why::Unreachable, why))?)
            }
        };
        let admitted = Admitted { request, permit, has_ledger, pass };
        match application::lapse(&admitted.permit) {
            Some(lapse) => Err(admitted.fail(holds, &lapse)),
            None => Ok(admitted),
        }
    }

    fn body(&self) -> Bytes {
        self.request.message.as_ref().map(|it| it.body.clone()).unwrap_or_default()
    }

    fn alone(&self) -> (Method, HeaderMap, Bytes) {
        let value = |text: String| {
            HeaderValue::from_maybe_shared(Bytes::from(text))
                .expect("values are checked as they come")
        };
        let method = if self.request.message.is_some() { Method::POST } else { Method::DELETE };
        (method, self.headers().map(|(name, text)| (name, value(text))).collect(), self.body())
    }

    /// A ledger needs a key, and the deadline that names the try. Any other application's is its permit's end.
    fn headers(&self) -> impl Iterator<Item = (HeaderName, String)> {
        let request = &self.request;
        let limit = deadline_at(self.permit.hand_over_by.wall_at_most()).unwrap_or_default();
        let (key, deadline) = match self.has_ledger {
            true => (request.key.given().or(Some(request.key.name.trim())), request.deadline),
            false => (request.key.given(), limit),
        };
        let given = request.message.as_ref().map_or("", |it| &it.kind);
        let kind = Some(head::type_of(given)).filter(|kind| !kind.is_empty());
        let travelled = head::headers_of(given).map(|(name, value)| {
            (name.parse().expect("names are checked"), Some(value.to_owned()))
        });
        let values = [
            (FROM, Some(request.from.to_string())),
            (TO, request.name.as_ref().map(ToString::to_string)),
            (DEADLINE, Some(deadline_text(deadline))),
            (ACT_BY, request.message.as_ref().map(|_| deadline_text(limit))),
            (CONTENT_TYPE, kind.map(str::to_owned)),
            (KEY, key.map(str::to_owned)),
            (FINGERPRINT, request.fingerprint.map(hex::encode)),
        ];
        values.into_iter().chain(travelled).filter_map(|(name, text)| Some((name, text?)))
    }

    fn fail(&self, holds: &Holds, failure: &Failure) -> Answer {
        let (came, answer) = match failure {
            Failure::Unseen(why) => {
                (Came::NotTaken, Answer::NotTaken(Why::Unreachable, why.clone()))
            }
            Failure::Unanswered(why) => {
                (Came::Undecided(None, why), Answer::Unanswered(why.clone()))
            }
        };
        holds.note(self.pass, came);
        answer
    }

    async fn hear_alone(&self, holds: &Holds, reply: &mut application::Answer) -> Answer {
        let patience = (self.permit.answer_by.left() / 2).clamp(BODY_WAIT.0, BODY_WAIT.1);
        let (status, headers) = (reply.status, &reply.headers);
        let mut answer =
            self.note(holds, meaning(status, headers, self.has_ledger), status, headers);
        if let Some(place) = self.place_for_body(&mut answer) {
            *place = reply.read(patience).await.map(Arc::new);
        }
        answer
    }

    /// Tells the `holds` what a reply with this status and these headers has `meant`, and returns what counts of that.
    fn note(
        &self,
        holds: &Holds,
        meant: Answer,
        status: StatusCode,
        headers: &HeaderMap,
    ) -> Answer {
        let came = match &meant {
            Answer::Decided(..) => Came::Decided,
            Answer::NotTaken(_, why) if status == StatusCode::MISDIRECTED_REQUEST => {
                Came::Refused(why)
            }
            Answer::NotTaken(..) => Came::NotTaken,
            // That has an alarm of its own.
            Answer::Taken(_) => Came::NotTaken,
            Answer::Unanswered(why) => Came::Undecided(Some(status), why),
        };
        let is_asked_again = match meant {
            Answer::NotTaken(..) => true,
            Answer::Unanswered(_) => self.has_ledger,
            Answer::Decided(..) | Answer::Taken(_) => false,
        };
        if is_asked_again {
            holds.put_off(&self.request.key, self.request.message.is_none(), headers);
        }
        holds.note(self.pass, came);
        match meant {
            Answer::Decided(State::Conflict, _) if self.request.fingerprint.is_none() => {
                let why = "the ledger answered `conflict` to a request that has no fingerprint";
                Answer::Unanswered(why.to_owned())
            }
            meant => meant,
        }
    }

    /// Where the reply's body goes, if its sender gets that.
    fn place_for_body<'a>(
        &self,
        answer: &'a mut Answer,
    ) -> Option<&'a mut Option<Arc<courier::Answer>>> {
        let Answer::Decided(state, place) = answer else { return None };
        let has_answer = matches!(state, State::Acknowledged | State::Rejected(_));
        (has_answer && !self.request.key.is_plain()).then_some(place)
    }
}
