//! The way of each request.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize};
use std::time::Duration;

use http_body_util::BodyExt;
use hyper::body::{Body, Incoming};
use hyper::header::{
    CACHE_CONTROL, CONTENT_LENGTH, EXPECT, HeaderName, HeaderValue, TRANSFER_ENCODING,
};
use hyper::http::request::Parts;
use hyper::{Method, Request, StatusCode};
use tessa_clock::Deadline;
use tessa_ops::Snapshot;
use tokio::time::timeout;

use super::backlog::Backlog;
use super::query::Query;
use super::reply::{Refusal, Reply, Told, close_after, json};
use super::request::{BODY_TIMEOUT, Payload, Room};
use super::rights::Client;
use super::seats::{Doing, Seat};
use super::tls::Caller;
use super::{
    Daemon, Gateway, Role, batch, guard, keys, listing, outcomes, pages, post, receipts, resend,
};
use crate::log::{Log, LogId};
use crate::settle::{Origin, Record};

pub(super) const TESSA_LOG: HeaderName = HeaderName::from_static("tessa-log");

#[derive(Default)]
pub(super) struct State {
    pub is_stopping: AtomicBool,
    /// POSTs that were let in before that, and have no reply yet.
    pub under_way: AtomicUsize,
    /// POSTs that a seat has relayed, and that have no reply yet.
    pub relayed: AtomicUsize,
    pub connections: AtomicUsize,
    pub turned_away: AtomicU64,
    bad_requests: AtomicU64,
    /// Refusals with a 5xx.
    unserved: AtomicU64,
    pub room: Room,
    pub backlog: Backlog,
}

/// A request that has been admitted.
pub(super) struct Call<'a> {
    pub gateway: &'a Arc<Gateway>,
    pub seat: &'a Seat,
    pub client: &'a Client,
    pub head: &'a Parts,
    pub began: Deadline,
    /// Its name at the seat that has relayed it, for each order that it gives.
    pub origin: Origin,
    /// Whether its reply is a verdict, which is true even if another seat leads by now.
    pub is_verdict: AtomicBool,
}

impl State {
    /// Counts a request that got no outcome, and has no record.
    pub fn count_refusal(&self, log: Option<&Log>, status: u16) {
        if status < 500 { &self.bad_requests } else { &self.unserved }.fetch_add(1, Relaxed);
        log.inspect(|log| log.count_refusal(status));
    }

    pub fn report(&self, snapshot: &mut Snapshot) {
        snapshot.gauge("tessa_gateway_connections", &[], self.connections.load(Relaxed) as f64);
        snapshot.gauge("tessa_gateway_sends_under_way", &[], self.under_way.load(Relaxed) as f64);
        snapshot.counter("tessa_gateway_turned_away_total", &[], self.turned_away.load(Relaxed));
        snapshot.counter("tessa_gateway_bad_requests_total", &[], self.bad_requests.load(Relaxed));
        snapshot.counter("tessa_gateway_unserved_total", &[], self.unserved.load(Relaxed));
    }
}

pub(super) async fn answer(
    daemon: &Daemon,
    seat: &Seat,
    caller: Option<&Caller<'_>>,
    request: Request<Incoming>,
) -> Result<Reply, Infallible> {
    let ((head, mut body), front) = (request.into_parts(), &daemon.front);
    let admitted = match &front.options.clients {
        Some(file) => file.with(|roster| guard::admit(&head.headers, Some(roster), caller)),
        None => guard::admit(&head.headers, None, caller),
    };
    let is_admitted = admitted.is_ok();
    let answered = match admitted {
        Ok(client) => {
            let began = Deadline::now();
            seat.set(Doing::Busy(None), began);
            let answered = match &daemon.role {
                _ if pages::has(&head) => Box::pin(pages::get(daemon, &client, &head)).await,
                Role::Alone(gateway) => {
                    let (origin, is_verdict) = Default::default();
                    let (client, head) = (&*client, &head);
                    let call = Call { gateway, seat, client, head, began, origin, is_verdict };
                    Ok(call.answer(&mut Payload::Arriving(&mut body)).await)
                }
                Role::Seat(it) => Box::pin(it.relay(seat, &client, &head, &mut body, began)).await,
            };
            seat.set(Doing::Idle, Deadline::now());
            answered
        }
        Err(refusal) => Err(refusal),
    };
    let mut reply = answered.unwrap_or_else(|refusal| {
        daemon.count_refusal(refusal.status.as_u16());
        refusal.reply(daemon.run_id().filter(|_| is_admitted))
    });
    // A cache may keep a reply that does not forbid it (RFC 9111, section 4.2.2), and none stays true.
    reply.headers_mut().insert(CACHE_CONTROL, HeaderValue::from_static("no-store"));
    // Closing on unread bytes would reset the connection, and lose the reply.
    if !body.is_end_stream() && !head.headers.contains_key(EXPECT) {
        let discard = async move { while let Some(Ok(_)) = body.frame().await {} };
        let discarded = tokio::spawn(timeout(BODY_TIMEOUT, discard));
        // A stop does not wait for a connection that has had its reply.
        if is_admitted && front.server.is_stopping.load(Relaxed) {
            let _ = discarded.await;
        }
    }
    // What follows a POST with no length is its body, and must not be read as a request.
    let is_endless = head.method == Method::POST
        && ![CONTENT_LENGTH, TRANSFER_ENCODING].iter().any(|it| head.headers.contains_key(it));
    // Its next connection can show a new certificate.
    let is_distrusted = caller.is_some() && !is_admitted;
    if is_endless || is_distrusted || seat.must_leave() || front.server.is_stopping.load(Relaxed) {
        close_after(&mut reply);
    }
    Ok(reply)
}

