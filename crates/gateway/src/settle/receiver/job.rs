//! One request to the application, from its wait for a slot to its answer.

use std::sync::Arc;
use std::time::Duration;

use tessa_clock::{Mono, Now};
use tessa_endpoint::MAX_LATENESS;

use super::pace::Sample;
use super::pool::{Change, Line, Turns};
use super::slots::{Slot, Turn};
use super::{Action, Answer, Caller, JobId, Receiver, Request, rules};
use crate::log::{Seq, Stage};
use crate::settle::book::Last;
use crate::settle::census::Mark;
use crate::settle::wire::{Why, Word};
use crate::settle::{Arbiter, MAX_OFFERING, Record, State};

/// The longest wait for a slot, after which the sender may try another instance: the bound on a failover.
const MAX_WAIT: Duration = Duration::from_secs(1);
/// A message whose sender's time is nearly up may still wait so long for a slot and the disk.
const LEAST_WAIT: Duration = Duration::from_millis(100);

pub(super) struct Job<C> {
    request: Arc<Request>,
    caller: C,
    came: Mono,
    phase: Phase,
    /// When it is given up if the application has not been asked.
    expires: Option<Mono>,
    /// Whether an earlier POST of this try has its audit line already.
    is_repeat: bool,
    /// Further calls for its key. The endpoint's inbox bounds them.
    parked: Vec<(Arc<Request>, C)>,
}

/// The last two hold a slot.
#[derive(Clone, Copy)]
enum Phase {
    Waiting,
    Recording { seq: Seq, slot: Slot },
    Asking { since: Mono, slot: Slot },
}

impl<C> Job<C> {
    pub fn is_waiting(&self) -> bool {
        matches!(self.phase, Phase::Waiting)
    }

    /// How it counts among the open keys, if it does.
    pub fn mark(&self, now: Now) -> Option<Mark> {
        (self.request.message.is_some() && !self.is_waiting())
            .then(|| Mark::new(self.request.member(), now.wall - (now.mono - self.came)))
    }

    /// Keeps a call until the job has ended. Returns earlier ones whose callers no longer listen.
    pub fn park(&mut self, request: Arc<Request>, caller: C, now: Mono) -> Vec<C> {
        let gone = self.parked.extract_if(.., |(it, _)| it.answer_by < now);
        let gone = gone.map(|(_, caller)| caller).collect();
        self.parked.push((request, caller));
        gone
    }
}

impl<C: Caller> Receiver<C> {
    pub(super) fn add_job(&mut self, request: Arc<Request>, caller: C, now: Now) {
        let (id, mut expires, is_void) = (self.pool.next_job(), None, request.message.is_none());
        if !self.pool.take_room(self.line(&request), id, bytes(&request), now.mono) {
            let why = "the application has yet to answer this member's long messages".to_owned();
            return self.refuse(&request, caller, Why::NoTime, why);
        }
        // A plain message that is declined does not come again.
        let left = request.answer_by - now.mono;
        let wait = if request.key.is_plain() { left * 3 / 4 } else { MAX_WAIT.min(left / 2) };
        self.agenda.move_time(&id, &mut expires, Some(now.mono + wait.max(LEAST_WAIT)));
        self.change_slots(&request, Change::Join(id, request.answer_by));
        self.busy.insert((request.key.clone(), is_void), id);
        let (came, phase, parked) = (now.mono, Phase::Waiting, Vec::new());
        let job = Job { request, caller, came, phase, expires, is_repeat: false, parked };
        self.jobs.insert(id, job);
    }

    fn line(&self, request: &Request) -> Line {
        (request.application(&self.services), request.message.is_none(), request.holder())
    }

    fn change_slots(&mut self, request: &Request, change: Change) {
        self.pool.note(self.line(request), change);
    }

    /// It must follow each event.
    pub(super) fn fill_slots(&mut self, now: Now) {
        loop {
            let Turns { own, woken, again_at } = self.pool.exchange(now.mono);
            self.fills_at = again_at;
            self.actions.extend(woken.into_iter().map(Action::Wake));
            for turn in own {
                match turn {
                    Turn::Go(job, slot) => self.begin(job, slot, now),
                    Turn::TooLate(job) => self.expire(job, now),
                }
            }
            if !self.pool.has_changes() {
                return;
            }
        }
    }

    /// Its record is durable, or its time has come.
    pub(super) fn wake(&mut self, id: JobId, durable: Seq, now: Now) {
        match self.jobs.get(&id).map(|job| job.phase) {
            Some(Phase::Waiting) => self.expire(id, now),
            Some(Phase::Recording { seq, slot }) if seq <= durable => self.ask(id, slot, now),
            Some(Phase::Recording { .. }) => {
                let why = "the log has not reached the disk in time".to_owned();
                self.finish(id, Answer::NotTaken(Why::NoRoom, why), now);
            }
            Some(Phase::Asking { .. }) | None => {}
        }
    }

