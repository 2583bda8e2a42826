//! The records in memory, with their indexes.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{Excluded, Unbounded};
use std::ops::RangeInclusive;
use std::time::Duration;

use tessa_clock::{MAX_SKEW, Now, Wall};
use tessa_path::{LinkStates, Rejected, Segment, SegmentId, Verified, Version, Withdrawal};
use tessa_proto::tessa::store::Entry;
use tessa_trust::{TrustError, TrustStore};
use tessa_wire::IsdAs;

use crate::Refused;
use crate::record::{Head, Key, Kind, Record, Shelf};

/// How long a segment that lost its trust is kept. In a root rollover its signer's new certificate
/// may follow the new TRC by seconds, and makes it good again.
const UNTRUSTED_GRACE: Duration = Duration::from_secs(120);

/// How many records one registrant may have. They are applied to [`Store::put`](crate::Store::put)
/// alone: what a sibling has accepted is always taken.
#[derive(Clone, Copy, Debug)]
pub struct Quotas {
    /// Beacons from one neighbour.
    pub beacons: usize,
    /// The member's own up segments, and its own core segments.
    pub own: usize,
    /// Down segments of one member.
    pub down: usize,
    /// Unexpired withdrawals by one member.
    pub withdrawals: usize,
    /// Their size together.
    pub withdrawal_bytes: usize,
    /// Gateways' logs that have a mark.
    pub marks: usize,
}

impl Default for Quotas {
    fn default() -> Quotas {
        Quotas {
            beacons: 16_384,
            own: 65_536,
            down: 256,
            withdrawals: 8_192,
            withdrawal_bytes: 4 << 20,
            marks: 16_384,
        }
    }
}

/// A stored record.
pub(crate) struct Slot {
    pub record: Record,
    pub head: Head,
    verified_at: Wall,
    bytes: usize,
    change: u64,
}

impl Slot {
    pub fn entry(&self) -> Entry {
        Entry {
            head: Head::pack([self.head]),
            body: self.record.body(),
            verified_at: self.verified_at.0,
            ..Entry::default()
        }
    }
}

#[derive(Default)]
pub(crate) struct Table {
    slots: BTreeMap<Key, Box<Slot>>,
    /// Each insertion has a change number, by which siblings and the log ask what is new.
    by_change: BTreeMap<u64, Key>,
    by_origin: BTreeSet<(Shelf, IsdAs, IsdAs, SegmentId)>,
    counts: BTreeMap<(Kind, IsdAs), usize>,
    /// What the stored withdrawals cover, by owner and segment.
    withdrawn: BTreeMap<(IsdAs, SegmentId), Version>,
    untrusted_since: BTreeMap<Key, Wall>,
    link_states: LinkStates,
    changes: u64,
    bytes: usize,
}

impl Table {
    /// The newest change number.
    pub fn changes(&self) -> u64 {
        self.changes
    }

    pub fn len(&self) -> usize {
        self.slots.len()
    }

