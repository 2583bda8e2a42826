//! What others tell the sender of paths, links and queues, and what it tells them and its operator.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use smallvec::SmallVec;
use tessa_clock::Mono;
use tessa_path::{Link, Path};
use tessa_wire::notice::{Notice, Part};
use tessa_wire::{IfId, IsdAs, Packet};

use super::Sender;
use super::admission::{Place, QueueReport};
use super::paths::{LinkEnd, Name, PartId, PathKey, PathTable, Request, RouteKey};
use super::peer::Peer;
use super::shared::Shared;
use super::tuning::PROMISE;
use crate::directory::NoPaths;
use crate::engine::outbox::{Outbox, Way};
use crate::packet::{Prefix, SAFE_MTU};
use crate::{Address, AvoidedLink, EndpointId, NotSent, RouteStatus, Status, Unknown};

/// A router's word that a link is down, and when it came. The [engines of one host](crate::engine::lanes) pass these on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct LinkNotice {
    pub link: [LinkEnd; 2],
    pub at: Mono,
}

impl Sender {
    pub fn set_router_delay(&mut self, delay: Duration) {
        self.shared.paths.routes.router_delay = delay;
    }

    /// Takes the network's routers, and looks at every path again.
    pub fn set_routers(&mut self, routers: BTreeMap<IfId, SocketAddr>) {
        let routes = &mut self.shared.paths.routes;
        if routers != routes.routers {
            routes.routers = routers;
            for key in routes.all.keys().collect::<Vec<_>>() {
                self.replace(key, self.shared.paths.routes.all[key].paths.clone());
            }
        }
    }

    pub fn next_request(&mut self) -> Option<Request> {
        self.shared.paths.routes.requests.pop_front()
    }

    pub fn set_paths(&mut self, key: RouteKey, found: Result<Arc<[Path]>, NoPaths>) {
        let Some(route) = self.shared.paths.routes.all.get_mut(key) else { return };
        route.lack = found.as_ref().err().cloned();
        let lack = route.lack.clone().filter(|lack| !lack.is_transient());
        let steered = route.steered.clone();
        self.replace(key, found.unwrap_or_default());
        let peers = self.shared.paths.routes.all[key].peers.values();
        let sessions = peers.flat_map(|&peer| self.peers[peer].sessions().iter().copied());
        for key in sessions.collect::<Vec<_>>() {
            if let Some(why) = lack.clone().map(NotSent::NoPaths) {
                self.give_up(
                    self.sessions.select(key, |it| !it.is_in_doubt()),
                    &why,
                    Unknown::TimedOut,
                );
                self.sessions.answer_connects(key, Mono::NEVER, Err(why));
            } else if self.sessions.all[key].awaits_paths() {
                self.sessions.wake_by(key, self.shared.now.mono);
            }
        }
        for key in steered {
            let routes = &self.shared.paths.routes;
            if let Some(sources) = routes.all.get(key).and_then(|it| it.sources) {
                self.set_paths(key, routes.gather(sources));
            }
        }
    }

    fn replace(&mut self, key: RouteKey, paths: Arc<[Path]>) {
        let Sender { shared, sessions, peers, timers, .. } = self;
        let PathTable { routes, links, .. } = &mut shared.paths;
        routes.replace(key, paths, links, shared.now.mono);
        for peer in routes.all[key].peers.values().copied().collect::<Vec<_>>() {
            peers[peer].on_new_paths(shared, sessions);
            peers[peer].schedule(timers, &mut sessions.out.stats);
        }
    }

    pub fn paths(&self, from: EndpointId, to: Address) -> Option<&Arc<[Path]>> {
        let peer = self.peer_of(*self.flows.get(&(from, to))?);
        Some(&self.shared.paths.routes.all[peer.paths().route].paths)
    }

    pub fn last_use(&self, key: RouteKey) -> Mono {
        let all = &self.shared.paths.routes.all;
        let steered = all.get(key).into_iter().flat_map(|it| &it.steered).map(|&it| &all[it]);
        let peers = steered.chain(all.get(key)).flat_map(|route| route.peers.values());
        peers.map(|&peer| self.peers[peer].carried_at()).max().unwrap_or_default()
    }

    /// Takes a signed link state.
    pub fn set_link(&mut self, isd_as: IsdAs, interface: IfId, down: bool) {
        let (now, Shared { paths, health, .. }) = (self.shared.now.mono, &mut self.shared);
        if !paths.links.set_down((isd_as, interface), down, now) {
            return;
        }
        for id in paths.links.find((isd_as, interface)) {
            if down {
                health.on_link_down(id, now);
                self.news.add(id);
            } else {
                health.on_link_up(id);
            }
        }
        self.has_repairs |= !down;
    }

