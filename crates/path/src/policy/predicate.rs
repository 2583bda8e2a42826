//! Hop predicates: `ISD[-AS[#IF[,IF]]]`, where 0 matches anything.

use std::collections::BTreeSet;
use std::fmt;
use std::str::FromStr;

use tessa_wire::{IfId, IsdAs};

use super::{Direction, PolicyError};
use crate::PathHop;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct Predicate {
    pub network: IsdAs,
    /// The ingress interface, or either one if `egress` is not given.
    first: IfId,
    egress: Option<IfId>,
}

/// The interfaces that a predicate matches in one direction: ISD, AS and interface, with 0 for any.
pub(super) type Scope = [u64; 3];

pub(super) fn scope(network: IsdAs, id: IfId) -> Scope {
    [network.isd().into(), network.asn(), id.into()]
}

impl Predicate {
    /// The narrowest that matches `hop`.
    pub fn of(hop: &PathHop) -> Predicate {
        Predicate { network: hop.isd_as, first: hop.ingress, egress: Some(hop.egress) }
    }

    /// Hops such that any other matches the same of `all` as one of these.
    pub fn samples(all: &[Predicate]) -> impl Iterator<Item = PathHop> {
        let isds = BTreeSet::from_iter(all.iter().map(|it| it.network.isd()).chain([0]));
        let networks = isds.into_iter().flat_map(move |isd| {
            let there = all.iter().filter(move |it| [0, isd].contains(&it.network.isd()));
            let asns = BTreeSet::from_iter(there.map(|it| it.network.asn()).chain([0]));
            asns.into_iter().map(move |asn| IsdAs::new(isd, asn))
        });
        networks.flat_map(move |isd_as| {
            let there = all.iter().filter(|it| it.network.matches(isd_as));
            let ids = there.flat_map(|it| [it.first, it.egress.unwrap_or(0)]);
            let ids = BTreeSet::from_iter(ids.chain([0]));
            ids.clone().into_iter().flat_map(move |ingress| {
                ids.clone().into_iter().map(move |egress| PathHop { isd_as, ingress, egress })
            })
        })
    }

    /// What matches the same hops of a path that runs the other way.
    pub fn reversed(self) -> Predicate {
        self.egress.map_or(self, |first| Predicate { first, egress: Some(self.first), ..self })
    }

    pub fn names_interface(&self) -> bool {
        self.first != 0 || self.egress.is_some_and(|egress| egress != 0)
    }

    pub fn matches_interface(&self, isd_as: IsdAs, id: IfId, direction: Direction) -> bool {
        let wanted = self.interface(direction);
        self.network.matches(isd_as) && (wanted == 0 || wanted == id)
    }

    /// Whether this matches every interface that `other` does, in this direction.
    pub fn covers(&self, other: &Predicate, direction: Direction) -> bool {
        self.matches_interface(other.network, other.interface(direction), direction)
    }

    /// Whether some interface matches both, in this direction.
    pub fn meets(&self, other: &Predicate, direction: Direction) -> bool {
        self.overlap(other, direction).is_some()
    }

    /// The interfaces that match both.
    pub fn overlap(&self, other: &Predicate, direction: Direction) -> Option<Scope> {
        let (a, b) = (self.scope(direction), other.scope(direction));
        let part = |at: usize| (a[at] == b[at] || a[at].min(b[at]) == 0).then(|| a[at].max(b[at]));
        Some([part(0)?, part(1)?, part(2)?])
    }

    pub fn scope(&self, direction: Direction) -> Scope {
        scope(self.network, self.interface(direction))
    }

    fn interface(&self, direction: Direction) -> IfId {
        match direction {
            Direction::In => self.first,
            Direction::Out => self.egress.unwrap_or(self.first),
        }
    }

    pub fn matches_hop(&self, hop: &PathHop) -> bool {
        let ingress = self.matches_interface(hop.isd_as, hop.ingress, Direction::In);
        let egress = self.matches_interface(hop.isd_as, hop.egress, Direction::Out);
        if self.egress.is_some() { ingress && egress } else { ingress || egress }
    }

    fn parse(text: &str) -> Option<Predicate> {
        let Some((isd, rest)) = text.split_once('-') else {
            return Some(Predicate { network: IsdAs::new(number(text)?, 0), ..Self::default() });
        };
        let (asn, interfaces) = rest.split_once('#').unwrap_or((rest, "0"));
        let (first, egress) = match interfaces.split_once(',') {
            Some((first, egress)) => (number(first)?, Some(number(egress)?)),
            None => (number(interfaces)?, None),
        };
        Some(Predicate { network: IsdAs::new(number(isd)?, IsdAs::parse_asn(asn)?), first, egress })
    }
}

fn number(text: &str) -> Option<u16> {
    text.parse().ok().filter(|_| !text.starts_with('+'))
}

impl fmt::Display for Predicate {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.egress {
            _ if !self.names_interface() && self.network.asn() == 0 => self.network.isd().fmt(f),
            _ if !self.names_interface() => self.network.fmt(f),
            None => write!(f, "{}#{}", self.network, self.first),
            Some(egress) => write!(f, "{}#{},{egress}", self.network, self.first),
        }
    }
}

impl FromStr for Predicate {
    type Err = PolicyError;
    fn from_str(text: &str) -> Result<Predicate, PolicyError> {
        Predicate::parse(text).ok_or_else(|| PolicyError::Predicate(text.to_owned()))
    }
}
