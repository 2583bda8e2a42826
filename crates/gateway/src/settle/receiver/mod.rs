//! The receiving side: calls and the application's answers come in, and records, requests to the
//! application and replies go out.
//!
//! | Record | Synced before |
//! | --- | --- |
//! | Handed | The POST |
//! | A verdict, or a void | The reply, now and to every repeat |
//! | Returned | Nothing: if it is lost, the key only waits for the operator |
//!
//! A request to the application is a **job**. Calls for its key wait until it has ended, and are then taken
//! as if they had just come. Only a void for a ledger does not wait for a POST, since the ledger orders them.

mod pace;
mod rules;
mod slots;

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::time::Duration;

use tessa_clock::{Mono, Now};
use tessa_endpoint::Address;

pub(crate) use self::rules::{Answer, Offered, Request};
use self::slots::{Slots, Turn};
use super::agenda::Agenda;
use super::book::Last;
use super::wire::{Why, Word};
use super::{Arbiter, Book, Id, Key, Machine, NoOutcome, Record, State};
use crate::log::{Seq, Stage};
use crate::meter::Outcome;

/// The most POSTs to the application at once, and the most DELETEs.
pub(crate) const MAX_REQUESTS: [usize; 2] = [1024, 256];
/// The longest wait for a slot, after which the sender may try another instance: the bound on a failover.
const MAX_WAIT: Duration = Duration::from_secs(1);
/// A message whose sender's time is nearly up may still wait so long for a slot and the disk.
const LEAST_WAIT: Duration = Duration::from_millis(100);

/// Later jobs have greater ones.
pub(crate) type JobId = u64;

/// Whoever waits for a reply.
pub(crate) trait Caller {
    /// Says until when its message may be handed over.
    type Permit;

    fn permit(&self) -> Self::Permit;
}

pub(crate) enum Action<C: Caller> {
    /// POST the offer, or DELETE for the void. The answer must come back, to [`Receiver::hear`].
    Ask(JobId, Arc<Request>, C::Permit),
    Reply(C, Word),
    /// An offer has ended after so long, with a reason unless it was acknowledged.
    Count {
        from: Address,
        outcome: Outcome,
        took: Duration,
        why: Option<String>,
    },
}

pub(crate) struct Receiver<C: Caller> {
    book: Book,
    address: Address,
    /// `None` if there is no application.
    arbiter: Option<Arbiter>,
    jobs: HashMap<JobId, Job<C>>,
    /// By key, and by whether it is a void.
    busy: HashMap<(Key, bool), JobId>,
    last_job: JobId,
    /// For POSTs, and for DELETEs.
    slots: [Slots; 2],
    agenda: Agenda<JobId>,
    /// Replies that wait for their record.
    unsynced: BTreeMap<Seq, Vec<(C, Word)>>,
    actions: Vec<Action<C>>,
}

struct Job<C> {
    request: Arc<Request>,
    caller: C,
    came: Mono,
    phase: Phase,
    /// When it is given up if the application has not been asked.
    expires: Option<Mono>,
    /// Whether an earlier POST of this try has its audit line already.
    is_repeat: bool,
    parked: Vec<(Arc<Request>, C)>,
}

/// The last two hold a slot, and know how many were held when they took it.
#[derive(Clone, Copy)]
enum Phase {
    Waiting,
    Recording { seq: Seq, open: usize },
    Asking { since: Mono, open: usize },
}

impl<C: Caller> Receiver<C> {
    /// `ledger` is the id of the application's ledger, if it keeps one. Fails if an open key cannot be read.
    pub fn new(
        book: Book,
        address: Address,
        has_application: bool,
        ledger: Option<Id>,
    ) -> Result<Receiver<C>, String> {
        for (mut record, _) in book.open(true)? {
            if record.reason.is_none() {
                record.reason = Some("the gateway stopped before the outcome was recorded".into());
                book.put(&record, rules::stage_at_rest(&record));
            }
        }
        let arbiter = ledger.map_or(Arbiter::Log(book.id()), Arbiter::Ledger);
        Ok(Receiver {
            book,
            address,
            arbiter: has_application.then_some(arbiter),
            jobs: HashMap::new(),
            busy: HashMap::new(),
            last_job: 0,
            slots: MAX_REQUESTS.map(Slots::new),
            agenda: Agenda::new(),
            unsynced: BTreeMap::new(),
            actions: Vec::new(),
        })
    }

