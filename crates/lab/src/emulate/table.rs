//! The faults in force, in a file that every process of the lab maps.

use std::io;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Acquire, Release};

use tessa_check::history::Nanos;
use tessa_clock::Clock;

use super::SharedWords;
use crate::scenario::{Degradation, Noise};
use crate::topology::Capacity;

const FORMAT: u64 = u64::from_be_bytes(*b"faults\0\x04");
/// The format, the number of link ends, and the next two. A node that finds those unchanged need
/// not read its own slots, each of which lies on a page that it has not touched.
const HEADER_WORDS: usize = 4;
const LINK_CHANGES: usize = 2;
const CLOCK_CHANGES: usize = 3;

const END_WORDS: usize = 17;
const CUT: usize = 0;
const DEGRADED: usize = 1;
const DEGRADATION: usize = 2;
const NOISE: usize = 13;

const NODE_WORDS: usize = 3;
const ISOLATED: usize = 0;
const LYING: usize = 1;
const CLOCK_OFFSET: usize = 2;

/// A slot for each link end and each node. A link end's slot is about what that end *sends*.
///
/// The far end applies it, so on many machines each one's table needs every link fault.
/// Clones share the table. A slot or node beyond the table's size is a bug, and panics.
#[derive(Clone, Debug)]
pub struct FaultTable {
    words: Arc<SharedWords>,
    nodes_at: usize,
}

impl FaultTable {
    /// Makes a table with no faults.
    pub fn create(path: &Path, ends: usize, nodes: usize) -> io::Result<FaultTable> {
        let words =
            SharedWords::create(path, HEADER_WORDS + ends * END_WORDS + nodes * NODE_WORDS)?;
        words[1].store(ends as u64, Release);
        words[0].store(FORMAT, Release);
        FaultTable::open(path)
    }

    /// Maps a table that [`create`](Self::create) made.
    pub fn open(path: &Path) -> io::Result<FaultTable> {
        let words = SharedWords::open(path)?;
        match &words[..] {
            [format, ends, ..] if format.load(Acquire) == FORMAT => {
                let nodes_at = HEADER_WORDS + ends.load(Acquire) as usize * END_WORDS;
                Ok(FaultTable { words: Arc::new(words), nodes_at })
            }
            _ => Err(io::Error::other(format!("{} is not a fault table", path.display()))),
        }
    }

    /// How often a cut, a degradation, noise or an isolation has been set.
    #[inline]
    pub fn link_changes(&self) -> u64 {
        self.words[LINK_CHANGES].load(Acquire)
    }

    /// Drops everything that an end sends, or stops doing so.
    pub fn set_cut(&self, slot: usize, cut: bool) {
        self.end(slot)[CUT].store(cut.into(), Release);
        self.words[LINK_CHANGES].fetch_add(1, Release);
    }

    /// Whether everything that an end sends is dropped.
    #[inline]
    pub fn is_cut(&self, slot: usize) -> bool {
        self.end(slot)[CUT].load(Acquire) != 0
    }

    /// Degrades what an end sends, or stops doing so.
    pub fn set_degradation(&self, slot: usize, degradation: Option<Degradation>) {
        let end = self.end(slot);
        if let Some(d) = degradation {
            let numbers = [d.loss, d.corrupt, d.duplicate, d.reorder, d.bad_hop, d.delay_ms];
            let sizes = [d.mtu, d.datagram_mtu].map(|mtu| mtu.map_or(u64::MAX, u64::from));
            let capacity = [d.capacity.bandwidth_mbit, d.capacity.queue_ms];
            let capacity = capacity.map(|number| number.unwrap_or(f64::NAN).to_bits());
            let values = numbers.map(f64::to_bits).into_iter().chain(sizes).chain(capacity);
            let values = values.chain([d.hostile.into()]);
            end[DEGRADATION..]
                .iter()
                .zip(values)
                .for_each(|(word, value)| word.store(value, Release));
        }
        end[DEGRADED].store(degradation.is_some().into(), Release);
        self.words[LINK_CHANGES].fetch_add(1, Release);
    }

