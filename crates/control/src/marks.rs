//! Keeps the marks of the member's gateways' logs in the store, and tells a gateway its log's newest.
//!
//! A replica judges nothing: the gateway compares the mark with its disk.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use tessa_clock::Mono;
use tessa_ops::Snapshot;
use tessa_proto::tessa::envelope::Body;
use tessa_proto::tessa::witness::WitnessMessage;
use tessa_proto::tessa::witness::witness_message::Kind;
use tessa_rpc::Peer;
use tessa_store::Event::{NotSaved, Saved, Synced};
use tessa_store::{Mark, Record, Ticket};

use crate::context::{Cx, Event, Module};

/// A mark from a clock that is further ahead would keep its room for too long.
const MOST_AHEAD: Duration = Duration::from_secs(24 * 3600);

/// One replica's part as a witness. Each connection has one entry at most in each map.
#[derive(Default)]
pub(crate) struct Marks {
    /// Only the last of each kind in a turn is verified, however many a host sends. `true` if it is to be saved.
    told: BTreeMap<(Peer, bool), Bytes>,
    /// The key that was asked for, and the sync that it waits for.
    asked: BTreeMap<Peer, (Bytes, Ticket)>,
    /// The put that is waited for, and the newest mark when it began.
    saving: BTreeMap<Peer, (Ticket, Mark)>,
}

impl Marks {
    pub fn on_message(&mut self, cx: &mut Cx, host: Peer, message: WitnessMessage) {
        match message.kind {
            // One that is repeated gets the answer to the first.
            Some(Kind::Ask(key)) if !self.asked.contains_key(&host) => {
                self.take_told(cx);
                send(cx, host, Kind::Held(newest(cx, &key)));
                self.asked.insert(host, (key, cx.store.sync(cx.now)));
            }
            Some(Kind::Tell(mark)) => self.on_told(host, mark),
            Some(Kind::Save(mark)) => drop(self.told.insert((host, true), mark)),
            _ => {}
        }
    }

    /// Touches nothing else, so it needs no turn of its own.
    pub fn on_told(&mut self, host: Peer, mark: Bytes) {
        self.told.insert((host, false), mark);
    }

    fn take_told(&mut self, cx: &mut Cx) {
        for ((host, is_to_save), mark) in std::mem::take(&mut self.told) {
            match self.take(cx, host, &mark, is_to_save) {
                Err(why) if is_to_save => send(cx, host, Kind::Refused(why)),
                _ => {}
            }
        }
    }

    fn take(
        &mut self,
        cx: &mut Cx,
        host: Peer,
        mark: &[u8],
        is_to_save: bool,
    ) -> Result<(), String> {
        let mark = Mark::verify(mark).ok_or("the mark is malformed or forged")?;
        if mark.date() > cx.now.wall + MOST_AHEAD {
            return Err("the gateway's clock is over a day ahead of the replica's".into());
        }
        let (key, is_known) = (mark.key().to_vec(), cx.store.mark(mark.key()).is_some());
        // Only a put counts against the quota.
        if is_known && (!is_to_save || self.saving.contains_key(&host)) {
            cx.store.keep(Record::Mark(mark), cx.now);
        } else {
            let ticket =
                cx.store.put(vec![Record::Mark(mark)], cx.now).map_err(|it| it.to_string())?;
            let newest = cx.store.mark(&key).filter(|_| is_to_save && cx.is_connected(host));
            self.saving.extend(newest.map(|mark| (host, (ticket, mark.clone()))));
        }
        Ok(())
    }
}

impl Module for Marks {
    fn on_event(&mut self, cx: &mut Cx, event: &Event) {
        match event {
            // What it has told still counts.
            Event::Gone(host) => drop((self.asked.remove(host), self.saving.remove(host))),
            Event::Store(Synced { ticket, partial }) => {
                for (host, (key, _)) in self.asked.extract_if(.., |_, it| it.1 <= *ticket) {
                    // The replica that is away may have a later one, so the gateway must ask again.
                    let kind = if *partial { Kind::Held } else { Kind::Read };
                    send(cx, host, kind(newest(cx, &key)));
                }
            }
            Event::Store(ended @ (Saved { ticket, .. } | NotSaved(ticket))) => {
                for (host, (_, mark)) in self.saving.extract_if(.., |_, it| it.0 == *ticket) {
                    if matches!(ended, Saved { .. }) {
                        send(cx, host, Kind::Saved(mark.bytes().clone()));
                    }
                }
            }
            _ => {}
        }
    }

    fn poll(&mut self, cx: &mut Cx) -> Mono {
        self.take_told(cx);
        Mono::NEVER
    }

    fn report(&self, _: &Cx, _: &mut Snapshot) {}
}

fn newest(cx: &Cx, key: &[u8]) -> Bytes {
    cx.store.mark(key).map(|it| it.bytes().clone()).unwrap_or_default()
}

fn send(cx: &mut Cx, host: Peer, kind: Kind) {
    cx.send(host, Body::Witness(WitnessMessage { kind: Some(kind) }));
}
