//! Looks for a permitted way that no segment gives.
//!
//! Members keep only their best segments, and choose them without any sender's policy. The links
//! of those that they keep show other ways, which packets cannot take but a refusal must allow for.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use tessa_wire::IsdAs;

use super::graph::{End, Travel, ends, is_current, is_usable};
use super::{MAX_EXAMINED, PathHop, Query, is_simple};
use crate::{Segment, Verified};

/// No segment has more networks.
const MOST_NETWORKS: usize = 21;

/// The kinds of link, in the order in which a path may take them.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Stage {
    Up,
    Peering,
    Core,
    Down,
}

/// The usable links that leave each network.
type Links = BTreeMap<IsdAs, BTreeSet<(Stage, [End; 2])>>;

/// Whether links of the query's segments, which are up, can be joined to a way that its policy allows.
/// It may miss one, since only the first way over each link is followed further.
pub fn links_allow_a_way(query: &Query<'_>) -> bool {
    let (links, mut seen) = (links(query), BTreeSet::new());
    let start = PathHop { isd_as: query.src, ingress: 0, egress: 0 };
    let (mut ways, mut examined) = (VecDeque::from([(Stage::Up, vec![start])]), 0);
    while let Some((stage, mut hops)) = ways.pop_front().filter(|_| examined < MAX_EXAMINED) {
        let last = hops.len() - 1;
        for &(next, [from, to]) in links.get(&hops[last].isd_as).into_iter().flatten() {
            examined += 1;
            hops.truncate(last + 1);
            hops[last].egress = from.1;
            let may_turn = next == Stage::Down || stage <= next && stage != Stage::Peering;
            let Some(progress) = query.policy.progress(&hops).filter(|_| may_turn) else {
                continue;
            };
            hops.push(PathHop { isd_as: to.0, ingress: to.1, egress: 0 });
            if seen.contains(&(to, progress)) || !is_simple(&hops) {
                continue;
            }
            seen.insert((to, progress));
            if to.0 != query.dst && hops.len() < MOST_NETWORKS {
                ways.push_back((next, hops.clone()));
            } else if to.0 == query.dst && query.policy.sequence_matches(&hops) {
                return true;
            }
        }
    }
    false
}

fn links(query: &Query<'_>) -> Links {
    let mut links = Links::new();
    let mut add = |stage, link: [End; 2]| {
        if is_usable(query, link) {
            links.entry(link[0].0).or_default().insert((stage, link));
        }
    };
    for (segments, stage, travel) in [
        (query.ups, Stage::Up, Travel::Up),
        (query.cores, Stage::Core, Travel::Up),
        (query.cores, Stage::Core, Travel::Down),
        (query.downs, Stage::Down, Travel::Down),
    ] {
        let pairs = current(query, segments).flat_map(|it| it.hops().array_windows());
        pairs.for_each(|pair| add(stage, ends(pair, travel)));
    }
    let far_side = peerings(query, query.downs);
    for [near, far] in peerings(query, query.ups) {
        if far_side.contains(&[far, near]) {
            add(Stage::Peering, [near, far]);
        }
    }
    links
}

/// Each peering link that is listed, from the end that lists it.
fn peerings(query: &Query<'_>, segments: &[Verified<Segment>]) -> BTreeSet<[End; 2]> {
    let mut listed = BTreeSet::new();
    for segment in current(query, segments) {
        for (at, hop) in segment.hops().iter().enumerate() {
            let peers = segment.peers(at);
            listed.extend(peers.map(|it| [(hop.isd_as, it.ingress), (it.isd_as, it.remote)]));
        }
    }
    listed
}

fn current<'a>(
    query: &Query<'_>,
    segments: &'a [Verified<Segment>],
) -> impl Iterator<Item = &'a Verified<Segment>> {
    segments.iter().filter(|it| is_current(query, it))
}
