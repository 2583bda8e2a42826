//! When to resend: the packets in [`flight`], their [`rtt`] and reported [`waits`], and the retry [`ladder`].
//! The host's budgets bound the [`extra`] packets, and the probes of [`silent`] peers.
//!
//! Recovery sends nothing and queues nothing. It returns what is overdue, what must go again, and which
//! stage is due, and the peer carries that out.

mod extra;
mod flight;
mod ladder;
mod rtt;
mod silent;
mod timing;
mod waits;

use std::time::Duration;

use smallvec::SmallVec;
use tessa_clock::Mono;
use tessa_wire::notice::Load;

pub use self::extra::{Extra, Need};
use self::flight::Flight;
pub use self::flight::{Cargo, Sent, slot};
pub use self::ladder::{Found, Reach, Search, Step, Widening};
pub use self::rtt::{HostRtt, LEAST_MARGIN, PathRtt};
use self::silent::SilentPeers;
pub use self::timing::Timing;
use self::waits::{Longest, Waits, allowance};
use super::admission::{Piece, Pressure, Queueing, SMALL};
use super::paths::{PathKey, PathState, Paths, PathsMut};
use super::sessions::{Messages, SessionKey};
use super::tuning::{GRACE, PROMISE, RETRY, TIMER_GRAIN};

/// What all of a host's peers share to time their packets, and to pay for their searches.
pub struct HostRecovery {
    rtt: HostRtt,
    pub waits: Waits,
    pub extra: Extra,
    pub silent: SilentPeers,
}

/// One peer's packets in flight, and its search for a path.
#[derive(Default)]
pub struct Recovery {
    flight: Flight,
    search: Search,
    /// The waits that the peer has reported: in its socket, and for its application.
    socket_wait: Longest,
    inbox_wait: Longest,
    /// The stage that its sessions' hellos have reached since its last ack, and when the next is due.
    hello_stage: (u8, Mono),
    /// Some packet has been given longer because a host is behind.
    waits_for_hosts: bool,
    /// The path of the latest piece that went overdue.
    overdue_on: PathKey,
    /// The current path is barred, so messages wait for its ack until then.
    wait_until: Mono,
}

/// A packet that a receipt says has arrived.
#[derive(Clone, Copy)]
pub struct Ack {
    pub sent: Sent,
    /// It had been taken for lost.
    pub is_late: bool,
    /// For how long the receiver held it, or left it unread.
    pub held: Duration,
    /// Its round trip, less what either host has held it for, which is no fault of its path.
    pub on_the_way: Duration,
    /// No other ack of its path has come at this moment.
    pub is_first_of_batch: bool,
    /// It came in time to show that its path delivers. A link that delays a packet for longer is as bad as one
    /// that loses it.
    pub is_timely: bool,
    /// It is timely, and no earlier packet on its path is still awaited, so it hides no loss.
    pub is_conclusive: bool,
    /// When the latest packet left that its path had had acked before.
    pub previous: Mono,
    /// Its round trip can tell of a queue on its path.
    pub is_queue_sample: bool,
}

impl Ack {
    /// Whether it shows that a timeout was false. Hellos have timers of their own.
    #[inline]
    pub fn is_false_alarm(&self) -> bool {
        self.is_late && !matches!(self.sent.cargo, Cargo::Hello)
    }
}

impl HostRecovery {
    pub fn new() -> HostRecovery {
        let (rtt, waits) = (HostRtt::new(), Waits::new());
        HostRecovery { rtt, waits, extra: Extra::new(), silent: SilentPeers::new() }
    }

    #[inline]
    pub fn rtt(&self) -> &HostRtt {
        &self.rtt
    }

    pub fn set_extra_wait(&mut self, extra: Duration) {
        self.rtt.set_extra_wait(extra);
    }