    /// The size of all bodies.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn get(&self, key: &Key) -> Option<&Slot> {
        self.slots.get(key).map(Box::as_ref)
    }

    fn indexed(&self, key: &Key) -> &Slot {
        self.get(key).expect("an index names only records that are held")
    }

    /// Whether this record or a newer one is held.
    pub fn covers(&self, head: &Head) -> bool {
        self.get(&head.key).is_some_and(|slot| slot.head.rank >= head.rank)
    }

    pub fn changed_after(&self, change: u64) -> impl Iterator<Item = (u64, &Slot)> {
        self.by_change
            .range((Excluded(change), Unbounded))
            .map(|(&change, key)| (change, self.indexed(key)))
    }

    pub fn segment_count(&self) -> usize {
        self.by_origin.len()
    }

    pub fn origins(&self, shelf: Shelf) -> impl Iterator<Item = IsdAs> {
        let from = move |first| {
            let next = self.by_origin.range((shelf, first, IsdAs(0), SegmentId([0; 16]))..).next();
            next.filter(|found| found.0 == shelf).map(|found| found.1)
        };
        std::iter::successors(from(IsdAs(0)), move |first| from(IsdAs(first.0.checked_add(1)?)))
    }

    pub fn ending_in(
        &self,
        shelf: Shelf,
        last: RangeInclusive<IsdAs>,
    ) -> impl Iterator<Item = &Verified<Segment>> {
        let keys = Key::segment(shelf, *last.start(), SegmentId([0; 16]))
            ..=Key::segment(shelf, *last.end(), SegmentId([0xff; 16]));
        self.slots.range(keys).filter_map(|(_, slot)| slot.record.segment())
    }

    pub fn starting_at(
        &self,
        shelf: Shelf,
        first: IsdAs,
    ) -> impl Iterator<Item = &Verified<Segment>> {
        self.by_origin
            .range(
                (shelf, first, IsdAs(0), SegmentId([0; 16]))
                    ..=(shelf, first, IsdAs(u64::MAX), SegmentId([0xff; 16])),
            )
            .filter_map(|&(shelf, _, last, id)| {
                self.indexed(&Key::segment(shelf, last, id)).record.segment()
            })
    }

    pub fn withdrawn(&self, owner: IsdAs, id: SegmentId) -> Option<Version> {
        self.withdrawn.get(&(owner, id)).copied()
    }

    pub fn withdrawals(&self, owner: IsdAs) -> impl Iterator<Item = &Verified<Withdrawal>> {
        self.slots.range(withdrawals_of(owner)).filter_map(|(_, slot)| match &slot.record {
            Record::Withdrawal(withdrawal) => Some(withdrawal),
            _ => None,
        })
    }

    pub fn link_states(&self) -> &LinkStates {
        &self.link_states
    }

    /// Whether every registrant stays within its quota once `records` are in.
    pub fn admit(&self, records: &[Record], quotas: &Quotas) -> Result<(), Refused> {
        let added: BTreeSet<Key> = records
            .iter()
            .map(|record| record.head().key)
            .filter(|key| !self.slots.contains_key(key))
            .collect();
        let mut counts = BTreeMap::new();
        for key in added {
            let group = (key.kind, key.owner);
            *counts
                .entry(group)
                .or_insert_with(|| self.counts.get(&group).copied().unwrap_or(0)) += 1;
        }
        let freed: BTreeSet<Key> =
            records.iter().flat_map(|record| self.withdrawn_by(record)).collect();
        for key in freed {
            counts.entry((key.kind, key.owner)).and_modify(|count| *count -= 1);
        }
        for ((kind, registrant), count) in counts {
            let limit = match kind {
                Kind::Segment(Shelf::Beacon) => quotas.beacons,
                Kind::Segment(Shelf::Up | Shelf::Core) => quotas.own,
                Kind::Segment(Shelf::Down) => quotas.down,
                Kind::Withdrawal => quotas.withdrawals,
                Kind::Mark if count > quotas.marks => return Err(Refused::Marks(quotas.marks)),
                Kind::Trust | Kind::LinkState | Kind::Mark => continue,
            };
            if count > limit {
                return Err(Refused::Quota { registrant, limit });
            }
            let limit = quotas.withdrawal_bytes;
            if kind == Kind::Withdrawal && self.withdrawal_bytes(registrant, records) > limit {
                return Err(Refused::Bytes { registrant, limit });
            }
        }
        Ok(())
    }

    /// The size of a member's withdrawals once `records` are in.
    fn withdrawal_bytes(&self, owner: IsdAs, records: &[Record]) -> usize {
        let keys = withdrawals_of(owner);
        let is_new = |key: Key| keys.contains(&key) && !self.slots.contains_key(&key);
        let added = records.iter().filter(|it| is_new(it.head().key)).map(|it| it.body().len());
        self.slots.range(keys.clone()).map(|(_, slot)| slot.bytes).chain(added).sum()
    }

    /// Takes `record` unless it is outdated or withdrawn. Returns the segments that it withdraws.
    pub fn insert(&mut self, record: &Record, verified_at: Wall) -> Option<Vec<Record>> {
        let head = record.head();
        let is_withdrawn = |segment: &Verified<Segment>| {
            self.withdrawn(segment.owner(), segment.id())
                .is_some_and(|version| segment.version() <= version)
        };
        if self.covers(&head) || record.segment().is_some_and(is_withdrawn) {
            return None;
        }
        self.remove(&head.key);
        let removed = self.withdrawn_by(record).iter().filter_map(|key| self.remove(key)).collect();
        match record {
            Record::Segment(shelf, segment) => {
                self.by_origin.insert((*shelf, segment.first(), segment.last(), segment.id()));
            }
            Record::LinkState(state) => {
                self.link_states.insert(state.clone());
            }
            _ => note_withdrawn(&mut self.withdrawn, record),
        }
        self.changes += 1;
        let bytes = record.size();
        self.bytes += bytes;
        *self.counts.entry((head.key.kind, head.key.owner)).or_default() += 1;
        self.by_change.insert(self.changes, head.key);
        self.slots.insert(
            head.key,
            Box::new(Slot {
                record: record.clone(),
                head,
                verified_at,
                bytes,
                change: self.changes,
            }),
        );
        assert_eq!(
            self.by_change.len(),
            self.slots.len(),
            "the log and the siblings find every record by its change"
        );
        Some(removed)
    }

    /// Removes and returns what the trust store has dropped.
    pub fn drop_untrusted(&mut self, trust: &TrustStore) -> Vec<Record> {
        let pieces = self.slots.iter().map_while(|(key, slot)| match &slot.record {
            Record::Trust(piece) => Some((*key, piece.id())),
            _ => None,
        });
        let dropped: Vec<Key> = pieces.filter(|&(_, id)| !trust.holds(id)).map(|it| it.0).collect();
        dropped.iter().filter_map(|key| self.remove(key)).collect()
    }

    /// Removes and returns what has expired on every clock, segments that have stayed without trust,
    /// and a revoked key's withdrawals. Also returns when the next record will have expired.
    pub fn sweep(&mut self, trust: &TrustStore, now: Now) -> (Vec<Record>, Wall) {
        let (mut doomed, mut next) = (Vec::new(), Wall::NEVER);
        for (key, slot) in &self.slots {
            let mut end = slot.record.expiry() + MAX_SKEW;
            if slot
                .record
                .segment()
                .is_some_and(|segment| segment.still_trusted(trust, now.wall).is_err())
            {
                end = end
                    .min(*self.untrusted_since.entry(*key).or_insert(now.wall) + UNTRUSTED_GRACE);
            } else {
                self.untrusted_since.remove(key);
            }
            if end <= now.wall
                || slot.record.is_dated_ahead(now.wall)
                // A thief's would keep the member's segments out for a day.
                || matches!(&slot.record, Record::Withdrawal(it) if matches!(
                    it.still_trusted(trust, now.wall),
                    Err(Rejected::Untrusted(_, TrustError::Revoked(_)))
                ))
            {
                doomed.push(*key);
            } else {
                next = next.min(end);
            }
        }
        let removed: Vec<_> = doomed.iter().filter_map(|key| self.remove(key)).collect();
        if doomed.iter().any(|key| key.kind == Kind::Withdrawal) {
            self.withdrawn.clear();
            self.slots.values().for_each(|slot| note_withdrawn(&mut self.withdrawn, &slot.record));
        }
        (removed, next)
    }

    /// The stored segments that `record` withdraws.
    fn withdrawn_by(&self, record: &Record) -> Vec<Key> {
        let Record::Withdrawal(withdrawal) = record else { return Vec::new() };
        // A beacon is filed under the neighbour that sent it, but withdrawn by the member that got it.
        let senders = (Kind::Segment(Shelf::Beacon), IsdAs(0))
            ..=(Kind::Segment(Shelf::Beacon), IsdAs(u64::MAX));
        let places = (self.counts.range(senders).map(|(&(_, sender), _)| (Shelf::Beacon, sender)))
            .chain([Shelf::Up, Shelf::Core, Shelf::Down].map(|shelf| (shelf, withdrawal.by())));
        places
            .flat_map(|(shelf, last)| {
                withdrawal.items().iter().map(move |&(id, _)| Key::segment(shelf, last, id))
            })
            .filter(|key| {
                self.get(key)
                    .and_then(|slot| slot.record.segment())
                    .is_some_and(|s| withdrawal.covers(s))
            })
            .collect()
    }

    fn remove(&mut self, key: &Key) -> Option<Record> {
        let slot = self.slots.remove(key)?;
        self.by_change.remove(&slot.change);
        self.untrusted_since.remove(key);
        self.bytes -= slot.bytes;
        self.counts.entry((key.kind, key.owner)).and_modify(|count| *count -= 1);
        if let Record::Segment(shelf, segment) = &slot.record {
            self.by_origin.remove(&(*shelf, segment.first(), segment.last(), segment.id()));
        }
        Some(slot.record)
    }
}

fn withdrawals_of(owner: IsdAs) -> RangeInclusive<Key> {
    let [first, last] = [0, 0xff].map(|byte| Key { kind: Kind::Withdrawal, owner, id: [byte; 16] });
    first..=last
}

fn note_withdrawn(withdrawn: &mut BTreeMap<(IsdAs, SegmentId), Version>, record: &Record) {
    let Record::Withdrawal(withdrawal) = record else { return };
    for &(id, version) in withdrawal.items() {
        let newest = withdrawn.entry((withdrawal.by(), id)).or_default();
        *newest = version.max(*newest);
    }
}
