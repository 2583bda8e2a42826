//! A DELETE for a key of another log, which may be lost or down.
//!
//! That log may have offered the key to any instance, and any number of times. So only a ledger that all
//! instances share can decide it, by voiding every try. Nothing is recorded here, since the key is not ours.

use std::sync::Arc;
use std::time::Duration;

use tessa_clock::Wall;
use tessa_endpoint::Address;
use tessa_endpoint::courier::Answer;

use super::sender::Heard;
use super::wire::{About, Question, Word};
use super::{Arbiter, EVERY_TRY, Key, NoOutcome, Record, State, Told};

/// How long an instance has to describe itself: the bound on a failover.
pub(crate) const PATIENCE: Duration = Duration::from_secs(1);
/// From one round of calls that has failed to the next.
pub(crate) const PAUSE: Duration = Duration::from_millis(250);

/// The one ledger of all these instances, which alone can say that another log has not had a key booked.
pub(super) fn shared_ledger(instances: &[(Address, Arbiter)]) -> Option<Arbiter> {
    let &(first, ledger) = instances.first()?;
    let shares = |&(to, its): &(Address, Arbiter)| (to.isd_as, its) == (first.isd_as, ledger);
    (matches!(ledger, Arbiter::Ledger(_)) && instances.iter().all(shares)).then_some(ledger)
}

/// It goes in rounds: all instances are described, and then all get the void, since each may have
/// decided the key in its own log before there was a ledger.
pub(crate) struct Inquiry {
    /// The answer, but for its state.
    record: Record,
    answer: Option<Arc<Answer>>,
}

impl Inquiry {
    pub fn new(key: Key, here: Address, to: &[Address], now: Wall) -> Inquiry {
        Inquiry {
            record: Record { to: to.to_vec(), ..Record::deleted(key, here, now) },
            answer: None,
        }
    }

    /// Those of the next round.
    pub fn calls(&self) -> Vec<(Address, Question)> {
        let question = self.record.bound.map_or(Question::Describe, |(_, arbiter)| {
            let key = self.record.key.name.to_string();
            let (opened, deadline, until) = (self.record.opened, EVERY_TRY, EVERY_TRY);
            let about = About { arbiter, opened, deadline, until, key };
            Question::Void { about, fingerprint: None }
        });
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
        let is_shared = shared_ledger(&described).is_some()
            && self.record.to.iter().all(|to| to.isd_as == first.isd_as);
        if !is_shared {
            let why = "the key is another log's, and the instances in `to` share no ledger to ask";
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
        let reason = Some("an instance in `to`, or its ledger, has not answered".to_owned());
        Arc::new(Record { state: State::Bound, reason, ..self.record })
    }
}
