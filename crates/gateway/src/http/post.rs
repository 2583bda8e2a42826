//! `POST /v1/messages`.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use hyper::StatusCode;
use tessa_endpoint::MAX_MESSAGE;

use super::keys::{check_form, record_of, with_answer};
use super::label::{Label, travelling};
use super::query::{OF_POST, Query};
use super::reply::{Refusal, Reply};
use super::request::Payload;
use super::seats::Doing;
use super::server::Call;
use crate::meter::Outcome;
use crate::settle::{Content, Key, NoOutcome, Order, Record, State, Wishes, head, system_time};

/// Counts a request as under way.
pub(super) struct UnderWay<'a>(&'a AtomicUsize);

impl UnderWay<'_> {
    pub fn new(count: &AtomicUsize) -> UnderWay<'_> {
        count.fetch_add(1, SeqCst);
        UnderWay(count)
    }
}

impl Drop for UnderWay<'_> {
    fn drop(&mut self) {
        self.0.fetch_sub(1, SeqCst);
    }
}

pub(super) async fn post(call: &Call<'_>, body: &mut Payload<'_>) -> Result<Reply, Refusal> {
    // Counted first, so that a stop either waits for it or is seen by it.
    let state = &call.gateway.server;
    let under_way = UnderWay::new(&state.under_way);
    let head = match state.is_stopping.load(SeqCst) {
        true => Err(Refusal::no_room("the gateway is stopping")),
        false => read_head(call).await,
    };
    let (query, kind, key, mut wishes) = match head {
        Ok(head) => head,
        Err(refusal) => {
            drop(under_way);
            return Box::pin(look_up_before(refusal, call, body)).await;
        }
    };
    let member = query.to.first().map(|to| to.isd_as).unwrap_or_default();
    call.seat.set(Doing::Busy(Some(member)), call.began);
    let begun = matches!(body, Payload::InBatch { .. }).then(|| state.backlog.begin(member));
    let is_stored = query.is_stored(call.began) && !query.to.is_empty();
    let can_wait = is_stored || wishes.is_bulk;
    let mut body = match state.room.read(&call.head.headers, body, member, can_wait).await {
        Ok(body) => body,
        Err(refusal) => return Box::pin(judge(refusal, call, &key)).await,
    };
    let (ends, content) = (query.ends(call.began, body.len()), Content::of(&kind, &body));
    if body.len() + head::overhead(&kind) > MAX_MESSAGE {
        let why =
            format!("the body and the headers that travel with it are over {MAX_MESSAGE} bytes");
        let refusal =
            Refusal { body: Some(body), ..Refusal::new(StatusCode::PAYLOAD_TOO_LARGE, why) };
        return Box::pin(judge(refusal, call, &key)).await;
    }
    if is_stored {
        let body = std::mem::take(&mut body);
        match Box::pin(call.gateway.store.put(member, body.clone(), wishes.is_bulk)).await {
            Ok(written) => wishes.stored = Some(written.into()),
            Err(why) => {
                let refusal = Refusal { body: Some(body), ..Refusal::no_room(why) };
                return Box::pin(judge(refusal, call, &key)).await;
            }
        }
    }
    let Query { to, name, deadline, protected, wait, .. } = query;
    let protected = protected.unwrap_or(false);
    let is_of_earlier_run = call.names_earlier_run();
    let order = Order {
        key,
        to,
        name,
        deadline,
        protected,
        kind,
        content,
        body,
        wishes,
        is_of_earlier_run,
        origin: call.origin,
        client: call.client.name.clone(),
    };
    let offer = |wait| call.gateway.offer(call.client, order.clone(), ends, wait);
    let mut record = match call.waiting(wait, offer).await {
        Err(NoOutcome::NotOwn) => return Err(of_another_client()),
        told => told?,
    };
    if record.state == State::Void {
        record = Box::pin(call.gateway.latest(record, wait)).await?;
    }
    // The request that opened the try has just had its turn.
    let is_repeat = || system_time(record.time) < call.began.wall_at_most();
    begun.into_iter().for_each(|mut it| it.is_decided = record.state.is_verdict() && !is_repeat());
    if record.lacks_answer() && is_repeat() {
        record = with_answer(call, record, &order.to, wait).await;
    }
    tell(call, &record, wait)
}

async fn read_head(call: &Call<'_>) -> Result<(Query, String, Key, Wishes), Refusal> {
    let mut query = call.query(OF_POST)?;
    if !query.has_receiver() {
        return Err(Refusal::bad(
            "to is missing; give the receiver as ?to=SERVICE@BIC or ?to=ADDRESS",
        ));
    }
    let label = Label::of(&call.head.headers).map_err(Refusal::bad)?;
    let key = label.key().map(Key::sent).ok_or_else(|| {
        Refusal::bad("the header Idempotency-Key is missing; give each payment a key of its own")
    })?;
    let kind = label.kind().to_owned() + &travelling(&call.head.headers).map_err(Refusal::bad)?;
    check_form(call, &key).await?;
    let after = query.after_key(&key).map_err(Refusal::bad)?;
    call.client.check_pays(query.name.as_ref(), &query.to)?;
    if let Some(name) = &query.name {
        query.to = Box::pin(super::names::instances(call, name, &key)).await?;
    }
    let wishes = Wishes {
        is_bulk: query.is_bulk == Some(true) && !query.to.is_empty(),
        after,
        follows_only_own: !call.client.owns(None),
        stored: None,
    };
    Ok((query, kind, key, wishes))
}

