//! What a host signs with and whom it trusts, for applications that sign statements of their own.

use tessa_trust::{Signer, TrustStore};
use tokio::sync::oneshot;

use super::worker::Command;
use super::{Host, HostError};
use crate::driver::lanes::FIRST;

pub(super) type Look = Box<dyn FnOnce(Signer, &TrustStore) + Send>;

impl Host {
    /// Calls `look` with the host's present signer and trust. No packet is read meanwhile, so it should only copy
    /// what it needs, and neither make nor check a signature.
    pub async fn with_trust<T: Send + 'static>(
        &self,
        look: impl FnOnce(Signer, &TrustStore) -> T + Send + 'static,
    ) -> Result<T, HostError> {
        let (reply, answer) = oneshot::channel();
        let look: Look = Box::new(|signer, trust| drop(reply.send(look(signer, trust))));
        self.crew.tell(FIRST, Command::Trust(look));
        answer.await.map_err(|_| HostError::Stopped)
    }
}
