//! How both ends' policies come to bind what an endpoint sends.
//!
//! Each end states its policy to the other once. After that a request names both by their [`Mark`]s, and
//! if the other end does not hold the same two, they are stated again. A [`Courier`](crate::Courier)
//! and a tunnel are built on this.

mod stated;
mod statement;

use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use tokio::sync::futures::Notified;
use tokio::sync::{Notify, watch};
use tokio::time::Instant;

pub(crate) use self::stated::MAX_ENDS;
use self::stated::{Binding, Stated};
pub use self::statement::{Mark, Statement};
use crate::directory::NoPaths;
use crate::{
    Address, Deadline, Endpoint, EndpointOptions, Host, HostError, NotSent, PeerPolicy, Policy,
    PolicyError, Priority, SendError, Terms,
};

/// How long one try to state a policy lasts: a lookup, a handshake and a failover.
pub const TELLING: Duration = Duration::from_secs(2);

/// One endpoint's policy, and those that its far ends have stated, with a share for each member.
pub struct Policies {
    /// The endpoint that they bind.
    bound: Arc<Endpoint>,
    /// A second endpoint, which the far ends' policies only steer. It carries nothing but statements, also where
    /// no path that both ends allow will, since those may be what ends that.
    herald: Endpoint,
    tag: u8,
    own: watch::Sender<Statement>,
    stated: Mutex<Stated>,
    heard: Notify,
}