    /// What happens to what an end sends.
    #[inline]
    pub fn degradation(&self, slot: usize) -> Option<Degradation> {
        let end = self.end(slot);
        let word = |index: usize| end[DEGRADATION + index].load(Acquire);
        let number = |index| f64::from_bits(word(index));
        let stated = |index| Some(number(index)).filter(|number| !number.is_nan());
        (end[DEGRADED].load(Acquire) != 0).then(|| Degradation {
            loss: number(0),
            corrupt: number(1),
            duplicate: number(2),
            reorder: number(3),
            bad_hop: number(4),
            delay_ms: number(5),
            mtu: word(6).try_into().ok(),
            datagram_mtu: word(7).try_into().ok(),
            capacity: Capacity { bandwidth_mbit: stated(8), queue_ms: stated(9) },
            hostile: word(10) != 0,
        })
    }

    /// Drops what an end sends in bursts from a time on, or stops doing so.
    pub fn set_noise(&self, slot: usize, noise: Option<(Noise, Nanos)>) {
        Noise::store(&self.end(slot)[NOISE..], noise);
        self.words[LINK_CHANGES].fetch_add(1, Release);
    }

    /// The noise on what an end sends, and when it began.
    pub fn noise(&self, slot: usize) -> Option<(Noise, Nanos)> {
        Noise::load(&self.end(slot)[NOISE..])
    }

    /// Cuts a node off from all routers and replicas, or joins it again.
    pub fn set_isolated(&self, node: usize, isolated: bool) {
        self.node(node)[ISOLATED].store(isolated.into(), Release);
        self.words[LINK_CHANGES].fetch_add(1, Release);
    }

    /// Whether a node is cut off from all routers and replicas.
    #[inline]
    pub fn is_isolated(&self, node: usize) -> bool {
        self.node(node)[ISOLATED].load(Acquire) != 0
    }

    /// Has a replica put bad segments into its answers, or stop.
    pub fn set_lying(&self, node: usize, lying: bool) {
        let changes = (self.node(node)[LYING].load(Acquire) >> 1) + 1;
        self.node(node)[LYING].store(changes << 1 | u64::from(lying), Release);
    }

    /// Whether a replica puts bad segments into its answers.
    pub fn is_lying(&self, node: usize) -> bool {
        self.honest_spell(node).is_none()
    }

    /// Unless a replica lies: a number that stays the same until it does.
    pub fn honest_spell(&self, node: usize) -> Option<u64> {
        Some(self.node(node)[LYING].load(Acquire)).filter(|word| word & 1 == 0)
    }

    /// Shifts a node's wall clock.
    pub fn set_clock_offset_ns(&self, node: usize, offset_ns: i64) {
        self.node(node)[CLOCK_OFFSET].store(offset_ns.cast_unsigned(), Release);
        self.words[CLOCK_CHANGES].fetch_add(1, Release);
    }

    /// How far a node's wall clock is shifted.
    pub fn clock_offset_ns(&self, node: usize) -> i64 {
        match self.words[CLOCK_CHANGES].load(Acquire) {
            0 => 0,
            _ => self.node(node)[CLOCK_OFFSET].load(Acquire).cast_signed(),
        }
    }

    /// A clock that follows a node's offset.
    pub fn clock(&self, node: usize) -> Clock {
        let table = self.clone();
        Clock::skewed(move || table.clock_offset_ns(node))
    }

    #[inline]
    fn end(&self, slot: usize) -> &[AtomicU64] {
        &self.words[HEADER_WORDS..self.nodes_at][slot * END_WORDS..][..END_WORDS]
    }

    #[inline]
    fn node(&self, node: usize) -> &[AtomicU64] {
        &self.words[self.nodes_at + node * NODE_WORDS..][..NODE_WORDS]
    }
}

/// In a table it takes four words: when it began, or 0, and then what it is.
impl Noise {
    pub(super) fn store(words: &[AtomicU64], noise: Option<(Noise, Nanos)>) {
        if let Some((Noise { burst_ms, every_s, seed }, _)) = noise {
            let values = [burst_ms.to_bits(), every_s.to_bits(), seed];
            words[1..].iter().zip(values).for_each(|(word, value)| word.store(value, Release));
        }
        words[0].store(noise.map_or(0, |(_, since)| since), Release);
    }

    pub(super) fn load(words: &[AtomicU64]) -> Option<(Noise, Nanos)> {
        let [since, burst, every, seed] = [0, 1, 2, 3].map(|n| words[n].load(Acquire));
        let [burst_ms, every_s] = [burst, every].map(f64::from_bits);
        (since > 0).then_some((Noise { burst_ms, every_s, seed }, since))
    }
}
