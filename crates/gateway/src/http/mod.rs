//! Messages over HTTP.
//!
//! ```text
//! client ──POST──▶ server ──▶ post ───▶ send ══ Tessa ══▶ deliver ─▶ application ──POST──▶ receiver
//!                                        │                   │
//!                                        └─────── log ───────┘
//! ```

mod answer;
mod application;
mod clients;
mod connection;
mod deliver;
mod driver;
mod gate;
mod guard;
mod holds;
mod keys;
mod label;
mod lapses;
mod listing;
mod names;
mod operator;
mod outage;
mod outcomes;
mod post;
mod query;
mod reply;
mod request;
mod resend;
mod rights;
mod roster;
mod seats;
mod seldom;
mod send;
mod server;
mod site;
mod store;
#[cfg(feature = "testing")]
pub(crate) mod testing;
mod threads;
mod tls;

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tessa_clock::Clock;
use tessa_endpoint::{Courier, HostError, Policy};
use tessa_ops::Snapshot;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpSocket};
use tokio::task::JoinSet;
use tokio::time::sleep;

pub use self::application::Application;
use self::driver::Driver;
pub use self::operator::{resend_held, settle_key};
pub use self::roster::ClientFile;
pub use self::site::{BadSite, Site};
use self::threads::{Requests, Threads};
pub use self::tls::{Identity, ServerTls, TlsError};
use crate::Station;
use crate::log::{Log, LogError, LogId};
use crate::meter::Meter;
use crate::settle::{Book, NamePattern, Services, ledger_id};

/// The most clients' connections: enough for 50,000 messages a second over round trips of 300 ms.
const MAX_CLIENTS: usize = 16_384;
/// Connections that may wait to be accepted: Linux's usual `somaxconn`.
const BACKLOG: u32 = 4096;
/// Descriptors that are kept for the host, the log, connections that give way, and the operator's pages.
const OWN_FILES: usize = 128;
/// How often a stop looks whether what was under way has ended.
const STOP_POLL: Duration = Duration::from_millis(10);

/// A connection, with or without TLS.
trait Stream: AsyncRead + AsyncWrite + Send + Unpin {}

impl<T: AsyncRead + AsyncWrite + Send + Unpin> Stream for T {}

/// How a gateway is set up.
pub struct Options {
    /// Who gets the messages that arrive for each name, or with no pattern all others. The rest are declined.
    pub applications: Vec<(Option<NamePattern>, Application)>,
    /// Who is admitted. Without it, or certificates, the listener must be on loopback.
    pub clients: Option<ClientFile>,
    /// With this, clients speak HTTPS.
    pub tls: Option<ServerTls>,
    /// The name of the applications' ledger, if they keep one together.
    pub ledger: Option<String>,
    /// Its memory of keys, and its audit record.
    pub log: Log,
    /// Other logs of its member that are lost for good, for whose keys it asks the receivers' ledgers.
    pub lost_logs: Vec<LogId>,
}

