//! A member's own keys, and the trust material that its operator installed.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::sync::Arc;

use tessa_clock::Wall;
use tessa_wire::Isd;

use crate::{
    Chain, Decision, FormatError, Grant, Past, PrivateKey, PublicKey, Signer, Subject, Trc, TrcId,
    TrustError, TrustStore, Validity,
};

/// What a member starts from. All later TRCs and chains come over the network.
#[derive(Clone, Debug)]
pub struct Credentials {
    /// The TRCs in `certs/`.
    pub trcs: Vec<Trc>,
    /// The bans, revocations and admissions in `certs/`.
    pub decisions: Vec<Decision>,
    /// The revocations of hosts there that only the network has told of.
    pub fetched: Vec<Decision>,
    /// The folder's administrative acts. A host's has none.
    pub past: Arc<Past>,
    pub(crate) keys: Keys,
    /// What a host goes by while its last grants are revoked, since their folder knew of no predecessor.
    pub(crate) spare: Option<Keys>,
    /// The chains that its CA's operator has issued to others. They may be for keys that another CA has
    /// retired, so they are not added with the rest.
    pub issued: Vec<Chain>,
    /// Its installed chains.
    pub(crate) chains: Vec<Chain>,
    /// Signs while no chain is trusted, which is enough to ask neighbours for a newer one.
    pub(crate) installed: Signer,
}

/// What a revocation says: a host's key, perhaps an address, and when.
type Revoked<'a> = (&'a PublicKey, Option<IpAddr>, Wall);

/// The private keys in a folder.
#[derive(Clone, Debug)]
pub(crate) enum Keys {
    /// The signing key and those that will replace it, in order.
    Member(Vec<PrivateKey>),
    /// A host's key, with a grant from each of those, in the same order.
    Host(PrivateKey, Vec<Grant>),
}

impl Keys {
    /// The place among the member's keys of the one that `chain` certifies.
    pub fn place(&self, chain: &Chain) -> Option<usize> {
        match self {
            Keys::Member(keys) => keys.iter().position(|key| key.public() == chain.key()),
            Keys::Host(_, grants) => grants.iter().position(|grant| grant.names(chain.key())),
        }
    }

    /// That place, and a signer that rests on `chain`.
    pub fn signer(&self, chain: &Chain, trc: TrcId) -> Option<(usize, Signer)> {
        let (place, chain) = (self.place(chain)?, chain.clone());
        let signer = match self {
            Keys::Member(keys) => Signer::new(keys[place].clone(), chain, trc),
            Keys::Host(key, grants) => {
                Signer::of_host(key.clone(), grants[place].clone(), chain, trc)
            }
        };
        Some((place, signer))
    }
}

impl Credentials {
    /// A store that holds the installed material.
    pub fn trust_store(&self, now: Wall) -> Result<TrustStore, TrustError> {
        let mut store = TrustStore::new();
        self.add_to(&mut store, now)?;
        Ok(store)
    }

    /// Adds the installed material. After an error, it has added all that is sound.
    pub fn add_to(&self, store: &mut TrustStore, now: Wall) -> Result<(), TrustError> {
        store.set_home(self.installed.isd_as().isd());
        store.me = Some(self.installed.isd_as());
        self.name_keys(store);
        let installed = store.install(&self.trcs, now);
        // A host fills its own folder, so nothing there is the operator's word.
        let said = matches!(self.keys, Keys::Member(_));
        let chains = store.add_saved(&self.chains, &[], now);
        let decisions = store.add_saved_decisions(&self.decisions, said, now);
        installed.and(chains).and(decisions).and(store.add_fetched(&self.fetched, now))
    }

    /// The signer with the best trusted chain in `store` for one of the member's keys: by the
    /// newest TRC, then the latest issued. One that is still being [made known](crate::Notice) comes last.
    /// Ask again whenever the store's generation has grown.
    pub fn signer(&self, store: &TrustStore, now: Wall) -> Signer {
        let isd_as = self.installed.isd_as();
        let notice = store.notice(isd_as.isd(), now);
        let is_revoked =
            || self.installed.grant().is_some_and(|it| store.is_grant_revoked(isd_as, it));
        let keys = self.spare.as_ref().filter(|_| is_revoked()).unwrap_or(&self.keys);
        let usable = store.chains(isd_as).iter().filter_map(|chain| {
            let (key, signer) = keys.signer(chain, store.latest(isd_as.isd(), now)?.id())?;
            let valid = chain.validity();
            let is_known = notice.is_none_or(|it| !it.holds_back(chain, now));
            Some((
                (is_known, store.standing(chain, now).ok()?, valid.from, key, valid.until),
                signer,
            ))
        });
        let best = usable.max_by_key(|&(order, _)| order);
        best.map_or_else(|| self.installed.clone(), |(_, signer)| signer)
    }

