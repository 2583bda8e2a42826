//! What enters the store, and when it leaves.
//!
//! Past a limit, the new piece is refused; a member's chains make room for a longer-lived one.

use std::collections::BTreeSet;
use std::time::Duration;

use tessa_clock::Wall;
use tessa_wire::{Isd, IsdAs};

use super::roots::Ca;
use super::{LOOKAHEAD, Member, Roots, TrustStore};
use crate::{
    Certificate, Chain, FormatError, Material, Roster, Subject, Trc, TrcError, TrustError, Validity,
};

const MAX_TRCS_PER_DOMAIN: usize = 1024;
const MAX_CAS_PER_DOMAIN: usize = 1024;
const MAX_MEMBERS_PER_DOMAIN: usize = 16_384;
const MAX_CHAINS_PER_MEMBER: usize = 8;

/// A chain stays this long after it lost trust, so that a refusal can name the cause.
pub const LINGER: Duration = Duration::from_secs(60);
const MOMENT: Duration = Duration::from_nanos(1);

impl TrustStore {
    /// Verifies and adds a piece from the network. A domain's first TRC counts only if the own
    /// domain has admitted it. Returns whether it was news.
    pub fn learn(&mut self, piece: Material, now: Wall) -> Result<bool, TrustError> {
        match &piece {
            Material::Trc(trc) if self.trcs(piece.isd()).is_empty() && !self.admits(trc) => {
                Err(TrustError::UnknownDomain(piece.isd()))
            }
            Material::Decision(decision) => self.add_decision(decision.clone(), now),
            _ => self.add(piece, now),
        }
    }

    /// The same for a piece that this member has accepted before: from a replica's own disk, or
    /// from its siblings.
    pub fn add(&mut self, piece: Material, now: Wall) -> Result<bool, TrustError> {
        match piece {
            Material::Trc(trc) if !self.holds(trc.material_id()) && self.admits(&trc) => {
                self.pin(trc, now).map(|()| true)
            }
            Material::Trc(trc) => self.add_trc(trc, now),
            Material::Chain(chain) => self.add_chain(chain, now),
            Material::Decision(decision) => self.restore_decision(decision, now),
            Material::Roster(roster) => self.add_roster(roster, now),
        }
    }

    /// Adds the next update of a known domain, or the first TRC of an unknown one. Nothing vouches
    /// for the latter, so the caller must trust where it came from.
    pub fn add_trc(&mut self, trc: Trc, now: Wall) -> Result<bool, TrustError> {
        let (id, held) = (trc.id(), self.trcs(trc.id().isd));
        if self.is_withdrawn(id.isd) {
            return Err(TrustError::Withdrawn(id.isd));
        }
        if let (Some(oldest), Some(newest)) = (held.first(), held.last()) {
            match self.trc(id) {
                Some(same) if *same == trc => return Ok(false),
                None if id < oldest.id() => return Ok(false),
                None if id.base == newest.id().base => {}
                _ => return Err(TrustError::Conflict(id)),
            }
        }
        if held.len() >= MAX_TRCS_PER_DOMAIN {
            return Err(TrustError::Full("TRCs of one domain"));
        }
        let update = trc.verify(held.last()).map_err(|error| TrustError::Trc(id, error))?;
        self.signatures_checked += update.signers.len() as u64;
        self.accept_trc(trc, now);
        Ok(true)
    }

    /// Trusts `trc` on the operator's word, in place of whatever contradicts it. Only the own
    /// domain's decision goes before that. A trust reset undoes none of its domain's decisions.
    pub fn pin(&mut self, trc: Trc, now: Wall) -> Result<(), TrustError> {
        let id = trc.id();
        if self.add_trc(trc.clone(), now).is_ok() && self.trc(id) == Some(&trc) {
            return Ok(());
        }
        if self.is_withdrawn(id.isd) {
            return Err(TrustError::Withdrawn(id.isd));
        } else if self.is_settled(id.isd) {
            return Err(TrustError::Overruled(id));
        }
        match trc.verify(None) {
            Ok(_) | Err(TrcError::NeedsPredecessor(_)) => {}
            Err(error) => return Err(TrustError::Trc(id, error)),
        }
        let displaced = self.trcs(id.isd).to_vec();
        match displaced.first().map(Trc::id) {
            Some(old) if old.base < id.base || self.home == Some(id.isd) => self.reset(trc, now),
            // What is displaced was never that domain's.
            _ => {
                self.forget_domain(id.isd);
                self.accept_trc(trc, now);
            }
        }
        // They may be its updates.
        if displaced.first().is_some_and(|oldest| id < oldest.id()) {
            displaced.into_iter().for_each(|update| drop(self.add_trc(update, now)));
        }
        Ok(())
    }

