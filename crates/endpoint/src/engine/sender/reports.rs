//! What others tell the sender of paths and links, and what it tells its operator.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;

use smallvec::SmallVec;
use tessa_clock::Mono;
use tessa_path::{Link, Path};
use tessa_wire::{IfId, IsdAs};

use super::{Context, PROMISE, Sender};

use super::links::{Name, PartId};
use super::route::{PathKey, RouteKey};
use crate::directory::NoPaths;
use crate::packet::Prefix;
use crate::{AvoidedLink, NotSent, RouteStatus, Status, Unknown};

impl Sender {
    /// Takes the network's routers, and looks at every path again.
    pub fn set_routers(&mut self, routers: BTreeMap<IfId, SocketAddr>) {
        if routers != self.cx.routes.routers {
            self.cx.routes.routers = routers;
            for key in self.cx.routes.all.keys().collect::<Vec<_>>() {
                self.replace(key, self.cx.routes.all[key].paths.clone());
            }
        }
    }

    pub fn set_paths(&mut self, key: RouteKey, found: Result<Arc<[Path]>, NoPaths>) {
        let Some(route) = self.cx.routes.all.get_mut(key) else { return };
        route.lack = found.as_ref().err().cloned();
        let lack = route.lack.clone().filter(|lack| !lack.is_transient());
        let steered = route.steered.clone();
        self.replace(key, found.unwrap_or_default());
        let peers = self.cx.routes.all[key].peers.values();
        let sessions = peers.flat_map(|&peer| self.peers[peer].sessions.iter().copied());
        for key in sessions.collect::<Vec<_>>() {
            if let Some(why) = lack.clone().map(NotSent::NoPaths) {
                self.give_up(self.select(key, |it| !it.is_in_doubt()), &why, Unknown::TimedOut);
                self.report_connection(key, Err(why));
            } else if self.cx.sessions[key].awaits_paths() {
                self.cx.wake_by(key, self.cx.now.mono);
            }
        }
        for key in steered {
            if let Some(sources) = self.cx.routes.all.get(key).and_then(|it| it.sources) {
                self.set_paths(key, self.cx.routes.gather(sources));
            }
        }
    }

    pub fn last_use(&self, key: RouteKey) -> Mono {
        let (all, route) = (&self.cx.routes.all, self.cx.routes.all.get(key));
        let steered = route.into_iter().flat_map(|it| &it.steered).map(|&it| &all[it]);
        let peers = steered.chain(route).flat_map(|route| route.peers.values());
        peers.map(|&peer| self.peers[peer].carried_at).max().unwrap_or_default()
    }

    fn replace(&mut self, key: RouteKey, paths: Arc<[Path]>) {
        let (now, cx) = (self.cx.now.mono, &mut self.cx);
        cx.routes.replace(key, paths, &mut cx.links, now);
        for peer in cx.routes.all[key].peers.values().copied().collect::<Vec<_>>() {
            let peer = &mut self.peers[peer];
            peer.known().iter().for_each(|&it| cx.routes.renew(key, &mut cx.paths[it], now));
            peer.on_new_paths(cx);
            peer.settle(cx);
        }
    }

    /// Takes a signed link state.
    pub fn set_link(&mut self, isd_as: IsdAs, interface: IfId, down: bool) {
        let now = self.cx.now.mono;
        if !self.cx.links.set_down((isd_as, interface), down, now) {
            return;
        }
        self.has_reports |= down;
        let Context { links, health, .. } = &mut self.cx;
        for id in links.find((isd_as, interface)) {
            if down { health.estimate.explain(id, now) } else { health.estimate.clear(id) }
        }
        if !down {
            for key in self.sessions_where(|session| session.awaits_paths()) {
                self.cx.wake_by(key, now);
            }
            for peer in self.peers.values_mut() {
                // Those that miss the link look at it again, and not all at once.
                let at = now + PROMISE.mul_f32(self.random.f32());
                peer.steering.plan_at = peer.steering.plan_at.min(at);
                if !peer.backlog.is_empty() {
                    peer.list(&mut self.cx);
                }
            }
        }
    }

    /// Takes a router's unsigned word that a link is down. It counts only if it quotes a packet of
    /// ours that took a path over that link, which nobody off that path can do.
    pub fn notice(&mut self, quoted: Prefix, isd_as: IsdAs, interface: IfId) -> Option<()> {
        let named = self.cx.links.find((isd_as, interface));
        let (_, paths) =
            self.paths_of(quoted.session, quoted.number).filter(|_| !quoted.kind.is_returning())?;
        let cx = &mut self.cx;
        let link =
            *paths.iter().flat_map(|&path| &cx.paths[path].links).find(|id| named.contains(id))?;
        self.heed_notice(link, self.cx.now.mono);
        Some(())
    }

    /// Acts on such a word, which came `at` that time.
    pub(super) fn heed_notice(&mut self, link: PartId, at: Mono) {
        let cx = &mut self.cx;
        if cx.links.notice(link, at) {
            if cx.links[link].has_failed() {
                cx.health.estimate.explain(link, cx.now.mono);
            }
            self.has_reports = true;
        }
    }

    /// The route of a packet of ours, and the paths that it may have taken. A router also warns those
    /// who have just used a link, whose packets have been acked.
    pub(super) fn paths_of(
        &self,
        session: u64,
        number: u32,
    ) -> Option<(RouteKey, SmallVec<[PathKey; 2]>)> {
        let session = &self.cx.sessions[*self.cx.by_id.get(&session)?];
        let (peer, number) = (&self.peers[session.peer], session.at_peer(number));
        let may_have_taken = |&path: &PathKey| match peer.flight.get(number) {
            Some(sent) => sent.path == path,
            None => self.cx.paths[path].numbers.contains(&number),
        };
        Some((peer.route, peer.known().iter().copied().filter(may_have_taken).collect()))
    }

    /// The sender's part of a host's status.
    pub fn status(&self, now: Mono) -> Status {
        let (links, estimate) = (&self.cx.links, &self.cx.health.estimate);
        let is_avoided =
            |id: PartId| links[id].is_reported() || estimate.convicted_at(id).is_some();
        // A steered route speaks for its sources.
        let routes = self.cx.routes.all.values().filter(|it| it.steered.is_empty()).map(|route| {
            let is_sound = |&it: &usize| !route.links(it).iter().any(|&id| is_avoided(id));
            let is_link = |&&id: &&PartId| matches!(links[id].name, Name::Link(_));
            let sound = (0..route.candidates.len()).filter(is_sound);
            let usable = sound.map(|it| route.links(it).iter().filter(is_link));
            RouteStatus::of(route.dst, route.candidates.len(), usable)
        });
        let avoided =
            (0..).zip(links.iter()).filter(|&(id, _)| is_avoided(id)).filter_map(|(id, part)| {
                let Name::Link(ends) = part.name else { return None };
                let since = estimate.convicted_at(id).unwrap_or(part.reported_since);
                let (avoided_for, declared_down) = (now - since, part.down);
                Some(AvoidedLink { link: Link(ends), avoided_for, declared_down })
            });
        let (routes, avoided) = (routes.collect(), avoided.collect());
        Status { sessions_out: self.cx.sessions.len(), routes, avoided, ..Status::default() }
    }
}
