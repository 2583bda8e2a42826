//! The asking side of the lookup protocol, for hosts and for replicas.
//!
//! Questions leave, and answers are verified, in the order of their [`Need`], but no need keeps the
//! others out. Each question ends in exactly one [`Reply`], unless its owner takes late answers too.
//! Whom to ask, and what to do next, is the owner's business.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use tessa_clock::{Mono, Now};
use tessa_proto::tessa::lookup::answer::Outcome;
use tessa_proto::tessa::lookup::{Answer, Cause, Interface, LookupMessage, Question};
use tessa_trust::TrustStore;
use tessa_wire::{IfId, IsdAs};

use super::intake::Intake;
use super::need::Turns;
use super::{Fetched, Gaps, Need, SegmentSet, SetName, Work, each_answer};
use crate::Verifier;

/// The longest that a server keeps a parked question. Its reply then shows that it still runs, soon
/// enough to turn to another while paths under replaced keys last.
pub const PARK_FOR: Duration = Duration::from_secs(3);

/// The most interfaces that a question may name.
pub const MAX_AVOIDED: usize = 64;

/// A server that replies to other questions has lost one that is this late.
const LOST_AFTER: Duration = Duration::from_secs(10);

/// The longest retry time that is obeyed.
const MAX_RETRY: Duration = Duration::from_secs(5);

/// Signature checks in one call of [`Client::verify`]: about 2 ms, so that nothing else waits long.
const CHECKS_PER_TURN: u64 = 32;

/// A question.
#[derive(Clone, Debug)]
pub struct Ask {
    /// Which set.
    pub name: SetName,
    /// How badly it is wanted.
    pub need: Need,
    /// How many other questions its asker had open. Of equal needs, the one with fewest leaves first.
    pub ahead: usize,
    /// How long before `made` the set may have been read at its source.
    pub max_age: Duration,
    /// When it was made.
    pub made: Mono,
    /// An answer that is not verified by then ends in [`Reply::Busy`]. Its checks are not lost. Of
    /// equal needs, the earliest is verified first.
    pub verify_by: Mono,
    /// What the asker holds of the set. It is not sent again.
    pub held: SegmentSet,
    /// Has the question parked for as long as the answer would be `held` with these gaps.
    pub park: Option<Gaps>,
    /// Has one that is not parked wait as long as if it were, in place of being told "busy" and sent again.
    pub is_patient: bool,
    /// Asks for a few segments that cross none of these interfaces.
    pub avoid: Arc<[(IsdAs, IfId)]>,
    /// A final refusal may rest on the answer, so no single core's word is to be taken for it.
    pub confirm: bool,
}

/// What came of a question.
#[derive(Clone, Debug)]
pub enum Reply {
    /// The set, verified.
    Fetched(Fetched),
    /// Not now; again after this long.
    Busy(Cause, Duration),
    /// Never, for this reason.
    Refused(String),
    /// The server said nothing in time, or nothing that can be understood.
    Silence,
}

/// A question that has ended, with the `tag` that its owner gave it.
#[derive(Debug)]
pub struct Ended<S, T> {
    /// Who was asked.
    pub server: S,
    /// The question.
    pub ask: Ask,
    /// The owner's note.
    pub tag: T,
    /// The outcome.
    pub reply: Reply,
}

/// Questions to servers that are named by `S`. It holds as many as its owner makes.
pub struct Client<S, T> {
    asker: IsdAs,
    window: usize,
    patience: Duration,
    /// What is added to that, since this process is run late itself.
    allowance: Duration,
    servers: BTreeMap<S, Server<T>>,
    /// Questions that have ended in silence, and whose answers are still taken: a window of them for each server.
    overdue: BTreeMap<S, BTreeMap<u64, Open<T>>>,
    intakes: BTreeMap<Turn, (S, Open<T>, Intake)>,
    intake_turns: Turns,
    ended: VecDeque<Ended<S, T>>,
    next_id: u64,
    /// How many questions were sent.
    pub sent: u64,
    /// How many segments in answers did not verify.
    pub rejected_segments: u64,
}

/// An answer's need, its [`Ask::verify_by`] and its question's number.
type Turn = (Need, Mono, u64);

