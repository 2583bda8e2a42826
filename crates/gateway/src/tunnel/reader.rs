//! How the program at the other end of a socket gets on with what the tunnel has written.

use std::time::Duration;

use tokio::net::TcpStream;
use tokio::time::{Instant, sleep};

use super::peer::PATIENCE;
use crate::tcp;

/// How long a reader on this machine may read nothing while a reset waits behind its data.
const STALL: Duration = Duration::from_secs(5);

/// Returns once the reader has data waiting and takes none.
///
/// TCP shows a slow reader's progress only in steps of 64 KiB or more. So a reader whose own socket
/// cannot be seen gets as long as a silent peer.
pub(super) async fn stalled(socket: &TcpStream) {
    let (mut before, mut since) = (None, Instant::now());
    loop {
        sleep(STALL / 20).await;
        let unread = tcp::unread_by_peer(socket).ok();
        let now = Some((tcp::info(socket).map(|it| it.tcpi_bytes_acked).ok(), unread));
        if now != before || is_taken(socket) {
            (before, since) = (now, Instant::now());
        } else if since.elapsed() >= if unread.is_some() { STALL } else { PATIENCE } {
            return;
        }
    }
}

/// Returns once the reader's kernel has all that is in the socket, and no `more` is to be written.
pub(super) async fn caught_up(socket: &TcpStream, more: impl Fn() -> bool) {
    let began = Instant::now();
    while more() || !is_taken(socket) {
        sleep((began.elapsed() / 4).clamp(Duration::from_millis(1), STALL / 20)).await;
    }
}

/// Whether the socket has nothing left that it could deliver.
fn is_taken(socket: &TcpStream) -> bool {
    !tcp::unacknowledged(socket).is_ok_and(|left| left > 0)
        || tcp::info(socket).is_ok_and(|it| it.tcpi_state == tcp::CLOSED)
}
