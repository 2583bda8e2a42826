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

mod arrival;
mod holders;
mod job;
mod pace;
mod plain;
mod pool;
mod queue;
mod rules;
mod slots;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use tessa_clock::{Mono, Now};
use tessa_endpoint::Address;

pub(crate) use self::arrival::{Arrival, Unhashed};
pub(crate) use self::holders::{Holders, LeadAction, ToHolder, ToLead};
use self::job::Job;
use self::pool::Pool;
pub(crate) use self::pool::Sides;
pub(crate) use self::rules::{Answer, Offered, Request};
use super::agenda::Agenda;
use super::book::Last;
use super::census::{Census, Mark};
use super::wire::{Enclosed, Why, Word};
use super::{
    Arbiter, Book, EVERY_TRY, Id, Key, Machine, Marks, NoOutcome, Origin, Record, Ruling, Service,
    Services, State,
};
use crate::log::{Seq, Stage};
use crate::meter::Outcome;

/// The most POSTs to an application at once, and the most DELETEs.
pub(crate) const MAX_REQUESTS: [usize; 2] = [1024, 256];
/// The most messages that an application has open in batches. One member's quarter is 10 ms at 100,000 a second.
pub(crate) const MAX_IN_BATCHES: usize = 4096;

/// Later jobs have greater ones.
pub(crate) type JobId = u64;

/// Whoever waits for a reply.
pub(crate) trait Caller {
    /// Says until when its message may be handed over.
    type Permit;

    fn permit(&self) -> Self::Permit;

    /// Its name in a group.
    fn origin(&self) -> Origin {
        Origin::default()
    }
}

pub(crate) enum Action<C: Caller> {
    /// POST the offer, or DELETE for the void. The answer must come back, as an [`Event::Answer`].
    Ask(JobId, Arc<Request>, C::Permit),
    Reply(C, Word, Enclosed),
    /// An offer has ended after so long, with a reason unless it was acknowledged.
    Count {
        from: Address,
        outcome: Outcome,
        took: Duration,
        why: Option<String>,
    },
    /// Poll that other side, which has been given slots.
    Wake(usize),
}

pub(crate) enum Event<C> {
    Call(Arc<Request>, C),
    /// What came of an [`Action::Ask`].
    Answer(JobId, Answer),
}

pub(crate) struct Receiver<C: Caller> {
    book: Book,
    address: Address,
    /// `None` if there is no application.
    arbiter: Option<Arbiter>,
    jobs: HashMap<JobId, Job<C>>,
    /// By key, and by whether it is a void.
    busy: HashMap<(Key, bool), JobId>,
    /// The keys that wait for the operator.
    unanswered: Census,
    /// So do these, which it handed to a ledger that it no longer has. Their senders ask again after each start.
    orphans: HashMap<Key, Mark>,
    /// Until when the application may begin to act on each key that this run has left to the operator.
    acted_on_until: HashMap<Key, Mono>,
    /// When it was first polled.
    began: Option<Mono>,
    services: Services,
    pool: Pool,
    fills_at: Option<Mono>,
    agenda: Agenda<JobId>,
    /// Replies that wait for their record.
    unsynced: BTreeMap<Seq, Vec<Action<C>>>,
    actions: Vec<Action<C>>,
}

impl<C: Caller> Receiver<C> {
    /// `ledger` is the id of the application's ledger, if it keeps one. Fails if an open key cannot be read.
    pub fn new(
        book: Book,
        address: Address,
        has_application: bool,
        ledger: Option<Id>,
    ) -> Result<Receiver<C>, String> {
        let arbiter = ledger.map_or(Arbiter::Log(book.id()), Arbiter::Ledger);
        let services = Services(vec![Service { pattern: None, slots: MAX_REQUESTS[0] }]);
        let pool = Pool::for_each(Sides::new(1, 0), &services).remove(0);
        let mut receiver =
            Receiver::idle(book, address, has_application.then_some(arbiter), services, pool);
        for (record, _) in receiver.book.open(true)? {
            leave_unanswered(&receiver.book, record, &mut receiver.unanswered);
        }
        Ok(receiver)
    }

    fn idle(
        book: Book,
        address: Address,
        arbiter: Option<Arbiter>,
        services: Services,
        pool: Pool,
    ) -> Receiver<C> {
        Receiver {
            book,
            address,
            arbiter,
            jobs: HashMap::default(),
            busy: HashMap::default(),
            unanswered: Census::default(),
            orphans: HashMap::default(),
            acted_on_until: HashMap::default(),
            began: None,
            services,
            pool,
            fills_at: None,
            agenda: Agenda::new(),
            unsynced: BTreeMap::new(),
            actions: Vec::new(),
        }
    }

