//! The machines' lines and the counts of traffic, in a file that every process of the lab maps.

use std::io;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};

use tessa_check::history::Nanos;

use super::counts::Counts;
use crate::emulate::SharedWords;
use crate::scenario::{Direction, Line, MachineSpec, Noise};

/// Each part has its own cache lines, since different processes write to it.
const PART_WORDS: usize = 16;
// The first part is the header.
const MACHINES: usize = 0;
const DROP_CHANGES: usize = 1;
/// Then each machine has one for each queue, and one for its bursts. Last each node has its counts.
const MACHINE_PARTS: usize = 3;
const BURSTS: usize = 2;

const VERSION: usize = 0;
/// The first two are `f64`s, and 0 for no limit.
const NANOS_PER_BYTE: usize = 1;
const NANOS_PER_DATAGRAM: usize = 2;
const DEPTH: usize = 3;
/// When each rate has caught up with all that the queue took.
const BYTES_DONE_AT: usize = 4;
const DATAGRAMS_DONE_AT: usize = 5;
const BYTES: usize = 6;
const DATAGRAMS: usize = 7;
const OVERFLOWS: usize = 8;
const LONGEST_WAIT: usize = 9;

/// Clones share the table. A machine or node beyond its size is a bug, and panics.
#[derive(Clone, Debug)]
pub struct MachineTable {
    words: Arc<SharedWords>,
    machines: usize,
}

/// One of a machine's two queues. Those for sending sort first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct QueueId {
    direction: usize,
    machine: usize,
}

/// What one queue has been offered since the lab started.
#[derive(Clone, Copy, Debug, Default)]
pub struct Carried {
    /// Whole IP packets.
    pub bytes: u64,
    /// Their number.
    pub datagrams: u64,
    /// Those that found it full.
    pub overflows: u64,
    /// The longest that one has waited in it.
    pub longest_wait: Nanos,
}

impl QueueId {
    pub fn new(machine: usize, direction: Direction) -> QueueId {
        QueueId { direction: direction as usize, machine }
    }
}

impl MachineTable {
    /// Makes a table in which the machines have their own lines, and nothing is counted yet.
    pub fn create(path: &Path, machines: &[MachineSpec], nodes: usize) -> io::Result<MachineTable> {
        let parts = 1 + machines.len() * MACHINE_PARTS + nodes;
        let words = SharedWords::create(path, parts * PART_WORDS)?;
        words[MACHINES].store(machines.len() as u64, Release);
        let table = MachineTable { words: Arc::new(words), machines: machines.len() };
        for (at, machine) in machines.iter().enumerate() {
            Direction::BOTH.into_iter().for_each(|way| table.set_line(at, way, machine.line));
        }
        Ok(table)
    }

    /// Maps a table that [`create`](Self::create) made.
    pub fn open(path: &Path) -> io::Result<MachineTable> {
        let words = SharedWords::open(path)?;
        Ok(MachineTable {
            machines: words[MACHINES].load(Acquire) as usize,
            words: Arc::new(words),
        })
    }

    /// Gives a queue this line. If that is a change, it is emptied, and routers offer it again what
    /// they hold for it.
    pub fn set_line(&self, machine: usize, direction: Direction, line: Line) {
        let queue = self.queue(QueueId::new(machine, direction));
        let per_byte = line.capacity.bandwidth_mbit.map_or(0.0, |mbit| 8e3 / mbit);
        let per_datagram = line.datagrams_per_s.map_or(0.0, |rate| 1e9 / rate);
        let mut is_change = false;
        for (word, value) in [
            (NANOS_PER_BYTE, per_byte.to_bits()),
            (NANOS_PER_DATAGRAM, per_datagram.to_bits()),
            (DEPTH, line.capacity.queue().as_nanos() as u64),
        ] {
            is_change |= queue[word].swap(value, Relaxed) != value;
        }
        if is_change {
            queue[BYTES_DONE_AT].store(0, Relaxed);
            queue[DATAGRAMS_DONE_AT].store(0, Relaxed);
            queue[VERSION].fetch_add(1, Release);
        }
    }

    /// A number that changes with a queue's line.
    pub(super) fn version(&self, id: QueueId) -> u64 {
        self.queue(id)[VERSION].load(Acquire)
    }

    /// Counts an IP packet of so many `bytes` as offered to a queue.
    #[inline]
    pub(super) fn count_offer(&self, id: QueueId, bytes: usize) {
        let queue = self.queue(id);
        queue[BYTES].fetch_add(bytes as u64, Relaxed);
        queue[DATAGRAMS].fetch_add(1, Relaxed);
    }

