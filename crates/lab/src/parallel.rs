//! Doing the same chore for thousands of nodes at once.

use std::thread;

/// `chore` of each item, in order, on up to 16 threads.
pub(crate) fn map<T: Sync, R: Send>(items: &[T], chore: impl Fn(&T) -> R + Sync) -> Vec<R> {
    let share = items.len().div_ceil(16).max(1);
    thread::scope(|scope| {
        let workers: Vec<_> = (items.chunks(share))
            .map(|items| scope.spawn(|| items.iter().map(&chore).collect::<Vec<_>>()))
            .collect();
        let results = workers.into_iter().map(|worker| worker.join());
        results
            .flat_map(|done| done.unwrap_or_else(|panic| std::panic::resume_unwind(panic)))
            .collect()
    })
}
