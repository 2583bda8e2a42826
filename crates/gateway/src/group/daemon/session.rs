//! A seat's session with its leader, as two ends that carry messages in order until either is dropped.

use std::io;

use prost::Message;
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt, BufReader};
use tokio::runtime::Handle;
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};

use super::link::{put_frame, read_frame};

/// A client's longest request has a body of 16 MiB, and the longest reply 1,000 outcomes with their answers.
const MAX_MESSAGE_BYTES: usize = 64 << 20;
/// Messages that wait are written together, up to so many bytes.
const WRITE_BYTES: usize = 256 << 10;

/// A connection on which both ends have proven to be seats of one group.
pub struct Connection(pub(super) Box<dyn Stream>);

pub(super) trait Stream: AsyncRead + AsyncWrite + Send + Unpin {}

impl<T: AsyncRead + AsyncWrite + Send + Unpin> Stream for T {}

/// A seat that asks for a session.
pub struct Guest {
    pub seat: usize,
    /// The random part of its [run](crate::group::Run).
    pub run: u64,
    pub connection: Connection,
}

/// One end. What waits in it stands for clients' connections and peers' calls, which bound it.
pub struct Session<M> {
    pub out: UnboundedSender<M>,
    pub received: UnboundedReceiver<M>,
}

impl<M: Message + Default + 'static> Session<M> {
    /// Both ends of the leader's session with itself.
    pub fn pair() -> [Session<M>; 2] {
        let [(to_one, at_one), (to_other, at_other)] = [unbounded_channel(), unbounded_channel()];
        [Session { out: to_other, received: at_one }, Session { out: to_one, received: at_other }]
    }

    /// Its bytes are read and written on that `runtime`.
    pub fn over(Connection(stream): Connection, runtime: &Handle) -> Session<M> {
        let [own, Session { out, received }] = Session::pair();
        let (reader, writer) = tokio::io::split(stream);
        runtime.spawn(async move {
            tokio::select! {
                _ = write(received, writer) => {}
                _ = read(reader, &out) => {}
                () = out.closed() => {}
            }
        });
        own
    }
}

async fn read<M: Message + Default>(
    stream: impl AsyncRead + Unpin,
    out: &UnboundedSender<M>,
) -> io::Result<()> {
    let mut stream = BufReader::new(stream);
    while out.send(M::decode(read_frame(&mut stream, MAX_MESSAGE_BYTES).await?)?).is_ok() {}
    Ok(())
}

async fn write(
    mut waiting: UnboundedReceiver<impl Message>,
    mut stream: impl AsyncWrite + Unpin,
) -> io::Result<()> {
    while let Some(first) = waiting.recv().await {
        let mut bytes = Vec::new();
        put_frame(&mut bytes, &first);
        while bytes.len() < WRITE_BYTES
            && let Ok(next) = waiting.try_recv()
        {
            put_frame(&mut bytes, &next);
        }
        stream.write_all(&bytes).await?;
        stream.flush().await?;
    }
    Ok(())
}
