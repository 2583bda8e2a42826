//! Comparing notes with each neighbour on what the link between us is.
//!
//! A link's type decides what may cross it, so one whose ends disagree is disputed: nothing is
//! signed for it, and the link state lists it as down, which also bars what was signed earlier.

use std::collections::BTreeMap;

use serde_json::json;
use tessa_config::Interface;
use tessa_ops::Snapshot;
use tessa_path::map::RELATIONS;
use tessa_proto::tessa::beacon::Hello;
use tessa_proto::tessa::beacon::beacon_message::Kind;
use tessa_rpc::Peer;
use tessa_wire::{IfId, LinkTo};

use super::send;
use crate::context::{Cx, Event, Sender};

/// What each neighbour last said, and on which connection, by our interface.
#[derive(Default)]
pub(super) struct Greetings(BTreeMap<IfId, (Peer, Hello)>);

impl Greetings {
    /// Says how we see the link, on a connection that runs over one.
    pub fn greet(cx: &mut Cx, to: Sender) {
        let Some(link) = to.interface.and_then(|id| cx.member.topology.interface(id)) else {
            return;
        };
        let relation =
            RELATIONS.iter().find(|pair| pair.0 == link.link_to).map_or(0, |p| p.1.into());
        let hello = Hello { relation, interface: link.id.into() };
        send(cx, to.peer, Kind::Hello(hello));
    }

    pub fn on_hello(&mut self, cx: &mut Cx, peer: Peer, interface: IfId, hello: Hello) {
        self.0.insert(interface, (peer, hello));
        cx.links.far_ends.insert(interface, hello.interface.try_into().unwrap_or(0));
        self.judge(cx);
    }

    /// The speaker keeps dialling a disputed link. A standby would not hear of its repair.
    pub fn on_gone(&mut self, cx: &mut Cx, peer: Peer) {
        if !cx.watches_links && self.0.extract_if(.., |_, said| said.0 == peer).count() > 0 {
            self.judge(cx);
        }
    }

    /// Works out which links are disputed.
    pub fn judge(&self, cx: &mut Cx) {
        let is_disputed = |link: &&Interface| {
            self.declared(link.id).is_some_and(|theirs| theirs != link.link_to.reversed())
        };
        let disputed = cx.member.topology.interfaces().filter(is_disputed).map(|link| link.id);
        let disputed = disputed.collect();
        if disputed != cx.links.disputed {
            cx.links.disputed = disputed;
            cx.raise(Event::LinksChanged);
        }
    }

    /// What the neighbour on this link says that we are to it.
    fn declared(&self, interface: IfId) -> Option<LinkTo> {
        let (_, hello) = self.0.get(&interface)?;
        RELATIONS.iter().find(|pair| pair.1 == hello.relation()).map(|pair| pair.0)
    }

    pub fn report(&self, cx: &Cx, snapshot: &mut Snapshot) {
        let mut neighbours = Vec::new();
        for link in cx.member.topology.interfaces() {
            let theirs = self.declared(link.id);
            let remote_id = self.0.get(&link.id).map(|(_, hello)| hello.interface);
            let (id, neighbour) = (link.id, link.isd_as);
            let error = match (theirs, remote_id) {
                (Some(theirs), _) if theirs != link.link_to.reversed() => Some(format!(
                    "link type mismatch on interface {id}: our link_to is {}, and that of \
                     {neighbour} is {}, so the link carries nothing",
                    json!(link.link_to),
                    json!(theirs),
                )),
                (_, Some(remote)) if link.remote_id != 0 && remote != u32::from(link.remote_id) => {
                    Some(format!(
                        "wrong remote_interface_id on interface {id}: we have {}, and {neighbour} \
                         calls its end {remote}",
                        link.remote_id,
                    ))
                }
                _ => None,
            };
            error.iter().for_each(|error| snapshot.alarm(error));
            neighbours.push(json!({
                "id": id,
                "isd_as": neighbour,
                "connected": cx.is_connected(Peer::Neighbour(id)),
                "link_to": theirs,
                "remote_id": remote_id,
                "error": error,
            }));
        }
        snapshot.status("neighbours", neighbours);
    }
}
