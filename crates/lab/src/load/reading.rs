//! Reads the nodes' queues in step with each other.
//!
//! The checker allows for lines that are a few seconds out of order, and no more. So a collector
//! that has fallen behind does not empty one queue after another: each round reads all of them up to
//! a common horizon. The backlog stays in the queues, and no node waits.

use std::collections::VecDeque;

use tessa_check::history::{Fact, Nanos, SECOND};

use super::note::{Notes, PackedNote};
use super::ring::Ring;

/// The collector's end of one node's queue.
pub struct Reader {
    ring: Ring,
    /// Copied from the queue. The last note may not be whole yet.
    words: Vec<u64>,
    /// How many of them have been read.
    read: usize,
    /// The time of the last note that was.
    latest: Nanos,
    /// They are all that the queue held when this round came to it.
    is_all: bool,
}

/// How far the rounds have come.
pub struct Pace {
    /// The latest round reads all up to this time.
    reached: Nanos,
    is_behind: bool,
    in_round: bool,
    /// The lab's own lines, while it is behind.
    held: VecDeque<(Nanos, Fact)>,
    /// The nodes' lines wait until the faults from outside that came before them are known.
    told: Nanos,
    /// Lines after the run's end are never read.
    end: Nanos,
}

/// The most time that one round covers.
const STRIDE: Nanos = 2 * SECOND;
/// They wait no longer than this, since a router's queue is short.
const PATIENCE: Nanos = SECOND;
/// So many words are taken from a queue at a time, which fit the processor's nearest cache.
const PIECE: usize = 2048;

impl Reader {
    /// It leaves unread notes in the queue, for the next run.
    pub fn new(ring: Ring) -> Reader {
        Reader { ring, words: Vec::new(), read: 0, latest: 0, is_all: false }
    }

    pub fn ring(&self) -> &Ring {
        &self.ring
    }

    /// The next notes up to the time `horizon`, at `most` so many, each of which is first shown to `glance`. `None` if
    /// that was all for this round.
    #[inline]
    pub fn read(
        &mut self,
        horizon: Nanos,
        most: usize,
        mut glance: impl FnMut(PackedNote),
    ) -> Option<Notes<'_>> {
        loop {
            let (from, latest) = (self.read, self.latest);
            let (mut notes, mut is_past) = (Notes { words: &self.words[from..], latest }, false);
            for _ in 0..most {
                let Some(note) = notes.next() else { break };
                is_past = note.t > horizon;
                if is_past {
                    break;
                }
                glance(note);
                (self.read, self.latest) = (self.words.len() - notes.words.len(), note.t);
            }
            if self.read > from {
                return Some(Notes { words: &self.words[from..self.read], latest });
            }
            self.forget_read();
            if std::mem::take(&mut self.is_all) || is_past {
                return None;
            }
            let seen = self.words.len();
            self.is_all = self.ring.peek(seen, &mut self.words, PIECE.max(seen));
        }
    }

    #[inline]
    fn forget_read(&mut self) {
        self.ring.remove(self.read);
        self.words.drain(..std::mem::take(&mut self.read));
    }
}

impl Pace {
    pub fn new(now: Nanos) -> Pace {
        let (told, end) = (Nanos::MAX, Nanos::MAX);
        Pace { reached: now, is_behind: false, in_round: false, held: VecDeque::new(), told, end }
    }

    pub fn outside_told(&mut self, t: Nanos) {
        self.told = t;
    }

    pub fn end_at(&mut self, t: Nanos) {
        (self.told, self.end) = (Nanos::MAX, t);
    }

    /// Unless a round is under way, begins one, and returns the held lines that belong to it.
    pub fn begin_round(&mut self, now: Nanos) -> Option<Vec<(Nanos, Fact)>> {
        if std::mem::replace(&mut self.in_round, true) {
            return None;
        }
        self.reached = now.min(self.reached + STRIDE);
        self.is_behind = self.reached < now;
        let horizon = self.stride_end();
        Some(std::iter::from_fn(|| self.held.pop_front_if(|(t, _)| *t <= horizon)).collect())
    }

    /// The latest time that this round reads.
    #[inline]
    pub fn horizon(&self) -> Nanos {
        let told = self.told.max(self.reached.saturating_sub(PATIENCE));
        self.stride_end().min(told).min(self.end)
    }