    fn reset(&mut self, anchor: Trc, now: Wall) {
        let isd = anchor.id().isd;
        self.domains.entry(isd).and_modify(|roots| roots.reset(anchor.clone()));
        let members = self.members.range_mut(IsdAs::new(isd, 0)..=IsdAs::new(isd, u64::MAX));
        let ended = Vec::from_iter(members.flat_map(|(_, it)| std::mem::take(&mut it.chains)));
        ended.iter().for_each(|chain| self.keep_last_key(chain));
        let mut pieces = self.drop_pieces(isd);
        pieces.retain(|piece| matches!(piece, Material::Decision(_)));
        [Material::Trc(anchor)].into_iter().chain(pieces).for_each(|piece| self.record(piece));
        self.schedule(now);
    }

    fn accept_trc(&mut self, trc: Trc, now: Wall) {
        let isd = trc.id().isd;
        match self.domains.get_mut(&isd) {
            Some(roots) => roots.push(trc.clone()),
            None => drop(self.domains.insert(isd, Roots::new(trc.clone()))),
        }
        self.record(Material::Trc(trc));
        self.look_for_losses(now);
        self.schedule(now);
    }

    pub(super) fn forget_domain(&mut self, isd: Isd) {
        if self.domains.remove(&isd).is_some() {
            // If it is admitted again, its chains may well come back before these do.
            for (member, held) in self.members.extract_if(.., |member, _| member.isd() == isd) {
                for revocation in held.revocations.into_heeded() {
                    if let Subject::Host(_, host) = &revocation.subject {
                        self.saved_hosts.insert((member, host.clone()), revocation);
                    }
                }
            }
            self.last_keys.retain(|member, _| member.isd() != isd);
            self.drop_pieces(isd);
        }
    }

    fn drop_pieces(&mut self, isd: Isd) -> Vec<Material> {
        let pieces = self.log.after(0).filter(|(_, piece)| piece.isd() == isd);
        let (ids, pieces): (Vec<_>, _) = pieces.map(|(id, piece)| (id, piece.clone())).unzip();
        ids.into_iter().for_each(|id| self.log.remove(id));
        self.count_loss(isd);
        pieces
    }

    /// Notes those of the domain's `trcs` that are from before its last trust reset.
    pub(crate) fn remember(&mut self, isd: Isd, trcs: &[&Trc]) {
        self.domains.entry(isd).and_modify(|roots| roots.remember(trcs.iter().copied()));
    }

    /// Adds a chain that is trusted now or will be.
    pub fn add_chain(&mut self, chain: Chain, now: Wall) -> Result<bool, TrustError> {
        self.admit_chain(chain, false, now)
    }

    /// Takes back a chain that this very replica added earlier and has kept under a MAC of its own.
    /// All is checked again but the CA's signature on the member's certificate.
    pub fn restore_chain(&mut self, chain: Chain, now: Wall) -> Result<bool, TrustError> {
        self.admit_chain(chain, true, now)
    }

