//! Looks for a later try of a key that is "not sent", which a disk that went back may have lost.
//!
//! That "not sent" is true up to its deadline whatever the instances say, so one that is silent takes nothing back.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tessa_endpoint::{Address, DEFAULT_TIMEOUT, Deadline, Terms};
use tokio::task::JoinSet;

use super::Gateway;
use super::rights::Client;
use crate::settle::foreign::PATIENCE;
use crate::settle::sender::{Heard, Sent};
use crate::settle::wire::Word;
use crate::settle::{Arbiter, Deletion, Record, State, Told};

impl Gateway {
    /// The `record`, unless an instance has had a later try than its log.
    pub(super) async fn latest(
        self: &Arc<Self>,
        record: Arc<Record>,
        wait: Option<Duration>,
    ) -> Told {
        if !self.book.may_hide_a_try(&record) {
            return Ok(record);
        }
        let by = Deadline::after(wait.unwrap_or_default().clamp(PATIENCE, DEFAULT_TIMEOUT));
        let mut asked = JoinSet::new();
        for to in self.senders.roll.instances_of(&record).0 {
            let (gateway, record) = (Arc::clone(self), Arc::clone(&record));
            asked.spawn(async move { (to, gateway.void_again(&record, to, by).await) });
        }
        let mut told = Arc::clone(&record);
        while let Some(Ok((to, word))) = asked.join_next().await {
            match word {
                // No try can follow a verdict, so a DELETE only records it.
                Some(Word::Decided(state) | Word::Settled(state))
                    if matches!(state, State::Acknowledged | State::Rejected(_)) =>
                {
                    let deletion = Deletion { to: vec![to], ..Deletion::default() };
                    let (client, key) = (Client::with_all_rights(), record.key.clone());
                    return self.void(&client, key, &deletion, by.left().max(PATIENCE)).await;
                }
                Some(Word::Open) => {
                    let reason = Some(format!(
                        "{to}: it has not settled the key, so this log may have lost a later try"
                    ));
                    told =
                        Arc::new(Record { state: State::Bound, reason, ..Record::clone(&record) });
                }
                _ => {}
            }
        }
        Ok(told)
    }

    /// Voids what is void already, which brings the word of that instance's arbiter.
    async fn void_again(&self, record: &Record, to: Address, by: Deadline) -> Option<Word> {
        let mut arbiter = Arbiter::Nobody;
        loop {
            let sent = Sent::Call(record.void_for(arbiter, record.voided), Bytes::new());
            match self.transmit(to, sent, Terms::by(by), std::future::pending()).await.0 {
                Heard::Word(Word::Arbiter(named)) if named != arbiter => arbiter = named,
                Heard::Word(word) => return Some(word),
                _ => return None,
            }
        }
    }
}
