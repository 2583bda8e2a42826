//! Verifying many segments at once, on several threads.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Condvar, Mutex, MutexGuard, OnceLock, PoisonError};
use std::thread;

use bytes::Bytes;
use tessa_clock::Wall;
use tessa_trust::TrustStore;

use super::memory::{Entry, Fingerprint, Memory, Prefixes};
use super::{Rejected, Verified, Verifier};
use crate::{Malformed, Segment};

/// Segments that make it worth starting one more thread. With its heap and its parsed keys, a thread
/// costs about as much as ten of them.
const PER_THREAD: usize = 128;

type Verdict = Result<Verified<Segment>, Rejected>;

impl Verifier {
    /// Decodes and verifies each segment, and gives `take` the verdicts in order.
    ///
    /// `take` runs on this thread while the others go on verifying, so storing costs no extra time.
    pub fn verify_each(
        &mut self,
        trust: &TrustStore,
        encoded: &[Bytes],
        now: Wall,
        mut take: impl FnMut(usize, Verdict),
    ) {
        let helpers = self.helpers.min(encoded.len() / PER_THREAD);
        let batch = Batch {
            trust,
            encoded,
            now,
            next: AtomicUsize::new(0),
            ledger: Mutex::new(Ledger {
                memory: &mut self.memory,
                checked: &mut self.signatures_checked,
                under_way: Vec::new(),
                waiting: 0,
            }),
            settled: Condvar::new(),
            decoded: encoded.iter().map(|_| OnceLock::new()).collect(),
            verdicts: encoded.iter().map(|_| OnceLock::new()).collect(),
        };
        thread::scope(|scope| {
            for _ in 0..helpers {
                // If the system has no thread to spare, the others do this one's share.
                drop(thread::Builder::new().spawn_scoped(scope, || while batch.work() {}));
            }
            // What is kept is best allocated here: the C library grows another thread's heap by one
            // system call for each page, which holds up all threads.
            (0..encoded.len()).for_each(|index| drop(batch.decode(index)));
            for (index, verdict) in batch.verdicts.iter().enumerate() {
                while verdict.get().is_none() && batch.work() {}
                take(index, verdict.wait().clone());
            }
        });
        let good = batch.verdicts.iter().filter_map(|verdict| verdict.get()?.as_ref().ok());
        if let Some(expiry) = good.map(|segment| segment.expiry()).max() {
            batch.ledger().memory.on_good(expiry, now);
        }
    }
}

/// What the threads share.
struct Batch<'a> {
    trust: &'a TrustStore,
    encoded: &'a [Bytes],
    now: Wall,
    /// The first segment that no thread has taken on.
    next: AtomicUsize,
    ledger: Mutex<Ledger<'a>>,
    /// Wakes those that wait for a signature under way.
    settled: Condvar,
    decoded: Vec<OnceLock<Result<Segment, Malformed>>>,
    verdicts: Vec<OnceLock<Verdict>>,
}

/// Kept up to date by every thread, so that nothing is left to do once the helpers have ended.
struct Ledger<'a> {
    memory: &'a mut Memory,
    checked: &'a mut u64,
    /// The signatures being checked, so that a prefix that several segments share is checked once.
    under_way: Vec<Fingerprint>,
    waiting: usize,
}

impl<'a> Batch<'a> {
    /// Judges one segment. Returns false if none was left.
    fn work(&self) -> bool {
        let index = self.next.fetch_add(1, Ordering::Relaxed);
        let Some(verdict) = self.verdicts.get(index) else { return false };
        verdict.get_or_init(|| self.judge(self.decode(index)?));
        true
    }

    fn decode(&self, index: usize) -> Result<Segment, Malformed> {
        self.decoded[index].get_or_init(|| Segment::decode(&self.encoded[index])).clone()
    }

    fn judge(&self, segment: Segment) -> Verdict {
        for entry in Prefixes::of(&segment, self.trust, self.now)?.0.iter().rev() {
            self.check(entry, &segment)?;
        }
        Ok(Verified(segment))
    }

    fn check(&self, entry: &Entry, segment: &Segment) -> Result<(), Rejected> {
        let mut ledger = self.ledger();
        while ledger.under_way.contains(&entry.fingerprint) {
            ledger.waiting += 1;
            ledger = self.settled.wait(ledger).unwrap_or_else(PoisonError::into_inner);
            ledger.waiting -= 1;
        }
        if ledger.memory.recalls(&entry.fingerprint) {
            return Ok(());
        }
        ledger.under_way.push(entry.fingerprint);
        *ledger.checked += 1;
        drop(ledger);

        let outcome = entry.check(segment);
        let mut ledger = self.ledger();
        ledger.under_way.retain(|other| *other != entry.fingerprint);
        if outcome.is_ok() {
            ledger.memory.remember(entry.fingerprint);
        }
        if ledger.waiting > 0 {
            self.settled.notify_all();
        }
        outcome
    }

    fn ledger(&self) -> MutexGuard<'_, Ledger<'a>> {
        self.ledger.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
