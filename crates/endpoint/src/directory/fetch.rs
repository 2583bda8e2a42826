//! Fetches the three sets that paths to one destination need, and verifies them.
//!
//! Fetches that run together share their questions where they may, and every question names the
//! set that the host holds, so that a set crosses the connection only when it has changed.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use smallvec::{SmallVec, smallvec};
use tessa_clock::{Mono, Now, Wall};
use tessa_path::set::{Breadth, Fetched, Gaps, Intake, SegmentSet, SetKind, SetName};
use tessa_path::{Segment, Verified, Verifier};
use tessa_proto::tessa::envelope::Body;
use tessa_proto::tessa::lookup::{Answer, Cause, LookupMessage, answer};
use tessa_trust::TrustStore;
use tessa_wire::IsdAs;

use super::replicas::Replicas;
use super::route::Lane;
use super::{LookupId, Outcome, Output, RouteId};

/// A replica that owes a reply and sends none for this long is left.
pub(super) const PATIENCE: Duration = Duration::from_secs(2);

/// So is one that keeps a single reply back for this long.
const LOST_AFTER: Duration = Duration::from_secs(10);

/// A set that no fetch asked for in this time is dropped. Paths keep their own segments.
const UNUSED_FOR: Duration = Duration::from_secs(7_200);

/// How many segments a set keeps from earlier answers.
const MAX_SPARES: usize = 256;

/// The longest retry time that is obeyed.
const MAX_RETRY: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, Debug)]
pub(super) struct Fetch {
    pub owner: Owner,
    /// Up, core and down.
    pub names: [SetName; 3],
    pub max_age: Duration,
    pub replica: usize,
    pub started: Now,
    /// [`TrustStore::losses`] then.
    pub losses: u64,
}

#[derive(Clone, Copy, Debug)]
pub(super) enum Owner {
    Route(RouteId, Lane),
    Uncached(LookupId),
}

/// The sets in the order of their names, or any [`Outcome`] but "answered".
pub(super) type Ending = Result<[Fetched; 3], Outcome>;

pub(super) struct Fetcher {
    me: IsdAs,
    pub replicas: Replicas,
    fetches: BTreeMap<u64, (Fetch, [Option<Fetched>; 3])>,
    /// Questions without a reply, by replica and number.
    questions: BTreeMap<(usize, u64), Question>,
    /// The newest question for each set that has not ended.
    newest: BTreeMap<(usize, SetName), u64>,
    unsent: BTreeMap<usize, LookupMessage>,
    intakes: VecDeque<(usize, u64, Question, Intake)>,
    /// When each replica last replied.
    heard: BTreeMap<usize, Mono>,
    held: BTreeMap<SetName, Held>,
    next_number: u64,
    /// Questions from this number on have not left yet.
    first_unsent: u64,
    pub ended: VecDeque<(Fetch, Ending)>,
    pub rejected_segments: u64,
    /// How many answers have changed a set.
    pub arrivals: u64,
}

struct Question {
    name: SetName,
    max_age: Duration,
    held: Held,
    asked: Mono,
    fetches: Waiting,
}

/// The numbers of the fetches that wait for a question.
type Waiting = SmallVec<[u64; 1]>;

#[derive(Clone, Default)]
struct Held {
    set: SegmentSet,
    /// Segments of earlier answers that the last one lacked, since it had gaps.
    spares: SegmentSet,
    /// [`TrustStore::losses`] when its signers were last judged.
    losses: u64,
    partial: bool,
    used: Mono,
}

impl Held {
    fn segments(&self) -> impl Iterator<Item = &Verified<Segment>> {
        self.set.segments().iter().chain(self.spares.segments())
    }

    fn replace(&mut self, Fetched { set, gaps, .. }: &Fetched, now: Wall) {
        let is_missing = |old: &&Verified<Segment>| {
            old.servable(now) && set.segments().binary_search_by_key(&old.id(), |s| s.id()).is_err()
        };
        let room = if gaps.partial || gaps.reduced { MAX_SPARES } else { 0 };
        let spares = self.segments().filter(is_missing).take(room).cloned().collect();
        (self.set, self.spares, self.partial) =
            (set.clone(), SegmentSet::new(spares), gaps.partial);
    }
}

impl Fetcher {
    pub fn new(me: IsdAs, replicas: Replicas) -> Fetcher {
        Fetcher {
            me,
            replicas,
            fetches: BTreeMap::new(),
            questions: BTreeMap::new(),
            newest: BTreeMap::new(),
            unsent: BTreeMap::new(),
            intakes: VecDeque::new(),
            heard: BTreeMap::new(),
            held: BTreeMap::new(),
            next_number: 0,
            first_unsent: 0,
            ended: VecDeque::new(),
            rejected_segments: 0,
            arrivals: 0,
        }
    }

