//! Holds a session's messages back once its peer has returned one, so that a full inbox costs a try
//! now and then, and what waits can still end as "not sent".

use std::collections::VecDeque;
use std::time::Duration;

use tessa_clock::Mono;

use super::backlog::Piece;

/// The pause between tries doubles from the first to the second while all come back.
const PAUSE: (Duration, Duration) = (Duration::from_millis(50), Duration::from_millis(400));

/// It lets one message pass after each pause, and two for each that the peer keeps.
pub(super) struct Turnstile {
    /// The newest go first: they have the most time to be answered in.
    waiting: VecDeque<Piece>,
    pause: Duration,
    pub due: Mono,
}

impl Turnstile {
    pub fn new(now: Mono) -> Turnstile {
        Turnstile { waiting: VecDeque::new(), pause: PAUSE.0, due: now + PAUSE.0 }
    }

    pub fn hold(&mut self, piece: Piece, has_been_tried: bool) {
        if has_been_tried { self.waiting.push_front(piece) } else { self.waiting.push_back(piece) }
    }

    pub fn retain(&mut self, wanted: impl Fn(&Piece) -> bool) {
        self.waiting.retain(wanted);
    }

    /// The next try, once that is due. With none, the turnstile has done its job.
    pub fn next_try(&mut self, now: Mono) -> Option<Piece> {
        self.pause = (2 * self.pause).min(PAUSE.1);
        self.due = now + self.pause;
        self.waiting.pop_back()
    }

    /// The peer has kept a message. Returns those that may follow it.
    pub fn on_kept(&mut self) -> impl Iterator<Item = Piece> {
        self.pause = PAUSE.0;
        std::iter::from_fn(|| self.waiting.pop_back()).take(2)
    }
}
