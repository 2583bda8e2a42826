//! What a run comes to, from the history of its messages alone.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use tessa_clock::Mono;
use tessa_wire::IfId;

use super::classes::{Class, Harmed};
use super::run::{Capacity, Run};
use crate::Outcome;
use crate::sim::Record;
use crate::sim::network::IP_MTU;
use crate::sim::trial::crosses;

/// What the headers of an IP packet take besides its hop fields.
const HEADERS: usize = 137;
const HOP_FIELD: usize = 12;
/// The delays of larger messages are mostly their own doing, and do not count.
const PAYMENT: usize = 64 << 10;
/// A delay is normal up to so much more than the longest of the calm second at the start.
const NEARLY: Duration = Duration::from_millis(100);

/// One measure of a run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Figure {
    /// The longest delay of a message of up to 64 KiB that was delivered.
    WorstMs,
    /// Their median.
    MedianMs,
    /// Those of up to 64 KiB that ended as "not sent".
    Refused,
    /// Messages that ended as "outcome unknown".
    Unknown,
    /// What was delivered during an overload, in percent of what could have been. Only first copies count.
    Goodput,
    /// Resends and copies, for each 100 packets of first copies.
    Repeats,
    /// Probes, for each 100 of the same.
    Probes,
    /// Timeouts whose receipt came after all.
    FalseTimeouts,
    /// The longest time from a flow's first loss on a failed link to its last message over it.
    LeftMs,
    /// From the end of an overload to the last message that failed or was slow.
    NormalMs,
    /// From a repair to the last protected message whose copies shared a link.
    ApartMs,
    /// The longest delay, the refusals and the unknown outcomes in one class, where a machine is harmed.
    WorstMsOf(Class),
    /// See [`Self::WorstMsOf`].
    RefusedOf(Class),
    /// See [`Self::WorstMsOf`].
    UnknownOf(Class),
    /// What the flows that end on that machine delivered during its harm, in percent of what they offered.
    EndShare,
    /// By how many percent the bytes on all links rose during the harm.
    ExtraBytes,
    /// The same for packets.
    ExtraPackets,
}

impl Figure {
    /// Whether `value` is worse than `other`.
    pub fn is_worse(self, value: f64, other: f64) -> bool {
        if matches!(self, Figure::Goodput | Figure::EndShare) {
            value < other
        } else {
            value > other
        }
    }
}

/// What a run measured.
#[derive(Clone, Debug, PartialEq)]
pub struct Figures {
    /// Those that apply to it.
    pub values: BTreeMap<Figure, f64>,
    /// When the slowest message was submitted, and when its packets left on which paths. Where a machine is
    /// harmed, also the traffic by cause.
    pub slowest: String,
}

impl Figures {
    /// The `targets` that it misses, each with what was measured.
    pub fn misses(&self, targets: &[(Figure, f64)]) -> Vec<(Figure, f64)> {
        let missed = |&(figure, target): &(Figure, f64)| {
            let value = *self.values.get(&figure)?;
            figure.is_worse(value, target).then_some((figure, value))
        };
        targets.iter().filter_map(missed).collect()
    }
}

fn ms(duration: Duration) -> f64 {
    duration.as_secs_f64() * 1e3
}

fn outcome(message: &Record) -> Option<&Outcome> {
    message.settled.as_ref().map(|it| &it.outcome)
}

/// The values of [`Figure::WorstMs`], [`Figure::Refused`] and [`Figure::Unknown`] for these `messages`.
pub(super) fn outcomes(messages: &[&Record]) -> [Option<f64>; 3] {
    let payments = || messages.iter().filter(|it| it.body.len() <= PAYMENT);
    let refused = payments().filter(|it| matches!(outcome(it), Some(Outcome::NotSent(_))));
    let unknown = messages.iter().filter(|it| matches!(outcome(it), Some(Outcome::Unknown(_))));
    let worst = payments().filter_map(|it| it.delay()).max();
    [worst.map(ms), Some(refused.count() as f64), Some(unknown.count() as f64)]
}

