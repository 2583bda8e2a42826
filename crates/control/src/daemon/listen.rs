//! The replica's TCP connections. One port serves siblings, hosts and gRPC; a connection's first
//! byte says which it is.

use std::cell::RefCell;
use std::io;
use std::net::SocketAddr;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use tessa_rpc::Peer;
use tessa_rpc::frame::{HOST_PREFACE, MAX_FRAME_BYTES};
use tessa_rpc::tls::{SERVER_NAME, SiblingTls};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Semaphore;
use tokio::task::spawn_local;
use tokio::time::{sleep, timeout};

use super::stream::{Terms, pump};
use super::{Handle, Hooks};

/// Past this many hosts and gRPC clients, more are closed at once. Siblings always get in.
const MAX_CLIENTS: usize = 8192;
/// Past this many connections that have not said what they are, no more are accepted.
const MAX_GREETINGS: usize = 1024;
const GREETING_LIMIT: Duration = Duration::from_secs(5);
const MAX_HOST_FRAME_BYTES: usize = 512 << 10;
const TLS_HANDSHAKE: u8 = 0x16;

/// What every connection's task needs.
pub(super) struct Front {
    pub handle: Handle,
    pub index: u8,
    pub replicas: u8,
    pub tls: RefCell<SiblingTls>,
    pub hooks: Rc<dyn Hooks>,
}

impl Front {
    pub async fn accept(self: Rc<Front>, listener: TcpListener) {
        let greetings = Arc::new(Semaphore::new(MAX_GREETINGS));
        let clients = Arc::new(Semaphore::new(MAX_CLIENTS));
        while let Ok(greeting) = greetings.clone().acquire_owned().await {
            let (stream, from) = match listener.accept().await {
                Ok(accepted) => accepted,
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a connection");
                    sleep(Duration::from_millis(100)).await;
                    continue;
                }
            };
            let (front, clients) = (self.clone(), clients.clone());
            spawn_local(async move {
                if let Err(error) = front.serve(stream, greeting, &clients).await {
                    tracing::debug!(%error, %from, "a connection ended");
                }
            });
        }
    }

    /// Keeps a connection to a sibling. Of each pair, the later replica dials the earlier.
    pub async fn dial(self: Rc<Front>, sibling: u8, addr: SocketAddr) {
        let mut pause = Duration::ZERO;
        loop {
            let connector = self.tls.borrow().connector.clone();
            let greeting = async {
                let stream = TcpStream::connect(addr).await?;
                stream.set_nodelay(true)?;
                let name = SERVER_NAME.try_into().map_err(io::Error::other)?;
                let mut stream = connector.connect(name, stream).await?;
                stream.write_all(&[self.index, sibling, self.replicas]).await?;
                stream.flush().await?;
                stream.read_u8().await?;
                io::Result::Ok(stream)
            };
            if !self.hooks.isolated()
                && let Ok(Ok(stream)) = timeout(Duration::from_secs(2), greeting).await
            {
                let ended = self.pump_sibling(stream, sibling).await;
                tracing::info!(%addr, ?ended, "lost a sibling");
                pause = Duration::ZERO;
            }
            pause = (pause + Duration::from_millis(20)).min(Duration::from_millis(200));
            sleep(pause).await;
        }
    }

    async fn serve(
        &self,
        mut stream: TcpStream,
        greeting: impl Sized,
        clients: &Semaphore,
    ) -> io::Result<()> {
        stream.set_nodelay(true)?;
        let mut first = [0];
        timeout(GREETING_LIMIT, stream.peek(&mut first)).await??;
        if first == [TLS_HANDSHAKE] {
            let (stream, sibling) = timeout(GREETING_LIMIT, self.greet_sibling(stream)).await??;
            drop(greeting);
            return self.pump_sibling(stream, sibling).await;
        }
        let _client = clients.try_acquire().map_err(|_| io::Error::other("too many clients"))?;
        drop(greeting);
        if first != HOST_PREFACE[..1] {
            crate::grpc::serve(stream, self.handle.clone()).await;
            return Ok(());
        }
        let mut preface = [0; HOST_PREFACE.len()];
        timeout(GREETING_LIMIT, stream.read_exact(&mut preface)).await??;
        if preface != *HOST_PREFACE {
            return Err(io::Error::other("a host speaks another version of the protocol"));
        }
        let terms = Terms { max_frame_bytes: MAX_HOST_FRAME_BYTES, held: &|| false };
        pump(stream, self.handle.open_host().await, terms).await
    }

    async fn greet_sibling(
        &self,
        stream: TcpStream,
    ) -> io::Result<(impl AsyncRead + AsyncWrite + use<>, u8)> {
        if self.hooks.isolated() {
            return Err(io::ErrorKind::NetworkUnreachable.into());
        }
        let acceptor = self.tls.borrow().acceptor.clone();
        let mut stream = acceptor.accept(stream).await?;
        let mut claim = [0; 3];
        stream.read_exact(&mut claim).await?;
        let [sibling, me, replicas] = claim;
        if (me, replicas) != (self.index, self.replicas) || !(me + 1..replicas).contains(&sibling) {
            tracing::warn!("a sibling's topology.json lists other replicas than ours");
            return Err(io::ErrorKind::InvalidData.into());
        }
        stream.write_u8(me).await?;
        stream.flush().await?;
        Ok((stream, sibling))
    }

    async fn pump_sibling(
        &self,
        stream: impl AsyncRead + AsyncWrite,
        sibling: u8,
    ) -> io::Result<()> {
        let held = &|| self.hooks.isolated();
        let terms = Terms { max_frame_bytes: MAX_FRAME_BYTES, held };
        pump(stream, self.handle.open(|_| Peer::Sibling(sibling)).await, terms).await
    }
}
