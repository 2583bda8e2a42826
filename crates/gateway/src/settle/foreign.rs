//! Asks after a key that another log may have paid: one that is lost, or the original of this copy.
//!
//! That log may have offered the key to any instance, and any number of times. A gateway's log knows only what went
//! through itself, so only a ledger that all instances share can decide it. Nothing is recorded here.

use std::sync::Arc;
use std::time::Duration;

use tessa_clock::Wall;
use tessa_endpoint::Address;
use tessa_endpoint::courier::Answer;

use super::sender::Heard;
use super::wire::{Question, Word};
use super::{Arbiter, Key, NoOutcome, Record, State, Told};

/// How long an instance has to describe itself: the bound on a failover.
pub(crate) const PATIENCE: Duration = Duration::from_secs(1);
/// From one round of calls that has failed to the next.
pub(crate) const PAUSE: Duration = Duration::from_millis(250);

/// It goes in rounds: all instances are described, and then all get the void, since each may have
/// decided the key in its own log before there was a ledger.
pub(crate) struct Inquiry {
    /// The answer, but for its state.
    record: Record,
    /// The arbiter that the other log is known to have offered it to.
    former: Option<Arbiter>,
    answer: Option<Arc<Answer>>,
}

impl Inquiry {
    /// One that voids every try, for a DELETE.
    pub fn new(key: Key, here: Address, to: &[Address], now: Wall) -> Inquiry {
        Inquiry::about(Record { to: to.to_vec(), ..Record::deleted(key, here, now) })
    }

    /// Has it cover the `own` record of the key too, whose offer may be with another arbiter or member.
    pub fn beside(mut self, own: &Record) -> Inquiry {
        self.record.marks.latest = own.marks.latest;
        let is_asked = |to: Address| self.record.to.iter().any(|it| it.isd_as == to.isd_as);
        match own.bound.filter(|_| own.state == State::Bound) {
            Some((to, ledger @ Arbiter::Ledger(_))) if is_asked(to) => self.former = Some(ledger),
            Some((to, _)) if !self.record.to.contains(&to) => self.record.to.push(to),
            _ => {}
        }
        self
    }

    /// One that voids the try of this record.
    pub(super) fn about(mut record: Record) -> Inquiry {
        let former = record.bound.take().map(|(_, arbiter)| arbiter);
        Inquiry { record: Record { state: State::Void, ..record }, former, answer: None }
    }

    /// Those of the next round.
    pub fn calls(&self) -> Vec<(Address, Question)> {
        let void = |(_, ledger)| self.record.void_for(ledger, self.record.round());
        let question = self.record.bound.map_or(Question::Describe, void);
        self.record.to.iter().map(|&to| (to, question.clone())).collect()
    }

    /// Takes the ends of a round's calls. Returns the answer, if they give one.
    pub fn hear(&mut self, heard: Vec<(Address, Heard)>) -> Option<Told> {
        if let Some((_, ledger)) = self.record.bound.take() {
            let decided = heard.iter().filter_map(|(to, heard)| match heard {
                Heard::Word(Word::Decided(state)) => Some((*to, *state, state.reason())),
                Heard::Word(Word::Settled(state)) => {
                    Some((*to, *state, Some(super::by_operator_at(*to))))
                }
                _ => None,
            });
            let mut record = self.record.clone();
            match decided.clone().find(|(_, state, _)| state.is_verdict()) {
                Some((to, state, reason)) => {
                    (record.state, record.reason) = (state, reason);
                    (record.bound, record.answer) = (Some((to, ledger)), self.answer.take());
                }
                None if decided.count() == heard.len() => {}
                None if heard.iter().any(|(_, it)| matches!(it, Heard::Word(Word::Overtaken))) => {
                    let why = "another copy of the log has gone on with the key".to_owned();
                    return Some(Err(NoOutcome::NoLedger(why)));
                }
                None => return None,
            }
            return Some(Ok(Arc::new(record)));
        }
        let described = heard.iter().filter_map(|(to, heard)| match heard {
            Heard::Word(Word::Arbiter(arbiter)) => Some((*to, *arbiter)),
            _ => None,
        });
        let described: Vec<_> = described.collect();
        let &(first, ledger) = described.first()?;
        let is_shared = matches!(ledger, Arbiter::Ledger(_))
            && described.iter().map(|(_, its)| *its).chain(self.former).all(|it| it == ledger)
            && self.record.to.iter().all(|to| to.isd_as == first.isd_as);
        if !is_shared {
            let why = "another log may have paid the key, and its instances share no ledger to ask";
            return Some(Err(NoOutcome::NoLedger(why.to_owned())));
        }
        // One that is silent may have had no ledger, and have booked the key.
        self.record.bound = (described.len() == heard.len()).then_some((first, ledger));
        None
    }

    /// Takes the answer that came with a verdict, ahead of that round's end.
    pub fn enclose(&mut self, answer: Arc<Answer>) {
        if !matches!(self.answer.as_deref(), Some(Answer::Given { .. })) {
            self.answer = Some(answer);
        }
    }

    /// Whether the last round has got no further.
    pub fn has_failed(&self) -> bool {
        self.record.bound.is_none()
    }

    pub fn unknown(self) -> Arc<Record> {
        let reason = Some("an instance, or its ledger, has not answered".to_owned());
        Arc::new(Record { state: State::Bound, reason, ..self.record })
    }
}
