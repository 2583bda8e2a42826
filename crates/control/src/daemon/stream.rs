//! Frames between a TCP connection and the replica.

use std::io;
use std::time::Duration;

use tessa_rpc::frame::{self, Decoder};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::time::{sleep, timeout};

use crate::handle::{Inlet, Outlet};

/// Small frames are gathered into writes of about this size.
const WRITE_BYTES: usize = 64 << 10;
/// How often a stuck write looks whether the replica has hung up.
const STUCK_CHECK: Duration = Duration::from_secs(1);

/// What differs between a host's connection and a sibling's.
pub(super) struct Terms<'a> {
    pub max_frame_bytes: usize,
    /// While this is true, nothing passes either way.
    pub held: &'a dyn Fn() -> bool,
    /// Called for each message that arrives.
    pub heard: &'a dyn Fn(),
}

/// Runs until either end closes the connection.
pub(super) async fn pump(
    stream: impl AsyncRead + AsyncWrite,
    (inlet, outlet): (Inlet, Outlet),
    terms: Terms<'_>,
) -> io::Result<()> {
    let (reader, writer) = tokio::io::split(stream);
    tokio::select! {
        ended = read(reader, inlet, &terms) => ended,
        ended = write(writer, outlet, &terms) => ended,
    }
}

async fn read(
    mut reader: impl AsyncRead + Unpin,
    inlet: Inlet,
    terms: &Terms<'_>,
) -> io::Result<()> {
    let mut decoder = Decoder::with_limit(terms.max_frame_bytes);
    let mut chunk = Vec::with_capacity(16 << 10);
    let mut _unfinished = None;
    loop {
        chunk.clear();
        let read = reader.read_buf(&mut chunk).await;
        released(terms).await;
        if read? == 0 {
            return Ok(());
        }
        decoder.push(&chunk);
        loop {
            let room = inlet.room_for(decoder.next_bytes().unwrap_or(0)).await;
            let Some(body) = decoder.pop().map_err(io::Error::other)? else { break };
            (terms.heard)();
            inlet.send_in(room, body).await;
        }
        _unfinished = inlet.charge(decoder.held_bytes());
    }
}

async fn write(
    mut writer: impl AsyncWrite + Unpin,
    mut outlet: Outlet,
    terms: &Terms<'_>,
) -> io::Result<()> {
    while let Some((body, charge)) = outlet.recv().await {
        let (mut batch, mut charges) = (Vec::from(frame::encode(body)), vec![charge]);
        while batch.len() < WRITE_BYTES
            && !outlet.is_empty()
            && let Some((body, charge)) = outlet.recv().await
        {
            charges.push(charge);
            batch.extend_from_slice(&frame::encode(body));
        }
        released(terms).await;
        let mut writing = std::pin::pin!(async {
            writer.write_all(&batch).await?;
            writer.flush().await
        });
        loop {
            match timeout(STUCK_CHECK, &mut writing).await {
                Ok(written) => break written?,
                Err(_) if outlet.is_hung_up() => return Ok(()),
                Err(_) => {}
            }
        }
    }
    Ok(())
}

async fn released(terms: &Terms<'_>) {
    while (terms.held)() {
        sleep(Duration::from_millis(50)).await;
    }
}
