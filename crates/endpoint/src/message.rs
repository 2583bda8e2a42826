//! What applications hand in and get back.

use std::fmt;
use std::ops::Deref;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use smallvec::SmallVec;
use tessa_clock::Mono;
use tessa_path::{Path, Policy};
use tessa_wire::IsdAs;

use crate::directory::NoPaths;
use crate::protocol::VERSION;
use crate::{Address, EndpointId};

/// How long [`Endpoint::send`] keeps trying.
pub const DEFAULT_TIMEOUT: Duration = Duration::from_secs(5);
/// The longest message: 16 MiB.
pub const MAX_MESSAGE: usize = 16 << 20;
/// The longest label: 1 KiB.
pub const MAX_LABEL: usize = 1 << 10;
/// The longest reply to a call: 512 bytes, which fit one packet beside its receipt.
pub const MAX_REPLY: usize = 512;
/// No message is handed over later than this after its sender's deadline.
pub const MAX_LATENESS: Duration = Duration::from_secs(2);
/// How far past its deadline a message may be handed over, so that a receipt that was held up does
/// not make it expire early. With the drift over a session's 10 idle minutes that is 1.1 s of
/// [`MAX_LATENESS`], and the rest is the application's.
pub(crate) const GRACE: Duration = Duration::from_millis(500);
/// What an answer may lose to scheduling at both ends, and to queues on its way.
const ANSWER_MARGIN: Duration = Duration::from_millis(100);

/// Networks in the order of a path, each named once.
pub type Networks = SmallVec<[IsdAs; 6]>;

/// How an endpoint is set up.
#[derive(Clone, Debug, Default)]
pub struct EndpointOptions {
    /// Its number on the host. By default, the lowest that is free.
    pub number: Option<EndpointId>,
    /// The paths that its messages may take. By default, all.
    pub policy: Policy,
    /// The members that may send to it, with 0 as a wildcard. Empty admits every member.
    pub allow: Vec<IsdAs>,
    /// Whether its application answers calls. If not, it never gets one.
    pub answers_calls: bool,
}

/// Whether an endpoint with this [`EndpointOptions::allow`] takes messages from `member`.
pub(crate) fn admits(allow: &[IsdAs], member: IsdAs) -> bool {
    allow.is_empty() || allow.iter().any(|allowed| allowed.matches(member))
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
    /// At most [`MAX_LABEL`] bytes that travel with the body, such as its type or a reference.
    pub label: Bytes,
    /// Comes back in the events about this message.
    pub tag: u64,
    /// How long to keep trying.
    pub timeout: Duration,
    /// If it is not on its way when only so much of the timeout remains, it ends as not sent. That
    /// leaves time to try another receiver.
    pub reserve: Duration,
    /// Whether it goes on two paths at once, which share as little as the topology allows.
    pub protected: bool,
    /// Whether it has [`Priority::Low`](crate::Priority::Low).
    pub yields: bool,
    /// Whether it has [`Priority::Control`](crate::Priority::Control).
    pub leads: bool,
    /// Whether it is a call: only an endpoint that answers calls gets it, and its acknowledgement
    /// carries a [`Reply`].
    pub is_call: bool,
}

impl Submission {
    /// A plain message with no label, a tag of 0, the default timeout and no protection.
    pub fn new(from: EndpointId, to: Address, body: impl Into<Bytes>) -> Submission {
        let (body, label, timeout) = (body.into(), Bytes::new(), DEFAULT_TIMEOUT);
        Submission {
            from,
            to,
            body,
            label,
            tag: 0,
            timeout,
            reserve: Duration::ZERO,
            protected: false,
            yields: false,
            leads: false,
            is_call: false,
        }
    }
}

/// What the acknowledgement of a call carries. Cheap to clone.
///
/// It returns on the path that the call came by, so the caller's policy binds it, and the
/// answerer's does not.
#[derive(Clone, Debug, Default)]
pub struct Reply {
    bytes: Bytes,
    /// Once it has come: the caller's path on which it did, backwards, unless that has been forgotten.
    pub(crate) came_by: Option<SharedPath>,
}

