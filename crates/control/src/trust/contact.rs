//! When a CA may issue: once it has had the chance to hear that its register is out of date.
//!
//! Its folder and disk may be from a backup. So it certifies no other member until one of them has been heard,
//! and none could be told of a certificate before that.

use std::time::Duration;

use tessa_clock::Mono;
use tessa_ops::Snapshot;
use tessa_proto::tessa::trust::trust_message::Kind;
use tessa_rpc::Peer;
use tessa_store::State;

use super::flood::Flood;
use super::send;
use crate::context::Cx;

/// How long a CA waits for all the news, from its start and again from the first that comes.
const NEWS_WITHIN: Duration = Duration::from_secs(5);
/// Longer than any start takes, and far shorter than what is left of a certificate at its renewal.
const ALARM_AFTER: Duration = Duration::from_secs(120);

/// Whom a CA may certify now.
#[derive(Clone, Copy)]
pub enum Leave {
    /// It is to ask again by this time.
    Nobody(Mono),
    OwnKeys,
    Everybody,
}

pub struct Contact {
    /// Whether this replica has heard another member, and whether a sibling says that it has.
    has_heard: bool,
    sibling_has_heard: bool,
    cut_off_since: Option<Mono>,
    deaf_until: Mono,
}

impl Contact {
    pub fn new(now: Mono) -> Contact {
        let deaf_until = now + NEWS_WITHIN;
        Contact { has_heard: false, sibling_has_heard: false, cut_off_since: None, deaf_until }
    }

    /// A standby calls no neighbour, so its siblings tell it.
    pub fn follow(&mut self, cx: &mut Cx, flood: &Flood) {
        if flood.has_heard() && !std::mem::replace(&mut self.has_heard, true) {
            let siblings = 0..cx.member.topology.replicas.len() as u8;
            siblings.for_each(|it| send(cx, Peer::Sibling(it), Kind::HasHeard(true)));
        }
    }

    pub fn on_opened(&self, cx: &mut Cx, peer: Peer) {
        if matches!(peer, Peer::Sibling(_)) {
            send(cx, peer, Kind::HasHeard(self.has_heard));
        }
    }

    pub fn on_siblings_word(&mut self, has_heard: bool) {
        self.sibling_has_heard |= has_heard;
    }

    pub fn leave(&mut self, cx: &Cx, flood: &mut Flood) -> Leave {
        let (has_news, now) = (self.has_news(cx), cx.now.mono);
        if !has_news {
            self.cut_off_since.get_or_insert(now);
        } else if self.cut_off_since.take().is_some() {
            self.deaf_until = now + NEWS_WITHIN;
        }
        let is_able = cx.speaker || cx.store.state() == State::Ready && cx.links.clock_ok();
        if now < self.deaf_until && !flood.has_caught_up(cx) {
            Leave::Nobody(self.deaf_until)
        } else if !is_able {
            Leave::Nobody(Mono::NEVER)
        } else if has_news {
            Leave::Everybody
        } else {
            Leave::OwnKeys
        }
    }

    fn has_news(&self, cx: &Cx) -> bool {
        self.has_heard || self.sibling_has_heard || cx.member.topology.interfaces().next().is_none()
    }

    pub fn report(&self, now: Mono, snapshot: &mut Snapshot) {
        if self.cut_off_since.is_some_and(|since| now - since > ALARM_AFTER) {
            snapshot
                .alarm("the CA has heard no other member since its start, and so certifies none");
        }
    }
}
