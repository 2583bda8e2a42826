//! Lends aws-lc's X25519, SHA-256 and AES-GCM to the Noise library.

use aws_lc_rs::agreement::{self, PrivateKey, UnparsedPublicKey, X25519};
use aws_lc_rs::digest::{self, SHA256};
use snow::Error;
use snow::params::{CipherChoice, DHChoice, HashChoice};
use snow::resolvers::CryptoResolver;
use snow::types::{Cipher, Dh, Hash, Random};

use super::key::Key;

/// The X25519 public key of `private`.
pub(super) fn public_key(private: &[u8; 32]) -> [u8; 32] {
    let mut curve = Curve::default();
    curve.set(private);
    curve.public
}

/// For one handshake, whose only random input is its ephemeral key.
#[derive(Clone, Copy)]
pub(super) struct Resolver {
    pub ephemeral: [u8; 32],
}

impl CryptoResolver for Resolver {
    fn resolve_rng(&self) -> Option<Box<dyn Random>> {
        Some(Box::new(*self))
    }

    fn resolve_dh(&self, choice: &DHChoice) -> Option<Box<dyn Dh>> {
        (*choice == DHChoice::Curve25519).then(|| Box::<Curve>::default() as _)
    }

    fn resolve_hash(&self, choice: &HashChoice) -> Option<Box<dyn Hash>> {
        (*choice == HashChoice::SHA256).then(|| Box::new(Sha256(Vec::new())) as _)
    }

    fn resolve_cipher(&self, choice: &CipherChoice) -> Option<Box<dyn Cipher>> {
        (*choice == CipherChoice::AESGCM).then(|| Box::new(Gcm([0; 32])) as _)
    }
}

impl Random for Resolver {
    fn try_fill_bytes(&mut self, dest: &mut [u8]) -> Result<(), Error> {
        *<&mut [u8; 32]>::try_from(dest).map_err(|_| Error::Rng)? = self.ephemeral;
        Ok(())
    }
}

#[derive(Default)]
struct Curve {
    key: Option<PrivateKey>,
    private: [u8; 32],
    public: [u8; 32],
}

impl Dh for Curve {
    fn name(&self) -> &'static str {
        "25519"
    }

    fn pub_len(&self) -> usize {
        32
    }

    fn priv_len(&self) -> usize {
        32
    }

    fn set(&mut self, private: &[u8]) {
        let key = PrivateKey::from_private_key(&X25519, private).expect("the key has 32 bytes");
        let public = key.compute_public_key().expect("every X25519 key has a public half");
        self.private.copy_from_slice(private);
        self.public.copy_from_slice(public.as_ref());
        self.key = Some(key);
    }

    fn generate(&mut self, random: &mut dyn Random) -> Result<(), Error> {
        let mut private = [0; 32];
        random.try_fill_bytes(&mut private)?;
        self.set(&private);
        Ok(())
    }

    fn pubkey(&self) -> &[u8] {
        &self.public
    }

    fn privkey(&self) -> &[u8] {
        &self.private
    }

    fn dh(&self, public: &[u8], out: &mut [u8]) -> Result<(), Error> {
        let public = UnparsedPublicKey::new(&X25519, public.get(..32).ok_or(Error::Dh)?);
        agreement::agree(self.key.as_ref().ok_or(Error::Dh)?, public, Error::Dh, |secret| {
            out[..secret.len()].copy_from_slice(secret);
            Ok(())
        })
    }
}

/// Handshake inputs are short, so they are gathered and hashed in one call.
struct Sha256(Vec<u8>);

impl Hash for Sha256 {
    fn name(&self) -> &'static str {
        "SHA256"
    }

    fn block_len(&self) -> usize {
        64
    }

    fn hash_len(&self) -> usize {
        32
    }

    fn reset(&mut self) {
        self.0.clear();
    }

    fn input(&mut self, data: &[u8]) {
        self.0.extend_from_slice(data);
    }

    fn result(&mut self, out: &mut [u8]) {
        out[..32].copy_from_slice(digest::digest(&SHA256, &self.0).as_ref());
    }
}

struct Gcm([u8; 32]);

impl Cipher for Gcm {
    fn name(&self) -> &'static str {
        "AESGCM"
    }

    fn set(&mut self, key: &[u8; 32]) {
        self.0 = *key;
    }

    fn encrypt(&self, number: u64, clear: &[u8], plain: &[u8], out: &mut [u8]) -> usize {
        let mut sealed = plain.to_vec();
        Key::new(&self.0).seal(number, clear, &mut sealed, 0);
        out[..sealed.len()].copy_from_slice(&sealed);
        sealed.len()
    }

    fn decrypt(
        &self,
        number: u64,
        clear: &[u8],
        sealed: &[u8],
        out: &mut [u8],
    ) -> Result<usize, Error> {
        let mut scratch = Vec::new();
        let plain =
            Key::new(&self.0).open(number, clear, sealed, &mut scratch).ok_or(Error::Decrypt)?;
        out.get_mut(..plain.len()).ok_or(Error::Decrypt)?.copy_from_slice(plain);
        Ok(plain.len())
    }
}
