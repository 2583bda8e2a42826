//! Carries what arrives to the receiving side, and its requests to the application.

use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use hyper::header::{CONTENT_TYPE, HeaderName, HeaderValue, LOCATION, RETRY_AFTER};
use hyper::{HeaderMap, Method, StatusCode};
use tessa_endpoint::{
    Address, Deadline, HostError, IsdAs, MAX_LATENESS, Message, Pending, Permit, Reply,
};
use tokio::sync::Notify;
use tokio::task::JoinSet;
use tokio::task::coop::consume_budget;
use tokio::time::{MissedTickBehavior, interval, sleep, timeout};

use super::application::{Failure, KEEP_IDLE, Times};
use super::holds::Came;
use super::label::{KEY, Label};
use super::{Application, Gateway, STOP_POLL};
use crate::meter::Outcome;
use crate::settle::receiver::{self, Action, Answer, Caller, JobId, Offered, Request};
use crate::settle::wire::{Enclosed, Question, Why, Word};
use crate::settle::{
    Arbiter, Content, Key, MAX_OFFERING, NoOutcome, Route, Ruling, SETTLE_WAIT, State, Told,
    deadline_at, deadline_text, head,
};

/// How long an answer is waited for past its limit, once no earlier one comes. A stop waits for it.
const MAX_LATE_ANSWER: Duration = Duration::from_secs(60);
/// A message whose sender's time is nearly up may still wait so long for a connection.
const LEAST_WAIT: Duration = Duration::from_millis(100);
/// A verdict waits for its reply's body for half of its sender's time, within these. The least leaves a void
/// time to fetch it before the client is told "unknown", and the most is a payment's usual timeout.
const BODY_WAIT: (Duration, Duration) = (Duration::from_secs(1), Duration::from_secs(5));

const FROM: HeaderName = HeaderName::from_static("tessa-from");
const TO: HeaderName = HeaderName::from_static("tessa-to");
const DEADLINE: HeaderName = HeaderName::from_static("tessa-deadline");
const ACT_BY: HeaderName = HeaderName::from_static("tessa-act-by");
const FINGERPRINT: HeaderName = HeaderName::from_static("tessa-fingerprint");
const OUTCOME: HeaderName = HeaderName::from_static("tessa-outcome");

pub(super) type Receiver = receiver::Receiver<Pending>;

/// The application's answers, on their way to the first thread. There is one for each job at most.
///
/// A thread that fed its own to the receiving side would sleep on that one's lock, with all of its connections.
#[derive(Default)]
pub(super) struct Answers {
    waiting: Mutex<Vec<(JobId, Answer)>>,
    added: Notify,
}

impl Answers {
    fn add(&self, job: JobId, answer: Answer) {
        self.waiting().push((job, answer));
        self.added.notify_one();
    }

    async fn take(&self) -> Vec<(JobId, Answer)> {
        self.added.notified().await;
        std::mem::take(&mut self.waiting())
    }

    fn waiting(&self) -> MutexGuard<'_, Vec<(JobId, Answer)>> {
        self.waiting.lock().expect("nothing panics while it holds the answers")
    }
}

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

/// Delivers until the endpoint stops receiving, and until every delivery has ended. It runs on the
/// first of the gateway's threads.
pub(super) async fn all(gateway: Arc<Gateway>) -> Result<(), HostError> {
    let (mut tasks, mut tidying) = (JoinSet::new(), interval(KEEP_IDLE));
    tidying.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let end = loop {
        let pending = tokio::select! {
            pending = gateway.courier.recv() => pending,
            _ = tidying.tick() => {
                gateway.applications().for_each(Application::tidy);
                continue;
            }
        };
        while tasks.try_join_next().is_some() {}
        match pending {
            Ok(pending) => take(&gateway, pending, &mut tasks),
            Err(end) => break end,
        }
        consume_budget().await;
    };
    while tasks.join_next().await.is_some() {}
    while gateway.receiver.look(Receiver::has_jobs) || !gateway.requests.are_over() {
        sleep(STOP_POLL).await;
    }
    let patience = Deadline::after(SETTLE_WAIT);
    while gateway.receiver.look(Receiver::has_replies) && !patience.has_passed() {
        sleep(STOP_POLL).await;
    }
    if end == HostError::Closed { Ok(()) } else { Err(end) }
}

