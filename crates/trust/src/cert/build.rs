//! Makes certificates and signing requests.

use std::time::Duration;

use bytes::Bytes;
use tessa_clock::Wall;
use tessa_wire::IsdAs;

use super::name::Name;
use super::{Certificate, Kind, open_signed};
use crate::asn1::{self, Cursor, INTEGER, field};
use crate::error::{FormatError, require};
use crate::{BACKDATE, Hash, PrivateKey, PublicKey, Validity};

/// The first byte of a serial number, which is the issuer's own to choose. A digest follows it.
const USUAL: u8 = 1;
const PROVISIONAL: u8 = 2;
const SERIAL_BYTES: usize = 17;

/// A certificate with its private key.
#[derive(Clone, Debug)]
pub struct Identity {
    /// The certificate.
    pub cert: Certificate,
    /// The key that it certifies.
    pub key: PrivateKey,
}

impl Identity {
    /// A new voting or root identity for five years, the most that SCION recommends.
    pub fn standard(kind: Kind, isd_as: IsdAs, now: Wall) -> Result<Identity, FormatError> {
        Identity::standard_for(PrivateKey::generate(), kind, isd_as, now)
    }

    /// The same for a key that is given.
    pub(crate) fn standard_for(
        key: PrivateKey,
        kind: Kind,
        isd_as: IsdAs,
        now: Wall,
    ) -> Result<Identity, FormatError> {
        let lifetime = Duration::from_secs(5 * 365 * 86_400) - BACKDATE;
        Identity::self_signed(key, kind, isd_as, Validity::around(now, BACKDATE, lifetime))
    }

    /// A new key with a self-signed voting or root certificate.
    pub fn generate(kind: Kind, isd_as: IsdAs, valid: Validity) -> Result<Identity, FormatError> {
        Identity::self_signed(PrivateKey::generate(), kind, isd_as, valid)
    }

    fn self_signed(
        key: PrivateKey,
        kind: Kind,
        isd_as: IsdAs,
        valid: Validity,
    ) -> Result<Identity, FormatError> {
        let name = Name::encode(isd_as, kind);
        let extensions = kind.extensions(&key.public().id(), None);
        let cert = certify(&name, &key, &name, key.public(), valid, &extensions, USUAL)?;
        Ok(Identity { cert, key })
    }

    /// Certifies `key` as a CA's or a member's.
    pub fn certify(
        &self,
        kind: Kind,
        isd_as: IsdAs,
        key: &PublicKey,
        valid: Validity,
    ) -> Result<Certificate, FormatError> {
        self.certify_as(kind, isd_as, key, valid, false)
    }

    pub(crate) fn certify_as(
        &self,
        kind: Kind,
        isd_as: IsdAs,
        key: &PublicKey,
        valid: Validity,
        provisional: bool,
    ) -> Result<Certificate, FormatError> {
        let series = if provisional { PROVISIONAL } else { USUAL };
        let extensions = kind.extensions(&key.id(), Some(self.cert.key_id()));
        let subject = Name::encode(isd_as, kind);
        certify(self.cert.subject(), &self.key, &subject, key, valid, &extensions, series)
    }
}

impl Certificate {
    /// Whether its CA could not be sure that the member uses this key. While valid, it
    /// counts like any other, but is no evidence of that.
    pub fn is_provisional(&self) -> bool {
        self.serial().len() == SERIAL_BYTES && self.serial()[0] == PROVISIONAL
    }
}

fn certify(
    issuer: &[u8],
    issuer_key: &PrivateKey,
    subject: &[u8],
    key: &PublicKey,
    valid: Validity,
    extensions: &[u8],
    series: u8,
) -> Result<Certificate, FormatError> {
    let times = [asn1::certificate_time(valid.from), asn1::certificate_time(valid.until)];
    let contents = [
        &algorithm(issuer_key)[..],
        issuer,
        &asn1::wrap(asn1::SEQUENCE, times),
        subject,
        &key.spki(),
        &asn1::wrap(field(3), [extensions]),
    ]
    .concat();
    // Derived from the contents, so that a CA's replicas need not share a counter.
    let digest = Hash::Sha256.of([&contents[..]]);
    let serial = asn1::wrap(INTEGER, [&[series], &digest.as_ref()[..SERIAL_BYTES - 1]]);
    let version = asn1::wrap(field(0), [asn1::encode(2u8)]);
    Certificate::parse(&seal(&asn1::sequence(&[&version, &serial, &contents]), issuer_key))
}

fn algorithm(key: &PrivateKey) -> Vec<u8> {
    asn1::sequence(&[&asn1::encode(key.hash().ecdsa_oid())])
}

fn seal(signed: &[u8], key: &PrivateKey) -> Vec<u8> {
    asn1::sequence(&[signed, &algorithm(key), &asn1::bits(&key.sign([signed]))])
}

impl PrivateKey {
    /// A PKCS#10 request, in DER, to certify this key as the member's.
    pub fn signing_request(&self, isd_as: IsdAs) -> Vec<u8> {
        let (name, no_attributes) = (Name::encode(isd_as, Kind::Member), [field(0), 0]);
        let key = self.public().spki();
        seal(&asn1::sequence(&[&asn1::encode(0u8), &name, &key, &no_attributes]), self)
    }
}

impl PublicKey {
    /// The member and key that a PKCS#10 request names, if that key signed it.
    pub fn from_signing_request(der: &[u8]) -> Result<(IsdAs, PublicKey), FormatError> {
        let (signed, hash, signature) = open_signed(der)?;
        let mut fields = Cursor::sequence(signed)?;
        require(fields.read::<u8>()? == 0, "the request is not version 1")?;
        let isd_as = Name::parse(fields.whole()?)?.isd_as;
        let key = PublicKey::from_spki(&Bytes::copy_from_slice(fields.whole()?))?;
        require(key.verifies(hash, [signed], signature), "the request's signature is wrong")?;
        Ok((isd_as.ok_or(FormatError::Rule("the request names no ISD-AS"))?, key))
    }
}
