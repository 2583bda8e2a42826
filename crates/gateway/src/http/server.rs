//! Clients' connections, and the way of each request.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize};
use std::time::Duration;

use bytes::Bytes;
use http_body_util::{BodyExt, Full};
use hyper::body::{Body, Incoming};
use hyper::header::{ALLOW, CONNECTION, CONTENT_TYPE, EXPECT, HeaderValue, WWW_AUTHENTICATE};
use hyper::http::request::Parts;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper::{Method, Request, Response, StatusCode};
use hyper_util::rt::{TokioIo, TokioTimer};
use tessa_ops::{Page, Snapshot};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::oneshot;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};

use super::arrival::Arrival;
use super::audit::{Direction, Record};
use super::label::Label;
use super::request::{BODY_TIMEOUT, Order, Refusal, receivers};
use super::send::{Verdict, send};
use super::{Gateway, guard};
use crate::ACCEPT_PAUSE;
use crate::meter::Outcome;

/// How long a connection may wait for its next request. Clients' pools give theirs up sooner (Go's
/// after 90 s, Java 17's after 20 minutes), so a request seldom meets a closing connection.
const IDLE_TIMEOUT: Duration = Duration::from_secs(30 * 60);
/// How long a new connection has to make a request that is admitted.
const FIRST_REQUEST_TIMEOUT: Duration = Duration::from_secs(60);
/// The most that one read takes, and so the longest head of a request.
const BUFFER_BYTES: usize = 64 << 10;
/// How long a stopping gateway answers "not sent" before it closes idle connections. A client cannot
/// tell a request that met a closing connection from one that was sent.
const LAST_CALL: Duration = Duration::from_millis(250);
/// How long clients then have to read their replies.
const LAST_REPLIES: Duration = Duration::from_secs(2);
/// A reason may quote a request's head, of which the audit file keeps no more than this.
const MAX_REASON_CHARS: usize = 255;

type Reply = Response<Full<Bytes>>;

#[derive(Default)]
pub(super) struct State {
    is_stopping: AtomicBool,
    /// Requests that were let in before that, and have no outcome yet.
    under_way: AtomicUsize,
    connections: AtomicUsize,
    turned_away: AtomicU64,
}

