//! When a request reached this machine.
//!
//! A message's timeout runs from then. If it ran from when the request is read, a gateway that was
//! stalled would send what its clients had long given up, and perhaps paid by other means.
//!
//! The kernel knows only when a socket's newest data came. So where several segments have waited, they
//! are dated by the last moment at which they are known not to have come. While the gateway runs, that is
//! a pulse or two ago at most: either a reader waits for the socket, or it is looked at.

use std::cell::Cell;
use std::collections::VecDeque;
use std::io;
use std::os::fd::{AsFd, BorrowedFd};
use std::pin::Pin;
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use tessa_clock::Deadline;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio::task::coop::has_budget_remaining;
use tokio::time::{Interval, MissedTickBehavior, interval};

use crate::tcp;

/// How often a thread notes that it is attending to its sockets.
pub(super) const PULSE: Duration = Duration::from_millis(100);
/// Segments that came within so long of each other count as one. It is over two pulses, so that only a
/// stall dates a request early, and within what the library leaves of `MAX_LATENESS`.
const TOLERANCE: Duration = Duration::from_millis(250);
/// What a client's socket is asked to hold. Requests that do not fit cannot be dated.
pub(super) const SOCKET_BYTES: u32 = 1 << 20;
/// The kernel's ages are exact to a tick, of which this is the longest.
const TICK: Duration = Duration::from_millis(10);
/// In so many round trips and a [`TOLERANCE`], which covers a delayed acknowledgement, a kernel that
/// starts slowly sends more than a socket holds.
const ROUNDS_TO_FILL: u32 = 16;
/// Each time that so many more bytes have been read, the client's kernel is asked if it holds any back.
const ASK_EVERY_BYTES: u64 = 16 << 10;

thread_local! {
    /// The thread has since asked for its sockets' events, and run the tasks that they woke.
    static ATTENDED: Cell<Option<Moment>> = const { Cell::new(None) };
}

/// A moment on the boot clock, and on the one that leaves suspends out, as the kernel's ages do.
#[derive(Clone, Copy)]
pub(super) struct Moment {
    at: Deadline,
    awake: Instant,
}

impl Moment {
    pub fn now() -> Moment {
        Moment { at: Deadline::now(), awake: Instant::now() }
    }

    /// When a connection was made that has sent nothing yet. Its listener's queue was empty at `self`.
    pub fn opening_of(self, socket: &impl AsFd) -> io::Result<Moment> {
        let now = Instant::now();
        Ok(self.then(now, tcp::info(socket)?.tcpi_last_data_sent))
    }

    /// The moment `age_ms` before `now`. A suspend since `self` is taken to have come after it.
    fn then(self, now: Instant, age_ms: u32) -> Moment {
        let age = Duration::from_millis(age_ms.into()).saturating_sub(TICK);
        let awake = now.checked_sub(age).unwrap_or(self.awake);
        Moment { at: self.at + (awake - self.awake) - (self.awake - awake), awake }
    }
}

/// Runs on each thread that serves clients. Its runtime takes tasks in the order of their waking, and
/// wakes those of sockets before those of timers.
pub(super) async fn pulse() {
    loop {
        let before = Moment::now();
        tokio::time::sleep(PULSE).await;
        ATTENDED.set(Some(before));
    }
}

/// When the bytes last read from a [`Dated`] socket arrived: at most [`TOLERANCE`] later than they did.
#[derive(Clone)]
pub(super) struct Arrival(Arc<Mutex<Deadline>>);

pub(super) struct Dated {
    socket: TcpStream,
    arrival: Arrival,
    /// From when the runtime has watched the socket.
    registered: Deadline,
    /// Every byte that is yet to be read came after this.
    empty: Moment,
    /// How many segments had come when it was last seen empty.
    segments: u32,
    sightings: Sightings,
    bytes_read: u64,
    /// Whether the runtime has been asked to wake the reader.
    is_waiting: bool,
    looks: Interval,
}

