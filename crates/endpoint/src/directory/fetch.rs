//! Fetches the sets that paths to one destination need.
//!
//! Fetches that run together share their questions where they may, and every question names the
//! set that the host holds, so that a set crosses the connection only when it has changed.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use smallvec::SmallVec;
use tessa_clock::{Mono, Now, Wall};
use tessa_path::set::{
    Ask, Breadth, Client, Ended, Fetched, Gaps, Need, Reply, SegmentSet, SetKind, SetName,
};
use tessa_proto::tessa::envelope::Body;
use tessa_proto::tessa::lookup::{Answer, Cause};
use tessa_trust::TrustStore;
use tessa_wire::{IfId, IsdAs};

use super::held::Sets;
use super::replicas::Replicas;
use super::window::Queue;
use super::{LookupId, Outcome, Output, RouteId};

/// A replica that owes a reply and sends none for this long is left.
pub(super) const PATIENCE: Duration = Duration::from_secs(2);

/// An application that has asked for a lookup is told "busy" if the answer is still being verified
/// after this long. The rest of [`PATIENCE`] is for a starved host to get round to that.
const VERIFY_WITHIN: Duration = Duration::from_millis(1_200);

pub(super) type Names = SmallVec<[SetName; 3]>;

#[derive(Clone, Debug)]
pub(super) struct Fetch {
    pub owner: Owner,
    pub names: Names,
    pub need: Need,
    pub max_age: Duration,
    /// It ends when one of the sets has changed, or else when all of its questions have come back.
    pub park: bool,
    /// See [`Ask::is_patient`].
    pub is_patient: bool,
    pub avoid: Arc<[(IsdAs, IfId)]>,
    pub confirm: bool,
    pub replica: usize,
    pub started: Now,
    /// [`TrustStore::losses`] then.
    pub losses: u64,
}

impl Fetch {
    /// Whether its question for this set is parked until there are segments under present keys.
    fn awaits_any(&self, name: SetName) -> bool {
        matches!(self.owner, Owner::Route(.., Queue::Renewal)) && name.breadth == Breadth::Few
    }
}

#[derive(Clone, Copy, Debug)]
pub(super) enum Owner {
    /// With the number of the route's lookup, and the queue that it came from.
    Route(RouteId, u32, Queue),
    Detour(RouteId),
    /// A look at whether beaconing still refills the shared sets.
    Refill,
    Uncached(LookupId),
}

/// The answers, or any [`Outcome`] but "answered".
pub(super) type Ending = Result<Answers, Outcome>;

#[derive(Default)]
pub(super) struct Answers {
    /// In the order of their names. A parked fetch may end without some.
    pub sets: SmallVec<[Option<Fetched>; 3]>,
    /// One of them is not what the host held.
    has_news: bool,
}

pub(super) struct Fetcher {
    pub client: Client<usize, u64>,
    pub replicas: Replicas,
    pub sets: Sets,
    fetches: BTreeMap<u64, (Fetch, Answers)>,
    questions: BTreeMap<u64, Question>,
    /// The newest open question for each set, by replica and by whether it is parked.
    newest: BTreeMap<(usize, SetName, bool), u64>,
    next_number: u64,
    /// Questions from this number on have not left yet.
    first_unsent: u64,
    pub ended: VecDeque<(Fetch, Ending)>,
}

struct Question {
    need: Need,
    max_age: Duration,
    is_patient: bool,
    /// [`TrustStore::losses`] when the held set that it names was judged.
    losses: u64,
    /// The numbers of the fetches that wait for it.
    fetches: SmallVec<[u64; 1]>,
}

impl Fetcher {
    pub fn new(me: IsdAs, replicas: Replicas) -> Fetcher {
        Fetcher {
            // A replica says "busy" to what is too much, which is better than waiting here.
            client: Client::new(me, usize::MAX, PATIENCE),
            replicas,
            sets: Sets::default(),
            fetches: BTreeMap::new(),
            questions: BTreeMap::new(),
            newest: BTreeMap::new(),
            next_number: 0,
            first_unsent: 0,
            ended: VecDeque::new(),
        }
    }

