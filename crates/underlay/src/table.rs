//! A hash table whose entries can be asked for ahead of need.

use std::hash::{BuildHasher, Hash};
use std::ops::Index;

use foldhash::fast::RandomState;
use hashbrown::HashTable;

use crate::prefetch;

/// A lookup reads its entry to compare the key, so a run of them waits for one cold entry after another.
/// [`prefetch`](Self::prefetch) reads only the table's tags, of which a cache line holds 64.
pub struct Table<K, V> {
    entries: HashTable<(K, V)>,
    hasher: RandomState,
}

impl<K, V> Default for Table<K, V> {
    fn default() -> Table<K, V> {
        Table { entries: HashTable::new(), hasher: RandomState::default() }
    }
}

impl<K: Hash + Eq, V> Table<K, V> {
    /// Starts loading the entry that is most likely that of `key`.
    #[inline(always)]
    pub fn prefetch(&self, key: &K) {
        self.entries.find(self.hasher.hash_one(key), |_| true).into_iter().for_each(prefetch);
    }

    /// The value of `key`.
    #[inline(always)]
    pub fn get(&self, key: &K) -> Option<&V> {
        Some(&self.entries.find(self.hasher.hash_one(key), |it| it.0 == *key)?.1)
    }

    /// The same, to change.
    #[inline(always)]
    pub fn get_mut(&mut self, key: &K) -> Option<&mut V> {
        Some(&mut self.entries.find_mut(self.hasher.hash_one(key), |it| it.0 == *key)?.1)
    }

    /// Whether it has one.
    #[inline]
    pub fn contains_key(&self, key: &K) -> bool {
        self.get(key).is_some()
    }

    /// Sets it.
    pub fn insert(&mut self, key: K, value: V) {
        let hash = |key: &K| self.hasher.hash_one(key);
        self.entries.entry(hash(&key), |it| it.0 == key, |it| hash(&it.0)).insert((key, value));
    }

    /// Takes it out.
    pub fn remove(&mut self, key: &K) -> Option<V> {
        let entry = self.entries.find_entry(self.hasher.hash_one(key), |it| it.0 == *key).ok()?;
        Some(entry.remove().0.1)
    }

    /// Whether it has no entry.
    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    /// All entries, in no order.
    pub fn iter(&self) -> impl Iterator<Item = (&K, &V)> {
        self.entries.iter().map(|(key, value)| (key, value))
    }

    /// Their keys.
    pub fn keys(&self) -> impl Iterator<Item = &K> {
        self.entries.iter().map(|(key, _)| key)
    }
}

impl<K: Hash + Eq, V> Index<&K> for Table<K, V> {
    type Output = V;

    fn index(&self, key: &K) -> &V {
        self.get(key).expect("the table has the key")
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn agrees_with_a_map(steps in prop::collection::vec(any::<(u8, Option<u8>)>(), 0..600)) {
            let (mut table, mut map) = (Table::default(), BTreeMap::new());
            for (key, value) in steps {
                table.prefetch(&key);
                prop_assert_eq!(table.get_mut(&key), map.get_mut(&key));
                match value {
                    Some(value) => _ = (table.insert(key, value), map.insert(key, value)),
                    None => prop_assert_eq!(table.remove(&key), map.remove(&key)),
                }
                prop_assert_eq!(table.get(&key), map.get(&key));
            }
            prop_assert_eq!(BTreeMap::from_iter(table.iter()), BTreeMap::from_iter(&map));
        }
    }
}