    /// Gives it these applications. It must have no job yet.
    pub fn serve(&mut self, services: Services) {
        self.pool = Pool::for_each(Sides::new(1, 0), &services).remove(0);
        self.services = services;
    }

    /// Makes one for each of the `sides`, which must get only the calls for its own keys. It must have no job yet.
    pub fn split(self, sides: &Sides) -> Result<Vec<Receiver<C>>, String> {
        let side = |pool| {
            Receiver::idle(
                self.book.clone(),
                self.address,
                self.arbiter,
                self.services.clone(),
                pool,
            )
        };
        let mut each =
            Vec::from_iter(Pool::for_each(sides.clone(), &self.services).into_iter().map(side));
        for (record, _) in self.book.open(true)? {
            let own = &mut each[record.key.side(sides)].unanswered;
            leave_unanswered(&self.book, record, own);
        }
        Ok(each)
    }

    /// The reply to a describe.
    pub fn describe(&self) -> Word {
        self.arbiter.map_or(Word::Declined(Why::NoApplication), Word::Arbiter)
    }

    pub fn feed(&mut self, events: impl IntoIterator<Item = Event<C>>, now: Now) {
        for event in events {
            match event {
                Event::Call(request, caller) => self.take(request, caller, now),
                Event::Answer(job, answer) => self.finish(job, answer, now),
            }
        }
        self.fill_slots(now);
    }

    #[cfg(test)]
    pub fn call(&mut self, request: Request, caller: C, now: Now) {
        self.feed([Event::Call(Arc::new(request), caller)], now);
    }

    #[cfg(test)]
    pub fn hear(&mut self, job: JobId, answer: Answer, now: Now) {
        self.feed([Event::Answer(job, answer)], now);
    }

    /// Ends a key with the operator's word, which holds once the record is durable.
    pub fn settle(
        &mut self,
        key: &Key,
        ruling: Ruling,
        now: Mono,
    ) -> Result<(Record, Seq), NoOutcome> {
        let last = self.book.get(key).map_err(NoOutcome::NoRoom)?;
        let Some((mut record, seq)) = last else {
            self.orphans.remove(key);
            return Err(NoOutcome::NoRecord);
        };
        if self.busy.contains_key(&(key.clone(), false)) {
            return Err(NoOutcome::NotOpen("its POST is still running".to_owned()));
        }
        // One that was returned may be offered again, so it has no outcome yet.
        let (state, may_return) = (ruling.state, record.state == State::Returned);
        if record.state != State::Handed && !may_return {
            return record.repeats(state).map(|()| (record, seq));
        }
        // Once the application is known to keep none, nobody else can.
        if rules::is_of_ledger(&record) && !matches!(self.arbiter, Some(Arbiter::Log(_))) {
            return Err(NoOutcome::NotOpen("only the application's ledger decides it".to_owned()));
        }
        if may_return && state != State::Void {
            return Err(NoOutcome::NotOpen("the application has not taken it".to_owned()));
        }
        record.is_meant_by(ruling)?;
        if state.denies_booking() && !may_return {
            let of_earlier_run = *self.began.get_or_insert(now) + record.offer_life();
            let until = self.acted_on_until.get(key).copied().unwrap_or(of_earlier_run);
            NoOutcome::check_run_out(until, now)?;
        }
        self.acted_on_until.remove(key);
        self.orphans.remove(key);
        if rules::stage_at_rest(&record) == Stage::Open {
            self.unanswered.remove(Mark::of(&record));
        }
        (record.state, record.reason) = (state, Some(super::BY_OPERATOR.to_owned()));
        record.marks.is_operators = true;
        if state == State::Void {
            record.voided = record.marks.latest.max(record.deadline);
            record.marks.settled = record.voided;
        }
        let seq = self.book.put(&record, Stage::Ended);
        Ok((record, seq))
    }

    /// The keys that the application may have, and has not decided.
    pub fn open_keys(&self, now: Now) -> Census {
        let mut open = self.unanswered.clone();
        self.orphans.values().for_each(|&mark| open.add(mark));
        self.jobs.values().filter_map(|job| job.mark(now)).for_each(|mark| open.add(mark));
        open
    }

