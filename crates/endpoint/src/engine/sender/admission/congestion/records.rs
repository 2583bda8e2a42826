//! A record for some of the places where a queue may be.
//!
//! Each packet of a troubled host asks for all its path's parts, and each toll for another path's. So a part's record
//! is found by its number, with no hash.

use foldhash::HashMap;

use super::{Place, Places};
use crate::engine::sender::paths::{PathKey, entry};

pub(super) struct Records<T> {
    all: Vec<(Place, T)>,
    /// Where each is in `all`, counted from 1.
    of_parts: Vec<u32>,
    of_paths: HashMap<PathKey, u32>,
}

impl<T> Default for Records<T> {
    fn default() -> Records<T> {
        Records { all: Vec::new(), of_parts: Vec::new(), of_paths: HashMap::default() }
    }
}

impl<T> Records<T> {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.all.is_empty()
    }

    /// Whether any is for a whole path.
    #[inline]
    pub fn has_paths(&self) -> bool {
        !self.of_paths.is_empty()
    }

    #[inline]
    fn index(&self, place: Place) -> Option<usize> {
        let number = match place {
            Place::Part(id) => self.of_parts.get(id as usize),
            Place::Path(key) => self.of_paths.get(&key),
        };
        (*number? as usize).checked_sub(1)
    }

    #[inline]
    pub fn get(&self, place: Place) -> Option<&T> {
        Some(&self.all[self.index(place)?].1)
    }

    #[inline]
    pub fn get_mut(&mut self, place: Place) -> Option<&mut T> {
        self.index(place).map(|index| &mut self.all[index].1)
    }

    /// Those at these `places`, in their order.
    #[inline]
    pub fn at(&self, places: Places) -> impl Iterator<Item = &T> {
        let of_parts = places.parts.iter().filter_map(|&id| self.get(Place::Part(id)));
        of_parts.chain(places.path.and_then(|key| self.get(Place::Path(key))))
    }

    #[inline]
    pub fn get_or_insert_with(&mut self, place: Place, new: impl FnOnce() -> T) -> &mut T {
        let index = self.index(place).unwrap_or_else(|| {
            self.all.push((place, new()));
            self.number(place, self.all.len());
            self.all.len() - 1
        });
        &mut self.all[index].1
    }

    pub fn values(&self) -> impl Iterator<Item = &T> {
        self.all.iter().map(|it| &it.1)
    }

    /// Drops those for which `has_ended` says so.
    pub fn drop_where(&mut self, mut has_ended: impl FnMut(&mut T) -> bool) {
        for index in (0..self.all.len()).rev() {
            if has_ended(&mut self.all[index].1) {
                let (place, _) = self.all.swap_remove(index);
                self.number(place, 0);
                if let Some(&(moved, _)) = self.all.get(index) {
                    self.number(moved, index + 1);
                }
            }
        }
    }

    fn number(&mut self, place: Place, number: usize) {
        match place {
            Place::Part(id) => *entry(&mut self.of_parts, id) = number as u32,
            Place::Path(key) if number == 0 => _ = self.of_paths.remove(&key),
            Place::Path(key) => _ = self.of_paths.insert(key, number as u32),
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use slotmap::KeyData;

    use super::*;

    fn place(number: u32) -> Place {
        match number {
            0..8 => Place::Part(number),
            _ => Place::Path(KeyData::from_ffi(number.into()).into()),
        }
    }

    proptest! {
        #[test]
        fn they_hold_what_a_map_would(steps in prop::collection::vec((0..12u32, any::<bool>()), 0..100)) {
            let (mut records, mut map) = (Records::default(), HashMap::default());
            for (number, is_added) in steps {
                if is_added {
                    *records.get_or_insert_with(place(number), || number) += 1;
                    *map.entry(place(number)).or_insert(number) += 1;
                } else {
                    records.drop_where(|it| *it % 3 == number % 3);
                    map.retain(|_, it| *it % 3 != number % 3);
                }
                prop_assert!((0..12).map(place).all(|it| records.get(it) == map.get(&it)));
                prop_assert_eq!(records.has_paths(), (8..12).any(|it| map.contains_key(&place(it))));
            }
        }
    }
}
