//! Keys that settle: the two ends of a payment, as state machines with no socket and no clock.
//!
//! An outcome is a record in one place, its **arbiter**, and never an inference from time. Each try of a key
//! can be *offered* and *voided* there any number of times, and whichever is recorded first wins.
//! `docs/reference/protocol/payments.md` has the rules, and `journal/keys-that-settle.md` the reasons.

mod agenda;
mod book;
mod census;
mod evidence;
pub(crate) mod foreign;
pub(crate) mod head;
mod order;
mod pattern;
mod plan;
pub(crate) mod receiver;
mod record;
pub(crate) mod relay;
mod route;
pub(crate) mod sender;
mod stored;
#[cfg(test)]
mod trials;
pub(crate) mod wire;

use std::time::Duration;

pub(crate) use self::agenda::Machine;
pub(crate) use self::book::Book;
pub(crate) use self::census::Census;
pub(crate) use self::evidence::Unsigned;
pub(crate) use self::order::{Deletion, NoOutcome, Order, Ruling, Wishes};
pub use self::pattern::NamePattern;
pub(crate) use self::pattern::{Service, Services};
pub(crate) use self::plan::MAX_OFFERING;
pub(crate) use self::record::{
    Arbiter, Content, EVERY_TRY, Fingerprint, Id, Key, Marks, Origin, Record, State, deadline_at,
    deadline_text, ledger_id, sha256_of, system_time,
};
pub(crate) use self::route::{Route, Trail};
pub(crate) use self::sender::Told;

/// How long the operator's word may take to reach the disk.
pub(crate) const SETTLE_WAIT: Duration = Duration::from_secs(5);

const BY_OPERATOR: &str = "the operator has settled it";
const BY_DELETE: &str = "a DELETE has voided it";

fn by_operator_at(instance: tessa_endpoint::Address) -> String {
    format!("{instance}: its operator has settled it")
}
