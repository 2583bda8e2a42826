//! The key with which a member's routers sign their notices.

use std::fmt;

use aws_lc_rs::hmac;
use aws_lc_rs::signature::Ed25519KeyPair;

/// Signs a member's reports, with Ed25519. Each [`HopKey`](crate::HopKey) has one.
pub struct NoticeSigner(pub(crate) Ed25519KeyPair);

impl fmt::Debug for NoticeSigner {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("NoticeSigner(secret)")
    }
}

impl NoticeSigner {
    pub(crate) fn derive(forwarding_key: &[u8]) -> NoticeSigner {
        let key = hmac::Key::new(hmac::HMAC_SHA256, forwarding_key);
        let seed = hmac::sign(&key, b"tessa notice key");
        NoticeSigner(
            Ed25519KeyPair::from_seed_unchecked(seed.as_ref()).expect("32 bytes are a seed"),
        )
    }
}
