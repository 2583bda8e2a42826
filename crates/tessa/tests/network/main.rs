//! End-to-end tests: the `tessa` binary against real labs, one lab at a time.

mod beaconing;
mod harness;
mod launcher;
