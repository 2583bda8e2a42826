//! Clients' connections, from the listener's queue to a planned stop.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::time::Duration;

use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::{TokioIo, TokioTimer};
use nix::libc::{BPF_ABS, BPF_ALU, BPF_AND, BPF_B, BPF_JEQ, BPF_JMP, BPF_K, BPF_LD, BPF_RET};
use socket2::{SockFilter, SockRef};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::oneshot;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use super::Gateway;
use super::arrival::{Arrival, Moment, PULSE};
use super::caller::Caller;
use super::request::BODY_TIMEOUT;
use super::server::{answer, record_unreadable};
use crate::{ACCEPT_PAUSE, tcp};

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
/// How long the handshakes that it has answered then have to end, which allows for one lost packet, and
/// how often it looks.
const LAST_HANDSHAKES: Duration = Duration::from_secs(2);
const HANDSHAKE_GLANCE: Duration = Duration::from_millis(100);
/// How long a connection that has made no request then has for its first.
const LAST_REQUESTS: Duration = Duration::from_secs(2);

struct Clients<'a> {
    gateway: &'a Arc<Gateway>,
    max: usize,
    /// By number, which counts them as they come.
    open: BTreeMap<u64, Client>,
    tasks: JoinSet<u64>,
    accepted: u64,
    /// All before it have had a request admitted.
    first_stranger: u64,
    /// A moment at which the listener's queue was empty.
    queue_empty: Moment,
}

/// The listener's end of one connection. Dropping it closes the connection after its present reply.
struct Client {
    is_admitted: Arc<AtomicBool>,
    /// Closes it too, but leaves it time for a first request.
    stop: oneshot::Sender<()>,
}

/// Serves clients until `stop`, and then until every request has its reply.
///
/// With `max` connections open, the oldest that has had no request admitted gives way. If there is
/// none, the new one is closed unread.
pub(super) async fn serve(
    gateway: &Arc<Gateway>,
    listener: TcpListener,
    max: usize,
    stop: impl Future<Output = ()>,
) {
    let (state, mut last_pulse) = (&gateway.server, Moment::now());
    let (open, tasks) = Default::default();
    let (accepted, first_stranger, queue_empty) = (0, 0, last_pulse);
    let mut clients = Clients { gateway, max, open, tasks, accepted, first_stranger, queue_empty };
    let drained = async {
        stop.await;
        state.is_stopping.store(true, SeqCst);
        while {
            sleep(LAST_CALL).await;
            state.under_way.load(SeqCst) > 0
        } {}
        if let Err(error) = ignore_new_connections(&listener) {
            tracing::warn!(%error, "connections that are being made may be reset");
        }
        let handshakes = async {
            while {
                sleep(HANDSHAKE_GLANCE).await;
                listener.local_addr().and_then(tcp::has_handshakes).unwrap_or(false)
            } {}
        };
        let _ = timeout(LAST_HANDSHAKES, handshakes).await;
    };
    let (mut drained, mut pulse) = (Box::pin(drained), Box::pin(sleep(PULSE)));
    loop {
        state.connections.store(clients.tasks.len(), Relaxed);
        tokio::select! {
            biased;
            () = &mut drained => break,
            Some(ended) = clients.tasks.join_next() => {
                ended.ok().and_then(|number| clients.open.remove(&number));
            }
            socket = listener.accept() => if let Err(error) = clients.add(socket) {
                tracing::warn!(%error, "cannot accept");
                sleep(ACCEPT_PAUSE).await;
            },
            () = &mut pulse => {
                clients.queue_empty = std::mem::replace(&mut last_pulse, Moment::now());
                pulse.set(sleep(PULSE));
            }
        }
    }
    // Closing the listener resets what its queue holds, of which the runtime may not have heard yet.
    loop {
        match SockRef::from(&listener).accept() {
            Ok((socket, _)) => drop(clients.start(socket.into())),
            Err(error) if error.kind() == ErrorKind::ConnectionAborted => {}
            Err(_) => break,
        }
    }
    drop(drained);
    drop(listener);
    clients.open.into_values().for_each(|client| _ = client.stop.send(()));
    let _ = timeout(LAST_REQUESTS + BODY_TIMEOUT, clients.tasks.join_all()).await;
}

