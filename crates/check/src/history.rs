//! What a run leaves behind: one JSON object a line, each with `t` (Unix ns) and `type`.
//!
//! The first line is the [`Setup`]. Lines of one process are in order; those of different
//! processes may be out of order by a moment.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::graph::{End, Link, Name};

/// The version of this format.
pub const VERSION: u32 = 1;

/// Nanoseconds since the Unix epoch, or between two such times.
pub type Nanos = u64;

/// Orders the versions of one segment: its origin's timestamp, then when it was last signed.
pub type Version = (u32, Nanos);

/// The first four bytes of a key's id.
pub type KeyTag = u32;

/// The tag of the key with this `id`.
pub fn key_tag(id: &[u8]) -> KeyTag {
    id.first_chunk().copied().map_or(0, u32::from_be_bytes)
}

/// One second.
pub const SECOND: Nanos = 1_000_000_000;

/// One line of a history.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Record {
    /// When it happened.
    pub t: Nanos,
    /// What happened.
    #[serde(flatten)]
    pub fact: Fact,
}

/// What a line says. Messages are named by their flow and their number `seq` within it.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(tag = "type", rename_all = "snake_case")]
#[allow(missing_docs, reason = "each variant's comment explains its fields")]
pub enum Fact {
    /// The network and the plan.
    Setup(Box<Setup>),
    /// A pair of endpoints. Flows are numbered from 0, in the order of these lines.
    Flow(Box<Flow>),
    /// `t` is time 0.
    Start,
    /// An application handed over a message that was `due` then.
    Send { flow: u32, seq: u32, due: Nanos, size: u32 },
    /// A number for the path that leaves networks by these `exits`, used by later lines.
    Path { path: u32, exits: Vec<End> },
    /// A message, or part of it, left on a path. If it had left before, `lost` says how.
    Transmit {
        flow: u32,
        seq: u32,
        path: u32,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        lost: Option<Attempt>,
    },
    /// The receiving application has the message whole and has checked its contents. It may
    /// say when it `asked` for it, since it can be stopped between that and its look at the clock.
    Deliver {
        flow: u32,
        seq: u32,
        due: Nanos,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        asked: Option<Nanos>,
    },
    /// An application was handed something that was not sent to it like that.
    Corrupt { host: String },
    /// The sender was told that the message was delivered.
    Ack { flow: u32, seq: u32 },
    /// The sender was told that it was not sent.
    Refuse {
        flow: u32,
        seq: u32,
        #[serde(default)]
        due: Nanos,
    },
    /// The sender was told that its outcome is unknown.
    Unknown {
        flow: u32,
        seq: u32,
        #[serde(default)]
        due: Nanos,
    },
    /// All messages numbered `below` this were due, and the sender will settle no more of them,
    /// because it was `killed` or because the run is over.
    Abandon { flow: u32, below: u32, killed: bool },
    /// The run is over, and the sender is so far behind that it has not come to the deadlines of the
    /// messages numbered `below` this. Those that it has not yet handed over will not be sent.
    Behind { flow: u32, below: u32 },
    /// How many paths each of these flows has.
    Paths { counts: Vec<(u32, usize)> },
    /// A `replica` has sent its reply to a question. The lab lists the slowest of each second.
    Reply { replica: String, question: Question },
    /// One question to a replica has ended.
    Lookup(Box<Lookup>),
    /// A network called a segment saved.
    Saved(Box<Saved>),
    /// A replica has learnt that a segment's registrant took it back, `up_to` this version. Without
    /// one, it covers what was saved until then.
    Withdrawn {
        segment: String,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        up_to: Option<Version>,
    },
    /// A replica has learnt that a network declared these of its interfaces `down`, and the others
    /// up. The greatest `number` is the newest; without one, the last line is.
    LinkState {
        network: Name,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        number: Option<u64>,
        down: Vec<u16>,
    },
    /// A domain has shut a member out, or `lifted` that. The latest decision holds.
    Ban { network: Name, decided_at: Nanos, lifted: bool },
    /// A domain has revoked this key of a member.
    KeyRevoked { key: KeyTag, decided_at: Nanos },
    /// An event of the scenario began.
    Event(Box<Event>),
    /// The event at this position of the scenario was undone.
    Undo { index: usize },
    /// A fault that is not the scenario's. It has no figures in the report. These are numbered on
    /// their own.
    Outside(Box<Event>),
    /// The fault from outside with this number has ended, at some time since it was last `seen`.
    OutsideEnd {
        index: usize,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        seen: Option<Nanos>,
    },
    /// An emulated link saw a packet pass.
    Crossing(Box<Crossing>),
    /// A TRC, in DER.
    Trc {
        #[serde(with = "hex")]
        der: Vec<u8>,
    },
    /// A member's certificate and then its CA's, in DER.
    Chain {
        #[serde(with = "hex")]
        der: Vec<u8>,
    },
    /// A `node` passed on this `PathSegment` protobuf, or has it `in_use` for a message.
    Segment {
        node: String,
        #[serde(default)]
        in_use: bool,
        #[serde(with = "hex")]
        bytes: Vec<u8>,
    },
    /// The run is over.
    End,
}