/// The operator's word for a key that was received.
pub(super) async fn settle(gateway: &Arc<Gateway>, key: &Key, ruling: Ruling) -> Told {
    let (settled, actions) = gateway.receiver.feed(|receiver, _| receiver.settle(key, ruling));
    act(gateway, actions);
    let (record, seq) = settled?;
    let late = |_| NoOutcome::NoRoom("the log has not reached the disk in time".to_owned());
    timeout(SETTLE_WAIT, gateway.book.0.synced(seq)).await.map_err(late)?;
    Ok(Arc::new(record))
}

/// Only a call whose record must be read from the disk gets one of the `tasks`.
fn take(gateway: &Arc<Gateway>, pending: Pending, tasks: &mut JoinSet<()>) {
    let call = |gateway: &Arc<Gateway>, request, pending| {
        act(gateway, gateway.receiver.feed(|it, now| it.call(request, pending, now)).1);
    };
    match read(gateway, &pending) {
        Ok(Some(request)) if gateway.book.needs_disk(&request.key) => {
            let gateway = Arc::clone(gateway);
            tasks.spawn(async move {
                gateway.book.warm(&request.key).await;
                call(&gateway, request, pending);
            });
        }
        Ok(Some(request)) => call(gateway, request, pending),
        Ok(None) => reply(pending, gateway.receiver.look(Receiver::describe), &[]),
        Err(why) => {
            count(gateway, pending.message.from, Outcome::NotSent, Duration::ZERO, Some(why));
            reply(pending, Word::Declined(Why::Unreadable), &[]);
        }
    }
}

/// `None` for a describe.
fn read(gateway: &Gateway, pending: &Pending) -> Result<Option<Request>, String> {
    let (Message { from, body, label, networks, .. }, permit) =
        (&pending.message, pending.permit());
    let (from, clock) = (*from, &gateway.receiver.clock);
    let offered = |kind: String, body: Bytes, is_bulk| {
        let content = Content::of(&kind, &body);
        Offered {
            kind,
            body,
            content,
            route: Route::new(Vec::new(), networks.to_vec()),
            is_bulk,
            is_doubted: false,
            stray: None,
        }
    };
    let request =
        |key, (arbiter, opened, deadline, until, name), fingerprint, message: Option<Offered>| {
            let fingerprint = message.as_ref().map(|it| it.content.fingerprint).or(fingerprint);
            let answer_by = clock.mono_at(permit.answer_by);
            Some(Request {
                from,
                key,
                arbiter,
                opened,
                deadline,
                until,
                answer_by,
                fingerprint,
                name,
                message,
            })
        };
    if !pending.is_call() {
        let (label, unique) = (Label::parse(label)?, format!("{:032x}", fastrand::u128(..)));
        let key = Key::plain(from.isd_as, &unique, label.key().unwrap_or_default());
        let deadline = deadline_at(permit.hand_over_by.wall_at_most()).unwrap_or_default();
        let terms = (Arbiter::Nobody, clock.now().wall, deadline, deadline, None);
        return Ok(request(
            key,
            terms,
            None,
            Some(offered(label.kind().to_owned(), body.clone(), false)),
        ));
    }
    let (question, body, _) = head::read_call(label, body).ok_or("its label is not a gateway's")?;
    let (about, fingerprint, message) = match question {
        Question::Describe => return Ok(None),
        Question::Offer { about, kind, is_bulk, listed_as, is_doubted } => {
            let named = about.name.as_ref().zip(listed_as);
            let stray = named.and_then(|(name, to)| super::names::check(gateway, name, to).err());
            (about, None, Some(Offered { stray, is_doubted, ..offered(kind, body, is_bulk) }))
        }
        Question::Void { about, fingerprint } => (about, fingerprint, None),
    };
    let key = Key::received(from.isd_as, &about.key);
    Ok(request(
        key,
        (about.arbiter, about.opened, about.deadline, about.until, about.name),
        fingerprint,
        message,
    ))
}

