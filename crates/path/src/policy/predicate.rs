//! Hop predicates: `ISD[-AS[#IF[,IF]]]`, where 0 matches anything.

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

impl Predicate {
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
        let parts = |it: &Predicate| {
            [it.network.isd().into(), it.network.asn(), it.interface(direction).into()]
        };
        parts(self).into_iter().zip(parts(other)).all(|(a, b)| a == b || a == 0 || b == 0)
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

impl FromStr for Predicate {
    type Err = PolicyError;
    fn from_str(text: &str) -> Result<Predicate, PolicyError> {
        Predicate::parse(text).ok_or_else(|| PolicyError::Predicate(text.to_owned()))
    }
}