/// Dates the bytes in a socket that is never empty, such as that of a client which pipelines.
#[derive(Default)]
struct Sightings {
    /// How many bytes had come, or were held back, at each look since it was empty, and when that was.
    counts: VecDeque<(u64, Deadline)>,
    /// When its window may last have been shut, or the client's kernel was found to hold bytes back, while
    /// it may still do so.
    crowded_at: Option<Deadline>,
}

impl Sightings {
    /// The `newest` bytes came then. What a kernel holds back begins to come through an open window
    /// within the `round_trip`, and goes on until it has all come or the socket is crowded again.
    fn add(
        &mut self,
        received: u64,
        [newest, now]: [Deadline; 2],
        is_crowded: bool,
        round_trip: Duration,
    ) {
        let may_hold_back = |&at: &Deadline| {
            now - at.max(newest) <= 2 * round_trip + TICK
                && now - at <= ROUNDS_TO_FILL * round_trip + TOLERANCE
        };
        self.crowded_at = is_crowded.then_some(now).or(self.crowded_at).filter(may_hold_back);
        if self.crowded_at.is_none() {
            self.note(received, now);
        }
    }

    /// No byte past the first `count` had been written to the client's kernel by `now`.
    fn note(&mut self, count: u64, now: Deadline) {
        while self.counts.pop_back_if(|(earlier, _)| *earlier >= count).is_some() {}
        self.counts.push_back((count, now));
    }

    /// The earliest time for the byte at `offset`, if one is known. Offsets never go back.
    fn before(&mut self, offset: u64) -> Option<Deadline> {
        while self.counts.get(1).is_some_and(|&(count, _)| count <= offset) {
            self.counts.pop_front();
        }
        self.counts.front().filter(|&&(count, _)| count <= offset).map(|&(_, at)| at)
    }

    /// How many bytes from `offset` on have the same earliest time.
    fn alike(&self, offset: u64) -> u64 {
        let next = self.counts.iter().find(|&&(count, _)| count > offset);
        next.map_or(u64::MAX, |(count, _)| count - offset)
    }
}

impl Arrival {
    /// For a connection that was made at `opened`.
    pub fn of(socket: TcpStream, opened: Moment) -> (Arrival, Dated) {
        let (arrival, registered) = (Arrival(Arc::new(Mutex::new(opened.at))), Deadline::now());
        let (empty, segments, bytes_read, is_waiting) = (opened, 0, 0, false);
        let (sightings, mut looks) = (Sightings::default(), interval(PULSE));
        looks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        (
            arrival.clone(),
            Dated {
                socket,
                arrival,
                registered,
                empty,
                segments,
                sightings,
                bytes_read,
                is_waiting,
                looks,
            },
        )
    }

    pub fn time(&self) -> Deadline {
        *self.0.lock().expect("nothing panics while it holds a time")
    }
}

impl Dated {
    /// Looks at each pulse unless a reader waits. To be polled after the reader, by its task.
    pub fn watch(&mut self, cx: &mut Context) {
        while !self.is_waiting && self.looks.poll_tick(cx).is_ready() {
            // A look that fails dates nothing, and the next read reports it.
            let _ = self.look(self.bytes_read);
        }
    }

    pub fn bytes_read(&self) -> u64 {
        self.bytes_read
    }

