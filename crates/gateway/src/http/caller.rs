//! Whether the client of a request that may have been held up on its way is still there.
//!
//! A client's kernel goes on sending a request after the client has given up and closed. Its end then
//! follows the request, but so does that of a client that only half-closes and waits. They differ in
//! that the first answers data with a reset, so such a client gets its reply's first byte early.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::future::poll_fn;
use std::io;
use std::pin::Pin;
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use socket2::SockRef;
use tessa_clock::Deadline;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, ReadBuf};
use tokio::time::{sleep, timeout};

use super::arrival::Dated;
use crate::tcp;

/// A request that is whole within so long of a reply that its client took, or of the handshake, was not held up
/// for long enough to matter: it is within what the library leaves of `MAX_LATENESS`.
const FRESH: Duration = Duration::from_millis(500);
/// What a busy machine may take to answer a packet, which the least round trip leaves out.
const TURNAROUND: Duration = Duration::from_millis(10);
/// How often the kernel is asked what became of the early byte. It has no event for that.
const RECHECK: Duration = Duration::from_millis(2);
/// A client that has all of its replies, and has sent nothing for so long, has finished writing.
const QUIET: Duration = Duration::from_millis(250);
/// How long it may go on writing.
const LAST_WRITES: Duration = Duration::from_secs(1);
/// A client is lost once a reply has been sent again so often in vain, which takes over a second.
const MAX_RESENDS: u8 = 3;
/// How every reply starts.
const EARLY: &[u8] = b"H";

/// A client's connection. Clones share it.
#[derive(Clone)]
pub(super) struct Caller(Arc<Mutex<Line>>);

struct Line {
    socket: Dated,
    /// When the handshake ended.
    opened: Deadline,
    written: u64,
    /// When each write of the last [`FRESH`] began, and how many bytes came before it.
    writes: VecDeque<(Deadline, u64)>,
    /// Whether the last reply is partly written.
    is_replying: bool,
    /// Whether the next reply's first byte has been written.
    is_ahead: bool,
    /// How many bytes had come before the last pause in which the client's end did not follow them.
    cleared: u64,
}

impl Caller {
    pub fn new(socket: Dated, opened: Deadline) -> Caller {
        let (written, writes, is_replying, is_ahead, cleared) = Default::default();
        let line = Line { socket, opened, written, writes, is_replying, is_ahead, cleared };
        Caller(Arc::new(Mutex::new(line)))
    }

    /// Dates what comes while nobody reads. To be polled after the reader, by its task.
    pub async fn watch(&self) -> Infallible {
        poll_fn(|cx| {
            self.line().socket.watch(cx);
            Poll::Pending
        })
        .await
    }

    /// Whether the client had given up the request that has just been read. If there is no telling, this
    /// waits until `deadline`, after which nothing is sent.
    pub async fn has_left(&self, deadline: Deadline) -> io::Result<bool> {
        let Some(round_trip) = self.line().doubt()? else { return Ok(false) };
        if let Some(has_left) = self.line().has_left_if_shut()? {
            return Ok(has_left);
        }
        let pause = 2 * round_trip + TURNAROUND;
        let received = tcp::info(&self.line().socket)?.tcpi_bytes_received;
        let paused = Deadline::after(pause);
        sleep(pause.min(deadline.left() / 4)).await;
        if !self.line().ask_if_it_may_have_ended()? {
            return Ok(false);
        }
        loop {
            let (is_open, info, unanswered) = {
                let socket = &self.line().socket;
                let is_open = paused.has_passed() && is_open(socket)?;
                (is_open, tcp::info(socket)?, tcp::unacknowledged(socket)?)
            };
            if is_open {
                self.line().cleared = received;
            }
            // A kernel that has offered more room than it has drops replies, and shuts its window.
            let cannot_answer = is_full(&info, unanswered) || (is_open && info.tcpi_snd_wnd == 0);
            let has_left = info.tcpi_state == tcp::CLOSED;
            if has_left || unanswered == 0 || cannot_answer || deadline.has_passed() {
                return Ok(has_left);
            }
            sleep(RECHECK).await;
        }
    }

    /// Writes the first byte of the next reply, unless one has begun.
    pub fn begin_reply(&self) {
        self.line().begin_reply();
    }