    /// Asks for the fetch's sets, but for those that are `known` and stand in for them.
    pub fn start(&mut self, fetch: Fetch, known: [Option<SegmentSet>; 3]) {
        let gaps = Gaps { truncated: true, ..Gaps::default() };
        let mut sets = known.map(|set| Some(Fetched { set: set?, gaps, ..Fetched::default() }));
        if sets.iter().all(Option::is_some) {
            // They have not been enough.
            sets = Default::default();
        }
        let (number, lacking) = (self.number(), sets.each_ref().map(Option::is_none));
        self.fetches.insert(number, (fetch, sets));
        for (name, _) in fetch.names.into_iter().zip(lacking).filter(|(_, lacking)| *lacking) {
            match self.joinable(&fetch, name) {
                Some(question) => question.fetches.push(number),
                None => self.ask(
                    fetch.replica,
                    name,
                    fetch.max_age,
                    fetch.started.mono,
                    smallvec![number],
                ),
            }
        }
    }

    /// The held set of this name, if it has segments and none was missing from it.
    pub fn whole(&self, name: SetName) -> Option<&SegmentSet> {
        let held = self.held.get(&name).filter(|held| !held.partial)?;
        Some(&held.set).filter(|set| !set.segments().is_empty())
    }

    /// Every held segment of this kind, whatever breadth it came in. Some may have lapsed.
    pub fn stock(&self, kind: SetKind) -> impl Iterator<Item = &Verified<Segment>> {
        self.held_of(kind).flat_map(Held::segments)
    }

    /// Changes when the [`Fetcher::stock`] gains a segment.
    pub fn stock_digest(&self, kind: SetKind) -> u64 {
        self.held_of(kind).fold(0, |sum, held| sum.wrapping_add(held.set.digest()))
    }

    fn held_of(&self, kind: SetKind) -> impl Iterator<Item = &Held> {
        let first = SetName { kind, breadth: Breadth::Few, local: false };
        let sets = self.held.range(first..).take_while(move |(name, _)| name.kind == kind);
        sets.map(|(_, held)| held)
    }

    pub fn on_answer(&mut self, replica: usize, answer: Answer, now: Mono) {
        let Some(question) = self.questions.remove(&(replica, answer.id)) else { return };
        self.heard.insert(replica, now);
        let outcome = match answer.outcome {
            Some(answer::Outcome::Segments(segments)) => {
                self.replicas.on_answered(replica);
                let intake =
                    Intake::new(question.name, self.me, question.held.set.clone(), segments);
                return self.intakes.push_back((replica, answer.id, question, intake));
            }
            Some(answer::Outcome::Busy(busy)) => {
                if busy.cause() == Cause::Stale
                    && let Some(other) = self.replicas.on_stale(replica, now)
                {
                    self.ask(other, SetName::UP, Duration::MAX, now, SmallVec::new());
                }
                Outcome::Busy { retry: Duration::from_millis(busy.retry_ms.into()).min(MAX_RETRY) }
            }
            Some(answer::Outcome::Refused(reason)) => {
                self.replicas.pass_over(replica);
                Outcome::Refused(reason.chars().filter(|c| !c.is_control()).take(200).collect())
            }
            None => {
                self.replicas.pass_over(replica);
                Outcome::NoReply
            }
        };
        self.end(replica, answer.id, question, Err(outcome));
    }

    pub fn on_closed(&mut self, replica: usize, now: Mono) {
        self.replicas.on_closed(replica, now);
        self.unsent.remove(&replica);
        let lost = self.questions.extract_if((replica, 0)..(replica + 1, 0), |_, _| true);
        for ((_, number), question) in lost.collect::<Vec<_>>() {
            self.end(replica, number, question, Err(Outcome::NoReply));
        }
    }

    /// Verifies answers until `budget` signatures are checked, and says whether some are left.
    pub fn verify(
        &mut self,
        verifier: &mut Verifier,
        trust: &TrustStore,
        now: Wall,
        mut budget: u64,
    ) -> bool {
        while let Some((.., intake)) = self.intakes.front_mut()
            && let Some(mut fetched) = intake.advance(verifier, trust, now, &mut budget)
            && let Some((replica, number, question, _)) = self.intakes.pop_front()
        {
            self.rejected_segments += u64::from(fetched.forged + fetched.lapsed);
            // In a rollover, segments may well lapse on their way.
            if fetched.forged > 0 || fetched.lapsed > 0 && fetched.set.segments().is_empty() {
                self.replicas.pass_over(replica);
            }
            // "Unchanged" is only the server's word that the held segments are still good.
            let judged = question.held.losses == trust.losses();
            fetched.set = still_good(fetched.set, judged, trust, now);
            let held = self.held.entry(question.name).or_default();
            self.arrivals += u64::from(held.set.digest() != fetched.set.digest());
            held.replace(&fetched, now);
            (held.losses, held.used) = (trust.losses(), question.asked);
            self.end(replica, number, question, Ok(fetched));
        }
        !self.intakes.is_empty()
    }

