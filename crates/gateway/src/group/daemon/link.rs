//! The connections between seats. Each seat dials the other two, and sends its packets only on those. It dials each once
//! more, for a [session](super::session).
//!
//! Both ends first send a [`Greeting`]. That and each packet follow their length, in four bytes.

use std::collections::VecDeque;
use std::io::{self, ErrorKind};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use prost::Message;
use socket2::{SockRef, TcpKeepalive};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{Notify, mpsc};
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::{sleep, timeout};

use super::Options;
use super::session::{Connection, Guest, Stream};
use crate::group::{Packet, SEATS};

/// A connection that is not made, or takes no byte, within this is made anew. TCP's own pauses would outlast a cut by minutes.
const PATIENCE: Duration = Duration::from_secs(1);
/// For TLS and the greeting, which take a round trip each.
const GREETING_PATIENCE: Duration = PATIENCE.saturating_mul(2);
/// From a failed connection to the next.
const PAUSE: Duration = Duration::from_millis(50);
/// Raft's longest message has 1 MiB of entries, or one that lists every file of the outbox.
const MAX_PACKET_BYTES: usize = 16 << 20;
const MAX_GREETING_BYTES: usize = 4 << 10;
/// The most that waits for one seat. Further packets are dropped, which Raft mends.
const MAX_WAITING_BYTES: usize = 32 << 20;
/// The most connections that have proven nothing yet. The oldest gives way.
const MAX_STRANGERS: usize = 64;

#[derive(Message)]
struct Greeting {
    #[prost(uint32, tag = "1")]
    seat: u32,
    #[prost(string, tag = "2")]
    terms: String,
    /// The random part of its run, if it asks for a session.
    #[prost(fixed64, optional, tag = "3")]
    session: Option<u64>,
}

/// The way to one other seat.
#[derive(Default)]
pub(super) struct Link {
    state: Mutex<State>,
    added: Notify,
}

#[derive(Default)]
struct State {
    /// `None` while there is no connection.
    waiting: Option<Vec<u8>>,
    failure: Option<String>,
}

impl Link {
    pub fn send(&self, packet: &Packet) {
        if let Some(waiting) =
            self.state().waiting.as_mut().filter(|it| it.len() < MAX_WAITING_BYTES)
        {
            put_frame(waiting, packet);
            self.added.notify_one();
        }
    }

    /// Why the last connection failed, unless there is one again.
    pub fn failure(&self) -> Option<String> {
        self.state().failure.clone()
    }

    /// Keeps a connection to that seat.
    pub async fn run(&self, options: &Options, seat: usize) -> ! {
        loop {
            let Err(error) = self.connect(options, seat).await;
            *self.state() = State { waiting: None, failure: Some(explain(&error)) };
            sleep(PAUSE).await;
        }
    }

    async fn connect(
        &self,
        options: &Options,
        seat: usize,
    ) -> io::Result<std::convert::Infallible> {
        let mut stream = dial(options, seat, None).await?;
        *self.state() = State { waiting: Some(Vec::new()), failure: None };
        loop {
            tokio::select! {
                () = self.added.notified() => {}
                // It sends nothing, so this is its end.
                end = stream.read_u8() => return Err(end.err().unwrap_or(ErrorKind::InvalidData.into())),
            }
            let bytes = self.state().waiting.replace(Vec::new()).unwrap_or_default();
            stream.write_all(&bytes).await?;
            stream.flush().await?;
        }
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("nothing panics while it holds a link")
    }
}

/// Connects to that seat, for packets or for the `session` of this run.
pub(super) async fn dial(
    options: &Options,
    seat: usize,
    session: Option<u64>,
) -> io::Result<impl Stream + use<>> {
    let address = options.seats[seat];
    let stream = timeout(PATIENCE, TcpStream::connect(address)).await??;
    tune(&stream)?;
    let dial = async {
        let mut stream = options.key.connector.connect(address.ip().into(), stream).await?;
        match greet(&mut stream, options, session).await?.seat as usize {
            its if its == seat => Ok(stream),
            its => Err(io::Error::other(format!("it says that it has seat {}", its + 1))),
        }
    };
    timeout(GREETING_PATIENCE, dial).await?
}

