//! A host on several threads. Each is a **lane**: an engine, and a port that it sends from.
//!
//! ```text
//!                         parcels: packets, paths, link states, trust
//! routers -> first lane  ------------------------------------------->  side lane -> routers
//!            (directory) <-------------------------------------------
//!                         pleas: for paths, and for a look at the socket
//! ```
//!
//! Peers know one address, so the first lane reads all that comes. Each member has one lane, where its new
//! sessions open in both directions. A session never changes lanes, so one engine alone decides whether a
//! message is delivered. `journal/host-lanes.md` has the other designs.

mod assignment;
mod first;
mod parcel;
mod relay;
mod side;
mod strain;

use std::io;

use tessa_clock::{Clock, Mono, Now};
use tessa_trust::{Signer, TrustStore};

pub(crate) use self::assignment::Assignment;
pub(crate) use self::first::FirstLane;
pub(super) use self::parcel::News;
pub(super) use self::relay::Relay;
use crate::{Engine, Event, Status, Submission};

/// A lane's number. The first lane's is [`FIRST`].
pub(crate) type LaneId = usize;
pub(crate) const FIRST: LaneId = 0;

/// The most lanes of a host. With so many, the first has no time left for members of its own.
pub const MAX_THREADS: usize = 8;

/// What a thread runs. The methods do what those of [`Driver`](super::Driver) do.
pub(crate) trait Lane {
    fn engine(&mut self) -> &mut Engine;
    /// The engine, once it has followed the latest trust.
    fn trusting_engine(&mut self, now: Now) -> &mut Engine;
    fn clock(&self) -> &Clock;
    fn turn(&mut self, until: Mono) -> io::Result<()>;
    fn flush(&mut self);
    fn submit_at(&mut self, submission: Submission, now: Now);
    fn next_event_at(&mut self, now: Mono) -> Option<Event>;
    fn status(&self) -> Status;
    /// What it signs with, and whom it trusts.
    fn trust(&self, now: Now) -> (Signer, &TrustStore);
}