    /// Returns a date for the bytes from `offset` on, and notes how many have come.
    fn look(&mut self, offset: u64) -> io::Result<Deadline> {
        let now = Moment::now();
        // A kernel that paces can take any time over what it has held back. This machine's can be asked.
        let is_due = offset / ASK_EVERY_BYTES != self.bytes_read / ASK_EVERY_BYTES;
        let may_hold_back =
            (is_due || self.sightings.crowded_at.is_some()) && !tcp::is_crowded(&self.socket)?;
        let held_back = may_hold_back.then(|| tcp::held_back_by_peer(&self.socket).ok()?).flatten();
        let info = tcp::info(&self.socket)?;
        let newest = self.empty.then(now.awake, info.tcpi_last_data_recv).at.max(self.empty.at);
        let is_alone = info.tcpi_data_segs_in.wrapping_sub(self.segments) <= 1;
        let is_close = is_alone || newest - self.empty.at <= TOLERANCE;
        let earliest = self.sightings.before(offset).unwrap_or(self.empty.at);
        if let Some(to_come) = held_back {
            self.sightings.crowded_at.get_or_insert(now.at);
            self.sightings.note(info.tcpi_bytes_received + u64::from(to_come), now.at);
        } else if info.tcpi_bytes_received == self.bytes_read {
            self.segments = info.tcpi_data_segs_in;
            self.was_empty(now);
        } else {
            let (received, is_crowded) = (info.tcpi_bytes_received, tcp::is_crowded(&self.socket)?);
            let round_trip = Duration::from_micros(info.tcpi_min_rtt.into());
            self.sightings.add(received, [newest, now.at], is_crowded, round_trip);
        }
        Ok(if is_close { newest } else { earliest })
    }

    fn was_empty(&mut self, then: Moment) {
        (self.empty, self.sightings) = (then, Sightings::default());
    }
}

impl AsFd for Dated {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.socket.as_fd()
    }
}

impl AsyncRead for Dated {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        into: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        // What came before then would have woken the reader.
        let attended = ATTENDED.get().filter(|it| it.at > self.registered.max(self.empty.at));
        let was_idle = self.is_waiting && self.sightings.crowded_at.is_none();
        if let Some(attended) = attended.filter(|_| was_idle) {
            self.was_empty(attended);
        }
        let (had, may_read) = (into.filled().len(), has_budget_remaining());
        // A read has one date.
        let alike = self.sightings.alike(self.bytes_read);
        let polled = Pin::new(&mut (&mut self.socket).take(alike)).poll_read(cx, into)?;
        self.is_waiting = polled.is_pending() && may_read;
        if into.filled().len() > had {
            let offset = self.bytes_read;
            self.bytes_read += (into.filled().len() - had) as u64;
            let date = self.look(offset)?;
            *self.arrival.0.lock().expect("nothing panics while it holds a time") = date;
        }
        polled.map(Ok)
    }
}

impl AsyncWrite for Dated {
    fn poll_write(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        // The next request may follow this reply at once.
        let offset = self.bytes_read;
        self.look(offset)?;
        Pin::new(&mut self.socket).poll_write(cx, bytes)
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(cx)
    }
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use super::*;

    const TURN: Duration = Duration::from_millis(30);

    #[test]
    fn a_pipeline_is_dated_by_its_depth_until_its_window_may_have_shut() {
        let (mut sightings, start) = (Sightings::default(), Deadline::now());
        // Each turn reads one byte, and 16 wait.
        for turn in 0..200_u32 {
            let lacked_it = turn.checked_sub(17).map(|it| start + TURN * it.min(99));
            assert_eq!(sightings.before(turn.into()), lacked_it, "{turn}");
            let is_crowded = turn >= 100 && turn % 20 == 0;
            sightings.add((turn + 17).into(), [start + TURN * turn; 2], is_crowded, TURN);
        }
        // Nothing more comes, which says nothing until two round trips have passed.
        for (turn, lacked_it) in [(201, 99), (202, 202)] {
            sightings.add(216, [199, turn].map(|it| start + TURN * it), false, TURN);
            assert_eq!(sightings.before(216), Some(start + TURN * lacked_it));
        }
    }

