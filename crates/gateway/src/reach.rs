//! Reaches the server behind a tunnel or a gateway.

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use tokio::net::{TcpSocket, TcpStream, lookup_host};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

/// How long an address has before the next is tried beside it (RFC 8305, section 5).
const ATTEMPT_DELAY: Duration = Duration::from_millis(250);

/// Connects to whichever address of `target` answers first. The socket lingers for zero seconds from
/// its start, so dropping it resets it.
pub(crate) async fn reach(target: &str, patience: Duration) -> io::Result<TcpStream> {
    timeout(patience, async {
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

async fn connect(address: SocketAddr) -> io::Result<TcpStream> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    connect_from(socket, address).await
}

async fn connect_from(socket: TcpSocket, address: SocketAddr) -> io::Result<TcpStream> {
    socket.set_zero_linger()?;
    let socket = socket.connect(address).await?;
    // While nothing listens, the kernel may give a socket the very port that it calls. That is a
    // simultaneous open with itself (RFC 9293, section 3.5), and it would read what it writes.
    if socket.local_addr()? == socket.peer_addr().unwrap_or(address) {
        return Err(io::ErrorKind::ConnectionRefused.into());
    }
    Ok(socket)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_socket_that_reaches_itself_was_refused() {
        let socket = TcpSocket::new_v4().unwrap();
        socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
        let own = socket.local_addr().unwrap();
        let error = connect_from(socket, own).await.unwrap_err();
        assert_eq!(error.kind(), io::ErrorKind::ConnectionRefused);
    }
}
