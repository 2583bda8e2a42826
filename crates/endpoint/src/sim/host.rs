//! A host's round, as the driver plays it.

use std::time::Duration;

use tessa_clock::{Mono, Now};
use tessa_trust::TrustStore;
use tessa_wire::notice::Load;

use super::node::Round;
use crate::{Engine, Submission};

/// As in the driver: the longest that timers wait for a backlog to be read.
const TIMERS_WAIT: Duration = Duration::from_millis(200);

pub(super) struct Host {
    pub engine: Engine,
    /// What its application has to send once it gets a core, and the deadlines.
    pub submissions: Vec<(Submission, Mono)>,
    advanced: Mono,
}

impl Host {
    pub fn new(engine: Engine) -> Host {
        Host { engine, submissions: Vec::new(), advanced: Mono(0) }
    }

    /// Reads packets, looks at the timers, and takes what the application has to send.
    pub fn begin(&mut self, round: &Round, trust: &TrustStore, now: Now) {
        if !round.extra_wait.is_zero() {
            self.engine.set_extra_wait(round.extra_wait);
        }
        for (packet, load) in &round.packets {
            self.engine.set_backlog(*load);
            self.engine.receive(packet.route.remote, &packet.bytes, trust, now);
        }
        if round.is_drained {
            self.engine.set_backlog(Load::IDLE)
        }
        if round.is_drained || now.mono - self.advanced > TIMERS_WAIT {
            self.advanced = now.mono;
            self.engine.advance(now);
        }
        for (submission, deadline) in self.submissions.drain(..) {
            self.engine.submit_until(submission, deadline, now);
        }
    }
}
