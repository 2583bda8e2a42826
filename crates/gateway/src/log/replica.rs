//! A log as one seat of a [group](crate::group) has it.
//!
//! **Only committed records reach a seat's segments,** under the same numbers at every seat. A follower is given
//! them in [`Batch`]es. A leader has a **lead**: a handle whose puts wait in the table until the group has committed
//! them, and for which "durable" means that. When the lead ends, what is not committed is taken back, and the
//! handle reads, puts and confirms nothing more.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use tokio::sync::Notify;

use super::batch::{Batch, Change, Forgetting, OutboxChange, PIECE_BYTES};
use super::index::KeyId;
use super::table::{Replaced, Table};
use super::waiters::Waiters;
use super::{Log, LogError, Seq};
use crate::group::Pace;

/// The most bytes of bodies that wait for the group: all that requests can hold.
const MAX_BODY_BYTES: usize = 256 << 20;
/// A lead numbers its outbox files from its epoch, shifted by this. It makes far fewer for each entry that it commits.
const FILE_BITS: u32 = 16;

/// What the table of a seat has besides.
#[derive(Default)]
pub(super) struct Replica {
    pub committed: Seq,
    /// That of the last batch.
    pub age: Duration,
    /// Whether that is no earlier than any of the records, which a start cannot tell. No segment begins before.
    pub is_aged: bool,
    pub forget_below: Seq,
    /// Committed changes that the writer has yet to take.
    pub outbox: Vec<OutboxChange>,
    /// How many there have been, and how many of those are on the disk.
    pub outbox_changes: (u64, u64),
    pub leading: Option<Leading>,
}

pub(super) struct Leading {
    pub lead: Arc<Lead>,
    pub proposed: Seq,
    /// What each record that is not committed has replaced.
    pub replaced: VecDeque<(Seq, KeyId, Option<Replaced>)>,
    outbox: VecDeque<OutboxChange>,
    /// Of changes that are not committed.
    body_bytes: usize,
    /// How many barriers have been asked for, and how many of those proposed.
    barriers: (u64, u64),
    /// Whether the horizons are higher than it has told.
    pub has_forgotten: bool,
    /// The outbox files in which it has just found damage.
    damaged: Vec<u64>,
}

pub(super) struct Lead {
    epoch: u64,
    pub run: u64,
    pub committed: Waiters,
    barriers: Waiters,
    pub wanted: Arc<Notify>,
    pace: Pace,
}

/// How far a seat's disk must have come to hold all that was applied at some moment.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Applied {
    pub records: Seq,
    outbox_changes: u64,
}

/// Proves, once it is [passed](Log::has_passed), that the lead was the group's latest after it was made.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Barrier(pub(crate) u64);

/// The first epoch whose outbox files come after `file`.
pub(crate) fn epoch_after(file: u64) -> u64 {
    (file >> FILE_BITS) + 1
}

impl Log {
    /// Takes committed records. Those that it has are skipped, since a start applies its last batches again.
    pub(crate) fn apply(&self, batch: &Batch) -> Result<(), LogError> {
        let with_id = |stored: super::Stored| (stored.key_id(&self.0.secret), stored);
        let records = Vec::from_iter(batch.stored()?.into_iter().map(with_id));
        self.0.change(|table| {
            assert!(table.leading().is_none(), "a lead commits its own batches");
            if batch.first > table.last + 1 {
                return Err(LogError::Unfit(batch.first));
            }
            batch.forgotten.iter().for_each(|it| it.raise(&mut table.horizons));
            for (id, stored) in records {
                if stored.seq > table.last {
                    table.enqueue_stored(id, stored);
                }
            }
            let last = table.last;
            let replica = table.replica();
            replica.forget_below =
                batch.forgotten.iter().map(|it| it.below).fold(replica.forget_below, Seq::max);
            (replica.committed, replica.is_aged) = (last, replica.is_aged || batch.last() >= last);
            replica.age = replica.age.max(Duration::from_millis(batch.age));
            replica.outbox.extend(batch.outbox.iter().cloned());
            replica.outbox_changes.0 += batch.outbox.len() as u64;
            Ok(())
        })
    }

    /// What is committed now.
    pub(crate) fn applied(&self) -> Applied {
        let mut table = self.0.table();
        let replica = table.replica();
        Applied { records: replica.committed, outbox_changes: replica.outbox_changes.0 }
    }

    /// Whether this seat's own files hold that.
    pub(crate) fn has_written(&self, applied: Applied) -> bool {
        let mut table = self.0.table();
        table.durable >= applied.records
            && table.replica().outbox_changes.1 >= applied.outbox_changes
    }

    /// Whether they hold every body that is committed.
    pub(crate) fn has_written_bodies(&self) -> bool {
        self.has_written(Applied { records: 0, ..self.applied() })
    }

