//! ECDSA keys on the three curves that SCION allows.

use std::cell::RefCell;
use std::collections::HashSet;
use std::fmt;
use std::sync::Arc;

use aws_lc_rs::digest::{self, Digest};
use aws_lc_rs::signature::{self as ecdsa, EcdsaKeyPair, KeyPair, ParsedPublicKey};
use bytes::Bytes;
use der::asn1::ObjectIdentifier;

use crate::asn1::{self, Cursor, SEQUENCE, oid};
use crate::error::{FormatError, require};
use crate::lasting;

const EC_PUBLIC_KEY: ObjectIdentifier = oid("1.2.840.10045.2.1");

/// When so many signatures are remembered, all are forgotten.
const MAX_GOOD_SIGNATURES: usize = 1 << 18;

/// A key, a digest, and that key's signature of it.
type Good = (Bytes, Vec<u8>, Vec<u8>);

const PARSED_KEYS: usize = 32;

thread_local! {
    /// Keys that were used lately, as the library wants them. Segments that come together share
    /// most of their signers.
    static PARSED: RefCell<[Option<(Hash, ParsedPublicKey)>; PARSED_KEYS]> = const { RefCell::new([const { None }; PARSED_KEYS]) };
    static GOOD_SIGNATURES: RefCell<Option<HashSet<Good>>> = const { RefCell::new(None) };
}

/// From now on, this thread checks each good signature once and then remembers it. No outcome
/// changes. It is for a simulation, in which thousands of replicas check the same ones.
pub fn remember_signatures() {
    GOOD_SIGNATURES.with_borrow_mut(|good| *good = good.take().or_else(|| Some(HashSet::new())));
}

/// A verification key. Cheap to clone.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct PublicKey {
    curve: Curve,
    point: Bytes,
}

impl PublicKey {
    /// Reads a DER SubjectPublicKeyInfo.
    pub fn from_spki(spki: &Bytes) -> Result<PublicKey, FormatError> {
        let mut fields = Cursor::sequence(spki)?;
        let mut algorithm = fields.enter(SEQUENCE)?;
        require(EC_PUBLIC_KEY == algorithm.read()?, "the key is not an ECDSA key")?;
        let named: ObjectIdentifier = algorithm.read()?;
        let curve = Curve::ALL.into_iter().find(|curve| curve.oid() == named);
        let curve = curve.ok_or(FormatError::Rule("the key is not on P-256, P-384 or P-521"))?;
        let point = spki.slice_ref(fields.bits()?);
        fields.finish()?;
        Ok(PublicKey { curve, point })
    }

    /// The key as a DER SubjectPublicKeyInfo.
    pub fn spki(&self) -> Vec<u8> {
        let algorithm = [asn1::encode(EC_PUBLIC_KEY), asn1::encode(self.curve.oid())];
        asn1::sequence(&[&asn1::wrap(SEQUENCE, algorithm), &asn1::bits(&self.point)])
    }

    /// The curve point, which identifies the key.
    pub fn as_bytes(&self) -> &[u8] {
        &self.point
    }

    /// The subject key identifier that our certificates give this key. It only labels the key.
    pub fn id(&self) -> Vec<u8> {
        digest::digest(&digest::SHA1_FOR_LEGACY_USE_ONLY, &self.point).as_ref().to_vec()
    }

    /// How people name the key: the SHA-256 of its SubjectPublicKeyInfo, in hex.
    pub fn digest(&self) -> String {
        hex::encode(Hash::Sha256.of([&self.spki()[..]]))
    }

    /// The hash that its private half signs with.
    pub(crate) fn hash(&self) -> Hash {
        match self.curve {
            Curve::P256 => Hash::Sha256,
            Curve::P384 => Hash::Sha384,
            Curve::P521 => Hash::Sha512,
        }
    }

