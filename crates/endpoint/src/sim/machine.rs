//! A host's engine, and the time that its machine takes to run it.

use std::collections::VecDeque;
use std::time::Duration;

use tessa_clock::{Mono, Now};
use tessa_trust::TrustStore;

use super::ROUTER;
use crate::Engine;

/// The packets that a socket of 4 MiB holds, at the kernel's 2 KiB each. More are dropped.
const SOCKET_PACKETS: usize = 2048;
/// As in the driver: the longest that one round reads, and that timers wait for a backlog to be read.
const READ_FOR: Duration = Duration::from_millis(10);
const TIMERS_WAIT: Duration = Duration::from_millis(200);

/// How slow a host is. By default it takes no time at all.
#[derive(Clone, Copy, Debug, Default)]
pub struct Pace {
    /// It lets work gather for this long after each round.
    pub wait: Duration,
    /// What each packet that it receives costs.
    pub each_packet: Duration,
}

pub(super) struct Machine {
    pub engine: Engine,
    pub pace: Pace,
    /// It does nothing before this time.
    pub busy_until: Mono,
    /// When it has something to do.
    pub due: Mono,
    socket: VecDeque<Vec<u8>>,
    advanced: Mono,
}

impl Machine {
    pub fn new(engine: Engine) -> Machine {
        let (pace, socket, now) = (Pace::default(), VecDeque::new(), Mono(0));
        Machine { engine, pace, busy_until: now, due: now, socket, advanced: now }
    }

    pub fn next_round(&self) -> Mono {
        if self.socket.is_empty() { self.due.max(self.busy_until) } else { self.busy_until }
    }

    pub fn deliver(&mut self, packet: Vec<u8>) {
        if self.socket.len() < SOCKET_PACKETS || self.pace.each_packet.is_zero() {
            self.socket.push_back(packet);
        }
    }

    /// Reads packets, and then looks at the timers.
    pub fn begin_round(&mut self, trust: &TrustStore, now: Now) {
        let mut spent = Duration::ZERO;
        while let Some(packet) = self.socket.pop_front_if(|_| spent < READ_FOR) {
            self.engine.receive(ROUTER, &packet, trust, now);
            spent += self.pace.each_packet;
        }
        self.busy_until = now.mono + spent.max(self.pace.wait);
        if self.socket.is_empty() || now.mono - self.advanced > TIMERS_WAIT {
            self.advanced = now.mono;
            self.engine.advance(now);
        }
    }
}
