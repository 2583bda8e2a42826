//! Doing the same chore for thousands of nodes at once.

use std::thread;
use std::time::{Duration, Instant};

/// `chore` of each item, in order, on up to 16 threads.
pub(crate) fn map<T: Sync, R: Send>(items: &[T], chore: impl Fn(&T) -> R + Sync) -> Vec<R> {
    paced(items, Duration::ZERO, chore)
}

/// The same, with the chores begun at even gaps over `time`.
pub(crate) fn paced<T: Sync, R: Send>(
    items: &[T],
    time: Duration,
    chore: impl Fn(&T) -> R + Sync,
) -> Vec<R> {
    let share = items.len().div_ceil(16).max(1);
    let (start, threads) = (Instant::now(), items.len().div_ceil(share));
    let work = &|worker: usize, items: &[T]| {
        let in_turn = |(round, item)| {
            let turn = (round * threads + worker) as f64 / (share * threads) as f64;
            thread::sleep(time.mul_f64(turn).saturating_sub(start.elapsed()));
            chore(item)
        };
        items.iter().enumerate().map(in_turn).collect::<Vec<_>>()
    };
    thread::scope(|scope| {
        let workers: Vec<_> = (items.chunks(share).enumerate())
            .map(|(worker, items)| scope.spawn(move || work(worker, items)))
            .collect();
        let results = workers.into_iter().map(|worker| worker.join());
        results
            .flat_map(|done| done.unwrap_or_else(|panic| std::panic::resume_unwind(panic)))
            .collect()
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn paced_chores_keep_their_order_and_never_run_ahead() {
        let (items, start) = (Vec::from_iter(0..160), Instant::now());
        let done = paced(&items, Duration::from_millis(160), |item| (*item, start.elapsed()));
        assert!(done.iter().map(|(item, _)| item).eq(&items));
        let mut times = Vec::from_iter(done.iter().map(|(_, at)| *at));
        times.sort();
        assert!((0..).zip(times).all(|(turn, at)| at >= Duration::from_micros(999 * turn)));
    }
}
