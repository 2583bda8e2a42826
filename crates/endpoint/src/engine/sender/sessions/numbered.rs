//! A session's unsettled messages, by number.

use std::ops::Range;

use smallvec::SmallVec;

/// A list that has emptied keeps room for so many.
const KEPT: usize = 64;

/// Values whose numbers only rise, and that mostly go in the order in which they came. Most
/// sessions have one or two, which then need no memory of their own.
#[derive(Debug)]
pub struct Numbered<T> {
    /// One that has gone leaves a hole, until the holes are the majority.
    entries: SmallVec<[(u32, Option<T>); 2]>,
    /// The place of the first that is no hole.
    first: u32,
    len: u32,
}

impl<T: Copy> Numbered<T> {
    pub fn new() -> Numbered<T> {
        Numbered { entries: SmallVec::new(), first: 0, len: 0 }
    }

    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    /// Starts loading both ends of a long list.
    #[inline]
    pub fn prefetch(&self) {
        if self.entries.spilled() {
            let ends = self.entries[self.first as usize..].as_ptr_range();
            [ends.start, ends.end].into_iter().for_each(tessa_underlay::prefetch_at);
        }
    }

    #[inline]
    pub fn insert(&mut self, number: u32, value: T) {
        assert!(self.entries.last().is_none_or(|last| last.0 < number), "numbers only rise");
        self.entries.push((number, Some(value)));
        self.len += 1;
    }

    #[inline]
    pub fn remove(&mut self, number: u32) {
        let place = self.place_of(number);
        let entry = self.entries.get_mut(place).filter(|it| it.0 == number);
        self.len -= u32::from(entry.and_then(|it| it.1.take()).is_some());
        if self.entries.len() > 2 * self.len as usize {
            self.entries.retain(|it| it.1.is_some());
            self.first = 0;
            if self.is_empty() && self.entries.capacity() > KEPT {
                self.entries.shrink_to_fit();
            }
        }
        while let Some((_, None)) = self.entries.get(self.first as usize) {
            self.first += 1;
        }
    }

    #[inline]
    pub fn first(&self) -> Option<(u32, T)> {
        let (number, value) = *self.entries.get(self.first as usize)?;
        Some((number, value?))
    }

    #[inline]
    pub fn first_in(&self, numbers: Range<u32>) -> Option<(u32, T)> {
        self.within(numbers).next()
    }

    #[inline]
    pub fn within(&self, numbers: Range<u32>) -> impl Iterator<Item = (u32, T)> {
        let later = self.entries[self.place_of(numbers.start)..].iter();
        let these = later.take_while(move |it| it.0 < numbers.end);
        these.filter_map(|&(number, it)| Some((number, it?)))
    }

    pub fn values(&self) -> impl Iterator<Item = &T> {
        self.entries[self.first as usize..].iter().filter_map(|it| it.1.as_ref())
    }

    /// Where those from `number` on begin.
    #[inline]
    fn place_of(&self, number: u32) -> usize {
        match self.entries.get(self.first as usize) {
            Some(first) if first.0 < number => self.entries.partition_point(|it| it.0 < number),
            _ => self.first as usize,
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn agrees_with_a_map(steps in prop::collection::vec((0..3u8, 0..12u32), 0..300)) {
            let (mut list, mut map, mut next) = (Numbered::new(), BTreeMap::new(), 12);
            for (step, back) in steps {
                let number = next - back;
                if step == 0 {
                    next += 1;
                    list.insert(next, back);
                    map.insert(next, back);
                } else {
                    list.remove(number);
                    map.remove(&number);
                }
                let first = |numbers| map.range(numbers).next().map(|(&number, &it)| (number, it));
                prop_assert_eq!(list.first(), first(0..u32::MAX));
                prop_assert_eq!(list.first_in(number..number + 3), first(number..number + 3));
                prop_assert!(list.values().eq(map.values()));
                prop_assert!(list.is_empty() == map.is_empty() && list.entries.len() <= 2 * map.len());
            }
        }
    }
}
