//! A whole domain made in one place, for the lab and for tests.
//!
//! Real members make their own keys and share none; `tessa pki` takes them through the same steps.

use std::collections::BTreeMap;
use std::path::Path;
use std::time::Duration;

use tessa_clock::Wall;
use tessa_wire::IsdAs;

use crate::credentials::Keys;
use crate::folder::{Folder, FolderError};
use crate::{
    Authority, Chain, Credentials, Decision, Draft, Enrolment, FormatError, Identity, Kind,
    Payload, PlanError, PrivateKey, Signer, Subject, Trc, TrustError, TrustStore,
};

/// How many CAs hold each member in their registers, where the domain has that many.
const CAS_PER_MEMBER: usize = 3;

/// Makes a key each time that it is called.
pub type NewKey<'a> = &'a mut dyn FnMut() -> PrivateKey;

/// One member's roles in its domain.
#[derive(Clone, Copy, Debug)]
pub struct MemberPlan {
    /// The member.
    pub isd_as: IsdAs,
    /// Whether it is a core.
    pub core: bool,
    /// Whether it votes on TRC updates.
    pub voting: bool,
    /// Whether it is listed as authoritative.
    pub authoritative: bool,
    /// Whether it holds a root and runs a CA.
    pub issuing: bool,
    /// Who certifies it. By default itself if it is issuing, or else the first issuing member.
    pub issuer: Option<IsdAs>,
    /// How many replacement keys it enrols.
    pub next_keys: usize,
    /// How long its certificates last.
    pub lifetime_s: u32,
}

impl MemberPlan {
    /// A core with every role, or a plain member with none.
    pub fn new(isd_as: IsdAs, core: bool) -> MemberPlan {
        MemberPlan {
            isd_as,
            core,
            voting: core,
            authoritative: core,
            issuing: core,
            issuer: None,
            next_keys: 2,
            lifetime_s: Enrolment::DEFAULT_LIFETIME_S,
        }
    }
}

/// A domain's TRCs with everybody's keys. Methods that take a member panic if it is not one.
#[derive(Clone, Debug)]
pub struct Domain {
    trcs: Vec<Trc>,
    voters: Vec<Identity>,
    authorities: BTreeMap<IsdAs, Authority>,
    members: BTreeMap<IsdAs, Member>,
    admissions: Vec<Decision>,
}

#[derive(Clone, Debug)]
struct Member {
    keys: Vec<PrivateKey>,
    issuer: IsdAs,
    chain: Chain,
}

impl Domain {
    /// A domain in which the `cores` have every role. Panics unless there is a core and all are in
    /// one domain.
    pub fn with_members(cores: &[IsdAs], others: &[IsdAs], now: Wall) -> Domain {
        let cores = cores.iter().map(|&isd_as| MemberPlan::new(isd_as, true));
        let others = others.iter().map(|&isd_as| MemberPlan::new(isd_as, false));
        Domain::found(&cores.chain(others).collect::<Vec<_>>(), now).expect("a sound domain")
    }

    /// Makes the base TRC, the CAs and a chain for each member. All are in one domain.
    pub fn found(plans: &[MemberPlan], now: Wall) -> Result<Domain, PlanError> {
        Domain::found_with(plans, &mut PrivateKey::generate, now)
    }

    /// The same, with every key from `new_key`.
    pub fn found_with(
        plans: &[MemberPlan],
        new_key: NewKey,
        now: Wall,
    ) -> Result<Domain, PlanError> {
        let with = |role, has: fn(&MemberPlan) -> bool| {
            let list: Vec<_> = plans.iter().filter(|p| has(p)).map(|plan| plan.isd_as).collect();
            if list.is_empty() { Err(PlanError::Nobody(role)) } else { Ok(list) }
        };
        let (cores, voting) = (with("core", |p| p.core)?, with("voting", |p| p.voting)?);
        let issuers = with("issuing", |plan| plan.issuing)?;
        let mut generate = |kind, list: &[IsdAs]| -> Result<Vec<_>, FormatError> {
            list.iter()
                .map(|&isd_as| Identity::standard_for(new_key(), kind, isd_as, now))
                .collect()
        };
        let voters =
            [generate(Kind::Sensitive, &voting)?, generate(Kind::Regular, &voting)?].concat();
        let roots = generate(Kind::Root, &issuers)?;
        let draft = Draft {
            certificates: voters.iter().chain(&roots).map(|id| id.cert.clone()).collect(),
            cores,
            authoritative: with("authoritative", |plan| plan.authoritative)?,
            ..Draft::default()
        };
        let payload = draft.base(1, now)?;
        let authorities = issuers
            .iter()
            .zip(roots)
            .map(|(&ia, root)| (ia, Authority::new(ia, root.key, new_key())));
        let mut domain = Domain {
            trcs: vec![sign(&payload, None, &voters, now)?],
            voters,
            authorities: authorities.collect(),
            members: BTreeMap::new(),
            admissions: Vec::new(),
        };
        plans.iter().try_for_each(|plan| domain.enrol(plan, &issuers, new_key, now))?;
        Ok(domain)
    }

