//! Keeps the host's key certified by its member.

use std::sync::Arc;
use std::time::Duration;

use tessa_clock::{MAX_SKEW, Now};
use tessa_trust::Signer;

use super::Engine;

/// How often the host's key is signed again.
pub(super) const CERTIFY_EVERY: Duration = Duration::from_secs(3600);

impl Engine {
    /// Takes the member's present signer, as after a renewal or a rollover.
    pub fn set_signer(&mut self, signer: Signer, now: Now) {
        let is_new_key =
            (signer.key_id(), signer.grant()) != (self.signer.key_id(), self.signer.grant());
        self.signer = signer;
        if is_new_key {
            self.certify(now);
            self.authorities.owe_renewals();
            self.receiver.send_renewals(self.sender.out_mut(), now.mono);
        }
    }

    /// Renews the credential once either clock says that it is old, or that it is from the future.
    pub(super) fn keep_certified(&mut self, now: Now) {
        let is_due = |signed: Now| {
            now.mono >= signed.mono + CERTIFY_EVERY
                || !(signed.wall - MAX_SKEW..signed.wall + CERTIFY_EVERY).contains(&now.wall)
        };
        if self.certified.is_some_and(is_due) {
            self.certify(now);
        }
    }

    /// Signs again until the signature has its commonest length. That length is random, and would else
    /// shift the times of a seeded run's packets on slow lines.
    #[cfg(feature = "sim")]
    pub(crate) fn fix_credential_length(&mut self, now: Now) {
        const USUAL_FOR_P256: usize = 71;
        while self.key.signature_len() != USUAL_FOR_P256 {
            self.certify(now);
        }
    }

    pub(super) fn certify(&mut self, now: Now) {
        self.key = Arc::new(self.key.certified(&self.signer, now.wall));
        self.sender.out_mut().renewal = self.key.renewal();
        for endpoint in self.sender.endpoints.values_mut() {
            endpoint.identity.host = Arc::clone(&self.key);
        }
        self.certified = Some(now);
    }
}