async fn route(call: &Call<'_>, body: &mut Payload<'_>) -> Result<Reply, Refusal> {
    let (path, method) = (call.head.uri.path(), &call.head.method);
    let is_get = method == Method::GET || method == Method::HEAD;
    let key = path.strip_prefix("/v1/messages/");
    // A GET changes nothing, so it may leave its log unnamed for as long as there has been only one.
    let receipt = path.strip_prefix(receipts::PATH);
    let tells_outcomes =
        key.or(receipt).is_some() || ["/v1/outcomes", "/v1/messages"].contains(&path);
    if [Method::POST, Method::DELETE, Method::PUT].contains(method)
        || tells_outcomes && call.gateway.log().has_predecessor()
    {
        call.require_log()?;
    }
    if let (Some(key), &Method::DELETE) = (key, method) {
        if call.client.operates && call.names_former_id() {
            call.gateway.log().take_over();
        }
        return Box::pin(keys::delete(call, key)).await;
    }
    call.check_log()?;
    let name = path.strip_prefix("/v1/names/");
    let held = path.strip_prefix("/v1/resend/");
    if method == Method::PUT && call.client.operates && key.or(held).is_some() {
        call.gateway.log().take_over();
    }
    let refusal = match (path, key) {
        ("/v1/messages", _) if method == Method::POST => return post::post(call, body).await,
        ("/v1/messages", _) if is_get => return Box::pin(listing::get(call)).await,
        ("/v1/messages", _) => Refusal::of_method("GET, POST"),
        (_, Some(key)) if is_get => return Box::pin(keys::get(call, key)).await,
        (_, Some(key)) if method == Method::PUT => return Box::pin(keys::put(call, key)).await,
        (_, Some(_)) => Refusal::of_method("GET, DELETE, PUT"),
        _ if let Some(key) = held.filter(|_| method == Method::PUT) => {
            return Box::pin(resend::put(call, key)).await;
        }
        _ if held.is_some() => Refusal::of_method("PUT"),
        ("/v1/outcomes", _) if is_get => return Box::pin(outcomes::get(call)).await,
        ("/v1/group", _) if is_get => return super::group::status::get(call),
        ("/v1/log", _) if is_get => {
            call.query(&[])?;
            let log = call.gateway.log().run_id();
            return Ok(json(StatusCode::OK, &serde_json::json!({ "log": log })));
        }
        _ if let Some(name) = name.filter(|_| is_get) => {
            return Box::pin(super::names::get(call, name)).await;
        }
        _ if let Some(key) = receipt.filter(|_| is_get) => {
            return Box::pin(receipts::get(call, key)).await;
        }
        _ if name.or(receipt).is_some() => Refusal::of_method("GET"),
        ("/v1/outcomes" | "/v1/log" | "/v1/group", _) => Refusal::of_method("GET"),
        (batch::PATH, _) => Refusal::of_method("POST"),
        _ => Refusal::new(
            StatusCode::NOT_FOUND,
            "no such path; there are /v1/messages, /v1/messages/KEY, /v1/batch, /v1/outcomes, \
             /v1/log, /v1/names/NAME, /v1/receipts/KEY, /v1/resend/KEY, /v1/group, \
             /ready, /health, /metrics and /status",
        ),
    };
    match *method {
        Method::POST => Box::pin(post::look_up_before(refusal, call, body)).await,
        _ => Err(refusal),
    }
}

