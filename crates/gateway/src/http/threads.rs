//! The threads that speak HTTP.
//!
//! Each has a runtime of its own, and a connection stays on one. With work stealing, a request's
//! socket, timer and task move between cores; `journal/gateway.md` has what that cost.

use std::convert::Infallible;
use std::io;

use tokio::runtime::{Builder, Handle};
use tokio::sync::oneshot;

/// The most threads. They feed the one thread that runs the host, which more could not keep up with.
pub(super) const MAX_THREADS: usize = 4;

/// They end when this is dropped.
pub(super) struct Threads(Vec<(Handle, oneshot::Sender<Infallible>)>);

impl Threads {
    /// One for each core but the host's.
    pub fn start() -> io::Result<Threads> {
        let count = (std::thread::available_parallelism()?.get() - 1).clamp(1, MAX_THREADS);
        let start = |_| {
            let runtime = Builder::new_current_thread().enable_all().build()?;
            let (handle, (running, stopped)) = (runtime.handle().clone(), oneshot::channel());
            std::thread::Builder::new()
                .name("http".into())
                .spawn(move || runtime.block_on(stopped))?;
            Ok((handle, running))
        };
        (0..count).map(start).collect::<io::Result<_>>().map(Threads)
    }

    pub fn count(&self) -> usize {
        self.0.len()
    }

    /// As [`pick`](Self::pick), but the first thread gets only turn 0 if there are two others. It has the
    /// receiving side's own work, which is about as much as half of the POSTs.
    pub fn pick_sparing_first(&self, turn: u64) -> (usize, &Handle) {
        let others = self.0.len() as u64 - 1;
        self.pick(if turn > 0 && others >= 2 { 1 + turn % others } else { turn })
    }

    /// The thread for the `turn`th piece of work: its number, and its runtime.
    pub fn pick(&self, turn: u64) -> (usize, &Handle) {
        let thread = (turn % self.0.len() as u64) as usize;
        (thread, &self.0[thread].0)
    }
}
