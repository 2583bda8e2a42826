//! Cores that several processes share, what their work costs, and how long they batch for it.

use std::collections::BTreeSet;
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

/// The cores that processes wait for. Routers go first, and then whichever process has had
/// least. So an overload queues in the busiest hosts, as it does in the lab.
#[derive(Clone, Copy, Debug)]
pub(super) struct Cores {
    /// How many rounds run at a time.
    pub count: usize,
    /// What it costs to wake up, and to send nearly empty buffers.
    pub each_round: Duration,
    /// What a router spends on a packet that it reads. A host spends twice that, also on one that it sends.
    pub each_packet: Duration,
    /// What a host spends on each entry that it [scans](crate::Stats::scanned).
    pub each_entry: Duration,
    /// How long nodes let packets gather while the machine has time to spare, and once it is full.
    pub waits: [Duration; 2],
}

pub(super) struct Processor {
    pub cores: Cores,
    /// How long its nodes let packets gather at present.
    pub wait: Duration,
    /// All that it has spent, and what of that was on packets.
    pub used: Duration,
    pub packet_work: Duration,
    running: usize,
    /// The processes that wait for a core, each with the time that it has had, and that of the last to
    /// get one. Sleep earns nothing beyond that.
    queue: BTreeSet<(Duration, Mono, NodeId)>,
    floor: Duration,
    /// When the wait last changed, and the work since.
    looked: (Mono, Duration),
}

impl Processor {
    pub fn new(cores: Cores, now: Mono) -> Processor {
        let (used, packet_work, running, queue, floor) = Default::default();
        let (wait, looked) = ((cores.waits[0] + cores.waits[1]) / 2, (now, Duration::ZERO));
        Processor { cores, wait, used, packet_work, running, queue, floor, looked }
    }

    /// Puts a node in line. One that is no router has `had` so much.
    pub fn enqueue(&mut self, node: NodeId, had: Option<&mut Duration>, now: Mono) {
        let had = had.map_or(Duration::ZERO, |had| {
            *had = self.floor.max(*had);
            *had
        });
        self.queue.insert((had, now, node));
    }

    /// The next node to get a core, if one is free.
    pub fn dispatch(&mut self) -> Option<NodeId> {
        let (had, _, node) =
            (self.running < self.cores.count).then(|| self.queue.pop_first())??;
        (self.running, self.floor) = (self.running + 1, self.floor.max(had));
        Some(node)
    }

    /// A round that took `cost` has ended.
    pub fn release(&mut self, cost: Duration, now: Mono) {
        self.running -= 1;
        self.looked.1 += cost;
        let (span, [usual, longest]) = (now - self.looked.0, self.cores.waits);
        if span < LOOK_EVERY || usual == longest {
            return;
        }
        let work = std::mem::replace(&mut self.looked, (now, Duration::ZERO)).1;
        let idle = 1.0 - work.div_duration_f64(span) / self.cores.count as f64;
        let crowding = ((IDLE.0 - idle) / (IDLE.0 - IDLE.1)).clamp(0.0, 1.0);
        let wanted = usual.mul_f64(longest.div_duration_f64(usual).powf(crowding));
        let constant = if idle < IDLE.1 { SETTLES_IN.0 } else { SETTLES_IN.1 };
        let share = 1.0 - (-span.div_duration_f64(constant)).exp();
        self.wait = self.wait.mul_f64(wanted.div_duration_f64(self.wait).powf(share));
    }

    /// How much of the wait is for lack of a free core.
    pub fn extra_wait(&self) -> Duration {
        self.wait.saturating_sub(self.cores.waits[0])
    }
}