    /// Links have been signed up again. A repair brings many at once, and this is done once for them all.
    #[cold]
    pub(super) fn tell_peers_of_repairs(&mut self) {
        let now = self.shared.now.mono;
        for key in self.sessions.keys_where(|session| session.awaits_paths()) {
            self.sessions.wake_by(key, now);
        }
        for peer in self.peers.values_mut() {
            // Those that miss a link look at it again, and not all at once.
            peer.on_link_up(now + PROMISE.mul_f32(self.random.f32()), &mut self.timers);
        }
    }

    /// Takes a router's unsigned word that a link is down. It counts only if it quotes a packet of
    /// ours that took a path over that link, which nobody off that path can do.
    pub fn notice(&mut self, quoted: Prefix, isd_as: IsdAs, interface: IfId) -> Option<()> {
        let (peer, number) =
            self.quoted(quoted.session, quoted.number).filter(|_| !quoted.kind.is_returning())?;
        let paths = self.shared.paths.of(peer.paths(), self.shared.now);
        let (named, taken) =
            (paths.links().find((isd_as, interface)), peer.recovery().paths_of(number, paths));
        let link =
            *taken.iter().flat_map(|&path| &paths[path].links).find(|id| named.contains(id))?;
        self.heed_notice(link, paths.now);
        Some(())
    }

    /// Acts on such a word, which came `at` that time.
    fn heed_notice(&mut self, link: PartId, at: Mono) {
        let Shared { now, paths, health, .. } = &mut self.shared;
        if paths.links.notice(link, at) {
            if paths.links[link].has_failed() {
                health.on_link_down(link, now.mono);
            }
            self.news.add(link);
        }
    }

    /// The peer of a packet that a router quotes, and the peer's number for it.
    fn quoted(&self, session: u64, number: u32) -> Option<(&Peer, u64)> {
        let session = &self.sessions.all[*self.sessions.by_id.get(&session)?];
        Some((&self.peers[session.peer], session.at_peer(number)))
    }

    /// Takes a router's report on a queue. It counts only if it came back along the path of the packet
    /// that it quotes, which then holds whoever wrote it. For other paths it must be signed too.
    pub fn on_busy(&mut self, packet: &Packet<&[u8]>, notice: &Notice) -> Option<()> {
        // A host that is behind starts only as much as arrives, which no router's backlog can outgrow. A limit would add
        // nothing to that, and its signature costs as much as six messages.
        if matches!(notice.report.part, Part::Router(_))
            && self.shared.admission.needs_credit(self.shared.now.mono)
        {
            return None;
        }
        let (session, number) = notice.quote.split_first_chunk()?;
        let number = u32::from_be_bytes(*number.first_chunk()?);
        let (peer, number) = self.quoted(u64::from_be_bytes(*session), number)?;
        let (paths, report) = (self.shared.paths.of(peer.paths(), self.shared.now), notice.report);
        let came_by = |&key: &PathKey| Notice::came_back_along(packet, paths[key].path.raw());
        let key = peer.recovery().paths_of(number, paths).into_iter().find(came_by)?;
        let state = &paths[key];
        state.path.hops().iter().find(|hop| hop.isd_as == report.isd_as)?;
        let is_it = |&&id: &&PartId| match (paths.links()[id].name, report.part) {
            (Name::Link(ends), Part::Link(egress)) => ends.contains(&(report.isd_as, egress)),
            (Name::FarRouter(isd_as, known), Part::Router(tag)) => {
                (isd_as, known) == (report.isd_as, tag)
            }
            _ => false,
        };
        let part = paths.route().queues(state.place?).iter().find(is_it).copied();
        let queue = QueueReport {
            load: report.load,
            sent: peer.recovery().flight().get(number).map_or(state.timing.acked(), |it| it.at),
            is_line: matches!(report.part, Part::Link(_)),
        };
        let Shared { now, paths, recovery, admission, .. } = &mut self.shared;
        let is_signed =
            || paths[key].path.notice_keys(report.isd_as).any(|key| notice.is_signed_by(&key));
        if let Some(part) = part {
            let is_wanted = admission.is_news(Place::Part(part), queue, now.mono);
            match recovery.waits.hear(part, &report, is_wanted, is_signed, *now) {
                None => return Some(()),
                Some(true) => {
                    admission.on_queue_report(Place::Part(part), queue, now.mono);
                    return Some(());
                }
                Some(false) => {}
            }
        }
        paths[key].timing.on_queue_report(report.load, now.mono);
        admission.on_queue_report(Place::Path(key), queue, now.mono);
        Some(())
    }

