//! A queue of words from one node to the collector, in a file that both map.
//!
//! Writing takes no system call and wakes nobody, and what was written survives a SIGKILL.
//! A page that has been read is written again, so however large the queue is, it takes only as much memory as its
//! longest backlog.

use std::io;
use std::path::Path;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};

use crate::emulate::SharedWords;

/// One end of a queue. There is one writer and one reader at a time.
///
/// The words are numbered for ever. After the header, a table says where their latest pages lie.
pub struct Ring {
    file: SharedWords,
    capacity: usize,
    /// The table's entries, and where the first page begins.
    entries: usize,
    pages_at: usize,
}

const FORMAT: u64 = u64::from_be_bytes(*b"notes\0\0\x02");
// The writer's words and the reader's lie in different cache lines.
const WRITTEN: usize = 1;
const DROPPED: usize = 2;
const CAPACITY: usize = 3;
const READ: usize = 8;
const SAMPLING: usize = 9;
const HEADER: usize = 16;
const PAGE: usize = 512;

impl Ring {
    /// Makes an empty queue of at least `words`.
    pub fn create(path: &Path, words: usize) -> io::Result<Ring> {
        let capacity = words.next_power_of_two();
        let [entries, pages_at, len] = Ring::layout(capacity);
        let file = SharedWords::create(path, len)?;
        file[CAPACITY].store(capacity as u64, Relaxed);
        file[0].store(FORMAT, Release);
        Ok(Ring { file, capacity, entries, pages_at })
    }

    /// Maps a queue, and goes on where the last user of this end stopped.
    pub fn open(path: &Path) -> io::Result<Ring> {
        let file = SharedWords::open(path)?;
        if file.len() > HEADER && file[0].load(Acquire) == FORMAT {
            let capacity = (file[CAPACITY].load(Relaxed) as usize).min(file.len());
            let [entries, pages_at, len] = Ring::layout(capacity);
            if capacity.is_power_of_two() && len == file.len() {
                return Ok(Ring { file, capacity, entries, pages_at });
            }
        }
        Err(io::Error::other(format!("{} is not a queue of notes", path.display())))
    }

    /// The table's entries, where the first page begins, and the file's length. A full queue begins and ends
    /// within a page.
    fn layout(capacity: usize) -> [usize; 3] {
        let pages = capacity.div_ceil(PAGE) + 1;
        let pages_at = (HEADER + pages.next_power_of_two()).next_multiple_of(PAGE);
        [pages.next_power_of_two(), pages_at, pages_at + pages * PAGE]
    }

    /// Adds all of `words`, or none if there is no room.
    #[inline]
    pub fn push(&self, mut words: &[u64]) -> bool {
        let mut written = self.file[WRITTEN].load(Relaxed) as usize;
        let read = self.file[READ].load(Acquire) as usize;
        if written + words.len() > read + self.capacity {
            return false;
        }
        while !words.is_empty() {
            if written.is_multiple_of(PAGE) {
                self.begin_page(written / PAGE, read / PAGE);
            }
            let slots = self.rest_of_page(written);
            let (these, later) = words.split_at(words.len().min(slots.len()));
            slots.iter().zip(these).for_each(|(slot, word)| slot.store(*word, Relaxed));
            tessa_underlay::prefetch(&slots[these.len()..slots.len().min(2 * these.len())]);
            (written, words) = (written + these.len(), later);
        }
        self.file[WRITTEN].store(written as u64, Release);
        true
    }

    /// Gives a `page` the place of the oldest, if that is before the `unread` one, or else a new place.
    ///
    /// An entry holds a page's place, and how many places there were then. So a writer that was killed here
    /// has left nothing that its successor does not work out again.
    #[cold]
    fn begin_page(&self, page: usize, unread: usize) {
        let places = page.checked_sub(1).map_or(0, |last| self.entry(last).load(Relaxed) >> 32);
        let oldest = page - places as usize;
        let entry = match places > 0 && oldest < unread {
            true => places << 32 | u64::from(self.entry(oldest).load(Relaxed) as u32),
            false => (places + 1) << 32 | places,
        };
        self.entry(page).store(entry, Relaxed);
    }

    #[inline]
    fn entry(&self, page: usize) -> &AtomicU64 {
        &self.file[HEADER + (page & (self.entries - 1))]
    }

    /// The slots from that of `word` to the end of its page.
    #[inline]
    fn rest_of_page(&self, word: usize) -> &[AtomicU64] {
        let place = self.entry(word / PAGE).load(Relaxed) as u32 as usize;
        &self.file[self.pages_at + place * PAGE..][word % PAGE..PAGE]
    }

    /// Has the writer fault in the pages for a backlog of so many `words`, which changes none.
    pub fn touch(&self, words: usize) {
        let slots = self.file[self.pages_at..].iter().take(words).step_by(PAGE);
        slots.for_each(|slot| slot.store(slot.load(Relaxed), Relaxed));
    }

    /// Like [`push`](Self::push), but lets the reader know of what does not fit.
    pub fn push_or_drop(&self, words: &[u64]) {
        if !self.push(words) {
            self.file[DROPPED].fetch_add(1, Release);
        }
    }

    /// Adds to `words` what follows the `seen` ones, but at `most` so many. Returns whether that was all.
    #[inline]
    pub fn peek(&self, seen: usize, words: &mut Vec<u64>, most: usize) -> bool {
        let all = self.file[WRITTEN].load(Acquire) as usize;
        let mut from = self.file[READ].load(Relaxed) as usize + seen;
        let until = all.min(from + most);
        while from < until {
            let slots = self.rest_of_page(from);
            let slots = &slots[..slots.len().min(until - from)];
            words.extend(slots.iter().map(|slot| slot.load(Relaxed)));
            from += slots.len();
        }
        until == all
    }

    /// Removes so many words, which the reader has seen.
    #[inline]
    pub fn remove(&self, count: usize) {
        if count > 0 {
            self.file[READ].store(self.file[READ].load(Relaxed) + count as u64, Release);
        }
    }

    /// How many words it holds at most.
    pub fn capacity(&self) -> usize {
        self.capacity
    }

    /// Whether anything was dropped since the last call.
    pub fn take_dropped(&self) -> bool {
        self.file[DROPPED].load(Acquire) > 0 && self.file[DROPPED].swap(0, Acquire) > 0
    }

    /// The reader wants one packet in so many; 0 for none.
    pub fn sampling(&self) -> &AtomicU64 {
        &self.file[SAMPLING]
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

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

    proptest! {
        #[test]
        fn it_takes_the_memory_of_its_longest_backlog_though_it_is_never_empty(
            steps in prop::collection::vec((1..1500u64, 0..1500usize), 0..60),
            capacity in prop_oneof![Just(2048), Just(1 << 16)],
        ) {
            let folder = tempfile::tempdir().unwrap();
            let ring = Ring::create(&folder.path().join("notes"), capacity).unwrap();
            let (mut words, mut next, mut longest) = (Vec::new(), 1, 0);
            for (pushed, taken) in steps {
                let backlog = (next - 1 + pushed) as usize - words.len();
                prop_assert_eq!(ring.push(&Vec::from_iter(next..next + pushed)), backlog <= capacity);
                if backlog <= capacity {
                    (next, longest) = (next + pushed, longest.max(backlog));
                }
                let most = taken.min(next as usize - 2 - words.len());
                take(&ring, &mut words, most);
            }
            prop_assert!(words.iter().copied().eq(1..=words.len() as u64));
            let used = ring.file[ring.pages_at..].iter().filter(|it| it.load(Relaxed) > 0).count();
            prop_assert!(used <= longest + 2 * PAGE);
        }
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
