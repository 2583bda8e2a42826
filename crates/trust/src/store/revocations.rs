//! The revocations of one member's hosts that a store holds.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use crate::{Decision, MaterialId, PublicKey, TrustError};

/// Past this, the new revocation is refused.
const MAX_HEEDED_PER_KEY: usize = 1024;
/// As many as one key may sign. Past this, the one that has been dormant longest is dropped.
const MAX_DORMANT: usize = MAX_HEEDED_PER_KEY;

#[derive(Clone, Debug, Default)]
pub struct Revocations {
    /// Each verified with the key that it names.
    heeded: Vec<Decision>,
    /// Their places in that list.
    places: BTreeMap<MaterialId, usize>,
    /// Those whose key does not count now. They do nothing until one of their signatures verifies.
    dormant: VecDeque<Decision>,
    /// Signatures that have failed, so that none costs a second check.
    refuted: BTreeSet<(MaterialId, PublicKey)>,
}

impl Revocations {
    pub fn is_empty(&self) -> bool {
        self.heeded.is_empty() && self.dormant.is_empty()
    }

    pub fn heeded(&self) -> &[Decision] {
        &self.heeded
    }

    pub fn into_heeded(self) -> Vec<Decision> {
        self.heeded
    }

    pub fn all(&self) -> impl Iterator<Item = &Decision> {
        self.heeded.iter().chain(&self.dormant)
    }

    /// Whether the same key's revocation of that host is heeded, and this one adds nothing to it.
    pub fn covers(&self, revocation: &Decision) -> bool {
        let held = self.places.get(&revocation.id()).map(|&at| &self.heeded[at]);
        held.is_some_and(|held| !revocation.adds_signers_to(held))
    }

    /// Adds a verified one, in place of any with its id.
    pub fn heed(&mut self, revocation: Decision) -> Result<(), TrustError> {
        if let Some(&at) = self.places.get(&revocation.id()) {
            self.heeded[at] = revocation;
            return Ok(());
        }
        let is_by_same_key = |held: &&Decision| held.key_id() == revocation.key_id();
        if self.heeded.iter().filter(is_by_same_key).count() >= MAX_HEEDED_PER_KEY {
            return Err(TrustError::Full("revoked hosts of one member's key"));
        }
        self.dormant.retain(|held| !is_by_same_key(&held) || held.subject != revocation.subject);
        self.places.insert(revocation.id(), self.heeded.len());
        self.heeded.push(revocation);
        Ok(())
    }

    /// Keeps one that is not held yet as dormant. Returns the one that has made room for it.
    pub fn set_aside(&mut self, revocation: Decision) -> Option<Decision> {
        self.dormant.push_back(revocation);
        (self.dormant.len() > MAX_DORMANT).then(|| self.dormant.pop_front()).flatten()
    }

    /// Lets the heeded ones that `has_lapsed` picks lie dormant, and drops the dormant ones that
    /// `is_dead` picks. Returns all that it has dropped.
    pub fn review(
        &mut self,
        has_lapsed: impl Fn(&Decision) -> bool,
        is_dead: impl Fn(&Decision) -> bool,
    ) -> Vec<Decision> {
        let lapsed = Vec::from_iter(self.heeded.extract_if(.., |it| has_lapsed(it)));
        let (mut dropped, dormant): (Vec<_>, Vec<_>) =
            self.dormant.drain(..).chain(lapsed).partition(is_dead);
        dropped.extend(dormant.into_iter().filter_map(|it| self.set_aside(it)));
        self.places = self.heeded.iter().map(Decision::id).zip(0..).collect();
        let gone = BTreeSet::from_iter(dropped.iter().map(Decision::id));
        self.refuted.retain(|(id, _)| !gone.contains(id));
        dropped
    }

    pub fn is_refuted(&self, revocation: &Decision, key: &PublicKey) -> bool {
        !self.refuted.is_empty() && self.refuted.contains(&(revocation.id(), key.clone()))
    }

    pub fn refute(&mut self, revocation: &Decision, key: &PublicKey) {
        self.refuted.insert((revocation.id(), key.clone()));
    }
}