    /// Whether `signature` (DER) is this key's over the joined `parts`.
    pub fn verifies<'a>(
        &self,
        hash: Hash,
        parts: impl IntoIterator<Item = &'a [u8]>,
        signature: &[u8],
    ) -> bool {
        self.verifies_digest(hash, &hash.of(parts), signature)
    }

    /// The same for a signature that is [checked once](lasting).
    pub(crate) fn verifies_lasting<'a>(
        &self,
        hash: Hash,
        parts: impl IntoIterator<Item = &'a [u8]>,
        signature: &[u8],
    ) -> bool {
        let digest = hash.of(parts);
        // The hash fixes the digest's length.
        let head = [&[self.curve as u8, hash as u8][..], &self.point.len().to_be_bytes()].concat();
        let mut fingerprint = lasting::Fingerprint::default();
        let all = Hash::Sha256.of([&head[..], &self.point, digest.as_ref(), signature]);
        fingerprint.copy_from_slice(all.as_ref());
        lasting::is_good(fingerprint, || self.verifies_digest(hash, &digest, signature))
    }

    fn verifies_digest(&self, hash: Hash, digest: &Digest, signature: &[u8]) -> bool {
        let algorithm = match (self.curve, hash) {
            (Curve::P256, Hash::Sha256) => &ecdsa::ECDSA_P256_SHA256_ASN1,
            (Curve::P256, Hash::Sha384) => &ecdsa::ECDSA_P256_SHA384_ASN1,
            (Curve::P256, Hash::Sha512) => &ecdsa::ECDSA_P256_SHA512_ASN1,
            (Curve::P384, Hash::Sha256) => &ecdsa::ECDSA_P384_SHA256_ASN1,
            (Curve::P384, Hash::Sha384) => &ecdsa::ECDSA_P384_SHA384_ASN1,
            (Curve::P384, Hash::Sha512) => &ecdsa::ECDSA_P384_SHA512_ASN1,
            (Curve::P521, Hash::Sha256) => &ecdsa::ECDSA_P521_SHA256_ASN1,
            (Curve::P521, Hash::Sha384) => &ecdsa::ECDSA_P521_SHA384_ASN1,
            (Curve::P521, Hash::Sha512) => &ecdsa::ECDSA_P521_SHA512_ASN1,
        };
        let check = || {
            PARSED.with_borrow_mut(|slots| {
                let slot = &mut slots
                    [self.point.last().map_or(0, |&byte| usize::from(byte) % PARSED_KEYS)];
                if slot
                    .as_ref()
                    .is_none_or(|(held, key)| (*held, key.as_ref()) != (hash, &self.point))
                {
                    *slot =
                        ParsedPublicKey::new(algorithm, &self.point).ok().map(|key| (hash, key));
                }
                slot.as_ref()
                    .is_some_and(|(_, key)| key.verify_digest_sig(digest, signature).is_ok())
            })
        };
        GOOD_SIGNATURES.with_borrow_mut(|good| {
            let Some(good) = good else { return check() };
            let all = (self.point.clone(), digest.as_ref().to_vec(), signature.to_vec());
            if good.len() >= MAX_GOOD_SIGNATURES {
                good.clear();
            }
            good.contains(&all) || check() && good.insert(all)
        })
    }
}

/// A signing key. Cheap to clone.
#[derive(Clone)]
pub struct PrivateKey {
    pair: Arc<EcdsaKeyPair>,
    public: PublicKey,
    signer: Option<Arc<SignDigest>>,
}

type SignDigest = dyn Fn(&[u8]) -> Vec<u8> + Send + Sync;

impl PrivateKey {
    /// A new P-256 key.
    pub fn generate() -> PrivateKey {
        let pair = EcdsaKeyPair::generate(Curve::P256.signing());
        PrivateKey::new(Curve::P256, pair.expect("the system supplies randomness"))
    }

    /// Reads an unencrypted DER key, PKCS#8 or SEC 1.
    pub fn from_der(der: &[u8]) -> Result<PrivateKey, FormatError> {
        let on = |curve: Curve| {
            let pair = EcdsaKeyPair::from_private_key_der(curve.signing(), der).ok()?;
            Some(PrivateKey::new(curve, pair))
        };
        let key = Curve::ALL.into_iter().find_map(on);
        key.ok_or(FormatError::Rule("not an unencrypted ECDSA key on P-256, P-384 or P-521"))
    }

    fn new(curve: Curve, pair: EcdsaKeyPair) -> PrivateKey {
        let point = Bytes::copy_from_slice(pair.public_key().as_ref());
        PrivateKey { pair: Arc::new(pair), public: PublicKey { curve, point }, signer: None }
    }

    /// The same key, for which `signer` turns a digest into a DER signature. A simulation passes
    /// one that needs no randomness. No other key is affected, nor is any verification.
    pub fn with_signer(self, signer: impl Fn(&[u8]) -> Vec<u8> + Send + Sync + 'static) -> Self {
        PrivateKey { signer: Some(Arc::new(signer)), ..self }
    }

    /// The key as DER PKCS#8.
    pub fn pkcs8(&self) -> Vec<u8> {
        self.pair.to_pkcs8v1().expect("a loaded key can be encoded").as_ref().to_vec()
    }

