//! Passes link lists on to those that follow the map.
//!
//! A replica that is followed follows its own [sources](super::sources), each within a lesser reach,
//! down to the members themselves. Lists flow back as they come. Nobody says when all have: a host
//! sees on the map which members it lacks. Once nobody follows, all is forgotten.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use tessa_clock::Mono;
use tessa_path::Rejected;
use tessa_path::map::{FOLLOWED_FOR, LISTS_PER_MESSAGE, LinkList, LinkMap, ListedLink};
use tessa_proto::tessa::map::map_message::Kind;
use tessa_proto::tessa::map::{Follow, Lists, Reach};
use tessa_rpc::Peer;
use tessa_wire::IsdAs;

use super::shares::{self, Shares};
use super::sources::Sources;
use super::{may_sign, send};
use crate::beacon::port;
use crate::context::{Cx, Event, Sender};

/// How often the own list, the sources and the followers are looked over.
const REVIEW_GAP: Duration = Duration::from_secs(1);
/// News is gathered for this long, since lists and connections come in bursts.
const GATHER_FOR: Duration = Duration::from_millis(10);

pub(super) struct Relay {
    map: LinkMap,
    /// For each list, the least reach that it is within, and the count of news when it came.
    news: BTreeMap<IsdAs, (Reach, u64)>,
    count: u64,
    /// At most one for each connection.
    followers: BTreeMap<Peer, Follower>,
    /// The whole maps that are sent.
    copies: Shares<(IsdAs, Option<Peer>)>,
    sources: Sources,
    review_at: Mono,
    tell_at: Mono,
}

struct Follower {
    member: IsdAs,
    reach: Reach,
    until: Mono,
    /// The count of the news that it has had. `None` while it waits for its share to allow a copy.
    told: Option<u64>,
}

impl Default for Relay {
    fn default() -> Relay {
        Relay {
            map: LinkMap::default(),
            news: BTreeMap::new(),
            count: 0,
            followers: BTreeMap::new(),
            copies: Shares::new(shares::COPIES),
            sources: Sources::default(),
            review_at: Mono(0),
            tell_at: Mono::NEVER,
        }
    }
}

impl Relay {
    pub fn followers(&self) -> usize {
        self.followers.len()
    }

    pub fn on_follow(&mut self, cx: &mut Cx, from: Sender, follow: Follow) {
        let widest = match from.peer {
            _ if cx.member.topology.core => Reach::All,
            Peer::Host(_) => Reach::All,
            Peer::Sibling(_) => Reach::Callers,
            _ => Reach::Member,
        };
        let (now, reach) = (cx.now.mono, follow.reach().min(widest));
        let known = self.followers.get(&from.peer).filter(|it| it.reach >= reach);
        if known.is_none() {
            self.review_at = self.review_at.min(now + GATHER_FOR);
        }
        let told = known.filter(|_| !follow.afresh).and_then(|it| it.told);
        let mut follower = Follower { member: from.isd_as, reach, until: now + FOLLOWED_FOR, told };
        if !self.tell(cx, from.peer, &mut follower) {
            send(cx, from.peer, Kind::Lists(Lists::default()));
        }
        self.followers.insert(from.peer, follower);
    }

    pub fn on_lists(&mut self, cx: &mut Cx, from: Peer, lists: &[Bytes]) {
        let Some((reach, only)) = self.sources.on_heard(cx, from, lists.len()) else { return };
        let lists = lists.iter().take(LISTS_PER_MESSAGE).flat_map(|it| LinkList::decode(it));
        for list in lists.filter(|it| only.matches(it.isd_as())) {
            if self.take(cx, list, reach).is_err() {
                self.sources.on_missed(cx, from);
            }
        }
    }

    pub fn on_event(&mut self, cx: &Cx, event: &Event) {
        match event {
            Event::Gone(peer) => {
                self.followers.remove(peer);
                self.sources.on_gone(*peer);
            }
            Event::TrustChanged => {
                if self.map.review(&cx.trust, cx.now.wall) {
                    self.sources.on_dropped(cx);
                }
            }
            Event::Connected(_)
            | Event::SignerChanged
            | Event::SpeakerChanged
            | Event::Reloaded => {}
            _ => return,
        }
        self.review_at = self.review_at.min(cx.now.mono + GATHER_FOR);
    }

    /// Returns when to be polled again, or `None` once nobody follows.
    pub fn poll(&mut self, cx: &mut Cx) -> Option<Mono> {
        let now = cx.now.mono;
        if self.review_at <= now {
            self.review_at = now + REVIEW_GAP;
            self.followers.retain(|_, follower| now < follower.until);
            self.sources.follow(cx, self.followers.values().map(|it| it.reach).max()?);
            self.sign_own(cx);
        }
        if self.tell_at <= now {
            self.tell_at = Mono::NEVER;
            let mut followers = std::mem::take(&mut self.followers);
            for (&peer, follower) in &mut followers {
                self.tell(cx, peer, follower);
            }
            self.followers = followers;
        }
        Some(self.review_at.min(self.tell_at))
    }

    fn take(&mut self, cx: &mut Cx, list: LinkList, reach: Reach) -> Result<(), Rejected> {
        let member = list.isd_as();
        let is_new = self.map.insert(list, &mut cx.verifier, &cx.trust, cx.now.wall)?;
        cx.work.spend(is_new.into(), cx.now.mono);
        let news = self.news.entry(member).or_insert((reach, 0));
        if is_new || reach < news.0 {
            self.count += 1;
            *news = (reach.min(news.0), self.count);
            self.tell_at = self.tell_at.min(cx.now.mono + GATHER_FOR);
        }
        Ok(())
    }

    /// Sends what the follower has not had, and says whether there was any.
    fn tell(&mut self, cx: &mut Cx, peer: Peer, follower: &mut Follower) -> bool {
        let payer = (follower.member, (follower.member == cx.me).then_some(peer));
        if follower.told.is_none() && !self.copies.take(payer, cx.now.mono) {
            return false;
        }
        let told = follower.told.replace(self.count).unwrap_or(0);
        let news = self.news.iter().filter(|(_, it)| it.0 <= follower.reach && it.1 > told);
        let lists = Vec::from_iter(news.filter_map(|(&member, _)| self.map.get(member)));
        for some in lists.chunks(LISTS_PER_MESSAGE) {
            let lists = some.iter().map(|it| it.bytes().clone()).collect();
            send(cx, peer, Kind::Lists(Lists { lists }));
        }
        !lists.is_empty()
    }

    /// The speaker signs when the links or the key differ from the list's, and at half its life.
    fn sign_own(&mut self, cx: &mut Cx) {
        if !cx.speaker || !may_sign(cx) {
            return;
        }
        let (links, now) = (own_links(cx), cx.now.wall);
        let is_current = self.map.get(cx.me).is_some_and(|held| {
            held.links() == links
                && held.key_id() == cx.signer.key_id()
                && now < held.signed_at() + LinkList::LIFE / 2
        });
        if !is_current && let Ok(list) = LinkList::sign(&cx.signer, &links, now) {
            self.take(cx, list, Reach::Member).ok();
        }
    }
}

fn own_links(cx: &Cx) -> Vec<ListedLink> {
    let mut links = Vec::from_iter(cx.member.topology.interfaces().map(|link| ListedLink {
        id: link.id,
        neighbour: link.isd_as,
        link_to: link.link_to,
        remote: cx.links.far_ends.get(&link.id).copied().unwrap_or(link.remote_id),
        latency_us: port(&cx.member, link).latency_us,
    }));
    links.sort_by_key(|link| link.id);
    links
}
