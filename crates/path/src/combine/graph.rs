//! Cuts segments into usable pieces, and finds the crossings between them.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::ops::Range;

use tessa_wire::{IfId, IsdAs};

use super::sharing::{LINK_COST_US, Sharing};
use super::{Link, Query, Risk, Risks};
use crate::policy::Direction;
use crate::segment::{Hop, PeerHop};
use crate::{Segment, Verified};

pub(super) type End = (IsdAs, IfId);

/// Pieces and crossings that use only links that are up and that the access list allows.
pub(super) struct Graph<'a> {
    /// Numbered as in `costs`, where the crossings follow them.
    pub pieces: Vec<Piece<'a>>,
    /// Runs of pieces on one side that meet at one network.
    pub junctions: Vec<Range<usize>>,
    pub crossings: Vec<Crossing<'a>>,
    pub costs: Vec<u64>,
    sharing: Sharing,
}

/// The entries of an up or down segment from `cut` on. It may have no link, and then needs a
/// segment only for its peer entries.
#[derive(Clone, Copy)]
pub(super) struct Piece<'a> {
    pub segment: Option<&'a Verified<Segment>>,
    pub cut: usize,
}

#[derive(Clone, Copy)]
pub(super) struct Crossing<'a> {
    /// A junction on the source's side.
    pub ups: usize,
    /// A junction on the destination's side.
    pub downs: usize,
    /// Its place in [`Graph::costs`].
    pub cost: usize,
    pub by: By<'a>,
}

#[derive(Clone, Copy)]
pub(super) enum By<'a> {
    /// Both junctions are the same network.
    Nothing,
    Core(&'a Verified<Segment>),
    /// The link, as the network on the source's side lists it.
    Peering {
        link: PeerHop,
        latency_us: u32,
    },
}

/// Whether packets follow a segment from its origin, or towards it.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Travel {
    Up,
    Down,
}

