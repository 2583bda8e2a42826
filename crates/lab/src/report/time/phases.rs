//! When half of the hosts, nine in ten, and the last one were through each phase of a run.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use tessa_check::history::{Nanos, SECOND};
use tessa_check::window_of;

use crate::Scenario;
use crate::report::ratio;
use crate::report::stories::MAX_EVENTS;

/// One row of the report's `time.phases`.
#[derive(Clone, Debug, Serialize)]
#[allow(missing_docs, reason = "the fields are the report's keys, which the manual explains")]
pub struct Phase {
    pub phase: String,
    pub half_ms: u32,
    pub ninety_ms: u32,
    pub last_ms: u32,
    pub last: String,
    pub last_load: f64,
}

/// Each host's time in each phase: until it was ready, and then its slowest incoming message.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(in crate::report) struct Phases {
    /// Of all phases but the first, which is getting ready.
    names: Vec<String>,
    /// When their messages are due, from time 0. The first of them has what no other has.
    #[serde(skip)]
    due: Vec<Range<Nanos>>,
    hosts: Vec<Host>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
struct Host {
    name: String,
    received: u64,
    /// By phase; 0 if it had no part in it.
    ms: Vec<u32>,
}

impl Phases {
    pub fn new(scenario: &Scenario) -> Phases {
        let events = (1..).zip(scenario.events.iter().take(MAX_EVENTS)).map(|(number, event)| {
            let name = format!("event {number} ({})", event.action.name());
            (name, window_of((event.at_s * 1e9) as Nanos))
        });
        let others = [("other seconds".to_owned(), 0..0), ("first second".to_owned(), 0..SECOND)];
        let (names, due) = others.into_iter().chain(events).unzip();
        Phases { names, due, hosts: Vec::new() }
    }

    /// Returns the number by which the host is known here.
    pub fn add_host(&mut self, name: String) -> usize {
        self.hosts.push(Host { name, received: 0, ms: vec![0; 1 + self.due.len()] });
        self.hosts.len() - 1
    }

    /// Only the first time counts.
    pub fn ready(&mut self, host: usize, after: Nanos) {
        let ms = &mut self.hosts[host].ms[0];
        *ms = if *ms == 0 { whole_millis(after) } else { *ms };
    }

    /// `host` has received a message that was `due` so long after time 0.
    #[inline]
    pub fn delivered(&mut self, host: usize, due: Nanos, delay: Nanos) {
        let (host, delay, mut is_other) = (&mut self.hosts[host], whole_millis(delay), true);
        host.received += 1;
        for (period, worst) in self.due.iter().zip(&mut host.ms[1..]) {
            if period.contains(&due) {
                (*worst, is_other) = (delay.max(*worst), false);
            }
        }
        if is_other {
            host.ms[1] = host.ms[1].max(delay);
        }
    }

    /// If a part had no room for its hosts, the others' say nothing of the last.
    pub fn merge(&mut self, other: Phases) {
        if self.names.is_empty() || other.names.is_empty() {
            *self = Phases::default();
        } else {
            self.hosts.extend(other.hosts);
        }
    }

    /// The phases in which any host had a part.
    pub fn rows(&self) -> Vec<Phase> {
        let mut loads = Vec::from_iter(self.hosts.iter().map(|host| host.received));
        loads.sort_unstable();
        let row = |(index, phase): (usize, &str)| {
            let times = self.hosts.iter().filter_map(|host| Some((*host.ms.get(index)?, host)));
            let mut times = Vec::from_iter(times.filter(|(ms, _)| *ms > 0));
            times.sort_by_key(|(ms, _)| *ms);
            let (last_ms, last) = *times.last()?;
            let by = |tenths: usize| times[(times.len() * tenths).div_ceil(10) - 1].0;
            Some(Phase {
                phase: phase.to_owned(),
                half_ms: by(5),
                ninety_ms: by(9),
                last_ms,
                last: last.name.clone(),
                last_load: ratio(last.received as f64, loads[loads.len() / 2] as f64),
            })
        };
        let names = ["getting ready"].into_iter().chain(self.names.iter().map(String::as_str));
        names.enumerate().filter_map(row).collect()
    }
}

#[inline]
fn whole_millis(nanos: Nanos) -> u32 {
    nanos.div_ceil(1_000_000).clamp(1, u32::MAX.into()) as u32
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_phase_ranks_the_hosts_of_all_machines_by_their_slowest_message() {
        let scenario = Scenario { events: Vec::new(), ..Scenario::built_in() };
        let mut machines = [(); 2].map(|()| Phases::new(&scenario));
        for number in 1..=20 {
            let phases = &mut machines[number as usize % 2];
            let host = phases.add_host(format!("host-{number}"));
            phases.ready(host, number * SECOND);
            phases.ready(host, 99 * SECOND);
            (0..number).for_each(|_| phases.delivered(host, 0, 1_000_000));
            phases.delivered(host, 2 * SECOND, (21 - number) * 10_000_000);
        }
        let [mut all, other] = machines;
        all.merge(other);
        let rows = all.rows();
        let rows =
            rows.iter().map(|it| (&*it.phase, it.half_ms, it.ninety_ms, it.last_ms, &*it.last));
        assert_eq!(
            Vec::from_iter(rows)[..2],
            [
                ("getting ready", 10_000, 18_000, 20_000, "host-20"),
                ("other seconds", 100, 180, 200, "host-1")
            ]
        );
        assert_eq!(all.rows()[0].last_load, 1.75);
        all.merge(Phases::default());
        assert!(all.rows().is_empty());
    }
}