    #[inline]
    fn stride_end(&self) -> Nanos {
        if self.is_behind { self.reached } else { self.reached + STRIDE }
    }

    /// Returns whether the round has caught up.
    pub fn end_round(&mut self) -> bool {
        self.in_round = false;
        !self.is_behind
    }

    /// Returns one of the lab's own lines, unless it must wait for the nodes' lines before it.
    pub fn pass_or_hold(&mut self, t: Nanos, fact: Fact) -> Option<Fact> {
        // Time 0 is told ahead, and so has nothing to wait for.
        if !self.is_behind && self.held.is_empty() || matches!(fact, Fact::Start) {
            return Some(fact);
        }
        self.held.push_back((t, fact));
        None
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::load::note::{Note, Packed};

    /// The times of all that a round reads, seven at a time.
    fn round(reader: &mut Reader, horizon: Nanos) -> Vec<Nanos> {
        let (mut shown, mut times) = (Vec::new(), Vec::new());
        while let Some(notes) = reader.read(horizon, 7, |it| shown.push(it.t)) {
            times.extend(notes.map(|it| it.t));
        }
        assert_eq!(shown, times);
        times
    }

    #[test]
    fn no_line_is_read_ahead_of_the_faults_from_outside_or_past_the_end() {
        let mut pace = Pace::new(9 * SECOND);
        pace.outside_told(9 * SECOND + 1);
        pace.begin_round(10 * SECOND);
        assert_eq!(pace.horizon(), 9 * SECOND + 1);
        pace.end_at(10 * SECOND + 1);
        assert_eq!(pace.horizon(), 10 * SECOND + 1);
    }

    #[test]
    fn the_next_run_goes_on_at_the_first_note_that_this_one_did_not_read() {
        let folder = tempfile::tempdir().unwrap();
        let (path, mut words) = (folder.path().join("notes"), Packed::default());
        let note = || Note::Fact(Fact::Refuse { flow: 0, seq: 0, due: 0 });
        (0..2000).for_each(|t| words.add(t, note()));
        assert!(Ring::create(&path, words.words().len()).unwrap().push(words.words()));
        let run = |end| round(&mut Reader::new(Ring::open(&path).unwrap()), end);
        assert!([10, Nanos::MAX].into_iter().flat_map(run).eq(0..2000));
    }

    #[test]
    fn a_backlog_of_a_minute_is_read_whole_and_nearly_in_order() {
        const STEP: Nanos = SECOND / 100;
        let folder = tempfile::tempdir().unwrap();
        let mut readers = ["a", "b"].map(|name| {
            let ring = Ring::create(&folder.path().join(name), 1 << 16).unwrap();
            let mut words = Packed::default();
            let send = |seq| Note::Fact(Fact::Send { flow: 0, seq, due: 0, size: 0 });
            words.add(0, Note::Fact(Fact::Paths { counts: vec![(1, 2); 9000] }));
            (1..6000).for_each(|seq| words.add(Nanos::from(seq) * STEP, send(seq)));
            assert!(ring.push(words.words()));
            Reader::new(ring)
        });
        let (mut pace, mut times) = (Pace::new(0), Vec::new());
        loop {
            times.extend(pace.begin_round(60 * SECOND).unwrap().into_iter().map(|(t, _)| t));
            if times.is_empty() {
                assert!(pace.pass_or_hold(50 * SECOND, Fact::End).is_none());
            }
            for reader in &mut readers {
                times.extend(round(reader, pace.horizon()));
            }
            if pace.end_round() {
                break;
            }
        }
        assert_eq!(times.len(), 12_001);
        assert!(times.windows(2).all(|pair| pair[0].abs_diff(pair[1]) <= STRIDE));
    }

    #[test]
    fn a_host_that_is_always_past_the_horizon_stays_on_the_first_pages_of_its_queue() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("notes");
        let mut reader = Reader::new(Ring::create(&path, 1 << 16).unwrap());
        let mut times = Vec::new();
        for t in 0..10_000 {
            let mut words = Packed::default();
            words.add(t + 5, Note::Fact(Fact::Ack { flow: 1, seq: 2 }));
            assert!(reader.ring().push(words.words()));
            times.extend(round(&mut reader, t));
        }
        assert!(times.into_iter().eq(5..10_000));
        assert!(std::fs::read(path).unwrap()[3 * 4096..].iter().all(|&byte| byte == 0));
    }
}
