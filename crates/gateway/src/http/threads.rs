//! The threads that speak HTTP.
//!
//! Each has a runtime of its own, and a connection stays on one. With work stealing, a request's
//! socket, timer and task move between cores; `journal/gateway.md` has what that cost.

use std::cell::Cell;
use std::io;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use tokio::runtime::{Builder, Handle};
use tokio::sync::mpsc::{UnboundedSender, unbounded_channel};

/// The most threads. They feed the one thread that runs the host, which more could not keep up with.
pub(super) const MAX_THREADS: usize = 8;

thread_local! {
    static NUMBER: Cell<Option<usize>> = const { Cell::new(None) };
}

/// Each stands for a client's request or a job, so those bound their queue.
type Errand = Box<dyn FnOnce() + Send>;

/// They end when this is dropped.
pub(super) struct Threads(Vec<(Handle, UnboundedSender<Errand>)>);

impl Threads {
    /// One for each core but the host's.
    pub fn start() -> io::Result<Threads> {
        let count = (std::thread::available_parallelism()?.get() - 1).clamp(1, MAX_THREADS);
        let start = |number| {
            let runtime = Builder::new_current_thread().enable_all().build()?;
            let (handle, (errands, mut waiting)) =
                (runtime.handle().clone(), unbounded_channel::<Errand>());
            std::thread::Builder::new().name("http".into()).spawn(move || {
                NUMBER.set(Some(number));
                runtime.block_on(async {
                    while let Some(errand) = waiting.recv().await {
                        errand();
                    }
                })
            })?;
            Ok((handle, errands))
        };
        (0..count).map(start).collect::<io::Result<_>>().map(Threads)
    }

    pub fn count(&self) -> usize {
        self.0.len()
    }

    /// The caller's number, if it is one of them.
    pub fn current() -> Option<usize> {
        NUMBER.get()
    }

    /// The thread for the `turn`th piece of work: its number, and its runtime.
    pub fn pick(&self, turn: u64) -> (usize, &Handle) {
        let thread = (turn % self.0.len() as u64) as usize;
        (thread, &self.0[thread].0)
    }

    /// Has `thread` run an `errand` that starts or wakes a task there. From outside, each start or wake-up
    /// would be a system call. Errands that meet in the queue share one.
    pub fn run_on(&self, thread: usize, errand: impl FnOnce() + Send + 'static) {
        if Threads::current() == Some(thread) {
            return errand();
        }
        // The thread outlasts this end of its queue.
        let _ = self.0[thread].1.send(Box::new(errand));
    }
}

/// How many requests to the application each thread has. One counts from when it is given out, since a sync
/// releases hundreds before any has started.
#[derive(Default)]
pub(super) struct Requests([AtomicUsize; MAX_THREADS]);

impl Requests {
    /// Gives one to the first of so many `threads` if it is alone, so that a slow flow keeps to one connection.
    /// Otherwise it stays on its `own`, or goes to whichever has least. The first then also has the receiving side's
    /// work, about as much as a third of all requests.
    pub fn begin(&self, threads: usize, own: Option<usize>) -> usize {
        let thread = match own {
            Some(own) if self.0[own].load(Relaxed) > 0 || !self.are_over() => own,
            _ => self.least_busy(threads),
        };
        self.0[thread].fetch_add(1, Relaxed);
        thread
    }

    fn least_busy(&self, threads: usize) -> usize {
        let open = self.0.each_ref().map(|it| it.load(Relaxed));
        let own_work = open.iter().sum::<usize>() / 3;
        let work = |&thread: &usize| open[thread] + if thread == 0 { own_work } else { 0 };
        (0..threads).min_by_key(work).expect("there is a thread")
    }

    pub fn end(&self, thread: usize) {
        self.0[thread].fetch_sub(1, Relaxed);
    }

    pub fn are_over(&self) -> bool {
        self.0.iter().all(|it| it.load(Relaxed) == 0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_lone_request_stays_on_the_first_thread_and_a_burst_is_shared_out() {
        let (requests, mut each) = (Requests::default(), [0; 3]);
        assert_eq!([Some(2); 2].map(|own| requests.begin(3, own)), [0, 2]);
        [0, 2].into_iter().for_each(|thread| requests.end(thread));
        assert!(requests.are_over());
        (0..90).for_each(|_| each[requests.begin(3, None)] += 1);
        assert!(each[0] < 15 && each[1..].iter().all(|&it| it > 35), "{each:?}");
    }
}
