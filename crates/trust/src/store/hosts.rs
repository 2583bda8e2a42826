//! Members' revocations of their hosts: which keys may sign them, and how long they are kept.
//!
//! A member's grants count again as soon as it has a trusted chain again. So what it revokes while it
//! has none must spread all the same, and be everywhere before that chain is. Replicas of earlier
//! releases do not pass that on, so after a ban the grants also wait a moment.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tessa_clock::Wall;
use tessa_wire::IsdAs;

use super::{Member, TrustStore};
use crate::{Chain, Decision, Material, PublicKey, Subject, TrustError};

/// Past this, the new revocation is refused.
const MAX_REVOKED_HOSTS_PER_KEY: usize = 1024;
/// Past this, further members whose chains end are forgotten.
const MAX_LAST_KEYS: usize = 16_384;
/// From its new chain's arrival here, a member that was banned has this long to spread its revocations.
const RETURN_TIME: Duration = Duration::from_secs(3);
/// A chain that comes so soon after the ban or lift is part of catching up, and no return.
const CATCHING_UP: Duration = Duration::from_secs(1);

impl TrustStore {
    pub(super) fn revoke_host(
        &mut self,
        member: IsdAs,
        decision: Decision,
        now: Wall,
    ) -> Result<bool, TrustError> {
        if self.holds(decision.id()) {
            return Ok(false);
        }
        let key = self.revoking_key(member, decision.key_id(), now);
        decision.verify(key.ok_or_else(|| self.why_no_chain(member, decision.key_id()))?)?;
        self.signatures_checked += 1;
        let is_new = self.decision(member.isd(), &decision.subject).is_none();
        let held = &mut self.member(member)?.revoked_hosts;
        let by_same_key = held.iter().filter(|held| held.key_id() == decision.key_id());
        if by_same_key.count() >= MAX_REVOKED_HOSTS_PER_KEY {
            return Err(TrustError::Full("revoked hosts of one member's key"));
        }
        held.push(decision.clone());
        self.record(Material::Decision(decision));
        // No segment is affected, so there is no warning.
        self.losses += u64::from(is_new);
        Ok(true)
    }

    /// The member's key of this name, if it may revoke hosts. A ban does not take that right.
    ///
    /// While the member has no trusted chain, its own folder and its CAs' rosters name its keys.
    /// Others also go by the chains that it had last.
    pub fn revoking_key(&self, member: IsdAs, key_id: &[u8], now: Wall) -> Option<&PublicKey> {
        let chains = self.chains(member).iter().filter(|chain| chain.key_id() == key_id);
        if self.is_certified(member, now) {
            return chains.clone().find(|it| self.standing(it, now).is_ok()).map(Chain::key);
        }
        let is_own = self.own_keys.iter().any(|(me, _)| *me == member);
        let ended = chains.filter(|it| !is_own && !self.rests_on_revoked(it)).map(Chain::key);
        let last = self.last_keys.get(&member).filter(|_| !is_own).into_iter().flatten();
        let enrolled = self.rosters(member.isd(), now).flat_map(|roster| roster.enrolled());
        let named = self.own_keys.iter().chain(enrolled).filter(|(it, _)| *it == member);
        let known = named.map(|(_, key)| key).chain(last).filter(|key| key.id() == key_id);
        known.chain(ended).find(|key| !self.is_revoked(member.isd(), key))
    }

    /// Whether the member has a chain that is trusted, bans aside.
    pub fn is_certified(&self, member: IsdAs, now: Wall) -> bool {
        self.chains(member).iter().any(|chain| self.standing(chain, now).is_ok())
    }

    /// Notes that the member's ban, its lift or a chain has come. It `was_certified` until now or not.
    pub(super) fn follow_return(&mut self, member: IsdAs, was_certified: bool, now: Wall) {
        let (is_certified, is_banned) = (self.is_certified(member, now), self.is_banned(member));
        let Some(held) = self.members.get_mut(&member) else { return };
        let was_away = held.away_since.is_some_and(|since| now - since > CATCHING_UP);
        if was_away && is_certified && !was_certified {
            held.returned_at = Some(now);
            self.next_change = self.next_change.into_iter().chain([now + RETURN_TIME]).min();
        }
        held.away_since.take_if(|_| is_certified && !is_banned);
    }

    /// Whether none of the member's grants counts yet.
    pub(crate) fn awaits_revocations(&self, member: IsdAs, now: Wall) -> bool {
        let returned_at = self.members.get(&member).and_then(|it| it.returned_at);
        returned_at.is_some_and(|at| (at..at + RETURN_TIME).contains(&now))
    }

    /// When each such wait ends.
    pub(super) fn returns(&self) -> impl Iterator<Item = Wall> {
        self.members.values().filter_map(|it| Some(it.returned_at? + RETURN_TIME))
    }

    /// Remembers the key of a chain that is dropped, until its member gets another.
    pub(super) fn keep_last_key(&mut self, chain: &Chain) {
        if self.last_keys.len() < MAX_LAST_KEYS && !self.rests_on_revoked(chain) {
            self.last_keys.entry(chain.isd_as()).or_default().insert(chain.key().clone());
        }
    }

    /// Drops what was signed by keys that members have moved on from. They have signed it again.
    pub(super) fn drop_replaced_revocations(&mut self, now: Wall) {
        let revoking = self.members.iter().filter(|(_, it)| !it.revoked_hosts.is_empty());
        let certified =
            revoking.map(|(&member, _)| member).filter(|&it| self.is_certified(it, now));
        let certified = BTreeSet::from_iter(certified);
        for (member, Member { chains, revoked_hosts, .. }) in &mut self.members {
            let is_replaced = |it: &mut Decision| {
                certified.contains(member) && chains.iter().all(|c| c.key_id() != it.key_id())
            };
            revoked_hosts.extract_if(.., is_replaced).for_each(|it| self.log.remove(it.id()));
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

    /// The member's revocations of its hosts. Several of its keys may have signed the same.
    pub fn revoked_hosts(&self, member: IsdAs) -> &[Decision] {
        self.members.get(&member).map_or(&[], |member| &member.revoked_hosts)
    }

    /// Those of them that are to last, and those in the own folder: one for each host. What a revoked
    /// key has signed may be its thief's doing.
    pub fn lasting_revocations(&self, member: IsdAs) -> impl Iterator<Item = &Decision> {
        let is_sound = |it: &&Decision| !self.has_revoked(member, it.key_id());
        let saved =
            self.saved_hosts.values().filter(|it| it.signed_by() == member && self.counts(it));
        // The last one wins: a saved copy is good until its key is revoked.
        let held = self.revoked_hosts(member).iter();
        let all = saved.clone().chain(held.chain(saved).filter(is_sound));
        let by_host = all.filter_map(|it| match &it.subject {
            Subject::Host(_, host) => Some((host, it)),
            _ => None,
        });
        BTreeMap::from_iter(by_host).into_values()
    }

    pub(super) fn counts(&self, saved: &Decision) -> bool {
        !(self.serves_host && self.has_revoked(saved.signed_by(), saved.key_id()))
    }
}
