//! SCION's signed messages.

use std::time::Duration;

use bytes::Bytes;
use prost::Message;
use tessa_clock::Wall;
use tessa_proto::proto::control_plane::v1::VerificationKeyId;
use tessa_proto::proto::crypto::v1::{Header, HeaderAndBody, SignatureAlgorithm, SignedMessage};
use tessa_wire::IsdAs;

use crate::{FormatError, Hash, PrivateKey, PublicKey, TrcId, TrustError};

/// A signed message taken apart. Its fields are only claims until [`Signed::verify`] passes.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Signed {
    /// Who signed.
    pub isd_as: IsdAs,
    /// With which key.
    pub key_id: Bytes,
    /// The signer's latest TRC at the time.
    pub trc: TrcId,
    /// When.
    pub timestamp: Wall,
    /// What was signed.
    pub body: Bytes,
    /// The message as received.
    pub message: SignedMessage,
    /// In what a host signs, its [`Grant`](crate::Grant). In a roster, the keys that it names.
    /// In a host's revocation, the signatures of the member's other keys.
    pub(crate) metadata: Bytes,
    hash: Hash,
    associated_len: usize,
}

impl Signed {
    /// Reads the header. No bytes are copied.
    pub fn parse(message: &SignedMessage) -> Result<Signed, FormatError> {
        let HeaderAndBody { header, body } =
            HeaderAndBody::decode(message.header_and_body.clone())?;
        let header = Header::decode(header)?;
        let hash = match header.signature_algorithm() {
            SignatureAlgorithm::EcdsaWithSha256 => Hash::Sha256,
            SignatureAlgorithm::EcdsaWithSha384 => Hash::Sha384,
            SignatureAlgorithm::EcdsaWithSha512 => Hash::Sha512,
            SignatureAlgorithm::Unspecified => {
                return Err(FormatError::Rule("the signature algorithm is not known"));
            }
        };
        let key = VerificationKeyId::decode(header.verification_key_id)?;
        let isd_as = IsdAs(key.isd_as);
        let time = header.timestamp.unwrap_or_default();
        let fraction = Duration::from_nanos(time.nanos.try_into().unwrap_or(0));
        Ok(Signed {
            isd_as,
            key_id: key.subject_key_id,
            trc: TrcId { isd: isd_as.isd(), base: key.trc_base, serial: key.trc_serial },
            timestamp: Wall::from_secs(time.seconds.try_into().unwrap_or(0)) + fraction,
            body,
            message: message.clone(),
            metadata: header.metadata,
            hash,
            associated_len: usize::try_from(header.associated_data_length)
                .map_err(|_| FormatError::Rule("the associated data has a negative length"))?,
        })
    }

    /// Checks that `key` signed the message and the joined `associated` data.
    pub fn verify(&self, key: &PublicKey, associated: &[&[u8]]) -> Result<(), TrustError> {
        let SignedMessage { header_and_body, signature } = &self.message;
        let parts = input(header_and_body, associated);
        self.verdict(associated, || key.verifies(self.hash, parts, signature))
    }

    /// The same for a signature that is [checked once](crate::lasting).
    pub(crate) fn verify_lasting(
        &self,
        key: &PublicKey,
        associated: &[&[u8]],
    ) -> Result<(), TrustError> {
        let SignedMessage { header_and_body, signature } = &self.message;
        let parts = input(header_and_body, associated);
        self.verdict(associated, || key.verifies_lasting(self.hash, parts, signature))
    }

    fn verdict(
        &self,
        associated: &[&[u8]],
        verifies: impl FnOnce() -> bool,
    ) -> Result<(), TrustError> {
        match self.associated_len == length(associated) && verifies() {
            true => Ok(()),
            false => Err(TrustError::BadSignature(self.isd_as)),
        }
    }
}

/// How a header names a key.
pub(crate) fn name_key(isd_as: IsdAs, key_id: &[u8], trc: TrcId) -> Bytes {
    let name = VerificationKeyId {
        isd_as: isd_as.0,
        subject_key_id: Bytes::copy_from_slice(key_id),
        trc_base: trc.base,
        trc_serial: trc.serial,
    };
    name.encode_to_vec().into()
}

/// Signs `body` and the joined `associated` data with `key`, which `key_name` names. With a
/// grant as `metadata`, it names the key that signed the grant.
pub(crate) fn sign(
    key: &PrivateKey,
    key_name: &Bytes,
    metadata: Option<Bytes>,
    body: &[u8],
    associated: &[&[u8]],
    now: Wall,
) -> SignedMessage {
    let header_and_body = header_and_body(key.hash(), key_name, metadata, body, associated, now);
    let signature = key.sign(input(&header_and_body, associated)).into();
    SignedMessage { header_and_body, signature }
}

/// What [`sign`] signs, but for the associated data itself.
pub(crate) fn header_and_body(
    hash: Hash,
    key_name: &Bytes,
    metadata: Option<Bytes>,
    body: &[u8],
    associated: &[&[u8]],
    now: Wall,
) -> Bytes {
    let algorithm = match hash {
        Hash::Sha256 => SignatureAlgorithm::EcdsaWithSha256,
        Hash::Sha384 => SignatureAlgorithm::EcdsaWithSha384,
        Hash::Sha512 => SignatureAlgorithm::EcdsaWithSha512,
    };
    let nanos = (now.0 % 1_000_000_000) as i32;
    let header = Header {
        signature_algorithm: algorithm.into(),
        verification_key_id: key_name.clone(),
        timestamp: Some(prost_types::Timestamp { seconds: now.as_secs() as i64, nanos }),
        metadata: metadata.unwrap_or_default(),
        associated_data_length: length(associated) as i32,
    };
    HeaderAndBody { header: header.encode_to_vec().into(), body: Bytes::copy_from_slice(body) }
        .encode_to_vec()
        .into()
}

fn input<'a>(message: &'a [u8], associated: &'a [&[u8]]) -> impl Iterator<Item = &'a [u8]> {
    [message].into_iter().chain(associated.iter().copied())
}

fn length(parts: &[&[u8]]) -> usize {
    parts.iter().map(|part| part.len()).sum()
}
