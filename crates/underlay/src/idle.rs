//! Linux's count of idle time, for the cores that this process may run on.

use std::fs::{self, File};
use std::ops::RangeInclusive;
use std::os::unix::fs::FileExt;
use std::time::Duration;

use nix::unistd::{SysconfVar, sysconf};

/// Says how long those cores have been idle, on average, since some fixed moment.
pub(crate) type Gauge = Box<dyn FnMut() -> Option<Duration> + Send>;

/// A core's line of `/proc/stat` is no longer: its name, and ten counts of at most 20 digits.
const LINE: usize = 220;

/// Some sandboxes hide the count, or leave it at zero.
pub(crate) fn system_gauge() -> Gauge {
    let [online, ticks_per_s] = [SysconfVar::_NPROCESSORS_ONLN, SysconfVar::CLK_TCK]
        .map(|name| sysconf(name).ok().flatten().unwrap_or(0) as usize);
    let status = fs::read_to_string("/proc/self/status").unwrap_or_default();
    let own = Cores::allowed(&status).filter(|own| own.count() < online);
    // The sum over all cores takes half as long to read.
    let (name, len) =
        if own.is_some() { ("/proc/stat", (online + 1) * LINE) } else { ("/proc/uptime", LINE) };
    let (file, mut text) = (File::open(name).ok(), vec![0; len]);
    Box::new(move || {
        let len = file.as_ref()?.read_at(&mut text, 0).ok()?;
        let text = str::from_utf8(&text[..len]).ok()?;
        let seconds = match &own {
            Some(own) => own.mean_idle_ticks(text) / ticks_per_s as f64,
            None => text.split_ascii_whitespace().nth(1)?.parse::<f64>().ok()? / online as f64,
        };
        Duration::try_from_secs_f64(seconds).ok().filter(|idle| !idle.is_zero())
    })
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
    }
}
