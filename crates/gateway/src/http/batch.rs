//! `POST /v1/batch`: many payments in one request. Each goes the whole way of a POST that comes alone.

use std::collections::HashSet;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};

use bytes::Bytes;
use futures_util::future::join_all;
use hyper::{Method, StatusCode};

use super::envelope::{self, JSON, Request, Writer};
use super::label::KEY;
use super::post::UnderWay;
use super::reply::{Refusal, Reply, typed};
use super::request::Payload;
use super::server::{Call, State};

pub(super) const PATH: &str = "/v1/batch";

pub(super) async fn post(call: &Call<'_>, body: &mut Payload<'_>) -> Result<Reply, Refusal> {
    // A stop waits for no batch that came after it began, or clients could hold it up for ever.
    let State { under_way, is_stopping, .. } = &call.gateway.server;
    let _under_way = Some(UnderWay::new(under_way)).filter(|_| !is_stopping.load(SeqCst));
    let requests = read(call, body).await.map_err(|mut refusal| {
        let note =
            "the whole batch is refused, which says nothing of earlier requests with its keys: ";
        refusal.reason.insert_str(0, note);
        refusal
    })?;
    let replies = join_all(requests.into_iter().map(|it| pay(call, it))).await;
    call.is_verdict.store(!replies.is_empty() && replies.iter().all(|it| it.2), Relaxed);
    let mut writer = Writer::new("responses", replies.iter().map(|it| 32 + it.1.len()).sum());
    replies.iter().for_each(|(status, json, _)| writer.response(*status, json));
    Ok(typed(StatusCode::OK, JSON, writer.end()))
}

async fn read(call: &Call<'_>, body: &mut Payload<'_>) -> Result<Vec<Request>, Refusal> {
    call.check_log()?;
    call.query(&[])?;
    let State { room, backlog, .. } = &call.gateway.server;
    backlog.check()?;
    let text = room.read(&call.head.headers, body, Default::default(), false).await?;
    let requests = envelope::requests(&text).map_err(|why| Refusal::bad(format!("{why:.300}")))?;
    let mut seen = HashSet::with_capacity(requests.len());
    if let Some(at) =
        requests.iter().position(|it| it.headers.get(KEY).is_some_and(|key| !seen.insert(key)))
    {
        return Err(Refusal::bad(format!("request {} has the key of an earlier one", at + 1)));
    }
    // Its text keeps its room meanwhile.
    backlog.turn(requests.len() as u64).await?;
    Ok(requests)
}

/// Returns its reply's status and body, and whether that is a verdict.
async fn pay(
    batch: &Call<'_>,
    Request { target, headers, body }: Request,
) -> (StatusCode, Bytes, bool) {
    let (mut head, ()) = hyper::Request::new(()).into_parts();
    (head.method, head.uri, head.headers) = (Method::POST, target, headers);
    let call = Call { head: &head, is_verdict: false.into(), ..*batch };
    let reply = call.answer_one(&mut Payload::InBatch { body, room: None }).await;
    (
        reply.status(),
        reply.into_body().into_inner().unwrap_or_default(),
        call.is_verdict.into_inner(),
    )
}