impl Call<'_> {
    pub async fn answer(&self, body: &mut Payload<'_>) -> Reply {
        match self.head.method == Method::POST && self.head.uri.path() == batch::PATH {
            true => self.reply(Box::pin(batch::post(self, body)).await),
            false => self.answer_one(body).await,
        }
    }

    /// For a request that is no batch.
    pub async fn answer_one(&self, body: &mut Payload<'_>) -> Reply {
        self.reply(route(self, body).await)
    }

    fn reply(&self, answered: Result<Reply, Refusal>) -> Reply {
        answered.unwrap_or_else(|refusal| {
            let log = self.gateway.log();
            self.gateway.server.count_refusal(Some(log), refusal.status.as_u16());
            refusal.reply(Some(log.run_id()))
        })
    }

    /// The reply that has this one outcome, and nothing else.
    pub fn tell(&self, status: StatusCode, record: &Record) -> Reply {
        self.is_verdict.store(record.state.is_verdict(), Relaxed);
        json(status, &Told::of(record, self.gateway.log().run_id()))
    }

    pub fn query_text(&self) -> &str {
        self.head.uri.query().unwrap_or("")
    }

    pub fn query(&self, names: &[&str]) -> Result<Query, Refusal> {
        Query::parse(self.query_text(), names).map_err(Refusal::bad)
    }

    /// Only the client knows which log its payment began at. Any other would take a repeat for a new payment.
    fn require_log(&self) -> Result<(), Refusal> {
        if self.head.headers.contains_key(TESSA_LOG) {
            return Ok(());
        }
        let why = "the header Tessa-Log is missing; get the id from GET /v1/log, and store it with the payment \
             before its first POST. Give that id in every request for the payment, and never fetch a new one \
             for a repeat. This refusal says nothing of earlier requests with this key";
        Err(Refusal::new(StatusCode::PRECONDITION_REQUIRED, why))
    }

    /// The ids in `Tessa-Log`. One that cannot be read is no log's.
    fn named_logs(&self) -> impl Iterator<Item = Option<LogId>> {
        self.head.headers.get_all(TESSA_LOG).iter().map(|it| it.to_str().ok()?.parse().ok())
    }

    /// Whether the operator has said that the log which it names will never pay again.
    pub fn names_lost_log(&self) -> bool {
        let (log, lost_logs) = (self.gateway.log(), &self.gateway.options.lost_logs);
        let is_lost = |id| lost_logs.iter().chain(log.former_ids()).any(|it| it.is_same_log(id));
        self.named_logs().all(|id| id.is_some_and(is_lost))
    }

    /// Whether it names the log that this one is a copy of.
    pub fn names_former_id(&self) -> bool {
        let former = self.gateway.log().former_ids();
        self.named_logs().flatten().any(|id| former.iter().any(|it| it.is_same_log(id)))
    }

    /// Whether its payment began before this start, so that the log may have lost it.
    pub fn names_earlier_run(&self) -> bool {
        self.named_logs().any(|id| id != Some(self.gateway.log().run_id()))
    }

    pub fn names_this_run(&self) -> bool {
        self.named_logs().next().is_some() && !self.names_earlier_run()
    }

    /// Refuses a request that is meant for another log.
    pub fn check_log(&self) -> Result<(), Refusal> {
        let own = self.gateway.log().id();
        if self.named_logs().all(|id| id.is_some_and(|it| it.is_same_log(own))) {
            return Ok(());
        }
        let why =
            "Tessa-Log names another log than this gateway's, which knows nothing of its keys";
        Err(Refusal::new(StatusCode::MISDIRECTED_REQUEST, why))
    }

    /// Asks with `wait`, and again with none if the connection has to end meanwhile.
    pub async fn waiting<T, Wait: From<Duration>, Asking: Future<Output = T>>(
        &self,
        wait: Wait,
        ask: impl Fn(Wait) -> Asking,
    ) -> T {
        tokio::select! {
            biased;
            told = ask(wait) => told,
            _ = self.seat.left() => Box::pin(ask(Duration::ZERO.into())).await,
        }
    }
}