    /// The retransmission timeout (RTO) of one path.
    #[inline]
    pub fn rto(&self, path: PathKey, paths: Paths) -> Duration {
        paths[path].timing.rtt.rto(&self.rtt, paths.now)
    }

    /// A path's smoothed round trip, and its RTO.
    #[inline]
    pub fn rtt_and_rto(&self, path: PathKey, paths: Paths) -> [Duration; 2] {
        let rtt = &paths[path].timing.rtt;
        [rtt.smoothed(&self.rtt), rtt.rto(&self.rtt, paths.now)]
    }

    /// What the routers of a path have reported, of themselves and of their lines.
    pub fn routers_wait(&self, path: PathKey, paths: Paths) -> Duration {
        let state = &paths[path];
        let queues = state.place.map(|it| paths.route().queues(it));
        self.waits.on(queues.unwrap_or_default(), paths.now) + state.timing.wait.at(paths.now)
    }
}

impl Recovery {
    #[inline]
    pub fn flight(&self) -> &Flight {
        &self.flight
    }

    /// The entries of the flight that have been looked through since the last call.
    #[inline]
    pub fn take_scanned(&mut self) -> u64 {
        std::mem::take(&mut self.flight.scanned)
    }

    #[cfg(test)]
    pub fn skip_numbers(&mut self, count: u64) {
        self.flight.skip(count);
    }

    /// When a packet may be overdue, or the next stage is due.
    #[inline]
    pub fn due(&self) -> Mono {
        self.flight.due.min(self.stage_due())
    }

    pub fn socket_wait(&self, now: Mono) -> Duration {
        self.socket_wait.at(now)
    }

    pub fn inbox_wait(&self, now: Mono) -> Duration {
        self.inbox_wait.at(now)
    }

    pub fn on_socket_wait(&mut self, load: Load, now: Mono) {
        self.socket_wait.note(load, now);
    }

    pub fn on_inbox_wait(&mut self, load: Load, now: Mono) {
        self.inbox_wait.note(load, now);
    }

    /// Whether the latest piece that went overdue took `path`.
    pub fn was_last_lost_on(&self, path: PathKey) -> bool {
        self.overdue_on == path
    }

    /// The paths that packet `number` may have taken. Once it has been acked, that is no longer certain.
    pub fn paths_of(&self, number: u64, paths: Paths) -> SmallVec<[PathKey; 2]> {
        let may_have_taken = |&(key, state): &(PathKey, &PathState)| match self.flight.get(number) {
            Some(sent) => sent.path == key,
            None => state.timing.may_have_carried(number),
        };
        paths.known().filter(may_have_taken).map(|it| it.0).collect()
    }

    /// Starts waiting for the ack of a packet that has the flight's next number.
    #[inline]
    pub fn on_sent(&mut self, sent: Sent, timing: &mut Timing, host: &HostRecovery) {
        timing.on_sent(self.flight.next_number(), sent.at);
        let rto = timing.rtt.rto(&host.rtt, sent.at);
        self.flight.push(sent, timing.rtt.due(sent.at, rto, &host.rtt));
    }

