//! The verified entries that one process holds.
//!
//! A signature is checked once. Whether its key still counts is judged at each use, and an entry whose key does
//! not stays, so that it can be signed again and a refusal can name the cause.

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Unbounded};

use tessa_clock::Wall;
use tessa_wire::{Isd, IsdAs};

use super::entry::Head;
use super::{Entry, Slot};
use crate::error::require;
use crate::store::FURTHEST_AHEAD;
use crate::{Authority, MaterialId, PublicKey, TrustError, TrustStore, Validity};

/// Past one of these, the new entry is refused. A domain has 70 members, and a large bank some dozen BICs.
/// Withdrawn BICs count for their domain, since only their entries keep the older ones out.
const MAX_BICS_PER_DOMAIN: usize = 4096;
/// Here a list whose key no longer counts gives way first.
const MAX_LISTS_PER_DOMAIN: usize = 1024;
/// Only a command checks this. A table takes changes in any order, so a member may pass it for a moment.
const MAX_BICS_PER_MEMBER: usize = 256;
/// So many moves of one BIC may overtake a seal.
const MAX_EARLIER: usize = 8;

/// Where an entry comes from.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Source {
    /// Its key must count now.
    Anywhere,
    /// The own member has accepted it before, so a BIC's root may have been replaced since.
    OwnMember,
}

/// The last entry of each slot.
#[derive(Clone, Debug, Default)]
pub struct Table {
    held: BTreeMap<Slot, Held>,
    /// The slots by the generation at which each last changed, and by their entries' ids.
    changes: BTreeMap<u64, Slot>,
    ids: foldhash::HashMap<MaterialId, Slot>,
    /// How many BICs each member has, and with AS number 0 each domain.
    bics: BTreeMap<IsdAs, usize>,
    generation: u64,
    digest: u128,
    digest_of_what_is_said: u128,
}

#[derive(Clone, Debug)]
struct Held {
    entry: Entry,
    /// What it was verified with.
    key: PublicKey,
    since: u64,
    /// A BIC's earlier decisions and owners, the last first.
    earlier: Box<[(Wall, Option<IsdAs>)]>,
}

impl Held {
    fn decisions(&self) -> impl Iterator<Item = (Wall, Option<IsdAs>)> {
        let head = self.entry.head();
        std::iter::once((head.decided_at, head.given_to)).chain(self.earlier.iter().copied())
    }
}

impl Table {
    /// Verifies and adds an entry. Returns whether it was news.
    pub fn add(
        &mut self,
        entry: &Entry,
        source: Source,
        trust: &TrustStore,
        now: Wall,
    ) -> Result<bool, TrustError> {
        let head = entry.head();
        let Some(key) = self.admit(head, source, trust, now)? else { return Ok(false) };
        entry.verify(key)?;
        let displaced = self.room_for(head, trust, now)?;
        let replaced = self.held.get(&head.slot).filter(|_| head.slot.is_of_bic());
        let earlier = replaced.into_iter().flat_map(Held::decisions).take(MAX_EARLIER).collect();
        self.remove(displaced);
        self.generation += 1;
        self.flip_digests(head);
        counted_for(head).for_each(|it| *self.bics.entry(it).or_default() += 1);
        self.changes.insert(self.generation, head.slot);
        self.ids.insert(head.id, head.slot);
        let held = Held { entry: entry.clone(), key: key.clone(), since: self.generation, earlier };
        self.held.insert(head.slot, held);
        Ok(true)
    }