    fn admit_chain(&mut self, chain: Chain, restored: bool, now: Wall) -> Result<bool, TrustError> {
        let isd_as = chain.isd_as();
        if self.holds(chain.id()) {
            return Ok(false);
        }
        if chain.validity().until < now {
            return Err(TrustError::NotValidNow(isd_as, chain.validity(), now));
        }
        if self.rests_on_revoked(&chain) {
            return Err(TrustError::Revoked(isd_as));
        }
        let ca = self.check_ca(chain.ca(), isd_as)?;
        if !restored && !ca.roster.as_ref().is_some_and(|roster| roster.lists(chain.member())) {
            self.signatures_checked += 1;
            if !chain.member().is_issued_by(&ca.cert) {
                return Err(TrustError::BadSignature(isd_as));
            }
        }
        let until = ca.vouched_until().min(chain.validity().until);
        if until < now {
            return Err(TrustError::NoActiveTrc(isd_as));
        }
        // What was verified is judged later by its key's name alone, so a name must mean one key.
        let clashes = |held: &Chain| held.key_id() == chain.key_id() && held.key() != chain.key();
        if self.chains(isd_as).iter().any(clashes) && chain.key().id() != chain.key_id() {
            return Err(
                FormatError::Rule("another key of the member has this key identifier").into()
            );
        }
        self.make_room(isd_as, until)?;
        let is_new_key = self.chains(isd_as).iter().all(|held| held.key_id() != chain.key_id());
        let lasts =
            |held: &Chain| held.key_id() == chain.key_id() && now <= self.trusted_until(held);
        let is_back = !self.chains(isd_as).iter().any(lasts);
        let was_certified = self.is_certified(isd_as, now);
        let chain = chain.sharing(&ca.cert);
        let chains = &mut self.member(isd_as)?.chains;
        chains.reserve_exact(1);
        chains.push(chain.clone());
        self.domains.entry(isd_as.isd()).and_modify(|roots| roots.keep_ca(ca));
        self.wake_for(Validity { from: chain.validity().from, until }, now);
        self.record(Material::Chain(chain.clone()));
        self.wake_for_own_turn(now);
        self.last_keys.remove(&isd_as);
        self.follow_return(isd_as, was_certified, now);
        if is_back {
            self.repeat_revocations(isd_as, chain.key_id());
            self.review_revocations_of(isd_as, now);
        }
        let chains = self.chains(isd_as);
        let others = Vec::from_iter(chains.iter().filter(|it| it.key_id() != chain.key_id()));
        let superseded = |old: &&Chain| self.is_superseded(isd_as, old.key_id(), now);
        let (any, all) = (others.iter().any(superseded), others.iter().all(superseded));
        // A later chain for a key that was superseded brings it back, and its loss is news again.
        let warned = &mut self.member(isd_as)?.warned;
        *warned = any && all && (is_new_key || *warned);
        if any && is_new_key {
            self.warn_of(isd_as.isd());
            self.superseded_at.insert(isd_as.isd(), now);
        }
        Ok(true)
    }

    /// Adds a trusted CA's roster, in place of an earlier one.
    pub fn add_roster(&mut self, roster: Roster, now: Wall) -> Result<bool, TrustError> {
        if self.roster(roster.ca()).is_some_and(|held| !roster.replaces(held)) {
            return Ok(false);
        }
        let issuer = roster.signed_by();
        let mut ca = self.check_ca(roster.ca(), issuer)?;
        if ca.vouched_until() < now {
            return Err(TrustError::NoActiveTrc(issuer));
        }
        self.signatures_checked += 1;
        roster.verify()?;
        if let Some(replaced) = ca.roster.replace(roster.clone()) {
            self.log.remove(replaced.id());
        }
        self.domains.entry(issuer.isd()).and_modify(|roots| roots.keep_ca(ca));
        self.record(Material::Roster(roster.clone()));
        let named = BTreeSet::from_iter(roster.enrolled().iter().map(|&(member, _)| member));
        named.into_iter().for_each(|member| self.open_revocations(member, now));
        Ok(true)
    }

    /// Checks a CA certificate that is to be kept. It came in the name of `member`.
    fn check_ca(&mut self, cert: &Certificate, member: IsdAs) -> Result<Ca, TrustError> {
        let roots = self.roots(member.isd())?;
        let is_new = roots.known_ca(cert).is_none();
        if is_new && roots.cas().len() >= MAX_CAS_PER_DOMAIN {
            return Err(TrustError::Full("CA certificates of one domain"));
        }
        let ca = roots.check_ca(cert, member);
        self.signatures_checked += u64::from(is_new);
        ca
    }

    /// Makes room among the member's chains for one that is trusted `until` then.
    fn make_room(&mut self, isd_as: IsdAs, until: Wall) -> Result<(), TrustError> {
        let chains = self.chains(isd_as);
        if chains.len() < MAX_CHAINS_PER_MEMBER {
            return Ok(());
        }
        let ends = chains.iter().map(|chain| self.trusted_until(chain)).zip(0..);
        let (_, first_to_end) = (ends.min().filter(|&(end, _)| end < until))
            .ok_or(TrustError::Full("chains of one member"))?;
        let dropped = self.member(isd_as)?.chains.remove(first_to_end);
        self.log.remove(dropped.id());
        self.count_loss(isd_as.isd());
        Ok(())
    }

