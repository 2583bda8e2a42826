//! Holds a session's messages back once its peer has returned one, so that a full inbox costs a try
//! now and then, and what waits can still end as "not sent".

use std::collections::VecDeque;
use std::time::Duration;

use tessa_clock::Mono;

use crate::engine::sender::admission::Piece;

/// The pause between tries doubles from the first to the second while all come back.
const PAUSE: (Duration, Duration) = (Duration::from_millis(50), Duration::from_millis(400));
/// So many passes that nobody has needed show that the peer has room again.
const PLENTY: u8 = 8;

/// It gives a pass after each pause, and two for each message that the peer keeps.
pub struct Turnstile {
    /// The newest go first: they have the most time to be answered in.
    waiting: VecDeque<Piece>,
    passes: u8,
    pause: Duration,
    pub due: Mono,
}

impl Turnstile {
    pub fn new(now: Mono) -> Turnstile {
        Turnstile { waiting: VecDeque::new(), passes: 0, pause: PAUSE.0, due: now + PAUSE.0 }
    }

    /// The peer has returned a message.
    pub fn shut(&mut self) {
        self.passes = 0;
    }

    /// Returns the piece, if it may pass at once.
    pub fn admit(&mut self, piece: Piece, has_been_tried: bool) -> Option<Piece> {
        if has_been_tried {
            self.waiting.push_front(piece)
        } else {
            self.waiting.push_back(piece)
        }
        self.next()
    }

    pub fn retain(&mut self, wanted: impl Fn(&Piece) -> bool) {
        self.waiting.retain(wanted);
    }

    /// A pause has ended.
    pub fn on_due(&mut self, now: Mono) {
        self.pause = (2 * self.pause).min(PAUSE.1);
        (self.due, self.passes) = (now + self.pause, self.passes.saturating_add(1));
    }

    pub fn on_kept(&mut self) {
        (self.pause, self.passes) = (PAUSE.0, self.passes.saturating_add(2));
    }

    /// The next that may pass.
    pub fn next(&mut self) -> Option<Piece> {
        let piece = self.waiting.pop_back_if(|_| self.passes > 0)?;
        self.passes -= 1;
        Some(piece)
    }

    /// Whether it has done its job.
    pub fn is_idle(&self) -> bool {
        self.waiting.is_empty() && self.passes >= PLENTY
    }
}
