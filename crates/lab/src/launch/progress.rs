//! Telling the person at the terminal how far a lab has come.

use std::fmt::Display;
use std::time::{Duration, Instant};

/// Writes lines with the time since the command started to standard error.
pub struct Progress {
    started: Instant,
}

/// Reports on one wait, every few seconds.
pub(crate) struct Waiting<'a> {
    progress: &'a Progress,
    last: Instant,
}

impl Progress {
    /// Starts the clock.
    pub fn start() -> Progress {
        Progress { started: Instant::now() }
    }

    /// The time since the start.
    pub fn elapsed(&self) -> Duration {
        self.started.elapsed()
    }

    /// Writes one line. A closed terminal is no reason to stop a run.
    pub fn say(&self, line: impl Display) {
        tessa_ops::note!("{:6.1} s  {line}", self.elapsed().as_secs_f64());
    }

    pub(crate) fn waiting(&self) -> Waiting<'_> {
        Waiting { progress: self, last: Instant::now() }
    }
}

impl Waiting<'_> {
    pub fn update(&mut self, line: impl Display) {
        if self.last.elapsed() >= Duration::from_secs(3) {
            self.last = Instant::now();
            self.progress.say(format_args!("  {line}"));
        }
    }
}