/// Keeps the receiving side going.
pub(super) async fn run(gateway: &Arc<Gateway>) {
    let hearing = async {
        loop {
            let answers = gateway.answers.take().await.into_iter();
            let hear = |it: &mut Receiver, now| {
                answers.for_each(|(job, answer)| it.hear(job, answer, now))
            };
            act(gateway, gateway.receiver.feed(hear).1);
        }
    };
    let mut probing = JoinSet::new();
    for at in 0..gateway.options.applications.len() {
        let its = Arc::clone(gateway);
        probing.spawn(async move {
            let (_, application) = &its.options.applications[at];
            application.holds.watch(&application.site).await
        });
    }
    tokio::select! {
        biased;
        never = hearing => never,
        never = gateway.receiver.run(&gateway.book.0, |actions| act(gateway, actions)) => never,
    }
}

fn act(gateway: &Arc<Gateway>, actions: Vec<Action<Pending>>) {
    for action in actions {
        match action {
            Action::Ask(job, request, permit) => {
                let (its, thread) =
                    (Arc::clone(gateway), gateway.requests.begin(gateway.threads.count()));
                gateway.threads.run_on(thread, move || {
                    tokio::spawn(async move {
                        ask(&its, thread, job, request, permit).await;
                        its.requests.end(thread);
                    });
                });
            }
            Action::Reply(pending, word, Enclosed { networks, answer: None }) => {
                reply(pending, word, &networks);
            }
            Action::Reply(pending, word, Enclosed { networks, answer: Some(answer) }) => {
                let (its, reply) = (Arc::clone(gateway), to_reply(word, &networks));
                let Message { label, body, .. } = &pending.message;
                let is_earlier = |_: &_| head::read_call(label, body).is_some_and(|it| !it.2);
                let answer = head::bare_answer(&answer).filter(is_earlier).map_or(answer, Arc::new);
                let (_, first) = gateway.threads.pick(0);
                first.spawn(async move { its.courier.answer(pending, reply, &answer).await });
            }
            Action::Count { from, outcome, took, why } => count(gateway, from, outcome, took, why),
        }
    }
}

