//! A plain message's key is the same key as an offer's.
//!
//! Each plain message has a record of its own, under a name that no call can give. A payer that changes releases may
//! go on to offer its key, so what became of the message is noted under that key too. A ledger knows it anyway.

use super::{Caller, Receiver};
use crate::log::{Seq, Stage};
use crate::settle::{Arbiter, Key, Record, State};

impl<C: Caller> Receiver<C> {
    /// Records a step of a POST.
    pub(super) fn put(&self, record: &Record, stage: Stage) -> Seq {
        if let Some(note) = self.note_for_offers(record) {
            self.book.put(&note, Stage::Noted);
        }
        self.book.put(record, stage)
    }

    fn note_for_offers(&self, record: &Record) -> Option<Record> {
        let given = record.key.given().filter(|_| record.key.is_plain())?;
        let log = self.arbiter.filter(|it| matches!(it, Arbiter::Log(_)))?;
        let key = Key::received(record.from.isd_as, given);
        let last = self.book.get(&key).ok()?.map(|(last, _)| last);
        let is_taken = |it: &Record| {
            let is_own = (it.from, it.time) == (record.from, record.time);
            it.state.is_verdict() || it.state == State::Handed && !is_own
        };
        (!last.as_ref().is_some_and(is_taken)).then_some(())?;
        // Until it has a verdict it names no arbiter, since no sender waits for the operator's word.
        let arbiter = if record.state.is_verdict() { log } else { Arbiter::Nobody };
        let (voided, marks) = last.map(|it| (it.voided, it.marks)).unwrap_or_default();
        Some(Record { key, voided, marks, bound: Some((self.address, arbiter)), ..record.clone() })
    }
}
