//! How both ends' policies come to bind both directions.
//!
//! A request to open names the policies that its sender holds for both ends, and is taken only if the
//! serving end holds the same. Otherwise the two state them to each other first. A reload is stated
//! to every end that has a connection.

use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use bytes::Bytes;
use tessa_clock::Deadline;
use tessa_endpoint::directory::NoPaths;
use tessa_endpoint::{Address, Endpoint, NotSent, Policy, PolicyError, SendError, Terms};
use tokio::sync::{Notify, watch};
use tokio::time::Instant;

use super::Tunnel;
use super::frame::{Mark, Statement};
use super::stated::Stated;

/// How long one try to state a policy lasts: a lookup, a handshake and a failover.
pub(super) const TELLING: Duration = Duration::from_secs(2);

pub(super) struct Policies {
    /// This end's statement.
    pub own: watch::Sender<Statement>,
    stated: Mutex<Stated>,
    /// Is told when a far end has stated its policy.
    pub heard: Notify,
    /// A second endpoint, which only the own policy binds. It carries nothing but statements, where
    /// no path that both ends allow will, since those may be what ends that.
    herald: Endpoint,
    /// Whether an end with a policy deals with far ends that cannot obey it.
    pub allows_unbound: bool,
}

/// Two ends' policies leave no path between them.
#[derive(Clone, Debug, thiserror::Error)]
#[error("the two ends' policies share no path; of the fastest one, {0}")]
pub(super) struct Apart(String);

impl Policies {
    /// Those of the end at `address`.
    pub fn new(
        address: Address,
        policy: &Policy,
        herald: Endpoint,
        allows_unbound: bool,
    ) -> Result<Policies, PolicyError> {
        let (version, text) = ((fastrand::u64(..), 0), policy.statement()?.into());
        let own = watch::Sender::new(Statement {
            endpoint: address.endpoint,
            asks: false,
            version,
            text,
        });
        Ok(Policies { own, stated: Mutex::default(), heard: Notify::new(), herald, allows_unbound })
    }

    pub fn stated(&self) -> MutexGuard<'_, Stated> {
        self.stated.lock().expect("nothing panics while it holds this")
    }

    /// The marks of this end's policy, and of the one that it holds for `peer`.
    pub fn marks(&self, peer: Address) -> Option<[Mark; 2]> {
        let own = self.own.borrow();
        Some([Mark::of(own.version, &own.text), self.stated().mark(peer)?])
    }

    /// Whether what a far end sends must obey this end's policy.
    pub fn must_bind(&self) -> bool {
        !self.allows_unbound && !self.own.borrow().text.is_empty()
    }

    /// Has the far ends told of a new policy, whose statement is `text`.
    pub fn replace(&self, policy: Policy, text: Bytes) {
        self.herald.set_policy(policy);
        self.own.send_if_modified(|own| {
            let is_new = own.text != text;
            (own.version.1, own.text) = (own.version.1 + u64::from(is_new), text);
            is_new
        });
    }

    /// Whether a send to `peer` has failed because of the two policies.
    pub fn apart(&self, peer: Address, error: &SendError) -> Option<Apart> {
        use NoPaths::{NoneAllowed, Policy, PolicyForNow, Unlisted};
        let SendError::NotSent(NotSent::NoPaths(
            Policy(why) | PolicyForNow(why) | NoneAllowed(why) | Unlisted(_, why),
        )) = error
        else {
            return None;
        };
        self.is_bound_by(peer).then(|| Apart(why.to_string()))
    }

    pub fn is_bound_by(&self, peer: Address) -> bool {
        self.stated().mark(peer) != Some(Mark::NO_POLICY)
    }
}

impl Tunnel {
    /// States this end's policy to `peer`, once. If it `asks`, the peer then states its own.
    pub(super) async fn tell(&self, peer: Address, asks: bool) -> Result<(), SendError> {
        let frame = Statement { asks, ..self.policies.own.borrow().clone() }.to_frame().to_bytes();
        let tell = async |by: &Endpoint| {
            by.call(peer, frame.clone(), Terms::by(Deadline::after(TELLING))).await.result.map(drop)
        };
        let told = match tell(&self.station.endpoint).await {
            Err(error) if self.policies.is_bound_by(peer) => {
                let told = tell(&self.policies.herald).await;
                if let Some(error) = self.policies.apart(peer, &error).filter(|_| told.is_ok()) {
                    tracing::warn!(%peer, %error, "the tunnel can carry nothing");
                }
                told
            }
            told => told,
        };
        if told == Err(SendError::NotSent(NotSent::NoCalls)) {
            self.unbind(peer);
        }
        told
    }

    /// Takes a far end's statement. Returns whether its policy now binds the frames that go there.
    pub(super) fn hear(
        &self,
        peer: Address,
        statement: &Statement,
        is_connected: impl Fn(Address) -> bool,
    ) -> bool {
        let bind = |(peer, policy)| self.station.endpoint.set_peer_policy(peer, policy);
        let now = Instant::now();
        let taken = self.policies.stated().take((peer, statement), is_connected, now, bind);
        if let Err(error) = &taken {
            tracing::warn!(%peer, %error, "a far end's policy was not taken, so it is sent nothing");
        }
        self.policies.heard.notify_waiters();
        taken.is_ok()
    }

    /// The end at `peer` runs a release that states no policy. So what an earlier one there stated is void.
    pub(super) fn unbind(&self, peer: Address) {
        if self.policies.stated().forget(peer, Instant::now()) {
            self.station.endpoint.set_peer_policy(peer, None);
        }
    }
}
