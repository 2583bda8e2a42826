//! CPU time and memory, as the kernel counts them.

use std::collections::BTreeMap;
use std::fs;
use std::time::Duration;

use nix::time::{clock_getcpuclockid, clock_gettime};
use nix::unistd::Pid;

/// A process, and the role that its cost is put down to.
pub(super) type Process = (i32, String);

/// CPU seconds by role.
pub type CpuSeconds = BTreeMap<String, f64>;

/// Adds up the CPU time of a changing set of processes.
#[derive(Default)]
pub(super) struct Cpu {
    by_pid: BTreeMap<i32, Duration>,
    by_role: CpuSeconds,
}

/// The peak of the processes' summed PSS.
#[derive(Default)]
pub(super) struct Memory {
    peak_mib: f64,
    resident_at_peak: u64,
}

impl Cpu {
    /// The time used so far. A process that died is counted up to its last sample.
    pub fn sample(&mut self, processes: &[Process]) -> CpuSeconds {
        for (pid, role) in processes {
            let Some(now) = cpu_time(*pid) else { continue };
            let before = self.by_pid.insert(*pid, now).unwrap_or_default();
            *self.by_role.entry(role.clone()).or_default() +=
                now.saturating_sub(before).as_secs_f64();
        }
        self.by_role.clone()
    }
}

/// The CPU time of some processes since it was first read. One that starts later counts whole.
#[derive(Default)]
pub(crate) struct Usage {
    by_pid: BTreeMap<i32, Duration>,
    at_first: Option<Duration>,
}

impl Usage {
    pub fn read(&mut self, pids: impl Iterator<Item = i32>) -> Duration {
        self.by_pid.extend(pids.filter_map(|pid| Some((pid, cpu_time(pid)?))));
        let sum: Duration = self.by_pid.values().sum();
        sum.saturating_sub(*self.at_first.get_or_insert(sum))
    }
}

fn cpu_time(pid: i32) -> Option<Duration> {
    clock_getcpuclockid(Pid::from_raw(pid)).and_then(clock_gettime).ok().map(Duration::from)
}

impl Memory {
    /// The peak so far, in MiB. PSS takes a walk through every page table, so it is read only when
    /// the resident sizes, which the kernel has at hand, have grown by over the share `growth`.
    pub fn sample(&mut self, processes: &[Process], growth: f64) -> f64 {
        let resident: u64 = processes.iter().filter_map(|(pid, _)| resident_pages(*pid)).sum();
        if resident as f64 > self.resident_at_peak as f64 * (1.0 + growth) {
            self.resident_at_peak = resident;
            let kib: u64 = processes.iter().filter_map(|(pid, _)| proportional_kib(*pid)).sum();
            self.peak_mib = self.peak_mib.max(kib as f64 / 1024.0);
        }
        self.peak_mib
    }
}

fn resident_pages(pid: i32) -> Option<u64> {
    fs::read_to_string(format!("/proc/{pid}/statm")).ok()?.split(' ').nth(1)?.parse().ok()
}

fn proportional_kib(pid: i32) -> Option<u64> {
    let rollup = fs::read_to_string(format!("/proc/{pid}/smaps_rollup")).ok()?;
    rollup
        .lines()
        .find_map(|line| line.strip_prefix("Pss:"))?
        .split_whitespace()
        .next()?
        .parse()
        .ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn own_work_and_memory_are_seen() {
        let own = [(Pid::this().as_raw(), "lab".to_owned())];
        let mut cpu = Cpu::default();
        let before = cpu.sample(&own)["lab"];
        let held = std::hint::black_box(vec![1u8; 32 << 20]);
        assert!(cpu.sample(&own)["lab"] > before);
        assert!(Memory::default().sample(&own, 0.0) >= (held.len() >> 20) as f64);
    }
}
