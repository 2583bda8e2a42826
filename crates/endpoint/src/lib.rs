//! What applications link: paths, sessions, messages and failover.

pub mod directory;
