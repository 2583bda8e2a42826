//! One direction's AES-256-GCM key, with nonces laid out as Noise specifies.
//!
//! It calls aws-lc without its Rust wrapper, which hides where an expanded key lies. Expanding one for each
//! packet costs as much as the encryption, and so does fetching it unasked. See `journal/flat-hosts.md`.

use std::ptr::{self, NonNull};

use aws_lc_sys::{
    EVP_AEAD_CTX, EVP_AEAD_CTX_free, EVP_AEAD_CTX_new, EVP_AEAD_CTX_open_gather,
    EVP_AEAD_CTX_seal_scatter, EVP_aead_aes_256_gcm,
};

/// Bytes that sealing adds.
pub(crate) const TAG_LEN: usize = 16;

/// An expanded key. aws-lc wipes it when it is dropped.
pub(crate) struct Key(NonNull<EVP_AEAD_CTX>);

// SAFETY: it owns the context, which belongs to no thread.
unsafe impl Send for Key {}
// SAFETY: sealing and opening only read it, and aws-lc's `aead.h` allows them on several threads at once.
unsafe impl Sync for Key {}

impl Key {
    pub fn new(bytes: &[u8; 32]) -> Key {
        // SAFETY: the key has the stated length.
        let context = unsafe {
            EVP_AEAD_CTX_new(EVP_aead_aes_256_gcm(), bytes.as_ptr(), bytes.len(), TAG_LEN)
        };
        Key(NonNull::new(context).expect("out of memory"))
    }

    /// Starts loading it.
    #[inline]
    pub fn prefetch(&self) {
        tessa_underlay::prefetch_at(self.0.as_ptr());
    }

    /// Encrypts `buffer[start..]` and appends the tag. Each `number` may be used only once.
    pub fn seal(&self, number: u64, clear: &[u8], buffer: &mut Vec<u8>, start: usize) {
        let (nonce, text) = (nonce(number), buffer[start..].as_mut_ptr());
        let (mut tag, mut tag_len) = ([0; TAG_LEN], 0);
        // SAFETY: the context is live, and each buffer has the stated length. Input and output may be the same.
        let is_sealed = unsafe {
            EVP_AEAD_CTX_seal_scatter(
                self.0.as_ptr(),
                text,
                tag.as_mut_ptr(),
                &mut tag_len,
                tag.len(),
                nonce.as_ptr(),
                nonce.len(),
                text,
                buffer.len() - start,
                ptr::null(),
                0,
                clear.as_ptr(),
                clear.len(),
            ) == 1
        };
        assert!(is_sealed && tag_len == TAG_LEN, "a packet is far below AES-GCM's limit");
        buffer.extend_from_slice(&tag);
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
        let (nonce, plain) = (nonce(number), &mut scratch[..sealed.len()]);
        // SAFETY: the context is live, each buffer has the stated length, and the output is as long as the input.
        let is_genuine = unsafe {
            EVP_AEAD_CTX_open_gather(
                self.0.as_ptr(),
                plain.as_mut_ptr(),
                nonce.as_ptr(),
                nonce.len(),
                sealed.as_ptr(),
                sealed.len(),
                tag.as_ptr(),
                tag.len(),
                clear.as_ptr(),
                clear.len(),
            ) == 1
        };
        is_genuine.then_some(plain)
    }
}

impl Drop for Key {
    fn drop(&mut self) {
        // SAFETY: `EVP_AEAD_CTX_new` made it, and nothing uses it after this.
        unsafe { EVP_AEAD_CTX_free(self.0.as_ptr()) }
    }
}

fn nonce(number: u64) -> [u8; 12] {
    let mut bytes = [0; 12];
    bytes[4..].copy_from_slice(&number.to_be_bytes());
    bytes
}

#[cfg(test)]
mod tests {
    use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
    use proptest::prelude::*;
    use proptest::sample::Index;

    use super::*;

    proptest! {
        #[test]
        fn it_seals_as_the_wrapper_does_and_opens_nothing_that_was_altered(
            bytes: [u8; 32],
            number: u64,
            clear: [u8; 13],
            plain in prop::collection::vec(any::<u8>(), 0..1500).prop_union(prop::collection::vec(any::<u8>(), 0..2)),
            altered: Index,
        ) {
            let (key, mut packet, scratch) = (Key::new(&bytes), [&clear[..], &plain].concat(), &mut vec![]);
            key.seal(number, &clear, &mut packet, clear.len());
            let wrapper = LessSafeKey::new(UnboundKey::new(&AES_256_GCM, &bytes).unwrap());
            let nonce = Nonce::try_assume_unique_for_key(&u128::from(number).to_be_bytes()[4..]);
            let mut sealed = plain.clone();
            wrapper.seal_in_place_append_tag(nonce.unwrap(), Aad::from(clear), &mut sealed).unwrap();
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
