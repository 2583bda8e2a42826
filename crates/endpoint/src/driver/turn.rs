//! One round of a host's work: send, sleep, read, and run the timers.

use std::io;
use std::net::SocketAddr;
use std::os::fd::AsFd;
use std::time::Duration;

use nix::poll::{PollFd, PollFlags};
use tessa_clock::Mono;
use tessa_trust::alias::is_alias;
use tessa_underlay::{Batch, SocketPair};
use tessa_wire::notice::Load;

use super::asker::{self, HostAsker};
use super::lanes::FIRST;
use super::{Driver, SHED_EVERY};

/// One turn reads about so many packets before it answers them. That is half a millisecond's work,
/// and enough to make the system calls of a turn cheap.
pub(super) const PACKETS_PER_TURN: usize = 512;

/// Timers wait for a backlog of packets to be read, but no longer than this.
const TIMERS_WAIT: Duration = Duration::from_millis(200);

impl Driver {
    /// Sends what is queued, sleeps until there is work or `until` has come, and does that work.
    ///
    /// A busy host lets work gather for a few milliseconds, and so may return that much late.
    pub fn turn(&mut self, until: Mono) -> io::Result<()> {
        self.reading_since = None;
        self.flush();
        let (began, batch) = self.round;
        let has_events =
            self.engine.has_events() || !self.lookups.is_empty() || self.relay.has_news();
        let due = until.min(self.engine.deadline()).min(self.directory_due).min(self.inquiry_due);
        let due = if has_events || batch.more { Mono(0) } else { due };
        if let Some(next) = self.pacer.next_round(began, batch) {
            self.backlog.rest(next);
            self.pacer.nap(next, &self.clock);
        }
        self.engine.set_extra_wait(self.pacer.extra_wait());
        let directory_is_ready = self.wait(due)?;

        let mut now = self.clock.now();
        self.round = (now.mono, Batch::default());
        self.engine.follow_trust(self.directory.trust(), now);
        let (parts, ip) = ((&mut self.directory, &mut self.engine), self.address.ip());
        if self.membership.follow_folder(parts, ip, now) {
            self.directory_due = now.mono;
        }
        if self.names.is_newly_wanted() {
            self.directory().follow_names();
        }
        let is_due = now.mono >= self.directory_due || self.directory.has_clock_been_set(now);
        if directory_is_ready || is_due {
            self.drive_directory(now);
        }
        self.admit_handshakes(now);
        // Timers are judged as of a moment at which everything earlier had been read, so that a
        // stall of this process is never taken for loss.
        let (mut packets, mut answers) = (0, Vec::new());
        let is_drained = loop {
            let (engine, trust) = (&mut self.engine, self.directory.trust());
            let batch = self.socket.receive_timed(|via, waited, packets| {
                let now = self.clock.now();
                engine.set_backlog(self.backlog.take(now.mono, now.mono - waited));
                let packets = match &mut self.claimant {
                    Some(claimant) => claimant.sift(via, packets),
                    None => packets,
                };
                self.hairpins.hear(via, &self.membership.member.topology.routers, packets);
                let others = match self.directory.asks_elsewhere() {
                    true => asker::sift(packets, &mut answers),
                    false if self.relay.is_on() => packets.iter().map(|it| &**it).collect(),
                    false => return engine.receive_all(via, packets, trust, now),
                };
                let own = self.relay.sort(engine, (via, now.mono - waited), others);
                engine.receive_all(via, &own, trust, now)
            })?;
            self.round.1 += batch;
            self.round.1.more = batch.more;
            packets += batch.packets;
            if !batch.more || packets >= PACKETS_PER_TURN {
                break !batch.more;
            }
            now = self.clock.now();
        };
        for answer in answers {
            self.directory.on_answer_from_elsewhere(&answer, now);
            self.directory_due = now.mono;
        }
        if is_drained {
            self.engine.set_backlog(Load::IDLE);
        }
        self.engine.answer_inquiries(|member| self.directory.link_state(member));
        while let Some(state) = self.engine.next_link_state() {
            self.directory.on_peers_link_state(&state, now);
            self.directory_due = now.mono;
        }
        if self.engine.holds_handshakes() && self.directory.catch_up(now) {
            self.directory_due = now.mono;
        }
        if is_drained || now.mono - self.advanced > TIMERS_WAIT {
            self.advanced = now.mono;
            self.engine.advance(now);
        }
        Ok(())
    }

    /// Sends what is queued, as before the host is dropped.
    pub fn flush(&mut self) {
        let now = self.catch_up(self.clock.now());
        let (engine, membership, socket) = (&self.engine, &self.membership, &mut self.socket);
        let routers = &membership.member.topology.routers;
        let claims = self.claimant.as_mut().map_or(Mono::NEVER, |claimant| {
            let send = |router, word: &[u8]| socket.queue(router, |out| out.extend(word));
            claimant.poll(routers.iter().map(|it| it.internal_addr), now.mono, send)
        });
        let mut asker = HostAsker { engine, membership, socket, address: self.address };
        let asks = self.directory.ask_elsewhere(&mut asker, now);
        self.inquiry_due = self.engine.inquire(now).min(asks).min(claims);
        self.engine.return_untaken(now);
        let socket = &mut self.socket;
        let is_behind_nat = self.claimant.is_some();
        let is_router = |addr| routers.iter().any(|it| it.internal_addr == addr);
        let needs_hairpin = |to: SocketAddr| is_alias(to.ip()) || is_behind_nat && !is_router(to);
        let queues = self.engine.flush_in_place(now);
        if queues.queued().any(|(route, _)| needs_hairpin(route.remote)) {
            queues.drain_packets(|SocketPair { remote: mut next_hop, .. }, packet| {
                if needs_hairpin(next_hop) {
                    next_hop = self.hairpins.next_hop(next_hop, routers, now.mono);
                }
                socket.queue(next_hop, |out| out.extend(packet))
            });
        }
        socket.flush_with(queues);
        if now.mono >= self.shed_at {
            self.shed_at = now.mono + SHED_EVERY;
            socket.shed();
            self.hairpins.shed(now.mono);
            self.engine.shed();
        }
        // These come last, since sending is what finds out that paths are needed.
        while let Some(request) = self.engine.next_request() {
            self.ask(FIRST, request, now);
        }
    }

    /// Sleeps until `due` or until something is readable. Returns whether the directory is.
    fn wait(&mut self, due: Mono) -> io::Result<bool> {
        let fds = [self.socket.as_fd(), self.waker.0.as_fd(), self.directory.as_fd()];
        let mut fds = fds.map(|fd| PollFd::new(fd, PollFlags::POLLIN));
        let timeout = (due != Mono::NEVER).then(|| due - self.clock.mono());
        self.poller.wait(&mut fds, timeout)?;
        let [_, woken, directory] = fds.map(|fd| fd.any() == Some(true));
        if woken {
            self.waker.0.read()?;
        }
        Ok(directory)
    }
}