impl PartialEq for Reply {
    fn eq(&self, other: &Reply) -> bool {
        self.bytes == other.bytes
    }
}

impl Eq for Reply {}

/// A reply is longer than [`MAX_REPLY`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the reply has {0} bytes, and the limit is {MAX_REPLY}")]
pub struct ReplyTooLong(pub usize);

impl Reply {
    /// A copy of at most [`MAX_REPLY`] bytes.
    pub fn new(bytes: &[u8]) -> Result<Reply, ReplyTooLong> {
        match bytes.len() {
            ..=MAX_REPLY => Ok(Reply { bytes: Bytes::copy_from_slice(bytes), came_by: None }),
            len => Err(ReplyTooLong(len)),
        }
    }
}

impl Deref for Reply {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.bytes
    }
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
    /// What its sender gave as its label.
    pub label: Bytes,
    /// The last moment at which it may be handed on. After that its sender may ask whether it
    /// arrived, and act on a no.
    pub limit: Mono,
    /// The networks of the paths that it came by, both ends included, as its sender states them.
    pub networks: Networks,
    /// Whether its sender waits for a [`Reply`].
    pub is_call: bool,
    /// What to acknowledge once the application has the message.
    pub token: Token,
}

/// Waiting deliveries are looked through no more often than this, and each may wait as long.
pub(crate) const SWEEP_GAP: Duration = Duration::from_millis(20);

impl Delivery {
    /// An answer that is given by then reaches the sender before its deadline. The limit rests on a
    /// clock reading that a receipt has carried there, so it allows for the way back already.
    pub fn answer_by(&self) -> Mono {
        self.limit - GRACE - ANSWER_MARGIN
    }

    /// One that arrives `now` may wait for its application until then in any case: half of its time.
    pub(crate) fn kept_until(&self, now: Mono) -> Mono {
        now + ((self.answer_by() - now) / 2).max(SWEEP_GAP)
    }
}

slotmap::new_key_type! {
    /// Names a delivered message. Until it is answered, the message counts against its endpoint's
    /// inbox.
    pub struct Token;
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
    /// The reply to a call that was acknowledged. Otherwise it is empty.
    pub reply: Reply,
    /// When its timeout ran out, or would have.
    pub deadline: Mono,
    /// Whether any part was sent more than once.
    pub resent: bool,
    /// Every path that a part of it was sent on, in the order of first use.
    pub paths: SmallVec<[SharedPath; 1]>,
}

impl Settled {
    /// From when the message can no longer be handed over, so that the receiver's word that it
    /// does not have it is final.
    pub fn safe_from(&self) -> Mono {
        self.deadline + MAX_LATENESS
    }
}

/// What became of a message.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Outcome {
    /// The receiving application has it, once and intact.
    Acknowledged,
    /// The receiving application does not have it and never will, so sending it again is safe.
    NotSent(NotSent),
    /// It may or may not have been delivered. It will not be sent again.
    Unknown(Unknown),
}

/// Why a message never left, or came back.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum NotSent {
    /// It is longer than [`MAX_MESSAGE`].
    #[error("the message has {0} bytes, and the limit is {MAX_MESSAGE}")]
    TooLarge(usize),
    /// Its label is longer than [`MAX_LABEL`].
    #[error("the label has {0} bytes, and the limit is {MAX_LABEL}")]
    LabelTooLarge(usize),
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
    /// The peer answered no handshake or liveness probe in time.
    #[error("the peer does not answer on any permitted path")]
    NoAnswer,
    /// The peer declined the handshake or the message.
    #[error("the peer declined: {0}")]
    Declined(Refusal),
    /// It is a call, and the peer has stated that it answers none. [`Named`](crate::Named) also learns so of a peer that
    /// reads no names.
    #[error("the peer answers no calls")]
    NoCalls,
    /// The peer's key does not check out.
    #[error("the peer is not who the address names: {0}")]
    Unverified(String),
    /// Its deadline passed before the host came to it.
    #[error("its deadline passed before it could leave")]
    Late,
    /// More is waiting than the network or the peer takes. Slow down and try again.
    #[error("too much is waiting to be sent")]
    Busy,
    /// It was sent by name, and that is no longer known to lead there.
    #[error("its name is no longer known to lead there")]
    Withdrawn,
}

