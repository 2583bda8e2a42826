//! A member's own keys, and the trust material that its operator installed.

use std::collections::BTreeMap;

use tessa_clock::Wall;
use tessa_wire::Isd;

use crate::{Ban, Chain, PrivateKey, Signer, Trc, TrustError, TrustStore};

/// What a member starts from. All later TRCs and chains come over the network.
#[derive(Clone, Debug)]
pub struct Credentials {
    /// The TRCs in `certs/`.
    pub trcs: Vec<Trc>,
    /// The bans that this member signed.
    pub bans: Vec<Ban>,
    /// The signing key and those that will replace it, in order.
    pub(crate) keys: Vec<PrivateKey>,
    /// Its installed chains and, for a CA, those that its operator issued.
    pub(crate) chains: Vec<Chain>,
    /// Signs while no chain is trusted, which is enough to ask neighbours for a newer one.
    pub(crate) installed: Signer,
}

impl Credentials {
    /// A store that holds the installed material.
    pub fn trust_store(&self, now: Wall) -> Result<TrustStore, TrustError> {
        let mut store = TrustStore::new();
        self.add_to(&mut store, now)?;
        Ok(store)
    }

    /// Adds the installed material. Chains and bans that are no longer trusted are passed over,
    /// since newer ones will come.
    pub fn add_to(&self, store: &mut TrustStore, now: Wall) -> Result<(), TrustError> {
        store.install(&self.trcs, now)?;
        self.bans.iter().for_each(|ban| drop(store.add_ban(ban.clone(), now)));
        self.chains.iter().for_each(|chain| drop(store.add_chain(chain.clone(), now)));
        Ok(())
    }

    /// The signer with the best trusted chain in `store` for one of the member's keys: by the
    /// newest TRC, then the latest issued. Ask again whenever the store's generation has grown.
    pub fn signer(&self, store: &TrustStore, now: Wall) -> Signer {
        let isd_as = self.installed.isd_as();
        let usable = store.chains(isd_as).iter().filter_map(|chain| {
            let key = self.keys.iter().position(|key| key.public() == chain.key())?;
            let valid = chain.validity();
            Some(((store.standing(chain, now).ok()?, valid.from, key, valid.until), key, chain))
        });
        match (usable.max_by_key(|&(order, ..)| order), store.latest(isd_as.isd(), now)) {
            (Some((_, key, chain)), Some(trc)) => {
                Signer::new(self.keys[key].clone(), chain.clone(), trc.id())
            }
            _ => self.installed.clone(),
        }
    }

    /// The signer for the chain in the member's folder, trusted or not.
    pub fn installed_signer(&self) -> &Signer {
        &self.installed
    }

    /// The signing key and those that will replace it.
    pub fn keys(&self) -> &[PrivateKey] {
        &self.keys
    }
}

impl TrustStore {
    /// Adds an operator's TRCs. Of each domain's newest base, the oldest TRC is pinned and the rest
    /// must verify as its updates.
    pub fn install(&mut self, trcs: &[Trc], now: Wall) -> Result<(), TrustError> {
        let mut by_domain: BTreeMap<Isd, Vec<&Trc>> = BTreeMap::new();
        trcs.iter().for_each(|trc| by_domain.entry(trc.id().isd).or_default().push(trc));
        for mut line in by_domain.into_values() {
            line.sort_by_key(|trc| trc.id());
            let base = line.last().map(|trc| trc.id().base);
            let mut line = line.into_iter().filter(|trc| Some(trc.id().base) == base).cloned();
            line.next().map_or(Ok(()), |oldest| self.pin(oldest, now))?;
            line.try_for_each(|update| self.add_trc(update, now).map(drop))?;
        }
        Ok(())
    }
}
