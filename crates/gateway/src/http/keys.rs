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
use crate::settle::{Deletion, Key, NoOutcome, Record, Ruling, State};

/// How long a DELETE waits unless it says otherwise: as long as a POST is offered.
const DELETE_WAIT: Duration = tessa_endpoint::DEFAULT_TIMEOUT;

pub(super) async fn get(call: &Call<'_>, key: &str) -> Result<Reply, Refusal> {
    let (key, wait) = (key_in(key)?, call.query(&["wait"])?.wait);
    let record =
        call.waiting(wait.unwrap_or_default(), |wait| call.gateway.read(&key, wait)).await?;
    call.client.check_sees(&record)?;
    let record = call.gateway.latest(record, wait).await?;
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
            check_form(call, &key).await?;
            check_no_twin(call, &key).await?;
            let (deadline, is_of_earlier_run) = (query.deadline, call.names_earlier_run());
            let name = query.name.filter(|_| is_of_earlier_run);
            let to = match &name {
                Some(name) => super::names::instances(call, name, &key).await?,
                None => query.to,
            };
            let (name, client) = (name.filter(|_| to.is_empty()), call.client.name.clone());
            let deletion = Deletion { to, name, deadline, is_of_earlier_run, client };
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
            // This log must not go on to pay the key, if it is a copy of that one or has the key too.
            let (to, client) = (query.to.clone(), call.client.name.clone());
            let deletion = Deletion { to, is_of_earlier_run: true, client, ..Deletion::default() };
            let own = match call.names_former_id() || record_of(call, &key).await?.is_some() {
                true => {
                    Some(gateway.void(call.client, key.clone(), &deletion, Duration::ZERO).await?)
                }
                false => None,
            };
            let is_decided =
                |it: &Arc<Record>| matches!(it.state, State::Acknowledged | State::Rejected(_));
            if let Some(own) = own.clone().filter(is_decided) {
                return Ok(tell(call, &*with_answer(call, own, &query.to, Some(wait)).await));
            }
            let (here, now) = (gateway.station.address(), gateway.senders.clock.now().wall);
            let new = || Inquiry::new(key.clone(), here, &query.to, now);
            let inquiry = || own.as_ref().map_or_else(new, |own| new().beside(own));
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

/// Refuses a new key that a later path may give as another. One that an earlier release took stays good.
pub(super) async fn check_form(call: &Call<'_>, key: &Key) -> Result<(), Refusal> {
    match ambiguity(&key.name) {
        Some(why) if Box::pin(record_of(call, key)).await?.is_none() => Err(Refusal::bad(why)),
        _ => Ok(()),
    }
}

/// Why a path that is meant for this key could name another, if so.
///
/// The IETF's draft of `Idempotency-Key` makes the value a string of RFC 8941, whose quotes are no part of it. And a proxy
/// may decode a path, merge or trim its slashes, and remove its dot segments. [`key_in`] notices that while a slash is left.
/// It cannot notice a path that is passed on decoded, or that its client has not encoded.
fn ambiguity(key: &str) -> Option<&'static str> {
    let rest = key.strip_prefix('"').unwrap_or_default();
    let segments = || key.split(['/', '\\']);
    if rest.ends_with('"') || rest.contains("\";") {
        Some("the key is in quotes; give it without them")
    } else if segments().any(|it| it == "." || it == "..") {
        Some("the key has the segment . or .., which a proxy may remove from a path")
    } else if segments().count() > 1 && segments().filter(|it| !it.is_empty()).count() < 2 {
        Some("the key has slashes only at its ends, which a proxy may remove from a path")
    } else if key.contains(['#', '?']) {
        Some("the key has # or ?, at which a path ends once a proxy has decoded it")
    } else if key.contains('%') && key_in(&key.replace('/', "%2F")).is_ok_and(|it| *it.name != *key)
    {
        Some(
            "the key has an escape such as %20, so it is another once a proxy has decoded its path",
        )
    } else {
        None
    }
}

/// An earlier release took such keys.
async fn check_no_twin(call: &Call<'_>, key: &Key) -> Result<(), Refusal> {
    for (before, after, form) in [
        ("\"", "\"", "in quotes; give it so, with %22 for each"),
        ("/", "", "after a slash; give it so, with %2F for that"),
    ] {
        let twin = Key::sent(&[before, &key.name, after].concat());
        if record_of(call, &twin).await?.is_some() && record_of(call, key).await?.is_none() {
            return Err(Refusal::bad(format!("the log has this key {form}")));
        }
    }
    Ok(())
}

/// The key in a path, which must be one that a header could have given.
pub(super) fn key_in(escaped: &str) -> Result<Key, Refusal> {
    if escaped.contains('/') {
        return Err(Refusal::bad(
            "the key has a bare slash, so a proxy may have made it another; give %2F for each, \
             and have proxies pass the path on as it is",
        ));
    }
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

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    /// What a proxy leaves of a key's path, with each of its three ways of tidying on or off.
    fn tidied(key: &str, [merges, resolves, trims]: [bool; 3]) -> String {
        let (path, mut kept) = (format!("v1/messages/{key}"), Vec::new());
        for segment in path.split('/') {
            match segment {
                "" if merges => {}
                "." if resolves => {}
                ".." if resolves => drop(kept.pop()),
                _ => kept.push(segment),
            }
        }
        let path = kept.join("/");
        if trims { path.trim_end_matches('/').to_owned() } else { path }
    }

    #[test]
    fn keys_with_slashes_or_dots_inside_them_are_taken() {
        for key in
            ["INV/2031/17", "3q2+7w//AAEC==", "/payments/17", "a.b", "..a", "a\\b", "5%", "5%x"]
        {
            assert_eq!(ambiguity(key), None, "{key}");
        }
    }

    proptest! {
        #[test]
        fn no_decoded_path_names_another_key(key in "[a41%#?]{1,6}") {
            let named = key.split(['#', '?']).next().and_then(|it| key_in(it).ok());
            prop_assert!(ambiguity(&key).is_some() || named.is_none_or(|it| *it.name == key));
        }

        #[test]
        fn no_tidied_path_names_another_key(key in "[ab./]{1,8}", ways in any::<[bool; 3]>()) {
            let path = tidied(&key, ways);
            let named = path.strip_prefix("v1/messages/").and_then(|it| key_in(it).ok());
            prop_assert!(ambiguity(&key).is_some() || named.is_none_or(|it| *it.name == key));
        }
    }
}
