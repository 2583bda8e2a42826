//! Shares out the tokens of the host's limits among the peers that wait for them.

use std::collections::VecDeque;

use tessa_clock::Mono;

use crate::engine::sender::PeerKey;

/// The peers that limits hold back, in turn, each with the time to try it again.
pub struct Turns {
    waiting: VecDeque<(PeerKey, Mono)>,
    due: Mono,
}

/// What a peer has made of its turn.
pub struct Turn {
    pub has_sent: bool,
    /// When it wants another.
    pub next: Option<Mono>,
}

impl Turns {
    pub fn new() -> Turns {
        Turns { waiting: VecDeque::new(), due: Mono::NEVER }
    }

    #[inline]
    pub fn due(&self) -> Mono {
        self.due
    }

    pub fn join(&mut self, peer: PeerKey, at: Mono) {
        self.waiting.push_back((peer, at));
        self.due = self.due.min(at);
    }

    /// Gives each peer whose time has come its `turn`, unless it has gone. One that sends nothing keeps its place.
    #[inline]
    pub fn serve(&mut self, now: Mono, mut turn: impl FnMut(PeerKey) -> Option<Turn>) {
        while self.due <= now {
            let mut served = Vec::new();
            self.waiting.retain_mut(|(key, at)| {
                if *at > now {
                    return true;
                }
                let Some(Turn { has_sent, next: Some(next) }) = turn(*key) else { return false };
                *at = next;
                served.extend(has_sent.then_some((*key, next)));
                !has_sent
            });
            self.waiting.extend(served);
            self.due = self.waiting.iter().map(|it| it.1).min().unwrap_or(Mono::NEVER);
        }
    }
}
