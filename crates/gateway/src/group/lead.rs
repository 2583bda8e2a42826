//! A leader's side of the log: from its puts to Raft's entries.

use std::sync::Arc;
use std::time::Duration;

use tessa_clock::{Mono, Now};
use tokio::sync::Notify;

use super::Pace;
use super::state::{Command, State};
use crate::log::Log;
use crate::settle::system_time;

/// An idle lead commits an entry this often. That moves the log's age on, and shows whether the disks work.
const BEAT: Duration = Duration::from_secs(1);

pub(super) struct Lead {
    pub log: Log,
    pub term: u64,
    /// The index of the last entry before its own. That is committed, so no other lead has it.
    pub epoch: u64,
    /// The log's age as it began, and when that was. Only time under a lead counts, since nobody can ask otherwise.
    began: (Duration, Mono),
    beat_at: Mono,
}

impl Lead {
    /// The `state` must be that of the leader's last entry, and of its own term.
    pub fn new(log: &Log, state: &State, wanted: Arc<Notify>, pace: Pace, now: Mono) -> Lead {
        let (term, epoch) = (state.end.term, state.end.index);
        let (log, began) = (
            log.lead(epoch, state.renewal.run, wanted, pace),
            (Duration::from_millis(state.age), now),
        );
        Lead { log, term, epoch, began, beat_at: now + BEAT }
    }

    pub fn next(&mut self, now: Now) -> Option<Command> {
        let age = self.began.0 + (now.mono - self.began.1);
        let (batch, barrier) =
            self.log.propose(age, system_time(now.wall), self.beat_at <= now.mono)?;
        self.beat_at = now.mono + BEAT;
        Some(Command { batch: Some(batch), barrier: barrier.0, renewal: None })
    }
}

impl Drop for Lead {
    fn drop(&mut self) {
        // The table may be what has panicked.
        if !std::thread::panicking() {
            self.log.end_lead();
        }
    }
}