    /// When an IP packet of so many `bytes` that joins a queue `now` has passed its line. `None` if it
    /// finds the queue full.
    #[inline]
    pub(super) fn enqueue(&self, id: QueueId, now: Nanos, bytes: usize) -> Option<Nanos> {
        let queue = self.queue(id);
        let word = |at: usize| queue[at].load(Relaxed);
        let wait = word(BYTES_DONE_AT).max(word(DATAGRAMS_DONE_AT)).saturating_sub(now);
        if wait > word(DEPTH) {
            queue[OVERFLOWS].fetch_add(1, Relaxed);
            return None;
        }
        if wait > word(LONGEST_WAIT) {
            queue[LONGEST_WAIT].fetch_max(wait, Relaxed);
        }
        let take = |done_at: usize, each: usize, count: usize| {
            let own = (f64::from_bits(word(each)) * count as f64).round() as Nanos;
            if own == 0 {
                return now;
            }
            let after = |before: Nanos| before.max(now) + own;
            let (Ok(before) | Err(before)) =
                queue[done_at].fetch_update(Relaxed, Relaxed, |it| Some(after(it)));
            after(before)
        };
        let by_bytes = take(BYTES_DONE_AT, NANOS_PER_BYTE, bytes);
        Some(by_bytes.max(take(DATAGRAMS_DONE_AT, NANOS_PER_DATAGRAM, 1)))
    }

    /// By machine: what it has sent, and what it was sent.
    pub fn carried(&self) -> Vec<[Carried; 2]> {
        let carried = |id| {
            let [bytes, datagrams, overflows, longest_wait] =
                [BYTES, DATAGRAMS, OVERFLOWS, LONGEST_WAIT]
                    .map(|it| self.queue(id)[it].load(Relaxed));
            Carried { bytes, datagrams, overflows, longest_wait }
        };
        let both = |machine| Direction::BOTH.map(|way| carried(QueueId::new(machine, way)));
        (0..self.machines).map(both).collect()
    }

    /// Begins the count of each queue's longest wait anew.
    pub fn forget_waits(&self) {
        for id in (0..self.machines).flat_map(|at| Direction::BOTH.map(|way| QueueId::new(at, way)))
        {
            self.queue(id)[LONGEST_WAIT].store(0, Relaxed);
        }
    }

    /// Drops a machine's datagrams in bursts from a time on, or stops doing so.
    pub fn set_drops(&self, machine: usize, drops: Option<(Noise, Nanos)>) {
        Noise::store(self.machine(machine, BURSTS), drops);
        self.words[DROP_CHANGES].fetch_add(1, Release);
    }

    /// A machine's bursts, and when they began.
    pub(super) fn drops(&self, machine: usize) -> Option<(Noise, Nanos)> {
        Noise::load(self.machine(machine, BURSTS))
    }

    /// How often bursts have been set.
    #[inline]
    pub(super) fn drop_changes(&self) -> u64 {
        self.words[DROP_CHANGES].load(Acquire)
    }

    /// Adds to what a node has counted.
    #[inline]
    pub fn add(&self, node: usize, counts: &Counts) {
        let words = self.part(1 + self.machines * MACHINE_PARTS + node);
        for (word, count) in words.iter().zip(counts.0).filter(|(_, count)| *count > 0) {
            word.fetch_add(count, Relaxed);
        }
    }

    /// What all nodes together have counted.
    pub fn counts(&self) -> Counts {
        let mut sums = Counts::default();
        for node in self.words.chunks(PART_WORDS).skip(1 + self.machines * MACHINE_PARTS) {
            sums.0.iter_mut().zip(node).for_each(|(sum, word)| *sum += word.load(Relaxed));
        }
        sums
    }

    #[inline]
    fn queue(&self, id: QueueId) -> &[AtomicU64] {
        self.machine(id.machine, id.direction)
    }

    #[inline]
    fn machine(&self, machine: usize, part: usize) -> &[AtomicU64] {
        assert!(machine < self.machines, "there is no machine {machine}");
        self.part(1 + machine * MACHINE_PARTS + part)
    }

    #[inline]
    fn part(&self, at: usize) -> &[AtomicU64] {
        const { assert!(size_of::<Counts>() <= PART_WORDS * size_of::<u64>()) };
        &self.words[at * PART_WORDS..][..PART_WORDS]
    }
}