/// Passes on the packets of whoever proves to be a seat. Each seat's newest connection ends its last.
pub(super) async fn listen(
    listener: TcpListener,
    options: Arc<Options>,
    packets: mpsc::Sender<Packet>,
    guests: mpsc::Sender<Guest>,
) -> ! {
    let (mut greetings, mut strangers) = (JoinSet::new(), VecDeque::<AbortHandle>::new());
    let mut readers: [JoinSet<_>; SEATS] = Default::default();
    loop {
        tokio::select! {
            accepted = listener.accept() => {
                let Ok((stream, _)) = accepted else {
                    sleep(crate::ACCEPT_PAUSE).await;
                    continue;
                };
                strangers.retain(|it| !it.is_finished());
                if strangers.len() == MAX_STRANGERS {
                    strangers.pop_front().inspect(|it| it.abort());
                }
                strangers.push_back(greetings.spawn(timeout(GREETING_PATIENCE, accept(stream, Arc::clone(&options)))));
            }
            // A seat that is refused finds that out by its own connection.
            Some(greeted) = greetings.join_next() => {
                let Ok(Ok(Ok((greeting, stream)))) = greeted else { continue };
                let seat = greeting.seat as usize;
                if let Some(run) = greeting.session {
                    // One for which there is no room dials again.
                    let _ = guests.try_send(Guest { seat, run, connection: Connection(Box::new(stream)) });
                } else {
                    readers[seat] = JoinSet::new();
                    readers[seat].spawn(read_packets(stream, seat, packets.clone()));
                }
            }
        }
    }
}

async fn accept(stream: TcpStream, options: Arc<Options>) -> io::Result<(Greeting, impl Stream)> {
    tune(&stream)?;
    let mut stream = options.key.acceptor.accept(stream).await?;
    Ok((greet(&mut stream, &options, None).await?, stream))
}

async fn read_packets(
    stream: impl AsyncRead + Unpin,
    seat: usize,
    packets: mpsc::Sender<Packet>,
) -> Option<()> {
    let mut stream = BufReader::new(stream);
    loop {
        let packet = Packet::parse(read_frame(&mut stream, MAX_PACKET_BYTES).await.ok()?);
        packets.send(packet.filter(|it| it.from() == seat)?).await.ok()?;
    }
}

/// Returns the other end's greeting.
async fn greet(
    stream: &mut (impl AsyncRead + AsyncWrite + Unpin),
    options: &Options,
    session: Option<u64>,
) -> io::Result<Greeting> {
    let (mut own, terms) = (Vec::new(), &options.terms);
    put_frame(&mut own, &Greeting { seat: options.seat as u32, terms: terms.clone(), session });
    stream.write_all(&own).await?;
    stream.flush().await?;
    let its = Greeting::decode(read_frame(stream, MAX_GREETING_BYTES).await?)?;
    if its.terms != *terms {
        return Err(io::Error::other(format!(
            "it has {:?}, and this seat has {terms:?}",
            its.terms
        )));
    }
    Some(its).filter(|it| (it.seat as usize) < SEATS).ok_or(ErrorKind::InvalidData.into())
}

pub(super) fn put_frame(out: &mut Vec<u8>, message: &impl Message) {
    out.extend((message.encoded_len() as u32).to_be_bytes());
    message.encode(out).expect("a vector grows");
}

pub(super) async fn read_frame(
    stream: &mut (impl AsyncRead + Unpin),
    most: usize,
) -> io::Result<Bytes> {
    let len = Some(stream.read_u32().await? as usize)
        .filter(|&it| it <= most)
        .ok_or(ErrorKind::InvalidData)?;
    let mut bytes = BytesMut::zeroed(len);
    stream.read_exact(&mut bytes).await?;
    Ok(bytes.freeze())
}

fn tune(stream: &TcpStream) -> io::Result<()> {
    stream.set_nodelay(true)?;
    let socket = SockRef::from(stream);
    socket.set_tcp_user_timeout(Some(PATIENCE))?;
    socket.set_tcp_keepalive(&TcpKeepalive::new().with_time(PATIENCE).with_interval(PATIENCE))
}

fn explain(error: &io::Error) -> String {
    match error.get_ref().and_then(|it| it.downcast_ref()) {
        Some(rustls::Error::InvalidCertificate(_)) => "it has another key".to_owned(),
        _ if error.kind() == ErrorKind::UnexpectedEof => "it has closed the connection".to_owned(),
        _ => error.to_string(),
    }
}
