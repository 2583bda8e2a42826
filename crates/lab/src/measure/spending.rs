//! What processes and processors spend their time on, as the kernel counts it.

use std::collections::BTreeMap;
use std::fs;
use std::time::Instant;

use super::cost::Process;
use crate::report::{Processors, Spending, Spent};

/// The kernel's counts at one moment.
pub(crate) struct Counts {
    at: Instant,
    by_process: BTreeMap<Process, [f64; 5]>,
    processors: Processors,
}

impl Counts {
    pub(super) fn read(processes: Vec<Process>) -> Counts {
        let counted = processes.into_iter().filter_map(|it| of_process(it.0).map(|sum| (it, sum)));
        Counts {
            at: Instant::now(),
            processors: of_processors().unwrap_or_default(),
            by_process: counted.collect(),
        }
    }

    /// The rates since `earlier`. A process that has ended meanwhile is left out.
    pub fn since(&self, earlier: &Counts) -> Spending {
        let seconds = (self.at - earlier.at).as_secs_f64();
        let mut roles = BTreeMap::<String, Spent>::new();
        for (process, now) in &self.by_process {
            let then = earlier.by_process.get(process).copied().unwrap_or_default();
            let [own_code, kernel, waiting_for_processor, page_faults_per_s, disk_kb_per_s] =
                std::array::from_fn(|index| (now[index] - then[index]).max(0.0) / seconds);
            roles.entry(process.1.clone()).or_default().add(&Spent {
                processes: 1,
                own_code,
                kernel,
                waiting_for_processor,
                page_faults_per_s,
                disk_kb_per_s,
            });
        }
        let rate = |of: fn(&Processors) -> f64| {
            (of(&self.processors) - of(&earlier.processors)).max(0.0) / seconds
        };
        let processors = Processors {
            idle: rate(|it| it.idle),
            waiting_for_disk: rate(|it| it.waiting_for_disk),
            stolen: rate(|it| it.stolen),
        };
        Spending { roles, processors }
    }
}

/// Seconds in its own code, in the kernel and ready to run; page faults; and kB of disk traffic.
fn of_process(pid: i32) -> Option<[f64; 5]> {
    let stat = fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    // The second field is the program's name, which may hold spaces. proc(5) numbers them from 1.
    let after_name = stat.rsplit_once(')')?.1;
    let [faults, own_code, kernel] = [10, 14, 15].map(|field| number(after_name, field - 3));
    let waited = fs::read_dir(format!("/proc/{pid}/task")).ok()?.filter_map(|thread| {
        nanos_waited(&fs::read_to_string(thread.ok()?.path().join("schedstat")).ok()?)
    });
    let io = fs::read_to_string(format!("/proc/{pid}/io")).unwrap_or_default();
    let on_disk = io.lines().filter_map(|line| {
        number(line.strip_prefix("read_bytes:").or(line.strip_prefix("write_bytes:"))?, 0)
    });
    let (waited, on_disk) = (waited.sum::<u64>() as f64 / 1e9, on_disk.sum::<f64>() / 1e3);
    Some([seconds(own_code?), seconds(kernel?), waited, faults?, on_disk])
}

/// How long the thread with this `schedstat` has been ready to run, and has not.
pub(crate) fn nanos_waited(schedstat: &str) -> Option<u64> {
    schedstat.split(' ').nth(1)?.parse().ok()
}

/// Seconds that the processors were idle, idle with a process waiting for a disk, and stolen.
pub(crate) fn of_processors() -> Option<Processors> {
    let stat = fs::read_to_string("/proc/stat").ok()?;
    let [idle, disk, stolen] = [4, 5, 8].map(|field| number(&stat, field).map(seconds));
    Some(Processors { idle: idle?, waiting_for_disk: disk?, stolen: stolen? })
}

fn number(words: &str, index: usize) -> Option<f64> {
    words.split_whitespace().nth(index)?.parse().ok()
}

fn seconds(ticks: f64) -> f64 {
    ticks / rustix::param::clock_ticks_per_second() as f64
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::super::cost::Usage;
    use super::*;

    #[test]
    fn time_in_own_code_and_in_the_kernel_adds_up_to_the_processor_time() {
        let pid = std::process::id().cast_signed();
        let read = || Counts::read(vec![(pid, "lab".to_owned())]);
        let (before, mut usage) = (read(), Usage::default());
        while usage.read([pid].into_iter()) < Duration::from_millis(100) {
            std::hint::black_box(vec![1u8; 40 << 20]);
        }
        let after = read();
        let spent = &after.since(&before).roles["lab"];
        let seconds = (spent.own_code + spent.kernel) * (after.at - before.at).as_secs_f64();
        assert!(seconds >= 0.07 && spent.page_faults_per_s > 0.0, "{spent:?}");
    }
}
