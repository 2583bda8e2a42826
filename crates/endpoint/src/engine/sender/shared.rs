//! What all of a host's peers share.

use tessa_clock::{Budget, Now};
use tessa_wire::IsdAs;

use super::admission::HostAdmission;
use super::health::HostHealth;
use super::liveness::HostLiveness;
use super::paths::PathTable;
use super::recovery::HostRecovery;
use super::tuning::REVIEWS;

/// The time, the paths, and the host's half of each part. Only [`Peer`](super::peer::Peer) and the sender are
/// given this whole, to hand each part what it needs.
pub struct Shared {
    pub now: Now,
    pub paths: PathTable,
    pub recovery: HostRecovery,
    pub health: HostHealth,
    pub admission: HostAdmission,
    pub liveness: HostLiveness,
    /// Pays for the plans that can wait.
    pub reviews: Budget,
}

impl Shared {
    /// For a host in the `local` network.
    pub fn new(local: IsdAs) -> Shared {
        Shared {
            now: Now::default(),
            paths: PathTable::new(local),
            recovery: HostRecovery::new(),
            health: HostHealth::default(),
            admission: HostAdmission::default(),
            liveness: HostLiveness::new(),
            reviews: REVIEWS,
        }
    }
}