impl Run {
    /// Lets the last messages end, and checks that every outcome is true.
    pub(super) fn judge(mut self) -> Result<Figures, String> {
        let counters = self.counters();
        self.world.run(crate::DEFAULT_TIMEOUT + crate::MAX_LATENESS);
        if self.world.strays > 0 {
            return Err("a message was damaged or settled twice".into());
        }
        self.world.messages.iter().try_for_each(|it| it.check_outcome())?;
        let messages = &self.world.messages[self.measured.0..];
        let payments = || messages.iter().filter(|it| it.body.len() <= PAYMENT);
        let mut delays = Vec::from_iter(payments().filter_map(Record::delay));
        delays.sort_unstable();
        let [worst, refused, unknown] = outcomes(&Vec::from_iter(messages));
        let repeats: usize = messages.iter().map(|it| it.repeats).sum();
        let first = messages.iter().map(|it| it.packets.len()).sum::<usize>() - repeats;
        let [false_timeouts, probes] = [0, 1].map(|it| (counters[it] - self.measured.1[it]) as f64);
        let left = self.faults.iter().map(|(link, during)| left(messages, *link, during)).max();
        let values = [
            (Figure::WorstMs, worst),
            (Figure::MedianMs, delays.get(delays.len() / 2).copied().map(ms)),
            (Figure::Refused, refused),
            (Figure::Unknown, unknown),
            (Figure::Goodput, self.overload.as_ref().map(|it| goodput(messages, it))),
            (Figure::Repeats, Some(100.0 * repeats as f64 / first as f64)),
            (Figure::Probes, Some(100.0 * probes / first as f64)),
            (Figure::FalseTimeouts, Some(false_timeouts)),
            (Figure::LeftMs, left.map(ms)),
            (Figure::NormalMs, self.relieved.map(|at| ms(last_trouble(messages) - at))),
            (Figure::ApartMs, self.repaired.map(|at| ms(last_shared(messages) - at))),
        ];
        let harmed = self.harmed.as_ref().map_or(&[][..], |it| &it.hosts);
        let others = payments().filter(|it| it.ends.iter().all(|end| !harmed.contains(end)));
        let slowest = others.max_by_key(|it| it.delay()).map(|it| self.story(it));
        let (mut values, mut slowest) = (Vec::from(values), slowest.unwrap_or_default());
        if let Some(harmed @ Harmed { traffic: [calm, during], .. }) = &self.harmed {
            values.extend(harmed.figures(&self.world.messages, self.measured.0));
            slowest += &format!("\nA second before the harm:{calm}\nA second during it:{during}");
        }
        let values = values.into_iter().filter_map(|(figure, it)| Some((figure, it?))).collect();
        Ok(Figures { values, slowest })
    }

    fn story(&self, message: &Record) -> String {
        let (at, [from, to]) = (message.submitted, message.ends);
        let fault = self.faults.first().map_or(at, |it| it.1.start);
        let after = ms(at - fault) - ms(fault - at);
        let mut story = format!("{from} to {to}, {after:.0} ms after the first fault, at {at:?}:");
        for (sent, path) in &message.packets {
            let has_failed = |it: &(IfId, Range<Mono>)| crosses(path, it.0);
            let mark = if self.faults.iter().any(has_failed) { " (failed)" } else { "" };
            story += &format!(
                "\n  +{:.0} ms: {}, {:.0} ms{mark}",
                ms(*sent - at),
                **path,
                ms(path.latency())
            );
        }
        story + &format!("\n  +{:.0} ms: delivered", ms(message.delay().unwrap_or_default()))
    }
}

fn goodput(messages: &[Record], (during, capacity): &(Range<Mono>, Capacity)) -> f64 {
    let delivered = messages.iter().filter(|it| it.delivered.iter().any(|at| during.contains(at)));
    let on_the_line = |message: &Record| {
        let (len, headers) =
            (message.body.len(), HEADERS + HOP_FIELD * message.packets[0].1.hops().len());
        len + len.div_ceil(IP_MTU - headers) * headers
    };
    100.0
        * match capacity {
            Capacity::Messages(most) => delivered.count() as f64 / most,
            Capacity::Bytes(most) => {
                delivered
                    .filter(|it| it.ends[0].isd() != it.ends[1].isd())
                    .map(on_the_line)
                    .sum::<usize>() as f64
                    / most
            }
        }
}

/// As in the lab, a flow has lost a message on a link if it resent one that had crossed it.
fn left(messages: &[Record], link: IfId, during: &Range<Mono>) -> Duration {
    let mut flows = BTreeMap::new();
    for message in messages {
        let Some(settled) = &message.settled else { continue };
        let uses =
            message.packets.iter().filter(|(at, path)| *at < during.end && crosses(path, link));
        for &(at, _) in uses {
            let flow = (message.ends, settled.from, settled.to.endpoint);
            let (first_loss, last_use) = flows.entry(flow).or_insert((Mono::NEVER, at));
            *last_use = at.max(*last_use);
            if message.resent_at.is_some_and(|resent| at < resent && during.contains(&resent)) {
                *first_loss = at.max(during.start).min(*first_loss);
            }
        }
    }
    flows.values().map(|&(first_loss, last_use)| last_use - first_loss).max().unwrap_or_default()
}

/// When the last message was submitted that failed, or was slower than is normal.
fn last_trouble(messages: &[Record]) -> Mono {
    let calm = messages
        .iter()
        .take_while(|it| it.submitted - messages[0].submitted < Duration::from_secs(1));
    let normal = calm.filter_map(Record::delay).max().unwrap_or_default() + NEARLY;
    let is_troubled = |it: &&Record| {
        outcome(it) != Some(&Outcome::Acknowledged) || it.delay().is_none_or(|it| it > normal)
    };
    messages.iter().rfind(is_troubled).map_or(Mono(0), |it| it.submitted)
}

/// When the last message was submitted that did not leave on two paths with no link in common.
fn last_shared(messages: &[Record]) -> Mono {
    let is_apart = |message: &Record| match &message.packets[..] {
        [(_, one), (_, other), ..] => {
            one.hops()[1..].iter().all(|hop| !crosses(other, hop.ingress))
        }
        _ => false,
    };
    messages.iter().rfind(|it| !is_apart(it)).map_or(Mono(0), |it| it.submitted)
}
