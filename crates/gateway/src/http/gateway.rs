//! All of a gateway that rests on its log: the machines that put records, and what feeds them.

use std::ops::Deref;
use std::sync::Arc;

use tessa_ops::Snapshot;
use tokio::task::JoinSet;
use tokio::time::sleep;

use super::deliver::Deliveries;
use super::group::{HeldCalls, Silence};
use super::listing::Listing;
use super::names::HostNames;
use super::send::{self, Senders};
use super::store::Store;
use super::{Front, STOP_POLL};
use crate::log::{Log, Seq};
use crate::settle::{Book, Key, NoOutcome, Record, Ruling};

pub(super) struct Gateway {
    front: Arc<Front>,
    pub book: Book,
    pub senders: Senders,
    pub store: Store,
    pub listing: Listing,
    pub receiving: Receiving,
    /// A lead has one.
    pub silence: Option<Silence>,
}

pub(super) enum Receiving {
    Alone(Arc<Deliveries>),
    Lead(Arc<HeldCalls>),
}

/// The tasks that keep a gateway going. When they are dropped it makes no further call.
pub(super) struct Machines {
    gateway: Arc<Gateway>,
    tasks: JoinSet<()>,
}

impl Deref for Gateway {
    type Target = Front;

    fn deref(&self) -> &Front {
        &self.front
    }
}

impl Gateway {
    /// It reads the log's open keys, and lists the outbox's files.
    pub fn new(front: &Arc<Front>, book: Book, receiving: Receiving) -> Result<Gateway, String> {
        let names = HostNames(front.resolver.clone(), front.names_in_use.clone());
        let (here, threads) = (front.station.address(), front.threads.count());
        let senders = Senders::new(&book, here, &front.clock, names, threads)?;
        let (front, (store, listing)) = (Arc::clone(front), Default::default());
        let silence = book.0.is_lead().then(Silence::default);
        Ok(Gateway { front, book, senders, store, listing, receiving, silence })
    }

    pub fn log(&self) -> &Log {
        &self.book.0
    }

    pub fn start(self: &Arc<Self>) -> Machines {
        let (mut tasks, first) = (JoinSet::new(), self.threads.pick(0).1);
        for thread in 0..self.senders.count() {
            let (it, runtime) = (Arc::clone(self), self.threads.pick(thread as u64).1);
            tasks.spawn_on(async move { send::run(&it, thread).await }, runtime);
        }
        match &self.receiving {
            Receiving::Alone(it) => it.start(&mut tasks),
            Receiving::Lead(it) => it.start(&mut tasks),
        }
        let it = Arc::clone(self);
        tasks.spawn_on(async move { it.store.run(&it.senders.outbox.bodies).await }, first);
        let it = Arc::clone(self);
        tasks.spawn_on(async move { send::confirm_clock(&it).await }, first);
        Machines { gateway: Arc::clone(self), tasks }
    }

    /// Waits until a stop would cut no try short.
    pub async fn quiet(&self) {
        while !self.senders.are_quiet() {
            sleep(STOP_POLL).await;
        }
    }

    /// Adds its metrics and alarms, but for those of its log and its front.
    pub fn report(&self, snapshot: &mut Snapshot) {
        self.senders.outbox.bodies.report(snapshot);
        let (received, lacks_ledger) = match &self.receiving {
            Receiving::Alone(it) => it.census(),
            Receiving::Lead(it) => it.census(),
        };
        for (direction, meter, open) in [
            ("sent", &self.station.sent, self.senders.open_keys()),
            ("received", &self.received, received),
        ] {
            open.members().for_each(|it| meter.expect(it));
            open.report(direction, self.clock.now().wall, snapshot);
        }
        if lacks_ledger {
            snapshot.alarm(
                "the application answers 2xx with no Tessa-Outcome, so no payment to it settles; \
                 give --ledger only to one that keeps a ledger",
            );
        }
        self.senders.report_instances(snapshot);
    }
}

impl Receiving {
    /// The operator's word for a key that was received, which holds once the record is durable.
    pub fn settle(&self, key: &Key, ruling: Ruling) -> Result<(Record, Seq), NoOutcome> {
        match self {
            Receiving::Alone(it) => it.settle(key, ruling),
            Receiving::Lead(it) => it.settle(key, ruling),
        }
    }
}

impl Machines {
    /// Waits until none of them runs.
    pub async fn stop(mut self) {
        self.tasks.shutdown().await;
    }
}

impl Drop for Machines {
    fn drop(&mut self) {
        self.gateway.senders.hang_up();
    }
}
