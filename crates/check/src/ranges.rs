//! Sets of message numbers, kept as runs so that memory follows the gaps and not the count.

use std::ops::Range;

use serde::{Deserialize, Serialize};

/// A set of numbers. Adding them in order allocates nothing.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(into = "Vec<(u32, u32)>", from = "Vec<(u32, u32)>")]
pub struct Runs {
    /// Every number below this is in the set.
    floor: u32,
    /// The rest: sorted, with a gap before each.
    above: Vec<Range<u32>>,
}

impl Runs {
    /// Adds a number below `u32::MAX`. False if it was there already.
    #[inline]
    pub fn insert(&mut self, n: u32) -> bool {
        if n == self.floor && self.above.is_empty() {
            self.floor = n.saturating_add(1);
            return true;
        }
        // Between refusals, most numbers go on with the last run or begin the next.
        match self.above.last_mut() {
            Some(last) if last.end == n => last.end = n.saturating_add(1),
            Some(last) if last.end < n => self.above.push(n..n.saturating_add(1)),
            _ => return self.insert_within(n),
        }
        true
    }

    fn insert_within(&mut self, n: u32) -> bool {
        let fresh = !self.contains(n);
        self.insert_run(n..n.saturating_add(1));
        fresh
    }

    /// Adds a run of numbers.
    pub fn insert_run(&mut self, run: Range<u32>) {
        if run.is_empty() {
            return;
        }
        let first = self.passing(|r| r.end < run.start);
        let last = self.passing(|r| r.start <= run.end);
        let touching = self.above.drain(first..last);
        let run = touching.fold(run, |run, r| run.start.min(r.start)..run.end.max(r.end));
        if run.start <= self.floor {
            self.floor = self.floor.max(run.end);
        } else {
            self.above.insert(first, run);
        }
    }

    /// How many runs at the start pass a test that all later ones fail.
    ///
    /// New numbers are near the end. Under overload a flow has thousands of runs, and a search from the middle
    /// would wait for memory a dozen times.
    #[inline]
    fn passing(&self, test: impl Fn(&Range<u32>) -> bool) -> usize {
        let mut tail = 4;
        while tail < self.above.len() && !test(&self.above[self.above.len() - tail]) {
            tail *= 4;
        }
        let passed = self.above.len().saturating_sub(tail);
        passed + self.above[passed..].partition_point(test)
    }

    /// Whether `n` is in the set.
    pub fn contains(&self, n: u32) -> bool {
        let next = || self.above.get(self.passing(|r| r.end <= n));
        n < self.floor || next().is_some_and(|r| r.start <= n)
    }

    /// Whether all of `run` is in the set.
    #[inline]
    pub fn covers(&self, run: &Range<u32>) -> bool {
        let next = || self.above.get(self.above.partition_point(|r| r.end < run.end));
        run.is_empty() || run.end <= self.floor || next().is_some_and(|r| r.start <= run.start)
    }

    /// The runs, in order.
    pub fn runs(&self) -> impl Iterator<Item = Range<u32>> + '_ {
        (self.floor > 0).then_some(0..self.floor).into_iter().chain(self.above.iter().cloned())
    }

    /// How many numbers there are.
    pub fn count(&self) -> u64 {
        self.runs().map(|r| u64::from(r.end - r.start)).sum()
    }

    /// The numbers that are in `self` and not in `other`.
    pub fn without(&self, other: &Runs) -> Runs {
        let mut rest = Runs::default();
        let mut holes = other.runs().peekable();
        for Range { mut start, end } in self.runs() {
            while let Some(hole) = holes.peek().filter(|hole| hole.start < end) {
                rest.insert_run(start..hole.start);
                start = start.max(hole.end);
                if hole.end > end {
                    break;
                }
                holes.next();
            }
            rest.insert_run(start..end);
        }
        rest
    }

    /// How many numbers are in both sets.
    pub fn shared(&self, other: &Runs) -> u64 {
        self.count() - self.without(other).count()
    }
}

impl FromIterator<Range<u32>> for Runs {
    fn from_iter<I: IntoIterator<Item = Range<u32>>>(runs: I) -> Runs {
        let mut set = Runs::default();
        runs.into_iter().for_each(|run| set.insert_run(run));
        set
    }
}

impl From<Runs> for Vec<(u32, u32)> {
    fn from(set: Runs) -> Self {
        set.runs().map(|run| (run.start, run.end)).collect()
    }
}

impl From<Vec<(u32, u32)>> for Runs {
    fn from(runs: Vec<(u32, u32)>) -> Runs {
        runs.into_iter().map(|(start, end)| start..end).collect()
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn behaves_as_a_set(a in vec(0..40u32, 0..60), b in vec((0..40u32, 0..6u32), 0..10)) {
            let (mut runs, mut set) = (Runs::default(), BTreeSet::new());
            for n in a {
                prop_assert_eq!(runs.insert(n), set.insert(n));
            }
            for run in b.iter().map(|(start, length)| *start..start + length) {
                prop_assert_eq!(runs.covers(&run), run.clone().all(|n| set.contains(&n)));
            }
            let other: Runs = b.iter().map(|(start, length)| *start..start + length).collect();
            set.retain(|n| !b.iter().any(|(start, length)| (*start..start + length).contains(n)));
            let rest = runs.without(&other);
            prop_assert_eq!(rest.runs().flatten().collect::<BTreeSet<_>>(), set.clone());
            prop_assert_eq!(rest, set.iter().map(|n| *n..n + 1).collect::<Runs>());
        }
    }
}
