//! Counts what replicas do, which is what they cost: a wake-up is dearer than most that it is for.

use std::collections::BTreeMap;

use tessa_clock::{TICK, Wall};
use tessa_proto::tessa::envelope::Body;
use tessa_proto::tessa::links::{LinksMessage, Scope, links_message::Kind};
use tessa_proto::tessa::trust::{TrustMessage, trust_message};

use super::transport::protocol;

/// What all replicas have done since [`World::effort`](super::World::effort) was last taken.
#[derive(Debug, Default)]
pub struct Effort {
    /// What they have sent to anybody, by kind.
    pub messages: BTreeMap<&'static str, u64>,
    /// Their turns, by the tenth of two ticks that each fell in.
    pub turns: [u64; 10],
    /// Those for which the worker was woken.
    pub worker_turns: u64,
}

impl Effort {
    /// How many messages there were of these kinds.
    pub fn sent(&self, kinds: &[&str]) -> u64 {
        kinds.iter().filter_map(|&kind| self.messages.get(kind)).sum()
    }

    pub(super) fn on_sent(&mut self, body: &Body) {
        let kind = match body {
            Body::Heartbeat(_) => "heartbeat",
            Body::Store(_) => "store",
            Body::Links(LinksMessage { kind: Some(kind) }) => match kind {
                Kind::Report(_) => "report",
                Kind::Question(it) if it.scope() == Scope::All => "freshness",
                Kind::Answer(it) if it.scope() == Scope::All => "freshness",
                Kind::Question(_) | Kind::Answer(_) => "among cores",
                Kind::States(_) => "link states",
                _ => "links",
            },
            Body::Trust(TrustMessage { kind: Some(kind) }) => match kind {
                trust_message::Kind::Have(_) => "trust offers",
                trust_message::Kind::Want(_) => "trust wants",
                trust_message::Kind::Batch(_) => "trust batches",
                trust_message::Kind::Digest(_) => "trust digests",
                trust_message::Kind::KeyInUse(_) => "announcements",
                _ => "trust",
            },
            other => protocol(other),
        };
        *self.messages.entry(kind).or_default() += 1;
    }

    pub(super) fn on_turn(&mut self, now: Wall) {
        self.turns[(now.0 / (TICK.as_nanos() as u64 / 5) % 10) as usize] += 1;
    }
}
