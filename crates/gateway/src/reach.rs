//! Reaches the server behind a tunnel or a gateway.

use std::collections::BTreeMap;
use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::Mutex;
use std::time::{Duration, Instant};

use nix::libc;
use socket2::{Domain, Socket, Type};
use tokio::net::TcpStream;
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use crate::tcp;

/// How long an address has before the next is tried beside it (RFC 8305, section 5).
const ATTEMPT_DELAY: Duration = Duration::from_millis(250);

/// What the name server has said, once it has.
type Lookup = watch::Receiver<Option<io::Result<Vec<SocketAddr>>>>;

/// The latest and its start, for each target, of which a process has as many as its options name.
static LOOKUPS: Mutex<BTreeMap<String, (Instant, Lookup)>> = Mutex::new(BTreeMap::new());

/// Connects to whichever address of `target` answers first. The socket lingers for zero seconds from
/// its start, so dropping it resets it.
pub(crate) async fn reach(target: &str, patience: Duration) -> io::Result<TcpStream> {
    timeout(patience, async {
        let (mut addresses, mut attempts) = (look_up(target).await?.into_iter(), JoinSet::new());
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

/// No timeout ends a lookup. So all who wait share one, on a thread that nothing else needs. Its query may be
/// lost, so those that come [`ATTEMPT_DELAY`] later share another.
async fn look_up(target: &str) -> io::Result<Vec<SocketAddr>> {
    if let Ok(address) = target.parse() {
        return Ok(vec![address]);
    }
    let mut lookup = {
        let mut all = LOOKUPS.lock().expect("nothing panics while it holds the lookups");
        if all
            .get(target)
            .is_none_or(|(began, it)| it.borrow().is_some() || began.elapsed() >= ATTEMPT_DELAY)
        {
            let ((tell, lookup), name) = (watch::channel(None), target.to_owned());
            let ask = move || tell.send_replace(Some(name.to_socket_addrs().map(Vec::from_iter)));
            std::thread::Builder::new().name("lookup".into()).spawn(ask)?;
            all.insert(target.to_owned(), (Instant::now(), lookup));
        }
        all[target].1.clone()
    };
    let found = lookup.wait_for(Option::is_some).await.map_err(io::Error::other)?;
    let found = found.as_ref().expect("it was waited for").as_ref();
    found.cloned().map_err(|error| io::Error::new(error.kind(), error.to_string()))
}

async fn connect(address: SocketAddr) -> io::Result<TcpStream> {
    connect_from(socket_for(address)?, address).await
}

fn socket_for(address: SocketAddr) -> io::Result<Socket> {
    Socket::new(Domain::for_address(address), Type::STREAM.nonblocking(), None)
}

/// Tokio's `connect` takes a reset for a failure, and drops what the server wrote before it.
async fn connect_from(socket: Socket, address: SocketAddr) -> io::Result<TcpStream> {
    socket.set_linger(Some(Duration::ZERO))?;
    socket.set_out_of_band_inline(true)?;
    match socket.connect(&address.into()) {
        Err(error) if error.raw_os_error() != Some(libc::EINPROGRESS) => return Err(error),
        _ => {}
    }
    let socket = TcpStream::from_std(socket.into())?;
    socket.writable().await?;
    let info = tcp::info(&socket)?;
    if info.tcpi_state == tcp::CLOSED && info.tcpi_bytes_received == 0 {
        return Err(socket.take_error()?.unwrap_or_else(|| io::ErrorKind::NotConnected.into()));
    }
    // While nothing listens, the kernel may give a socket the very port that it calls. That is a
    // simultaneous open with itself (RFC 9293, section 3.5), and it would read what it writes.
    if socket.local_addr()? == socket.peer_addr().unwrap_or(address) {
        return Err(io::ErrorKind::ConnectionRefused.into());
    }
    Ok(socket)
}

#[cfg(test)]
mod tests {
    use socket2::SockRef;
    use tokio::io::AsyncReadExt;

    use super::*;

    #[tokio::test]
    async fn a_server_that_resets_as_it_accepts_was_reached_and_is_heard() {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let server = async {
            let (mut socket, _) = listener.accept().unwrap();
            io::Write::write_all(&mut socket, b"421 too busy").unwrap();
            SockRef::from(&socket).set_linger(Some(Duration::ZERO)).unwrap();
        };
        let (socket, ()) = tokio::join!(biased; connect(listener.local_addr().unwrap()), server);
        let mut heard = Vec::new();
        let end = socket.unwrap().read_to_end(&mut heard).await.unwrap_err();
        assert_eq!(
            (&heard[..], end.kind()),
            (&b"421 too busy"[..], io::ErrorKind::ConnectionReset)
        );
    }

    #[tokio::test]
    async fn a_socket_that_reaches_itself_was_refused() {
        let loopback = SocketAddr::from(([127, 0, 0, 1], 0));
        let socket = socket_for(loopback).unwrap();
        socket.bind(&loopback.into()).unwrap();
        let own = socket.local_addr().unwrap().as_socket().unwrap();
        let error = connect_from(socket, own).await.unwrap_err();
        assert_eq!(error.kind(), io::ErrorKind::ConnectionRefused);
    }
}