    /// The job has got a slot.
    fn begin(&mut self, id: JobId, slot: Slot, now: Now) {
        let job = self.jobs.get_mut(&id).expect("whatever waits for a slot is a job");
        let request = Arc::clone(&job.request);
        if request.message.is_none() {
            return self.ask(id, slot, now);
        }
        let is_free =
            |last: &Record| request.decided_by(last).is_none() && !request.is_held_by(last);
        match self.book.get(&request.key).map(|last| last.map(|(record, _)| record)) {
            Ok(last) if last.as_ref().is_none_or(is_free) => {
                // A ledger is asked whether its verdict is this message's. It can book nothing more.
                if last.as_ref().is_some_and(|it| it.state.is_verdict()) {
                    return self.ask(id, slot, now);
                }
                let handed = last.as_ref().filter(|it| it.state == State::Handed);
                job.is_repeat = handed.is_some_and(|it| it.deadline == request.deadline);
                let mut record =
                    request.record(last.as_ref(), State::Handed, self.address, now.wall);
                record.marks.origin = job.caller.origin();
                let seq = self.put(&record, Stage::Open);
                let job = self.jobs.get_mut(&id).expect("it is still a job");
                job.phase = Phase::Recording { seq, slot };
                let expires = request.answer_by.max(now.mono + LEAST_WAIT);
                self.agenda.move_time(&id, &mut job.expires, Some(expires));
                self.agenda.after_sync(seq, &id);
            }
            // A void has overtaken it, or a plain message with its key.
            _ => {
                self.change_slots(&request, Change::Release(slot, None));
                let Job { caller, parked, .. } = self.remove(id);
                if let Some((caller, _)) = self.look_up(&request, caller) {
                    self.refuse(&request, caller, Why::NoRoom, "the log could not be read".into());
                }
                self.take_all(parked, now);
            }
        }
    }

    fn ask(&mut self, id: JobId, slot: Slot, now: Now) {
        let job = self.jobs.get_mut(&id).expect("only a job asks");
        job.phase = Phase::Asking { since: now.mono, slot };
        self.agenda.move_time(&id, &mut job.expires, None);
        let (request, permit) = (Arc::clone(&job.request), job.caller.permit());
        self.change_slots(&request, Change::Ask(slot));
        self.actions.push(Action::Ask(id, request, permit));
    }

    /// The job's wait for a slot is over.
    fn expire(&mut self, id: JobId, now: Now) {
        let Job { request, caller, parked, .. } = self.remove(id);
        self.change_slots(&request, Change::Leave(id));
        let why = "the application could not have answered in time".to_owned();
        self.refuse(&request, caller, Why::NoTime, why);
        self.take_all(parked, now);
    }

    /// Ends a job that holds a slot.
    pub(super) fn finish(&mut self, id: JobId, answer: Answer, now: Now) {
        let Job { request, caller, came, phase, is_repeat, parked, .. } = self.remove(id);
        let ((state, _), is_void) = (answer.meaning(), request.message.is_none());
        match answer {
            Answer::Taken(_) => self.pool.set_lacks_ledger(true),
            Answer::Decided(..) => self.pool.set_lacks_ledger(false),
            _ => {}
        }
        let (slot, sample) = match phase {
            Phase::Asking { since, slot } if state != State::Returned => {
                let (took, had) = (now.mono - since, request.answer_by - since);
                (slot, Some(Sample { began: since, took, had, open: slot.of_all.open }))
            }
            Phase::Asking { slot, .. } | Phase::Recording { slot, .. } => (slot, None),
            Phase::Waiting => unreachable!("only a job with a slot is finished"),
        };
        self.change_slots(&request, Change::Release(slot, sample));
        let answer = self.judged(answer);
        if !is_void {
            let (from, outcome, took) =
                (request.from, answer.meaning().0.outcome(), now.mono - came);
            self.actions.push(Action::Count { from, outcome, took, why: answer.reason() });
        }
        self.conclude(&request, caller, answer, is_repeat, now);
        self.take_all(parked, now);
    }

    pub(super) fn judged(&self, answer: Answer) -> Answer {
        if matches!(self.arbiter, Some(Arbiter::Ledger(_))) {
            answer.before_ledger()
        } else {
            answer
        }
    }

    /// Records an answer, and replies.
    pub(super) fn conclude(
        &mut self,
        request: &Request,
        caller: C,
        answer: Answer,
        is_repeat: bool,
        now: Now,
    ) {
        let answer = self.judged(answer);
        let (state, word) = answer.meaning();
        match (word, self.note(request, answer, is_repeat, now)) {
            (Word::Decided(_), Some(last)) => self.reply_from(last, request, caller, state),
            (Word::Decided(_), None) => self.reply(caller, Word::Open),
            _ => self.reply(caller, word),
        }
    }

