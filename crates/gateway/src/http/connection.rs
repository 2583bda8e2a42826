//! One client's connection.

use std::io;
use std::pin::pin;
use std::time::Duration;

use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::{TokioIo, TokioTimer};
use tessa_clock::Deadline;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::{sleep, timeout};

use super::request::BODY_TIMEOUT;
use super::seats::{Doing, Leave, Seat};
use super::server::answer;
use super::{Daemon, Stream};
use crate::tcp;

/// How long a connection may wait for its next request. Clients' pools give theirs up sooner (Go's
/// after 90 s, Java 17's after 20 minutes), so a request seldom meets a closing connection.
const IDLE_TIMEOUT: Duration = Duration::from_secs(30 * 60);
/// How long a new connection has to make a request that is admitted.
const FIRST_REQUEST_TIMEOUT: Duration = Duration::from_secs(60);
/// The most that one read takes, and so the longest head of a request.
const BUFFER_BYTES: usize = 64 << 10;
/// How long a connection that has made no request by a stop has for its first.
pub(super) const LAST_REQUESTS: Duration = Duration::from_secs(2);
/// How long one that gives way has for its last reply, which waits for a sync at most.
const GIVING_WAY: Duration = Duration::from_secs(1);
/// A client that has all of its replies, and has sent nothing for so long, has finished writing.
const QUIET: Duration = Duration::from_millis(250);
/// How long it may go on writing.
const LAST_WRITES: Duration = Duration::from_secs(1);
/// A client is lost once a reply has been sent again so often in vain, which takes over a second.
const MAX_RESENDS: u8 = 3;

pub(super) async fn converse(
    daemon: &Daemon,
    socket: std::net::TcpStream,
    seat: &Seat,
) -> io::Result<()> {
    socket.set_nodelay(true)?;
    socket.set_nonblocking(true)?;
    let mut socket = TcpStream::from_std(socket)?;
    let is_stranger = || seat.doing() == Doing::Stranger;
    let unwelcome = async {
        sleep(FIRST_REQUEST_TIMEOUT).await;
        if !is_stranger() {
            std::future::pending().await
        }
    };
    let closing = async {
        let why = seat.left().await;
        if why == Leave::Stop && is_stranger() {
            sleep(LAST_REQUESTS).await;
        }
        why
    };
    let (mut unwelcome, mut closing) = (pin!(unwelcome), pin!(closing));
    let (stream, caller): (Box<dyn Stream>, _) = match &daemon.front.options.tls {
        None => (Box::new(&mut socket), None),
        Some(tls) => tokio::select! {
            biased;
            accepted = Box::pin(tls.accept(&mut socket)) => match accepted {
                Ok((stream, caller)) => (Box::new(stream), caller),
                Err(_) => return Ok(()),
            },
            () = &mut unwelcome => return Ok(()),
            _ = &mut closing => return Ok(()),
        },
    };
    let connection = http1::Builder::new()
        .timer(TokioTimer::new())
        .header_read_timeout(IDLE_TIMEOUT)
        .max_buf_size(BUFFER_BYTES)
        .half_close(true)
        .title_case_headers(true)
        .serve_connection(
            TokioIo::new(stream),
            service_fn(|request| answer(daemon, seat, caller.as_ref(), request)),
        );
    let mut connection = Box::pin(connection);
    let ended = tokio::select! {
        biased;
        ended = &mut connection => ended,
        () = unwelcome => Ok(()),
        why = closing => {
            connection.as_mut().graceful_shutdown();
            match why {
                _ if is_stranger() => Ok(()),
                Leave::GiveWay => timeout(GIVING_WAY, connection.as_mut()).await.unwrap_or(Ok(())),
                Leave::Stop => connection.as_mut().await,
            }
        }
    };
    drop(connection);
    // The library has answered a head that it could not read.
    if let Some(error) = ended.err().filter(hyper::Error::is_parse) {
        daemon.count_refusal(if error.is_parse_too_large() { 431 } else { 400 });
    }
    if !is_stranger() {
        let mut seeing_off = pin!(timeout(BODY_TIMEOUT, see_off(socket)));
        tokio::select! {
            biased;
            Leave::GiveWay = seat.left() => {}
            _ = &mut seeing_off => {}
        }
    }
    Ok(())
}

/// Ends the connection once the client has its replies. A close on unread requests would be a reset,
/// which discards them (RFC 9112, section 9.6).
async fn see_off(mut socket: TcpStream) -> io::Result<()> {
    socket.shutdown().await?;
    let (mut unread, mut until) = (vec![0; 16 << 10], Deadline::after(LAST_WRITES));
    while !until.has_passed() {
        let read = timeout(QUIET, socket.read(&mut unread)).await.ok().transpose()?;
        match (read, is_taking_replies(&socket)?) {
            (Some(0), _) | (None, false) => break,
            (_, true) => until = Deadline::after(LAST_WRITES),
            (Some(_), false) => {}
        }
    }
    Ok(())
}

/// Whether a client that is there has yet to acknowledge more than our end.
fn is_taking_replies(socket: &TcpStream) -> io::Result<bool> {
    Ok(tcp::unacknowledged(socket)? > 1 && tcp::info(socket)?.tcpi_retransmits < MAX_RESENDS)
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};

    use super::*;

    #[tokio::test]
    async fn a_client_with_unread_requests_gets_all_of_its_replies_however_late_it_reads() {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut client = std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let mut socket = listener.accept().await.unwrap().0;
        client.write_all(b"POST").unwrap();
        let mut written = 0;
        while let Ok(len) = timeout(QUIET, socket.write(&[0; 1 << 20])).await {
            written += len.unwrap();
        }
        let reading = tokio::task::spawn_blocking(move || {
            std::thread::sleep(3 * QUIET);
            client.read_to_end(&mut Vec::new()).unwrap()
        });
        see_off(socket).await.unwrap();
        assert_eq!(reading.await.unwrap(), written);
    }
}
