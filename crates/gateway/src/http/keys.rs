//! `/v1/messages/KEY`: reading, voiding and settling a key.

use std::sync::Arc;
use std::time::Duration;

use hyper::header::{HeaderName, HeaderValue};
use hyper::{HeaderMap, StatusCode};
use percent_encoding::percent_decode_str;
use tessa_endpoint::Address;

use super::label::Label;
use super::reply::{Refusal, Reply};
use super::seats::Doing;
use super::server::Call;
use crate::settle::foreign::Inquiry;
use crate::settle::{Deletion, Key, NoOutcome, Record, Ruling};

/// How long a DELETE waits unless it says otherwise: as long as a POST is offered.
const DELETE_WAIT: Duration = tessa_endpoint::DEFAULT_TIMEOUT;

pub(super) async fn get(call: &Call<'_>, key: &str) -> Result<Reply, Refusal> {
    let (key, wait) = (key_in(key)?, call.query(&["wait"])?.wait);
    let record =
        call.waiting(wait.unwrap_or_default(), |wait| call.gateway.read(&key, wait)).await?;
    call.client.check_sees(&record)?;
    Ok(tell(call, &*with_answer(call, record, &[], wait).await))
}

/// Asks once more for a record's answer, if that is missing and may still come, within the request's `wait`.
pub(super) async fn with_answer(
    call: &Call<'_>,
    record: Arc<Record>,
    to: &[Address],
    wait: Option<Duration>,
) -> Arc<Record> {
    if !record.lacks_answer() {
        return record;
    }
    let left = wait.map_or(Duration::MAX, |wait| (call.began + wait).left());
    let fetching =
        call.waiting(left, |left| call.gateway.fetch_answer(Arc::clone(&record), to, left));
    Box::pin(fetching).await.unwrap_or(record)
}

pub(super) async fn delete(call: &Call<'_>, key: &str) -> Result<Reply, Refusal> {
    let (key, query) = (key_in(key)?, call.query(&["to", "deadline", "wait"])?);
    let (gateway, wait) = (call.gateway, query.wait.unwrap_or(DELETE_WAIT));
    call.client.require(call.client.voids, "void")?;
    call.seat.set(Doing::Busy(query.to.first().map(|to| to.isd_as)), call.began);
    let told = match call.check_log() {
        Ok(()) => {
            check_quotes(call, &key).await?;
            check_no_quoted_twin(call, &key).await?;
            let (deadline, is_of_earlier_run) = (query.deadline, call.names_earlier_run());
            let to = match query.name.filter(|_| is_of_earlier_run) {
                Some(name) => super::names::instances(call, &name, &key).await?,
                None => query.to,
            };
            let deletion =
                Deletion { to, deadline, is_of_earlier_run, client: call.client.name.clone() };
            call.waiting(wait, |wait| gateway.void(call.client, key.clone(), &deletion, wait)).await
        }
        Err(mut refusal) if !call.names_lost_log() => {
            refusal.reason += "; ask that log's gateway, or if the log is lost, have the operator start this \
                one with --lost-log and that id";
            return Err(refusal);
        }
        Err(mut refusal) if query.name.is_some() => {
            refusal.reason +=
                "; a name may lead elsewhere by now, so give as `to` the addresses that it had";
            return Err(refusal);
        }
        Err(mut refusal) if query.to.is_empty() => {
            refusal.reason += "; give the payment's `to`, so that its ledger can be asked";
            return Err(refusal);
        }
        Err(_) => {
            // Nothing tells whose key it was.
            call.client.require(call.client.operates, "ask about a lost log's keys")?;
            let (here, now) = (gateway.station.address(), gateway.senders.clock.now().wall);
            let inquiry = || Inquiry::new(key.clone(), here, &query.to, now);
            call.waiting(wait, |wait| gateway.inquire(inquiry(), wait)).await
        }
    };
    Ok(tell(call, &*told?))
}

/// The operator's word on a key that is unknown.
pub(super) async fn put(call: &Call<'_>, key: &str) -> Result<Reply, Refusal> {
    let (key, query) = (key_in(key)?, call.query(&["outcome", "from", "deadline"])?);
    call.client.require(call.client.operates, "settle")?;
    let why = "outcome is missing; give acknowledged, rejected or not_sent";
    let state = query.outcome.ok_or_else(|| Refusal::bad(why))?;
    let ruling = Ruling { state, deadline: query.deadline };
    let record = call.gateway.settle(Key { member: query.from, ..key }, ruling).await?;
    let (client, outcome) = (call.client.name.as_deref(), state.outcome().word());
    tracing::info!(client, key = &*record.key.name, outcome, "an operator has settled a key");
    Ok(tell(call, &record))
}

pub(super) async fn record_of(call: &Call<'_>, key: &Key) -> Result<Option<Arc<Record>>, Refusal> {
    match call.gateway.read(key, Duration::ZERO).await {
        Err(NoOutcome::NoRecord) => Ok(None),
        read => Ok(Some(read?)),
    }
}

/// Refuses a new key in quotes. The IETF's draft of `Idempotency-Key` makes the value a string of RFC 8941, whose
/// quotes are no part of it. So its client may go on to name the key without them, which here is another.
pub(super) async fn check_quotes(call: &Call<'_>, key: &Key) -> Result<(), Refusal> {
    let rest = key.name.strip_prefix('"').unwrap_or_default();
    let is_quoted = rest.ends_with('"') || rest.contains("\";");
    match is_quoted && Box::pin(record_of(call, key)).await?.is_none() {
        true => Err(Refusal::bad("the key is in quotes; give it without them")),
        false => Ok(()),
    }
}

/// An earlier release took such keys.
async fn check_no_quoted_twin(call: &Call<'_>, key: &Key) -> Result<(), Refusal> {
    let twin = Key::sent(&format!("\"{}\"", key.name));
    match record_of(call, &twin).await?.is_some() && record_of(call, key).await?.is_none() {
        true => Err(Refusal::bad("the log has this key in quotes; give it so, with %22 for each")),
        false => Ok(()),
    }
}

/// The key in a path, which must be one that a header could have given.
pub(super) fn key_in(escaped: &str) -> Result<Key, Refusal> {
    let value = HeaderValue::from_bytes(&percent_decode_str(escaped).collect::<Vec<_>>());
    let name = HeaderName::from_static("idempotency-key");
    let headers: HeaderMap = value.map(|value| (name, value)).into_iter().collect();
    Label::key_of(&headers).key().map(Key::sent).ok_or_else(|| {
        Refusal::bad("a key is one line of 1 to 255 bytes of UTF-8, percent-encoded in a path")
    })
}

pub(super) fn tell(call: &Call, record: &Record) -> Reply {
    call.tell(StatusCode::OK, record)
}
