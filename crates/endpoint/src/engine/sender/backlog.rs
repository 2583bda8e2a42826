//! What waits to be sent to one peer, and in which order.

use std::collections::VecDeque;

use super::MessageKey;

/// Messages up to this size pass larger ones.
pub(super) const SMALL: usize = 64 << 10;
/// What a piece's headers add to it, roughly.
const HEADERS: usize = 200;

/// A run of a message's bytes.
#[derive(Clone, Copy, Debug)]
pub(super) struct Piece {
    pub message: MessageKey,
    pub offset: u32,
    pub len: u32,
    /// How often it has been sent in vain.
    pub losses: u8,
    /// It has no bytes, and asks what has become of the message.
    pub is_ask: bool,
    /// It goes ahead of its message, as a probe of its length.
    pub is_knock: bool,
    /// Its message is not [`SMALL`].
    pub is_large: bool,
}

impl Piece {
    pub fn whole(message: MessageKey, len: u32) -> Piece {
        let is_large = len as usize > SMALL;
        Piece { message, offset: 0, len, losses: 0, is_ask: false, is_knock: false, is_large }
    }

    pub fn ask(message: MessageKey) -> Piece {
        Piece { is_ask: true, ..Piece::whole(message, 0) }
    }

    /// Whether it leaves for the first time, and is not the rest of a small message that has begun to.
    pub fn is_new(&self) -> bool {
        self.losses == 0 && (self.offset == 0 || self.is_large)
    }

    fn small_bytes(&self) -> usize {
        if self.is_large { 0 } else { self.len as usize + HEADERS }
    }
}

/// Resends go before new bytes, and small messages before large ones. While both kinds wait they take
/// turns by the byte, so that neither starves. Large messages go one after another.
///
/// It holds a few pieces for each open message at most, whose number the sessions bound.
#[derive(Default)]
pub(super) struct Backlog {
    count: usize,
    pub small_bytes: usize,
    /// How many bytes the small messages are ahead.
    lead: usize,
    /// By size, and then resends and new pieces.
    queues: [[VecDeque<Piece>; 2]; 2],
}

impl Backlog {
    pub fn is_empty(&self) -> bool {
        self.count == 0
    }

    fn queue(&mut self, piece: &Piece) -> &mut VecDeque<Piece> {
        self.count += 1;
        self.small_bytes += piece.small_bytes();
        &mut self.queues[usize::from(piece.is_large)][usize::from(piece.is_new())]
    }

    pub fn push(&mut self, piece: Piece) {
        self.queue(&piece).push_back(piece);
    }

    /// Puts back what is left of the piece that was taken last.
    pub fn put_back(&mut self, piece: Piece) {
        self.queue(&piece).push_front(piece);
    }

    /// Drops the pieces that are no longer `wanted`.
    pub fn retain(&mut self, wanted: impl Fn(&Piece) -> bool) {
        self.queues.as_flattened_mut().iter_mut().for_each(|queue| queue.retain(&wanted));
        let pieces = self.queues.as_flattened().iter().flatten();
        (self.count, self.small_bytes) =
            (pieces.clone().count(), pieces.map(Piece::small_bytes).sum());
    }

    /// Notes that `bytes` of a piece have left.
    pub fn served(&mut self, is_large: bool, bytes: usize) {
        self.lead = match is_large {
            true => self.lead.saturating_sub(bytes),
            false => (self.lead + bytes).min(2 * SMALL),
        };
    }

    /// The next piece, of a small message unless `may_be_large`, and no new one unless `may_be_new`.
    pub fn pop(&mut self, may_be_large: bool, may_be_new: bool) -> Option<Piece> {
        let order: &[usize] = match may_be_large {
            false => &[0],
            true if self.lead > SMALL => &[1, 0],
            true => &[0, 1],
        };
        let kinds = 1 + usize::from(may_be_new);
        let pop =
            |&size: &usize| self.queues[size][..kinds].iter_mut().find_map(VecDeque::pop_front);
        let piece = order.iter().find_map(pop)?;
        self.count -= 1;
        self.small_bytes -= piece.small_bytes();
        if self.count == 0 {
            self.queues.as_flattened_mut().iter_mut().for_each(|queue| queue.shrink_to(16));
        }
        Some(piece)
    }
}
