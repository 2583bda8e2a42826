//! Promise 1 and the second half of promise 6: where packets really went.

use foldhash::HashMap;

use super::world::World;
use crate::findings::Promises;
use crate::graph::Exit;
use crate::header::Header;
use crate::history::{Crossing, Nanos, SECOND};
use crate::sketch::mix;

/// Follows sampled packets from link to link.
#[derive(Default)]
pub(crate) struct Crossings {
    /// By payload and hop fields.
    packets: HashMap<u64, Packet>,
    swept: Nanos,
}

struct Packet {
    seen: Nanos,
    /// The furthest hop field that it was seen on the way to.
    reached: usize,
    /// The hop field that a link altered.
    bad_hop: Option<usize>,
}

/// How long a packet is remembered.
const MEMORY: Nanos = 5 * SECOND;

impl Crossings {
    pub fn observe(
        &mut self,
        world: &World,
        t: Nanos,
        crossing: &Crossing,
        promises: &mut Promises,
    ) {
        let Some(header) = Header::parse(&crossing.header) else {
            let what = || format!("a packet with no readable path left {}", crossing.from);
            return promises.listed_networks_only.check(false, what);
        };
        let (source, destination) = (header.source, header.destination);
        let listed = header.walk(&world.graph);
        let on_link = header.on_link().and_then(|position| listed.get(position));
        promises.listed_networks_only.check(
            on_link.is_some_and(|exit| exit.from == crossing.from),
            || {
                format!(
                    "a packet from {source} to {destination} left {}, which it does not list there",
                    crossing.from
                )
            },
        );

        let chooser = if crossing.returning { destination } else { source };
        let towards_peer = |exit: &Exit| if crossing.returning { exit.reversed() } else { *exit };
        let policy = world.graph.position(chooser).map(|position| world.policy(position));
        if let (Some(policy), Some(crossed)) = (policy, world.graph.exit(crossing.from)) {
            let mut path: Vec<_> = listed.iter().map(towards_peer).collect();
            if crossing.returning {
                path.reverse();
            }
            let whole = listed.last().is_some_and(|exit| exit.to.0 == destination);
            let allowed =
                policy.allows_link(&towards_peer(&crossed)) && (!whole || policy.allows(&path));
            promises.policy_respected.check(allowed, || {
                format!("a packet from {source} to {destination}, seen at {}, is on a path that {chooser} forbids", crossing.from)
            });
        }

        let key = header
            .hop_fields
            .as_chunks()
            .0
            .iter()
            .fold(crossing.digest, |key, word| mix(key, u32::from_be_bytes(*word).into()));
        let packet =
            self.packets.entry(key).or_insert(Packet { seen: t, reached: 0, bad_hop: None });
        packet.reached = packet.reached.max(header.current);
        // Only a later link can show that a packet went on, so the last network cannot be judged.
        let altered = crossing.bad_hop.map(usize::from).filter(|hop| header.goes_on_after(*hop));
        packet.bad_hop = packet.bad_hop.or(altered);
        if t > self.swept + MEMORY {
            self.swept = t;
            self.sweep(t.saturating_sub(MEMORY), promises);
        }
    }

    /// Judges and forgets the packets first seen before `before`.
    pub fn sweep(&mut self, before: Nanos, promises: &mut Promises) {
        for (_, Packet { reached, bad_hop, .. }) in self.packets.extract_if(|_, p| p.seen < before)
        {
            if let Some(hop) = bad_hop {
                let what = || {
                    format!("a packet whose hop {hop} was altered went on towards hop {reached}")
                };
                promises.listed_networks_only.check(reached <= hop, what);
            }
        }
    }
}