    /// Ends the connection once the client has its replies. A close on unread requests would be a reset,
    /// which discards them (RFC 9112, section 9.6).
    pub async fn see_off(mut self) -> io::Result<()> {
        self.shutdown().await?;
        let (mut unread, mut until) = (vec![0; 16 << 10], Deadline::after(LAST_WRITES));
        while !until.has_passed() {
            let read = timeout(QUIET, self.read(&mut unread)).await.ok().transpose()?;
            match (read, self.line().is_taking_replies()?) {
                (Some(0), _) | (None, false) => break,
                (_, true) => until = Deadline::after(LAST_WRITES),
                (Some(_), false) => {}
            }
        }
        Ok(())
    }

    fn line(&self) -> MutexGuard<'_, Line> {
        self.0.lock().expect("nothing panics while it holds a connection")
    }
}

impl Line {
    /// If the request may be old, how long its client's end takes to follow. A kernel that is resending
    /// holds that back until the request is acknowledged.
    fn doubt(&self) -> io::Result<Option<Duration>> {
        let (now, unanswered) = (Deadline::now(), tcp::unacknowledged(&self.socket)?);
        // A client need not wait for `100 Continue`, nor for its last request's reply. So a reply
        // shows that it is there only once it is acknowledged.
        if let Some((_, before)) = self.writes.iter().find(|(at, _)| now - *at < FRESH)
            && (unanswered as u64) < self.written - before
        {
            return Ok(None);
        }
        let info = tcp::info(&self.socket)?;
        // Before the first reply, only the handshake can have been sent again.
        if now - self.opened < FRESH && self.written == 0 && info.tcpi_total_retrans == 0 {
            return Ok(None);
        }
        SockRef::from(&self.socket).set_tcp_quickack(true)?;
        Ok(Some(Duration::from_micros(info.tcpi_min_rtt.min(info.tcpi_rtt).into())))
    }

    /// No byte can ask a client whose window is shut. It has not closed, but it may have shut down,
    /// which only this machine's kernel tells from a half-close.
    fn has_left_if_shut(&self) -> io::Result<Option<bool>> {
        let (unanswered, info) = (tcp::unacknowledged(&self.socket)?, tcp::info(&self.socket)?);
        let is_full = is_full(&info, unanswered);
        if info.tcpi_state == tcp::CLOSED || !(is_full || info.tcpi_snd_wnd == 0) {
            return Ok(None);
        }
        if tcp::is_shut_down_by_peer(&self.socket).unwrap_or(false) {
            return Ok(Some(true));
        }
        let is_cleared = self.socket.bytes_read() <= self.cleared && !tcp::has_ended(&self.socket)?;
        Ok((is_full || is_cleared).then_some(false))
    }

    /// Returns whether the client's end has come, or more input, behind which it would wait. If so,
    /// the client has data to acknowledge or refuse.
    fn ask_if_it_may_have_ended(&mut self) -> io::Result<bool> {
        let may_have_ended = tcp::is_readable(&self.socket)?;
        if may_have_ended {
            self.begin_reply();
        }
        Ok(may_have_ended)
    }

    fn begin_reply(&mut self) {
        if !self.is_replying && !self.is_ahead {
            let at = Deadline::now();
            self.is_ahead =
                SockRef::from(&self.socket).send(EARLY).map(|len| self.wrote(at, len)).is_ok();
        }
    }

    /// Whether a client that is there has yet to acknowledge more than our end.
    fn is_taking_replies(&self) -> io::Result<bool> {
        Ok(tcp::unacknowledged(&self.socket)? > 1
            && tcp::info(&self.socket)?.tcpi_retransmits < MAX_RESENDS)
    }

    fn wrote(&mut self, at: Deadline, len: usize) {
        while self.writes.pop_front_if(|(then, _)| at - *then >= FRESH).is_some() {}
        self.writes.push_back((at, self.written));
        self.written += len as u64;
    }
}

/// Whether replies wait only for room at the client. It then has some unread, so its close would be a
/// reset, which also ends its requests. Where a segment fits, they wait for this kernel's pace.
fn is_full(info: &nix::libc::tcp_info, unanswered: usize) -> bool {
    let segment = unanswered.min(info.tcpi_snd_mss as usize);
    info.tcpi_unacked == 0 && (info.tcpi_snd_wnd as usize) < segment
}

/// Whether the client's end has not come, though it would find room.
fn is_open(socket: &Dated) -> io::Result<bool> {
    Ok(!tcp::is_crowded(socket)? && !tcp::has_ended(socket)?)
}