impl NotSent {
    /// Whether the receiving application saw it, and declined. Otherwise none has had it.
    pub fn was_seen(&self) -> bool {
        *self == NotSent::Declined(Refusal::ByApplication)
    }
}

/// Why a peer declines. Only its application's refusal is authenticated: the others explain a
/// failure, but never cause one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Refusal {
    /// It does not know the session.
    #[error("it does not know the session")]
    UnknownSession,
    /// It has no such endpoint.
    #[error("its host has no endpoint with that number")]
    NoEndpoint,
    /// The endpoint does not admit the sender's member.
    #[error("it does not admit this member")]
    NotAllowed,
    /// It cannot verify the sender's key.
    #[error("it cannot verify this member's signature")]
    Untrusted,
    /// It takes no more sessions for now.
    #[error("it takes no more sessions for now")]
    Busy,
    /// It speaks another version of the message protocol.
    #[error("it speaks version {0} of the message protocol, and this host version {VERSION}")]
    OtherVersion(u8),
    /// Its application has refused the message.
    #[error("its application does not take the message")]
    ByApplication,
}

impl Refusal {
    /// The reasons that a refusal packet gives, numbered from 1.
    const ON_THE_WIRE: [Refusal; 5] = {
        use Refusal::*;
        [UnknownSession, NoEndpoint, NotAllowed, Untrusted, Busy]
    };

    pub(crate) fn parse(body: &[u8]) -> Option<Refusal> {
        Refusal::ON_THE_WIRE.into_iter().find(|refusal| body == [refusal.code()])
    }

    /// Its byte in a refusal packet. That for another version is 0, since the prefix says it all.
    pub(crate) fn code(self) -> u8 {
        Refusal::ON_THE_WIRE.iter().position(|&it| it == self).map_or(0, |place| place as u8 + 1)
    }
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
    /// The receiving application took it, and let it go without an answer. Or its reply to a call
    /// was lost, and its host has had no room to keep it.
    #[error("the receiving application took it and gave no answer")]
    Dropped,
    /// It was sent by name, and had left when that was no longer known to lead there.
    #[error("it was withdrawn on its way, since its name is no longer known to lead there")]
    Withdrawn,
}

/// Learns where one message goes, in time to note it before the process can be killed.
pub trait Witness: fmt::Debug + Send + Sync {
    /// Called on the host's thread before the message first takes `path`, so it must not block.
    fn before(&self, path: &SharedPath);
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

    /// Starts loading the count that a clone or a drop changes.
    #[inline]
    pub(crate) fn prefetch_count(&self) {
        tessa_underlay::prefetch_at(self.set.as_ptr().cast::<usize>().wrapping_sub(2));
    }
}

impl From<Path> for SharedPath {
    fn from(path: Path) -> SharedPath {
        SharedPath { set: Arc::new([path]), index: 0 }
    }
}

impl Deref for SharedPath {
    type Target = Path;

    fn deref(&self) -> &Path {
        &self.set[self.index]
    }
}

impl PartialEq for SharedPath {
    fn eq(&self, other: &SharedPath) -> bool {
        std::ptr::eq::<Path>(&**self, &**other) || self.hops() == other.hops()
    }
}

impl Eq for SharedPath {}

impl fmt::Debug for SharedPath {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.hops().fmt(f)
    }
}
