//! One thread's loop: read, forward, consult the watch, send, sleep.

use std::io;
use std::net::Shutdown;
use std::os::fd::AsFd;
use std::os::unix::net::UnixStream;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use tessa_clock::{Clock, Mono};
use tessa_ops::Trimmer;
use tessa_underlay::{Agreements, Arrival, Batch, Outbox, Pacer, Seam, Socket, Underlay};

use super::listener::Listener;
use super::report::{Board, Totals};
use super::unresolved::Unresolved;
use super::waits::Waits;
use super::{MEND_EVERY, lock};
use crate::forward::Forwarder;
use crate::table::{INTERNAL, Table};
use crate::watch::Watch;

/// Waking so much later than planned means that the process, or the whole machine, was stalled.
const STALL: Duration = Duration::from_millis(20);
/// The quick keepalives leave room for so long a wait at both ends.
const EXPECTED_WAIT: Duration = Duration::from_millis(12);
/// A round takes so long only under overload. It then sends keepalives as it goes.
const LONG_ROUND: Duration = Duration::from_millis(10);
/// Neighbours send their keepalives when we send ours. So many are worth reading in one round.
const CHORUS: usize = 4;
/// What a round takes beyond this is a stall.
const LONGEST_ROUND: Duration = Duration::from_millis(100);

/// Listens to every `threads`th socket, and may send on any.
pub struct Worker<'a> {
    pub index: usize,
    pub threads: usize,
    /// When the workers before it were told to stop.
    pub since: Mono,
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
        if let Some(seam) = seam.take() {
            underlay.insert_seam(seam);
        }
        let result = self.work(&mut underlay);
        *seam = underlay.take_seam();
        result.inspect_err(|_| _ = self.stop.shutdown(Shutdown::Read))
    }

    /// Sees to the sockets of the links that are not proven. Returns how soon to do so again.
    fn mend(&self, watch: &mut Watch, listens: impl Fn(usize) -> bool) -> Option<Duration> {
        let mut again = None;
        for (at, link) in self.table.links.iter().enumerate() {
            let socket = &self.sockets[link.route.socket];
            if listens(link.route.socket) && socket.may_need_mending() {
                let is_proven = watch.is_proven(at);
                if !is_proven && socket.mend() {
                    watch.resend(at);
                }
                let wait = if is_proven { MEND_EVERY * 10 } else { MEND_EVERY };
                again = again.into_iter().chain([wait]).min();
            }
        }
        again
    }

    fn work(&self, underlay: &mut Underlay) -> io::Result<()> {
        let listens = |socket| socket % self.threads == self.index;
        let sockets = self.sockets.iter().map(|socket| socket.as_fd());
        let mut listener = Listener::new(sockets, listens, self.stop);
        let mut forwarder = Forwarder::new(self.table.clone());
        let mut pacer = Pacer::new(self.batch_wait, self.batch_wait_grows);
        let (mut planned, mut rounds) = (self.since, 0);
        forwarder.take_over(&lock(self.board).watch);
        let mut trimmer = Trimmer::new(planned);
        let (mut mend_at, mut unresolved) = (planned, Unresolved::default());
        let (mut waits, has_rates) = (Waits::new(planned), self.table.has_rates());
        if has_rates {
            underlay.note_offered();
        }
        loop {
            // Read before the sockets: whatever had arrived by `now` is seen before it is judged.
            let now = self.clock.now();
            waits.begin_round(now.mono);
            unresolved.update(&mut forwarder.unresolved, &self.sockets[INTERNAL], now.mono);
            let (mut batch, mut last_sent) = (Batch::default(), now.mono);
            let mut handle = |arrival: Arrival, packets: &mut [&mut [u8]], out: &mut Outbox| {
                let route = arrival.route;
                forwarder.set_backlog(waits.meet(arrival));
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
                board.watch.excuse(now.mono, now.mono - planned, listens);
            }
            if now.mono >= mend_at {
                mend_at = self
                    .mend(&mut board.watch, listens)
                    .map_or(Mono::NEVER, |wait| now.mono + wait);
            }
            // A question may have come after `now`, even long after.
            board.watch.advance_to(self.clock.mono());
            board.watch.be_patient(now.mono, pacer.longest_wait().saturating_sub(EXPECTED_WAIT));
            board.watch.set_extra_wait(pacer.extra_wait());
            let keepalives = forwarder.consult(now, &mut board.watch, listens, underlay.outbox());
            let deadline = board.watch.deadline(now.mono, listens).min(mend_at);
            for (socket, losses) in underlay.take_losses() {
                board.watch.count_losses(socket, losses);
            }
            board.workers[self.index] =
                Totals { forwarding: forwarder.counters(), traffic: underlay.traffic(), rounds };
            if let Some(load) = waits.end_round() {
                board.backlogs.record(load);
            }
            drop(board);
            underlay.flush();
            if has_rates {
                let watch = &mut lock(self.board).watch;
                forwarder.sent(self.clock.mono(), watch, underlay.take_offered());
            }
            if is_stopped {
                return Ok(());
            }
            trimmer.keep_up(now.mono, || underlay.shed());

            let gather = (keepalives >= CHORUS && !self.batch_wait.is_zero())
                .then(|| now.mono + self.batch_wait);
            match pacer.next_round(now.mono, batch).or(gather) {
                _ if batch.more => planned = self.clock.mono().min(now.mono + LONGEST_ROUND),
                Some(next) => {
                    planned = next;
                    waits.gauge.rest(next);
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
