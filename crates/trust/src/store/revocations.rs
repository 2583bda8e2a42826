//! The revocations of one member's hosts that a store holds.
//!
//! A key's list has a fixed length, and the new revocation always gets in. The oldest of a full list is its *floor*:
//! it ends every grant that the member had signed by then. So no grant is left for an earlier one to end, and
//! those are dropped. `journal/bugs/sv-6-the-1025th-revocation.md` has the other designs.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use tessa_clock::Wall;

use crate::{Decision, MaterialId, PublicKey};

/// 1,024 that each end their own host's grants, and the floor.
const MAX_HEEDED_PER_KEY: usize = 1024 + 1;
/// As many as one key may sign. Past this, the one that has been dormant longest is dropped.
const MAX_DORMANT: usize = MAX_HEEDED_PER_KEY;

#[derive(Clone, Debug, Default)]
pub struct Revocations {
    /// Each verified with the key that it names.
    heeded: Vec<Decision>,
    /// Their places in that list.
    places: BTreeMap<MaterialId, usize>,
    /// The same by the name of their key, oldest first.
    by_key: BTreeMap<Box<[u8]>, BTreeSet<(Wall, MaterialId)>>,
    /// The floor for dropped ones that would have outlasted their key. That key's thief may have crowded them out.
    lasting_floor: Option<Wall>,
    /// Those whose key does not count now. They do nothing until one of their signatures verifies.
    dormant: VecDeque<Decision>,
    /// Signatures that have failed, so that none costs a second check.
    refuted: BTreeSet<(MaterialId, PublicKey)>,
    /// What the last review went by, unless one has been added since that needs another.
    pub reviewed_with: Option<Keys>,
}

/// All that a review of one member's revocations goes by, beside those.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Keys {
    pub is_certified: bool,
    pub chains: Vec<MaterialId>,
    /// The keys that may revoke, with their chains' names for them.
    pub revoking: Vec<(PublicKey, Option<Vec<u8>>)>,
    /// How many keys its domain has revoked. That only grows.
    pub revoked: usize,
}

impl Revocations {
    pub fn is_empty(&self) -> bool {
        self.heeded.is_empty() && self.dormant.is_empty() && self.lasting_floor.is_none()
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

    /// The names of the keys that have signed the heeded ones.
    pub fn key_ids(&self) -> impl Iterator<Item = &[u8]> {
        self.by_key.keys().map(|it| &it[..])
    }

    /// The heeded one with this id.
    pub fn get(&self, id: MaterialId) -> Option<&Decision> {
        self.places.get(&id).map(|&at| &self.heeded[at])
    }

    /// No grant counts that was signed by this time.
    pub fn floor(&self) -> Option<Wall> {
        let floors = self.key_ids().filter_map(|it| self.floor_of(it));
        floors.map(|(at, _)| at).max().max(self.lasting_floor)
    }

    fn floor_of(&self, key_id: &[u8]) -> Option<(Wall, MaterialId)> {
        self.by_key.get(key_id).filter(|it| it.len() >= MAX_HEEDED_PER_KEY)?.first().copied()
    }

    /// Whether it adds nothing to what the same key has signed.
    pub fn covers(&self, revocation: &Decision) -> bool {
        let id = revocation.id();
        match self.get(id) {
            Some(held) => !revocation.adds_signers_to(held),
            None => self.floor_of(revocation.key_id()) > Some((revocation.decided_at, id)),
        }
    }

    /// Adds a verified one, in place of any with its id. Returns the id of the one that has made room for it.
    pub fn heed(&mut self, revocation: Decision, now: Wall) -> Option<MaterialId> {
        let id = revocation.id();
        self.remove(id);
        self.dormant.retain(|held| {
            held.key_id() != revocation.key_id() || held.subject != revocation.subject
        });
        let dropped = self.floor_of(revocation.key_id()).and_then(|(_, id)| self.remove(id));
        self.push(revocation);
        let dropped = dropped?;
        let lasting = dropped.is_by_several_keys().then(|| dropped.decided_at.min(now));
        self.lasting_floor = self.lasting_floor.max(lasting);
        let id = dropped.id();
        self.refuted.retain(|it| it.0 != id);
        Some(id)
    }

    fn push(&mut self, revocation: Decision) {
        let id = revocation.id();
        self.places.insert(id, self.heeded.len());
        self.by_key
            .entry(revocation.key_id().into())
            .or_default()
            .insert((revocation.decided_at, id));
        self.heeded.push(revocation);
    }

    /// The caller then pushes another by the same key.
    fn remove(&mut self, id: MaterialId) -> Option<Decision> {
        let at = self.places.remove(&id)?;
        let removed = self.heeded.swap_remove(at);
        self.places.extend(self.heeded.get(at).map(|moved| (moved.id(), at)));
        self.by_key.get_mut(removed.key_id())?.remove(&(removed.decided_at, id));
        Some(removed)
    }

    /// Keeps one that is not held yet as dormant. Returns the one that has made room for it.
    pub fn set_aside(&mut self, revocation: Decision) -> Option<Decision> {
        self.reviewed_with = None;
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
        if !lapsed.is_empty() {
            (self.places, self.by_key) = Default::default();
            std::mem::take(&mut self.heeded).into_iter().for_each(|it| self.push(it));
        }
        let (mut dropped, dormant): (Vec<_>, Vec<_>) =
            self.dormant.drain(..).chain(lapsed).partition(is_dead);
        dropped.extend(dormant.into_iter().filter_map(|it| self.set_aside(it)));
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
