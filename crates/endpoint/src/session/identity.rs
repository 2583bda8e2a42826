//! An endpoint's key, and its member's word for it.

use std::time::Duration;

use prost::Message;
use tessa_clock::Wall;
use tessa_proto::proto::crypto::v1::SignedMessage;
use tessa_trust::{FormatError, Signed, Signer, TrustError, TrustStore};

use super::{HandshakeError, primitives};
use crate::Address;

/// Sets credentials apart from everything else that a member signs.
const PURPOSE: &[u8] = b"tessa endpoint key 1";
/// How long a credential is good for.
const LIFETIME: Duration = Duration::from_secs(24 * 3600);

/// The key is made when the endpoint opens, and never leaves its process.
pub(crate) struct Identity {
    address: Address,
    private: [u8; 32],
    credential: Vec<u8>,
}

impl Identity {
    pub fn new(address: Address, signer: &Signer, now: Wall) -> Identity {
        let mut private = [0; 32];
        aws_lc_rs::rand::fill(&mut private).expect("the system has a random source");
        let mut identity = Identity { address, private, credential: Vec::new() };
        identity.certify(signer, now);
        identity
    }

    /// Has the member sign that this key belongs to this address.
    pub fn certify(&mut self, signer: &Signer, now: Wall) {
        let (key, address) = (primitives::public_key(&self.private), self.address.to_string());
        self.credential = signer.sign(PURPOSE, &[&key, address.as_bytes()], now).encode_to_vec();
    }

    pub(super) fn private_key(&self) -> &[u8] {
        &self.private
    }

    pub(super) fn credential(&self) -> &[u8] {
        &self.credential
    }
}

/// Checks that the member in `address`, or that host by its grant, has signed that `key` belongs to it.
pub(super) fn check(
    credential: &[u8],
    address: Address,
    key: &[u8],
    trust: &TrustStore,
    now: Wall,
) -> Result<Signed, HandshakeError> {
    let malformed = |error: FormatError| HandshakeError::Untrusted(TrustError::Format(error));
    let message = SignedMessage::decode(credential).map_err(|error| malformed(error.into()))?;
    let (ip, text) = (address.host.ip(), address.to_string());
    let signed = trust.verify_for_host(ip, &message, &[key, text.as_bytes()], now)?;
    if signed.body != PURPOSE {
        Err(malformed(FormatError::Rule("a credential names its purpose")))
    } else if signed.isd_as != address.isd_as {
        Err(HandshakeError::OtherMember(signed.isd_as))
    } else if signed.timestamp + LIFETIME < now {
        Err(HandshakeError::Expired(signed.timestamp + LIFETIME))
    } else {
        Ok(signed)
    }
}
