//! Where the last records of open and of recent keys are, in 16 bytes a key. [Runs](super::runs) have the older ones.

use aws_lc_rs::digest::{Context, SHA256};
use hashbrown::HashTable;
use hashbrown::hash_table::Entry;

use super::Key;

/// Each shard grows by itself, so that growing stops nobody for long: 72 million keys make
/// shards of a megabyte.
const SHARD_BITS: u32 = 10;
const PLACE_BITS: u32 = 48;
const OFFSET_BITS: u32 = 27;
/// No frame starts later in its segment.
pub(super) const MAX_OFFSET: u64 = (1 << OFFSET_BITS) - 1;
/// A place holds a segment's number modulo this.
pub(super) const MAX_SEGMENTS: u64 = 1 << (PLACE_BITS - OFFSET_BITS - 1);

/// 90 bits of a keyed hash, which stand for the key. With 4,000 million keys remembered and 10,000 new ones a
/// second, two meet once in a million years.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct KeyId(pub u128);

impl KeyId {
    pub const BITS: u32 = SHARD_BITS + 128 - PLACE_BITS;

    pub fn of(key: &Key, secret: &[u8; 16]) -> KeyId {
        let mut hash = Context::new(&SHA256);
        hash.update(secret);
        hash.update(&[key.from.is_some().into()]);
        hash.update(&key.from.unwrap_or_default().0.to_be_bytes());
        hash.update(&key.text);
        let bytes = *hash.finish().as_ref().first_chunk().expect("SHA-256 has 32 bytes");
        KeyId(u128::from_be_bytes(bytes) >> (128 - KeyId::BITS))
    }

    /// Which of so many equal parts of all ids it is in.
    pub fn share_of(self, parts: u64) -> u64 {
        (((self.0 >> (KeyId::BITS - 64)) * u128::from(parts)) >> 64) as u64
    }

    fn shard(self) -> usize {
        (self.0 >> (KeyId::BITS - SHARD_BITS)) as usize
    }

    fn slot(self, place: Place) -> Slot {
        Slot(self.0 << PLACE_BITS | u128::from(place.0))
    }
}

/// Where a record is, and whether it is open.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Place(u64);

impl Place {
    pub fn new(segment: u64, offset: u64, is_open: bool) -> Place {
        assert!(offset <= MAX_OFFSET, "a segment is ended before that");
        Place::within(segment, u32::from(is_open) << OFFSET_BITS | offset as u32)
    }

    /// From the segment's number and the [`spot`](Self::spot) in it.
    pub fn within(segment: u64, spot: u32) -> Place {
        let spot = u64::from(spot) & (2 * MAX_OFFSET + 1);
        Place((segment % MAX_SEGMENTS) << (OFFSET_BITS + 1) | spot)
    }

    pub fn spot(self) -> u32 {
        (self.0 & (2 * MAX_OFFSET + 1)) as u32
    }

    /// The segment's number, given that of the oldest.
    pub fn segment(self, oldest: u64) -> u64 {
        oldest + (self.0 >> (OFFSET_BITS + 1)).wrapping_sub(oldest) % MAX_SEGMENTS
    }

    pub fn offset(self) -> u64 {
        self.0 & MAX_OFFSET
    }

    pub fn is_open(self) -> bool {
        self.0 >> OFFSET_BITS & 1 == 1
    }
}

/// The bits of an id that its shard does not give, and a place.
#[derive(Clone, Copy)]
struct Slot(u128);

impl Slot {
    fn hash(&self) -> u64 {
        (self.0 >> PLACE_BITS) as u64
    }

    fn has_key_of(self, other: Slot) -> bool {
        self.0 >> PLACE_BITS == other.0 >> PLACE_BITS
    }

    fn place(self) -> Place {
        Place(self.0 as u64 & ((1 << PLACE_BITS) - 1))
    }
}

pub(super) struct Index(Vec<HashTable<Slot>>);

impl Index {
    /// With room for about so many keys.
    pub fn new(keys: usize) -> Index {
        Index((0..1 << SHARD_BITS).map(|_| HashTable::with_capacity(keys >> SHARD_BITS)).collect())
    }

    pub fn get(&self, id: KeyId) -> Option<Place> {
        let wanted = id.slot(Place(0));
        self.0[id.shard()].find(wanted.hash(), |it| it.has_key_of(wanted)).map(|it| it.place())
    }

    /// Returns the place that it replaces.
    pub fn insert(&mut self, id: KeyId, place: Place) -> Option<Place> {
        let slot = id.slot(place);
        let entry = self.0[id.shard()].entry(slot.hash(), |it| it.has_key_of(slot), Slot::hash);
        let old = if let Entry::Occupied(it) = &entry { Some(it.get().place()) } else { None };
        entry.insert(slot);
        old
    }

    /// Forgets the key, if its last record is at `place`.
    pub fn remove(&mut self, id: KeyId, place: Place) {
        let slot = id.slot(place);
        if let Ok(found) = self.0[id.shard()].find_entry(slot.hash(), |it| it.0 == slot.0) {
            found.remove();
        }
    }

    pub fn len(&self) -> usize {
        self.0.iter().map(HashTable::len).sum()
    }

    pub fn open_places(&self) -> impl Iterator<Item = Place> {
        self.0.iter().flatten().map(|slot| slot.place()).filter(|place| place.is_open())
    }
}
