//! SCION's default beaconing, for comparison, with real entries and signatures.
//!
//! Every 5 s each network takes the 19 shortest of its 100 shortest beacons (a core: per origin)
//! and one more for diversity, signs them for every link, terminates them, and registers them.
//! Receivers check every signature. Two choices favour it over the original: a beacon that would
//! re-enter a domain is dropped before selection, and latency breaks ties in length.

use std::collections::{BTreeMap, BTreeSet};

use tessa_lab::Topology;
use tessa_lab::sim::Census;
use tessa_path::testing::{Link, Net};
use tessa_path::{Segment, SegmentId};
use tessa_wire::{IfId, IsdAs, LinkTo};

const BEST: usize = 20;
const CANDIDATES: usize = 100;
const MAX_HOPS: usize = 10;

#[derive(Default, Debug)]
struct Round {
    signed: usize,
    checked: usize,
    bytes: usize,
}

/// Runs rounds until the selections stop changing, and returns what is then stored.
pub fn run(topology: &Topology) -> Census {
    let link = |link: &tessa_lab::topology::Link| Link {
        latency_us: (link.latency_ms * 1000.0) as u32,
        ..Link::new(link.a.isd_as, link.b.isd_as, link.kind).ids(link.a.id, link.b.id)
    };
    let mut net = Net::new(&topology.links.iter().map(link).collect::<Vec<_>>());
    let mut received: BTreeMap<IsdAs, BTreeMap<SegmentId, Segment>> = BTreeMap::new();
    let mut earlier = BTreeSet::new();
    for number in 1.. {
        let (mut round, mut sent, mut terminated) = (Round::default(), Vec::new(), Vec::new());
        for me in net.members() {
            let core = net.is_core(me);
            let mut pools: BTreeMap<_, Vec<&Segment>> = BTreeMap::new();
            for beacon in received.get(&me).into_iter().flat_map(BTreeMap::values) {
                pools.entry(core.then(|| beacon.first())).or_default().push(beacon);
            }
            let best: Vec<&Segment> = pools.into_values().flat_map(select).collect();
            for (port, to) in net.ports(me).to_vec() {
                if core && to != LinkTo::Peer {
                    sent.push(net.append(None, me, Some(port.id)));
                }
                if to == if core { LinkTo::Core } else { LinkTo::Child } {
                    for beacon in best.iter().filter(|beacon| may_enter(beacon, me, port.neighbour))
                    {
                        sent.push(net.append(Some(beacon), me, Some(port.id)));
                    }
                }
            }
            terminated.extend(best.iter().map(|beacon| net.append(Some(beacon), me, None)));
        }
        round.signed = sent.len() + terminated.len();
        for segment in sent.iter().chain(terminated.iter().filter(|s| !net.is_core(s.last()))) {
            round.checked += segment.hops().len();
            round.bytes += segment.bytes().len();
        }
        println!("round {number}: {round:?}; an hour has 720 rounds");
        let ids: BTreeSet<_> = terminated.iter().map(Segment::id).collect();
        if number > 1 && ids == earlier {
            let mut census = Census { now: net.now, ..Census::default() };
            for segment in terminated {
                let segment = net.verify(segment);
                if !net.is_core(segment.last()) {
                    census.registered.entry(segment.last()).or_default().push(segment.clone());
                }
                census.kept.entry(segment.last()).or_default().push(segment);
            }
            return census;
        }
        earlier = ids;
        for beacon in sent {
            received.entry(beacon.owner()).or_default().insert(beacon.id(), beacon);
        }
    }
    unreachable!("the loop ends only by returning")
}

fn may_enter(beacon: &Segment, me: IsdAs, next: IsdAs) -> bool {
    let passed = || beacon.hops().iter().map(|hop| hop.isd_as);
    beacon.hops().len() < MAX_HOPS
        && passed().all(|isd_as| isd_as != next)
        && (next.isd() == me.isd() || passed().all(|isd_as| isd_as.isd() != next.isd()))
}

fn select(mut beacons: Vec<&Segment>) -> Vec<&Segment> {
    beacons.sort_by_key(|beacon| (beacon.hops().len(), beacon.latency_us()));
    beacons.truncate(CANDIDATES);
    if beacons.len() <= BEST {
        return beacons;
    }
    let links = |beacon: &Segment| -> Vec<(IsdAs, IfId)> {
        beacon.hops().iter().map(|hop| (hop.isd_as, hop.egress)).collect()
    };
    let shortest = links(beacons[0]);
    let diversity =
        |beacon: &&Segment| shortest.iter().filter(|link| !links(beacon).contains(link)).count();
    let rest = beacons.split_off(BEST - 1);
    let served = beacons.iter().map(diversity).max();
    let most_diverse = rest.iter().rev().max_by_key(|beacon| diversity(beacon));
    beacons
        .push(most_diverse.filter(|beacon| Some(diversity(beacon)) > served).unwrap_or(&rest[0]));
    beacons
}
