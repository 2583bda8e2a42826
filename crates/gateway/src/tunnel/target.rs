//! Reaches the server that a tunnel offers.

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use tokio::net::{TcpSocket, TcpStream, lookup_host};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

/// How long the serving side tries to reach its target.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(4);
/// How long an address has before the next is tried beside it (RFC 8305, section 5).
const ATTEMPT_DELAY: Duration = Duration::from_millis(250);

/// Connects to whichever address of `target` answers first.
pub(super) async fn reach(target: &str) -> io::Result<TcpStream> {
    timeout(CONNECT_TIMEOUT, async {
        let (mut addresses, mut attempts) = (lookup_host(target).await?, JoinSet::new());
        let mut failure = io::ErrorKind::AddrNotAvailable.into();
        loop {
            let began = addresses.next().map(|address| attempts.spawn(connect(address)));
            tokio::select! {
                attempt = attempts.join_next() => match attempt.transpose()? {
                    Some(Ok(socket)) => return Ok(socket),
                    Some(Err(error)) => failure = error,
                    None => return Err(failure),
                },
                () = sleep(ATTEMPT_DELAY), if began.is_some() => {}
            }
        }
    })
    .await?
}

/// Connects with a linger time of zero from the start.
async fn connect(address: SocketAddr) -> io::Result<TcpStream> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_zero_linger()?;
    socket.connect(address).await
}
