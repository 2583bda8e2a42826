//! What a record lets a gateway sign, for a [receipt](crate::receipt).

use tessa_endpoint::IsdAs;
use tessa_endpoint::courier::Answer;

use super::{Arbiter, Book, Fingerprint, Key, Record, State, head, sha256_of, system_time};
use crate::receipt::{Statement, Verdict};

/// Why a payee signs nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub(crate) enum Unsigned {
    #[error("its log does not have the key, which may be older than its --keep")]
    NoRecord = 1,
    #[error("its log has no verdict on the key")]
    NoVerdict,
    #[error("its log has another message under the key, or does not know which was decided")]
    OtherMessage,
    #[error("its copy of the log has no verdict on the key yet, or has forgotten it")]
    NotYet,
    #[error("it cannot read its log, or is stopping")]
    Unable,
}

impl Unsigned {
    pub fn of_code(code: u8) -> Unsigned {
        use Unsigned::*;
        let known = [NoRecord, NoVerdict, OtherMessage, NotYet];
        known.into_iter().find(|&it| it as u8 == code).unwrap_or(Unable)
    }

    pub fn may_pass(self) -> bool {
        matches!(self, Unsigned::NotYet | Unsigned::Unable)
    }
}

impl Book {
    /// What `payee` can say of a received key's message. A seat may ask its own copy, since a verdict is final.
    pub async fn statement(
        &self,
        payee: IsdAs,
        key: &Key,
        fingerprint: Fingerprint,
    ) -> Result<Statement, Unsigned> {
        self.warm(key).await;
        // First, since a record that a lead takes back leaves its number to another.
        let durable = self.durable();
        let (record, seq) =
            self.get(key).map_err(|_| Unsigned::Unable)?.ok_or(Unsigned::NoRecord)?;
        let is_its_own = record.bound.is_some_and(|(here, _)| here.isd_as == payee);
        is_its_own.then_some(()).ok_or(Unsigned::NoRecord)?;
        let statement = record.statement()?;
        (statement.fingerprint == fingerprint).then_some(()).ok_or(Unsigned::OtherMessage)?;
        (seq <= durable).then_some(statement).ok_or(Unsigned::NotYet)
    }
}

impl Record {
    /// What it says, at either end.
    pub fn statement(&self) -> Result<Statement, Unsigned> {
        let outcome = match self.state {
            State::Acknowledged => Verdict::Acknowledged,
            State::Rejected(_) => Verdict::Rejected,
            State::Conflict => return Err(Unsigned::OtherMessage),
            _ => return Err(Unsigned::NoVerdict),
        };
        let (content, (there, arbiter)) =
            self.content.zip(self.bound).ok_or(Unsigned::OtherMessage)?;
        let answer_sha256 = match self.answer.as_deref() {
            Some(Answer::Given { kind, body, .. }) => {
                Some(hex::encode(sha256_of(&head::open_answer(kind, body).1)))
            }
            _ => None,
        };
        Ok(Statement {
            payer: self.from.isd_as,
            payee: there.isd_as,
            key: self.key.name.to_string(),
            outcome,
            by_operator: self.marks.is_operators,
            // A ledger may have decided another try of this message, earlier or later, through another instance.
            received_at: matches!(arbiter, Arbiter::Log(_)).then(|| system_time(self.time)),
            body_sha256: content.digest,
            fingerprint: content.fingerprint,
            answer_sha256,
        })
    }
}

impl Statement {
    /// Whether a payer whose log says this can sign what the payee has `said`. Either log may lack the answer, and
    /// only the payee's knows when the message came and who decided it.
    pub(crate) fn admits(&self, said: &Statement) -> bool {
        let answers = self.answer_sha256.as_ref().zip(said.answer_sha256.as_ref());
        let Statement { by_operator, received_at, answer_sha256, .. } = said.clone();
        answers.is_none_or(|(own, its)| own == its)
            && *said == Statement { by_operator, received_at, answer_sha256, ..self.clone() }
    }
}