struct Server<T> {
    queued: BTreeMap<(Need, usize, u64), Open<T>>,
    turns: Turns,
    /// By number: those that are answered at once, and the parked ones.
    sent: [BTreeMap<u64, Open<T>>; 2],
    /// Since when `queued` has not been empty.
    queued_since: Mono,
    /// Its last reply.
    heard: Mono,
    /// When more of a long message last arrived.
    progressed: Mono,
}

#[derive(Clone)]
struct Open<T> {
    ask: Ask,
    tag: T,
    /// From when a reply is owed.
    owed_from: Mono,
}

impl<S: Copy + Ord, T> Client<S, T> {
    /// For a host or replica of the member `asker`. A server may owe `window` replies, parked ones
    /// aside, and is given up when it has owed one and sent none for `patience`.
    pub fn new(asker: IsdAs, window: usize, patience: Duration) -> Self {
        Client {
            asker,
            window,
            patience,
            allowance: Duration::ZERO,
            servers: BTreeMap::new(),
            overdue: BTreeMap::new(),
            intakes: BTreeMap::new(),
            intake_turns: Turns::default(),
            ended: VecDeque::new(),
            next_id: 0,
            sent: 0,
            rejected_segments: 0,
        }
    }

    /// Queues a question for the next [`Client::flush`].
    pub fn ask(&mut self, server: S, ask: Ask, tag: T, now: Mono) {
        self.next_id += 1;
        let new = || Server {
            queued: BTreeMap::new(),
            turns: Turns::default(),
            sent: Default::default(),
            queued_since: now,
            heard: now,
            progressed: Mono(0),
        };
        let server = self.servers.entry(server).or_insert_with(new);
        if server.queued.is_empty() {
            server.queued_since = now;
        }
        server.queue(self.next_id, Open { ask, tag, owed_from: now });
    }

    /// The servers that questions wait to be sent to.
    pub fn wanted(&self) -> impl Iterator<Item = S> {
        self.servers.iter().filter(|(_, server)| !server.queued.is_empty()).map(|(&name, _)| name)
    }

    /// At most how many questions are parked at `server`, or will be.
    pub fn parked_at(&self, server: S) -> usize {
        self.servers.get(&server).map_or(0, |server| server.sent[1].len() + server.queued.len())
    }

    /// Whether `server` has replied within half of its patience, or has a question that is not parked.
    pub fn is_watched(&self, server: S, now: Mono) -> bool {
        self.servers.get(&server).is_some_and(|it| {
            now - it.heard < self.patience / 2
                || !it.sent[0].is_empty()
                || it.queued.values().any(|open| open.ask.parked_on().is_none())
        })
    }

    /// The questions that may go to `server` now, as one message.
    pub fn flush(&mut self, server: S, now: Mono) -> Option<LookupMessage> {
        let (server, mut message) = (self.servers.get_mut(&server)?, LookupMessage::default());
        while server.sent[0].len() < self.window
            && let Some((id, mut open)) = server.take_queued()
        {
            let is_parked = open.ask.parked_on().is_some();
            open.owed_from = if is_parked { now + PARK_FOR } else { now };
            message.questions.push(open.ask.question(id));
            server.sent[usize::from(is_parked)].insert(id, open);
        }
        self.sent += message.questions.len() as u64;
        (!message.questions.is_empty()).then_some(message)
    }

    /// Takes in a server's answers. Only those with new segments wait for [`Client::verify`].
    pub fn on_answers(&mut self, name: S, answers: Vec<Answer>, now: Mono) {
        let (mut server, mut overdue) = (self.servers.get_mut(&name), self.overdue.get_mut(&name));
        for Answer { id, outcome } in each_answer(answers) {
            let open = server.iter_mut().flat_map(|it| &mut it.sent).find_map(|it| it.remove(&id));
            let is_late = open.is_none();
            let Some(open) = open.or_else(|| overdue.as_mut()?.remove(&id)) else { continue };
            server.iter_mut().for_each(|it| it.heard = now);
            let reply = match outcome {
                Some(Outcome::Segments(segments)) => {
                    let intake = Intake::new(&open.ask, self.asker, segments, now);
                    if !intake.is_free() {
                        let order = (open.ask.need, open.ask.verify_by, id);
                        self.intakes.insert(order, (name, open, intake));
                        continue;
                    }
                    Reply::Fetched(intake.finish())
                }
                _ if is_late => continue,
                Some(Outcome::Busy(busy)) => {
                    let retry = Duration::from_millis(busy.retry_ms.into()).min(MAX_RETRY);
                    Reply::Busy(busy.cause(), retry)
                }
                Some(Outcome::Refused(reason)) => {
                    Reply::Refused(reason.chars().filter(|c| !c.is_control()).take(200).collect())
                }
                None => Reply::Silence,
            };
            self.ended.push_back(open.end(name, reply));
        }
    }