    fn name_keys(&self, store: &mut TrustStore) {
        let own = |key: &PrivateKey| (self.installed.isd_as(), key.public().clone());
        store.own_keys = self.keys().iter().map(own).collect();
    }

    /// The revocation of a `host`'s key, signed by the member's keys. Those that it encloses follow
    /// it, for replicas that know only one of the other keys.
    pub fn revoke_host(
        &self,
        host: &PublicKey,
        store: &TrustStore,
        now: Wall,
    ) -> Result<Vec<Decision>, FormatError> {
        self.revoke((host, None, now), store, now)
    }

    /// The same for every key that an address has had by `at`. It names a key that nobody has,
    /// so that earlier releases pass it on.
    pub fn revoke_address(
        &self,
        ip: IpAddr,
        at: Wall,
        store: &TrustStore,
        now: Wall,
    ) -> Result<Vec<Decision>, FormatError> {
        self.revoke((PrivateKey::generate().public(), Some(ip.to_canonical()), at), store, now)
    }

    fn revoke(
        &self,
        what: Revoked,
        store: &TrustStore,
        now: Wall,
    ) -> Result<Vec<Decision>, FormatError> {
        let whole = self.sign_revocation(what, None, store, now)?;
        let enclosed = self.keys().iter().filter_map(|key| whole.enclosed_by(key.public()));
        Ok([whole.clone()].into_iter().chain(enclosed).collect())
    }

    /// Has the key in use sign the member's lasting revocations, which may be from before it was made.
    /// The other keys sign only those that the operator has said.
    pub fn revoke_hosts_again(&self, store: &mut TrustStore, now: Wall) {
        self.sign_revocations_again(store, true, now);
    }

    /// The same. Unless the store `has_news`, it leaves those that a key outside this folder has said,
    /// which may have been revoked meanwhile.
    pub fn sign_revocations_again(&self, store: &mut TrustStore, has_news: bool, now: Wall) {
        self.name_keys(store);
        let me = self.installed.isd_as();
        let again = store.lasting_revocations(me).filter_map(|it| {
            let Subject::Host(_, host) = &it.subject else { return None };
            let is_own = || self.keys().iter().any(|key| key.public().id() == it.key_id());
            (has_news || store.operator_has_said(it) || is_own()).then_some(())?;
            let heard = Some(it).filter(|it| !store.operator_has_said(it));
            self.sign_revocation((host, it.address, it.decided_at), heard, store, now).ok()
        });
        for revocation in Vec::from_iter(again) {
            // It fails while every key is revoked, and is tried again with the next one.
            drop(store.add_decision(revocation, now));
        }
    }

    /// Signs with the key in use. Unless it repeats one that was only `heard` of, the next keys follow it,
    /// and then the earlier ones.
    fn sign_revocation(
        &self,
        (host, address, at): Revoked,
        heard: Option<&Decision>,
        store: &TrustStore,
        now: Wall,
    ) -> Result<Decision, FormatError> {
        let (signer, me) = (self.signer(store, now), self.installed.isd_as());
        let in_use = self.keys().iter().position(|key| key.public() == signer.public());
        let (earlier, later) = self.keys().split_at(in_use.unwrap_or(0));
        let sound = later.iter().chain(earlier.iter().rev());
        let sound = Vec::from_iter(sound.filter(|key| !store.is_revoked(me.isd(), key.public())));
        let (Some((first, others)), Some(trc)) = (sound.split_first(), store.trcs(me.isd()).last())
        else {
            return Decision::revoke_host(host, &signer, at);
        };
        let id = first.public().id();
        let id = if first.public() == signer.public() { signer.key_id() } else { &id };
        let others = if heard.is_none() { others } else { &[] };
        let heritage = heard.map(|it| it.bequest(first.public(), store)).unwrap_or_default();
        Decision::revoke_host_with(
            (me, host, address),
            (first, id),
            (others, &heritage),
            trc.id(),
            at,
        )
    }

