//! One thread's loop: read, forward, consult the watch, send, sleep.

use std::io;
use std::net::Shutdown;
use std::os::fd::AsFd;
use std::os::unix::net::UnixStream;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use tessa_clock::{Clock, Mono};
use tessa_ops::Trimmer;
use tessa_underlay::{Agreements, Batch, Outbox, Pacer, Seam, Socket, SocketPair, Underlay};

use super::listener::Listener;
use super::lock;
use super::report::{Board, Totals};
use crate::forward::Forwarder;
use crate::table::Table;

/// Waking so much later than planned means that the process, or the whole machine, was stalled.
const STALL: Duration = Duration::from_millis(20);
/// The quick keepalives leave room for so long a wait at both ends.
const EXPECTED_WAIT: Duration = Duration::from_millis(12);
/// A round takes so long only under overload. It then sends keepalives as it goes.
const LONG_ROUND: Duration = Duration::from_millis(10);
/// Neighbours send their keepalives when we send ours. So many are worth reading in one round.
const CHORUS: usize = 4;
/// How often a link whose local address was not available tries again.
const BIND_EVERY: Duration = Duration::from_millis(500);

/// Listens to every `threads`th socket, and may send on any.
pub struct Worker<'a> {
    pub index: usize,
    pub threads: usize,
    pub batch_wait: Duration,
    pub batch_wait_grows: bool,
    pub table: Arc<Table>,
    pub sockets: Vec<Arc<Socket>>,
    pub agreements: Arc<Agreements>,
    pub board: &'a Mutex<Board>,
    pub clock: &'a Clock,
    /// Becomes readable when all workers are to return.
    pub stop: &'a UnixStream,
}

impl Worker<'_> {
    /// Works until told to stop. A worker that fails stops the others too.
    pub fn run(self, seam: &mut Option<Box<dyn Seam>>) -> io::Result<()> {
        let table = self.table.clone();
        let is_router = move |route| table.sender(route).link().is_some();
        let mut underlay = Underlay::new(self.sockets.clone(), self.agreements.clone(), is_router);
        let inserted = seam.take().map_or(Ok(()), |seam| underlay.insert_seam(seam));
        let result = inserted.and_then(|()| self.work(&mut underlay));
        *seam = underlay.take_seam();
        result.inspect_err(|_| _ = self.stop.shutdown(Shutdown::Read))
    }

    fn work(&self, underlay: &mut Underlay) -> io::Result<()> {
        let listens = |socket| socket % self.threads == self.index;
        let sockets = self.sockets.iter().map(|socket| socket.as_fd());
        let mut listener = Listener::new(sockets, listens, self.stop);
        let mut forwarder = Forwarder::new(self.table.clone());
        let mut pacer = Pacer::new(self.batch_wait, self.batch_wait_grows);
        let (mut planned, mut rounds) = (self.clock.mono(), 0);
        let mut trimmer = Trimmer::new(planned);
        let mut unbound: Vec<_> =
            self.sockets.iter().skip(self.index).step_by(self.threads).collect();
        let mut bind_at = planned;
        loop {
            // Read before the sockets: whatever had arrived by `now` is seen before it is judged.
            let now = self.clock.now();
            if now.mono >= bind_at {
                unbound.retain(|socket| !socket.try_to_bind());
                bind_at = if unbound.is_empty() { Mono::NEVER } else { now.mono + BIND_EVERY };
            }
            let (mut batch, mut last_sent) = (Batch::default(), now.mono);
            let mut handle = |route: SocketPair, packets: &mut [&mut [u8]], out: &mut Outbox| {
                packets.iter_mut().for_each(|packet| forwarder.handle(now, route, packet, out));
            };
            batch += underlay.receive_held(&mut handle);
            let is_stopped = listener.round(|socket| {
                batch += underlay.receive(socket, &mut handle)?;
                if self.clock.mono() - last_sent > LONG_ROUND {
                    batch += underlay.receive_held(&mut handle);
                    lock(self.board).watch.keep_alive(self.clock.now(), underlay.outbox());
                    underlay.flush();
                    last_sent = self.clock.mono();
                }
                Ok(())
            })?;
            rounds += 1;

            let mut board = lock(self.board);
            if now.mono - planned > STALL {
                board.watch.excuse(now.mono, now.mono - planned);
            }
            board.watch.be_patient(now.mono, pacer.longest_wait().saturating_sub(EXPECTED_WAIT));
            board.watch.set_extra_wait(pacer.extra_wait());
            let keepalives = forwarder.consult(now, &mut board.watch, listens, underlay.outbox());
            let deadline = board.watch.deadline(now.mono, listens).min(bind_at);
            for (socket, losses) in underlay.take_losses() {
                board.watch.count_losses(socket, losses);
            }
            board.workers[self.index] =
                Totals { forwarding: forwarder.counters(), traffic: underlay.traffic(), rounds };
            drop(board);
            underlay.flush();
            if is_stopped {
                return Ok(());
            }
            trimmer.keep_up(now.mono, || underlay.shed());

            let gather = (keepalives >= CHORUS && !self.batch_wait.is_zero())
                .then(|| now.mono + self.batch_wait);
            match pacer.next_round(now.mono, batch).or(gather) {
                _ if batch.more => planned = self.clock.mono(),
                Some(next) => {
                    planned = next;
                    pacer.nap(next, self.clock);
                    forwarder.warm();
                    underlay.warm();
                    lock(self.board).watch.warm();
                }
                None => {
                    planned = deadline;
                    let until = underlay
                        .next_held()
                        .into_iter()
                        .fold(self.clock.instant(deadline), Instant::min);
                    let timeout = until.saturating_duration_since(Instant::now());
                    pacer.expect_round(self.clock.mono() + timeout);
                    listener.wait(timeout)?;
                }
            }
        }
    }
}
