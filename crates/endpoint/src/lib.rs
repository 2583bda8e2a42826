//! What applications link: paths, sessions, messages and failover.
