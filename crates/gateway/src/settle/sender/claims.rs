//! Which of a gateway's sending sides has a key.
//!
//! A key that is not in use goes to whichever asks first, so a payment stays on its request's thread.

use std::hash::BuildHasher;
use std::sync::Arc;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::{AcqRel, Acquire, Release};

use foldhash::quality::RandomState;

use crate::settle::Key;

/// Keys share these by their hashes. With a request on each client's connection, one in five finds its own taken,
/// and goes to that one's side.
const BUCKETS: usize = 1 << 16;
/// A bucket holds its side, and this for each claim.
const ONE: u32 = 1 << 4;

/// One side's view of a table that all share.
#[derive(Clone)]
pub(crate) struct Claims(Arc<View>);

struct View {
    buckets: Arc<[AtomicU32]>,
    hasher: RandomState,
    side: u32,
    sides: u32,
}

/// While it lives, its key belongs to this side.
pub(crate) struct Claim {
    pub side: usize,
    claims: Claims,
    bucket: usize,
}

impl Claims {
    pub fn for_sides(count: usize) -> Vec<Claims> {
        assert!(count <= ONE as usize);
        let len = if count == 1 { 1 } else { BUCKETS };
        let (buckets, hasher) =
            (Arc::from_iter((0..len).map(|_| 0.into())), RandomState::default());
        let sides = count as u32;
        let view =
            |side| View { buckets: Arc::clone(&buckets), hasher: hasher.clone(), side, sides };
        (0..sides).map(|side| Claims(Arc::new(view(side)))).collect()
    }

    /// For this side, unless another has the key.
    pub fn claim(&self, key: &Key) -> Claim {
        self.claim_for(key, |_| self.0.side)
    }

    /// For whichever side has the key, or else one that its hash picks. Keys that stay for long must be
    /// claimed so, or one client's batch would take every bucket for its own thread.
    pub fn claim_for_any(&self, key: &Key) -> Claim {
        self.claim_for(key, |bucket| bucket as u32 % self.0.sides)
    }

    fn claim_for(&self, key: &Key, side: impl FnOnce(usize) -> u32) -> Claim {
        let View { buckets, hasher, .. } = &*self.0;
        let bucket = hasher.hash_one(key) as usize % buckets.len();
        let side = side(bucket);
        let add = |old| if old < ONE { ONE + side } else { old + ONE };
        let side = (add(buckets[bucket].update(AcqRel, Acquire, add)) % ONE) as usize;
        Claim { side, claims: self.clone(), bucket }
    }
}

impl Claim {
    /// Whether the key went to the side that asked.
    pub fn is_own(&self) -> bool {
        self.side == self.claims.0.side as usize
    }
}

impl Drop for Claim {
    fn drop(&mut self) {
        self.claims.0.buckets[self.bucket].fetch_sub(ONE, Release);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_key_changes_sides_only_once_its_last_claim_has_gone() {
        let (sides, key) = (Claims::for_sides(3), Key::sent("payment"));
        let [first, second] = [2, 1].map(|side| sides[side].claim(&key));
        assert!(first.is_own() && !second.is_own());
        drop(first);
        assert_eq!([second.side, sides[0].claim(&key).side], [2, 2]);
        drop(second);
        assert_eq!(sides[1].claim(&key).side, 1);
    }

    #[test]
    fn a_batch_that_stays_is_shared_out() {
        let (sides, mut each) = (Claims::for_sides(3), [0; 3]);
        let keys = (0..3000).map(|number| Key::sent(&number.to_string()));
        let claims = Vec::from_iter(keys.map(|key| sides[0].claim_for_any(&key)));
        claims.iter().for_each(|claim| each[claim.side] += 1);
        assert!(each.iter().all(|&count| count > 700), "{each:?}");
    }
}