fn tell(call: &Call, record: &Record, wait: Option<Duration>) -> Result<Reply, Refusal> {
    let status = match record.state.outcome() {
        _ if record.state == State::Conflict => return Err(NoOutcome::Conflict.into()),
        _ if record.hides_message() => {
            return Err(without_outcome(Refusal::bad(
                "it lacks the message to compare this one with",
            )));
        }
        Outcome::Acknowledged => StatusCode::OK,
        Outcome::Rejected => StatusCode::FAILED_DEPENDENCY,
        Outcome::NotSent => StatusCode::SERVICE_UNAVAILABLE,
        Outcome::Unknown if wait == Some(Duration::ZERO) => StatusCode::ACCEPTED,
        Outcome::Unknown => StatusCode::GATEWAY_TIMEOUT,
    };
    Ok(call.tell(status, record))
}

/// Answers a POST whose head has earned a `refusal`. Clients take a 4xx for "not sent", which is false
/// if an earlier request with this key was.
pub(super) async fn look_up_before(
    mut refusal: Refusal,
    call: &Call<'_>,
    body: &mut Payload<'_>,
) -> Result<Reply, Refusal> {
    let headers = &call.head.headers;
    let Some(key) = Label::key_of(headers).key().map(Key::sent) else { return Err(refusal) };
    if record_of(call, &key).await?.is_none() {
        return Err(refusal);
    }
    let read = call.gateway.server.room.read(headers, body, Default::default(), false).await;
    refusal.body = read.map_or_else(|refusal| refusal.body, Some);
    judge(refusal, call, &key).await
}

/// Gives a refused POST its key's outcome, if that is known to be its own and its terms are obeyed. It opens no try.
async fn judge(refusal: Refusal, call: &Call<'_>, key: &Key) -> Result<Reply, Refusal> {
    let Some(record) = record_of(call, key).await? else { return Err(refusal) };
    if !call.client.owns(record.client.as_ref()) {
        return Err(of_another_client());
    }
    let only = |name| Query::only(call.query_text(), name);
    let to = only("to").ok().filter(Query::has_receiver);
    let (Some(to), Ok(label), Some(body)) = (to, Label::of(&call.head.headers), &refusal.body)
    else {
        return Err(without_outcome(refusal));
    };
    let (content, Query { mut to, name, .. }) = (Content::of(label.kind(), body), to);
    let is_new = name.is_some() && record.key_name().is_none()
        || to.iter().any(|it| !record.to.contains(it));
    let is_forbidden = is_new && call.client.check_pays(name.as_ref(), &to).is_err();
    if let Some(name) = &name {
        to = super::names::instances(call, name, key).await?;
    }
    if !record.matches(&to, name.as_ref(), &content) {
        return Err(NoOutcome::Conflict.into());
    }
    let deadline = only("deadline").map(|query| query.deadline);
    let is_covered = deadline.as_ref().is_ok_and(|&it| it <= Some(record.covers()));
    match record.state {
        State::Void if !is_covered => return Err(refusal),
        // "Unknown" would pass for the promise to store it until that deadline.
        State::Bound
            if !is_covered && (refusal.status.is_server_error() || record.kept().is_some()) =>
        {
            return Err(without_outcome(refusal));
        }
        _ => {}
    }
    let after = only("after").and_then(|query| query.after_key(key));
    let terms = after.ok().zip(travelling(&call.head.headers).ok()).filter(|_| !is_forbidden);
    let record = match terms {
        Some((after, lines)) => {
            let order = Order {
                key: key.clone(),
                to,
                name,
                deadline: deadline.unwrap_or_default(),
                protected: false,
                kind: label.kind().to_owned() + &lines,
                content,
                body: Default::default(),
                wishes: Wishes { after, ..Wishes::default() },
                is_of_earlier_run: call.names_earlier_run(),
                origin: call.origin,
                client: call.client.name.clone(),
            };
            call.gateway.repeat(order).await?
        }
        None => match call.gateway.read_for(key, deadline.unwrap_or_default()).await? {
            open if open.state == State::Bound => return Err(without_outcome(refusal)),
            ended => ended,
        },
    };
    tell(call, &record, only("wait").ok().and_then(|query| query.wait))
}

/// It may be this program's all the same, under a former name, so the status is none that passes for "not sent".
fn of_another_client() -> Refusal {
    let why = "the log has this key, and it is not this client's; give each client keys of its own";
    Refusal::new(StatusCode::INTERNAL_SERVER_ERROR, why)
}

/// The refusal of a POST whose key may have been sent, with a status that nobody takes for "not sent".
fn without_outcome(refusal: Refusal) -> Refusal {
    if refusal.status.is_server_error() {
        return refusal;
    }
    let why = format!("the log has this key, so ask for its outcome with GET; {}", refusal.reason);
    Refusal::new(StatusCode::INTERNAL_SERVER_ERROR, why)
}