    /// Whether a session is one of its own.
    pub fn knows(&self, session: u64) -> bool {
        self.sessions.by_id.contains_key(&session)
    }

    pub fn link_notices(&self) -> impl Iterator<Item = LinkNotice> {
        let links = self.shared.paths.links.iter();
        links.filter_map(|part| Some(LinkNotice { link: part.ends()?, at: part.noticed_at? }))
    }

    pub fn take_link_notice(&mut self, LinkNotice { link, at }: LinkNotice) {
        let link = self.shared.paths.links.id(Name::Link(link), self.shared.now.mono);
        self.heed_notice(link, at);
    }

    /// Whether any message is unsettled.
    pub fn has_messages(&self) -> bool {
        self.sessions.held() > 0
    }

    /// Calls `ask` for up to `most` of the paths that are signed down, to peers whose messages get
    /// through on no other. It is given the path's MTU, and the ends of its links that are down.
    pub fn each_way_out(
        &mut self,
        most: usize,
        mut ask: impl FnMut(&mut Outbox, Way<'_>, u16, &[IsdAs]),
    ) {
        let (table, now, mut ways) = (&self.shared.paths, self.shared.now, Vec::new());
        for peer in self.peers.values() {
            let paths = table.of(peer.paths(), now);
            if peer.held() > 0 && (paths.current().is_none() || peer.recovery().is_searching()) {
                let route = paths.route();
                let is_way = |&place: &usize| {
                    !paths.is_expired(place)
                        && route.links(place).iter().any(|&id| table.links[id].down)
                };
                ways.extend((0..route.candidates.len()).filter(is_way).map(|place| (peer, place)));
            }
        }
        for (peer, place) in self.random.choose_multiple(ways, most) {
            let state = table.routes.state(peer.paths().route, place, now.mono);
            let down = state.links.iter().map(|&id| &table.links[id]).filter(|link| link.down);
            let members = SmallVec::<[_; 4]>::from_iter(
                down.filter_map(|it| it.ends()).flatten().map(|end| end.0),
            );
            let session = peer.sessions().first().and_then(|&key| self.sessions.all.get(key));
            if let (Some(session), Some(next_hop)) = (session, state.router) {
                let way = Way { dst: session.to.socket(), path: state.path.raw(), next_hop };
                ask(&mut self.sessions.out, way, state.mtu.min(SAFE_MTU), &members);
            }
        }
    }

    /// The sender's part of a host's status.
    pub fn status(&self, now: Mono) -> Status {
        let PathTable { routes, links, .. } = &self.shared.paths;
        let is_avoided = |id: PartId| self.is_avoided(id);
        // A steered route speaks for its sources.
        let routes = routes.all.values().filter(|it| it.steered.is_empty()).map(|route| {
            let is_sound = |&it: &usize| !route.links(it).iter().any(|&id| is_avoided(id));
            let is_link = |&&id: &&PartId| matches!(links[id].name, Name::Link(_));
            let sound = (0..route.candidates.len()).filter(is_sound);
            let usable = sound.map(|it| route.links(it).iter().filter(is_link));
            RouteStatus::of(route.dst, route.candidates.len(), usable)
        });
        let (routes, avoided) = (routes.collect(), self.avoided(now));
        Status { sessions_out: self.sessions.all.len(), routes, avoided, ..Status::default() }
    }

    /// The links that its messages keep off.
    pub fn avoided(&self, now: Mono) -> Vec<AvoidedLink> {
        let parts = (0..).zip(self.shared.paths.links.iter());
        let avoided = parts.filter(|&(id, _)| self.is_avoided(id)).filter_map(|(id, part)| {
            let since = self.shared.health.convicted_at(id).unwrap_or(part.reported_since);
            let (avoided_for, declared_down) = (now - since, part.down);
            Some(AvoidedLink { link: Link(part.ends()?), avoided_for, declared_down })
        });
        avoided.collect()
    }

    fn is_avoided(&self, id: PartId) -> bool {
        self.shared.paths.links[id].is_reported() || self.shared.health.convicted_at(id).is_some()
    }
}
