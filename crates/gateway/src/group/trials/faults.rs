//! What happens to a group's machines.
//!
//! A disk goes back only while no other seat is still catching up from one that did. That is all that a group asks.

use std::collections::BTreeSet;
use std::time::Duration;

use tessa_clock::Mono;

use super::cluster::{Cluster, MACHINES, seat_of};
use crate::group::{Role, SEATS};
use crate::log::Disk;
use crate::log::disk::Access;
use crate::log::sim::SimDisk;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Losses {
    None,
    /// Old, copied, damaged and empty disks.
    Disks,
    /// Those for the first seat, which a second machine may start on while the first runs.
    Clones,
    /// Empty disks, also two at once. The group may then stop for good.
    TwoEmpty,
}

pub struct Faults {
    losses: Losses,
    images: [Vec<SimDisk>; SEATS],
    /// The seats whose disks have gone back, or that have yet to be filled for the first time.
    behind: BTreeSet<usize>,
    /// When each machine's disk has room again and it is started, and when the network is whole.
    mends_at: [Mono; MACHINES],
    heals_at: Mono,
    pub seen: BTreeSet<&'static str>,
}

impl Faults {
    pub fn new(losses: Losses) -> Faults {
        let (images, mends_at, heals_at, seen) = Default::default();
        Faults { losses, images, behind: (1..SEATS).collect(), mends_at, heals_at, seen }
    }

    /// Ends the faults whose time is up.
    pub fn mind(&mut self, cluster: &mut Cluster) {
        self.behind.retain(|&seat| !cluster.is_current(seat));
        for at in 0..SEATS {
            if self.mends_at[at] <= cluster.now {
                cluster.machines[at].disk.set_full(false);
                cluster.machines[at].process.iter_mut().for_each(|it| it.seat.set_willing(true));
                // An outrun clone is not started again at once, or the two would do nothing else.
                if cluster.machines[SEATS].process.is_none() || at != 0 {
                    let _ = cluster.start(at);
                }
            }
        }
        if self.heals_at <= cluster.now {
            cluster.cuts = Default::default();
        }
    }

    pub fn strike(&mut self, cluster: &mut Cluster) {
        let machines = if self.losses == Losses::Clones { MACHINES } else { SEATS };
        let (any, other) = (cluster.rng.usize(..machines), cluster.rng.usize(..machines));
        let at = cluster.leader().filter(|_| cluster.rng.u8(..3) == 0).unwrap_or(any);
        let (lasts, kind) = (cluster.delay(30) * 100, cluster.rng.u8(..24));
        let (until, machine) = (cluster.now + lasts, &mut cluster.machines[at]);
        (self.mends_at[at], self.heals_at) =
            (until, if (4..9).contains(&kind) { until } else { self.heals_at });
        match kind {
            0..4 => {
                let (calls, is_power_cut) =
                    (cluster.rng.bool().then(|| cluster.rng.u32(..12)), cluster.rng.u8(..4) > 0);
                cluster.crash(at, calls, is_power_cut);
            }
            4..7 => {
                (cluster.cuts[at][other], cluster.cuts[other][at]) = (true, cluster.rng.u8(..4) > 0)
            }
            7 | 8 => (0..MACHINES)
                .for_each(|it| (cluster.cuts[at][it], cluster.cuts[it][at]) = (true, true)),
            9 | 10 => machine.paused_until = until,
            11 => machine.hangs_until = until,
            12 => machine.disk.fail_syncs(cluster.rng.u32(1..4)),
            13 => machine.disk.set_full(true),
            14 if cluster.rng.bool() => machine.epoch += Duration::from_secs(3600),
            14 => machine.epoch = machine.epoch - Duration::from_secs(3600),
            15 => machine.process.iter_mut().for_each(|it| it.seat.set_willing(false)),
            16 | 17 => self.images[seat_of(at)].push(if cluster.rng.bool() {
                machine.disk.snapshot()
            } else {
                machine.disk.backup()
            }),
            _ => self.lose_disk(cluster, at),
        }
    }

    /// One of many short faults that keep elections open and leaders unaware, while one disk goes back a little.
    pub fn harry(&mut self, cluster: &mut Cluster, victim: usize) {
        let machines = if self.losses == Losses::Clones { MACHINES } else { SEATS };
        let (at, other) = (cluster.rng.usize(..machines), cluster.rng.usize(..machines));
        let (until, leader) = (
            cluster.now + cluster.rng.u32(50..1500) * Duration::from_millis(1),
            cluster.leader().unwrap_or(at),
        );
        let images = &mut self.images[victim];
        match cluster.rng.u8(..20) {
            0..3 => (cluster.holds[at][other], cluster.holds[other][at]) = (until, until),
            3 | 4 => cluster.holds[at][other] = until,
            5 | 6 => cluster.holds[leader] = [until; _],
            7 => cluster.machines[leader].paused_until = until,
            8 => cluster.machines[at].hangs_until = cluster.now + (until - cluster.now) / 4,
            9 => cluster.holds[victim] = Default::default(),
            10 => cluster.holds.iter_mut().for_each(|it| it[victim] = Mono::default()),
            11 if cluster.rng.bool() => cluster.crash(at, None, true),
            11..15 => {
                images.push(cluster.machines[victim].disk.snapshot());
                images.drain(..images.len().saturating_sub(4));
            }
            _ => self.lose_disk(cluster, if seat_of(at) == victim { at } else { victim }),
        }
    }

    fn lose_disk(&mut self, cluster: &mut Cluster, at: usize) {
        self.mind(cluster);
        let seat = seat_of(at);
        let is_founding = cluster.seat(0).is_none_or(|it| it.status().role == Role::Founding);
        let is_alone = self.behind.iter().all(|&it| it == seat)
            || seat == 1 && is_founding && self.behind.len() == 2;
        let image = match self.losses {
            Losses::None => return,
            Losses::Clones if seat != 0 => return,
            Losses::TwoEmpty if self.behind.len() < 2 => None,
            _ if !is_alone => return,
            _ => self.images[seat]
                .get(cluster.rng.usize(..=self.images[seat].len()))
                .filter(|_| self.losses != Losses::TwoEmpty),
        };
        let image = image.map(SimDisk::snapshot);
        cluster.crash(at, None, true);
        self.behind.insert(seat);
        if self.losses != Losses::TwoEmpty && cluster.rng.u8(..6) == 0 {
            self.seen.insert("a damaged file");
            if let Ok(file) = cluster.machines[at].disk.open("raft", Access::Write) {
                let _ = file
                    .write(cluster.rng.u64(..=file.size().unwrap()), b"?")
                    .and_then(|()| file.sync());
            }
        } else {
            self.seen.insert(if image.is_some() { "an old disk" } else { "an empty disk" });
            cluster.machines[at].disk = image.unwrap_or_else(|| SimDisk::new(cluster.rng.u64(..)));
        }
        if at == SEATS {
            self.seen.insert("a clone");
        }
        if at == SEATS || cluster.rng.bool() {
            let _ = cluster.start(at);
        }
    }
}
