//! Lends aws-lc's X25519, SHA-256 and AES-GCM to the Noise library.

use std::cell::RefCell;
use std::sync::atomic::{AtomicU64, Ordering};

use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use aws_lc_rs::agreement::{self, PrivateKey, UnparsedPublicKey, X25519};
use aws_lc_rs::digest::{self, SHA256};
use snow::Error;
use snow::params::{CipherChoice, DHChoice, HashChoice};
use snow::resolvers::CryptoResolver;
use snow::types::{Cipher, Dh, Hash, Random};
use zeroize::Zeroizing;

/// Bytes that sealing adds.
pub(crate) const TAG_LEN: usize = 16;

/// One direction's AES-256-GCM key, with nonces laid out as Noise specifies.
///
/// It is expanded when it is used, which is quicker than fetching 600 bytes of cold memory.
pub(crate) struct Key {
    bytes: Zeroizing<[u8; 32]>,
    /// No other key of this process has it.
    serial: u64,
}

thread_local! {
    /// The keys that have sealed and opened last, expanded. A run of packets in one session then
    /// pays for one expansion, which is half the cost of sealing a short message.
    static LATEST: RefCell<[Option<(u64, LessSafeKey)>; 2]> = const { RefCell::new([None, None]) };
}

impl Key {
    pub fn new(bytes: &[u8; 32]) -> Key {
        static SERIAL: AtomicU64 = AtomicU64::new(0);
        Key { bytes: Zeroizing::new(*bytes), serial: SERIAL.fetch_add(1, Ordering::Relaxed) }
    }

    fn expanded<T>(&self, seals: bool, work: impl FnOnce(&LessSafeKey) -> T) -> T {
        LATEST.with_borrow_mut(|latest| {
            let latest = &mut latest[usize::from(seals)];
            latest.take_if(|(serial, _)| *serial != self.serial);
            let (_, key) = latest.get_or_insert_with(|| {
                let key = UnboundKey::new(&AES_256_GCM, &*self.bytes);
                (self.serial, LessSafeKey::new(key.expect("the key has 32 bytes")))
            });
            work(key)
        })
    }

    /// Encrypts `buffer[start..]` and appends the tag. Each `number` may be used only once.
    pub fn seal(&self, number: u64, clear: &[u8], buffer: &mut Vec<u8>, start: usize) {
        let tag = self.expanded(true, |key| {
            key.seal_in_place_separate_tag(nonce(number), Aad::from(clear), &mut buffer[start..])
        });
        buffer.extend_from_slice(tag.expect("a packet is far below AES-GCM's limit").as_ref());
    }

    /// Decrypts `sealed` into `scratch`, unless it or `clear` was altered.
    pub fn open<'a>(
        &self,
        number: u64,
        clear: &[u8],
        sealed: &[u8],
        scratch: &'a mut Vec<u8>,
    ) -> Option<&'a [u8]> {
        let (sealed, tag) = sealed.split_last_chunk::<TAG_LEN>()?;
        if scratch.len() < sealed.len() {
            scratch.resize(sealed.len(), 0);
        }
        let plain = &mut scratch[..sealed.len()];
        let opened = self.expanded(false, |key| {
            key.open_separate_gather(nonce(number), Aad::from(clear), sealed, tag, plain)
        });
        opened.ok().map(|()| &*plain)
    }
}

fn nonce(number: u64) -> Nonce {
    let mut bytes = [0; 12];
    bytes[4..].copy_from_slice(&number.to_be_bytes());
    Nonce::assume_unique_for_key(bytes)
}

/// The X25519 public key of `private`.
pub(super) fn public_key(private: &[u8; 32]) -> [u8; 32] {
    let mut curve = Curve::default();
    curve.set(private);
    curve.public
}

pub(super) struct Resolver;

impl CryptoResolver for Resolver {
    fn resolve_rng(&self) -> Option<Box<dyn Random>> {
        Some(Box::new(SystemRandom))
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

struct SystemRandom;

impl Random for SystemRandom {
    fn try_fill_bytes(&mut self, dest: &mut [u8]) -> Result<(), Error> {
        aws_lc_rs::rand::fill(dest).map_err(|_| Error::Rng)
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
