//! Verifying many segments at once, on several threads.

use std::collections::HashMap;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex, OnceLock, PoisonError};
use std::thread;

use bytes::Bytes;
use foldhash::fast::RandomState;
use tessa_clock::Wall;
use tessa_trust::TrustStore;

use super::memory::{Fingerprint, Memory, Prefixes};
use super::{Rejected, Verified, Verifier};
use crate::{Malformed, Segment};

/// Segments that make it worth starting one more thread.
const PER_THREAD: usize = 16;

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
        let batch = Batch {
            trust,
            encoded,
            now,
            memory: &self.memory,
            next: AtomicUsize::new(0),
            signatures: Mutex::default(),
            decoded: encoded.iter().map(|_| OnceLock::new()).collect(),
            verdicts: encoded.iter().map(|_| OnceLock::new()).collect(),
        };
        thread::scope(|scope| {
            for _ in 0..self.helpers.min(encoded.len() / PER_THREAD) {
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
        let signatures = batch.signatures.into_inner().unwrap_or_else(PoisonError::into_inner);
        self.signatures_checked += signatures.len() as u64;
        for (fingerprint, outcome) in signatures {
            if outcome.get() == Some(&Ok(())) {
                self.memory.remember(fingerprint);
            }
        }
    }
}

/// What the threads share.
struct Batch<'a> {
    trust: &'a TrustStore,
    encoded: &'a [Bytes],
    now: Wall,
    memory: &'a Memory,
    /// The first segment that no thread has taken on.
    next: AtomicUsize,
    /// The signatures that were new. A prefix that several segments share is checked once.
    signatures: Mutex<HashMap<Fingerprint, Arc<Outcome>, RandomState>>,
    decoded: Vec<OnceLock<Result<Segment, Malformed>>>,
    verdicts: Vec<OnceLock<Verdict>>,
}

type Outcome = OnceLock<Result<(), Rejected>>;

impl Batch<'_> {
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
            if !self.memory.contains(&entry.fingerprint) {
                let mut signatures = self.signatures.lock().unwrap_or_else(PoisonError::into_inner);
                let outcome = Arc::clone(signatures.entry(entry.fingerprint).or_default());
                drop(signatures);
                outcome.get_or_init(|| entry.check(&segment)).clone()?;
            }
        }
        Ok(Verified(segment))
    }
}
