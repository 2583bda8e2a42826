//! A queue of words from one node to the collector, in a file that both map.
//!
//! Writing takes no system call and wakes nobody, and what was written survives a SIGKILL.
//! An empty queue starts again at its first word, so however large it is, it takes only as much
//! memory as its longest backlog.

use std::io;
use std::path::Path;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};

use crate::emulate::SharedWords;

/// One end of a queue. There is one writer and one reader at a time.
pub struct Ring(SharedWords);

const FORMAT: u64 = u64::from_be_bytes(*b"notes\0\0\x01");
// The writer's words and the reader's lie in different cache lines.
const WRITTEN: usize = 1;
const DROPPED: usize = 2;
/// Where the writer went on when it last found the queue empty.
const REWOUND: usize = 3;
const READ: usize = 8;
const SAMPLING: usize = 9;
const HEADER: usize = 16;
/// The writer loads the word so far ahead: two cache lines.
const AHEAD: usize = 16;

impl Ring {
    /// Makes an empty queue of at least `words`.
    pub fn create(path: &Path, words: usize) -> io::Result<Ring> {
        let words = SharedWords::create(path, HEADER + words.next_power_of_two())?;
        words[0].store(FORMAT, Release);
        Ok(Ring(words))
    }

    /// Maps a queue, and goes on where the last user of this end stopped.
    pub fn open(path: &Path) -> io::Result<Ring> {
        let words = SharedWords::open(path)?;
        let fits = words.len().checked_sub(HEADER).is_some_and(usize::is_power_of_two);
        if !fits || words[0].load(Acquire) != FORMAT {
            return Err(io::Error::other(format!("{} is not a queue of notes", path.display())));
        }
        Ok(Ring(words))
    }

    /// Adds all of `words`, or none if there is no room.
    #[inline]
    pub fn push(&self, words: &[u64]) -> bool {
        let (slots, mut written) = (self.slots(), self.0[WRITTEN].load(Relaxed) as usize);
        let mut read = self.0[READ].load(Acquire).max(self.0[REWOUND].load(Relaxed)) as usize;
        if read >= written {
            read = read.next_multiple_of(slots.len());
            written = read;
            self.0[REWOUND].store(read as u64, Release);
        }
        let fits = written + words.len() <= read + slots.len();
        if fits {
            for (at, word) in (written..).zip(words) {
                slots[at & (slots.len() - 1)].store(*word, Relaxed);
            }
            self.0[WRITTEN].store((written + words.len()) as u64, Release);
            let ahead = (written + words.len() + AHEAD) & (slots.len() - 1);
            tessa_underlay::prefetch(&slots[ahead]);
        }
        fits
    }

    /// Has the writer fault in the pages of the first so many `words`, which changes none.
    pub fn touch(&self, words: usize) {
        const PER_PAGE: usize = 512;
        let slots = self.slots().iter().take(words).step_by(PER_PAGE);
        slots.for_each(|slot| slot.store(slot.load(Relaxed), Relaxed));
    }

    /// Like [`push`](Self::push), but lets the reader know of what does not fit.
    pub fn push_or_drop(&self, words: &[u64]) {
        if !self.push(words) {
            self.0[DROPPED].fetch_add(1, Release);
        }
    }

    /// Adds to `words` what follows the `seen` ones, but at `most` so many. Returns whether that was all.
    #[inline]
    pub fn peek(&self, seen: usize, words: &mut Vec<u64>, most: usize) -> bool {
        let all = self.0[WRITTEN].load(Acquire);
        let (from, slots) = (self.first() + seen as u64, self.slots());
        let until = all.min(from + most as u64);
        words.extend((from..until).map(|at| slots[at as usize & (slots.len() - 1)].load(Relaxed)));
        until == all
    }

    /// Removes so many words, which the reader has seen.
    #[inline]
    pub fn remove(&self, count: usize) {
        if count > 0 {
            self.0[READ].store(self.first() + count as u64, Release);
        }
    }

    #[inline]
    fn first(&self) -> u64 {
        self.0[READ].load(Relaxed).max(self.0[REWOUND].load(Acquire))
    }

    /// How many words it holds at most.
    pub fn capacity(&self) -> usize {
        self.slots().len()
    }

    /// Whether anything was dropped since the last call.
    pub fn take_dropped(&self) -> bool {
        self.0[DROPPED].load(Acquire) > 0 && self.0[DROPPED].swap(0, Acquire) > 0
    }

    /// The reader wants one packet in so many; 0 for none.
    pub fn sampling(&self) -> &AtomicU64 {
        &self.0[SAMPLING]
    }

    #[inline]
    fn slots(&self) -> &[AtomicU64] {
        &self.0[HEADER..]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn take(ring: &Ring, words: &mut Vec<u64>, most: usize) {
        let mut seen = Vec::new();
        (0..2).for_each(|_| _ = ring.peek(seen.len(), &mut seen, most / 2));
        ring.remove(seen.len());
        words.extend(seen);
    }

    #[test]
    fn words_outlive_their_writer_and_a_full_queue_refuses() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("notes");
        let reader = Ring::create(&path, 4).unwrap();
        let mut words = Vec::new();
        for round in 0..3 {
            assert!(Ring::open(&path).unwrap().push(&[round; 3]));
            Ring::open(&path).unwrap().push_or_drop(&[9, 9]);
            take(&reader, &mut words, 4);
            assert!(reader.take_dropped() && !reader.take_dropped());
        }
        assert_eq!(words, [0, 0, 0, 1, 1, 1, 2, 2, 2]);
    }

    #[test]
    fn a_reader_that_races_the_writer_gets_every_word_in_order() {
        let folder = tempfile::tempdir().unwrap();
        let ring = Ring::create(&folder.path().join("notes"), 256).unwrap();
        let mut words = Vec::new();
        std::thread::scope(|scope| {
            scope.spawn(|| {
                for n in (0..60_000).step_by(3) {
                    while !ring.push(&[n, n + 1, n + 2]) {
                        std::thread::yield_now();
                    }
                }
            });
            while words.len() < 60_000 {
                take(&ring, &mut words, 100);
                std::thread::yield_now();
            }
        });
        assert!(words.into_iter().eq(0..60_000));
    }
}
