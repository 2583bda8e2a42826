//! What waits to be sent to one peer, and in which order.

use std::collections::VecDeque;

use crate::engine::sender::sessions::{Message, MessageKey, Messages};
use crate::engine::sender::tuning::BULK;

/// Messages up to this size pass larger ones.
pub const SMALL: usize = 64 << 10;
/// What a piece's headers add to it, roughly.
const HEADERS: usize = 200;
/// Messages that yield get one byte for so many of the others', so that they never starve.
const YIELDED: usize = 15;

/// A run of a message's bytes.
#[derive(Clone, Copy, Debug)]
pub struct Piece {
    pub message: MessageKey,
    pub offset: u32,
    pub len: u32,
    /// How often it has been sent in vain.
    pub losses: u8,
    /// It has no bytes, and asks what has become of the message.
    pub is_ask: bool,
    /// It goes ahead of its message, as a probe of its length.
    pub is_liveness_probe: bool,
    /// Its message is not [`SMALL`].
    pub is_large: bool,
    /// As its message does.
    pub yields: bool,
    pub leads: bool,
}

impl Piece {
    /// The whole of a message.
    pub fn of(key: MessageKey, message: &Message) -> Piece {
        Piece { yields: message.yields, leads: message.leads, ..Piece::whole(key, message.len()) }
    }

    pub fn whole(message: MessageKey, len: u32) -> Piece {
        let (is_large, [is_ask, is_liveness_probe, yields, leads]) =
            (len as usize > SMALL, [false; 4]);
        Piece {
            message,
            offset: 0,
            len,
            losses: 0,
            is_ask,
            is_liveness_probe,
            is_large,
            yields,
            leads,
        }
    }

    pub fn ask(message: MessageKey) -> Piece {
        Piece { is_ask: true, ..Piece::whole(message, 0) }
    }

    /// Its next try after a loss, if its message still needs it.
    pub fn resend(self, messages: &Messages) -> Option<Piece> {
        let is_needed = messages.get(self.message).is_some_and(|message| message.needs(&self));
        is_needed.then_some(Piece { losses: self.losses.saturating_add(1), ..self })
    }

    /// Whether it leaves for the first time, and is not the rest of a payment that has begun to.
    pub fn is_new(&self) -> bool {
        self.losses == 0 && !self.is_ask && (self.offset == 0 || self.is_bulk())
    }

    /// Whether it reaches past the size of a payment.
    pub fn is_bulk(&self) -> bool {
        self.offset + self.len > BULK
    }

    /// What may be in doubt waits for nothing, and nor does a liveness probe, for which others wait.
    fn goes_last(&self) -> bool {
        self.yields && self.is_new() && !self.is_liveness_probe
    }

    fn small_bytes(&self) -> usize {
        if self.is_large || self.leads || self.goes_last() {
            0
        } else {
            self.len as usize + HEADERS
        }
    }
}

/// Resends go before new bytes, and small messages before large ones. While both kinds wait they take
/// turns by the byte, so that neither starves. Large messages go one after another. Those that lead go first,
/// and those that yield go last.
///
/// It holds a few pieces for each open message at most, whose number the sessions bound.
#[derive(Default)]
pub(super) struct Backlog {
    count: usize,
    /// The messages that have been given up since it was last swept.
    given_up: usize,
    pub small_bytes: usize,
    /// How many bytes the small messages are ahead.
    lead: usize,
    /// By size, and then resends and new pieces.
    queues: [[VecDeque<Piece>; 2]; 2],
    first: VecDeque<Piece>,
    last: VecDeque<Piece>,
    /// How many more bytes of the others go before the next of those.
    last_after: usize,
}

impl Backlog {
    pub fn is_empty(&self) -> bool {
        self.count == 0
    }

