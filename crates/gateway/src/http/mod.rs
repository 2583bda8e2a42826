//! Messages over HTTP.
//!
//! ```text
//! client ──POST──▶ server ─▶ request ─▶ send ══ Tessa ══▶ deliver ─▶ application ──POST──▶ receiver
//!                                        │                   │
//!                                        └────── audit ──────┘
//! ```

mod application;
mod arrival;
mod audit;
mod caller;
mod clients;
mod deliver;
mod driver;
mod gate;
mod guard;
mod label;
mod request;
mod send;
mod server;
#[cfg(feature = "testing")]
pub(crate) mod testing;
mod threads;

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tessa_clock::Clock;
use tessa_endpoint::HostError;
use tessa_ops::Snapshot;
use tokio::net::{TcpListener, TcpSocket};
use tokio::sync::Semaphore;
use tokio::task::JoinSet;
use tokio::time::sleep;

pub use self::application::{Application, BadUrl};
pub use self::audit::{Audit, Unsaved};
pub use self::guard::Token;
use self::driver::Driver;
use self::threads::Threads;
use crate::Station;
use crate::meter::Meter;
use crate::settle::{Book, ledger_id};

/// The most bytes of messages to send that are held at once, as in a host. Past it: "not sent".
const MAX_HELD_BYTES: usize = 256 << 20;
/// The most clients' connections: enough for 50,000 messages a second over round trips of 300 ms.
const MAX_CLIENTS: usize = 16_384;
/// Connections that may wait to be accepted: Linux's usual `somaxconn`.
const BACKLOG: u32 = 4096;
/// Descriptors that are kept for the host, the audit file and the operator's pages.
const OWN_FILES: usize = 128;
/// How often a stop looks whether what was under way has ended.
const STOP_POLL: Duration = Duration::from_millis(10);

/// How a gateway is set up.
#[derive(Default)]
pub struct Options {
    /// Who gets the messages that arrive. Without one, they are declined.
    pub application: Option<Application>,
    /// What clients must show. Without one, the listener must be on loopback.
    pub token: Option<Token>,
    /// Where each message is recorded.
    pub audit: Option<Audit>,
}

/// Why a gateway did not stop in order.
#[derive(Debug, thiserror::Error)]
pub enum RunError {
    /// Its host has failed.
    #[error(transparent)]
    Host(#[from] HostError),
    /// Its audit file could not be completed.
    #[error(transparent)]
    Audit(#[from] Unsaved),
}

/// Sends what local programs POST, and POSTs what arrives.
pub struct Gateway {
    station: Station,
    options: Options,
    room: Arc<Semaphore>,
    book: Book,
    sender: Driver<send::Sender>,
    receiver: Driver<deliver::Receiver>,
    received: Meter,
    /// The second in which a failed delivery was last logged.
    warned_in: AtomicU64,
    bad_requests: AtomicU64,
    server: server::State,
    threads: Threads,
}

impl Gateway {
    /// A gateway at `station`.
    pub fn new(station: Station, options: Options) -> io::Result<Arc<Gateway>> {
        let (book, here, clock) = (Book(options.log.clone()), station.address(), Clock::system());
        let (has_application, ledger) =
            (options.application.is_some(), options.ledger.as_deref().map(ledger_id));
        let sender = send::Sender::new(book.clone(), here, clock.now()).map_err(io::Error::other)?;
        let receiver = deliver::Receiver::new(book.clone(), here, has_application, ledger)
            .map_err(io::Error::other)?;
        Ok(Arc::new(Gateway {
            book,
            sender: Driver::new(sender, clock.clone()),
            receiver: Driver::new(receiver, clock),
            station,
            options,
            room: Arc::new(Semaphore::new(MAX_HELD_BYTES)),
            received: Meter::default(),
            warned_in: AtomicU64::new(0),
            bad_requests: AtomicU64::new(0),
            server: server::State::default(),
            threads: Threads::start()?,
        }))
    }

    /// Its place in the network.
    pub fn station(&self) -> &Station {
        &self.station
    }

    /// Opens the audit file again, as after it was rotated.
    pub fn reopen_audit(&self) {
        self.options.audit.iter().for_each(Audit::reopen);
    }

    /// Listens for clients at `address`.
    pub fn listen(address: SocketAddr) -> io::Result<TcpListener> {
        let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        socket.set_recv_buffer_size(arrival::SOCKET_BYTES)?;
        socket.set_reuseaddr(true)?;
        socket.bind(address)?;
        socket.listen(BACKLOG)
    }

    /// Serves the clients of a [`listen`](Self::listen)er until `stop`, and then finishes what is under
    /// way. The process may open `max_files`.
    pub async fn run(
        self: &Arc<Self>,
        listener: TcpListener,
        max_files: usize,
        stop: impl Future<Output = ()>,
    ) -> Result<(), RunError> {
        let (sending, receiving) = (Arc::clone(self), Arc::clone(self));
        let (mut machines, first) = (JoinSet::new(), self.threads.pick(0).1);
        machines.spawn_on(async move { send::run(&sending).await }, first);
        machines.spawn_on(async move { deliver::run(&receiving).await }, first);
        // Clients are served until the last delivery is over, since it may be waiting for a reply
        // that its application sends through this gateway.
        let mut deliveries = first.spawn(deliver::all(Arc::clone(self)));
        let mut result = Ok(());
        let delivered = async {
            let ended = tokio::select! {
                ended = &mut deliveries => ended,
                () = stop => {
                    tracing::info!("stopping once the messages under way have ended");
                    self.station.endpoint.stop_receiving().await;
                    deliveries.await
                }
            };
            result = ended.unwrap_or(Err(HostError::Stopped));
        };
        let kept_back = (application::MAX_CONNECTIONS + OWN_FILES).min(max_files / 2);
        let max_clients = (max_files - kept_back).min(MAX_CLIENTS);
        clients::serve(self, listener, max_clients, delivered).await;
        while !self.sender.look(send::Sender::is_quiet) {
            sleep(STOP_POLL).await;
        }
        machines.shutdown().await;
        self.close().await?;
        Ok(result?)
    }

    /// Closes its endpoint and its audit file, as [`run`](Self::run) does at its end.
    pub async fn close(&self) -> Result<(), Unsaved> {
        self.station.endpoint.close().await;
        match &self.options.audit {
            Some(audit) => audit.close().await,
            None => Ok(()),
        }
    }

    /// Its metrics and alarms.
    pub async fn snapshot(&self) -> Snapshot {
        let mut snapshot = self.station.snapshot().await;
        let (total, seconds) = ("tessa_messages_received_total", "tessa_delivery_delay_seconds");
        self.received.report(total, seconds, &mut snapshot);
        snapshot.counter("tessa_gateway_bad_requests_total", &[], self.bad_requests.load(Relaxed));
        self.server.report(&mut snapshot);
        if let Some(application) = &self.options.application {
            application.trouble().await.into_iter().for_each(|text| snapshot.alarm(text));
        }
        self.options.audit.iter().flat_map(Audit::trouble).for_each(|text| snapshot.alarm(text));
        snapshot
    }
}
