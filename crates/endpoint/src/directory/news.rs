//! What a directory is asked, and what it reports.

use std::sync::Arc;
use std::time::Duration;

use tessa_clock::{Mono, Now};
use tessa_path::set::SegmentSet;
use tessa_path::{Path, Rejection, Segment, Verified};
use tessa_proto::tessa::envelope::Body;
use tessa_wire::{IfId, IsdAs};

/// A destination together with a policy. A number is never used twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct RouteId(pub u32);

/// One call of [`Directory::lookup`](super::Directory::lookup).
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct LookupId(pub u64);

/// News for the directory's user.
#[derive(Clone, Debug)]
pub enum Event {
    /// A route's paths, in place of its earlier ones. Stop using each at its expiry.
    Paths {
        /// The route.
        route: RouteId,
        /// Never empty; fastest first. Some may cross a link that is down for now.
        paths: Arc<[Path]>,
        /// False if another lookup follows at once.
        settled: bool,
    },
    /// A route has no path. The directory keeps trying until the route is released.
    NoPaths {
        /// The route.
        route: RouteId,
        /// The outcome of the last try.
        why: NoPaths,
    },
    /// A member has signed that the link behind one of its interfaces is down, or up again.
    Link {
        /// The member.
        isd_as: IsdAs,
        /// Its end of the link.
        ifid: IfId,
        /// Whether this end now says "down". The other end speaks for itself.
        down: bool,
    },
    /// The trust store has changed.
    Trust,
    /// One try of an uncached lookup has ended.
    Lookup(Attempt),
}

/// What [`Client::find`](super::Client::find) has found.
#[derive(Clone, Debug, Default)]
pub struct Found {
    /// Fastest first.
    pub paths: Arc<[Path]>,
    /// Some may be missing, or come from a cache that was to be bypassed.
    pub is_partial: bool,
}

/// Why a route has no path.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum NoPaths {
    /// The path servers answered in full, and no path follows from their answer.
    #[error("no path to {0} exists; check the ISD-AS, and that its links are up")]
    NoneExists(IsdAs),
    /// The same, but links or keys have just changed, and a detour may yet come.
    #[error("no path to {0} is known yet, but a detour may still come; try again")]
    NoneForNow(IsdAs),
    /// The policy alone rules out every path, as by denying one of the two ends.
    #[error("the policy forbids every path: {0}")]
    Policy(Rejection),
    /// The policy allows none of the paths that the servers have, and no way on the map of links.
    #[error(
        "no allowed path is known; the policy rejects every way over the links that are up: {0}"
    )]
    NoneAllowed(Rejection),
    /// The same, but links or keys have just changed, and a path that it allows may yet come.
    #[error("no allowed path is known yet, but a detour may still come: {0}")]
    PolicyForNow(Rejection),
    /// The policy allows none of the paths that the servers have. A way may lead through this member,
    /// whose list of links has not come.
    #[error(
        "no allowed path is known; one may lead through {0}, which is not on the map: are its replicas down? Of the known paths, {1}"
    )]
    Unlisted(IsdAs, Rejection),
    /// The same, but the map shows a way, and the members on it have yet to sign it. They never do if
    /// it has over 32 networks, or joins domains that have not admitted each other.
    #[error(
        "no allowed path is known yet, but the map shows a way that its members have not signed; try again. Of the known paths, {0}"
    )]
    Unsigned(Rejection),
    /// The map shows ways that the policy allows, but each has a link that is down.
    #[error("every way that the policy allows has a link that is down. Of the other paths, {0}")]
    AllowedAreDown(Rejection),
    /// No path follows from an answer that may lack segments.
    #[error(
        "no path to {0} is known yet, but the path servers may lack some; check the ISD-AS, or try again"
    )]
    Partial(IsdAs),
    /// The segments that a server sent are forged, expired or not covered by an active TRC.
    #[error(
        "the path server's segments for {0} do not verify; is its domain admitted? See `tessa pki admit`"
    )]
    Unverified(IsdAs),
    /// The path servers are overloaded, catching up or cut off.
    #[error("the path servers are busy")]
    Busy,
    /// A path server will not answer the question.
    #[error("the path server refused: {0}")]
    Refused(String),
    /// No path server could be reached.
    #[error("no path server replies, and no cached path is still valid")]
    NoReply,
}

impl NoPaths {
    /// Whether the servers gave all that they have, and only beaconing or the map could still add to it.
    pub fn awaits_detour(&self) -> bool {
        matches!(self, NoPaths::NoneForNow(_) | NoPaths::PolicyForNow(_) | NoPaths::Unlisted(..))
    }

    /// Whether the next try may well end differently, so that a sender should wait for it.
    pub fn is_transient(&self) -> bool {
        !matches!(
            self,
            NoPaths::NoneExists(_)
                | NoPaths::Policy(_)
                | NoPaths::NoneAllowed(_)
                | NoPaths::AllowedAreDown(_)
                | NoPaths::Refused(_)
        )
    }
}

/// A lookup that is really sent to a replica, whatever the host holds.
#[derive(Clone, Copy, Debug, Default)]
pub struct Lookup {
    /// The destination.
    pub dst: IsdAs,
    /// The replica to ask, by its place in the topology's list. `None`: one that works.
    pub replica: Option<usize>,
    /// Bypasses the servers' caches too.
    pub fresh: bool,
    /// Asks for every segment, not a diverse few.
    pub wide: bool,
}

/// One try of a [`Lookup`].
#[derive(Clone, Debug)]
pub struct Attempt {
    /// The lookup.
    pub id: LookupId,
    /// The replica that was asked.
    pub replica: usize,
    /// When it was asked.
    pub started: Now,
    /// What came of it.
    pub outcome: Outcome,
    /// False if the directory will try again.
    pub last: bool,
    pub(super) sets: [SegmentSet; 3],
    /// The trust store's count of losses, when all of those were last known to be trusted.
    pub(super) losses: u64,
    /// What was asked for, and when first.
    pub(super) wish: (Lookup, Mono),
}

impl Attempt {
    /// The verified up, core and down segments of the answer.
    pub fn segments(&self) -> impl Iterator<Item = &Verified<Segment>> {
        self.sets.iter().flat_map(SegmentSet::segments)
    }
}

/// A replica's reply.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Outcome {
    /// Segments, if there are any.
    Answered {
        /// Some may be missing.
        partial: bool,
    },
    /// Not now.
    Busy {
        /// When to ask again.
        retry: Duration,
    },
    /// Never, for this reason.
    Refused(String),
    /// The connection ended, or no answer could be handed over within 2 s.
    NoReply,
}

/// What a directory asks of its driver. Replicas go by their place in the topology's list.
#[derive(Debug)]
pub enum Output {
    /// Start to connect. If that fails, or the connection ends, call `on_closed`.
    Connect(usize),
    /// Send this, as soon as the connection is open.
    Send(usize, Body),
    /// Drop the connection.
    Close(usize),
}

/// Running counts.
#[derive(Clone, Copy, Debug, Default)]
pub struct Stats {
    /// Lookups sent to replicas for routes, retries included.
    pub route_lookups: u64,
    /// Those of them that were answered.
    pub route_answers: u64,
    /// How often a route was judged again because a link went down or came up.
    pub routes_told: u64,
    /// Searches of the map of links.
    pub map_searches: u64,
    /// Ways that members were asked to sign.
    pub way_requests: u64,
    /// Tries of uncached lookups.
    pub uncached_lookups: u64,
    /// Segments in answers that did not verify.
    pub rejected_segments: u64,
    /// Signatures checked, on trust material too.
    pub signatures_checked: u64,
}