/// The sender of a plain message has no word for "rejected".
fn reply(pending: Pending, word: Word, networks: &[IsdAs]) {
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
fn count(gateway: &Gateway, from: Address, outcome: Outcome, took: Duration, why: Option<String>) {
    gateway.received.record_payment(from.isd_as, outcome, took);
    if let Some(reason) = why
        && gateway.delivery_warnings.allows(SystemTime::now())
    {
        tracing::warn!(%from, reason, "a message was not acknowledged");
    }
}

async fn ask(gateway: &Gateway, thread: usize, job: JobId, request: Arc<Request>, permit: Permit) {
    let (_, application) = &gateway.options.applications[request.application(&gateway.services)];
    let has_ledger = match request.arbiter {
        Arbiter::Nobody => gateway.options.ledger.is_some(),
        arbiter => matches!(arbiter, Arbiter::Ledger(_)),
    };
    // A wait that ends in declining must end while the sender still listens.
    let begin_by = permit.answer_by.max(Deadline::after(LEAST_WAIT)).min(permit.hand_over_by);
    let (is_call, is_void) = (!request.key.is_plain(), request.message.is_none());
    let (holds, decline) =
        (&application.holds, |why, text| gateway.answers.add(job, Answer::NotTaken(why, text)));
    if holds.is_put_off(&request.key, is_void) {
        return decline(Why::PutOff, "the application's Retry-After has not passed".to_owned());
    }
    let pass = match has_ledger {
        true => None,
        false => match holds.pass(request.from.isd_as, begin_by).await {
            Ok(pass) => Some(pass),
            Err(why) => return decline(Why::Unreachable, why),
        },
    };
    let late = if is_call { MAX_LATE_ANSWER } else { Duration::ZERO };
    let headers = headers(&request, has_ledger, permit.hand_over_by);
    let (method, body) = match &request.message {
        Some(message) => (Method::POST, message.body.clone()),
        None => (Method::DELETE, Bytes::new()),
    };
    let times = Times { permit, begin_by, late };
    let mut reply = match application.ask(thread, method, headers, body, &times).await {
        Ok(reply) => reply,
        Err(Failure::Unseen(why)) => {
            holds.note(pass, Came::NotTaken);
            return decline(Why::Unreachable, why);
        }
        Err(Failure::Unanswered(why)) => {
            holds.note(pass, Came::Undecided(None, &why));
            return gateway.answers.add(job, Answer::Unanswered(why));
        }
    };
    let patience = (times.permit.answer_by.left() / 2).clamp(BODY_WAIT.0, BODY_WAIT.1);
    let meant = meaning(reply.status, &reply.headers, has_ledger);
    let came = match &meant {
        Answer::Decided(..) => Came::Decided,
        Answer::NotTaken(_, why) if REFUSES_ALL.contains(&reply.status) => Came::Refused(why),
        Answer::NotTaken(..) => {
            holds.put_off(&request.key, is_void, &reply.headers);
            Came::NotTaken
        }
        // That has an alarm of its own.
        Answer::Taken(_) => Came::NotTaken,
        Answer::Unanswered(why) => Came::Undecided(Some(reply.status), why),
    };
    holds.note(pass, came);
    let answer = match meant {
        Answer::Decided(state @ (State::Acknowledged | State::Rejected(_)), _) if is_call => {
            Answer::Decided(state, reply.read(patience).await.map(Arc::new))
        }
        Answer::Decided(State::Conflict, _) if request.fingerprint.is_none() => {
            let why = "the ledger answered `conflict` to a request that has no fingerprint";
            Answer::Unanswered(why.to_owned())
        }
        answer => answer,
    };
    drop(request);
    gateway.answers.add(job, answer);
    application.finish(thread, reply).await;
}

/// A ledger needs a key, and the deadline that names the try. Any other application's is its `limit`.
fn headers(request: &Request, has_ledger: bool, limit: Deadline) -> HeaderMap {
    let limit = deadline_at(limit.wall_at_most()).unwrap_or_default();
    let (key, deadline) = match has_ledger {
        true => (request.key.given().or(Some(request.key.name.trim())), request.deadline),
        false => (request.key.given(), limit),
    };
    let given = request.message.as_ref().map_or("", |it| &it.kind);
    let kind = Some(head::type_of(given)).filter(|kind| !kind.is_empty());
    let travelled = head::headers_of(given)
        .map(|(name, value)| (name.parse().expect("names are checked"), Some(value.to_owned())));
    let values = [
        (FROM, Some(request.from.to_string())),
        (TO, request.name.as_ref().map(ToString::to_string)),
        (DEADLINE, Some(deadline_text(deadline))),
        (ACT_BY, request.message.as_ref().map(|_| deadline_text(limit))),
        (CONTENT_TYPE, kind.map(str::to_owned)),
        (KEY, key.map(str::to_owned)),
        (FINGERPRINT, request.fingerprint.map(hex::encode)),
    ];
    let value = |text: String| {
        HeaderValue::from_maybe_shared(Bytes::from(text)).expect("values are checked as they come")
    };
    values
        .into_iter()
        .chain(travelled)
        .filter_map(|(name, text)| Some((name, value(text?))))
        .collect()
}

/// Only these speak of a request's content (RFC 9110, sections 15.5.10 and 15.5.21). Any other 4xx may be a proxy's.
const REJECTS: [StatusCode; 2] = [StatusCode::CONFLICT, StatusCode::UNPROCESSABLE_ENTITY];
/// These ask for the request again later.
const PUTS_OFF: [StatusCode; 2] = [StatusCode::REQUEST_TIMEOUT, StatusCode::TOO_MANY_REQUESTS];
/// These refuse the URL, the method or the connection, whatever the message. Other redirects can follow an action.
const REFUSES_ALL: [StatusCode; 7] = [
    StatusCode::MOVED_PERMANENTLY,
    StatusCode::TEMPORARY_REDIRECT,
    StatusCode::PERMANENT_REDIRECT,
    StatusCode::METHOD_NOT_ALLOWED,
    StatusCode::PROXY_AUTHENTICATION_REQUIRED,
    StatusCode::MISDIRECTED_REQUEST,
    StatusCode::UPGRADE_REQUIRED,
];

/// A proxy may stand before a ledger and answer anything, so only the ledger's header is final there.
fn meaning(status: StatusCode, headers: &HeaderMap, has_ledger: bool) -> Answer {
    let is_not_taken = PUTS_OFF.contains(&status)
        || status == StatusCode::SERVICE_UNAVAILABLE && headers.contains_key(RETRY_AFTER);
    let refusal = status.is_client_error().then_some(status.as_u16());
    let word = headers.get(OUTCOME).filter(|_| has_ledger).map(HeaderValue::as_bytes);
    let decided = |state| Answer::Decided(state, None);
    let answered = || match headers.get(LOCATION).filter(|_| status.is_redirection()) {
        Some(to) => {
            let to = String::from_utf8_lossy(to.as_bytes());
            format!("the application answered {status}, which leads to {to:.200}")
        }
        None => format!("the application answered {status}"),
    };
    match word {
        Some(b"acknowledged") => decided(State::Acknowledged),
        Some(b"rejected") => decided(State::Rejected(refusal.unwrap_or(422))),
        Some(b"not_sent") => decided(State::Void),
        Some(b"conflict") => decided(State::Conflict),
        Some(_) => Answer::Unanswered(answered() + ", with a Tessa-Outcome that is no outcome"),
        None if is_not_taken => Answer::NotTaken(Why::NotTaken, answered()),
        None if has_ledger && status.is_success() => {
            Answer::Taken(answered() + ", with no Tessa-Outcome")
        }
        None if has_ledger => Answer::Unanswered(answered() + ", with no Tessa-Outcome"),
        None if status.is_success() => decided(State::Acknowledged),
        None if REJECTS.contains(&status) => decided(State::Rejected(status.as_u16())),
        None if REFUSES_ALL.contains(&status) => Answer::NotTaken(Why::NotTaken, answered()),
        None if status.is_client_error() => {
            Answer::Unanswered(answered() + ", and only 409 and 422 reject a payment")
        }
        None => Answer::Unanswered(answered()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_answer_means_what_its_arbiter_lets_it() {
        let mean = |status, header: Option<(HeaderName, &'static str)>, has_ledger| {
            let headers = header.map(|(name, value)| (name, HeaderValue::from_static(value)));
            let status = StatusCode::from_u16(status).unwrap();
            match meaning(status, &headers.into_iter().collect(), has_ledger) {
                Answer::Decided(state, _) => state,
                Answer::NotTaken(..) => State::Returned,
                Answer::Unanswered(_) | Answer::Taken(_) => State::Handed,
            }
        };
        for (status, header, by_log, by_ledger) in [
            (204, None, State::Acknowledged, State::Handed),
            (409, None, State::Rejected(409), State::Handed),
            (400, None, State::Handed, State::Handed),
            (403, None, State::Handed, State::Handed),
            (405, None, State::Returned, State::Handed),
            (408, None, State::Returned, State::Returned),
            (429, None, State::Returned, State::Returned),
            (503, Some((RETRY_AFTER, "1")), State::Returned, State::Returned),
            (503, None, State::Handed, State::Handed),
            (301, None, State::Returned, State::Handed),
            (307, None, State::Returned, State::Handed),
            (303, None, State::Handed, State::Handed),
            (302, None, State::Handed, State::Handed),
            (500, Some((OUTCOME, "acknowledged")), State::Handed, State::Acknowledged),
            (200, Some((OUTCOME, "rejected")), State::Acknowledged, State::Rejected(422)),
            (409, Some((OUTCOME, "rejected")), State::Rejected(409), State::Rejected(409)),
            (200, Some((OUTCOME, "not_sent")), State::Acknowledged, State::Void),
            (422, Some((OUTCOME, "conflict")), State::Rejected(422), State::Conflict),
            (429, Some((OUTCOME, "booked")), State::Returned, State::Handed),
        ] {
            let meant = [false, true].map(|has_ledger| mean(status, header.clone(), has_ledger));
            assert_eq!(meant, [by_log, by_ledger], "{status} {header:?}");
        }
    }
}
