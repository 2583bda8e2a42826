//! A member's revocation of a host, which each of the keys that sign grants has signed.
//!
//! Nobody else knows a member's next keys, so their signatures travel in the header of the one by the
//! key in use. Whoever holds that can put together the next key's revocation once that key has a
//! chain. That one in turn encloses the rest. `journal/lasting-revocations.md` has the other designs.

use std::net::IpAddr;

use bytes::Bytes;
use prost::Message;
use tessa_clock::Wall;
use tessa_proto::proto::crypto::v1::SignedMessage;
use tessa_proto::tessa::trust::{DecisionBody, Enclosed, Enclosure};
use tessa_wire::IsdAs;

use super::{Decision, Subject};
use crate::grant::{Grant, write_ip};
use crate::heritage::Heritage;
use crate::{FormatError, PrivateKey, PublicKey, Signer, TrcId, TrustStore, signed};

/// So many signatures by P-256 keys fit beside the first in the 512 bytes that a decision may have.
pub(crate) const MAX_ENCLOSED: usize = 3;

/// The first bytes of a key's identifier. It spares a signature check with every other key.
pub(crate) type Hint = u32;

pub(crate) fn hint(key_id: &[u8]) -> Hint {
    key_id.first_chunk().map_or(0, |&bytes| Hint::from_be_bytes(bytes))
}

impl Decision {
    /// Has one key of a member revoke every grant to the `host`'s key.
    pub fn revoke_host(host: &PublicKey, by: &Signer, at: Wall) -> Result<Decision, FormatError> {
        let subject = Subject::Host(by.isd_as(), host.clone());
        let message = by.sign(&subject.body(false, at).encode_to_vec(), &[subject.context()], at);
        Decision::parse(&message.encode_to_vec())
    }

    /// The same by the key that is called `key_id`, with the signatures of as many `others` as fit.
    pub(crate) fn revoke_host_with(
        (member, host, address): (IsdAs, &PublicKey, Option<IpAddr>),
        (key, key_id): (&PrivateKey, &[u8]),
        (others, heritage): (&[&PrivateKey], &Heritage),
        trc: TrcId,
        at: Wall,
    ) -> Result<Decision, FormatError> {
        let subject = Subject::Host(member, host.clone());
        let address = address.map(write_ip).unwrap_or_default();
        let body = DecisionBody { address, ..subject.body(false, at) }.encode_to_vec();
        let sign = |key: &PrivateKey, key_id: &[u8], metadata| {
            let name = signed::name_key(member, key_id, trc);
            signed::sign(key, &name, metadata, &body, &[subject.context()], at)
        };
        let mut others = &others[..others.len().min(MAX_ENCLOSED)];
        loop {
            let mut enclosed = Vec::new();
            for other in others.iter().rev() {
                let id = other.public().id();
                let signature = sign(other, &id, metadata(&enclosed, &[])).signature;
                enclosed.insert(0, Enclosure { key: hint(&id), signature });
            }
            let message = sign(key, key_id, metadata(&enclosed, &heritage.0));
            match (Decision::parse(&message.encode_to_vec()), others) {
                (Err(FormatError::TooLarge { .. }), [fewer @ .., _]) => others = fewer,
                (signed, _) => return signed,
            }
        }
    }

    /// Whether it ends this grant of its member's.
    pub fn ends(&self, grant: &Grant) -> bool {
        matches!(&self.subject, Subject::Host(_, key) if *key == grant.key)
            || self.address == Some(grant.ip) && grant.succeeds < self.decided_at
    }

    /// Whether it claims to be signed by more than one.
    pub fn is_by_several_keys(&self) -> bool {
        !self.enclosures().is_empty()
    }

    /// The keys that it claims to be signed by, its own first.
    pub(crate) fn signers(&self) -> Vec<Hint> {
        let enclosed = self.enclosures().into_iter().map(|it| it.key);
        [hint(self.key_id())].into_iter().chain(enclosed).collect()
    }

    /// Whether it is to take the place of `other`, by the same key.
    pub(crate) fn adds_signers_to(&self, other: &Decision) -> bool {
        // An earlier release signs one again without its address.
        let worth = |it: &Decision| {
            (it.address.is_some(), it.heritage().0.is_empty(), !it.enclosures().is_empty())
        };
        worth(self) > worth(other)
    }

    pub(crate) fn heritage(&self) -> Heritage {
        Heritage::of(&self.signed)
    }

    /// That of a copy by the `heir`.
    pub(crate) fn bequest(&self, heir: &PublicKey, trust: &TrustStore) -> Heritage {
        if self.enclosed_by(heir).is_some_and(|it| it.verify(heir).is_ok()) {
            return Heritage::default();
        }
        Heritage::passed_on(&self.signed, heir, trust, |key| self.verify(key).is_ok())
    }

    /// The revocation by `key` that it claims to enclose. That signature is yet to be checked.
    pub(crate) fn enclosed_by(&self, key: &PublicKey) -> Option<Decision> {
        let (enclosed, id, outer) = (self.enclosures(), key.id(), &self.signed);
        let at = enclosed.iter().position(|it| it.key == hint(&id))?;
        let header_and_body = signed::header_and_body(
            key.hash(),
            &signed::name_key(outer.isd_as, &id, outer.trc),
            metadata(&enclosed[at + 1..], &[]),
            &outer.body,
            &[self.subject.context()],
            outer.timestamp,
        );
        let message = SignedMessage { header_and_body, signature: enclosed[at].signature.clone() };
        Decision::parse(&message.encode_to_vec()).ok()
    }

    fn enclosures(&self) -> Vec<Enclosure> {
        let mut all = Enclosed::decode(self.signed.metadata.clone()).unwrap_or_default().signatures;
        all.truncate(MAX_ENCLOSED);
        all
    }
}

fn metadata(enclosed: &[Enclosure], heritage: &[Hint]) -> Option<Bytes> {
    Some(
        Enclosed {
            signatures: enclosed.to_vec(),
            heritage: heritage.to_vec(),
            ..Default::default()
        }
        .encode_to_vec()
        .into(),
    )
}
