//! Trust root configurations: a payload and its signatures, as CMS SignedData.

mod draft;
mod payload;
mod signature;
mod update;

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::sync::Arc;

use bytes::Bytes;
use der::asn1::ObjectIdentifier;
use tessa_clock::Wall;

pub use draft::Draft;
pub use payload::Payload;
pub use update::Update;

use crate::asn1::{self, Cursor, OCTET_STRING, SEQUENCE, SET, field, oid};
use crate::error::{FormatError, limit, require};
use crate::{Certificate, Hash, Identity, MaterialId, PlanError, TrcError, TrcId};
use signature::Signature;

const DATA: ObjectIdentifier = oid("1.2.840.113549.1.7.1");
const SIGNED_DATA: ObjectIdentifier = oid("1.2.840.113549.1.7.2");
const MAX_BYTES: usize = 256 * 1024;

/// A TRC with the signatures that it has so far. [`Trc::verify`] says whether they suffice.
/// Cheap to clone.
#[derive(Clone)]
pub struct Trc(Arc<Parsed>);

struct Parsed {
    raw: Bytes,
    raw_payload: Bytes,
    payload: Payload,
    material_id: MaterialId,
    signatures: Vec<Signature>,
}

impl Trc {
    /// Reads DER.
    pub fn parse(der: &[u8]) -> Result<Trc, FormatError> {
        limit("TRC", der, MAX_BYTES)?;
        let raw = Bytes::copy_from_slice(der);
        let mut outer = Cursor::sequence(&raw)?;
        require(outer.read() == Ok(SIGNED_DATA), "a signed TRC is CMS signed data")?;
        let mut fields = outer.enter(field(0))?.enter(SEQUENCE)?;
        outer.finish()?;
        require(fields.read::<u8>()? == 1, "the TRC's signed data is not version 1")?;
        fields.enter(SET)?;
        let mut content = fields.enter(SEQUENCE)?;
        require(DATA == content.read()?, "the TRC's content is not plain data")?;
        let raw_payload = raw.slice_ref(content.enter(field(0))?.enter(OCTET_STRING)?.0);
        fields.optional(field(0))?;
        let signatures = fields.list(SET, |set| Signature::parse(raw.slice_ref(set.whole()?)))?;
        fields.finish()?;
        Ok(Trc(Arc::new(Parsed {
            payload: Payload::parse(&raw_payload)?,
            material_id: MaterialId::of([&raw_payload[..]]),
            raw,
            raw_payload,
            signatures,
        })))
    }

    /// A DER payload that nobody has signed yet.
    pub fn unsigned(payload: &[u8]) -> Result<Trc, FormatError> {
        Trc::assemble(payload, [])
    }

    /// The same with `signer`'s signature added.
    pub fn signed_by(&self, signer: &Identity, now: Wall) -> Result<Trc, FormatError> {
        let added = Signature::parse(Signature::encode(self.raw_payload(), signer, now).into())?;
        Trc::assemble(self.raw_payload(), self.0.signatures.iter().chain([&added]))
    }

    /// The same, signed by those of `signers` whose signatures it needs.
    pub fn signed_as_needed(
        &self,
        predecessor: Option<&Trc>,
        signers: &[Identity],
        now: Wall,
    ) -> Result<Trc, PlanError> {
        let needed = self.payload().follows(predecessor.map(Trc::payload))?.signers;
        let mut signers = signers.iter().filter(|signer| needed.contains(&signer.cert));
        Ok(signers.try_fold(self.clone(), |trc, signer| trc.signed_by(signer, now))?)
    }

    /// The same with the signatures of `other`, which must have the same payload.
    pub fn combined_with(&self, other: &Trc) -> Result<Trc, FormatError> {
        require(self.raw_payload() == other.raw_payload(), "the signed payloads differ")?;
        Trc::assemble(self.raw_payload(), self.0.signatures.iter().chain(&other.0.signatures))
    }

    /// Wraps `payload` with the last signature of each signer.
    fn assemble<'a>(
        payload: &[u8],
        signatures: impl IntoIterator<Item = &'a Signature>,
    ) -> Result<Trc, FormatError> {
        let by_signer: BTreeMap<_, _> = signatures.into_iter().map(|s| (s.signer(), s)).collect();
        let hash = |s: &&Signature| asn1::sequence(&[&asn1::encode(s.hash.digest_oid())]);
        let content = asn1::wrap(field(0), [asn1::wrap(OCTET_STRING, [payload])]);
        let signed_data = asn1::sequence(&[
            &asn1::encode(1u8),
            &asn1::wrap(SET, by_signer.values().map(hash).collect::<BTreeSet<_>>()),
            &asn1::sequence(&[&asn1::encode(DATA), &content]),
            &asn1::wrap(SET, by_signer.values().map(|s| &s.raw).collect::<BTreeSet<_>>()),
        ]);
        let signed_data = asn1::wrap(field(0), [signed_data]);
        Trc::parse(&asn1::sequence(&[&asn1::encode(SIGNED_DATA), &signed_data]))
    }

    /// Checks the update rules and every needed signature. A base TRC needs no `predecessor`.
    pub fn verify(&self, predecessor: Option<&Trc>) -> Result<Update, TrcError> {
        let update = self.payload().follows(predecessor.map(Trc::payload))?;
        let mut missing = Vec::new();
        // A large domain's payload takes as long to hash as a signature to check.
        let mut digests = [None; Hash::ALL.len()];
        let mut verifies = |signature: &Signature, cert| {
            let hash = || signature.hash.of([self.raw_payload()]);
            signature
                .verifies(digests[signature.hash as usize].get_or_insert_with(hash).as_ref(), cert)
        };
        for cert in &update.signers {
            match self.signature_of(cert) {
                Some(signature) if verifies(signature, cert) => {}
                Some(_) => return Err(TrcError::BadSignature(cert.to_string())),
                None => missing.push(cert.to_string()),
            }
        }
        if missing.is_empty() { Ok(update) } else { Err(TrcError::MissingSignatures(missing)) }
    }

    /// Whether it bears a signature in the name of `cert`, right or wrong.
    pub fn is_signed_by(&self, cert: &Certificate) -> bool {
        self.signature_of(cert).is_some()
    }

    fn signature_of(&self, cert: &Certificate) -> Option<&Signature> {
        self.0.signatures.iter().find(|signature| signature.names(cert))
    }

    /// Its name.
    pub fn id(&self) -> TrcId {
        self.0.payload.id
    }

    /// Its contents.
    pub fn payload(&self) -> &Payload {
        &self.0.payload
    }

    /// The DER, as received.
    pub fn raw(&self) -> &Bytes {
        &self.0.raw
    }

    /// The DER of the contents, which is what voters sign.
    pub fn raw_payload(&self) -> &[u8] {
        &self.0.raw_payload
    }

    /// Its id as trust material.
    pub fn material_id(&self) -> MaterialId {
        self.0.material_id
    }
}

/// Equal contents, whatever the signatures.
impl PartialEq for Trc {
    fn eq(&self, other: &Trc) -> bool {
        self.raw_payload() == other.raw_payload()
    }
}

impl Eq for Trc {}

impl fmt::Debug for Trc {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Trc({})", self.id())
    }
}
