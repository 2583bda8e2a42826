//! How long datagrams have waited in one thread's sockets.

use std::time::Instant;

use tessa_clock::Mono;
use tessa_underlay::Backlog;
use tessa_wire::notice::Load;

/// Takes a thread's sockets for one queue, and a round for one piece of work.
pub struct Waits {
    pub gauge: Backlog,
    /// One moment of this round, on the underlay's clock and on ours.
    began: (Instant, Mono),
    /// When this round's oldest train arrived, and when it was taken up.
    oldest: Option<(Mono, Mono)>,
}

impl Waits {
    pub fn new(now: Mono) -> Waits {
        Waits { gauge: Backlog::default(), began: (Instant::now(), now), oldest: None }
    }

    pub fn begin_round(&mut self, now: Mono) {
        self.began = (Instant::now(), now);
    }

    /// What a train has met that `arrived` then, and is taken up now.
    #[inline]
    pub fn meet(&mut self, arrived: Instant) -> Load {
        let (taken, (instant, mono)) = (Instant::now(), self.began);
        let now = mono + (taken - instant);
        let arrived = now - (taken - arrived);
        if self.oldest.is_none_or(|(oldest, _)| arrived < oldest) {
            self.oldest = Some((arrived, now));
        }
        self.gauge.load(now, arrived)
    }

    /// What the round's oldest train has met, if there was any.
    pub fn end_round(&mut self) -> Option<Load> {
        self.oldest.take().map(|(arrived, taken)| self.gauge.take(taken, arrived))
    }
}
