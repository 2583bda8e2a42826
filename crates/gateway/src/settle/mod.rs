//! Keys that settle.

mod order;
mod record;
mod stored;

pub(crate) use self::order::{NoOutcome, Order};
pub(crate) use self::record::{
    Arbiter, Content, EVERY_TRY, Fingerprint, Id, Key, Record, Route, State, deadline_at,
    deadline_text, system_time,
};
