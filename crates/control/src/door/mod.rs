//! What the thread that owns the sockets decides without the replica, and without I/O: which
//! questions are told "busy", and how much may wait for the worker.

mod owed;
mod unread;

pub use owed::Owed;
pub(crate) use unread::Unread;
