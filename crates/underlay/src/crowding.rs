//! How long a wait the machine needs.
//!
//! Nodes that share a machine spend most of it on waking up, and a longer wait means fewer
//! wake-ups. Each node reads the same idle time, so together they keep some of the machine spare
//! with the shortest wait that does so.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::time::Duration;

use nix::unistd::{SysconfVar, sysconf};
use tessa_clock::Mono;

const LONGEST_WAIT: Duration = Duration::from_millis(32);
/// The share of the machine to keep idle, for the work that a fault brings.
const SPARE: f64 = 0.15;
/// With too little spare, the wait grows by this many times the shortfall at each look. With too
/// much, it shrinks by so many times the excess each second.
const RISE: f64 = 3.0;
const FALL_PER_S: f64 = 5.0;
/// How often to look at the machine, and how often while it is full.
const LOOK_EVERY: Duration = Duration::from_millis(150);
const LOOK_AGAIN: Duration = Duration::from_millis(50);
/// A reading older than this says little of the present.
const STALE: Duration = Duration::from_millis(500);
/// A round that begins so late had to queue for a core. Until one does, others' work is no reason
/// to wait longer.
const QUEUED: Duration = Duration::from_micros(250);
/// A round that begins so late lengthens the wait by this factor at once. A node that is held to
/// a few cores starves on an idle machine too.
const STARVED: Duration = Duration::from_millis(3);
const STARVED_RISE: f64 = 1.1;

/// Says how long the machine's cores have been idle, on average, since some fixed moment.
type Gauge = Box<dyn FnMut() -> Option<Duration> + Send>;

/// The longest wait that is in order at present.
pub(crate) struct Crowding {
    usual: Duration,
    wait: Duration,
    gauge: Gauge,
    /// The last look, and what the gauge said.
    looked: (Mono, Option<Duration>),
    look_at: Mono,
    has_queued: bool,
}

impl Crowding {
    /// `usual` is the wait on a machine with time to spare.
    pub fn new(usual: Duration, gauge: Gauge) -> Crowding {
        let (looked, look_at) = ((Mono(0), None), Mono(0));
        Crowding { usual, wait: usual, gauge, looked, look_at, has_queued: false }
    }

    pub fn wait(&self) -> Duration {
        self.wait
    }

    /// How much of the wait is for lack of a free core.
    pub fn extra(&self) -> Duration {
        self.wait - self.usual
    }

    /// Notes a round that began at `now`, so much `late`.
    pub fn note(&mut self, now: Mono, late: Duration) {
        self.has_queued |= late > QUEUED;
        if late > STARVED {
            self.scale(STARVED_RISE);
        }
        if now >= self.look_at && (self.has_queued || self.wait > self.usual) {
            self.look(now);
        }
    }

    fn look(&mut self, now: Mono) {
        let reading = (self.gauge)();
        let (then, before) = std::mem::replace(&mut self.looked, (now, reading));
        let (span, has_queued) = (now - then, std::mem::take(&mut self.has_queued));
        let idle =
            reading.zip(before).map(|(to, from)| to.saturating_sub(from).div_duration_f64(span));
        let idle = idle.unwrap_or(2.0 * SPARE);
        let is_full = idle < SPARE / 3.0;
        if idle < SPARE && has_queued {
            self.scale(1.0 + RISE * (SPARE - idle));
        } else {
            let excess = if idle < SPARE { SPARE } else { (idle - SPARE).min(SPARE) };
            self.scale((-FALL_PER_S * excess * span.as_secs_f64()).exp());
        }
        let is_unsure = span > STALE || is_full && self.wait < LONGEST_WAIT;
        self.look_at = now + if is_unsure { LOOK_AGAIN } else { LOOK_EVERY };
    }

    fn scale(&mut self, factor: f64) {
        self.wait = self.wait.mul_f64(factor).min(LONGEST_WAIT).max(self.usual);
    }
}

/// Linux's count of idle time. Some sandboxes hide it or leave it at zero.
pub(crate) fn system_gauge() -> Gauge {
    let file = File::open("/proc/uptime").ok();
    let cores = sysconf(SysconfVar::_NPROCESSORS_ONLN).ok().flatten();
    Box::new(move || {
        let mut text = [0; 64];
        let len = file.as_ref()?.read_at(&mut text, 0).ok()?;
        let idle: f64 =
            str::from_utf8(&text[..len]).ok()?.split_whitespace().nth(1)?.parse().ok()?;
        Duration::try_from_secs_f64(idle / cores? as f64).ok().filter(|idle| !idle.is_zero())
    })
}

#[cfg(test)]
mod tests {
    use std::sync::{Arc, Mutex};

    use super::*;

    const USUAL: Duration = Duration::from_millis(4);
    const LATE: Duration = Duration::from_millis(1);

    /// One of many like nodes, on a machine that they fill by `work` and, at the usual wait, by
    /// `waking` more.
    struct Node {
        crowding: Crowding,
        idle: Arc<Mutex<Duration>>,
        now: Mono,
    }

    impl Node {
        fn new() -> Node {
            let idle = Arc::new(Mutex::new(Duration::ZERO));
            let gauge = Arc::clone(&idle);
            let gauge = Box::new(move || Some(*gauge.lock().unwrap()));
            Node { crowding: Crowding::new(USUAL, gauge), idle, now: Mono::START }
        }

        /// Returns the machine's idle share at the end.
        fn run(&mut self, ms: u64, work: f64, waking: f64, late: Duration) -> f64 {
            let (end, mut idle) = (self.now + Duration::from_millis(ms), 0.0);
            while self.now < end {
                let wait = self.crowding.wait();
                idle = (1.0 - work - waking * USUAL.div_duration_f64(wait)).max(0.0);
                *self.idle.lock().unwrap() += wait.mul_f64(idle);
                self.now += wait;
                self.crowding.note(self.now, late);
            }
            idle
        }
    }

    #[test]
    fn a_sudden_load_is_met_quickly_and_then_leaves_the_spare_share_idle() {
        let mut node = Node::new();
        assert!(node.run(400, 0.65, 0.8, LATE) > 0.0);
        assert!((node.run(4000, 0.65, 0.8, LATE) - SPARE).abs() < 0.02);
        node.run(3000, 0.2, 0.5, LATE);
        assert_eq!(node.crowding.wait(), USUAL);
    }

    #[test]
    fn a_node_that_gets_its_core_in_time_ignores_a_full_machine() {
        let mut node = Node::new();
        node.run(2000, 1.0, 0.0, Duration::ZERO);
        assert_eq!(node.crowding.wait(), USUAL);
    }

    #[test]
    fn a_starved_node_waits_longer_on_an_idle_machine_too_and_only_meanwhile() {
        let mut node = Node::new();
        node.run(1000, 0.0, 0.0, 2 * STARVED);
        assert!(node.crowding.wait() > LONGEST_WAIT * 3 / 4);
        node.run(4000, 0.0, 0.0, Duration::ZERO);
        assert_eq!(node.crowding.wait(), USUAL);
    }
}
