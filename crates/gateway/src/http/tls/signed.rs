//! Which key has signed a certificate or a revocation list (RFC 5280, sections 4.1 and 5.1).
//!
//! No name or extension is decoded, so none that is unusual can hide a revocation.

use rustls::crypto::aws_lc_rs::default_provider;
use rustls::pki_types::SubjectPublicKeyInfoDer;
use webpki::RawPublicKeyEntity;
use x509_cert::der::asn1::BitStringRef;
use x509_cert::der::{AnyRef, Decode, Encode, Tag, Tagged};

pub(super) struct Signed<'a> {
    content: AnyRef<'a>,
    algorithm: &'a [u8],
    signature: &'a [u8],
}

pub(super) struct Certificate<'a> {
    pub signed: Signed<'a>,
    pub serial: &'a [u8],
    pub key: SubjectPublicKeyInfoDer<'static>,
    is_self_issued: bool,
}

impl<'a> Signed<'a> {
    pub fn parse(der: &'a [u8]) -> Option<Signed<'a>> {
        let [content, algorithm, signature] = <[AnyRef; 3]>::from_der(der).ok()?;
        let signature = signature.decode_as::<BitStringRef>().ok()?.as_bytes()?;
        Some(Signed { content, algorithm: algorithm.value(), signature })
    }

    /// `None` if the library lacks its algorithm.
    pub fn is_by(&self, key: &SubjectPublicKeyInfoDer) -> Option<bool> {
        let (key, content) = (RawPublicKeyEntity::try_from(key).ok()?, self.content.to_der().ok()?);
        let all = default_provider().signature_verification_algorithms.all.iter();
        all.filter(|it| *it.signature_alg_id() == *self.algorithm)
            .map(|&it| key.verify_signature(it, &content, self.signature).is_ok())
            .max()
    }
}

impl<'a> Certificate<'a> {
    pub fn parse(der: &'a [u8]) -> Option<Certificate<'a>> {
        let signed = Signed::parse(der)?;
        let mut fields: Vec<AnyRef> = signed.content.decode_as().ok()?;
        // The version may be left out.
        fields.drain(..fields.iter().position(|it| it.tag() == Tag::Integer)?);
        let &[serial, _, issuer, _, subject, key] = fields.first_chunk()?;
        let (serial, key) = (serial.value(), key.to_der().ok()?.into());
        Some(Certificate { signed, serial, key, is_self_issued: issuer == subject })
    }

    pub fn may_be_by(&self, key: &SubjectPublicKeyInfoDer) -> bool {
        self.signed.is_by(key) != Some(false)
    }

    pub fn is_root(&self) -> bool {
        self.is_self_issued && self.may_be_by(&self.key)
    }
}