/// What is known before a run.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Setup {
    /// [`VERSION`].
    pub version: u32,
    /// Every network.
    pub networks: Vec<Name>,
    /// How many replicas each has.
    pub replicas: Vec<u8>,
    /// Every link. Other lines name links by their position here.
    pub links: Vec<Link>,
    /// The first entry that lists a sender's network applies.
    pub policies: Vec<PolicyText>,
    /// When each event is planned, from time 0.
    pub events_at: Vec<Nanos>,
    /// Some messages are too short to carry their number, so that only counts can be compared.
    pub unnumbered: bool,
    /// Each message's deadline, from when it is due. Without it, lateness is not judged.
    #[serde(default)]
    pub deadline: Option<Nanos>,
    /// Whose history this is, in a run on several machines.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub share: Option<Share>,
    /// If events harm machines: from when the first is planned until the last ends, from time 0.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub machines_harmed: Option<Range<Nanos>>,
}

/// One machine among those of a run.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Share {
    /// Its number, from 0.
    pub machine: u16,
    /// How many there are.
    pub machines: u16,
}

/// A path policy, as the scenario wrote it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct PolicyText {
    /// Whose it is.
    pub networks: Vec<Name>,
    /// Its ACL entries.
    pub acl: Vec<String>,
    /// Its sequence.
    pub sequence: Option<String>,
}

/// Two endpoints, of which one sends to the other.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Flow {
    /// A number for the sending endpoint. One sender's flows are listed together.
    pub sender: u32,
    /// The sender's process, as `ISD-AS/host-N`.
    pub from: String,
    /// The receiver's process.
    pub to: String,
    /// Whether this history holds the sender's side.
    pub sent_here: bool,
    /// Whether it holds the receiver's side.
    pub received_here: bool,
    /// If it holds just one: the number of the machine that has the other.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub peer: Option<u16>,
}

/// One transmission of a message.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Attempt {
    /// When.
    pub t: Nanos,
    /// On which path.
    pub path: u32,
}

/// One question to one replica. The line's `t` is when it ended.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Lookup {
    /// Who wanted to know.
    pub by: Asker,
    /// When the question was first asked; it has been retried as told since.
    pub asked: Nanos,
    /// When this try began.
    pub start: Nanos,
    /// The replica, as `ISD-AS/control-N`.
    pub replica: String,
    /// How it ended.
    pub outcome: Outcome,
    /// The asker watched its socket, and never found the reply missing 2 s after the question had
    /// left. If the try took longer, the asker was late itself.
    pub never_silent: bool,
    /// No further try follows.
    pub last: bool,
    /// The ids of the segments in the answer.
    pub segments: Vec<String>,
    /// The cut links that this question was chosen to ask about.
    pub about: Vec<usize>,
    /// Links that the answer offers for use. The lab lists only those that it has cut.
    pub holds: Vec<usize>,
    /// Interfaces that their owners had declared down, by the link states that this replica sent.
    pub down: Vec<End>,
    /// The answer claims to show this shelf of the replica's network whole.
    pub complete_for: Option<Shelf>,
}

