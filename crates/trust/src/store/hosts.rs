//! Members' revocations of their hosts: which keys may sign them, and when they count.
//!
//! A grant counts whenever one of the keys that signed it does, and so must its revocation. So a
//! revocation is kept while any of its signers may yet get a chain, and is opened when one does.
//! What a member revokes while it has no chain must spread all the same, and be everywhere first.

use std::collections::{BTreeMap, BTreeSet};

use tessa_clock::Wall;
use tessa_wire::IsdAs;

use super::revocations::Keys;
use super::{Revocations, TrustStore};
use crate::decision::hint;
use crate::{Chain, Decision, Material, PublicKey, Subject, TrustError};

/// Past this, further members whose chains end are forgotten.
const MAX_LAST_KEYS: usize = 16_384;
/// As many as one key may sign, in about 2 MB. Past this, the oldest is dropped.
const MAX_UNVERIFIABLE: usize = 1024;

/// A key that may revoke hosts, and what its chain calls it if it has one.
type Revoker<'a> = (&'a PublicKey, Option<&'a [u8]>);

fn is_called((key, name): Revoker, key_id: &[u8]) -> bool {
    name == Some(key_id) || key.id() == key_id
}

impl TrustStore {
    /// Heeds a revocation, and those that it encloses, as far as their keys count. One that this
    /// member has accepted before, and so is `restored`, may wait for its keys.
    pub(super) fn revoke_host(
        &mut self,
        member: IsdAs,
        revocation: Decision,
        restored: bool,
        now: Wall,
    ) -> Result<bool, TrustError> {
        if !restored && self.revocations(member).is_some_and(|held| held.covers(&revocation)) {
            return Ok(false);
        }
        let before = self.generation;
        let own = self.revoking_key(member, revocation.key_id(), now).cloned();
        if let Some(key) = &own {
            self.heed(member, revocation.clone(), key, now)?;
        }
        for key in Vec::from_iter(self.revoking_keys(member, now).map(|(key, _)| key.clone())) {
            // The sender has not been able to check these, and is not to blame.
            revocation.enclosed_by(&key).map(|enclosed| self.heed(member, enclosed, &key, now));
        }
        let may_wait = restored
            && self.domains.contains_key(&member.isd())
            && !self.is_disowned(&revocation)
            && !self.has_only_revoked_signers(member)(&revocation);
        if own.is_none() && may_wait && !self.holds(revocation.id()) {
            let displaced = self.member(member)?.revocations.set_aside(revocation.clone());
            displaced.inspect(|it| self.log.remove(it.id()));
            self.record(Material::Decision(revocation));
        } else if own.is_none() && !may_wait && self.generation == before {
            let error = self.why_no_chain(member, revocation.key_id());
            if error.is_unknown() && !self.is_certified(member, now) {
                self.keep_unverifiable(revocation);
            }
            return Err(error);
        }
        Ok(self.generation != before)
    }

    /// Its sender may be gone by the time that its member has a chain again.
    fn keep_unverifiable(&mut self, revocation: Decision) {
        if !self.unverifiable.contains(&revocation) {
            self.unverifiable.push_back(revocation);
        }
        if self.unverifiable.len() > MAX_UNVERIFIABLE {
            self.unverifiable.pop_front();
        }
    }

    /// Checks each of those once, when the key that it names has come to count.
    fn verify_kept(&mut self, member: IsdAs, now: Wall) {
        let is_due = |it: &Decision| {
            it.signed_by() == member
                && (self.is_certified(member, now)
                    || self.revoking_key(member, it.key_id(), now).is_some())
        };
        for revocation in Vec::from_iter(self.unverifiable.iter().filter(|it| is_due(it)).cloned())
        {
            self.unverifiable.retain(|it| *it != revocation);
            drop(self.revoke_host(member, revocation, false, now));
        }
    }

    fn heed(
        &mut self,
        member: IsdAs,
        it: Decision,
        key: &PublicKey,
        now: Wall,
    ) -> Result<(), TrustError> {
        if self.revocations(member).is_some_and(|held| held.covers(&it)) {
            return Ok(());
        }
        self.signatures_checked += 1;
        it.verify(key)?;
        if self.is_disowned(&it) {
            return Err(TrustError::Revoked(member));
        }
        let is_new = self.decision(member.isd(), &it.subject).is_none();
        let floor = self.grants_end_up_to(member);
        let keys = Some(self.keys_of(member, now));
        let held = &mut self.member(member)?.revocations;
        // It has just been checked against these keys, so it calls for no review by them.
        let is_reviewed = held.is_empty() || held.reviewed_with == keys;
        let dropped = held.heed(it.clone(), now);
        held.reviewed_with = keys.filter(|_| is_reviewed);
        dropped.inspect(|&id| self.log.remove(id));
        self.log.remove(it.id());
        self.record(Material::Decision(it));
        // No segment is affected, so there is no warning.
        self.losses += u64::from(is_new || floor < self.grants_end_up_to(member));
        Ok(())
    }

