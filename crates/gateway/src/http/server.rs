//! The way of each request.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize};
use std::time::Duration;

use bytes::Bytes;
use http_body_util::{BodyExt, Full};
use hyper::body::{Body, Incoming};
use hyper::header::{
    ALLOW, CONNECTION, CONTENT_TYPE, EXPECT, HeaderValue, USER_AGENT, WWW_AUTHENTICATE,
};
use hyper::http::request::Parts;
use hyper::{Method, Request, Response, StatusCode};
use tessa_clock::Deadline;
use tessa_ops::{Page, Snapshot};
use tokio::time::timeout;

use super::audit::{Direction, Record};
use super::caller::Caller;
use super::label::Label;
use super::request::{BODY_TIMEOUT, Order, Refusal, receivers};
use super::send::{Verdict, send};
use super::{Gateway, guard};
use crate::meter::Outcome;

/// A reason may quote a request's head, of which the audit file keeps no more than this.
const MAX_REASON_CHARS: usize = 255;
/// How the `User-Agent` starts of clients that POST again in silence if a kept connection dies, though
/// not if a new one does.
const REPEATERS: [&str; 2] = ["curl/", "Go-http-client/"];

type Reply = Response<Full<Bytes>>;

#[derive(Default)]
pub(super) struct State {
    pub is_stopping: AtomicBool,
    /// Requests that were let in before that, and have no outcome yet.
    pub under_way: AtomicUsize,
    pub connections: AtomicUsize,
    pub turned_away: AtomicU64,
}

/// Counts a request as under way.
struct UnderWay(Arc<Gateway>);

impl Drop for UnderWay {
    fn drop(&mut self) {
        self.0.server.under_way.fetch_sub(1, SeqCst);
    }
}

impl State {
    pub fn report(&self, snapshot: &mut Snapshot) {
        snapshot.gauge("tessa_gateway_connections", &[], self.connections.load(Relaxed) as f64);
        snapshot.gauge("tessa_gateway_sends_under_way", &[], self.under_way.load(Relaxed) as f64);
        snapshot.counter("tessa_gateway_turned_away_total", &[], self.turned_away.load(Relaxed));
        if self.is_stopping.load(Relaxed) {
            snapshot.alarm("the gateway is stopping");
        }
    }
}

pub(super) async fn answer(
    gateway: &Arc<Gateway>,
    is_admitted: &AtomicBool,
    caller: &Caller,
    request: Request<Incoming>,
    arrived: Deadline,
) -> Result<Reply, Infallible> {
    let (head, mut body) = request.into_parts();
    let mut reply = match route(gateway, is_admitted, caller, &head, &mut body, arrived).await {
        Ok(reply) => reply,
        Err(refusal) => {
            // Closing on unread bytes would reset the connection, and lose the reply.
            if !body.is_end_stream() && !head.headers.contains_key(EXPECT) {
                let discard = async move { while let Some(Ok(_)) = body.frame().await {} };
                tokio::spawn(timeout(BODY_TIMEOUT, discard));
            }
            if head.method == Method::POST {
                record(gateway, &head, &refusal).await;
            }
            refuse(gateway, refusal)
        }
    };
    if gateway.server.is_stopping.load(Relaxed) || is_from_repeater(&head) {
        reply.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
    }
    Ok(reply)
}

fn is_from_repeater(head: &Parts) -> bool {
    let agent = head.headers.get(USER_AGENT).map_or(&[][..], HeaderValue::as_bytes);
    REPEATERS.iter().any(|name| agent.starts_with(name.as_bytes()))
}

async fn route(
    gateway: &Arc<Gateway>,
    is_admitted: &AtomicBool,
    caller: &Caller,
    head: &Parts,
    body: &mut Incoming,
    arrived: Deadline,
) -> Result<Reply, Refusal> {
    guard::admit(&head.headers, gateway.options.token.as_ref())?;
    is_admitted.store(true, Relaxed);
    match (&head.method, head.uri.path(), Page::at(head.uri.path())) {
        (&Method::POST, "/v1/messages", _) => post(gateway, caller, head, body, arrived).await,
        (_, "/v1/messages", _) => {
            Err(Refusal::new(StatusCode::METHOD_NOT_ALLOWED, "messages are sent with POST"))
        }
        (&Method::GET | &Method::HEAD, _, Some(page)) => {
            let (is_ok, kind, text) = page.render(gateway.snapshot().await);
            let status = if is_ok { StatusCode::OK } else { StatusCode::SERVICE_UNAVAILABLE };
            Ok(reply(status, kind, text.into()))
        }
        _ => {
            let why = "no such path; POST to /v1/messages, or GET /health, /metrics or /status";
            Err(Refusal::new(StatusCode::NOT_FOUND, why))
        }
    }
}

