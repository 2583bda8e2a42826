//! Bans, revocations and admissions: who may sign them, and what follows from them.

use std::time::Duration;

use tessa_clock::Wall;
use tessa_wire::{Isd, IsdAs};

use super::TrustStore;
use crate::{
    Certificate, Chain, Decision, FormatError, Kind, Material, PublicKey, Subject, Trc, TrustError,
};

/// Past one of these, the new decision is refused. Only its signer's own room is used up.
const MAX_ADMISSIONS_PER_DOMAIN: usize = 1024;
const MAX_REVOKED_KEYS_PER_DOMAIN: usize = 16_384;

/// No decision is dated further ahead, so there is always room for a later one.
pub(crate) const FURTHEST_AHEAD: Duration = Duration::from_secs(100 * 365 * 86_400);

impl TrustStore {
    /// Adds a decision that an active root signed, or that a trusted CA attests. It then stays until
    /// it is overridden. Or a member's revocation of a host, which counts whenever a key that
    /// has signed it does.
    pub fn add_decision(&mut self, decision: Decision, now: Wall) -> Result<bool, TrustError> {
        self.admit_decision(decision, false, now)
    }

    /// The same for one that this member has accepted before. Its root may have been replaced since.
    pub fn restore_decision(&mut self, decision: Decision, now: Wall) -> Result<bool, TrustError> {
        self.admit_decision(decision, true, now)
    }

    /// The same for one in the own folder. A host's revocation that the operator has `said` also
    /// outlasts its signing key.
    pub(crate) fn add_saved_decision(
        &mut self,
        decision: &Decision,
        said: bool,
        now: Wall,
    ) -> Result<bool, TrustError> {
        let added = self.restore_decision(decision.clone(), now);
        if let Subject::Host(member, host) = &decision.subject
            && !matches!(added, Err(TrustError::BadSignature(_)))
        {
            let is_revoked = |it: &Self| it.decision(member.isd(), &decision.subject).is_some();
            let (host, was_revoked) = ((*member, host.clone()), is_revoked(self));
            if said || !self.said_hosts.contains(&host) {
                self.saved_hosts.insert(host.clone(), decision.clone());
            }
            self.said_hosts.extend(said.then_some(host));
            if !was_revoked && is_revoked(self) {
                (self.losses, self.generation) = (self.losses + 1, self.generation + 1);
            }
        }
        added
    }

