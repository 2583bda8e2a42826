//! Signs for a member.

use bytes::Bytes;
use tessa_clock::Wall;
use tessa_proto::proto::crypto::v1::SignedMessage;
use tessa_wire::IsdAs;

use crate::{Chain, PrivateKey, TrcId, Validity, signed};

/// A member's key with the chain that certifies it. Cheap to clone.
#[derive(Clone, Debug)]
pub struct Signer {
    key: PrivateKey,
    chain: Chain,
    key_name: Bytes,
}

impl Signer {
    /// `chain` certifies `key`, and `trc` is the domain's latest.
    pub(crate) fn new(key: PrivateKey, chain: Chain, trc: TrcId) -> Signer {
        let key_name = signed::name_key(chain.isd_as(), chain.key_id(), trc);
        Signer { key, chain, key_name }
    }

    /// Signs `body` together with the joined `associated` data, which is not included.
    pub fn sign(&self, body: &[u8], associated: &[&[u8]], now: Wall) -> SignedMessage {
        signed::sign(&self.key, &self.key_name, body, associated, now)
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

    /// The private key as DER PKCS#8, for TLS.
    pub fn pkcs8(&self) -> Vec<u8> {
        self.key.pkcs8()
    }
}

/// Equal signers put the same header on a message and show the same chain.
impl PartialEq for Signer {
    fn eq(&self, other: &Signer) -> bool {
        self.key_name == other.key_name && self.chain == other.chain
    }
}
