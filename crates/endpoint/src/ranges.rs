//! Which bytes of a message, or which messages of a session, have arrived.

use std::ops::Range;

use smallvec::SmallVec;

/// A set of offsets, as sorted ranges that do not touch.
#[derive(Clone, Debug, Default)]
pub(crate) struct Ranges(SmallVec<[Range<u32>; 1]>);

impl Ranges {
    #[inline]
    pub fn insert(&mut self, new: Range<u32>) {
        match self.0.last_mut() {
            _ if new.is_empty() => {}
            None => self.0.push(new),
            Some(last) if last.end == new.start => last.end = new.end,
            Some(_) => self.insert_apart(new),
        }
    }

    fn insert_apart(&mut self, new: Range<u32>) {
        let first = self.0.partition_point(|range| range.end < new.start);
        let end = self.0.partition_point(|range| range.start <= new.end);
        if first == end {
            self.0.insert(first, new);
        } else {
            self.0[first] = new.start.min(self.0[first].start)..new.end.max(self.0[end - 1].end);
            self.0.drain(first + 1..end);
        }
    }

    #[inline]
    pub fn covers(&self, wanted: Range<u32>) -> bool {
        let at = self.0.partition_point(|range| range.end < wanted.end);
        wanted.is_empty() || self.0.get(at).is_some_and(|range| range.start <= wanted.start)
    }

    #[inline]
    pub fn contains(&self, number: u32) -> bool {
        self.covers(number..number.saturating_add(1))
    }

    /// Forgets the ranges that end at `floor` or before.
    #[inline]
    pub fn forget_below(&mut self, floor: u32) {
        let ended = self.0.iter().take_while(|range| range.end <= floor).count();
        if ended == 1 && !self.0.spilled() {
            self.0.clear();
        } else if ended > 0 {
            self.0.drain(..ended);
            if self.0.len() <= 1 {
                self.0.shrink_to_fit();
            }
        }
    }

    pub fn as_slice(&self) -> &[Range<u32>] {
        &self.0
    }

    /// The number of separate ranges.
    pub fn pieces(&self) -> usize {
        self.0.len()
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn agrees_with_a_bitmap(steps in prop::collection::vec((0..60u32, 0..6u32), 0..40)) {
            let (mut ranges, mut bits) = (Ranges::default(), [false; 66]);
            for (start, len) in steps {
                let marked = &mut bits[start as usize..(start + len) as usize];
                prop_assert_eq!(ranges.covers(start..start + len), marked.iter().all(|&bit| bit));
                marked.fill(true);
                ranges.insert(start..start + len);
                let runs = bits.split(|&bit| !bit).filter(|run| !run.is_empty()).count();
                prop_assert_eq!(ranges.pieces(), runs);
            }
        }
    }
}
