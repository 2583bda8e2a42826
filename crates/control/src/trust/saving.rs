//! Puts decisions on the member's disks at once, and tells a command when a majority has them.
//! A CA's [moves](super::moves) go to its own disk alone.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use tessa_clock::Mono;
use tessa_proto::tessa::trust::trust_message::Kind;
use tessa_rpc::Peer;
use tessa_store::{Event, Record, Ticket};
use tessa_trust::{Material, MaterialId, Subject};

use super::issuer::Issuer;
use super::send;
use crate::context::{Action, Cx};

/// Past this many open requests, further ones are told that nothing was saved.
const MAX_WAITING: usize = 64;
/// The same for the ids in one request.
const MAX_IDS: usize = 16_384;
/// A CA's moves are saved no more often. After `retire --all` at another CA they take a KiB for each
/// member, and change with each one's announcement.
const MOVES_GAP: Duration = Duration::from_millis(250);

pub struct Saving {
    /// The generation up to which decisions have been given to the store.
    written_up_to: u64,
    /// The store ends each put within seconds.
    waiting: BTreeMap<Ticket, (Peer, Bytes)>,
    moves_not_before: Mono,
}

impl Saving {
    pub fn new(cx: &Cx) -> Saving {
        Saving {
            written_up_to: cx.trust.generation(),
            waiting: BTreeMap::new(),
            moves_not_before: cx.now.mono,
        }
    }

    /// Returns when to be called again.
    pub fn write_moves(&mut self, cx: &mut Cx, issuer: &mut Issuer) -> Mono {
        if issuer.has_looked && cx.now.mono < self.moves_not_before {
            return self.moves_not_before;
        } else if std::mem::take(&mut issuer.has_looked)
            && let Some(moves) = issuer.moves_to_save()
        {
            self.moves_not_before = cx.now.mono + MOVES_GAP;
            cx.act(Action::SaveMoves(moves));
        }
        Mono::NEVER
    }

    /// The store would otherwise write them with all else, seconds later.
    pub fn write_news(&mut self, cx: &mut Cx) {
        let since = std::mem::replace(&mut self.written_up_to, cx.trust.generation());
        let binds_us = |piece: &&Material| {
            matches!(piece, Material::Decision(it)
                if piece.isd() == cx.me.isd() || !matches!(it.subject, Subject::Domain(..)))
        };
        let news = cx.trust.since(since).map(|(_, piece)| piece).filter(binds_us);
        let records = Vec::from_iter(news.cloned().map(Record::Trust));
        if !records.is_empty() {
            // A store that is too busy for more is writing already.
            cx.store.put(records, cx.now).ok();
        }
    }

    pub fn on_save(&mut self, cx: &mut Cx, host: Peer, ids: Bytes) {
        let count = MaterialId::split(&ids).count();
        let can_save = self.waiting.len() < MAX_WAITING
            && count <= MAX_IDS
            && MaterialId::split(&ids).all(|id| cx.trust.holds(id));
        let put = can_save.then(|| {
            let pieces = cx.trust.select(MaterialId::split(&ids)).into_iter().cloned();
            cx.store.put(pieces.map(Record::Trust).collect(), cx.now)
        });
        match put {
            Some(Ok(ticket)) => drop(self.waiting.insert(ticket, (host, ids))),
            _ => send(cx, host, Kind::Saved(Bytes::new())),
        }
    }

    pub fn on_store(&mut self, cx: &mut Cx, event: &Event) {
        if let Event::Saved { ticket, .. } | Event::NotSaved(ticket) = event
            && let Some((host, ids)) = self.waiting.remove(ticket)
        {
            let is_saved = matches!(event, Event::Saved { .. });
            send(cx, host, Kind::Saved(if is_saved { ids } else { Bytes::new() }));
        }
    }
}
