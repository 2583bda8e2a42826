//! The receiving application, and the judge of all that clients were told. Neither uses the gateway's rules.

use std::collections::{BTreeMap, BTreeSet};

use tessa_clock::{Mono, Wall};

use crate::settle::{EVERY_TRY, Fingerprint, Id, Record, State};

/// A key, and which of two gateways of one member sends a message under it. Their messages differ.
pub type Payment = (usize, usize);

/// Void up to, and the verdict with its message.
type Row = (Wall, Option<(State, Fingerprint)>);

#[derive(Default)]
pub struct Books {
    /// The tries that the application has decided: their deadlines, and its verdicts.
    decided: BTreeMap<Payment, Vec<(Wall, State)>>,
    /// By ledger and key.
    rows: BTreeMap<(Id, usize), Row>,
    told: BTreeMap<Payment, Vec<Statement>>,
    /// The deadlines that clients have named.
    named: BTreeMap<Payment, Vec<Wall>>,
    /// The latest of those that stored the message. Its rounds have earlier ones.
    stored: BTreeMap<Payment, Wall>,
    /// The payment that each one follows.
    pub leads: BTreeMap<Payment, Payment>,
    /// The deadline of the try that each round belongs to.
    pub rounds: BTreeMap<(Payment, Wall), Wall>,
    /// Until when the application may still act on a request.
    pub busy_until: BTreeMap<Payment, Mono>,
    /// Those that had begun when their sender's disk went back, so that the log's latest try may not be the last.
    pub rolled_back: BTreeSet<Payment>,
    out_of_order: Option<Payment>,
}

/// What a client has asked.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Asked {
    Post(Option<Wall>),
    Get,
    Delete,
    /// A DELETE with another log's id, or one that has learnt the verdict of a key that its log lacked. It speaks of the key, whichever message that stands for.
    Foreign,
}

#[derive(Debug)]
struct Statement {
    asked: Asked,
    state: State,
    covers: Wall,
    follows_rollback: bool,
}

impl Books {
    /// An application with no ledger acts on whatever it is given.
    pub fn decide(&mut self, payment: Payment, deadline: Wall, verdict: State) {
        if self.leads.get(&payment).is_some_and(|&it| self.look_up(it) != State::Acknowledged) {
            self.out_of_order = Some(payment);
        }
        self.decided.entry(payment).or_default().push((deadline, verdict));
    }

    /// A ledger's transaction: a POST if there is a `verdict` to give, or else a DELETE.
    pub fn transact(
        &mut self,
        ledger: Id,
        payment: Payment,
        deadline: Wall,
        fingerprint: Option<Fingerprint>,
        verdict: Option<State>,
    ) -> State {
        let (voided, outcome) = self.rows.entry((ledger, payment.0)).or_default();
        if outcome.is_none() && *voided < deadline {
            match verdict.zip(fingerprint) {
                Some(decided) => {
                    *outcome = Some(decided);
                    self.decide(payment, deadline, decided.0);
                }
                None => *voided = deadline,
            }
        }
        match self.rows[&(ledger, payment.0)].1 {
            Some((_, own)) if fingerprint.is_some_and(|it| it != own) => State::Conflict,
            Some((verdict, _)) => verdict,
            None => State::Void,
        }
    }

    /// What an operator finds in the books.
    pub fn look_up(&self, payment: Payment) -> State {
        self.decided.get(&payment).map_or(State::Void, |tries| tries[0].1)
    }

    /// The deadline of the try or round that the application has decided.
    pub fn decided_in(&self, payment: Payment) -> Option<Wall> {
        self.decided.get(&payment).map(|tries| tries[0].0)
    }

    pub fn name(&mut self, payment: Payment, deadline: Wall) {
        self.named.entry(payment).or_default().push(deadline);
    }

    pub fn store(&mut self, payment: Payment, deadline: Wall) {
        let latest = self.stored.entry(payment).or_default();
        *latest = deadline.max(*latest);
    }