/// Why a gateway did not stop in order.
#[derive(Debug, thiserror::Error)]
pub enum RunError {
    /// Its host has failed.
    #[error(transparent)]
    Host(#[from] HostError),
    /// Its log could not be completed.
    #[error(transparent)]
    Log(#[from] LogError),
}

/// Sends what local programs POST, and POSTs what arrives.
pub struct Gateway {
    station: Station,
    courier: Courier,
    options: Options,
    book: Book,
    resolver: tessa_endpoint::Resolver,
    names_in_use: lapses::NamesInUse,
    senders: send::Senders,
    store: store::Store,
    listing: listing::Listing,
    services: Services,
    receiver: Driver<deliver::Receiver>,
    requests: Requests,
    answers: deliver::Answers,
    received: Meter,
    delivery_warnings: seldom::Seldom,
    server: server::State,
    /// From the signal on, it takes no message. Clients are served for a while yet.
    is_stopping: AtomicBool,
    threads: Threads,
}

impl Gateway {
    /// A gateway at `station`.
    pub async fn new(station: Station, options: Options) -> io::Result<Arc<Gateway>> {
        let courier = station.courier().await.map_err(io::Error::other)?;
        let (book, here, clock) = (Book(options.log.clone()), station.address(), Clock::system());
        let (has_application, ledger) =
            (!options.applications.is_empty(), options.ledger.as_deref().map(ledger_id));
        let (threads, resolver) = (Threads::start()?, station.host.resolver());
        let names_in_use = lapses::NamesInUse::default();
        let names = names::HostNames(resolver.clone(), names_in_use.clone());
        let senders = send::Senders::new(&book, here, &clock, names, threads.count())
            .map_err(io::Error::other)?;
        let services = Services(options.applications.iter().map(|it| it.0.clone()).collect());
        let mut receiver = deliver::Receiver::new(book.clone(), here, has_application, ledger)
            .map_err(io::Error::other)?;
        receiver.serve(services.clone());
        Ok(Arc::new(Gateway {
            book,
            resolver,
            names_in_use,
            senders,
            store: store::Store::default(),
            listing: listing::Listing::default(),
            services,
            receiver: Driver::new(receiver, clock),
            station,
            courier,
            options,
            requests: Requests::default(),
            answers: deliver::Answers::default(),
            received: Meter::default(),
            delivery_warnings: Default::default(),
            server: server::State::default(),
            is_stopping: AtomicBool::default(),
            threads,
        }))
    }

    /// Its place in the network.
    pub fn station(&self) -> &Station {
        &self.station
    }

    /// Reads its clients and TLS files again. Where that fails the old ones stay, with an alarm. An application that
    /// seemed to be down gets the next message.
    pub fn reload_files(&self) {
        self.options.clients.iter().for_each(ClientFile::reload);
        self.options.tls.iter().for_each(ServerTls::reload);
        self.applications().flat_map(|it| &it.site.tls).for_each(|tls| tls.reload());
        self.applications().for_each(|it| it.holds.forget());
    }

    fn applications(&self) -> impl Iterator<Item = &Application> {
        self.options.applications.iter().map(|(_, application)| application)
    }

    /// Takes a policy that has been read again. If that failed, the old one stays, with an alarm.
    pub fn reload(&self, policy: Result<Policy, String>) {
        self.station.reload(policy, |policy| self.courier.set_policy(policy));
    }

    /// Listens for clients at `address`.
    pub fn listen(address: SocketAddr) -> io::Result<TcpListener> {
        let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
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
        let receiving = Arc::clone(self);
        let (mut machines, first) = (JoinSet::new(), self.threads.pick(0).1);
        for thread in 0..self.senders.count() {
            let (sending, runtime) = (Arc::clone(self), self.threads.pick(thread as u64).1);
            machines.spawn_on(async move { send::run(&sending, thread).await }, runtime);
        }
        machines.spawn_on(async move { deliver::run(&receiving).await }, first);
        let it = Arc::clone(self);
        machines.spawn_on(async move { it.store.run(&it.senders.outbox.bodies).await }, first);
        let it = Arc::clone(self);
        machines.spawn_on(async move { send::confirm_clock(&it).await }, first);
        // Clients are served until the last delivery is over, since it may be waiting for a reply
        // that its application sends through this gateway.
        let mut deliveries = first.spawn(deliver::all(Arc::clone(self)));
        let mut result = Ok(());
        let delivered = async {
            let ended = tokio::select! {
                ended = &mut deliveries => ended,
                () = stop => {
                    tracing::info!("stopping once the messages under way have ended");
                    self.is_stopping.store(true, Relaxed);
                    self.station.endpoint.stop_receiving().await;
                    deliveries.await
                }
            };
            send::stop(self);
            result = ended.unwrap_or(Err(HostError::Stopped));
        };
        let kept_back = (application::most_connections(self.options.applications.len())
            + OWN_FILES)
            .min(max_files / 2);
        let max_clients = (max_files - kept_back).min(MAX_CLIENTS);
        clients::serve(self, listener, max_clients, delivered).await;
        while !self.senders.are_quiet() {
            sleep(STOP_POLL).await;
        }
        machines.shutdown().await;
        self.senders.hang_up();
        self.close().await?;
        Ok(result?)
    }

    /// Closes its endpoint and its files, as [`run`](Self::run) does at its end.
    pub async fn close(&self) -> Result<(), RunError> {
        self.station.endpoint.close().await;
        Ok(self.options.log.close().await?)
    }

    /// Its metrics and alarms.
    pub async fn snapshot(&self) -> Snapshot {
        let mut snapshot = self.station.snapshot().await;
        let (total, seconds) = ("tessa_messages_received_total", "tessa_delivery_delay_seconds");
        self.received.report(total, seconds, &mut snapshot);
        self.options.log.report(&mut snapshot);
        self.senders.outbox.bodies.report(&mut snapshot);
        let now = self.receiver.clock.now();
        for (direction, meter, open) in [
            ("sent", &self.station.sent, self.senders.open_keys()),
            ("received", &self.received, self.receiver.look(|it| it.open_keys(now))),
        ] {
            open.members().for_each(|it| meter.expect(it));
            meter.report_payments(direction, &mut snapshot);
            open.report(direction, now.wall, &mut snapshot);
        }
        if self.receiver.look(|it| it.lacks_ledger()) {
            snapshot.alarm(
                "the application answers 2xx with no Tessa-Outcome, so no payment to it settles; \
                 give --ledger only to one that keeps a ledger",
            );
        }
        if self.server.is_stopping.load(Relaxed) {
            snapshot.alarm("the gateway is stopping, and takes no new payment");
        } else if self.is_stopping.load(Relaxed) {
            snapshot.alarm("the gateway is stopping");
        }
        self.server.report(&mut snapshot);
        self.senders.report_instances(&mut snapshot);
        self.names_in_use.report(&self.resolver, &mut snapshot);
        self.options
            .clients
            .iter()
            .filter_map(ClientFile::trouble)
            .for_each(|it| snapshot.alarm(it));
        self.options.tls.iter().for_each(|tls| tls.report(&mut snapshot));
        for (_, it) in &self.options.applications {
            let whose = match self.options.applications.len() {
                1 => String::new(),
                _ => format!("{}{}: ", it.site.server, it.site.path.path()),
            };
            it.trouble().await.into_iter().for_each(|text| snapshot.alarm(whose.clone() + &text));
        }
        snapshot
    }
}
