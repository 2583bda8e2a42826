//! The receiving side of a group's lead, whose callers are the seats that [hold](crate::settle::relay) the calls.
//!
//! A job's `Handed` names its call. While it does, that call's POST may be running, whichever seat leads by then and
//! however long its holder has been silent. Only that holder's answer, or the end of its run, says otherwise.

use std::collections::HashMap;
use std::sync::Arc;

use tessa_clock::{Mono, Now};

use super::{Action, Answer, Caller, JobId, Receiver, Request, rules};
use crate::group::Run;
use crate::log::{Seq, Stage};
use crate::settle::census::Mark;
use crate::settle::relay::Replies;
use crate::settle::wire::{Enclosed, Word};
use crate::settle::{Key, Machine, NoOutcome, Origin, Record, Ruling, State};

/// What a holder says. No body travels with it.
pub(crate) enum ToLead {
    Call(Origin, Arc<Request>),
    /// What came of a call that any lead may have recorded. It does nothing more with that.
    Answer(Origin, Arc<Request>, Answer),
}

impl ToLead {
    pub fn key(&self) -> &Key {
        let (ToLead::Call(_, request) | ToLead::Answer(_, request, _)) = self;
        &request.key
    }
}

pub(crate) enum ToHolder {
    /// Its record is committed, so it may ask the application.
    Go(Origin),
    /// The last word on a call.
    Reply(Origin, Word, Enclosed),
}

/// A call, and the session that it came in.
#[derive(Clone, Copy)]
pub(crate) struct Held {
    session: u64,
    origin: Origin,
}

impl Caller for Held {
    type Permit = Held;

    fn permit(&self) -> Held {
        *self
    }

    fn origin(&self) -> Origin {
        self.origin
    }
}

pub(crate) struct Holders {
    pub receiver: Receiver<Held>,
    /// The jobs whose holders have been told to go.
    posting: HashMap<Origin, JobId>,
    replies: Replies<(u64, ToHolder)>,
}

pub(crate) enum LeadAction {
    /// In that session, unless it has ended.
    Send(u64, ToHolder),
    /// An [`Action::Wake`].
    Wake(usize),
    /// An [`Action::Count`].
    Count(Action<Held>),
}

impl Holders {
    pub fn new(receiver: Receiver<Held>) -> Holders {
        let replies = Replies::new(receiver.book.0.clone());
        Holders { receiver, posting: HashMap::new(), replies }
    }

    /// Takes the words of sessions, and with `None` their ends. A seat's last must have ended before its next begins.
    pub fn feed(&mut self, events: impl IntoIterator<Item = (u64, Option<ToLead>)>, now: Now) {
        let Holders { receiver, posting, .. } = self;
        for (session, word) in events {
            match word {
                Some(ToLead::Call(origin, request)) => {
                    receiver.take(request, Held { session, origin }, now)
                }
                Some(ToLead::Answer(origin, request, answer)) => match posting.remove(&origin) {
                    Some(job) => receiver.finish(job, answer, now),
                    None => receiver.hear_late(&request, Held { session, origin }, answer, now),
                },
                None => {
                    receiver.lose_callers(|it| it.session == session, now);
                    posting.retain(|_, job| receiver.jobs.contains_key(job));
                }
            }
        }
        receiver.fill_slots(now);
    }

    /// The operator's word, which waits for the key's holder unless that is none of the seats' latest `runs`.
    pub fn settle(
        &mut self,
        key: &Key,
        ruling: Ruling,
        runs: &[Run],
        now: Mono,
    ) -> Result<(Record, Seq), NoOutcome> {
        let last = self.receiver.book.get(key).map_err(NoOutcome::NoRoom)?;
        let origin =
            last.map(|it| it.0).filter(|it| it.state == State::Handed).map(|it| it.marks.origin);
        match origin
            .filter(|it| it.is_some())
            .and_then(|it| runs.iter().position(|run| run.random == it.run))
        {
            Some(seat) => Err(NoOutcome::NotOpen(format!(
                "seat {} may still be handing it over; if that is down, power it off and start its seat again",
                seat + 1
            ))),
            None => self.receiver.settle(key, ruling, now),
        }
    }
}

impl Machine for Holders {
    type Action = LeadAction;

    fn poll(&mut self, now: Now) {
        self.receiver.poll(now);
    }

    fn actions(&mut self) -> Vec<LeadAction> {
        let mut actions = Vec::new();
        for action in self.receiver.actions() {
            match action {
                Action::Ask(job, _, Held { session, origin })
                    if self.receiver.jobs.contains_key(&job) =>
                {
                    self.posting.insert(origin, job);
                    actions.push(LeadAction::Send(session, ToHolder::Go(origin)));
                }
                Action::Ask(..) => {}
                Action::Wake(side) => actions.push(LeadAction::Wake(side)),
                // The wait also commits what the holder has said, which it then repeats no more.
                Action::Reply(Held { session, origin }, word, enclosed) => {
                    let is_verdict = matches!(word, Word::Decided(state) | Word::Settled(state) if state.is_verdict());
                    self.replies
                        .add((session, ToHolder::Reply(origin, word, enclosed)), is_verdict);
                }
                count @ Action::Count { .. } => actions.push(LeadAction::Count(count)),
            }
        }
        actions.extend(
            self.replies.take().into_iter().map(|(session, it)| LeadAction::Send(session, it)),
        );
        actions
    }

    fn wanted(&self) -> (Option<Mono>, Option<Seq>) {
        self.receiver.wanted()
    }
}

impl<C: Caller> Receiver<C> {
    /// Takes the answer to a call that is none of its jobs. It counts only for the hand-over that it names, unless a ledger has given it.
    fn hear_late(&mut self, request: &Request, caller: C, answer: Answer, now: Now) {
        let last = self.book.get(&request.key).ok().flatten().map(|it| it.0);
        let named =
            last.filter(|it| it.state == State::Handed && it.marks.origin == caller.origin());
        if let Some(record) = named.as_ref().filter(|it| rules::stage_at_rest(it) == Stage::Open) {
            self.unanswered.remove(Mark::of(record));
            self.acted_on_until.remove(&request.key);
        }
        let is_ledgers = request.is_for_ledger() && matches!(answer, Answer::Decided(..));
        if named.is_some() || is_ledgers {
            // A ledger may have had another POST of the try, and the try has its audit line.
            let is_repeat = named.as_ref().is_some_and(rules::is_of_ledger);
            return self.conclude(request, caller, answer, is_repeat, now);
        }
        match self.judged(answer).meaning().1 {
            word @ Word::Declined(_) => self.reply(caller, word),
            _ => self
                .look_up(request, caller)
                .into_iter()
                .for_each(|(caller, _)| self.reply(caller, Word::Open)),
        }
    }
}
