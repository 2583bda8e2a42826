//! How a host finds out that it is cut off from a member where no link state says so.
//!
//! It sends traceroute requests to that member's routers, which answer whether or not its replicas run.

use std::time::Duration;

use tessa_clock::Mono;
use tessa_path::Path;

pub(super) const ROUND: Duration = Duration::from_secs(1);
/// After a round without a reply, so many paths are tried in each: all 32 of a route, with a round to spare, within [`LONGEST_SILENCE`].
const AT_ONCE: usize = 16;
/// As long as a dead link may stay in a lookup's answer.
const LONGEST_SILENCE: Duration = Duration::from_secs(5);

/// The requests to one member.
pub(super) struct Sounding {
    heard: Mono,
    /// The place among the paths at which the next round begins, and whether the last has had a reply.
    next: usize,
    is_answered: bool,
}

impl Sounding {
    pub fn new(now: Mono) -> Sounding {
        Sounding { heard: now, next: 0, is_answered: true }
    }

    /// The paths to try now, each with the number that its reply repeats.
    pub fn round<'a>(&mut self, paths: &[&'a Path]) -> Vec<(u16, &'a Path)> {
        let count = if std::mem::take(&mut self.is_answered) { 1 } else { AT_ONCE };
        let places = self.next..self.next + count.min(paths.len());
        self.next = places.end;
        places.map(|it| it % paths.len()).map(|it| (it as u16, paths[it])).collect()
    }

    pub fn on_reply(&mut self, number: u16, now: Mono) {
        *self = Sounding { next: number.into(), ..Sounding::new(now) };
    }

    /// From when the member is out of reach, unless it replies.
    pub fn lost_at(&self) -> Mono {
        self.heard + LONGEST_SILENCE
    }
}
