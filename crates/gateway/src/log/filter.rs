//! Tells of most keys that a [run](super::run) lacks them, without a read: a split block Bloom filter, as Parquet's.
//!
//! An id is a keyed hash already. Its high bits choose a block, so a filter can be halved without its keys.

use super::index::KeyId;

/// One new key in 1,000 passes for known. Halving makes that one in 30, and halving again one in 3.
const BITS_PER_KEY: u64 = 16;
/// It can be halved six times, by when it lets every key pass.
const LEAST_BLOCKS: u64 = 64;

pub(super) type Block = [u64; 8];

/// With no block, it lets every key pass.
#[derive(Default)]
pub(super) struct Filter(pub Vec<Block>);

impl Filter {
    /// An empty one for so many `keys`, within `most_bytes` if it can be.
    pub fn new(keys: u64, most_bytes: u64) -> Filter {
        let blocks = (keys * BITS_PER_KEY / 8).min(most_bytes) / size_of::<Block>() as u64;
        Filter(vec![[0; 8]; blocks.max(1).next_multiple_of(LEAST_BLOCKS) as usize])
    }

    pub fn bytes(&self) -> u64 {
        size_of_val(&self.0[..]) as u64
    }

    pub fn add(&mut self, id: KeyId) {
        let at = id.share_of(self.0.len() as u64) as usize;
        self.0[at].iter_mut().zip(bits(id)).for_each(|(word, bit)| *word |= bit);
    }

    pub fn may_have(&self, id: KeyId) -> bool {
        let block = self.0.get(id.share_of(self.0.len() as u64) as usize);
        block.is_none_or(|it| {
            it.iter().zip(bits(id)).fold(0, |lacks, (word, bit)| lacks | bit & !word) == 0
        })
    }

    pub fn halved(&self) -> Filter {
        let (pairs, []) = self.0.as_chunks() else { return Filter::default() };
        Filter(
            pairs
                .iter()
                .map(|[one, other]: &[Block; 2]| std::array::from_fn(|at| one[at] | other[at]))
                .collect(),
        )
    }
}

fn bits(id: KeyId) -> Block {
    std::array::from_fn(|at| 1 << (id.0 >> (6 * at) & 63))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_lets_every_key_pass_that_it_was_given_however_often_it_is_halved() {
        let mut rng = fastrand::Rng::with_seed(1);
        let mut ids = || Vec::from_iter((0..50_000).map(|_| KeyId(rng.u128(..1 << KeyId::BITS))));
        let (given, others, mut filter) = (ids(), ids(), Filter::new(50_000, u64::MAX));
        given.iter().for_each(|&id| filter.add(id));
        let mut passed = Vec::new();
        while filter.bytes() > 0 {
            passed.push(others.iter().filter(|&&id| filter.may_have(id)).count());
            filter = filter.halved();
            assert!(given.iter().all(|&id| filter.may_have(id)));
        }
        assert!(passed[0] < 75 && passed[1] < 2000 && passed[2] < 20_000, "{passed:?}");
    }
}
