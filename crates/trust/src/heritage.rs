//! The keys on whose word alone a later key has signed something again.
//!
//! A member's next key takes over what the last one has said, and nobody may know yet that this one was stolen.
//! So the copy names the keys that it has passed through, and ends as soon as one of them is revoked.

use prost::Message;
use tessa_proto::tessa::trust::Enclosed;
use tessa_wire::IsdAs;

use crate::decision::{Hint, hint};
use crate::{PublicKey, Signed, TrustStore};

/// Past this the earliest key is forgotten. A thief can fill the list, but not ahead of its own key.
const MAX_KEYS: usize = 8;

/// Those keys, the latest first. It is empty for what the signer's own operator has said.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Heritage(pub Vec<Hint>);

impl Heritage {
    pub fn of(signed: &Signed) -> Heritage {
        let mut keys = Enclosed::decode(signed.metadata.clone()).unwrap_or_default().heritage;
        keys.truncate(MAX_KEYS);
        Heritage(keys)
    }

    /// That of the `heir`'s copy. A CA may give a key any name, so the signer is told by what it `has_signed`.
    pub fn passed_on(
        signed: &Signed,
        heir: &PublicKey,
        trust: &TrustStore,
        has_signed: impl Fn(&PublicKey) -> bool,
    ) -> Heritage {
        let Heritage(mut keys) = Heritage::of(signed);
        if !has_signed(heir) {
            let mut known = trust.chains(signed.isd_as).iter().map(|chain| chain.key());
            let signer = known.find(|key| has_signed(key));
            keys.insert(0, signer.map_or(hint(&signed.key_id), |key| hint(&key.id())));
            keys.truncate(MAX_KEYS);
        }
        Heritage(keys)
    }

    pub fn is_revoked(&self, member: IsdAs, trust: &TrustStore) -> bool {
        !self.0.is_empty()
            && trust.is_by_revoked_key(member, |key| self.0.contains(&hint(&key.id())))
    }
}
