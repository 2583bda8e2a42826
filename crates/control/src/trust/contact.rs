//! Whether a CA has had the chance to hear that its register is out of date.
//!
//! Its folder and disk may be from a backup. So it certifies no other member until one of them has been heard,
//! and none could be told of a certificate before that.

use std::time::Duration;

use bytes::Bytes;
use tessa_clock::Mono;
use tessa_ops::Snapshot;
use tessa_proto::tessa::trust::trust_message::Kind;
use tessa_rpc::Peer;

use super::send;
use crate::context::Cx;

/// How long a CA waits for all the news, from its start and again from the first that comes.
const NEWS_WITHIN: Duration = Duration::from_secs(5);
/// Longer than any start takes, and far shorter than what is left of a certificate at its renewal.
const ALARM_AFTER: Duration = Duration::from_secs(120);

pub struct Contact {
    /// Whether this replica has heard another member, and whether a sibling says that it has.
    has_heard: bool,
    sibling_has_heard: bool,
    cut_off_since: Option<Mono>,
    pub deaf_until: Mono,
}

impl Contact {
    pub fn new(now: Mono) -> Contact {
        let deaf_until = now + NEWS_WITHIN;
        Contact { has_heard: false, sibling_has_heard: false, cut_off_since: None, deaf_until }
    }

    /// A standby calls no neighbour, so its siblings tell it. Earlier releases pass that message over.
    pub fn on_heard(&mut self, cx: &mut Cx) {
        if !std::mem::replace(&mut self.has_heard, true) {
            let siblings = 0..cx.member.topology.replicas.len() as u8;
            siblings.for_each(|it| self.on_opened(cx, Peer::Sibling(it)));
        }
    }

    pub fn on_opened(&self, cx: &mut Cx, peer: Peer) {
        if self.has_heard && matches!(peer, Peer::Sibling(_)) {
            send(cx, peer, Kind::Digest(Bytes::new()));
        }
    }

    pub fn on_siblings_word(&mut self) {
        self.sibling_has_heard = true;
    }

    /// Beside a speaker of an earlier release, a standby goes by the chains that have come through the store.
    pub fn is_cut_off(&mut self, cx: &Cx) -> bool {
        let is_other = |member| member != cx.me && !cx.trust.chains(member).is_empty();
        let has_news = self.has_heard
            || self.sibling_has_heard
            || cx.member.topology.interfaces().next().is_none()
            || !cx.watches_links && cx.trust.members(cx.me.isd()).any(is_other);
        if !has_news {
            self.cut_off_since.get_or_insert(cx.now.mono);
        } else if self.cut_off_since.take().is_some() {
            self.deaf_until = cx.now.mono + NEWS_WITHIN;
        }
        !has_news
    }

    pub fn report(&self, now: Mono, snapshot: &mut Snapshot) {
        if self.cut_off_since.is_some_and(|since| now - since > ALARM_AFTER) {
            snapshot
                .alarm("the CA has heard no other member since its start, and so certifies none");
        }
    }
}