    /// A client that has filled both kernels a while ago, and is now paced. Also how much it wrote, and when.
    async fn held_back() -> (std::net::TcpStream, Arrival, Dated, usize, Deadline) {
        let listener = tokio::net::TcpSocket::new_v4().unwrap();
        listener.set_recv_buffer_size(64 << 10).unwrap();
        listener.bind(([127, 0, 0, 1], 0).into()).unwrap();
        let listener = listener.listen(1).unwrap();
        let mut client = std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let (arrival, mut socket) = Arrival::of(listener.accept().await.unwrap().0, Moment::now());
        socket2::SockRef::from(&client).set_send_buffer_size(200 << 10).unwrap();
        client.set_nonblocking(true).unwrap();
        let left: usize = std::iter::from_fn(|| client.write(&[0; 4096]).ok()).sum();
        let written = Deadline::now();
        tokio::time::sleep(2 * TOLERANCE).await;
        socket.look(0).unwrap();
        tcp::pace(&client, 200_000);
        (client, arrival, socket, left, written)
    }

    #[tokio::test]
    async fn what_a_local_kernel_paces_stays_old_though_it_never_crowds_the_socket() {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let client = tokio::net::TcpSocket::new_v4().unwrap();
        socket2::SockRef::from(&client).set_tcp_mss(1400).unwrap();
        client.set_send_buffer_size(200 << 10).unwrap();
        tcp::pace(&client, 100_000);
        let client = client.connect(listener.local_addr().unwrap()).await.unwrap();
        let (arrival, mut socket) = Arrival::of(listener.accept().await.unwrap().0, Moment::now());
        client.writable().await.unwrap();
        let mut left = client.try_write(&[0; 200 << 10]).unwrap();
        let written = Deadline::now();
        while left > 0 {
            left -= socket.read(&mut [0; 16 << 10]).await.unwrap();
            assert!(arrival.time() <= written + 4 * TOLERANCE, "{left} bytes are left");
        }
    }

    #[tokio::test]
    async fn what_a_local_client_writes_behind_its_backlog_is_not_as_old() {
        let (mut client, arrival, mut socket, mut left, written) = held_back().await;
        let (mut later, mut chunk) = (0, [0; 16 << 10]);
        // It writes as much as is read, so its kernel always has bytes unsent.
        while later < 200 << 10 {
            let len = socket.read(&mut chunk).await.unwrap();
            assert!(left == 0 || arrival.time() <= written + TOLERANCE, "{left} bytes are left");
            later += len.saturating_sub(left);
            left = left.saturating_sub(len);
            let _ = client.write(&chunk[..len]);
        }
        assert!(arrival.time() >= written + 2 * TOLERANCE);
    }

    #[tokio::test]
    async fn what_a_local_kernel_held_back_stays_old_however_slowly_it_comes() {
        let (mut client, arrival, mut socket, mut left, written) = held_back().await;
        while left > 0 {
            left -= socket.read(&mut [0; 16 << 10]).await.unwrap();
            assert!(arrival.time() <= written + TOLERANCE, "{left} bytes are left");
        }
        let next = Deadline::now();
        client.write_all(b"next").unwrap();
        socket.read_exact(&mut [0; 4]).await.unwrap();
        assert!(arrival.time() + TOLERANCE >= next);
    }

    #[test]
    fn a_stream_is_in_doubt_for_16_round_trips_and_250_ms_after_its_socket_was_crowded() {
        let (mut sightings, start) = (Sightings::default(), Deadline::now());
        let is_dated = |&ms: &u64| {
            sightings.add(ms, [start + Duration::from_millis(ms); 2], ms == 0, TURN);
            sightings.before(ms).is_some()
        };
        assert_eq!((0..5000).find(is_dated), Some(16 * 30 + 250 + 1));
    }

    #[test]
    fn a_stream_without_pauses_is_dated_again_unless_it_keeps_crowding_its_socket() {
        for (crowded_every, lacked_it) in [(1000, 99), (20, 0)] {
            let (mut sightings, start) = (Sightings::default(), Deadline::now());
            for turn in 0..100_u32 {
                let is_crowded = turn % crowded_every == 1;
                sightings.add(turn.into(), [start + TURN * turn; 2], is_crowded, TURN);
            }
            assert_eq!(sightings.before(99), Some(start + TURN * lacked_it));
        }
    }
}
