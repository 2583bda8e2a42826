//! Spreads [names](tessa_trust::names) over every connection to another replica, and to the hosts that ask.
//!
//! A replica that holds none says nothing until it is spoken to, and release 0.3 skips all of it.

mod own;
mod saving;

use std::collections::BTreeMap;
use std::time::Duration;

use tessa_clock::Mono;
use tessa_ops::Snapshot;
use tessa_proto::tessa::envelope::Body;
use tessa_proto::tessa::names::names_message::Kind;
use tessa_proto::tessa::names::{Have, NamesMessage};
use tessa_rpc::Peer;
use tessa_trust::names::{Exchange, Source, Table};

use self::own::Own;
use self::saving::Saving;
use super::Credentials;
use crate::context::{Cx, Event};

/// How long after its start a replica may keep hosts waiting, while it hears what it has missed: as long as
/// a revocation may take. Its neighbours may all be down, or on release 0.3.
const CATCH_UP_WITHIN: Duration = Duration::from_secs(5);
/// A command that hangs loses its turn after this long. Its entry is then dated before the next one's, and gives way.
const LONGEST_TURN: Duration = Duration::from_secs(20);

pub struct Names {
    table: Table,
    exchange: Exchange<Peer>,
    own: Own,
    saving: Saving,
    /// Whether it follows every replica that it is connected to.
    has_begun: bool,
    /// Until it has caught up: when that is at the latest, and the hosts and siblings that wait to follow it.
    starting: Option<(Mono, BTreeMap<Peer, Kind>)>,
    /// The command that may change names, and until when.
    turn: Option<(Peer, Mono)>,
}

impl Names {
    pub fn new(cx: &Cx, folder: &Credentials) -> Names {
        Names {
            table: Table::default(),
            exchange: Exchange::default(),
            own: Own::new(folder, None),
            saving: Saving::default(),
            has_begun: false,
            turn: None,
            starting: Some((cx.now.mono + CATCH_UP_WITHIN, BTreeMap::new())),
        }
    }

    /// Takes up a folder that was read again.
    pub fn on_credentials(&mut self, folder: &Credentials) {
        let has_news = self.own.has_news;
        self.own = Own::new(folder, self.own.word.take());
        self.own.has_news = has_news;
    }

    /// The replica has caught up with a neighbour's trust material.
    pub fn on_news_of_keys(&mut self) {
        self.own.on_news_of_keys();
    }

    /// Takes up what an earlier run has saved.
    pub fn on_saved(&mut self, cx: &Cx, file: &[u8]) {
        self.own.word = self.saving.restore(cx, file, &mut self.table);
    }

    pub fn on_written(&mut self, cx: &mut Cx, result: Result<(), String>) {
        self.saving.on_written(cx, result);
    }

    pub fn on_message(&mut self, cx: &mut Cx, from: Peer, message: NamesMessage) {
        let (Some(kind), is_host) = (message.kind, matches!(from, Peer::Host(_))) else { return };
        if is_host && matches!(kind, Kind::Follow(_)) {
            // By this a command tells it from a replica of release 0.3.
            send(cx, from, Kind::Have(Have::default()));
        }
        match (kind, &mut self.starting) {
            (Kind::Save(sent), _) if is_host => {
                self.saving.on_save(cx, from, &sent, &mut self.table)
            }
            (Kind::Turn(_), _) if is_host => {
                self.turn.take_if(|(_, until)| *until <= cx.now.mono);
                let (holder, _) = *self.turn.get_or_insert((from, cx.now.mono + LONGEST_TURN));
                send(cx, from, Kind::Turn(holder == from));
            }
            (follow @ Kind::Follow(_), Some((_, waiting)))
                if is_host || matches!(from, Peer::Sibling(_)) =>
            {
                _ = waiting.insert(from, follow)
            }
            (kind, _) => {
                self.follow(cx, from);
                self.exchange.on_message(from, kind, &mut self.table, &cx.trust, cx.now);
            }
        }
    }

    pub fn on_event(&mut self, cx: &mut Cx, event: &Event) {
        match *event {
            Event::Connected(sender) if self.has_begun => self.follow(cx, sender.peer),
            Event::Gone(peer) => {
                self.exchange.on_gone(peer);
                self.turn.take_if(|(holder, _)| *holder == peer);
                self.starting.iter_mut().for_each(|(_, waiting)| _ = waiting.remove(&peer));
            }
            _ => {}
        }
    }

    fn follow(&mut self, cx: &mut Cx, peer: Peer) {
        let source = match peer {
            Peer::Host(_) => return,
            Peer::Sibling(_) => Source::OwnMember,
            _ => Source::Anywhere,
        };
        self.exchange
            .follow(peer, source, &self.table)
            .into_iter()
            .for_each(|it| send(cx, peer, it));
    }

    pub fn poll(&mut self, cx: &mut Cx) -> Mono {
        let mut due = self.own.poll(cx, &mut self.table);
        let is_awaited = self.starting.as_ref().is_some_and(|it| !it.1.is_empty());
        if !self.has_begun && (is_awaited || self.table.generation() > 0) {
            self.has_begun = true;
            Vec::from_iter(cx.connected()).iter().for_each(|it| self.follow(cx, it.peer));
        }
        due = due.min(self.exchange(cx));
        let has_caught_up = || {
            cx.is_informed()
                && !self.exchange.is_fetching()
                && cx.connected().any(|it| self.exchange.has_heard(it.peer))
        };
        if let Some((_, waiting)) =
            self.starting.take_if(|it| has_caught_up() || it.0 <= cx.now.mono)
        {
            for (host, follow) in waiting {
                self.exchange.on_message(host, follow, &mut self.table, &cx.trust, cx.now);
            }
            due = due.min(self.exchange(cx));
        }
        let waits = self.starting.iter().filter(|it| !it.1.is_empty()).map(|it| it.0);
        waits.fold(due, Mono::min).min(self.saving.poll(cx, &self.table, self.own.word.as_ref()))
    }

    fn exchange(&mut self, cx: &mut Cx) -> Mono {
        let mut messages = Vec::new();
        let due =
            self.exchange.poll(&self.table, &cx.trust, cx.now, |to, it| messages.push((to, it)));
        messages.into_iter().for_each(|(to, kind)| send(cx, to, kind));
        due
    }

    pub fn table(&self) -> &Table {
        &self.table
    }

    pub fn report(&self, cx: &Cx, snapshot: &mut Snapshot) {
        snapshot.gauge("tessa_names_entries", &[], self.table.entries().len() as f64);
        snapshot.counter("tessa_names_refused_total", &[], self.exchange.bad_entries);
        self.saving.report(snapshot);
        if self.starting.is_none() {
            self.own.report(cx, &self.table, snapshot);
        }
    }
}

fn send(cx: &mut Cx, to: Peer, kind: Kind) {
    cx.send(to, Body::Names(NamesMessage { kind: Some(kind) }));
}
