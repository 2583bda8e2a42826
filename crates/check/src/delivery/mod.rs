//! What was sent and what arrived, on one machine and between machines.

pub(crate) mod ledgers;
pub(crate) mod messages;
pub(crate) mod remote;
pub(crate) mod traffic;