    /// Asks for the fetch's sets. With none, it ends at once.
    pub fn start(&mut self, fetch: Fetch) {
        let number = self.number();
        for &name in &fetch.names {
            let question = self.joinable(&fetch, name).unwrap_or_else(|| self.ask(&fetch, name));
            self.questions.entry(question).and_modify(|question| question.fetches.push(number));
        }
        let answers = Answers { sets: fetch.names.iter().map(|_| None).collect(), has_news: false };
        if fetch.names.is_empty() {
            return self.ended.push_back((fetch, Ok(answers)));
        }
        self.fetches.insert(number, (fetch, answers));
    }

    pub fn on_answers(&mut self, replica: usize, answers: Vec<Answer>, now: Mono) {
        self.client.on_answers(replica, answers, now);
    }

    pub fn on_closed(&mut self, replica: usize, now: Mono) {
        self.replicas.on_closed(replica, now);
        self.client.give_up(replica);
    }

    /// Hands the questions that have ended to their fetches.
    pub fn take_replies(&mut self, trust: &TrustStore, now: Now) {
        while let Some(Ended { server, ask, tag, reply }) = self.client.next_ended() {
            if matches!(reply, Reply::Fetched(_)) {
                self.replicas.on_answered(server, ask.name);
            }
            let Some(question) = self.questions.remove(&tag) else { continue };
            let key = (server, ask.name, ask.park.is_some());
            if self.newest.get(&key) == Some(&tag) {
                self.newest.remove(&key);
            }
            let result = match reply {
                Reply::Fetched(mut fetched) => {
                    // In a rollover, segments may well lapse on their way.
                    if fetched.forged > 0 || fetched.lapsed > 0 && fetched.set.segments().is_empty()
                    {
                        self.replicas.pass_over(server);
                    }
                    let has_news = fetched.set.digest() != ask.held.digest()
                        || ask.park.is_some_and(|gaps| gaps != fetched.gaps);
                    // "Unchanged" is only the server's word that the held segments are still good.
                    let judged = question.losses == trust.losses();
                    fetched.set = still_good(fetched.set, judged, trust, now.wall);
                    match ask.avoid.is_empty() {
                        true => self.sets.replace(ask.name, &fetched, trust.losses(), now.wall),
                        false => self.sets.add(ask.name, &fetched, now.wall),
                    }
                    Ok((fetched, has_news))
                }
                Reply::Busy(cause, retry) => {
                    if cause == Cause::Stale {
                        self.on_stale(server, ask.name, now.mono);
                    }
                    Err(Outcome::Busy { retry })
                }
                Reply::Refused(reason) => {
                    self.replicas.pass_over(server);
                    Err(Outcome::Refused(reason))
                }
                Reply::Silence => {
                    self.replicas.pass_over(server);
                    Err(Outcome::NoReply)
                }
            };
            question.fetches.into_iter().for_each(|fetch| self.fill(fetch, ask.name, &result));
        }
    }

    /// Leaves silent replicas, and returns when the next one may become so.
    pub fn check_patience(&mut self, now: Mono) -> Mono {
        let Some((due, replica)) = self.client.next_timeout() else { return Mono::NEVER };
        if due <= now {
            self.replicas.outputs.push_back(Output::Close(replica));
            self.on_closed(replica, now);
        }
        due
    }

    /// Sends the questions of all fetches that started since the last call.
    pub fn flush(&mut self, trust: &TrustStore, now: Mono) {
        self.first_unsent = self.next_number;
        for replica in 0..self.replicas.count() {
            if let Some(message) = self.client.flush(replica, now) {
                self.replicas.send(replica, Body::Lookup(message), trust);
            }
        }
    }

