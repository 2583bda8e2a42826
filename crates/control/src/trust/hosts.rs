//! The [feed] of trust material to the hosts that have subscribed.

use std::collections::BTreeSet;

use tessa_proto::tessa::trust::trust_message::Kind;
use tessa_rpc::Peer;
use tessa_store::State;
use tessa_trust::feed;
use tessa_wire::Isd;

use super::flood::Flood;
use super::{live, news, send, send_batches};
use crate::context::Cx;

#[derive(Default)]
pub struct Hosts {
    subscribed: BTreeSet<Peer>,
    /// What they were last told.
    reach: Reach,
    /// Whether they have been kept from pieces, since those may rest on roots that the member has given up.
    has_withheld: bool,
}

/// Whose news a replica can vouch for.
#[derive(Clone, Copy, Default, PartialEq)]
enum Reach {
    #[default]
    Itself,
    /// It is in touch with a majority of its siblings.
    Member,
    /// And it hears a router.
    Network,
}

impl Hosts {
    /// Sends a host all but the pieces that it has `held`.
    pub fn subscribe(&mut self, cx: &mut Cx, host: Peer, held: &[u8], flood: &mut Flood) {
        if self.subscribed.insert(host) {
            if !self.has_withheld {
                let batches =
                    feed::pack(&cx.trust, feed::lacking(&cx.trust, cx.me, held, cx.now.wall));
                send_batches(cx, host, &batches);
            }
            let end = self.end_of_feed(cx, flood);
            send(cx, host, end);
        }
    }

    pub fn on_gone(&mut self, peer: Peer) {
        self.subscribed.remove(&peer);
    }

    /// Tells them when this replica gains or loses touch with a majority, or with its routers.
    pub fn confirm(&mut self, cx: &mut Cx, withholds: bool, flood: &mut Flood) {
        if std::mem::replace(&mut self.has_withheld, withholds) && !withholds {
            // They subscribe again.
            std::mem::take(&mut self.subscribed).into_iter().for_each(|host| cx.hang_up(host));
        }
        let links = cx.member.topology.interfaces().count();
        let reach = if cx.store.state() == State::CatchingUp || !cx.has_majority() || withholds {
            Reach::Itself
        } else if links > 0 && cx.links.hearing.unheard.len() >= links {
            Reach::Member
        } else {
            Reach::Network
        };
        if std::mem::replace(&mut self.reach, reach) != reach {
            let end = self.end_of_feed(cx, flood);
            self.subscribed.iter().for_each(|&host| send(cx, host, end.clone()));
        }
    }

    /// Sends what is new after the generation `since`. The own domain has just `decided` on some others.
    pub fn pass_on(&self, cx: &mut Cx, since: u64, decided: &BTreeSet<Isd>) {
        if !self.subscribed.is_empty() && !self.has_withheld {
            // Until its admission, hosts refuse a domain that this replica has from its folder.
            let whole =
                decided.iter().flat_map(|&isd| live(cx, 0).filter(move |(_, it)| it.isd() == isd));
            let news = news(cx, since).filter(|(_, piece)| !decided.contains(&piece.isd()));
            let batches = feed::pack(&cx.trust, news.chain(whole).map(|(_, piece)| piece));
            self.subscribed.iter().for_each(|&host| send_batches(cx, host, &batches));
        }
    }

    fn end_of_feed(&self, cx: &Cx, flood: &mut Flood) -> Kind {
        match self.reach {
            Reach::Network => Kind::Digest(flood.digest(cx).to_vec().into()),
            reach => Kind::Unsure(reach == Reach::Itself),
        }
    }
}