    /// Leaves silent replicas, and returns when the next one may become so.
    pub fn check_patience(&mut self, now: Mono) -> Mono {
        let mut deadline = Mono::NEVER;
        for replica in 0..self.replicas.count() {
            let mut owed = self.questions.range((replica, 0)..(replica + 1, 0));
            let Some((_, oldest)) = owed.next() else { continue };
            let heard = self.heard.get(&replica).copied().unwrap_or_default();
            let due = (oldest.asked.max(heard) + PATIENCE).min(oldest.asked + LOST_AFTER);
            if due <= now {
                self.replicas.outputs.push_back(Output::Close(replica));
                self.on_closed(replica, now);
            }
            deadline = deadline.min(due);
        }
        deadline
    }

    /// Sends the questions of all fetches that started since the last call.
    pub fn flush(&mut self, trust: &TrustStore) {
        self.first_unsent = self.next_number;
        for (replica, message) in std::mem::take(&mut self.unsent) {
            self.replicas.send(replica, Body::Lookup(message), trust);
        }
    }

    pub fn forget_unused(&mut self, now: Mono) {
        self.held.retain(|_, held| now - held.used < UNUSED_FOR);
    }

    /// A question whose answer will do for this fetch too. An uncached lookup makes its own for
    /// the destination, and takes no answer to a question that left before it started.
    fn joinable(&mut self, fetch: &Fetch, name: SetName) -> Option<&mut Question> {
        let number = *self.newest.get(&(fetch.replica, name))?;
        let uncached = matches!(fetch.owner, Owner::Uncached(_));
        if uncached && (number < self.first_unsent || matches!(name.kind, SetKind::Down(_))) {
            return None;
        }
        let mut verifying = self.intakes.iter_mut().filter(|(_, other, ..)| *other == number);
        let question = self.questions.get_mut(&(fetch.replica, number));
        let question = question.or_else(|| verifying.next().map(|(_, _, question, _)| question))?;
        (question.max_age <= fetch.max_age).then_some(question)
    }

    fn ask(
        &mut self,
        replica: usize,
        name: SetName,
        max_age: Duration,
        asked: Mono,
        fetches: Waiting,
    ) {
        let (number, held) = (self.number(), self.held.get(&name).cloned().unwrap_or_default());
        let message = self.unsent.entry(replica).or_default();
        message.questions.push(name.question(number, held.set.digest(), max_age));
        self.questions.insert((replica, number), Question { name, max_age, held, asked, fetches });
        self.newest.insert((replica, name), number);
    }

    fn end(
        &mut self,
        replica: usize,
        number: u64,
        question: Question,
        result: Result<Fetched, Outcome>,
    ) {
        if self.newest.get(&(replica, question.name)) == Some(&number) {
            self.newest.remove(&(replica, question.name));
        }
        for number in question.fetches {
            let Some((fetch, mut sets)) = self.fetches.remove(&number) else { continue };
            let slot = fetch.names.iter().zip(&mut sets).find(|(name, _)| **name == question.name);
            match (&result, slot) {
                (Ok(fetched), Some((_, slot))) => *slot = Some(fetched.clone()),
                (Ok(_), None) => {}
                (Err(outcome), _) => {
                    self.ended.push_back((fetch, Err(outcome.clone())));
                    continue;
                }
            }
            match sets {
                [Some(up), Some(core), Some(down)] => {
                    self.ended.push_back((fetch, Ok([up, core, down])))
                }
                sets => drop(self.fetches.insert(number, (fetch, sets))),
            }
        }
    }

    fn number(&mut self) -> u64 {
        self.next_number += 1;
        self.next_number - 1
    }
}

/// The set without what has expired or, unless its signers are `judged` already, lost its trust.
pub(super) fn still_good(
    set: SegmentSet,
    judged: bool,
    trust: &TrustStore,
    now: Wall,
) -> SegmentSet {
    set.retain(|segment| {
        now < segment.expiry() && (judged || segment.still_trusted(trust, now).is_ok())
    })
}