    /// Whether the application has answered as if it had no ledger, and not as one since.
    pub fn lacks_ledger(&self) -> bool {
        self.pool.lacks_ledger()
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
            self.note_orphan(&request);
            if let Some((last, state)) = self.decided_under_former_id(&request) {
                return self.reply_from(last, &request, caller, state);
            }
            return match self.describe() {
                // Its log can void a key, although it takes none.
                Word::Declined(_) if is_void => {
                    self.reply(caller, Word::Arbiter(Arbiter::Log(self.book.id())))
                }
                Word::Declined(why) => self.refuse(&request, caller, why, why.to_string()),
                other => self.reply(caller, other),
            };
        }
        let Some((caller, last)) = self.look_up(&request, caller) else { return };
        // A void needs no slot where the log decides, and so overtakes an offer that waits for one.
        let is_ours_to_void = is_void && !request.is_for_ledger();
        let busy = self.busy.get(&(request.key.clone(), is_void && request.is_for_ledger()));
        if let Some(job) = busy.and_then(|job| self.jobs.get_mut(job))
            && !(is_ours_to_void && job.is_waiting())
        {
            let gone = job.park(request, caller, now.mono);
            return gone.into_iter().for_each(|caller| self.reply(caller, Word::Open));
        }
        if let Some(held) = last.as_ref().filter(|it| request.is_held_by(it)) {
            self.learn_until(held, &request);
            return self.reply(caller, Word::Open);
        }
        if last.as_ref().is_some_and(|it| request.is_barred_by(it)) {
            return self.refuse(&request, caller, Why::Barred, Why::Barred.to_string());
        }
        // Only now, since what was decided while the name led here stays true.
        if let Some(why) = request.message.as_ref().and_then(|it| it.stray.clone()) {
            return self.refuse(&request, caller, Why::NotNamed, why);
        }
        if !is_void && self.services.choose(request.name.as_ref()).is_none() {
            let to = request.name.as_ref().map_or("an address".to_owned(), ToString::to_string);
            let why = format!("it was sent to {to}, for which there is no application");
            return self.refuse(&request, caller, Why::NoApplication, why);
        }
        let admitted = match (is_void, &last) {
            (true, Some(_)) => Ok(()),
            (true, None) => self.book.admit_void(request.member()),
            (false, _) => self.book.admit(request.member()),
        };
        if let Err(why) = admitted {
            return self.refuse(&request, caller, Why::NoRoom, why);
        }
        if !is_ours_to_void {
            return self.add_job(request, caller, now);
        }
        let record = request.record(last.as_ref(), State::Void, self.address, now.wall);
        let seq = self.book.put(&record, Stage::Ended);
        self.reply_from((record, seq), &request, caller, State::Void);
    }

    /// A sender that has upgraded since its offer tells how far the operator's "not sent" must reach, and no further.
    fn learn_until(&self, held: &Record, request: &Request) {
        if held.marks.latest == EVERY_TRY
            && request.until != EVERY_TRY
            && request.is_of_try(held)
            && rules::is_of_log(held)
        {
            let marks = Marks { latest: request.until, ..held.marks };
            self.book.put(&Record { marks, ..held.clone() }, Stage::Open);
        }
    }

    /// Counts a key whose sender still asks for the ledger that this gateway was once said to have.
    fn note_orphan(&mut self, request: &Request) {
        if request.is_for_ledger()
            && matches!(self.arbiter, Some(Arbiter::Log(_)))
            && let Ok(last) = self.book.get(&request.key)
        {
            match last.filter(|(it, _)| it.state == State::Handed && rules::is_of_ledger(it)) {
                Some((record, _)) => self.orphans.insert(record.key.clone(), Mark::of(&record)),
                None => self.orphans.remove(&request.key),
            };
        }
    }

    /// A verdict stays true in a copy of the log that recorded it, and so does the operator's word for one try.
    fn decided_under_former_id(&self, request: &Request) -> Option<(Last, State)> {
        let last = self.book.get(&request.key).ok()??;
        let (record, state) = (&last.0, request.decided_by(&last.0)?);
        let holds = match state {
            State::Void => {
                record.deadline == request.deadline && record.deadline <= record.marks.settled
            }
            state => state != State::Conflict,
        };
        let is_named = record.bound.is_some_and(|(_, arbiter)| arbiter == request.arbiter);
        let is_ours = rules::is_of_log(record) || record.marks.is_operators;
        (holds && is_named && is_ours).then_some((last, state))
    }

    /// Replies if the key's record decides the call. Otherwise it gives the caller back, with that record.
    fn look_up(&mut self, request: &Request, caller: C) -> Option<(C, Option<Record>)> {
        let last = match self.book.get(&request.key) {
            Ok(last) => last,
            Err(why) => {
                self.refuse(request, caller, Why::NoRoom, why);
                return None;
            }
        };
        // A key that was forgotten may have a new record, such as the void of another gateway's try.
        let knows_try = |(it, _): &Last| it.deadline == request.deadline;
        if request.message.is_none()
            && !request.is_for_ledger()
            && !last.as_ref().is_some_and(knows_try)
            && self.book.may_have_forgotten(&request.key, request.opened)
        {
            self.reply(caller, Word::Forgotten);
            return None;
        }
        let Some(last) = last else { return Some((caller, None)) };
        match request.decided_by(&last.0) {
            Some(state) => self.reply_from(last, request, caller, state),
            None => return Some((caller, Some(last.0))),
        }
        None
    }

    fn refuse(&mut self, request: &Request, caller: C, why: Why, cause: String) {
        if request.message.is_some() {
            let (from, outcome, took) = (request.from, Outcome::NotSent, Duration::ZERO);
            self.actions.push(Action::Count { from, outcome, took, why: Some(cause) });
        }
        self.reply(caller, Word::Declined(why));
    }

    /// For a word that is no decision.
    fn reply(&mut self, caller: C, word: Word) {
        self.actions.push(Action::Reply(caller, word, Enclosed::default()));
    }

    /// Gives a decision once the record that holds it is durable.
    fn reply_from(&mut self, (record, seq): Last, request: &Request, caller: C, state: State) {
        // An offer's sender knows where it went.
        let is_wanted = request.message.is_none()
            && (record.deadline == request.deadline || state.is_verdict() && state == record.state);
        let networks = record.route.filter(|_| is_wanted).unwrap_or_default().networks().to_vec();
        // Another message under the same key does not get this one's answer.
        let answer = record.answer.filter(|_| state.agrees_with(record.state));
        let is_settled = match state {
            State::Void => request.deadline <= record.marks.settled,
            _ => state == record.state && record.marks.is_operators,
        };
        let latest = record.deadline.max(record.marks.handed).max(record.marks.barred);
        let is_overtaken = request.message.is_none() && request.deadline < latest;
        let word = match state {
            _ if is_settled => Word::Settled(state),
            State::Void if is_overtaken => Word::Overtaken,
            _ => Word::Decided(state),
        };
        let reply = Action::Reply(caller, word, Enclosed { networks, answer });
        match seq <= self.book.durable() {
            true => self.actions.push(reply),
            false => self.unsynced.entry(seq).or_default().push(reply),
        }
    }
}

