//! Every member's newest link state.

use std::collections::BTreeMap;

use tessa_wire::{IfId, IsdAs};

use crate::LinkState;
use crate::{Segment, Verified};

/// The newest known record of each member.
#[derive(Clone, Debug, Default)]
pub struct LinkStates {
    records: BTreeMap<IsdAs, Verified<LinkState>>,
    /// What they list. After a large failure, every hop of every path is held against this.
    down: foldhash::HashSet<(IsdAs, IfId)>,
}

impl LinkStates {
    /// Keeps `state` if it supersedes the member's present record, and says whether it did.
    pub fn insert(&mut self, state: Verified<LinkState>) -> bool {
        let newer = self.get(state.isd_as()).is_none_or(|held| state.supersedes(held));
        if newer {
            let isd_as = state.isd_as();
            self.remove(isd_as);
            self.down.extend(state.down().iter().map(|&id| (isd_as, id)));
            self.records.insert(isd_as, state);
        }
        newer
    }

    /// Forgets a member's record, so that all its links count as up.
    pub fn remove(&mut self, isd_as: IsdAs) {
        for &id in self.records.remove(&isd_as).iter().flat_map(|old| old.down()) {
            self.down.remove(&(isd_as, id));
        }
    }

    /// A member's record.
    pub fn get(&self, isd_as: IsdAs) -> Option<&Verified<LinkState>> {
        self.records.get(&isd_as)
    }

    /// All records, by member.
    pub fn iter(&self) -> impl Iterator<Item = &Verified<LinkState>> {
        self.records.values()
    }

    /// FNV-1a over the members and their numbers. A collision only delays what a report brings anyway.
    pub fn digest(&self) -> u64 {
        let words = self.iter().flat_map(|state| [state.isd_as().0, state.number()]);
        words.fold(0xcbf2_9ce4_8422_2325, |hash, word| {
            (hash ^ word).wrapping_mul(0x100_0000_01b3).rotate_left(29)
        })
    }

    /// Whether this end says that its link is down. The other end may say so instead.
    pub fn is_down(&self, isd_as: IsdAs, interface: IfId) -> bool {
        self.down.contains(&(isd_as, interface))
    }

    /// Whether any member says that a link is down.
    pub fn lists_any(&self) -> bool {
        !self.down.is_empty()
    }

    /// Whether a link between two of the segment's hops is down. Peer entries do not count.
    pub fn blocks(&self, segment: &Segment) -> bool {
        segment.hops().iter().any(|hop| {
            self.is_down(hop.isd_as, hop.ingress) || self.is_down(hop.isd_as, hop.egress)
        })
    }
}