    fn enrol(
        &mut self,
        plan: &MemberPlan,
        issuers: &[IsdAs],
        new_key: NewKey,
        now: Wall,
    ) -> Result<(), PlanError> {
        let isd_as = plan.isd_as;
        let issuer = plan.issuer.unwrap_or(if plan.issuing { isd_as } else { issuers[0] });
        let first = issuers.iter().position(|&other| other == issuer);
        let first = first.ok_or(PlanError::NotAnIssuer(isd_as, issuer))?;
        let keys: Vec<_> = (0..=plan.next_keys).map(|_| new_key()).collect();
        let line = issuers.iter().cycle().skip(first).take(issuers.len().min(CAS_PER_MEMBER));
        for (&ca, rank) in line.zip(0..) {
            let keys = keys.iter().map(|key| key.public().clone()).collect();
            let entry =
                Enrolment { keys, former_keys: Vec::new(), rank, lifetime_s: plan.lifetime_s };
            self.authority_mut(ca).register.insert(isd_as, entry);
        }
        let trc = self.trc().clone();
        let chain = self.authority_mut(issuer).issue(isd_as, &trc, now)?;
        self.members.insert(isd_as, Member { keys, issuer, chain });
        Ok(())
    }

    /// Replaces every root and CA key, and with `new_keys` every member's key, and issues each
    /// member a new chain.
    pub fn roll_over(
        &mut self,
        grace: Duration,
        new_keys: bool,
        now: Wall,
    ) -> Result<(), PlanError> {
        self.roll_over_with(grace, new_keys, &mut PrivateKey::generate, now)
    }

    /// The same, with every key from `new_key`.
    pub fn roll_over_with(
        &mut self,
        grace: Duration,
        new_keys: bool,
        new_key: NewKey,
        now: Wall,
    ) -> Result<(), PlanError> {
        let old_roots = self.authorities.values().filter_map(|ca| ca.root(self.trc()));
        let signers: Vec<_> = self.voters.iter().cloned().chain(old_roots).collect();
        let roots = self
            .authorities
            .keys()
            .map(|&ia| Identity::standard_for(new_key(), Kind::Root, ia, now));
        let roots = roots.collect::<Result<Vec<_>, _>>()?;
        let handover = Handover::vote(self.trc(), roots, &signers, grace, now)?;
        for authority in self.authorities.values_mut() {
            handover.apply(authority, new_key(), new_keys)?;
        }
        for (&isd_as, member) in &mut self.members {
            let authority = self.authorities.get_mut(&member.issuer).expect("checked on enrolment");
            member.chain = authority.issue(isd_as, &handover.trc, now)?;
        }
        self.trcs.push(handover.trc);
        Ok(())
    }

    /// Has every CA move every member on to its next key, under the same roots.
    pub fn retire_keys(&mut self) -> Result<(), PlanError> {
        let mut entries = self.authorities.values_mut().flat_map(|it| &mut it.register);
        entries.try_for_each(|(&isd_as, entry)| {
            entry.retire_key().then_some(()).ok_or(PlanError::NoNextKey(isd_as))
        })
    }

    /// Has the first root admit the domain that `trc` founds. Every issuing member keeps a copy.
    pub fn admit(&mut self, trc: &Trc, now: Wall) -> Result<&Decision, PlanError> {
        let authority = self.authorities.values().next().ok_or(PlanError::Nobody("issuing"))?;
        let admission = authority.decide(&Subject::domain_of(trc), false, now, self.trc())?;
        self.admissions.push(admission);
        Ok(&self.admissions[self.admissions.len() - 1])
    }

    /// The latest TRC.
    pub fn trc(&self) -> &Trc {
        &self.trcs[self.trcs.len() - 1]
    }

    /// The sensitive and regular voters.
    pub fn voters(&self) -> &[Identity] {
        &self.voters
    }

    /// Every member's latest chain.
    pub fn chains(&self) -> impl Iterator<Item = &Chain> {
        self.members.values().map(|member| &member.chain)
    }

