//! A host's end of its queue to the collector.

use std::hash::BuildHasher;
use std::time::Duration;

use anyhow::Result;
use foldhash::quality::FixedState;
use foldhash::{HashMap, HashSet};
use tessa_check::history::{Fact, Nanos, SECOND};
use tessa_check::{End, Name};
use tessa_path::{Path, Segment};

use super::lateness::Lateness;
use crate::LabDir;
use crate::layout::Node;
use crate::load::note::{Note, Packed};
use crate::load::ring::Ring;
use crate::load::tap::ring_path;

/// Writes notes. None is dropped: if the queue is full, the host waits, and its messages are late.
pub struct Pen {
    /// The host's name.
    pub name: String,
    /// How often it found the queue full.
    pub waits: u64,
    /// When the host last took the endpoint's events. What it takes next happened after that.
    pub events_taken: Nanos,
    pub lateness: Lateness,
    ring: Ring,
    packed: Packed,
    /// By a hash of their hops.
    paths: HashMap<u64, u32>,
    /// Hashes of the segments that were shown lately.
    shown: HashSet<u64>,
    sample_every: Nanos,
    next_sample: [Nanos; 2],
}

/// Where a host got a segment that it shows to the checker.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Source {
    /// A message has just left on a path made from it.
    InUse,
    /// A lookup handed it to the application.
    Lookup,
}

/// How many samples a second the hosts of one machine show from each source.
const SAMPLES_PER_S: u64 = 20;
/// So many words enter the queue at a time, unless they are flushed sooner.
const TOGETHER: usize = 64;
const MAX_SHOWN: usize = 4096;

impl Pen {
    /// `hosts` share the checker's attention.
    pub fn open(dir: &LabDir, node: &Node, hosts: usize) -> Result<Pen> {
        let sample_every = hosts as u64 * SECOND / SAMPLES_PER_S;
        Ok(Pen {
            name: node.name.clone(),
            waits: 0,
            events_taken: 0,
            lateness: Lateness::default(),
            ring: Ring::open(&ring_path(dir, node))?,
            packed: Packed::default(),
            paths: HashMap::default(),
            shown: HashSet::default(),
            sample_every,
            next_sample: [0; 2],
        })
    }

    #[inline(always)]
    pub fn note(&mut self, t: Nanos, note: Note) {
        self.packed.add(t, note);
        if self.packed.words().len() >= TOGETHER {
            self.flush();
        }
    }

    /// Puts the notes in the queue, where they outlast the host. That must precede whatever others could see of them.
    pub fn flush(&mut self) {
        let words = self.packed.words();
        while !words.is_empty() && !self.ring.push(words) && words.len() <= self.ring.capacity() {
            self.waits += 1;
            std::thread::sleep(Duration::from_millis(1));
        }
        self.packed.clear();
    }

    #[inline(always)]
    pub fn fact(&mut self, t: Nanos, fact: Fact) {
        self.note(t, Note::Fact(fact));
    }

    /// Touches the memory for the notes of so many `messages`, each way.
    pub fn make_room(&self, messages: usize) {
        const WORDS: usize = 8;
        self.ring.touch(WORDS * messages);
    }

    /// The number of a path that a message has just left on. A new one is introduced.
    #[inline]
    pub fn path(&mut self, t: Nanos, path: &Path) -> u32 {
        let next = self.paths.len() as u32;
        let number = *self.paths.entry(FixedState::default().hash_one(path.hops())).or_insert(next);
        if number == next {
            let leaving = path.hops().iter().filter(|hop| hop.egress != 0);
            let exits = leaving.map(|hop| End(Name(hop.isd_as.0), hop.egress)).collect();
            self.fact(t, Fact::Path { path: number, exits });
        }
        number
    }

    /// Shows the segments of a path that a message has just left on, if it is this host's turn.
    #[inline]
    pub fn show_in_turn(&mut self, t: Nanos, path: &Path) {
        if self.is_sample_due(t, Source::InUse) {
            path.segments().for_each(|segment| self.show(t, segment, Source::InUse));
        }
    }

    /// Whether it is this host's turn to show segments. A true answer uses the turn up.
    #[inline]
    pub fn is_sample_due(&mut self, t: Nanos, source: Source) -> bool {
        let next = &mut self.next_sample[source as usize];
        let (due, first) = (t >= *next, *next == 0);
        if due {
            // Hosts start together, so their turns are spread out.
            *next = t + fastrand::u64(..=2 * self.sample_every);
        }
        due && !first
    }

    /// Has the checker verify a segment.
    pub fn show(&mut self, t: Nanos, segment: &Segment, source: Source) {
        // A host may stall between the endpoint's look at the clock and this one.
        let t = if (self.events_taken..=t).contains(&segment.expiry().0) {
            self.events_taken
        } else {
            t
        };
        let (node, bytes) = (self.name.clone(), segment.bytes().to_vec());
        self.fact(t, Fact::Segment { node, bytes, in_use: source == Source::InUse });
    }

    /// Like [`show`](Self::show) for a lookup's segment, unless it was shown this way lately.
    pub fn show_once(&mut self, t: Nanos, segment: &Segment) {
        if self.shown.len() >= MAX_SHOWN {
            self.shown.clear();
        }
        if self.shown.insert(FixedState::default().hash_one(segment.bytes())) {
            self.show(t, segment, Source::Lookup);
        }
    }
}
