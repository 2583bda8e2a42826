//! Comparing notes with each neighbour on what the link between us is.

use std::collections::BTreeMap;

use serde_json::json;
use tessa_ops::Snapshot;
use tessa_proto::tessa::beacon::beacon_message::Kind;
use tessa_proto::tessa::beacon::{Hello, Relation};
use tessa_rpc::Peer;
use tessa_wire::{IfId, LinkTo};

use super::send;
use crate::replica::{Cx, Sender};

const RELATIONS: [(LinkTo, Relation); 4] = [
    (LinkTo::Core, Relation::Core),
    (LinkTo::Parent, Relation::Parent),
    (LinkTo::Child, Relation::Child),
    (LinkTo::Peer, Relation::Peer),
];

/// What each neighbour last said, by our interface.
#[derive(Default)]
pub(super) struct Greetings(BTreeMap<IfId, Hello>);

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

    pub fn on_hello(&mut self, interface: IfId, hello: Hello) {
        self.0.insert(interface, hello);
    }

    pub fn report(&self, cx: &Cx, snapshot: &mut Snapshot) {
        let mut neighbours = Vec::new();
        for link in cx.member.topology.interfaces() {
            let hello = self.0.get(&link.id);
            let theirs = hello.and_then(|h| RELATIONS.iter().find(|p| p.1 == h.relation()));
            let (theirs, remote_id) = (theirs.map(|pair| pair.0), hello.map(|h| h.interface));
            let (id, neighbour) = (link.id, link.isd_as);
            let error = match (theirs, remote_id) {
                (Some(theirs), _) if theirs != link.link_to.reversed() => Some(format!(
                    "link type mismatch on interface {id}: our link_to is {}, and that of \
                     {neighbour} is {}",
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
