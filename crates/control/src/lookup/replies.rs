//! Collects replies, so that each client gets few messages, and counts them.

use std::collections::BTreeMap;
use std::time::Duration;

use tessa_ops::Snapshot;
use tessa_path::set::Gaps;
use tessa_proto::tessa::envelope::Body;
use tessa_proto::tessa::lookup::answer::Outcome;
use tessa_proto::tessa::lookup::{Answer, Busy, Cause, LookupMessage};
use tessa_rpc::Peer;

use crate::context::Cx;

/// A message takes no further answer once it is this large.
const MESSAGE_BYTES: usize = 64 << 10;

/// The retry time, before each client's is spread by half either way.
const RETRY: Duration = Duration::from_millis(300);

#[derive(Default)]
pub(super) struct Replies {
    unsent: BTreeMap<Peer, Vec<Answer>>,
    /// The size of the segments in `unsent`.
    pub bytes: usize,
    counts: BTreeMap<&'static str, u64>,
}

impl Replies {
    pub fn push(&mut self, client: Peer, id: u64, outcome: Outcome) {
        let label = match &outcome {
            Outcome::Segments(segments) if Gaps::from_bits(segments.gaps).partial => "partial",
            Outcome::Segments(_) => "answered",
            Outcome::Refused(_) => "refused",
            Outcome::Busy(busy) => match busy.cause() {
                Cause::Overloaded => "busy_overloaded",
                Cause::Fetching => "busy_fetching",
                Cause::Stale => "busy_stale",
            },
        };
        let others = if let Outcome::Busy(busy) = &outcome { busy.also.len() } else { 0 };
        *self.counts.entry(label).or_default() += 1 + others as u64;
        let answer = Answer { id, outcome: Some(outcome) };
        self.bytes += size(&answer);
        self.unsent.entry(client).or_default().push(answer);
    }

    pub fn is_empty(&self) -> bool {
        self.unsent.is_empty()
    }

    /// Sends everything, the small answers first.
    pub fn flush(&mut self, cx: &mut Cx) {
        self.bytes = 0;
        for (client, mut answers) in std::mem::take(&mut self.unsent) {
            Replies::set_retry_times(&mut answers, cx);
            answers.sort_by_cached_key(size);
            let (mut message, mut bytes) = (LookupMessage::default(), 0);
            let mut answers = answers.into_iter().peekable();
            while let Some(answer) = answers.next() {
                bytes += size(&answer);
                message.answers.push(answer);
                if bytes >= MESSAGE_BYTES || answers.peek().is_none() {
                    cx.send(client, Body::Lookup(std::mem::take(&mut message)));
                    bytes = 0;
                }
            }
        }
    }

    /// Clients that are told together come back apart, but each with all its questions at once:
    /// one message costs far less than many.
    fn set_retry_times(answers: &mut [Answer], cx: &mut Cx) {
        let draw = cx.rng.f32();
        for answer in answers {
            let Some(Outcome::Busy(busy)) = &mut answer.outcome else { continue };
            busy.retry_ms = retry_ms(busy.cause(), cx.work.strain(cx.now.mono), draw);
        }
    }

    pub fn report(&self, snapshot: &mut Snapshot) {
        for (&outcome, &count) in &self.counts {
            snapshot.counter("tessa_lookup_replies_total", &[("outcome", outcome)], count);
        }
    }
}

/// "Busy". The retry time is filled in when it is sent.
pub(super) fn busy(cause: Cause) -> Outcome {
    Outcome::Busy(Busy { cause: cause.into(), retry_ms: 0, also: Vec::new() })
}

/// The retry time of a replica under so much `strain`, spread by a `draw` between 0 and 1.
pub(crate) fn retry_ms(cause: Cause, strain: Duration, draw: f32) -> u32 {
    let typical = match cause {
        Cause::Fetching => RETRY / 3,
        Cause::Overloaded | Cause::Stale => RETRY,
    };
    (typical + strain).mul_f32(0.5 + draw).as_millis() as u32
}

/// Roughly, on the wire.
fn size(answer: &Answer) -> usize {
    match &answer.outcome {
        Some(Outcome::Segments(set)) => 32 + set.segments.iter().map(|s| s.len()).sum::<usize>(),
        Some(Outcome::Busy(busy)) => 32 + 4 * busy.also.len(),
        _ => 32,
    }
}
