//! One deadline per connection and per dial, so that a wake-up touches only what is due.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Instant;

use quinn_proto::ConnectionHandle;

use crate::Peer;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Timer {
    Connection(ConnectionHandle),
    Dial(Peer),
}

#[derive(Default)]
pub struct Timers {
    by_time: BTreeSet<(Instant, Timer)>,
    by_timer: BTreeMap<Timer, Instant>,
}

impl Timers {
    /// Replaces or clears a deadline.
    pub fn set(&mut self, timer: Timer, at: Option<Instant>) {
        let old = match at {
            Some(at) => self.by_timer.insert(timer, at),
            None => self.by_timer.remove(&timer),
        };
        if old != at {
            if let Some(old) = old {
                self.by_time.remove(&(old, timer));
            }
            self.by_time.extend(at.map(|at| (at, timer)));
        }
    }

    pub fn next(&self) -> Option<Instant> {
        self.by_time.first().map(|(at, _)| *at)
    }

    /// Clears and returns a timer that is due.
    pub fn pop(&mut self, now: Instant) -> Option<Timer> {
        let &(_, timer) = self.by_time.first().filter(|(at, _)| *at <= now)?;
        self.set(timer, None);
        Some(timer)
    }
}
