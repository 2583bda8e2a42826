//! Which of a gateway's sending sides has a key.
//!
//! A key that is not in use goes to whichever asks first, so a payment stays on its request's thread.

use std::hash::BuildHasher;
use std::sync::{Arc, Mutex, MutexGuard};

use foldhash::HashMap;
use foldhash::quality::RandomState;

use crate::settle::Key;

/// Enough that two threads seldom want the same.
const SHARDS: usize = 1024;

/// One side's view of a table that all share.
#[derive(Clone)]
pub(crate) struct Claims(Arc<View>);

struct View {
    shards: Arc<[Mutex<Shard>]>,
    hasher: RandomState,
    side: usize,
    sides: usize,
}

/// By the hash of each key in use: its side, and how many claims it has. A key that went to another's side for sharing
/// a shorter hash would have its thread sleep on that side's lock, with all of its own connections.
type Shard = HashMap<u64, (u32, u32)>;

/// While it lives, its key belongs to this side.
pub(crate) struct Claim {
    pub side: usize,
    claims: Claims,
    hash: u64,
}

impl Claims {
    pub fn for_sides(count: usize) -> Vec<Claims> {
        let len = if count == 1 { 1 } else { SHARDS };
        let (shards, hasher) =
            (Arc::from_iter((0..len).map(|_| Mutex::default())), RandomState::default());
        let view =
            |side| View { shards: Arc::clone(&shards), hasher: hasher.clone(), side, sides: count };
        (0..count).map(|side| Claims(Arc::new(view(side)))).collect()
    }

    /// For this side, unless another has the key.
    pub fn claim(&self, key: &Key) -> Claim {
        self.claim_for(key, |_| self.0.side)
    }

    /// For whichever side has the key, or else one that its hash picks. Keys that stay for long must be
    /// claimed so, or one client's batch would all stay on its own thread.
    pub fn claim_for_any(&self, key: &Key) -> Claim {
        self.claim_for(key, |hash| hash % self.0.sides)
    }

    fn claim_for(&self, key: &Key, side: impl FnOnce(usize) -> usize) -> Claim {
        let hash = self.0.hasher.hash_one(key);
        let mut shard = self.shard(hash);
        let (side, count) = shard.entry(hash).or_insert((side(hash as usize) as u32, 0));
        *count += 1;
        Claim { side: *side as usize, claims: self.clone(), hash }
    }

    fn shard(&self, hash: u64) -> MutexGuard<'_, Shard> {
        let shards = &self.0.shards;
        shards[hash as usize % shards.len()].lock().expect("nothing panics while it holds claims")
    }
}

impl Claim {
    /// Whether the key went to the side that asked.
    pub fn is_own(&self) -> bool {
        self.side == self.claims.0.side
    }
}

impl Drop for Claim {
    fn drop(&mut self) {
        let mut shard = self.claims.shard(self.hash);
        let (_, count) = shard.get_mut(&self.hash).expect("a claim is in the table");
        *count -= 1;
        if *count == 0 {
            shard.remove(&self.hash);
        }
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
    fn however_many_keys_are_in_use_a_new_one_stays_at_its_own_side() {
        let sides = Claims::for_sides(3);
        let claim = |number: usize| sides[number % 3].claim(&Key::sent(&number.to_string()));
        assert!(Vec::from_iter((0..20_000).map(claim)).iter().all(Claim::is_own));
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