    fn admit_decision(
        &mut self,
        decision: Decision,
        restored: bool,
        now: Wall,
    ) -> Result<bool, TrustError> {
        if let Subject::Host(member, _) = decision.subject {
            return self.revoke_host(member, decision, restored, now);
        }
        if decision.decided_at - now > FURTHEST_AHEAD {
            return Err(FormatError::Rule("a decision is dated over a century ahead").into());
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
        self.check_root(&decision, restored, now)?;
        self.signatures_checked += 1;
        let overridden = self.keep(isd, decision.clone())?;
        overridden.inspect(|old| self.log.remove(old.id()));
        self.record(Material::Decision(decision.clone()));
        match decision.subject {
            _ if is_repeat => {}
            Subject::Member(member) => {
                self.member(member)?.away_since.get_or_insert(now);
                self.follow_return(member, self.is_certified(member, now), now);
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

    fn check_root(&self, decision: &Decision, restored: bool, now: Wall) -> Result<(), TrustError> {
        let signer = decision.signed_by();
        let (root, is_active) = self.root(signer, decision.key_id(), now)?;
        if !(restored || is_active || self.is_attested(decision, now)) {
            return Err(TrustError::NoActiveTrc(signer));
        }
        decision.verify(root.key())
    }

    /// The newest root of the signer's domain that has this name, and whether a TRC that has it is yet to end.
    pub(crate) fn root(
        &self,
        signer: IsdAs,
        key_id: &[u8],
        now: Wall,
    ) -> Result<(&Certificate, bool), TrustError> {
        let roots = self.roots(signer.isd())?;
        let trcs = roots.trcs().iter().rev().chain(&roots.former);
        let root = root_called(key_id, trcs).ok_or(TrustError::UnknownRoot(signer))?;
        Ok((root, roots.holding(root).iter().any(|(_, active)| now <= active.until)))
    }

    fn is_attested(&self, decision: &Decision, now: Wall) -> bool {
        self.rosters(decision.signed_by().isd(), now).any(|roster| roster.attests(decision))
    }

    /// The domain's decisions whose roots its latest TRC lacks.
    pub fn by_replaced_roots(&self, isd: Isd, now: Wall) -> impl Iterator<Item = &Decision> {
        let latest = self.latest(isd, now);
        self.decisions(isd).filter(move |decision| root_of(decision, latest).is_none())
    }

    /// One of those that a process will refuse if it starts with no more than the present TRCs.
    pub fn unprovable(&self, isd: Isd, now: Wall) -> Option<&Decision> {
        let coming = || self.trcs(isd).iter().filter(|trc| now < trc.payload().validity.from);
        let is_provable = |it| {
            root_of(it, coming()).is_some()
                || root_of(it, self.trcs(isd)).is_some() && self.is_attested(it, now)
        };
        self.by_replaced_roots(isd, now).find(|decision| !is_provable(decision))
    }

    /// The domain's TRCs from before a trust reset.
    pub fn former_trcs(&self, isd: Isd) -> &[Trc] {
        self.domains.get(&isd).map_or(&[], |roots| &roots.former)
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

    /// What the domain `by`, or for a host its member, has last decided on this subject.
    pub fn decision(&self, by: Isd, subject: &Subject) -> Option<&Decision> {
        match subject {
            Subject::Member(member) => self.members.get(member)?.ban.as_ref(),
            Subject::Key(_, key) => self.domains.get(&by)?.revoked.get(key),
            Subject::Domain(other, _) => self.domains.get(&by)?.admitted.get(other),
            Subject::Host(member, host) => self.revocation_of(*member, host).or_else(|| {
                self.saved_hosts.get(&(*member, host.clone())).filter(|it| self.counts(it))
            }),
        }
    }

    /// All that the domain's roots have decided.
    pub fn decisions(&self, isd: Isd) -> impl Iterator<Item = &Decision> {
        let bans = self.members(isd).filter_map(|member| self.members[&member].ban.as_ref());
        let roots = self.domains.get(&isd).into_iter();
        bans.chain(roots.flat_map(|roots| roots.revoked.values().chain(roots.admitted.values())))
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

    /// Whether this domain counts, or will once its first TRC has come.
    pub fn is_admitted(&self, isd: Isd) -> bool {
        !self.trcs(isd).is_empty() || self.admission(isd).is_some_and(|it| !it.lifted)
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
        if self.is_withdrawn(member.isd()) {
            TrustError::Withdrawn(member.isd())
        } else if self.has_revoked(member, key_id) {
            TrustError::Revoked(member)
        } else {
            TrustError::UnknownKey(member)
        }
    }

    /// Whether a revoked key of the member `has_signed` something. The name that it goes by does not
    /// tell, since a CA, or its thief, may give a key any name.
    pub fn is_by_revoked_key(
        &self,
        member: IsdAs,
        has_signed: impl Fn(&PublicKey) -> bool,
    ) -> bool {
        let is_signer = |it: &Decision| matches!(&it.subject, Subject::Key(owner, key) if *owner == member && has_signed(key));
        self.domains.get(&member.isd()).is_some_and(|roots| roots.revoked.values().any(is_signer))
    }

    /// Whether the member's key of this name is revoked.
    pub fn has_revoked(&self, member: IsdAs, key_id: &[u8]) -> bool {
        self.is_by_revoked_key(member, |key| key.id() == key_id)
    }
}

/// The first root in `trcs` that `decision` names as its signer.
fn root_of<'a>(
    decision: &Decision,
    trcs: impl IntoIterator<Item = &'a Trc>,
) -> Option<&'a Certificate> {
    root_called(decision.key_id(), trcs)
}

fn root_called<'a>(
    key_id: &[u8],
    trcs: impl IntoIterator<Item = &'a Trc>,
) -> Option<&'a Certificate> {
    let mut roots = trcs.into_iter().flat_map(|trc| trc.payload().of_kind(Kind::Root));
    roots.find(|root| root.key_id() == key_id)
}
