//! Whom to ask for link states, and by which way.

use smallvec::SmallVec;
use tessa_wire::IsdAs;

use super::Sender;
use super::links::Name;
use crate::engine::outbox::{Outbox, Way};

impl Sender {
    /// Whether any message is unsettled.
    pub fn has_messages(&self) -> bool {
        self.cx.held > 0
    }

    /// Calls `ask` for up to `most` of the paths that are signed down, to peers whose messages get
    /// through on no other. It is given the path's MTU, and the ends of its links that are down.
    pub fn each_way_out(
        &mut self,
        most: usize,
        mut ask: impl FnMut(&mut Outbox, Way<'_>, u16, &[IsdAs]),
    ) {
        let cx = &mut self.cx;
        let mut ways = Vec::new();
        for peer in self.peers.values() {
            if peer.held > 0 && (peer.current().is_none() || peer.is_searching()) {
                let route = &cx.routes.all[peer.route];
                let is_way = |&place: &usize| {
                    cx.now.wall < route.candidates[place].expiry
                        && route.links(place).iter().any(|&id| cx.links[id].down)
                };
                ways.extend((0..route.candidates.len()).filter(is_way).map(|place| (peer, place)));
            }
        }
        for (peer, place) in self.random.choose_multiple(ways, most) {
            let state = cx.routes.state(peer.route, place, cx.now.mono);
            let down = state.links.iter().map(|&id| &cx.links[id]).filter(|link| link.down);
            let ends = down
                .filter_map(|it| if let Name::Link(ends) = it.name { Some(ends) } else { None });
            let members = SmallVec::<[_; 4]>::from_iter(ends.flatten().map(|end| end.0));
            let session = peer.sessions.first().and_then(|&key| cx.sessions.get(key));
            if let (Some(session), Some(next_hop)) = (session, state.router) {
                let way = Way { dst: session.to.socket(), path: state.path.raw(), next_hop };
                ask(&mut cx.out, way, state.mtu.min(super::route::SAFE_MTU), &members);
            }
        }
    }
}
