//! What the end of each of a try's calls means.

use super::Attempt;
use super::states::{Offer, UnderWay, Voids};
use crate::settle::plan::REMEMBERED;
use crate::settle::sender::Heard;
use crate::settle::wire::{Why, Word};
use crate::settle::{Arbiter, Record, Route, State};

impl Attempt {
    /// Takes the end of a call, with an offer's way or what a void's reply says of that. Returns the arbiter's record, if that has come.
    pub fn hear(&mut self, record: &Record, id: u64, heard: Heard, route: &Route) -> Option<State> {
        self.ways.hear(id, route);
        match (self.offer, self.voids) {
            (Offer::Sent { call, .. }, _) if call.id == id => self.ways.end_offer(route),
            (_, Voids::UnderWay(call, _)) if call.id == id => self.ways.end_void(route),
            _ => {}
        }
        self.hear_call(record, id, heard)
    }

    pub(super) fn hear_call(&mut self, record: &Record, id: u64, heard: Heard) -> Option<State> {
        let offer = self.offer.call().filter(|call| call.id == id);
        let UnderWay { to, began, .. } = offer.or_else(|| self.voids.end(id))?;
        let ended = offer.map_or(Offer::None, |_| std::mem::replace(&mut self.offer, Offer::None));
        let (is_describe, is_offer) =
            (matches!(ended, Offer::Describing(_)), matches!(ended, Offer::Sent { .. }));
        let is_ledger = matches!(record.bound, Some((_, Arbiter::Ledger(_))));
        if let Some((_, arbiter)) = record.bound
            && (matches!(heard, Heard::Lost(_))
                || self.is_in_doubt && matches!(heard, Heard::Unsent { .. }))
        {
            self.instances.forget_hearsay(arbiter);
        }
        let (why, may_pass, may_have_acted) = match heard {
            Heard::Word(
                Word::Decided(State::Void | State::Conflict)
                | Word::Settled(State::Void)
                | Word::Overtaken
                | Word::Arbiter(Arbiter::Nobody),
            ) if record.marks.is_inherited => ("it has no verdict".to_owned(), false, false),
            Heard::Word(Word::Decided(state) | Word::Settled(state)) if !is_describe => {
                return Some(state);
            }
            Heard::Word(Word::Overtaken) if !is_describe => return Some(State::Void),
            Heard::Word(Word::Arbiter(arbiter)) => {
                self.instances.learn(to, arbiter);
                if is_describe {
                    return None;
                }
                ("it has another log or ledger now".to_owned(), true, false)
            }
            // Before a ledger, a status proves nothing.
            Heard::Word(Word::Open | Word::Declined(Why::NotTaken)) if is_ledger => {
                self.is_deferred |= is_offer;
                ("its application has given no final answer".to_owned(), true, true)
            }
            Heard::Word(Word::Declined(why @ Why::Barred)) if is_offer => {
                self.phase.settle();
                self.is_barred = true;
                (why.to_string(), true, true)
            }
            Heard::Word(Word::Declined(why)) => {
                self.is_deferred |= matches!(why, Why::NotTaken | Why::PutOff | Why::NoHeaders);
                (why.to_string(), why.may_pass(), false)
            }
            Heard::Unsent { why, may_pass } => (why, may_pass || offer.is_none(), false),
            Heard::Word(Word::Forgotten) => {
                ("its log has forgotten so far back".into(), false, true)
            }
            Heard::Word(Word::Open | Word::Settled(_) | Word::Overtaken | Word::Decided(_)) => {
                // A log never hands a message over twice.
                ("its application has given no final answer".to_owned(), offer.is_none(), true)
            }
            Heard::Word(Word::Taken) => {
                self.phase.settle();
                ("its application answers as if it had no ledger".to_owned(), false, true)
            }
            Heard::Lost(why) => {
                self.is_deferred &= !is_offer;
                (why, true, true)
            }
        };
        self.instances.fail(to, why, may_pass, began);
        if is_offer && may_have_acted {
            self.is_in_doubt = true;
            // A peer without calls would take a second offer for a second message, and so would a log that has
            // forgotten the first by the time it arrives.
            if matches!(record.bound, Some((_, Arbiter::Nobody)))
                || !is_ledger && began + REMEMBERED < self.ends
            {
                self.phase.settle();
            }
        }
        None
    }
}