    /// The reply to a describe.
    pub fn describe(&self) -> Word {
        self.arbiter.map_or(Word::Declined(Why::NoApplication), Word::Arbiter)
    }

    pub fn call(&mut self, request: Request, caller: C, now: Now) {
        self.take(Arc::new(request), caller, now);
        self.fill_slots(now);
    }

    /// Takes what came of an [`Action::Ask`].
    pub fn hear(&mut self, job: JobId, answer: Answer, now: Now) {
        self.finish(job, answer, now);
        self.fill_slots(now);
    }

    /// Ends a key with the operator's word, which holds once the record is durable.
    pub fn settle(&mut self, key: &Key, state: State) -> Result<(Record, Seq), NoOutcome> {
        let last = self.book.get(key).map_err(NoOutcome::NoRoom)?;
        let (mut record, seq) = last.ok_or(NoOutcome::NoRecord)?;
        if self.busy.contains_key(&(key.clone(), false)) {
            return Err(NoOutcome::NotOpen("its POST is still running".to_owned()));
        }
        if record.state != State::Handed {
            return record.repeats(state).map(|()| (record, seq));
        }
        if matches!(record.bound, Some((_, Arbiter::Ledger(_)))) {
            return Err(NoOutcome::NotOpen("only the application's ledger decides it".to_owned()));
        }
        (record.state, record.reason) = (state, Some(super::BY_OPERATOR.to_owned()));
        if state == State::Void {
            record.voided = record.deadline;
        }
        let seq = self.book.put(&record, Stage::Ended);
        Ok((record, seq))
    }

    pub fn has_jobs(&self) -> bool {
        !self.jobs.is_empty()
    }

    /// Whether any reply waits for the log.
    pub fn has_replies(&self) -> bool {
        !self.unsynced.is_empty()
    }

    fn take(&mut self, request: Arc<Request>, caller: C, now: Now) {
        let is_void = request.message.is_none();
        // What the log decided before the application had a ledger can still be settled.
        let is_ours = Some(request.arbiter) == self.arbiter
            || is_void && request.arbiter == Arbiter::Log(self.book.id())
            || request.key.is_plain() && self.arbiter.is_some();
        if !is_ours {
            return match self.describe() {
                Word::Declined(why) => self.refuse(&request, caller, why, why.to_string()),
                other => self.actions.push(Action::Reply(caller, other)),
            };
        }
        let Some((caller, last)) = self.look_up(&request, caller) else { return };
        let is_waiting = |job: &JobId| matches!(self.jobs[job].phase, Phase::Waiting);
        let place = (request.key.clone(), is_void && request.is_for_ledger());
        // A void needs no slot where the log decides, and so overtakes an offer that waits for one.
        let overtakes = |job: &JobId| is_void && !request.is_for_ledger() && is_waiting(job);
        if let Some(job) = self.busy.get(&place).filter(|job| !overtakes(job)) {
            let parked = &mut self.jobs.get_mut(job).expect("a busy key has a job").parked;
            let gone = parked.extract_if(.., |(it, _)| it.answer_by < now.mono);
            self.actions.extend(gone.map(|(_, caller)| Action::Reply(caller, Word::Open)));
            return parked.push((request, caller));
        }
        let last = last.map(|(record, _)| record);
        if !request.is_for_ledger() && last.as_ref().is_some_and(|it| it.state == State::Handed) {
            return self.actions.push(Action::Reply(caller, Word::Open));
        }
        if (last.is_none() || !is_void)
            && let Err(why) = self.book.admit(request.member())
        {
            return self.refuse(&request, caller, Why::NoRoom, why);
        }
        if is_void && !request.is_for_ledger() {
            let knows_try = last.as_ref().is_some_and(|it| it.deadline == request.deadline);
            if !knows_try && self.book.may_have_forgotten(&request.key, request.opened) {
                return self.actions.push(Action::Reply(caller, Word::Forgotten));
            }
            let record = request.record(last.as_ref(), State::Void, self.address, now.wall);
            let seq = self.book.put(&record, Stage::Ended);
            return self.reply_after(seq, caller, Word::Decided(State::Void));
        }
        self.last_job += 1;
        let (id, mut expires) = (self.last_job, None);
        let wait = ((request.answer_by - now.mono) / 2).clamp(LEAST_WAIT, MAX_WAIT);
        self.agenda.move_time(&id, &mut expires, Some(now.mono + wait));
        self.slots[usize::from(is_void)].join(request.member(), id, request.answer_by);
        self.busy.insert(place, id);
        let (came, phase, parked) = (now.mono, Phase::Waiting, Vec::new());
        let job = Job { request, caller, came, phase, expires, is_repeat: false, parked };
        self.jobs.insert(id, job);
    }

