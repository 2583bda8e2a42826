//! A replica's disk, which can be slow, full, or lose what was not synced.

use std::time::Duration;

use tessa_store::{DiskWrite, State, recover};

use super::world::{Happening, Input, NodeId, World};

const USUAL_SYNC: Duration = Duration::from_millis(4);

#[derive(Default)]
pub(super) struct Disk {
    /// What would survive a power loss.
    pub durable: Vec<u8>,
    /// What a killed process left in the page cache.
    pub cached: Vec<u8>,
    /// An earlier copy, for a restore from a backup.
    pub backup: Vec<u8>,
    pub full: bool,
    pub extra_delay: Duration,
    pub forgetful: bool,
    /// It has lost data, and has not yet been given all of it again.
    pub has_lost: bool,
    pub has_failed: bool,
    /// What the process read at its start, until its first write puts that in place of the file.
    read: Option<Vec<u8>>,
    /// The write under way, and whether the store had caught up when it began.
    writing: Option<(DiskWrite, bool)>,
}

impl Disk {
    /// What a starting process reads.
    pub fn open(&mut self) -> Vec<u8> {
        let intact = Vec::from(recover(&[&self.durable[..], &self.cached].concat().into()).1);
        (self.read, self.has_failed) = (Some(intact.clone()), false);
        intact
    }

    /// The process has died. Its last write reached the page cache whole, in part or not at all.
    pub fn on_killed(&mut self, reached: u8) {
        if let Some((DiskWrite::Append(bytes), _)) = self.writing.take().filter(|_| !self.full) {
            let length = [0, bytes.len().min(20), bytes.len()][usize::from(reached % 3)];
            self.cached.extend(bytes[..length].iter().filter(|_| self.read.is_none()));
        }
    }
}

impl World {
    pub(super) fn start_write(&mut self, node: NodeId, write: DiskWrite) {
        let (DiskWrite::Append(bytes) | DiskWrite::Replace(bytes)) = &write;
        self.add_to_trace(node, bytes);
        let ready = self.is_ready(node);
        let delay = self.nodes[node].disk.extra_delay + self.jitter(node, USUAL_SYNC);
        self.nodes[node].disk.writing = Some((write, ready));
        self.schedule(delay, Happening::DiskDone(node, self.nodes[node].life));
    }

    pub(super) fn finish_write(&mut self, node: NodeId) {
        let disk = &mut self.nodes[node].disk;
        let Some((write, was_ready)) = disk.writing.take() else { return };
        let succeeded = !disk.full;
        match write {
            _ if disk.full => disk.has_failed = true,
            _ if disk.forgetful => {}
            DiskWrite::Append(bytes) => {
                disk.durable = disk.read.take().unwrap_or(std::mem::take(&mut disk.durable));
                disk.durable.extend(bytes);
            }
            DiskWrite::Replace(bytes) => disk.durable = bytes,
        }
        if succeeded {
            (disk.read, disk.cached) = (None, Vec::new());
        }
        disk.has_lost &= !(succeeded && was_ready);
        self.give(node, Input::Written(succeeded));
    }

    /// Whether a replica's disk may lack something that it once acknowledged.
    pub(super) fn has_lost_data(&mut self, node: NodeId) -> bool {
        let restored = self.is_ready(node) && !self.nodes[node].disk.has_failed;
        self.nodes[node].disk.has_lost &= !restored;
        self.nodes[node].disk.has_lost
    }

    fn is_ready(&self, node: NodeId) -> bool {
        self.replica(node).is_some_and(|replica| replica.store().state() == State::Ready)
    }
}
