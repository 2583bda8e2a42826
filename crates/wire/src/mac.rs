//! The hop authenticator: AES-CMAC, cut to six bytes.

use std::fmt;
use std::num::NonZeroU32;
use std::sync::Arc;

use aes::Aes128Enc;
use aes::cipher::{BlockEncrypt, KeyInit};
use aws_lc_rs::{digest, pbkdf2};

use crate::notice_signer::NoticeSigner;
use crate::{HopField, HopMac, IfId, InfoField};

/// A network's forwarding key.
///
/// The MAC's input is exactly one block, for which CMAC is one encryption of the input XOR the
/// first subkey (RFC 4493, section 2.4). A test holds this against the library's CMAC.
#[derive(Clone)]
pub struct HopKey {
    cipher: Aes128Enc,
    subkey: u128,
    notices: Arc<NoticeSigner>,
}

impl HopKey {
    /// Derives the key from a master secret: the decoded contents of `keys/master0.key`.
    pub fn derive(master: &[u8]) -> HopKey {
        const ROUNDS: NonZeroU32 = NonZeroU32::new(1000).unwrap();
        let mut key = [0; 16];
        pbkdf2::derive(pbkdf2::PBKDF2_HMAC_SHA256, ROUNDS, b"Derive OF Key", master, &mut key);
        HopKey::new(key)
    }

    /// Uses `key` as it is.
    pub fn new(key: [u8; 16]) -> HopKey {
        let cipher = Aes128Enc::new(&key.into());
        let zero = encrypt(&cipher, 0);
        let notices = Arc::new(NoticeSigner::derive(&key));
        HopKey { cipher, subkey: (zero << 1) ^ ((zero >> 127) * 0x87), notices }
    }

    /// Signs the busy notices for packets whose hop this key made. Routers and replicas both have
    /// the forwarding key already, and replace it together.
    pub fn notices(&self) -> &NoticeSigner {
        &self.notices
    }

    /// Tells keys apart, and reveals nothing of them.
    pub fn fingerprint(&self) -> u32 {
        let input = [&b"tessa forwarding key fingerprint"[..], &self.subkey.to_be_bytes()].concat();
        let hash = digest::digest(&digest::SHA256, &input);
        hash.as_ref().first_chunk().map_or(0, |start| u32::from_be_bytes(*start))
    }

    /// The authenticator of a hop from `ingress` to `egress`, in construction direction.
    #[inline]
    pub fn mac(
        &self,
        seg_id: u16,
        timestamp: u32,
        exp_time: u8,
        ingress: IfId,
        egress: IfId,
    ) -> HopMac {
        let input = u128::from(seg_id) << 96
            | u128::from(timestamp) << 64
            | u128::from(exp_time) << 48
            | u128::from(ingress) << 32
            | u128::from(egress) << 16;
        let [a, b, c, d, e, f, ..] = encrypt(&self.cipher, input ^ self.subkey).to_be_bytes();
        [a, b, c, d, e, f]
    }

    /// An authenticated hop for the segment that `info` describes.
    pub fn hop(&self, info: &InfoField, exp_time: u8, ingress: IfId, egress: IfId) -> HopField {
        let mac = self.mac(info.seg_id, info.timestamp, exp_time, ingress, egress);
        HopField::new(exp_time, ingress, egress, mac)
    }

    /// Whether this key made `hop`. One comparison of integers, so its time reveals nothing.
    #[inline]
    pub fn verify(&self, info: &InfoField, hop: &HopField) -> bool {
        let word = |[a, b, c, d, e, f]: HopMac| u64::from_ne_bytes([a, b, c, d, e, f, 0, 0]);
        let mac = self.mac(info.seg_id, info.timestamp, hop.exp_time, hop.ingress, hop.egress);
        word(mac) ^ word(hop.mac) == 0
    }
}

#[inline]
fn encrypt(cipher: &Aes128Enc, block: u128) -> u128 {
    let mut block = block.to_be_bytes().into();
    cipher.encrypt_block(&mut block);
    u128::from_be_bytes(block.into())
}

impl fmt::Debug for HopKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("HopKey(secret)")
    }
}

#[cfg(test)]
mod tests {
    use aws_lc_rs::cmac;
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn equals_the_library_cmac(key: [u8; 16], seg: u16, time: u32, exp: u8, a: u16, b: u16) {
            let input: [&[u8]; 7] = [
                &[0, 0], &seg.to_be_bytes(), &time.to_be_bytes(), &[0, exp],
                &a.to_be_bytes(), &b.to_be_bytes(), &[0, 0],
            ];
            let library = cmac::Key::new(cmac::AES_128, &key).unwrap();
            let tag = cmac::sign(&library, &input.concat()).unwrap();
            prop_assert_eq!(&HopKey::new(key).mac(seg, time, exp, a, b)[..], &tag.as_ref()[..6]);
        }
    }
}
