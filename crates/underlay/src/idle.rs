//! The idle time of the cores that this process may run on.
//!
//! Linux has two counts, and each can only overstate it. Its count of idle time may be sampled on the tick, which is also
//! what ends the nodes' naps, so it finds a core idle that is then busy: 32% where 20% was true. Its count of the time that
//! tasks have run is exact, but leaves out what a hypervisor took, and not every system has it. So the lesser one holds.

use std::fs::{self, File};
use std::ops::RangeInclusive;
use std::os::unix::fs::FileExt;
use std::time::Duration;

use nix::unistd::{SysconfVar, sysconf};

/// Reads the counts.
pub(crate) type Gauge = Box<dyn FnMut() -> Reading + Send>;

/// How long a core has been idle and busy, on average, since some fixed moments.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Reading {
    pub idle: Option<Duration>,
    pub busy: Option<Duration>,
}

impl Reading {
    /// The share of the `span` since an `earlier` reading that was idle, or 1 if nothing says.
    pub fn idle_share(self, earlier: Reading, span: Duration) -> f64 {
        let share =
            |to: Option<Duration>, from| Some(to?.checked_sub(from?)?.div_duration_f64(span));
        let not_busy = share(self.busy, earlier.busy).map(|busy| (1.0 - busy).max(0.0));
        share(self.idle, earlier.idle).into_iter().chain(not_busy).fold(1.0, f64::min)
    }
}

/// A core's line of `/proc/stat` is no longer: its name, and ten counts of at most 20 digits.
const LINE: usize = 220;

pub(crate) fn system_gauge() -> Gauge {
    let [online, ticks_per_s] = [SysconfVar::_NPROCESSORS_ONLN, SysconfVar::CLK_TCK]
        .map(|name| sysconf(name).ok().flatten().unwrap_or(0) as usize);
    let status = fs::read_to_string("/proc/self/status").unwrap_or_default();
    let own = Cores::allowed(&status).filter(|own| own.count() < online);
    // The sums over all cores take half as long to read.
    let (names, len) = match own {
        Some(_) => {
            (["/proc/stat", "/sys/fs/cgroup/cpuacct/cpuacct.usage_percpu"], (online + 1) * LINE)
        }
        None => (["/proc/uptime", "/sys/fs/cgroup/cpuacct/cpuacct.usage"], LINE),
    };
    let ([idle, busy], mut text) = (names.map(|name| File::open(name).ok()), vec![0; len]);
    Box::new(move || Reading {
        idle: read(&idle, &mut text, |text| match &own {
            Some(own) => Some(own.mean_idle_ticks(text) / ticks_per_s as f64),
            None => {
                Some(text.split_ascii_whitespace().nth(1)?.parse::<f64>().ok()? / online as f64)
            }
        }),
        busy: read(&busy, &mut text, |text| match &own {
            Some(own) => Some(own.mean_busy_ns(text)? / 1e9),
            None => Some(text.trim().parse::<f64>().ok()? / 1e9 / online as f64),
        }),
    })
}

/// Some sandboxes hide a count, or leave it at zero.
fn read(
    file: &Option<File>,
    text: &mut [u8],
    seconds: impl FnOnce(&str) -> Option<f64>,
) -> Option<Duration> {
    let len = file.as_ref()?.read_at(text, 0).ok()?;
    let seconds = seconds(str::from_utf8(&text[..len]).ok()?)?;
    Duration::try_from_secs_f64(seconds).ok().filter(|time| !time.is_zero())
}

/// Some of a machine's cores, by number.
struct Cores(Vec<RangeInclusive<usize>>);

impl Cores {
    /// From the text of `/proc/self/status`.
    fn allowed(status: &str) -> Option<Cores> {
        let list = status.lines().find_map(|line| line.strip_prefix("Cpus_allowed_list:"))?;
        let range = |text: &str| {
            let (first, last) = text.split_once('-').unwrap_or((text, text));
            Some(first.parse().ok()?..=last.parse().ok()?)
        };
        list.trim().split(',').map(range).collect::<Option<_>>().map(Cores)
    }

    fn count(&self) -> usize {
        self.0.iter().cloned().flatten().count()
    }

    /// From the text of `/proc/stat`.
    fn mean_idle_ticks(&self, stat: &str) -> f64 {
        let idle = |line: &str| {
            let mut words = line.split_ascii_whitespace();
            let core = words.next()?.strip_prefix("cpu")?.parse().ok()?;
            self.0.iter().find(|range| range.contains(&core))?;
            words.nth(3)?.parse::<f64>().ok()
        };
        let each = stat.lines().filter_map(idle);
        let (sum, count) = each.fold((0.0, 0.0), |(sum, count), it| (sum + it, count + 1.0));
        sum / count
    }

    /// From the text of `cpuacct.usage_percpu`.
    fn mean_busy_ns(&self, usage: &str) -> Option<f64> {
        let each = usage.split_ascii_whitespace().enumerate();
        let own = each.filter(|(core, _)| self.0.iter().any(|range| range.contains(core)));
        let sum = own.map(|(_, ns)| ns.parse::<f64>().ok()).sum::<Option<f64>>()?;
        Some(sum / self.count() as f64)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_cores_that_a_process_may_run_on_count() {
        let own = Cores::allowed("Cpus_allowed:\td\nCpus_allowed_list:\t0,2-3\n").unwrap();
        let stat = "cpu  2 0 9 9060 0\ncpu0 1 0 9 10 7\ncpu1 1 0 0 9000 0\ncpu2 0 0 0 20 0\n\
            cpu3 0 0 0 30 0\nintr 3 0 0 5 0\n";
        assert_eq!((own.count(), own.mean_idle_ticks(stat)), (3, 20.0));
        assert_eq!(own.mean_busy_ns("100 9000 200 300 \n"), Some(200.0));
    }

    #[test]
    fn the_count_that_leaves_less_idle_time_holds() {
        let share = |idle: Option<u64>, busy: Option<u64>| {
            let at = |ms: Option<u64>| ms.map(Duration::from_millis);
            let earlier = Reading { idle: at(Some(0)), busy: at(Some(0)) };
            Reading { idle: at(idle), busy: at(busy) }.idle_share(earlier, Duration::from_secs(1))
        };
        assert_eq!(share(Some(400), Some(750)), 0.25, "idle time that is sampled");
        assert_eq!(share(Some(125), Some(500)), 0.125, "time that a hypervisor took");
        assert_eq!([share(Some(500), None), share(None, Some(1100))], [0.5, 0.0]);
        assert_eq!(share(None, None), 1.0);
    }
}
