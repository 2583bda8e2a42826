//! The seal on a log's entries.

use aws_lc_rs::{constant_time, hmac};
use tessa_proto::tessa::store::Entry;

/// Marks log entries as verified by this replica, so that a restart need not check every signature
/// again. An entry without a good seal, as after a change of the secret, is verified in full.
#[derive(Clone, Debug)]
pub(crate) struct Sealer(hmac::Key);

impl Sealer {
    pub fn new(secret: &[u8], replica: u8) -> Sealer {
        Sealer(derive_key(secret, b"tessa store seal", replica))
    }

    pub fn has_sealed(&self, entry: &Entry) -> bool {
        constant_time::verify_slices_are_equal(self.tag(entry).as_ref(), &entry.seal).is_ok()
    }

    pub fn seal(&self, entry: Entry) -> Entry {
        Entry { seal: self.tag(&entry).as_ref().to_vec().into(), ..entry }
    }

    fn tag(&self, entry: &Entry) -> hmac::Tag {
        let mut mac = hmac::Context::with_key(&self.0);
        mac.update(&entry.head);
        mac.update(&entry.body);
        mac.sign()
    }
}

/// One replica's key for one purpose.
pub(crate) fn derive_key(secret: &[u8], purpose: &[u8], replica: u8) -> hmac::Key {
    let label = [purpose, &[replica]].concat();
    let derived = hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, secret), &label);
    hmac::Key::new(hmac::HMAC_SHA256, derived.as_ref())
}
