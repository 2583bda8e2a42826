//! The replicas' counters, summed over a machine and across restarts.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use tessa_ops::metric_sum;

use crate::parallel;

/// The work of the control plane so far.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ControlWork {
    /// Beacons sent to neighbours.
    pub beacons_sent: u64,
    /// Signatures made.
    pub signatures_made: u64,
    /// Signatures checked.
    pub signatures_checked: u64,
    /// Segments held now, counting each replica's copy.
    pub segments_stored: u64,
    /// Replicas that answered the last time, and had caught up.
    pub replicas_ready: usize,
}

/// A running replica: its node index, process id and metrics address.
pub(super) type Replica = (usize, i32, SocketAddr);

#[derive(Default)]
pub(super) struct Counters {
    /// A restarted replica counts from zero, so each process has its own entry.
    counts: BTreeMap<(usize, i32), [u64; 3]>,
    stored: BTreeMap<usize, u64>,
}

impl Counters {
    /// Asks each of `replicas`, over the time `sweep`. One that does not answer keeps its last figures.
    pub fn sample(&mut self, replicas: &[Replica], sweep: Duration) -> ControlWork {
        let read = |(_, _, addr): &Replica| {
            let text = tessa_ops::get(*addr, "/metrics").ok()?;
            let names = [
                "tessa_beacons_sent_total",
                "tessa_signatures_made_total",
                "tessa_signatures_checked_total",
                "tessa_segments_stored",
                "tessa_store_ready",
            ];
            Some(names.map(|name| metric_sum(&text, name) as u64))
        };
        let mut replicas_ready = 0;
        for ((index, pid, _), values) in replicas.iter().zip(parallel::paced(replicas, sweep, read))
        {
            let Some([sent, made, checked, stored, ready]) = values else { continue };
            self.counts.insert((*index, *pid), [sent, made, checked]);
            self.stored.insert(*index, stored);
            replicas_ready += usize::from(ready > 0);
        }
        let sum = |which: usize| self.counts.values().map(|counts| counts[which]).sum();
        ControlWork {
            beacons_sent: sum(0),
            signatures_made: sum(1),
            signatures_checked: sum(2),
            segments_stored: self.stored.values().sum(),
            replicas_ready,
        }
    }

    /// How many segments the replica with this node index held when last asked.
    pub fn stored(&self, index: usize) -> u64 {
        self.stored.get(&index).copied().unwrap_or(0)
    }
}
