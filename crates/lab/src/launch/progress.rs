//! Telling the person at the terminal how far a lab has come.

use std::fmt::Display;
use std::sync::mpsc::{self, RecvTimeoutError, Sender};
use std::thread;
use std::time::{Duration, Instant};

const GAP: Duration = Duration::from_secs(3);

/// Writes lines with the time since the command started to standard error.
pub struct Progress {
    started: Instant,
}

/// Reports on one wait every few seconds, also while the waiter is held up by nodes that are slow to start or to answer.
pub(crate) struct Waiting(Sender<String>);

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

    /// Does `work`, and reports meanwhile if that takes long.
    pub(crate) fn during<T>(&self, work: impl FnOnce() -> T) -> T {
        let _waiting = self.waiting();
        work()
    }

    pub(crate) fn waiting(&self) -> Waiting {
        let (progress, (news, lines)) = (Progress { started: self.started }, mpsc::channel());
        let (mut line, mut due) = (None, Instant::now() + GAP);
        let tell = move || {
            loop {
                match lines.recv_timeout(due.saturating_duration_since(Instant::now())) {
                    Ok(latest) => line = Some(latest),
                    Err(RecvTimeoutError::Disconnected) => return,
                    Err(RecvTimeoutError::Timeout) => {
                        let words = line.take().unwrap_or("the nodes are slow to respond".into());
                        progress.say(format_args!("  {words}"));
                        due = Instant::now() + GAP;
                    }
                }
            }
        };
        // A lab can start without these lines.
        let _ = thread::Builder::new().name("progress".into()).spawn(tell);
        Waiting(news)
    }
}

impl Waiting {
    pub fn update(&mut self, line: impl Display) {
        let _ = self.0.send(line.to_string());
    }
}