    pub fn note(&mut self, payment: Payment, asked: Asked, record: &Record) {
        let follows_rollback = self.rolled_back.contains(&payment);
        let statement =
            Statement { asked, state: record.state, covers: record.covers(), follows_rollback };
        self.told.entry(payment).or_default().push(statement);
    }

    pub fn has_told(&self, payment: Payment) -> bool {
        self.told.get(&payment).is_some_and(|all| all.iter().any(|it| it.asked != Asked::Foreign))
    }

    /// How far its client has been told "not sent".
    pub fn not_sent_until(&self, payment: Payment) -> Option<Wall> {
        self.told
            .get(&payment)?
            .iter()
            .filter(|it| it.state == State::Void)
            .map(|it| it.covers)
            .max()
    }

    /// The first thing that is wrong.
    pub fn judge(&self) -> Result<(), String> {
        if let Some((payment, tries)) = self.decided.iter().find(|(_, tries)| tries.len() > 1) {
            return Err(format!("decided twice: {payment:?} in {tries:?}"));
        }
        if let Some(payment) = self.out_of_order {
            return Err(format!("decided before what it follows was acknowledged: {payment:?}"));
        }
        for (&payment, told) in &self.told {
            for it in told {
                let fault = self.fault(payment, it, told);
                let books = self.decided.get(&payment);
                fault.map_or(Ok(()), |why| Err(format!("{why}: {payment:?} {it:?}, {books:?}")))?;
            }
        }
        Ok(())
    }

    fn fault(&self, payment: Payment, it: &Statement, all: &[Statement]) -> Option<&'static str> {
        let of = |payment| self.decided.get(&payment).map(|tries| tries[0]);
        let other = (payment.0, 1 - payment.1);
        let truth = of(payment).or(of(other).filter(|_| it.asked == Asked::Foreign));
        // A round may be named by a later time than its try.
        // After a rollback it may be named by an earlier one than a try that has ended.
        let is_rolled_back = self.rolled_back.contains(&payment);
        let name = |round: Wall, it: Wall| if is_rolled_back { it } else { round.min(it) };
        let try_of =
            |round| self.rounds.get(&(payment, round)).map_or(round, |&it| name(round, it));
        let truth = truth.map(|(round, state)| (try_of(round), state));
        let was_named = |deadline| {
            let whole = self.rounds.get(&(payment, deadline)).unwrap_or(&deadline);
            self.named.get(&payment).is_some_and(|it| it.contains(whole))
                || Some(&deadline) <= self.stored.get(&payment)
        };
        let must_cover = match it.asked {
            Asked::Post(deadline) => deadline.unwrap_or_default(),
            Asked::Get => Wall::default(),
            Asked::Delete | Asked::Foreign => EVERY_TRY,
        };
        match (it.state, truth) {
            (State::Void, _) if it.covers < must_cover => Some("an earlier try's not_sent"),
            (State::Void, Some((deadline, _))) if deadline <= it.covers => Some("a false not_sent"),
            (State::Void, Some((deadline, _))) if !was_named(deadline) => {
                Some("a timeout paid after not_sent")
            }
            (State::Bound, Some((deadline, _)))
                if it.asked == Asked::Delete && !it.follows_rollback =>
            {
                (deadline > it.covers).then_some("a try was opened after a DELETE")
            }
            (State::Void | State::Bound, _) => None,
            (State::Conflict, _) if truth.is_some() || of(other).is_none() => {
                Some("a false conflict")
            }
            (State::Conflict, _) => None,
            (told, truth) if truth.is_none_or(|(_, state)| state != told) => {
                Some("a false verdict")
            }
            (told, _) => {
                let differs = |it: &Statement| it.state.is_verdict() && it.state != told;
                let own = all.iter().filter(|it| it.asked != Asked::Foreign);
                (it.asked != Asked::Foreign && own.into_iter().any(differs))
                    .then_some("two verdicts")
            }
        }
    }
}