    /// The key to verify such an entry with, if it would be news.
    pub(super) fn admit<'a>(
        &self,
        head: &Head,
        source: Source,
        trust: &'a TrustStore,
        now: Wall,
    ) -> Result<Option<&'a PublicKey>, TrustError> {
        if let Some(held) = self.get(head.slot) {
            // A thief may have dated a list far ahead. A BIC never goes back to an earlier owner.
            let gives_way =
                || head.slot.bic.is_none() && self.standing(head.slot, trust, now).is_err();
            if held.head().id == head.id || !(head.overrides(held.head()) || gives_way()) {
                return Ok(None);
            }
        }
        let is_timely = head.decided_at.max(head.signed_at) - now <= FURTHEST_AHEAD;
        require(is_timely, "an entry of names is dated over a century ahead")?;
        let key = key_of(head, source, trust, now)?;
        self.room_for(head, trust, now).map(|_| Some(key))
    }

    /// Fails if a change would give a member more BICs than it may have.
    pub fn check_share(&self, entry: &Entry) -> Result<(), TrustError> {
        let (head, held) = (entry.head(), self.get(entry.slot()));
        let gains =
            head.given_to.filter(|_| held.is_none_or(|it| it.head().given_to != head.given_to));
        match gains.and_then(|member| self.bics.get(&member)) {
            Some(MAX_BICS_PER_MEMBER..) => Err(TrustError::Full("BICs of one member")),
            _ => Ok(()),
        }
    }

    /// The slot that must be emptied for it.
    fn room_for(&self, head: &Head, trust: &TrustStore, now: Wall) -> Result<Slot, TrustError> {
        if self.held.contains_key(&head.slot) {
            return Ok(head.slot);
        } else if head.slot.bic.is_some() {
            let has_room = self.bics.get(&head.slot.of).is_none_or(|&it| it < MAX_BICS_PER_DOMAIN);
            return has_room.then_some(head.slot).ok_or(TrustError::Full("BICs of one domain"));
        }
        let [first, last] =
            [1, u64::MAX].map(|it| Slot::of_member(IsdAs::new(head.signer.isd(), it)));
        let mut lists = self.held.range(first..=last).map(|(&slot, _)| slot);
        match lists.clone().count() < MAX_LISTS_PER_DOMAIN {
            true => Ok(head.slot),
            false => (lists.find(|&slot| self.standing(slot, trust, now).is_err()))
                .ok_or(TrustError::Full("lists of services in one domain")),
        }
    }

    fn remove(&mut self, slot: Slot) {
        let Some(Held { entry, since, .. }) = self.held.remove(&slot) else { return };
        self.changes.remove(&since);
        self.ids.remove(&entry.head().id);
        self.flip_digests(entry.head());
        for of in counted_for(entry.head()) {
            let left = self.bics.remove(&of).expect("a held BIC is counted") - 1;
            self.bics.extend((left > 0).then_some((of, left)));
        }
    }

    fn flip_digests(&mut self, head: &Head) {
        self.digest ^= u128::from_be_bytes(head.id.0);
        self.digest_of_what_is_said ^= u128::from_be_bytes(head.gist.0);
    }

    /// Fails if the key of the slot's entry does not count `now`.
    pub fn standing(&self, slot: Slot, trust: &TrustStore, now: Wall) -> Result<(), TrustError> {
        let Some(Held { entry, key, .. }) = self.held.get(&slot) else { return Ok(()) };
        let is_same = key_of(entry.head(), Source::Anywhere, trust, now)? == key;
        is_same.then_some(()).ok_or(TrustError::UnknownKey(entry.signed_by()))
    }

    /// The slot's entry, whether or not it counts.
    pub fn get(&self, slot: Slot) -> Option<&Entry> {
        self.held.get(&slot).map(|held| &held.entry)
    }

    /// The entry with this id.
    pub fn by_id(&self, id: MaterialId) -> Option<&Entry> {
        self.get(*self.ids.get(&id)?)
    }

    /// All entries, by domain: its BICs, and then its members' lists.
    pub fn entries(&self) -> impl ExactSizeIterator<Item = &Entry> {
        self.held.values().map(|held| &held.entry)
    }

    /// Those that belong in a member's folder: its own list, and its domain's BICs.
    pub fn kept_by(&self, member: IsdAs) -> impl Iterator<Item = &Entry> {
        self.bics_of(member.isd()).chain(self.get(Slot::of_member(member)))
    }

    /// Whether the domain is known to have given or withdrawn any BIC.
    pub fn has_bics_of(&self, isd: Isd) -> bool {
        self.bics_of(isd).next().is_some()
    }

    /// Whether one of those was last decided before `date`.
    pub fn has_bics_before(&self, isd: Isd, date: Wall) -> bool {
        date > Wall(0) && self.bics_of(isd).any(|it| it.decided_at() < date)
    }

    /// Whether it has taken such an entry since it was at `generation`.
    pub fn has_bics_since(&self, isd: Isd, generation: u64) -> bool {
        self.since(generation).any(|(_, slot, _)| slot.of == IsdAs::new(isd, 0))
    }

    /// Whether an entry that it would not take says that a BIC has left the owner that it has here.
    pub fn is_contradicted_by(&self, entry: &Entry) -> bool {
        self.is_behind(entry.head())
    }

    pub(super) fn is_behind(&self, head: &Head) -> bool {
        self.get(head.slot).map(Entry::head).is_some_and(|held| {
            held.given_to.is_some() && held.given_to != head.given_to && head.overrides(held)
        })
    }

    /// The date of the domain's last decision on any BIC.
    pub(super) fn last_decision(&self, isd: Isd) -> Wall {
        self.bics_of(isd).map(Entry::decided_at).max().unwrap_or_default()
    }

    /// The domain's BICs that count, with their owners by the decisions up to `date`.
    pub(super) fn owners_as_of(
        &self,
        isd: Isd,
        date: Wall,
        trust: &TrustStore,
        now: Wall,
    ) -> impl Iterator<Item = (Slot, IsdAs)> {
        let slots = self.bics_of(isd).map(Entry::slot);
        slots.filter(move |&slot| self.standing(slot, trust, now).is_ok()).filter_map(move |slot| {
            Some((slot, self.held[&slot].decisions().find(|it| it.0 <= date)?.1?))
        })
    }

    fn bics_of(&self, isd: Isd) -> impl Iterator<Item = &Entry> {
        let [first, end] = [0, 1].map(|it| Slot::of_member(IsdAs::new(isd, it)));
        self.held.range(first..end).map(|(_, held)| &held.entry)
    }

    /// The domain's entries whose roots its newest TRC lacks. They end with that TRC's grace.
    pub fn by_replaced_roots(&self, isd: Isd, trust: &TrustStore) -> impl Iterator<Item = &Entry> {
        let newest = trust.trcs(isd).last();
        self.bics_of(isd).filter(move |it| newest.is_some_and(|trc| !it.has_root_in(trc)))
    }

    /// Signs those again, if `ca` holds a root of that TRC. Returns the new entries.
    pub fn carry_over(&mut self, ca: &Authority, trust: &TrustStore, now: Wall) -> Vec<Entry> {
        let isd = ca.isd_as.isd();
        let again = |it: &Entry| it.carried_over(ca, trust.trcs(isd).last()?, now);
        let mut carried = Vec::from_iter(self.by_replaced_roots(isd, trust).filter_map(again));
        carried.retain(|it| self.add(it, Source::Anywhere, trust, now) == Ok(true));
        carried
    }

    /// Grows with each entry that is taken.
    pub fn generation(&self) -> u64 {
        self.generation
    }

    /// The entries that were taken after it was at `generation`, each with its own.
    pub(super) fn heads_since(&self, generation: u64) -> impl Iterator<Item = (u64, &Head)> {
        let changes = self.changes.range((Excluded(generation), Unbounded));
        changes.map(|(&at, slot)| (at, self.held[slot].entry.head()))
    }

    /// The same with their slots and ids.
    pub(crate) fn since(&self, generation: u64) -> impl Iterator<Item = (u64, Slot, MaterialId)> {
        self.heads_since(generation).map(|(at, head)| (at, head.slot, head.id))
    }

    /// Equal for tables that hold the same.
    pub(super) fn digest(&self) -> [u8; 16] {
        self.digest.to_be_bytes()
    }

    /// Equal for tables that hold the same, but for the roots that have signed their BICs.
    pub fn digest_of_what_is_said(&self) -> [u8; 16] {
        self.digest_of_what_is_said.to_be_bytes()
    }
}

fn counted_for(head: &Head) -> impl Iterator<Item = IsdAs> {
    head.slot.bic.map(|_| head.slot.of).into_iter().chain(head.given_to)
}

pub(super) fn key_of<'a>(
    head: &Head,
    source: Source,
    trust: &'a TrustStore,
    now: Wall,
) -> Result<&'a PublicKey, TrustError> {
    if head.slot.bic.is_none() {
        if head.heritage.is_revoked(head.signer, trust) {
            return Err(TrustError::Revoked(head.signer));
        }
        return trust.key(head.signer, &head.key_id, Validity::at(now), now);
    }
    let (root, is_active) = trust.root(head.signer, &head.key_id, now)?;
    let counts = is_active || source == Source::OwnMember;
    counts.then(|| root.key()).ok_or(TrustError::NoActiveTrc(head.signer))
}
