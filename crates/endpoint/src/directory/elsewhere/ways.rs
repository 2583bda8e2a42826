//! The few segments by which a host can reach other members' replicas, fetched before they are needed.
//!
//! A host that only receives looks up no path of its own. Most hosts never need these, so they are
//! verified at their first use.

use std::collections::BTreeSet;
use std::time::Duration;

use tessa_clock::{Mono, Now};
use tessa_path::{Path, Policy, Segment, Verified, Verifier};
use tessa_proto::tessa::trust::Ways as Message;
use tessa_trust::TrustStore;
use tessa_wire::IsdAs;

use crate::directory::host::{Host, Stock};

/// The pause between questions grows fourfold from the first to the second, as the network settles.
const ASK_GAPS: [Duration; 2] = [Duration::from_secs(1), Duration::from_secs(600)];
/// Twice as many as a replica gives.
const MAX_WAYS: usize = 32;
/// So many paths to one member are tried against the policies.
const MAX_PATHS: usize = 8;

#[derive(Default)]
pub(super) struct Ways {
    unverified: Vec<Segment>,
    verified: Vec<Verified<Segment>>,
    /// The replica's name for this choice of them.
    tag: u64,
    ask_at: Mono,
    gap: Duration,
    /// The trust store's count of warnings, when it was last acted on.
    warnings: u64,
}

impl Ways {
    pub fn is_empty(&self) -> bool {
        self.unverified.is_empty() && self.verified.is_empty()
    }

    /// The tag to ask with, if it is time, or else when it will be.
    pub fn due(&mut self, trust: &TrustStore, now: Now) -> Result<u64, Mono> {
        // Their signers may be about to move to new keys.
        if std::mem::replace(&mut self.warnings, trust.warnings()) != trust.warnings() {
            self.gap = self.gap.min(4 * ASK_GAPS[0]);
            self.ask_at = self.ask_at.min(now.mono + self.gap);
        }
        if now.mono < self.ask_at {
            return Err(self.ask_at);
        }
        let held = self.unverified.iter().chain(self.verified.iter().map(|it| &**it));
        let longest = held.map(|it| (it.expiry() - now.wall) / 4).fold(ASK_GAPS[1], Duration::min);
        self.gap = (4 * self.gap).min(longest).max(ASK_GAPS[0]);
        self.ask_at = now.mono + self.gap;
        Ok(self.tag)
    }

    /// A replica that has just lost its disk may have none, and then the old ones are better.
    pub fn replace(&mut self, ways: &Message) {
        let new = ways.segments.iter().take(MAX_WAYS).filter_map(|it| Segment::decode(it).ok());
        let new = Vec::from_iter(new);
        if !new.is_empty() {
            (self.unverified, self.verified, self.tag) = (new, Vec::new(), ways.tag);
        }
    }

    /// Those that may be used now.
    pub fn stock(&mut self, host: &mut Host, verifier: &mut Verifier, now: Now) -> Stock {
        let new = self.unverified.drain(..);
        self.verified.extend(new.filter_map(|it| verifier.verify(&host.trust, it, now.wall).ok()));
        let mut stock = Stock::default();
        for way in &self.verified {
            let is_up = way.last() == host.me && !host.core;
            let place = if is_up {
                0
            } else if host.is_core(way.last(), now.wall) {
                1
            } else {
                2
            };
            stock.0[place].extend(host.is_good(way, now.wall).then(|| way.clone()));
        }
        stock
    }
}

/// Every other member that the segments pass.
pub(super) fn members(stock: &Stock, me: IsdAs) -> Vec<IsdAs> {
    let all = stock.0.iter().flatten().flat_map(|way| way.hops()).map(|hop| hop.isd_as);
    Vec::from_iter(BTreeSet::from_iter(all.filter(|&it| it != me)))
}

pub(super) fn paths_to(member: IsdAs, stock: &Stock, host: &mut Host, now: Now) -> Vec<Path> {
    host.combine(stock, (member, &Policy::default()), &[], MAX_PATHS, now)
}
