//! X.509 certificates of SCION's five kinds.

mod build;
mod name;
mod profile;

use std::fmt;
use std::sync::Arc;

use bytes::Bytes;
use tessa_wire::IsdAs;

pub use build::Identity;

use crate::asn1::{Cursor, INTEGER, SEQUENCE, field};
use crate::error::{FormatError, limit, require};
use crate::{Hash, Kind, PublicKey, Validity};
use name::Name;
use profile::Extensions;

const MAX_BYTES: usize = 4096;

/// A certificate that keeps SCION's rules for its kind. Its signature is not yet checked.
/// Cheap to clone.
#[derive(Clone)]
pub struct Certificate(Arc<Parsed>);

struct Parsed {
    raw: Bytes,
    kind: Kind,
    hash: Hash,
    isd_as: Option<IsdAs>,
    validity: Validity,
    key: PublicKey,
    signed: Span,
    serial: Span,
    issuer: Span,
    subject: Span,
    key_id: Span,
    issuer_key_id: Span,
    names_issuers_certificate: bool,
    signature: Span,
}

impl Certificate {
    /// Reads DER.
    pub fn parse(der: &[u8]) -> Result<Certificate, FormatError> {
        limit("certificate", der, MAX_BYTES)?;
        let raw = Bytes::copy_from_slice(der);
        let (signed, hash, signature) = open_signed(&raw)?;

        let mut fields = Cursor::sequence(signed)?;
        require(fields.enter(field(0))?.read::<u8>()? == 2, "the certificate is not version 3")?;
        let serial = fields.enter(INTEGER)?.0;
        let inner_hash = Hash::read(&mut fields, Hash::ecdsa_oid)?;
        require(inner_hash == hash, "the certificate names two signature algorithms")?;
        let issuer = fields.whole()?;
        let mut times = fields.enter(SEQUENCE)?;
        let validity = Validity { from: times.time()?, until: times.time()? };
        let subject = fields.whole()?;
        let key = PublicKey::from_spki(&raw.slice_ref(fields.whole()?))?;
        let extensions = Extensions::parse(fields.enter(field(3))?.enter(SEQUENCE)?)?;
        fields.finish()?;

        let isd_as = Name::parse(subject)?.isd_as;
        let kind = extensions.kind(isd_as, Name::parse(issuer)?.isd_as)?;
        let span = |part| Span::of(part, &raw);
        Ok(Certificate(Arc::new(Parsed {
            signed: span(signed),
            serial: span(serial),
            issuer: span(issuer),
            subject: span(subject),
            key_id: span(extensions.key_id),
            issuer_key_id: span(extensions.issuer_key_id.unwrap_or(extensions.key_id)),
            names_issuers_certificate: extensions.names_issuers_certificate,
            signature: span(signature),
            raw: raw.clone(),
            kind,
            hash,
            isd_as,
            validity,
            key,
        })))
    }

    /// The DER, as received.
    pub fn raw(&self) -> &Bytes {
        &self.0.raw
    }

    /// What it is for.
    pub fn kind(&self) -> Kind {
        self.0.kind
    }

    /// Whose it is. Only a voting certificate may name nobody.
    pub fn isd_as(&self) -> Option<IsdAs> {
        self.0.isd_as
    }

    /// When it is valid.
    pub fn validity(&self) -> Validity {
        self.0.validity
    }

    /// The key that it certifies.
    pub fn key(&self) -> &PublicKey {
        &self.0.key
    }

    /// Its subject key identifier.
    pub fn key_id(&self) -> &[u8] {
        self.part(self.0.key_id)
    }

    /// Whether `issuer` is named as its issuer and signed it.
    pub fn is_issued_by(&self, issuer: &Certificate) -> bool {
        let (key, signature) = (issuer.key(), self.part(self.0.signature));
        self.names_as_issuer(issuer)
            && match self.kind() {
                Kind::Ca => key.verifies_lasting(self.0.hash, [self.signed()], signature),
                _ => key.verifies(self.0.hash, [self.signed()], signature),
            }
    }

    /// Whether it claims to be issued by `issuer`. No signature is checked.
    pub fn names_as_issuer(&self, issuer: &Certificate) -> bool {
        self.part(self.0.issuer_key_id) == issuer.key_id() && self.issuer() == issuer.subject()
    }

    /// Whether its authority key identifier has more than a key's.
    pub(crate) fn names_issuers_certificate(&self) -> bool {
        self.0.names_issuers_certificate
    }

    /// Whether `other` has the same name and key, and so vouches for the same certificates.
    pub(crate) fn stands_for(&self, other: &Certificate) -> bool {
        self.key() == other.key() && self.subject() == other.subject()
    }

    /// Whether one is a clone of the other. That reads neither.
    pub(crate) fn is_shared_with(&self, other: &Certificate) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
    }

    pub(crate) fn signed(&self) -> &[u8] {
        self.part(self.0.signed)
    }

    pub(crate) fn serial(&self) -> &[u8] {
        self.part(self.0.serial)
    }

    pub(crate) fn issuer(&self) -> &[u8] {
        self.part(self.0.issuer)
    }

    pub(crate) fn subject(&self) -> &[u8] {
        self.part(self.0.subject)
    }

    fn part(&self, span: Span) -> &[u8] {
        &self.0.raw[usize::from(span.start)..][..usize::from(span.len)]
    }
}

/// Splits the envelope of certificates and requests into the signed part, hash and signature.
fn open_signed(raw: &[u8]) -> Result<(&[u8], Hash, &[u8]), FormatError> {
    let mut fields = Cursor::sequence(raw)?;
    let parts = (fields.whole()?, Hash::read(&mut fields, Hash::ecdsa_oid)?, fields.bits()?);
    fields.finish()?;
    Ok(parts)
}

impl PartialEq for Certificate {
    fn eq(&self, other: &Certificate) -> bool {
        self.raw() == other.raw()
    }
}

impl Eq for Certificate {}

/// Its kind and common name.
impl fmt::Display for Certificate {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let name = Name::parse(self.subject()).map_or("", |name| name.common);
        write!(f, "{} {name:?}", self.kind())
    }
}

impl fmt::Debug for Certificate {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{self} {}", self.validity())
    }
}

/// Where a field lies in the certificate. Every process holds every member's certificate, so
/// these stay small.
#[derive(Clone, Copy)]
struct Span {
    start: u16,
    len: u16,
}

impl Span {
    /// `part` is a slice of `whole`, which is at most [`MAX_BYTES`] long.
    fn of(part: &[u8], whole: &[u8]) -> Span {
        let start = part.as_ptr().addr() - whole.as_ptr().addr();
        Span { start: start as u16, len: part.len() as u16 }
    }
}
