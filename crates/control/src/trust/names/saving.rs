//! Keeps the names on the replica's own disk, and tells a command when its entries are there.
//!
//! The file is written whole. Every entry in it is verified again at a start, and other replicas have them too.

use std::time::Duration;

use prost::Message;
use tessa_clock::{Budget, Mono};
use tessa_ops::Snapshot;
use tessa_proto::tessa::names::names_message::Kind;
use tessa_proto::tessa::names::{Entries, Holders, SavedNames};
use tessa_rpc::Peer;
use tessa_trust::Hash;
use tessa_trust::names::{Claimed, Entry, Source, Table, Witnesses};

use super::own::Own;
use super::send;
use super::sources::{is_central, is_witness};
use crate::context::{Action, Cx};

/// From one write to the next, unless a command waits. The file has about 1 MB for 420 members.
const WRITE_GAP: Duration = Duration::from_secs(2);
/// Past this many commands that wait, further ones are refused.
const MAX_WAITING: usize = 64;
/// The entries that all hosts may hand over, a second and at once: a tenth of a core, and a full domain's twice.
const ENTRIES: Budget = Budget::new(1000, 8192);

/// A state of what is kept: the table's generation, and how often anything else has changed. Both only grow.
type Version = (u64, u64);

pub struct Saving {
    /// The version that is on disk, and the one that is on its way there.
    written: Version,
    writing: Option<Version>,
    not_before: Mono,
    /// Each with the version that it waits for.
    waiting: Vec<(Peer, Version)>,
    claimed: Claimed,
    holders: Holders,
    /// Whether the file says so.
    is_partial: bool,
    other_changes: u64,
    /// Saved entries that the table would not take at the start, as during a ban, and the trust store's generation
    /// when they were last tried. A running table would have kept them.
    dormant: (Vec<Entry>, u64),
    budget: Budget,
    failure: Option<String>,
}

impl Default for Saving {
    fn default() -> Saving {
        let (written, writing, not_before, waiting, failure) = Default::default();
        let (claimed, other_changes, dormant) = Default::default();
        let budget = ENTRIES;
        Saving {
            written,
            writing,
            not_before,
            waiting,
            claimed,
            holders: Holders::default(),
            is_partial: false,
            other_changes,
            dormant,
            budget,
            failure,
        }
    }
}

/// What a file holds, unless it is missing or damaged.
pub fn read(file: &[u8]) -> Option<SavedNames> {
    let (sum, rest) = file.split_first_chunk::<32>()?;
    let saved = SavedNames::decode(rest).ok().filter(|_| Hash::Sha256.of([rest]).as_ref() == sum);
    if saved.is_none() {
        tracing::error!("the file of names is damaged, so they are fetched from other replicas");
    }
    saved
}

/// What a file says of the domain's witnesses. One from before there were claims starts with the present ones.
pub fn holders(cx: &Cx, saved: SavedNames, table: &Table) -> Holders {
    let has_bics = is_witness(cx, cx.me) && table.has_bics_of(cx.me.isd());
    let in_charge = match saved.claimed.is_none() && has_bics {
        true => Witnesses::of(cx.me.isd(), &cx.trust, cx.now.wall).write(),
        false => saved.in_charge,
    };
    saved.holders.unwrap_or(Holders { in_charge, ..Holders::default() })
}

impl Saving {
    /// Adds a file's entries to `table`.
    pub fn restore(&mut self, cx: &Cx, saved: &SavedNames, table: &mut Table) {
        self.dormant.0 = saved.entries.iter().flat_map(|raw| Entry::parse(raw)).collect();
        self.wake(cx, table);
        self.claimed = Claimed::read(saved.claimed, cx.now.wall);
        self.holders = saved.holders.clone().unwrap_or_default();
        (self.written, self.is_partial) = (self.version(table), saved.is_partial);
    }

    /// An entry stays dormant until the table takes it, or has a later one.
    fn wake(&mut self, cx: &Cx, table: &mut Table) {
        self.dormant.1 = cx.trust.generation();
        self.dormant
            .0
            .retain(|it| table.add(it, Source::OwnMember, &cx.trust, cx.now.wall).is_err());
    }

    pub fn wake_if_due(&mut self, cx: &Cx, table: &mut Table) {
        if self.dormant.1 != cx.trust.generation() {
            self.wake(cx, table);
        }
    }

    pub fn is_awaited(&self) -> bool {
        !self.waiting.is_empty()
    }

    pub fn claimed(&self) -> Claimed {
        self.claimed
    }

    /// Another replica knows of these claims.
    pub fn on_claimed(&mut self, Claimed { list, bics }: Claimed) {
        let raised =
            Claimed { list: list.max(self.claimed.list), bics: bics.max(self.claimed.bics) };
        self.other_changes += u64::from(std::mem::replace(&mut self.claimed, raised) != raised);
    }

