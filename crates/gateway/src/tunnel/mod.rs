//! Carries TCP over messages, so that unmodified programs get verified paths and failover.

mod carry;
mod frame;
mod pace;
mod peer;
mod reader;
mod stream;
mod switch;
mod tellers;
mod window;

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU64, AtomicUsize};
use std::time::Duration;

use bytes::Bytes;
use socket2::SockRef;
use tessa_clock::Deadline;
pub use tessa_endpoint::policies::OpenError;
use tessa_endpoint::policies::Policies;
use tessa_endpoint::{
    Address, EndpointOptions, Host, HostError, Policy, Priority, Reply, SendError, Terms,
};
use tessa_ops::Snapshot;
use tokio::net::{TcpListener, TcpStream};
use tokio::time::{Instant, sleep_until};

use self::frame::Frame;
use self::switch::Switch;
use crate::meter::Outcome;
use crate::{ACCEPT_PAUSE, Station};

/// One end of a tunnel.
pub struct Tunnel {
    station: Station,
    policies: Policies,
    counts: Counts,
}

#[derive(Default)]
struct Counts {
    open: AtomicUsize,
    completed: AtomicU64,
    reset: AtomicU64,
    bytes_sent: AtomicU64,
    bytes_received: AtomicU64,
}

/// A local socket whose connections are reset unless they end in order.
pub struct Listener(TcpListener);

impl Listener {
    /// Listens at `address`, a `HOST:PORT`.
    pub async fn bind(address: &str) -> io::Result<Listener> {
        let listener = TcpListener::bind(address).await?;
        // Connections inherit these, so there is no moment at which one lacks them.
        SockRef::from(&listener).set_out_of_band_inline(true)?;
        SockRef::from(&listener).set_linger(Some(Duration::ZERO))?;
        Ok(Listener(listener))
    }

    /// Where it listens.
    pub fn local_addr(&self) -> io::Result<std::net::SocketAddr> {
        self.0.local_addr()
    }

    /// The next connection. After a failure it tries again at `resume`. Safe to cancel.
    async fn accept(&self, resume: &mut Option<Instant>) -> TcpStream {
        loop {
            if let Some(resume) = *resume {
                sleep_until(resume).await;
            }
            *resume = None;
            match self.0.accept().await {
                Ok((socket, _)) => return socket,
                Err(error) => tracing::warn!(%error, "cannot accept a connection"),
            }
            *resume = Some(Instant::now() + ACCEPT_PAUSE);
        }
    }
}

impl Tunnel {
    /// A tunnel's end on `host`. The `allow` list of `options` says who may use it.
    pub async fn open(host: Host, options: EndpointOptions) -> Result<Arc<Tunnel>, OpenError> {
        let answering = EndpointOptions { answers_calls: true, ..options.clone() };
        let station = Station::open(host.clone(), answering).await?;
        let bound = Arc::clone(&station.endpoint);
        let policies = Policies::open(&host, bound, &options, frame::POLICY_TAG).await?;
        Ok(Arc::new(Tunnel { station, policies, counts: Counts::default() }))
    }

    /// Takes a policy that has been read again, and tells the far ends. If that failed, the old one
    /// stays, with an alarm.
    pub fn reload(&self, policy: Result<Policy, String>) {
        self.station.reload(policy, |policy| self.policies.replace(&policy));
    }

    /// Its place in the network.
    pub fn station(&self) -> &Station {
        &self.station
    }

    /// Connects each connection that arrives to `target`, a `HOST:PORT`. When `stop` comes, resets
    /// those that are open, at both ends.
    pub async fn serve(
        self: &Arc<Self>,
        target: String,
        stop: impl Future<Output = ()>,
    ) -> Result<(), HostError> {
        let mut switch = Switch::new(Arc::clone(self), Some(target));
        tokio::pin!(stop);
        loop {
            tokio::select! {
                step = switch.step() => step?,
                () = &mut stop => return switch.stop().await,
            }
        }
    }

    /// Carries each connection to `listener` through the tunnel served at `to`, until `stop`.
    pub async fn connect(
        self: &Arc<Self>,
        to: Address,
        listener: Listener,
        stop: impl Future<Output = ()>,
    ) -> Result<(), HostError> {
        let (mut switch, mut resume) = (Switch::new(Arc::clone(self), None), None);
        tokio::pin!(stop);
        loop {
            tokio::select! {
                socket = listener.accept(&mut resume), if switch.has_room() => switch.dial(to, socket, Instant::now()),
                step = switch.step() => step?,
                () = &mut stop => return switch.stop().await,
            }
        }
    }

    /// Its metrics and alarms.
    pub async fn snapshot(&self) -> Snapshot {
        let (mut snapshot, counts) = (self.station.snapshot().await, &self.counts);
        snapshot.gauge("tessa_tunnel_connections", &[], counts.open.load(Relaxed) as f64);
        for (end, count) in [("completed", &counts.completed), ("reset", &counts.reset)] {
            snapshot.counter("tessa_tunnel_ended_total", &[("end", end)], count.load(Relaxed));
        }
        for (way, count) in [("sent", &counts.bytes_sent), ("received", &counts.bytes_received)] {
            snapshot.counter(
                "tessa_tunnel_bytes_total",
                &[("direction", way)],
                count.load(Relaxed),
            );
        }
        snapshot
    }

    /// Dropping the future withdraws the frame, so nothing is sent for a connection that has ended.
    async fn send(&self, to: Address, frame: Bytes, timeout: Duration) -> Result<(), SendError> {
        let (began, terms) = (Instant::now(), terms(&frame, timeout));
        let result =
            self.station.endpoint.send_until(to, frame, terms, std::future::pending()).await.result;
        self.station.sent.record(Outcome::of(&result), began.elapsed());
        result.map(drop)
    }

    async fn call(&self, to: Address, frame: Bytes, timeout: Duration) -> Result<Reply, SendError> {
        let (began, terms) = (Instant::now(), terms(&frame, timeout));
        let result = self.station.endpoint.call(to, frame, terms).await.result;
        self.station.sent.record(Outcome::of(&result), began.elapsed());
        result
    }
}

fn terms(frame: &[u8], timeout: Duration) -> Terms {
    let priority = if Frame::passes_data(frame) { Priority::Control } else { Priority::Normal };
    Terms { priority, ..Terms::by(Deadline::after(timeout)) }
}
