//! Everything that one process trusts.

mod admit;
mod decisions;
mod grace;
mod grants;
mod hosts;
mod log;
mod notice;
mod returns;
mod revocations;
mod roots;
mod unpack;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use tessa_clock::Wall;
use tessa_proto::proto::crypto::v1::SignedMessage;
use tessa_wire::{Isd, IsdAs};

pub use admit::LINGER;
pub(crate) use decisions::FURTHEST_AHEAD;
pub use grace::{Grace, Graces};
pub use notice::Notice;

use crate::{
    CHANGEOVER, Certificate, Chain, Decision, LONGEST_LIFE, Material, MaterialId, PublicKey,
    Roster, Signed, Trc, TrcId, TrustError, Validity,
};
use log::Log;
use revocations::Revocations;
use roots::Roots;

/// Far enough ahead to see past a root's replacement that has no grace period.
const LOOKAHEAD: Duration = CHANGEOVER.saturating_add(Duration::from_secs(1));

/// Verified TRCs, chains, decisions and rosters.
///
/// Signatures on these are checked once, when they are added. Whether they are in force is
/// judged at each question, for the time given.
#[derive(Clone, Debug, Default)]
pub struct TrustStore {
    home: Option<Isd>,
    /// The member whose folder it was filled from.
    pub(crate) me: Option<IsdAs>,
    domains: BTreeMap<Isd, Roots>,
    members: BTreeMap<IsdAs, Member>,
    /// The own member's signing keys in that folder.
    pub(crate) own_keys: Vec<(IsdAs, PublicKey)>,
    /// The keys of the chains that were dropped while their members had no trusted one.
    last_keys: BTreeMap<IsdAs, BTreeSet<PublicKey>>,
    /// The revocations of hosts in the own folder and those of withdrawn domains, which need no chain.
    saved_hosts: BTreeMap<(IsdAs, PublicKey), Decision>,
    /// Those of them that the operator has said. Only these count even if their key is revoked.
    said_hosts: BTreeSet<(IsdAs, PublicKey)>,
    /// Unchecked revocations of hosts by members of which no key was known, oldest first.
    unverifiable: VecDeque<Decision>,
    /// Whether it asks for no other member's revocations of hosts.
    pub(crate) forgoes_others_hosts: bool,
    log: Log,
    generation: u64,
    losses: u64,
    warnings: u64,
    /// How many warnings there had been when each domain had its last.
    warned_of: BTreeMap<Isd, u64>,
    /// When a key of each domain was last found superseded.
    superseded_at: BTreeMap<Isd, Wall>,
    lifted_at: Option<Wall>,
    signatures_checked: u64,
    next_change: Option<Wall>,
    keeps_ended: bool,
}

#[derive(Clone, Debug, Default)]
struct Member {
    chains: Vec<Chain>,
    ban: Option<Decision>,
    revocations: Revocations,
    /// When its ban or the lift came, unless it has had a trusted chain since the lift.
    away_since: Option<Wall>,
    /// When it got a chain again after that.
    returned_at: Option<Wall>,
    /// Whether its other keys were superseded as soon as its newest one came.
    warned: bool,
}

impl TrustStore {
    /// A store that trusts nothing.
    pub fn new() -> TrustStore {
        TrustStore::default()
    }

    /// The member's key, if a chain that is trusted `now` certifies it for all of `covering`.
    pub fn key(
        &self,
        isd_as: IsdAs,
        key_id: &[u8],
        covering: Validity,
        now: Wall,
    ) -> Result<&PublicKey, TrustError> {
        if self.is_banned(isd_as) {
            return Err(TrustError::Banned(isd_as));
        }
        let mut refusal = None;
        for chain in self.chains(isd_as).iter().filter(|chain| chain.key_id() == key_id) {
            refusal = match self.standing(chain, now) {
                Ok(_) if chain.validity().covers(covering) => return Ok(chain.key()),
                Ok(_) => Some(TrustError::NotCovered(isd_as, covering)),
                Err(error) => Some(error),
            };
        }
        Err(refusal.unwrap_or_else(|| self.why_no_chain(isd_as, key_id)))
    }

