//! Tells which siblings' connections have gone silent. It needs no timer, since a replica with
//! siblings wakes for its own heartbeats.

use std::time::Duration;

use tessa_clock::Mono;
use tessa_rpc::Peer;

/// Siblings send heartbeats at least every 2 s.
const LIMIT: Duration = Duration::from_secs(6);
/// After a longer gap between two looks, messages may be waiting unread.
const OWN_STALL: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(super) struct Silence {
    /// When each sibling was last heard, by its number.
    heard: Vec<Option<Mono>>,
    looked: Mono,
}

impl Silence {
    pub fn on_heard(&mut self, peer: Peer, now: Mono) {
        if let Peer::Sibling(sibling) = peer {
            self.heard.resize(self.heard.len().max(usize::from(sibling) + 1), None);
            self.heard[usize::from(sibling)] = Some(now);
        }
    }

    /// Returns a silent sibling, once.
    pub fn take_silent(&mut self, now: Mono) -> Option<Peer> {
        if now - std::mem::replace(&mut self.looked, now) > OWN_STALL {
            self.heard.iter_mut().flatten().for_each(|heard| *heard = now);
        }
        let mut siblings = (0..).zip(&mut self.heard);
        siblings.find_map(|(sibling, heard)| {
            heard.take_if(|heard| now - *heard >= LIMIT).map(|_| Peer::Sibling(sibling))
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_sibling_is_silent_after_six_seconds_in_which_we_ran() {
        let (mut silence, at) = (Silence::default(), |s| Mono(0) + Duration::from_secs(s));
        silence.on_heard(Peer::Sibling(2), at(0));
        silence.on_heard(Peer::Host(1), at(0));
        let found = [2, 20, 22, 24, 26, 28].map(|second| silence.take_silent(at(second)));
        assert_eq!(found, [None, None, None, None, Some(Peer::Sibling(2)), None]);
    }
}
