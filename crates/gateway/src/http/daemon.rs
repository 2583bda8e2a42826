//! A gateway's process, from its start to its stop.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use tessa_endpoint::{HostError, Policy};
use tessa_ops::Snapshot;
use tokio::net::{TcpListener, TcpSocket};

use super::deliver::Deliveries;
use super::gateway::Receiving;
use super::group::Seated;
use super::{Application, ClientFile, Front, Gateway, Options, RunError, ServerTls, clients, send};
use crate::Station;
use crate::group::Group;
use crate::log::{Log, LogId};
use crate::settle::Book;

/// The most clients' connections: enough for 50,000 messages a second over round trips of 300 ms.
const MAX_CLIENTS: usize = 16_384;
/// Connections that may wait to be accepted: Linux's usual `somaxconn`.
const BACKLOG: u32 = 4096;
/// Descriptors that are kept for the host, the log, connections that give way, and the operator's pages.
const OWN_FILES: usize = 128;

/// Sends what local programs POST, and POSTs what arrives.
pub struct Daemon {
    pub(super) front: Arc<Front>,
    pub(super) role: Role,
}

pub(super) enum Role {
    Alone(Arc<Gateway>),
    Seat(Arc<Seated>),
}

impl Daemon {
    /// A gateway at `station` that has a log of its own.
    pub async fn alone(station: Station, options: Options, log: Log) -> io::Result<Arc<Daemon>> {
        let (front, book) = (Front::new(station, options).await?, Book(log));
        let gateway = Deliveries::new(&front, &book)
            .and_then(|it| Gateway::new(&front, book, Receiving::Alone(it.into())));
        let role = Role::Alone(gateway.map_err(io::Error::other)?.into());
        Ok(Arc::new(Daemon { front, role }))
    }

    /// One that has a seat in a group.
    pub async fn seated(
        station: Station,
        options: Options,
        seat: Group,
    ) -> io::Result<Arc<Daemon>> {
        let front = Front::new(station, options).await?;
        Ok(Arc::new(Daemon { role: Role::Seat(Seated::new(&front, seat).into()), front }))
    }

    /// Its place in the network.
    pub fn station(&self) -> &Station {
        &self.front.station
    }

    /// Reads its clients and TLS files again. Where that fails the old ones stay, with an alarm. An application that
    /// seemed to be down gets the next message.
    pub fn reload_files(&self) {
        let front = &self.front;
        front.options.clients.iter().for_each(ClientFile::reload);
        front.options.tls.iter().for_each(ServerTls::reload);
        front.applications().flat_map(|it| &it.site.tls).for_each(|tls| tls.reload());
        front.applications().for_each(|it| it.holds.forget());
    }

    /// Takes a policy that has been read again. If that failed, the old one stays, with an alarm.
    pub fn reload(&self, policy: Result<Policy, String>) {
        self.station().reload(policy, |policy| self.front.courier.set_policy(policy));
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
        let for_applications: usize =
            self.front.applications().map(Application::most_connections).sum();
        let kept_back = (for_applications + OWN_FILES).min(max_files / 2);
        let clients = (listener, (max_files - kept_back).min(MAX_CLIENTS));
        let stop = async {
            stop.await;
            tracing::info!("stopping once the messages under way have ended");
            self.front.is_stopping.store(true, Relaxed);
        };
        let _watching = self.front.watch_applications();
        let result = match &self.role {
            Role::Alone(gateway) => {
                let Receiving::Alone(deliveries) = &gateway.receiving else {
                    unreachable!("only a seat has a lead")
                };
                let (machines, deliveries) = (gateway.start(), Arc::clone(deliveries).all());
                let result = self.serve(clients, deliveries, stop).await;
                machines.stop().await;
                result
            }
            Role::Seat(seat) => {
                let mut tasks = seat.start();
                let stop = async {
                    stop.await;
                    seat.group.hand_over().await;
                };
                let result = tokio::select! {
                    result = self.serve(clients, seat.deliveries(), stop) => result,
                    // Another process may have its seat, so it hands nothing more over.
                    why = seat.ended() => return Err(why.into()),
                };
                tasks.shutdown().await;
                result
            }
        };
        self.close().await?;
        Ok(result?)
    }

    /// Clients are served until the last delivery is over, since it may be waiting for a reply that its application
    /// sends through this gateway.
    async fn serve(
        self: &Arc<Self>,
        (listener, max_clients): (TcpListener, usize),
        deliveries: impl Future<Output = Result<(), HostError>> + Send + 'static,
        stop: impl Future<Output = ()>,
    ) -> Result<(), HostError> {
        let (mut deliveries, mut result) = (self.front.threads.pick(0).1.spawn(deliveries), Ok(()));
        let delivered = async {
            let ended = tokio::select! {
                ended = &mut deliveries => ended,
                () = stop => {
                    self.station().endpoint.stop_receiving().await;
                    deliveries.await
                }
            };
            self.gateway().iter().for_each(send::stop);
            result = ended.unwrap_or(Err(HostError::Stopped));
        };
        clients::serve(self, listener, max_clients, delivered).await;
        match &self.role {
            Role::Alone(gateway) => gateway.quiet().await,
            Role::Seat(seat) => seat.quiet().await,
        }
        result
    }

    /// Closes its endpoint and its files, as [`run`](Self::run) does at its end.
    pub async fn close(&self) -> Result<(), RunError> {
        self.station().endpoint.close().await;
        match &self.role {
            Role::Alone(gateway) => gateway.log().close().await?,
            Role::Seat(seat) => seat.group.stop().await,
        }
        Ok(())
    }

    /// Its metrics and alarms.
    pub async fn snapshot(&self) -> Snapshot {
        let mut snapshot = self.station().snapshot().await;
        snapshot.status("is_ready", self.hindrance().is_none());
        self.log().iter().for_each(|log| log.report(&mut snapshot));
        if let Role::Seat(seat) = &self.role {
            seat.report(&mut snapshot);
        }
        self.gateway().iter().for_each(|gateway| gateway.report(&mut snapshot));
        self.front.report(&mut snapshot).await;
        snapshot
    }

    /// Why it can take no payment, if that is so.
    pub(super) fn hindrance(&self) -> Option<&'static str> {
        match &self.role {
            _ if self.front.is_stopping.load(Relaxed) => Some("the gateway is stopping"),
            Role::Alone(it) => (!it.log().is_sound()).then_some("the log cannot be written"),
            Role::Seat(it) => (!it.has_leader()).then_some("this seat has no leader"),
        }
    }

    /// The id for clients. A seat's comes only from its leader.
    pub(super) fn run_id(&self) -> Option<LogId> {
        if let Role::Alone(it) = &self.role { Some(it.log().run_id()) } else { None }
    }

    /// Counts a request that has not reached a gateway.
    pub(super) fn count_refusal(&self, status: u16) {
        self.front.server.count_refusal(self.log().as_ref(), status);
    }

    fn gateway(&self) -> Option<Arc<Gateway>> {
        match &self.role {
            Role::Alone(gateway) => Some(Arc::clone(gateway)),
            Role::Seat(seat) => seat.gateway(),
        }
    }

    fn log(&self) -> Option<Log> {
        match &self.role {
            Role::Alone(gateway) => Some(gateway.log().clone()),
            Role::Seat(seat) => seat.log(),
        }
    }
}
