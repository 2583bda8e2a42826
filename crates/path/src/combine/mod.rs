//! Combines segments into paths.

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