impl<'a> Graph<'a> {
    pub fn of(query: &Query<'a>) -> Graph<'a> {
        let segments = query.ups.len() + query.cores.len() + query.downs.len();
        let mut graph = Graph {
            pieces: Vec::new(),
            junctions: Vec::new(),
            crossings: Vec::new(),
            costs: Vec::new(),
            sharing: Sharing::with_capacity(2 * segments),
        };
        let ups = graph.add_side(query, query.ups, query.src, Travel::Up);
        let downs = graph.add_side(query, query.downs, query.dst, Travel::Down);
        for (network, &up) in &ups {
            if let Some(&down) = downs.get(network).filter(|_| query.src != query.dst) {
                let cost = graph.sharing.add(0, []);
                graph.crossings.push(Crossing { ups: up, downs: down, cost, by: By::Nothing });
            }
            graph.add_peerings(query, *network, up, &downs);
        }
        graph.add_cores(query, &ups, &downs);
        graph.sharing.price(false, &mut graph.costs);
        graph
    }

    /// For each crossing, what its cheapest pieces cost together.
    pub fn lower_bounds(&self) -> Vec<u64> {
        let least = |run: &Range<usize>| self.costs[run.clone()].iter().copied().min();
        let least: Vec<u64> = self.junctions.iter().map(|run| least(run).unwrap_or(0)).collect();
        let bound = |c: &Crossing<'_>| least[c.ups] + self.costs[c.cost] + least[c.downs];
        self.crossings.iter().map(bound).collect()
    }

    /// The up and the down piece of a crossing's pair with this number.
    pub fn pair(&self, crossing: usize, pair: usize) -> (usize, usize) {
        let Crossing { ups, downs, .. } = self.crossings[crossing];
        let (ups, downs) = (&self.junctions[ups], &self.junctions[downs]);
        (ups.start + pair / downs.len(), downs.start + pair % downs.len())
    }

    /// Makes everything that shares with this path dearer. Once half of `limit` paths are taken,
    /// the spares come first.
    pub fn take(&mut self, crossing: usize, pair: usize, limit: usize) {
        let (up, down) = self.pair(crossing, pair);
        self.sharing.take(&[up, self.crossings[crossing].cost, down]);
        self.sharing.price(2 * self.sharing.picks() >= limit, &mut self.costs);
    }

    /// Adds one side's pieces, and returns the junction at each network that they reach.
    fn add_side(
        &mut self,
        query: &Query<'a>,
        segments: &'a [Verified<Segment>],
        end: IsdAs,
        travel: Travel,
    ) -> BTreeMap<IsdAs, usize> {
        let mut pieces = vec![(end, Piece { segment: None, cut: 0 })];
        for segment in segments.iter().filter(|s| s.last() == end && is_current(query, s)) {
            let links = segment.hops().array_windows().rev();
            let intact = links.take_while(|pair| is_usable(query, ends(pair, travel))).count();
            let cuts = segment.hops().iter().enumerate().rev().take(intact + 1);
            pieces
                .extend(cuts.map(|(cut, hop)| (hop.isd_as, Piece { segment: Some(segment), cut })));
        }
        // Of the pieces with the same links, the one that lives longest stays.
        pieces.sort_by(|(at, a), (other, b)| {
            let age = |piece: &Piece<'_>| Reverse(piece.segment.map(|s| (s.expiry(), s.version())));
            at.cmp(other).then_with(|| a.links().cmp(b.links())).then_with(|| age(a).cmp(&age(b)))
        });
        pieces.dedup_by(|(at, a), (other, b)| at == other && a.links().eq(b.links()));

        let mut junctions = BTreeMap::new();
        for meeting in pieces.chunk_by(|a, b| a.0 == b.0) {
            let start = self.pieces.len();
            for (_, piece) in meeting {
                self.add_item(query, piece.hops(), travel, 0);
                self.pieces.push(*piece);
            }
            junctions.insert(meeting[0].0, self.junctions.len());
            self.junctions.push(start..self.pieces.len());
        }
        junctions
    }

    fn add_peerings(
        &mut self,
        query: &Query<'a>,
        network: IsdAs,
        ups: usize,
        downs: &BTreeMap<IsdAs, usize>,
    ) {
        let pieces = self.pieces[self.junctions[ups].clone()].iter();
        let newest = pieces.max_by_key(|piece| piece.segment.map(|s| s.version().signed_at));
        let Some(&Piece { segment: Some(segment), cut }) = newest else { return };
        let mut links: Vec<_> =
            segment.peers(cut).filter_map(|link| Some((*downs.get(&link.isd_as)?, link))).collect();
        links.sort_by_key(|(_, link)| link.ingress);
        links.dedup_by_key(|(_, link)| link.ingress);
        for (downs, link) in links {
            let ends = [(network, link.ingress), (link.isd_as, link.remote)];
            if link.ingress != 0 && link.remote != 0 && is_usable(query, ends) {
                let latency_us = segment.peer_latency_us(cut, link.ingress);
                let cost_us = u64::from(latency_us) + LINK_COST_US;
                let risks = Risk::of_link(Link::between(ends[0], ends[1]));
                let cost = self.sharing.add(cost_us, as_seen_by(query, ends[0], risks));
                let by = By::Peering { link, latency_us };
                self.crossings.push(Crossing { ups, downs, cost, by });
            }
        }
    }

    fn add_cores(
        &mut self,
        query: &Query<'a>,
        ups: &BTreeMap<IsdAs, usize>,
        downs: &BTreeMap<IsdAs, usize>,
    ) {
        let mut cores: Vec<_> = query.cores.iter().filter(|s| is_current(query, s)).collect();
        cores.sort_by_key(|segment| (segment.id(), Reverse(segment.version())));
        cores.dedup_by_key(|segment| segment.id());
        for segment in cores {
            if let (Some(&ups), Some(&downs)) =
                (ups.get(&segment.last()), downs.get(&segment.first()))
                && segment.hops().len() > 1
                && segment
                    .hops()
                    .array_windows()
                    .all(|pair| is_usable(query, ends(pair, Travel::Up)))
            {
                let cost = self.add_item(query, segment.hops(), Travel::Up, 1);
                self.crossings.push(Crossing { ups, downs, cost, by: By::Core(segment) });
            }
        }
    }

    /// Prices a run of entries. Its last network is an end of the path or a junction, and so
    /// are its first `skip`; those are not counted here.
    fn add_item(&mut self, query: &Query<'_>, hops: &[Hop], travel: Travel, skip: usize) -> usize {
        let mut risks = Risks::new();
        let mut cost_us = 0;
        for (index, pair) in hops.array_windows().enumerate() {
            cost_us += u64::from(pair[0].latency_us) + LINK_COST_US;
            risks.extend(as_seen_by(query, ends(pair, travel)[0], Risk::between(pair)));
            let network = pair[0].isd_as;
            if index >= skip && network != query.src && network != query.dst {
                risks.push(Risk::Network(network));
            }
        }
        self.sharing.add(cost_us, risks)
    }
}

impl<'a> Piece<'a> {
    pub fn hops(&self) -> &'a [Hop] {
        self.segment.map_or(&[], |segment| &segment.hops()[self.cut..])
    }

    fn links(&self) -> impl Iterator<Item = [End; 2]> {
        self.hops().array_windows().map(|pair| ends(pair, Travel::Down))
    }
}

pub(super) fn is_current(query: &Query<'_>, segment: &Segment) -> bool {
    segment.servable(query.now) && !segment.is_beacon()
}

/// The link between two entries: the end that packets leave by, then the end that they enter by.
pub(super) fn ends([above, below]: &[Hop; 2], travel: Travel) -> [End; 2] {
    let (above, below) = ((above.isd_as, above.egress), (below.isd_as, below.ingress));
    if travel == Travel::Down { [above, below] } else { [below, above] }
}

pub(super) fn is_usable(query: &Query<'_>, [from, to]: [End; 2]) -> bool {
    [(from, Direction::Out), (to, Direction::In)].into_iter().all(|((isd_as, id), direction)| {
        !(query.is_down)(isd_as, id) && query.policy.denial(isd_as, id, direction).is_none()
    })
}

/// The risks of a link that packets leave `from`, less what no path can avoid. The source knows its
/// own routers better than entries do.
fn as_seen_by(
    query: &Query<'_>,
    from: End,
    risks: impl Iterator<Item = Risk>,
) -> impl Iterator<Item = Risk> {
    let (src, dst) = (query.src, query.dst);
    let counts = move |risk: &Risk| match *risk {
        Risk::Router(isd_as, _) => isd_as != src,
        Risk::Domain(isd) => isd != src.isd() && isd != dst.isd(),
        _ => true,
    };
    let router = (from.0 == src).then(|| Risk::LocalRouter((query.router_of)(from.1)));
    risks.filter(counts).chain(router)
}
