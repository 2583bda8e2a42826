//! Keys that follow from a seed, and signatures that follow from what they sign (RFC 6979).
//!
//! Signatures break ties, name records and differ in length, so with random ones no two runs
//! would be quite alike. The product's own library still verifies them all.

use std::collections::HashMap;
use std::hash::{DefaultHasher, Hash, Hasher};

use p256::ecdsa::signature::hazmat::PrehashSigner;
use p256::ecdsa::{DerSignature, SigningKey};
use p256::pkcs8::{DecodePrivateKey, EncodePrivateKey};
use tessa_trust::{KeyMaker, PrivateKey, PublicKey, replace_key_maker};

/// Makes this thread's keys and signatures until it is dropped. Anybody can guess those keys.
pub(super) struct SeededKeys {
    before: Option<Box<dyn KeyMaker>>,
}

struct Maker {
    rng: fastrand::Rng,
    signers: HashMap<PublicKey, SigningKey>,
}

impl SeededKeys {
    pub fn install(seed: impl Hash) -> SeededKeys {
        let mut hasher = DefaultHasher::new();
        seed.hash(&mut hasher);
        let maker =
            Maker { rng: fastrand::Rng::with_seed(hasher.finish()), signers: HashMap::new() };
        SeededKeys { before: replace_key_maker(Some(Box::new(maker))) }
    }
}

impl Drop for SeededKeys {
    fn drop(&mut self) {
        replace_key_maker(self.before.take());
    }
}

impl KeyMaker for Maker {
    fn generate(&mut self) -> PrivateKey {
        let mut scalar = [0; 32];
        // With its first byte zero, it is below the order of the curve.
        self.rng.fill(&mut scalar[1..]);
        let signer = SigningKey::from_slice(&scalar).expect("the scalar is in range");
        let der = signer.to_pkcs8_der().expect("a key can be encoded");
        let key = PrivateKey::from_der(der.as_bytes()).expect("it is a P-256 key");
        self.signers.insert(key.public().clone(), signer);
        key
    }

    fn sign(&mut self, key: &PrivateKey, digest: &[u8]) -> Vec<u8> {
        let load = || SigningKey::from_pkcs8_der(&key.pkcs8()).expect("simulated keys are P-256");
        let signer = self.signers.entry(key.public().clone()).or_insert_with(load);
        let signature: DerSignature = signer.sign_prehash(digest).expect("the digest is SHA-256");
        signature.as_bytes().to_vec()
    }
}