/// The listener's end of one connection. Dropping it closes the connection after its present reply.
struct Client {
    is_admitted: Arc<AtomicBool>,
    _open: oneshot::Sender<Infallible>,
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

/// Serves clients until `stop`, and then until every request has its reply.
///
/// With `max_clients` connections open, the oldest that has had no request admitted gives way. If
/// there is none, the new one is closed unread.
pub(super) async fn serve(
    gateway: &Arc<Gateway>,
    listener: TcpListener,
    max_clients: usize,
    stop: impl Future<Output = ()>,
) {
    let state = &gateway.server;
    let (mut tasks, mut clients) = (JoinSet::new(), BTreeMap::<u64, Client>::new());
    // Clients are numbered as they come. All before `first_stranger` have had a request admitted.
    let (mut accepted, mut first_stranger) = (0, 0);
    let drained = async {
        stop.await;
        state.is_stopping.store(true, SeqCst);
        while {
            sleep(LAST_CALL).await;
            state.under_way.load(SeqCst) > 0
        } {}
    };
    tokio::pin!(drained);
    loop {
        state.connections.store(tasks.len(), Relaxed);
        let socket = tokio::select! {
            biased;
            () = &mut drained => break,
            Some(ended) = tasks.join_next() => {
                ended.ok().and_then(|number| clients.remove(&number));
                continue;
            }
            socket = listener.accept() => socket.and_then(|(socket, _)| socket.into_std()),
        };
        let Ok(socket) = socket.inspect_err(|error| tracing::warn!(%error, "cannot accept")) else {
            sleep(ACCEPT_PAUSE).await;
            continue;
        };
        if clients.len() >= max_clients {
            state.turned_away.fetch_add(1, Relaxed);
            let oldest =
                clients.range(first_stranger..).find(|(_, it)| !it.is_admitted.load(Relaxed));
            first_stranger = oldest.map_or(accepted, |(&number, _)| number);
            if clients.remove(&first_stranger).is_none() {
                continue;
            }
        }
        let (number, is_admitted, (_open, closing)) =
            (accepted, Arc::default(), oneshot::channel());
        let talk = converse(Arc::clone(gateway), socket, Arc::clone(&is_admitted), closing);
        clients.insert(number, Client { is_admitted, _open });
        accepted += 1;
        let talk = async move {
            talk.await;
            number
        };
        tasks.spawn_on(talk, gateway.threads.pick(number).1);
    }
    drop((listener, clients));
    let _ = timeout(LAST_REPLIES, tasks.join_all()).await;
}

async fn converse(
    gateway: Arc<Gateway>,
    socket: std::net::TcpStream,
    is_admitted: Arc<AtomicBool>,
    closing: oneshot::Receiver<Infallible>,
) {
    let socket = match socket.set_nodelay(true).and_then(|()| TcpStream::from_std(socket)) {
        Ok(socket) => socket,
        Err(error) => return tracing::warn!(%error, "cannot serve a connection"),
    };
    let (arrival, socket) = Arrival::of(socket);
    let service = service_fn(|request| answer(&gateway, &is_admitted, request, arrival.instant()));
    let connection = http1::Builder::new()
        .timer(TokioTimer::new())
        .header_read_timeout(IDLE_TIMEOUT)
        .max_buf_size(BUFFER_BYTES)
        .half_close(true)
        .title_case_headers(true)
        .serve_connection(TokioIo::new(socket), service);
    let unwelcome = async {
        sleep(FIRST_REQUEST_TIMEOUT).await;
        if is_admitted.load(Relaxed) {
            std::future::pending().await
        }
    };
    tokio::pin!(connection);
    tokio::select! {
        biased;
        _ = &mut connection => return,
        () = unwelcome => return,
        _ = closing => connection.as_mut().graceful_shutdown(),
    }
    if is_admitted.load(Relaxed) {
        let _ = connection.await;
    }
}

async fn answer(
    gateway: &Arc<Gateway>,
    is_admitted: &AtomicBool,
    request: Request<Incoming>,
    arrived: Instant,
) -> Result<Reply, Infallible> {
    let (head, mut body) = request.into_parts();
    let mut reply = match route(gateway, is_admitted, &head, &mut body, arrived).await {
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
    if gateway.server.is_stopping.load(Relaxed) {
        reply.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
    }
    Ok(reply)
}

async fn route(
    gateway: &Arc<Gateway>,
    is_admitted: &AtomicBool,
    head: &Parts,
    body: &mut Incoming,
    arrived: Instant,
) -> Result<Reply, Refusal> {
    guard::admit(&head.headers, gateway.options.token.as_ref())?;
    is_admitted.store(true, Relaxed);
    match (&head.method, head.uri.path(), Page::at(head.uri.path())) {
        (&Method::POST, "/v1/messages", _) => post(gateway, head, body, arrived).await,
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
    head: &Parts,
    body: &mut Incoming,
    arrived: Instant,
) -> Result<Reply, Refusal> {
    // Counted first, so that a stop either waits for it or is seen by it.
    gateway.server.under_way.fetch_add(1, SeqCst);
    let under_way = UnderWay(Arc::clone(gateway));
    if gateway.server.is_stopping.load(SeqCst) {
        drop(under_way);
        let order = timeout(LAST_CALL, Order::read(head, body, arrived, &gateway.room)).await;
        let refusal = Refusal::new(StatusCode::SERVICE_UNAVAILABLE, "the gateway is stopping");
        return Err(Refusal { body: order.ok().and_then(Result::ok).map(|it| it.body), ..refusal });
    }
    let order = Order::read(head, body, arrived, &gateway.room).await?;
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
    let (label, body) = (Label::of(&head.headers).unwrap_or_default(), refusal.body.as_deref());
    let verdict = Verdict::not_sent(refusal.reason.chars().take(MAX_REASON_CHARS).collect());
    audit.refused(Record::new(Direction::Sent, from, &to, &label, body, verdict)).await;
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
