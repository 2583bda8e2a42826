//! Ways in for programs that do not link the endpoint library.

pub mod tunnel;