    /// Takes the ack of a session's packet `number`, and measures its round trip. Returns nothing if that
    /// packet is not awaited.
    #[inline]
    pub fn on_ack(
        &mut self,
        (session, number): (SessionKey, u64),
        held: Duration,
        host: &mut HostRecovery,
        paths: &mut PathsMut,
        pressure: Pressure,
    ) -> Option<Ack> {
        let now = paths.now;
        let was_paused = now - self.flight.due > 2 * PROMISE;
        let (sent, is_late) = self.flight.ack(number, session)?;
        let &Timing { acked: previous, heard, .. } = &paths.read().get(sent.path)?.timing;
        let on_the_way = (now - sent.at).saturating_sub(held + pressure.unread());
        let is_timely = !is_late || on_the_way < GRACE;
        let mut ack = Ack {
            sent,
            is_late,
            held,
            on_the_way,
            is_first_of_batch: heard < now,
            is_timely,
            is_conclusive: is_timely && !self.flight.awaits_before(&sent),
            previous,
            is_queue_sample: false,
        };
        // A handshake's round trip includes its cryptography, and neither a straggler's nor a paused host's
        // is the path's.
        let is_straggler = is_late && previous > sent.at;
        if !matches!(sent.cargo, Cargo::Hello) && !is_straggler && !was_paused {
            let is_queued = pressure.has_limited_queue(sent.path, paths.read());
            ack.is_queue_sample = self.measure(&ack, is_queued, &mut host.rtt, paths);
        }
        let timing = &mut paths[sent.path].timing;
        timing.awaited -= u32::from(!is_late);
        (timing.acked, timing.heard) = (previous.max(sent.at), now);
        if now - sent.at < PROMISE {
            host.silent.on_ack();
        }
        self.search.acked = self.search.acked.max(sent.at);
        self.hello_stage = Default::default();
        if self.waits_for_hosts && self.flight.oldest() < sent.at {
            self.review_timer(now);
        }
        Some(ack)
    }

    /// Something has shown that a host's lag may not explain a packet's silence.
    pub fn review_timer(&mut self, now: Mono) {
        if self.waits_for_hosts {
            self.flight.due = self.flight.due.min(now + LEAST_MARGIN);
        }
    }

    /// Samples a round trip. Returns whether it can also tell of a queue.
    #[inline]
    fn measure(
        &self,
        ack: &Ack,
        is_queued: bool,
        host: &mut HostRtt,
        paths: &mut PathsMut,
    ) -> bool {
        let (&Ack { sent, is_late, held, .. }, now) = (ack, paths.now);
        let is_late_elsewhere = is_late && paths.own.current != Some(sent.path);
        // A late ack replaces the estimate, which a receiver's stall must not do.
        let rtt = (now - sent.at).saturating_sub(if is_late { held } else { Duration::ZERO });
        // A path that is only being tried is no reason for the host to be slower to notice failures.
        let is_tried = is_late_elsewhere && matches!(sent.cargo, Cargo::Probe);
        let timing = &mut paths[sent.path].timing;
        if self.flight.bytes < SMALL && ack.is_first_of_batch && !is_tried {
            host.observe(&timing.rtt, rtt, is_queued);
        }
        timing.rtt.observe(rtt, is_late, host, now);
        // What straggles in on a path that has been left may be a replay.
        !(is_tried || is_late_elsewhere && rtt > GRACE && timing.awaited == 0)
    }

    /// Takes what admission has made of an ack's delay.
    pub fn on_delay(&mut self, ack: &Ack, delay: Queueing, timing: &mut Timing, now: Mono) {
        // The packets that it has overtaken may have been given longer for a queue, which cannot explain them.
        if self.flight.awaits_before(&ack.sent) {
            self.flight.due = self.flight.due.min(now + LEAST_MARGIN);
        }
        if delay == Queueing::Unexplained {
            timing.rtt.lengthen();
        }
    }