impl<C: Caller> Machine for Receiver<C> {
    type Action = Action<C>;

    fn poll(&mut self, now: Now) {
        self.began.get_or_insert(now.mono);
        let durable = self.book.durable();
        while let Some(first) = self.unsynced.first_entry().filter(|it| *it.key() <= durable) {
            self.actions.extend(first.remove());
        }
        while let Some(job) = self.agenda.due(now.mono, durable) {
            self.wake(job, durable, now);
        }
        self.fill_slots(now);
    }

    fn actions(&mut self) -> Vec<Action<C>> {
        std::mem::take(&mut self.actions)
    }

    fn wanted(&self) -> (Option<Mono>, Option<Seq>) {
        let (time, seq) = self.agenda.wanted();
        let time = time.into_iter().chain(self.fills_at).min();
        (time, seq.into_iter().chain(self.unsynced.keys().next().copied()).min())
    }
}

impl Key {
    /// That of a received key.
    pub(crate) fn side(&self, sides: &Sides) -> usize {
        sides.of_key(self.member.unwrap_or_default(), self.given().unwrap_or_default())
    }
}

/// Notes that no job waits for the answer to an open record's POST.
fn leave_unanswered(book: &Book, mut record: Record, unanswered: &mut Census) {
    if rules::stage_at_rest(&record) == Stage::Open {
        unanswered.add(Mark::of(&record));
    }
    if record.reason.is_none() {
        record.reason = Some("the gateway stopped before the outcome was recorded".into());
        book.put(&record, rules::stage_at_rest(&record));
    }
}
