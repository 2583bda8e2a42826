//! Bans, revocations and admissions: who may sign them, and what follows from them.

use tessa_clock::Wall;
use tessa_wire::{Isd, IsdAs};

use super::TrustStore;
use crate::{Chain, Decision, Kind, Material, PublicKey, Subject, Trc, TrustError};

/// Past one of these, the new decision is refused. Only its signer's own room is used up.
const MAX_ADMISSIONS_PER_DOMAIN: usize = 1024;
const MAX_REVOKED_KEYS_PER_DOMAIN: usize = 16_384;
const MAX_REVOKED_HOSTS_PER_KEY: usize = 1024;

impl TrustStore {
    /// Adds a decision that an active root signed, which then stays until it is overridden. Or a
    /// member's revocation of a host, which stays as long as the key that signed it.
    pub fn add_decision(&mut self, decision: Decision, now: Wall) -> Result<bool, TrustError> {
        if let Subject::Host(member, _) = decision.subject {
            return self.revoke_host(member, decision, now);
        }
        let isd = decision.signed_by().isd();
        let held = self.decision(isd, &decision.subject);
        if held.is_some_and(|held| !decision.overrides(held)) {
            return Ok(false);
        }
        let is_repeat = held.is_some_and(|held| {
            (&held.subject, held.lifted) == (&decision.subject, decision.lifted)
        });
        let was_restricted = held.is_some_and(Decision::restricts);
        self.check_root(&decision, now)?;
        self.signatures_checked += 1;
        let overridden = self.keep(isd, decision.clone())?;
        overridden.inspect(|old| self.log.remove(old.id()));
        self.record(Material::Decision(decision.clone()));
        match decision.subject {
            _ if is_repeat => {}
            Subject::Member(_) => {
                self.count_loss(isd);
                self.lifted_at = decision.lifted.then_some(now).or(self.lifted_at);
            }
            Subject::Key(..) => {
                self.count_loss(isd);
                self.superseded_at.insert(isd, now);
                // The next tick drops the chains that have ended, or plans to.
                self.next_change = Some(Wall(0));
            }
            Subject::Domain(other, _) if self.is_withdrawn(other) => self.forget_domain(other),
            Subject::Domain(other, _) if was_restricted && self.home == Some(isd) => {
                self.count_loss(other);
                self.lifted_at = Some(now);
            }
            Subject::Domain(..) | Subject::Host(..) => {}
        }
        Ok(true)
    }

    fn check_root(&self, decision: &Decision, now: Wall) -> Result<(), TrustError> {
        let signer = decision.signed_by();
        let roots = self.roots(signer.isd())?;
        // A line that starts after the named TRC may still have its root.
        let oldest = roots.trcs().first().filter(|oldest| decision.trc() < oldest.id());
        let trc = self.trc(decision.trc()).or(oldest).map(Trc::payload);
        let root = trc.and_then(|trc| trc.of_kind(Kind::Root).find(|root| decision.names(root)));
        let root = root.ok_or(TrustError::UnknownRoot(signer))?;
        if !roots.holding(root).iter().any(|(_, active)| now <= active.until) {
            return Err(TrustError::NoActiveTrc(signer));
        }
        decision.verify(root.key())
    }

    /// Returns the decision that it replaces.
    fn keep(&mut self, isd: Isd, decision: Decision) -> Result<Option<Decision>, TrustError> {
        let is_new = self.decision(isd, &decision.subject).is_none();
        let roots = self.domains.get_mut(&isd).ok_or(TrustError::UnknownDomain(isd))?;
        match decision.subject.clone() {
            Subject::Key(..) if is_new && roots.revoked.len() >= MAX_REVOKED_KEYS_PER_DOMAIN => {
                Err(TrustError::Full("revoked keys of one domain"))
            }
            Subject::Key(_, key) => Ok(roots.revoke(key, decision)),
            Subject::Domain(..) if is_new && roots.admitted.len() >= MAX_ADMISSIONS_PER_DOMAIN => {
                Err(TrustError::Full("admissions by one domain"))
            }
            Subject::Domain(other, _) => Ok(roots.admitted.insert(other, decision)),
            Subject::Member(member) => Ok(self.member(member)?.ban.replace(decision)),
            Subject::Host(..) => unreachable!("no root signs for a host"),
        }
    }

