//! One network on a path, as policies judge it.

use std::fmt;

use tessa_wire::{IfId, IsdAs};

/// One network on a path, in the direction of travel.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct PathHop {
    /// The network.
    pub isd_as: IsdAs,
    /// Where packets enter it; 0 at the source.
    pub ingress: IfId,
    /// Where they leave it; 0 at the destination.
    pub egress: IfId,
}

/// As in `6 1-ff00:0:120 2>`, so that a path's hops can be written one after the other.
impl fmt::Display for PathHop {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match (self.ingress, self.isd_as, self.egress) {
            (0, isd_as, 0) => write!(f, "{isd_as}"),
            (0, isd_as, egress) => write!(f, "{isd_as} {egress}>"),
            (ingress, isd_as, 0) => write!(f, "{ingress} {isd_as}"),
            (ingress, isd_as, egress) => write!(f, "{ingress} {isd_as} {egress}>"),
        }
    }
}
