//! Memory for the messages that come in a few packets.

use bytes::{Bytes, BytesMut};

/// A block holds some 80 messages of the peak's sizes, and all together a turn's.
const BLOCK: usize = 32 << 10;
const BLOCKS: usize = 8;
/// The mean length of such a message at the peak. So much room is loaded ahead of the next.
const USUAL: usize = 384;

/// Cuts them from a few blocks, each of which is used again once all its messages have been dropped.
///
/// While the application keeps some of every block, messages get memory of their own. So those that
/// it keeps never hold more than these blocks beside their own bytes.
#[derive(Default)]
pub(super) struct Bodies {
    /// The first is being cut.
    blocks: [BytesMut; BLOCKS],
    made: usize,
}

impl Bodies {
    #[inline]
    pub fn copy(&mut self, bytes: &[u8]) -> Bytes {
        if self.blocks[0].capacity() < bytes.len() && (bytes.len() > BLOCK || !self.turn()) {
            return Bytes::copy_from_slice(bytes);
        }
        let block = &mut self.blocks[0];
        tessa_underlay::prefetch_room(block, bytes.len() + USUAL);
        block.extend_from_slice(bytes);
        block.split().freeze()
    }

    /// Room for a message that comes in parts. A long one gets fresh pages, which cost no memory until they
    /// are written.
    pub fn zeroed(&mut self, len: usize) -> BytesMut {
        if len > BLOCK / 4 || self.blocks[0].capacity() < len && !self.turn() {
            return BytesMut::zeroed(len);
        }
        let block = &mut self.blocks[0];
        tessa_underlay::prefetch_room(block, len + USUAL);
        block.resize(len, 0);
        block.split()
    }

    /// Turns to an empty block, if there is one.
    #[cold]
    fn turn(&mut self) -> bool {
        let free = self.blocks[..self.made].iter_mut().position(|it| it.try_reclaim(BLOCK));
        let place = free.unwrap_or(self.made);
        let Some(block) = self.blocks.get_mut(place) else { return false };
        if free.is_none() {
            (*block, self.made) = (BytesMut::with_capacity(BLOCK), place + 1);
        }
        self.blocks.swap(0, place);
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn messages_that_are_dropped_soon_share_one_block() {
        let mut bodies = Bodies::default();
        (0..1000).for_each(|n| assert_eq!(bodies.copy(&[n as u8; 999]), [n as u8; 999][..]));
        assert_eq!(bodies.made, 1);
    }

    #[test]
    fn messages_that_are_kept_stay_whole_and_hold_only_so_many_blocks() {
        let mut bodies = Bodies::default();
        let all = (0..10_000).map(|n| (n, bodies.copy(&[n as u8; 999])));
        let kept = Vec::from_iter(all.filter(|(n, _)| n % 33 == 0));
        assert!(kept.iter().all(|(n, body)| *body == [*n as u8; 999][..]));
        assert_eq!(kept.iter().filter(|(_, body)| !body.is_unique()).count(), BLOCKS);
    }
}