/// A question, as its replica saw it.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Question {
    /// When the replica read it.
    pub read: Nanos,
    /// It asks for a whole set.
    pub all: bool,
    /// It may be kept until the set changes.
    pub parked: bool,
}

/// Who made a lookup.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Asker {
    /// An endpoint, for the scenario's `lookups_per_s`.
    #[default]
    Load,
    /// An endpoint, for a `stampede`.
    Stampede,
    /// The checker.
    Checker,
}

/// How a question to a replica ended.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Outcome {
    /// With segments, or with "there is no path".
    #[default]
    Answered,
    /// With "busy" and a time to retry.
    Busy,
    /// With a refusal.
    Refused,
    /// With no reply, by the time that the asker gave up.
    Unanswered,
}

/// A segment that a network called saved.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Saved {
    /// The network that saved it.
    pub network: Name,
    /// Where it keeps it.
    pub shelf: Shelf,
    /// Its id.
    pub segment: String,
    /// Which version of it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub version: Option<Version>,
    /// The interfaces by which it leaves its networks, from its origin on.
    pub exits: Vec<End>,
    /// The keys that signed it.
    #[serde(default)]
    pub keys: Vec<KeyTag>,
    /// When it expires.
    pub expiry: Nanos,
    /// The replicas that acknowledged it.
    pub replicas: Vec<u8>,
}

/// The segments of one network that one lookup asks for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Shelf {
    /// Its own up segments.
    Up,
    /// Core segments from this domain.
    Core(u16),
    /// Down segments to this network.
    Down(Name),
}

/// What an event did.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Event {
    /// Its position in the scenario.
    pub index: usize,
    /// Its kind.
    #[serde(rename = "do")]
    pub action: String,
    /// What it was aimed at.
    pub target: String,
    /// The links that it touches, including those of routers that it stops.
    pub links: Vec<usize>,
    /// What it does to them.
    pub harm: Harm,
    /// The nodes that it kills, pauses or slows.
    pub stopped: Vec<String>,
    /// The nodes that run on but cannot do their job: isolated, lying or with a wrong clock.
    pub impaired: Vec<String>,
    /// The nodes that it stops or impairs count as a harmed machine.
    pub harms_machine: bool,
    /// It is over as soon as it has begun, or is background that excuses nothing.
    pub momentary: bool,
    /// The roots that it replaces.
    pub rollover: Option<Rollover>,
}

/// A new TRC for one domain.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Rollover {
    /// The domain.
    pub domain: u16,
    /// How long the old TRC still counts.
    pub grace: Nanos,
    /// Whether the members' keys are replaced too.
    pub new_keys: bool,
}

/// What an event does to links.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Harm {
    /// They still carry traffic well enough to count as paths.
    #[default]
    Slight,
    /// They no longer count as paths: their router is gone, or large packets vanish.
    Unusable,
    /// Their router is on a slow machine. A flow may stay while it is in time, but need not count on them.
    Slowed,
    /// They lose 20% or more.
    Lossy,
    /// They drop everything, in one direction or both.
    Cut,
}

/// A packet on a link.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Crossing {
    /// The end that sent it.
    pub from: End,
    /// The same number for the same payload on every link.
    pub digest: u64,
    /// Its SCION header.
    #[serde(with = "hex")]
    pub header: Vec<u8>,
    /// It is a receipt or an acknowledgement, on the reverse of its receiver's path.
    pub returning: bool,
    /// This link altered the hop field at this position.
    pub bad_hop: Option<u8>,
}

/// The network in a node's name.
pub(crate) fn network_of(node: &str) -> Option<Name> {
    node.split('/').next()?.parse().ok()
}
