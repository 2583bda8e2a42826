//! Keys that follow from a seed, and signatures that follow from what they sign (RFC 6979).
//!
//! Signatures break ties, name records and differ in length, so with random ones no two runs
//! would be quite alike. The product's own library still verifies them all.

use std::hash::{DefaultHasher, Hash, Hasher};

use p256::ecdsa::signature::hazmat::PrehashSigner;
use p256::ecdsa::{DerSignature, SigningKey};
use p256::pkcs8::EncodePrivateKey;
use tessa_trust::PrivateKey;

/// Makes keys that follow from `seed`, which anybody can guess, or without one random keys.
pub(super) fn maker(seed: Option<impl Hash>) -> impl FnMut() -> PrivateKey {
    let mut rng = seed.map(|seed| {
        let mut hasher = DefaultHasher::new();
        seed.hash(&mut hasher);
        fastrand::Rng::with_seed(hasher.finish())
    });
    move || rng.as_mut().map_or_else(PrivateKey::generate, seeded)
}

fn seeded(rng: &mut fastrand::Rng) -> PrivateKey {
    let mut scalar = [0; 32];
    // With its first byte zero, it is below the order of the curve.
    rng.fill(&mut scalar[1..]);
    let signer = SigningKey::from_slice(&scalar).expect("the scalar is in range");
    let der = signer.to_pkcs8_der().expect("a key can be encoded");
    PrivateKey::from_der(der.as_bytes()).expect("it is a P-256 key").with_signer(move |digest| {
        let signature: DerSignature = signer.sign_prehash(digest).expect("the digest is SHA-256");
        signature.as_bytes().to_vec()
    })
}
