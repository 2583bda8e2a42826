//! Registration: having each of a member's up segments saved, as a down segment, at the core where
//! it starts.
//!
//! Every answer tells the registrant what the core holds, and it sends the difference. The same
//! exchange therefore registers, refreshes, withdraws, and repairs a store that has lost its disks.
//! A core's replica that has no majority takes part in it too, but says that nothing is saved.

mod recall;
mod registrant;
mod registrar;

use tessa_clock::{Mono, Wall};
use tessa_ops::Snapshot;
use tessa_path::{Segment, SegmentId, Version};
use tessa_proto::tessa::beacon::register_message::Kind;
use tessa_proto::tessa::beacon::{Holding, RegisterMessage};
use tessa_proto::tessa::envelope::Body;
use tessa_rpc::Peer;

use self::recall::Recall;
use self::registrant::Registrant;
use self::registrar::Registrar;
use crate::beacon::MAX_HELD;
use crate::context::{Cx, Event, Module, Sender};

/// The most down segments that a core keeps for one member: all that the member can hold, and
/// room for some that it has lost track of.
const QUOTA: usize = MAX_HELD + MAX_HELD / 2;

/// The most withdrawals in an answer to [`recall`]: one for each segment that a core may hold.
const MAX_RECALLED: usize = QUOTA;

/// One replica's part in registration.
pub(crate) struct Registration {
    registrant: Registrant,
    registrar: Registrar,
    recall: Recall,
}

impl Registration {
    pub fn new(_: &mut Cx) -> Registration {
        Registration {
            registrant: Registrant::default(),
            registrar: Registrar::default(),
            recall: Recall::default(),
        }
    }

    /// Whether every core has said what this member has withdrawn.
    pub fn has_recalled(&self) -> bool {
        self.recall.is_done()
    }

    /// More of a long message has arrived, which may have an answer behind it.
    pub fn on_progress(&mut self, peer: Peer, now: Mono) {
        if let Peer::Member(core) = peer {
            self.registrant.on_progress(core, now);
        }
    }

    pub fn on_message(&mut self, cx: &mut Cx, from: Sender, message: RegisterMessage) {
        match (message.kind, from.peer) {
            (Some(Kind::Register(request)), _) => self.registrar.on_register(cx, from, request),
            (Some(Kind::Registered(answer)), Peer::Member(core)) if answer.id == recall::ID => {
                self.recall.on_answer(cx, core, answer);
            }
            (Some(Kind::Registered(answer)), Peer::Member(core)) => {
                self.registrant.on_answer(cx, core, answer);
            }
            _ => {}
        }
    }
}

impl Module for Registration {
    fn on_event(&mut self, cx: &mut Cx, event: &Event) {
        self.recall.on_event(event);
        if cx.member.topology.core {
            self.registrar.on_event(cx, event);
        } else {
            self.registrant.on_event(cx, event);
        }
    }

    fn poll(&mut self, cx: &mut Cx) -> Mono {
        self.recall.poll(cx);
        self.registrar.poll(cx);
        self.registrant.poll(cx)
    }

    fn report(&self, _: &Cx, snapshot: &mut Snapshot) {
        self.registrant.report(snapshot);
        self.registrar.report(snapshot);
    }
}

/// One version of a segment that a core holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Held {
    version: Version,
    expiry: Wall,
}

impl Held {
    fn of(segment: &Segment) -> Held {
        Held { version: segment.version(), expiry: segment.expiry() }
    }

    fn encode(self, id: SegmentId) -> Holding {
        Holding {
            id: id.0.to_vec().into(),
            version: self.version.to_bytes().to_vec().into(),
            expiry: self.expiry.as_secs().try_into().unwrap_or(u32::MAX),
        }
    }

    fn decode(holding: &Holding) -> Option<(SegmentId, Held)> {
        let version = Version::from_bytes(holding.version[..].try_into().ok()?);
        let expiry = Wall::from_secs(holding.expiry.into());
        Some((SegmentId(holding.id[..].try_into().ok()?), Held { version, expiry }))
    }
}

fn digest(versions: impl Iterator<Item = Version>) -> u64 {
    versions.fold(0, |sum, version| sum.wrapping_add(version.tie))
}

fn send(cx: &mut Cx, peer: Peer, kind: Kind) {
    cx.send(peer, Body::Register(RegisterMessage { kind: Some(kind) }));
}