    /// This is known of the domain's witnesses.
    pub fn on_holders(&mut self, holders: Holders) {
        self.other_changes += u64::from(self.holders != holders);
        self.holders = holders;
    }

    /// Whether the disk has the claims, and all that the table has of the domain's BICs.
    pub fn is_stored(&self, cx: &Cx, table: &Table) -> bool {
        self.written.1 == self.other_changes && !table.has_bics_since(cx.me.isd(), self.written.0)
    }

    pub fn on_claim(&mut self, cx: &mut Cx, host: Peer, claim: &[u8], table: &Table) {
        let taken = self.admit(cx, true).and_then(|()| {
            self.claimed.take(claim, cx.me, &cx.trust, cx.now.wall).map_err(|it| it.to_string())
        });
        if taken == Ok(false) {
            return send(cx, host, Kind::Outbid(true));
        }
        self.other_changes += u64::from(taken.is_ok());
        self.answer(cx, host, taken.map(drop), table);
    }

    pub fn on_save(&mut self, cx: &mut Cx, host: Peer, sent: &Entries, table: &mut Table) {
        let taken = sent.entries.iter().try_for_each(|raw| {
            let entry = Entry::parse(raw).map_err(|it| it.to_string())?;
            // One that is held costs no check, so a command can be repeated.
            self.admit(cx, table.get(entry.slot()) != Some(&entry))?;
            table
                .add(&entry, Source::Anywhere, &cx.trust, cx.now.wall)
                .map_err(|it| it.to_string())?;
            let is_held = table.get(entry.slot()).is_some_and(|held| held.says() == entry.says());
            is_held.then_some(()).ok_or_else(|| "a later change has overridden it".to_owned())
        });
        self.answer(cx, host, taken, table);
    }

    fn admit(&mut self, cx: &Cx, costs: bool) -> Result<(), String> {
        if self.waiting.len() >= MAX_WAITING {
            Err("too many commands wait for the disk".to_owned())
        } else if costs && !self.budget.take(cx.now.mono) {
            Err("too many entries have been handed over lately".to_owned())
        } else {
            Ok(())
        }
    }

    fn answer(&mut self, cx: &mut Cx, host: Peer, taken: Result<(), String>, table: &Table) {
        let version = self.version(table);
        match taken {
            Ok(()) if self.written < version => self.waiting.push((host, version)),
            taken => send(cx, host, Kind::Saved(taken.err().unwrap_or_default())),
        }
    }

    fn version(&self, table: &Table) -> Version {
        (table.generation(), self.other_changes)
    }

    pub fn on_written(&mut self, cx: &mut Cx, result: Result<(), String>) {
        let version = self.writing.take().expect("only a write that has begun ends");
        self.failure = result.err();
        self.written = if self.failure.is_none() { version } else { self.written };
        for (host, _) in self.waiting.extract_if(.., |it| it.1 <= version) {
            send(cx, host, Kind::Saved(self.failure.clone().unwrap_or_default()));
        }
    }

    pub fn poll(&mut self, cx: &mut Cx, table: &Table, own: &Own, is_whole: bool) -> Mono {
        if self.is_partial && is_whole {
            (self.is_partial, self.other_changes) = (false, self.other_changes + 1);
            self.not_before = cx.now.mono;
        }
        if self.writing.is_some() || self.written == self.version(table) {
            return Mono::NEVER;
        }
        // A command at another witness may wait for it.
        let is_awaited = self.is_awaited()
            || self.failure.is_none() && is_central(cx, cx.me) && !self.is_stored(cx, table);
        if !is_awaited && cx.now.mono < self.not_before {
            return self.not_before;
        }
        (self.writing, self.not_before) = (Some(self.version(table)), cx.now.mono + WRITE_GAP);
        self.is_partial = !is_whole;
        let saved = SavedNames {
            in_charge: self.holders.in_charge.clone(),
            holders: Some(self.holders.clone()),
            is_partial: self.is_partial,
            entries: table.entries().chain(&self.dormant.0).map(Entry::encode).collect(),
            own: own.word.as_ref().map(Entry::encode).unwrap_or_default(),
            endorsed: own.endorsed.as_ref().map(Entry::encode).unwrap_or_default(),
            claimed: Some(self.claimed.write()),
        };
        let saved = saved.encode_to_vec();
        cx.act(Action::SaveNames([Hash::Sha256.of([&saved[..]]).as_ref(), &saved].concat()));
        Mono::NEVER
    }

    pub fn report(&self, snapshot: &mut Snapshot) {
        if let Some(failure) = &self.failure {
            snapshot.alarm(format!("the names cannot be saved: {failure}"));
        }
    }
}