    /// More of a long message from `server` has arrived, so it is not silent, and has lost nothing.
    pub fn on_progress(&mut self, server: S, now: Mono) {
        self.servers.entry(server).and_modify(|it| (it.heard, it.progressed) = (now, now));
    }

    /// Verifies answers for one turn, as far as `work` allows. Returns when to be called again,
    /// and to look for questions that have ended.
    pub fn verify(
        &mut self,
        verifier: &mut Verifier,
        trust: &TrustStore,
        work: &mut Work,
        now: Now,
    ) -> Mono {
        self.allowance = work.allowance(now.mono);
        let from = |need: Need| (need, Mono(0), 0)..;
        let greatest = |need| self.intakes.range(from(need)).next().map(|(key, _)| key.0);
        let Some(first) = greatest(Need::NoPath) else { return Mono::NEVER };
        if let Err(at) = work.allows(first, now.mono) {
            return at;
        }
        let lesser = greatest(self.intake_turns.take()).filter(|&need| need != first);
        let need = lesser.filter(|&need| work.allows(need, now.mono).is_ok()).unwrap_or(first);
        let (mut left, before) = (CHECKS_PER_TURN, verifier.signatures_checked());
        while let Some((&key, (.., intake))) = self.intakes.range_mut(from(need)).next()
            && key.0 == need
            && intake.advance(verifier, trust, now.wall, &mut left)
            && let Some((server, open, intake)) = self.intakes.remove(&key)
        {
            let fetched = intake.finish();
            self.rejected_segments += u64::from(fetched.forged + fetched.lapsed);
            self.ended.push_back(open.end(server, Reply::Fetched(fetched)));
        }
        work.spend((verifier.signatures_checked() - before) as usize, now.mono);
        // Past its patience, "busy" would hide from the owner how late the answer is.
        let patience = self.patience;
        self.abandon(|Open { ask, .. }| (ask.verify_by..ask.made + patience).contains(&now.mono));
        now.mono
    }

    /// The tags of the questions whose answers have come, and wait to be verified.
    pub fn verifying(&self) -> impl Iterator<Item = &T> {
        self.intakes.values().map(|(_, open, _)| &open.tag)
    }

    /// Ends the parked questions whose answers wait to be verified, if nobody wants those any more,
    /// as if the server had been busy.
    pub fn discard(&mut self, mut is_unwanted: impl FnMut(&T) -> bool) {
        self.abandon(|open| open.ask.park.is_some() && is_unwanted(&open.tag));
    }

    /// Looks at the questions that wait for a full window. Each gets its present [`Ask::ahead`]. One
    /// that has none, since nobody wants it any more, ends as if the server had been busy.
    ///
    /// Those that wait for a connection stay, or the server's silence would go unnoticed.
    pub fn review_queues(&mut self, mut ahead: impl FnMut(&T) -> Option<usize>) {
        let full = self.servers.iter_mut().filter(|(_, it)| it.sent[0].len() >= self.window);
        for (&name, server) in full {
            for ((.., id), mut open) in std::mem::take(&mut server.queued) {
                if let Some(ahead) = ahead(&open.tag) {
                    open.ask.ahead = ahead;
                    server.queue(id, open);
                } else {
                    let busy = Reply::Busy(Cause::Fetching, Duration::ZERO);
                    self.ended.push_back(open.end(name, busy));
                }
            }
        }
    }

    fn abandon(&mut self, mut is_unwanted: impl FnMut(&Open<T>) -> bool) {
        let unwanted = self.intakes.extract_if(.., |_, (_, open, _)| is_unwanted(open));
        let end = |(_, (server, open, _)): (_, (S, Open<T>, _))| {
            open.end(server, Reply::Busy(Cause::Fetching, Duration::ZERO))
        };
        self.ended.extend(unwanted.map(end));
    }