/// Has the kernel drop SYNs. Their senders try again in a second, and are then refused or reach a
/// successor.
fn ignore_new_connections(listener: &TcpListener) -> io::Result<()> {
    const FLAGS_AT: u32 = 13;
    const SYN: u32 = 0x02;
    const ACK: u32 = 0x10;
    let step =
        |code: u32, skip_if_equal, value| SockFilter::new(code as u16, skip_if_equal, 0, value);
    // The filter of a TCP socket sees a packet from its TCP header on, and returns the length to keep.
    SockRef::from(listener).attach_filter(&[
        step(BPF_LD | BPF_B | BPF_ABS, 0, FLAGS_AT),
        step(BPF_ALU | BPF_AND | BPF_K, 0, SYN | ACK),
        step(BPF_JMP | BPF_JEQ | BPF_K, 1, SYN),
        step(BPF_RET | BPF_K, 0, u32::MAX),
        step(BPF_RET | BPF_K, 0, 0),
    ])
}

impl Clients<'_> {
    fn add(&mut self, accepted: io::Result<(TcpStream, SocketAddr)>) -> io::Result<()> {
        let socket = accepted?.0.into_std()?;
        if self.open.len() >= self.max {
            self.gateway.server.turned_away.fetch_add(1, Relaxed);
            let mut newer = self.open.range(self.first_stranger..);
            let oldest = newer.find(|(_, client)| !client.is_admitted.load(Relaxed));
            self.first_stranger = oldest.map_or(self.accepted, |(&number, _)| number);
            if self.open.remove(&self.first_stranger).is_none() {
                return Ok(());
            }
        }
        self.start(socket)
    }

    fn start(&mut self, socket: std::net::TcpStream) -> io::Result<()> {
        let (gateway, opened) = (Arc::clone(self.gateway), self.queue_empty.opening_of(&socket)?);
        let (number, is_admitted, (stop, closing)) =
            (self.accepted, Arc::default(), oneshot::channel());
        self.open.insert(number, Client { is_admitted: Arc::clone(&is_admitted), stop });
        self.accepted += 1;
        let talk = async move {
            if let Err(error) = converse(&gateway, socket, opened, &is_admitted, closing).await {
                tracing::warn!(%error, "cannot serve a connection");
            }
            number
        };
        self.tasks.spawn_on(talk, self.gateway.threads.pick(number).1);
        Ok(())
    }
}

async fn converse(
    gateway: &Arc<Gateway>,
    socket: std::net::TcpStream,
    opened: Moment,
    is_admitted: &AtomicBool,
    closing: oneshot::Receiver<()>,
) -> io::Result<()> {
    socket.set_nodelay(true)?;
    socket.set_nonblocking(true)?;
    let (arrival, socket) = Arrival::of(TcpStream::from_std(socket)?, opened);
    let caller = Caller::new(socket, arrival.time());
    let service =
        service_fn(|request| answer(gateway, is_admitted, &caller, request, arrival.time()));
    let connection = http1::Builder::new()
        .timer(TokioTimer::new())
        .header_read_timeout(IDLE_TIMEOUT)
        .max_buf_size(BUFFER_BYTES)
        .half_close(true)
        .title_case_headers(true)
        .serve_connection(TokioIo::new(caller.clone()), service);
    let unwelcome = async {
        sleep(FIRST_REQUEST_TIMEOUT).await;
        if is_admitted.load(Relaxed) {
            std::future::pending().await
        }
    };
    let closing = async {
        if closing.await.is_ok() && !is_admitted.load(Relaxed) {
            sleep(LAST_REQUESTS).await;
        }
    };
    let mut connection = Box::pin(connection);
    let ended = tokio::select! {
        biased;
        ended = &mut connection => ended,
        never = caller.watch() => match never {},
        () = unwelcome => Ok(()),
        () = closing => {
            connection.as_mut().graceful_shutdown();
            if is_admitted.load(Relaxed) { connection.as_mut().await } else { Ok(()) }
        }
    };
    drop(connection);
    if let Some(error) = ended.err().filter(hyper::Error::is_parse) {
        record_unreadable(gateway, &error).await;
    }
    if is_admitted.load(Relaxed) {
        let _ = timeout(BODY_TIMEOUT, caller.see_off()).await;
    }
    Ok(())
}