impl AsyncRead for Caller {
    fn poll_read(
        self: Pin<&mut Self>,
        cx: &mut Context,
        into: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.line().socket).poll_read(cx, into)
    }
}

impl AsyncWrite for Caller {
    fn poll_write(self: Pin<&mut Self>, cx: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        let mut line = self.line();
        line.is_replying = true;
        if !bytes.is_empty() && std::mem::take(&mut line.is_ahead) {
            debug_assert!(bytes.starts_with(EARLY));
            return Poll::Ready(Ok(EARLY.len()));
        }
        let at = Deadline::now();
        let len = ready!(Pin::new(&mut line.socket).poll_write(cx, bytes))?;
        line.wrote(at, len);
        Poll::Ready(Ok(len))
    }

    /// The library flushes once it has written all that it holds.
    fn poll_flush(self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        let mut line = self.line();
        ready!(Pin::new(&mut line.socket).poll_flush(cx))?;
        line.is_replying = false;
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.line().socket).poll_shutdown(cx)
    }
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};
    use std::net::Shutdown;

    use tokio::net::TcpListener;

    use super::super::arrival::{Arrival, Moment};
    use super::*;

    /// A connection that was quiet for seconds before its request came.
    async fn held_up() -> (std::net::TcpStream, Caller) {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut client = std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let (_, socket) = Arrival::of(listener.accept().await.unwrap().0, Moment::now());
        let mut caller = Caller::new(socket, Deadline::now() - 10 * FRESH);
        client.write_all(b"POST").unwrap();
        caller.read_exact(&mut [0; 4]).await.unwrap();
        (client, caller)
    }

    async fn has_left(caller: &Caller) -> bool {
        caller.has_left(Deadline::after(Duration::from_secs(20))).await.unwrap()
    }

    /// A request has waited for seconds when the gateway writes `reply`.
    async fn has_left_after(
        reply: &[u8],
        client_does: impl FnOnce(std::net::TcpStream) -> Option<std::net::TcpStream>,
    ) -> bool {
        let (client, mut caller) = held_up().await;
        let client = client_does(client);
        while !tcp::has_ended(&caller.line().socket).unwrap() {
            sleep(RECHECK).await;
        }
        caller.write_all(reply).await.unwrap();
        caller.flush().await.unwrap();
        if let Some(mut client) = client.as_ref() {
            client.read_exact(&mut vec![0; reply.len()]).unwrap();
        }
        has_left(&caller).await
    }

    #[tokio::test]
    async fn a_client_that_has_just_taken_a_reply_is_not_doubted_for_the_next_being_under_way() {
        let (_client, mut caller) = held_up().await;
        caller.write_all(b"HTTP/1.1 200 OK").await.unwrap();
        while tcp::unacknowledged(&caller.line().socket).unwrap() > 0 {
            sleep(RECHECK).await;
        }
        // The client's buffer fills, so the rest stays unacknowledged.
        while timeout(Duration::ZERO, caller.write(&[0; 1 << 20])).await.is_ok() {}
        assert_eq!(caller.line().doubt().unwrap(), None);
    }

    #[tokio::test]
    async fn a_client_that_sends_more_before_it_reads_its_replies_has_not_left() {
        let (mut client, mut caller) = held_up().await;
        client.write_all(b"POST").unwrap();
        while timeout(2 * FRESH, caller.write(&[0; 1 << 20])).await.is_ok() {}
        assert!(!has_left(&caller).await);
    }

    #[tokio::test]
    async fn replies_that_wait_only_for_their_pace_do_not_show_that_the_client_is_there() {
        let (mut client, mut caller) = held_up().await;
        tcp::pace(&caller.line().socket, 100_000);
        while timeout(RECHECK, caller.write(&[0; 1 << 20])).await.is_ok() {}
        sleep(FRESH).await;
        // With nothing unread, its close is no reset.
        client.set_nonblocking(true).unwrap();
        while client.read(&mut [0; 1 << 16]).is_ok() {}
        drop(client);
        while !tcp::has_ended(&caller.line().socket).unwrap() {
            sleep(RECHECK).await;
        }
        assert!(has_left(&caller).await);
    }

    #[tokio::test]
    async fn behind_a_full_window_a_local_shutdown_is_told_from_a_half_close() {
        for how in [Shutdown::Both, Shutdown::Write] {
            let (client, mut caller) = held_up().await;
            while timeout(2 * FRESH, caller.write(&[0; 1 << 20])).await.is_ok() {}
            client.shutdown(how).unwrap();
            assert_eq!(has_left(&caller).await, how == Shutdown::Both);
        }
    }

    /// The client has sent another request, and its kernel has dropped a reply.
    async fn out_of_room() -> (std::net::TcpStream, Caller) {
        let (mut client, mut caller) = held_up().await;
        SockRef::from(&client).set_recv_buffer_size(1 << 10).unwrap();
        client.write_all(b"POST").unwrap();
        for _ in 0..100 {
            caller.write_all(&[0; 400]).await.unwrap();
            sleep(RECHECK).await;
        }
        sleep(FRESH).await;
        (client, caller)
    }

    #[tokio::test]
    async fn a_shut_window_does_not_hide_that_the_client_has_shut_down() {
        let (client, caller) = out_of_room().await;
        let giving_up = async {
            sleep(Duration::from_millis(5)).await;
            client.shutdown(Shutdown::Both).unwrap();
        };
        let deadline = Deadline::after(2 * FRESH);
        let has_left = tokio::join!(biased; giving_up, caller.has_left(deadline)).1.unwrap();
        assert!(has_left || deadline.has_passed());
    }

    #[tokio::test]
    async fn a_client_whose_kernel_drops_replies_for_lack_of_room_is_not_waited_for() {
        let (client, caller) = out_of_room().await;
        assert!(!timeout(10 * FRESH, has_left(&caller)).await.unwrap());
        drop(client);
        while !tcp::has_ended(&caller.line().socket).unwrap() {
            sleep(RECHECK).await;
        }
        assert!(has_left(&caller).await);
    }

    #[tokio::test]
    async fn a_client_that_drops_replies_is_served_though_it_never_stops_writing() {
        let (mut client, caller) = out_of_room().await;
        client.set_nodelay(true).unwrap();
        let writing = async {
            loop {
                client.write_all(b"P").unwrap();
                sleep(RECHECK).await;
            }
        };
        let serving = async {
            // A pause for each would take 10 s.
            for _ in 0..1000 {
                assert!(!has_left(&caller).await);
            }
        };
        tokio::select! {
            biased;
            () = writing => {}
            served = timeout(10 * FRESH, serving) => served.unwrap(),
        }
    }

    #[tokio::test]
    async fn a_client_with_unread_requests_gets_all_of_its_replies_however_late_it_reads() {
        let (mut client, mut caller) = held_up().await;
        client.write_all(b"POST").unwrap();
        let mut written = 0;
        while let Ok(len) = timeout(QUIET, caller.write(&[0; 1 << 20])).await {
            written += len.unwrap();
        }
        let reading = tokio::task::spawn_blocking(move || {
            std::thread::sleep(3 * QUIET);
            client.read_to_end(&mut Vec::new()).unwrap()
        });
        caller.see_off().await.unwrap();
        assert_eq!(reading.await.unwrap(), written);
    }

    #[tokio::test]
    async fn a_close_counts_that_takes_far_longer_than_the_round_trip() {
        let (client, caller) = held_up().await;
        let closing = async {
            sleep(Duration::from_millis(5)).await;
            drop(client);
        };
        assert!(tokio::join!(biased; closing, has_left(&caller)).1);
    }

    #[tokio::test]
    async fn a_close_counts_that_waits_behind_the_next_request() {
        for closes in [true, false] {
            let (mut client, caller) = held_up().await;
            client.set_nonblocking(true).unwrap();
            while client.write(&[0; 1 << 16]).is_ok() {}
            let _open = (!closes).then_some(client);
            assert_eq!(has_left(&caller).await, closes);
        }
    }

    #[tokio::test]
    async fn a_reply_that_the_client_did_not_take_makes_no_request_fresh() {
        // An interim reply, and the reply to the request before a pipelined one.
        for reply in [&b"HTTP/1.1 100 Continue\r\n\r\n"[..], b"HTTP/1.1 200 OK\r\n\r\n"] {
            assert!(has_left_after(reply, |_closed| None).await);
            let half_closes =
                |it: std::net::TcpStream| it.shutdown(Shutdown::Write).ok().map(|()| it);
            assert!(!has_left_after(reply, half_closes).await);
        }
    }
}
