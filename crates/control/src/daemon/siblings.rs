//! The connections between a member's replicas.
//!
//! Replicas know each other by their place in `control_service`, so two whose lists differ would
//! count one as two, or two as one. They compare lists first, and talk only if those are equal.

use std::io;
use std::net::IpAddr;
use std::rc::Rc;
use std::time::Duration;

use aws_lc_rs::digest::{SHA256, SHA256_OUTPUT_LEN, digest};
use tessa_config::Service;
use tessa_rpc::Peer;
use tessa_rpc::frame::MAX_FRAME_BYTES;
use tessa_rpc::tls::{SERVER_NAME, is_other_version};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use super::listen::Front;
use super::stream::{Terms, pump};

const CALL_LIMIT: Duration = Duration::from_secs(2);
/// The pause between calls grows by this step, up to the longest.
const PAUSE_STEP: Duration = Duration::from_millis(20);
const LONGEST_PAUSE: Duration = Duration::from_millis(200);
/// How often a sibling that should have called is asked for its list.
const COMPARE_EVERY: Duration = Duration::from_secs(2);

pub(super) struct Siblings {
    replicas: Vec<Service>,
    digest: Vec<u8>,
    /// How many connections each has to us.
    connections: Vec<watch::Sender<u32>>,
}

impl Siblings {
    pub fn new(replicas: &[Service]) -> Siblings {
        let line = |it: &Service| format!("{} {} {}\n", it.addr.ip(), it.addr.port(), it.name);
        let list: String = replicas.iter().map(line).collect();
        Siblings {
            replicas: replicas.to_vec(),
            digest: digest(&SHA256, list.as_bytes()).as_ref().to_vec(),
            connections: replicas.iter().map(|_| watch::Sender::new(0)).collect(),
        }
    }

    pub fn other_than(&self, me: u8) -> impl Iterator<Item = u8> + use<> {
        (0..self.replicas.len() as u8).filter(move |&sibling| sibling != me)
    }
}

impl Front {
    /// Of each pair, the later replica keeps a connection to the earlier. The earlier calls only
    /// to compare lists, since it may be missing from the other's.
    pub async fn call_sibling(self: Rc<Front>, sibling: u8) {
        let addr = self.siblings.replicas[usize::from(sibling)].addr;
        let mut connections = self.siblings.connections[usize::from(sibling)].subscribe();
        let mut pause = Duration::ZERO;
        loop {
            // No timer runs beside a connection: each would wake an idle replica twice.
            drop(connections.wait_for(|&count| count == 0).await);
            sleep(if sibling < self.index { pause } else { COMPARE_EVERY }).await;
            let connector = self.tls.borrow().connector.clone();
            let call = async {
                let stream = TcpStream::connect(addr).await?;
                stream.set_nodelay(true)?;
                let name = SERVER_NAME.try_into().map_err(io::Error::other)?;
                self.compare(connector.connect(name, stream).await, addr.ip()).await
            };
            if !(self.is_isolated)()
                && *connections.borrow() == 0
                && let Ok(Ok(greeted)) = timeout(CALL_LIMIT, call).await
                && greeted.1 == sibling
                && sibling < self.index
            {
                let ended = self.pump_sibling(greeted).await;
                tracing::info!(%addr, ?ended, "lost a sibling");
                pause = Duration::ZERO;
            }
            pause = (pause + PAUSE_STEP).min(LONGEST_PAUSE);
        }
    }

    /// Answers a call. It is kept if it comes from a later replica.
    pub async fn greet_sibling(
        &self,
        stream: TcpStream,
        from: IpAddr,
    ) -> io::Result<(impl AsyncRead + AsyncWrite + use<>, u8)> {
        if (self.is_isolated)() {
            return Err(io::ErrorKind::NetworkUnreachable.into());
        }
        let acceptor = self.tls.borrow().acceptor.clone();
        let greeted = self.compare(acceptor.accept(stream).await, from).await?;
        if (self.index + 1..self.siblings.replicas.len() as u8).contains(&greeted.1) {
            Ok(greeted)
        } else {
            Err(io::Error::other("it only compared lists"))
        }
    }

    /// Exchanges places and digests. Returns the far end's place.
    async fn compare<Stream: AsyncRead + AsyncWrite + Unpin>(
        &self,
        handshake: io::Result<Stream>,
        far_end: IpAddr,
    ) -> io::Result<(Stream, u8)> {
        let complain = |what| self.complaints.raise(format!("the replica at {far_end} {what}"));
        let mut stream = handshake.inspect_err(|error| {
            if is_other_version(error) {
                complain("speaks another version of the control protocol");
            }
        })?;
        stream.write_all(&[&[self.index], &self.siblings.digest[..]].concat()).await?;
        stream.flush().await?;
        let mut greeting = [0; 1 + SHA256_OUTPUT_LEN];
        stream.read_exact(&mut greeting).await?;
        let [sibling, digest @ ..] = greeting;
        if digest[..] != self.siblings.digest {
            complain(
                "has another control_service in its topology.json than this one; \
                 give all replicas the same, and restart those that had another",
            );
            return Err(io::ErrorKind::InvalidData.into());
        }
        Ok((stream, sibling))
    }

    pub async fn pump_sibling(
        &self,
        (stream, sibling): (impl AsyncRead + AsyncWrite, u8),
    ) -> io::Result<()> {
        let connections = &self.siblings.connections[usize::from(sibling)];
        connections.send_modify(|count| *count += 1);
        let held = &*self.is_isolated;
        let terms = Terms { max_frame_bytes: MAX_FRAME_BYTES, held, heard: &|| {} };
        let ends = self.handle.open(|_| Peer::Sibling(sibling), Default::default()).await;
        let ended = pump(stream, ends, terms).await;
        connections.send_modify(|count| *count -= 1);
        ended
    }
}
