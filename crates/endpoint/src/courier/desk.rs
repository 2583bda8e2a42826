//! A courier's task: it takes what comes to the carrier, and tells of a new policy.

use std::sync::Arc;
use std::time::Duration;

use foldhash::HashSet;
use tokio::task::JoinSet;
use tokio::time::sleep;

use super::wire::{self, twin};
use super::{Answered, Shared, lock};
use crate::policies::Statement;
use crate::{Address, IsdAs, NotSent, Pending, SendError};

/// From one try to state a new policy to the next.
const TELL_GAP: Duration = Duration::from_millis(500);

/// Peers go by the addresses that are called, not by their carriers'.
pub(super) struct Desk {
    shared: Arc<Shared>,
    /// The members that may call. Empty admits all.
    allow: Vec<IsdAs>,
    /// Those that are being told this end's policy, each by one errand.
    under_way: HashSet<Address>,
    errands: JoinSet<Address>,
}

impl Desk {
    pub fn new(shared: Arc<Shared>, allow: Vec<IsdAs>) -> Desk {
        Desk { shared, allow, under_way: HashSet::default(), errands: JoinSet::new() }
    }

    pub async fn run(mut self) {
        let shared = Arc::clone(&self.shared);
        let (mut own, mut news) = (shared.policies.own(), JoinSet::new());
        loop {
            tokio::select! {
                pending = shared.carrier.recv() => match pending {
                    Ok(pending) => self.take(pending),
                    Err(_) => return,
                },
                Some(Ok(peer)) = self.errands.join_next() => {
                    self.under_way.remove(&peer);
                }
                Ok(()) = own.changed() => {
                    news.shutdown().await;
                    for peer in lock(&shared.calls).called() {
                        news.spawn(tell_of_new_policy(Arc::clone(&shared), peer));
                    }
                }
            }
        }
    }

    fn take(&mut self, pending: Pending) {
        let (from, body) = (twin(pending.message.from), &pending.message.body);
        if let Some((number, (reply, answer))) = wire::parse_message(body) {
            let answer = Some(answer.by_way_of(pending.message.networks.clone()));
            lock(&self.shared.calls).answer(from, number, Answered { reply, answer });
            // Only now, so that the call's own reply cannot overtake it.
            pending.acknowledge();
        } else if body.starts_with(&[wire::STATEMENT])
            && let Some(statement) = Statement::parse(body.clone())
        {
            self.hear(&statement, pending);
        } else {
            pending.decline();
        }
    }

    /// One that asks is acknowledged only once its sender has this end's policy in return.
    fn hear(&mut self, statement: &Statement, pending: Pending) {
        let carrier = Address { endpoint: statement.endpoint, ..pending.message.from };
        let shared = Arc::clone(&self.shared);
        let is_connected = |it| {
            let is_called = lock(&shared.calls).is_called(twin(it));
            is_called || lock(&shared.giving).has(it)
        };
        if !crate::message::admits(&self.allow, carrier.isd_as) && !is_connected(carrier) {
            return pending.decline();
        }
        let steer = |(it, policy)| shared.endpoint.prefer(twin(it), policy);
        shared.policies.hear(carrier, statement, is_connected, steer);
        if !statement.asks {
            return drop(pending.acknowledge());
        }
        // If it is dropped, its sender asks again.
        if self.under_way.insert(twin(carrier)) {
            self.errands.spawn(async move {
                _ = shared.policies.announce(carrier, false).await.map(|()| pending.acknowledge());
                twin(carrier)
            });
        }
    }
}

/// The tickets of the calls under way name the old one.
async fn tell_of_new_policy(shared: Arc<Shared>, peer: Address) {
    while lock(&shared.calls).is_called(peer) {
        let pause = sleep(TELL_GAP);
        match shared.policies.announce(twin(peer), false).await {
            Ok(()) | Err(SendError::NotSent(NotSent::Declined(_))) => return,
            Err(_) => pause.await,
        }
    }
}