async fn post(
    gateway: &Arc<Gateway>,
    caller: &Caller,
    head: &Parts,
    body: &mut Incoming,
    arrived: Deadline,
) -> Result<Reply, Refusal> {
    // Counted first, so that a stop either waits for it or is seen by it.
    gateway.server.under_way.fetch_add(1, SeqCst);
    let under_way = UnderWay(Arc::clone(gateway));
    if gateway.server.is_stopping.load(SeqCst) {
        drop(under_way);
        let order = Order::read(head, body, arrived, &gateway.room).await;
        let refusal = Refusal::new(StatusCode::SERVICE_UNAVAILABLE, "the gateway is stopping");
        return Err(Refusal { body: order.ok().map(|it| it.body), ..refusal });
    }
    let order = Order::read(head, body, arrived, &gateway.room).await?;
    if !order.is_dated && caller.has_left(order.deadline).await.unwrap_or(true) {
        let why = "the request may have been held up, and its client has closed the connection";
        let refusal = Refusal::new(StatusCode::SERVICE_UNAVAILABLE, why);
        return Err(Refusal { body: Some(order.body), ..refusal });
    }
    // Go may count a connection as kept that has carried nothing, but repeats no request whose reply has begun.
    if is_from_repeater(head) {
        caller.begin_reply();
    }
    let sending = async move {
        let under_way = under_way;
        send(&under_way.0, order).await
    };
    // A task of its own runs on to the audit record, even if the connection fails.
    let verdict = match gateway.options.audit {
        None => sending.await,
        Some(_) => (tokio::spawn(sending).await)
            .unwrap_or_else(|error| Verdict::new(Outcome::Unknown, Some(error.to_string()))),
    };
    let status = match verdict.outcome {
        Outcome::Acknowledged => StatusCode::OK,
        Outcome::NotSent => StatusCode::SERVICE_UNAVAILABLE,
        Outcome::Unknown => StatusCode::GATEWAY_TIMEOUT,
        Outcome::Rejected => StatusCode::FAILED_DEPENDENCY,
    };
    Ok(json(status, &verdict))
}

/// Gives a refused POST its line in the audit file.
async fn record(gateway: &Gateway, head: &Parts, refusal: &Refusal) {
    let is_stranger = matches!(refusal.status, StatusCode::UNAUTHORIZED | StatusCode::FORBIDDEN);
    let Some(audit) = &gateway.options.audit else { return };
    if is_stranger && !audit.has_room_for_stranger() {
        return;
    }
    let (from, to) = (gateway.station.endpoint.address(), receivers(head));
    let (label, body) = (Label::key_of(&head.headers), refusal.body.as_deref());
    let verdict = Verdict::not_sent(refusal.reason.chars().take(MAX_REASON_CHARS).collect());
    audit.refused(Record::new(Direction::Sent, from, &to, &label, body, verdict)).await;
}

/// The library has answered a head that it could not read, with 400, 414 or 431. That may have been a
/// POST, and by anybody.
pub(super) async fn record_unreadable(gateway: &Gateway, error: &hyper::Error) {
    gateway.bad_requests.fetch_add(1, Relaxed);
    if let Some(audit) = gateway.options.audit.as_ref().filter(|it| it.has_room_for_stranger()) {
        let (from, label) = (gateway.station.endpoint.address(), Label::default());
        let verdict = Verdict::not_sent(format!("the request's head cannot be read: {error}"));
        audit.refused(Record::new(Direction::Sent, from, &[], &label, None, verdict)).await;
    }
}

fn refuse(gateway: &Gateway, Refusal { status, reason, .. }: Refusal) -> Reply {
    let mut reply = json(status, &Verdict::not_sent(reason));
    let headers = reply.headers_mut();
    match status {
        StatusCode::UNAUTHORIZED => {
            headers.extend([(WWW_AUTHENTICATE, HeaderValue::from_static("Bearer"))])
        }
        StatusCode::METHOD_NOT_ALLOWED => {
            headers.extend([(ALLOW, HeaderValue::from_static("POST"))])
        }
        _ => {}
    }
    if status.is_client_error() {
        gateway.bad_requests.fetch_add(1, Relaxed);
    } else {
        gateway.station.sent.record(Outcome::NotSent, Duration::ZERO);
    }
    reply
}

fn json(status: StatusCode, verdict: &Verdict) -> Reply {
    let mut text = Vec::with_capacity(512);
    serde_json::to_writer(&mut text, verdict).expect("a verdict is plain data");
    text.push(b'\n');
    reply(status, "application/json", text.into())
}

fn reply(status: StatusCode, kind: &'static str, body: Bytes) -> Reply {
    let mut reply = Response::new(Full::new(body));
    *reply.status_mut() = status;
    reply.headers_mut().insert(CONTENT_TYPE, HeaderValue::from_static(kind));
    reply
}
