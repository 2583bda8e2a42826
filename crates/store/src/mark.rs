//! A gateway's word of how far its log has come.
//!
//! It is signed with a key that only the log's own secret gives, and is filed under that key. So it needs no trust
//! material, and nobody else can move a log's mark or make one up.
//!
//! ```text
//! key:32 number:8 date:8 digest:8 signature:64
//! ```

use std::time::Duration;

use aws_lc_rs::hmac;
use aws_lc_rs::signature::{ED25519, Ed25519KeyPair, KeyPair, UnparsedPublicKey};
use bytes::Bytes;
use tessa_clock::Wall;

const PURPOSE: &[u8] = b"tessa log mark 1";
const SIGNED_BYTES: usize = 56;
const BYTES: usize = SIGNED_BYTES + 64;

/// A mark whose signature is good. Of two of one log, that with the greater number is the newer.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Mark(Bytes);

/// What signs one log's marks.
pub struct MarkKey(Ed25519KeyPair);

impl MarkKey {
    /// That of the log with this `name`, whose copies share its `secret`.
    pub fn derive(secret: &[u8], name: &[u8]) -> MarkKey {
        let secret = hmac::Key::new(hmac::HMAC_SHA256, secret);
        let seed = hmac::sign(&secret, &[PURPOSE, name].concat());
        MarkKey(Ed25519KeyPair::from_seed_unchecked(seed.as_ref()).expect("it has a seed's length"))
    }

    /// What its marks are asked for by.
    pub fn public(&self) -> &[u8] {
        self.0.public_key().as_ref()
    }

    /// Says that the log has a record with this `number` and `digest`.
    pub fn sign(&self, number: u64, digest: [u8; 8], date: Wall) -> Mark {
        let signed =
            [self.public(), &number.to_be_bytes(), &date.0.to_be_bytes(), &digest].concat();
        Mark([&signed, self.0.sign(&signed).as_ref()].concat().into())
    }
}

impl Mark {
    /// For how long after its date one is kept. A gateway renews its own as it runs.
    pub const LIFE: Duration = Duration::from_secs(400 * 24 * 3600);

    /// `None` if it is malformed or forged.
    pub fn verify(bytes: &[u8]) -> Option<Mark> {
        let mark = Mark(Bytes::copy_from_slice(Some(bytes).filter(|it| it.len() == BYTES)?));
        let (signed, signature) = bytes.split_at(SIGNED_BYTES);
        UnparsedPublicKey::new(&ED25519, mark.key()).verify(signed, signature).ok()?;
        Some(mark)
    }

    /// As it was signed.
    pub fn bytes(&self) -> &Bytes {
        &self.0
    }

    /// The public key of its log.
    pub fn key(&self) -> &[u8] {
        &self.0[..32]
    }

    /// That of the record.
    pub fn number(&self) -> u64 {
        u64::from_be_bytes(self.field(32))
    }

    /// When it was signed.
    pub fn date(&self) -> Wall {
        Wall(u64::from_be_bytes(self.field(40)))
    }

    /// That of the record.
    pub fn digest(&self) -> [u8; 8] {
        self.field(48)
    }

    pub(crate) fn id(&self) -> [u8; 16] {
        self.field(0)
    }

    /// Its number, its date, and the start of its digest.
    pub(crate) fn rank(&self) -> [u8; 20] {
        self.field(32)
    }

    fn field<const N: usize>(&self, at: usize) -> [u8; N] {
        *self.0[at..].first_chunk().expect("its length has been checked")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_mark_reads_back_and_none_that_is_altered_does() {
        let mark = MarkKey::derive(b"secret", b"log").sign(7, [3; 8], Wall(5));
        assert_eq!(Mark::verify(mark.bytes()).as_ref(), Some(&mark));
        assert_eq!((mark.number(), mark.digest(), mark.date()), (7, [3; 8], Wall(5)));
        for at in 0..BYTES {
            let mut altered = mark.bytes().to_vec();
            altered[at] ^= 1;
            assert_eq!((Mark::verify(&altered), Mark::verify(&mark.bytes()[..at])), (None, None));
        }
    }
}