    /// The connection to `server` has ended. What was sent on it is sent again on the next.
    pub fn resend(&mut self, server: S, now: Mono) {
        self.overdue.remove(&server);
        let Some(server) = self.servers.get_mut(&server) else { return };
        server.queued_since = server.silent_since().min(now);
        for (id, open) in std::mem::take(&mut server.sent).into_iter().flatten() {
            server.queue(id, open);
        }
    }

    /// Ends every question that `name` has not answered in [`Reply::Silence`].
    pub fn give_up(&mut self, name: S) {
        let Some(Server { queued, sent, .. }) = self.servers.remove(&name) else { return };
        let all = sent.into_iter().flat_map(BTreeMap::into_values).chain(queued.into_values());
        self.ended.extend(all.map(|open| open.end(name, Reply::Silence)));
    }

    /// The same, but a set that comes after all ends its question a second time, dated from when that
    /// was made. On a thin line each try may be late, and would only hold up the next if it were dropped.
    pub fn stop_waiting(&mut self, name: S)
    where
        T: Clone,
    {
        let overdue = self.overdue.entry(name).or_default();
        overdue
            .extend(self.servers.get(&name).into_iter().flat_map(|it| it.sent.clone()).flatten());
        while overdue.len() > self.window {
            overdue.pop_first();
        }
        self.give_up(name);
    }

    /// Since when `server` has owed a reply and sent none; never, if it owes none.
    pub fn silent_since(&self, server: S) -> Mono {
        self.servers.get(&server).map_or(Mono::NEVER, Server::silent_since)
    }

    /// When the oldest question was sent that `server` has not replied to, parked ones aside.
    pub fn oldest_asked(&self, server: S) -> Mono {
        let oldest = self.servers.get(&server).and_then(|it| it.sent[0].values().next());
        oldest.map_or(Mono::NEVER, |open| open.owed_from)
    }

    /// The server whose patience runs out first, and when. [Give it up](Client::give_up) then.
    pub fn next_timeout(&self) -> Option<(Mono, S)> {
        let due = |server: &Server<T>| {
            let lost_at = server.owed_from().max(server.progressed) + LOST_AFTER;
            (server.silent_since() + self.patience).min(lost_at) + self.allowance
        };
        let open = self.servers.iter().filter(|(_, server)| !server.is_idle());
        open.map(|(&name, server)| (due(server), name)).min()
    }

    /// The next question that has ended.
    pub fn next_ended(&mut self) -> Option<Ended<S, T>> {
        self.ended.pop_front()
    }

    /// Whether every question has ended, and its end was taken.
    pub fn is_idle(&self) -> bool {
        self.intakes.is_empty()
            && self.ended.is_empty()
            && self.servers.values().all(Server::is_idle)
    }
}

impl Ask {
    fn parked_on(&self) -> Option<Gaps> {
        self.park.or(self.is_patient.then_some(Gaps::AWAITED))
    }

    fn question(&self, id: u64) -> Question {
        let avoid = self.avoid.iter().take(MAX_AVOIDED);
        Question {
            need: self.need as u32,
            park: self.parked_on().is_some(),
            confirm: self.confirm,
            held_gaps: self.parked_on().map_or(0, Gaps::bits),
            avoid: avoid.map(|&(at, id)| Interface { network: at.0, id: id.into() }).collect(),
            ..self.name.question(id, self.held.digest(), self.max_age)
        }
    }
}

impl<T> Server<T> {
    fn queue(&mut self, id: u64, open: Open<T>) {
        self.queued.insert((open.ask.need, open.ask.ahead, id), open);
    }

    /// The question whose turn it is, and its number.
    fn take_queued(&mut self) -> Option<(u64, Open<T>)> {
        let (&first, _) = self.queued.first_key_value()?;
        let key = self.queued.range((self.turns.take(), 0, 0)..).next().map_or(first, |it| *it.0);
        Some((key.2, self.queued.remove(&key)?))
    }

    fn is_idle(&self) -> bool {
        self.queued.is_empty() && self.sent.iter().all(BTreeMap::is_empty)
    }

    /// From when its oldest question that was sent has been owed a reply.
    fn owed_from(&self) -> Mono {
        let oldest = self.sent.iter().filter_map(|sent| sent.values().next());
        oldest.map(|open| open.owed_from).min().unwrap_or(Mono::NEVER)
    }

