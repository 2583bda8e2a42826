//! Verifying many segments at once, on several threads.

use std::collections::HashMap;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::thread;

use foldhash::fast::RandomState;
use smallvec::SmallVec;
use tessa_clock::Wall;
use tessa_trust::TrustStore;

use super::memory::{Fingerprint, Prefixes};
use super::{Rejected, Verified, Verifier};
use crate::Segment;

/// Segments that make it worth starting one more thread.
const PER_THREAD: usize = 32;

impl Verifier {
    /// Verifies each segment, as [`Verifier::verify`] would. A prefix that several share is
    /// checked once.
    pub fn verify_all(
        &mut self,
        trust: &TrustStore,
        segments: Vec<Segment>,
        now: Wall,
    ) -> Vec<Result<Verified<Segment>, Rejected>> {
        let helpers = self.helpers.min(segments.len() / PER_THREAD);
        if helpers == 0 {
            return segments.into_iter().map(|segment| self.verify(trust, segment, now)).collect();
        }
        let prefixes = spread(helpers, segments.len(), |i| Prefixes::of(&segments[i], trust, now));

        // Each distinct signature that we do not recall gets a slot for its verdict.
        let mut slots = HashMap::<Fingerprint, usize, RandomState>::default();
        let mut fingerprints = Vec::new();
        let mut unchecked = vec![SmallVec::<[_; 4]>::new(); segments.len()];
        for (prefixes, unchecked) in prefixes.iter().zip(&mut unchecked) {
            for entry in prefixes.iter().flat_map(|prefixes| prefixes.0.iter().rev()) {
                if !self.memory.recalls(&entry.fingerprint) {
                    let slot = slots.entry(entry.fingerprint).or_insert_with(|| {
                        fingerprints.push(entry.fingerprint);
                        fingerprints.len() - 1
                    });
                    unchecked.push((entry, *slot));
                }
            }
        }

        let verdicts = vec![OnceLock::new(); fingerprints.len()];
        let outcomes = spread(helpers, segments.len(), |i| {
            prefixes[i].as_ref().map_err(Rejected::clone)?;
            unchecked[i].iter().try_for_each(|&(entry, slot)| {
                verdicts[slot].get_or_init(|| entry.check(&segments[i])).clone()
            })
        });
        for (fingerprint, verdict) in fingerprints.into_iter().zip(verdicts) {
            self.signatures_checked += u64::from(verdict.get().is_some());
            if verdict.get() == Some(&Ok(())) {
                self.memory.remember(fingerprint);
            }
        }
        let verified = segments.into_iter().zip(outcomes);
        verified.map(|(segment, outcome)| outcome.map(|()| Verified(segment))).collect()
    }
}

/// `work(0)` to `work(count - 1)`, in order, computed by this thread and `helpers` others.
fn spread<T: Send + Sync>(
    helpers: usize,
    count: usize,
    work: impl Fn(usize) -> T + Sync,
) -> Vec<T> {
    const STRIDE: usize = 8;
    let results: Vec<OnceLock<T>> = (0..count).map(|_| OnceLock::new()).collect();
    let next = AtomicUsize::new(0);
    let run = || {
        loop {
            let start = next.fetch_add(STRIDE, Ordering::Relaxed);
            if start >= count {
                return;
            }
            for (index, result) in results.iter().enumerate().skip(start).take(STRIDE) {
                result.get_or_init(|| work(index));
            }
        }
    };
    thread::scope(|scope| {
        for _ in 0..helpers {
            // If the system has no thread to spare, the others do this one's share.
            drop(thread::Builder::new().spawn_scoped(scope, run));
        }
        run();
    });
    results.into_iter().filter_map(OnceLock::into_inner).collect()
}