    fn queue(&mut self, piece: &Piece) -> &mut VecDeque<Piece> {
        self.count += 1;
        self.small_bytes += piece.small_bytes();
        if piece.leads {
            return &mut self.first;
        } else if piece.goes_last() {
            return &mut self.last;
        }
        &mut self.queues[usize::from(piece.is_large)][usize::from(piece.is_new())]
    }

    pub fn push(&mut self, piece: Piece) {
        self.queue(&piece).push_back(piece);
    }

    /// Puts back what is left of the piece that was taken last.
    pub fn put_back(&mut self, piece: Piece) {
        self.queue(&piece).push_front(piece);
    }

    /// A message has been given up. Pieces that are no longer `wanted` go from the front of each queue, and from
    /// the rest once they may be half of it. Returns how many were looked at, which is a few on average.
    pub fn on_given_up(&mut self, wanted: impl Fn(&Piece) -> bool) -> usize {
        let Backlog { count, given_up, small_bytes, queues, first, last, .. } = self;
        let (sweeps, mut looked_at) = (2 * (*given_up + 1) >= *count, 0);
        *given_up = if sweeps { 0 } else { *given_up + 1 };
        let mut keeps = |piece: &Piece| {
            looked_at += 1;
            let is_wanted = wanted(piece);
            if !is_wanted {
                (*count, *small_bytes) = (*count - 1, *small_bytes - piece.small_bytes());
            }
            is_wanted
        };
        for queue in queues.as_flattened_mut().iter_mut().chain([first, last]) {
            if sweeps {
                queue.retain(&mut keeps);
            } else {
                while queue.pop_front_if(|it| !keeps(it)).is_some() {}
            }
        }
        looked_at
    }

    /// The small message that has waited longest to begin.
    pub fn oldest(&self) -> Option<&Piece> {
        self.queues[0][1].front()
    }

    pub fn pop_oldest(&mut self) -> Option<Piece> {
        let piece = self.queues[0][1].pop_front()?;
        self.taken(piece)
    }

    /// Notes that `bytes` of a piece have left.
    pub fn served(&mut self, piece: &Piece, bytes: usize) {
        if piece.yields {
            self.last_after = (self.last_after + YIELDED * bytes).min(YIELDED * SMALL);
            return;
        }
        self.last_after = self.last_after.saturating_sub(bytes);
        self.lead = match piece.is_large {
            true => self.lead.saturating_sub(bytes),
            false => (self.lead + bytes).min(2 * SMALL),
        };
    }

    pub fn next_begun(&self) -> Option<&Piece> {
        self.first.front().or(self.queues[0][0].front())
    }

    /// The next piece of a message that leads, or of a small one that has begun to leave. Those wait for no turn.
    pub fn pop_begun(&mut self) -> Option<Piece> {
        let piece = self.first.pop_front().or_else(|| self.queues[0][0].pop_front())?;
        self.taken(piece)
    }

    /// The next of the other pieces, of a small message unless `may_be_large`.
    pub fn pop(&mut self, may_be_large: bool) -> Option<Piece> {
        let order =
            if self.lead > SMALL { [(1, 0), (1, 1), (0, 1)] } else { [(0, 1), (1, 0), (1, 1)] };
        let mut open = order.into_iter().filter(|it| may_be_large || it.0 == 0);
        let mut last =
            |is_due| self.last.pop_front_if(|it| is_due && (may_be_large || !it.is_large));
        let piece = last(self.last_after == 0)
            .or_else(|| open.find_map(|(size, kind)| self.queues[size][kind].pop_front()))
            .or_else(|| last(true))?;
        self.taken(piece)
    }

    fn taken(&mut self, piece: Piece) -> Option<Piece> {
        self.count -= 1;
        self.small_bytes -= piece.small_bytes();
        if self.count == 0 {
            self.queues.as_flattened_mut().iter_mut().for_each(|queue| queue.shrink_to(16));
            self.first.shrink_to(16);
            self.last.shrink_to(16);
        }
        Some(piece)
    }
}
