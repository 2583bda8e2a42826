//! Loads the records of a batch's next items while one is being handled.
//!
//! Each message follows half a dozen pointers into memory that a busy machine has long evicted. Handling one takes
//! several times as long as a load, so one step along them in each turn hides all the waits.

use std::cell::Cell;
use std::marker::PhantomData;

use slotmap::{Key, SlotMap};
use tessa_underlay::prefetch_at;

/// Has `load` take one step for each of the next items, so that each has had all its `STEPS` a turn before its own.
/// The first turn catches up.
#[inline(always)]
pub(super) fn look_ahead<const STEPS: usize, T>(
    items: &[T],
    turn: usize,
    mut load: impl FnMut(usize, &T),
) {
    for step in 0..STEPS {
        let farthest = turn + STEPS - step;
        if turn == 0 {
            items.iter().take(farthest + 1).for_each(|item| load(step, item));
        } else if let Some(item) = items.get(farthest) {
            load(step, item);
        }
    }
}

/// Where the slots of a map lie. To look a key up is to wait for its slot, which holds its version.
pub(super) struct Slots<V> {
    /// The map's capacity, and where its first slot was with that.
    known: Cell<(usize, usize)>,
    values: PhantomData<V>,
}

impl<V> Default for Slots<V> {
    fn default() -> Slots<V> {
        Slots { known: Cell::new((usize::MAX, 0)), values: PhantomData }
    }
}

impl<V> Slots<V> {
    /// Starts loading the slot of `key`, which may be vacant.
    #[inline(always)]
    pub fn prefetch<K: Key>(&self, map: &SlotMap<K, V>, key: K) {
        if let Some(address) = self.address(map, key) {
            prefetch_at(std::ptr::without_provenance::<(V, u32)>(address));
        }
    }

    #[inline(always)]
    fn address<K: Key>(&self, map: &SlotMap<K, V>, key: K) -> Option<usize> {
        let offset = place_of(key) * size_of::<(V, u32)>();
        if self.known.get().0 != map.capacity() {
            let address = std::ptr::from_ref(map.get(key)?).addr();
            self.known.set((map.capacity(), address.wrapping_sub(offset)));
        }
        Some(self.known.get().1.wrapping_add(offset))
    }
}

/// The slots that a map's values have left, which it gives to new ones from the last to the first.
pub(super) struct Vacancies<K, V> {
    keys: Vec<K>,
    slots: Slots<V>,
}

impl<K, V> Default for Vacancies<K, V> {
    fn default() -> Vacancies<K, V> {
        Vacancies { keys: Vec::new(), slots: Slots::default() }
    }
}

impl<K: Key, V> Vacancies<K, V> {
    /// Inserts a value, and starts loading the slot of the next.
    #[inline(always)]
    pub fn insert(&mut self, map: &mut SlotMap<K, V>, value: V) -> K {
        let key = map.insert(value);
        self.keys.pop();
        self.slots.address(map, key);
        self.keys.last().into_iter().for_each(|&next| self.slots.prefetch(map, next));
        key
    }

    #[inline(always)]
    pub fn remove(&mut self, map: &mut SlotMap<K, V>, key: K) -> Option<V> {
        self.keys.extend(map.contains_key(key).then_some(key));
        map.remove(key)
    }
}

/// The number of a key's slot. No two live keys of a map have the same.
#[inline(always)]
pub(super) fn place_of(key: impl Key) -> usize {
    key.data().as_ffi() as u32 as usize
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_item_has_its_steps_in_order_before_its_turn() {
        for count in 0..12 {
            let (items, mut steps) = (Vec::from_iter(0..count), vec![vec![]; count]);
            for turn in 0..count {
                look_ahead::<3, _>(&items, turn, |step, &item| steps[item].push(step));
                assert_eq!(steps[turn], [0, 1, 2]);
            }
        }
    }

    #[test]
    fn a_map_fills_the_vacancy_that_is_loaded() {
        let (mut map, mut vacancies) = (SlotMap::new(), Vacancies::default());
        let keys = [(); 4].map(|()| vacancies.insert(&mut map, ()));
        [1, 3, 3, 0].into_iter().for_each(|it| _ = vacancies.remove(&mut map, keys[it]));
        while let Some(&next) = vacancies.keys.last() {
            assert_eq!(place_of(vacancies.insert(&mut map, ())), place_of(next));
        }
        assert_eq!(map.len(), 4);
    }

    #[test]
    fn slots_are_where_they_are_thought_to_be_as_the_map_grows() {
        let (mut map, slots) = (SlotMap::new(), Slots::default());
        for number in 0..100 {
            map.insert([number as u64; 9]);
            for (key, value) in &map {
                assert_eq!(slots.address(&map, key), Some(std::ptr::from_ref(value).addr()));
            }
        }
    }
}