    /// Takes out the packets that are overdue, the oldest first.
    pub fn expire(
        &mut self,
        messages: &Messages,
        host: &HostRecovery,
        paths: &mut PathsMut,
        pressure: Pressure,
    ) -> Vec<Sent> {
        let (now, view) = (paths.now, paths.read());
        let (is_held_back, socket_wait) = (pressure.is_held_back(view), self.socket_wait.at(now));
        let mut last = (PathKey::default(), [Duration::ZERO; 4]);
        self.waits_for_hosts = false;
        let overdue = self.flight.expire(now, |sent| {
            let Timing { rtt, acked, .. } = &view[sent.path].timing;
            if last.0 != sent.path {
                last = (sent.path, allowances(sent.path, socket_wait, host, view, pressure));
            }
            let [rto, on_the_way, with_hosts, guessed] = last.1;
            let due = if is_held_back { sent.at + rto } else { rtt.due(sent.at, rto, &host.rtt) };
            if self.search.parks(sent, messages) {
                Mono::NEVER
            } else if *acked > sent.at {
                // Neither a queue nor variance explains a packet that a later one has overtaken.
                due.min(sent.at + rtt.smoothed(&host.rtt) + LEAST_MARGIN)
            } else if self.search.acked > sent.at + rtt.unqueued(&host.rtt) {
                // By whichever path that one came, both hosts have read their sockets past this one.
                due.max(sent.at + guessed) + on_the_way
            } else {
                self.waits_for_hosts |= with_hosts > on_the_way;
                due.max(sent.at + guessed) + with_hosts
            }
        });
        self.flight.due = self.flight.due.max(now + TIMER_GRAIN);
        for sent in &overdue {
            paths[sent.path].timing.awaited -= 1;
            if sent.charge() > 0 {
                self.overdue_on = sent.path;
            }
        }
        overdue
    }

    /// Gives up on the packets that `is_lost` picks, without waiting for their RTO. Returns what must go again.
    pub fn recall(&mut self, is_lost: impl Fn(&Sent) -> bool, messages: &Messages) -> Vec<Piece> {
        // A protected message has its copy under way, and a burst would only queue on that spare.
        let has_twin = |sent: &Sent| match sent.cargo {
            Cargo::Lead(piece) if piece.losses == 0 => {
                messages.get(piece.message).is_some_and(|it| it.is_protected && it.paths.len() > 1)
            }
            _ => false,
        };
        let pieces = self.flight.recall(|sent| is_lost(sent) && !has_twin(sent));
        pieces.into_iter().filter_map(|piece| piece.resend(messages)).collect()
    }

    /// The peer has `left` one path for another, which may be failing too. Returns what must go again.
    pub fn on_move(
        &mut self,
        [left, taken]: [PathKey; 2],
        is_taken_failing: bool,
        messages: &Messages,
        host: &HostRecovery,
        paths: Paths,
    ) -> Vec<Piece> {
        // What is under way on a far slower path arrives sooner if it goes again.
        let [slow, fast] = [left, taken].map(|key| paths[key].timing.rtt.smoothed(&host.rtt));
        // So does a last try on one that has failed since.
        let has_failed =
            self.search.is_late && paths[left].record.is_failing() && !is_taken_failing;
        let is_beaten =
            |it: &Sent| it.at + slow > paths.now + fast + RETRY || has_failed && it.losses() > 0;
        self.recall(|sent| sent.path == left && is_beaten(sent), messages)
    }
}

/// What a packet on `path` is given: its RTO, more for routers' queues or for those of hosts too, and the least for a guessed queue.
fn allowances(
    path: PathKey,
    socket_wait: Duration,
    host: &HostRecovery,
    paths: Paths,
    pressure: Pressure,
) -> [Duration; 4] {
    let rtt = &paths[path].timing.rtt;
    // A receipt that lies unread is never taken for lost.
    let reported = |socket| allowance(host.routers_wait(path, paths), socket) + pressure.unread();
    // A stall brings false notices too, so what the receiver has just reported still counts.
    let is_cut = paths[path].links.iter().any(|&id| paths.links()[id].has_failed());
    let lag = if is_cut { Duration::ZERO } else { pressure.lasting_strain(paths).min(2 * PROMISE) };
    let (on_the_way, with_hosts) = (reported(Duration::ZERO), reported(socket_wait).max(lag));
    let mut guessed = pressure.guessed_wait(path, paths);
    if !guessed.is_zero() {
        // The round trip with no queue allows for the most that batching may add.
        let way = rtt.unqueued(&host.rtt).min(rtt.smoothed(&host.rtt) + LEAST_MARGIN);
        guessed += way + LEAST_MARGIN;
    }
    [rtt.rto(&host.rtt, paths.now), on_the_way, with_hosts, guessed]
}
