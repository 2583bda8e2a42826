//! Keys that count only until their domain's grace period ends.
//!
//! What such a key signed is as good as ever, so nothing has to be replaced at once. What would outlive the
//! grace is replaced in the course of it. `journal/planned-rollover.md` has the other designs.

use std::collections::BTreeMap;
use std::time::Duration;

use tessa_clock::Wall;
use tessa_wire::{Isd, IsdAs};

use super::{LOOKAHEAD, TrustStore};
use crate::{Chain, Validity};

/// No work is pressed into less than this, which is what full stores take to refill after new keys.
/// What a shorter grace leaves undone is done by need, as if there had been none.
const SHORTEST_SPREAD: Duration = Duration::from_secs(60);

/// What was left of a grace period when this process heard of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Grace(Validity);

impl Grace {
    /// Between these shares of it, the first retiring signer of each segment signs again.
    pub const SIGNING: [f64; 2] = [0.1, 0.4];
    /// This share later, everybody downstream should have followed.
    pub const SPREADING: f64 = 0.1;
    /// So from this share on, hosts can fetch the replacements.
    pub const FETCHING: f64 = Grace::SIGNING[1] + Grace::SPREADING;

    /// When this share of it has passed. That can be after the end of a short one.
    pub fn at(self, share: f64) -> Wall {
        self.0.from + (self.0.until - self.0.from).max(SHORTEST_SPREAD).mul_f64(share)
    }

    /// The last moment at which the old roots count.
    pub fn end(self) -> Wall {
        self.0.until
    }

    /// After this its keys are [superseded](TrustStore::is_superseded).
    pub fn calm_until(self) -> Wall {
        self.0.until - LOOKAHEAD
    }
}

/// The grace periods that are running, by domain.
#[derive(Clone, Debug, Default)]
pub struct Graces(BTreeMap<Isd, Grace>);

impl Graces {
    /// Call it whenever the store has changed. A TRC may be published long after its start, so each
    /// period counts from the first call that finds it.
    pub fn follow(&mut self, trust: &TrustStore, now: Wall) {
        let running = trust.domains().filter_map(|isd| {
            let until = trust.grace_ends(isd, now).filter(|&end| now + LOOKAHEAD <= end)?;
            let known = self.0.get(&isd).copied().filter(|it| it.end() == until);
            Some((isd, known.unwrap_or(Grace(Validity { from: now, until }))))
        });
        self.0 = running.collect();
    }

    /// All of them.
    pub fn iter(&self) -> impl Iterator<Item = Grace> {
        self.0.values().copied()
    }

    /// Whether none is running.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The grace with which this key ends, if it is *retiring*: it is trusted, and its member has another
    /// that lasts longer.
    pub fn of_key(
        &self,
        (isd_as, key_id): (IsdAs, &[u8]),
        trust: &TrustStore,
        now: Wall,
    ) -> Option<Grace> {
        let grace = *self.0.get(&isd_as.isd()).filter(|grace| now <= grace.calm_until())?;
        let last_end = |is_own: bool| {
            let chains = trust.chains(isd_as).iter().filter(|it| (it.key_id() == key_id) == is_own);
            chains.map(|chain| trust.trusted_until(chain)).max()
        };
        (last_end(true)? == grace.end() && last_end(false)? > grace.end()).then_some(grace)
    }
}

impl TrustStore {
    /// When the TRC before the domain's latest one stops counting, unless it has.
    pub(super) fn grace_ends(&self, isd: Isd, now: Wall) -> Option<Wall> {
        let before = self.latest(isd, now)?.id().predecessor()?;
        let (_, active) = self.domains.get(&isd)?.periods().find(|(trc, _)| trc.id() == before)?;
        Some(active.until).filter(|&end| now <= end)
    }

    /// Warns of the keys that the coming end of a grace has superseded.
    pub(super) fn look_for_ends_of_grace(&mut self, now: Wall) {
        let is_ending =
            |&isd: &Isd| self.grace_ends(isd, now).is_some_and(|it| it < now + LOOKAHEAD);
        let members = self.domains().filter(is_ending).flat_map(|isd| self.members(isd));
        for isd_as in Vec::from_iter(members) {
            let trusted = self.chains(isd_as).iter().filter(|it| self.standing(it, now).is_ok());
            let (old, present): (Vec<_>, Vec<_>) =
                trusted.map(Chain::key_id).partition(|key| self.is_superseded(isd_as, key, now));
            let has_one_left = present.iter().all(|key| *key == present[0]);
            if !old.is_empty()
                && let Some(member) = self.members.get_mut(&isd_as).filter(|it| !it.warned)
            {
                member.warned = has_one_left;
                self.warn_of(isd_as.isd());
            }
        }
    }
}
