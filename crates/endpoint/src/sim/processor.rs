//! Cores that several processes share, what their work costs, and how long they batch for it.

use std::collections::VecDeque;
use std::time::Duration;

use tessa_clock::Mono;

use super::node::NodeId;

/// As in the underlay: with so much of a machine idle its nodes wait as usual, and with so little they
/// wait longest.
const IDLE: (f64, f64) = (0.36, 0.03);
/// Also as there: how often they look, and the time constants with which their wait follows on a full
/// machine and on any other.
const LOOK_EVERY: Duration = Duration::from_millis(150);
const SETTLES_IN: (Duration, Duration) = (Duration::from_millis(375), Duration::from_millis(700));

/// A machine, on which processes take turns at the cores. The lab comes near that by giving busy nodes more weight.
#[derive(Clone, Copy, Debug)]
pub(super) struct Machine {
    /// How many rounds run at a time.
    pub cores: usize,
    /// What it costs to wake up, and to send nearly empty buffers.
    pub each_round: Duration,
    /// What a router spends on a packet that it reads. A host spends twice that, also on one that it sends.
    pub each_packet: Duration,
    /// How long nodes let packets gather while the machine has time to spare, and once it is full.
    pub waits: [Duration; 2],
}

pub(super) struct Processor {
    pub machine: Machine,
    /// How long its nodes let packets gather at present.
    pub wait: Duration,
    /// All that it has spent on packets.
    pub packet_work: Duration,
    running: usize,
    /// The processes that wait for a core.
    pub queue: VecDeque<NodeId>,
    /// When the wait last changed, and the work since.
    looked: (Mono, Duration),
}

impl Processor {
    pub fn new(machine: Machine, now: Mono) -> Processor {
        let (packet_work, running, queue) = Default::default();
        let (wait, looked) = ((machine.waits[0] + machine.waits[1]) / 2, (now, Duration::ZERO));
        Processor { machine, wait, packet_work, running, queue, looked }
    }

    /// The next node to get a core, if one is free.
    pub fn dispatch(&mut self) -> Option<NodeId> {
        let node = self.queue.pop_front_if(|_| self.running < self.machine.cores)?;
        self.running += 1;
        Some(node)
    }

    /// A round that took `cost` has ended.
    pub fn release(&mut self, cost: Duration, now: Mono) {
        self.running -= 1;
        self.looked.1 += cost;
        let (span, [usual, longest]) = (now - self.looked.0, self.machine.waits);
        if span < LOOK_EVERY || usual == longest {
            return;
        }
        let work = std::mem::replace(&mut self.looked, (now, Duration::ZERO)).1;
        let idle = 1.0 - work.div_duration_f64(span) / self.machine.cores as f64;
        let crowding = ((IDLE.0 - idle) / (IDLE.0 - IDLE.1)).clamp(0.0, 1.0);
        let wanted = usual.mul_f64(longest.div_duration_f64(usual).powf(crowding));
        let constant = if idle < IDLE.1 { SETTLES_IN.0 } else { SETTLES_IN.1 };
        let share = 1.0 - (-span.div_duration_f64(constant)).exp();
        self.wait = self.wait.mul_f64(wanted.div_duration_f64(self.wait).powf(share));
    }

    /// How much of the wait is for lack of a free core.
    pub fn extra_wait(&self) -> Duration {
        self.wait.saturating_sub(self.machine.waits[0])
    }
}