    /// Notices TRCs and chains that have started or ended, and drops dead chains. Returns whether
    /// anything may have changed. Costs nothing before [`TrustStore::next_change`].
    pub fn tick(&mut self, now: Wall) -> bool {
        if now < self.next_change() {
            return false;
        }
        self.look_for_ends_of_grace(now);
        self.look_for_losses(now);
        let surely_now = if self.keeps_ended { Wall(0) } else { now };
        for chain in self.dead(surely_now).cloned().collect::<Vec<_>>() {
            self.log.remove(chain.id());
            if !self.is_certified(chain.isd_as(), now) {
                self.keep_last_key(&chain);
            }
            let member = self.members.entry(chain.isd_as());
            member.and_modify(|member| member.chains.retain(|held| *held != chain));
        }
        self.review_revocations(now);
        self.members.retain(|_, Member { chains, ban, revocations, .. }| {
            !chains.is_empty() || ban.is_some() || !revocations.is_empty()
        });
        let chains = self.members.values().flat_map(|member| &member.chains);
        let used: BTreeSet<_> = chains.map(|chain| chain.ca().raw().as_ptr()).collect();
        for roots in self.domains.values_mut() {
            roots.retain_cas(|ca| {
                let has_ended = ca.vouched_until() < surely_now;
                if let Some(roster) = ca.roster.take_if(|_| has_ended) {
                    self.log.remove(roster.id());
                }
                ca.roster.is_some() || used.contains(&ca.cert.raw().as_ptr())
            });
        }
        self.generation += 1;
        self.schedule(now);
        true
    }

    /// Whether [`TrustStore::tick`] keeps what has ended, since the clock may be wrong.
    pub fn keep_ended(&mut self, keeps: bool, now: Wall) {
        if std::mem::replace(&mut self.keeps_ended, keeps) && !keeps && self.dead(now).count() > 0 {
            self.next_change = Some(now);
        }
    }

    /// The chains that have lingered long enough.
    fn dead(&self, now: Wall) -> impl Iterator<Item = &Chain> {
        let chains = self.members.values().flat_map(|member| &member.chains);
        chains.filter(move |chain| self.trusted_until(chain) + LINGER < now)
    }

    /// The clock has been set, so the next [`TrustStore::tick`] looks at everything again.
    pub fn on_clock_set(&mut self) {
        self.next_change = Some(Wall(0));
    }

    /// Finds the next change that time will bring.
    fn schedule(&mut self, now: Wall) {
        let trcs = self.domains.values().flat_map(Roots::periods).map(|(_, active)| active);
        let chains = self.members.values().flat_map(|member| &member.chains);
        let chains = chains.map(|c| Validity { until: self.trusted_until(c), ..c.validity() });
        let edges = trcs.chain(chains).filter_map(|span| next_edge(span, now));
        let ends = self.domains().filter_map(|isd| self.grace_ends(isd, now));
        let others = ends.map(|end| end - LOOKAHEAD + MOMENT).chain(self.returns());
        self.next_change = edges.chain(others.filter(|&edge| now < edge)).min();
        self.wake_for_own_turn(now);
    }

    fn wake_for(&mut self, span: Validity, now: Wall) {
        self.next_change = self.next_change.into_iter().chain(next_edge(span, now)).min();
    }

    pub(super) fn member(&mut self, isd_as: IsdAs) -> Result<&mut Member, TrustError> {
        if self.members.len() >= MAX_MEMBERS_PER_DOMAIN
            && !self.members.contains_key(&isd_as)
            && self.members(isd_as.isd()).count() >= MAX_MEMBERS_PER_DOMAIN
        {
            return Err(TrustError::Full("members of one domain"));
        }
        Ok(self.members.entry(isd_as).or_default())
    }

    pub(super) fn record(&mut self, piece: Material) {
        self.generation += 1;
        self.log.insert(self.generation, piece);
    }
}

/// When something that is trusted during `span` next starts, ends or can be dropped.
fn next_edge(span: Validity, now: Wall) -> Option<Wall> {
    let ended = span.until + MOMENT;
    [span.from, ended, ended + LINGER].into_iter().filter(|&edge| now < edge).min()
}
