//! How far other members make up for what this one's disks may have lost.
//!
//! A lost change is wherever it was confirmed or has spread to. So it is not enough to read just anybody.

use std::collections::{BTreeMap, BTreeSet};

use tessa_proto::tessa::names::Ground;
use tessa_rpc::Peer;
use tessa_trust::names::{Table, Witnesses, Words};
use tessa_wire::IsdAs;

use crate::context::{Cx, Sender};

/// The connected replicas of other members that hold all that their siblings do.
#[derive(Default)]
pub struct Others(BTreeMap<Peer, IsdAs>);

impl Others {
    pub fn on_answer(&mut self, from: Sender, follows_all_siblings: bool) {
        self.on_gone(from.peer);
        self.0.extend(follows_all_siblings.then_some((from.peer, from.isd_as)));
    }

    pub fn on_gone(&mut self, peer: Peer) {
        self.0.remove(&peer);
    }

    /// `heard` are the other members of which some connected replica has told all.
    pub fn ground(
        &self,
        cx: &Cx,
        (table, words): (&Table, &Words),
        heard: &BTreeSet<IsdAs>,
    ) -> Ground {
        let witnesses = Witnesses::of(cx.me.isd(), &cx.trust, cx.now.wall);
        let has_word = |it| it != cx.me && cx.now.mono < words.of(it);
        // One that has no names on disk either, as in a new domain, gives no word.
        let has_told =
            |it: &IsdAs| *it == cx.me || has_word(*it) || self.0.values().any(|whole| whole == it);
        if heard.is_empty() && cx.member.topology.interfaces().next().is_some() {
            return Ground::None;
        }
        let have_all_told = witnesses.all().iter().all(has_told);
        // That is enough to vote on what may be a first gift.
        let seems_new = !table.has_bics_of(cx.me.isd()) && witnesses.are_quorum(|it| has_told(&it));
        if !witnesses.all().contains(&cx.me)
            || witnesses.are_quorum(has_word)
            || have_all_told && !awaits_neighbour(cx, heard)
        {
            Ground::Whole
        } else if have_all_told || seems_new {
            Ground::Shared
        } else {
            Ground::None
        }
    }
}

/// What a witness has confirmed alone may have reached any one of its neighbours.
pub fn awaits_neighbour(cx: &Cx, heard: &BTreeSet<IsdAs>) -> bool {
    let mut neighbours = cx.member.topology.interfaces().map(|it| it.isd_as);
    Witnesses::of(cx.me.isd(), &cx.trust, cx.now.wall).are_quorum(|it| it == cx.me)
        && neighbours.any(|it| !heard.contains(&it) && !cx.trust.is_banned(it))
}
