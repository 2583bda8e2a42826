//! What a path or a segment depends on.

use smallvec::SmallVec;
use tessa_wire::{Isd, IsdAs};

use super::{Link, Path};
use crate::{Hop, Segment};

/// Something whose failure ends every path that uses it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Risk {
    /// One link.
    Link(Link),
    /// One router of a network, by the tag that its entries give it.
    Router(IsdAs, u16),
    /// One of the sender's own routers, which it knows without any entry.
    LocalRouter(usize),
    /// A whole member.
    Network(IsdAs),
    /// All links between two domains, the lesser first.
    Border(Isd, Isd),
    /// A whole domain, as when a policy forbids it or it replaces its keys.
    Domain(Isd),
}

/// The risks of one path or segment. Some may come twice.
pub type Risks = SmallVec<[Risk; 32]>;

impl Risk {
    /// A link, and the border and the domains that it joins, if any.
    pub(super) fn of_link(link: Link) -> impl Iterator<Item = Risk> {
        let [a, b] = link.0.map(|(isd_as, _)| isd_as.isd());
        let border = (a != b).then_some([Risk::Border(a, b), Risk::Domain(a), Risk::Domain(b)]);
        std::iter::once(Risk::Link(link)).chain(border.into_iter().flatten())
    }

    /// The same for the link between two entries, with the routers at its ends.
    pub(super) fn between([from, to]: &[Hop; 2]) -> impl Iterator<Item = Risk> {
        let link = Link::between((from.isd_as, from.egress), (to.isd_as, to.ingress));
        let routers = [(from.isd_as, from.egress_router), (to.isd_as, to.ingress_router)];
        let named = routers.into_iter().filter(|&(_, tag)| tag != 0);
        Risk::of_link(link).chain(named.map(|(isd_as, tag)| Risk::Router(isd_as, tag)))
    }

    /// Those that are in every one of `all`. It stops reading once none is left.
    pub fn common(all: impl IntoIterator<Item = Risks>) -> Vec<Risk> {
        let mut all = all.into_iter();
        let mut common = all.next().map(Risks::into_vec).unwrap_or_default();
        common.sort_unstable();
        common.dedup();
        while !common.is_empty()
            && let Some(next) = all.next()
        {
            common.retain(|risk| next.contains(risk));
        }
        common
    }
}

impl Segment {
    /// What it depends on, its two ends included.
    pub fn risks(&self) -> Risks {
        let networks = self.hops().iter().map(|hop| Risk::Network(hop.isd_as));
        self.hops().array_windows().flat_map(Risk::between).chain(networks).collect()
    }
}

impl Path {
    /// What it depends on, but for the networks and domains at its two ends, and the routers of a peering link.
    pub fn risks(&self) -> Risks {
        let [src, transit @ .., dst] = self.hops() else { return Risks::new() };
        let links = SmallVec::<[Link; 8]>::from_iter(self.links());
        let pairs = self.segments().flat_map(|segment| segment.hops().array_windows());
        let used = pairs.filter(|[from, to]: &&[Hop; 2]| {
            links.contains(&Link::between((from.isd_as, from.egress), (to.isd_as, to.ingress)))
        });
        let routers = used.flat_map(Risk::between).filter(|risk| matches!(risk, Risk::Router(..)));
        let ends = [src, dst].map(|end| Risk::Domain(end.isd_as.isd()));
        let crossed = links.iter().flat_map(|&link| Risk::of_link(link));
        let networks = transit.iter().map(|hop| Risk::Network(hop.isd_as));
        crossed.filter(|risk| !ends.contains(risk)).chain(routers).chain(networks).collect()
    }

    /// Whether that is among its [`Path::risks`], at a fraction of the cost of listing them.
    pub fn depends_on(&self, risk: Risk) -> bool {
        let [src, transit @ .., dst] = self.hops() else { return false };
        match risk {
            Risk::LocalRouter(_) => false,
            Risk::Link(link) => self.links().any(|it| it == link),
            Risk::Network(member) => transit.iter().any(|hop| hop.isd_as == member),
            Risk::Domain(isd) if [src, dst].iter().any(|end| end.isd_as.isd() == isd) => false,
            Risk::Domain(_) | Risk::Border(..) => {
                self.links().flat_map(Risk::of_link).any(|it| it == risk)
            }
            Risk::Router(member, tag) => {
                let is_named = |[from, to]: &&[Hop; 2]| {
                    [(from.isd_as, from.egress_router), (to.isd_as, to.ingress_router)]
                        .contains(&(member, tag))
                };
                let pairs = self.segments().flat_map(|segment| segment.hops().array_windows());
                tag != 0
                    && self.hops().iter().any(|hop| hop.isd_as == member)
                    && pairs.filter(is_named).any(|[from, to]| {
                        let link =
                            Link::between((from.isd_as, from.egress), (to.isd_as, to.ingress));
                        self.depends_on(Risk::Link(link))
                    })
            }
        }
    }
}
