//! Whose word a list of services is, through changes of its member's key.
//!
//! The operator's folder has the next keys, and a replica's thief does not. So those *endorse* what the operator
//! publishes. A key takes over a list that it has endorsed as its own, and any other with its [`Heritage`].

use prost::Message;
use tessa_clock::Wall;
use tessa_proto::tessa::trust::{Enclosed, Enclosure};

use super::Entry;
use crate::decision::{MAX_ENCLOSED, hint};
use crate::heritage::Heritage;
use crate::{FormatError, PrivateKey, PublicKey, Signer, TrustStore};

/// Keeps the signature from meaning anything else, and carries the version.
const CONTEXT: &[u8] = b"tessa names endorsement 1";

impl Entry {
    /// The operator's own list under another key. It keeps its time, and so overrides nothing that was decided later.
    pub fn signed_again(&self, signer: &Signer, now: Wall) -> Result<Entry, FormatError> {
        self.with(self.endorsements(), Heritage::default(), signer, self.after(now))
    }

    /// The same for a list that only the network has told of.
    pub fn taken_over(
        &self,
        signer: &Signer,
        trust: &TrustStore,
        now: Wall,
    ) -> Result<Entry, FormatError> {
        self.with(self.endorsements(), self.bequest(signer, trust), signer, self.after(now))
    }

    /// This new list of the `signer`'s, endorsed by those of the folder's `keys` that come after it. If it
    /// `adopts` more of another list than the operator has said, it is worth no more than that one.
    pub fn endorsed(
        &self,
        (signer, keys): (&Signer, &[PrivateKey]),
        adopts: Option<&Entry>,
        trust: &TrustStore,
    ) -> Result<Entry, FormatError> {
        let next = keys.iter().skip_while(|key| key.public() != signer.public()).skip(1);
        let willing = next.filter(|key| adopts.is_none_or(|it| it.is_endorsed_by(key.public())));
        let endorse = |key: &PrivateKey| Enclosure {
            key: hint(&key.public().id()),
            signature: key.sign([CONTEXT, self.body()]).into(),
        };
        let heritage = adopts.map(|it| it.bequest(signer, trust)).unwrap_or_default();
        let endorsements = willing.take(MAX_ENCLOSED).map(endorse).collect();
        self.with(endorsements, heritage, signer, self.head().signed_at)
    }

    /// Whether whoever published it had this `key` too.
    pub fn is_endorsed_by(&self, key: &PublicKey) -> bool {
        let mut named = self.endorsements().into_iter().filter(|it| it.key == hint(&key.id()));
        named.any(|it| key.verifies(key.hash(), [CONTEXT, self.body()], &it.signature))
    }

    /// Whether it may be the word of a revoked key's thief.
    pub fn is_by_revoked_key(&self, trust: &TrustStore) -> bool {
        self.head().heritage.is_revoked(self.signed_by(), trust)
            || trust.is_by_revoked_key(self.signed_by(), |key| self.verify(key).is_ok())
    }

    fn bequest(&self, heir: &Signer, trust: &TrustStore) -> Heritage {
        if self.is_endorsed_by(heir.public()) {
            return Heritage::default();
        }
        Heritage::passed_on(self.signed(), heir.public(), trust, |key| self.verify(key).is_ok())
    }

    fn endorsements(&self) -> Vec<Enclosure> {
        let enclosed = Enclosed::decode(self.signed().metadata.clone()).unwrap_or_default();
        enclosed.signatures.into_iter().take(MAX_ENCLOSED).collect()
    }

    /// A list at its size limit goes without endorsements.
    fn with(
        &self,
        signatures: Vec<Enclosure>,
        Heritage(heritage): Heritage,
        signer: &Signer,
        at: Wall,
    ) -> Result<Entry, FormatError> {
        let sign = |signatures| {
            let enclosed = Enclosed { signatures, heritage: heritage.clone() };
            self.under_header(enclosed.encode_to_vec().into(), signer, at)
        };
        sign(signatures).or_else(|_| sign(Vec::new()))
    }
}
