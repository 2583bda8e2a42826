//! How the program at the other end of a socket gets on with what the tunnel has written.

use std::future::pending;
use std::io;
use std::time::Duration;

use tokio::net::TcpStream;
use tokio::time::{Instant, sleep};

use super::peer::PATIENCE;
use super::window::{FRAME_BYTES, WINDOW};
use crate::tcp;

/// The longest time between two looks at a reader.
const LOOK_GAP: Duration = Duration::from_millis(250);

/// Returns once a program whose other side has failed will never read, since it waits to write.
///
/// What it writes has nowhere to go, and is dropped so that it can finish and turn to reading. But no more
/// is dropped than any reset can find under way, or a transfer of any length would seem to succeed.
pub(super) async fn deadlocked(socket: &TcpStream) -> io::Result<()> {
    let mut dropped = 0;
    while dropped <= WINDOW.1 {
        socket.readable().await?;
        match socket.try_read_buf(&mut Vec::with_capacity(FRAME_BYTES)) {
            Ok(0) => return pending().await,
            Ok(len) => dropped += len as u64,
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
            Err(error) => return Err(error),
        }
    }
    stalled(socket).await;
    Ok(())
}

/// Returns once the reader has had data waiting, and has taken none, for as long as a peer may be silent.
///
/// TCP shows a slow reader's progress only in steps of 64 KiB or more, so its own socket is watched too if it can be.
async fn stalled(socket: &TcpStream) {
    let (mut before, mut since) = (None, Instant::now());
    while since.elapsed() < PATIENCE {
        sleep(LOOK_GAP).await;
        let unread = tcp::unread_by_peer(socket).ok();
        let now = Some((tcp::info(socket).map(|it| it.tcpi_bytes_acked).ok(), unread));
        if now != before || is_taken(socket) {
            (before, since) = (now, Instant::now());
        }
    }
}

/// Returns once the reader's kernel has all that is in the socket, and no `more` is to be written.
pub(super) async fn caught_up(socket: &TcpStream, more: impl Fn() -> bool) {
    let began = Instant::now();
    while more() || !is_taken(socket) {
        sleep((began.elapsed() / 4).clamp(Duration::from_millis(1), LOOK_GAP)).await;
    }
}

/// Whether the socket has nothing left that it could deliver.
fn is_taken(socket: &TcpStream) -> bool {
    !tcp::unacknowledged(socket).is_ok_and(|left| left > 0)
        || tcp::info(socket).is_ok_and(|it| it.tcpi_state == tcp::CLOSED)
}
