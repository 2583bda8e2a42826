//! Items that are numbered as they come and leave in any order.

use std::collections::VecDeque;

/// A sliding window of items. Its memory follows the span from the oldest item to the newest.
pub(super) struct Numbered<T> {
    items: VecDeque<Option<T>>,
    floor: u32,
    len: usize,
}

impl<T> Numbered<T> {
    pub fn new() -> Numbered<T> {
        Numbered { items: VecDeque::new(), floor: 0, len: 0 }
    }

    /// Everything below this number has left.
    pub fn floor(&self) -> u32 {
        self.floor
    }

    /// The number that the next item gets.
    pub fn next_number(&self) -> u32 {
        self.floor + self.items.len() as u32
    }

    pub fn span(&self) -> usize {
        self.items.len()
    }

    pub fn len(&self) -> usize {
        self.len
    }

    pub fn push(&mut self, item: T) {
        self.len += 1;
        if self.items.capacity() == 0 {
            self.items.reserve_exact(2);
        }
        self.items.push_back(Some(item));
    }

    /// Starts loading the oldest item or, if there is none, the place of the next.
    pub fn prefetch(&self) {
        tessa_underlay::prefetch_at(self.items.as_slices().0.as_ptr());
    }

    pub fn get(&self, number: u32) -> Option<&T> {
        self.items.get(number.checked_sub(self.floor)? as usize)?.as_ref()
    }

    pub fn get_mut(&mut self, number: u32) -> Option<&mut T> {
        self.items.get_mut(number.checked_sub(self.floor)? as usize)?.as_mut()
    }

    pub fn remove(&mut self, number: u32) -> Option<T> {
        let item = self.items.get_mut(number.checked_sub(self.floor)? as usize)?.take();
        self.len -= usize::from(item.is_some());
        while self.items.pop_front_if(|item| item.is_none()).is_some() {
            self.floor += 1;
        }
        if self.items.is_empty() {
            // Clearing goes back to the start of the buffer, so that few of its lines are used.
            self.items.clear();
            self.items.shrink_to(64);
        }
        item
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = (u32, &mut T)> {
        (self.floor..)
            .zip(&mut self.items)
            .filter_map(|(number, item)| Some((number, item.as_mut()?)))
    }
}