    /// Heeds what the keys that count now have signed among the revocations that are held.
    pub(super) fn open_revocations(&mut self, member: IsdAs, now: Wall) {
        self.verify_kept(member, now);
        let Some(held) = self.revocations(member) else { return };
        let saved = self.saved_hosts.values().filter(|it| it.signed_by() == member);
        let sources = Vec::from_iter(held.all().chain(saved));
        let mut found = Vec::new();
        for revoker @ (key, _) in self.revoking_keys(member, now).filter(|_| !sources.is_empty()) {
            for &source in sources.iter().filter(|it| !held.is_refuted(it, key)) {
                let by_key = match is_called(revoker, source.key_id()) {
                    true => Some(source.clone()),
                    false => source.enclosed_by(key),
                };
                let news = by_key.filter(|it| !held.covers(it));
                found.extend(news.map(|it| (source.clone(), it, key.clone())));
            }
        }
        for (source, revocation, key) in found {
            if self.heed(member, revocation, &key, now).is_err() {
                self.members.entry(member).and_modify(|it| it.revocations.refute(&source, &key));
            }
        }
    }

    /// Follows the members' changes of keys. What a key has signed lies dormant once its member has
    /// chains of other keys only, and is dropped once all its signers are revoked.
    pub(super) fn review_revocations(&mut self, now: Wall) {
        let revoking = self.members.iter().filter(|(_, it)| !it.revocations.is_empty());
        for member in Vec::from_iter(revoking.map(|(&member, _)| member)) {
            let keys = Some(self.keys_of(member, now));
            if self.revocations(member).is_some_and(|held| held.reviewed_with != keys) {
                self.review_revocations_of(member, now);
                self.members.entry(member).and_modify(|it| it.revocations.reviewed_with = keys);
            }
        }
    }

    fn keys_of(&self, member: IsdAs, now: Wall) -> Keys {
        let revoking = self.revoking_keys(member, now);
        Keys {
            is_certified: self.is_certified(member, now),
            chains: self.chains(member).iter().map(Chain::id).collect(),
            revoking: revoking.map(|(key, name)| (key.clone(), name.map(<[u8]>::to_vec))).collect(),
            revoked: self.domains.get(&member.isd()).map_or(0, |it| it.revoked.len()),
        }
    }

    pub(super) fn review_revocations_of(&mut self, member: IsdAs, now: Wall) {
        self.drop_disowned(member);
        self.open_revocations(member, now);
        if self.revocations(member).is_some_and(|held| !held.is_empty()) {
            let (is_certified, is_dead) =
                (self.is_certified(member, now), self.has_only_revoked_signers(member));
            // A revoked key's chain only lingers.
            let mut chains = self.chains(member).to_vec();
            chains.retain(|chain| !self.is_revoked(member.isd(), chain.key()));
            let Some(held) = self.members.get_mut(&member) else { return };
            let has_chain = |it: &Decision| {
                chains.iter().any(|c| is_called((c.key(), Some(c.key_id())), it.key_id()))
            };
            let dropped = held.revocations.review(|it| is_certified && !has_chain(it), is_dead);
            dropped.iter().for_each(|it| self.log.remove(it.id()));
        }
    }

    /// Whether it was signed again on the word of a key that has been revoked since.
    pub fn is_disowned(&self, revocation: &Decision) -> bool {
        revocation.heritage().is_revoked(revocation.signed_by(), self)
    }

    fn drop_disowned(&mut self, member: IsdAs) {
        let held = self.revocations(member).into_iter().flat_map(Revocations::all);
        let ids = BTreeSet::from_iter(held.filter(|it| self.is_disowned(it)).map(Decision::id));
        let is_meant = |it: &Decision| ids.contains(&it.id());
        if let Some(held) = self.members.get_mut(&member).filter(|_| !ids.is_empty()) {
            let dropped = held.revocations.review(is_meant, is_meant);
            dropped.iter().for_each(|it| self.log.remove(it.id()));
        }
    }

    fn has_only_revoked_signers(&self, member: IsdAs) -> impl Fn(&Decision) -> bool + use<> {
        let revoked = self.domains.get(&member.isd()).into_iter().flat_map(|it| &it.revoked);
        let own =
            revoked.filter(|(_, it)| matches!(it.subject, Subject::Key(of, _) if of == member));
        let hints = BTreeSet::from_iter(own.map(|(key, _)| hint(&key.id())));
        move |revocation| revocation.signers().iter().all(|signer| hints.contains(signer))
    }

    /// The member's key of this name, if it may revoke hosts.
    pub fn revoking_key(&self, member: IsdAs, key_id: &[u8], now: Wall) -> Option<&PublicKey> {
        self.revoking_keys(member, now).find(|&it| is_called(it, key_id)).map(|(key, _)| key)
    }