    /// Whether a step of its writer has something to write.
    pub fn has_work(&self) -> bool {
        self.0.table().has_work()
    }

    /// Whether its disk takes new keys.
    pub(crate) fn is_sound(&self) -> bool {
        self.0.table().disk_trouble().is_none()
    }

    /// Begins a lead. All that the group has committed must be applied, and no other lead may have had this `epoch`.
    /// `wanted` is told of each put.
    pub(crate) fn lead(&self, epoch: u64, run: u64, wanted: Arc<Notify>, pace: Pace) -> Log {
        let mut table = self.0.table();
        let (last, barriers) = (table.last, Waiters::new(0));
        let lead =
            Arc::new(Lead { epoch, run, committed: Waiters::new(last), barriers, wanted, pace });
        let (replaced, outbox, body_bytes, barriers) = Default::default();
        // It may have forgotten more than any batch has said.
        let (proposed, has_forgotten) = (last, true);
        let leading = Leading {
            lead: Arc::clone(&lead),
            proposed,
            replaced,
            outbox,
            body_bytes,
            barriers,
            has_forgotten,
            damaged: Vec::new(),
        };
        assert!(
            table.replica().leading.replace(leading).is_none(),
            "a seat has one lead at a time"
        );
        Log(Arc::clone(&self.0), Some(lead))
    }

    /// Ends the lead, and takes back what it has not committed.
    pub(crate) fn end_lead(&self) {
        let mut table = self.0.table();
        let replica = table.replica();
        let (Some(leading), committed) = (replica.leading.take(), replica.committed) else {
            return;
        };
        for (_, id, replaced) in leading.replaced.into_iter().rev() {
            table.take_back(id, replaced);
        }
        while table.queue.pop_back_if(|it| it.seq > committed).is_some() {}
        table.last = committed;
    }

    pub fn is_lead(&self) -> bool {
        self.1.is_some()
    }

    /// That of the group as this lead began.
    pub(crate) fn pace(&self) -> Pace {
        self.1.as_ref().map(|it| it.pace).unwrap_or_default()
    }

    /// Whether this is a seat's log, and no lead that lasts.
    pub fn is_deposed(&self) -> bool {
        !self.0.table().is_led_by(self.1.as_ref())
    }

    /// The lead's next batch and the barrier that its commit passes, if there is anything to commit or one `is_due`.
    pub(crate) fn propose(
        &self,
        age: Duration,
        wall: SystemTime,
        is_due: bool,
    ) -> Option<(Batch, Barrier)> {
        let table = &mut *self.0.table();
        let Replica { leading, forget_below, .. } = table.replica.as_deref_mut()?;
        let leading = leading.as_mut()?;
        let is_idle = leading.proposed == table.last
            && leading.outbox.is_empty()
            && leading.barriers.0 == leading.barriers.1;
        if is_idle && !is_due {
            return None;
        }
        let (mut batch, mut bytes) = (Batch::new(leading.proposed + 1, age), 0);
        // A record may rest on a key's absence, so the horizons go first. So does its body.
        batch.forgotten = std::mem::take(&mut leading.has_forgotten)
            .then(|| Forgetting::new(*forget_below, &table.horizons));
        while let Some(change) = leading.outbox.pop_front_if(|_| bytes < PIECE_BYTES) {
            bytes += change.bytes();
            batch.outbox.push(change);
        }
        let waiting = table.queue.len() - (table.last - leading.proposed) as usize;
        for queued in table.queue.range_mut(waiting..).filter(|_| leading.outbox.is_empty()) {
            // The time is part of a record's position, which is the same at every seat.
            bytes += batch.push(&queued.item, *queued.written.insert(wall));
            if bytes >= PIECE_BYTES {
                break;
            }
        }
        leading.proposed = batch.last();
        if leading.proposed == table.last {
            leading.barriers.1 = leading.barriers.0;
        }
        Some((batch, Barrier(leading.barriers.1)))
    }

    /// The group has committed one of the lead's own batches. The bodies in it are on this disk already.
    pub(crate) fn commit(&self, batch: &Batch, barrier: Barrier) {
        let lead = self.0.change(|table| {
            let replica = table.replica();
            let leading = replica.leading.as_mut().expect("only a lead commits");
            while leading.replaced.pop_front_if(|it| it.0 <= batch.last()).is_some() {}
            leading.body_bytes -= batch.outbox.iter().map(OutboxChange::bytes).sum::<usize>();
            let removals =
                batch.outbox.iter().filter(|it| matches!(it.change, Some(Change::Needed(_))));
            for removal in removals {
                replica.outbox.push(removal.clone());
                replica.outbox_changes.0 += 1;
            }
            (replica.committed, replica.age) = (batch.last(), Duration::from_millis(batch.age));
            Arc::clone(&leading.lead)
        });
        lead.committed.reached(batch.last());
        lead.barriers.reached(barrier.0);
    }

