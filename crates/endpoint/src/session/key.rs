//! One direction's AES-256-GCM key, with nonces laid out as Noise specifies.
//!
//! It is ring's, which alone has 256-bit AES instructions for processors without AVX-512. Expanding a key for each
//! packet costs as much as the encryption, and so does fetching it unasked. See `journal/hosts-toward-the-floor.md`.

use ring::aead::{AES_256_GCM, Aad, LessSafeKey, Nonce, UnboundKey};

/// Bytes that sealing adds.
pub(crate) const TAG_LEN: usize = 16;

/// An expanded key. It is wiped when it is dropped.
pub(crate) struct Key(Box<LessSafeKey>);

impl Key {
    pub fn new(bytes: &[u8; 32]) -> Key {
        Key(Box::new(expand(bytes)))
    }

    /// Starts loading it.
    #[inline]
    pub fn prefetch(&self) {
        tessa_underlay::prefetch(&*self.0);
    }

    /// Has it at hand, a moment before its use. The cipher would wait for each round's part in turn.
    #[inline]
    pub fn prefetch_near(&self) {
        tessa_underlay::prefetch_near(&*self.0);
    }

    /// Encrypts `buffer[start..]` and appends the tag. Each `number` may be used only once.
    pub fn seal(&self, number: u64, clear: &[u8], buffer: &mut Vec<u8>, start: usize) {
        let tag = self.0.seal_in_place_separate_tag(
            nonce(number),
            Aad::from(clear),
            &mut buffer[start..],
        );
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
        self.prefetch_near();
        sealed.clone_into(scratch);
        Some(self.0.open_in_place(nonce(number), Aad::from(clear), scratch).ok()?)
    }
}

impl Drop for Key {
    fn drop(&mut self) {
        // SAFETY: the place is live and aligned, and what it held owns nothing else.
        unsafe { (&raw mut *self.0).write_volatile(expand(&[0; 32])) }
    }
}

fn expand(bytes: &[u8; 32]) -> LessSafeKey {
    LessSafeKey::new(UnboundKey::new(&AES_256_GCM, bytes).expect("it has the cipher's length"))
}

fn nonce(number: u64) -> Nonce {
    let mut bytes = [0; 12];
    bytes[4..].copy_from_slice(&number.to_be_bytes());
    Nonce::assume_unique_for_key(bytes)
}

#[cfg(test)]
mod tests {
    use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
    use proptest::prelude::*;
    use proptest::sample::Index;

    use super::*;

    proptest! {
        #[test]
        fn it_seals_as_aws_lc_does_and_opens_nothing_that_was_altered(
            bytes: [u8; 32],
            number: u64,
            clear: [u8; 13],
            plain in prop::collection::vec(any::<u8>(), 0..1500).prop_union(prop::collection::vec(any::<u8>(), 0..2)),
            altered: Index,
        ) {
            let (key, mut packet, scratch) = (Key::new(&bytes), [&clear[..], &plain].concat(), &mut vec![]);
            key.seal(number, &clear, &mut packet, clear.len());
            let other = LessSafeKey::new(UnboundKey::new(&AES_256_GCM, &bytes).unwrap());
            let nonce = Nonce::try_assume_unique_for_key(&u128::from(number).to_be_bytes()[4..]);
            let mut sealed = plain.clone();
            other.seal_in_place_append_tag(nonce.unwrap(), Aad::from(clear), &mut sealed).unwrap();
            prop_assert_eq!(&packet, &[&clear[..], &sealed].concat());

            prop_assert_eq!(key.open(number, &clear, &sealed, scratch), Some(&plain[..]));
            prop_assert_eq!(key.open(number ^ 1, &clear, &sealed, scratch), None);
            prop_assert_eq!(key.open(number, &clear, &sealed[..altered.index(sealed.len())], scratch), None);
            *altered.get_mut(&mut packet) ^= 1;
            let (clear, sealed) = packet.split_at(clear.len());
            prop_assert_eq!(key.open(number, clear, sealed, scratch), None);
        }
    }
}
