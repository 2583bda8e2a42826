//! Times a replica's replies, from its reading of each question.

use std::collections::BTreeMap;

use tessa_check::history::{Nanos, Question, SECOND};
use tessa_proto::tessa::lookup::{LookupMessage, answer};
use tessa_rpc::Peer;

/// The questions that wait for their reply.
#[derive(Default)]
pub(super) struct Stopwatch {
    /// By who asked, and id.
    open: BTreeMap<(Peer, u64), Question>,
    /// The present second.
    second: Nanos,
    /// By kind of question, the slowest reply of that second, in [`STEP`]s.
    slowest: BTreeMap<(bool, bool), Nanos>,
}

/// Every limit is a whole number of these, so of two replies in one step both keep it or neither.
const STEP: Nanos = SECOND / 10;
/// A question whose connection has closed gets no reply. Its asker tells of any other silence.
const FORGOTTEN_AFTER: Nanos = 30 * SECOND;
/// The breadth of a question for a whole set.
const ALL: u32 = 2;

impl Stopwatch {
    /// The replica has read a message at `t`.
    pub fn read(&mut self, t: Nanos, from: Peer, message: &LookupMessage) {
        for question in &message.questions {
            let timed = Question { read: t, all: question.breadth >= ALL, parked: question.park };
            self.open.insert((from, question.id), timed);
        }
    }

    /// It sends one at `t`. Returns the questions whose reply is the slowest yet of its kind in this
    /// second: a flood of replies would not fit the replica's queue of notes.
    pub fn sent(&mut self, t: Nanos, to: Peer, message: &LookupMessage) -> Vec<Question> {
        if std::mem::replace(&mut self.second, t / SECOND) != t / SECOND {
            self.slowest.clear();
            self.open.retain(|_, question| t < question.read + FORGOTTEN_AFTER);
        }
        let ids = message.answers.iter().flat_map(|answer| {
            let also = match &answer.outcome {
                Some(answer::Outcome::Busy(busy)) => &busy.also[..],
                _ => &[],
            };
            also.iter().chain([&answer.id])
        });
        let replied = ids.filter_map(|id| self.open.remove(&(to, *id)));
        let is_slowest = |question: &Question| {
            let steps = t.saturating_sub(question.read).div_ceil(STEP).max(1);
            let slowest = self.slowest.entry((question.all, question.parked)).or_default();
            std::mem::replace(slowest, steps.max(*slowest)) < steps
        };
        replied.filter(is_slowest).collect()
    }
}

#[cfg(test)]
mod tests {
    use tessa_proto::tessa::lookup::{self, Answer, Busy};

    use super::*;

    #[test]
    fn the_slowest_reply_is_told_even_if_it_shares_a_busy_with_others() {
        let (mut watch, host, ms) = (Stopwatch::default(), Peer::Host(1), SECOND / 1000);
        for (id, t) in [(1, 500), (2, 0), (3, 510), (4, 520)] {
            let questions = vec![lookup::Question { id, ..Default::default() }];
            watch.read(t * ms, host, &LookupMessage { questions, answers: Vec::new() });
        }
        let mut busy = |t: Nanos, id, also: &[u64]| {
            let outcome = answer::Outcome::Busy(Busy { also: also.to_vec(), ..Busy::default() });
            let answers = vec![Answer { id, outcome: Some(outcome) }];
            let told = watch.sent(t * ms, host, &LookupMessage { questions: Vec::new(), answers });
            Vec::from_iter(told.iter().map(|question| question.read / ms))
        };
        assert_eq!(busy(1050, 1, &[3, 2]), [510, 0]);
        assert_eq!(busy(2000, 4, &[2]), [520]);
    }
}