    /// Replies if the key's record decides the call. Otherwise it gives the caller back, with that record.
    fn look_up(&mut self, request: &Request, caller: C) -> Option<(C, Option<Last>)> {
        match self.book.get(&request.key) {
            Ok(Some((last, seq))) if let Some(state) = request.decided_by(&last) => {
                self.reply_after(seq, caller, Word::Decided(state));
            }
            Ok(last) => return Some((caller, last)),
            Err(why) => self.refuse(request, caller, Why::NoRoom, why),
        }
        None
    }

    fn fill_slots(&mut self, now: Now) {
        while let Some(turn) = self.slots.iter_mut().find_map(|slots| slots.next(now.mono)) {
            match turn {
                Turn::Go(job, open) => self.begin(job, open, now),
                Turn::TooLate(job) => self.expire(job, now),
            }
        }
    }

    /// The job has got a slot.
    fn begin(&mut self, id: JobId, open: usize, now: Now) {
        let job = self.jobs.get_mut(&id).expect("whatever waits for a slot is a job");
        let request = Arc::clone(&job.request);
        if request.message.is_none() {
            return self.ask(id, open, now);
        }
        match self.book.get(&request.key).map(|last| last.map(|(record, _)| record)) {
            Ok(last) if last.as_ref().is_none_or(|last| request.decided_by(last).is_none()) => {
                let is_open =
                    |it: &Record| it.state == State::Handed && it.deadline == request.deadline;
                job.is_repeat = last.as_ref().is_some_and(is_open);
                let record = request.record(last.as_ref(), State::Handed, self.address, now.wall);
                let seq = self.book.put(&record, Stage::Open);
                job.phase = Phase::Recording { seq, open };
                let expires = request.answer_by.max(now.mono + LEAST_WAIT);
                self.agenda.move_time(&id, &mut job.expires, Some(expires));
                self.agenda.after_sync(seq, &id);
            }
            // A void has overtaken it.
            _ => {
                self.slots[0].release(request.member(), None);
                let Job { caller, parked, .. } = self.remove(id);
                if let Some((caller, _)) = self.look_up(&request, caller) {
                    self.refuse(&request, caller, Why::NoRoom, "the log could not be read".into());
                }
                self.take_all(parked, now);
            }
        }
    }

    fn ask(&mut self, id: JobId, open: usize, now: Now) {
        let job = self.jobs.get_mut(&id).expect("only a job asks");
        job.phase = Phase::Asking { since: now.mono, open };
        self.agenda.move_time(&id, &mut job.expires, None);
        self.actions.push(Action::Ask(id, Arc::clone(&job.request), job.caller.permit()));
    }

    /// The job's wait for a slot is over.
    fn expire(&mut self, id: JobId, now: Now) {
        let Job { request, caller, parked, .. } = self.remove(id);
        self.slots[usize::from(request.message.is_none())].leave(request.member(), id);
        let why = "the application could not have answered in time".to_owned();
        self.refuse(&request, caller, Why::NoTime, why);
        self.take_all(parked, now);
    }

