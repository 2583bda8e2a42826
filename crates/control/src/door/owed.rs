//! The questions that have been read and have had no reply.
//!
//! The replica replies to each in time if it is run. If it is not, "busy" is said here, and the
//! replica's own reply is dropped when it comes. So no answer leaves that has waited for long.

use std::collections::BTreeMap;
use std::collections::hash_map::Entry;
use std::time::Duration;

use foldhash::HashMap;
use tessa_clock::Mono;
use tessa_ops::Snapshot;
use tessa_path::set::{Breadth, PARK_FOR, Waits};
use tessa_proto::tessa::lookup::answer::Outcome;
use tessa_proto::tessa::lookup::{Answer, Busy, Cause, LookupMessage, Question};
use tessa_rpc::Peer;

use crate::lookup::{last_moment, retry_ms};

/// Questions whose time is up within this are told together, so that all are passed over at most
/// 100 times a second.
const TOGETHER: Duration = Duration::from_millis(10);

/// The replies that a replica owes. It holds no more than the replica admits or has yet to read.
pub struct Owed {
    clients: BTreeMap<Peer, HashMap<u64, Debt>>,
    /// No question's time is up before this.
    next_due: Mono,
    stalls: Waits,
    /// The longest of which the replica has not been told.
    untold_stall: Duration,
    rng: fastrand::Rng,
    overdue: u64,
    unread: u64,
}

struct Debt {
    due: Mono,
    /// More than one if the client has given several questions one id.
    replies: usize,
}

impl Owed {
    /// The seed spreads the retry times.
    pub fn new(seed: u64) -> Owed {
        Owed {
            clients: BTreeMap::new(),
            next_due: Mono::NEVER,
            stalls: Waits::default(),
            untold_stall: Duration::ZERO,
            rng: fastrand::Rng::with_seed(seed),
            overdue: 0,
            unread: 0,
        }
    }

    /// The thread that owns the sockets was itself run this much later than it asked to be.
    pub fn on_late(&mut self, late: Duration, now: Mono) {
        self.stalls.note(late, now);
        self.untold_stall = self.untold_stall.max(late);
    }

    /// What it remembers of that, and the longest stall since the last call.
    pub fn stalls(&mut self) -> (Waits, Duration) {
        (self.stalls, std::mem::take(&mut self.untold_stall))
    }

    /// These questions have just been read, and go to the replica.
    pub fn on_read(&mut self, client: Peer, questions: &[Question], now: Mono) {
        if questions.is_empty() {
            return;
        }
        let limits = [false, true].map(|it| now + last_moment(it, self.stalls.usual(now)));
        let debts = self.clients.entry(client).or_default();
        debts.reserve(questions.len());
        for question in questions {
            let is_gathered = question.breadth >= Breadth::All as u32 && !question.local;
            let due = limits[usize::from(is_gathered)] + PARK_FOR * u32::from(question.park);
            debts.entry(question.id).or_insert(Debt { due, replies: 0 }).replies += 1;
            self.next_due = self.next_due.min(due);
        }
    }

    /// The reply to questions that the replica is too far behind to be given.
    pub fn refuse(&mut self, questions: &[Question], cause: Cause) -> LookupMessage {
        self.unread += questions.len() as u64;
        busy(questions.iter().map(|it| it.id).collect(), cause, &mut self.rng)
    }

    /// Takes out of the replica's message the replies that are no longer owed. Returns whether it is
    /// still to be sent.
    pub fn settle(&mut self, client: Peer, message: &mut LookupMessage) -> bool {
        if message.answers.is_empty() {
            return true;
        }
        let mut debts = self.clients.remove(&client).unwrap_or_default();
        let mut pay = |id: u64| match debts.entry(id) {
            Entry::Occupied(mut debt) => {
                debt.get_mut().replies -= 1;
                if debt.get().replies == 0 {
                    debt.remove();
                }
                true
            }
            Entry::Vacant(_) => false,
        };
        message.answers.retain_mut(|Answer { id, outcome }| {
            let Some(Outcome::Busy(Busy { also, .. })) = outcome else { return pay(*id) };
            also.retain(|&other| pay(other));
            pay(*id) || also.pop().map(|other| *id = other).is_some()
        });
        if !debts.is_empty() {
            self.clients.insert(client, debts);
        } else if self.clients.is_empty() {
            self.next_due = Mono::NEVER;
        }
        !message.answers.is_empty() || !message.questions.is_empty()
    }