    /// Checks a message whose signer's key must be trusted `now`.
    pub fn verify(
        &self,
        message: &SignedMessage,
        associated: &[&[u8]],
        now: Wall,
    ) -> Result<Signed, TrustError> {
        let signed = Signed::parse(message)?;
        let key = self.key(signed.isd_as, &signed.key_id, Validity::at(now), now)?;
        signed.verify(key, associated)?;
        Ok(signed)
    }

    /// Checks a chain that need not be held, such as a TLS peer's.
    pub fn verify_chain(&self, chain: &Chain, now: Wall) -> Result<(), TrustError> {
        let isd_as = chain.isd_as();
        if self.is_banned(isd_as) {
            return Err(TrustError::Banned(isd_as));
        }
        let ca = self.roots(isd_as.isd())?.check_ca(chain.ca(), isd_as)?;
        if !self.chains(isd_as).contains(chain) && !chain.member().is_issued_by(&ca.cert) {
            return Err(TrustError::BadSignature(isd_as));
        }
        self.in_force(chain, Some(&ca), now).map(drop)
    }

    /// Whether a held chain that is trusted `now` certifies the same key for the same member.
    /// It checks no signature, and so suits a TLS peer at each use.
    pub fn vouches_for(&self, chain: &Chain, now: Wall) -> bool {
        let key = self.key(chain.isd_as(), chain.key_id(), Validity::at(now), now);
        key.is_ok_and(|key| key == chain.key())
    }

    /// The newest active TRC that vouches for a held chain, bans aside.
    pub fn standing(&self, chain: &Chain, now: Wall) -> Result<TrcId, TrustError> {
        self.in_force(chain, self.roots(chain.isd_as().isd())?.known_ca(chain.ca()), now)
    }

    /// The newest active TRC that vouches for the member's key.
    pub fn vouching_trc(&self, isd_as: IsdAs, key_id: &[u8], now: Wall) -> Option<TrcId> {
        let chains = self.chains(isd_as).iter().filter(|chain| chain.key_id() == key_id);
        let newest = chains.filter_map(|chain| self.standing(chain, now).ok()).max();
        newest.filter(|_| !self.is_banned(isd_as))
    }

    /// Whether the member's newest trusted chain, if it has one, is for one of `keys`.
    pub fn newest_is_for(&self, member: IsdAs, keys: &[PublicKey], now: Wall) -> Option<bool> {
        let trusted = self.chains(member).iter().filter(|chain| self.standing(chain, now).is_ok());
        let newest = trusted.map(|chain| (chain.validity().from, keys.contains(chain.key()))).max();
        newest.map(|(_, is_for_one)| is_for_one)
    }

    /// The last moment at which a held chain can be trusted, as far as is known.
    pub fn trusted_until(&self, chain: &Chain) -> Wall {
        let Some(roots) = self.domains.get(&chain.isd_as().isd()) else { return Wall(0) };
        let vouched = roots.known_ca(chain.ca()).map_or(Wall(0), roots::Ca::vouched_until);
        vouched.min(chain.validity().until).min(roots.revoked_at(chain.key()))
    }

    /// Whether the member has moved on from this key: within seconds, only another is trusted.
    pub fn is_superseded(&self, isd_as: IsdAs, key_id: &[u8], now: Wall) -> bool {
        let chains = self.chains(isd_as).iter();
        let lasts = |chain: &Chain| self.standing(chain, now + LOOKAHEAD).is_ok();
        chains.clone().any(|chain| chain.key_id() != key_id && lasts(chain))
            && !chains.clone().any(|chain| chain.key_id() == key_id && lasts(chain))
            && !self.is_banned(isd_as)
    }