    /// Adds all TRCs and every member's latest chain to `store`.
    pub fn add_to(&self, store: &mut TrustStore, now: Wall) -> Result<(), TrustError> {
        store.install(&self.trcs, now)?;
        self.chains().try_for_each(|chain| store.add_chain(chain.clone(), now).map(drop))
    }

    /// A member's signer.
    pub fn signer(&self, isd_as: IsdAs) -> Signer {
        let Member { keys, chain, .. } = &self.members[&isd_as];
        let key = keys.iter().find(|key| key.public() == chain.key()).expect("an enrolled key");
        Signer::new(key.clone(), chain.clone(), self.trc().id())
    }

    /// What a member's folder would hold.
    pub fn credentials(&self, isd_as: IsdAs) -> Credentials {
        let chains = self.members.iter().filter(|(ia, m)| **ia == isd_as || m.issuer == isd_as);
        Credentials {
            trcs: self.trcs.clone(),
            fetched: Vec::new(),
            issued: Vec::new(),
            decisions: self.authority(isd_as).map_or(Vec::new(), |_| self.admissions.clone()),
            past: Default::default(),
            keys: Keys::Member(self.members[&isd_as].keys.clone()),
            spare: None,
            chains: chains.map(|(_, member)| member.chain.clone()).collect(),
            installed: self.signer(isd_as),
        }
    }

    /// A member's CA, if it is issuing.
    pub fn authority(&self, isd_as: IsdAs) -> Option<&Authority> {
        self.authorities.get(&isd_as)
    }

    fn authority_mut(&mut self, isd_as: IsdAs) -> &mut Authority {
        self.authorities.get_mut(&isd_as).expect("an issuing member")
    }

    /// Writes a member's `certs/` and `crypto/` into its folder, without waiting for the disk.
    pub fn write(&self, isd_as: IsdAs, netdir: &Path) -> Result<(), FolderError> {
        let (folder, own) = (Folder::scratch(netdir), self.credentials(isd_as));
        own.trcs.iter().try_for_each(|trc| folder.save_trc(trc).map(drop))?;
        own.decisions.iter().try_for_each(|it| folder.save_decision(it).map(drop))?;
        own.keys().iter().try_for_each(|key| folder.add_member_key(key).map(drop))?;
        for chain in &own.chains {
            match chain.isd_as() == isd_as {
                true => folder.save_chain(chain)?,
                false => folder.save_issued(chain)?,
            };
        }
        let mut voters = self.voters.iter().filter(|voter| voter.cert.isd_as() == Some(isd_as));
        voters.try_for_each(|voter| folder.add_identity(voter).map(drop))?;
        self.authority(isd_as).map_or(Ok(()), |authority| folder.save_authority(authority))
    }
}

/// A signed TRC update that replaces all roots, with the new roots' keys.
#[derive(Clone, Debug)]
pub struct Handover {
    /// The update.
    pub trc: Trc,
    roots: Vec<Identity>,
}

impl Handover {
    /// Has `signers` (voters and the old roots) sign an update of `before` that starts `now`.
    pub fn vote(
        before: &Trc,
        roots: Vec<Identity>,
        signers: &[Identity],
        grace: Duration,
        now: Wall,
    ) -> Result<Handover, PlanError> {
        let certificates = roots.iter().map(|root| root.cert.clone()).collect();
        let draft = Draft { certificates, ..Draft::default() };
        let mut payload = draft.update(before.payload(), grace, now)?;
        payload.votes.truncate(before.payload().quorum.into());
        Ok(Handover { trc: sign(&payload, Some(before), signers, now)?, roots })
    }

    /// Gives an issuing member its new root and the new CA `key`. With `new_keys` its register moves
    /// on to every member's next key.
    pub fn apply(
        &self,
        authority: &mut Authority,
        key: PrivateKey,
        new_keys: bool,
    ) -> Result<(), PlanError> {
        let own = self.roots.iter().filter(|root| root.cert.isd_as() == Some(authority.isd_as));
        authority.root_keys.extend(own.map(|root| root.key.clone()));
        authority.key = key;
        authority.certs.clear();
        for (&isd_as, entry) in &mut authority.register {
            if new_keys && !entry.retire_key() {
                return Err(PlanError::NoNextKey(isd_as));
            }
        }
        Ok(())
    }
}

/// Has those of `signers` sign whose signatures the TRC needs.
fn sign(
    payload: &Payload,
    before: Option<&Trc>,
    signers: &[Identity],
    now: Wall,
) -> Result<Trc, PlanError> {
    let trc = Trc::unsigned(&payload.encode()?)?.signed_as_needed(before, signers, now)?;
    trc.verify(before)?;
    Ok(trc)
}
