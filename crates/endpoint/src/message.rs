//! What applications hand in and get back.

use std::fmt;
use std::ops::Deref;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use smallvec::SmallVec;
use tessa_path::{Path, Policy};
use tessa_wire::IsdAs;

use crate::directory::NoPaths;
use crate::{Address, EndpointId};

/// The longest message: 16 MiB.
pub const MAX_MESSAGE: usize = 16 << 20;

/// How an endpoint is set up.
#[derive(Clone, Debug, Default)]
pub struct EndpointOptions {
    /// Its number on the host. By default, the lowest that is free.
    pub number: Option<EndpointId>,
    /// The paths that its messages may take. By default, all.
    pub policy: Policy,
    /// The members that may send to it, with 0 as a wildcard. Empty admits every member.
    pub allow: Vec<IsdAs>,
}

/// A message to send.
#[derive(Clone, Debug)]
pub struct Submission {
    /// The sending endpoint.
    pub from: EndpointId,
    /// The receiver.
    pub to: Address,
    /// At most [`MAX_MESSAGE`] bytes.
    pub body: Bytes,
    /// Comes back in the events about this message.
    pub tag: u64,
    /// How long to keep trying.
    pub timeout: Duration,
}

/// Something that an application may want to know.
#[derive(Clone, Debug)]
pub enum Event {
    /// A message has arrived whole. Its sender waits until the token is acknowledged.
    Delivered(Delivery),
    /// A send has ended. Each submission gets exactly one of these.
    Settled(Settled),
    /// The answer to `connect`.
    Connected {
        /// The local endpoint.
        from: EndpointId,
        /// The peer.
        to: Address,
        /// The number that the session's packets carry in clear, or why there is no session.
        result: Result<u64, NotSent>,
    },
    /// A packet with part of a message has left. Reported only after `trace`.
    Transmitted {
        /// The submission's tag.
        tag: u64,
        /// The path that the packet took.
        path: SharedPath,
        /// Whether that part had been sent before.
        resend: bool,
    },
    /// News of a lookup that the application itself made through the driver's directory.
    Directory(crate::directory::Event),
}

/// A received message.
#[derive(Clone, Debug)]
pub struct Delivery {
    /// The receiving endpoint.
    pub to: EndpointId,
    /// The sender, for whom its member has vouched.
    pub from: Address,
    /// The contents.
    pub body: Bytes,
    /// What to acknowledge once the application has the message.
    pub token: Token,
}

/// Names a delivered message. Until it is acknowledged, the message counts against its endpoint's
/// inbox.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Token {
    pub(crate) session: u64,
    pub(crate) message: u32,
    pub(crate) endpoint: EndpointId,
    pub(crate) len: u32,
}

/// The end of one send.
#[derive(Clone, Debug)]
pub struct Settled {
    /// The submission's tag.
    pub tag: u64,
    /// The sending endpoint.
    pub from: EndpointId,
    /// The receiver.
    pub to: Address,
    /// What became of the message.
    pub outcome: Outcome,
    /// Whether any part was sent more than once.
    pub resent: bool,
    /// Every path that a part of it was sent on, in the order of first use.
    pub paths: SmallVec<[SharedPath; 1]>,
}

/// What became of a message.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Outcome {
    /// The receiving application has it, once and intact.
    Acknowledged,
    /// No byte of it left this host, so sending it again is safe.
    NotSent(NotSent),
    /// It may or may not have been delivered. It will not be sent again.
    Unknown(Unknown),
}

/// Why a message never left.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum NotSent {
    /// It is longer than [`MAX_MESSAGE`].
    #[error("the message has {0} bytes, and the limit is {MAX_MESSAGE}")]
    TooLarge(usize),
    /// The host has no endpoint with the sender's number.
    #[error("the sending endpoint is closed")]
    Closed,
    /// The directory has no path that the policy permits.
    #[error("{0}")]
    NoPaths(NoPaths),
    /// No path server answered in time.
    #[error("no path server answered in time")]
    LookupTimedOut,
    /// Every permitted path has expired, or crosses a link that its owner has declared down.
    #[error("every path that the policy permits is down or has expired")]
    PathsDown,
    /// The peer answered no handshake.
    #[error("the peer does not answer on any permitted path")]
    NoAnswer,
    /// The peer declined the handshake.
    #[error("the peer declined: {0}")]
    Declined(Refusal),
    /// The peer's key does not check out.
    #[error("the peer is not who the address names: {0}")]
    Unverified(String),
    /// More is waiting than the network or the peer takes. Slow down and try again.
    #[error("too much is waiting to be sent")]
    Busy,
}

/// Why a host declines a packet. The notice is unsigned, so it explains a failure but never causes
/// one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Refusal {
    /// It does not know the session.
    #[error("it does not know the session")]
    UnknownSession = 1,
    /// It has no such endpoint.
    #[error("its host has no endpoint with that number")]
    NoEndpoint = 2,
    /// The endpoint does not admit the sender's member.
    #[error("it does not admit this member")]
    NotAllowed = 3,
    /// It cannot verify the sender's key.
    #[error("it cannot verify this member's signature")]
    Untrusted = 4,
    /// It takes no more sessions for now.
    #[error("it takes no more sessions for now")]
    Busy = 5,
}

/// Why a message's fate is not known.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Unknown {
    /// No acknowledgement came in time.
    #[error("no acknowledgement came in time")]
    TimedOut,
    /// The session ended first.
    #[error("the session ended first, as when the receiver restarts")]
    SessionEnded,
}

/// A path, shared with the directory that found it. Cheap to clone.
#[derive(Clone)]
pub struct SharedPath {
    set: Arc<[Path]>,
    index: usize,
}

impl SharedPath {
    pub(crate) fn new(set: &Arc<[Path]>, index: usize) -> SharedPath {
        SharedPath { set: Arc::clone(set), index }
    }

    /// Starts loading the path, and the count of its owners, which lies just before the set.
    pub(crate) fn prefetch(&self) {
        tessa_underlay::prefetch(&**self);
        tessa_underlay::prefetch_at(self.set.as_ptr().cast::<usize>().wrapping_sub(2));
    }
}

impl Deref for SharedPath {
    type Target = Path;

    fn deref(&self) -> &Path {
        &self.set[self.index]
    }
}

impl fmt::Debug for SharedPath {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.hops().fmt(f)
    }
}

/// Counts since the host started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Stats {
    /// SCION packets sent.
    pub packets_sent: u64,
    /// Their bytes.
    pub bytes_sent: u64,
    /// Packets that only tested a path.
    pub probes: u64,
    /// Packets whose receipt did not come in time.
    pub timeouts: u64,
    /// Timeouts whose receipt came after all.
    pub false_alarms: u64,
    /// Parts of messages sent again early, because a link under them had failed.
    pub rescued: u64,
    /// SCMP notices that were taken as hints.
    pub hints: u64,
    /// SCMP notices that matched nothing that this host sent.
    pub hints_ignored: u64,
    /// Packets that were malformed, damaged or forged.
    pub rejected: u64,
    /// Packets of messages that had already arrived.
    pub duplicates: u64,
    /// Sessions opened by this host.
    pub sessions_opened: u64,
}
