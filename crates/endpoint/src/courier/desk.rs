//! A courier's task: it takes what comes to the carrier, tells of a new policy, and checks steered paths.

use std::sync::Arc;

use bytes::Bytes;
use foldhash::HashSet;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until};

use super::calls::{LOOK_GAP, PING_TIME};
use super::wire::{self, twin};
use super::{Answered, Shared, lock};
use crate::policies::{Statement, TELLING};
use crate::{Address, Deadline, IsdAs, NotSent, Pending, SendError, Terms};

/// Peers go by the addresses that are called, not by their carriers'.
pub(super) struct Desk {
    shared: Arc<Shared>,
    /// The members that may call. Empty admits all.
    allow: Vec<IsdAs>,
    /// There is one errand of a kind for a peer at a time.
    under_way: HashSet<(Address, Errand)>,
    /// Each ends with whether it got through.
    errands: JoinSet<(Address, Errand, bool)>,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Errand {
    Tell,
    Ping,
}

impl Desk {
    pub fn new(shared: Arc<Shared>, allow: Vec<IsdAs>) -> Desk {
        Desk { shared, allow, under_way: HashSet::default(), errands: JoinSet::new() }
    }

    pub async fn run(mut self) {
        let shared = Arc::clone(&self.shared);
        let (mut own, mut news, mut look_at) = (shared.policies.own(), JoinSet::new(), None);
        loop {
            tokio::select! {
                pending = shared.carrier.recv_pending() => match pending {
                    Ok(pending) => self.take(pending),
                    Err(_) => return,
                },
                Some(Ok((peer, errand, got_through))) = self.errands.join_next() => {
                    self.under_way.remove(&(peer, errand));
                    if errand == Errand::Ping {
                        self.on_ping(peer, got_through);
                    }
                }
                Ok(()) = own.changed() => {
                    news.shutdown().await;
                    for peer in lock(&shared.calls).called() {
                        news.spawn(tell_of_new_policy(Arc::clone(&shared), peer));
                    }
                }
                () = shared.steered_call.notified(), if look_at.is_none() => look_at = self.look(),
                () = async { sleep_until(look_at.unwrap_or_else(Instant::now)).await },
                    if look_at.is_some() => look_at = self.look(),
            }
        }
    }

    fn take(&mut self, pending: Pending) {
        let (from, body) = (twin(pending.message.from), &pending.message.body);
        if let Some((number, (reply, answer))) = wire::parse_message(body) {
            let answer = Some(answer.by_way_of(pending.message.networks.clone()));
            let mut calls = lock(&self.shared.calls);
            let may_steer = calls.is_called(from) && !calls.steered.contains(&from);
            calls.answer(from, number, Answered { reply, answer });
            drop(calls);
            // Only now, so that the call's own reply cannot overtake it.
            pending.acknowledge();
            if may_steer && self.shared.policies.of(twin(from)).is_some() {
                self.ping(from, Deadline::after(TELLING));
            }
        } else if body.starts_with(&[wire::STATEMENT])
            && let Some(statement) = Statement::parse(body.clone())
        {
            self.hear(&statement, pending);
        } else if body.starts_with(&[wire::PING]) {
            pending.acknowledge();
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
        shared.policies.hear(carrier, statement, is_connected, |it| _ = shared.unsteer(twin(it)));
        if !statement.asks {
            return drop(pending.acknowledge());
        }
        // If it is dropped, its sender asks again.
        self.start(twin(carrier), Errand::Tell, async move {
            shared.policies.announce(carrier, false).await.map(|()| pending.acknowledge()).is_ok()
        });
    }

    /// Pings the steered peers that are quiet. Returns when to look again.
    fn look(&mut self) -> Option<Instant> {
        let (now, mut calls) = (Instant::now(), lock(&self.shared.calls));
        let mut peers = calls.look(now);
        let next = (!peers.is_empty()).then(|| now + LOOK_GAP);
        peers.retain(|&peer| calls.is_quiet(peer, now));
        drop(calls);
        peers.into_iter().for_each(|peer| self.ping(peer, Deadline::after(PING_TIME)));
        next
    }

    /// Finds out whether a path works that both ends allow.
    fn ping(&mut self, peer: Address, deadline: Deadline) {
        let (carrier, body) = (Arc::clone(&self.shared.carrier), Bytes::from_static(&[wire::PING]));
        self.start(peer, Errand::Ping, async move {
            carrier.send_by(twin(peer), body, Terms::by(deadline)).await.result.is_ok()
        });
    }

    fn on_ping(&self, peer: Address, got_through: bool) {
        let policy = self.shared.policies.of(twin(peer));
        let mut calls = lock(&self.shared.calls);
        if got_through {
            calls.hear(peer);
            if policy.is_some() && calls.steered.insert(peer) {
                self.shared.endpoint.set_peer_policy(peer, policy);
                self.shared.steered_call.notify_one();
            }
        } else if calls.is_quiet(peer, Instant::now()) {
            drop(calls);
            self.shared.unsteer(peer);
        }
    }

    fn start(
        &mut self,
        peer: Address,
        errand: Errand,
        work: impl Future<Output = bool> + Send + 'static,
    ) {
        if self.under_way.insert((peer, errand)) {
            self.errands.spawn(async move { (peer, errand, work.await) });
        }
    }
}

/// The tickets of the calls under way name the old one.
async fn tell_of_new_policy(shared: Arc<Shared>, peer: Address) {
    while lock(&shared.calls).is_called(peer) {
        let pause = sleep(PING_TIME);
        match shared.policies.announce(twin(peer), false).await {
            Ok(()) | Err(SendError::NotSent(NotSent::Declined(_))) => return,
            Err(_) => pause.await,
        }
    }
}
