//! What clients and the operator ask, and why they may get no outcome.

use std::sync::Arc;

use bytes::Bytes;
use tessa_clock::{Mono, Wall};
use tessa_endpoint::{Address, Name};

use super::{Content, Key, Origin, State};
use crate::bodies::Written;

/// A message to send.
#[derive(Clone, Debug)]
pub(crate) struct Order {
    pub key: Key,
    /// The receiver's instances, in the order to try them. Empty only if `name` leads nowhere.
    pub to: Vec<Address>,
    /// What the client called the receiver, unless it gave addresses.
    pub name: Option<Name>,
    /// The client's `deadline` as it gave it, even if the timeout ends sooner: it names the try, so it
    /// must be the same in a repeat.
    pub deadline: Option<Wall>,
    pub protected: bool,
    /// Its [head](super::head): the `Content-Type`, which may be empty, and the headers that travel.
    pub kind: String,
    pub content: Content,
    /// Empty if it is stored.
    pub body: Bytes,
    pub wishes: Wishes,
    /// Its client may have sent the key before this start.
    pub is_of_earlier_run: bool,
    /// That client's name.
    pub client: Option<Arc<str>>,
    /// The same at each leader that a seat relays it to.
    pub origin: Origin,
}

/// What a DELETE says of its payment.
#[derive(Clone, Debug, Default)]
pub(crate) struct Deletion {
    /// Instances through which it may settle.
    pub to: Vec<Address>,
    /// The name that it gives, if that leads nowhere.
    pub name: Option<Name>,
    pub deadline: Option<Wall>,
    pub is_of_earlier_run: bool,
    pub client: Option<Arc<str>>,
}

/// What may make a message wait.
#[derive(Clone, Debug, Default)]
pub(crate) struct Wishes {
    pub is_bulk: bool,
    /// The key that it follows, or that it follows none. If the client does not say, it is as in the last try.
    pub after: Option<Option<Key>>,
    /// Its client has a name and inherits nothing, so it may not follow a key with no client.
    pub follows_only_own: bool,
    pub stored: Option<Arc<Written>>,
}

/// The operator's word.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Ruling {
    pub state: State,
    /// That of the try that is meant, if the operator says.
    pub deadline: Option<Wall>,
}

/// Why a request gets no outcome.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub(crate) enum NoOutcome {
    #[error("the log has no record of this key")]
    NoRecord,
    #[error(
        "the log has forgotten keys with deadlines as early, so it may have forgotten this one"
    )]
    Forgotten,
    #[error("the key was used for another receiving member or name, type or body")]
    Conflict,
    #[error("the key is not this client's")]
    NotOwn,
    /// The key's try goes on as it was, without what the request asks.
    #[error("the key is open, and {0}; ask for its outcome with GET")]
    Unmet(&'static str),
    /// The log is full or failing, or has not synced in time.
    #[error("{0}")]
    NoRoom(String),
    /// Another log may have paid the key, and no ledger can say that it has not.
    #[error("{0}")]
    NoLedger(String),
    /// The operator cannot settle the key.
    #[error("{0}")]
    NotOpen(String),
}

impl NoOutcome {
    /// Refuses the operator's word that nobody has booked a message, while an offer of it can be acted on.
    pub(super) fn check_run_out(acted_on_until: Mono, now: Mono) -> Result<(), NoOutcome> {
        let why = || {
            let left = (acted_on_until - now).as_secs() + 1;
            format!(
                "its last offer may still be acted on for {left} s; look into the books after that"
            )
        };
        (acted_on_until <= now).then_some(()).ok_or_else(|| NoOutcome::NotOpen(why()))
    }
}