    /// The client's connection has ended.
    pub fn forget(&mut self, client: Peer) {
        self.clients.remove(&client);
    }

    /// When to call [`Owed::take_overdue`] at the latest.
    pub fn next_due(&self) -> Mono {
        self.next_due
    }

    /// "Busy" for every question whose time is up, in one message for each client.
    pub fn take_overdue(&mut self, cause: Cause, now: Mono) -> Vec<(Peer, LookupMessage)> {
        let mut replies = Vec::new();
        if now < self.next_due {
            return replies;
        }
        self.next_due = Mono::NEVER;
        self.clients.retain(|&client, debts| {
            let late = debts.extract_if(|_, debt| debt.due <= now + TOGETHER);
            let ids = Vec::from_iter(late.flat_map(|(id, it)| std::iter::repeat_n(id, it.replies)));
            if !ids.is_empty() {
                self.overdue += ids.len() as u64;
                replies.push((client, busy(ids, cause, &mut self.rng)));
            }
            self.next_due = debts.values().map(|debt| debt.due).fold(self.next_due, Mono::min);
            !debts.is_empty()
        });
        replies
    }

    pub(crate) fn report(&self, snapshot: &mut Snapshot) {
        for (reason, count) in [("overdue", self.overdue), ("unread", self.unread)] {
            snapshot.counter("tessa_lookup_turned_away_total", &[("reason", reason)], count);
        }
    }
}

fn busy(mut ids: Vec<u64>, cause: Cause, rng: &mut fastrand::Rng) -> LookupMessage {
    let answer = ids.pop().map(|id| {
        let retry_ms = retry_ms(cause, Duration::ZERO, rng.f32());
        Answer {
            id,
            outcome: Some(Outcome::Busy(Busy { cause: cause.into(), retry_ms, also: ids })),
        }
    });
    LookupMessage { questions: Vec::new(), answers: Vec::from_iter(answer) }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use tessa_path::set::each_answer;

    use super::*;

    const HOST: Peer = Peer::Host(1);

    fn at(millis: u64) -> Mono {
        Mono::START + Duration::from_millis(millis)
    }

    fn ids(messages: impl IntoIterator<Item = LookupMessage>) -> Vec<u64> {
        let answers = messages.into_iter().flat_map(|it| each_answer(it.answers));
        let mut ids = Vec::from_iter(answers.map(|it| it.id));
        ids.sort();
        ids
    }

    fn overdue(owed: &mut Owed, millis: u64) -> impl Iterator<Item = LookupMessage> + use<> {
        owed.take_overdue(Cause::Overloaded, at(millis)).into_iter().map(|it| it.1)
    }

    #[test]
    fn each_kind_of_question_is_told_busy_inside_its_limit() {
        let mut owed = Owed::new(0);
        let question = |id, breadth, park| Question { id, breadth, park, ..Question::default() };
        let questions = [question(1, 1, false), question(2, 2, false), question(3, 1, true)];
        owed.on_read(HOST, &questions, at(0));
        let told = [780, 800, 1_180, 1_200, 3_780, 3_800].map(|ms| ids(overdue(&mut owed, ms)));
        assert_eq!(told, [vec![], vec![1], vec![], vec![2], vec![], vec![3]]);
        assert_eq!(owed.next_due(), Mono::NEVER);
    }

    proptest! {
        #[test]
        fn every_question_gets_one_reply_whenever_the_replica_gives_its_own(
            asked in prop::collection::vec((0..12_u64, any::<bool>()), 1..12),
            replied_ms in 0..5_000_u64,
        ) {
            let mut owed = Owed::new(0);
            let question = |&(id, park)| Question { id, park, ..Question::default() };
            let questions = Vec::from_iter(asked.iter().map(question));
            owed.on_read(HOST, &questions, at(0));
            let mut own = owed.refuse(&questions[1..], Cause::Fetching);
            own.answers.push(Answer { id: questions[0].id, outcome: None });
            let (all, early) = (ids([own.clone()]), overdue(&mut owed, replied_ms));
            let own = owed.settle(HOST, &mut own).then_some(own);
            prop_assert!(own.as_ref().is_none_or(|it| !it.answers.is_empty()));
            prop_assert_eq!(ids(early.chain(own).chain(overdue(&mut owed, 9_000))), all);
        }
    }
}
