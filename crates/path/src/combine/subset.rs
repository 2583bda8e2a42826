//! Picks the segments for a bounded reply.

use std::collections::BTreeMap;

use tessa_wire::IsdAs;

use super::Link;
use super::sharing::{LINK_COST_US, Resource, Sharing};
use crate::{Segment, Verified};

/// The fastest segment between each pair of ends, and then, up to `limit` in all, those that
/// share least with the ones before. The order of `segments` is kept.
pub fn diverse_subset(segments: &[Verified<Segment>], limit: usize) -> Vec<Verified<Segment>> {
    if segments.len() <= limit {
        return segments.to_vec();
    }
    let mut sharing = Sharing::with_capacity(segments.len());
    for segment in segments {
        let hops = segment.hops();
        let links = hops.array_windows().map(|[from, to]| {
            Resource::Link(Link::between((from.isd_as, from.egress), (to.isd_as, to.ingress)))
        });
        let networks = hops.iter().map(|hop| Resource::Network(hop.isd_as));
        let cost_us = u64::from(segment.latency_us()) + LINK_COST_US * hops.len() as u64;
        sharing.add(cost_us, links.chain(networks));
    }
    let mut costs = Vec::new();
    sharing.price(limit, &mut costs);
    let mut by_cost: Vec<usize> = (0..segments.len()).collect();
    by_cost.sort_by_key(|&index| costs[index]);
    let mut fastest = BTreeMap::<(IsdAs, IsdAs), usize>::new();
    let mut taken = vec![false; segments.len()];
    for index in by_cost {
        let ends = (segments[index].first(), segments[index].last());
        if fastest.len() < limit && *fastest.entry(ends).or_insert(index) == index {
            taken[index] = true;
            sharing.take(&[index]);
        }
    }
    for _ in fastest.len()..limit {
        sharing.price(limit, &mut costs);
        let left = (0..segments.len()).filter(|&index| !taken[index]);
        let Some(index) = left.min_by_key(|&index| costs[index]) else { break };
        taken[index] = true;
        sharing.take(&[index]);
    }
    segments.iter().zip(taken).filter(|(_, taken)| *taken).map(|(kept, _)| kept.clone()).collect()
}
