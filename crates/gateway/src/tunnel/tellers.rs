//! States this end's policy to far ends, with one try under way to each.

use std::collections::HashMap;
use std::sync::Arc;

use tessa_endpoint::policies::Statement;
use tessa_endpoint::{Address, NotSent, SendError};
use tokio::sync::watch;
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::sleep;

use super::Tunnel;
use super::stream::RETRY_PAUSE;

const NO_CALLS: SendError = SendError::NotSent(NotSent::NoCalls);

/// Only an end that has a connection, or whose own statement was taken, is told. That bounds the tries.
pub(super) struct Tellers {
    tunnel: Arc<Tunnel>,
    own: watch::Receiver<Statement>,
    tries: JoinSet<(Address, Result<(), SendError>)>,
    under_way: HashMap<Address, AbortHandle>,
    /// The ends that have yet to hear of a reload, and whether each has sent data during the last try.
    behind: HashMap<Address, bool>,
}

/// What the switch must act on.
pub(super) enum Told {
    /// This end has a new policy, and the tries to state the old one have been given up.
    Reloaded,
    /// With whether the try was to tell of a reload.
    Failed(Address, bool),
    /// That end could not be told of a reload, and goes on sending under the old policy.
    Untold(Address),
    /// A program that takes no calls has that address now.
    NoTunnel(Address),
}

impl Tellers {
    pub fn new(tunnel: Arc<Tunnel>) -> Tellers {
        let own = tunnel.policies.own();
        Tellers {
            tunnel,
            own,
            tries: JoinSet::new(),
            under_way: HashMap::new(),
            behind: HashMap::new(),
        }
    }

    /// A policy that forbids nothing can wait.
    pub fn tell_of_reload(&mut self, peer: Address) {
        if !self.own.borrow().text.is_empty() {
            self.behind.insert(peer, false);
        }
        self.tell(peer);
    }

    /// The try under way may have spent its time in an outage that has just ended, so a new one decides.
    pub fn on_data(&mut self, peer: Address) {
        if let Some(has_sent @ false) = self.behind.get_mut(&peer) {
            *has_sent = true;
            self.under_way.remove(&peer).inspect(AbortHandle::abort);
            self.tell(peer);
        }
    }

    /// Starts a try, unless one is under way.
    pub fn tell(&mut self, peer: Address) {
        if self.under_way.get(&peer).is_some_and(|it| !it.is_finished()) {
            return;
        }
        let tunnel = Arc::clone(&self.tunnel);
        let task = self.tries.spawn(async move {
            let told = tunnel.policies.tell(peer, false).await;
            if told.as_ref().is_err_and(|error| *error != NO_CALLS) {
                sleep(RETRY_PAUSE).await;
            }
            (peer, told)
        });
        self.under_way.insert(peer, task);
    }

    /// Safe to cancel.
    pub async fn next(&mut self) -> Told {
        loop {
            tokio::select! {
                _ = self.own.changed() => {
                    (self.tries, self.under_way, self.behind) = Default::default();
                    return Told::Reloaded;
                }
                Some(ended) = self.tries.join_next() => {
                    self.under_way.retain(|_, task| !task.is_finished());
                    let Ok((peer, told)) = ended else { continue };
                    if told.is_err() && self.under_way.contains_key(&peer) {
                        continue;
                    }
                    match (told, self.behind.remove(&peer)) {
                        (Ok(()), _) => {}
                        (Err(NO_CALLS), _) => return Told::NoTunnel(peer),
                        (Err(_), Some(true)) => return Told::Untold(peer),
                        (Err(_), was_behind) => return Told::Failed(peer, was_behind.is_some()),
                    }
                }
            }
        }
    }
}