    /// Ends a job that holds a slot.
    fn finish(&mut self, id: JobId, answer: Answer, now: Now) {
        let Job { request, caller, came, phase, is_repeat, parked, .. } = self.remove(id);
        let ((state, word), is_void) = (answer.meaning(), request.message.is_none());
        let work = match phase {
            Phase::Asking { since, open } if state != State::Returned => {
                Some((now.mono - since, open))
            }
            _ => None,
        };
        self.slots[usize::from(is_void)].release(request.member(), work);
        // An offer's key is open, and so in memory. Only a ledger's is ever final here, and needs no mark.
        let last = self.book.get(&request.key).ok().flatten();
        let is_decided = matches!(word, Word::Decided(_));
        let seq = match last {
            // A ledger has answered another request for the key meanwhile.
            Some((last, seq))
                if request.decided_by(&last).is_some_and(|it| it == state || !is_decided) =>
            {
                seq
            }
            _ if is_void && !is_decided => 0,
            _ => {
                let last = last.as_ref().map(|(record, _)| record);
                let mut record = request.record(last, state, self.address, now.wall);
                record.reason = answer.reason();
                let has_line = is_repeat && state == State::Handed;
                let stage = if has_line { Stage::Noted } else { rules::stage_at_rest(&record) };
                self.book.put(&record, stage)
            }
        };
        if !is_void {
            let (from, outcome, took) = (request.from, state.outcome(), now.mono - came);
            self.actions.push(Action::Count { from, outcome, took, why: answer.reason() });
        }
        self.reply_after(if is_decided { seq } else { 0 }, caller, word);
        self.take_all(parked, now);
    }

    fn remove(&mut self, id: JobId) -> Job<C> {
        let mut job = self.jobs.remove(&id).expect("a job ends once");
        self.agenda.move_time(&id, &mut job.expires, None);
        self.busy.remove(&(job.request.key.clone(), job.request.message.is_none()));
        job
    }

    fn take_all(&mut self, parked: Vec<(Arc<Request>, C)>, now: Now) {
        parked.into_iter().for_each(|(request, caller)| self.take(request, caller, now));
    }

    fn refuse(&mut self, request: &Request, caller: C, why: Why, cause: String) {
        if request.message.is_some() {
            let (from, outcome, took) = (request.from, Outcome::NotSent, Duration::ZERO);
            self.actions.push(Action::Count { from, outcome, took, why: Some(cause) });
        }
        self.actions.push(Action::Reply(caller, Word::Declined(why)));
    }

    fn reply_after(&mut self, seq: Seq, caller: C, word: Word) {
        match seq <= self.book.durable() {
            true => self.actions.push(Action::Reply(caller, word)),
            false => self.unsynced.entry(seq).or_default().push((caller, word)),
        }
    }
}

impl<C: Caller> Machine for Receiver<C> {
    type Action = Action<C>;

    fn poll(&mut self, now: Now) {
        let durable = self.book.durable();
        while let Some(first) = self.unsynced.first_entry().filter(|it| *it.key() <= durable) {
            let replies = first.remove().into_iter();
            self.actions.extend(replies.map(|(caller, word)| Action::Reply(caller, word)));
        }
        while let Some(id) = self.agenda.due(now.mono, durable) {
            match self.jobs.get(&id).map(|job| job.phase) {
                Some(Phase::Waiting) => self.expire(id, now),
                Some(Phase::Recording { seq, open }) if seq <= durable => self.ask(id, open, now),
                Some(Phase::Recording { .. }) => {
                    let why = "the log has not reached the disk in time".to_owned();
                    self.finish(id, Answer::NotTaken(Why::NoRoom, why), now);
                }
                Some(Phase::Asking { .. }) | None => {}
            }
        }
        self.fill_slots(now);
    }

    fn actions(&mut self) -> Vec<Action<C>> {
        std::mem::take(&mut self.actions)
    }

    fn wanted(&self) -> (Option<Mono>, Option<Seq>) {
        let (time, seq) = self.agenda.wanted();
        (time, seq.into_iter().chain(self.unsynced.keys().next().copied()).min())
    }
}
