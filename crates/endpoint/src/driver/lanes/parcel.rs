//! What passes between the first lane and a side lane.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;

use bytes::Bytes;
use foldhash::HashMap;
use tessa_clock::{Mono, Now};
use tessa_path::Path;
use tessa_trust::{Signer, TrustStore};
use tessa_wire::{IfId, IsdAs};

use super::LaneId;
use crate::directory::NoPaths;
use crate::driver::Mailbox;
use crate::engine::LinkNotice;
use crate::{Engine, Request, RouteKey};

/// The way to one side lane.
pub(super) struct Feed {
    pub parcels: Mailbox<Parcel>,
    /// The bytes of the packets that the lane has yet to read.
    pub unread: AtomicUsize,
}

/// The way back, from all of them. Each plea stands for a route, a link or a wait of one engine.
pub(super) type Pleas = Mailbox<(LaneId, Plea)>;

/// What one turn of the first lane has for a side lane. Its news holds for its packets.
#[derive(Default)]
pub(super) struct Parcel {
    pub standing: Standing,
    pub news: Vec<News>,
    pub trains: Vec<Train>,
    /// Each packet's length, and their bytes.
    pub lengths: Vec<usize>,
    pub bytes: Vec<u8>,
}

/// How things stood in the first lane.
#[derive(Clone, Copy, Default)]
pub(super) struct Standing {
    /// When it last looked at its directory.
    pub informed: Mono,
    /// As of when it last judged its timers, having passed on all that had come.
    pub advanced: Mono,
    /// Its socket was empty.
    pub is_drained: bool,
    pub forgot_at: Mono,
    pub admits_handshakes: bool,
}

/// Packets that came together.
#[derive(Clone, Copy, PartialEq)]
pub(super) struct Train {
    pub via: SocketAddr,
    /// When the kernel got them.
    pub came: Mono,
    /// Every side lane gets them.
    pub is_for_all: bool,
    pub packets: usize,
}

impl Parcel {
    #[inline]
    pub fn add(&mut self, train: Train, packet: &[u8]) {
        match self.trains.last_mut().filter(|it| **it == Train { packets: it.packets, ..train }) {
            Some(train) => train.packets += 1,
            None => self.trains.push(Train { packets: 1, ..train }),
        }
        self.lengths.push(packet.len());
        self.bytes.extend_from_slice(packet);
    }

    /// Takes it, and leaves room for another as large.
    pub fn seal(&mut self, standing: Standing) -> Parcel {
        let (lengths, bytes) =
            (Vec::with_capacity(self.lengths.len()), Vec::with_capacity(self.bytes.len()));
        Parcel {
            standing,
            ..std::mem::replace(self, Parcel { lengths, bytes, ..Parcel::default() })
        }
    }
}

/// What an engine learns from outside its own sessions.
#[derive(Clone)]
pub(in crate::driver) enum News {
    Paths(RouteKey, Result<Arc<[Path]>, NoPaths>),
    Link {
        isd_as: IsdAs,
        ifid: IfId,
        down: bool,
    },
    Notice(LinkNotice),
    Charter(Arc<Charter>),
    /// The first lane has ended.
    End,
}

/// Whom the host trusts, what it signs with, and its routers, at one moment.
pub(in crate::driver) struct Charter {
    pub trust: TrustStore,
    pub signer: Signer,
    pub routers: Vec<(IfId, SocketAddr)>,
}

/// What a side lane asks of the first, or tells it.
pub(super) enum Plea {
    /// A parcel that follows all that had come by then.
    Look(Mono),
    Request(Request),
    /// When a route last carried some of a message.
    Used(RouteKey, Mono),
    /// A peer has sent this, and it is yet to be verified.
    LinkState(Bytes),
    Notice(LinkNotice),
}

/// Finds the link notices that one engine has and the others lack, so that none goes round.
#[derive(Default)]
pub(super) struct Notices {
    hints: u64,
    /// The latest that all know of. It grows to the size of the verified topology at most.
    shared: HashMap<[(IsdAs, IfId); 2], Mono>,
}

impl Notices {
    /// Those that `engine` has had from routers since the last call.
    pub fn fresh(&mut self, engine: &Engine) -> Vec<LinkNotice> {
        if std::mem::replace(&mut self.hints, engine.stats().hints) == self.hints {
            return Vec::new();
        }
        engine.link_notices().filter(|&notice| self.is_news(notice)).collect()
    }

    /// Gives `engine` one from another lane. Returns whether it was news.
    pub fn take(&mut self, notice: LinkNotice, engine: &mut Engine, now: Now) -> bool {
        self.is_news(notice).then(|| engine.take_link_notice(notice, now)).is_some()
    }

    fn is_news(&mut self, LinkNotice { link, at }: LinkNotice) -> bool {
        let latest = self.shared.entry(link).or_default();
        std::mem::replace(latest, at.max(*latest)) < at
    }
}
