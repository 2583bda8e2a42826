//! How the program at the other end of a socket gets on with what the tunnel has written.

use std::time::Duration;

use tokio::net::TcpStream;
use tokio::time::{Instant, sleep};

use super::peer::PATIENCE;
use crate::tcp;

/// The longest time between two looks at a reader.
const LOOK_GAP: Duration = Duration::from_millis(250);

/// Returns once a program whose other side has failed has waited to write, and has taken none of the data that waits
/// for it, for as long as a peer may be silent. Taking its writes would pass a transfer that was cut short for whole.
///
/// TCP shows a slow reader's progress only in steps of 64 KiB or more, so its own socket is watched too if it can be.
pub(super) async fn deadlocked(socket: &TcpStream) {
    let (mut before, mut since) = (None, Instant::now());
    while since.elapsed() < PATIENCE {
        sleep(LOOK_GAP).await;
        let unread = tcp::unread_by_peer(socket).ok();
        let now = Some((tcp::info(socket).map(|it| it.tcpi_bytes_acked).ok(), unread));
        if now != before || is_taken(socket) || tcp::peer_has_room(socket).unwrap_or(false) {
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
