//! Whose word a list of services is, through changes of its member's key.
//!
//! The operator's folder has the next keys, and a replica's thief does not. So those *endorse* what the operator
//! publishes. A key takes over a list that it has endorsed as its own, and any other with its [`Heritage`].

use std::sync::Arc;
use std::time::Duration;

use prost::Message;
use tessa_clock::Wall;
use tessa_proto::tessa::trust::{Enclosed, Enclosure};

use super::{Entry, Instance, Name, Services};
use crate::decision::{MAX_ENCLOSED, hint};
use crate::heritage::Heritage;
use crate::{FormatError, PrivateKey, PublicKey, Signer, TrustStore};

/// Keeps the signature from meaning anything else, and carries the version.
const CONTEXT: &[u8] = b"tessa names endorsement 1";

impl Entry {
    /// The operator's own list under another key. It keeps its time, and so overrides nothing that was decided later.
    pub fn signed_again(&self, signer: &Signer, now: Wall) -> Result<Entry, FormatError> {
        let signatures = self.enclosed().signatures;
        self.with(Enclosed { signatures, ..Default::default() }, signer, self.after(now))
    }

    /// The same for a list that only the network has told of.
    pub fn taken_over(
        &self,
        signer: &Signer,
        trust: &TrustStore,
        now: Wall,
    ) -> Result<Entry, FormatError> {
        let mut enclosed = Enclosed { heritage: self.bequest(signer, trust).0, ..self.enclosed() };
        let is_passed_on = !enclosed.said.is_empty() && self.verify(signer.public()).is_err();
        enclosed.said_rests_on = enclosed.said_rests_on.saturating_add(is_passed_on.into());
        self.with(enclosed, signer, self.after(now))
    }

    /// Those of its services that its publisher has said, if only the others rest on a revoked key.
    pub fn said_part(&self, signer: &Signer, trust: &TrustStore) -> Option<Entry> {
        let at = self.decided_at() - Duration::from_nanos(1);
        let Enclosed { mut heritage, said, said_rests_on, .. } =
            self.taken_over(signer, trust, at).ok()?.enclosed();
        heritage.truncate(said_rests_on as usize);
        let is_said =
            |place: usize| said.get(place / 8).is_some_and(|it| it >> (place % 8) & 1 == 1);
        let services = self.services()?.clone().into_iter().enumerate();
        let services = services.filter(|it| is_said(it.0)).map(|it| it.1).collect();
        let part = Entry::remnant(&services, Heritage(heritage), signer, at).ok()?;
        let is_by_thief = trust.is_by_revoked_key(self.signed_by(), |key| self.verify(key).is_ok());
        (!said.is_empty() && !is_by_thief && !part.is_by_revoked_key(trust)).then_some(part)
    }

    /// Whether it has a service that `other` has moved or removed.
    pub fn is_disputed_by(&self, other: &Entry) -> bool {
        self.services().into_iter().flatten().any(|service| !other.lists(service))
    }

    /// Those services of this list of the `signer`'s on which the `others` agree. It overrides every copy of the whole.
    pub fn undisputed_part(
        &self,
        others: &[&Entry],
        signer: &Signer,
    ) -> Result<Entry, FormatError> {
        let mut services = self.services().cloned().unwrap_or_default();
        services.retain(|name, instances| others.iter().all(|it| it.lists((name, instances))));
        let at = self.decided_at() + Duration::from_nanos(1);
        Entry::remnant(&services, self.head().heritage.clone(), signer, at)
    }

    /// Whether it is such a part of another list, and so no new word of the operator's.
    pub fn is_remnant(&self) -> bool {
        self.enclosed().remnant
    }

    /// This new list of the `signer`'s, endorsed by those of the folder's `keys` that come after it. If it
    /// `adopts` more of another list than the operator has `said`, the rest is worth no more than that one.
    pub fn endorsed(
        &self,
        (signer, keys): (&Signer, &[PrivateKey]),
        (adopts, said): (Option<&Entry>, &Services),
        trust: &TrustStore,
    ) -> Result<Entry, FormatError> {
        let next = keys.iter().skip_while(|key| key.public() != signer.public()).skip(1);
        let willing = next.filter(|key| adopts.is_none_or(|it| it.is_endorsed_by(key.public())));
        let endorse = |key: &PrivateKey| Enclosure {
            key: hint(&key.public().id()),
            signature: key.sign([CONTEXT, self.body()]).into(),
        };
        let heritage = adopts.map(|it| it.bequest(signer, trust)).unwrap_or_default();
        let signatures = willing.take(MAX_ENCLOSED).map(endorse).collect();
        let services = Vec::from_iter(adopts.and(self.services()).into_iter().flatten());
        let bits = services.chunks(8).map(|eight| {
            let is_said = eight.iter().map(|&(name, it)| said.get(name) == Some(it));
            is_said.rev().fold(0, |bits, bit| bits << 1 | u8::from(bit))
        });
        let (heritage, said) = (heritage.0, bits.collect());
        let enclosed = Enclosed { signatures, heritage, said, ..Default::default() };
        self.with(enclosed, signer, self.head().signed_at)
    }

    /// Whether it has any endorsement, true or not.
    pub fn claims_endorsements(&self) -> bool {
        !self.enclosed().signatures.is_empty()
    }

    /// Whether whoever published it had this `key` too.
    pub fn is_endorsed_by(&self, key: &PublicKey) -> bool {
        let mut named =
            self.enclosed().signatures.into_iter().filter(|it| it.key == hint(&key.id()));
        named.any(|it| key.verifies(key.hash(), [CONTEXT, self.body()], &it.signature))
    }

    /// Whether it may be the word of a revoked key's thief.
    pub fn is_by_revoked_key(&self, trust: &TrustStore) -> bool {
        self.head().heritage.is_revoked(self.signed_by(), trust)
            || trust.is_by_revoked_key(self.signed_by(), |key| self.verify(key).is_ok())
    }

    fn lists(&self, (name, instances): (&Name, &Arc<[Instance]>)) -> bool {
        self.services().is_some_and(|it| it.get(name) == Some(instances))
    }

    fn remnant(
        services: &Services,
        Heritage(heritage): Heritage,
        signer: &Signer,
        at: Wall,
    ) -> Result<Entry, FormatError> {
        let enclosed = Enclosed { heritage, remnant: true, ..Default::default() };
        Entry::list(services, at, signer)?.with(enclosed, signer, at)
    }

    fn bequest(&self, heir: &Signer, trust: &TrustStore) -> Heritage {
        if self.is_endorsed_by(heir.public()) {
            return Heritage::default();
        }
        Heritage::passed_on(self.signed(), heir.public(), trust, |key| self.verify(key).is_ok())
    }

    fn enclosed(&self) -> Enclosed {
        let mut enclosed = Enclosed::decode(self.signed().metadata.clone()).unwrap_or_default();
        enclosed.signatures.truncate(MAX_ENCLOSED);
        enclosed.said.truncate(self.services().map_or(0, |it| it.len().div_ceil(8)));
        enclosed
    }

    /// A list at its size limit goes without endorsements.
    fn with(&self, enclosed: Enclosed, signer: &Signer, at: Wall) -> Result<Entry, FormatError> {
        let sign = |it: &Enclosed| self.under_header(it.encode_to_vec().into(), signer, at);
        sign(&enclosed).or_else(|_| sign(&Enclosed { signatures: Vec::new(), ..enclosed }))
    }
}
