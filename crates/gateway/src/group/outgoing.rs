//! Nothing is said before the disk has what it rests on.

use std::collections::VecDeque;
use std::time::Duration;

use tessa_clock::Mono;

use super::wire::Packet;

/// A disk that takes longer has stalled, and its seat leads no more. Another then does within the second.
const STALL: Duration = Duration::from_millis(500);
/// From a failed save to the next.
const RETRY: Duration = Duration::from_millis(100);
/// The most packets that wait for the disk. Further ones are dropped.
const MAX_HELD: usize = 4096;

/// The changes to a seat's file, and what waits for them.
#[derive(Default)]
pub(super) struct Outgoing {
    /// How many there have been, and how many of those are saved.
    changes: u64,
    saved: u64,
    /// What the next save must have.
    unsaved: Option<Unsaved>,
    saving: Saving,
    packets: VecDeque<(u64, usize, Packet)>,
    /// Raft's numbers.
    readies: VecDeque<(u64, u64)>,
    pub failure: Option<String>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Unsaved {
    /// A new file, with the checkpoint.
    All,
    /// The entries from this index on.
    Entries(u64),
    /// The term, the runs or the seat's phase, which each save has.
    Head,
}

#[derive(Clone, Copy)]
enum Saving {
    NotBefore(Mono),
    UnderWay { changes: u64, since: Mono },
}

impl Default for Saving {
    fn default() -> Saving {
        Saving::NotBefore(Mono::default())
    }
}

impl Outgoing {
    pub fn change(&mut self, what: Unsaved) {
        (self.changes, self.unsaved) =
            (self.changes + 1, Some(self.unsaved.map_or(what, |it| it.min(what))));
    }

    pub fn hold(&mut self, to: usize, packet: Packet) {
        if self.packets.len() < MAX_HELD {
            self.packets.push_back((self.changes, to, packet));
        }
    }

    pub fn hold_ready(&mut self, number: u64) {
        self.readies.pop_back_if(|it| it.0 == self.changes);
        self.readies.push_back((self.changes, number));
    }

    pub fn next_packet(&mut self) -> Option<(usize, Packet)> {
        self.packets.pop_front_if(|it| it.0 <= self.saved).map(|(_, to, packet)| (to, packet))
    }

    pub fn next_ready(&mut self) -> Option<u64> {
        self.readies.pop_front_if(|it| it.0 <= self.saved).map(|(_, number)| number)
    }

    /// What to save now. One save is under way at a time, and the next takes all that has changed meanwhile.
    pub fn begin_save(&mut self, now: Mono) -> Option<Unsaved> {
        let unsaved =
            self.unsaved.take_if(|_| matches!(self.saving, Saving::NotBefore(at) if at <= now))?;
        self.saving = Saving::UnderWay { changes: self.changes, since: now };
        Some(unsaved)
    }

    /// Returns how long it took, unless the disk has failed or stalled.
    pub fn end_save(&mut self, result: Result<(), String>, now: Mono) -> Option<Duration> {
        let Saving::UnderWay { changes, since } = self.saving else {
            unreachable!("only a save that began ends")
        };
        self.failure = result.err();
        match self.failure {
            None => (self.saved, self.saving) = (changes, Saving::default()),
            // After a failed sync nothing in the file can be trusted.
            Some(_) => {
                (self.unsaved, self.saving) = (Some(Unsaved::All), Saving::NotBefore(now + RETRY))
            }
        }
        Some(now - since).filter(|took| *took < STALL && self.failure.is_none())
    }

    pub fn is_saving(&self) -> bool {
        matches!(self.saving, Saving::UnderWay { .. })
    }

    pub fn is_stalled(&self, now: Mono) -> bool {
        self.failure.is_some()
            || matches!(self.saving, Saving::UnderWay { since, .. } if since + STALL <= now)
    }

    /// A mark for the changes so far.
    pub fn mark(&self) -> u64 {
        self.changes
    }

    pub fn has_saved(&self, mark: u64) -> bool {
        mark <= self.saved
    }
}
