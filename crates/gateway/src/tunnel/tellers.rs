//! States this end's policy to far ends, with one try under way to each.

use std::collections::HashMap;
use std::sync::Arc;

use tessa_endpoint::{Address, NotSent, SendError};
use tokio::sync::watch;
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::sleep;

use super::Tunnel;
use super::frame::Statement;
use super::stream::RETRY_PAUSE;

/// Only an end that has a connection, or whose own statement was taken, is told. That bounds the tries.
pub(super) struct Tellers {
    tunnel: Arc<Tunnel>,
    own: watch::Receiver<Statement>,
    tries: JoinSet<Option<Told>>,
    under_way: HashMap<Address, AbortHandle>,
}

/// What the switch must act on.
pub(super) enum Told {
    /// This end has a new policy, and the tries to state the old one have been given up.
    Reloaded,
    Failed(Address),
    /// That end runs release 0.3.
    CannotObey(Address),
}

impl Tellers {
    pub fn new(tunnel: Arc<Tunnel>) -> Tellers {
        let own = tunnel.policies.own.subscribe();
        Tellers { tunnel, own, tries: JoinSet::new(), under_way: HashMap::new() }
    }

    /// Starts a try, unless one is under way.
    pub fn tell(&mut self, peer: Address) {
        if self.under_way.get(&peer).is_some_and(|it| !it.is_finished()) {
            return;
        }
        let tunnel = Arc::clone(&self.tunnel);
        let task = self.tries.spawn(async move {
            if tunnel.tell(peer, false).await.err()? == SendError::NotSent(NotSent::NoCalls) {
                return Some(Told::CannotObey(peer));
            }
            sleep(RETRY_PAUSE).await;
            Some(Told::Failed(peer))
        });
        self.under_way.insert(peer, task);
    }

    /// Safe to cancel.
    pub async fn next(&mut self) -> Told {
        loop {
            tokio::select! {
                _ = self.own.changed() => {
                    self.under_way.drain().for_each(|(_, task)| task.abort());
                    return Told::Reloaded;
                }
                Some(ended) = self.tries.join_next() => {
                    self.under_way.retain(|_, task| !task.is_finished());
                    if let Ok(Some(told)) = ended {
                        return told;
                    }
                }
            }
        }
    }
}
