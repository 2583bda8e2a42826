//! Turns entries from the disk and from siblings back into verified records.

use std::collections::BTreeMap;

use prost::Message;
use tessa_clock::{Now, Wall};
use tessa_path::Segment;
use tessa_proto::fields;
use tessa_proto::tessa::store::Entry;
use tessa_trust::LINGER;

use crate::format::{self, Soundness};
use crate::record::{Checks, Head, Key, Kind, Record};
use crate::seal::Sealer;
use crate::store::Store;

impl Store {
    /// Takes in the newest entry of each key in a log.
    pub(crate) fn load(
        &mut self,
        log: &[u8],
        sealer: &Sealer,
        checks: &mut Checks,
        now: Now,
    ) -> Soundness {
        let mut newest = BTreeMap::new();
        let soundness = format::scan(log, |payload| {
            if let Ok(entry) = fields::Record::<1>::read(payload)
                && let Some(head) = Head::from_bytes(entry.bytes(1))
            {
                newest.insert(head.key, payload);
            }
        });
        // In key order, trust material is in before what it vouches for.
        let mut unsealed = Vec::new();
        for (key, payload) in newest {
            let Ok(entry) = Entry::decode(payload) else { continue };
            if sealer.has_sealed(&entry) && unsealed.is_empty() {
                let restore = |at| Some((checks.restore(key.kind, &entry.body, at)?, at));
                self.take([now.wall, Wall(entry.verified_at)].into_iter().find_map(restore));
            } else {
                unsealed.push(entry);
            }
        }
        self.ingest(unsealed, checks, now);
        soundness
    }

    /// Verifies and inserts what a sibling or the disk offers. Returns whether all of it verified.
    ///
    /// Our clock may be wrong, and "down" outlives its key, so what fails now is tried as of when it
    /// was first verified. Expiry and trust are judged again at each use.
    pub(crate) fn ingest(
        &mut self,
        entries: impl IntoIterator<Item = Entry>,
        checks: &mut Checks,
        now: Now,
    ) -> bool {
        let rejected = self.counters.rejected;
        let (mut segments, mut places) = (Vec::new(), Vec::new());
        for entry in entries {
            match Head::from_bytes(&entry.head) {
                Some(head) if self.table.covers(&head) => {}
                Some(Head { key: Key { kind: Kind::Segment(shelf), .. }, .. }) => {
                    places.push((shelf, Wall(entry.verified_at)));
                    segments.push(entry.body);
                }
                Some(head) => {
                    let verify = |at| Some((checks.verify(head.key.kind, &entry.body, at)?, at));
                    let mut then = Wall(entry.verified_at);
                    // What the trust store would drop at once would be news again at every reading.
                    if head.key.kind == Kind::Trust && self.may_delete {
                        then = then.max(now.wall - LINGER);
                    }
                    self.take([now.wall, then].into_iter().find_map(verify));
                }
                None => self.counters.rejected += 1,
            }
        }
        // Together, so that the verifier can spread them over threads.
        let mut failed = Vec::new();
        checks.verifier.verify_each(checks.trust, &segments, now.wall, |index, verdict| {
            match verdict {
                Ok(segment) => {
                    self.take(Some((Record::Segment(places[index].0, segment), now.wall)))
                }
                Err(_) => failed.push(index),
            }
        });
        for index in failed {
            let (shelf, then) = places[index];
            let segment = Segment::decode(&segments[index]).ok();
            // It would be swept, and take the right one with it.
            if self.may_delete && segment.as_ref().is_some_and(|it| it.is_dated_ahead(now.wall)) {
                continue;
            }
            let segment = segment.and_then(|s| checks.verifier.verify(checks.trust, s, then).ok());
            self.take(segment.map(|segment| (Record::Segment(shelf, segment), then)));
        }
        self.counters.rejected == rejected
    }

    fn take(&mut self, verified: Option<(Record, Wall)>) {
        match verified {
            Some((record, at)) => drop(self.insert(record, at)),
            None => self.counters.rejected += 1,
        }
    }
}