    /// Asks another replica whether it is any better, if it is time.
    fn on_stale(&mut self, replica: usize, name: SetName, now: Mono) {
        let Some(other) = self.replicas.on_stale(replica, name, now) else { return };
        let held = self.sets.fetched(SetName::UP).map(|it| it.set.clone()).unwrap_or_default();
        let (name, need, max_age) = (SetName::UP, Need::Refresh, Duration::MAX);
        let ask = Ask {
            name,
            need,
            ahead: 0,
            max_age,
            made: now,
            verify_by: Mono::NEVER,
            held,
            park: None,
            is_patient: false,
            avoid: Arc::default(),
            confirm: false,
        };
        let number = self.number();
        self.client.ask(other, ask, number, now);
    }

    /// A question whose answer will do for this fetch too. An uncached lookup makes its own for
    /// the destination, and takes no answer to a question that left before it started.
    fn joinable(&self, fetch: &Fetch, name: SetName) -> Option<u64> {
        let number =
            *self.newest.get(&(fetch.replica, name, fetch.park || fetch.awaits_any(name)))?;
        let is_own = match fetch.owner {
            Owner::Route(..) => fetch.confirm,
            Owner::Detour(_) => true,
            Owner::Refill => false,
            Owner::Uncached(_) => {
                number < self.first_unsent || matches!(name.kind, SetKind::Down(_))
            }
        };
        let question = self.questions.get(&number)?;
        // An application is owed its reply sooner than a patient question may get one.
        let is_too_slow = question.is_patient && matches!(fetch.owner, Owner::Uncached(_));
        (!is_own
            && !is_too_slow
            && question.max_age <= fetch.max_age
            && question.need <= fetch.need)
            .then_some(number)
    }

    fn ask(&mut self, fetch: &Fetch, name: SetName) -> u64 {
        let (number, &Fetch { need, max_age, replica, .. }) = (self.number(), fetch);
        let held =
            self.sets.get(name).filter(|_| fetch.avoid.is_empty() && !fetch.awaits_any(name));
        let (fetched, losses) = held.map_or((None, 0), |it| (it.fetched.as_ref(), it.losses));
        let ask = Ask {
            name,
            need,
            ahead: 0,
            max_age,
            made: fetch.started.mono,
            verify_by: match fetch.owner {
                Owner::Uncached(_) => fetch.started.mono + VERIFY_WITHIN,
                Owner::Route(..) | Owner::Detour(_) | Owner::Refill => Mono::NEVER,
            },
            held: fetched.map(|it| it.set.clone()).unwrap_or_default(),
            park: match fetch.awaits_any(name) {
                true => Some(Gaps::AWAITED),
                false => fetched.map(|it| it.gaps).filter(|_| fetch.park),
            },
            is_patient: fetch.is_patient,
            avoid: Arc::clone(&fetch.avoid),
            confirm: fetch.confirm,
        };
        if fetch.avoid.is_empty() {
            self.newest.insert((replica, name, ask.park.is_some()), number);
        }
        self.client.ask(replica, ask, number, fetch.started.mono);
        self.questions.insert(
            number,
            Question {
                need,
                max_age,
                is_patient: fetch.is_patient,
                losses,
                fetches: SmallVec::new(),
            },
        );
        number
    }

    fn fill(&mut self, number: u64, name: SetName, result: &Result<(Fetched, bool), Outcome>) {
        let Some((fetch, mut answers)) = self.fetches.remove(&number) else { return };
        let (fetched, has_news) = match result {
            Ok(answer) => answer,
            Err(outcome) => return self.ended.push_back((fetch, Err(outcome.clone()))),
        };
        for (_, slot) in fetch.names.iter().zip(&mut answers.sets).filter(|(it, _)| **it == name) {
            *slot = Some(fetched.clone());
        }
        answers.has_news |= has_news;
        if fetch.park && answers.has_news || answers.sets.iter().all(Option::is_some) {
            self.ended.push_back((fetch, Ok(answers)));
        } else {
            self.fetches.insert(number, (fetch, answers));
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