    /// The last moment at which the key vouches for all of `covering`, if that is past or the key is
    /// superseded. A ban or a revocation leaves it no such moment, and gives the earliest time.
    pub fn key_ends(
        &self,
        isd_as: IsdAs,
        key_id: &[u8],
        covering: Validity,
        now: Wall,
    ) -> Option<Wall> {
        let latest = match self.key(isd_as, key_id, covering, now) {
            Ok(_) if !self.is_superseded(isd_as, key_id, now) => return None,
            Ok(_) => now + LOOKAHEAD,
            Err(TrustError::Banned(_)) => return Some(Wall(0)),
            Err(_) => now,
        };
        let chains = self.chains(isd_as).iter().filter(|chain| {
            chain.key_id() == key_id
                && chain.validity().covers(covering)
                && !self.rests_on_revoked(chain)
        });
        let ends = chains.map(|chain| self.trusted_until(chain));
        Some(ends.filter(|&end| end <= latest).max().unwrap_or_default())
    }

    /// When a member of the domain last moved on from a key, as far as this store has seen.
    pub fn last_superseded(&self, isd: Isd) -> Option<Wall> {
        self.superseded_at.get(&isd).copied()
    }

    /// When this store last took in the lifting of a ban, or the return of a domain.
    pub fn last_lifting(&self) -> Option<Wall> {
        self.lifted_at
    }

    /// The latest roster of the CA with this certificate.
    pub fn roster(&self, ca: &Certificate) -> Option<&Roster> {
        self.ca(ca)?.roster.as_ref()
    }

    /// The member's chains, in the order they came. Some may no longer be trusted.
    pub fn chains(&self, isd_as: IsdAs) -> &[Chain] {
        self.members.get(&isd_as).map_or(&[], |member| &member.chains)
    }

    /// The members of a domain that have a chain or a ban.
    pub fn members(&self, isd: Isd) -> impl Iterator<Item = IsdAs> {
        self.members.range(IsdAs::new(isd, 0)..=IsdAs::new(isd, u64::MAX)).map(|(&ia, _)| ia)
    }

    /// How many members, of all domains, have a chain or a ban.
    pub fn member_count(&self) -> usize {
        self.members.len()
    }

    /// The known domains.
    pub fn domains(&self) -> impl Iterator<Item = Isd> {
        self.domains.keys().copied()
    }

    /// A domain's TRCs, oldest first.
    pub fn trcs(&self, isd: Isd) -> &[Trc] {
        self.domains.get(&isd).map_or(&[], Roots::trcs)
    }

    /// The TRC of this name.
    pub fn trc(&self, id: TrcId) -> Option<&Trc> {
        self.trcs(id.isd).iter().find(|trc| trc.id() == id)
    }

    /// A domain's newest TRC that has started.
    pub fn latest(&self, isd: Isd, now: Wall) -> Option<&Trc> {
        Some(self.domains.get(&isd)?.latest(now))
    }

    /// A domain's cores, by its latest TRC.
    pub fn cores(&self, isd: Isd, now: Wall) -> &[IsdAs] {
        self.latest(isd, now).map_or(&[], |trc| &trc.payload().cores)
    }

    /// Whether this piece is held.
    pub fn holds(&self, id: MaterialId) -> bool {
        self.log.position(id).is_some()
    }

    /// The held pieces among `ids`, in an order in which they verify.
    pub fn select(&self, ids: impl IntoIterator<Item = MaterialId>) -> Vec<&Material> {
        self.log.select(ids)
    }

    /// The pieces added after the store was at `generation`, in an order in which they verify.
    pub fn since(&self, generation: u64) -> impl Iterator<Item = (MaterialId, &Material)> {
        self.log.after(generation)
    }

    /// Grows with every change, also one that time brings and [`TrustStore::tick`] notices.
    pub fn generation(&self) -> u64 {
        self.generation
    }

    /// Grows with those changes that may have ended the trust in some key. A renewal is none of
    /// them, nor is a rollover that keeps the keys.
    pub fn losses(&self) -> u64 {
        self.losses
    }

    /// Grows at the first sign of each loss: when a key is superseded, or else when it is lost.
    pub fn warnings(&self) -> u64 {
        self.warnings
    }

    /// The domains that it has warned of since [`TrustStore::warnings`] was at `warnings`.
    pub fn warned_of(&self, warnings: u64) -> impl Iterator<Item = Isd> {
        self.warned_of.iter().filter(move |(_, last)| **last > warnings).map(|(&isd, _)| isd)
    }