    /// Ends the jobs of callers that can no longer be reached. A key that one may be handing over stays handed.
    pub(super) fn lose_callers(&mut self, is_lost: impl Fn(&C) -> bool, now: Now) {
        self.jobs.values_mut().for_each(|job| job.parked.retain(|(_, caller)| !is_lost(caller)));
        let mut lost = Vec::from_iter(
            self.jobs.iter().filter(|it| is_lost(&it.1.caller)).map(|(&id, it)| (id, it.phase)),
        );
        lost.sort_unstable_by_key(|it| it.0);
        for (id, phase) in lost {
            match phase {
                Phase::Waiting => self.expire(id, now),
                Phase::Recording { .. } => self.finish(
                    id,
                    Answer::NotTaken(Why::NoRoom, "its seat was lost".to_owned()),
                    now,
                ),
                Phase::Asking { slot, .. } => {
                    let Job { request, caller, parked, .. } = self.remove(id);
                    self.change_slots(&request, Change::Release(slot, None));
                    let last = self.book.get(&request.key).ok().flatten().map(|it| it.0);
                    if let Some(record) = last.filter(|it| {
                        it.state == State::Handed && it.marks.origin == caller.origin()
                    }) {
                        self.note_permit(&request, now.mono);
                        super::leave_unanswered(&self.book, record, &mut self.unanswered);
                    }
                    self.take_all(parked, now);
                }
            }
        }
        self.fill_slots(now);
    }

    /// Records what the answer adds, and returns the key's record. `None` if there is nothing to say, or it
    /// cannot be read.
    fn note(
        &mut self,
        request: &Request,
        answer: Answer,
        is_repeat: bool,
        now: Now,
    ) -> Option<Last> {
        let (state, word) = answer.meaning();
        let is_decided = matches!(word, Word::Decided(_));
        (is_decided || request.message.is_some()).then_some(())?;
        // Where the log decides, the key is open, and so in memory. A ledger can be asked again.
        let last = self.book.get(&request.key).ok()?;
        // A ledger may have answered another request for the key meanwhile. It gives a verdict to one message.
        let is_known = |it: &Record| match (it.state, request.decided_by(it)) {
            (State::Acknowledged | State::Rejected(_), _)
                if it.state.agrees_with(state) || state == State::Conflict =>
            {
                true
            }
            (own, _) if own.is_verdict() && !state.is_verdict() => true,
            (own, _) if is_decided && own == state && request.is_about(it) => true,
            (_, decided) => decided.is_some_and(|it| it == state || !is_decided),
        };
        let said = match &answer {
            Answer::Decided(_, said) => said.clone(),
            _ => None,
        };
        let (record, stage) = match last {
            // That may have been a DELETE, whose reply had no body.
            Some((mut record, _))
                if is_known(&record)
                    && said.is_some()
                    && record.state.agrees_with(state)
                    && record.answer.is_none() =>
            {
                record.answer = self.book.to_keep(said, &record);
                (record, Stage::Noted)
            }
            Some(last) if is_known(&last.0) => return Some(last),
            last => {
                // This POST did nothing, but the earlier one may have.
                let state =
                    if is_repeat && state == State::Returned { State::Handed } else { state };
                let last = last.as_ref().map(|(record, _)| record);
                let mut record = request.record(last, state, self.address, now.wall);
                record.reason = answer.reason();
                record.answer = self.book.to_keep(said, &record);
                match rules::stage_at_rest(&record) {
                    Stage::Ended if is_repeat && state == State::Handed => (record, Stage::Noted),
                    stage => (record, stage),
                }
            }
        };
        if stage == Stage::Open {
            self.unanswered.add(Mark::of(&record));
            self.note_permit(request, now.mono);
        }
        let seq = self.put(&record, stage);
        Some((record, seq))
    }

    /// Notes until when the application may act on a POST that it has left unanswered.
    fn note_permit(&mut self, request: &Request, now: Mono) {
        if !request.is_for_ledger() {
            let until = request.answer_by.min(now + MAX_OFFERING) + MAX_LATENESS;
            self.acted_on_until.insert(request.key.clone(), until);
        }
    }

    fn remove(&mut self, id: JobId) -> Job<C> {
        let mut job = self.jobs.remove(&id).expect("a job ends once");
        self.pool.free_room(self.line(&job.request), id, bytes(&job.request));
        self.agenda.move_time(&id, &mut job.expires, None);
        self.busy.remove(&(job.request.key.clone(), job.request.message.is_none()));
        job
    }

    fn take_all(&mut self, parked: Vec<(Arc<Request>, C)>, now: Now) {
        parked.into_iter().for_each(|(request, caller)| self.take(request, caller, now));
    }
}

/// Those of its message, if it has one.
fn bytes(request: &Request) -> u32 {
    request.message.as_ref().map_or(0, |it| it.content.bytes)
}
