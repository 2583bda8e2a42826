//! Whom a replica asks for [word](tessa_trust::names::Words), and whom it dials when those have none.

use std::collections::BTreeSet;

use tessa_ops::Snapshot;
use tessa_path::set::Need;
use tessa_rpc::Peer;
use tessa_trust::names::{Seals, Table, WORD_RUNS_LOW, Witnesses, Words};
use tessa_wire::{IsdAs, LinkTo};

use crate::context::{Cx, Sender};

#[derive(Default)]
pub struct Sources {
    dialled: BTreeSet<IsdAs>,
    /// What has come from other members than those.
    relayed: Words,
}

/// A lie holds until the last seal ends, so word is taken only from those that the member's paths depend on anyway.
pub fn is_believed(cx: &Cx, sender: Sender) -> bool {
    let link = sender.interface.and_then(|id| cx.member.topology.interface(id));
    match sender.peer {
        Peer::Host(_) => false,
        Peer::Sibling(_) => true,
        _ => is_central(cx, sender.isd_as) || link.is_some_and(|it| it.link_to == LinkTo::Parent),
    }
}

pub fn is_central(cx: &Cx, member: IsdAs) -> bool {
    Witnesses::is_central(member, &cx.trust, cx.now.wall)
}

pub fn is_witness(cx: &Cx, member: IsdAs) -> bool {
    Witnesses::of(cx.me.isd(), &cx.trust, cx.now.wall).all().contains(&member)
}

impl Sources {
    pub fn on_words(&mut self, from: Peer, words: &Words) {
        match from {
            Peer::Sibling(_) => {}
            Peer::Member(member) if self.dialled.contains(&member) => {}
            _ => self.relayed.merge(words),
        }
    }

    /// Dials the witnesses of a domain whose word or seal runs low, until others relay it again. Only cores dial abroad.
    pub fn dial(&mut self, cx: &mut Cx, words: &Words, seals: &Seals) {
        let (before, now) = (std::mem::take(&mut self.dialled), cx.now);
        let is_near = |isd: &_| *isd == cx.me.isd() || cx.member.topology.core;
        let domains =
            Vec::from_iter(cx.trust.domains().filter(|it| cx.watches_links && is_near(it)));
        for isd in domains {
            let runs_low =
                |it: &Words| it.until(isd, &cx.trust, now.wall) < now.mono + WORD_RUNS_LOW;
            let [is_needed, is_unrelayed] =
                [words, &self.relayed].map(|it| runs_low(it) || seals.runs_low(isd, now.mono));
            for &witness in Witnesses::of(isd, &cx.trust, now.wall).all() {
                let is_due = match before.contains(&witness) {
                    true => is_unrelayed,
                    false => is_needed && cx.work.allows(Need::NoSpare, now.mono).is_ok(),
                };
                if is_due && witness != cx.me {
                    cx.dial(witness);
                    self.dialled.insert(witness);
                }
            }
        }
    }
}

/// Names each domain whose BICs have lapsed.
pub fn report(cx: &Cx, (words, seals): (&Words, &Seals), table: &Table, snapshot: &mut Snapshot) {
    let (trust, now) = (&cx.trust, cx.now);
    for isd in trust.domains().filter(|&isd| table.has_bics_of(isd)) {
        if words.until(isd, trust, now.wall) <= now.mono {
            let witnesses = Witnesses::of(isd, trust, now.wall);
            let silent = witnesses.all().iter().filter(|&&it| words.of(it) <= now.mono);
            snapshot.alarm(format!(
                "payments by name to domain {isd} are refused: there is no word on its BICs from \
                 enough of {}; their replicas are down, out of reach or \
                 have an alarm, or a BIC was changed by a root that has ended",
                Vec::from_iter(silent.map(IsdAs::to_string)).join(", ")
            ));
        } else if seals.until(isd) <= now.mono {
            snapshot.alarm(format!(
                "payments by name to domain {isd} are refused: no root holder's recent signature \
                 fits its BICs as they are known here; a parent or core withholds a change, or a \
                 clock is wrong"
            ));
        }
    }
}
