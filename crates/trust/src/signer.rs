//! Signs for a member.

use std::sync::Arc;

use bytes::Bytes;
use tessa_clock::Wall;
use tessa_proto::proto::crypto::v1::SignedMessage;
use tessa_wire::IsdAs;

use crate::alias::{Claim, Cookie};
use crate::{Chain, Grant, PrivateKey, PublicKey, TrcId, Validity, signed};

/// A member's key with the chain that certifies it, or a host's key with a [`Grant`] from such a
/// key. Cheap to clone.
#[derive(Clone, Debug)]
pub struct Signer {
    key: PrivateKey,
    chain: Chain,
    key_name: Bytes,
    grant: Option<Arc<Grant>>,
}

impl Signer {
    /// `chain` certifies `key`, and `trc` is the domain's latest.
    pub(crate) fn new(key: PrivateKey, chain: Chain, trc: TrcId) -> Signer {
        let key_name = signed::name_key(chain.isd_as(), chain.key_id(), trc);
        Signer { key, chain, key_name, grant: None }
    }

    /// `chain` certifies the key that signed `grant`, which is for `key`.
    pub(crate) fn of_host(key: PrivateKey, grant: Grant, chain: Chain, trc: TrcId) -> Signer {
        Signer { grant: Some(grant.into()), ..Signer::new(key, chain, trc) }
    }

    /// The grant, if this is a host's key.
    pub fn grant(&self) -> Option<&Grant> {
        self.grant.as_deref()
    }

    /// Signs `body` together with the joined `associated` data, which is not included.
    pub fn sign(&self, body: &[u8], associated: &[&[u8]], now: Wall) -> SignedMessage {
        self.sign_with(self.grant().map(Grant::encode), body, associated, now)
    }

    pub(crate) fn sign_with(
        &self,
        metadata: Option<Bytes>,
        body: &[u8],
        associated: &[&[u8]],
        now: Wall,
    ) -> SignedMessage {
        signed::sign(&self.key, &self.key_name, metadata, body, associated, now)
    }

    /// Claims one port of this key's alias, in answer to a router's challenge.
    pub fn claim(&self, port: u16, cookie: Cookie) -> Claim {
        Claim::sign(&self.key, port, cookie)
    }

    /// The member.
    pub fn isd_as(&self) -> IsdAs {
        self.chain.isd_as()
    }

    /// How signed messages name the key. It stays when only the certificate is renewed.
    pub fn key_id(&self) -> &[u8] {
        self.chain.key_id()
    }

    /// The time that the certificate covers. What is signed must live within it.
    pub fn validity(&self) -> Validity {
        self.chain.validity()
    }

    /// The certificates.
    pub fn chain(&self) -> &Chain {
        &self.chain
    }

    /// The key that its signatures verify with.
    pub fn public(&self) -> &PublicKey {
        self.key.public()
    }

    /// The private key as DER PKCS#8, for TLS.
    pub fn pkcs8(&self) -> Vec<u8> {
        self.key.pkcs8()
    }
}

/// Equal signers put the same header on a message and show the same chain.
impl PartialEq for Signer {
    fn eq(&self, other: &Signer) -> bool {
        (&self.key_name, &self.chain, &self.grant) == (&other.key_name, &other.chain, &other.grant)
    }
}
