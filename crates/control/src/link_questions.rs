//! Asks a peer which link states it has.

use tessa_proto::tessa::envelope::Body;
use tessa_proto::tessa::links::{Digest, Have, LinksMessage, links_message::Kind};
use tessa_rpc::Peer;

use crate::context::Cx;

/// Finds out what `peer` lacks, and sends it that.
pub(crate) fn compare(cx: &mut Cx, peer: Peer) {
    send(cx, peer, Kind::Digest(Digest { hash: cx.store.link_states().digest() }));
}

/// Has `peer` send the link states that we lack.
pub(crate) fn ask_for_news(cx: &mut Cx, peer: Peer) {
    let numbers = cx.store.link_states().iter().map(|it| (it.isd_as().0, it.number())).collect();
    send(cx, peer, Kind::Have(Have { numbers }));
}

pub(crate) fn send(cx: &mut Cx, peer: Peer, kind: Kind) {
    cx.send(peer, Body::Links(LinksMessage { kind: Some(kind) }));
}
