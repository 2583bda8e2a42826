//! One signature on a TRC: a CMS SignerInfo.

use bytes::Bytes;
use der::asn1::ObjectIdentifier;
use tessa_clock::Wall;

use super::DATA;
use crate::asn1::{self, Cursor, INTEGER, OCTET_STRING, SEQUENCE, SET, field, oid};
use crate::error::{FormatError, require};
use crate::{Certificate, Hash, Identity};

const CONTENT_TYPE: ObjectIdentifier = oid("1.2.840.113549.1.9.3");
const MESSAGE_DIGEST: ObjectIdentifier = oid("1.2.840.113549.1.9.4");
const SIGNING_TIME: ObjectIdentifier = oid("1.2.840.113549.1.9.5");

#[derive(Clone, Debug)]
pub struct Signature {
    pub raw: Bytes,
    pub hash: Hash,
    issuer: Bytes,
    serial: Bytes,
    attributes: Bytes,
    payload_digest: Bytes,
    signature: Bytes,
}

impl Signature {
    pub fn parse(raw: Bytes) -> Result<Signature, FormatError> {
        let mut fields = Cursor::sequence(&raw)?;
        require(fields.read::<u8>()? == 1, "a TRC names its signers by issuer and serial")?;
        let mut signer = fields.enter(SEQUENCE)?;
        let (issuer, serial) = (signer.whole()?, signer.enter(INTEGER)?.0);
        let hash = Hash::read(&mut fields, Hash::digest_oid)?;
        let attributes = fields.enter(field(0))?;
        fields.enter(SEQUENCE)?;
        Ok(Signature {
            hash,
            issuer: raw.slice_ref(issuer),
            serial: raw.slice_ref(serial),
            attributes: raw.slice_ref(attributes.0),
            payload_digest: raw.slice_ref(payload_digest(attributes)?),
            signature: raw.slice_ref(fields.enter(OCTET_STRING)?.0),
            raw: raw.clone(),
        })
    }

    /// The DER of `signer`'s signature on `payload`.
    pub fn encode(payload: &[u8], signer: &Identity, now: Wall) -> Vec<u8> {
        let hash = signer.key.hash();
        let attribute = |id, value| asn1::sequence(&[&asn1::encode(id), &asn1::wrap(SET, [value])]);
        // Shortest first, which is DER's order.
        let attributes = [
            attribute(CONTENT_TYPE, asn1::encode(DATA)),
            attribute(SIGNING_TIME, asn1::certificate_time(now)),
            attribute(MESSAGE_DIGEST, asn1::wrap(OCTET_STRING, [hash.of([payload])])),
        ];
        let signature = signer.key.sign([&asn1::wrap(SET, &attributes)[..]]);
        asn1::sequence(&[
            &asn1::encode(1u8),
            &asn1::sequence(&[signer.cert.issuer(), &asn1::wrap(INTEGER, [signer.cert.serial()])]),
            &asn1::sequence(&[&asn1::encode(hash.digest_oid())]),
            &asn1::wrap(field(0), &attributes),
            &asn1::sequence(&[&asn1::encode(hash.ecdsa_oid())]),
            &asn1::wrap(OCTET_STRING, [signature]),
        ])
    }

    /// The issuer and serial number of the certificate that it claims to be by.
    pub fn signer(&self) -> (&[u8], &[u8]) {
        (&self.issuer, &self.serial)
    }

    pub fn names(&self, cert: &Certificate) -> bool {
        self.signer() == (cert.issuer(), cert.serial())
    }

    /// `digest` is the payload's, by [`Signature::hash`].
    pub fn verifies(&self, digest: &[u8], cert: &Certificate) -> bool {
        let signed = asn1::wrap(SET, [&self.attributes]);
        digest == self.payload_digest
            && cert.key().verifies_lasting(self.hash, [&signed[..]], &self.signature)
    }
}

fn payload_digest(mut attributes: Cursor<'_>) -> Result<&[u8], FormatError> {
    while !attributes.is_empty() {
        let mut attribute = attributes.enter(SEQUENCE)?;
        if MESSAGE_DIGEST == attribute.read()? {
            return Ok(attribute.enter(SET)?.enter(OCTET_STRING)?.0);
        }
    }
    Err(FormatError::Rule("a signature on the TRC has no message digest"))
}
