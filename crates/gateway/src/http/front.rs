//! All of a gateway that rests on no log: its place in the network, its clients, its applications and its threads.

use std::io;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use tessa_clock::Clock;
use tessa_endpoint::{Courier, Resolver};
use tessa_ops::Snapshot;
use tokio::task::JoinSet;

use super::lapses::NamesInUse;
use super::seldom::Seldom;
use super::threads::{Requests, Threads};
use super::{Application, ClientFile, Options, server};
use crate::Station;
use crate::meter::Meter;
use crate::settle::receiver::{Caller, Receiver};
use crate::settle::{Book, Id, NamePattern, Service, Services, ledger_id};

pub(super) struct Front {
    pub station: Station,
    pub courier: Courier,
    pub options: Options,
    pub clock: Clock,
    pub resolver: Resolver,
    pub names_in_use: NamesInUse,
    pub services: Services,
    pub requests: Requests,
    pub received: Meter,
    pub delivery_warnings: Seldom,
    pub server: server::State,
    /// From the signal on. Clients are served for a while yet.
    pub is_stopping: AtomicBool,
    pub threads: Threads,
}

impl Front {
    pub async fn new(station: Station, options: Options) -> io::Result<Arc<Front>> {
        let service = |(pattern, it): &(Option<NamePattern>, Application)| Service {
            pattern: pattern.clone(),
            slots: it.most_messages(),
        };
        Ok(Arc::new(Front {
            courier: station.courier().await.map_err(io::Error::other)?,
            clock: Clock::system(),
            resolver: station.host.resolver(),
            names_in_use: NamesInUse::default(),
            services: Services(options.applications.iter().map(service).collect()),
            requests: Requests::default(),
            received: Meter::default(),
            delivery_warnings: Seldom::default(),
            server: server::State::default(),
            is_stopping: AtomicBool::default(),
            threads: Threads::start()?,
            station,
            options,
        }))
    }

    pub fn applications(&self) -> impl Iterator<Item = &Application> {
        self.options.applications.iter().map(|(_, application)| application)
    }

    pub fn ledger(&self) -> Option<Id> {
        self.options.ledger.as_deref().map(ledger_id)
    }

    /// The receiving side of a log, for its applications.
    pub fn receiver<C: Caller>(&self, book: &Book) -> Result<Receiver<C>, String> {
        let (here, has_application) = (self.station.address(), !self.services.0.is_empty());
        let mut receiver = Receiver::new(book.clone(), here, has_application, self.ledger())?;
        receiver.serve(self.services.clone());
        Ok(receiver)
    }

    /// Probes each application that seems to be down, until the tasks are dropped.
    pub fn watch_applications(self: &Arc<Self>) -> JoinSet<()> {
        let mut tasks = JoinSet::new();
        for at in 0..self.options.applications.len() {
            let its = Arc::clone(self);
            let watch = async move {
                let (_, application) = &its.options.applications[at];
                application.holds.watch(&application.site).await
            };
            tasks.spawn_on(watch, self.threads.pick(0).1);
        }
        tasks
    }

    /// Adds its metrics and alarms, but for those of its station.
    pub async fn report(&self, snapshot: &mut Snapshot) {
        let (total, seconds) = ("tessa_messages_received_total", "tessa_delivery_delay_seconds");
        self.received.report(total, seconds, snapshot);
        self.station.sent.report_payments("sent", snapshot);
        self.received.report_payments("received", snapshot);
        if self.server.is_stopping.load(Relaxed) {
            snapshot.alarm("the gateway is stopping, and takes no new payment");
        } else if self.is_stopping.load(Relaxed) {
            snapshot.alarm("the gateway is stopping");
        }
        self.server.report(snapshot);
        self.names_in_use.report(&self.resolver, snapshot);
        let Options { clients, tls, applications, .. } = &self.options;
        clients.iter().filter_map(ClientFile::trouble).for_each(|it| snapshot.alarm(it));
        tls.iter().for_each(|tls| tls.report(snapshot));
        for (_, it) in applications {
            let whose = match applications.len() {
                1 => String::new(),
                _ => format!("{}{}: ", it.site.server, it.site.path.path()),
            };
            it.trouble().await.into_iter().for_each(|text| snapshot.alarm(whose.clone() + &text));
        }
    }
}
