//! Clients' connections, from the listener's queue to a planned stop.

use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::num::NonZeroU32;
use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::time::Duration;

use socket2::SockRef;
use tessa_clock::Deadline;
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use super::connection::{LAST_REQUESTS, converse};
use super::request::BODY_TIMEOUT;
use super::seats::Seats;
use super::{Daemon, STOP_POLL};
use crate::{ACCEPT_PAUSE, tcp};

/// How long a stopping gateway refuses new payments before it closes idle connections, which spares
/// clients a request that meets a closing connection.
const LAST_CALL: Duration = Duration::from_millis(250);
/// How long the handshakes that it has answered then have to end, which allows for one lost packet, and
/// how often it looks.
const LAST_HANDSHAKES: Duration = Duration::from_secs(2);
const HANDSHAKE_GLANCE: Duration = Duration::from_millis(100);
/// With so many connections giving way, new ones wait in the listener's queue.
const MAX_LEAVING: usize = 32;

struct Clients<'a> {
    daemon: &'a Arc<Daemon>,
    seats: Seats,
    tasks: JoinSet<u64>,
}

/// Serves up to `max` clients until `stop`, and then until every request has its reply.
pub(super) async fn serve(
    daemon: &Arc<Daemon>,
    listener: TcpListener,
    max: usize,
    stop: impl Future<Output = ()>,
) {
    let state = &daemon.front.server;
    let mut clients = Clients { daemon, seats: Seats::new(max), tasks: JoinSet::new() };
    let drained = async {
        stop.await;
        state.is_stopping.store(true, SeqCst);
        while {
            sleep(LAST_CALL).await;
            state.under_way.load(SeqCst) > 0
        } {}
        if let Err(error) = refuse_new_connections(&listener) {
            tracing::warn!(%error, "connections that are being made may be reset");
        }
        let handshakes = async {
            while {
                sleep(HANDSHAKE_GLANCE).await;
                listener.local_addr().and_then(tcp::has_handshakes).unwrap_or(false)
            } {}
        };
        let _ = timeout(LAST_HANDSHAKES, handshakes).await;
        // A seat refuses no payment, since another leads. But each reply now ends its connection.
        while state.relayed.load(SeqCst) > 0 {
            sleep(STOP_POLL).await;
        }
    };
    let mut drained = Box::pin(drained);
    loop {
        state.connections.store(clients.tasks.len(), Relaxed);
        tokio::select! {
            biased;
            () = &mut drained => break,
            Some(ended) = clients.tasks.join_next() => {
                ended.into_iter().for_each(|number| clients.seats.free(number));
            }
            socket = listener.accept(), if clients.tasks.len() < max + MAX_LEAVING => {
                if let Err(error) = clients.add(socket) {
                    tracing::warn!(%error, "cannot accept");
                    sleep(ACCEPT_PAUSE).await;
                }
            }
        }
    }
    // Closing the listener resets what its queue holds, of which the runtime may not have heard yet.
    loop {
        match SockRef::from(&listener).accept() {
            Ok((socket, _)) => clients.start(socket.into()),
            Err(error) if error.kind() == ErrorKind::ConnectionAborted => {}
            Err(_) => break,
        }
    }
    drop(drained);
    drop(listener);
    clients.seats.stop();
    let _ = timeout(LAST_REQUESTS + BODY_TIMEOUT, clients.tasks.join_all()).await;
}

/// Has the kernel refuse SYNs, and still end the handshakes that it has answered. A listener that is bound to a device
/// is found only for SYNs from there, and no device has this number. A socket filter would need `CAP_NET_ADMIN`.
fn refuse_new_connections(listener: &TcpListener) -> io::Result<()> {
    SockRef::from(listener).bind_device_by_index_v4(NonZeroU32::new(i32::MAX as u32))
}

impl Clients<'_> {
    fn add(&mut self, accepted: io::Result<(TcpStream, SocketAddr)>) -> io::Result<()> {
        let socket = accepted?.0.into_std()?;
        if self.seats.make_room(Deadline::now()) {
            self.daemon.front.server.turned_away.fetch_add(1, Relaxed);
        }
        self.start(socket);
        Ok(())
    }

    fn start(&mut self, socket: std::net::TcpStream) {
        let (daemon, (number, seat)) = (Arc::clone(self.daemon), self.seats.take(Deadline::now()));
        let talk = async move {
            if let Err(error) = converse(&daemon, socket, &seat).await {
                tracing::warn!(%error, "cannot serve a connection");
            }
            number
        };
        self.tasks.spawn_on(talk, self.daemon.front.threads.pick(number).1);
    }
}