    /// How many pieces it has dropped.
    pub fn dropped(&self) -> u64 {
        self.log.removed
    }

    /// How many pieces it holds.
    pub fn piece_count(&self) -> usize {
        self.log.count()
    }

    /// How many signatures adding material has cost.
    pub fn signatures_checked(&self) -> u64 {
        self.signatures_checked
    }

    /// When [`TrustStore::tick`] next has something to do.
    pub fn next_change(&self) -> Wall {
        self.next_change.unwrap_or(Wall::NEVER)
    }

    /// The generation at which a held piece was added.
    pub(crate) fn position(&self, id: MaterialId) -> Option<u64> {
        self.log.position(id)
    }

    /// The held piece with this id.
    pub(crate) fn piece(&self, id: MaterialId) -> Option<&Material> {
        self.log.get(id)
    }

    /// The held TRC with these very bytes.
    pub(crate) fn parsed_trc(&self, raw: &[u8]) -> Option<&Trc> {
        self.domains.values().flat_map(Roots::trcs).find(|trc| trc.raw() == raw)
    }

    /// The held CA certificate with these very bytes.
    pub(crate) fn parsed_ca(&self, raw: &[u8]) -> Option<&Certificate> {
        self.domains.values().flat_map(Roots::cas).map(|ca| &ca.cert).find(|ca| ca.raw() == raw)
    }

    fn roots(&self, isd: Isd) -> Result<&Roots, TrustError> {
        self.domains.get(&isd).ok_or(TrustError::UnknownDomain(isd))
    }

    /// The latest rosters of the domain's trusted CAs.
    fn rosters(&self, isd: Isd, now: Wall) -> impl Iterator<Item = &Roster> {
        let cas = self.domains.get(&isd).into_iter().flat_map(Roots::cas);
        let trusted = cas.filter(move |ca| {
            ca.vouching_trc(now).is_some()
                && ca.cert.validity().contains(now)
                && !self.is_revoked(isd, ca.cert.key())
        });
        trusted.filter_map(|ca| ca.roster.as_ref())
    }

    fn ca(&self, cert: &Certificate) -> Option<&roots::Ca> {
        self.domains.get(&cert.isd_as()?.isd())?.known_ca(cert)
    }

    /// Counts a loss if some held chain has ended, and no other vouches for all that it did.
    fn look_for_losses(&mut self, now: Wall) {
        let is_lost = |chain: &Chain| {
            let Validity { from, until } = chain.validity();
            // Nothing signed before that is still alive.
            let needed = Validity { from: from.max(now - LONGEST_LIFE), until };
            from <= now
                && self.standing(chain, now).is_err()
                && self.key(chain.isd_as(), chain.key_id(), needed, now).is_err()
        };
        let (mut lost, mut unwarned) = (false, BTreeSet::new());
        for Member { chains, warned, .. } in self.members.values() {
            for chain in chains.iter().filter(|chain| is_lost(chain)) {
                lost = true;
                if !(*warned && self.is_superseded(chain.isd_as(), chain.key_id(), now)) {
                    unwarned.insert(chain.isd_as().isd());
                }
            }
        }
        self.losses += u64::from(lost);
        unwarned.into_iter().for_each(|isd| self.warn_of(isd));
    }

    fn count_loss(&mut self, isd: Isd) {
        self.losses += 1;
        self.warn_of(isd);
    }

    fn warn_of(&mut self, isd: Isd) {
        self.warnings += 1;
        self.warned_of.insert(isd, self.warnings);
    }

    fn in_force(
        &self,
        chain: &Chain,
        ca: Option<&roots::Ca>,
        now: Wall,
    ) -> Result<TrcId, TrustError> {
        if self.rests_on_revoked(chain) {
            return Err(TrustError::Revoked(chain.isd_as()));
        }
        if !chain.validity().contains(now) {
            return Err(TrustError::NotValidNow(chain.isd_as(), chain.validity(), now));
        }
        ca.and_then(|ca| ca.vouching_trc(now)).ok_or(TrustError::NoActiveTrc(chain.isd_as()))
    }
}