    /// One that cannot be connected to is silent too.
    fn silent_since(&self) -> Mono {
        let queued_since = if self.queued.is_empty() { Mono::NEVER } else { self.queued_since };
        self.owed_from().min(queued_since).max(self.heard)
    }
}

impl<T> Open<T> {
    fn end<S>(self, server: S, reply: Reply) -> Ended<S, T> {
        Ended { server, ask: self.ask, tag: self.tag, reply }
    }
}

#[cfg(test)]
mod tests {
    use tessa_proto::tessa::lookup::Segments;

    use super::*;

    fn ask(need: Need) -> Ask {
        Ask {
            name: SetName::UP,
            need,
            ahead: 0,
            max_age: Duration::MAX,
            made: Now::default().mono,
            verify_by: Mono::NEVER,
            held: SegmentSet::default(),
            park: None,
            is_patient: false,
            confirm: false,
            avoid: Arc::default(),
        }
    }

    /// Whether a question of this need ends while urgent ones keep a `window` full. Each answer
    /// takes a whole turn to verify.
    fn passes_a_flood(need: Need, window: usize) -> bool {
        let (mut client, mut work) = (Client::new(IsdAs(1), window, LOST_AFTER), Work::new());
        let mut now = Now::default();
        client.ask("server", ask(need), need, now.mono);
        (0..100).any(|_| {
            (0..3).for_each(|_| client.ask("server", ask(Need::NoPath), Need::NoPath, now.mono));
            let segments = Segments { segments: vec![[0][..].into(); 16], ..Segments::default() };
            let outcome = Some(Outcome::Segments(segments));
            let questions = client.flush("server", now.mono).unwrap().questions;
            let answers = questions.iter().map(|it| Answer { id: it.id, outcome: outcome.clone() });
            client.on_answers("server", answers.collect(), now.mono);
            client.verify(&mut Verifier::new(), &TrustStore::new(), &mut work, now);
            now = now + Duration::from_millis(10);
            std::iter::from_fn(|| client.next_ended()).any(|ended| ended.tag == need)
        })
    }

    #[test]
    fn a_flood_of_urgent_questions_keeps_no_other_from_being_sent_or_verified() {
        for need in Need::ALL {
            assert!(passes_a_flood(need, 1), "{need:?} was not sent");
            assert!(passes_a_flood(need, usize::MAX), "{need:?} was not verified");
        }
    }

    #[test]
    fn a_starved_asker_is_more_patient_but_not_after_one_stall() {
        let (mut client, mut work) =
            (Client::new(IsdAs(1), 1, Duration::from_secs(2)), Work::new());
        let now = Now::default();
        client.ask("server", ask(Need::NoPath), (), now.mono);
        for patience in [2, 3].map(Duration::from_secs) {
            work.on_late(Duration::from_millis(250), now.mono);
            client.verify(&mut Verifier::new(), &TrustStore::new(), &mut work, now);
            assert_eq!(client.next_timeout(), Some((now.mono + patience, "server")));
        }
    }

    /// STO-6.
    #[test]
    fn a_set_that_comes_late_is_taken_once_and_dated_from_its_own_question() {
        let (made, late) = (Mono(5), Mono(5) + Duration::from_secs(9));
        let mut client = Client::new(IsdAs(1), 8, Duration::from_secs(2));
        let ask = Ask {
            name: SetName::UP,
            need: Need::NoPath,
            ahead: 0,
            max_age: Duration::ZERO,
            made,
            verify_by: Mono::NEVER,
            held: SegmentSet::default(),
            park: None,
            is_patient: false,
            avoid: Arc::default(),
            confirm: false,
        };
        client.ask((), ask, (), made);
        let id = client.flush((), made).unwrap().questions[0].id;
        client.stop_waiting(());
        assert!(matches!(client.next_ended().unwrap().reply, Reply::Silence));
        assert!(client.is_idle());
        let answer = Answer { id, outcome: Some(Outcome::Segments(Default::default())) };
        client.on_answers((), vec![answer; 2], late);
        assert!(
            matches!(client.next_ended().unwrap().reply, Reply::Fetched(it) if it.asked == made)
        );
        assert!(client.is_idle());
    }
}
