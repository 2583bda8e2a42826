//! The map of links, and ways that are signed on request.
//!
//! Nothing here is signed, sent or held until some host's policy allows none of the segments that
//! members keep. That host [follows](relay) the map, searches it, and has a way [signed](walk).

mod relay;
mod shares;
mod sources;
mod walk;

use tessa_clock::Mono;
use tessa_ops::Snapshot;
use tessa_proto::tessa::envelope::Body;
use tessa_proto::tessa::map::MapMessage;
use tessa_proto::tessa::map::map_message::Kind;
use tessa_rpc::Peer;

use self::relay::Relay;
use self::walk::Walks;
use crate::context::{Cx, Event, Module, Sender};

/// One replica's part in both.
#[derive(Default)]
pub(crate) struct Map {
    /// Present while anybody follows.
    relay: Option<Relay>,
    walks: Walks,
}

impl Map {
    pub fn on_message(&mut self, cx: &mut Cx, from: Sender, message: MapMessage) {
        match message.kind {
            Some(Kind::Follow(it)) => self.relay.get_or_insert_default().on_follow(cx, from, it),
            Some(Kind::Lists(it)) => {
                self.relay.iter_mut().for_each(|relay| relay.on_lists(cx, from.peer, &it.lists))
            }
            Some(Kind::Ask(it)) => self.walks.on_ask(cx, from.peer, &it),
            Some(Kind::Walk(it)) => self.walks.on_walk(cx, from, it),
            Some(Kind::Granted(it)) if matches!(from.peer, Peer::Sibling(_)) => {
                walk::hand_to_host(cx, it)
            }
            Some(Kind::Granted(_)) | None => {}
        }
    }
}

impl Module for Map {
    fn on_event(&mut self, cx: &mut Cx, event: &Event) {
        self.relay.iter_mut().for_each(|relay| relay.on_event(cx, event));
    }

    fn poll(&mut self, cx: &mut Cx) -> Mono {
        let due = self.relay.as_mut().and_then(|relay| relay.poll(cx));
        self.relay.take_if(|_| due.is_none());
        due.unwrap_or(Mono::NEVER)
    }

    fn report(&self, _: &Cx, snapshot: &mut Snapshot) {
        let followers = self.relay.as_ref().map_or(0, Relay::followers);
        snapshot.gauge("tessa_map_followers", &[], followers as f64);
        self.walks.report(snapshot);
    }
}

/// Any replica signs, as it does a beacon for a neighbour.
fn may_sign(cx: &Cx) -> bool {
    cx.is_informed() && cx.links.clock_ok() && crate::beacon::can_sign(cx)
}

fn send(cx: &mut Cx, peer: Peer, kind: Kind) {
    cx.send(peer, Body::Map(MapMessage { kind: Some(kind) }));
}
