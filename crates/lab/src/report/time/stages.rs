//! What a message's delay is made of.

use foldhash::HashMap;
use serde::{Deserialize, Serialize};
use tessa_check::history::{Attempt, Fact, Nanos};
use tessa_check::mix;

use crate::Scenario;
use crate::report::millis;
use crate::traffic::Trail;

/// One row of the report's `time.messages`: means, whose parts add up to the delay.
#[derive(Clone, Debug, Serialize)]
#[allow(missing_docs, reason = "the fields are the report's keys, which the manual explains")]
pub struct Stages {
    pub messages: String,
    pub count: u64,
    pub delay_ms: f64,
    pub host_late_ms: f64,
    pub unsent_ms: f64,
    pub lost_ms: f64,
    pub links_ms: f64,
    pub nodes_ms: f64,
}

/// The latency of a numbered path's links.
pub(in crate::report) type Latencies<'a> = &'a dyn Fn(u32) -> Nanos;

/// The stages of some messages, summed in microseconds.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(in crate::report) struct StageSums {
    name: String,
    count: u64,
    sums: [u64; 5],
}

/// An even sample of the messages, each followed from when it was due.
#[derive(Clone, Default)]
pub(in crate::report) struct Followed {
    /// A message is followed if its hash has none of these bits.
    mask: u64,
    /// By flow and number: its trail, and when it arrived if that was on this machine.
    messages: HashMap<(u32, u32), (Trail, Option<Nanos>)>,
}

/// No more than about so many messages are followed.
const SAMPLE: f64 = 60_000.0;

impl StageSums {
    /// Takes each message with its delay.
    pub fn of<'a>(
        name: String,
        messages: impl IntoIterator<Item = (&'a Trail, Nanos)>,
        latency: Latencies,
    ) -> StageSums {
        let mut all = StageSums { name, ..StageSums::default() };
        for stages in messages.into_iter().filter_map(|(it, delay)| stages(it, delay, latency)) {
            all.count += 1;
            all.sums.iter_mut().zip(stages).for_each(|(sum, stage)| *sum += stage / 1000);
        }
        all
    }

    pub fn merge(&mut self, other: &StageSums) {
        self.count += other.count;
        self.sums.iter_mut().zip(other.sums).for_each(|(sum, other)| *sum += other);
    }

    pub fn row(&self) -> Option<Stages> {
        let delay_ms = millis(self.sums.iter().sum::<u64>().checked_div(self.count)?);
        let [host_late_ms, unsent_ms, lost_ms, links_ms, nodes_ms] =
            self.sums.map(|sum| millis(sum / self.count));
        let (messages, count) = (self.name.clone(), self.count);
        Some(Stages {
            messages,
            count,
            delay_ms,
            host_late_ms,
            unsent_ms,
            lost_ms,
            links_ms,
            nodes_ms,
        })
    }
}

/// The last attempt that can have arrived in time is taken for the one that did.
fn stages(trail: &Trail, delay: Nanos, latency: Latencies) -> Option<[Nanos; 5]> {
    let (first, arrived) = (trail.attempts.first()?, trail.due + delay);
    let last =
        trail.attempts.iter().rfind(|it| it.t + latency(it.path) <= arrived).unwrap_or(first);
    let ends = [trail.submitted, first.t, last.t, last.t + latency(last.path), arrived];
    let mut reached = trail.due;
    Some(ends.map(|end| {
        let began = reached;
        reached = end.clamp(began, arrived);
        reached - began
    }))
}

impl Followed {
    pub fn new(scenario: &Scenario) -> Followed {
        let messages = scenario.load.rates().sum::<f64>() * scenario.duration_s;
        let one_in = ((messages / SAMPLE).ceil() as u64).next_power_of_two();
        Followed { mask: one_in - 1, messages: HashMap::default() }
    }

    /// A sender's lines and its receiver's may come in either order.
    #[inline]
    pub fn observe(&mut self, t: Nanos, fact: &Fact) {
        let (Fact::Send { flow, seq, .. }
        | Fact::Transmit { flow, seq, .. }
        | Fact::Deliver { flow, seq, .. }
        | Fact::Ack { flow, seq }) = *fact
        else {
            return;
        };
        if mix(flow.into(), seq.into()) & self.mask != 0 {
            return;
        }
        let (trail, arrived) = self.messages.entry((flow, seq)).or_default();
        match *fact {
            Fact::Send { due, .. } => (trail.due, trail.submitted) = (due, t),
            Fact::Transmit { path, .. } => trail.attempts.push(Attempt { t, path }),
            Fact::Deliver { .. } => *arrived = Some(t),
            _ => trail.settled = t,
        }
    }

    /// The middle tenth of the acknowledged messages by delay, and the slowest hundredth.
    pub fn close(&mut self, latency: Latencies) -> [StageSums; 2] {
        let messages = std::mem::take(&mut self.messages);
        let acknowledged = messages.values().filter(|(trail, _)| trail.settled > 0);
        let mut ranked = Vec::from_iter(acknowledged.map(|(trail, arrived)| {
            (trail, arrived.map_or_else(|| trail.likely_delay(), |t| t.saturating_sub(trail.due)))
        }));
        ranked.sort_by_key(|(_, delay)| *delay);
        [("typical", 45, 55), ("slowest 1%", 99, 100)].map(|(name, from, to)| {
            let share = &ranked[ranked.len() * from / 100..(ranked.len() * to).div_ceil(100)];
            StageSums::of(name.to_owned(), share.iter().copied(), latency)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Nanos = 1_000_000;

    #[test]
    fn a_resend_that_cannot_have_arrived_in_time_is_no_part_of_the_delay() {
        let (mut followed, (flow, seq, due)) = (Followed::default(), (1, 2, 1000 * MS));
        let attempt = |path| Fact::Transmit { flow, seq, path, lost: None };
        for (after_ms, fact) in [
            (200, Fact::Deliver { flow, seq, due, asked: None }),
            (3, Fact::Send { flow, seq, due, size: 0 }),
            (10, attempt(20)),
            (110, attempt(40)),
            (190, attempt(30)),
            (290, Fact::Ack { flow, seq }),
        ] {
            followed.observe(due + after_ms * MS, &fact);
        }
        let it = followed.close(&|path| Nanos::from(path) * MS)[1].row().unwrap();
        assert_eq!(
            [it.delay_ms, it.host_late_ms, it.unsent_ms, it.lost_ms, it.links_ms, it.nodes_ms],
            [200.0, 3.0, 7.0, 100.0, 40.0, 50.0]
        );
    }
}
