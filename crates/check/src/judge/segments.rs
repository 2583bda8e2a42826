//! Promise 3: the segments that reach endpoints are genuine and current.

use std::collections::VecDeque;

use crate::Tally;
use crate::history::{Nanos, SECOND};
use crate::signed::{Invalid, Segment, Trust};

/// Verifies the segments that nodes passed on or used.
#[derive(Default)]
pub(crate) struct Segments {
    pub trust: Trust,
    /// Those whose certificate may still be on its way into the history.
    waiting: VecDeque<(Nanos, String, Vec<u8>)>,
}

/// How long a new certificate may take to reach the history.
const NEWS: Nanos = 5 * SECOND;
/// How long an endpoint may go on sending over a path that has lost its trust.
const IN_USE: Nanos = 10 * SECOND;
/// Past this many waiting segments, the oldest is judged at once.
const MAX_WAITING: usize = 20_000;

impl Segments {
    pub fn observe(&mut self, t: Nanos, node: &str, bytes: &[u8], in_use: bool, tally: &mut Tally) {
        match self.verify(t, bytes) {
            Some(Err(Invalid::Untrusted(_)))
                if in_use && self.verify(t.saturating_sub(IN_USE), bytes) == Some(Ok(())) =>
            {
                tally.checked += 1
            }
            Some(Err(Invalid::UnknownKey(_) | Invalid::Untrusted(_))) => {
                self.waiting.push_back((t, node.to_owned(), bytes.to_vec()));
            }
            result => count(node, result, tally),
        }
    }

    /// Judges the segments that have waited long enough by `now`.
    pub fn advance(&mut self, now: Nanos, tally: &mut Tally) {
        loop {
            let full = self.waiting.len() > MAX_WAITING;
            let next = self.waiting.pop_front_if(|(t, ..)| full || *t + NEWS <= now);
            let Some((t, node, bytes)) = next else { return };
            count(&node, self.verify(t, &bytes), tally);
        }
    }

    fn verify(&mut self, t: Nanos, bytes: &[u8]) -> Option<Result<(), Invalid>> {
        Some(self.trust.verify(&Segment::parse(bytes)?, t))
    }
}

fn count(node: &str, result: Option<Result<(), Invalid>>, tally: &mut Tally) {
    tally.check(result == Some(Ok(())), || match result {
        Some(Err(why)) => format!("{node} passed on a segment although {why}"),
        _ => format!("{node} passed on a segment that cannot be read"),
    });
}