/// Why [`Policies`] cannot be opened.
#[derive(Debug, thiserror::Error)]
pub enum OpenError {
    /// The host has failed, or has given an endpoint's number away.
    #[error(transparent)]
    Host(#[from] HostError),
    /// The policy cannot be stated to a far end.
    #[error(transparent)]
    Policy(#[from] PolicyError),
}

/// Two ends' policies leave no path between them.
#[derive(Clone, Debug, thiserror::Error)]
#[error("the two ends' policies share no path; of the fastest one, {0}")]
pub struct Apart(String);

impl Policies {
    /// Those of `bound`, which `host` has opened with `options`. Statements are calls whose first byte
    /// is `tag`, and whoever receives them passes them to [`hear`](Self::hear).
    pub async fn open(
        host: &Host,
        bound: Arc<Endpoint>,
        options: &EndpointOptions,
        tag: u8,
    ) -> Result<Policies, OpenError> {
        let (version, text) = ((fastrand::u64(..), 0), options.policy.statement()?.into());
        let endpoint = bound.address().endpoint;
        let own = watch::Sender::new(Statement { endpoint, asks: false, version, text });
        let herald = host.endpoint(EndpointOptions { number: None, ..options.clone() }).await?;
        herald.stop_receiving().await;
        Ok(Policies { bound, herald, tag, own, stated: Mutex::default(), heard: Notify::new() })
    }

    /// This end's statement, and each later one.
    pub fn own(&self) -> watch::Receiver<Statement> {
        self.own.subscribe()
    }

    /// Whether this end's policy forbids anything.
    pub fn restricts(&self) -> bool {
        !self.own.borrow().text.is_empty()
    }

    /// The mark of this end's policy.
    pub fn mark(&self) -> Mark {
        let own = self.own.borrow();
        Mark::of(own.version, &own.text)
    }

    /// That, and the mark of the one that it holds for `peer`, unless that could not be taken.
    pub fn marks(&self, peer: Address) -> Option<[Mark; 2]> {
        Some([self.mark(), self.stated().mark(peer)?])
    }

    /// Whether the policy that it holds for `peer` has this `mark`.
    pub(crate) fn holds(&self, peer: Address, mark: Mark) -> bool {
        self.stated().mark(peer) == Some(mark)
    }

    /// Whether more than the own policy binds what goes to `peer`.
    pub fn is_bound_by(&self, peer: Address) -> bool {
        !self.holds(peer, Mark::NO_POLICY)
    }

    /// Replaces this end's policy, as [`Endpoint::set_policy`] does, unless it cannot be stated.
    pub fn replace(&self, policy: &Policy) -> Result<(), PolicyError> {
        let text = policy.statement()?.into();
        self.bound.set_policy(policy.clone());
        self.herald.set_policy(policy.clone());
        self.own.send_if_modified(|own| {
            let is_new = own.text != text;
            (own.version.1, own.text) = (own.version.1 + u64::from(is_new), text);
            is_new
        });
        Ok(())
    }

    /// Whether a send to `peer` has failed because of the two policies.
    pub fn apart(&self, peer: Address, error: &SendError) -> Option<Apart> {
        Apart::of(error).filter(|_| self.is_bound_by(peer))
    }

    /// States this end's policy to `peer`, once. If it `asks`, the peer then states its own.
    pub async fn tell(&self, peer: Address, asks: bool) -> Result<(), SendError> {
        let told = match self.state(&self.bound, peer, asks).await {
            Err(error) if self.is_bound_by(peer) => {
                let told = self.announce(peer, asks).await;
                if let Some(error) = self.apart(peer, &error).filter(|_| told.is_ok()) {
                    tracing::warn!(%peer, %error, "nothing that both policies bind can go there");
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

    /// The same, at once on any path that this end allows. Finding that the two share none can take seconds.
    pub(crate) async fn announce(&self, peer: Address, asks: bool) -> Result<(), SendError> {
        self.state(&self.herald, peer, asks).await
    }

    async fn state(&self, by: &Endpoint, peer: Address, asks: bool) -> Result<(), SendError> {
        let body = Statement { asks, ..self.own.borrow().clone() }.to_bytes(self.tag);
        let terms = Terms { priority: Priority::Control, ..Terms::by(Deadline::after(TELLING)) };
        by.call_until_dropped(peer, body, terms, std::future::pending()).await.result.map(drop)
    }

    /// Takes a far end's statement. Returns whether its policy now binds what goes there. Ends that are
    /// neither recent nor `is_connected` make room for it. Each end whose policy comes or goes is `changed`.
    pub fn hear(
        &self,
        peer: Address,
        statement: &Statement,
        is_connected: impl Fn(Address) -> bool,
        mut changed: impl FnMut((Address, Option<PeerPolicy>)),
    ) -> bool {
        let bind = |(peer, policy): Binding| {
            self.bind(peer, policy.clone());
            changed((peer, policy));
        };
        let taken = self.stated().take((peer, statement), is_connected, Instant::now(), bind);
        if let Err(error) = &taken {
            tracing::warn!(%peer, %error, "a far end's policy was not taken, so it is sent nothing");
        }
        self.heard.notify_waiters();
        taken.is_ok()
    }

    /// Ends when a far end has next stated its policy.
    pub fn heard(&self) -> Notified<'_> {
        self.heard.notified()
    }

    /// Notes that `peer` is no longer connected, so that messages may be under way for a while yet.
    pub fn touch(&self, peer: Address) {
        self.stated().touch(peer, Instant::now());
    }

    /// The end at `peer` takes no calls, and so states no policy. So what an earlier one there stated is void.
    fn unbind(&self, peer: Address) {
        if self.stated().forget(peer, Instant::now()) {
            self.bind(peer, None);
        }
    }

    fn bind(&self, peer: Address, policy: Option<PeerPolicy>) {
        self.bound.set_peer_policy(peer, policy.clone());
        self.herald.prefer(peer, policy);
    }

    fn stated(&self) -> MutexGuard<'_, Stated> {
        self.stated.lock().expect("nothing panics while it holds this")
    }
}

impl Apart {
    /// If policies alone have made a send fail, as far as the map shows.
    pub(crate) fn of(error: &SendError) -> Option<Apart> {
        use NoPaths::{NoneAllowed, Policy, PolicyForNow};
        match error {
            SendError::NotSent(NotSent::NoPaths(
                Policy(why) | PolicyForNow(why) | NoneAllowed(why),
            )) => Some(Apart(why.to_string())),
            _ => None,
        }
    }
}
