//! A gateway's machine: its disk, its clock, and the process that may be running on it.

use std::time::Duration;

use tessa_clock::{Mono, Now, Wall};
use tessa_endpoint::Address;

use crate::log::sim::SimDisk;
use crate::log::{self, Limits, Log, Setup, Writer};
use crate::settle::{Book, Id, system_time};

/// 2030, which leaves room to step back.
const EPOCH: Wall = Wall::from_secs(1_893_456_000);

pub struct Node<M> {
    pub address: Address,
    pub disk: SimDisk,
    pub backup: Option<SimDisk>,
    pub is_restored: bool,
    /// How long its log keeps a final key.
    pub keep: Duration,
    /// And how many, if its index stays in memory.
    pub max_kept: Option<u64>,
    /// What its wall clock shows at the start of the trial.
    pub epoch: Wall,
    /// Until then its disk does not answer.
    pub hangs_until: Mono,
    /// Counts its starts, so that what was meant for one process does not reach the next.
    pub run: u32,
    pub process: Option<Process<M>>,
}

pub struct Process<M> {
    pub machine: M,
    pub log: Log,
    writer: Writer,
    pub started: Mono,
    /// When the trial will next poll it, and step its writer.
    pub polls_at: Option<Mono>,
    pub syncs_at: Option<Mono>,
}

impl<M> Node<M> {
    pub fn new(address: &str, seed: u64, keep: Duration) -> Node<M> {
        Node {
            address: address.parse().unwrap(),
            disk: SimDisk::new(seed),
            backup: None,
            is_restored: false,
            keep,
            max_kept: None,
            epoch: EPOCH,
            hangs_until: Mono::default(),
            run: 0,
            process: None,
        }
    }

    pub fn now(&self, mono: Mono) -> Now {
        Now { mono, wall: self.epoch + (mono - Mono::START) }
    }

    pub fn log_id(&self) -> Option<Id> {
        self.process.as_ref().map(|process| process.log.id().0)
    }

    /// A start on a failing disk may fail. One on a sound disk must not.
    pub fn start(
        &mut self,
        seed: u64,
        mono: Mono,
        machine: impl FnOnce(Book, Address, Now) -> Result<M, String>,
    ) -> Result<(), String> {
        let mut limits = Limits { keep: self.keep, ..Limits::tiny() };
        if let Some(most) = self.max_kept {
            (limits.max_kept, limits.spill_records) = (most, u64::MAX);
        }
        let setup = Setup {
            limits,
            new_id: self.is_restored,
            now: system_time(self.now(mono).wall),
            ..Setup::seeded(seed)
        };
        let (log, writer) = Log::open(self.disk.clone(), setup).map_err(|it| it.to_string())?;
        let machine = machine(Book(log.clone()), self.address, self.now(mono))?;
        (self.run, self.is_restored) = (self.run + 1, false);
        let (started, polls_at, syncs_at) = (mono, None, None);
        self.process = Some(Process { machine, log, writer, started, polls_at, syncs_at });
        Ok(())
    }

    /// One group commit.
    pub fn sync(&mut self, mono: Mono) {
        let wall = system_time(self.now(mono).wall);
        if let Some(process) = self.process.as_mut().filter(|_| mono >= self.hangs_until) {
            process.writer.step(log::Now { running: mono - process.started, wall });
        }
    }

    /// Ends the process, perhaps after some `calls` of a last commit.
    pub fn crash(&mut self, mono: Mono, calls: Option<u32>, is_power_cut: bool) {
        if let Some(calls) = calls {
            self.disk.crash_after(calls);
            self.sync(mono);
        }
        self.process = None;
        if is_power_cut { self.disk.power_cut() } else { self.disk.kill() }
    }

    pub fn mend(&mut self) {
        self.disk.fail_syncs(0);
        self.disk.set_full(false);
        self.hangs_until = Mono::default();
    }
}
