//! Runs many seeds at once.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::thread;

/// The results of all `jobs`, in their order.
pub fn on_all_cores<Job: Sync, Done: Send>(
    jobs: &[Job],
    play: impl Fn(&Job) -> Done + Sync,
) -> Vec<Done> {
    let (next, cores) =
        (AtomicUsize::new(0), thread::available_parallelism().map_or(1, Into::into));
    let take = || {
        let place = next.fetch_add(1, Ordering::Relaxed);
        Some((place, play(jobs.get(place)?)))
    };
    let mut done: Vec<_> = thread::scope(|scope| {
        let start = |_| scope.spawn(|| Vec::from_iter(std::iter::from_fn(take)));
        let threads = Vec::from_iter((0..cores).map(start));
        threads.into_iter().flat_map(|it| it.join().expect("a run has panicked")).collect()
    });
    done.sort_by_key(|it| it.0);
    done.into_iter().map(|it| it.1).collect()
}
