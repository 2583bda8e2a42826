//! Picks the segments for a bounded reply.

use std::collections::{BTreeMap, BTreeSet};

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
        let links = links(segment).map(Resource::Link);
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

/// [`diverse_subset`] of the segments that end at one network, and beyond `limit` the fastest over
/// each link into it that those leave out, up to `limit` more. Nothing says which of its links share
/// a router, so only all of them together are sure to outlast one.
pub fn with_every_way_in(segments: &[Verified<Segment>], limit: usize) -> Vec<Verified<Segment>> {
    let mut taken = diverse_subset(segments, limit);
    let mut ways_in: BTreeSet<_> = taken.iter().map(|s| s.last_hop().ingress).collect();
    let mut by_latency: Vec<_> = segments.iter().collect();
    by_latency.sort_by_key(|segment| segment.latency_us());
    let others = by_latency.into_iter().filter(|s| ways_in.insert(s.last_hop().ingress));
    taken.extend(others.take(limit).cloned());
    taken
}

/// The fastest segment, and as few others as it takes for one to be left after any link fails that
/// not all of `segments` cross.
pub fn fewest_apart(segments: &[Verified<Segment>]) -> Vec<Verified<Segment>> {
    let Some(fastest) = segments.iter().min_by_key(|segment| segment.latency_us()) else {
        return Vec::new();
    };
    let (mut taken, mut common) = (vec![fastest.clone()], Vec::from_iter(links(fastest)));
    loop {
        let shared =
            |segment: &Segment| links(segment).filter(|link| common.contains(link)).count();
        let next = segments.iter().min_by_key(|segment| (shared(segment), segment.latency_us()));
        let Some(next) = next.filter(|next| shared(next) < common.len()) else { return taken };
        common.retain(|common| links(next).any(|link| link == *common));
        taken.push(next.clone());
    }
}

/// Whether one of `segments` is left whichever link fails.
pub fn are_apart(segments: &[Verified<Segment>]) -> bool {
    let Some((first, others)) = segments.split_first() else { return false };
    links(first).all(|link| others.iter().any(|other| links(other).all(|own| own != link)))
}

fn links(segment: &Segment) -> impl Iterator<Item = Link> {
    let pairs = segment.hops().array_windows();
    pairs.map(|[from, to]| Link::between((from.isd_as, from.egress), (to.isd_as, to.ingress)))
}