    fn revoke_host(
        &mut self,
        member: IsdAs,
        decision: Decision,
        now: Wall,
    ) -> Result<bool, TrustError> {
        if self.holds(decision.id()) {
            return Ok(false);
        }
        // A banned member may still shut out its own host.
        let signed = |chain: &&Chain| chain.key_id() == decision.key_id();
        let mut chains = self.chains(member).iter().filter(signed);
        let chain = chains.find(|chain| self.standing(chain, now).is_ok());
        decision
            .verify(chain.ok_or_else(|| self.why_no_chain(member, decision.key_id()))?.key())?;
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

    /// What the domain `by`, or for a host its member, has last decided on this subject.
    pub fn decision(&self, by: Isd, subject: &Subject) -> Option<&Decision> {
        match subject {
            Subject::Member(member) => self.members.get(member)?.ban.as_ref(),
            Subject::Key(_, key) => self.domains.get(&by)?.revoked.get(key),
            Subject::Domain(other, _) => self.domains.get(&by)?.admitted.get(other),
            Subject::Host(member, _) => {
                self.revoked_hosts(*member).iter().find(|held| held.subject == *subject)
            }
        }
    }

    /// All that the domain's roots have decided.
    pub fn decisions(&self, isd: Isd) -> impl Iterator<Item = &Decision> {
        let bans = self.members(isd).filter_map(|member| self.members[&member].ban.as_ref());
        let roots = self.domains.get(&isd).into_iter();
        bans.chain(roots.flat_map(|roots| roots.revoked.values().chain(roots.admitted.values())))
    }

    /// The member's revocations of its hosts. Several of its keys may have signed the same.
    pub fn revoked_hosts(&self, member: IsdAs) -> &[Decision] {
        self.members.get(&member).map_or(&[], |member| &member.revoked_hosts)
    }

    /// Whether the member is banned.
    pub fn is_banned(&self, isd_as: IsdAs) -> bool {
        let ban = self.members.get(&isd_as).and_then(|member| member.ban.as_ref());
        ban.is_some_and(Decision::restricts)
    }

    /// Whether the domain has revoked this key.
    pub fn is_revoked(&self, isd: Isd, key: &PublicKey) -> bool {
        self.domains.get(&isd).is_some_and(|roots| roots.revoked.contains_key(key))
    }

    /// Whether the chain's key, or its CA's, is revoked.
    pub fn rests_on_revoked(&self, chain: &Chain) -> bool {
        [chain.key(), chain.ca().key()].iter().any(|key| self.is_revoked(chain.isd_as().isd(), key))
    }

    /// The domain of the member that this store serves.
    pub fn home(&self) -> Option<Isd> {
        self.home
    }

    /// Has the admissions of this domain count, and no other's. Call it before adding anything.
    pub fn set_home(&mut self, isd: Isd) {
        self.home = Some(isd);
    }

    /// Whether the own domain has withdrawn its admission of this one.
    pub fn is_withdrawn(&self, isd: Isd) -> bool {
        self.admission(isd).is_some_and(|admission| admission.lifted)
    }

    /// Whether the own domain admits another from this very TRC.
    pub(super) fn admits(&self, trc: &Trc) -> bool {
        let admission = self.admission(trc.id().isd);
        admission.is_some_and(|it| !it.lifted && it.subject == Subject::domain_of(trc))
    }

    /// Whether the own domain has settled which TRCs count for this one, whatever a folder says.
    pub fn is_settled(&self, isd: Isd) -> bool {
        self.is_withdrawn(isd) || self.trcs(isd).iter().any(|trc| self.admits(trc))
    }

    fn admission(&self, isd: Isd) -> Option<&Decision> {
        self.domains.get(&self.home?)?.admitted.get(&isd)
    }

    /// Why no trusted chain has this key, where none is held to say so.
    pub(super) fn why_no_chain(&self, member: IsdAs, key_id: &[u8]) -> TrustError {
        let mut revoked =
            self.domains.get(&member.isd()).into_iter().flat_map(|r| r.revoked.values());
        let names_it = |it: &Decision| matches!(&it.subject, Subject::Key(owner, key) if *owner == member && key.id() == key_id);
        if self.is_withdrawn(member.isd()) {
            TrustError::Withdrawn(member.isd())
        } else if revoked.any(names_it) {
            TrustError::Revoked(member)
        } else {
            TrustError::UnknownKey(member)
        }
    }
}
