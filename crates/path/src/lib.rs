//! Segments, link states, combining and path policy.

mod combine;
mod link_state;
mod link_states;
pub mod map;
mod path_hop;
mod policy;
mod segment;
pub mod set;
mod statement;
#[cfg(feature = "testing")]
pub mod testing;
mod verify;
mod withdrawal;

pub use combine::{Approaches, Link, Path, Query, Risk, Risks, all_fall_to, combine};
pub use link_state::LinkState;
pub use link_states::LinkStates;
pub use path_hop::PathHop;
pub use policy::{PeerPolicy, Policy, PolicyError, Rejection, YamlTrap};
pub use segment::{
    EXP_TIME_UNIT, ExtendError, Extender, Hop, MAX_HOPS, MAX_SEGMENT_BYTES, Malformed, PeerHop,
    Port, Segment, SegmentId, Stamp, Version,
};
pub use verify::{Rejected, Verifiable, Verified, Verifier};
pub use withdrawal::Withdrawal;