    /// The keys of the member's trusted chains. A ban does not take their right to revoke hosts.
    ///
    /// While the member has no such chain, its own folder and its CAs' rosters name its keys.
    /// Others also go by the chains that it had last.
    fn revoking_keys(&self, member: IsdAs, now: Wall) -> impl Iterator<Item = Revoker<'_>> {
        let is_certified = self.is_certified(member, now);
        let is_own = self.own_keys.iter().any(|(me, _)| *me == member);
        let chains = self.chains(member).iter().filter(move |it| match is_certified {
            true => self.standing(it, now).is_ok(),
            false => !is_own && !self.rests_on_revoked(it),
        });
        let last = self.last_keys.get(&member).filter(|_| !is_own).into_iter().flatten();
        let enrolled = self.rosters(member.isd(), now).flat_map(|roster| roster.enrolled());
        let named = self.own_keys.iter().chain(enrolled).filter(move |(it, _)| *it == member);
        let known = (!is_certified).then(|| named.map(|(_, key)| key).chain(last));
        let known =
            known.into_iter().flatten().filter(move |it| !self.is_revoked(member.isd(), it));
        chains.map(|it| (it.key(), Some(it.key_id()))).chain(known.map(|key| (key, None)))
    }

    /// Whether the member has a chain that is trusted, bans aside.
    pub fn is_certified(&self, member: IsdAs, now: Wall) -> bool {
        self.chains(member).iter().any(|chain| self.standing(chain, now).is_ok())
    }

    /// Remembers the key of a chain that is dropped, until its member gets another.
    pub(super) fn keep_last_key(&mut self, chain: &Chain) {
        if self.last_keys.len() < MAX_LAST_KEYS && !self.rests_on_revoked(chain) {
            self.last_keys.entry(chain.isd_as()).or_default().insert(chain.key().clone());
        }
    }

    /// Makes news again of what a key has revoked. Some could not take that while the key had no chain.
    pub(super) fn repeat_revocations(&mut self, member: IsdAs, key_id: &[u8]) {
        let by_key = self.revoked_hosts(member).iter().filter(|it| it.key_id() == key_id);
        for revocation in Vec::from_iter(by_key.cloned()) {
            self.log.remove(revocation.id());
            self.record(Material::Decision(revocation));
        }
    }

    /// Whether a held piece is worth passing on.
    pub fn is_live(&self, piece: &Material, now: Wall) -> bool {
        match piece {
            Material::Chain(chain) => now <= self.trusted_until(chain),
            Material::Decision(it) if !it.is_by_root() => {
                self.chains(it.signed_by()).iter().any(|chain| chain.key_id() == it.key_id())
                    || self.revoking_key(it.signed_by(), it.key_id(), now).is_some()
            }
            _ => true,
        }
    }

    fn revocations(&self, member: IsdAs) -> Option<&Revocations> {
        Some(&self.members.get(&member)?.revocations)
    }

    /// The member's revocations of its hosts that are heeded. Several of its keys may have signed the same.
    pub fn revoked_hosts(&self, member: IsdAs) -> &[Decision] {
        self.revocations(member).map_or(&[], Revocations::heeded)
    }

    /// One of those for this host.
    pub fn revocation_of(&self, member: IsdAs, host: &PublicKey) -> Option<&Decision> {
        let held = self.revocations(member)?;
        held.key_ids().find_map(|by| held.get(Decision::id_of_revocation(member, host, by)))
    }

    /// No grant counts that the member has signed by this time, since its revocations until then are no longer held.
    pub fn grants_end_up_to(&self, member: IsdAs) -> Option<Wall> {
        self.revocations(member)?.floor()
    }

    /// Those of its revocations that are to last, and those in the own folder: for each host, the one with the
    /// most signers. What a revoked key has signed may be its thief's doing.
    pub fn lasting_revocations(&self, member: IsdAs) -> impl Iterator<Item = &Decision> {
        let is_sound = |it: &Decision| self.is_sound(it);
        let saved =
            self.saved_hosts.values().filter(|it| it.signed_by() == member && self.counts(it));
        let held = self.revoked_hosts(member).iter().filter(|it| is_sound(it));
        let mut all = Vec::from_iter(held.chain(saved));
        // The last one wins, so a saved copy stays unless another is better.
        all.sort_by_cached_key(|it| (it.address.is_some(), is_sound(it), it.signers().len()));
        let by_host = all.into_iter().filter_map(|it| match &it.subject {
            Subject::Host(_, host) => Some((host, it)),
            _ => None,
        });
        BTreeMap::from_iter(by_host).into_values()
    }

    /// Whether the own folder has the operator's word on this subject. Anything else may be the word
    /// of a key's thief, and must end with that key.
    pub(crate) fn operator_has_said(&self, revocation: &Decision) -> bool {
        matches!(&revocation.subject, Subject::Host(member, host) if self.said_hosts.contains(&(*member, host.clone())))
    }

    pub(super) fn counts(&self, saved: &Decision) -> bool {
        self.operator_has_said(saved) || self.is_sound(saved)
    }

    /// Whether its key is not revoked. One that goes by the hash of a held chain's key costs no check.
    fn is_sound(&self, it: &Decision) -> bool {
        let member = it.signed_by();
        let is_named = self.chains(member).iter().any(|chain| chain.key().id() == it.key_id());
        !self.is_disowned(it)
            && !self.is_by_revoked_key(member, |key| {
                key.id() == it.key_id() || !is_named && it.verify(key).is_ok()
            })
    }
}
