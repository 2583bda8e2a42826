//! What a lab's processes cost, and how much its control plane works.

mod cost;
mod counters;
mod spending;

use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use anyhow::Result;
pub use cost::CpuSeconds;
pub(crate) use cost::Usage;
use cost::{Cpu, Memory, Process};
pub use counters::ControlWork;
use counters::Counters;
use spending::Counts;
pub(crate) use spending::{nanos_waited, of_processors};

use crate::Layout;
use crate::keeper::{Keeper, State};
use crate::layout::Role;

/// Samples the processes of a lab on this machine. Threads may share it.
pub(crate) struct Meter<'a> {
    layout: &'a Layout,
    keeper: &'a Keeper,
    cpu: Mutex<Cpu>,
    memory: Mutex<Memory>,
    counters: Mutex<Counters>,
    /// Signatures made so far, at each sample.
    signatures: Mutex<Vec<(Instant, u64)>>,
}

impl<'a> Meter<'a> {
    pub fn new(layout: &'a Layout, keeper: &'a Keeper) -> Meter<'a> {
        let (cpu, memory, counters, signatures) = Default::default();
        Meter { layout, keeper, cpu, memory, counters, signatures }
    }

    /// CPU time so far. The keeper and this process count under the role `lab`.
    pub fn cpu(&self) -> Result<CpuSeconds> {
        Ok(lock(&self.cpu).sample(&self.processes()?))
    }

    /// What each process and the processors have spent their time on so far.
    pub fn counts(&self) -> Result<Counts> {
        Ok(Counts::read(self.processes()?))
    }

    /// The peak of memory so far, in MiB, to within the share `tolerance`.
    pub fn memory_mib(&self, tolerance: f64) -> Result<f64> {
        Ok(lock(&self.memory).sample(&self.processes()?, tolerance))
    }

    /// The work of the replicas so far.
    pub fn control(&self) -> Result<ControlWork> {
        self.control_over(Duration::ZERO)
    }

    /// The same, with the asking spread over `sweep`. It counts as of the middle of that time.
    pub fn control_over(&self, sweep: Duration) -> Result<ControlWork> {
        let status = self.keeper.status()?;
        let running =
            self.layout.nodes_on(status.machine, Role::Control).filter_map(|(index, node)| {
                let State::Running(pid) = status.nodes[index] else { return None };
                Some((index, pid, node.metrics))
            });
        let mut counters = lock(&self.counters);
        let asked = Instant::now() + sweep / 2;
        let work = counters.sample(&running.collect::<Vec<_>>(), sweep);
        lock(&self.signatures).push((asked, work.signatures_made));
        Ok(work)
    }

    /// How many segments a replica held at the last [`Meter::control`].
    pub fn stored(&self, replica: usize) -> u64 {
        lock(&self.counters).stored(replica)
    }

    /// Signatures made between the last sample before `from` and the one nearest to `to`.
    pub fn signatures_between(&self, from: Instant, to: Instant) -> Option<u64> {
        let samples = lock(&self.signatures);
        let (_, before) = samples.iter().rfind(|(at, _)| *at <= from)?;
        let (_, after) = samples.iter().min_by_key(|(at, _)| *at.max(&to) - *at.min(&to))?;
        Some(after.saturating_sub(*before))
    }

    /// The highest rate of signing between two samples about a second or more apart.
    pub fn peak_signatures_per_s(&self) -> f64 {
        let samples = lock(&self.signatures);
        let rate_from = |(index, (from, before)): (usize, &(Instant, u64))| {
            let later = |(at, _): &&(Instant, u64)| *at - *from >= Duration::from_millis(900);
            let (to, after) = samples[index..].iter().find(later)?;
            Some(after.saturating_sub(*before) as f64 / (*to - *from).as_secs_f64())
        };
        samples.iter().enumerate().filter_map(rate_from).fold(0.0, f64::max)
    }

    fn processes(&self) -> Result<Vec<Process>> {
        let status = self.keeper.status()?;
        let nodes = self.layout.nodes.iter().zip(&status.nodes);
        let nodes = nodes.filter_map(|(node, state)| Some((state.pid()?, node.role.to_string())));
        let own = [status.pid, std::process::id().cast_signed()].map(|pid| (pid, "lab".to_owned()));
        Ok(nodes.chain(own).collect())
    }
}

/// The cores that each role used between two samples `seconds` apart.
pub(crate) fn cores(before: &CpuSeconds, after: &CpuSeconds, seconds: f64) -> CpuSeconds {
    let used = |role: &String| after[role] - before.get(role).unwrap_or(&0.0);
    after.keys().map(|role| (role.clone(), used(role) / seconds)).collect()
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