    /// Asks for a commit that begins after this call, and covers all puts so far. A lone log needs none.
    pub fn barrier(&self) -> Barrier {
        let next = |leading: &mut Leading| {
            leading.barriers.0 = leading.barriers.1 + 1;
            leading.barriers.0
        };
        Barrier(self.as_leader(next).unwrap_or(u64::MAX))
    }

    pub fn has_passed(&self, barrier: Barrier) -> bool {
        match &self.1 {
            Some(lead) => barrier.0 <= lead.barriers.durable(),
            None => !self.is_deposed(),
        }
    }

    /// Waits until a barrier has passed, which for a lead that has ended is for ever.
    pub(crate) async fn passed(&self, barrier: Barrier) {
        if let Some(lead) = &self.1 {
            lead.barriers.wait_for(barrier.0).await;
        }
    }

    /// The first barrier that has not passed.
    pub(crate) fn next_barrier(&self) -> Barrier {
        Barrier(self.1.as_ref().map_or(0, |lead| lead.barriers.durable()) + 1)
    }

    /// Waits until this seat's own files have a record that is durable.
    pub(crate) async fn written(&self, seq: Seq) {
        self.0.waiters.wait_for(seq).await;
    }

    /// No outbox file of this lead has a number up to this, and all those of earlier ones do.
    pub(crate) fn earlier_files(&self) -> u64 {
        self.1.as_ref().map_or(0, |lead| lead.epoch << FILE_BITS)
    }

    /// Has the other seats write what the lead has just synced to an outbox file.
    pub(crate) fn share_bodies(
        &self,
        file: u64,
        offset: u64,
        bytes: Bytes,
    ) -> Result<(), &'static str> {
        let share = |leading: &mut Leading| {
            (leading.body_bytes < MAX_BODY_BYTES)
                .then_some(())
                .ok_or("the other seats are too far behind")?;
            leading.body_bytes += bytes.len();
            let piece = |at: usize| bytes.slice(at..bytes.len().min(at + PIECE_BYTES));
            let starts = (0..bytes.len().max(1)).step_by(PIECE_BYTES);
            leading
                .outbox
                .extend(starts.map(|at| OutboxChange::piece(file, offset + at as u64, piece(at))));
            Ok(())
        };
        self.as_leader(share).unwrap_or(Ok(()))
    }

    /// Has all seats remove the outbox files up to `last`, but for those that are `needed`.
    pub(crate) fn share_removals(&self, last: u64, needed: impl Iterator<Item = u64>) {
        self.as_leader(|leading| leading.outbox.push_back(OutboxChange::needed(last, needed)));
    }

    /// Has this seat leave the lead to one whose copy of that outbox file may be whole.
    pub(crate) fn note_damaged_file(&self, file: u64) {
        self.as_leader(|leading| leading.damaged.push(file));
    }

    pub(crate) fn take_damaged_files(&self) -> Vec<u64> {
        self.0.table().leading().map(|it| std::mem::take(&mut it.damaged)).unwrap_or_default()
    }

    fn as_leader<T>(&self, change: impl FnOnce(&mut Leading) -> T) -> Option<T> {
        let lead = self.1.as_ref()?;
        let result = self.0.table().leading().filter(|it| Arc::ptr_eq(&it.lead, lead)).map(change);
        lead.wanted.notify_one();
        result
    }
}

impl Table {
    fn replica(&mut self) -> &mut Replica {
        self.replica.as_mut().expect("it is a seat's log")
    }

    pub fn leading(&mut self) -> Option<&mut Leading> {
        self.replica.as_mut()?.leading.as_mut()
    }

    /// Whether the holder of this `lead` may put.
    pub fn is_led_by(&self, lead: Option<&Arc<Lead>>) -> bool {
        self.replica.as_ref().is_none_or(|replica| {
            replica.leading.as_ref().zip(lead).is_some_and(|(it, lead)| Arc::ptr_eq(&it.lead, lead))
        })
    }

    /// Whether the keeper may add records.
    pub fn may_put(&self) -> bool {
        self.replica.as_ref().is_none_or(|it| it.leading.is_some())
    }

    /// The last record that may go to the disk.
    pub fn writable(&self) -> Seq {
        self.replica.as_ref().map_or(self.last, |it| it.committed)
    }

    pub fn has_work(&self) -> bool {
        let has_bodies = |it: &Replica| it.outbox_changes.0 > it.outbox_changes.1;
        self.writable() > self.durable || self.replica.as_deref().is_some_and(has_bodies)
    }
}