    /// Lets `key` vouch for the endpoints at `ip`. There is a grant from each of the member's keys,
    /// so the host carries on when the member moves to its next key.
    pub fn grant(
        &self,
        key: &PublicKey,
        ip: IpAddr,
        time: Validity,
    ) -> Result<Vec<Grant>, FormatError> {
        self.grant_successor(key, ip, time, Wall(0))
    }

    /// The same for a key that [`succeeds`](Grant::succeeds) those that the address has had.
    pub fn grant_successor(
        &self,
        key: &PublicKey,
        ip: IpAddr,
        time: Validity,
        succeeds: Wall,
    ) -> Result<Vec<Grant>, FormatError> {
        let sign = |by| Grant::sign((self.installed.isd_as(), by), (key, ip), time, succeeds);
        self.keys().iter().map(sign).collect()
    }

    /// The signer for the chain in the member's folder, trusted or not.
    pub fn installed_signer(&self) -> &Signer {
        &self.installed
    }

    /// The signing key and those that will replace it. A host's folder has none.
    pub fn keys(&self) -> &[PrivateKey] {
        match &self.keys {
            Keys::Member(keys) => keys,
            Keys::Host(..) => &[],
        }
    }
}

impl TrustStore {
    /// Adds a folder's chains and decisions. Chains that are no longer trusted are passed over,
    /// since newer ones will come, and so are decisions whose TRC is yet to come. A damaged decision
    /// is an error, and the others are added all the same.
    pub fn add_saved(
        &mut self,
        chains: &[Chain],
        decisions: &[Decision],
        now: Wall,
    ) -> Result<(), TrustError> {
        chains.iter().for_each(|chain| drop(self.add_chain(chain.clone(), now)));
        self.add_saved_decisions(decisions, true, now)
    }

    /// Adds a folder's revocations of hosts that only the network has told of. They end with their keys.
    pub fn add_fetched(&mut self, revocations: &[Decision], now: Wall) -> Result<(), TrustError> {
        self.add_saved_decisions(revocations, false, now)
    }

    fn add_saved_decisions(
        &mut self,
        decisions: &[Decision],
        said: bool,
        now: Wall,
    ) -> Result<(), TrustError> {
        let mut result = Ok(());
        for decision in decisions {
            if let Err(TrustError::BadSignature(_)) = self.add_saved_decision(decision, said, now) {
                result = Err(TrustError::DamagedDecision(decision.subject.to_string()));
            }
        }
        result
    }

    /// Adds an operator's TRCs. Of each domain's newest base, the oldest TRC is pinned and the rest
    /// must verify as its updates. Those that the own domain has overruled are passed over.
    pub fn install(&mut self, trcs: &[Trc], now: Wall) -> Result<(), TrustError> {
        let mut by_domain: BTreeMap<Isd, Vec<&Trc>> = BTreeMap::new();
        trcs.iter().for_each(|trc| by_domain.entry(trc.id().isd).or_default().push(trc));
        let mut result = Ok(());
        for (isd, mut line) in by_domain {
            line.sort_by_key(|trc| trc.id());
            result = result.and(self.install_line(isd, &line, now));
            self.remember(isd, &line);
        }
        result
    }

    fn install_line(&mut self, isd: Isd, line: &[&Trc], now: Wall) -> Result<(), TrustError> {
        let Some(newest) = line.last().map(|trc| trc.id()) else { return Ok(()) };
        if self.is_settled(isd) {
            line.iter().for_each(|&trc| drop(self.add_trc(trc.clone(), now)));
            return Ok(());
        }
        // A folder from a backup must not undo a trust reset.
        let is_later = |held: &Trc| held.id().base > newest.base;
        if self.home() == Some(isd) && self.trcs(isd).iter().any(is_later) {
            return Err(TrustError::Conflict(newest));
        }
        let mut line = line.iter().filter(|trc| trc.id().base == newest.base).copied().cloned();
        line.next().map_or(Ok(()), |oldest| self.pin(oldest, now))?;
        line.try_for_each(|update| self.add_trc(update, now).map(drop))
    }
}
