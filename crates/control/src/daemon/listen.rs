//! The replica's TCP connections. One port serves siblings, hosts and gRPC; a connection's first
//! byte says which it is.

use std::cell::RefCell;
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::rc::Rc;
use std::time::Duration;

use tessa_config::Service;
use tessa_rpc::frame::HOST_PREFACE;
use tessa_rpc::tls::SiblingTls;
use tokio::io::AsyncReadExt;
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::task::{spawn_local, yield_now};
use tokio::time::{sleep, timeout};

use super::complaints::Complaints;
use super::seats::{Displaced, Seat, Seats};
use super::siblings::Siblings;
use super::stream::{Terms, pump};
use super::{Error, IsIsolated};
use crate::handle::Handle;

const GREETING_LIMIT: Duration = Duration::from_secs(5);
const MAX_HOST_FRAME_BYTES: usize = 512 << 10;
const TLS_HANDSHAKE: u8 = 0x16;
/// Linux's usual `somaxconn`. A connection that finds the backlog full waits a second.
const BACKLOG: u32 = 4096;
/// So many are taken in one round of all connections, since nobody is told apart in that backlog.
/// The files that are kept spare allow for them.
const ACCEPTS_PER_ROUND: usize = 32;

/// Takes the address, but refuses callers until [`Front::open`]: they would wait in vain while the
/// log is read, and a sibling may be running.
pub(super) fn bind(addr: SocketAddr) -> io::Result<TcpSocket> {
    let socket = if addr.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.bind(addr)?;
    Ok(socket)
}

/// What every connection's task needs.
pub(super) struct Front {
    pub handle: Handle,
    pub index: u8,
    pub siblings: Siblings,
    pub tls: RefCell<SiblingTls>,
    pub is_isolated: IsIsolated,
    pub complaints: Complaints,
    seats: Seats,
}

impl Front {
    /// For the replica at place `index` among `replicas`, which all hold `secret`.
    pub fn new(
        handle: Handle,
        index: u8,
        replicas: &[Service],
        secret: &[u8],
        is_isolated: IsIsolated,
    ) -> Result<Front, Error> {
        Ok(Front {
            handle,
            index,
            siblings: Siblings::new(replicas),
            tls: RefCell::new(SiblingTls::new(secret)?),
            is_isolated,
            complaints: Complaints::default(),
            seats: Seats::new(tessa_ops::raise_file_limit()?),
        })
    }

    /// Starts to take connections, and to call the siblings.
    pub fn open(self: &Rc<Front>, socket: TcpSocket) -> io::Result<()> {
        spawn_local(self.clone().accept(socket.listen(BACKLOG)?));
        let front = self.clone();
        spawn_local(async move { front.seats.shed_backlogs().await });
        for sibling in self.siblings.other_than(self.index) {
            spawn_local(self.clone().call_sibling(sibling));
        }
        Ok(())
    }

    async fn accept(self: Rc<Front>, listener: TcpListener) {
        for turn in (0..ACCEPTS_PER_ROUND).cycle() {
            match listener.accept().await {
                Ok((stream, from)) => {
                    spawn_local(self.clone().seat(stream, from.ip()));
                    // They take their seats, and whoever loses one closes, before more are let in.
                    if turn == 0 {
                        yield_now().await;
                    }
                }
                Err(error) => {
                    self.complaints.raise(format!("cannot accept a connection: {error}"));
                    sleep(Duration::from_millis(100)).await;
                }
            }
        }
    }

    async fn seat(self: Rc<Front>, stream: TcpStream, from: IpAddr) {
        let seat = self.seats.take(from);
        tokio::select! {
            ended = self.serve(stream, from, &seat) => {
                tracing::debug!(?ended, %from, "a connection ended");
            }
            why = seat.displaced() => self.complaints.raise(match why {
                Displaced::TooMany => {
                    format!("too many connections: those from {from} are being closed to make room")
                }
                Displaced::Behind => {
                    format!("too much is unread or half sent: connections from {from} are being closed")
                }
            }),
        }
    }

    async fn serve(&self, mut stream: TcpStream, from: IpAddr, seat: &Seat<'_>) -> io::Result<()> {
        stream.set_nodelay(true)?;
        let mut first = [0];
        timeout(GREETING_LIMIT, stream.peek(&mut first)).await??;
        if first == [TLS_HANDSHAKE] {
            let greeted = timeout(GREETING_LIMIT, self.greet_sibling(stream, from)).await??;
            seat.leave();
            return self.pump_sibling(greeted).await;
        }
        let heard = &|| seat.heard();
        if first != HOST_PREFACE[..1] {
            crate::grpc::serve(stream, from, self.handle.clone(), seat.backlog(), heard).await;
            return Ok(());
        }
        let mut preface = [0; HOST_PREFACE.len()];
        timeout(GREETING_LIMIT, stream.read_exact(&mut preface)).await??;
        if preface != *HOST_PREFACE {
            let ([name @ .., version], [our_name @ .., ours]) = (preface, *HOST_PREFACE);
            if name == our_name {
                self.complaints.raise(format!(
                    "the host at {from} speaks version {version} of the control protocol, not {ours}"
                ));
            }
            return Err(io::ErrorKind::InvalidData.into());
        }
        let terms = Terms { max_frame_bytes: MAX_HOST_FRAME_BYTES, held: &|| false, heard };
        pump(stream, self.handle.open_host(from, seat.backlog()).await, terms).await
    }
}