    /// The matching verification key.
    pub fn public(&self) -> &PublicKey {
        &self.public
    }

    /// The hash that this key signs with.
    pub fn hash(&self) -> Hash {
        self.public.hash()
    }

    /// The DER signature over the joined `parts`.
    pub fn sign<'a>(&self, parts: impl IntoIterator<Item = &'a [u8]>) -> Vec<u8> {
        let digest = self.hash().of(parts);
        match &self.signer {
            Some(signer) => signer(digest.as_ref()),
            None => {
                self.pair.sign_digest(&digest).expect("the hash suits the curve").as_ref().to_vec()
            }
        }
    }
}

impl fmt::Debug for PrivateKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("PrivateKey").field("public", &self.public).finish_non_exhaustive()
    }
}

/// The hash under an ECDSA signature.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Hash {
    /// SHA-256.
    Sha256,
    /// SHA-384.
    Sha384,
    /// SHA-512.
    Sha512,
}

impl Hash {
    pub(crate) const ALL: [Hash; 3] = [Hash::Sha256, Hash::Sha384, Hash::Sha512];

    /// The digest of the joined `parts`.
    pub fn of<'a>(self, parts: impl IntoIterator<Item = &'a [u8]>) -> Digest {
        let mut context = digest::Context::new(match self {
            Hash::Sha256 => &digest::SHA256,
            Hash::Sha384 => &digest::SHA384,
            Hash::Sha512 => &digest::SHA512,
        });
        parts.into_iter().for_each(|part| context.update(part));
        context.finish()
    }

    pub(crate) fn digest_oid(self) -> ObjectIdentifier {
        match self {
            Hash::Sha256 => const { oid("2.16.840.1.101.3.4.2.1") },
            Hash::Sha384 => const { oid("2.16.840.1.101.3.4.2.2") },
            Hash::Sha512 => const { oid("2.16.840.1.101.3.4.2.3") },
        }
    }

    pub(crate) fn ecdsa_oid(self) -> ObjectIdentifier {
        match self {
            Hash::Sha256 => const { oid("1.2.840.10045.4.3.2") },
            Hash::Sha384 => const { oid("1.2.840.10045.4.3.3") },
            Hash::Sha512 => const { oid("1.2.840.10045.4.3.4") },
        }
    }

    /// Reads an AlgorithmIdentifier in which `naming` says what stands for each hash.
    pub(crate) fn read(
        from: &mut Cursor<'_>,
        naming: fn(Hash) -> ObjectIdentifier,
    ) -> Result<Hash, FormatError> {
        let named: ObjectIdentifier = from.enter(SEQUENCE)?.read()?;
        let hash = Hash::ALL.into_iter().find(|&hash| naming(hash) == named);
        hash.ok_or(FormatError::Rule("the signature is not ECDSA with SHA-256, -384 or -512"))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Curve {
    P256,
    P384,
    P521,
}

impl Curve {
    const ALL: [Curve; 3] = [Curve::P256, Curve::P384, Curve::P521];

    fn oid(self) -> ObjectIdentifier {
        match self {
            Curve::P256 => const { oid("1.2.840.10045.3.1.7") },
            Curve::P384 => const { oid("1.3.132.0.34") },
            Curve::P521 => const { oid("1.3.132.0.35") },
        }
    }

    fn signing(self) -> &'static ecdsa::EcdsaSigningAlgorithm {
        match self {
            Curve::P256 => &ecdsa::ECDSA_P256_SHA256_ASN1_SIGNING,
            Curve::P384 => &ecdsa::ECDSA_P384_SHA384_ASN1_SIGNING,
            Curve::P521 => &ecdsa::ECDSA_P521_SHA512_ASN1_SIGNING,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keys_that_share_a_slot_do_not_stand_in_for_each_other() {
        let keys: Vec<_> = (0..=PARSED_KEYS).map(|_| PrivateKey::generate()).collect();
        for signer in &keys {
            let signature = signer.sign([&b"x"[..]]);
            for key in keys.iter().map(PrivateKey::public) {
                let verifies = |hash| key.verifies(hash, [&b"x"[..]], &signature);
                assert!(!verifies(Hash::Sha384));
                assert_eq!(verifies(Hash::Sha256), key == signer.public());
            }
            // Now with nothing in between, and the right key just before.
            for key in keys.iter().map(PrivateKey::public).flat_map(|key| [signer.public(), key]) {
                let verifies = key.verifies(Hash::Sha256, [&b"x"[..]], &signature);
                assert_eq!(verifies, key == signer.public());
            }
        }
    }
}
