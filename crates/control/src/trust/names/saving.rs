//! Keeps the names on the replica's own disk, and tells a command when its entries are there.
//!
//! The file is written whole. Every entry in it is verified again at a start, and other replicas have them too.

use std::time::Duration;

use prost::Message;
use tessa_clock::{Budget, Mono};
use tessa_ops::Snapshot;
use tessa_proto::tessa::names::names_message::Kind;
use tessa_proto::tessa::names::{Entries, SavedNames};
use tessa_rpc::Peer;
use tessa_trust::Hash;
use tessa_trust::names::{Entry, Source, Table};

use super::send;
use crate::context::{Action, Cx};

/// From one write to the next, unless a command waits. The file has about 1 MB for 420 members.
const WRITE_GAP: Duration = Duration::from_secs(2);
/// Past this many commands that wait, further ones are refused.
const MAX_WAITING: usize = 64;
/// The entries that all hosts may hand over, a second and at once: a tenth of a core, and a full domain's twice.
const ENTRIES: Budget = Budget::new(1000, 8192);

pub struct Saving {
    /// The table's generation that is on disk, and the one that is on its way there.
    written: u64,
    writing: Option<u64>,
    not_before: Mono,
    /// Each with the generation that it waits for.
    waiting: Vec<(Peer, u64)>,
    budget: Budget,
    failure: Option<String>,
}

impl Default for Saving {
    fn default() -> Saving {
        let (written, writing, not_before, waiting, failure) = Default::default();
        Saving { written, writing, not_before, waiting, budget: ENTRIES, failure }
    }
}

impl Saving {
    /// Adds a file's entries to `table`, and returns the member's own word.
    pub fn restore(&mut self, cx: &Cx, file: &[u8], table: &mut Table) -> Option<Entry> {
        let (sum, rest) = file.split_first_chunk::<32>()?;
        let saved =
            SavedNames::decode(rest).ok().filter(|_| Hash::Sha256.of([rest]).as_ref() == sum);
        let Some(saved) = saved else {
            tracing::error!(
                "the file of names is damaged, so they are fetched from other replicas"
            );
            return None;
        };
        for entry in saved.entries.iter().flat_map(|raw| Entry::parse(raw)) {
            drop(table.add(&entry, Source::OwnMember, &cx.trust, cx.now.wall));
        }
        self.written = table.generation();
        Entry::parse(&saved.own).ok().filter(|it| it.signed_by() == cx.me)
    }

    pub fn on_save(&mut self, cx: &mut Cx, host: Peer, sent: &Entries, table: &mut Table) {
        let take = |raw: &bytes::Bytes| {
            if !self.budget.take(cx.now.mono) {
                return Err("too many entries have been handed over lately".to_owned());
            }
            let entry = Entry::parse(raw).map_err(|it| it.to_string())?;
            table
                .add(&entry, Source::Anywhere, &cx.trust, cx.now.wall)
                .map_err(|it| it.to_string())?;
            let is_held = table.get(entry.slot()).is_some_and(|held| held.says() == entry.says());
            is_held.then_some(()).ok_or_else(|| "a later change has overridden it".to_owned())
        };
        let taken = match self.waiting.len() < MAX_WAITING {
            true => sent.entries.iter().try_for_each(take),
            false => Err("too many commands wait for the disk".to_owned()),
        };
        match taken {
            Ok(()) if self.written < table.generation() => {
                self.waiting.push((host, table.generation()))
            }
            taken => send(cx, host, Kind::Saved(taken.err().unwrap_or_default())),
        }
    }

    pub fn on_written(&mut self, cx: &mut Cx, result: Result<(), String>) {
        let generation = self.writing.take().expect("only a write that has begun ends");
        self.failure = result.err();
        self.written = if self.failure.is_none() { generation } else { self.written };
        for (host, _) in self.waiting.extract_if(.., |it| it.1 <= generation) {
            send(cx, host, Kind::Saved(self.failure.clone().unwrap_or_default()));
        }
    }

    pub fn poll(&mut self, cx: &mut Cx, table: &Table, word: Option<&Entry>) -> Mono {
        if self.writing.is_some() || self.written == table.generation() {
            return Mono::NEVER;
        } else if self.waiting.is_empty() && cx.now.mono < self.not_before {
            return self.not_before;
        }
        (self.writing, self.not_before) = (Some(table.generation()), cx.now.mono + WRITE_GAP);
        let (entries, own) =
            (table.entries().map(Entry::encode).collect(), word.map(Entry::encode));
        let saved = SavedNames { entries, own: own.unwrap_or_default() }.encode_to_vec();
        cx.act(Action::SaveNames([Hash::Sha256.of([&saved[..]]).as_ref(), &saved].concat()));
        Mono::NEVER
    }

    pub fn report(&self, snapshot: &mut Snapshot) {
        if let Some(failure) = &self.failure {
            snapshot.alarm(format!("the names cannot be saved: {failure}"));
        }
    }
}
